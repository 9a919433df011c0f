"""A commit closes a file that was given to pyarrow only if pyarrow has completed it."""

import os

import fsspec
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
