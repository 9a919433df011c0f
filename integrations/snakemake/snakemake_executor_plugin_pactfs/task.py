"""What a worker runs: the Snakemake job, on a mount of the attempt's transaction.

The job's description comes on stdin. If the job fails so does the attempt, and nothing commits. Its logs then travel as an
archive among the attempt's own, for the executor to unpack. This file is run by its path, and imports only the standard library.
"""

import ctypes
import json
import os
import subprocess
import sys
import tarfile
import time
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36
# The archive of a failed job's logs lies in pieces whose names begin with this.
ARCHIVE = "logs.tar.gz."
# A worker keeps files of up to this size whole, and four of them.
PIECE_BYTES = 16 << 20


def main() -> None:
    job = json.load(sys.stdin)
    os.umask(job["umask"])
    if not run(job["command"], job["environment"], job["logs"]):
        pack(job["logs"])
        sys.exit(1)


def pack(logs: list[str]) -> None:
    """Each log has its place in the list as its name."""
    splitting = ["split", f"--bytes={PIECE_BYTES}", "-", ARCHIVE]
    with (
        subprocess.Popen(splitting, stdin=subprocess.PIPE) as split,
        tarfile.open(fileobj=split.stdin, mode="w|gz", dereference=True) as archive,
    ):
        for number, log in enumerate(logs):
            if Path(log).exists():
                archive.add(log, arcname=str(number))


def run(command: str, environment: dict[str, str], logs: list[str]) -> bool:
    # Every job would write the same `__pycache__`, and so clash with the others.
    inherited = os.environ | {"PYTHONDONTWRITEBYTECODE": "1", "TMPDIR": os.getcwd()}
    del inherited["PACTFS_TXN"]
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
