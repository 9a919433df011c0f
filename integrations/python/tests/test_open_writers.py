"""A `close` beneath a writer that still owes the file its end saves nothing, and no other `close` is refused."""

import bz2
import contextlib
import gzip
import io
import lzma
import tarfile
import zipfile

import fsspec
import numpy
import pandas
import pyarrow.parquet
import pytest

from pactfs import errors

pytestmark = pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")

TABLE = pyarrow.table({"depth": [30, 31]})


def filled(writer, data=b"reads"):
    writer.write(data)
    return writer


def zipped(file):
    archive = zipfile.ZipFile(file, "w")
    archive.writestr("member", "reads")
    return archive


def second_member(file):
    filled(gzip.open(file, "wb")).close()
    return filled(gzip.open(file, "wb"))


WRITERS = {
    "gzip": lambda file: filled(gzip.open(file, "wb")),
    "gzip, text": lambda file: filled(gzip.open(file, "wt"), "reads"),
    "gzip, second member": second_member,
    "bz2": lambda file: filled(bz2.open(file, "wb")),
    "xz": lambda file: filled(lzma.open(file, "wb")),
    "zip": zipped,
    "tar.gz": lambda file: tarfile.open(fileobj=file, mode="w:gz"),
    "parquet": lambda file: filled(pyarrow.parquet.ParquetWriter(file, TABLE.schema), TABLE),
}


@pytest.fixture
def path(client, home):
    client.put(f"{home}/f", b"old")
    return f"{home}/f"


@pytest.fixture(params=["client wb", "client w+b", "spec wb"])
def opened(request, client, path):
    kind, mode = request.param.split()
    spec = fsspec.filesystem("pactfs", skip_instance_cache=True)
    filesystem = {"client": client, "spec": spec}[kind]
    return lambda: filesystem.open(path, mode)


@pytest.mark.parametrize("kind", WRITERS)
def test_a_file_is_saved_only_after_its_writer_has_closed(client, path, opened, kind):
    with pytest.raises(errors.Invalid, match="still open"), opened() as file:
        writer = WRITERS[kind](file)
    with contextlib.suppress(ValueError, OSError):
        writer.close()
    with pytest.raises(errors.Invalid):
        file.close()
    assert client.read(path) == b"old"
    with opened() as file:
        writer = WRITERS[kind](file)
        writer.close()
        size = file.tell()
    assert client.stat(path).size == size > 3


def test_a_copy_of_a_cut_file_is_saved(client, path, opened):
    with opened() as file:
        file.write(cut := gzip.compress(b"reads")[:12])
    assert client.read(path) == cut


def test_so_is_a_file_that_was_emptied_beneath_a_writer(client, path, opened):
    with opened() as file:
        writer = WRITERS["gzip"](file)
        file.seek(0)
        file.truncate()
        file.write(b"plain")
    with contextlib.suppress(ValueError):
        writer.close()
    assert client.read(path) == b"plain"


def test_and_one_that_its_writer_closes(client, path, opened):
    writer = filled(bz2.open(opened(), "wb"))
    writer._closefp = True
    writer.close()
    assert bz2.decompress(client.read(path)) == b"reads"


def test_and_one_whose_archive_is_only_being_read(client, path):
    with client.open(path, "w+b") as file:
        zipped(file).close()
        archive = zipfile.ZipFile(file)
        assert archive.read("member") == b"reads"
    assert zipfile.ZipFile(io.BytesIO(client.read(path))).namelist() == ["member"]


@pytest.mark.parametrize("compression", ["gzip", "bz2", "xz", "zip", "tar"])
def test_libraries_that_close_their_own_writers_are_not_refused(client, path, opened, compression):
    with opened() as file:
        TABLE.to_pandas().to_csv(file, compression=compression, index=False)
    assert list(pandas.read_csv(io.BytesIO(client.read(path)), compression=compression)["depth"]) == [30, 31]
    with opened() as file:
        numpy.savez_compressed(file, depth=[30])
    assert list(numpy.load(io.BytesIO(client.read(path)))["depth"]) == [30]
