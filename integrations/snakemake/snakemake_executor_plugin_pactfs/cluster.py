"""The cluster as the submitting machine reaches it: through the `pactfs` program, and through a mount."""

import contextlib
import json
import os
import re
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from snakemake_interface_common.exceptions import WorkflowError

# How long a command rides out an outage. Giving up loses a job that may have run for hours.
PATIENCE = "10min"


@dataclass(frozen=True)
class Mount:
    point: Path

    @classmethod
    def holding(cls, folder: Path) -> "Mount":
        for line in Path("/proc/self/mountinfo").read_text().splitlines():
            mount, _, filesystem = line.partition(" - ")
            _, _, device, top, point, *_ = mount.split()
            point = re.sub(r"\\([0-7]{3})", lambda escape: chr(int(escape[1], 8)), point)
            is_whole_pactfs = filesystem.split()[1] == "pactfs" and top == "/"
            if (
                is_whole_pactfs
                and folder.is_relative_to(point)
                and folder.stat().st_dev == os.makedev(*map(int, device.split(":")))
            ):
                return cls(Path(point))
        raise WorkflowError(f"The working folder {folder} is not in pactfs. Run `pactfs mount`, and work in a folder below it.")

    def path_of(self, local: str | Path) -> str | None:
        """The path in pactfs, if it has one. The last name may be missing, or a link."""
        real = Path(local).absolute().parent.resolve() / Path(local).name
        return f"/{real.relative_to(self.point)}" if real.is_relative_to(self.point) else None


class Cluster:
    def __init__(self, client_file: str | None):
        program = shutil.which("pactfs")
        if not program:
            raise WorkflowError("The program `pactfs` is not on PATH.")
        self.command = [program, "--timeout", PATIENCE, *(["--cluster", client_file] if client_file else [])]

    def start(self, *arguments: str, **options: Any) -> "subprocess.Popen[str]":
        return subprocess.Popen([*self.command, "--json", *arguments], stdin=subprocess.DEVNULL, text=True, **options)

    def ask(self, *arguments: str) -> Any:
        """It outlasts Ctrl-C, so that a submission cannot reach the scheduler after the cancel that is meant for it."""
        process = self.start(*arguments, stdout=subprocess.PIPE, stderr=subprocess.PIPE, process_group=0)
        try:
            report, complaint = process.communicate()
        except KeyboardInterrupt:
            process.wait()
            raise
        if process.returncode != 0:
            raise WorkflowError(complaint.strip())
        return json.loads(report)

    def submit(self, name: str, spec: Path) -> None:
        """An earlier run of Snakemake may have left a job of this name running. Once cancelled, it cannot commit."""
        try:
            self.ask("job", "submit", "--again", str(spec))
        except WorkflowError:
            self.cancel(name)
            self.ask("job", "submit", "--again", str(spec))

    def start_waiting(self, name: str) -> "subprocess.Popen[str]":
        """The process exits 0 once the job is published. A pipe for each would use up our descriptors."""
        return self.start("job", "wait", name, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def cancel(self, name: str) -> None:
        """It is no error if there is no such job, or it has ended."""
        self.start("job", "cancel", name, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, process_group=0).wait()

    def stop(self, name: str) -> Any:
        """Cancels the job, and gives its status. Unless its state is `unknown`, it can no longer commit."""
        self.cancel(name)
        try:
            status = self.ask("job", "status", name)
        except WorkflowError as error:
            with contextlib.suppress(WorkflowError):
                if all(job["name"] != name for job in self.ask("job", "list")):
                    return {"state": "missing", "error": str(error)}
            return {"state": "unknown", "error": str(error)}
        return {"state": "unknown", "error": "It could not be cancelled."} if status["state"] in ("queued", "running") else status

    def last_attempt(self, name: str) -> Any:
        """Nothing, if it has none or the cluster cannot say."""
        try:
            attempts = self.ask("job", "logs", name)
        except WorkflowError:
            return None
        return attempts[-1] if attempts else None

    def kept_files(self, name: str, attempt: int, glob: str) -> bytes:
        """The attempt's kept files that match, end to end. It is empty if there are none."""
        logs = ["job", "logs", name, "--task", "0", "--attempt", str(attempt), "--file", glob]
        return subprocess.run([*self.command, *logs], stdin=subprocess.DEVNULL, capture_output=True).stdout
