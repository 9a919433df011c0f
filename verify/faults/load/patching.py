"""Runs `load.patcher` as the tasks of jobs and under `pactfs run --retries`, and records what it printed."""

import json
import sys
import tempfile
import threading
import zipapp
import zlib
from pathlib import Path

from content import PATCH_TASKS
from load.clients import HANG_S
from load.jobs import ENDED
from load.mounts import HARNESS
from load.patcher import NUMBERS_PER_TASK
from record import now

FIRST_NUMBER = 10**8  # Beyond those of all other transactions.
SPEC = """
name = "{name}"
input = ["{root}/in"]
format = "files"
output = "{root}/out"
max_attempts = 1000
[map]
command = "python3 patcher {table} {first}"
files = ["patcher"]
"""


class Patching:
    def __init__(self, load):
        self._load = load
        self._folder = tempfile.TemporaryDirectory()
        self._patcher = Path(self._folder.name) / "patcher"
        zipapp.create_archive(HARNESS, self._patcher, main="load.patcher:main", filter=_is_needed)
        self._next_number, self._lock = FIRST_NUMBER, threading.Lock()

    def under_run(self, program, table):
        """Only the last attempt can have committed."""
        start, command = now(), [sys.executable, self._patcher, table, self._reserve(1)]
        code, output, said = program.run("run", "--retries", 3, "--", *command)
        if code is None:
            self._load.recorder.add("stuck", what=f"`pactfs run --retries` had not ended after {HANG_S} s")
        elif code not in (0, 1, 3) or b"Traceback" in said:
            self._load.recorder.add("death", node="pactfs run", code=code, log=said[-2000:].decode(), excuse=None)
        lines = output.splitlines()
        for line in lines[:-1]:
            self._record(line, "commands", start, "refused")
        for line in lines[-1:]:
            self._record(line, "commands", start, {0: "committed", 1: "refused"}.get(code, "unknown"))

    def as_job(self, table):
        """The output tells what each task's winning attempt did. Nothing may show of the others."""
        load, start, first = self._load, now(), self._reserve(PATCH_TASKS)
        name, root, spec = f"{load.name}-{first}", f"{load.root}/job-{first}", self._patcher.with_name("job.toml")
        load.insist("mkdir", path=f"{root}/in", parents=True)
        for n in range(PATCH_TASKS):
            load.insist("write", path=f"{root}/in/{n}", offset=0, data=b"task")
        spec.write_text(SPEC.format(name=name, root=root, table=table, first=first))
        while (state := load.job_state(name)) not in ENDED:
            if load.observer.program.run("job", "run", spec)[0] != 0:
                load.rest(0.5)
        parts = [name for name in load.insist("list", path=f"{root}/out").get("names", []) if name != "chores"]
        lines = b"".join(load.insist("read", path=f"{root}/out/{part}")["data"] for part in parts).splitlines()
        chores = json.loads(lines.pop(0)) if lines else None
        for line in lines:
            self._record(line, "task", start, "committed")
        names = load.insist("list", path=f"{root}/out/chores").get("names", [])
        kept = {name: zlib.crc32(load.insist("read", path=f"{root}/out/chores/{name}")["data"]) for name in names}
        load.recorder.add(
            "patch_job", name=name, start=start, state=state, winners=len(lines), chores=chores, kept=kept
        )
        load.insist("remove", path=root, recursive=True)

    def _reserve(self, tasks):
        with self._lock:
            first, self._next_number = self._next_number, self._next_number + tasks * NUMBERS_PER_TASK
        return first

    def _record(self, line, purpose, start, result):
        fields = dict(client="patcher", purpose=purpose, txid=None, start=start, result=result)
        self._load.recorder.add("txn", **fields, **json.loads(line))


def _is_needed(path):
    return path.as_posix() in ("content.py", "record.py") or path.parts[0] == "load" and path.suffix == ".py"
