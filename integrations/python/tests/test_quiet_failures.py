"""Failures that nobody would have heard of: in generators, finalizers, and reads that are tried again."""

import contextlib
import gc
import io
import itertools
import multiprocessing
import sys
import weakref
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pyarrow.parquet
import pytest
from conftest import expect_loss

from pactfs import _io, errors

pytestmark = pytest.mark.filterwarnings("ignore:.*never closed")


@pytest.fixture
def spec(cluster):
    return fsspec.filesystem("pactfs")


def sink(opened):
    with opened() as file:
        while True:
            file.write((yield))


def fed(opened):
    lines = sink(opened)
    next(lines)
    lines.send("line\n")
    return lines


OPENERS = {
    "client": lambda client, path: client.open(path, "w"),
    "closing": lambda client, path: contextlib.closing(client.open(path, "w")),
    "fsspec": lambda _, path: fsspec.open(f"pactfs://{path}", "w", compression="gzip"),
}


@pytest.mark.parametrize("way", OPENERS)
def test_closing_a_generator_does_not_discard_its_file_in_silence(client, home, way):
    with pytest.raises(errors.Invalid, match="GeneratorExit"):
        fed(lambda: OPENERS[way](client, f"{home}/f")).close()
    expect_loss(client, f"{home}/f")
    assert client.listdir(home) == []


def test_a_generator_that_is_closed_after_a_failure_does_not_hide_that(client, home):
    with pytest.raises(ZeroDivisionError), contextlib.closing(fed(lambda: client.open(f"{home}/f", "w"))):
        1 / 0
    expect_loss(client, f"{home}/f")
    assert client.listdir(home) == []


def test_a_generator_may_save_its_file_as_it_is_closed(client, home):
    def saving():
        with client.open(f"{home}/f", "w") as file, contextlib.suppress(GeneratorExit):
            file.write("whole")
            yield

    lines = saving()
    next(lines)
    lines.close()
    assert client.read(f"{home}/f") == b"whole"


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_a_commit_refuses_the_file_of_a_generator_that_was_dropped(client, home):
    with pytest.raises(errors.Invalid, match="unfinished"), client.transaction() as txn:
        txn.put(f"{home}/done", b"")
        fed(lambda: txn.open(f"{home}/f", "w"))
    assert client.listdir(home) == []


def test_run_never_commits_without_the_file_of_a_generator(cluster, client, home):
    script = f"""
import pactfs
fs = pactfs.connect()
def lines():
    with fs.open("{home}/f", "w"):
        yield
next(lines())
fs.put("{home}/done", b"")
"""
    cluster.run("run", "--", sys.executable, "-c", script, code=1)
    assert client.listdir(home) == []


def test_an_iterator_that_closes_its_file_at_its_end_does_not_discard_it_in_silence(client, home):
    def copy_one():
        try:
            return file.write(next(lines))
        except StopIteration:
            file.close()
            raise

    file, lines = client.open(f"{home}/f", "w"), iter(["line\n"])
    with pytest.raises(errors.Invalid, match="StopIteration"):
        list(iter(copy_one, None))
    expect_loss(client, f"{home}/f")


def test_a_successful_exit_warns_of_the_file_that_it_discards(client, home):
    with pytest.warns(RuntimeWarning, match="discarded"), pytest.raises(SystemExit), client.open(f"{home}/f", "w"):
        sys.exit(0)
    expect_loss(client, f"{home}/f")
    assert client.listdir(home) == []


class Owner:
    def __init__(self, end):
        self.end = end

    def __del__(self):
        self.end()


def begun(file):
    file.write("half" if isinstance(file, io.TextIOBase) else b"half")
    return file


def on_a_stack(file):
    stack = contextlib.ExitStack()
    stack.enter_context(file)
    return stack


def parquet_writer(spec, path):
    table = pyarrow.table([[30, 31]], ["depth"])
    writer = pyarrow.parquet.ParquetWriter(path, table.schema, filesystem=spec)
    writer.write(table)
    return writer


def archive(spec, path):
    zipped = fsspec.filesystem("zip", fo=spec.open(path, "wb"), mode="w")
    zipped.pipe("first", b"")
    return zipped


DROPPED = {
    **{mode: lambda spec, path, mode=mode: begun(spec.open(path, mode)) for mode in ("w", "wb", "ab", "r+", "r+b")},
    "unbuffered": lambda spec, path: begun(spec.client.open(path, "wb", buffering=0)),
    "gzip": lambda spec, path: begun(spec.open(path, "w", compression="gzip")),
    "another's text layer": lambda spec, path: begun(io.TextIOWrapper(spec.open(path, "wb"))),
    "another's buffer": lambda spec, path: begun(io.BufferedWriter(spec.open(path, "wb"))),
    "__del__": lambda spec, path: Owner(begun(spec.open(path, "w")).close),
    "__del__ of a block": lambda spec, path: Owner(on_a_stack(begun(spec.open(path, "wb"))).close),
    "parquet": parquet_writer,
    "archive": archive,
}


@contextlib.contextmanager
def no_automatic_collection():
    """Each collection changes the order in which a later one finalizes a cycle."""
    gc.disable()
    try:
        yield
    finally:
        gc.enable()


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("is_in_a_cycle", [False, True])
@pytest.mark.parametrize("way", DROPPED)
def test_a_file_or_a_writer_that_is_collected_publishes_nothing(client, spec, home, way, is_in_a_cycle):
    client.put(f"{home}/f", b"old")
    with no_automatic_collection(), pytest.warns(RuntimeWarning, match=f"{home}/f was never closed"):
        holder = [DROPPED[way](spec, f"{home}/f")]
        holder.append(is_in_a_cycle and holder)
        del holder
        gc.collect()
    expect_loss(client, f"{home}/f")
    assert client.read(f"{home}/f") == b"old"


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_a_loss_is_reported_though_the_collector_ran_as_the_file_was_opened(client, spec, home, monkeypatch):
    def collect_first(*arguments):
        gc.collect(0)
        return buffered(*arguments)

    buffered = _io.buffered
    monkeypatch.setattr(_io, "buffered", collect_first)
    with no_automatic_collection():
        holder = [DROPPED["another's buffer"](spec, f"{home}/f")]
        holder.append(holder)
        del holder
        gc.collect()
    expect_loss(client, f"{home}/f")


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning", "ignore:.*was never closed")
@pytest.mark.parametrize("way", ["another's buffer", "another's text layer"])
def test_and_whenever_else_it_runs(client, spec, home, way):
    usual = gc.get_threshold()
    for allocations in range(1, 30):
        gc.set_threshold(allocations, 2, 3)
        try:
            holder = [DROPPED[way](spec, f"{home}/f")]
        finally:
            gc.set_threshold(*usual)
        holder.append(holder)
        del holder
        gc.collect(allocations % 3)
        gc.collect()
        expect_loss(client, f"{home}/f")


def test_a_finalizer_may_write_a_whole_file(client, home):
    Owner(lambda: begun(client.open(f"{home}/f", "w")).close())
    assert client.read(f"{home}/f") == b"half"


def test_a_close_by_weakref_saves_a_file_only_if_the_program_calls_it(client, home):
    with pytest.warns(RuntimeWarning, match="never closed"):
        weakref.finalize(set(), begun(client.open(f"{home}/dropped", "w")).close)
    expect_loss(client, f"{home}/dropped")
    owner = set()
    weakref.finalize(owner, begun(client.open(f"{home}/called", "w")).close)()
    assert client.listdir(home) == ["called"]


def test_a_mappers_key_is_never_a_pattern(client, spec, home):
    mapper = spec.get_mapper(home)
    mapper.setitems({"a1": b"kept", "b[1]": b"gone"})
    assert mapper.get("a[1]") is None and mapper.pop("a*", None) is None
    with pytest.raises(FileNotFoundError):
        mapper.delitems(["a[1]"])
    mapper.delitems(["b[1]"])
    assert dict(mapper) == {"a1": b"kept"}


class FailsOnce:
    """Stands between a file and the cluster, as an outage or Ctrl-C would."""

    def __init__(self, file, failure):
        raw = getattr(file, "raw", file)
        self.files, self.failure, raw._files = raw._files, failure, self

    def __getattr__(self, name):
        if name == "read" and self.failure:
            failure, self.failure = self.failure, None
            raise failure
        return getattr(self.files, name)


@pytest.mark.parametrize("failure", [errors.Unavailable, KeyboardInterrupt])
@pytest.mark.parametrize("mode", ["rb", "r+b"])
@pytest.mark.parametrize("read", [lambda file: file.read(100), lambda file: file.readline(), lambda file: file.read()])
def test_a_read_that_is_tried_again_skips_nothing(client, home, failure, mode, read):
    data = bytes(range(32, 132))
    client.put(f"{home}/f", data)
    with client.open(f"{home}/f", mode, buffering=16) as file:
        assert file.read(1) == data[:1]
        FailsOnce(file, failure)
        with pytest.raises(failure):
            read(file)
        with pytest.raises(errors.Invalid, match="seek"):
            read(file)
        file.seek(1)
        assert read(file) == data[1:]


def test_an_unbuffered_read_may_simply_be_tried_again(client, home):
    client.put(f"{home}/f", b"whole")
    with client.open(f"{home}/f", "rb", buffering=0) as file:
        FailsOnce(file, errors.Unavailable)
        with pytest.raises(errors.Unavailable):
            file.read()
        assert file.read() == b"whole"


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("fails", [False, True])
def test_ctrl_c_at_the_edge_of_a_block_leaves_no_transaction_to_swallow_later_writes(client, home, fails):
    """One that arrives during a block's last statement may be raised only as `__exit__` begins."""

    def interrupt(frame, event, _):
        nonlocal events_left
        if event in ("call", "c_return") and (events_left := events_left - 1) == -1:
            raise KeyboardInterrupt

    def session():
        spec = fsspec.filesystem("pactfs")
        try:
            sys.setprofile(interrupt)
            with spec.transaction:
                1 / (not fails)
        except (KeyboardInterrupt, ZeroDivisionError):
            pass
        finally:
            sys.setprofile(None)
        spec.touch(f"{home}/{events}")
        assert client.exists(f"{home}/{events}")

    for events in itertools.count():
        events_left = events
        with ThreadPoolExecutor(1) as pool:
            pool.submit(session).result()
        if events_left >= 0:
            break
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        pool.apply(fsspec.filesystem("pactfs").touch, [f"{home}/child"])


def test_a_look_at_a_transaction_does_not_end_it(client, spec, home):
    assert hasattr(spec.transaction, "__exit__")
    with contextlib.ExitStack() as stack:
        assert hasattr(stack.enter_context(spec.transaction), "__exit__")
        with pytest.raises(errors.Invalid, match="nest"), spec.transaction:
            pass
        spec.touch(f"{home}/f")
        assert client.listdir(home) == []
    assert client.listdir(home) == ["f"]
