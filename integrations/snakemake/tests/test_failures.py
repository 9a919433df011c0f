"""A rule that fails or is interrupted leaves nothing that looks done."""

import os
import shutil
import signal

import pytest
from conftest import Workflow, await_file, new_cluster
from mounted_cluster import eventually, finish

# The parent of the leader of the rule's process group is task.py.
KILL_THE_TASK = "kill -9 $(cut -d' ' -f4 /proc/$(cut -d' ' -f5 /proc/$$/stat)/stat)"


@pytest.mark.parametrize(
    ("output", "log", "end"),
    [
        ('directory("made")', "made/deep/log", "false"),
        ('directory("made")', "made/deep/log", KILL_THE_TASK),
        ('"made/deep/log"', "made/deep/log", "false"),
        ('"made/deep/log"', "made", "false"),
    ],
    ids=["log in output", "killed", "log is output", "output in log"],
)
def test_a_failed_rules_log_does_not_make_its_output(workflow, output, log, end):
    workflow.write(f"""
rule assemble:
    output: {output}
    log: "{log}"
    shell: "mkdir -p made/deep; echo said | tee made/deep/log; [ -e mended ] || {end}; echo whole >> made/deep/log"
""")
    said = workflow.run(code=1)
    assert not (workflow / ("made" if "directory" in output else "made/deep/log")).exists()
    # Otherwise the job's own Snakemake has removed the log with the output, as on a disk.
    if end == KILL_THE_TASK:
        [kept] = [path for path in (workflow / ".snakemake/pactfs").glob("*.logs/**/*") if path.is_file()]
        assert "did not finish" in kept.read_text() and str(kept.parents[1]) in said
    (workflow / "mended").touch()
    workflow.run()
    assert (workflow / "made/deep/log").read_text() == "said\nwhole\n"


CALL = 'rule call:\n    output: "out"\n    params: config["genome"]\n    shell: "hold {params}; echo {params} > out"\n'


def start_with_program(workflow, tmp_path, script, *flags):
    """The executor finds a `pactfs` that runs `script` around `job submit`, which is `submit` there."""
    real = shutil.which("pactfs")
    (tmp_path / "pactfs").write_text(f"""#!/bin/bash
all=("$@"); submit() {{ {real} "${{all[@]}}"; }}
case "$*" in *"job submit"*) {script} ;; *) submit ;; esac
""")
    (tmp_path / "pactfs").chmod(0o755)
    environment = workflow.cluster.environment | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    return workflow.start(*flags, env=environment, process_group=0)


@pytest.mark.parametrize("order", ["submit; pause", "pause; submit"])
def test_an_interrupt_cancels_the_job_that_is_being_submitted(workflow, tmp_path, order):
    workflow.write(CALL)
    workflow.free("right")
    workflow.run("--config", "genome=right")
    pause = f"pause() {{ touch {tmp_path}/held; until [ -e {tmp_path}/free ]; do sleep 0.05; done; }}"
    snakemake = start_with_program(workflow, tmp_path, f"{pause}; {order}", "--config", "genome=wrong")
    await_file(snakemake, tmp_path / "held")
    os.killpg(snakemake.pid, signal.SIGINT)
    (tmp_path / "free").touch()
    finish(snakemake, code=1)
    states = [job["state"] for job in workflow.jobs()]
    workflow.free("wrong")
    assert states == ["cancelled"]


def test_a_job_that_commits_after_a_kill_during_its_submission_is_incomplete(workflow, tmp_path):
    workflow.write(CALL)
    workflow.free("right")
    workflow.run("--config", "genome=right")
    finish(start_with_program(workflow, tmp_path, "submit; kill -9 $PPID", "--config", "genome=wrong"), code=-9)
    workflow.free("wrong")
    eventually(lambda: (workflow / "out").read_text() == "wrong\n")
    workflow.run("--nolock", "--rerun-incomplete", "--config", "genome=right")
    assert (workflow / "out").read_text() == "right\n"


def test_a_job_whose_submission_seemed_to_fail_does_not_run_on(workflow, tmp_path):
    workflow.write(CALL)
    finish(start_with_program(workflow, tmp_path, "submit; exit 3", "--config", "genome=wrong"), code=1)
    states = [job["state"] for job in workflow.jobs()]
    workflow.free("wrong")
    assert states == ["cancelled"]


def test_a_job_that_is_cancelled_once_its_rule_has_committed_has_succeeded(tmp_path, monkeypatch):
    monkeypatch.setenv("PACTFS_FAILPOINTS", str(tmp_path))
    with new_cluster() as cluster:
        workflow = Workflow(cluster)
        workflow.write(CALL)
        workflow.free("right")
        (tmp_path / "task-committed").touch()
        snakemake = workflow.start("--config", "genome=right")
        await_file(snakemake, tmp_path / "task-committed.reached")
        cluster.run("pactfs", "job", "cancel", workflow.jobs()[0]["name"])
        (tmp_path / "task-committed.reached").unlink()
        finish(snakemake)
        assert "Nothing to be done" in workflow.run("--config", "genome=right")


def test_submitting_all_jobs_at_once_is_refused(workflow):
    workflow.write('rule one:\n    output: touch("out")\n')
    assert "--immediate-submit" in workflow.run("--immediate-submit", "--notemp", code=1)
    assert workflow.jobs() == []


@pytest.mark.parametrize(
    "flags",
    [[], pytest.param(["--executor", "local"], marks=pytest.mark.xfail(reason="old-snakemake-job-overwrites-new", strict=True))],
    ids=["local rule", "another executor"],
)
def test_a_job_that_a_killed_snakemake_left_is_cancelled_when_its_output_is_made_here(workflow, flags):
    workflow.write(CALL)
    first = workflow.start("--config", "genome=wrong", process_group=0)
    workflow.await_held(first, "wrong")
    os.killpg(first.pid, signal.SIGKILL)
    workflow.write("localrules: call\n" + CALL)
    workflow.free("right")
    workflow.run(*flags, "--nolock", "--rerun-incomplete", "--config", "genome=right")
    states = [job["state"] for job in workflow.jobs()]
    workflow.free("wrong")
    assert states == ["cancelled"]
