"""`stopper.py PID STOPPED_S RUNNING_S` keeps stopping a process and its descendants, until its stdin ends.

It is a process of its own because a thread beside the load's waits for Python's lock at every call, while its victims run.
"""

import contextlib
import os
import select
import signal
import sys
import time
from pathlib import Path


def pause_with_descendants(root: int) -> list[int]:
    """Parents are stopped first, so that they start no more children."""
    pids = [root]
    for pid in pids:
        with contextlib.suppress(OSError):
            os.kill(pid, signal.SIGSTOP)
            for thread in os.listdir(f"/proc/{pid}/task"):
                with contextlib.suppress(OSError):
                    pids += map(int, Path(f"/proc/{pid}/task/{thread}/children").read_text().split())
    return pids


def main(root: int, stopped_s: float, running_s: float) -> None:
    while not select.select([sys.stdin], [], [], running_s)[0]:
        paused = pause_with_descendants(root)
        time.sleep(stopped_s)
        for pid in reversed(paused):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


if __name__ == "__main__":
    main(int(sys.argv[1]), *map(float, sys.argv[2:]))
