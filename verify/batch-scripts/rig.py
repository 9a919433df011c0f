"""A local cluster as a centre has one: task accounts, a mount at the site path, and Slurm's commands. It needs root."""

import ctypes
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

CLONE_NEWNET = 0x40000000


def leave_network() -> None:
    """From here on only loopback can be reached. Some engines would ask a cloud where they run."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise SystemExit("run this as root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # With no address but 127.0.0.1, the resolver that Slurm uses takes IPv4 to be off.
    subprocess.run(["ip", "address", "add", "127.0.0.2/8", "dev", "lo"], check=True)


def wait_until(what: str, holds: Callable[[], object], seconds: float = 300, pause: float = 0.05) -> None:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            raise SystemExit(f"it never came true that {what}")
        time.sleep(pause)


@dataclass
class Login:
    """A user's shell."""

    home: Path
    env: dict[str, str]

    def sh(self, line: str) -> str:
        shell = ["bash", "-eo", "pipefail", "-c", line]
        return subprocess.run(shell, cwd=self.home, env=self.env, check=True, stdout=subprocess.PIPE, text=True).stdout


@contextmanager
def running(command: list[str | Path], log: Path, env: dict[str, str], cwd: Path) -> Iterator["subprocess.Popen[bytes]"]:
    with log.open("wb") as file:
        process = subprocess.Popen(command, cwd=cwd, env=env, stdin=subprocess.DEVNULL, stdout=file, stderr=file, process_group=0)
    try:
        yield process
    finally:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


class Centre:
    def __init__(self, program: Path, workers: int = 2, slots: int = 8, memory_gib: int = 16) -> None:
        self.original, self.size = program, f"--workers {workers} --slots {slots} --memory {memory_gib}GiB"

    def __enter__(self) -> "Centre":
        with ExitStack() as undo:
            self.scratch = Path(undo.enter_context(tempfile.TemporaryDirectory(prefix="pactfs-scripts-")))
            # Task accounts must reach the program and the site path.
            self.scratch.chmod(0o755)
            site, commands, key = (self.scratch / name for name in ("site", "bin", "ada.toml"))
            site.mkdir()
            commands.mkdir()
            self.program = shutil.copy(self.original, commands / "pactfs")
            first = random.randrange(200_000_000, 1_200_000_000, 10)
            shape = f"{self.size} --task-accounts {first}-{first + 9} --site-path {site}"
            undo.callback(self.pactfs, "cluster down --dir cluster")
            self.pactfs(f"cluster up --dir cluster {shape}")
            for line in f"user add ada --out {key}", "mkdir /ada", "chown ada /ada", f"slurm-commands {commands}":
                self.pactfs(line)
            home, path = site / "ada", f"{commands}:{os.environ['PATH']}"
            self.ada = Login(home, {"PACTFS_CLUSTER": str(key), "PATH": path, "USER": "ada", "HOME": str(home)})
            undo.enter_context(running([self.program, "mount", site], self.scratch / "mount.log", self.ada.env, self.scratch))
            undo.callback(subprocess.run, ["umount", "--lazy", str(site)])
            wait_until("the site path is mounted", site.is_mount, 60)
            self.undo = undo.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self.undo.close()

    def pactfs(self, line: str) -> str:
        command = [self.program, "--cluster", "cluster/client.toml", *line.split()]
        return subprocess.run(command, cwd=self.scratch, check=True, stdout=subprocess.PIPE, text=True, timeout=120).stdout

    def crash(self, name: str) -> None:
        """Kills a node as the loss of its machine would: a worker's executors go too."""
        self.pactfs(f"cluster kill --dir cluster {name}")
