"""A local cluster with two mounts, and the faults that it is given. This part runs as root."""

import json
import os
import random
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

MOUNTS = ("a", "b")
FAULTS = ("kill the coordinator", "pause the coordinator", "pause a namenode", "kill a datanode", "pause a mount")


class Rig:
    """`with Rig(...)` mounts at `a` and `b` in the current folder. They serve all users, unless `user` is root."""

    def __init__(self, program: Path, user: str) -> None:
        self.program, self.user = program, user
        self.mounts: dict[str, subprocess.Popen[bytes]] = {}
        self.faults: Counter[str] = Counter()

    def __enter__(self) -> "Rig":
        with ExitStack() as undo:
            undo.callback(self.pactfs, "cluster", "down", "--dir", "cluster")
            self.pactfs("cluster", "up", "--dir", "cluster", "--workers", "0", "--schedulers", "0", "--block-size", "64KiB")
            if self.user != "root":
                self.pactfs("user", "add", self.user, "--group", "lab", "--out", "user.toml")
            for name in MOUNTS:
                undo.enter_context(self.mounted(name))
            self.undo = undo.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self.undo.close()

    def pactfs(self, *arguments: str) -> bytes:
        command = [str(self.program), "--cluster", "cluster/client.toml", *arguments]
        # The calls leave no folder alone for long, so namenodes must lease even what has just changed.
        environment = {**os.environ, "PACTFS_LEASE_AFTER": "0s"}
        return subprocess.run(command, env=environment, check=True, stdout=subprocess.PIPE, timeout=120).stdout

    @contextmanager
    def mounted(self, name: str) -> Iterator[None]:
        os.mkdir(name)
        # Otherwise the kernel keeps a folder's name for 100 ms, which the model does not allow for.
        flags = ["--cluster", "cluster/client.toml", "--strict-paths"]
        if self.user != "root":
            self.pactfs("node", "add", "--dir", "cluster", "mount", f"login-{name}")
            flags = ["--cluster", f"cluster/nodes/login-{name}.toml", "--all-users"]
        with open(f"{name}.log", "wb") as log:
            process = self.mounts[name] = subprocess.Popen([self.program, "mount", *flags, name], stdout=log, stderr=log)
        try:
            while f" {Path(name).absolute()} " not in Path("/proc/self/mounts").read_text():
                if process.poll() is not None:
                    raise RuntimeError(f"cannot mount: {Path(f'{name}.log').read_text()}")
                time.sleep(0.05)
            yield
        finally:
            process.send_signal(signal.SIGCONT)
            process.terminate()
            with suppress(subprocess.TimeoutExpired):
                process.wait(10)
            process.kill()
            process.wait()
            subprocess.run(["umount", "--lazy", name], capture_output=True)

    def inflict(self, dice: random.Random) -> None:
        """Does one fault, and undoes it. None lasts long enough to excuse an error."""
        fault, seconds = dice.choice(FAULTS), dice.uniform(0.2, 2.5)
        self.faults[fault] += 1
        verb, _, role = fault.split()
        if role == "mount":
            mount = self.mounts[dice.choice(MOUNTS)]
            mount.send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            mount.send_signal(signal.SIGCONT)
            return
        nodes = json.loads(self.pactfs("cluster", "ps", "--dir", "cluster", "--json"))
        if role == "coordinator":
            node = json.loads(self.pactfs("status", "--json"))["coordinator"]
        else:
            node = dice.choice([it["name"] for it in nodes if it["role"] == role])
        self.pactfs("cluster", verb, "--dir", "cluster", node)
        time.sleep(seconds)
        self.pactfs("cluster", "start" if verb == "kill" else "resume", "--dir", "cluster", node)
