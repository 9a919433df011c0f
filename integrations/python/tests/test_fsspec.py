"""fsspec's own suite for filesystems, and then the libraries that people reach it through."""

import contextlib
import gc
import pickle

import fsspec
import pandas
import pyarrow.dataset
import pyarrow.parquet
import pytest
from conftest import eventually, expect_loss
from fsspec.tests import abstract

from pactfs import _io, errors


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


def spec():
    return fsspec.filesystem("pactfs")


FRAME = pandas.DataFrame({"chromosome": ["chr1", "chr2"] * 50_000, "depth": range(100_000)})


@pytest.mark.parametrize("scheme", ["pactfs", "fsspec+pactfs"])
def test_pandas_and_pyarrow_take_either_scheme(client, home, scheme):
    url = f"{scheme}://{home}/new"
    FRAME.to_csv(f"{url}/depth.csv.gz", index=False)
    assert pandas.read_csv(f"{url}/depth.csv.gz").equals(FRAME)
    for kind in ["parquet", "feather", "orc", "json", "pickle"]:
        getattr(FRAME, f"to_{kind}")(f"{url}/depth.{kind}")
        assert getattr(pandas, f"read_{kind}")(f"{url}/depth.{kind}").equals(FRAME)
    table = pyarrow.parquet.read_table(f"{url}/depth.parquet", filesystem=spec())
    pyarrow.parquet.write_table(table, f"{url}/again", filesystem=spec())
    assert client.exists(f"{home}/new/again")


OPENERS = {
    "fsspec.open": lambda url, mode, compression: fsspec.open(url, mode, compression=compression),
    "filesystem.open": lambda url, mode, compression: spec().open(url, mode, compression=compression),
}


@pytest.mark.parametrize("compression", [None, "gzip", "bz2", "zip"])
@pytest.mark.parametrize("mode", ["wb", "wt", "xb"])
@pytest.mark.parametrize("opener", OPENERS)
def test_an_exception_publishes_nothing(client, home, opener, mode, compression):
    url, data = f"pactfs://{home}/f", b"x" * 3_000_000 if "b" in mode else "x" * 3_000_000
    with pytest.raises(ZeroDivisionError), OPENERS[opener](url, mode, compression) as file:
        file.write(data)
        file.flush()
        1 / 0
    del file
    gc.collect()
    assert client.listdir(home) == []

    with OPENERS[opener](url, mode, compression) as file:
        file.write(data)
    with fsspec.open(url, "r" + mode[1], compression=compression) as written:
        assert written.read() == data


class Unprintable:
    def __str__(self):
        1 / 0

    def __reduce__(self):
        1 / 0


def parquet_then_an_error(url):
    table = pyarrow.Table.from_pandas(FRAME)
    with pyarrow.parquet.ParquetWriter(f"fsspec+{url}", table.schema) as writer:
        writer.write_table(table)
        1 / 0


def parquet_left_open(url):
    table = pyarrow.Table.from_pandas(FRAME)
    writer = pyarrow.parquet.ParquetWriter(url, table.schema, filesystem=spec())
    writer.write_table(table)
    1 / 0


def dataset_then_an_error(url):
    table = pyarrow.Table.from_pandas(FRAME)

    def batches():
        yield from table.to_batches(1000)
        1 / 0

    pyarrow.dataset.write_dataset(batches(), url, schema=table.schema, format="csv", filesystem=spec())


def all_files_have_ended(home):
    """Arrow's threads can drop theirs after the call has raised."""
    gc.collect()
    return all(it.closed for it in gc.get_objects() if type(it) is _io.Blind and it.name.startswith(home))


def several_then_an_error(url):
    with fsspec.open_files(f"{url}-*", "wb", num=3) as files:
        for file in files:
            file.write(b"half")
        1 / 0


SPOILED = pandas.DataFrame({"depth": [*range(300_000), Unprintable()]})


@pytest.mark.filterwarnings("ignore:.*never closed")
@pytest.mark.parametrize(
    "write",
    [
        SPOILED.to_csv,
        lambda url: SPOILED.to_csv(url, compression="gzip"),
        SPOILED.to_pickle,
        parquet_then_an_error,
        parquet_left_open,
        dataset_then_an_error,
        several_then_an_error,
    ],
)
def test_a_library_that_fails_halfway_publishes_nothing(client, home, write):
    with pytest.raises(ZeroDivisionError):
        write(f"pactfs://{home}/f")
    eventually(lambda: all_files_have_ended(home))
    # Whether it closed its files or dropped them depends on its version.
    with contextlib.suppress(errors.FileLost):
        client.mkdir(home, parents=True)
    assert spec().find(home) == []


@pytest.mark.parametrize("compression", [None, "gzip"])
@pytest.mark.parametrize("mode", ["wb", "wt"])
def test_a_file_that_is_never_closed_is_discarded_with_a_warning(client, home, mode, compression):
    with pytest.warns(RuntimeWarning, match="never closed"):
        spec().open(f"{home}/f", mode, compression=compression).write(b"half" if "b" in mode else "half")
    assert client.listdir(home) == []
    expect_loss(client, f"{home}/f")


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


@pytest.fixture
def tree(client, home):
    """Makes a few files, each holding its first name, and gives a function that says where they are now."""
    for name in ["d/a", "d/sub/b", "d/sub/a", "kept/c"]:
        client.put(f"{home}/{name}", name.encode())
    client.mkdir(f"{home}/links")
    client.symlink(f"{home}/kept", f"{home}/links/kept")

    def find(folder):
        for name, stat in client.scandir(folder).items():
            if stat.kind == "dir":
                yield from find(f"{folder}/{name}")
            elif stat.kind == "file":
                yield client.read(f"{folder}/{name}").decode(), f"{folder}/{name}"[len(home) + 1 :]

    return lambda: dict(find(home))


def within(home, path):
    return [within(home, each) for each in path] if isinstance(path, list) else f"{home}/{path}"


@pytest.mark.parametrize(
    "source, target, options, moves",
    [
        ("d/a", "d", {}, {}),
        ("d/a", "new/", {}, {"d/a": "new/a"}),
        ("d/sub", "kept", {}, {"d/sub/a": "kept/sub/a", "d/sub/b": "kept/sub/b"}),
        ("d/sub/", "kept", {}, {"d/sub/a": "kept/a", "d/sub/b": "kept/b"}),
        ("d/*", "kept", {}, {"d/a": "kept/a"}),
        ("d", "new", dict(recursive=True, maxdepth=1), {"d/a": "new"}),
        (["d/sub"], ["new"], dict(recursive=True), {"d/sub/a": "new/a", "d/sub/b": "new/b"}),
        ("links", "d", dict(recursive=True), {}),
        ("d", "d/sub", dict(recursive=True), None),
        ("d/*", "d/sub", dict(recursive=True), None),
        (["d/a", "d/sub/a"], "kept", {}, None),
    ],
)
def test_a_move_loses_no_file(home, tree, source, target, options, moves):
    before = tree()
    with pytest.raises(errors.Invalid) if moves is None else contextlib.nullcontext():
        fsspec.filesystem("pactfs").mv(within(home, source), within(home, target), **options)
    assert tree() == before | (moves or {})


@pytest.mark.parametrize("path", ["links", "links/*", "links/**", ["links"]])
def test_a_removal_follows_no_link(client, home, tree, path):
    before = tree()
    fsspec.filesystem("pactfs").rm(within(home, path), recursive=True)
    assert (tree(), client.exists(f"{home}/links/kept")) == (before, False)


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
