"""A commit closes a file that was given to a library only if that has completed it."""

import bz2
import contextlib
import ctypes
import gzip
import io
import lzma
import os
import subprocess
import sys
import threading
import types
import zipfile
from concurrent.futures import ThreadPoolExecutor

import fsspec
import numpy
import pyarrow.csv
import pyarrow.feather
import pyarrow.fs
import pyarrow.ipc
import pyarrow.orc
import pyarrow.parquet
import pytest
from conftest import PATIENCE_S, StillThere

from pactfs import errors

pytestmark = pytest.mark.filterwarnings("ignore:.*never closed", "ignore::pytest.PytestUnraisableExceptionWarning")

# More than a compressor holds back.
TABLE = pyarrow.table({"read": [f"r{os.urandom(20).hex()}" for _ in range(10_000)]})
# Its last bytes are those that end a stream.
LOOKALIKE = pyarrow.table({"depth": pyarrow.array([-1], pyarrow.int32())})


def filled(writer, data=TABLE):
    writer.write(data)
    return writer


def closed(writer):
    filled(writer).close()
    return writer


def csv_through(stream):
    pyarrow.csv.write_csv(TABLE, stream)
    return stream


def flushed(stream):
    csv_through(stream).flush()
    return stream


UNFINISHED = {
    "ipc": lambda file: filled(pyarrow.ipc.new_file(file, TABLE.schema)),
    "ipc, empty": lambda file: pyarrow.ipc.new_file(file, TABLE.schema),
    "ipc, lookalike": lambda file: filled(pyarrow.ipc.new_file(file, LOOKALIKE.schema), LOOKALIKE.to_batches()[0]),
    "parquet": lambda file: filled(pyarrow.parquet.ParquetWriter(file, TABLE.schema)),
    "buffered": lambda file: filled(pyarrow.output_stream(file, buffer_size=4096), b"held back"),
    "compressed": lambda file: csv_through(pyarrow.CompressedOutputStream(file, "gzip")),
    "compressed, flushed": lambda file: flushed(pyarrow.CompressedOutputStream(file, "gzip")),
    "second": lambda file: filled(pyarrow.CompressedOutputStream(csv_through(file), "gzip"), b"held back"),
}
COMPLETE = {
    "csv": (csv_through, pyarrow.csv.read_csv),
    "feather": (lambda file: pyarrow.feather.write_feather(TABLE, file), pyarrow.feather.read_table),
    "orc": (lambda file: pyarrow.orc.write_table(TABLE, file), pyarrow.orc.read_table),
    "parquet": (lambda file: pyarrow.parquet.write_table(TABLE, file), pyarrow.parquet.read_table),
    "parquet writer": (
        lambda file: closed(pyarrow.parquet.ParquetWriter(file, TABLE.schema)),
        pyarrow.parquet.read_table,
    ),
    "ipc file": (lambda file: closed(pyarrow.ipc.new_file(file, TABLE.schema)), pyarrow.feather.read_table),
    "ipc stream": (
        lambda file: closed(pyarrow.ipc.new_stream(file, TABLE.schema)),
        lambda source: pyarrow.ipc.open_stream(source).read_all(),
    ),
}


@pytest.mark.parametrize("is_kept", [True, False])
@pytest.mark.parametrize("way", UNFINISHED)
def test_a_commit_refuses_a_file_whose_end_pyarrows_cpp_holds(client, home, way, is_kept):
    spec = fsspec.filesystem("pactfs")
    with pytest.raises(errors.Invalid), spec.transaction:
        kept = [UNFINISHED[way](spec.open(f"{home}/f", "wb"))]
        if not is_kept:
            kept.clear()
    assert client.listdir(home) == []


@pytest.mark.parametrize("mode, buffering", [("wb", -1), ("wb", 0), ("ab", -1), ("w+b", -1), ("w+b", 0)])
def test_transact_refuses_such_a_file_however_it_was_opened(client, home, mode, buffering):
    def work(txn):
        UNFINISHED["ipc"](txn.open(f"{home}/f", mode, buffering=buffering))

    with pytest.raises(errors.Invalid, match="close it"):
        client.transact(work)
    assert client.listdir(home) == []


@pytest.mark.parametrize("compression", [None, "gzip"])
@pytest.mark.parametrize("way", COMPLETE)
def test_a_commit_closes_a_file_that_pyarrow_has_completed(home, way, compression):
    spec, (write, read) = fsspec.filesystem("pactfs"), COMPLETE[way]
    with spec.transaction:
        _kept = write(spec.open(f"{home}/f", "wb", compression=compression))
    with spec.open(f"{home}/f", compression=compression) as file:
        assert read(pyarrow.BufferReader(file.read())) == TABLE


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


@pytest.mark.parametrize("is_held", [True, False])
def test_a_commit_refuses_a_file_that_only_c_holds(client, home, is_held):
    """As h5py holds one until its `File` is closed."""
    with pytest.raises(errors.Invalid) if is_held else contextlib.nullcontext(), client.transaction() as txn:
        file = txn.open(f"{home}/f", "w+b")
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(file))
        if not is_held:
            ctypes.pythonapi.Py_DecRef(ctypes.py_object(file))
    assert client.exists(f"{home}/f") != is_held


def test_a_commit_closes_files_that_the_program_itself_holds(client, home):
    def waits(file):
        yield

    def on_a_thread(file):
        together.wait(PATIENCE_S)
        together.wait(PATIENCE_S)

    together = threading.Barrier(2)
    with ThreadPoolExecutor(1) as pool, client.transaction() as txn:
        files = [txn.open(f"{home}/{number}", "wb") for number in range(5)]
        one = same = files[0]
        enclosed = files[1]
        _kept = (one, same, lambda: enclosed, files[2].write, types.SimpleNamespace(file=files[2]), waits(files[3]))
        pool.submit(lambda: on_a_thread(files[4]))
        together.wait(PATIENCE_S)
        try:
            with one:
                txn.commit()
        finally:
            together.wait(PATIENCE_S)
    assert len(client.listdir(home)) == 5


def test_a_commit_refuses_a_text_file_beneath_a_writer(client, home):
    with pytest.raises(errors.Invalid, match="close it"), client.transaction() as txn:
        _kept = Blocks(txn.open(f"{home}/f", "w"))
    assert client.listdir(home) == []


@pytest.mark.parametrize("is_held", [True, False])
def test_a_running_generators_variable_does_not_hide_what_c_holds(client, home, is_held):
    def steps():
        txn = client.transaction()
        file = txn.open(f"{home}/f", "w+b")
        if is_held:
            ctypes.pythonapi.Py_IncRef(ctypes.py_object(file))
        txn.commit()
        yield

    with pytest.raises(errors.Invalid) if is_held else contextlib.nullcontext():
        next(steps())
    assert client.exists(f"{home}/f") != is_held


def test_a_commit_closes_a_file_of_parquet_metadata(client, home):
    collected = []
    pyarrow.parquet.write_table(TABLE, pyarrow.BufferOutputStream(), metadata_collector=collected)
    with client.transaction() as txn:
        collected[0].write_metadata_file(txn.open(f"{home}/f", "wb"))
    assert pyarrow.parquet.read_metadata(pyarrow.BufferReader(client.read(f"{home}/f"))).num_rows == len(TABLE)


def test_pandas_2_does_not_take_a_file_for_a_local_one(client, home):
    """Given a `BufferedWriter` with a name, its `to_parquet` writes to that name on the local disk."""
    with client.open(f"{home}/f", "wb") as file:
        assert not eval("hasattr(file, 'name')", {"__name__": "pandas.io.parquet", "file": file})
        assert file.name == f"{home}/f"


@pytest.mark.parametrize(
    "keep",
    [
        lambda file: closed(pyarrow.csv.CSVWriter(file, TABLE.schema)),
        lambda file: pyarrow.csv.write_csv(TABLE[:0], file, pyarrow.csv.WriteOptions(include_header=False)),
        pytest.param(
            lambda file: numpy.array([file], object),
            marks=pytest.mark.xfail(strict=True, raises=StillThere, reason="a writer in C holds a file just so"),
        ),
    ],
)
def test_a_commit_closes_a_finished_file_whatever_holds_it(client, home, keep):
    with contextlib.suppress(errors.Invalid), client.transaction() as txn:
        _kept = keep(txn.open(f"{home}/f", "wb"))
    if not client.exists(f"{home}/f"):
        raise StillThere


@pytest.mark.parametrize("is_kept", [True, False])
@pytest.mark.parametrize("options", [dict(mode="wb"), dict(mode="w+b"), dict(mode="wb", compression="gzip")])
@pytest.mark.parametrize("is_in_transaction", [True, False])
def test_an_ipc_file_with_no_footer_is_not_published(client, home, options, is_kept, is_in_transaction):
    spec = fsspec.filesystem("pactfs")
    with pytest.raises(errors.Invalid, match="footer"):
        with spec.transaction if is_in_transaction else contextlib.nullcontext():
            with spec.open(f"{home}/f", **options) as file:
                kept = [UNFINISHED["ipc"](file)]
                if not is_kept:
                    kept.clear()
    assert client.listdir(home) == []


def test_what_only_looks_like_an_unfinished_ipc_file_is_published(client, home):
    spec, magic = fsspec.filesystem("pactfs"), pyarrow.table({"name": ["ARROW1"]})
    for name, new in ("file", pyarrow.ipc.new_file), ("stream", pyarrow.ipc.new_stream):
        with spec.open(f"{home}/{name}", "wb") as file, new(file, magic.schema) as writer:
            writer.write(magic)
    client.put(f"{home}/damaged", client.read(f"{home}/file")[:-1])
    arrows = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(spec))
    pyarrow.fs.copy_files(f"{home}/damaged", f"{home}/copy", arrows, arrows)
    assert client.listdir(home) == ["copy", "damaged", "file", "stream"]


@pytest.mark.xfail(strict=True, raises=StillThere, reason="the file sees only the calls of a sound program")
def test_a_file_whose_writer_was_dropped_unclosed_is_not_published(client, home):
    with contextlib.suppress(errors.Invalid), client.open(f"{home}/f", "wb") as file:
        file.write(b"header")
        Blocks(file).write(b"held back")
    if client.exists(f"{home}/f"):
        raise StillThere


class Hex(io.RawIOBase):
    def __init__(self, file):
        self.file = file

    def writable(self):
        return True

    def write(self, data):
        self.file.write(bytes(data).hex().encode())
        return len(data)


@pytest.mark.xfail(strict=True, raises=StillThere, reason="the file does not see the format's mark")
def test_a_file_is_not_published_beneath_a_layer_whose_parquet_writer_is_open(client, home):
    with contextlib.suppress(errors.Invalid), client.open(f"{home}/f", "wb") as file:
        layer = Hex(file)
        writer = filled(pyarrow.parquet.ParquetWriter(layer, TABLE.schema))
    layer.file = io.BytesIO()
    writer.close()
    if client.exists(f"{home}/f"):
        raise StillThere


def test_a_file_may_be_emptied_of_an_unfinished_ipc_file_and_used_for_another_format(client, home):
    with client.open(f"{home}/f", "w+b") as file:
        UNFINISHED["ipc"](file)
        file.seek(0)
        file.truncate()
        file.write(b"depth\n")
    assert client.read(f"{home}/f") == b"depth\n"


@pytest.mark.parametrize("finish", [filled, closed])
def test_a_csv_writer_holds_nothing_back(client, home, finish):
    with client.transaction() as txn:
        _kept = finish(pyarrow.csv.CSVWriter(txn.open(f"{home}/f", "wb"), TABLE.schema))
    assert pyarrow.csv.read_csv(pyarrow.BufferReader(client.read(f"{home}/f"))) == TABLE


@pytest.mark.parametrize(
    "write",
    [
        lambda file: closed(pyarrow.csv.CSVWriter(pyarrow.CompressedOutputStream(file, "gzip"), TABLE.schema)),
        lambda file: (UNFINISHED["buffered"](file), closed(pyarrow.csv.CSVWriter(file, TABLE.schema))),
        lambda file: (closed(pyarrow.csv.CSVWriter(file, TABLE.schema)), UNFINISHED["buffered"](file)),
    ],
)
def test_a_csv_writer_vouches_for_no_other_holder(client, home, write):
    with pytest.raises(errors.Invalid), client.transaction() as txn:
        _kept = write(txn.open(f"{home}/f", "wb"))
    assert client.listdir(home) == []


@pytest.mark.parametrize("buffer_size", [None, 4096])
def test_a_program_may_itself_write_what_an_ipc_file_begins_with(client, home, buffer_size):
    with client.open(f"{home}/f", "wb") as file, pyarrow.output_stream(file, buffer_size=buffer_size) as stream:
        for piece in b"ARROW1", bytes(2), b"and the rest":
            stream.flush()
            (stream if buffer_size else file).write(piece)
    assert client.read(f"{home}/f") == b"ARROW1\0\0and the rest"


@pytest.mark.parametrize("new", ["parquet.ParquetWriter(file, table.schema)", "orc.ORCWriter(file)"])
def test_a_parquet_or_orc_file_with_no_footer_is_not_published(client, home, new):
    """In a process that ends abruptly, since ORC's writer aborts its process if it is closed after its file."""
    script = f"""
import os, pactfs, pyarrow
from pyarrow import orc, parquet
table = pyarrow.table([[30]], ["depth"])
try:
    for name in "whole", "half":
        with pactfs.connect().open("{home}/" + name, "wb") as file:
            writer = {new}
            writer.write(table)
            if name == "whole":
                writer.close()
except pactfs.errors.Invalid as error:
    print(error, flush=True)
os._exit(0)
"""
    said = subprocess.check_output([sys.executable, "-c", script], text=True, timeout=PATIENCE_S)
    assert client.listdir(home) == ["whole"] and "footer" in said


def zipped(file):
    archive = zipfile.ZipFile(file, "w")
    archive.writestr("depth", b"30")
    return archive


@pytest.mark.parametrize("options", [dict(mode="wb"), dict(mode="wb", buffering=0), dict(mode="w+b"), None])
@pytest.mark.parametrize("module", [gzip, bz2, lzma, zipfile])
def test_a_file_beneath_an_open_compressor_of_pythons_is_not_published(client, home, module, options):
    def opened(name):
        path = f"{home}/{name}"
        return client.open(path, **options) if options else fsspec.filesystem("pactfs").open(path, "wb")

    def begun(file):
        return zipped(file) if module is zipfile else filled(module.open(file, "wb"), b"30")

    with opened("whole") as file:
        begun(file).close()
    with pytest.raises(errors.Invalid, match="footer"), opened("half") as file:
        kept = begun(file)
    with contextlib.suppress(ValueError):
        kept.close()
    assert client.listdir(home) == ["whole"]


def test_an_open_reader_does_not_keep_its_file_from_being_saved(client, home):
    zipped(buffer := io.BytesIO()).close()
    for name, data, new in ("zip", buffer.getvalue(), zipfile.ZipFile), ("gzip", gzip.compress(b"30"), gzip.open):
        with client.open(f"{home}/{name}", "w+b") as file:
            file.write(data)
            _kept = new(file)
    assert client.listdir(home) == ["gzip", "zip"]
