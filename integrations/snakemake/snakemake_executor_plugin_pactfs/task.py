"""What a worker runs inside the overlay: the Snakemake job, and then a copy of its changes into the attempt's transaction.

The job's description comes on stdin, and the result goes to stdout. A job that fails still ends its attempt with status 0,
since only an attempt that commits can leave logs. This file is run by its path, and imports only the standard library.
"""

import ctypes
import errno
import filecmp
import functools
import json
import os
import stat
import subprocess
import sys
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import IO, Any, NoReturn

UPLOADS_AT_ONCE = 8
REMOVALS_AT_ONCE = 200
PR_SET_CHILD_SUBREAPER = 36
VERSION = "user.pactfs.version"
# Each file has its version under one of these too. `cp -a` onto a file replaces only those that its source has.
ALONE, LINKED = "user.pactfs.alone", "user.pactfs.linked"
# The executor submits a job again if these are its last words.
RUN_AGAIN = ", so the job has changed nothing, and must run again"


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
    Changes(is_kept, may_replace=is_log, spared=spared).store(parking=Path(os.environ["PACTFS_INPUT"]).parent.relative_to("/"))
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

    origin: str | None
    """For a file that came from the snapshot, its version there."""

    def is_copied_up(self) -> bool:
        """Whether it is that very file, perhaps renamed, and not a copy such as `cp -a` makes."""
        return bool(self.origin) and attribute("upper" / self.path, "user.overlay.origin") is not None

    def is_in_place(self) -> bool:
        return bool(self.old and self.origin) and self.origin == attribute("lower" / self.path, VERSION)

    def has_bytes_of(self, source: Path) -> bool:
        lower = "lower" / source
        return not lower.is_symlink() and filecmp.cmp(lower, "upper" / self.path, shallow=False)

    def is_unchanged_from(self, source: Path) -> bool:
        """The overlay copies a file up as soon as it is opened for writing, renamed, linked to, or given another mode."""
        return summary(("lower" / source).lstat()) == summary(self.new) and self.has_bytes_of(source)

    def check_against(self, found: Any) -> None:
        """Exits if storing it in place of what is there now would undo what somebody has done since the snapshot."""
        is_file, is_link = stat.S_ISREG(self.new.st_mode), stat.S_ISLNK(self.new.st_mode)
        if not found:
            if self.old and (is_file or is_link):
                clash(self.path)
        elif found["type"] == "dir" or (self.old and is_as_seen(found, self.path)):
            pass
        elif is_file and found["type"] == "file" and found["size"] == self.new.st_size and has_same_bytes(self.path):
            # Two rules may have made one index, or have each added the same line. Only running after the other can tell.
            if not (self.has_bytes_of(self.path) if self.old else self.new.st_size == 0):
                sys.exit(f"pactfs: somebody else wrote the same bytes to /{self.path} meanwhile{RUN_AGAIN}")
        elif not (is_link and found.get("target") == target_of(self.path)):
            clash(self.path)


class Changes:
    """What the rule changed, of the paths that are to be kept."""

    def __init__(self, is_kept: Callable[[Path], bool], may_replace: Callable[[Path], bool], spared: set[Path]):
        self.is_kept = is_kept
        self.may_replace = may_replace
        self.spared = spared
        """Folders whose removal is ignored."""
        self.models: dict[Path, Any] = {}
        """For a new file, the one that it stands in for, if that is no longer there to be asked."""
        self.found: dict[Path, Any] = {}
        self.entries = {entry.path: entry for entry in self.walk(Path(), is_new=False)}

    def walk(self, folder: Path, is_new: bool) -> Iterator[Entry]:
        """Yields each folder before what it holds."""
        for path in filter(self.is_kept, (folder / name for name in os.listdir("upper" / folder))):
            new = ("upper" / path).lstat()
            old = ("lower" / path).lstat() if not is_new and os.path.lexists("lower" / path) else None
            are_folders = stat.S_ISDIR(new.st_mode) and old is not None and stat.S_ISDIR(old.st_mode)
            is_merged = are_folders and (path in self.spared or not is_opaque("upper" / path))
            yield Entry(path, new, old, is_merged, attribute("upper" / path, VERSION))
            if stat.S_ISDIR(new.st_mode):
                yield from self.walk(path, is_new=not is_merged)

    def store(self, parking: Path) -> None:
        """`parking` is a folder in which renamed files can wait, since their old and new folders may both be replaced."""
        names: dict[int, list[Path]] = {}
        for entry in sorted(self.entries.values(), key=Entry.is_in_place, reverse=True):
            if stat.S_ISREG(entry.new.st_mode):
                names.setdefault(entry.new.st_ino, []).append(entry.path)
        files = [self.entries[paths[0]] for paths in names.values()]
        sources = self.find_renamed(files)
        self.check_links_agree(files, sources)
        folders = [entry.path for entry in self.entries.values() if stat.S_ISDIR(entry.new.st_mode) and not entry.is_merged]
        models = {folder: self.model_of(folder) for folder in folders}
        parked = {path: self.park(source, parking) for path, source in sources.items()}
        for folder in folders:
            self.store_folder(self.entries[folder], models[folder])

        def store_names(paths: list[Path]) -> None:
            first, *others = (self.entries[path] for path in paths)
            if first.path in parked:
                self.make_way(first)
                pactfs("mv", f"/{parked[first.path]}", f"/{first.path}")
            self.store_file(first, sources.get(first.path))
            for other in others:
                self.make_way(other)
                # Only here does it show that the file is another's, which the submitter may copy but not link to.
                if subprocess.run(["pactfs", "ln", f"/{first.path}", f"/{other.path}"], capture_output=True).returncode != 0:
                    pactfs("put", str("upper" / other.path), f"/{other.path}")
                    take_after(current(first.path) or clash(first.path), other.path)

        rest = (entry for entry in self.entries.values() if stat.S_IFMT(entry.new.st_mode) not in (stat.S_IFDIR, stat.S_IFREG))
        with ThreadPoolExecutor(UPLOADS_AT_ONCE) as pool:
            # Writing a file changes the version of its other names, so all are looked at first.
            list(pool.map(self.store_other, rest))
            paths = [path for paths in names.values() for path in paths]
            self.found = dict(zip(paths, pool.map(current, paths), strict=True))
            list(pool.map(store_names, names.values()))

    def vacated(self) -> Iterator[Path]:
        """The snapshot's files that may have left their names."""
        for entry in self.entries.values():
            has_stayed = entry.is_in_place() and entry.is_copied_up()
            if entry.old and not entry.is_merged and not has_stayed and entry.path not in self.spared:
                yield from leaves_in_snapshot(entry.path)

    def came_with_its_folder(self, file: Entry) -> bool:
        if not (source := self.moved_from(file.path.parent)):
            return False
        return os.path.lexists(old := "lower" / source / file.path.name) and attribute(old, VERSION) == file.origin

    def moved_from(self, folder: Path) -> Path | None:
        if origin := attribute("upper" / folder, "user.pactfs.path"):
            source = Path(origin).relative_to("/")
            if any(path in self.entries and not self.entries[path].is_merged for path in [source, *source.parents]):
                return source
        return None

    def find_renamed(self, files: list[Entry]) -> dict[Path, Path]:
        """The old name of each file that has a new one. `mv` moves a folder by copying it, so copies count too."""
        strays = sorted((file for file in files if file.origin and not file.is_in_place()), key=Entry.is_copied_up, reverse=True)
        renamed = {file.origin for file in strays if file.is_copied_up()}
        vacated: dict[str | None, list[Path]] = {}
        for path in self.vacated() if strays else []:
            version = attribute("lower" / path, VERSION)
            if version in renamed or not (path in self.entries and self.entries[path].is_in_place()):
                vacated.setdefault(version, []).append(path)
        linked = {attribute("lower" / path, LINKED) for path in (self.vacated() if renamed else [])} - {None}
        sources = {}
        for file in filter(lambda file: vacated.get(file.origin), strays):
            source = vacated[file.origin].pop()
            found = current(source) or clash(source)
            if not file.is_copied_up():
                # A copy shares nothing with the old file's other names, and is its maker's, who may give it any mode.
                is_carried = self.came_with_its_folder(file) and ("lower" / source).lstat().st_mode == file.new.st_mode
                is_renamed = found["links"] == 1 and (found["owner"] == submitter() or is_carried)
            else:
                # `cp -a` onto an old file looks like a rename, unless no other file can have been its target.
                is_no_copy = (not file.old or linked == {file.origin}) and not attribute("upper" / file.path, ALONE)
                is_renamed = found["links"] == 1 or is_no_copy
            if is_renamed:
                sources[file.path] = source
            else:
                self.models[file.path] = found
        return sources

    @staticmethod
    def check_links_agree(files: list[Entry], sources: dict[Path, Path]) -> None:
        """The overlay makes a separate copy for each name of a file that has several."""
        changed: dict[str | None, list[Entry]] = {}
        for file in files:
            has_source = file.is_copied_up() and (file.is_in_place() or file.path in sources)
            if has_source and not file.is_unchanged_from(sources.get(file.path, file.path)):
                changed.setdefault(file.origin, []).append(file)
        for copies in changed.values():
            if len(copies) > 1 and not all(file.has_bytes_of(sources.get(file.path, file.path)) for file in copies):
                sys.exit(f"pactfs: the rule changed /{copies[0].path} by two of its hard links, so the job has changed nothing")

    def model_of(self, folder: Path) -> Any:
        """The folder that a new one was moved from, or else the one that it replaces."""
        if source := self.moved_from(folder):
            return current(source)
        return current(folder) if self.entries[folder].old else None

    def park(self, source: Path, parking: Path) -> Path:
        if not (found := current(source)) or not is_as_seen(found, source):
            clash(source)
        place = parking / uuid.uuid4().hex
        pactfs("mv", f"/{source}", f"/{place}")
        if source in self.entries:
            self.models.setdefault(source, found)
            self.entries[source] = replace(self.entries[source], old=None)
        return place

    def store_folder(self, entry: Entry, model: Any) -> None:
        if entry.old and entry.path not in self.spared:
            self.make_way(entry)
        # With -p, two jobs that make the same folder do not conflict.
        pactfs("mkdir", "-p", f"/{entry.path}")
        mode = stat.S_IMODE(entry.new.st_mode) | 0o700
        if mode & 0o777 != 0o755:
            chmod(entry.path, mode)
        if model and model["type"] == "dir":
            take_after(model, entry.path)

    def store_file(self, entry: Entry, renamed_from: Path | None) -> None:
        path, upper, mode = entry.path, "upper" / entry.path, stat.S_IMODE(entry.new.st_mode)
        source = renamed_from or (path if entry.old else None)
        keeps_mode = source is not None and ("lower" / source).lstat().st_mode == entry.new.st_mode
        is_parted = entry.origin and not entry.is_copied_up() and (current(path) or {}).get("links", 1) > 1
        if source and entry.is_unchanged_from(source) and not is_parted:
            if entry.new.st_nlink > 1 and not renamed_from:
                entry.check_against(self.found[path])
            if not keeps_mode and (current(path) or {}).get("type") == "file":
                chmod(path, mode)
            return
        found = current(path) if renamed_from else self.check(entry)
        if not found or found["type"] != "file":
            self.remove(entry, found)
            pactfs("put", str(upper), f"/{path}")
            if path in self.models:
                take_after(self.models[path], path)
            return
        is_same_file = entry.is_copied_up() and (renamed_from or entry.is_in_place())
        # Writing into the file that is there keeps its owner, group, copies, coding and other names.
        if found["owner"] == submitter() and (is_same_file or found["links"] == 1):
            if not found["mode"] & stat.S_IWUSR:
                chmod(path, found["mode"] | stat.S_IWUSR)
            pactfs("put", str(upper), f"/{path}")
        elif is_same_file:
            # Snakemake touches an output, and with it any file that it is a link to.
            if not (source and entry.new.st_nlink > 1 and entry.has_bytes_of(source)):
                with upper.open("rb") as content:
                    pactfs("put", "-", f"/{path}", stdin=content)
            if not keeps_mode:
                chmod(path, mode)
            return
        else:
            self.remove(entry, found)
            pactfs("put", str(upper), f"/{path}")
        if keeps_mode and found["mode"] != mode:
            chmod(path, found["mode"] & 0o777)
        take_after(found if renamed_from else self.models.get(path, found), path)

    def store_other(self, entry: Entry) -> None:
        self.make_way(entry)
        # What is no link is a pipe, a socket, or the overlay's mark for a removal.
        if stat.S_ISLNK(entry.new.st_mode):
            pactfs("ln", "-s", "--", target_of(entry.path), f"/{entry.path}")

    def make_way(self, entry: Entry) -> None:
        self.remove(entry, self.check(entry))

    def check(self, entry: Entry) -> Any:
        """What is there now, which the entry may replace."""
        found = self.found[entry.path] if entry.path in self.found else current(entry.path)
        if not self.may_replace(entry.path):
            entry.check_against(found)
        return found

    @staticmethod
    def remove(entry: Entry, found: Any) -> None:
        """It leaves a folder that holds others' work. Storing a file in its place then fails."""
        if not found:
            return
        if found["type"] != "dir" or (entry.old and stat.S_ISDIR(entry.old.st_mode) and remove_seen_entries(entry.path)):
            pactfs("rm", f"/{entry.path}")


def clash(path: Path) -> NoReturn:
    sys.exit(f"pactfs: somebody else changed /{path} while this rule ran, so the job has changed nothing")


def take_after(model: Any, path: Path) -> None:
    """Gives what is at `path` the group and copies of `model`. If it cannot have that group, its own gains no rights."""
    made = current(path) or clash(path)
    if made["copies"] != model["copies"]:
        pactfs("set-copies", str(model["copies"]), f"/{path}")
    chown = ["pactfs", "chown", f":{model['group']}", f"/{path}"]
    if made["group"] != model["group"] and subprocess.run(chown, capture_output=True).returncode != 0:
        chmod(path, made["mode"] & (~0o070 | (made["mode"] & 0o007) << 3))


def chmod(path: Path, mode: int) -> None:
    pactfs("chmod", f"{mode:o}", f"/{path}")


@functools.cache
def submitter() -> str:
    return str(json.loads(pactfs("stat", "--json", os.environ["PACTFS_OUT"]))["owner"])


def leaves_in_snapshot(path: Path) -> Iterator[Path]:
    if is_folder("lower" / path):
        for name in os.listdir("lower" / path):
            yield from leaves_in_snapshot(path / name)
    else:
        yield path


def remove_seen_entries(folder: Path) -> bool:
    """Removes from a folder what is still as the snapshot had it, and says whether that was everything."""

    def can_go(found: Any) -> bool:
        path = folder / found["name"]
        if not os.path.lexists("lower" / path):
            return False
        if found["type"] == "dir":
            return is_folder("lower" / path) and remove_seen_entries(path)
        if stat.S_ISREG(("lower" / path).lstat().st_mode) and not attribute("lower" / path, VERSION):
            sys.exit(f"pactfs: cannot tell whether /{path} has changed, since you may not read it; remove it outside the rule")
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
    return bool(found["version"] == attribute(lower, VERSION))


def attribute(path: Path, name: str) -> str | None:
    """The snapshot tells no version of a file that the submitter may not read."""
    try:
        return os.fsdecode(os.getxattr(path, name, follow_symlinks=False))
    except OSError as error:
        if error.errno not in (errno.ENODATA, errno.EACCES):
            raise
        return None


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
    return attribute(folder, "user.overlay.opaque") == "y"


def current(path: Path) -> Any:
    """What is there now, or None. If this fails for any reason but absence, the next command or the commit fails too."""
    found = subprocess.run(["pactfs", "stat", "--json", f"/{path}"], capture_output=True)
    return json.loads(found.stdout) if found.returncode == 0 else None


def pactfs(*arguments: str, stdin: IO[bytes] | None = None) -> bytes:
    done = subprocess.run(["pactfs", *arguments], stdin=stdin, stdout=subprocess.PIPE)
    if done.returncode != 0:
        sys.exit(f"pactfs: cannot store {arguments[-1]}, so the job has changed nothing")
    return done.stdout


if __name__ == "__main__":
    main()
