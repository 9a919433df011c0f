"""Programs that the guards against half a file must neither refuse nor cheat."""

import base64
import contextlib
import io
import itertools
import pickle
import subprocess
import sys
import zipfile
import zlib
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pyarrow
import pyarrow.orc
import pyarrow.parquet
import pytest
from conftest import expect_loss

from pactfs import errors

TABLE = pyarrow.table([[30, 31]], ["depth"])


def sink(files, path):
    with files.open(path, "w") as file:
        while True:
            file.write((yield))


def relay(target):
    try:
        while True:
            target.send((yield))
    except GeneratorExit:
        target.close()


def started(generator):
    next(generator)
    return generator


def test_a_generator_that_another_closes_does_not_discard_its_file_in_silence(client, home):
    lines = started(relay(started(sink(client, f"{home}/f"))))
    lines.send("line\n")
    with pytest.raises(errors.Invalid, match="GeneratorExit"):
        lines.close()
    expect_loss(client, f"{home}/f")


@pytest.mark.parametrize("end, told", [(StopIteration, errors.Invalid), (EOFError, EOFError)])
def test_nor_does_one_that_is_closed_where_the_end_of_its_input_is_caught(client, home, end, told):
    txn = client.transaction()
    lines = started(sink(txn, f"{home}/f"))
    with pytest.raises(told):
        try:
            lines.send("line\n")
            raise end
        except end:
            lines.close()
    with pytest.raises(errors.Invalid, match="unfinished"):
        txn.commit()


class Encoded:
    """As a layer that encrypts would, it passes on other bytes than it is given."""

    def __init__(self, file):
        self.file = file

    def __getattr__(self, name):
        return getattr(self.file, name)

    def write(self, data):
        self.file.write(base64.b16encode(data) + b"\n" * 8)
        return len(data)


def test_a_footer_counts_though_it_comes_through_a_buffer(client, home):
    with client.open(f"{home}/f", "wb") as file, io.BufferedWriter(file, 2) as buffered:
        pyarrow.parquet.write_table(TABLE, buffered)
    assert pyarrow.parquet.read_table(pyarrow.BufferReader(client.read(f"{home}/f"))) == TABLE


@pytest.mark.parametrize("module", [pyarrow.parquet, pyarrow.orc])
def test_a_footer_counts_though_a_layer_has_changed_its_bytes(client, home, module):
    with client.open(f"{home}/f", "wb") as file:
        module.write_table(TABLE, Encoded(file))
    data = base64.b16decode(client.read(f"{home}/f").replace(b"\n", b""))
    assert module.read_table(pyarrow.BufferReader(data)) == TABLE


@pytest.mark.parametrize("module", [pyarrow.parquet, pyarrow.orc])
def test_a_footer_counts_though_a_layer_writes_a_short_header_of_its_own(client, home, module):
    class Deflated(Encoded):
        def write(self, data):
            self.file.write(compressor.compress(data))
            return len(data)

    compressor = zlib.compressobj()
    with client.open(f"{home}/f", "wb") as file:
        module.write_table(TABLE, Deflated(file))
        file.write(compressor.flush())
    assert module.read_table(pyarrow.BufferReader(zlib.decompress(client.read(f"{home}/f")))) == TABLE


@pytest.mark.parametrize("mode", ["w", "a"])
def test_fsspecs_zip_filesystem_saves_its_archive_with_the_file_that_it_was_given(client, home, mode):
    def write(data, divisor):
        with client.open(f"{home}/f", {"w": "wb", "a": "r+b"}[mode]) as file:
            with contextlib.closing(fsspec.filesystem("zip", fo=file, mode=mode)) as archive:
                archive.pipe(data.decode(), data)
                1 / divisor

    client.put(f"{home}/f", b"")
    write(b"whole", 1)
    with pytest.raises(ZeroDivisionError):
        write(b"half", 0)
    assert zipfile.ZipFile(io.BytesIO(client.read(f"{home}/f"))).namelist() == ["whole"]


def test_zipfile_can_look_at_a_short_file(client, home):
    client.put(f"{home}/f", b"short")
    with client.open(f"{home}/f", "rb") as file, pytest.raises(zipfile.BadZipFile):
        zipfile.ZipFile(file)


def test_a_mapper_can_omit_a_missing_key_that_looks_like_a_pattern(client, home):
    mapper = pickle.loads(pickle.dumps(fsspec.filesystem("pactfs").get_mapper(home)))
    mapper["a1"] = b"kept"
    assert mapper.getitems(["a[1]", "a1"], on_error="omit") == {"a1": b"kept"}
    assert isinstance(mapper.getitems(["b*"], on_error="return")["b*"], KeyError)
    with pytest.raises(KeyError):
        mapper.getitems(["a[1]"])


def in_a_block(begin, arm):
    with begin():
        arm()


def on_a_kept_stack(begin, arm):
    with kept(contextlib.ExitStack()) as stack:
        arm()
        stack.enter_context(begin())


def in_a_kept_generator(begin, arm):
    @contextlib.contextmanager
    def transaction():
        with begin():
            yield

    with kept(transaction()):
        arm()


def on_a_stack_that_was_handed_it(begin, arm):
    with contextlib.ExitStack() as first:
        first.enter_context(begin())
        stack = kept(first.pop_all())
    with stack:
        arm()


def by_two_calls(begin, arm):
    arm()
    kept(begin()).commit()


def in_a_wrapper_of_ones_own(begin, arm):
    class Wrapper:
        def __enter__(self):
            self.txn = begin()

        def __exit__(self, *_):
            self.txn.commit()

    with kept(Wrapper()):
        arm()


KEPT = []


def kept(wrapper):
    """As a notebook keeps it, in a variable or in the last traceback."""
    KEPT[:] = [wrapper]
    return wrapper


def interrupt_at_every_call(client, home, transact):
    """After each, a write by the shared filesystem must be saved."""

    def interrupt(frame, event, _):
        nonlocal events_left
        if event == "call" and (events_left := events_left - 1) == -1:
            raise KeyboardInterrupt

    def session():
        spec = fsspec.filesystem("pactfs")
        try:
            transact(spec, lambda: sys.setprofile(interrupt))
        except KeyboardInterrupt:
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
    assert events > 0


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize(
    "wrap",
    [
        in_a_block,
        on_a_kept_stack,
        in_a_kept_generator,
        on_a_stack_that_was_handed_it,
        by_two_calls,
        in_a_wrapper_of_ones_own,
    ],
)
def test_ctrl_c_lets_no_bound_transaction_swallow_later_writes_however_it_was_begun(client, home, wrap):
    def begin():
        txn = client.transaction()
        txn.filesystem().makedirs(f"{home}/within", exist_ok=True)
        return txn

    interrupt_at_every_call(client, home, lambda _, arm: wrap(begin, arm))


def test_an_entered_one_that_is_never_ended_saves_nothing_and_says_so(client, home):
    script = f"import fsspec; spec = fsspec.filesystem('pactfs'); spec.transaction.__enter__(); spec.touch('{home}/f')"
    said = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stderr
    assert "transaction was never ended" in said and client.listdir(home) == []


def test_a_look_at_its_end_does_not_end_it(client, home):
    spec = fsspec.filesystem("pactfs")
    spec.transaction.__enter__()
    assert hasattr(spec, "end_transaction")
    with pytest.raises(errors.Invalid, match="nest"):
        spec.transaction.__enter__()
    spec.touch(f"{home}/f")
    assert client.listdir(home) == []
    assert spec.end_transaction() is None and client.listdir(home) == ["f"]


def test_a_transaction_lasts_while_its_stack_unwinds_or_has_handed_it_on(client, home):
    spec = fsspec.filesystem("pactfs")
    with contextlib.ExitStack() as stack:
        stack.enter_context(spec.transaction)
        later = stack.pop_all()
    spec.touch(f"{home}/handed-on")
    assert client.listdir(home) == []
    later.close()

    with contextlib.ExitStack() as stack:
        stack.enter_context(spec.transaction)
        stack.callback(lambda: seen.extend(client.listdir(home)))
        stack.callback(spec.touch, f"{home}/unwinding")
        seen = []
    assert (seen, client.listdir(home)) == (["handed-on"], ["handed-on", "unwinding"])


def test_a_transaction_lasts_while_its_generator_ends(client, home):
    @contextlib.contextmanager
    def transaction():
        with spec.transaction:
            yield
            spec.touch(f"{home}/last")
            assert client.listdir(home) == []

    spec = fsspec.filesystem("pactfs")
    with transaction():
        with contextlib.suppress(KeyboardInterrupt):
            raise KeyboardInterrupt
        spec.touch(f"{home}/first")
    assert client.listdir(home) == ["first", "last"]


def test_a_wrapper_of_ones_own_may_keep_its_transaction_for_its_next_block(client, home):
    """The first block makes the very calls of one whose `__exit__` was interrupted."""

    class Wrapper:
        blocks = 0

        def __enter__(self):
            if not self.blocks:
                spec.transaction.__enter__()

        def __exit__(self, *_):
            self.blocks += 1
            if self.blocks == 2:
                spec.end_transaction()

    spec, wrapper = fsspec.filesystem("pactfs"), Wrapper()
    with wrapper:
        pass
    spec.touch(f"{home}/f")
    with wrapper:
        assert client.listdir(home) == []
    assert client.listdir(home) == ["f"]


def test_a_transaction_lasts_though_its_stacks_guard_has_let_go(client, home):
    spec = fsspec.filesystem("pactfs")
    with contextlib.ExitStack() as guard:
        stack = guard.enter_context(contextlib.ExitStack())
        end = stack.__exit__
        stack.enter_context(spec.transaction)
        guard.pop_all()
    del end
    with stack:
        spec.touch(f"{home}/f")
        assert client.listdir(home) == []
    assert client.listdir(home) == ["f"]


def test_a_transaction_may_outlast_the_generator_that_began_it(client, home):
    @contextlib.contextmanager
    def begun():
        spec.transaction.__enter__()
        yield

    spec = fsspec.filesystem("pactfs")
    with kept(begun()):
        pass
    spec.touch(f"{home}/f")
    assert client.listdir(home) == []
    spec.end_transaction()
    assert client.listdir(home) == ["f"]
