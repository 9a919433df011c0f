"""A rule runs again only if that destroys nobody's work, and is not left with an input that has changed."""

import random
import subprocess

import pytest
from conftest import Workflow, await_file, new_cluster
from mounted_cluster import finish


def shell(command, folder):
    return subprocess.run(["bash", "-ec", command], cwd=folder, capture_output=True).returncode == 0


@pytest.mark.parametrize(
    ("ours", "theirs", "file"),
    [
        ("echo rule > notes", "sed -i.bak s/old/theirs/ notes", "notes"),
        ("echo rule > report/sum", "mkdir new; echo theirs > new/sum; mv report report.old; mv new report", "report/sum"),
        ("echo rule > report/sum", "mkdir new; echo theirs > new/sum; mv report report.old; ln -s new report", "new/sum"),
        ("mkdir -m 755 made; echo rule > made/sum", "mkdir -m 775 made; echo theirs > made/sum", "made/sum"),
        ("rm -rf made; mkdir -m 755 made", "mkdir -m 775 made; echo theirs > made/sum", "made/sum"),
    ],
)
def test_a_rule_fails_if_a_path_that_it_wrote_leads_to_anothers_work(workflow, ours, theirs, file):
    workflow.write(f'rule writes:\n    output: "out"\n    shell: "{ours}; hold it; touch out"\n')
    assert shell("mkdir report; echo old > notes", workflow.folder)
    snakemake = workflow.start()
    workflow.await_held(snakemake, "it")
    assert shell(theirs, workflow.folder)
    workflow.free("it")
    assert "somebody else changed" in finish(snakemake, code=1)
    assert (workflow / file).read_text() == "theirs\n" and "out" not in workflow.names()


@pytest.mark.parametrize(
    "making", ["mkdir -p made; chmod 2770 made", "mkdir -p made; setfacl -d -m g::rwx made", "cp -a model/. made"]
)
def test_rules_that_make_one_folder_alike_both_commit(workflow, making):
    command = making + "; hold {wildcards.n}; touch made/{wildcards.n} {output}"
    workflow.write(f'rule one:\n    output: "out{{n}}"\n    shell: "{command}"\n')
    assert shell("mkdir -p model/inner", workflow.folder)
    snakemake = workflow.start("out1", "out2")
    workflow.await_held(snakemake, 1, 2)
    workflow.free(1)
    await_file(snakemake, workflow / "out1")
    workflow.free(2)
    finish(snakemake)
    assert (workflow / "made/1").exists() and (workflow / "made/2").exists()


def test_a_rival_that_commits_between_the_check_and_the_commit_is_judged_alike(tmp_path, monkeypatch):
    monkeypatch.setenv("PACTFS_FAILPOINTS", str(tmp_path))
    with new_cluster() as cluster:
        for theirs, code, left in [
            ("echo theirs >> d/ledger", 1, "old\ntheirs\n"),
            ("echo rule >> d/ledger", 0, "old\nrule\nrule\n"),
            ("chmod 700 d", 0, "old\nrule\n"),
        ]:
            workflow = Workflow(cluster)
            workflow.write('rule enter:\n    output: "out"\n    shell: "echo rule >> d/ledger; touch out"\n')
            assert shell("mkdir d; echo old > d/ledger", workflow.folder)
            (tmp_path / "task-committing").touch()
            snakemake = workflow.start()
            await_file(snakemake, tmp_path / "task-committing.reached")
            assert shell(theirs, workflow.folder)
            (tmp_path / "task-committing.reached").unlink()
            assert ("/d/ledger while this rule ran" in finish(snakemake, code)) == bool(code)
            assert (workflow / "d/ledger").read_text() == left


CALL = 'rule call:\n    input: {}\n    output: "out"\n    shell: "x=$(cat in); hold $x; echo $x > out"\n'


@pytest.mark.parametrize(
    ("given", "change", "result"),
    [
        ('"in"', "echo new > real", "new"),
        ('"in"', "echo new > other; ln -sf other in", "new"),
        ('"in"', "touch real; ln real twin", "old"),
        ('ancient("in")', "echo new > real", "old"),
    ],
)
def test_a_rule_whose_input_changed_while_it_ran_runs_again(workflow, given, change, result):
    workflow.write(CALL.format(given))
    assert shell("echo old > real; ln -s real in", workflow.folder)
    snakemake = workflow.start()
    workflow.await_held(snakemake, "old")
    assert shell(change, workflow.folder)
    workflow.free("old", "new")
    assert ("so that runs again" in finish(snakemake)) == (result == "new")
    assert (workflow / "out").read_text() == f"{result}\n"


def test_one_whose_input_never_rests_fails_and_stays_incomplete(workflow):
    workflow.write(CALL.format('"in"'))
    (workflow / "in").write_text("0")
    snakemake = workflow.start()
    for run in range(3):
        workflow.await_held(snakemake, run)
        (workflow / "in").write_text(str(run + 1))
        workflow.free(run)
    assert "changed during each of 3 runs" in finish(snakemake, code=1)
    assert "incomplete" in workflow.run(code=1)


def test_one_that_changes_its_own_input_runs_once(workflow):
    workflow.write('rule add:\n    input: "a", "b", ".."\n    output: touch("out")\n    shell: "echo x >> a; sed -i s/$/x/ b"\n')
    assert shell("echo > a; echo > b", workflow.folder)
    workflow.run()
    assert [(workflow / name).read_text() for name in "ab"] == ["\nx\n", "x\n"]


EDITS = [
    "echo {who} > {a}",
    "echo {who} >> {a}",
    "sed -i s/^/{who}/ {a}",
    "sed -i.bak s/^/{who}/ {a}",
    "rm {a}",
    "mv {a} {b}",
    "cp {a} {b}",
    "chmod 640 {a}",
    "mkdir -p -m {mode} n; echo {who} > n/f",
    "mv d d.{who}; mkdir d; echo {who} > d/f",
    "rm -r d; mkdir d",
]


@pytest.mark.parametrize("seed", range(12))
def test_random_edits_beside_a_rival_come_out_as_on_a_disk_or_change_nothing(workflow, tmp_path, seed):
    """On a disk the rival, who comes second, is what is left wherever both wrote. Under a failure only the rival's edits are."""

    def draw(who):
        pairs = (chance.sample(["f", "g", "d/f", "d/g"], 2) for _ in range(2))
        return [chance.choice(EDITS).format(who=who, a=a, b=b, mode=chance.choice([755, 775])) for a, b in pairs]

    def files_in(top):
        return {str(path.relative_to(top)): path.read_text() for path in top.rglob("*") if path.is_file()}

    def on_a_disk(*commands):
        (top := tmp_path / str(chance.random())).mkdir()
        return files_in(top) if all(shell(command, top) for command in [start, *commands]) else None

    chance, start = random.Random(seed), "mkdir d; for name in f g d/f d/g; do echo $name > $name; done"
    while True:
        ours, theirs = "; ".join(draw("rule")), "; ".join(draw("rival"))
        if on_a_disk(ours) and (alone := on_a_disk(theirs)):
            break
    workflow.write(f'rule edit:\n    output: "out"\n    shell: "cd files; {ours}; hold it; touch ../out"\n')
    (workflow / "files").mkdir()
    assert shell(start, workflow / "files")
    snakemake = workflow.start()
    workflow.await_held(snakemake, "it")
    assert shell(theirs, workflow / "files")
    workflow.free("it")
    said, _ = snakemake.communicate()
    found, story = files_in(workflow / "files"), f"{ours} | {theirs}\n{said}"
    if snakemake.returncode:
        assert found == alone and "out" not in workflow.names(), story
        return
    assert found in (on_a_disk(ours, theirs), on_a_disk(theirs, ours)), story
    if rivals := {text for text in (on_a_disk(ours, theirs) or {}).values() if "rival" in text}:
        assert any("rival" in text for text in found.values()), f"{rivals} are lost: {story}"
