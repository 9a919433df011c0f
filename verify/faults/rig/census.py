"""Counts the cores of the attempts that really run on each worker, from /proc and not from what the scheduler says."""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import time

# An attempt counts only if one of its processes is seen twice, so that one which is just being stopped does not.
PERIOD_S = 0.5


def keep_census(scratch, slots, recorder, closed):
    """Records each busy worker, with the number and the cores of each of its attempts.

    Another process counts. A thread would wait for the interpreter's lock at each call, until a round outlasted any task.
    """
    recorder.add("census_begun")
    with subprocess.Popen([sys.executable, "-I", __file__, scratch], stdout=subprocess.PIPE, text=True) as counter:
        for line in counter.stdout or ():
            if closed.is_set():
                break
            for worker, attempts in json.loads(line).items():
                recorder.add("census", worker=worker, slots=slots, attempts=attempts)
        counter.kill()


def _print_rounds(scratch: str) -> None:
    """It ends by SIGPIPE once nobody reads."""
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    working_folder = re.compile(rf"{re.escape(scratch)}/(worker\d+)/\S+$")
    before: dict[str, tuple[str, str, int, int]] = {}
    while True:
        processes = dict(_task_processes(working_folder))
        workers: dict[str, dict[str, list[int]]] = {}
        for worker, folder, number, cores in {task for pid, task in processes.items() if before.get(pid) == task}:
            workers.setdefault(worker, {})[folder] = [number, cores]
        print(json.dumps(workers), flush=True)
        before = processes
        time.sleep(PERIOD_S)


def _task_processes(working_folder):
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, KeyError):
            if match := working_folder.match(os.readlink(f"/proc/{pid}/cwd")):
                with open(f"/proc/{pid}/environ", errors="replace") as file:
                    variables = dict(it.partition("=")[::2] for it in file.read().split("\0"))
                yield pid, (match[1], match[0], int(variables["PACTFS_ATTEMPT"]), int(variables["PACTFS_CORES"]))


if __name__ == "__main__":
    _print_rounds(sys.argv[1])
