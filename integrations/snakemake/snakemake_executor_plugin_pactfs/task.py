"""What a worker runs: the Snakemake job, on a mount of the attempt's transaction.

The job's description comes on stdin. If the job fails so does the attempt, and nothing commits. Its logs then travel as an
archive among the attempt's own, for the executor to unpack. A job that succeeds commits a receipt with its
outputs. This file is run by its path, and imports only the standard library.
"""

import contextlib
import ctypes
import json
import os
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36
ACL = "system.posix_acl_access"
# The archive of a failed job's logs lies in pieces whose names begin with this.
ARCHIVE = "logs.tar.gz."
# A worker keeps files of up to this size whole, and four of them.
PIECE_BYTES = 16 << 20
# This variable differs for each submission.
SUBMISSION = "SNAKEMAKE_PACTFS_SUBMISSION"


def main() -> None:
    job = json.load(sys.stdin)
    os.umask(job["umask"])
    for log in filter(os.path.isfile, job["logs"]):
        os.remove(log)
    older = {(path, version_of(path)) for log in job["logs"] for path in tree_of(Path(log))}
    before = versions_of(job["inputs"], ["pactfs"])
    if not run(job["command"], job["environment"], job["logs"]):
        pack(job["logs"], older)
        sys.exit(1)
    # What the rule has changed itself is guarded by the check for clashes.
    read = dict(before.items() & versions_of(list(before), ["pactfs"]).items())
    with open(job["receipt"], "w", opener=lambda path, flags: os.open(path, flags, 0o600)) as receipt:
        json.dump({"submission": os.environ[SUBMISSION], "read": read}, receipt)


def versions_of(paths: list[str], program: list[str]) -> dict[str, str]:
    """Of those paths in pactfs that exist. Unlike a time, a version changes with the bytes and with nothing else."""
    if not paths:
        return {}
    requests = "".join(json.dumps({"id": path, "op": "stat", "path": path}) + "\n" for path in paths)
    answered = subprocess.run([*program, "batch"], input=requests, stdout=subprocess.PIPE, text=True, check=True)
    replies = [json.loads(line) for line in answered.stdout.split("\n") if line]
    for reply in replies:
        if not reply["ok"] and reply["error"] not in ("not_found", "not_a_directory", "denied", "invalid"):
            raise OSError(reply["message"])
    return {reply["id"]: reply["version"] for reply in replies if reply["ok"]}


def pack(logs: list[str], older: set[tuple[Path, object]]) -> None:
    """Each log has its place in the list as its name. What a folder of logs held already may be others', and is left out."""
    splitting = ["split", f"--bytes={PIECE_BYTES}", "-", ARCHIVE]
    with (
        subprocess.Popen(splitting, stdin=subprocess.PIPE) as split,
        tarfile.open(fileobj=split.stdin, mode="w|gz", dereference=True) as archive,
    ):
        for number, log in enumerate(logs):
            for path in tree_of(Path(log)):
                if (path, version_of(path)) not in older:
                    member = archive.gettarinfo(path, str(str(number) / path.relative_to(log)))
                    member.mode &= 0o777 if is_like_a_new_file(path) else 0o700
                    with path.open("rb") if member.isfile() else contextlib.nullcontext() as content:
                        archive.addfile(member, content)


def tree_of(log: Path) -> list[Path]:
    """Its files and folders, each folder before its content."""
    return [path for path in [log, *sorted(log.rglob("*") if log.is_dir() else [])] if path.is_file() or path.is_dir()]


def version_of(path: Path) -> object:
    found = path.stat()
    return found.st_ino, found.st_size, found.st_mtime_ns


def is_like_a_new_file(path: Path) -> bool:
    """Whether the same users could read a new file of its mode in its place, which is what the executor will store."""

    def access_to(name: str | Path) -> object:
        return os.stat(name).st_gid, ACL in os.listxattr(name) and os.getxattr(name, ACL)

    with contextlib.suppress(OSError), tempfile.NamedTemporaryFile(dir=path.parent) as new:
        os.chmod(new.name, path.stat().st_mode & 0o777)
        return not path.is_symlink() and access_to(new.name) == access_to(path)
    return False


def run(command: str, environment: dict[str, str], logs: list[str]) -> bool:
    # Every job would write the same `__pycache__`, and so clash with the others.
    inherited = os.environ | {"PYTHONDONTWRITEBYTECODE": "1", "TMPDIR": os.getcwd()}
    del inherited["PACTFS_TXN"]
    # Orphans become our children, so that we know of those that leave the job's process group.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))
    job = subprocess.Popen(
        ["bash", "-c", command],
        env=inherited | environment,
        stdin=subprocess.DEVNULL,
        stdout=sys.stderr,
        process_group=0,
    )
    # An attempt that is killed packs no logs, but the scheduler keeps the end of its stderr.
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


if __name__ == "__main__":
    main()
