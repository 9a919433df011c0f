import sys
from pathlib import PurePosixPath

import pytest

import pactfs

# Its first attempt writes, and then fails.
TASK = """
import os, sys, pactfs
pactfs.connect().append(os.environ["PACTFS_OUT"] + "/attempts", os.environ["PACTFS_ATTEMPT"].encode())
sys.stdout.write(sys.stdin.read().upper())
sys.exit("bad luck" if os.environ["PACTFS_ATTEMPT"] == "0" else 0)
"""


def test_a_python_task_joins_its_attempt(client, home, tmp_path):
    (tmp_path / "task.py").write_text(TASK)
    client.put(f"{home}/in", b"b\na\nb\n")
    spec = {
        "name": home[1:],
        "input": [f"{home}/in"],
        "output": f"{home}/out",
        "duplicates": False,
        "map": {"command": f"{sys.executable} task.py", "files": [tmp_path / "task.py"]},
        "reduce": {"command": "uniq", "tasks": 1},
    }
    job = client.jobs.run(spec)
    assert (job.state, job.tasks, job.attempts) == ("published", 2, 3)
    assert (client.read(f"{home}/out/part-00000"), client.read(f"{home}/out/attempts")) == (b"A\nB\n", b"1")
    assert [it.stderr.strip() for it in client.jobs.attempts(job.name) if it.outcome == "failed"] == ["bad luck"]
    assert job.name in [it.name for it in client.jobs.list()]
    assert not client.jobs.cancel(job.name)


def test_a_job_that_fails_or_is_cancelled_raises(client, home, tmp_path):
    client.put(f"{home}/in", b"a\n")
    spec, name = tmp_path / "job.toml", home[1:]
    head = f"name = '{name}'\ninput = ['{home}/in']\noutput = '{home}/out'\nmax_attempts = 1\n"
    spec.write_text(head + "map.command = 'echo oops >&2; false'")
    with pytest.raises(pactfs.JobFailed, match="oops"):
        client.jobs.run(spec)

    spec.write_text(head + "map.command = 'sleep 600'")
    client.jobs.submit(spec)
    assert client.jobs.cancel(name) and client.jobs.status(name).state == "cancelled"
    with pytest.raises(pactfs.JobFailed, match="cancelled"):
        client.jobs.wait(name)
    with pytest.raises(ValueError, match="unknown field"):
        client.jobs.submit({"nmae": "typo"})


def test_a_failed_job_is_resumed_and_a_stale_one_is_not_joined(client, home):
    name = f"picky-{home[1:9]}"
    client.put(f"{home}/in/0", b"a\n")
    client.put(f"{home}/in/1", b"bad\n")
    spec = {"name": name, "input": [f"{home}/in"], "output": f"{home}/out", "replace": True, "keep_going": True}
    spec |= {"max_attempts": 1, "duplicates": False, "map": {"command": "grep -v bad"}}
    with pytest.raises(pactfs.JobFailed) as failure:
        client.jobs.run(spec)
    assert failure.value.status.kept_until_ms and failure.value.status.tasks_done == 1

    client.put(f"{home}/in/1", b"b\n")
    resumed = client.jobs.resume(name)
    assert resumed.attempts == 3 and client.jobs.run(spec).joined
    client.put(f"{home}/in/1", b"c\n")
    with pytest.raises(pactfs.errors.Exists):
        client.jobs.run(spec)
    assert client.jobs.run(spec, again=True).id != resumed.id
    with pytest.raises(pactfs.errors.NotFound):
        client.jobs.status(name, user="nobody")


@pytest.mark.parametrize("given", [str, lambda path: [PurePosixPath(path)]], ids=["one", "list"])
def test_resume_goes_on_past_a_change_that_is_accepted(client, home, given):
    name = f"lenient-{home[1:9]}"
    for path, content in {"in/0": b"a\n", "in/1": b"bad\n", "reference": b"old\n"}.items():
        client.put(f"{home}/{path}", content)
    spec = {"name": name, "input": [f"{home}/in"], "output": f"{home}/out", "keep_going": True, "max_attempts": 1}
    with pytest.raises(pactfs.JobFailed):
        client.jobs.run(spec | {"map": {"command": f"grep -v bad && pactfs cat {home}/reference"}})

    client.put(f"{home}/in/1", b"b\n")
    client.put(f"{home}/reference", b"new\n")
    with pytest.raises(pactfs.JobFailed, match=f"{home}/reference has changed"):
        client.jobs.resume(name)
    client.jobs.resume(name, accept=given(f"{home}/reference"))
    assert [client.read(f"{home}/out/part-0000{n}") for n in (0, 1)] == [b"a\nold\n", b"b\nnew\n"]


def test_a_job_reports_its_conflicts_duplicates_and_memory(client, home):
    name = f"sized-{home[1:9]}"
    client.put(f"{home}/list", b"a\nb\n")
    stage = {"command": "echo x > $PACTFS_LINE", "outputs": ["*"], "memory": "64MiB"}
    spec = {"name": name, "input": [f"{home}/list"], "format": "each-line", "output": f"{home}/out", "map": stage}
    status = client.jobs.run(spec | {"duplicates": False})
    assert client.listdir(f"{home}/out") == ["a", "b"]
    assert (status.conflicts, status.last_conflict, status.duplicates) == (0, None, 0)
    attempts = client.jobs.attempts(name)
    assert [(attempt.cores, attempt.memory_bytes) for attempt in attempts] == [(1, 64 << 20)] * 2
    assert status.peak_memory_bytes == max(attempt.peak_memory_bytes for attempt in attempts)
