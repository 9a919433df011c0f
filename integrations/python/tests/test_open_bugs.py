"""The bugs that are open. Each has a page of its name in journal/bugs."""

import bz2
import contextlib
import lzma
import queue
import subprocess
import sys
import threading

import fsspec
import pandas
import pyarrow.dataset
import pyarrow.fs
import pyarrow.ipc
import pyarrow.parquet
import pytest
from conftest import PATIENCE_S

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


@open_bug("queued-url-outlives-failed-transaction")
def test_a_url_that_a_failed_block_left_in_a_plain_queue_is_refused(client, spec, home):
    def write():
        url = urls.get()
        ended.wait(PATIENCE_S)
        with contextlib.suppress(errors.Invalid):
            pandas.Series([1]).to_csv(url)

    urls, ended = queue.Queue(), threading.Event()
    (older := threading.Thread(target=write)).start()
    with contextlib.suppress(ZeroDivisionError), spec.transaction:
        urls.put(f"pactfs://{home}/f")
        1 / 0
    ended.set()
    older.join()
    assert client.listdir(home) == []


@open_bug("caches-aborted-transaction-keeps-changes-over-a-wrapper")
def test_a_caches_transaction_over_a_programs_own_wrapper_removes_nothing_if_it_fails(client, spec, home):
    class Forwarding(fsspec.AbstractFileSystem):
        def rm_file(self, path):
            spec.rm_file(path)

    client.put(f"{home}/f", b"old")
    cache = fsspec.filesystem("filecache", fs=Forwarding(), skip_instance_cache=True)
    with contextlib.suppress(ZeroDivisionError, errors.Invalid), cache.transaction:
        cache.rm_file(f"{home}/f")
        1 / 0
    assert client.exists(f"{home}/f")


@open_bug("unended-transaction-swallows-later-writes")
def test_a_program_that_never_ends_a_transaction_which_it_entered_does_not_exit_as_a_success(client, home):
    script = f"import fsspec; spec = fsspec.filesystem('pactfs'); spec.transaction.__enter__(); spec.pipe('{home}/f', b'')"
    ended = subprocess.run([sys.executable, "-c", script], capture_output=True, timeout=PATIENCE_S, check=False)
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
