"""Small jobs and commands that each aim at one promise: tasks that conflict, clash, or want many cores or much memory."""

import gzip
import zlib

from content import COUNTERS, HOG_MIB, SAMPLE_LINES, WIDE_TASKS
from record import now

SPEC = """
name = "{name}"
input = ["{root}/list"]
format = "each-line"
output = "{root}/out"
max_attempts = {max_attempts}
env = {{ ROOT = "{root}" }}
[map]
{keys}
command = '''{command}'''
"""
COUNT = "n=$(pactfs cat $ROOT/count) && sleep 0.1 && echo $((n + 1)) | pactfs write --offset 0 $ROOT/count && echo $n"
LOSE = "pactfs cat $ROOT/count && sleep 0.3"
CLASH = "mkdir shared && echo $PACTFS_TASK > shared/same"
# `tail` holds all of its input until that is read. The command hides any failure, as a careless one would.
HOG = f"head -c {HOG_MIB}M /dev/zero | tail -c {HOG_MIB}M | (head -c 1 >&2; sleep 3; wc -c); echo $PACTFS_ATTEMPT"
SUBSTITUTE = 'seq "$1" | tee >(sleep 0.3; sort -nr | gzip | "$PACTFS" put - "$0") > /dev/null'


def count(load, user, root, _draw):
    """Every task adds one to the same file, and prints what it found there."""
    seen = _run_job(user, root, COUNTERS, COUNT)
    total = user.insist("read", path=f"{root}/count")["data"].decode()
    load.recorder.add("count", **seen, count=total, attempts=user.attempts(_name(root)))


def lose(load, user, root, _draw):
    """A task reads a file that its submitter keeps writing, so it can win only while a fault stops those writes."""

    def overwrite():
        user.call("write", path=f"{root}/count", offset=0, data=b"1")

    seen = _run_job(user, root, 1, LOSE, meanwhile=overwrite)
    load.recorder.add("lose", **seen, attempts=user.attempts(_name(root)))


def clash(load, user, root, _draw):
    load.recorder.add("clash", **_run_job(user, root, 2, CLASH, keys='outputs = ["shared"]'))


def crowd(load, user, root, draw):
    """Wants more cores than there are, for long enough that `rig.census` sees what it gets."""
    keys = f"cores = {draw.choice([2, 3, 4])}"
    load.recorder.add("crowd", **_run_job(user, root, WIDE_TASKS, "sleep 1.5; echo done", keys))


def hog(load, user, root, draw):
    """Needs three times its memory, which it gets at its third attempt if it is allowed that many."""
    max_attempts = draw.choice([1, 1000])
    seen = _run_job(user, root, 1, HOG, keys=f'memory = "{HOG_MIB // 3}MiB"', max_attempts=max_attempts)
    load.recorder.add("hog", **seen, max_attempts=max_attempts, attempts=user.attempts(_name(root)))


def substitute(load, user, root, _draw):
    """Under `pactfs run`, a file is written by a process that outlives the command."""
    start, path = now(), f"{root}/sorted.gz"
    answer = user.say("run", "--", "bash", "-c", SUBSTITUTE, path, SAMPLE_LINES)
    data = user.insist("read", path=path).get("data")
    crc = None if data is None else zlib.crc32(gzip.decompress(data))
    load.recorder.add("substitute", start=start, path=root, **answer, crc=crc)


def _run_job(user, root, tasks, command, keys="", max_attempts=1000, meanwhile=lambda: None):
    start, name = now(), _name(root)
    user.insist("mkdir", path=root, parents=True)
    user.insist("write", path=f"{root}/list", offset=0, data=b"task\n" * tasks)
    user.insist("write", path=f"{root}/count", offset=0, data=b"0\n")
    user.submit(name, SPEC.format(name=name, root=root, max_attempts=max_attempts, keys=keys, command=command))
    status = user.wait(name, meanwhile)
    output = {path: data.decode(errors="replace") for path, data in user.tree(f"{root}/out").items()}
    return dict(start=start, path=root, status=status, output=output)


def _name(root):
    return root.replace("/", "-").strip("-")
