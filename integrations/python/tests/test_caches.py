"""A cache is fsspec's local copy, outside every transaction. What is ours is each call that it makes, and `ukey`."""

import contextlib
import gzip
import sys

import fsspec
import pytest
from conftest import expect_loss

from pactfs import errors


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


@pytest.mark.parametrize("fails", [True, False])
@pytest.mark.parametrize("kind", ["simplecache", "filecache"])
def test_a_caches_upload_belongs_to_the_transaction_beneath(client, path, tmp_path, kind, fails):
    with contextlib.suppress(ZeroDivisionError), client.transaction() as txn:
        with fsspec.filesystem(kind, fs=txn.filesystem(), cache_storage=str(tmp_path)).open(path, "wb") as file:
            file.write(b"new")
            # The upload is one write of the whole file, so the last writer wins.
            txn.put(path, b"a rival's")
            assert client.read(path) == b"old"
            1 / (not fails)
        assert txn.read(path) == b"new"
    assert client.read(path) == (b"old" if fails else b"new")


KINDS = pytest.mark.parametrize("kind", ["simplecache", "filecache"])


def read_url(url):
    with fsspec.open(url) as file:
        return file.read()


@KINDS
@pytest.mark.parametrize("mode", ["ab", "r+b", "a"])
def test_a_cache_neither_appends_nor_patches(client, path, kind, mode):
    url = f"{kind}::pactfs://{path}"
    read_url(url)
    client.append(path, b"er")
    with pytest.raises(errors.Invalid, match="with no cache"), fsspec.open(url, mode) as file:
        file.write(b"!" if "b" in mode else "!")
    assert client.read(path) == b"older" and b"!" not in read_url(url)


@KINDS
@pytest.mark.parametrize("many", [False, True])
def test_a_cache_uploads_nothing_of_a_block_that_fails(client, path, kind, many):
    url = f"{kind}::pactfs://{path}"
    opener = fsspec.open_files if many else fsspec.open
    for data in b"new", b"half":
        with contextlib.suppress(ZeroDivisionError), opener(url, "wb", expand=False) as opened:
            (opened[0] if many else opened).write(data)
            1 / (data == b"new")
        assert client.read(path) == read_url(url) == b"new"


@KINDS
def test_an_unchecked_cache_is_not_filled_in_a_transaction(spec, path, kind):
    url = f"{kind}::pactfs://{path}"
    with pytest.raises(errors.Invalid, match="check_files=True"), spec.transaction:
        spec.pipe(path, b"bad")
        read_url(url)
    assert read_url(url) == b"old"


def test_a_cache_does_not_store_plain_bytes_as_a_compressed_file(client, home):
    url = f"simplecache::pactfs://{home}/*.gz"
    with fsspec.open_files(url, "wb", compression="gzip") as files:
        files[0].write(b"plain")
    with fsspec.url_to_fs(url)[0].open(f"{home}/1.gz", "w", compression="infer") as file:
        file.write("plain")
    assert [gzip.decompress(client.read(f"{home}/{name}")) for name in client.listdir(home)] == [b"plain"] * 2


def test_a_file_that_is_replaced_as_many_are_downloaded_is_fetched_again(client, spec, path, tmp_path, monkeypatch):
    def download_and_replace(*arguments, **options):
        download(*arguments, **options)
        client.put(path, b"new")

    download, options = type(spec).get_file, {"cache_storage": str(tmp_path), "check_files": True}
    monkeypatch.setattr(type(spec), "get_file", download_and_replace)
    for expected in b"old", b"new":
        with fsspec.open_files(f"filecache::pactfs://{path}", filecache=options) as [file], file:
            assert file.read() == expected


def test_a_download_that_fails_leaves_no_old_bytes_under_the_new_key(client, spec, path, tmp_path, monkeypatch):
    cache = checked(spec, tmp_path)
    read(cache, path)
    client.put(path, b"new")
    with monkeypatch.context() as outage, pytest.raises(ZeroDivisionError):
        outage.setattr(type(spec), "get_file", lambda *_, **__: 1 / 0)
        read(cache, path)
    assert read(cache, path) == b"new"


@KINDS
def test_other_ways_in_which_a_cache_would_lose_a_write_are_refused(client, path, kind):
    url = f"{kind}::pactfs://{path}"
    for way in [
        lambda: fsspec.open_files(url, "ab").__enter__(),
        lambda: fsspec.open_files([url], "r+b").__enter__(),
        lambda: fsspec.open(url, "wb", compression="gzip").open(),
        lambda: fsspec.open(f"zip://a::{url}", "wb", zip={"mode": "w"}),
    ]:
        with pytest.raises(errors.Invalid):
            way()
    assert client.read(path) == b"old"


def test_a_file_that_is_opened_in_an_except_block_is_uploaded_there(client, spec, path, tmp_path):
    try:
        1 / 0
    except ZeroDivisionError:
        file = checked(spec, tmp_path).open(path, "wb")
        file.write(b"new")
        file.close()
    assert client.read(path) == b"new"


def test_a_checked_cache_does_not_give_a_file_that_was_never_closed(client, spec, path, tmp_path):
    cache = checked(spec, tmp_path)
    read(cache, path)
    cache.open(path, "wb").write(b"half")
    assert read(cache, path) == b"old"
    expect_loss(client, path)


def test_a_read_does_not_fetch_the_old_file_over_a_write(client, spec, path, tmp_path):
    cache = checked(spec, tmp_path)
    with cache.open(path, "wb") as file:
        assert read(cache, path) == b"old"
        file.write(b"new")
    assert client.read(path) == read(cache, path) == b"new"


@pytest.mark.parametrize("cache", ["", "simplecache::"])
def test_an_older_exception_that_leaves_a_block_discards_its_file(client, path, cache):
    try:
        1 / 0
    except ZeroDivisionError:
        with contextlib.suppress(ZeroDivisionError), fsspec.open(f"{cache}pactfs://{path}", "wb"):
            raise
    assert client.read(path) == b"old"


def test_a_cache_that_is_given_its_target_as_an_option_does_not_append(client, path):
    with pytest.raises(errors.Invalid), fsspec.open_files([f"filecache://{path}"], "ab", target_protocol="pactfs"):
        pass
    assert client.read(path) == b"old"


def open_one(url):
    return fsspec.open(url, "wb")


@contextlib.contextmanager
def open_among_many(url):
    with fsspec.open_files([url], "wb", expand=False) as [file]:
        yield file


@KINDS
@pytest.mark.parametrize("opener", [open_one, open_among_many])
def test_two_writers_of_one_path_each_store_their_own_bytes(client, path, kind, opener):
    url = f"{kind}::pactfs://{path}"
    with opener(url) as first:
        with opener(url) as second:
            second.write(b"the second's")
            first.write(b"first")
        assert client.read(path) == b"the second's"
    assert client.read(path) == read_url(url) == b"first"


@KINDS
def test_a_file_can_be_read_while_it_is_rewritten(client, path, kind):
    url = f"{kind}::pactfs://{path}"
    with fsspec.open(url) as old, fsspec.open(url, "wb") as new:
        new.write(old.read().upper())
    assert client.read(path) == read_url(url) == b"OLD"


@pytest.mark.parametrize("cache", ["", "simplecache::"])
def test_an_older_exception_discards_a_file_beneath_anothers_text_layer(client, path, cache):
    try:
        1 / 0
    except ZeroDivisionError:
        with contextlib.suppress(ZeroDivisionError), fsspec.open(f"{cache}pactfs://{path}", "w").open():
            raise
    assert client.read(path) == b"old"


@KINDS
def test_a_write_leaves_readers_a_local_copy(path, kind):
    local = fsspec.open_local(url := f"{kind}::pactfs://{path}")
    with fsspec.open(url, "wb") as file:
        file.write(b"new")
    assert read_url(local) == read_url(url) == b"new"


@KINDS
def test_a_file_can_be_committed_after_its_close(client, spec, path, kind):
    file = fsspec.filesystem(kind, fs=spec).open(path, "wb", autocommit=False)
    file.write(b"new")
    file.close()
    file.commit()
    assert client.read(path) == b"new"


@KINDS
def test_a_file_takes_no_write_after_its_commit(spec, path, kind):
    file = fsspec.filesystem(kind, fs=spec).open(path, "wb")
    file.commit()
    with pytest.raises(ValueError):
        file.write(b"more")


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
