"""The scene in which every worker is restarted under running tasks, and the fault that `--restarts` adds."""

import os
import signal
import tempfile
import time
from pathlib import Path
from typing import Any

from record import now
from rig.faults import Fault

TASKS, JOB_S = 4, 120
AWAY_S_MAX = 12
JOB = """
name = "{name}"
input = ["{root}/in"]
format = "each-line"
output = "{root}/out"
duplicates = false
[map]
command = '''set -e; me=$PACTFS_TASK-$PACTFS_ATTEMPT; file=$PACTFS_OUT/put-$PACTFS_TASK
echo $me; echo $me | pactfs put - $file; touch {local}/begun/$me
while [ -e {local}/hold ]; do sleep 0.2; done
echo $me; both=$(pactfs cat $file; echo $me); echo "$both" | pactfs put - $file'''
"""


def _restart_workers(scene: Any, _role: None) -> None:
    load, name = scene.load, f"restarts-{time.monotonic_ns()}"
    root, program = f"{load.root}/{name}", load.observer.program
    load.insist("mkdir", path=root, parents=True)
    load.insist("write", path=f"{root}/in", offset=0, data=b"x\n" * TASKS)
    with tempfile.TemporaryDirectory() as folder:
        local = Path(folder)
        (local / "begun").mkdir()
        (local / "begun").chmod(0o777)
        local.chmod(0o755)
        (local / "hold").touch()
        (local / "job.toml").write_text(JOB.format(name=name, root=root, local=local))
        program.run("job", "submit", local / "job.toml")
        deadline = now() + JOB_S
        while len({it.split("-")[0] for it in os.listdir(local / "begun")}) < TASKS:
            if now() > deadline:
                load.recorder.add("stuck", what=f"the tasks of {name} had not begun after {JOB_S} s")
                return
            time.sleep(0.2)
        begun = sorted(os.listdir(local / "begun"))
        for number in signal.SIGKILL, signal.SIGTERM:
            workers = scene.cluster.with_role("worker")
            for worker in workers:
                worker.stop(number)
            for worker in scene.draw.sample(workers, len(workers)):
                worker.start()
                scene.hold(0, AWAY_S_MAX / len(workers))
        (local / "hold").unlink()
        code, _, said = program.run("job", "wait", name, timeout=JOB_S)
    paths = [[f"{root}/out/part-{task:05}", f"{root}/out/put-{task}"] for task in range(TASKS)]
    wrote = [program.run("cat", *pair)[1].decode().split() for pair in paths]
    load.recorder.add("restarts", begun=begun, wrote=wrote, code=code, said=said[-400:].decode(errors="replace"))
    load.remove(root)


def _restart_main_process(scene: Any, role: str) -> None:
    """Each start leaves an old executor behind, which must finish its attempts through whatever faults follow."""
    worker = scene.claim(role)
    for _ in range(scene.draw.randint(1, 3)):
        worker.stop(scene.draw.choice([signal.SIGKILL, signal.SIGTERM]))
        scene.hold(0, scene.draw.choice([0, 1, 4]))
        worker.start()
        scene.hold(0, 1)


RESTART_FAULTS = [Fault("restart the main process", _restart_main_process, role="worker", needs=None, weight=40, masked=True)]
RESTARTS = [Fault("restart the workers", _restart_workers, role=None, needs=None, weight=1, masked=True)]
