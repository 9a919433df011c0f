"""The package changes nobody else's code, and does not look through the heap."""

import subprocess
import sys

from conftest import PATIENCE_S

PROGRAM = """
import concurrent.futures.process, concurrent.futures.thread, contextlib, gzip, multiprocessing.pool, sys, threading
import fsspec, fsspec.implementations.cached, fsspec.implementations.zip

def code():
    roots = ("fsspec", "threading", "concurrent", "multiprocessing", "contextlib", "io", "gzip")
    modules = [module for name, module in sys.modules.items() if name.split(".")[0] in roots]
    owners = modules + [it for module in modules for it in vars(module).values() if isinstance(it, type)]
    found = {(owner, name): it for owner in owners for name, it in vars(owner).items() if callable(it)}
    return found | fsspec.compression.compr

def audit(event, _):
    if event.startswith(("gc.", "ctypes.", "sys._current_")):
        seen.append(event)

before, seen = code(), []
import pactfs
spec, path = fsspec.filesystem("pactfs"), sys.argv[1] + "/f"
sys.addaudithook(audit)
with contextlib.ExitStack() as stack:
    stack.enter_context(spec.transaction)
    assert type(stack) is contextlib.ExitStack
    spec.open(path, "wb").close()
    with fsspec.open("pactfs://" + path, "a", compression="gzip") as file:
        file.write("line")
with pactfs.connect().transaction() as txn:
    txn.filesystem().get_mapper(sys.argv[1])["key"] = b""
after = code()
assert seen == [], seen
assert [key for key in before if after[key] is not before[key]] == []
"""


def test_nothing_is_patched_and_nothing_scanned(home):
    subprocess.run([sys.executable, "-c", PROGRAM, home], check=True, timeout=PATIENCE_S)
