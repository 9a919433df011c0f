"""The bugs that are open. Each has a page of its name in journal/bugs."""

import bz2
import contextlib
import gzip
import lzma
import os
import subprocess
import sys
import tarfile
import threading
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.pool import ThreadPool

import fsspec
import pandas
import pyarrow.dataset
import pyarrow.fs
import pyarrow.ipc
import pyarrow.parquet
import pytest
from conftest import PATIENCE_S
from fsspec.implementations.dirfs import DirFileSystem

from pactfs import errors


def open_bug(name, raises=AssertionError):
    return pytest.mark.xfail(reason=name, raises=raises, strict=True)


@pytest.fixture
def spec(cluster):
    return fsspec.filesystem("pactfs", skip_instance_cache=True)


@open_bug("arrows-destructor-within-a-call-saves-half-a-file")
def test_a_stream_that_is_dropped_within_a_call_publishes_nothing(client, spec, home):
    client.put(f"{home}/f", b"old")
    arrow = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(spec))
    streams = [arrow.open_output_stream(f"{home}/f", buffer_size=4096)]
    with contextlib.suppress(ZeroDivisionError):
        streams[0].write(b"half")
        1 / 0
    streams.clear()
    assert client.read(f"{home}/f") == b"old"


@open_bug("unended-transaction-swallows-later-writes")
def test_a_write_is_saved_after_its_own_function_has_caught_an_interrupt(client, spec, home):
    with contextlib.suppress(KeyboardInterrupt):
        spec.start_transaction()
        raise KeyboardInterrupt
    spec.touch(f"{home}/later")
    spec.transaction.complete(commit=False)
    assert client.exists(f"{home}/later")


@open_bug("queued-url-outlives-failed-transaction")
def test_a_url_that_a_failed_block_left_in_an_older_pool_of_multiprocessings_is_refused(client, spec, home):
    ended = threading.Event()
    with ThreadPool(1) as pool:
        with contextlib.suppress(ZeroDivisionError), spec.transaction:
            late = pool.apply_async(lambda: ended.wait(PATIENCE_S) and pandas.Series([1]).to_csv(f"pactfs://{home}/f"))
            1 / 0
        ended.set()
        late.wait(PATIENCE_S)
    assert client.listdir(home) == []


@open_bug("unclosed-file-is-lost-unheard-at-os-exit")
def test_a_process_that_skips_its_exit_hears_of_a_file_that_it_left_open(client, home):
    script = f"""import fsspec, os
file = fsspec.filesystem("pactfs").open("{home}/f", "wb")
file.write(b"reads")
os._exit(0)"""
    ended = subprocess.run([sys.executable, "-c", script], timeout=PATIENCE_S, check=False)
    assert ended.returncode != 0 or client.exists(f"{home}/f")


@open_bug("read-parquet-mixes-two-versions")
def test_two_readers_that_share_a_filesystem_of_pyarrows_each_read_one_version(client, spec, home):
    tables = [{"tumour": [1], "normal": [2]}, {"normal": [20], "tumour": [10]}]
    client.put(f"{home}/f", pandas.DataFrame(tables[0]).to_parquet())
    arrow = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(spec))
    dataset = pyarrow.dataset.dataset(f"{home}/f", filesystem=arrow)
    next(dataset.get_fragments()).ensure_complete_metadata()
    client.put(f"{home}/f", pandas.DataFrame(tables[1]).to_parquet())
    pyarrow.dataset.dataset(f"{home}/f", filesystem=arrow).to_table()
    assert dataset.to_table().to_pydict() in tables


@open_bug("close-beneath-an-open-writer-saves-half")
def test_a_close_beneath_an_open_writer_of_arrows_publishes_nothing(client, home):
    client.put(f"{home}/f", b"old")
    table = pyarrow.table({"depth": [30]})
    with contextlib.suppress(errors.Invalid), client.open(f"{home}/f", "wb") as file:
        writer = pyarrow.ipc.new_file(file, table.schema)
        writer.write(table)
    assert client.read(f"{home}/f") == b"old"


@pytest.fixture
def cache(spec):
    return fsspec.filesystem("simplecache", fs=spec, skip_instance_cache=True)


@open_bug("cache-transaction-that-failed-lets-its-threads-commit")
def test_work_that_a_caches_failed_transaction_left_in_a_pool_is_refused(client, cache, home):
    ended = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        with contextlib.suppress(ZeroDivisionError), cache.transaction:
            pool.submit(lambda: ended.wait(PATIENCE_S) and cache.pipe(f"{home}/part", b""))
            1 / 0
        ended.set()
    assert client.listdir(home) == []


@open_bug("cache-transaction-that-failed-commits-its-rest")
def test_the_rest_of_a_caches_block_is_refused_after_a_nested_one(client, cache, home):
    with contextlib.suppress(ZeroDivisionError, OSError), cache.transaction:
        cache.pipe(f"{home}/data", b"1")
        with contextlib.suppress(OSError), cache.transaction:
            pass
        cache.pipe(f"{home}/DONE", b"")
        1 / 0
    assert client.listdir(home) == []


@open_bug("cache-write-outlives-an-aborted-spec-transaction")
def test_a_caches_transaction_commits_nothing_of_an_aborted_one_within_it(client, spec, cache, home):
    with cache.transaction, contextlib.suppress(ZeroDivisionError, OSError), spec.transaction:
        cache.pipe(f"{home}/f", b"aborted")
        1 / 0
    assert client.listdir(home) == []


@open_bug("checked-cache-unpacks-an-inner-caches-old-copy")
def test_a_checked_cache_that_decompresses_gives_no_old_copy_of_a_cache_beneath(client, cache, home):
    client.put(path := f"{home}/f.gz", gzip.compress(b"old"))
    cache.cat(path)
    client.put(path, gzip.compress(b"new"))
    checked = fsspec.filesystem("filecache", fs=cache, check_files=True, compression="gzip", skip_instance_cache=True)
    with checked.open(path) as file:
        assert file.read() == b"new"


@open_bug("caches-closed-file-is-archived-as-a-link")
def test_a_local_name_that_was_taken_before_the_close_is_archived_with_its_bytes(cache, home, tmp_path):
    with cache.open(f"{home}/f", "wb") as file:
        file.write(b"data")
        name = file.name
    with tarfile.open(tmp_path / "tar", "w") as archive:
        assert archive.gettarinfo(name).size == 4


@pytest.mark.xfail(reason="cache-transaction-is-refused-over-a-wrapper", raises=errors.Invalid, strict=True)
def test_a_caches_transaction_commits_through_a_wrapper(client, spec, home):
    class Listing(DirFileSystem):
        def ls(self, path, detail=True, **options):
            return super().ls(path, detail, **options)

    cache = fsspec.filesystem("simplecache", fs=Listing(home, spec), skip_instance_cache=True)
    cache.exists("a")
    with cache.transaction:
        cache.pipe({"a": b"1", "b": b"2"})
    assert client.listdir(home) == ["a", "b"]


@open_bug("caches-aborted-transaction-keeps-changes-over-a-wrapper")
def test_the_aborted_transaction_of_a_cache_that_nothing_lists_removes_nothing(client, spec, home):
    client.put(f"{home}/a", b"old")
    cache = fsspec.filesystem("filecache", fs=DirFileSystem(home, spec), skip_instance_cache=True)
    with contextlib.suppress(ZeroDivisionError, errors.Invalid), cache.transaction:
        cache.rm("a")
        1 / 0
    assert client.listdir(home) == ["a"]


@open_bug("cache-transaction-lists-a-link-to-a-new-file-as-dangling")
def test_a_caches_transaction_lists_a_link_to_its_new_file(client, cache, home):
    client.symlink(target="new", path=f"{home}/link")
    with cache.transaction:
        cache.pipe(f"{home}/new", b"data")
        assert [it["size"] for it in cache.ls(home, detail=True)] == [4, 4]


@open_bug("caches-local-name-dangles-after-a-later-write")
def test_a_closed_files_name_outlasts_a_later_write_in_a_transaction(spec, cache, home):
    with cache.open(f"{home}/f", "wb") as file:
        file.write(b"one")
    name = file.name
    with spec.transaction:
        cache.pipe(f"{home}/f", b"two")
    assert os.path.exists(name)


@open_bug("nested-block-ends-a-wrappers-transaction")
def test_the_failed_block_of_a_cache_that_has_yet_to_call_pactfs_removes_nothing_after_a_nested_one(
    client, spec, home, tmp_path
):
    client.put(f"{home}/f", b"old")
    cache = fsspec.filesystem("filecache", fs=DirFileSystem(home, spec), cache_storage=str(tmp_path))
    with contextlib.suppress(ZeroDivisionError, AttributeError, errors.Invalid), cache.transaction:
        with cache.transaction:
            cache.exists("f")
        cache.rm("f")
        1 / 0
    assert client.listdir(home) == ["f"]


@open_bug("close-beneath-an-open-writer-saves-half")
@pytest.mark.parametrize("module", [bz2, lzma])
def test_a_close_beneath_an_open_compressor_of_text_does_not_empty_the_file(client, home, module):
    client.put(f"{home}/f", b"old")
    with contextlib.suppress(errors.Invalid), client.open(f"{home}/f", "wb") as file:
        writer = module.open(file, "wt")
        writer.write("chr1,30\n" * 100)
    with contextlib.suppress(ValueError):
        writer.close()
    assert client.read(f"{home}/f") == b"old"


def write_cohort_with_a_linked_partition(client, home, place):
    rows = pandas.DataFrame({"depth": [30, 40], "sample": ["a", "b"]})
    rows.to_parquet(f"pactfs://{home}/cohort", partition_cols=["sample"])
    client.rename(f"{home}/cohort/sample=b", f"{home}/{place}")
    client.symlink(target=f"../{place}", path=f"{home}/cohort/sample=b")


@open_bug("read-parquet-skips-a-linked-partition")
def test_a_partition_that_is_linked_into_a_closed_folder_is_not_left_out(cluster, client, home):
    client.mkdir(f"{home}/archive")
    write_cohort_with_a_linked_partition(client, home, "archive/b")
    client.chmod(f"{home}/archive", 0o700)
    options = {"cluster": cluster.add_user(f"reader{home[-8:]}")}
    with contextlib.suppress(PermissionError):
        assert len(pandas.read_parquet(f"pactfs://{home}/cohort", storage_options=options)) == 2


@open_bug("read-parquet-skips-a-linked-partition")
def test_a_linked_partition_keeps_its_key_beside_another_link_to_it(client, spec, home):
    write_cohort_with_a_linked_partition(client, home, "archived")
    client.symlink(target="../archived", path=f"{home}/cohort/latest")
    table = pyarrow.parquet.read_table(f"{home}/cohort", filesystem=spec, filters=[("sample", "=", "b")])
    assert table["depth"].to_pylist() == [40]


@open_bug("text-appender-cannot-seek-in-a-transaction", raises=OSError)
def test_a_text_appender_seeks_to_the_end_in_a_transaction(client, home):
    client.put(path := f"{home}/log", b"old ")
    with client.transaction() as txn, txn.open(path, "a") as file:
        assert file.seek(0, os.SEEK_END) == 4
