"""Snakemake on a real cluster."""

import os
import shutil
import signal
import subprocess
import sys

import pytest
from conftest import Workflow, new_cluster
from mounted_cluster import REPOSITORY, eventually, finish

EXAMPLE = REPOSITORY / "examples/snakemake"
RESULTS = ["calls/genotypes.tsv", "calls/reads.tsv"]


def test_the_guide():
    with new_cluster() as cluster:
        output = cluster.run_guide("snakemake.md")
    assert "4000\t1/1\t0/0\t0/0\t0/0\n8000\t0/0\t1/1\t0/0\t0/0\n" in output
    assert "Nothing to be done" in output


def test_a_real_pipeline_gives_a_local_disks_results_though_a_worker_and_the_coordinator_are_killed(tmp_path):
    with new_cluster() as cluster:
        cluster.run(REPOSITORY / "examples/variants/make-data")
        workflow = Workflow(cluster, cluster.files / "examples/run1")
        shutil.copytree(EXAMPLE, workflow.folder, dirs_exist_ok=True)
        local = shutil.copytree(workflow.folder, tmp_path / "local")
        cluster.run("snakemake", "--cores", "4", cwd=local)

        # So that the kills find rules that have written some of their outputs, and not the others.
        rules = (workflow / "Snakefile").read_text()
        workflow.write(rules.replace("&& samtools index", "&& hold {wildcards.sample} && samtools index"))
        samples = [f"sample{number}" for number in range(1, 5)]
        snakemake = workflow.start()
        workflow.await_held(snakemake, *samples)
        assert os.listdir(workflow / "aligned") == []
        cluster.nodes("kill", next(it["worker"] for it in workflow.attempts() if it["outcome"] == "running"))
        workflow.free(*samples)
        cluster.nodes("kill", cluster.json("status")["coordinator"])
        finish(snakemake)

        assert any(attempt["outcome"] == "interrupted" for attempt in workflow.attempts())
        for result in RESULTS:
            assert (workflow / result).read_text() == (local / result).read_text() != ""
        for sample in samples:
            view = ["samtools", "view", f"aligned/{sample}.bam", "chr1"]
            assert cluster.run(*view, cwd=workflow.folder) == cluster.run(*view, cwd=local)
        assert sorted(os.listdir(workflow / "calls")) == sorted(os.listdir(local / "calls"))
        assert (workflow / "calls/all.vcf").stat().st_mode & 0o222 == 0
        assert "Nothing to be done" in workflow.run()


BODIES = {
    "shell": 'shell: "echo 1 > a; echo 1 > stray; echo said > {log}; hold half; test -z {config[fail]}; echo 2 > b"',
    "run": """run:
        for name in "a", "stray": print(1, file=open(name, "w"), flush=True)
        shell("echo said > {log}; hold half")
        assert not config["fail"]
        print(2, file=open("b", "w"), flush=True)""",
    "script": 'script: "script.sh"',
}
SCRIPT = """echo 1 > a; echo 1 > stray; echo said > log; touch {0}/half.held
until [ -e {0}/half.free ]; do sleep 0.05; done; [ -z "${{snakemake_config[fail]}}" ] || exit 1; echo 2 > b"""


@pytest.mark.parametrize("kind", BODIES)
def test_outputs_appear_together_or_only_the_log_does(workflow, kind):
    workflow.write(f'config.setdefault("fail", "")\nrule two:\n    output: "a", "b"\n    log: "log"\n    {BODIES[kind]}\n')
    (workflow / "script.sh").write_text(SCRIPT.format(workflow.signals))
    snakemake = workflow.start("--keep-incomplete", "--config", "fail=yes")
    workflow.await_held(snakemake, "half")
    assert workflow.names() == ["script.sh"]
    workflow.free("half")
    assert "said" in finish(snakemake, code=1)
    assert workflow.names() == ["log", "script.sh"]
    assert (workflow / "log").read_text() == "said\n"

    workflow.run()
    assert workflow.names() == ["a", "b", "log", "script.sh", "stray"]


def test_a_rule_gets_its_threads_and_memory_and_its_log_survives_running_out(workflow):
    (workflow / "greedy.py").write_text("import time; time.sleep(1); held = b'x' * 500_000_000; time.sleep(2)")
    workflow.write(f"""
rule greedy:
    output: "out"
    log: "log"
    threads: 3
    resources: mem_mb=lambda _, attempt: 100 * attempt**3
    shell: "echo starting > {{log}}; {sys.executable} greedy.py; echo {{threads}} > out"
""")
    assert "memory" in workflow.run(code=1)
    assert workflow.names() == ["greedy.py", "log"]
    assert "starting" in (workflow / "log").read_text()

    workflow.run("--retries", "1")
    assert (workflow / "out").read_text() == "3\n"
    [attempt] = workflow.attempts()
    assert (attempt["cores"], attempt["memory_bytes"]) == (3, (800 + 200) << 20)


def test_jobs_that_list_the_folders_in_which_others_write_do_not_conflict(workflow):
    names = [f"s{number}" for number in range(12)]
    workflow.write("""
SAMPLES = glob_wildcards("{sample}.in").sample
rule all:
    input: expand("out/{sample}", sample=SAMPLES)
rule one:
    input: "{sample}.in"
    output: "out/{sample}"
    shell: "ls out; mkdir -p side; touch side/{wildcards.sample}; hold {wildcards.sample}; cp {input} {output}"
""")
    for name in names:
        (workflow / f"{name}.in").write_text(name)
    snakemake = workflow.start()
    workflow.await_held(snakemake, *names)
    workflow.free(*names)
    finish(snakemake)
    assert sorted(os.listdir(workflow / "out")) == sorted(os.listdir(workflow / "side")) == sorted(names)
    assert [job["attempts"] for job in workflow.jobs()] == [1] * len(names)


def test_links_folders_removals_and_late_writers_come_out_as_on_a_disk(workflow):
    workflow.write("""
rule odd:
    input: "linked"
    output: directory("tree"), "hard", "soft", "copied", "late.gz"
    benchmark: "benchmark"
    shell: '''mkdir -p tree/empty; echo new > tree/new; ln real hard; ln -s "$(realpath linked)" soft; cp -a linked copied
        rm doomed; : <> opened; echo more >> appended; echo late | tee >(sleep 1; gzip > late.gz) 2> /dev/null > late.gz'''
""")
    (workflow / "tree").mkdir()
    for name in "real", "opened", "doomed", "appended", "tree/old":
        (workflow / name).write_text(f"{name}\n")
    (workflow / "linked").symlink_to(workflow / "real")
    inode = (workflow / "opened").stat().st_ino
    assert "somebody else" not in workflow.run()
    assert workflow.names() == "appended benchmark copied hard late.gz linked opened real soft tree".split()
    assert sorted(os.listdir(workflow / "tree")) == [".snakemake_timestamp", "empty", "new"]
    assert (workflow / "soft").readlink() == (workflow / "copied").readlink() == workflow / "real"
    assert (workflow / "hard").read_text() == "real\n" and (workflow / "opened").stat().st_ino == inode
    assert (workflow / "appended").read_text() == "appended\nmore\n"
    assert workflow.cluster.run("zcat", workflow / "late.gz") == "late\n"


def test_checkpoints_shadows_and_groups_work(workflow):
    workflow.write("""
def pieces(_):
    return expand("twice/{n}", n=sorted(glob_wildcards(checkpoints.split.get().output[0] + "/{n,[0-9]}").n))
rule all:
    input: pieces
    output: "all"
    shadow: "shallow"
    shell: "cat {input} > junk; cp junk {output}"
checkpoint split:
    output: directory("pieces")
    shell: "mkdir pieces; echo a > pieces/1; echo b > pieces/2"
rule once:
    input: "pieces/{n}"
    output: temp("once/{n}")
    group: "both"
    shell: "cp {input} {output}"
rule twice:
    input: "once/{n}"
    output: "twice/{n}"
    group: "both"
    shell: "cat {input} {input} > {output}"
""")
    workflow.run()
    assert (workflow / "all").read_text() == "a\na\nb\nb\n" and "junk" not in workflow.names()
    assert "Nothing to be done" in workflow.run()


def test_a_failed_update_leaves_the_file_as_it_was(workflow):
    workflow.write('rule grow:\n    output: update("table")\n    shell: "echo more >> table; false"\n')
    (workflow / "table").write_text("precious\n")
    workflow.run("--force", code=1)
    assert (workflow / "table").read_text() == "precious\n"


@pytest.mark.parametrize("theirs", ["tree/new", "tree/deep/new", "tree/deep/old"])
@pytest.mark.parametrize("steps", ["rm -r tree; mkdir tree", "mv tree aside; mkdir tree; rm -r aside"])
def test_removing_a_folder_fails_if_others_have_written_there_meanwhile(workflow, theirs, steps):
    workflow.write(f'rule tidy:\n    output: "out"\n    shell: "hold tidy; {steps}; touch out"\n')
    (workflow / "tree/deep").mkdir(parents=True)
    (workflow / "tree/deep/old").write_text("old")
    snakemake = workflow.start()
    workflow.await_held(snakemake, "tidy")
    (workflow / theirs).write_text("new")
    workflow.free("tidy")
    assert "somebody else changed" in finish(snakemake, code=1)
    assert workflow.names() == ["tree"] and (workflow / theirs).read_text() == "new"


def rewrite_unnoticeably(path, text):
    """The file keeps its size and its time."""
    before = path.stat()
    path.write_text(text)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def test_a_chmod_does_not_put_back_the_bytes_of_the_rules_snapshot(workflow):
    workflow.write('rule share:\n    output: "out"\n    shell: "hold share; chmod 664 rewritten replaced; touch rewritten out"\n')
    for name in "rewritten", "replaced":
        (workflow / name).write_text("old")
        (workflow / name).chmod(0o644)
    snakemake = workflow.start()
    workflow.await_held(snakemake, "share")
    (workflow / "rewritten").write_text("new")
    (workflow / "replaced").unlink()
    (workflow / "replaced").write_text("new")
    workflow.free("share")
    finish(snakemake)
    for name in "rewritten", "replaced":
        assert ((workflow / name).read_text(), (workflow / name).stat().st_mode & 0o777) == ("new", 0o664)


def test_a_chmod_of_a_file_that_another_has_removed_fails_as_on_a_disk(workflow):
    workflow.write('rule share:\n    output: "out"\n    shell: "hold share; chmod 664 removed; touch out"\n')
    (workflow / "removed").write_text("old")
    (workflow / "removed").chmod(0o644)
    snakemake = workflow.start()
    workflow.await_held(snakemake, "share")
    (workflow / "removed").unlink()
    workflow.free("share")
    assert "chmod: cannot access" in finish(snakemake, code=1)
    assert workflow.names() == []


@pytest.mark.parametrize("change", ["echo mine >> shared", "rm shared", "ln -sf out shared", "mv shared moved"])
def test_a_rule_that_changes_what_somebody_else_has_changed_fails_and_its_log_says_why(workflow, change):
    workflow.write(f'rule late:\n    output: "out"\n    log: "log"\n    shell: "hold late; {change}; touch out log"\n')
    (workflow / "shared").write_text("old")
    snakemake = workflow.start()
    workflow.await_held(snakemake, "late")
    rewrite_unnoticeably(workflow / "shared", "new")
    workflow.free("late")
    assert "/shared while this rule ran" in finish(snakemake, code=1)
    assert workflow.names() == ["log", "shared"] and (workflow / "shared").read_text() == "new"
    assert "/shared while this rule ran" in (workflow / "log").read_text()


@pytest.mark.parametrize(("theirs", "code"), [("same\n", 0), ("else\n", 1)])
def test_making_a_file_that_somebody_else_has_made_clashes_unless_it_has_the_same_bytes(workflow, theirs, code):
    workflow.write('rule index:\n    output: "out"\n    shell: "hold index; echo same > ref.fai; touch out"\n')
    snakemake = workflow.start()
    workflow.await_held(snakemake, "index")
    (workflow / "ref.fai").write_text(theirs)
    workflow.free("index")
    assert ("/ref.fai while this rule ran" in finish(snakemake, code)) == bool(code)
    assert (workflow / "ref.fai").read_text() == theirs


@pytest.mark.parametrize("make", ["touch", "ln -s out"])
def test_a_folder_that_holds_others_work_is_not_replaced(workflow, make):
    workflow.write(f'rule swap:\n    output: "out"\n    shell: "hold swap; rmdir shared; {make} shared; touch out"\n')
    (workflow / "shared").mkdir()
    snakemake = workflow.start()
    workflow.await_held(snakemake, "swap")
    (workflow / "shared/theirs").touch()
    workflow.free("swap")
    assert "somebody else changed" in finish(snakemake, code=1)
    assert workflow.names() == ["shared"] and os.listdir(workflow / "shared") == ["theirs"]


def test_a_failed_rule_does_not_remove_the_folders_of_its_logs(workflow):
    workflow.write("""
rule fails:
    output: "out"
    log: "remade/log", "removed/log"
    shell: "rm -r remade removed; mkdir remade; echo said > remade/log; false"
""")
    for name in "remade", "removed":
        (workflow / name).mkdir()
        (workflow / name / "other").write_text("precious")
    workflow.run(code=1)
    assert (workflow / "remade/other").read_text() == (workflow / "removed/other").read_text() == "precious"
    assert (workflow / "remade/log").read_text() == "said\n"


def test_a_rule_that_leaves_a_writer_outside_its_process_group_fails(workflow):
    workflow.write("""
rule early:
    output: "out"
    shell: "echo half > out; setsid sh -c 'sleep 60; echo rest' >> out 2> /dev/null &"
""")
    assert "left a process running" in workflow.run("--keep-incomplete", code=1)
    assert workflow.names() == []


def test_a_job_that_a_killed_snakemake_left_cannot_overwrite_the_next_runs_output(workflow):
    workflow.write('rule one:\n    output: "out"\n    shell: "hold {config[run]}; echo {config[run]} > out"\n')
    first = workflow.start("--config", "run=first", process_group=0)
    workflow.await_held(first, "first")
    os.killpg(first.pid, signal.SIGKILL)
    [left] = workflow.jobs()
    workflow.free("second")
    workflow.run("--nolock", "--rerun-incomplete", "--config", "run=second")
    assert [(job["state"], job["id"] == left["id"]) for job in workflow.jobs()] == [("published", False)]
    workflow.free("first")
    assert (workflow / "out").read_text() == "second\n"


def test_an_interrupt_cancels_the_jobs(workflow):
    workflow.write('rule one:\n    output: "out"\n    shell: "touch out; hold one"\n')
    snakemake = workflow.start(process_group=0)
    workflow.await_held(snakemake, "one")
    os.killpg(snakemake.pid, signal.SIGINT)
    finish(snakemake, code=1)
    assert [job["state"] for job in workflow.jobs()] == ["cancelled"] and workflow.names() == []


def test_what_could_not_be_atomic_or_could_never_run_is_refused(workflow, tmp_path):
    workflow.write(
        f'rule away:\n    output: "{tmp_path}/out"\n    shell: "touch {{output}}"\n'
        'rule wide:\n    output: "wide"\n    threads: 999\n    shell: "touch wide"\n'
    )
    assert "would not appear atomically" in workflow.run("away", code=1)
    assert "999 cores" in workflow.run("wide", code=1)
    assert "is not in pactfs" in workflow.run("wide", "--directory", tmp_path, code=1)


@pytest.mark.parametrize("before", [None, "verdict\n"])
def test_jobs_that_append_the_same_line_each_add_it(workflow, before):
    workflow.write("""
rule all:
    input: "a.done", "b.done", "c.done"
rule check:
    output: "{sample}.done"
    shell: "hold {wildcards.sample}; echo PASS >> verdicts; echo same > index; touch {output}"
""")
    if before:
        (workflow / "verdicts").write_text(before)
    snakemake = workflow.start()
    workflow.await_held(snakemake, *"abc")
    workflow.free(*"abc")
    finish(snakemake)
    assert (workflow / "verdicts").read_text() == (before or "") + "PASS\n" * 3


@pytest.mark.parametrize("output", ['update("ledger")', '"ledger"'])
def test_a_job_that_clashes_on_its_output_leaves_that_file_alone(workflow, output):
    workflow.write(f'rule enter:\n    output: {output}\n    shell: "hold enter; echo rule >> ledger"\n')
    (workflow / "ledger").write_text("old\n")
    snakemake = workflow.start("--force")
    workflow.await_held(snakemake, "enter")
    (workflow / "ledger").write_text("theirs\n")
    theirs = workflow.stat("ledger")
    workflow.free("enter")
    assert "somebody else changed" in finish(snakemake, code=1)
    assert workflow.stat("ledger") == theirs


def test_the_old_output_of_a_failed_job_stays_and_is_still_out_of_date(workflow):
    rule = 'rule make:\n    output: "out"\n    shell: "echo {} > out; test ! -e broken"\n'
    workflow.write(rule.format("old"))
    workflow.run()
    workflow.write(rule.format("new"))
    (workflow / "broken").touch()
    workflow.run(code=1)
    assert (workflow / "out").read_text() == "old\n"
    (workflow / "broken").unlink()
    workflow.run()
    assert (workflow / "out").read_text() == "new\n"


def test_files_that_a_rule_changes_or_moves_keep_their_owners_groups_copies_and_coding(workflow):
    cluster, top = workflow.cluster, f"/{workflow.folder.name}"
    workflow.write("""
rule change:
    output: "out"
    shell: '''echo more >> appended; echo more >> linked; touch touched out; sed -i s/e/E/ edited; mv tree moved-tree
        mv renamed moved; echo more >> moved; mv left spare; mv right left; mv spare right
        cp -a parted spare; echo more >> spare; mv spare parted'''
""")
    (workflow / "tree").mkdir()
    fates = {name: name for name in ("appended", "linked", "touched", "edited", "parted")}
    fates |= {"renamed": "moved", "left": "right", "right": "left", "tree/leaf": "moved-tree/leaf", "tree": "moved-tree"}
    for number, name in enumerate(fates):
        if name != "tree":
            (workflow / name).write_text(f"{name}\n")
        # The others are replaced by new files, which take those settings from their folder.
        if name not in ("edited", "parted"):
            cluster.run("pactfs", "set-coding", "8+4", f"{top}/{name}")
            cluster.run("pactfs", "set-copies", 2, f"{top}/{name}")
        owner = "" if name in ("edited", "parted", "tree") else "carol"
        cluster.run("pactfs", "chown", f"{owner}:group{number}", f"{top}/{name}")
    for name in "linked", "parted":
        os.link(workflow / name, workflow / f"{name}-too")

    def kept(names):
        return [[found.get(key) for key in ("owner", "group", "copies", "coding")] for found in map(workflow.stat, names)]

    before = kept(fates)
    workflow.run()
    assert kept(fates.values()) == before
    texts = [(workflow / name).read_text() for name in ("moved", "left", "right", "edited", "linked-too", "parted", "parted-too")]
    assert texts == ["renamed\nmore\n", "right\n", "left\n", "Edited\n", "linked\nmore\n", "parted\nmore\n", "parted\n"]
    assert not {"renamed", "spare", "tree"} & set(workflow.names())


def test_an_append_does_not_undo_anothers_chmod(workflow):
    workflow.write('rule add:\n    output: "out"\n    shell: "hold add; echo more >> table; touch out"\n')
    (workflow / "table").write_text("old\n")
    snakemake = workflow.start()
    workflow.await_held(snakemake, "add")
    (workflow / "table").chmod(0o600)
    workflow.free("add")
    finish(snakemake)
    assert workflow.stat("table")["mode"] == 0o600


def test_a_job_that_a_killed_snakemake_left_is_cancelled_though_its_rule_was_renamed(workflow):
    rule = 'rule {0}:\n    output: "out"\n    shell: "hold {0}; echo {0} > out"\n'
    workflow.write(rule.format("first"))
    first = workflow.start(process_group=0)
    workflow.await_held(first, "first")
    os.killpg(first.pid, signal.SIGKILL)
    workflow.write(rule.format("second"))
    workflow.free("second")
    workflow.run("--nolock", "--rerun-incomplete")
    states = sorted(job["state"] for job in workflow.jobs())
    workflow.free("first")
    assert states == ["cancelled", "published"]


@pytest.mark.parametrize(
    "steps",
    [
        "cp -p cohort out",
        "mv cohort out; sed -i s/p/P/ out",
        "mv cohort out; cp -a out cohort",
    ],
)
def test_a_copy_by_cp_p_keeps_its_group(workflow, steps):
    workflow.write(f'rule copy:\n    output: "out"\n    shell: "{steps}"\n')
    (workflow / "cohort").write_text("patient 1\n")
    workflow.cluster.run("pactfs", "chown", ":patients", f"/{workflow.folder.name}/cohort")
    workflow.run()
    assert workflow.stat("out")["group"] == "patients"


def test_copies_and_backups_of_hard_linked_and_private_files_come_out_as_on_a_disk(workflow):
    workflow.write("""
rule copy:
    output: touch("out")
    shell: "touch raw; cp -a staged mine; rm staged; cp -a parted spare; mv spare parted; sed -i.bak s/s/S/ cohort"
""")
    for name in "raw", "cohort":
        (workflow / name).write_text("secret")
    for name in "staged", "parted":
        os.link(workflow / "raw", workflow / name)
    workflow.cluster.run("pactfs", "chown", ":patients", f"/{workflow.folder.name}/cohort")
    workflow.run()
    assert [workflow.stat(name)["links"] for name in ("raw", "mine", "parted")] == [1, 1, 1]
    assert workflow.stat("cohort")["group"] == workflow.stat("cohort.bak")["group"] == "patients"


def run_as(workflow, user, code=0):
    cluster, key = workflow.cluster, workflow.signals / f"{user}.toml"
    cluster.run("pactfs", "user", "add", user, "--out", key)
    cluster.run("pactfs", "chown", user, f"/{workflow.folder.name}")
    with cluster.another_mount("--cluster", key) as files:
        return Workflow(cluster, files / workflow.folder.name).run("--pactfs-cluster", key, code=code)


def test_a_mount_that_remembers_listings_shows_each_jobs_outputs(workflow):
    workflow.write('rule all:\n    input: "a.o", "b.o"\nrule make:\n    output: touch("{name}.o")\n    shell: "true"\n')
    with workflow.cluster.another_mount() as files:
        Workflow(workflow.cluster, files / workflow.folder.name).run()
    assert workflow.names() == ["a.o", "b.o"]


def test_a_rule_removes_a_file_that_the_submitter_may_remove_but_not_read(workflow):
    workflow.write('rule clear:\n    output: touch("out")\n    shell: "rm -rf shared"\n')
    (workflow / "shared").mkdir()
    (workflow / "shared").chmod(0o777)
    (workflow / "shared/private").touch(0o600)
    run_as(workflow, "dora")
    assert workflow.names() == ["out"]


def test_a_rule_sees_how_many_links_a_file_has(workflow):
    workflow.write('rule count:\n    output: "out"\n    shell: "stat -c %h a > out"\n')
    (workflow / "a").touch()
    os.link(workflow / "a", workflow / "b")
    workflow.run()
    assert (workflow / "out").read_text() == "2\n"


def test_a_rule_that_links_or_else_copies_anothers_file_may_change_the_result(workflow):
    workflow.write('rule stage:\n    output: "out"\n    shell: "ln ref out || cp ref out; printf + >> out"\n')
    (workflow / "ref").write_text("ACGT")
    run_as(workflow, "erin")
    assert [(workflow / name).read_text() for name in ("ref", "out")] == ["ACGT", "ACGT+"]


def test_a_link_to_a_file_that_the_submitter_may_only_read_is_refused_as_on_a_disk(workflow):
    workflow.write('rule stage:\n    output: "out"\n    shell: "ln ref out"\n')
    (workflow / "ref").write_text("ACGT")
    assert "Permission denied" in run_as(workflow, "ada", code=1)


def test_a_failed_rule_keeps_a_long_log_and_a_folder_of_logs_whole(workflow):
    workflow.write("""
rule noisy:
    output: "out"
    log: "long", "more"
    shell: "head -c 20000000 /dev/urandom > long; mkdir -p more/deep; cksum < long > more/deep/sum; false"
""")
    workflow.run(code=1)
    assert workflow.cluster.run("sh", "-c", "cksum < long", cwd=workflow.folder) == (workflow / "more/deep/sum").read_text()


def test_of_two_rules_with_one_log_the_later_replaces_it(workflow):
    rule = 'rule {0}:\n    output: "{0}"\n    log: "log"\n    shell: "hold {0}; echo {0} > log; touch {0}"\n'
    workflow.write('rule all:\n    input: "a", "b"\n' + rule.format("a") + rule.format("b"))
    snakemake = workflow.start()
    workflow.await_held(snakemake, "a", "b")
    workflow.free("a")
    eventually((workflow / "a").exists)
    workflow.free("b")
    finish(snakemake)
    assert (workflow / "log").read_text() == "b\n"


def test_a_copy_onto_an_old_file_is_no_hard_link(workflow):
    workflow.write('rule copy:\n    output: touch("out")\n    shell: "cp -a staged mine; rm staged"\n')
    for name in "raw", "mine":
        (workflow / name).write_text(name)
    os.link(workflow / "raw", workflow / "staged")
    workflow.run()
    assert ((workflow / "mine").read_text(), workflow.stat("mine")["links"]) == ("raw", 1)


@pytest.mark.parametrize("link", ["old/b", "outside"])
def test_a_moved_folder_keeps_its_hard_links(workflow, link):
    workflow.write('rule move:\n    output: touch("out")\n    shell: "mv old new"\n')
    (workflow / "old").mkdir()
    (workflow / "old/a").touch()
    os.link(workflow / "old/a", workflow / link)
    workflow.run()
    assert workflow.stat("new/a")["links"] == 2


def test_a_copy_of_anothers_file_is_the_submitters_though_the_original_is_removed(workflow):
    workflow.write('rule take:\n    output: touch("out")\n    shell: "cp -a theirs mine; rm theirs"\n')
    (workflow / "theirs").write_text("reads")
    workflow.cluster.run("pactfs", "chown", "carol", f"/{workflow.folder.name}/theirs")
    workflow.run()
    assert workflow.stat("mine")["owner"] == workflow.stat("out")["owner"]


def test_so_is_a_copy_of_anothers_folder(workflow):
    workflow.write('rule take:\n    output: touch("out")\n    shell: "cp -a theirs mine; rm -r theirs"\n')
    (workflow / "theirs").mkdir()
    (workflow / "theirs/f").write_text("reads")
    workflow.cluster.run("pactfs", "chown", "carol", f"/{workflow.folder.name}/theirs/f")
    workflow.run()
    assert workflow.stat("mine/f")["owner"] == workflow.stat("out")["owner"]


def test_a_file_that_is_renamed_to_a_vacated_name_and_changed_keeps_its_group(workflow):
    workflow.write('rule rotate:\n    output: touch("out")\n    shell: "mv cur prev; mv new cur; echo more >> cur"\n')
    for name, group in ("cur", "lab"), ("new", "patients"):
        (workflow / name).write_text(name)
        workflow.cluster.run("pactfs", "chown", f":{group}", f"/{workflow.folder.name}/{name}")
    workflow.run()
    assert [workflow.stat(name)["group"] for name in ("prev", "cur")] == ["lab", "patients"]


@pytest.mark.parametrize(
    "steps",
    [
        "mv a c; printf + >> c",
        "cp -a c a",
        "cp -a b a",
        "cp -a c a; rm c",
        "cp -a b a; rm b",
        "cp -a b c; rm b",
        "cp -a b a; rm d/x",
        "cp -a b c; mv c a",
        "cp -a b a; rm b; mv a c",
        "mv c a",
        "cp -a a c; rm a; mv c n; echo new > n",
        "ln -f b a",
        "ln -f a b; printf + >> b",
        "rm a; cp -a b a",
        "mv d e; cp -a e/y t; mv t e/y",
        "chmod -R u+w d; rm -rf d",
        "touch a; rm a",
        "echo new > a",
        "cat a2 > c; printf + >> a",
        "mv a t; sed -i s/a/A/ t",
        "cp -a d e; rm -r d; rm e/y",
        "cp -a a b; rm a; mv b n; echo new > n",
        "echo new > n; cp -a n a",
        "cp a n; printf + >> n; cp -a n a",
        "printf + >> a; stat -c %s a2 > c",
        "printf + >> a; cat a2 > c; truncate -s 1 a",
        "mv b a",
        "printf + >> a; rm a",
    ],
)
def test_a_files_other_hard_link_has_what_it_would_on_a_disk(workflow, tmp_path, steps):
    def files_in(top):
        paths = sorted(path for path in top.rglob("*") if path.is_file())
        return [(path.relative_to(top), path.read_text(), [it.name for it in paths if it.samefile(path)]) for path in paths]

    for top in workflow / "files", tmp_path:
        (top / "d").mkdir(parents=True)
        for name, *links in ["a", "a2"], ["b", "b2"], ["c"], ["d/x", "d/y"]:
            (top / name).write_text(name)
            for link in links:
                os.link(top / name, top / link)
    workflow.write(f'rule change:\n    output: touch("out")\n    shell: "cd files; {steps}"\n')
    workflow.run()
    subprocess.run(["bash", "-ec", steps], cwd=tmp_path, check=True)
    assert files_in(workflow / "files") == files_in(tmp_path)


@pytest.mark.parametrize("name", ["x", "y"])
def test_a_hard_link_in_a_moved_folder_can_be_made_private(workflow, name):
    workflow.write(f'rule move:\n    output: touch("out")\n    shell: "mv d e; chmod 600 e/{name}"\n')
    (workflow / "d").mkdir()
    (workflow / "d/x").write_text("reads")
    os.link(workflow / "d/x", workflow / "d/y")
    workflow.run()
    assert workflow.stat(f"e/{name}")["mode"] == 0o600


def test_the_last_chmod_counts_by_whichever_hard_link_it_is_made(workflow):
    workflow.write('rule close:\n    output: touch("out")\n    shell: "chmod 600 a; chmod 644 b"\n')
    (workflow / "a").write_text("reads")
    (workflow / "a").chmod(0o644)
    os.link(workflow / "a", workflow / "b")
    workflow.run()
    assert workflow.stat("a")["mode"] == 0o644


def test_rules_that_hard_link_one_input_can_be_run_again_side_by_side(workflow):
    workflow.write('rule all:\n    input: "a.o", "b.o"\nrule stage:\n    output: "{name}.o"\n    shell: "ln ref {output}"\n')
    (workflow / "ref").write_text("ACGT")
    for _ in range(2):
        workflow.run("--forceall")
        assert workflow.stat("ref")["links"] == 3


# The parent of the leader of the rule's process group is task.py.
KILL_THE_TASK = "kill -9 $(cut -d' ' -f4 /proc/$(cut -d' ' -f5 /proc/$$/stat)/stat)"


@pytest.mark.parametrize("end", ["false", KILL_THE_TASK], ids=["fails", "is-killed"])
def test_a_failed_rules_logs_replace_the_old_ones_and_spare_what_those_link_to(workflow, end):
    workflow.write(f"""
rule broken:
    output: "out"
    log: "soft", "hard"
    shell: "echo broke | tee soft hard; {end}"
""")
    for name in "report", "archived":
        (workflow / name).write_text("first\n")
    (workflow / "soft").symlink_to("report")
    os.link(workflow / "archived", workflow / "hard")
    workflow.run(code=1)
    assert [(workflow / name).read_text() for name in ("report", "archived")] == ["first\n"] * 2
    assert all("broke" in (workflow / name).read_text() for name in ("soft", "hard"))
    assert end == "false" or workflow.stat("soft")["mode"] == 0o600


def test_a_failed_rule_does_not_put_back_the_older_files_of_its_folder_of_logs(workflow):
    workflow.write('rule broken:\n    output: "out"\n    log: "logs"\n    shell: "echo broke > logs/ours; hold it; false"\n')
    (workflow / "logs").mkdir()
    for name in "ours", "theirs":
        (workflow / "logs" / name).write_text("first\n")
    snakemake = workflow.start()
    workflow.await_held(snakemake, "it")
    (workflow / "logs/theirs").write_text("second\n")
    workflow.free("it")
    finish(snakemake, code=1)
    assert [(workflow / "logs" / name).read_text() for name in ("ours", "theirs")] == ["broke\n", "second\n"]


def test_a_failed_rules_logs_are_no_more_open_than_it_made_them(workflow):
    workflow.write("""
rule broken:
    output: "out"
    log: "usual", "private", "link", "shared", "folder"
    shell: '''mkdir -m 700 folder closed; echo secret | tee usual private shared folder/file closed/file
        ln -s closed/file link; chmod 600 private shared; setfacl -m u:$(id -u):r shared; false'''
""")
    finish(workflow.start(umask=0o022), code=1)
    modes = {"usual": 0o644, "private": 0o600, "link": 0o600, "shared": 0o600, "folder": 0o700}
    assert {name: workflow.stat(name)["mode"] for name in modes} == modes
    assert {(workflow / name).read_text() for name in ("usual", "private", "link", "shared", "folder/file")} == {"secret\n"}


def test_they_stay_shared_by_their_folders_acl(workflow):
    workflow.write('rule broken:\n    output: "out"\n    log: "log"\n    shell: "echo said > log; false"\n')
    workflow.cluster.run("pactfs", "setfacl", "-m", "d:g:imaging:rX,d:o::-", f"/{workflow.folder.name}")
    workflow.run(code=1)
    assert workflow.stat("log")["mode"] == 0o640 and workflow.stat("log")["acl"]
