"""Folders that rest for long enough to be leased, and are watched through mounts and by single queries while they change.

    N/{a,b}/at-V    V is the version of the folder's names
    N/{a,b}/file    an edition, whose number is the version of its bytes

A transaction changes both sides alike, so no reader may find one new and then the other old.
"""

import itertools
import json
import subprocess
import sys
from random import Random
from typing import Any

import content
from load.clients import HANG_S
from load.mounts import HARNESS
from load.watcher import SIDES, Sightings, version_of
from record import now

# The first tree is too busy to be leased. It keeps members behind the coordinator.
RESTS_S: list[list[float]] = [[0.05, 0.1], [0.2, 1.2, 2], [1.2, 2, 4], [0.2, 3, 10]]


class QuietTrees:
    def __init__(self, load: Any) -> None:
        self._load, self._labels = load, itertools.count()
        self._paths = [f"{load.root}/quiet/{n}" for n in range(len(RESTS_S))]
        for side in (f"{path}/{side}" for path in self._paths for side in SIDES):
            load.insist("mkdir", path=f"{side}/at-0", parents=True)
            load.insist("write", path=f"{side}/file", offset=0, data=content.edition(0, 0))

    def workloads(self) -> list[tuple]:
        changers: list[tuple] = [(self._change, path, rests_s) for path, rests_s in zip(self._paths, RESTS_S)]
        return changers + [(self._watch, mount) for mount in self._load.mounts] + [(self._query_at_leisure,)]

    def _change(self, draw: Random, path: str, rests_s: list[float]) -> None:
        self._load.rest(draw.choice(rests_s))
        batch, txn = draw.choice([self._load.observer, *self._load.clients]).batch(), f"quiet-{next(self._labels)}"
        looks: list[dict] = [dict(op="begin"), dict(op="list", path=f"{path}/a"), dict(op="stat", path=f"{path}/a/file")]
        replies = list(itertools.takewhile(lambda reply: reply["ok"], (batch.call(txn=txn, **look) for look in looks)))
        if len(replies) == len(looks):
            old = dict(names=version_of("list", replies[1]["names"]), bytes=version_of("stat", replies[2]["size"]))
            way, kinds = draw.choice([(_rename, ["names"]), (_rewrite, ["bytes"]), (_replace, ["bytes"]), (_swap, list(old))])
            new = old | {kind: old[kind] + 1 for kind in kinds}
            if all(batch.call(txn=txn, **step)["ok"] for side in SIDES for step in way(f"{path}/{side}", new)):
                start, reply = now(), batch.call("commit", txn=txn)
                self._load.recorder.add("quiet_commit", path=path, start=start, way=way.__name__[1:], new=new, ok=reply["ok"])
                return self._query(draw, path)
        batch.call("abort", txn=txn)

    def _query_at_leisure(self, draw: Random) -> None:
        self._load.rest(draw.uniform(0, 0.2))
        self._query(draw, draw.choice(self._paths))

    def _query(self, draw: Random, path: str) -> None:
        """A read with no label, which any member may answer."""
        client, sightings, side = draw.choice(self._load.clients), Sightings(), draw.choice(SIDES)
        start, op = now(), draw.choice(["list", "stat", "read"])
        reply = client.call(op, path=f"{path}/{side}" + "/file" * (op != "list"))
        if reply["ok"]:
            sightings.note(path, op, start, reply[dict(list="names", stat="size", read="data")[op]])
        failure = None if reply["ok"] else dict(error=reply["error"], message=reply.get("message"))
        self._load.recorder.add("query", client=client.name, seen=sightings.runs, failure=failure)

    def _watch(self, draw: Random, mount: Any) -> None:
        folder = mount.folder()
        command = [sys.executable, "-m", "load.watcher", str(draw.randrange(10**9)), folder, *self._paths]
        try:
            done = subprocess.run(command, cwd=HARNESS, capture_output=True, text=True, timeout=HANG_S)
        except subprocess.TimeoutExpired:
            return self._load.recorder.add("stuck", what=f"a look through {mount.name} had not returned after {HANG_S} s")
        if done.stderr:
            raise RuntimeError(done.stderr)
        self._load.recorder.add("watch", client=mount.name, mounts=[folder], **json.loads(done.stdout))


def _rename(side: str, new: dict) -> list[dict]:
    return [dict(op="rename", from_=f"{side}/at-{new['names'] - 1}", to=f"{side}/at-{new['names']}")]


def _rewrite(side: str, new: dict) -> list[dict]:
    return [dict(op="write", path=f"{side}/file", offset=0, data=content.edition(0, new["bytes"]))]


def _replace(side: str, new: dict) -> list[dict]:
    return [dict(op="remove", path=f"{side}/file"), *_rewrite(side, new)]


def _swap(side: str, new: dict) -> list[dict]:
    make = dict(op="mkdir", path=f"{side}/at-{new['names']}", parents=True)
    return [dict(op="remove", path=side, recursive=True), make, *_rewrite(side, new)]
