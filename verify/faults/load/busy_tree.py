"""A tree that changes many times a second, and whose every version can be told from its files alone."""

import itertools
import zlib
from collections.abc import Callable
from random import Random
from typing import Any

from content import BUSY_FILES, busy_piece


def describe(names: list[str], read: Callable[[str], bytes]) -> dict:
    """What the record keeps of a copy of the tree."""
    return dict(names=names, sums={name: zlib.crc32(read(name)) for name in names if name in BUSY_FILES})


class BusyTree:
    def __init__(self, load: Any) -> None:
        self._load, self._numbers = load, itertools.count()
        self.path, self.acknowledged = f"{load.root}/busy", 0
        load.insist("mkdir", path=f"{self.path}/at-0", parents=True)

    def change(self, draw: Random) -> None:
        """One transaction writes the next version's piece, and renames the folder that says which version this is."""
        self._load.rest(draw.uniform(0, 0.2))
        batch, txn = self._load.observer.batch(), f"busy-{next(self._numbers)}"
        if batch.call("begin", txn=txn)["ok"] and (listed := batch.call("list", txn=txn, path=self.path))["ok"]:
            version = int(min(listed["names"]).removeprefix("at-")) + 1
            name, offset, data = busy_piece(version)
            steps: list[dict] = [
                dict(op="write", path=f"{self.path}/{name}", offset=offset, data=data),
                dict(op="rename", from_=f"{self.path}/at-{version - 1}", to=f"{self.path}/at-{version}"),
                dict(op="commit"),
            ]
            if all(batch.call(txn=txn, **step)["ok"] for step in steps):
                self.acknowledged = version
                return
        batch.call("abort", txn=txn)
