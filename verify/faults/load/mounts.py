"""Everyday mounts, which may be paused or killed, and the programs that use them."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from load.clients import HANG_S, Batch, Program
from record import now

HARNESS = Path(__file__).resolve().parent.parent
SYSCALLS = HARNESS / "load/syscalls.py"
RACES = ["grow", "grow", "replace", "remove", "remove", "usurp", "claim"]
PAGE_AND_LOCK_RACES = ["grow_sent", "grow_sent", "grow_mapped", "trickle", "paint", "count"]
HOLDING_RACES = ["hold_lock", "hold_lock", "hold_lock", "rewrite"]
VERSION_RACES = ["lock_beside_reader", "lock_covers_process", "rotate"]
HARSH_RACES = ["write_through", "start_afresh", "paint_beside", "seek_end"]
TURN_RACES = ["take_turns"]


def can_mount():
    """Only as root, since whether `fusermount3` will work cannot be told without the program under test."""
    with contextlib.suppress(OSError), open("/dev/fuse", "rb"):
        return os.geteuid() == 0 and subprocess.run(["unshare", "--mount", "true"], capture_output=True).returncode == 0
    return False


def folder_of(process):
    """Where a mount's process, or that of its `SYSCALLS`, works. No folder is mounted twice."""
    return str(process.args[-1])


class Mount:
    """A user who keeps `pactfs mount` running, and mounts again on a new folder when it has gone."""

    role = "mount"

    def __init__(self, name, program, recorder):
        self.name, self._program, self._recorder = name, program, recorder
        self._process = self._killed = self._folder = self._batch = self._paused = None
        self._lock = threading.RLock()

    def folder(self):
        with self._lock:
            if self._process and self._process.poll() is not None:
                self._note_death()
            while not self._process:
                self._mount()
            return self._folder

    def batch(self):
        with self._lock, self._log() as log:
            folder = self.folder()
            self._batch = self._batch or Batch(Program(sys.executable, None), [SYSCALLS, folder], log)
            return self._batch

    def start(self):
        """Its next user mounts it, since that may have to wait for the cluster."""

    def kill(self):
        # First without the lock, whose holder may be waiting for a paused process to mount.
        if process := self._process:
            self._killed = process
            self._recorder.add("mount_killed", mount=folder_of(process))
            process.kill()
        with self._lock:
            if self._batch:
                self._batch.end_input()
            if self._process:
                if self._process is not self._killed:
                    self._recorder.add("mount_killed", mount=self._folder)
                self._process.kill()
                self._process.wait()
                subprocess.run(["umount", "--lazy", "--no-canonicalize", self._folder], capture_output=True)
                with contextlib.suppress(OSError):
                    os.rmdir(self._folder)
            self._process = self._batch = None

    def pause(self):
        if process := self._process:
            process.send_signal(signal.SIGSTOP)
            self._paused = process, now()

    def resume(self):
        if self._paused:
            (process, start), self._paused = self._paused, None
            process.send_signal(signal.SIGCONT)
            self._recorder.add("mount_paused", mount=folder_of(process), start=start)

    def _mount(self):
        self._folder = tempfile.mkdtemp(prefix="pactfs-faults-mount-")
        with self._log() as log:
            self._process = self._program.spawn("mount", self._folder, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        while self._folder not in Path("/proc/self/mountinfo").read_text():
            if self._process.poll() is not None:
                self._note_death(unless=1)  # Which is a mount that could not reach the cluster.
                return time.sleep(0.2)
            time.sleep(0.01)

    def _note_death(self, unless=None):
        if self._process is not self._killed and self._process.returncode != unless:
            self._recorder.add("death", node=self.name, code=self._process.returncode, log="", excuse=None)
        self.kill()

    def _log(self):
        return open(self._recorder.logs / f"{self.name}.log", "ab")


def race(recorder, draw, names, mounts, folder):
    """Runs one of `load.races` in an empty folder, and records it."""
    start = now()
    name, seed, mounts = draw.choice(names), draw.randrange(10**9), [m.folder() for m in draw.sample(mounts, 2)]
    command = [sys.executable, "-m", "load.races", name, str(seed), *mounts, folder]
    try:
        done = subprocess.run(command, cwd=HARNESS, capture_output=True, text=True, timeout=HANG_S)
    except subprocess.TimeoutExpired:
        return recorder.add("stuck", what=f"a call on a mount in {folder} had not returned after {HANG_S} s")
    if done.stderr:
        raise RuntimeError(done.stderr)
    recorder.add("race", name=name, seed=seed, mounts=mounts, folder=folder, start=start, **json.loads(done.stdout))
