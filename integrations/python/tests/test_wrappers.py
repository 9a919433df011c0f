"""A cache over pactfs only reads, and no wrapper has a transaction of its own."""

import contextlib
import pickle

import fsspec
import pytest
from fsspec.implementations.cached import SimpleCacheFileSystem
from fsspec.implementations.dirfs import DirFileSystem

from pactfs import errors

CACHES = ["simplecache", "filecache", "blockcache"]


@pytest.fixture
def spec(client, home):
    client.put(f"{home}/f", b"old")
    yield fsspec.filesystem("pactfs", skip_instance_cache=True)
    assert client.listdir(home) == ["f"]


def write(filesystem, path, mode="wb"):
    with filesystem.open(path, mode) as file:
        file.write(b"new")


CHANGES = [
    write,
    lambda it, path: write(it, path, "ab"),
    lambda it, path: write(it, path, "r+b"),
    lambda it, path: write(it, f"{path}.new", "xb"),
    lambda it, path: it.open(path, "w", compression="gzip"),
    lambda it, path: it.pipe(path, b"new"),
    lambda it, path: it.touch(path),
    lambda it, path: it.write_bytes(path, b"new"),
    lambda it, path: it.put(__file__, path),
    lambda it, path: it.rm(path),
    lambda it, path: it.mv(path, f"{path}.moved"),
    lambda it, path: it.cp(path, f"{path}.copy"),
    lambda it, path: it.makedirs(f"{path}.d", exist_ok=True),
]


@pytest.mark.parametrize("is_over_a_folder", [False, True])
@pytest.mark.parametrize("kind", CACHES)
def test_a_cache_refuses_every_change_even_as_its_first_call(client, spec, home, kind, is_over_a_folder):
    beneath, path = (DirFileSystem(home, spec), "f") if is_over_a_folder else (spec, f"{home}/f")
    for change in CHANGES:
        cache = fsspec.filesystem(kind, fs=beneath, skip_instance_cache=True)
        with pytest.raises(errors.Invalid, match="only reads.*no cache"):
            change(cache, path)
        assert client.read(f"{home}/f") == b"old" and (kind == "blockcache" or cache.cat(path) == b"old")
    write(cache.fs, path)
    assert client.read(f"{home}/f") == b"new"


@pytest.mark.parametrize("kind", CACHES[:2])
def test_a_write_to_a_caches_url_is_refused_before_any_folder_is_made(client, spec, home, kind):
    url = f"{kind}::pactfs://{home}"
    for way in [
        lambda: fsspec.open(f"{url}/new/table", "w").open(),
        lambda: fsspec.open_files([f"{url}/f"], "wb", auto_mkdir=False).__enter__(),
        lambda: fsspec.open(f"{url}/f", "ab").open(),
        lambda: fsspec.get_mapper(url).update(f=b"new"),
        lambda: fsspec.open(f"zip://a::{url}/f", "wb", zip={"mode": "w"}),
    ]:
        with pytest.raises(errors.Invalid, match="only reads"):
            way()
    assert client.read(f"{home}/f") == b"old"


@pytest.mark.parametrize("kind", [*CACHES, "dir"])
def test_a_wrappers_transaction_is_refused_and_the_one_beneath_serves(client, spec, home, kind):
    wrapper = fsspec.filesystem(kind, fs=spec, skip_instance_cache=True, **({"path": "/"} if kind == "dir" else {}))
    for begin in wrapper.transaction.__enter__, wrapper.start_transaction:
        with pytest.raises(errors.Invalid, match="wrapper.fs.transaction"):
            begin()
    writer = wrapper if kind == "dir" else spec
    for data in b"bad", b"new":
        with contextlib.suppress(ZeroDivisionError), wrapper.fs.transaction:
            writer.pipe(f"{home}/f", data)
            1 / (data == b"new")
        assert client.read(f"{home}/f") == (b"new" if data == b"new" else b"old")


def test_a_cache_over_another_is_refused(spec, home):
    inner = fsspec.filesystem("simplecache", fs=spec, skip_instance_cache=True)
    for way in [
        lambda: fsspec.filesystem("filecache", fs=inner, check_files=True).cat(f"{home}/f"),
        lambda: fsspec.filesystem("filecache", fs=DirFileSystem(home, inner), check_files=True).open("f"),
        lambda: fsspec.open(f"filecache::simplecache::pactfs://{home}/f").open(),
    ]:
        with pytest.raises(errors.Invalid, match="only one"):
            way()


class Forwarding(fsspec.AbstractFileSystem):
    def __init__(self, inner):
        super().__init__()
        self.inner = inner

    def info(self, path, **options):
        return self.inner.info(path, **options)

    def _open(self, path, mode="rb", **_):
        return self.inner.open(path, mode)

    def put_file(self, source, target, **_):
        self.inner.put_file(source, target)


@pytest.mark.parametrize("kind", CACHES[:2])
def test_a_cache_that_is_first_met_as_it_uploads_keeps_nothing_of_that(client, spec, home, kind):
    cache = fsspec.filesystem(kind, fs=Forwarding(spec), skip_instance_cache=True)
    with pytest.raises(errors.Invalid, match="only reads"):
        write(cache, f"{home}/f")
    assert client.read(f"{home}/f") == cache.open(f"{home}/f").read() == b"old"


class Counting(SimpleCacheFileSystem):
    opened = []

    def _open(self, path, mode="rb", **options):
        Counting.opened.append(mode)
        return super()._open(path, mode, **options)


def test_a_programs_own_kind_of_wrapper_keeps_its_methods_and_can_be_pickled(spec, home):
    cache = pickle.loads(pickle.dumps(Counting(fs=DirFileSystem(home, spec))))
    assert cache.open("f").read() == b"old"
    assert isinstance(cache, Counting) and set(Counting.opened) == {"rb"}
    with pytest.raises(errors.Invalid, match="only reads"):
        cache.rm("f")
