"""The collector may start at any allocation, and then runs whatever finalizers the program has."""

import subprocess
import sys
import uuid

import pytest
from conftest import PATIENCE_S

# A thread that starts or ends takes the lock on the interpreter's list of threads.
EAGER_COLLECTOR = """
import _thread, gc, sys, threading, pactfs
fs, path = pactfs.connect(), sys.argv[1]
kept = []

def finalize(phase, _):
    # So that the next tuple is a new one, and starts a collection too.
    kept.extend((phase, n, n) for n in range(50))
    if phase == "stop":
        _thread.start_new_thread(int, ())

def eagerly(work):
    gc.callbacks.append(finalize)
    gc.set_threshold(1)
    work()
    gc.callbacks.clear()
    assert gc.isenabled()
"""
COMMIT = """
txn = fs.transaction()
file = txn.open(path, "wb")
file.write(b"whole")
eagerly(txn.commit)
"""
CLOSE_ELSEWHERE = """
file = fs.open(path, "wb")
file.write(b"whole")
closer = threading.Thread(target=eagerly, args=[file.close])
closer.start()
closer.join()
"""


@pytest.mark.parametrize("program", [COMMIT, CLOSE_ELSEWHERE], ids=["commit", "close"])
def test_a_finalizer_may_start_a_thread_at_any_moment(cluster, program):
    path = f"/{uuid.uuid4().hex}"
    subprocess.run([sys.executable, "-c", EAGER_COLLECTOR + program, path], check=True, timeout=PATIENCE_S)
    assert cluster.run("cat", path) == "whole"
