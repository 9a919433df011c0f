"""fsspec's own suite for filesystems, and then the libraries that people reach it through."""

import pickle

import fsspec
import pandas
import pyarrow.dataset
import pyarrow.parquet
import pytest
from fsspec.tests import abstract

from pactfs import errors


class Fixtures(abstract.AbstractFixtures):
    @pytest.fixture
    def fs(self, cluster):
        return fsspec.filesystem("pactfs")

    @pytest.fixture
    def fs_path(self, home):
        return home


class TestCopy(abstract.AbstractCopyTests, Fixtures):
    pass


class TestGet(abstract.AbstractGetTests, Fixtures):
    pass


class TestPut(abstract.AbstractPutTests, Fixtures):
    pass


class TestPipe(abstract.AbstractPipeTests, Fixtures):
    pass


class TestOpen(abstract.AbstractOpenTests, Fixtures):
    pass


FRAME = pandas.DataFrame({"chromosome": ["chr1", "chr2"] * 50_000, "depth": range(100_000)})


def test_pandas(home):
    FRAME.to_csv(f"pactfs://{home}/new/depth.csv.gz", index=False)
    assert pandas.read_csv(f"pactfs://{home}/new/depth.csv.gz").equals(FRAME)
    FRAME.to_parquet(f"pactfs://{home}/depth.parquet")
    assert pandas.read_parquet(f"pactfs://{home}/depth.parquet").equals(FRAME)


def test_pyarrow_publishes_a_whole_dataset_in_one_transaction(client, home):
    fs, table = fsspec.filesystem("pactfs"), pyarrow.Table.from_pandas(FRAME)
    with fs.transaction:
        pyarrow.parquet.write_to_dataset(table, f"{home}/set", partition_cols=["chromosome"], filesystem=fs)
        assert (fs.ls(home, detail=False), client.listdir(home)) == ([f"{home}/set"], [])
    assert pyarrow.dataset.dataset(f"{home}/set", filesystem=fs).count_rows() == len(FRAME)
    assert len(pandas.read_parquet(f"pactfs://{home}/set")) == len(FRAME)
    assert pyarrow.parquet.read_table(f"fsspec+pactfs://{home}/set").num_rows == len(FRAME)


def test_a_failed_transaction_undoes_every_kind_of_change(home):
    fs = fsspec.filesystem("pactfs")
    fs.pipe({f"{home}/a": b"a", f"{home}/tree/b": b"b"})
    with pytest.raises(ZeroDivisionError), fs.transaction:
        fs.mv(f"{home}/tree", f"{home}/moved", recursive=True)
        fs.rm(f"{home}/a")
        fs.write_text(f"{home}/c", "c")
        assert fs.find(home) == [f"{home}/c", f"{home}/moved/b"]
        1 / 0
    assert fs.find(home) == [f"{home}/a", f"{home}/tree/b"]


def test_ranges_snapshots_and_pickling(client, home):
    client.put(f"{home}/a", b"0123456789")
    client.create_snapshot(home[1:])
    client.remove(f"{home}/a")
    fs = pickle.loads(pickle.dumps(fsspec.filesystem("pactfs", at=home[1:])))
    ranges = [(2, 4), (-3, None), (None, -8), (4, 2)]
    assert [fs.cat_file(f"{home}/a", *it) for it in ranges] == [b"23", b"789", b"01", b""]
    client.delete_snapshot(home[1:])


def test_an_outage_is_not_a_missing_file(own_cluster):
    own_cluster.run("cluster", "down", "--dir", own_cluster.folder)
    with pytest.raises(errors.Unavailable):
        fsspec.filesystem("pactfs", cluster=own_cluster.file, timeout=0.2).exists("/a")
