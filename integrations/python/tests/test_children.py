"""A file that a child of `multiprocessing` drops unsaved is not lost in silence, though the child skips its exit."""

import subprocess
import sys

import pytest
from conftest import PATIENCE_S

START = """
import concurrent.futures, fsspec, gzip, multiprocessing, sys, threading, time
path, context = sys.argv[1], multiprocessing.get_context(sys.argv[2])
def opened():
    return fsspec.filesystem("pactfs").open(path, "wb")
def drop():
    with gzip.open(opened(), "wb") as file:
        file.write(b"reads")
def keep():
    global kept
    kept = opened()
    kept.write(b"reads")
def save():
    with opened() as file:
        file.write(b"reads")
def save_late():
    threading.Timer(0.3, opened().close).start()
def recover():
    drop()
    try:
        save()
    except Exception:
        save()
if __name__ == "__main__":
"""
METHODS = pytest.mark.parametrize("method", ["fork", "forkserver", "spawn"])


def run(tmp_path, home, method, *lines):
    (tmp_path / "script.py").write_text(START + "".join(f"    {line}\n" for line in lines))
    command = [sys.executable, tmp_path / "script.py", f"{home}/f", method]
    return subprocess.run(command, timeout=PATIENCE_S, check=False, capture_output=True, text=True)


@METHODS
@pytest.mark.parametrize("work, is_saved", [("drop", False), ("keep", False), ("save", True), ("save_late", True)])
def test_a_process_that_loses_a_file_fails(client, home, tmp_path, method, work, is_saved):
    start = f"child = context.Process(target={work}); child.start(); child.join(); print(child.exitcode)"
    assert run(tmp_path, home, method, start).stdout == ("0\n" if is_saved else "1\n")
    assert client.exists(f"{home}/f") == is_saved


@METHODS
@pytest.mark.parametrize("then", ["spec.touch(path + '.done')", "pass"])
@pytest.mark.parametrize(
    "pool",
    [
        "with context.Pool(1) as pool: pool.apply(drop)",
        "with concurrent.futures.ProcessPoolExecutor(1, context) as pool: pool.submit(drop).result()",
    ],
)
def test_the_parent_hears_of_a_file_that_its_pool_has_lost(client, home, tmp_path, method, pool, then):
    ended = run(tmp_path, home, method, "spec = fsspec.filesystem('pactfs')", pool, then)
    assert ended.returncode == 1 and "f was left unfinished" in ended.stderr
    assert client.listdir(home) == []


def test_but_not_of_one_that_the_child_has_heard_of(client, home, tmp_path):
    pool = "with context.Pool(1) as pool: pool.apply(recover)"
    assert run(tmp_path, home, "spawn", "import pactfs", pool).returncode == 0
    assert client.listdir(home) == ["f"]


@pytest.mark.xfail(
    sys.version_info < (3, 12), reason="unclosed-file-is-lost-unheard-at-os-exit", raises=AssertionError, strict=True
)
@pytest.mark.parametrize("ending", ["os._exit(0)", "threading.Timer(0, os._exit, [0]).start(); threading.Event().wait()"])
def test_a_programs_own_quick_exit_fails_after_a_loss(home, tmp_path, ending):
    ended = run(tmp_path, home, "fork", "import os", "drop()", ending)
    assert ended.returncode == 1 and "f was left unfinished" in ended.stderr


@pytest.mark.parametrize("work, status", [("save", 0), ("recover", 0), ("drop", 3)])
def test_it_keeps_its_status_otherwise(home, tmp_path, work, status):
    assert run(tmp_path, home, "fork", "import os", f"{work}()", f"os._exit({status})").returncode == status
