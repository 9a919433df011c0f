"""A file that is written through a cache ends as any other does, and `simplecache`'s transaction reads its own files."""

import contextlib
import gzip
import os
import pickle
import subprocess
import sys
import tarfile
from pathlib import Path

import fsspec
import h5py
import numpy
import pandas
import pytest
from conftest import PATIENCE_S
from fsspec.core import OpenFile, OpenFiles
from fsspec.implementations.cached import SimpleCacheFileSystem
from fsspec.implementations.dirfs import DirFileSystem

from pactfs import errors
from pactfs.fsspec import PactFileSystem

KINDS = pytest.mark.parametrize(
    "options", [dict(protocol="simplecache"), dict(protocol="filecache"), dict(protocol="filecache", check_files=True)]
)


@pytest.fixture
def spec(cluster):
    return fsspec.filesystem("pactfs", skip_instance_cache=True)


@pytest.fixture
def path(client, home):
    client.put(f"{home}/f", b"old")
    return f"{home}/f"


@pytest.fixture
def cache(path):
    """The one that URLs get."""
    return fsspec.url_to_fs(f"simplecache::pactfs://{path}")[0]


@KINDS
def test_every_close_raises_after_one_has_failed(client, spec, home, options):
    file = fsspec.filesystem(fs=spec, **options).open(f"{home}/f", "wb")
    client.mkdir(f"{home}/f")
    for _ in range(2):
        with pytest.raises(OSError):
            file.close()


@KINDS
@pytest.mark.parametrize("in_transaction", [False, True])
def test_a_files_local_name_serves_before_its_close_and_after(client, spec, path, options, in_transaction):
    cache = fsspec.filesystem(fs=spec, **options)
    with spec.transaction if in_transaction else contextlib.nullcontext():
        with cache.open(path, "wb") as file:
            Path(local := file.name).write_bytes(b"new")
        assert Path(file.name).read_bytes() == b"new"
    assert Path(local).read_bytes() == client.read(path) == cache.cat(path) == b"new"


@KINDS
def test_a_cache_keeps_one_copy_of_a_file_that_is_written_again_and_again(spec, path, tmp_path, options):
    cache = fsspec.filesystem(fs=spec, cache_storage=str(tmp_path), **options)
    for _ in range(3):
        cache.pipe(path, b"new")
    assert [file.read_bytes() for file in tmp_path.rglob("*") if file.is_file() and not file.is_symlink()] == [b"new"]
    cache.cat(path)
    cache.pop_from_cache(path)
    assert cache.cache_size() == sum(it.stat().st_size for it in [tmp_path, *tmp_path.rglob("*")] if not it.is_symlink())


@pytest.mark.parametrize("kind", ["simplecache", "filecache"])
def test_libraries_write_through_a_cache(client, home, kind):
    url, frame = f"{kind}::pactfs://{home}", pandas.DataFrame({"depth": [30, 31]})
    cache = fsspec.url_to_fs(url)[0]
    frame.to_parquet(f"{home}/arrow", filesystem=cache)
    with cache.open(f"{home}/parquet", "wb") as file, fsspec.open(f"{url}/csv.gz", "w", compression="gzip") as text:
        frame.to_parquet(file)
        frame.to_csv(text, index=False)
    with fsspec.open(f"{url}/npy", "wb") as file:
        numpy.save(file, numpy.arange(3))
        numpy.save(file, numpy.arange(2))
    with fsspec.open(f"{url}/h5", "w+b") as file, h5py.File(file, "w") as tables:
        tables["depth"] = [30]
    with fsspec.open(f"{url}/echo", "wb") as file:
        subprocess.run(["echo", "child"], stdout=file, check=True)
        file.write(b"parent")
    assert pandas.read_parquet(f"pactfs://{home}/parquet").equals(frame)
    assert pandas.read_parquet(f"{home}/arrow", filesystem=cache).equals(frame)
    assert pandas.read_csv(f"pactfs://{home}/csv.gz").equals(frame)
    with client.open(f"{home}/npy", "rb") as file:
        assert [list(numpy.load(file)) for _ in range(2)] == [[0, 1, 2], [0, 1]]
    with client.open(f"{home}/h5", "rb") as file, h5py.File(file) as tables:
        assert list(tables["depth"]) == [30]
    assert client.read(f"{home}/echo") == b"child\nparent"


@pytest.mark.parametrize("fails", ["", "block", "upload"])
def test_open_files_are_saved_all_or_none(client, home, fails):
    client.mkdir(f"{home}/folder")
    urls = [f"simplecache::pactfs://{home}/{name}" for name in ("a", "folder" if fails == "upload" else "b")]
    with pytest.raises((OSError, ZeroDivisionError)) if fails else contextlib.nullcontext():
        with fsspec.open_files(urls, "w") as files:
            files[0].write("new")
            1 / (fails != "block")
    assert client.listdir(home) == ["a", "b"] * (not fails) + ["folder"]
    with pytest.raises(errors.Invalid) if fails else contextlib.nullcontext():
        files[0].close()


@pytest.mark.parametrize("fails", [False, True])
def test_open_files_and_commit_belong_to_a_caches_transaction(client, cache, home, path, fails):
    with contextlib.suppress(ZeroDivisionError), cache.transaction:
        with fsspec.open_files([f"simplecache::pactfs://{path}"], "wb") as files:
            files[0].write(b"new")
        file = cache.open(f"{home}/g", "wb")
        file.write(b"new")
        file.commit()
        assert client.listdir(home) == ["f"] and client.read(path) == b"old"
        1 / (not fails)
    assert [client.read(f"{home}/{name}") for name in client.listdir(home)] == ([b"old"] if fails else [b"new"] * 2)


@pytest.mark.parametrize("mode", ["wb", "w"])
def test_a_caches_transaction_publishes_no_failed_file(client, cache, home, path, mode):
    with cache.transaction:
        cache.pipe(f"{home}/g", b"whole")
        for each in path, f"{home}/g":
            with contextlib.suppress(ZeroDivisionError), cache.open(each, mode):
                1 / 0
    assert (client.read(path), client.read(f"{home}/g")) == (b"old", b"whole")


def test_in_a_caches_transaction_the_last_close_wins_and_mode_x_replaces_nothing(client, cache, path):
    with cache.transaction:
        with cache.open(path, "wb") as late:
            cache.pipe(path, b"placeholder")
            late.write(b"result")
        with pytest.raises(FileExistsError):
            cache.open(path, "xb").close()
    assert client.read(path) == b"result"


def test_nor_does_mode_create(client, cache, home):
    with pytest.raises(FileExistsError), cache.transaction:
        cache.pipe_file(f"{home}/claim", b"mine", mode="create")
        client.put(f"{home}/claim", b"theirs")
    assert client.read(f"{home}/claim") == b"theirs"


def test_a_local_file_outlasts_a_caches_commit(cache, path):
    with cache.transaction:
        cache.pipe(path, b"one")
        local = fsspec.open_local(f"simplecache::pactfs://{path}")
        cache.pipe(path, b"two")
    assert Path(local).read_bytes() == b"two"


def downloaded(cache, top, folder):
    cache.get(f"{top}/new", str(folder / "new"), recursive=True)
    return {str(file.relative_to(folder)): file.read_bytes() for file in folder.rglob("*") if file.is_file()}


READS = {
    "read_text": lambda cache, top, _: cache.read_text(f"{top}/f"),
    "read_bytes": lambda cache, top, _: cache.read_bytes(f"{top}/f", 1, -1),
    "by a link": lambda cache, top, _: cache.read_bytes(f"{top}/link"),
    "head": lambda cache, top, _: cache.head(f"{top}/f", 4),
    "cat": lambda cache, top, _: cache.cat(f"{top}/new/*/*"),
    "size": lambda cache, top, _: [cache.size(f"{top}/f"), cache.size(f"{top}/new/deep/g")],
    "kinds": lambda cache, top, _: [cache.isdir(f"{top}/new"), cache.isfile(f"{top}/new/deep/g"), cache.exists(f"{top}/n")],
    "ls": lambda cache, top, _: cache.ls(f"{top}/", detail=False),
    "find": lambda cache, top, _: cache.find(f"{top}/", withdirs=True),
    "glob": lambda cache, top, _: cache.glob(f"{top}/n*/**"),
    "du": lambda cache, top, _: cache.du(f"{top}/new"),
    "get": downloaded,
}


@pytest.mark.parametrize("way", READS)
@pytest.mark.parametrize("chain", ["", "dir::"])
def test_a_caches_transaction_reads_what_its_commit_will_leave(client, home, path, tmp_path, chain, way):
    client.symlink("f", f"{home}/link")
    cache, top = fsspec.url_to_fs(f"simplecache::{chain}pactfs://{home}")[0], "" if chain else home
    with cache.transaction:
        cache.pipe({f"{top}/f": b"longer", f"{top}/new/deep/g": b"g"})
        within = READS[way](cache, top, tmp_path / "within")
        assert client.listdir(home) == ["f", "link"]
    assert within == READS[way](cache, top, tmp_path / "after")
    assert client.read(path) == b"longer"


@pytest.mark.parametrize("fails", [False, True])
def test_a_caches_transaction_can_be_part_of_a_real_one(client, path, fails):
    with contextlib.suppress(ZeroDivisionError), client.transaction() as txn:
        cache = fsspec.filesystem("simplecache", fs=txn.filesystem())
        for inner_fails in False, True:
            with contextlib.suppress(KeyError), cache.transaction:
                cache.pipe(path, cache.read_bytes(path) + b"+")
                {False: 0}[inner_fails]
        1 / (not fails)
    assert client.read(path) == (b"old" if fails else b"old+")


def test_a_commit_refuses_a_caches_file_that_is_still_open(client, path):
    with pytest.raises(errors.Invalid, match="still open"), client.transaction() as txn:
        txn.put(path, b"new")
        _file = fsspec.filesystem("simplecache", fs=txn.filesystem()).open(f"{path}.index", "wb")
    assert client.read(path) == b"old"


def test_the_filesystem_beneath_a_cache_can_be_kept_from_within_its_transaction(client, cache, path):
    with cache.transaction:
        cache.pipe(path, b"one")
        beneath = cache.fs
    beneath.pipe(path, b"two")
    assert beneath.cat(path) == beneath.client.read(path) == b"two"


@pytest.mark.parametrize("names", [[], ["outer"]])
def test_a_caches_transactions_do_not_nest(client, cache, home, names):
    with pytest.raises(errors.Invalid, match="nest"), cache.transaction:
        cache.pipe({f"{home}/{name}": b"" for name in names})
        with cache.transaction:
            cache.pipe(f"{home}/inner", b"")
    with cache.start_transaction():
        cache.pipe(f"{home}/later", b"")
    assert client.listdir(home) == ["f", "later"]


def test_a_process_that_never_ends_a_caches_transaction_fails_and_leaves_no_drafts(client, path, tmp_path):
    script = f"""import fsspec
cache = fsspec.filesystem("simplecache", target_protocol="pactfs", cache_storage="{tmp_path}")
cache.start_transaction()
cache.pipe("{path}", b"new")"""
    ended = subprocess.run([sys.executable, "-c", script], timeout=PATIENCE_S, capture_output=True, text=True, check=False)
    assert ended.returncode == 1 and "never ended" in ended.stderr
    assert client.read(path) == b"old" and os.listdir(tmp_path) == []


@KINDS
def test_a_cache_does_not_take_an_error_for_a_missing_file(client, path, options):
    with client.transaction() as txn:
        cache = fsspec.filesystem(fs=txn.filesystem(), **options)
    for question in cache.exists, cache.isfile, cache.isdir:
        with pytest.raises(errors.Invalid):
            question(path)


class Counting(SimpleCacheFileSystem):
    opened = []

    def _open(self, path, mode="rb", **options):
        Counting.opened.append(mode)
        return super()._open(path, mode, **options)


def test_a_programs_own_kind_of_cache_keeps_its_methods_and_can_be_pickled(client, spec, path):
    cache = pickle.loads(pickle.dumps(Counting(fs=spec)))
    cache.pipe(path, b"new")
    assert isinstance(cache, Counting) and Counting.opened == ["wb"] and client.read(path) == b"new"


def test_a_cache_that_is_met_only_by_its_first_upload_refuses_that_one(client, spec, home, path):
    cache = fsspec.filesystem("simplecache", fs=fsspec.filesystem("dir", fs=spec, path=home))
    with pytest.raises(errors.Invalid, match="write it again"):
        cache.pipe("f", b"one")
    assert cache.cat("f") == b"old"
    cache.pipe("f", b"two")
    assert client.read(path) == cache.cat("f") == b"two"


@pytest.mark.parametrize("is_temporary", [False, True])
@pytest.mark.parametrize("ending", ["file.close()", "file.close(), cache.end_transaction()"])
def test_a_handler_that_is_older_than_the_cache_can_save_a_file_at_exit(client, path, tmp_path, is_temporary, ending):
    storage = "TMP" if is_temporary else tmp_path
    script = f"""import atexit
atexit.register(lambda: [{ending}])
import fsspec, tempfile
tempfile.tempdir = "{tmp_path}"
cache = fsspec.filesystem("simplecache", target_protocol="pactfs", cache_storage="{storage}")
{"cache.start_transaction()" * ("transaction" in ending)}
file = cache.open("{path}", "w")
file.write("new")"""
    subprocess.run([sys.executable, "-c", script], timeout=PATIENCE_S, check=True)
    assert client.read(path) == b"new" and not list(tmp_path.glob("*" if is_temporary else "pactfs-drafts-*"))


def replace(name, content):
    Path(f"{name}.new").write_bytes(content)
    os.replace(f"{name}.new", name)


@pytest.mark.parametrize("rewrites", [0, 1, 50])
def test_a_caches_transaction_commits_what_a_tool_has_put_in_place_of_a_closed_file(client, cache, path, rewrites):
    names = []
    with cache.transaction:
        for _ in range(rewrites + 1):
            with cache.open(path, "wb") as file:
                names.append(file.name)
        replace(names[-1], b"result")
        assert cache.cat(path) == b"result"
    assert {client.read(path), *(Path(name).read_bytes() for name in names)} == {b"result"}


def test_it_fails_if_that_file_had_been_superseded(client, cache, path):
    with pytest.raises(errors.Invalid, match="was replaced"), cache.transaction:
        with cache.open(path, "wb") as file:
            cache.pipe(path, b"")
        cache.pipe(path, b"")
        replace(file.name, b"result")
    assert client.read(path) == b"old"


def test_in_a_caches_transaction_the_last_write_by_any_hard_link_counts(client, cache, home, path):
    client.link(path, other := f"{home}/g")
    with cache.transaction:
        for name, content in (path, b"1"), (other, b"22"), (path, b"last"):
            cache.pipe(name, content)
            assert cache.cat(path) == cache.cat(other) == content
            assert [info["size"] for info in cache.ls(home)] == [len(content)] * 2
    assert client.read(path) == client.read(other) == b"last"


def test_mode_create_in_a_caches_transaction_raises_at_once_for_a_stored_file(client, cache, home, path):
    with cache.transaction:
        with pytest.raises(FileExistsError):
            cache.pipe_file(path, b"default", mode="create")
        cache.pipe_file(f"{home}/g", cache.cat(path), mode="create")
    assert client.read(path) == client.read(f"{home}/g") == b"old"


class Packing(DirFileSystem):
    def put(self, sources, targets, **options):
        for source, target in zip(sources, targets):
            self.pipe_file(target, gzip.compress(Path(source).read_bytes()), **options)


class Named(DirFileSystem):
    protocol = "named"


def test_a_wrappers_own_put_is_never_skipped(client, spec, home, path):
    cache = fsspec.filesystem("simplecache", fs=Packing(home, spec))
    assert cache.exists("f")
    cache.pipe("f", b"plain")
    with pytest.raises(FileExistsError):
        cache.pipe_file("f", b"other", mode="create")
    with pytest.raises(errors.Invalid, match="could not undo"), cache.transaction:
        cache.pipe("f", b"other")
    assert gzip.decompress(client.read(path)) == b"plain"


def test_a_wrapper_that_overrides_no_method_takes_a_caches_transaction(client, spec, home, path):
    cache = fsspec.filesystem("simplecache", fs=Named(home, spec))
    assert cache.exists("f")
    with cache.transaction:
        cache.pipe("f", b"new")
        assert client.read(path) == b"old"
    assert client.read(path) == b"new"


@KINDS
@pytest.mark.parametrize("way", ["cat", "head"])
def test_a_cache_above_keeps_nothing_of_an_aborted_transaction(cache, path, options, way):
    read = getattr(fsspec.filesystem(fs=cache, skip_instance_cache=True, **options), way)
    with pytest.raises(ZeroDivisionError if options.get("check_files") else errors.Invalid), cache.transaction:
        cache.pipe(path, b"aborted")
        assert read(path) == b"aborted"
        1 / 0
    assert read(path) == b"old"


@pytest.mark.xfail(reason="cache-over-dirfs-refuses-its-first-write", raises=errors.Invalid, strict=True)
def test_a_cache_that_is_given_a_ready_wrapper_takes_its_first_write(client, spec, home, path):
    fsspec.filesystem("simplecache", fs=DirFileSystem(home, spec)).pipe("f", b"new")
    assert client.read(path) == b"new"


def test_a_closed_files_name_is_no_link(cache, path, tmp_path):
    with cache.open(path, "wb") as file:
        file.write(b"data")
    with tarfile.open(tmp_path / "tar", "w") as archive:
        assert archive.gettarinfo(file.name).size == 4


def test_a_caches_transaction_lists_the_new_size_for_a_link(client, cache, home, path):
    client.symlink(path, f"{home}/latest")
    with cache.transaction:
        cache.pipe(path, b"longer")
        assert [info["size"] for info in cache.ls(home)] == [6, 6]


def test_no_moment_of_a_rewrite_in_a_caches_transaction_shows_the_stored_bytes(cache, path):
    seen = set()

    def read_at_each_line(frame, *_):
        if frame.f_code.co_name == "add" and frame.f_code.co_filename.endswith("_overlay.py"):
            seen.add(cache.cat(path))
            return read_at_each_line

    with cache.transaction:
        cache.pipe(path, b"one")
        usual = sys.gettrace()
        sys.settrace(read_at_each_line)
        try:
            cache.pipe(path, b"two")
        finally:
            sys.settrace(usual)
    assert seen == {b"one", b"two"}


def many(cache, paths, mode):
    return OpenFiles([OpenFile(cache, each, mode) for each in paths], mode=mode, fs=cache)


def test_nor_does_a_checked_cache_above_keep_an_aborted_write_that_open_files_read(spec, cache, path):
    with many(fsspec.filesystem("filecache", fs=spec, check_files=True), [path], "rb") as files:
        assert files[0].read() == b"old"
    checked = fsspec.filesystem("filecache", fs=cache, check_files=True, skip_instance_cache=True)
    with contextlib.suppress(ZeroDivisionError), cache.transaction:
        cache.pipe(path, b"aborted")
        with many(checked, [path], "rb") as files:
            assert files[0].read() == b"aborted"
        1 / 0
    assert checked.cat(path) == b"old"


class Shouting(PactFileSystem):
    def put(self, sources, targets, **_):
        for source, target in zip(sources, targets):
            self.pipe_file(target, Path(source).read_bytes().upper())

    def get_file(self, rpath, lpath, *_, **__):
        Path(lpath).write_bytes(b"<" + self.cat_file(rpath) + b">")


class Listing(DirFileSystem):
    def ls(self, path, detail=True, **options):
        return super().ls(path, detail, **options)


def test_a_subclass_of_ours_is_never_skipped(client, path):
    cache = fsspec.filesystem("simplecache", fs=Shouting(skip_instance_cache=True), skip_instance_cache=True)
    with cache.transaction:
        assert cache.cat(path) == b"<old>"
    cache.pipe(path, b"new")
    assert (client.read(path), cache.cat(path)) == (b"NEW", b"<NEW>")


def test_a_subclass_that_roots_its_paths_has_nothing_stored_outside_its_root(client, home, path):
    class Rooted(PactFileSystem):
        @classmethod
        def _strip_protocol(cls, name):
            if isinstance(name, list):
                return [cls._strip_protocol(each) for each in name]
            name = super()._strip_protocol(name)
            return name if name.startswith(f"{home}/root") else f"{home}/root{name}"

    cache = fsspec.filesystem("simplecache", fs=Rooted(skip_instance_cache=True), skip_instance_cache=True)
    with pytest.raises(errors.Invalid, match="could not undo"), cache.transaction:
        cache.pipe({path: b"mine", f"{home}/g": b"mine"})
    cache.pipe(path, b"mine")
    assert (client.read(path), client.read(f"{home}/root{path}")) == (b"old", b"mine")


@pytest.mark.parametrize("between", ["subclass", "wrapper", "cache"])
def test_a_cache_that_is_not_directly_on_ours_saves_one_file_at_a_time(client, spec, cache, home, path, between):
    beneath = {"subclass": Shouting(skip_instance_cache=True), "wrapper": Listing(home, spec), "cache": cache}[between]
    above = fsspec.filesystem("simplecache", fs=beneath, skip_instance_cache=True)
    old, new = ("f", "g") if between == "wrapper" else (path, f"{home}/g")
    assert above.exists(old)
    with pytest.raises(FileExistsError):
        above.pipe_file(old, b"1", mode="create")
    with pytest.raises(errors.Invalid, match="exclusively"):
        above.open(new, "xb")
    with pytest.raises(errors.Invalid, match="several files"):
        many(above, [old, new], "wb").__enter__()
    with pytest.raises(errors.Invalid, match="could not undo"), above.transaction:
        above.pipe(old, b"1")
    assert (client.listdir(home), client.read(path)) == (["f"], b"old")
    above.pipe(old, b"2")
    with many(above, [new], "wb") as files:
        files[0].write(b"3")
    assert (client.read(path), client.read(f"{home}/g")) == (b"2", b"3")
