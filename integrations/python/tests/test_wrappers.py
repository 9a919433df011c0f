"""The transactions of fsspec's wrappers do not reach the filesystem beneath them."""

import contextlib

import fsspec
import pytest
from fsspec.implementations.dirfs import DirFileSystem

from pactfs import errors
from pactfs.fsspec import PactFileSystem


def write(wrapper, path):
    with wrapper.open(path, "wb") as file:
        file.write(b"new")


CHANGES = {
    "open": write,
    "pipe": lambda wrapper, path: wrapper.pipe(path, b"new"),
    "touch": lambda wrapper, path: wrapper.touch(path),
    "write_bytes": lambda wrapper, path: wrapper.write_bytes(path, b"new"),
    "put": lambda wrapper, path: wrapper.put(__file__, path),
    "rm": lambda wrapper, path: wrapper.rm(path),
    "mv": lambda wrapper, path: wrapper.mv(path, f"{path}.moved"),
}


def wrap(kind, home):
    """A wrapper, and what it calls the folder `home`."""
    spec = fsspec.filesystem("pactfs", skip_instance_cache=True)
    if kind == "dir":
        return fsspec.filesystem(kind, fs=spec, path=home, skip_instance_cache=True), ""
    return fsspec.filesystem(kind, fs=spec, skip_instance_cache=True), f"{home}/"


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("kind", ["dir", "filecache", "simplecache", "blockcache"])
def test_a_wrappers_failed_transaction_changes_nothing(client, home, kind, change):
    client.put(f"{home}/f", b"old")
    wrapper, top = wrap(kind, home)
    with pytest.raises((ZeroDivisionError, errors.Invalid)), wrapper.transaction:
        CHANGES[change](wrapper, f"{top}f")
        1 / 0
    assert client.listdir(home) == ["f"] and client.read(f"{home}/f") == b"old"
    with wrapper.fs.transaction:
        write(wrapper, f"{top}f")
    assert client.read(f"{home}/f") == b"new"


class Subclass(PactFileSystem):
    pass


class Forwarding(fsspec.AbstractFileSystem):
    def __init__(self, inner):
        super().__init__()
        self.inner, self.me = inner, self

    def put(self, sources, targets):
        for source, target in zip(sources, targets):
            self.inner.put_file(source, target)

    def rm(self, path):
        self.inner.rm(path)


@pytest.mark.parametrize("between", ["dir", "cache", "dir over a subclass"])
@pytest.mark.parametrize("kind", ["filecache", "simplecache", "blockcache"])
def test_nor_does_that_of_a_cache_over_other_layers(client, home, kind, between):
    client.put(f"{home}/f", b"old")
    beneath, top = wrap("filecache" if between == "cache" else "dir", home)
    if between == "dir over a subclass":
        beneath = DirFileSystem(home, Subclass(skip_instance_cache=True), skip_instance_cache=True)
    cache = fsspec.filesystem(kind, fs=beneath, skip_instance_cache=True)
    assert cache.exists(f"{top}f")
    for change in "write_bytes", "put", "touch", "rm", "mv":
        with pytest.raises((ZeroDivisionError, errors.Invalid)), cache.transaction:
            CHANGES[change](cache, f"{top}f")
            1 / 0
        assert client.listdir(home) == ["f"] and client.read(f"{home}/f") == b"old"
    cache.rm(f"{top}f")
    assert client.listdir(home) == []


@pytest.mark.parametrize("is_own_kind", [False, True])
@pytest.mark.parametrize("kind", ["filecache", "simplecache"])
def test_nor_that_of_a_cache_which_has_yet_to_call_pactfs(client, home, tmp_path, kind, is_own_kind):
    client.put(f"{home}/f", b"old")
    spec = fsspec.filesystem("pactfs", skip_instance_cache=True)
    beneath, path = (Forwarding(spec), f"{home}/f") if is_own_kind else (DirFileSystem(home, spec), "f")
    cache = fsspec.filesystem(kind, fs=beneath, cache_storage=str(tmp_path))
    with pytest.raises(errors.Invalid, match="could not undo"), cache.transaction:
        cache.rm(path)
    assert client.listdir(home) == ["f"]


def test_such_a_cache_still_uploads_through_its_wrapper(client, home, tmp_path):
    beneath = Forwarding(fsspec.filesystem("pactfs", skip_instance_cache=True))
    cache = fsspec.filesystem("simplecache", fs=beneath, cache_storage=str(tmp_path))
    with cache.transaction:
        write(cache, f"{home}/f")
    assert client.read(f"{home}/f") == b"new"


@pytest.mark.parametrize("fails", [True, False])
def test_simplecache_uploads_a_transactions_files_at_once(client, home, fails):
    client.mkdir(f"{home}/folder")
    cache, top = wrap("simplecache", home)
    with pytest.raises(OSError) if fails else contextlib.nullcontext(), cache.transaction:
        cache.pipe(f"{top}a", b"replaced")
        write(cache, f"{top}a")
        write(cache, f"{top}folder" if fails else f"{top}b")
    write(cache, f"{top}later")
    assert client.listdir(home) == ["a", "b"] * (not fails) + ["folder", "later"]
    assert fails or client.read(f"{home}/a") == b"new"


def test_simplecaches_transaction_refuses_a_file_that_is_still_open(client, home):
    cache, top = wrap("simplecache", home)
    with pytest.raises(errors.Invalid, match="still open"), cache.transaction:
        cache.open(f"{top}a", "wb").write(b"half")
    assert client.listdir(home) == []


@pytest.mark.parametrize("fails", [True, False])
def test_simplecaches_transaction_reads_its_own_writes(client, home, fails):
    client.put(f"{home}/f", b"old")
    cache, top = wrap("simplecache", home)
    with contextlib.suppress(ZeroDivisionError), cache.transaction:
        for _ in range(3):
            with cache.open(f"{top}f") as file:
                cache.pipe(f"{top}f", file.read() + b"+")
        write(cache, f"{top}g")
        assert (cache.cat(f"{top}g"), cache.info(f"{top}f")["size"]) == (b"new", 6)
        1 / (not fails)
    assert client.read(f"{home}/f") == cache.cat(f"{top}f") == (b"old" if fails else b"old+++")


def test_info_does_not_drop_an_exclusive_create(client, home):
    cache, top = wrap("simplecache", home)
    with pytest.raises(FileExistsError), cache.transaction:
        cache.open(f"{top}f", "xb").close()
        client.put(f"{home}/f", b"theirs")
        write(cache, f"{top}f")
        cache.info(f"{top}f")
    assert client.read(f"{home}/f") == b"theirs"


@pytest.mark.parametrize("is_closed", [True, False])
def test_writes_work_again_after_the_block_of_a_cache_over_a_folder_has_failed(client, home, tmp_path, is_closed):
    spec = fsspec.filesystem("pactfs", skip_instance_cache=True)
    cache = fsspec.filesystem("filecache", fs=DirFileSystem(home, spec), cache_storage=str(tmp_path))
    with pytest.raises(OSError), cache.transaction:
        file = cache.open("f", "wb")
        if is_closed:
            file.close()
    spec.pipe(f"{home}/later", b"")
    assert client.listdir(home) == ["later"]
