"""A program that keeps looking at the trees of `load/quiet.py` through one mount, and prints the versions that it saw.

Usage: python3 -m load.watcher SEED MOUNT TREE...
"""

import errno
import itertools
import json
import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import content
from load.syscalls import enter, opened, read_on
from record import now

SIDES = ["a", "b"]
WATCH_S, GAP_S = 15, 0.03


class Sightings:
    """Looks that follow each other and find the same make one *run*, of which the first end and the last start are kept."""

    def __init__(self) -> None:
        self.runs: list[dict] = []
        self._latest: dict[tuple[str, str], dict] = {}

    def note(self, path: str, op: str, start: float, answer: Any) -> None:
        end, kind, version = now(), "names" if op == "list" else "bytes", version_of(op, answer)
        run = self._latest.get((path, kind))
        if not run or version is None or run["version"] != version:
            run = self._latest[path, kind] = dict(path=path, kind=kind, version=version, first_end=end, looks=0)
            self.runs.append(run)
        run.update(last_start=start, op=op, looks=run["looks"] + 1)
        if version is None:
            run["garbage"] = repr(answer)[:200]


def version_of(op: str, answer: Any) -> int | None:
    if op == "list":
        is_whole = len(answer) == 2 and answer[0].startswith("at-") and answer[1] == "file"
        return int(answer[0].removeprefix("at-")) if is_whole else None
    number = (answer if op == "stat" else len(answer)) - len(content.edition(0, 0))
    return number if number >= 0 and (op == "stat" or answer == content.edition(0, number)) else None


def _look(root: int, side: str, op: str) -> Any:
    if op == "stat":
        return os.stat(f"{side}/file", dir_fd=root).st_size
    with opened(side + "/file" * (op == "read"), os.O_RDONLY, root) as file:
        return read_on(file) if op == "read" else sorted(os.listdir(file))


def _watch(seed: str, mount: str, path: str, op: str) -> tuple[list[dict], list[dict]]:
    """Any error but that of a folder which has gone ends it."""
    draw, sightings, errors, root, deadline = random.Random(seed + path + op), Sightings(), [], None, now() + WATCH_S
    while now() < deadline and all(error["errno"] == errno.ESTALE for error in errors):
        time.sleep(draw.uniform(0, 2 * GAP_S))
        start = now()
        try:
            root = root or enter(mount)
            sightings.note(path, op, start, _look(root, f".{path}/{draw.choice(SIDES)}", op))
        except OSError as error:
            errors.append(dict(message=str(error), errno=error.errno, path=path, op=op, start=start, at=now()))
    return sightings.runs, errors


def watch(seed: str, mount: str, paths: list[str]) -> dict:
    """Each kind of look at each tree has a thread. One that waits for the cluster must not keep the others from the cache."""
    looks = list(itertools.product(paths, ["list", "stat", "read"]))
    with ThreadPoolExecutor(len(looks)) as pool:
        seen, errors = zip(*pool.map(lambda look: _watch(seed, mount, *look), looks))
    return dict(seen=sum(seen, []), errors=sum(errors, []))


if __name__ == "__main__":
    print(json.dumps(watch(sys.argv[1], sys.argv[2], sys.argv[3:])))
