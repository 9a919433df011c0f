"""What a worker runs inside the overlay: the Snakemake job, and then a copy of its changes into the attempt's transaction.

The job's description comes on stdin, and the result goes to stdout. A job that fails still ends its attempt with status 0,
since only an attempt that commits can leave logs. This file is run by its path, and imports only the standard library.
"""

import ctypes
import filecmp
import json
import os
import stat
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

UPLOADS_AT_ONCE = 8
REMOVALS_AT_ONCE = 200
PR_SET_CHILD_SUBREAPER = 36


def main() -> None:
    job = json.load(sys.stdin)
    os.umask(job["umask"])
    mount = Path(job["mount"])

    def in_pactfs(paths: list[str]) -> list[Path]:
        real = (Path(path).parent.resolve() / Path(path).name for path in paths)
        return [path.relative_to(mount) for path in real if path.is_relative_to(mount)]

    logs, bookkeeping = in_pactfs(job["logs"]), in_pactfs([job["bookkeeping"]])
    succeeded = run(job["command"], job["environment"], job["logs"])
    # A failure may make the folders that lead to its logs, but not remove or replace them.
    spared = set() if succeeded else {folder for log in logs for folder in log.parents}

    def is_kept(path: Path) -> bool:
        if succeeded:
            # The submitter keeps Snakemake's records. It needs only the local copies of outputs in remote storage.
            return path.name == "storage" if path.parent in bookkeeping else path.name != "__pycache__"
        return any(path.is_relative_to(log) for log in logs) or (path in spared and is_folder("upper" / path))

    changes = Changes(is_kept, spared)
    changes.store()
    json.dump({"succeeded": succeeded, "overwritten": changes.overwritten}, sys.stdout)


def run(command: str, environment: dict[str, str], logs: list[str]) -> bool:
    # Without the transaction's socket, a rule cannot change anything that would commit along with a failure's logs.
    inherited = {name: value for name, value in os.environ.items() if name != "PACTFS_TXN"}
    # These two may name the working folder, in which the job must not meet the overlay's layers.
    os.mkdir("scratch")
    inherited["TMPDIR"] = os.path.abspath("scratch")
    if inherited.get("HOME") == os.getcwd():
        inherited["HOME"] = inherited["TMPDIR"]
    for log in filter(os.path.isfile, logs):
        os.remove(log)
    # Orphans become our children, so that we know of those that leave the job's process group.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))
    job = subprocess.Popen(
        ["bash", "-c", command],
        env=inherited | environment,
        stdin=subprocess.DEVNULL,
        stdout=sys.stderr,
        process_group=0,
    )
    # An attempt that is killed commits nothing, but the scheduler keeps the end of its stderr.
    follow = ["tail", "-F", "--lines=+1", "--sleep-interval=0.1", f"--pid={job.pid}", "--", *logs]
    follower = subprocess.Popen(follow, stdout=sys.stderr, stderr=subprocess.DEVNULL) if logs else None
    while (ended := os.wait())[0] != job.pid:
        pass
    succeeded = ended[1] == 0
    if follower:
        follower.wait()
    # A process such as that of `tee >(gzip > out.gz)` may still be writing.
    while reap_children() and signal_group(job.pid, 0 if succeeded else 9):
        time.sleep(0.02)
    # One outside the group may be writing too, but it may as well be a daemon that never ends.
    if succeeded and reap_children():
        print("pactfs: the rule left a process running outside its process group, so its files may be short", file=sys.stderr)
        return False
    return succeeded


def reap_children() -> bool:
    """Whether any is still running."""
    try:
        while os.waitpid(-1, os.WNOHANG)[0]:
            pass
    except ChildProcessError:
        return False
    return True


def signal_group(group: int, signal: int) -> bool:
    """Whether the group had a process."""
    try:
        os.killpg(group, signal)
    except ProcessLookupError:
        return False
    return True


class Changes:
    """The overlay's upper layer. Paths are relative to the top of the filesystem."""

    def __init__(self, is_kept: Callable[[Path], bool], spared: set[Path]):
        self.is_kept = is_kept
        self.spared = spared
        """Folders whose removal is ignored."""
        self.overwritten: list[str] = []
        """Files that somebody else wrote too, since the job's snapshot."""

    def store(self) -> None:
        with ThreadPoolExecutor(UPLOADS_AT_ONCE) as pool:
            list(pool.map(self.store_leaf, self.store_folders(Path(), is_new=False)))

    def store_folders(self, folder: Path, is_new: bool) -> Iterator[tuple[Path, bool]]:
        """Makes the folders below one, and yields all else that they hold, with whether it is in a new folder."""
        for path in filter(self.is_kept, (folder / name for name in os.listdir("upper" / folder))):
            mode = ("upper" / path).lstat().st_mode
            if not stat.S_ISDIR(mode):
                yield path, is_new
                continue
            existed = not is_new and os.path.lexists("lower" / path)
            is_merged = existed and is_folder("lower" / path) and (path in self.spared or not is_opaque("upper" / path))
            if not is_merged:
                if existed and path not in self.spared:
                    self.make_way(path, ("lower" / path).lstat())
                # With -p, two jobs that make the same folder do not conflict.
                pactfs("mkdir", "-p", f"/{path}")
                if mode & 0o777 != 0o755:
                    pactfs("chmod", f"{stat.S_IMODE(mode) | 0o700:o}", f"/{path}")
            yield from self.store_folders(path, is_new=not is_merged)

    def store_leaf(self, leaf: tuple[Path, bool]) -> None:
        path, in_new_folder = leaf
        upper, lower = "upper" / path, "lower" / path
        new = upper.lstat()
        old = lower.lstat() if not in_new_folder and os.path.lexists(lower) else None
        # The overlay copies a file up as soon as it is opened for writing, or given another name.
        if old and stat.S_ISREG(new.st_mode) and summary(old) == summary(new) and filecmp.cmp(lower, upper, shallow=False):
            return
        self.make_way(path, old)
        # What is neither is a pipe, a socket, or the overlay's mark for a removal.
        if stat.S_ISREG(new.st_mode):
            pactfs("put", str(upper), f"/{path}")
        elif stat.S_ISLNK(new.st_mode):
            target = os.readlink(upper)
            prefix = os.environ["PACTFS_DATA"]
            pactfs("ln", "-s", "--", target.removeprefix(prefix) if target.startswith(prefix + "/") else target, f"/{path}")

    def make_way(self, path: Path, old: os.stat_result | None) -> None:
        """Removes what is there now, except a folder that holds others' work. Storing a file in its place then fails."""
        found = current(path)
        if not found:
            return
        if found["type"] == "dir":
            if not (old and stat.S_ISDIR(old.st_mode) and remove_seen_entries(path)):
                return
        elif found["type"] == "file" and not (old and is_as_seen(found, old)):
            self.overwritten.append(f"/{path}")
        pactfs("rm", f"/{path}")


def remove_seen_entries(folder: Path) -> bool:
    """Removes from a folder what is still as the snapshot had it, and says whether that was everything."""

    def can_go(found: Any) -> bool:
        path = folder / found["name"]
        if not os.path.lexists("lower" / path):
            return False
        old = ("lower" / path).lstat()
        if found["type"] == "dir":
            return stat.S_ISDIR(old.st_mode) and remove_seen_entries(path)
        return is_as_seen(found, old)

    entries = json.loads(pactfs("ls", "--json", f"/{folder}"))
    doomed = [f"/{folder / found['name']}" for found in entries if can_go(found)]
    for start in range(0, len(doomed), REMOVALS_AT_ONCE):
        pactfs("rm", *doomed[start : start + REMOVALS_AT_ONCE])
    return len(doomed) == len(entries)


def is_as_seen(found: Any, old: os.stat_result) -> bool:
    # The snapshot shows an absolute link with a longer target.
    is_same_size = stat.S_ISLNK(old.st_mode) or found["size"] == old.st_size
    return bool(is_same_size and abs(found["mtime"] - old.st_mtime) < 0.002)


def is_folder(path: Path) -> bool:
    return stat.S_ISDIR(path.lstat().st_mode)


def summary(file: os.stat_result) -> tuple[int, int, int]:
    return file.st_mode, file.st_size, file.st_mtime_ns


def is_opaque(folder: Path) -> bool:
    """Whether it hides the lower layer's folder of that name, as it does when that was removed and made again."""
    return "user.overlay.opaque" in os.listxattr(folder) and os.getxattr(folder, "user.overlay.opaque") == b"y"


def current(path: Path) -> Any:
    """What is there now, or None. If this fails for any reason but absence, the next command or the commit fails too."""
    found = subprocess.run(["pactfs", "stat", "--json", f"/{path}"], capture_output=True)
    return json.loads(found.stdout) if found.returncode == 0 else None


def pactfs(*arguments: str) -> bytes:
    done = subprocess.run(["pactfs", *arguments], stdout=subprocess.PIPE)
    if done.returncode != 0:
        sys.exit(f"pactfs: cannot store {arguments[-1]}, so the job has changed nothing")
    return done.stdout


if __name__ == "__main__":
    main()
