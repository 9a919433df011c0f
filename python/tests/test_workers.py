"""Work that `with spec.transaction` has handed out never commits by itself."""

import contextlib
import multiprocessing
import queue
import threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import fsspec
import pandas
import pytest
from conftest import PATIENCE_S, StillThere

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
            pool.submit(spec.pipe, f"{home}/afterwards", b"").result()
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


def test_tasks_that_are_older_than_a_failed_block_go_on(client, spec, home):
    ended = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        pool.submit(lambda: ended.wait(PATIENCE_S) and spec.pipe(f"{home}/running", b""))
        pool.submit(spec.pipe, f"{home}/queued", b"")
        with contextlib.suppress(ZeroDivisionError), spec.transaction:
            1 / 0
        ended.set()
    assert client.listdir(home) == ["queued", "running"]


@pytest.mark.parametrize("is_older", [False, True])
def test_a_url_that_is_handed_to_a_process_never_escapes_the_transaction(client, spec, home, is_older):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        if is_older:
            pool.submit(int).result()
        with pytest.raises(errors.Invalid, match="parent process"), spec.transaction:
            pool.submit(FRAME.to_csv, f"pactfs://{home}/log", storage_options={"join": False}).result()
            pool.submit(FRAME.to_csv, f"pactfs://{home}/part").result()
        pool.submit(FRAME.to_csv, f"pactfs://{home}/afterwards").result()
    assert client.listdir(home) == ["afterwards", "log"]


@pytest.mark.xfail(strict=True, raises=StillThere, reason="nothing shows when the name was put on the queue")
def test_work_on_a_queue_of_ones_own_commits_nothing_once_its_block_has_failed(client, spec, home):
    names, ended = queue.SimpleQueue(), threading.Event()
    with ThreadPoolExecutor(1) as pool:
        pool.submit(lambda: ended.wait(PATIENCE_S) and spec.pipe(names.get(), b""))
        with contextlib.suppress(ZeroDivisionError), spec.transaction:
            names.put(f"{home}/late")
            1 / 0
        ended.set()
    if client.listdir(home):
        raise StillThere
