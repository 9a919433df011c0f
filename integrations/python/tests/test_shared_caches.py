"""Checked caches that share one folder, in other threads, processes or transactions."""

import gzip
import os
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pytest

from pactfs._backend import Backend


@pytest.fixture
def path(client, home):
    client.put(f"{home}/f.txt", b"present")
    return f"{home}/f.txt"


def cache_of(files, folder, **options):
    options = {"check_files": True, "skip_instance_cache": True, "cache_storage": str(folder)} | options
    return fsspec.filesystem("filecache", fs=files.filesystem(), **options)


def read(cache, path):
    with cache.open(path) as file:
        return file.read()


def copies_in(folder):
    return sorted(it.read_bytes() for it in folder.rglob("*") if it.is_file() and it.name != "cache")


@pytest.mark.parametrize("way", [read, lambda cache, path: cache.cat(path), lambda cache, path: cache.cat_file(path)])
def test_what_a_failed_transaction_fetched_reaches_no_other_cache(client, path, tmp_path, way):
    notebook = cache_of(client, tmp_path)
    assert way(notebook, path) == b"present"
    with pytest.raises(ZeroDivisionError), client.transaction() as txn:
        txn.put(path, b"never committed")
        assert way(cache_of(txn, tmp_path), path) == b"never committed"
        1 / 0
    assert way(cache_of(client, tmp_path, check_files=False), path) == b"present"
    assert way(notebook, path) == way(cache_of(client, tmp_path), path) == b"present"


def test_nor_does_what_was_fetched_at_a_snapshot(client, home, path, tmp_path):
    client.create_snapshot(name := home[1:])
    client.put(path, b"newer")
    notebook = cache_of(client, tmp_path)
    for _ in range(2):
        assert (read(notebook, path), read(cache_of(client.at(name), tmp_path), path)) == (b"newer", b"present")
    client.delete_snapshot(name)


def test_a_download_that_ends_after_a_newer_one_does_not_replace_it(client, path, tmp_path, monkeypatch):
    def overtaken(*arguments, **options):
        monkeypatch.undo()
        download(*arguments, **options)
        with open(arguments[2], "rb") as file:
            older = file.read()
        client.put(path, b"newer")
        assert read(cache, path) == b"newer"
        with open(arguments[2], "wb") as file:
            file.write(older)

    cache, download = cache_of(client, tmp_path), Backend.get_file
    monkeypatch.setattr(Backend, "get_file", overtaken)
    read(cache, path)
    assert read(cache, path) == b"newer"


def test_a_copy_that_is_evicted_just_before_it_is_opened_is_fetched_again(client, path, tmp_path, monkeypatch):
    def evicting(cache):
        monkeypatch.undo()
        client.put(path, b"newer")
        with ThreadPoolExecutor() as pool:
            pool.submit(lambda: read(cache_of(client, tmp_path), path)).result()

    cache = cache_of(client, tmp_path)
    monkeypatch.setattr(type(cache), "save_cache", evicting)
    assert read(cache, path) == b"newer"


def test_one_copy_is_kept_and_used_and_can_be_cleared(client, path, tmp_path, monkeypatch):
    cache = cache_of(client, tmp_path, same_names=True)
    read(cache, path)
    client.put(path, b"newer")
    read(cache, path)
    with monkeypatch.context() as no_downloads, cache.open(path) as file:
        no_downloads.setattr(Backend, "get_file", None)
        assert os.path.basename(file.name) == "f.txt" and read(cache_of(client, tmp_path, same_names=True), path)
    cache.clear_expired_cache()
    assert copies_in(tmp_path) == [b"newer"]
    cache.pop_from_cache(path)
    assert copies_in(tmp_path) == []
    read(cache, path)
    cache.clear_expired_cache(1e-9)
    assert copies_in(tmp_path) == []
    with pytest.raises(FileNotFoundError):
        read(cache, f"{path}.missing")


def test_a_copy_that_was_unpacked_is_not_given_for_the_file(client, path, tmp_path):
    client.put(path, packed := gzip.compress(b"plain"))
    assert read(cache_of(client, tmp_path, compression="gzip"), path) == b"plain"
    assert read(cache_of(client, tmp_path), path) == packed


def test_a_cache_of_blocks_reads_what_is_there(client, path):
    for content in b"present", b"newer":
        client.put(path, content)
        with fsspec.open(f"blockcache::pactfs://{path}") as file:
            assert file.read() == content
