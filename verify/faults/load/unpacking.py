"""Mounted transactions that each make a tree in a folder of their own, where steps are deferred, and append to one log.

They read nothing that another changes but that log's size, so none may conflict over anything else.
As a program, under `pactfs run --mount`, this is one of them.
Usage: python3 -m load.unpacking FOLDER TOKEN SEED EXIT_CODE
"""

import itertools
import os
import subprocess
import sys
import time
import zlib
from random import Random
from typing import Any

import content
from load.scattering import module
from load.syscalls import enter, opened, write_all
from record import now


class Unpacking:
    def __init__(self, load: Any) -> None:
        self._load, self._tokens, self._folder = load, itertools.count(1), f"{load.root}/unpacked"
        load.insist("mkdir", path=self._folder, parents=True)
        load.insist("write", path=f"{self._folder}/log", offset=0, data=content.element(0))

    def workloads(self) -> list[tuple]:
        return [(self._unpack,)] * 2

    def _unpack(self, draw: Random) -> None:
        load, token, seed, meant_code = self._load, next(self._tokens), draw.randrange(10**9), int(draw.random() < 0.15)
        load.rest(draw.uniform(0, 1))
        start, command = now(), module(__name__, self._folder, token, seed, meant_code)
        code, _, said = draw.choice(load.clients).program.run("run", "--mount", "--", *command)
        # One whose outcome is unknown may commit between the two looks, so the tree is read on both sides of the log.
        path, reader = f"{self._folder}/{token}", load.users["bob"]
        while True:
            files, log = reader.tree(path), load.insist("read", path=f"{self._folder}/log")["data"]
            if code in (0, 1) or files == reader.tree(path):
                break
        tokens, sums = content.parse_elements(log), {name: zlib.crc32(data) for name, data in files.items()}
        told = dict(meant_code=meant_code, code=code, said=said[-400:].decode(errors="replace"))
        load.recorder.add("unpacked", start=start, path=path, seed=seed, sums=sums, lines=tokens and tokens.count(token), **told)
        load.remove(path)


def unpack(folder: str, token: int, seed: int) -> None:
    """Some files are renamed into place, over an earlier one or not, and others are removed again."""
    draw, top = Random(seed), f".{folder}/{token}"
    os.fchdir(enter(os.environ["PACTFS_MOUNT"]))
    os.umask(0o022)
    for below in ["", "/a", "/a/b"]:
        os.mkdir(top + below)

    def put(name: str, data: bytes) -> None:
        with opened(name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC) as file:
            write_all(file, data)

    for name, data in content.unpacked(seed).items():
        if draw.random() < 0.2:
            put(f"{top}/{name}", b"an earlier one")
        if draw.random() < 0.2:
            put(f"{top}/litter", data)
            os.unlink(f"{top}/litter")
        if draw.random() < 0.5:
            put(f"{top}/draft", data)
            os.rename(f"{top}/draft", f"{top}/{name}")
        else:
            put(f"{top}/{name}", data)
        time.sleep(draw.choice([0] * 30 + [0.5]))
    subprocess.run(["sh", "-c", 'printf %s "$0" >> "$1"', content.element(token), f".{folder}/log"], check=True)
    time.sleep(draw.uniform(0, 1))


if __name__ == "__main__":
    unpack(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
    sys.exit(int(sys.argv[4]))
