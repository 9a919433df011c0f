"""A layer above a file, whether a cache, an archive or a wrapper, publishes no half of it."""

import contextlib
import gc
import gzip
import io
import os
import weakref
import zipfile

import fsspec
import pyarrow
import pyarrow.csv
import pyarrow.feather
import pyarrow.fs
import pyarrow.ipc
import pyarrow.orc
import pyarrow.parquet
import pytest
from conftest import expect_loss

from pactfs import errors
from pactfs.fsspec import PactFileSystem

UNSEEN = pytest.mark.xfail(reason="arrows-destructor-within-a-call-saves-half-a-file", raises=AssertionError, strict=True)
TABLE = pyarrow.table([[30, 31]], ["depth"])


@pytest.fixture
def path(client, home):
    client.put(f"{home}/f", b"old")
    return f"{home}/f"


@pytest.fixture(params=["simplecache", "filecache"])
def cache(request, cluster):
    return fsspec.filesystem(request.param, target_protocol="pactfs", skip_instance_cache=True)


class Owner:
    def __init__(self, end):
        self.end = end

    def __del__(self):
        self.end()


def begun(spec, path, mode="wb", **options):
    file = spec.open(path, mode, **options)
    file.write(b"half" if "b" in mode else "half")
    return file


DROPS = {
    "parquet": lambda spec, path: pyarrow.parquet.ParquetWriter(path, TABLE.schema, filesystem=spec).write(TABLE),
    "arrow's stream": lambda spec, path: pyarrow.CompressedOutputStream(spec.open(path, "wb"), "gzip").write(b"half"),
    "__del__": lambda spec, path: Owner(begun(spec, path).close),
    "finalize": lambda spec, path: weakref.finalize(set(), begun(spec, path).close),
}


@pytest.mark.parametrize("way", [pytest.param(way, marks=[UNSEEN] * ("arrow" in way)) for way in DROPS])
def test_a_cache_uploads_and_keeps_nothing_that_a_finalizer_closes(client, cache, path, way):
    DROPS[way](cache, path)
    assert client.read(path) == cache.cat(path) == b"old"
    expect_loss(client, path)


def test_a_cache_replaces_no_file_in_mode_x(client, cache, home, path):
    with pytest.raises(FileExistsError):
        begun(cache, path, "xb").close()
    file = begun(cache, f"{home}/raced", "xb")
    client.put(f"{home}/raced", b"rival")
    with pytest.raises(FileExistsError):
        file.close()
    begun(cache, f"{home}/new", "xb").close()
    assert [client.read(f"{home}/{name}") for name in ("f", "raced", "new")] == [b"old", b"rival", b"half"]


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_open_files_uploads_a_cached_file_only_when_it_is_whole(client, path, cache, monkeypatch):
    def put_file(*args, theirs=PactFileSystem.put_file, **options):
        theirs(*args, **options)
        seen.append(client.read(path))

    seen = []
    monkeypatch.setattr(PactFileSystem, "put_file", put_file)
    with fsspec.open_files([f"{cache}::pactfs://{path}"], "wb") as files:
        files[0].write(b"whole")
    assert seen == [b"whole"]


def test_an_archive_that_is_dropped_does_not_publish_the_file_that_it_was_given(client, path):
    fsspec.filesystem("zip", fo=client.open(path, "wb"), mode="w").pipe("first", b"")
    gc.collect()
    assert client.read(path) == b"old"


@pytest.mark.parametrize("options", [dict(mode="w"), dict(mode="wb"), dict(mode="wb", buffering=0)])
def test_nor_does_any_finalizer_that_leaves_a_files_block(client, path, options):
    stack = contextlib.ExitStack()
    stack.enter_context(client.open(path, **options))
    with pytest.warns(RuntimeWarning, match="never closed"):
        Owner(stack.close)
    assert client.read(path) == b"old"


def test_other_filesystems_are_cached_and_archived_as_before(tmp_path):
    Owner(begun(fsspec.filesystem("simplecache", target_protocol="file"), str(tmp_path / "f")).close)
    assert (tmp_path / "f").read_bytes() == b"half"
    member = fsspec.open(f"zip://member::file://{tmp_path}/zip", "wb", zip={"mode": "w"})
    with contextlib.closing(member.fs), member as file:
        file.write(b"whole")


class Counted(io.RawIOBase):
    """`io` closes it as it is collected, with no `__del__` in Python."""

    def __init__(self, file):
        self.file = file

    def writable(self):
        return True

    def write(self, data):
        return self.file.write(data)

    def close(self):
        self.file.close()
        super().close()


class Finalized:
    def __init__(self, file):
        self.write, self.close = file.write, weakref.finalize(self, file.close)


@pytest.mark.parametrize("is_in_a_cycle", [False, True])
@pytest.mark.parametrize("wrap", [Counted, Finalized])
def test_a_wrapper_that_is_collected_publishes_nothing(client, home, wrap, is_in_a_cycle):
    client.put(f"{home}/f", b"old")
    file = client.open(f"{home}/f", "wb")
    wrapper = wrap(file)
    wrapper.write(b"half")
    wrapper.cycle = is_in_a_cycle and wrapper
    del wrapper
    gc.collect()
    assert client.read(f"{home}/f") == b"old"

    wrapper = wrap(client.open(f"{home}/f", "wb"))
    wrapper.write(b"whole")
    wrapper.close()
    assert client.read(f"{home}/f") == b"whole"


@pytest.mark.parametrize("is_in_a_cycle", [False, pytest.param(True, marks=UNSEEN)])
def test_a_layer_of_pythons_over_such_a_wrapper_publishes_nothing(client, home, is_in_a_cycle):
    file = client.open(f"{home}/f", "wb")
    text = io.TextIOWrapper(io.BufferedWriter(Counted(file)))
    text.write("half")
    text.cycle = is_in_a_cycle and text
    # From then on the outermost comes first in the collector's lists.
    gc.collect()
    del text
    gc.collect()
    assert client.listdir(home) == []

    with io.TextIOWrapper(io.BufferedWriter(Counted(client.open(f"{home}/f", "wb")))) as text:
        text.write("whole")
    assert client.read(f"{home}/f") == b"whole"


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
@pytest.mark.parametrize("opener", [fsspec.open, lambda url, mode: fsspec.open_files([url], mode)])
def test_a_cache_of_fsspecs_uploads_nothing_after_a_failure(client, home, cache, opener):
    def write(data, divisor):
        with opener(f"{cache}::pactfs://{home}/f", "wb") as file:
            (file[0] if isinstance(file, list) else file).write(data)
            1 / divisor

    write(b"whole", 1)
    with pytest.raises((ZeroDivisionError, errors.Invalid)):
        write(b"half", 0)
    assert client.read(f"{home}/f") == b"whole"


TABLE = pyarrow.table({"read": [f"r{os.urandom(20).hex()}" for _ in range(10_000)]})


def filled(writer, data=TABLE):
    writer.write(data)
    return writer


class Blocks:
    """As Biopython's writer of BGZF, which is no subclass of `io`'s."""

    def __init__(self, file):
        self.file, self.held = file, b""

    def write(self, data):
        self.held += data

    def close(self):
        self.file.write(self.held)
        self.file.close()


def test_a_commit_refuses_a_file_beneath_anything_that_acts_as_one(client, home):
    with pytest.raises(errors.Invalid, match="close it"), client.transaction() as txn:
        _kept = filled(Blocks(txn.open(f"{home}/f", "wb")), b"held back")
    assert client.listdir(home) == []


def test_a_commit_refuses_a_text_file_beneath_a_writer(client, home):
    with pytest.raises(errors.Invalid, match="close it"), client.transaction() as txn:
        _kept = Blocks(txn.open(f"{home}/f", "w"))
    assert client.listdir(home) == []


def zipped(file):
    archive = zipfile.ZipFile(file, "w")
    archive.writestr("depth", b"30")
    return archive


def test_an_open_reader_does_not_keep_its_file_from_being_saved(client, home):
    zipped(buffer := io.BytesIO()).close()
    for name, data, new in ("zip", buffer.getvalue(), zipfile.ZipFile), ("gzip", gzip.compress(b"30"), gzip.open):
        with client.open(f"{home}/{name}", "w+b") as file:
            file.write(data)
            _kept = new(file)
    assert client.listdir(home) == ["gzip", "zip"]


@pytest.mark.parametrize("is_in_a_cycle", [False, True])
@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_a_cache_of_fsspecs_uploads_no_file_that_was_dropped(client, home, cache, is_in_a_cycle):
    client.put(f"{home}/f", b"old")
    spec = fsspec.filesystem(cache, target_protocol="pactfs")
    file = spec.open(f"{home}/f", "w")
    file.write("half")
    file.cycle = is_in_a_cycle and file
    del file
    gc.collect()
    assert client.read(f"{home}/f") == b"old"
    expect_loss(client, f"{home}/f")

    with spec.open(f"{home}/f", "w") as file:
        file.write("whole")
    assert client.read(f"{home}/f") == b"whole"


def test_fsspecs_zip_filesystem_leaves_alone_a_file_that_it_was_given(client, home):
    with client.open(f"{home}/f", "wb") as file:
        archive = fsspec.filesystem("zip", fo=file, mode="w")
        archive.close()
        assert not file.closed
