"""The requests that `--snapshots` adds: a schedule of snapshots, and `snapshot diff` over all that the load changes."""

import itertools
import json
import os
import tempfile
from collections.abc import Callable
from pathlib import Path
from random import Random
from typing import Any

from load.busy_tree import BusyTree, describe

SCHEDULE, KEEP = "often", 5
SHOWN = 10


class Snapshots:
    def __init__(self, load: Any, tree: BusyTree) -> None:
        self._load, self._tree, self._numbers = load, tree, itertools.count()
        self._known: set[str] = set()
        self._oldest = 0
        self._insist("snapshot", "schedule", "set", SCHEDULE, "--every", "2s", "--keep", KEEP)

    def workloads(self) -> list[Callable]:
        return [self._look_at_schedule, self._compare]

    def _look_at_schedule(self, draw: Random) -> None:
        """One that the last listing lacked must have all that was acknowledged before that listing."""
        self._load.rest(draw.uniform(0, 1))
        oldest, self._oldest = self._oldest, self._tree.acknowledged
        listed = json.loads(self._insist("snapshot", "list", "--json"))
        positions = {it["name"]: it["position"] for it in listed if it["schedule"] == SCHEDULE}
        self._load.recorder.add("scheduled", positions=positions, keep=KEEP)
        new, self._known = positions.keys() - self._known, set(positions)
        for name in sorted(new)[-1:]:
            self._read(name, oldest)

    def _read(self, name: str, oldest: int) -> None:
        with tempfile.TemporaryDirectory() as folder:
            copy = Path(folder, "tree")
            code, _, said = self._load.program.run("get", "-r", "--at", name, self._tree.path, copy)
            if code == 0:
                tree = describe(os.listdir(copy), lambda file: (copy / file).read_bytes())
                self._load.recorder.add("scheduled_tree", name=name, oldest=oldest, **tree)
            else:
                self._load.recorder.add("scheduled_unread", name=name, said=said.decode()[-400:])

    def _compare(self, draw: Random) -> None:
        names = [f"compared-{next(self._numbers)}" for _ in range(2)]
        for name in names:
            self._insist("snapshot", "create", name, unless=b"exists")
            self._load.rest(draw.choice([0.1, 1, 5]))
        old, new = (self._list(name) for name in names)
        differences = map(json.loads, self._insist("snapshot", "diff", *names, self._load.root, "--json").splitlines())
        told = {it["path"].removeprefix(f"{self._load.root}/"): it["change"] for it in differences}
        told.pop(self._load.root, None)
        due = {path: "removed" for path in old.keys() - new.keys()} | {path: "added" for path in new.keys() - old.keys()}
        due |= {path: "changed" for path in old.keys() & new.keys() if old[path] != new[path]}
        # A listing does not show every attribute, so a name in both may be called changed though it looks the same.
        allowed = dict.fromkeys(old.keys() & new.keys(), "changed") | due
        wrong = [(path, due.get(path), told.get(path)) for path in due | told if told.get(path) != allowed.get(path)]
        counts = dict(names=len(new), due=len(due), told=len(told))
        self._load.recorder.add("diff", snapshots=names, wrong=wrong[:SHOWN], **counts)
        for name in names:
            self._insist("snapshot", "delete", name, unless=b"no snapshot")

    def _list(self, snapshot: str) -> dict[str, dict]:
        return {it["name"]: it for it in json.loads(self._insist("ls", "-R", "--at", snapshot, self._load.root, "--json"))}

    def _insist(self, *words: Any, unless: bytes | None = None) -> bytes:
        """`unless` is what it says if an earlier try had worked after all."""
        while True:
            code, output, said = self._load.program.run(*words)
            if code == 0 or unless and unless in said:
                return output
            self._load.recorder.add("snapshot_retry", words=list(map(str, words)), said=said.decode()[-400:])
            self._load.rest(0.5)
