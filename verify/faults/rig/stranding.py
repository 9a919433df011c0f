"""The interludes that `--scripts` adds. A worker is given up while its scripts go on, or go on later."""

import threading
import time
from typing import Any

from rig.faults import Fault, paused, separated

# Past a worker's grace, and the time that it then has to claim its runs.
STRANDED_S = 42
BEGIN_S = 30
# Their flags and lines. The first two are still writing when they are given up. The others commit with nobody to tell.
SCRIPTS = [(["--no-requeue"], 400), ([], 400), (["--atomic"], 100), (["--atomic", "--no-requeue"], 30)]


def _worker_with_scripts(scene: Any) -> Any:
    worker = scene.claim("worker", unless=scene.cluster.workers_without_mounts())
    for flags, lines in SCRIPTS:
        begun = threading.Event()
        scene.load.once(scene.load.scripts.perform, [*flags, "-w", worker.name], "leave", lines, begun)
        begun.wait(BEGIN_S)
    return worker


def _cut_from_schedulers(scene: Any, _role: None) -> None:
    """It still reaches the filesystem, so only the fence stops its scripts' writes."""
    with separated(scene, [_worker_with_scripts(scene)], scene.cluster.with_role("scheduler")):
        time.sleep(STRANDED_S)


def _pause(scene: Any, _role: None) -> None:
    """Its scripts are not paused, so each has a write waiting when it wakes."""
    with paused(_worker_with_scripts(scene)):
        time.sleep(STRANDED_S)


STRANDINGS = [
    Fault("cut scripts from the schedulers", _cut_from_schedulers, role=None, needs="network", weight=1, masked=True),
    Fault("pause scripts past their grace", _pause, role=None, needs=None, weight=1, masked=True),
]
