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
from dataclasses import dataclass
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

    def is_log(path: Path) -> bool:
        return any(path.is_relative_to(log) for log in logs)

    def is_kept(path: Path) -> bool:
        if succeeded:
            # The submitter keeps Snakemake's records. It needs only the local copies of outputs in remote storage.
            return path.name == "storage" if path.parent in bookkeeping else path.name != "__pycache__"
        return is_log(path) or (path in spared and is_folder("upper" / path))

    # Snakemake removes a rule's logs before it runs, so on a disk too the last job to write one wins.
    Changes(is_kept, may_replace=is_log, spared=spared).store()
    json.dump({"succeeded": succeeded}, sys.stdout)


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


@dataclass(frozen=True)
class Entry:
    """A name in the overlay's upper layer, relative to the top of the filesystem."""

    path: Path
    new: os.stat_result
    old: os.stat_result | None
    """What the snapshot has there, unless the rule removed a folder above it."""
    is_merged: bool
    """Whether it is a folder that also shows the snapshot's names."""

    def is_only_copied_up(self) -> bool:
        """The overlay copies a file up as soon as it is opened for writing, linked to, or given another mode."""
        if not self.old or summary(self.old) != summary(self.new) or not stat.S_ISREG(self.new.st_mode):
            return False
        return filecmp.cmp("lower" / self.path, "upper" / self.path, shallow=False)

    def clashes_with(self, found: Any) -> bool:
        """Whether storing it in place of what is there now would undo what somebody has done since the snapshot."""
        if not found:
            return bool(self.old) and (stat.S_ISREG(self.new.st_mode) or stat.S_ISLNK(self.new.st_mode))
        if found["type"] == "dir" or (self.old and is_as_seen(found, self.path)):
            return False
        # Rules often make the same index of a reference, side by side.
        if found["type"] == "file" and stat.S_ISREG(self.new.st_mode):
            return found["size"] != self.new.st_size or not has_same_bytes(self.path)
        return not (stat.S_ISLNK(self.new.st_mode) and found.get("target") == target_of(self.path))


class Changes:
    """What the rule changed, of the paths that are to be kept."""

    def __init__(self, is_kept: Callable[[Path], bool], may_replace: Callable[[Path], bool], spared: set[Path]):
        self.is_kept = is_kept
        self.may_replace = may_replace
        self.spared = spared
        """Folders whose removal is ignored."""
        self.entries = list(self.walk(Path(), is_new=False))

    def walk(self, folder: Path, is_new: bool) -> Iterator[Entry]:
        """Yields each folder before what it holds."""
        for path in filter(self.is_kept, (folder / name for name in os.listdir("upper" / folder))):
            new = ("upper" / path).lstat()
            old = ("lower" / path).lstat() if not is_new and os.path.lexists("lower" / path) else None
            are_folders = stat.S_ISDIR(new.st_mode) and old is not None and stat.S_ISDIR(old.st_mode)
            is_merged = are_folders and (path in self.spared or not is_opaque("upper" / path))
            yield Entry(path, new, old, is_merged)
            if stat.S_ISDIR(new.st_mode):
                yield from self.walk(path, is_new=not is_merged)

    def store(self) -> None:
        for entry in self.entries:
            if stat.S_ISDIR(entry.new.st_mode) and not entry.is_merged:
                self.store_folder(entry)
        with ThreadPoolExecutor(UPLOADS_AT_ONCE) as pool:
            list(pool.map(self.store_leaf, (entry for entry in self.entries if not stat.S_ISDIR(entry.new.st_mode))))

    def store_folder(self, entry: Entry) -> None:
        if entry.old and entry.path not in self.spared:
            self.make_way(entry)
        # With -p, two jobs that make the same folder do not conflict.
        pactfs("mkdir", "-p", f"/{entry.path}")
        if entry.new.st_mode & 0o777 != 0o755:
            pactfs("chmod", f"{stat.S_IMODE(entry.new.st_mode) | 0o700:o}", f"/{entry.path}")

    def store_leaf(self, entry: Entry) -> None:
        path, mode = entry.path, entry.new.st_mode
        if entry.old and entry.is_only_copied_up():
            if mode != entry.old.st_mode and (current(path) or {}).get("type") == "file":
                pactfs("chmod", f"{stat.S_IMODE(mode):o}", f"/{path}")
            return
        self.make_way(entry)
        # What is neither is a pipe, a socket, or the overlay's mark for a removal.
        if stat.S_ISREG(mode):
            pactfs("put", str("upper" / path), f"/{path}")
        elif stat.S_ISLNK(mode):
            pactfs("ln", "-s", "--", target_of(path), f"/{path}")

    def make_way(self, entry: Entry) -> None:
        """Removes what is there now, except a folder that holds others' work. Storing a file in its place then fails."""
        found = current(entry.path)
        if not self.may_replace(entry.path) and entry.clashes_with(found):
            sys.exit(f"pactfs: somebody else changed /{entry.path} while this rule ran, so the job has changed nothing")
        if not found:
            return
        if found["type"] != "dir" or (entry.old and stat.S_ISDIR(entry.old.st_mode) and remove_seen_entries(entry.path)):
            pactfs("rm", f"/{entry.path}")


def remove_seen_entries(folder: Path) -> bool:
    """Removes from a folder what is still as the snapshot had it, and says whether that was everything."""

    def can_go(found: Any) -> bool:
        path = folder / found["name"]
        if not os.path.lexists("lower" / path):
            return False
        if found["type"] == "dir":
            return is_folder("lower" / path) and remove_seen_entries(path)
        return is_as_seen(found, path)

    entries = json.loads(pactfs("ls", "--json", f"/{folder}"))
    doomed = [f"/{folder / found['name']}" for found in entries if can_go(found)]
    for start in range(0, len(doomed), REMOVALS_AT_ONCE):
        pactfs("rm", *doomed[start : start + REMOVALS_AT_ONCE])
    return len(doomed) == len(entries)


def is_as_seen(found: Any, path: Path) -> bool:
    """Whether what was found is what the snapshot has at that path. Sizes and times cannot tell, since anybody may set them."""
    lower = "lower" / path
    if lower.is_symlink():
        return bool(found.get("target") == target_of(path, "lower"))
    if not lower.is_file():
        return bool(found["type"] == {stat.S_IFIFO: "fifo", stat.S_IFSOCK: "socket"}.get(stat.S_IFMT(lower.lstat().st_mode)))
    try:
        return bool(found["version"] == os.getxattr(lower, "user.pactfs.version").decode())
    except PermissionError:
        # The snapshot tells no version of a file that the submitter may not read.
        return False


def has_same_bytes(path: Path) -> bool:
    with subprocess.Popen(["pactfs", "cat", f"/{path}"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as stored:
        return subprocess.run(["cmp", "--quiet", "-", "upper" / path], stdin=stored.stdout).returncode == 0


def target_of(link: Path, layer: str = "upper") -> str:
    """The snapshot shows an absolute link with $PACTFS_DATA before its target."""
    target, prefix = os.readlink(layer / link), os.environ["PACTFS_DATA"]
    return target.removeprefix(prefix) if target.startswith(prefix + "/") else target


def is_folder(path: Path) -> bool:
    return stat.S_ISDIR(path.lstat().st_mode)


def summary(file: os.stat_result) -> tuple[int, int, int]:
    return stat.S_IFMT(file.st_mode), file.st_size, file.st_mtime_ns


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
