"""The requests that `--streams` adds: blocks of many parts, which fill slowly while datanodes fail."""

import itertools
import sys
from collections.abc import Callable
from pathlib import Path
from random import Random
from typing import Any

from load.clients import Program
from record import now

FEEDER = Path(__file__).with_name("feeder.py")
LONGEST_REST_S, STREAM_S = 12, 400
# The writers are on a host that no fault touches, so they have no reason of their own to fail.
WRITERS = {
    "put": "pactfs put - $file",
    "two copies": "pactfs put --copies 2 - $file",
    "append": "pactfs write --append $file",
    "run": 'pactfs run -- "$program" put - $file',
}
MOUNTED_WRITER = {"mounted": """pactfs run --mount -- sh -c 'cat > $PACTFS_MOUNT$0' $file"""}
PRELUDE = """
set -o pipefail; program=$0 python=$1 feeder=$2 seed=$3 file=$4
pactfs() { "$program" "$@"; }
feed() { "$python" "$feeder" $seed $1 2> /dev/null; }
"""
SPEC = """
name = "{name}"
input = ["{root}/list"]
format = "each-line"
output = "{root}/out"
max_attempts = 1000
[map]
command = '''python3 - {seed} {rest_s} <<"END"
{feeder}
END'''
"""
# Its map starts after its pin has been narrowed to its input, and other removed blocks have been freed.
LATE_READER_SPEC = """
name = "{name}"
input = ["{root}/file"]
format = "bytes"
output = "{root}/out"
max_attempts = 1000
setup.command = "sleep 16"
map.command = "{command}"
"""


class Streams:
    def __init__(self, load: Any) -> None:
        self._load, self._numbers = load, itertools.count()
        self._user, self._program = load.users["bob"], load.keys.program("bob", load.program)
        self._writers = WRITERS | (MOUNTED_WRITER if load.mounts else {})

    def workloads(self) -> list[Callable]:
        return [self._workload(ways) for ways in [["task"], ["late reader"], *[list(self._writers)] * 4]]

    def _workload(self, ways: list[str]) -> Callable:
        """Each stream is read when it has ended, and again when the next one has."""
        earlier: list[tuple[str, str]] = []

        def stream(draw: Random) -> None:
            root = f"{self._load.root}/users/stream-{next(self._numbers)}"
            self._user.insist("mkdir", path=root, parents=True)
            way, seed, start = draw.choice(ways), draw.randrange(10**9), now()
            by_job = {"task": self._by_task, "late reader": self._by_late_reader}.get(way)
            file, ended = by_job(root, seed) if by_job else self._by_command(root, seed, way)
            sent = self._shell("feed 0 | cksum", seed, file)["output"]
            self._load.recorder.add("stream", start=start, path=file, way=way, seed=seed, sent=sent, **ended)
            self._read(file)
            for old_root, old_file in earlier:
                self._read(old_file)
                self._load.remove(old_root)
            earlier[:] = [(root, file)]

        return stream

    def _by_command(self, root: str, seed: int, way: str) -> tuple[str, dict]:
        file = f"{root}/file"
        ended = self._shell(f"feed {LONGEST_REST_S} | {self._writers[way]}", seed, file)
        return file, dict(code=ended["code"], said=ended["said"])

    def _by_task(self, root: str, seed: int) -> tuple[str, dict]:
        """Its rests are short, or it would seldom end between two faults of its worker."""
        name = root.replace("/", "-").strip("-")
        self._user.insist("write", path=f"{root}/list", offset=0, data=b"task\n")
        self._user.submit(name, SPEC.format(name=name, root=root, seed=seed, rest_s=4, feeder=FEEDER.read_text()))
        return self._await_output(root, name)

    def _by_late_reader(self, root: str, seed: int) -> tuple[str, dict]:
        """A job copies a stream that is removed as soon as the job has been submitted."""
        name, (file, ended) = root.replace("/", "-").strip("-"), self._by_command(root, seed, "put")
        if ended["code"] != 0:
            return file, ended
        self._user.submit(name, LATE_READER_SPEC.format(name=name, root=root, command=["cat", "cat | cat"][seed % 2]))
        self._load.remove(file)
        return self._await_output(root, name)

    def _await_output(self, root: str, name: str) -> tuple[str, dict]:
        status = self._user.wait(name)
        return f"{root}/out/part-00000", dict(code=int(status["state"] != "published"), said=status["error"] or "")

    def _read(self, file: str) -> None:
        while (found := self._shell("pactfs cat $file | cksum", 0, file))["code"] != 0:
            if self._user.call("stat", path=file).get("error") == "not_found":
                return self._load.recorder.add("stream_read", path=file, got=None)
            self._load.rest(0.5)
        self._load.recorder.add("stream_read", path=file, got=found["output"])

    def _shell(self, script: str, seed: int, file: str) -> dict:
        words = ["-c", PRELUDE + script, self._program.path, sys.executable, FEEDER, seed, file]
        code, output, said = Program("bash", self._program.cluster_file).run(*words, timeout=STREAM_S)
        return dict(code=code, output=output.decode().strip(), said=said.decode(errors="replace")[-600:])
