"""Files that get up to thousands of scattered writes in each commit, and are read while their patches are folded.

As a program, under `pactfs run`, this writes the next version of one and prints its number.
Usage: python3 -m load.scattering PATH SEED
"""

import base64
import itertools
import json
import os
import subprocess
import sys
import zlib
from random import Random
from typing import Any

import content
from content import HEADER_BYTES, SCATTERED_BYTES
from load.mounts import HARNESS
from record import now

COMMITS_PER_FILE = 25
# A file is folded only once it has rested, or has many patches.
RESTS_S = [0, 0, 0.5, 2, 12]


def module(name: str, *words: object) -> list:
    """A command that runs one of these modules, from whatever folder."""
    return ["env", f"PYTHONPATH={HARNESS}", sys.executable, "-m", name, *words]


class Scattering:
    def __init__(self, load: Any) -> None:
        self._load, self._numbers = load, itertools.count()

    def workloads(self) -> list[tuple]:
        return [(self._scatter, dict(commits=COMMITS_PER_FILE)) for _ in range(2)]

    def _scatter(self, draw: Random, file: dict) -> None:
        """The writer reads too, so that each read knows which versions it may find."""
        load = self._load
        if file["commits"] == COMMITS_PER_FILE:
            if "path" in file:
                load.remove(file["path"])
            seed = draw.randrange(10**9)
            file.update(path=f"{load.root}/scattered-{next(self._numbers)}", seed=seed, commits=0, least=0, most=0)
            load.insist("write", path=file["path"], offset=0, data=content.scattered_edits(seed, 0)[0][1])
        path, clone = file["path"], f"{file['path']}.clone"
        cloned = load.observer.call("clone", from_=path, to=clone)["ok"] and dict(file, path=clone)
        code, output, _ = draw.choice(load.clients).program.run("run", "--", *module(__name__, path, file["seed"]))
        file.update(commits=file["commits"] + 1, most=file["most"] + (code != 1))
        if code == 0:
            file.update(least=int(output), most=int(output))
        deadline = now() + draw.choice(RESTS_S)
        while True:
            self._read(draw, file)
            if now() > deadline:
                break
            load.rest(draw.uniform(0, 1))
        if cloned:
            self._read(draw, cloned)
        load.remove(clone)

    def _read(self, draw: Random, file: dict) -> None:
        """Half of the reads are short ones in one transaction, which maps and members locate."""
        batch, txn = draw.choice(self._load.clients).batch(), f"scattered-{next(self._numbers)}"
        short = [(draw.randrange(SCATTERED_BYTES), draw.randint(1, 8000)) for _ in range(12)]
        ranges = draw.choice([[(0, 2 * SCATTERED_BYTES)], [(0, HEADER_BYTES), *short]])
        if batch.call("begin", txn=txn)["ok"]:
            replies = (batch.call("read", txn=txn, path=file["path"], offset=at, length=length) for at, length in ranges)
            got, failure = [], None
            for reply in replies:
                if not reply["ok"]:
                    failure = dict(error=reply["error"], message=reply.get("message"))
                    break
                got.append(reply["data"])
            header = got[0][:HEADER_BYTES].strip() if got else b""
            sums = [[at, length, zlib.crc32(data)] for (at, length), data in zip(ranges, got)]
            version = int(header) if header.isdigit() else None
            self._load.recorder.add("scattered_read", **file, version=version, sums=sums, failure=failure)
        batch.call("abort", txn=txn)


def _requests(path: str, seed: int, version: int) -> list[dict]:
    requests: list[dict] = []
    for offset, data in content.scattered_edits(seed, version):
        if data is None:
            requests += [dict(op="truncate", size=size) for size in (offset, SCATTERED_BYTES)]
        else:
            requests.append(dict(op="write", offset=offset, data=base64.b64encode(data).decode()))
    return [dict(request, id=number, path=path) for number, request in enumerate(requests)]


def write_next_version(path: str, seed: int) -> int:
    program = os.environ["PACTFS"]
    version = int(subprocess.check_output([program, "cat", "--length", str(HEADER_BYTES), path])) + 1
    requests = _requests(path, seed, version)
    replies = subprocess.check_output([program, "batch"], input="".join(json.dumps(it) + "\n" for it in requests), text=True)
    if sum(json.loads(reply)["ok"] for reply in replies.splitlines()) != len(requests):
        sys.exit("a write failed")
    return version


if __name__ == "__main__":
    print(write_next_version(sys.argv[1], int(sys.argv[2])))
