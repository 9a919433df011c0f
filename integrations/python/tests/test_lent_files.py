"""A commit closes no file, so it takes none that a library still has open, whichever library that is."""

import gzip
import io
import os
import sys

import fsspec
import h5py
import numpy
import pandas
import pyarrow.csv
import pyarrow.feather
import pyarrow.ipc
import pyarrow.orc
import pyarrow.parquet
import pytest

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


class Blocks:
    """As Biopython's writer of BGZF, which is no subclass of `io`'s."""

    def __init__(self, file):
        self.file, self.held = file, b""

    def write(self, data):
        self.held += data

    def close(self):
        self.file.write(self.held)
        self.file.close()


HOLDERS = {
    **UNFINISHED,
    **{f"finished {name}": write for name, (write, _) in COMPLETE.items()},
    "the program": lambda file: file,
    "an array": lambda file: numpy.array([file], object),
    "blocks": lambda file: filled(Blocks(file), b"held back"),
    "gzip": lambda file: filled(gzip.open(file, "wb"), b"held back"),
}


# The destructors of Arrow's streams close their file, and so it is not open once they are dropped.
CLOSE_AS_THEY_GO = ["buffered", "compressed", "compressed, flushed", "second"]


@pytest.mark.parametrize(
    "way, is_kept", [(way, True) for way in HOLDERS] + [(way, False) for way in HOLDERS if way not in CLOSE_AS_THEY_GO]
)
def test_a_commit_refuses_an_open_file_whatever_holds_it(client, home, way, is_kept):
    spec = fsspec.filesystem("pactfs")
    with pytest.raises(errors.Invalid, match=f"{home}/f (is still open|was left unfinished)"), spec.transaction:
        spec.touch(f"{home}/done")
        kept = [HOLDERS[way](spec.open(f"{home}/f", "wb"))]
        if not is_kept:
            kept.clear()
    assert client.listdir(home) == []


@pytest.mark.parametrize("mode, buffering", [("w", -1), ("wb", -1), ("wb", 0), ("ab", -1), ("w+b", -1), ("w+b", 0)])
def test_transact_refuses_such_a_file_however_it_was_opened(client, home, mode, buffering):
    with pytest.raises(errors.Invalid, match=f"{home}/f is still open"):
        client.transact(lambda txn: txn.open(f"{home}/f", mode, buffering=buffering))
    assert client.listdir(home) == []


def test_so_does_transact_under_run(cluster, client, home):
    script = f"""
import pactfs, pytest
with pytest.raises(pactfs.errors.Invalid, match="{home}/f is still open"):
    pactfs.connect().transact(lambda txn: txn.open("{home}/f", "w").write("half"))
"""
    cluster.run("run", "--", sys.executable, "-c", script)
    assert client.listdir(home) == []


@pytest.mark.parametrize("compression", [None, "gzip"])
@pytest.mark.parametrize("way", COMPLETE)
def test_a_commit_takes_a_closed_file_whatever_holds_it(home, way, compression):
    spec, (write, read) = fsspec.filesystem("pactfs"), COMPLETE[way]
    with spec.transaction, spec.open(f"{home}/f", "wb", compression=compression) as file:
        _kept = write(file), numpy.array([file], object)
    with spec.open(f"{home}/f", compression=compression) as file:
        assert read(pyarrow.BufferReader(file.read())) == TABLE


def test_h5py_writes_and_patches_a_file_in_a_transaction(client, home):
    with client.transaction() as txn:
        with txn.open(f"{home}/f", "w+b") as file, h5py.File(file, "w") as store:
            store["depth"] = numpy.arange(500_000)
        with txn.open(f"{home}/f", "r+b") as file, h5py.File(file, "r+") as store:
            store["double"] = store["depth"][:] * 2
    with client.open(f"{home}/f", "rb") as file, h5py.File(file) as store:
        assert store["double"][-1] == 999_998


def test_closing_a_file_beneath_an_open_writer_saves_just_what_reached_it(client, home):
    """As on a local disk, for a kind of writer that we do not know."""
    with client.open(f"{home}/f", "wb") as file:
        file.write(b"header")
        writer = filled(Blocks(file), b"held back")
        size = file.tell()
    with pytest.raises(ValueError, match="closed"):
        writer.close()
    assert client.stat(f"{home}/f").size == size


@pytest.mark.parametrize("mode", ["wb", "w+b"])
def test_pandas_does_not_take_a_file_for_a_local_one(client, home, mode):
    """Given a `BufferedWriter` with a name, pandas 2's `to_parquet` writes to that name on the local disk."""
    frame = pandas.DataFrame({"depth": [30]})
    with client.open(f"{home}/f", mode) as file:
        frame.to_parquet(file)
        assert file.name == f"{home}/f"
    assert pandas.read_parquet(io.BytesIO(client.read(f"{home}/f"))).equals(frame)
