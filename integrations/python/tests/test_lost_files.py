"""A joined transaction never commits without a file that one of its processes began, however that process ends."""

import shlex
import sys

import pytest

import pactfs

START = """
import multiprocessing, os, signal, sys, pactfs
home = sys.argv[1]
def write(close):
    file = pactfs.connect().open(f"{home}/data", "w")
    file.write("results")
    if close:
        file.close()
pactfs.connect().put(f"{home}/done", b"")
"""
OPEN = "file = pactfs.connect().open(f'{home}/data', 'w')\n"


@pytest.mark.parametrize(
    "script, commits",
    [
        (OPEN + "os._exit(0)", False),
        (OPEN + "file.close(); os._exit(0)", True),
        (OPEN + "os.kill(os.getpid(), signal.SIGKILL)", False),
        (OPEN + "os.wait() if os.fork() else (file.buffer.raw.discard(), os._exit(0))", False),
        (OPEN + "(os.wait(), file.close()) if os.fork() else sys.exit(0)", True),
        ("with multiprocessing.get_context('fork').Pool(1) as pool: pool.map(write, [False])", False),
        ("with multiprocessing.get_context('fork').Pool(2) as pool: pool.map(write, [True] * 4)", True),
    ],
)
def test_under_run_whatever_the_exit_status(cluster, client, home, script, commits):
    command = shlex.join([sys.executable, "-c", START + script, home]) + "; true"
    cluster.run("run", "--", "sh", "-c", command, code=0 if commits else 1)
    assert client.listdir(home) == ["data", "done"] * commits


def test_in_a_task(client, home):
    client.put(f"{home}/in", b"a\n")
    command = shlex.join([sys.executable, "-c", START + OPEN + "os._exit(0)", home])
    job = {"name": home[1:], "input": [f"{home}/in"], "output": f"{home}/out", "map": {"command": command}}
    with pytest.raises(pactfs.JobFailed, match="data was opened for writing and left unfinished"):
        client.jobs.run(job | {"max_attempts": 1})
    assert not client.exists(f"{home}/done")
