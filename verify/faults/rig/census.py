"""Counts the cores of the attempts that really run on each worker, from /proc and not from what the scheduler says."""

import contextlib
import os
import re
import time

# An attempt counts only if one of its processes is seen twice, so that one which is just being stopped does not.
PERIOD_S = 0.5


def keep_census(scratch, slots, recorder, closed):
    """Records each busy worker, with the number and the cores of each of its attempts."""
    working_folder = re.compile(rf"{re.escape(str(scratch))}/(worker\d+)/\S+$")
    before = {}
    recorder.add("census_begun")
    while not closed.is_set():
        processes, workers = dict(_task_processes(working_folder)), {}
        for worker, folder, number, cores in {task for pid, task in processes.items() if before.get(pid) == task}:
            workers.setdefault(worker, {})[folder] = [number, cores]
        for worker, attempts in workers.items():
            recorder.add("census", worker=worker, slots=slots, attempts=attempts)
        before = processes
        time.sleep(PERIOD_S)


def _task_processes(working_folder):
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, KeyError):
            if match := working_folder.match(os.readlink(f"/proc/{pid}/cwd")):
                with open(f"/proc/{pid}/environ", errors="replace") as file:
                    variables = dict(it.partition("=")[::2] for it in file.read().split("\0"))
                yield pid, (match[1], match[0], int(variables["PACTFS_ATTEMPT"]), int(variables["PACTFS_CORES"]))
