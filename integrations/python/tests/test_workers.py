"""Work that `with spec.transaction` has handed out never commits by itself."""

import asyncio
import contextlib
import gc
import multiprocessing
import multiprocessing.pool
import os
import queue
import threading
import weakref
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import fsspec
import pandas
import pytest
from conftest import PATIENCE_S, StillThere

from pactfs import _workers, errors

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


def write_once_told(gate, url):
    """The gate is a named pipe."""
    gate.read_bytes()
    FRAME.to_csv(url)


@pytest.fixture
def gate(tmp_path):
    os.mkfifo(tmp_path / "gate")
    return tmp_path / "gate"


SPAWN = multiprocessing.get_context("spawn")
POOLS = {
    "ThreadPoolExecutor": lambda: ThreadPoolExecutor(1),
    "ProcessPoolExecutor": lambda: ProcessPoolExecutor(1, SPAWN),
    "ThreadPool": lambda: multiprocessing.pool.ThreadPool(1),
    "Pool": lambda: SPAWN.Pool(1),
}


def hand(pool, function, *args):
    """Returns what waits for the result."""
    return pool.submit(function, *args).result if hasattr(pool, "submit") else pool.apply_async(function, args).get


@pytest.mark.parametrize("fails", [True, False])
@pytest.mark.parametrize("kind", POOLS)
def test_a_task_that_waits_in_any_pool_commits_only_if_its_block_did(client, spec, home, gate, kind, fails):
    with POOLS[kind]() as pool:
        with contextlib.suppress(ZeroDivisionError), spec.transaction:
            late = hand(pool, write_once_told, gate, f"pactfs://{home}/late")
            1 / (not fails)
        afterwards = hand(pool, FRAME.to_csv, f"pactfs://{home}/afterwards")
        gate.write_bytes(b"")
        with pytest.raises(errors.Invalid) if fails else contextlib.nullcontext():
            late(PATIENCE_S)
        afterwards(PATIENCE_S)
    assert client.listdir(home) == ["afterwards"] + ["late"] * (not fails)


@pytest.mark.parametrize("fails", [True, False])
def test_a_process_commits_only_if_the_block_that_started_it_did(client, spec, home, gate, fails):
    process = SPAWN.Process(target=write_once_told, args=(gate, f"pactfs://{home}/late"))
    with contextlib.suppress(ZeroDivisionError), spec.transaction:
        process.start()
        1 / (not fails)
    gate.write_bytes(b"")
    process.join(PATIENCE_S)
    assert (process.exitcode, client.exists(f"{home}/late")) == (int(fails), not fails)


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


def test_a_pool_that_a_failed_block_started_serves_its_retry(client, spec, home):
    with contextlib.suppress(ZeroDivisionError), spec.transaction:
        pool = multiprocessing.pool.ThreadPool(1)
        1 / 0
    with pool, spec.transaction:
        pool.map(spec.touch, [f"{home}/retried"])
    assert client.listdir(home) == ["retried"]


def test_a_thread_that_a_server_starts_is_not_barred_by_anothers_failure(client, spec, home):
    ended = threading.Event()
    worker = threading.Thread(target=lambda: ended.wait(PATIENCE_S) and spec.pipe(f"{home}/unrelated", b""))
    begun = threading.Event()
    server = threading.Thread(target=lambda: begun.wait(PATIENCE_S) and worker.start())
    server.start()
    with contextlib.suppress(ZeroDivisionError), spec.transaction:
        begun.set()
        server.join(PATIENCE_S)
        1 / 0
    ended.set()
    worker.join(PATIENCE_S)
    assert client.listdir(home) == ["unrelated"]


def test_an_event_loop_that_a_failed_block_started_serves_later_work(client, spec, home):
    """zarr starts one at its first use."""

    async def write(name):
        spec.pipe(f"{home}/{name}", b"")
        await asyncio.to_thread(spec.pipe, f"{home}/{name}-on-a-thread", b"")

    loop = asyncio.new_event_loop()
    thread = threading.Thread(target=loop.run_forever)
    try:
        with contextlib.suppress(ZeroDivisionError), spec.transaction:
            thread.start()
            asyncio.run_coroutine_threadsafe(write("failed"), loop).result()
            1 / 0
        asyncio.run_coroutine_threadsafe(write("later"), loop).result()
    finally:
        loop.call_soon_threadsafe(loop.stop)
        thread.join(PATIENCE_S)
        loop.close()
    assert client.listdir(home) == ["later", "later-on-a-thread"]


def test_a_transaction_does_not_scan_the_heap_for_a_pools_sake(spec, home, monkeypatch):
    monkeypatch.delattr(gc, "get_referrers")
    with ThreadPoolExecutor(1) as pool:
        pool.submit(int).result()
        with contextlib.suppress(ZeroDivisionError), spec.transaction:
            spec.pipe(f"{home}/f", b"")
            1 / 0


def test_a_python_that_was_built_without_memfd_has_transactions(client, spec, home, monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    with ProcessPoolExecutor(1, SPAWN) as pool, spec.transaction:
        spec.pipe(f"{home}/f", b"")
        refusal = pool.submit(FRAME.to_csv, f"pactfs://{home}/part").exception()
    assert "parent process" in str(refusal) and client.listdir(home) == ["f"]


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


def decorated(method):
    return lambda self: method(self)


class Decorated(SPAWN.Process):
    @decorated
    def run(self):
        pass


def test_a_process_whose_run_is_decorated_can_be_spawned_in_a_block(spec):
    process = Decorated()
    with spec.transaction:
        process.start()
        process.join(PATIENCE_S)
    assert process.exitcode == 0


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


def test_a_thread_runs_under_a_tracer_that_was_installed_first(spec):
    def traced_start(thread):
        run = getattr(thread.run, "__func__", thread.run)
        thread.run = lambda: run(thread)
        threading.Thread.start.__wrapped__(thread)

    ran = threading.Event()
    thread = threading.Thread(target=ran.set)
    with spec.transaction:
        _workers._mark_workers(traced_start)(thread)
        thread.join(PATIENCE_S)
    assert ran.is_set()


def test_a_thread_may_keep_anything_under_the_name_of_its_target(spec):
    class Fit(threading.Thread):
        def run(self):
            self.mean = self._target.depth.mean()

    thread = Fit()
    thread._target = FRAME
    with spec.transaction:
        thread.start()
        thread.join(PATIENCE_S)
    assert thread.mean == 30.5


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
@pytest.mark.parametrize("fails", [True, False])
def test_a_pool_that_forks_its_workers_in_a_block_serves_later_work(client, spec, home, fails):
    FRAME.to_csv(f"pactfs://{home}/before")
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        with contextlib.suppress(ZeroDivisionError), spec.transaction:
            refusal = pool.submit(FRAME.to_csv, f"pactfs://{home}/within").exception(PATIENCE_S)
            1 / (not fails)
        pool.submit(FRAME.to_csv, f"pactfs://{home}/afterwards").result(PATIENCE_S)
    assert isinstance(refusal, errors.Invalid) and client.listdir(home) == ["afterwards", "before"]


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
