"""pyarrow opens a Parquet file once for its footer, and again for its pages."""

import contextlib

import fsspec
import pandas
import pyarrow.dataset
import pyarrow.fs
import pyarrow.parquet
import pytest

from pactfs import errors

OLD, NEW = {"tumour": [1], "normal": [2]}, {"normal": [20], "tumour": [10]}


@pytest.fixture
def path(client, home):
    client.put(f"{home}/f", pandas.DataFrame(OLD).to_parquet())
    return f"{home}/f"


@pytest.mark.parametrize(
    "read",
    [
        lambda path: pandas.read_parquet(f"pactfs://{path}").to_dict("list"),
        lambda path: pandas.read_parquet(f"pactfs://{path[:-2]}").to_dict("list"),
        lambda path: pandas.read_parquet(f"pactfs://{path}", storage_options={"timeout": 60}).to_dict("list"),
        lambda path: pyarrow.parquet.read_table(f"fsspec+pactfs://{path}").to_pydict(),
    ],
)
def test_a_read_by_url_is_of_one_moment(client, path, read, monkeypatch):
    def open_and_replace(*arguments):
        file = open_file(*arguments)
        client.put(path, new)
        return file

    open_file, new = pyarrow.fs.FSSpecHandler.open_input_file, pandas.DataFrame(NEW).to_parquet()
    monkeypatch.setattr(pyarrow.fs.FSSpecHandler, "open_input_file", open_and_replace)
    assert read(path) == OLD
    assert read(path) == NEW


def test_pages_are_not_read_by_another_versions_footer(client, path):
    dataset = pyarrow.dataset.dataset(path, filesystem=fsspec.filesystem("pactfs"))
    next(dataset.get_fragments()).ensure_complete_metadata()
    client.chmod(path, 0o600)
    assert dataset.to_table().to_pydict() == OLD
    client.put(path, pandas.DataFrame(NEW).to_parquet())
    for _ in range(2):
        with pytest.raises(errors.Conflict, match="footer"):
            dataset.to_table()


def test_one_filesystem_of_pyarrows_reads_each_new_version(client, path):
    arrow = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(fsspec.filesystem("pactfs")))
    for table in OLD, NEW, OLD:
        client.put(path, data := pandas.DataFrame(table).to_parquet())
        assert arrow.open_input_file(path).read(4) == b"PAR1"
        assert arrow.open_input_file(path).read() == data
        assert pyarrow.parquet.read_table(path, filesystem=arrow).to_pydict() == table


@pytest.mark.parametrize("is_rewritten", [False, True])
@pytest.mark.parametrize("suffix", ["", ".new"])
def test_a_dataset_outlasts_the_commit_of_its_own_file(path, suffix, is_rewritten):
    spec = fsspec.filesystem("pactfs")
    with spec.transaction:
        pandas.DataFrame(NEW).to_parquet(f"pactfs://{path}{suffix}")
        dataset = pyarrow.dataset.dataset(path + suffix, filesystem=spec)
        dataset.to_table()
        if is_rewritten:
            pandas.DataFrame(OLD).to_parquet(f"pactfs://{path}{suffix}")
    with pytest.raises(errors.Conflict) if is_rewritten else contextlib.nullcontext():
        assert dataset.to_table().to_pydict() == NEW


@pytest.mark.parametrize("options", [{"protocol": "filecache", "check_files": True}, {"protocol": "simplecache"}])
def test_nor_are_pages_that_a_cache_gives(path, options):
    cache = fsspec.filesystem(fs=fsspec.filesystem("pactfs"), **options)
    dataset = pyarrow.dataset.dataset(path, filesystem=cache)
    next(dataset.get_fragments()).ensure_complete_metadata()
    assert dataset.to_table().to_pydict() == OLD
    cache.fs.pipe(path, pandas.DataFrame(NEW).to_parquet())
    cache.clear_cache()
    with pytest.raises(errors.Conflict, match="footer"):
        dataset.to_table()
    assert pyarrow.parquet.read_table(path, filesystem=cache).to_pydict() == NEW


@pytest.mark.parametrize("chain", ["", "simplecache::"])
def test_a_dataset_includes_a_partition_that_is_a_link(client, home, chain):
    frame = pandas.DataFrame({"depth": [30, 40], "sample": ["a", "b"]})
    frame.to_parquet(f"pactfs://{home}/cohort", partition_cols=["sample"])
    client.rename(f"{home}/cohort/sample=b", f"{home}/archived")
    client.symlink(target="../archived", path=f"{home}/cohort/sample=b")
    spec, top = fsspec.url_to_fs(f"{chain}pactfs://{home}/cohort")
    assert list(pandas.read_parquet(f"pactfs://{top}")["depth"]) == [30, 40]
    assert pyarrow.dataset.dataset(top, filesystem=spec).count_rows() == 2
    assert len(spec.find(top)) == 1
    client.mkdir(f"{top}/_hidden")
    client.rename(f"{top}/sample=a", f"{top}/_hidden/a")
    links = {"sample=a": "_hidden/a", "_latest": "../archived", "twin": "../archived", "up": "..", "sample=b/back": top}
    for name, target in links.items():
        client.symlink(target=target, path=f"{top}/{name}")
    assert pandas.read_parquet(top, filesystem=spec).astype({"sample": object}).to_dict("list") == frame.to_dict("list")


def test_links_that_overlap_are_refused(client, home):
    client.mkdir(f"{home}/store/part", parents=True)
    client.mkdir(f"{home}/set")
    client.symlink(target="../store/part", path=f"{home}/set/a")
    client.symlink(target="../store", path=f"{home}/set/b")
    with pytest.raises(OSError, match="read twice"):
        pandas.read_parquet(f"pactfs://{home}/set")


def test_a_link_doubles_no_row_of_a_dataset_whose_path_leads_through_a_link(client, home):
    rows = pandas.DataFrame({"depth": [30, 40], "sample": ["a", "b"]})
    rows.to_parquet(f"pactfs://{home}/release-7/cohort", partition_cols=["sample"])
    client.symlink(target="sample=b", path=f"{home}/release-7/cohort/latest")
    client.symlink(target="release-7", path=f"{home}/current")
    assert sorted(pandas.read_parquet(f"pactfs://{home}/current/cohort")["depth"]) == [30, 40]


def write_cohort_with_a_linked_partition(client, home, place):
    rows = pandas.DataFrame({"depth": [30, 40], "sample": ["a", "b"]})
    rows.to_parquet(f"pactfs://{home}/cohort", partition_cols=["sample"])
    client.rename(f"{home}/cohort/sample=b", f"{home}/{place}")
    client.symlink(target=f"../{place}", path=f"{home}/cohort/sample=b")


def test_a_partition_that_is_linked_into_a_closed_folder_is_not_left_out(cluster, client, home):
    client.mkdir(f"{home}/archive")
    write_cohort_with_a_linked_partition(client, home, "archive/b")
    client.chmod(f"{home}/archive", 0o700)
    options = {"cluster": cluster.add_user(f"reader{home[-8:]}")}
    with pytest.raises(PermissionError):
        pandas.read_parquet(f"pactfs://{home}/cohort", storage_options=options)


def test_a_linked_partition_keeps_its_key_beside_another_link_to_it(client, home):
    spec = fsspec.filesystem("pactfs", skip_instance_cache=True)
    write_cohort_with_a_linked_partition(client, home, "archived")
    client.symlink(target="../archived", path=f"{home}/cohort/latest")
    table = pyarrow.parquet.read_table(f"{home}/cohort", filesystem=spec, filters=[("sample", "=", "b")])
    assert table["depth"].to_pylist() == [40]


def test_two_keys_for_one_linked_partition_are_refused(client, home):
    write_cohort_with_a_linked_partition(client, home, "archived")
    client.symlink(target="../archived", path=f"{home}/cohort/sample=c")
    with pytest.raises(OSError, match="two keys"):
        pandas.read_parquet(f"pactfs://{home}/cohort")
