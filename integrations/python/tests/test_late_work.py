"""Work that a failed `with spec.transaction` has handed on, however indirectly, commits nothing."""

import contextlib
import multiprocessing
import multiprocessing.pool
import threading
import weakref
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pandas
import pytest
from conftest import PATIENCE_S

from pactfs import errors

FRAME = pandas.DataFrame({"depth": [30, 31]})


@pytest.fixture
def spec(cluster):
    return fsspec.filesystem("pactfs")


@pytest.mark.parametrize("is_retried", [False, True])
def test_a_pools_tasks_commit_nothing_once_their_block_has_failed(client, spec, home, is_retried):
    ended = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        with contextlib.suppress(ZeroDivisionError), spec.transaction:
            late = [
                pool.submit(lambda: ended.wait(PATIENCE_S) and spec.pipe(f"{home}/running", b"")),
                pool.submit(spec.pipe, f"{home}/queued", b""),
                pool.submit(FRAME.to_csv, f"pactfs://{home}/url"),
            ]
            1 / 0
        with spec.transaction if is_retried else contextlib.nullcontext():
            ended.set()
            pool.submit(fsspec.filesystem("pactfs").pipe, f"{home}/afterwards", b"").result()
    assert client.listdir(home) == ["afterwards"]
    assert all(isinstance(each.exception(), errors.Invalid) for each in late)


def test_a_thread_commits_nothing_once_the_block_that_started_it_has_failed(client, spec, home):
    def work():
        ended.wait(PATIENCE_S)
        with contextlib.suppress(errors.Invalid):
            spec.pipe(f"{home}/late", b"")
        fsspec.filesystem("pactfs", join=False).pipe(f"{home}/log", b"")
        with spec.transaction:
            spec.pipe(f"{home}/own", b"")

    ended, thread = threading.Event(), threading.Thread(target=work)
    with contextlib.suppress(ZeroDivisionError), spec.transaction:
        thread.start()
        1 / 0
    ended.set()
    thread.join(PATIENCE_S)
    assert client.listdir(home) == ["log", "own"]


SPAWN = multiprocessing.get_context("spawn")


def test_what_late_work_hands_on_commits_nothing_after_a_conflict(client, spec, home):
    def work():
        ended.wait(PATIENCE_S)
        return pool.submit(spec.pipe, f"{home}/late", b"")

    ended = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        with pytest.raises(errors.Conflict), spec.transaction:
            spec.exists(f"{home}/rival")
            spec.pipe(f"{home}/early", b"")
            client.put(f"{home}/rival", b"")
            late = pool.submit(work)
        ended.set()
        assert isinstance(late.result().exception(), errors.Invalid)
    assert client.listdir(home) == ["rival"]


def test_a_callback_commits_nothing_once_its_block_has_failed(client, spec, home):
    ended = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        with contextlib.suppress(ZeroDivisionError), spec.transaction:
            pool.submit(ended.wait, PATIENCE_S).add_done_callback(lambda _: spec.pipe(f"{home}/late", b""))
            1 / 0
        ended.set()
    assert client.listdir(home) == []


def test_a_thread_that_only_calls_a_pool_commits_nothing_once_its_block_has_failed(client, spec, home):
    def write(name):
        ended.wait(PATIENCE_S)
        with contextlib.suppress(errors.Invalid):
            spec.pipe(name, b"")

    ended = threading.Event()
    with multiprocessing.pool.ThreadPool(1) as pool:
        thread = threading.Thread(target=pool.map, args=(write, [f"{home}/late"]))
        with contextlib.suppress(ZeroDivisionError), spec.transaction:
            thread.start()
            1 / 0
        ended.set()
        thread.join(PATIENCE_S)
    assert client.listdir(home) == []


@pytest.mark.parametrize("kind", [threading.Thread, SPAWN.Process])
def test_a_worker_that_has_ended_is_freed_without_the_collector(spec, kind):
    """A process holds two descriptors until then."""
    with spec.transaction:
        worker = kind(target=int)
        worker.start()
        worker.join(PATIENCE_S)
        left = weakref.ref(worker)
        del worker
        assert left() is None
