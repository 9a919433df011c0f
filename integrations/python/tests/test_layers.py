"""fsspec's caches and archives publish a whole file or none, and say which."""

import contextlib
import gc
import gzip
import io
import os
import shutil
import subprocess
import sys
import weakref
import zipfile

import fsspec
import pyarrow
import pyarrow.parquet
import pytest
from conftest import StillThere

from pactfs import errors
from pactfs.fsspec import PactFileSystem

pytestmark = pytest.mark.filterwarnings("ignore:.*never closed", "ignore::ResourceWarning")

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


@pytest.mark.parametrize("way", DROPS)
def test_a_cache_uploads_and_keeps_nothing_that_a_finalizer_closes(client, cache, path, way):
    with pytest.warns(RuntimeWarning, match="never closed"):
        DROPS[way](cache, path)
    assert client.read(path) == cache.cat(path) == b"old"


def test_a_finalizer_may_write_a_whole_file_through_a_cache(client, cache, path):
    Owner(lambda: begun(cache, path).close())
    assert client.read(path) == b"half"


@pytest.mark.parametrize("mode", ["w", "wb", "a", "ab"])
def test_a_cached_file_that_is_dropped_is_no_part_of_the_next(client, cache, path, mode):
    file = begun(cache, path, mode)
    file.flush()
    assert cache.cat(path) == b"old"
    with pytest.warns(RuntimeWarning, match="never closed"):
        file = cache.open(path, mode)
    file.write(b"2" if "b" in mode else "2")
    file.close()
    assert client.read(path) == cache.cat(path) == (b"old2" if "a" in mode else b"2")


def test_a_cached_file_is_not_uploaded_after_a_write_has_failed(client, cache, path):
    with pytest.raises(errors.Invalid, match="did not finish"), cache.open(path, "wb") as file:
        with open("/dev/full", "wb") as full, open(os.dup(file.fileno()), "wb") as own:
            os.dup2(full.fileno(), file.fileno())
            with pytest.raises(OSError):
                file.write(bytes(1 << 20))
            os.dup2(own.fileno(), file.fileno())
    assert client.read(path) == b"old"


@pytest.mark.parametrize("mode, saved", [("ab", b"oldhalf"), ("r+b", b"half")])
def test_of_two_that_change_one_cached_file_at_once_the_later_is_refused(client, cache, path, mode, saved):
    later = cache.open(path, mode)
    later.write(b"2")
    begun(cache, path, mode).close()
    with pytest.raises(errors.Conflict):
        later.close()
    assert client.read(path) == cache.cat(path) == saved


@pytest.mark.parametrize("mode, saved", [("ab", b"oldnew"), ("r+b", b"new")])
@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_open_files_changes_a_file_that_its_cache_does_not_hold(client, path, cache, mode, saved):
    with fsspec.open_files([f"{cache}::pactfs://{path}"], mode) as files:
        files[0].write(b"new")
    assert client.read(path) == saved


@pytest.mark.parametrize("mode, saved", [("ab", b"newerhalf"), ("r+b", b"halfr")])
def test_a_change_through_a_cache_begins_from_the_clusters_file(client, cache, path, mode, saved):
    cache.cat(path)
    client.put(path, b"newer")
    begun(cache, path, mode).close()
    assert client.read(path) == cache.cat(path) == saved


@pytest.mark.parametrize("mode", ["ab", "r+b"])
def test_a_change_through_a_cache_undoes_nobody_elses(client, cache, path, mode):
    file = begun(cache, path, mode)
    client.put(path, b"new")
    with pytest.raises(errors.Conflict):
        file.close()
    assert client.read(path) == b"new"


PATCHERS = """
import fsspec, multiprocessing, pactfs, sys

def patch(offset):
    while True:
        try:
            with fsspec.open(sys.argv[1], "r+b", simplecache={"cache_storage": sys.argv[2]}) as file:
                file.seek(offset)
                file.write(b"x")
            return
        except pactfs.Conflict:
            pass

with multiprocessing.get_context("fork").Pool(4) as pool:
    pool.map(patch, range(40))
"""


@pytest.mark.parametrize("is_joined", [False, True])
def test_processes_that_share_a_cache_lose_no_change(cluster, client, path, tmp_path, is_joined):
    command = [sys.executable, "-c", PATCHERS, f"simplecache::pactfs://{path}", tmp_path]
    cluster.run("run", "--", *command) if is_joined else subprocess.run(command, check=True)
    assert client.read(path) == b"x" * 40


def test_a_late_download_replaces_no_newer_copy(client, cache, path, monkeypatch):
    def get_file(*args, theirs=fsspec.AbstractFileSystem.get_file, **options):
        theirs(*args, **options)
        begun(cache, path).close()

    monkeypatch.setattr(fsspec.AbstractFileSystem, "get_file", get_file)
    cache.open(path).close()
    assert client.read(path) == cache.cat(path) == b"half"


def test_a_download_gives_way_to_no_older_copy(client, cache, path, monkeypatch):
    def get_file(spec, source, draft, theirs=fsspec.AbstractFileSystem.get_file, **options):
        monkeypatch.undo()
        cache._get_cached_file_before_open(path)
        client.put(path, b"new")
        theirs(spec, source, draft, **options)

    monkeypatch.setattr(fsspec.AbstractFileSystem, "get_file", get_file)
    with cache.open(path) as file:
        assert file.read() == cache.cat(path) == b"new"


@pytest.mark.parametrize("way", ["ab", "r+b", "wb", "download"])
@pytest.mark.parametrize("end", [ZeroDivisionError, errors.Conflict])
def test_a_cache_keeps_nothing_of_a_transaction_that_fails(client, cache, home, path, way, end):
    client.put(f"{home}/rival", b"1")
    with pytest.raises(end), cache.fs.transaction:
        cache.fs.cat(f"{home}/rival")
        cache.fs.pipe(path, b"half") if way == "download" else begun(cache, path, way).close()
        assert cache.cat(path).endswith(b"half")
        client.put(f"{home}/rival", b"2") if end is errors.Conflict else 1 / 0
    assert client.read(path) == cache.cat(path) == b"old"


@pytest.mark.xfail(strict=True, raises=StillThere, reason="what a cache unpacks is not noted as downloaded")
def test_nor_does_a_cache_that_unpacks(cache, path, tmp_path):
    spec = cache.fs
    spec.pipe(path, gzip.compress(b"old"))
    unpacking = fsspec.filesystem("simplecache", fs=spec, cache_storage=str(tmp_path / "gzip"), compression="gzip")
    with pytest.raises(ZeroDivisionError), spec.transaction:
        spec.pipe(path, gzip.compress(b"aborted"))
        unpacking.open(path).close()
        1 / 0
    with unpacking.open(path) as file:
        if file.read() != b"old":
            raise StillThere


FAILING_WRITER = """
import fsspec, sys

with fsspec.open(sys.argv[1], "wb", simplecache={"cache_storage": sys.argv[2]}) as file:
    file.write(b"aborted")
sys.exit(1)
"""


@pytest.mark.xfail(strict=True, raises=StillThere, reason="a process does not learn how its joined transaction ends")
def test_a_cache_keeps_nothing_of_a_run_that_fails(cluster, path, tmp_path):
    url = f"simplecache::pactfs://{path}"
    cluster.run("run", "--", sys.executable, "-c", FAILING_WRITER, url, tmp_path, code=1)
    with fsspec.open(url, simplecache={"cache_storage": str(tmp_path)}) as file:
        if file.read() != b"old":
            raise StillThere


def test_a_download_is_no_rival_to_an_append(client, cache, path):
    file = begun(cache, path, "ab")
    cache._get_cached_file_before_open(path)
    file.close()
    assert client.read(path) == cache.cat(path) == b"oldhalf"


def test_an_append_through_a_cache_joins_the_transaction_beneath(client, cache, home, path):
    inside = fsspec.filesystem("simplecache", fs=fsspec.filesystem("dir", path=home, fs=cache.fs))
    with cache.fs.transaction:
        for _ in range(2):
            begun(cache, path, "ab").close()
            begun(inside, "new/f", "ab").close()
        assert client.read(path) == b"old"
    assert (client.read(path), client.read(f"{home}/new/f")) == (b"oldhalfhalf", b"halfhalf")


@pytest.mark.parametrize("mode, saved", [("ab", b"oldhalf"), ("r+b", b"half")])
def test_a_caches_transaction_makes_a_change_once_or_refuses_it(client, cache, path, mode, saved):
    is_deferred = cache.protocol == "simplecache"
    with pytest.raises(errors.Invalid) if is_deferred else contextlib.nullcontext(), cache.transaction:
        begun(cache, path, mode).close()
        client.append(path, b"!")
    assert client.read(path) == (b"old" if is_deferred else saved + b"!")


@pytest.mark.xfail(strict=True, raises=StillThere, reason="the parts of one transaction do not conflict")
def test_a_patch_through_a_cache_undoes_no_write_of_its_own_transaction(client, cache, path, monkeypatch):
    def upload(*args, theirs=shutil.copyfileobj):
        transaction.txn.write(path, 2, b"2")
        theirs(*args)

    with cache.fs.transaction as transaction, cache.open(path, "r+b") as file:
        file.write(b"1")
        monkeypatch.setattr(shutil, "copyfileobj", upload)
    if client.read(path) != b"1l2":
        raise StillThere


def test_a_cache_replaces_no_file_in_mode_x(client, cache, home, path):
    with pytest.raises(FileExistsError):
        begun(cache, path, "xb").close()
    file = begun(cache, f"{home}/raced", "xb")
    client.put(f"{home}/raced", b"rival")
    with pytest.raises(FileExistsError):
        file.close()
    begun(cache, f"{home}/new", "xb").close()
    assert [client.read(f"{home}/{name}") for name in ("f", "raced", "new")] == [b"old", b"rival", b"half"]


def test_no_close_of_a_cached_file_returns_once_one_has_failed(client, cache, path):
    file = begun(cache, path)
    with pytest.raises(errors.Invalid), contextlib.closing(file):
        1 / 0
    with pytest.raises(errors.Invalid, match="write it again"):
        file.close()
    assert client.read(path) == cache.cat(path) == b"old"


@pytest.mark.parametrize("mode", ["w", "wb"])
@pytest.mark.parametrize("compression", ["gzip", "bz2", "xz", "zip"])
def test_a_compressed_file_on_a_cache_is_saved_by_its_close_and_only_so(client, cache, path, mode, compression):
    begun(cache, path, mode, compression=compression)
    gc.collect()
    with pytest.raises(errors.Invalid), begun(cache, path, mode, compression=compression):
        1 / 0
    assert client.read(path) == b"old"
    begun(cache, path, mode, compression=compression).close()
    with cache.fs.open(path, compression=compression) as file:
        assert file.read() == b"half"


def test_a_caches_transaction_uploads_no_file_that_is_still_open(client, cache, path):
    with pytest.raises(errors.Invalid, match="not closed"), cache.transaction:
        _kept = begun(cache, path)
    assert client.read(path) == b"old"


@pytest.mark.parametrize("mode", ["w", "wb"])
def test_a_caches_transaction_uploads_nothing_if_a_file_was_not_closed(client, home, mode):
    cache = fsspec.filesystem("simplecache", target_protocol="pactfs", skip_instance_cache=True)
    with pytest.raises(errors.Invalid, match="not closed"), cache.transaction:
        begun(cache, f"{home}/closed", mode).close()
        begun(cache, f"{home}/dropped", mode)
    assert client.listdir(home) == []
    with cache.transaction:
        begun(cache, f"{home}/closed", mode).close()
    assert client.read(f"{home}/closed") == b"half"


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


@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_an_archive_on_a_cache_is_saved_by_its_close_and_only_so(client, path, cache):
    def filled(name):
        archive = fsspec.filesystem("zip", fo=f"{cache}::pactfs://{path}", mode="w")
        archive.pipe(name, b"")
        return archive

    filled("dropped")
    gc.collect()
    assert client.read(path) == b"old"
    kept = filled("closed")
    kept.close()
    assert zipfile.ZipFile(io.BytesIO(client.read(path))).namelist() == ["closed"]


@pytest.mark.parametrize("cache", ["", "simplecache::"])
def test_an_archive_that_nothing_would_close_is_refused(client, path, cache):
    with pytest.raises(errors.Invalid, match="archive"):
        with fsspec.open(f"zip://member::{cache}pactfs://{path}", "wb", zip={"mode": "w"}) as file:
            file.write(b"lost")
    gc.collect()
    assert client.read(path) == b"old"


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


def test_a_generator_that_ends_its_own_block_saves_its_file_whoever_closes_it(client, path):
    def sink():
        with client.open(path, "w") as file, contextlib.suppress(GeneratorExit):
            file.write("whole")
            yield

    next(lines := sink())
    Owner(lines.close)
    assert client.read(path) == b"whole"


def test_other_filesystems_are_cached_and_archived_as_before(tmp_path):
    Owner(begun(fsspec.filesystem("simplecache", target_protocol="file"), str(tmp_path / "f")).close)
    assert (tmp_path / "f").read_bytes() == b"half"
    member = fsspec.open(f"zip://member::file://{tmp_path}/zip", "wb", zip={"mode": "w"})
    with contextlib.closing(member.fs), member as file:
        file.write(b"whole")
