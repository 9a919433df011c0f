"""The requests that `--scripts` adds: batch scripts, each watched from its submission until long after its end."""

import collections
import itertools
import re
import tempfile
from collections.abc import Callable
from pathlib import Path
from random import Random
from threading import Event
from typing import Any

from load.clients import Program
from record import now

SCRIPT = Path(__file__).with_name("batch_script.py")
FILES = ["trail", "open", "mapped", "log"]
UNENDED = ["PENDING", "RUNNING", "COMPLETING"]
FORGOTTEN = "forgotten"
WATCHERS = 4
# Longer than any pause or cut of a worker that follows its scripts' loss.
KEPT_S = 60
TEXTS = "/.pactfs/jobs/scripts/private/bodies"
CHECKPOINT_BYTES, FILLER_BYTES = 16 << 20, 256 << 10


class Scripts:
    def __init__(self, load: Any) -> None:
        self._load, self._user, self._numbers = load, load.users["cy"], itertools.count()
        self._program = load.keys.program("cy", load.program)
        self._folder = tempfile.TemporaryDirectory()
        self._local = Path(self._folder.name)
        self._local.chmod(0o755)
        self._program.run("slurm-commands", self._local)
        self._ended: collections.deque[tuple[float, str, str]] = collections.deque()

    def workloads(self) -> list[Callable]:
        return [self._short_script] * WATCHERS + [self._look_back]

    def _short_script(self, draw: Random) -> None:
        flags = ["--atomic"] * (draw.random() < 0.4) + ["--no-requeue"] * (draw.random() < 0.25)
        plan = draw.choice(["leave"] * 4 + ["fail", "cancel", "requeue", "change input"])
        self.perform(flags, plan, lines=draw.choice([1, 1, 5, 20, 60]))

    def perform(self, flags: list[str], plan: str, lines: int, begun: Event | None = None) -> None:
        """Submits one script, and returns when it shows as ended. `plan` says what is done to it once it has begun."""
        name = f"script-{next(self._numbers)}"
        root, diary, start = f"{self._load.root}/users/{name}", self._local / name, now()
        self._user.insist("mkdir", path=root, parents=True)
        self._user.insist("write", path=f"{root}/input", offset=0, data=b"old")
        diary.touch()
        diary.chmod(0o666)
        place = ["-J", name, "-D", f"/pactfs{root}", "-o", "log", "--open-mode=append", "--export=PATH=/usr/bin:/bin"]
        code, number, said = self._slurm("sbatch", "--parsable", *place, *flags, SCRIPT, diary, lines, 3 * (plan == "fail"))
        told = dict(code=code, id=number, said=said)
        self._load.recorder.add("script", start=start, path=root, flags=flags, plan=plan, lines=lines, **told)
        seen, begun = None, begun or Event()
        while code == 0 and (not seen or seen["state"] in UNENDED):
            if (status := self._status(number)) != seen:
                self._look(root, **(seen := status))
            if not begun.is_set() and status["state"] == "RUNNING" and diary.stat().st_size:
                begun.set()
                self._interfere(plan, root, number)
            self._load.rest(0.1)
        self._ended.append((now(), root, number))

    def _interfere(self, plan: str, root: str, number: str) -> None:
        if plan == "change input":
            self._user.insist("write", path=f"{root}/input", offset=0, data=b"new")
        elif words := {"cancel": ["scancel"], "requeue": ["scontrol", "requeue"]}.get(plan):
            self._slurm(*words, number)

    def _status(self, number: str) -> dict:
        """After a jump of the scheduler's clock only `sacct` may know it, which counts no restarts."""
        while True:
            code, output, said = self._slurm("scontrol", "show", "job", number)
            if code == 0:
                shown = dict(re.findall(r"(\w+)=(\S*)", output))
                why = "".join(re.findall(r"SystemComment=(.*)", output))
                return dict(state=shown["JobState"], exit=shown["ExitCode"], restarts=int(shown["Restarts"]), why=why)
            if "Invalid job id" in said:
                code, output, _ = self._slurm("sacct", "-nXP", "-j", number, "-o", "State,ExitCode,SystemComment")
                if code == 0:
                    state, exit_code, why = (output or f"{FORGOTTEN}||").split("|", 2)
                    return dict(state=state.split()[0], exit=exit_code, restarts=None, why=why)
            self._load.rest(0.5)

    def _look(self, root: str, **status: Any) -> None:
        """Counts each run's lines in each file. The files are read after `status` was told."""
        texts = {name: self._user.insist("read", path=f"{root}/{name}").get("data", b"") for name in FILES}
        files = {name: collections.Counter(text.decode(errors="replace").splitlines()) for name, text in texts.items()}
        self._load.recorder.add("script_look", path=root, files=files, **status)

    def _look_back(self, _draw: Random) -> None:
        self._load.rest(0.5)
        self.retire(now() - KEPT_S)

    def retire(self, ended_by: float) -> None:
        """Takes a last look at the scripts that had ended by then, and removes their folders."""
        while self._ended and self._ended[0][0] <= ended_by:
            _, root, number = self._ended.popleft()
            if number:
                self._look(root, **self._status(number))
            diary = (self._local / Path(root).name).read_text()
            self._load.recorder.add("script_diary", path=root, entries=[line.split() for line in diary.splitlines()])
            self._load.remove(root)

    def hasten_checkpoint(self) -> None:
        """The scheduler frees the texts of ended scripts after an hour, or once 16 MiB more have come. This sends those."""
        texts = lambda: set(self._load.administrator.call("list", path=TEXTS)["names"])
        (filler := self._local / "filler").write_text("#!/bin/sh\n" + "#" * FILLER_BYTES)
        old = texts()
        for _ in range(2 * CHECKPOINT_BYTES // FILLER_BYTES):
            _, number, _ = self._slurm("sbatch", "--parsable", "--hold", "-D", "/pactfs", "--export=NONE", filler)
            self._slurm("scancel", number)
            if not (old := old & texts()):
                break
        self._load.recorder.add("texts", kept=sorted(old))

    def _slurm(self, command: str, *words: Any) -> tuple[int | None, str, str]:
        code, output, said = Program(self._local / command, self._program.cluster_file).run(*words)
        return code, output.decode().strip(), said.decode(errors="replace")[-400:]
