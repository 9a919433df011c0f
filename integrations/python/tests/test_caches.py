"""A cache is fsspec's local copy, outside every transaction. What is ours is each call that it makes, and `ukey`."""

import contextlib
import gzip
import sys

import fsspec
import pytest

from pactfs import errors
from pactfs._backend import Backend


@pytest.fixture
def path(client, home):
    client.put(f"{home}/f", b"old")
    return f"{home}/f"


@pytest.fixture
def spec(cluster):
    return fsspec.filesystem("pactfs")


def checked(spec, folder, **options):
    return fsspec.filesystem("filecache", fs=spec, cache_storage=str(folder), check_files=True, **options)


def read(cache, path):
    with cache.open(path) as file:
        return file.read()


def swap(files, path, _):
    files.put(f"{path}.new", b"new")
    files.rename(f"{path}.new", path)


CHANGES = {
    "put": lambda files, path, data: files.put(path, data),
    "write": lambda files, path, data: files.write(path, 0, data),
    "rename": swap,
}


@pytest.mark.parametrize("way", CHANGES)
def test_a_checked_cache_sees_every_commit(client, spec, path, tmp_path, way):
    cache = checked(spec, tmp_path)
    assert read(cache, path) == b"old"
    CHANGES[way](client, path, b"new")
    assert read(cache, path) == cache.cat(path) == b"new"


def test_the_key_of_a_file_that_is_left_alone_stays(client, spec, home, path):
    def keys():
        with client.transaction() as txn:
            return spec.ukey(path), txn.filesystem().ukey(path), spec.ukey(f"{home}/link")

    client.symlink("f", f"{home}/link")
    before = keys()
    client.put(f"{home}/other", b"")
    assert keys() == before
    client.put(path, b"new")
    assert set(keys()).isdisjoint(before)


@pytest.mark.parametrize("way", CHANGES)
@pytest.mark.parametrize("end", [ZeroDivisionError, errors.Conflict])
def test_a_checked_cache_gives_nothing_of_a_transaction_that_fails(client, spec, home, path, tmp_path, way, end):
    client.put(f"{home}/rival", b"1")
    with pytest.raises(end), client.transaction() as txn:
        cache = checked(txn.filesystem(), tmp_path)
        txn.read(f"{home}/rival")
        assert read(cache, path) == b"old"
        for _ in range(2):
            txn.put(path, b"one")
            assert read(cache, path) == b"one"
            CHANGES[way](txn, path, b"new")
            assert read(cache, path) == b"new"
        client.put(f"{home}/rival", b"2") if end is errors.Conflict else 1 / 0
    with client.transaction() as txn:
        assert read(checked(txn.filesystem(), tmp_path), path) == b"old"
    assert read(checked(spec, tmp_path), path) == b"old"


@pytest.mark.parametrize("compression", [None, "gzip"])
def test_nor_of_fsspecs_own_block(spec, path, tmp_path, compression):
    pack = gzip.compress if compression else bytes
    spec.pipe(path, pack(b"old"))
    cache = checked(spec, tmp_path, compression=compression)
    with pytest.raises(ZeroDivisionError), spec.transaction:
        spec.pipe(path, pack(b"bad"))
        assert read(cache, path) == b"bad"
        1 / 0
    assert read(cache, path) == b"old"


FAILING = """
import fsspec, sys
spec, (path, folder) = fsspec.filesystem("pactfs"), sys.argv[1:]
spec.pipe(path, b"bad")
print(fsspec.filesystem("filecache", fs=spec, cache_storage=folder, check_files=True).open(path).read().decode())
sys.exit(1)
"""


def test_nor_of_a_run_that_fails(cluster, spec, path, tmp_path):
    assert cluster.run("run", "--", sys.executable, "-c", FAILING, path, tmp_path, code=1) == "bad\n"
    assert read(checked(spec, tmp_path), path) == b"old"


def test_a_hit_in_a_checked_cache_counts_as_a_read(client, home, path, tmp_path):
    with client.transaction() as txn:
        read(checked(txn.filesystem(), tmp_path), path)
    with pytest.raises(errors.Conflict), client.transaction() as txn:
        txn.put(f"{home}/copy", read(checked(txn.filesystem(), tmp_path), path))
        client.write(path, 1, b"!")


KINDS = pytest.mark.parametrize("kind", ["simplecache", "filecache"])


def read_url(url):
    with fsspec.open(url) as file:
        return file.read()


@KINDS
def test_an_unchecked_cache_is_not_filled_in_a_transaction(spec, path, kind):
    url = f"{kind}::pactfs://{path}"
    with pytest.raises(errors.Invalid, match="check_files=True"), spec.transaction:
        spec.pipe(path, b"bad")
        read_url(url)
    assert read_url(url) == b"old"


def test_a_file_that_is_replaced_as_many_are_downloaded_is_fetched_again(client, spec, path, tmp_path, monkeypatch):
    def download_and_replace(*arguments, **options):
        download(*arguments, **options)
        client.put(path, b"new")

    download, options = Backend.get_file, {"cache_storage": str(tmp_path), "check_files": True}
    monkeypatch.setattr(Backend, "get_file", download_and_replace)
    for expected in b"old", b"new":
        with fsspec.open_files(f"filecache::pactfs://{path}", filecache=options) as [file], file:
            assert file.read() == expected


def test_a_download_that_fails_leaves_no_old_bytes_under_the_new_key(client, spec, path, tmp_path, monkeypatch):
    cache = checked(spec, tmp_path)
    read(cache, path)
    client.put(path, b"new")
    with monkeypatch.context() as outage, pytest.raises(ZeroDivisionError):
        outage.setattr(Backend, "get_file", lambda *_, **__: 1 / 0)
        read(cache, path)
    assert read(cache, path) == b"new"


def test_an_older_exception_that_leaves_a_block_discards_its_file(client, path):
    try:
        1 / 0
    except ZeroDivisionError:
        with contextlib.suppress(ZeroDivisionError), fsspec.open(f"pactfs://{path}", "wb"):
            raise
    assert client.read(path) == b"old"


def test_an_older_exception_discards_a_file_beneath_anothers_text_layer(client, path):
    try:
        1 / 0
    except ZeroDivisionError:
        with contextlib.suppress(ZeroDivisionError), fsspec.open(f"pactfs://{path}", "w").open():
            raise
    assert client.read(path) == b"old"


def test_a_checksum_is_equal_only_for_equal_bytes(client, spec, home):
    with client.transaction() as txn:
        txn.put(f"{home}/b", b"B")
        txn.put(f"{home}/a", b"0")
        first = txn.filesystem().checksum(f"{home}/a")
        txn.put(f"{home}/a", b"A")
        assert txn.filesystem().checksum(f"{home}/a") != first
    before = spec.checksum(f"{home}/a")
    assert spec.checksum(f"pactfs://{home}/a") == before and spec.checksum(home) == spec.checksum(home)
    spec.mv(f"{home}/b", f"{home}/a")
    assert spec.checksum(f"{home}/a") != before


@KINDS
def test_a_cache_does_not_take_an_error_for_a_missing_file(client, path, kind):
    with client.transaction() as txn:
        cache = fsspec.filesystem(kind, fs=txn.filesystem())
    for question in cache.exists, cache.isfile, cache.isdir:
        with pytest.raises(errors.Invalid):
            question(path)
