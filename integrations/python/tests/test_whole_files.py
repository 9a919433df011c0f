"""A file is whole or absent, and its writer is told which."""

import contextlib
import gc
import gzip
import io
import itertools
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pandas
import pyarrow.csv
import pyarrow.fs
import pytest
from conftest import PATIENCE_S, expect_loss

from pactfs import errors

pytestmark = pytest.mark.filterwarnings("ignore:.*never closed")


@pytest.fixture
def spec(cluster):
    return fsspec.filesystem("pactfs")


@pytest.mark.parametrize("way", ["text", "binary", "raw", "fsspec text", "fsspec gzip", "fsspec.open"])
def test_a_close_that_failed_fails_again(client, spec, home, way):
    file = {
        "text": lambda path: client.open(path, "x"),
        "binary": lambda path: client.open(path, "xb"),
        "raw": lambda path: client.open(path, "xb", buffering=0),
        "fsspec text": lambda path: spec.open(path, "x"),
        "fsspec gzip": lambda path: spec.open(path, "xb", compression="gzip"),
        "fsspec.open": lambda path: fsspec.open(f"pactfs://{path}", "x").open(),
    }[way](f"{home}/f")
    client.put(f"{home}/f", b"first")
    with pytest.raises(errors.Exists):
        file.close()
    with pytest.raises(ValueError):
        file.close()


def test_a_close_that_succeeded_may_be_repeated_anywhere(client, home):
    with client.open(f"{home}/f", "w") as file:
        file.write("whole")
    try:
        1 / 0
    except ZeroDivisionError:
        file.close()


@pytest.mark.parametrize("mode, buffering", [("a+b", 0), ("ab", 0), ("wb", 0), ("w", -1)])
def test_threads_that_share_a_file_lose_no_line(client, home, mode, buffering):
    lines = [f"{number:099}\n" for number in range(200 if "+" in mode else 20_000)]
    with client.open(f"{home}/f", mode, buffering=buffering) as file, ThreadPoolExecutor(4) as pool:
        list(pool.map(file.write, [line.encode() for line in lines] if "b" in mode else lines))
    assert sorted(client.read(f"{home}/f").decode().splitlines(keepends=True)) == lines


def test_appenders_in_one_transaction_lose_no_line(client, home):
    def append(name):
        with txn.open(f"{home}/log", "a+") as file:
            together.wait(PATIENCE_S)
            for number in range(50):
                print(name, number, file=file, flush=True)

    together = threading.Barrier(4)
    with client.transaction() as txn, ThreadPoolExecutor(4) as pool:
        list(pool.map(append, "abcd"))
    assert len(set(client.read(f"{home}/log").splitlines())) == 200


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
@pytest.mark.parametrize("way", ["client", "transaction", "fsspec.open"])
def test_appending_writes_one_byte_order_mark(client, home, way, encoding):
    for line in "1\n", "2\n":
        with client.transaction() as txn:
            opener = {"client": client.open, "transaction": txn.open, "fsspec.open": fsspec.open}[way]
            with opener("pactfs://" * (way == "fsspec.open") + f"{home}/f", "a", encoding=encoding) as file:
                file.write(line)
    assert client.read(f"{home}/f") == "1\n2\n".encode(encoding)


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16"])
def test_pandas_appends_one_byte_order_mark_in_a_transaction(client, spec, home, encoding):
    for row in 1, 2:
        with spec.transaction:
            pandas.Series([row]).to_csv(f"pactfs://{home}/f", mode="a", encoding=encoding, header=False, index=False)
    assert client.read(f"{home}/f") == "1\n2\n".encode(encoding)


@pytest.mark.parametrize("opener", [lambda spec, url: spec.open(url, "a"), lambda _, url: fsspec.open(url, "ab")])
def test_appenders_in_transactions_do_not_conflict(client, spec, home, opener):
    client.put(f"{home}/log", b"")
    with spec.transaction, opener(spec, f"pactfs://{home}/log") as file:
        file.write("2" if isinstance(file, io.TextIOBase) else b"2")
        client.append(f"{home}/log", b"1")
    assert client.read(f"{home}/log") == b"12"


@pytest.mark.parametrize("buffering", [0, -1])
def test_an_appender_in_a_transaction_tells_its_true_position(client, home, buffering):
    client.put(f"{home}/log", b"kept")
    with client.transaction() as txn, txn.open(f"{home}/log", "ab", buffering=buffering) as file:
        file.write(b"!")
        start = file.tell()
        file.write(b"taken back")
        file.truncate(start)
    assert client.read(f"{home}/log") == b"kept!"


def test_an_appender_beneath_anothers_text_layer_has_read_the_size(client, spec, home):
    client.put(f"{home}/log", b"")
    with pytest.raises(errors.Conflict), spec.transaction, fsspec.open(f"pactfs://{home}/log", "a") as file:
        file.write("2")
        client.append(f"{home}/log", b"1")
    assert client.read(f"{home}/log") == b"1"


@pytest.mark.parametrize("compression", [None, "gzip"])
def test_fsspecs_layers_do_not_hide_why_a_close_failed(client, home, compression):
    with pytest.raises(errors.Exists), fsspec.open(f"pactfs://{home}/f", "x", compression=compression):
        client.put(f"{home}/f", b"first")


@pytest.mark.parametrize("replaced", [False, True])
@pytest.mark.parametrize("opened_as", ["draft", "link"])
def test_a_file_that_is_renamed_while_open_is_not_split(client, home, opened_as, replaced):
    client.symlink(f"..{home}/draft", f"{home}/link")
    with pytest.raises(errors.Invalid, match="renamed"), client.transaction() as txn:
        file = txn.open(f"{home}/{opened_as}", "w+b")
        file.write(b"start")
        file.flush()
        file.write(b"end")
        txn.rename(f"{home}/draft", f"{home}/final")
        if replaced:
            txn.put(f"{home}/draft", b"another")
        file.close()
    assert client.listdir(home) == ["link"]


def test_a_reader_never_goes_on_in_another_file(client, home):
    client.put(f"{home}/f", b"first")
    with client.transaction() as txn, txn.open(f"{home}/f", "rb", buffering=0) as file:
        assert file.read(2) == b"fi"
        txn.rename(f"{home}/f", f"{home}/old")
        txn.put(f"{home}/f", b"second")
        with pytest.raises(errors.Invalid, match="renamed"):
            file.read()


def test_a_commit_refuses_a_part_that_has_gone_in(client, home):
    with pytest.raises(errors.Invalid, match="unfinished"), client.transaction() as txn:
        with contextlib.suppress(ZeroDivisionError), txn.open(f"{home}/f", "w+") as file:
            print("half", file=file, flush=True)
            1 / 0
    assert client.listdir(home) == []


@pytest.mark.parametrize("compression", [None, "gzip", "zip"])
def test_one_close_ends_every_layer_of_a_file(spec, home, compression):
    with spec.transaction:
        file = spec.open(f"{home}/f", "w", compression=compression)
        file.write("whole")
        file.close()
    assert spec.read_text(f"{home}/f", compression=compression) == "whole"


@pytest.mark.parametrize(
    "wrap",
    [
        lambda spec, path: fsspec.open(f"pactfs://{path}", "w").open(),
        lambda spec, path: spec.open(path, "w", compression="gzip"),
        lambda spec, path: io.TextIOWrapper(spec.open(path, "wb")),
    ],
)
def test_a_commit_refuses_a_file_whose_end_a_library_holds(client, spec, home, wrap):
    with pytest.raises(errors.Invalid, match="close it"), spec.transaction:
        file = wrap(spec, f"{home}/f")
        file.write("held back")
    assert client.listdir(home) == []
    with contextlib.suppress(ValueError):
        file.close()

    with spec.transaction, wrap(spec, f"{home}/f") as file:
        file.write("whole")
    assert client.listdir(home) == ["f"]


def test_a_commit_refuses_a_file_that_was_abandoned(client, spec, home):
    with pytest.raises(errors.Invalid), spec.transaction:
        arrow(spec).open_output_stream(f"{home}/f").write(b"half")
    with pytest.raises(errors.Invalid), spec.transaction:
        io.TextIOWrapper(spec.open(f"{home}/f", "wb")).write("half")
    assert client.listdir(home) == []


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("compression", [None, "gzip"])
def test_ctrl_c_at_any_call_or_return_of_a_close_leaves_all_or_nothing(client, spec, home, compression):
    def interrupt(frame, event, _):
        nonlocal events_left
        if event in ("call", "return", "c_return") and (events_left := events_left - 1) == -1:
            raise KeyboardInterrupt

    for events in itertools.count():
        path, events_left = f"{home}/{events}", events
        file = spec.open(path, "w", compression=compression)
        file.write("line\n" * 100)
        # On a thread, whose stack is short.
        with contextlib.suppress(KeyboardInterrupt), ThreadPoolExecutor(1) as pool:
            pool.submit(profiled, interrupt, file.close).result()
        with contextlib.suppress(FileNotFoundError):
            assert spec.read_text(path, compression=compression) == "line\n" * 100
        with contextlib.suppress(ValueError):
            file.close()
            assert spec.read_text(path, compression=compression) == "line\n" * 100
        if events_left >= 0:
            assert client.exists(path)
            break


def profiled(profiler, call):
    sys.setprofile(profiler)
    try:
        call()
    finally:
        sys.setprofile(None)


@pytest.mark.parametrize("mode, data", [("wb", b"whole"), ("w", "whole")])
def test_a_compressor_of_fsspecs_is_saved_by_its_block_and_refused_without_one(client, home, mode, data):
    opened = fsspec.open(f"pactfs://{home}/f", mode, compression="gzip")
    with opened as file:
        file.write(data)
    with pytest.raises(errors.Invalid, match="`with` statement"):
        opened.open()
    assert gzip.decompress(client.read(f"{home}/f")) == b"whole"


def test_the_guides_way_for_pyarrows_writers(client, spec, home):
    with spec.open(f"{home}/f", "wb") as file:
        pyarrow.csv.write_csv(pyarrow.table({"depth": [30]}), file)
    assert client.read(f"{home}/f") == b'"depth"\n30\n'


def arrow(spec):
    return pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(spec))


@pytest.mark.parametrize("options", [dict(compression="gzip"), dict(buffer_size=4096)])
def test_a_destructor_of_pyarrows_publishes_nothing_of_a_transaction_that_fails(client, spec, home, options):
    client.put(f"{home}/f", b"old")
    with pytest.raises(ZeroDivisionError), client.transaction() as txn:
        arrow(txn.filesystem()).open_output_stream(f"{home}/f", **options).write(b"half")
        # Python cannot tell that close from the program's own.
        assert txn.read(f"{home}/f") != b"old"
        1 / 0
    assert client.read(f"{home}/f") == b"old"

    with arrow(spec).open_output_stream(f"{home}/f", **options) as stream:
        stream.write(b"whole")
    assert arrow(spec).open_input_stream(f"{home}/f", **options).read() == b"whole"


@pytest.mark.parametrize("options", [dict(compression="gzip"), dict(buffer_size=4096)])
def test_nor_does_one_that_runs_as_a_failure_is_forgotten(client, spec, home, options):
    def write():
        stream = arrow(spec).open_output_stream(f"{home}/f", **options)
        stream.write(b"half")
        1 / 0

    try:
        write()
    except ZeroDivisionError:
        pass
    expect_loss(client, f"{home}/f")
    assert client.listdir(home) == []


def test_an_exit_stack_that_fails_publishes_nothing(client, spec, home):
    with pytest.raises(ZeroDivisionError), contextlib.ExitStack() as stack:
        stack.enter_context(fsspec.open(f"pactfs://{home}/a", "wb")).write(b"half")
        stack.enter_context(arrow(spec).open_output_stream(f"{home}/b")).write(b"half")
        stack.callback(client.open(f"{home}/c", "wb").close)
        1 / 0
    assert client.listdir(home) == []


def test_a_failure_in_the_clean_up_of_a_stack_reaches_the_files_that_it_entered(client, spec, home):
    """A stack passes that one to `__exit__`, outside any `except` block."""
    with pytest.raises(ZeroDivisionError), contextlib.ExitStack() as stack:
        stack.enter_context(spec.open(f"{home}/a", "wb")).write(b"half")
        stack.enter_context(client.open(f"{home}/b", "w")).write("half")
        stack.enter_context(fsspec.open(f"pactfs://{home}/c", "wb")).write(b"half")
        stack.callback(lambda: 1 / 0)
    assert client.listdir(home) == []


@pytest.mark.parametrize("ending, saved", [("pass", True), ("1 / 0", False)])
def test_a_close_at_exit_publishes_nothing_after_a_crash(client, home, ending, saved):
    script = f"import atexit, pactfs; file = pactfs.connect().open('{home}/f', 'w'); atexit.register(file.close)"
    subprocess.run([sys.executable, "-c", f"{script}; {ending}"], capture_output=True, timeout=PATIENCE_S)
    assert client.exists(f"{home}/f") == saved


JOINED = """
import sys, pactfs
fs, home = pactfs.connect(), sys.argv[1]
fs.put(f"{home}/done", b"")
"""


@pytest.mark.parametrize(
    "script, names",
    [
        ("fs.transact(lambda txn: txn.open(f'{home}/data', 'w').write('x'))", []),
        ("fs.transact(lambda txn: txn.open(f'{home}/data', 'w').close())", ["data", "done"]),
        ("import atexit; atexit.register(fs.open(f'{home}/data', 'w').close)", ["data", "done"]),
        ("try:\n  with fs.open(f'{home}/data', 'w'): 1 / 0\nexcept ZeroDivisionError: pass", ["done"]),
        ("with fs.open(f'{home}/data', 'w'): sys.exit(0)", []),
        ("fs.transact(lambda txn: (txn.open(f'{home}/data', 'w'), sys.exit()))", []),
        ("fs.open(f'{home}/data', 'w').write('x')", []),
        ("file = fs.open(f'{home}/data', 'w')", []),
    ],
)
def test_run_never_commits_without_a_file_that_was_lost_in_silence(cluster, client, home, script, names):
    cluster.run("run", "--", sys.executable, "-c", JOINED + script, home, code=0 if names else 1)
    assert client.listdir(home) == names


@pytest.mark.parametrize("fails", [True, False])
def test_a_close_heeds_the_failure_of_its_own_thread_and_of_the_opener(client, home, fails):
    def close():
        try:
            1 / (not fails)
        finally:
            file.close()

    client.put(f"{home}/f", b"old")
    with pytest.raises(KeyError), ThreadPoolExecutor(1) as pool:
        file = client.open(f"{home}/f", "wb")
        try:
            file.write(b"new")
            raise KeyError
        finally:
            told = pool.submit(close).exception()
    if not fails:
        expect_loss(client, f"{home}/f")
    assert (client.read(f"{home}/f"), bool(told)) == (b"old", True)


def test_a_close_on_another_thread_ignores_failures_of_other_work(client, home):
    def close_elsewhere(file):
        with ThreadPoolExecutor(1) as pool:
            pool.submit(file.close).result()

    def other_work(file):
        try:
            1 / 0
        except ZeroDivisionError:
            close_elsewhere(file)

    other_work(client.open(f"{home}/a", "wb"))
    try:
        1 / 0
    except ZeroDivisionError:
        close_elsewhere(client.open(f"{home}/report", "wb"))
    assert client.listdir(home) == ["a", "report"]


def write_until_an_error(client, path, depths):
    """Its error is the end of the input for one caller, and a failure for another. Nothing here says which."""
    file, depths = client.open(path, "w"), iter(depths)
    try:
        while True:
            file.write(f"{int(next(depths))}\n")
    except ValueError:
        pass
    file.close()


def test_a_close_after_an_error_that_was_dealt_with_saves_the_file(client, home):
    write_until_an_error(client, f"{home}/f", ["30", ""])
    assert client.read(f"{home}/f") == b"30\n"


def test_a_transaction_takes_back_such_a_file_if_the_failure_leaves_its_block(client, home):
    with pytest.raises(AssertionError), client.transaction() as txn:
        write_until_an_error(txn, f"{home}/f", ["30", "", "31", ""])
        assert txn.read(f"{home}/f") == b"30\n31\n"
    assert client.listdir(home) == []
