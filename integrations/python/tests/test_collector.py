"""The collector may start at any allocation, and then runs whatever finalizers the program has."""

import gc
import subprocess
import sys
import uuid

import pytest
from conftest import PATIENCE_S

from pactfs import _signs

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


# A variable of another thread holds the file, and that thread ends when a collection or a finalizer lets it.
ENDING_HOLDER = """
import gc, os, queue, resource, threading
from pactfs._signs import held_by_c
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
files, kept = [type("File", (), {})()], []

class Holder(threading.Thread):
    def __init__(self):
        super().__init__(daemon=True)
        self.orders, self.has_stopped = queue.SimpleQueue(), queue.SimpleQueue()
        self.start()
        self.has_stopped.get()

    def run(self):
        self.hold(files[0])

    def hold(self, file):
        self.wait()

    def wait(self):
        self.stop()

    def stop(self):
        self.has_stopped.put(None)
        self.orders.get()

    def end(self):
        self.orders.put(None)
        self.join()
        # Its stack is freed a moment later.
        while os.path.exists(f"/proc/self/task/{self.native_id}"):
            pass
"""
ENDS_IN_A_COLLECTION = """
def finalize(phase, _):
    global nth
    # So that the next allocation starts a collection too.
    kept.extend([phase] for _ in range(3))
    if phase == "stop" and threading.get_ident() != holder.ident:
        nth -= 1
        if nth == 0:
            holder.end()

gc.freeze()
for moment in range(1, 10_000):
    holder, nth = Holder(), moment
    gc.callbacks.append(finalize)
    gc.set_threshold(1)
    held_by_c(files)
    gc.callbacks.clear()
    kept.clear()
    if nth > 0:
        break
"""
ENDS_IN_A_FINALIZER = """
class Dropped:
    def __del__(self):
        holder.end()

def hold(self, file):
    variable = Dropped()
    self.stop()
    variable = later = None
    self.stop()

Holder.hold = hold
holder = Holder()
held_by_c(files)
holder.orders.put(None)
holder.has_stopped.get()
held_by_c(files)
"""


def test_a_thread_may_end_at_any_collection_while_its_variables_are_counted():
    subprocess.run([sys.executable, "-c", ENDING_HOLDER + ENDS_IN_A_COLLECTION], check=True, timeout=PATIENCE_S)


def test_a_thread_may_end_at_any_finalizer_while_its_variables_are_counted():
    subprocess.run([sys.executable, "-c", ENDING_HOLDER + ENDS_IN_A_FINALIZER], check=True, timeout=PATIENCE_S)


CLOSED_GENERATOR = """
import resource, sys
from pactfs._signs import _variables
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))

def records():
    record = [1]
    yield sys._getframe()

for _ in range(1000):
    # What the frame's memory held before is no address.
    litter = [bytes([0x11]) * size for size in range(8, 400, 8) for _ in range(20)]
    del litter
    _variables(next(records()))
"""


def test_a_generator_may_be_dropped_before_its_variables_are_counted():
    subprocess.run([sys.executable, "-c", CLOSED_GENERATOR], check=True, timeout=PATIENCE_S)


# The profiler stands for a switch of threads at any call.
HALF_MADE_TUPLE = """
import gc, sys, threading
from pactfs._signs import _is_garbage

def make(is_half_made, may_finish, made):
    def items():
        is_half_made.set()
        may_finish.wait()
        yield 1
    made.append(tuple(items()))

class Stream:
    def __del__(self):
        sys.setprofile(switch)
        found.append(_is_garbage(self))
        sys.setprofile(None)

def switch(*_):
    global nth
    nth -= 1
    if nth == 0:
        may_finish.set()
        maker.join()

gc.disable()
for moment in range(1, 20):
    nth, is_half_made, may_finish, made, found = moment, threading.Event(), threading.Event(), [], []
    maker = threading.Thread(target=make, args=[is_half_made, may_finish, made])
    maker.start()
    is_half_made.wait()
    stream = Stream()
    stream.cycle = stream
    del stream
    gc.collect()
    may_finish.set()
    maker.join()
    assert (made, found) == ([(1,)], [True])
"""


def test_a_look_at_a_collected_stream_spoils_no_other_threads_tuple():
    subprocess.run([sys.executable, "-c", HALF_MADE_TUPLE], check=True, timeout=PATIENCE_S)


# The stream is alive, and the collection is for another's sake.
TUPLE_BESIDE_A_LIVE_STREAM = """
import gc
from pactfs._signs import _is_garbage

class Stream:
    pass

class Other:
    def __del__(self):
        found.append(_is_garbage(stream))

def items():
    other = Other()
    other.cycle = other
    del other
    gc.collect()
    yield 1

gc.disable()
stream, found = Stream(), []
assert (tuple(items()), found) == ((1,), [False])
"""


def test_nor_does_a_look_at_a_live_stream():
    subprocess.run([sys.executable, "-c", TUPLE_BESIDE_A_LIVE_STREAM], check=True, timeout=PATIENCE_S)


def test_a_look_that_fails_leaves_the_collector_on():
    with pytest.raises(ZeroDivisionError):
        _signs._uncollected(lambda: 1 / 0)
    assert gc.isenabled()
