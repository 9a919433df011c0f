"""Machines that are sick for as long as a `with` block lasts, and the scenes in which a worker is."""

import contextlib
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

from record import now
from rig.faults import Fault, crashed, separated

STOPPED_S, RUNNING_S = 0.09, 0.01
# From a change in a worker's health until `status` shows it.
DIAGNOSIS_S = 90
JOB_S = 120
STEADY_TASKS = 200
STEADY_JOB = """
name = "{name}"
input = ["{root}/in"]
split = "1KiB"
output = "{root}/{name}"
max_attempts = 1000
[map]
command = "awk 'BEGIN {{ for (n = 0; n < 3e6; n++) sum += n }} {{ print $1 }}' > scratch && cat scratch"
"""


@contextlib.contextmanager
def _again_and_again(hold_up):
    healed = threading.Event()

    def repeat():
        while not healed.wait(RUNNING_S):
            hold_up()

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        healed.set()
        thread.join()


def ten_times_slower(_scene, node):
    """The node and its tasks are stopped for nine tenths of the time."""
    words = [sys.executable, Path(__file__).with_name("stopper.py"), node.pid, STOPPED_S, RUNNING_S]
    return subprocess.Popen(list(map(str, words)), stdin=subprocess.PIPE)


def slow_disk(_scene, node):
    return _again_and_again(lambda: node.disk.stall(STOPPED_S))


def hung_disk(_scene, node):
    return node.disk.frozen()


@contextlib.contextmanager
def silently_without_power(scene, node):
    """Its network is cut first, so no connection is reset."""
    with contextlib.ExitStack() as silence:
        silence.enter_context(scene.network.unplug(node.name))
        with crashed(scene, node):
            yield
            silence.close()


def cut_from_datanodes(scene, node):
    return separated(scene, [node], scene.cluster.with_role("datanode"))


def _sick_worker(ailment, diagnosis):
    """Jobs must go on ending. `status` must give the diagnosis, and must withdraw it once the worker has recovered.

    A diagnosis of None means that the worker must drop out of `status`, and come back.
    """

    def scene_of(scene, _role):
        worker, workers = scene.claim("worker"), len(scene.cluster.with_role("worker"))
        is_named = lambda it: it["sick"].get(worker.name) == diagnosis if diagnosis else it["live"] < workers
        is_trusted = lambda it: worker.name not in it["sick"] and it["live"] == workers
        with _steady_jobs(scene):
            with ailment(scene, worker):
                _await_status(scene, is_named, f"{worker.name} was not found to be {diagnosis or 'absent'}")
                scene.load.await_jobs(3, JOB_S, f"while {worker.name} was {diagnosis or 'without power'}")
            _await_status(scene, is_trusted, f"{worker.name} was not trusted again")

    return scene_of


def _await_status(scene, holds, complaint):
    deadline = now() + DIAGNOSIS_S
    while not ((workers := scene.cluster.status().get("workers")) and holds(workers)):
        if now() > deadline:
            return scene.load.recorder.add("stuck", what=f"{complaint} within {DIAGNOSIS_S} s: {workers}")
        time.sleep(0.2)


def _paces(attempts: list[dict]) -> dict[str, list[int]]:
    """Nothing judges them. They show afterwards whether a worker that was not named had really been slow."""
    workers = sorted({it["worker"] for it in attempts})
    return {worker: [it["duration_ms"] for it in attempts if it["worker"] == worker] for worker in workers}


@contextlib.contextmanager
def _steady_jobs(scene):
    """The load's own tasks sleep for random times, so they say little of a worker's speed. These all do the same work."""
    load, root, over = scene.load, f"{scene.load.root}/steady", threading.Event()
    lines = [f"{n:01023}\n".encode() for n in range(STEADY_TASKS)]
    load.insist("mkdir", path=root, parents=True)
    load.insist("write", path=f"{root}/in", offset=0, data=b"".join(lines))

    def keep_running():
        program = load.observer.program
        while not over.is_set():
            name = f"steady-{time.monotonic_ns()}"
            with tempfile.NamedTemporaryFile("w", suffix=".toml") as spec:
                spec.write(STEADY_JOB.format(name=name, root=root))
                spec.flush()
                code, _, said = program.run("job", "run", spec.name, timeout=JOB_S)
            parts = load.insist("list", path=f"{root}/{name}").get("names", [])
            output = program.run("cat", *(f"{root}/{name}/{part}" for part in parts))[1]
            if code != 0 or sorted(output.splitlines(keepends=True)) != lines:
                what = f"{name} gave {code} and {len(output)} bytes beside the sick {scene.victims}: {said[-400:]}"
                return load.recorder.add("stuck", what=what)
            load.recorder.add("paces", sick=scene.victims, ms=_paces(program.report("job", "logs", name) or []))

    def run_and_record_errors():
        try:
            keep_running()
        except Exception:
            load.recorder.add("harness_error", trace=traceback.format_exc())

    thread = threading.Thread(target=run_and_record_errors)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()
        load.remove(root)


SICK_WORKERS = [
    Fault(f"sick worker: {name}", _sick_worker(ailment, diagnosis), role=None, needs=needs, weight=1, masked=True)
    for name, ailment, diagnosis, needs in [
        ("ten times slower", ten_times_slower, "slow", None),
        ("hung disk", hung_disk, "disk_hangs", "volume"),
        ("power cut that sends no reset", silently_without_power, None, "network"),
    ]
]
