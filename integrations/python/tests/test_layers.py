"""A layer above a file, whether an archive or a wrapper, publishes no half of it."""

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


class Owner:
    def __init__(self, end):
        self.end = end

    def __del__(self):
        self.end()


def begun(spec, path, mode="wb", **options):
    file = spec.open(path, mode, **options)
    file.write(b"half" if "b" in mode else "half")
    return file


def test_an_archive_that_is_dropped_does_not_publish_the_file_that_it_was_given(client, path):
    fsspec.filesystem("zip", fo=client.open(path, "wb"), mode="w").pipe("first", b"")
    gc.collect()
    expect_loss(client, path)
    assert client.read(path) == b"old"


@pytest.mark.parametrize("options", [dict(mode="w"), dict(mode="wb"), dict(mode="wb", buffering=0)])
def test_nor_does_any_finalizer_that_leaves_a_files_block(client, path, options):
    stack = contextlib.ExitStack()
    stack.enter_context(client.open(path, **options))
    with pytest.warns(RuntimeWarning, match="never closed"):
        Owner(stack.close)
    expect_loss(client, path)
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
    expect_loss(client, f"{home}/f")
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
    expect_loss(client, f"{home}/f")

    with io.TextIOWrapper(io.BufferedWriter(Counted(client.open(f"{home}/f", "wb")))) as text:
        text.write("whole")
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


def test_fsspecs_zip_filesystem_leaves_alone_a_file_that_it_was_given(client, home):
    with client.open(f"{home}/f", "wb") as file:
        archive = fsspec.filesystem("zip", fo=file, mode="w")
        archive.close()
        assert not file.closed
