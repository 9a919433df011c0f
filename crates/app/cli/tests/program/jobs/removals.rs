//! What tasks remove may live on only in their job's output, so it is kept until that has been published.

use super::rig::{FAILPOINT, Rig, check_says};
use crate::support::can_mount;
use crate::support::eventually;

const ANN: &str = "pactfs --cluster ann.toml";
const BOB: &str = "pactfs --cluster bob.toml";

fn rig() -> Rig {
    let rig = Rig::without_accounts(1, 2);
    rig.sh("for user in ann bob; do pactfs user add $user --group lab --out $user.toml; done");
    rig.sh(&format!("echo x | {ANN} put - /in; {ANN} mkdir /out"));
    rig
}

/// The folder that a message about a job's end names.
#[track_caller]
fn folder_in(said: &str) -> String {
    folders_in(said).into_iter().next().unwrap_or_else(|| panic!("nothing is said to be kept: {said}"))
}

fn folders_in(said: &str) -> Vec<String> {
    let words = said.split([' ', ',', ';', '`', '\n']);
    words.filter(|word| word.starts_with("/.pactfs/removed/")).map(str::to_owned).collect()
}

#[test]
fn a_job_that_fails_keeps_what_its_task_moved_by_any_route() {
    let rig = rig();
    std::fs::write(rig.local.join("move.py"), "import shutil, sys\nshutil.move(*sys.argv[1:])").unwrap();
    rig.sh(&format!("{ANN} ln -s /reads /alias"));
    let routes = [
        ("mv $M/reads/a a; mv a $M$O/a", "reads/a"),
        ("pactfs mv /alias/a /alias/b; mv $M/reads/b kept", "reads/b"),
        ("mv $M/reads/a kept; touch kept", "reads/a"),
        ("mv $M/reads kept", "reads/a"),
        ("mv $M/reads $M/claimed; mv $M/claimed/a $M/taken; rmdir $M/claimed; mv $M/taken kept", "taken"),
        ("python3 $LOCAL/move.py $M/reads/a $M$O/a", "reads/a"),
        ("python3 $LOCAL/move.py $M/reads $M$O/a", "reads/a"),
        ("exec 3< $M/reads/a; rm $M/reads/a; cat <&3 > kept", "reads/a"),
        ("pactfs mv /reads $O/a || pactfs cp -r /reads $O/a; pactfs rm -r /reads", "reads/a"),
        ("pactfs cat /reads/a; pactfs rm /reads/a", "reads/a"),
        ("pactfs ln /reads/a $O/a; pactfs rm /reads/a", "reads/a"),
        ("pactfs cp /reads/a $O/a; pactfs cp /in /new; pactfs mv /new /reads/a", "reads/a"),
        ("pactfs cp /reads/a $O/a; pactfs cp /in /reads/a", "reads/a"),
        ("pactfs mkdir /new; pactfs mv /reads/a /new/a; pactfs cp -r /new $O/a; pactfs rm -r /new", "new/a"),
    ];
    for (command, kept_as) in routes {
        let mount = command.contains("$M");
        if mount && !can_mount() {
            continue;
        }
        rig.sh(&format!("echo precious | {ANN} put - /reads/a"));
        let command = format!("set -e; M=$PACTFS_MOUNT; O=$PACTFS_OUT; {command}; [ -e kept ] || touch kept; echo");
        let map = format!("map = {{ mount = {mount}, outputs = ['kept'], command = '{command}' }}");
        let spec = rig.spec("job", "/in", &format!("max_attempts = 1\n{map}\nreduce.command = 'false'"));
        let said = rig.refused(&format!("{ANN} job run {spec}"));
        check_says(&said, &["reduce task 0"]);
        let kept = format!("{}/map-00000/{kept_as}", folder_in(&said));
        assert_eq!(rig.sh(&format!("{ANN} cat {kept}")), "precious\n", "{command}");
        rig.refused(&format!("{BOB} cat {kept}"));
    }
}

#[test]
fn a_task_may_remove_a_file_of_which_it_leaves_a_copy_and_its_own_after_a_refused_move() {
    let rig = rig();
    let commands = [
        "pactfs get /reads/a kept; pactfs cp /reads/a /saved; pactfs rm /reads/a",
        "pactfs mv /reads $PACTFS_OUT/reads && exit 9; pactfs cp /in /reads/own; pactfs rm /reads/own; touch kept",
    ];
    for (number, command) in commands.into_iter().enumerate() {
        let map = format!("max_attempts = 1\nmap = {{ outputs = ['kept'], command = 'set -e; {command}' }}");
        let spec = rig.spec(&format!("job-{number}"), "/in", &map);
        rig.sh(&format!("echo precious | {ANN} put - /reads/a; {ANN} job run {spec}"));
    }
    rig.await_tidiness();
    assert_eq!(rig.sh(&format!("{ANN} ls /.pactfs/removed/ann")), "");
}

#[test]
fn a_file_that_is_newer_than_the_job_outlasts_its_cancellation_and_the_next_job_of_that_name() {
    let rig = rig();
    let setup = format!("setup.command = '''{FAILPOINT}; failpoint early'''");
    let map = "map.command = 'pactfs cat /late && pactfs rm /late; echo'";
    let reduce = format!("reduce.command = '''{FAILPOINT}; failpoint reducing'''");
    let spec = rig.spec("job", "/in", &format!("duplicates = false\n{setup}\n{map}\n{reduce}"));
    rig.arm("early");
    rig.arm("reducing");
    rig.sh(&format!("{ANN} job submit {spec}"));
    rig.reach("early");
    rig.sh(&format!("echo precious | {ANN} put - /late"));
    rig.release("early");
    rig.reach("reducing");
    assert!(!rig.exists("/late"));
    let folder = folder_in(&rig.sh(&format!("{ANN} job cancel job 2>&1")));
    rig.release("reducing");
    assert_eq!(folder_in(&rig.sh(&format!("{ANN} job status job"))), folder);
    rig.sh(&format!("{ANN} job run {spec}"));
    rig.await_tidiness();
    rig.sh(&format!("{ANN} mv {folder}/map-00000/late /late; {ANN} rm -r {folder}"));
    assert_eq!(rig.cat("/late"), b"precious\n");
}

#[test]
fn what_is_kept_outlasts_a_jobs_work_and_goes_only_if_resuming_publishes_it() {
    let rig = rig();
    rig.sh(&format!("printf 'a\\nb\\n' | {ANN} put - /samples"));
    let map = "map.command = 'set -e; pactfs cat /new/$PACTFS_LINE; pactfs rm /new/$PACTFS_LINE'";
    let spec =
        rig.spec("job", "/samples", &format!("format = 'each-line'\nkeep_going = true\nmax_attempts = 1\n{map}"));
    let fail = || folder_in(&rig.refused(&format!("echo precious | {ANN} put - /new/a; {ANN} job run --again {spec}")));
    let [overtaken, cancelled] = [fail(), fail()];
    rig.sh(&format!("{ANN} job cancel job"));
    let resumed = fail();
    assert_eq!(folder_in(&rig.refused(&format!("{ANN} job resume job"))), resumed);
    let said = rig.sh(&format!("echo late | {ANN} put - /new/b; {ANN} job resume job 2>&1"));
    assert_eq!(rig.output("job"), "precious\nlate\n");
    eventually("what the published job had kept was gone", || !rig.exists(&resumed));
    for said in [said, rig.sh(&format!("{ANN} job status job"))] {
        assert_eq!(folders_in(&said), [overtaken.as_str(), cancelled.as_str()]);
    }
    for folder in [overtaken, cancelled] {
        assert_eq!(rig.cat(&format!("{folder}/map-00000/new/a")), b"precious\n");
    }
}

#[test]
fn a_job_that_has_read_what_is_kept_is_stale_once_that_has_changed() {
    let rig = rig();
    let failing = rig.spec("failing", "/in", "max_attempts = 1\nsetup.command = 'pactfs rm /a'\nmap.command = 'false'");
    let said = rig.refused(&format!("echo old | {ANN} put - /a; {ANN} job run {failing}"));
    let kept = format!("{}/setup-00000/a", folder_in(&said));
    let run = format!("{ANN} job run {}", rig.spec("job", "/in", &format!("map.command = 'pactfs cat {kept}'")));
    check_says(&rig.sh(&format!("{run}; {run}")), &["up to date"]);
    check_says(&rig.refused(&format!("echo new | {ANN} put - {kept}; {run}")), &["has changed"]);
}

/// The new job takes the old one's status away, and may well publish without the samples that it had moved.
#[test]
fn a_job_tells_of_what_earlier_jobs_of_its_name_have_left() {
    let rig = rig();
    let stages = "max_attempts = 1\nsetup.command = 'pactfs rm /a || true'\nmap.command = 'pactfs cat /b'";
    let run = format!("{ANN} job run --again {} 2>&1", rig.spec("job", "/in", stages));
    let kept = folder_in(&rig.refused(&format!("echo precious | {ANN} put - /a; ({run}) >&2")));
    assert_eq!(folders_in(&rig.refused(&format!("({run}) >&2"))), [kept.as_str()]);
    assert_eq!(folders_in(&rig.sh(&format!("echo x | {ANN} put - /b; {run}"))), [kept.as_str()]);
    let other = rig.sh(&format!("{ANN} job run {} 2>&1", rig.spec("jo", "/in", "map.command = 'cat'")));
    let tidied = rig.sh(&format!("{ANN} rm -r {kept} /out/job; {run}"));
    assert!(folders_in(&(other + &tidied)).is_empty());
}

/// Tasks act with their submitter's rights, and so could not make that user's folder again.
#[test]
fn an_administrator_who_clears_out_what_is_kept_does_not_stop_jobs() {
    let rig = rig();
    rig.sh(&format!("printf 'a\\nb\\n' | {ANN} put - /samples; echo x | {ANN} put - /new/a"));
    let stages =
        "format = 'each-line'\nkeep_going = true\nmax_attempts = 1\nmap.command = 'pactfs rm /new/$PACTFS_LINE'";
    let said = rig.refused(&format!("{ANN} job run {}", rig.spec("job", "/samples", stages)));
    check_says(&said, &["is resumed and publishes"]);
    for folder in ["/.pactfs/removed", "/.pactfs/removed/ann"] {
        for command in [format!("pactfs rm -r {folder}"), format!("pactfs mv {folder} /aside")] {
            check_says(&rig.refused(&command), &["each job's folder"]);
        }
    }
    rig.sh(&format!("pactfs rm -r {}; echo x | {ANN} put - /new/b; {ANN} job resume job", folder_in(&said)));
}

#[test]
fn a_copy_of_the_root_has_what_is_kept_for_whoever_may_read_it() {
    let rig = rig();
    rig.sh(&format!("pactfs get -r / before; [ ! -e before/.pactfs ]; echo precious | {ANN} put - /reads/a"));
    let job = "max_attempts = 1\nmap.command = 'pactfs rm /reads/a; echo'\nreduce.command = 'false'";
    let said = rig.refused(&format!("{ANN} job run {}", rig.spec("job", "/in", job)));
    let kept = format!("{}/map-00000/reads/a", folder_in(&said));
    let copies = format!("pactfs get -r / all; {ANN} get -r / anns; {BOB} get -r / bobs; [ ! -e bobs/.pactfs ]");
    assert_eq!(rig.sh(&format!("{copies}; cat all{kept} anns{kept} all/in")), "precious\nprecious\nx\n");
    let exports = copies.replace("get -r", "export");
    let printed =
        rig.sh(&format!("rm -r all anns bobs; ({exports}) >&2; cat all{kept} anns{kept} all/in; ls all/.pactfs"));
    assert_eq!(printed, "precious\nprecious\nx\nremoved\n");
    check_says(&rig.refused("pactfs import all /"), &["all/.pactfs cannot be imported to /"]);
}
