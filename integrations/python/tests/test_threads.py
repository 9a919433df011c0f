"""Which threads' and processes' work belongs to `with spec.transaction`."""

import asyncio
import contextlib
import contextvars
import multiprocessing.pool
import os
import threading
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from multiprocessing.pool import ThreadPool

import fsspec
import pandas
import pytest
from conftest import PATIENCE_S

from pactfs import errors

FRAME = pandas.DataFrame({"chromosome": [1, 2], "depth": [30, 31]})


@pytest.fixture
def spec(cluster):
    return fsspec.filesystem("pactfs")


@pytest.mark.parametrize("options", [dict(), dict(timeout=60), dict(skip_instance_cache=True)])
def test_a_url_is_in_the_transaction_on_pyarrows_threads_too(client, home, options):
    spec = fsspec.filesystem("pactfs", **options)
    with spec.transaction:
        FRAME.to_parquet(f"pactfs://{home}/set", partition_cols=["chromosome"])
        assert client.listdir(home) == []
    assert len(spec.find(home)) == 2


@pytest.mark.parametrize("failure", [KeyboardInterrupt, errors.Conflict])
def test_work_that_outlives_a_failed_transaction_commits_nothing(client, spec, home, failure):
    """zarr goes on writing its other chunks after one has failed, or after Ctrl-C."""
    with pytest.raises(failure), spec.transaction:
        late, own = contextvars.copy_context(), fsspec.filesystem("pactfs", asynchronous=True)
        spec.exists(f"{home}/rival")
        spec.pipe(f"{home}/early", b"")
        client.put(f"{home}/rival", b"")
        if failure is KeyboardInterrupt:
            raise failure
    for around in contextlib.nullcontext(), spec.transaction:
        with around:
            for fs in spec, own:
                with pytest.raises(errors.Error):
                    late.run(fs.pipe, f"{home}/late", b"")
    own.pipe(f"{home}/afterwards", b"")
    assert client.listdir(home) == ["afterwards", "rival"]


@pytest.mark.parametrize("fails", [True, False])
def test_a_thread_that_minds_its_own_business_is_left_alone(client, spec, home, fails):
    def in_its_own_transaction():
        with fsspec.filesystem("pactfs").transaction:
            FRAME.to_csv(f"pactfs://{home}/own")

    with contextlib.suppress(ZeroDivisionError), spec.transaction, ThreadPoolExecutor(1) as pool:
        pool.submit(lambda: fsspec.filesystem("pactfs", join=False).pipe(f"{home}/log", b"")).result()
        pool.submit(client.put, f"{home}/plain", b"").result()
        pool.submit(in_its_own_transaction).result()
        pool.submit(pandas.read_csv, f"pactfs://{home}/own").result()
        1 / (not fails)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(FRAME.to_csv, f"pactfs://{home}/afterwards").result()
    assert client.listdir(home) == ["afterwards", "log", "own", "plain"]


@pytest.mark.parametrize(
    "change",
    [
        lambda _, url: FRAME.to_csv(f"{url}/new"),
        lambda _, url: FRAME.to_parquet(f"{url}/new", partition_cols=["chromosome"]),
        lambda fs, url: fs.pipe(f"{url}/f", b"new"),
        lambda fs, url: fs.open(f"{url}/f", "r+b"),
        lambda fs, url: fs.mkdir(f"{url}/new", create_parents=False),
        lambda fs, url: fs.makedirs(f"{url}/new", exist_ok=True),
        lambda fs, url: fs.rm(f"{url}/f"),
        lambda fs, url: fs.rm(f"{url}/f", recursive=True),
        lambda fs, url: fs.mv(f"{url}/f", f"{url}/new"),
        lambda fs, url: fs.copy(f"{url}/f", f"{url}/new"),
    ],
)
def test_a_url_that_is_handed_to_a_thread_never_escapes_the_transaction(client, spec, home, change):
    client.put(f"{home}/f", b"old")
    with ThreadPoolExecutor(1) as pool:
        theirs = pool.submit(fsspec.filesystem, "pactfs").result()
        with pytest.raises(errors.Invalid, match="another thread"), spec.transaction:
            pool.submit(change, theirs, f"pactfs://{home}").result()
    assert (client.listdir(home), client.read(f"{home}/f")) == (["f"], b"old")


def test_another_tasks_url_is_not_drawn_into_a_transaction(client, spec, home):
    """As in a server, whose requests share a thread and so fsspec's cached filesystem."""

    async def failing():
        with contextlib.suppress(ZeroDivisionError), spec.transaction:
            spec.touch(f"{home}/failed")
            begun.set()
            await done.wait()
            1 / 0

    async def other():
        await begun.wait()
        try:
            assert fsspec.filesystem("pactfs").ls(home) == []
            with pytest.raises(errors.Invalid, match="another thread or task"):
                FRAME.to_csv(f"pactfs://{home}/lost")
            with fsspec.filesystem("pactfs").transaction:
                FRAME.to_csv(f"pactfs://{home}/own")
        finally:
            done.set()

    async def both():
        await asyncio.gather(failing(), other())

    begun, done = asyncio.Event(), asyncio.Event()
    asyncio.run(both())
    assert client.listdir(home) == ["own"]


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


def test_a_pool_that_a_failed_block_started_serves_its_retry(client, spec, home):
    with contextlib.suppress(ZeroDivisionError), spec.transaction:
        pool = multiprocessing.pool.ThreadPool(1)
        1 / 0
    with pool, spec.transaction:
        pool.map(spec.touch, [f"{home}/retried"])
    assert client.listdir(home) == ["retried"]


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


def test_a_python_that_was_built_without_memfd_has_transactions(client, spec, home, monkeypatch):
    monkeypatch.delattr(os, "memfd_create", raising=False)
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool, spec.transaction:
        spec.pipe(f"{home}/f", b"")
        refusal = pool.submit(FRAME.to_csv, f"pactfs://{home}/part").exception()
    assert "parent process" in str(refusal) and client.listdir(home) == ["f"]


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


def test_work_that_a_failed_block_left_in_a_pool_is_refused(client, spec, home):
    ended = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        with pytest.raises(ZeroDivisionError), spec.transaction:
            pool.submit(spec.touch, f"{home}/within").result()
            late = pool.submit(lambda: ended.wait(PATIENCE_S) and spec.touch(f"{home}/late"))
            1 / 0
        ended.set()
        assert isinstance(late.exception(), errors.Invalid)
        spec.touch(f"{home}/own")
        pool.submit(fsspec.filesystem("pactfs").touch, f"{home}/new").result()
    assert client.listdir(home) == ["new", "own"]


@pytest.mark.parametrize("is_older", [False, True])
@pytest.mark.parametrize("threads", [1, 4])
def test_a_url_that_a_failed_block_left_in_a_pool_is_refused(client, spec, home, threads, is_older):
    ended = threading.Event()

    def write(name):
        ended.wait(PATIENCE_S)
        FRAME.to_csv(f"pactfs://{home}/{name}")

    with ThreadPoolExecutor(threads) as pool:
        if is_older:
            list(pool.map(threading.Barrier(threads).wait, [PATIENCE_S] * threads))
        with contextlib.suppress(ZeroDivisionError), spec.transaction:
            late = [pool.submit(write, number) for number in range(3)]
            1 / 0
        new = pool.submit(write, "new")
        ended.set()
    assert client.listdir(home) == ["new"] and not new.exception()
    assert all(isinstance(each.exception(), errors.Invalid) for each in late)


@pytest.mark.parametrize("way, options", [("to_csv", {}), ("to_parquet", {"partition_cols": ["chromosome"]})])
def test_so_is_one_that_it_left_in_a_pool_of_multiprocessings(client, spec, home, way, options):
    def write(name):
        ended.wait(PATIENCE_S)
        getattr(FRAME, way)(f"pactfs://{home}/{name}", **options)

    ended = threading.Event()
    with ThreadPool(2) as pool:
        with contextlib.suppress(ZeroDivisionError), spec.transaction:
            late = [pool.apply_async(write, [number]) for number in range(3)]
            1 / 0
        ended.set()
        for each in late:
            with pytest.raises(errors.Invalid):
                each.get(PATIENCE_S)
        pool.map(write, ["new", "newer"])
    assert client.listdir(home) == ["new", "newer"]


@pytest.mark.parametrize("kind", [ThreadPool, ThreadPoolExecutor])
def test_a_pools_job_goes_on_after_a_block_of_its_own_has_failed(client, home, kind):
    def work(name):
        with contextlib.suppress(ZeroDivisionError), fsspec.filesystem("pactfs").transaction:
            FRAME.to_csv(f"pactfs://{home}/{name}")
            1 / 0
        FRAME.to_csv(f"pactfs://{home}/{name}.failed")

    with kind(2) as pool:
        list(pool.map(work, ["sample"]))
    assert client.listdir(home) == ["sample.failed"]


def test_such_work_is_refused_on_pyarrows_threads_too(client, spec, home):
    ended = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        with contextlib.suppress(ZeroDivisionError), spec.transaction:
            pool.submit(ended.wait, PATIENCE_S)
            late = pool.submit(FRAME.to_parquet, f"pactfs://{home}/set", partition_cols=["chromosome"])
            1 / 0
        ended.set()
    assert late.exception() and client.listdir(home) == []


def test_such_work_does_not_join_a_retry(client, spec, home):
    retrying = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        with contextlib.suppress(ZeroDivisionError), spec.transaction:
            pool.submit(lambda: retrying.wait(PATIENCE_S) and spec.touch(f"{home}/late"))
            1 / 0
        with spec.transaction:
            retrying.set()
            pool.submit(spec.touch, f"{home}/retried").result()
    assert client.listdir(home) == ["retried"]


@pytest.mark.parametrize("threads", [1, 3])
def test_a_pools_tasks_may_each_have_a_transaction_that_fails(client, home, threads):
    def task(number):
        with contextlib.suppress(ZeroDivisionError), fsspec.filesystem("pactfs").transaction:
            FRAME.to_csv(f"pactfs://{home}/{number}")
            1 / (number % 2)

    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(task, range(10)))
    assert client.listdir(home) == list("13579")


def test_a_url_on_a_thread_that_a_failed_block_started_is_refused(client, spec, home):
    def write():
        ended.wait(PATIENCE_S)
        with contextlib.suppress(errors.Invalid):
            FRAME.to_csv(f"pactfs://{home}/late")

    ended, thread = threading.Event(), threading.Thread(target=write)
    with contextlib.suppress(ZeroDivisionError), spec.transaction:
        thread.start()
        1 / 0
    ended.set()
    thread.join(PATIENCE_S)
    assert client.listdir(home) == []


def test_a_pool_still_starts_threads_after_a_block_has_failed(spec):
    with ThreadPoolExecutor(8) as pool:
        pool.submit(int).result()
        for _ in range(5):
            with contextlib.suppress(ZeroDivisionError), spec.transaction:
                1 / 0
        assert sorted(pool.map(threading.Barrier(8).wait, [PATIENCE_S] * 8)) == list(range(8))
