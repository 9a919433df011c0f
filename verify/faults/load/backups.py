"""The requests that `--backups` adds: points of the whole filesystem, from each of which one busy tree is restored."""

import json
import tempfile
from collections.abc import Callable
from pathlib import Path
from random import Random
from typing import Any

from load.busy_tree import BusyTree, describe
from load.clients import HANG_S
from record import now


class Backups:
    def __init__(self, load: Any, tree: BusyTree) -> None:
        self._load, self._tree = load, tree
        self._folder = tempfile.TemporaryDirectory(dir=load.recorder.logs)
        (key := Path(self._folder.name, "key")).write_text(Random().randbytes(32).hex())
        self._target = [f"{self._folder.name}/vault", "--key", key]

    def workloads(self) -> list[Callable]:
        return [self._back_up]

    def _back_up(self, draw: Random) -> None:
        self._load.rest(draw.uniform(0, 3))
        start, oldest = now(), self._tree.acknowledged
        code, output = self._command(draw, "create", *self._target, "--workers-above", "1000TiB", "--json")
        if code != 0:
            return
        point = json.loads(output)["point"]
        upkeep = [self._command(None, *words, *self._target)[0] for words in [("prune", "--keep", "2"), ("verify",)]]
        copy = f"{self._tree.path}-{point}"
        # One that was killed may have finished.
        while not (listed := self._load.insist("list", path=copy))["ok"]:
            self._command(draw, "restore", *self._target, "--point", point, self._tree.path, copy)
            self._load.rest(0.5)
        tree = describe(listed["names"], lambda name: self._load.insist("read", path=f"{copy}/{name}", offset=0)["data"])
        self._load.recorder.add("restored", start=start, point=point, oldest=oldest, upkeep=upkeep, **tree)
        self._load.remove(copy)

    def _command(self, draw: Random | None, *words: Any) -> tuple[int | None, bytes]:
        """With `draw`, one in four is killed."""
        longest_s = 3 if words[0] == "create" else 0.3
        patience_s = draw.uniform(0, longest_s) if draw and draw.random() < 0.25 else HANG_S
        code, output, said = self._load.program.run("backup", *words, timeout=patience_s)
        end = {0: "succeeded", 1: "failed", 3: "failed", None: "killed" if patience_s < HANG_S else "hung"}.get(code, "died")
        self._load.recorder.add("backup", command=words[0], end=end, said=said[-400:].decode(errors="replace"))
        return code, output
