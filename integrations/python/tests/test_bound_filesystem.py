"""`txn.filesystem()` is bound to its transaction for life."""

import contextlib
import multiprocessing.pool
import pickle
import queue
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import fsspec
import numpy
import pandas
import pyarrow.dataset
import pytest
import zarr
from conftest import PATIENCE_S

from pactfs import errors

FRAME = pandas.DataFrame({"chromosome": [1, 2], "depth": [30, 31]})


@pytest.mark.parametrize("fails", [True, False])
def test_pandas_pyarrow_and_zarr_write_all_or_nothing(client, home, fails):
    with contextlib.suppress(ZeroDivisionError), client.transaction() as txn:
        spec = txn.filesystem()
        FRAME.to_parquet(f"{home}/set", partition_cols=["chromosome"], filesystem=spec)
        FRAME.to_parquet(f"{home}/one", filesystem=spec)
        zarr.open_array(spec.get_mapper(f"{home}/array"), mode="w", shape=100, chunks=10, dtype="i4")[:] = range(100)
        assert pyarrow.dataset.dataset(f"{home}/set", filesystem=spec).count_rows() == 2
        assert (txn.listdir(home), client.listdir(home)) == (["array", "one", "set"], [])
        1 / (not fails)
    assert client.listdir(home) == ["array", "one", "set"] * (not fails)
    if not fails:
        assert pandas.read_parquet(f"pactfs://{home}/one").equals(FRAME)
        assert numpy.sum(zarr.open_array(client.filesystem().get_mapper(f"{home}/array"), mode="r")[:]) == 4950


def conflict(client, txn, home):
    txn.exists(f"{home}/rival")
    client.put(f"{home}/rival", b"")


ENDS = {"commit": lambda *_: None, "exception": lambda *_: 1 / 0, "conflict": conflict}


@pytest.mark.parametrize("end", ENDS)
def test_every_call_raises_once_the_transaction_has_ended(client, home, tmp_path, end):
    path, new, local = f"{home}/f", f"{home}/new", str(tmp_path / "f")
    client.put(path, b"old")
    (tmp_path / "f").touch()
    with contextlib.suppress(ZeroDivisionError, errors.Conflict), client.transaction() as txn:
        spec = txn.filesystem()
        spec.touch(f"{home}/within")
        ENDS[end](client, txn, home)
    before = client.listdir(home)
    for call, *args in [
        *[(it, path) for it in (spec.exists, spec.info, spec.cat, spec.open, spec.ukey, spec.rm, spec.touch)],
        *[(it, home) for it in (spec.ls, spec.find, spec.du)],
        *[(it, path, new) for it in (spec.copy, spec.mv)],
        (spec.glob, f"{home}/*"),
        (spec.mkdir, new),
        (spec.pipe, new, b""),
        (spec.put, local, new),
        (spec.get, path, local),
        (spec.get_mapper(home).get, "f"),
    ]:
        with pytest.raises(errors.Invalid, match="has ended"):
            call(*args)
    assert (client.listdir(home), "within" in before) == (before, end == "commit")


@contextlib.contextmanager
def an_executor():
    with ThreadPoolExecutor(1) as pool:
        yield pool.submit


@contextlib.contextmanager
def a_pool():
    with multiprocessing.pool.ThreadPool(1) as pool:
        yield pool.apply_async


@contextlib.contextmanager
def threads():
    yield lambda work: threading.Thread(target=work).start()


@contextlib.contextmanager
def a_queue_of_ones_own():
    waiting = queue.SimpleQueue()
    with ThreadPoolExecutor(1) as pool:
        pool.submit(lambda: waiting.get(timeout=PATIENCE_S)())
        yield waiting.put


@pytest.mark.parametrize("is_retried", [False, True])
@pytest.mark.parametrize("workers", [an_executor, a_pool, threads, a_queue_of_ones_own])
def test_work_that_outlives_a_failed_block_commits_nothing(client, home, workers, is_retried):
    def work():
        ended.wait(PATIENCE_S)
        try:
            told.put(spec.pipe(f"{home}/late", b""))
        except errors.Invalid as error:
            told.put(error)

    ended, told = threading.Event(), queue.SimpleQueue()
    with workers() as hand:
        with pytest.raises(ZeroDivisionError), client.transaction() as txn:
            spec = txn.filesystem()
            hand(work)
            1 / 0
        with client.transaction() if is_retried else contextlib.nullcontext(client) as files:
            ended.set()
            assert "has ended" in str(told.get(timeout=PATIENCE_S))
            files.filesystem().touch(f"{home}/afterwards")
    assert client.listdir(home) == ["afterwards"]


def test_it_and_the_shared_filesystem_leave_each_other_alone(client, home):
    shared = fsspec.filesystem("pactfs")
    with pytest.raises(ZeroDivisionError), client.transaction() as txn, ThreadPoolExecutor(1) as pool:
        pool.submit(txn.filesystem().touch, f"{home}/aborted").result()
        pool.submit(FRAME.to_csv, f"pactfs://{home}/url").result()
        1 / 0
    with client.transaction() as txn, pytest.raises(ZeroDivisionError), shared.transaction:
        txn.filesystem().touch(f"{home}/bound")
        1 / 0
    assert client.listdir(home) == ["bound", "url"]


def test_it_cannot_leave_the_process_or_begin_another_transaction(client):
    with client.transaction() as txn, client.transaction() as other:
        spec = txn.filesystem()
        assert spec == spec != other.filesystem()
        for send in pickle.dumps, type(spec).to_json:
            with pytest.raises(errors.Invalid, match="another process"):
                send(spec)
        for begin in spec.start_transaction, spec.transaction.__enter__:
            with pytest.raises(errors.Invalid, match="no transaction begins"):
                begin()


JOINED = """
import sys, pactfs, pytest

def work(txn):
    txn.filesystem().touch(sys.argv[1] + "/within")
    return txn.filesystem()

spec = pactfs.connect().transact(work)
with pytest.raises(pactfs.errors.Invalid, match="has ended"):
    spec.touch(sys.argv[1] + "/late")
"""


def test_under_run_it_ends_with_the_work_of_transact(cluster, client, home):
    cluster.run("run", "--", sys.executable, "-c", JOINED, home)
    assert client.listdir(home) == ["within"]
