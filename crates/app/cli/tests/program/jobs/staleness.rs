//! A job is up to date only if nothing that its tasks read has a newer version, and is resumed only if nobody else has changed that.

use super::rig::{FAILPOINT, Rig, check_says, succeeded};
use crate::support::can_mount;

/// A name, the stage's keys, a command that reads below `/DIR`, and the file there that is then written.
const ROUTES: [(&str, &str, &str, &str); 12] = [
    ("listed", "data = true", "cat $PACTFS_DATA/DIR/*", "b"),
    ("missing", "data = true", "cat $PACTFS_DATA/DIR/b || echo none", "b"),
    ("measured", "data = true", "stat -c %s $PACTFS_DATA/DIR/a", "a"),
    ("cat", "", "pactfs cat /DIR/a", "a"),
    ("absent", "", "pactfs cat /DIR/b || echo none", "b"),
    ("ls", "", "pactfs ls /DIR", "b"),
    ("copied", "", "pactfs cp /DIR/a $PACTFS_OUT/$PACTFS_LINE", "a"),
    ("tree", "", "pactfs cp -r /DIR $PACTFS_OUT/$PACTFS_LINE", "deep/a"),
    ("rewritten", "", "pactfs cat /DIR/a | tr a-z A-Z > new; pactfs put new /DIR/a", "a"),
    ("mounted", "mount = true", "cat $PACTFS_MOUNT/DIR/a", "a"),
    ("patched", "mount = true", "echo more >> $PACTFS_MOUNT/DIR/a; cat $PACTFS_MOUNT/DIR/a", "a"),
    ("browsed", "mount = true", "echo $PACTFS_MOUNT/DIR/*", "b"),
];

/// Gives each route's name and the file to write, with a spec whose task for a sample fails unless `/ready/SAMPLE` exists.
fn jobs_by_each_route(rig: &Rig) -> impl Iterator<Item = (&'static str, String, String)> {
    rig.put("/samples", "s1\ns2\n");
    rig.put("/ready/s1", "");
    ROUTES.into_iter().filter(|(_, keys, ..)| keys.is_empty() || can_mount()).map(|(name, keys, command, file)| {
        rig.sh(&format!("echo old | pactfs put - /{name}/a; pactfs put /dev/null /{name}/deep/a"));
        let command = format!("pactfs cat /ready/$PACTFS_LINE && {{ {} ; true; }}", command.replace("DIR", name));
        let rest = "format = 'each-line'\nkeep_going = true\nmax_attempts = 1\nduplicates = false";
        let spec = rig.spec(name, "/samples", &format!("{rest}\n[map]\n{keys}\ncommand = '{command}'"));
        (name, format!("/{name}/{file}"), spec)
    })
}

#[test]
fn a_published_job_is_stale_whichever_way_its_tasks_saw_what_has_changed() {
    let rig = Rig::without_accounts(1, 1);
    rig.put("/ready/s2", "");
    for (name, file, spec) in jobs_by_each_route(&rig) {
        rig.sh(&format!("pactfs job run {spec}; pactfs mkdir /unrelated-{name}"));
        if ["rewritten", "patched"].contains(&name) {
            check_says(&rig.refused(&format!("pactfs job run {spec}")), &["cannot tell", &file, "--again"]);
            continue;
        }
        check_says(&rig.sh(&format!("pactfs job run {spec}")), &["nothing ran"]);
        rig.put(&file, "something new\n");
        check_says(&rig.refused(&format!("pactfs job run {spec}")), &[&format!("/{name}"), "has changed", "--again"]);
    }
}

#[test]
fn resuming_is_refused_whichever_way_a_finished_task_saw_what_has_changed() {
    let rig = Rig::without_accounts(1, 1);
    for (name, file, spec) in jobs_by_each_route(&rig) {
        rig.refused(&format!("pactfs job run {spec}"));
        // Only the failed task has looked for it.
        rig.sh(&format!("pactfs put /dev/null /ready/s2; pactfs job resume {name}; pactfs rm /ready/s2"));

        rig.refused(&format!("pactfs rm -r /out/{name}; pactfs job run --again {spec}"));
        rig.put("/ready/s2", "");
        rig.put(&file, "something new\n");
        check_says(&rig.refused(&format!("pactfs job resume {name}")), &[&format!("/{name}"), "has changed"]);
        rig.sh("pactfs rm /ready/s2");
    }
}

#[test]
fn what_a_task_reads_through_a_link_in_its_jobs_output_is_tracked() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let link = "pactfs ln -s /ref $PACTFS_OUT/ref; pactfs ln -s ../out/ref/a $PACTFS_OUT/a";
    // That link would dangle once published.
    let tidy = "reduce.command = 'pactfs rm $PACTFS_OUT/a'";
    for (name, stages) in [
        ("own", format!("map.command = '{link}; pactfs cat $PACTFS_OUT/a'")),
        ("anothers", format!("setup.command = '{link}'\nmap.command = 'pactfs cat $PACTFS_OUT/a'")),
        ("copied", format!("setup.command = '{link}'\nmap.command = 'pactfs cp $PACTFS_OUT/ref/a $PACTFS_OUT/copy'")),
    ] {
        rig.put("/ref/a", "old\n");
        let run = format!("pactfs job run {}", rig.spec(name, "/in", &format!("{stages}\n{tidy}")));
        check_says(&rig.sh(&format!("{run}; echo | pactfs put - /ref/unread; {run}")), &["nothing ran"]);
        rig.put("/ref/a", "new\n");
        check_says(&rig.refused(&run), &["/ref/a has changed"]);
    }
}

#[test]
fn a_job_is_not_joined_once_the_job_before_it_has_been_submitted_again() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "monday\n");
    let stage = |name| format!("duplicates = false\nmap.command = '''{FAILPOINT}; failpoint {name}; cat'''");
    let align = rig.spec("align", "/in", &format!("replace = true\n{}", stage("aligning")));
    let call = rig.spec("call", "/out/align", &format!("replace = true\nafter = ['align']\n{}", stage("calling")));
    rig.sh(&format!("pactfs job submit {align}; pactfs job run {call}"));
    check_says(&rig.sh(&format!("pactfs job run {call}")), &["nothing ran"]);

    rig.arm("aligning");
    rig.sh(&format!("echo tuesday | pactfs put - /in; pactfs job submit --again {align}"));
    check_says(&rig.refused(&format!("pactfs job run {call}")), &["align", "--again"]);
    rig.reach("aligning");
    rig.arm("calling");
    rig.sh(&format!("pactfs job submit --again {call}; pactfs job submit {call}"));
    rig.release("aligning");
    rig.reach("calling");

    rig.arm("aligning");
    rig.sh(&format!("pactfs job submit --again {align}"));
    check_says(&rig.refused(&format!("pactfs job submit {call}")), &["align", "job wait call", "job cancel call"]);
}

#[test]
fn a_job_that_has_not_ended_is_joined_only_while_its_input_is_unchanged() {
    let rig = Rig::new(1, 4);
    for (name, change) in [
        ("written", "echo y | pactfs write --offset 0 /written/a"),
        ("added", "pactfs cp /added/a /added/b"),
        ("removed", "pactfs rm -r /removed"),
    ] {
        rig.put(&format!("/{name}/a"), "x\n");
        let spec = rig.spec(name, &format!("/{name}"), "map.command = 'sleep 1000'");
        check_says(&rig.sh(&format!("pactfs job submit {spec}; pactfs job submit {spec}; {change}")), &["already"]);
        for command in [format!("submit {spec}"), format!("run --again {spec}"), format!("resume {name}")] {
            check_says(&rig.refused(&format!("pactfs job {command}")), &["input", "job wait", "job cancel"]);
        }
    }
}

#[test]
fn joining_a_running_job_does_not_answer_with_an_old_reference() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.put("/ref", "wrong\n");
    let spec = rig.spec("job", "/in", "map.command = 'pactfs cat /ref'");
    rig.arm("publishing");
    rig.sh(&format!("pactfs job submit {spec}"));
    rig.reach("publishing");
    rig.put("/ref", "corrected\n");
    rig.arm("holding-status");
    let joined = rig.spawn(&format!("pactfs job run {spec}"));
    rig.reach("holding-status");
    rig.release("publishing");
    rig.release("holding-status");
    let joined = joined.wait_with_output().unwrap();
    check_says(&String::from_utf8_lossy(&joined.stderr), &["/ref has changed", "--again"]);
    assert_eq!(joined.status.code(), Some(1));
}

#[test]
fn joining_the_end_of_a_running_chain_does_not_answer_with_an_old_reference() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let join_chain = |names: &[&str], is_corrected: bool| {
        rig.put("/ref", "wrong\n");
        rig.arm("publishing");
        let mut spec = rig.spec(names[0], "/in", "map.command = 'pactfs cat /ref'");
        rig.sh(&format!("pactfs job submit {spec}"));
        rig.reach("publishing");
        for pair in names.windows(2) {
            let stages = format!("after = ['{}']\nmap.command = 'cat'", pair[0]);
            spec = rig.spec(pair[1], &format!("/out/{}", pair[0]), &stages);
            rig.sh(&format!("pactfs job submit {spec}"));
        }
        if is_corrected {
            rig.put("/ref", "corrected\n");
        }
        rig.arm("holding-status");
        let joined = rig.spawn(&format!("pactfs job run {spec}"));
        rig.reach("holding-status");
        rig.release("publishing");
        rig.release("holding-status");
        let joined = joined.wait_with_output().unwrap();
        let repeated = rig.spawn(&format!("pactfs job run {spec}")).wait_with_output().unwrap();
        assert_eq!(repeated.status.code(), joined.status.code(), "{repeated:?}");
        joined
    };
    assert_eq!(join_chain(&["first", "second"], false).status.code(), Some(0));
    let joined = join_chain(&["index", "align", "call"], true);
    check_says(&String::from_utf8_lossy(&joined.stderr), &["job index", "/ref has changed", "--again"]);
    assert_eq!(joined.status.code(), Some(1));
}

#[test]
fn a_new_job_does_not_start_after_one_that_was_joined_with_an_old_reference() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    for (name, is_corrected, has_ended) in [("same", false, false), ("running", true, false), ("ended", true, true)] {
        rig.put("/ref", "wrong\n");
        let first = rig.spec(name, "/in", "map.command = 'pactfs cat /ref'");
        let next = format!("after-{name}");
        let second = rig.spec(&next, &format!("/out/{name}"), &format!("after = ['{name}']\nmap.command = 'cat'"));
        rig.arm("publishing");
        rig.sh(&format!("pactfs job submit {first}"));
        rig.reach("publishing");
        if is_corrected {
            rig.put("/ref", "corrected\n");
        }
        rig.sh(&format!("pactfs job submit {first}"));
        if !has_ended {
            rig.sh(&format!("pactfs job submit {second}"));
        }
        rig.release("publishing");
        rig.sh(&format!("pactfs job wait {name}"));
        let follow = if has_ended { format!("pactfs job run {second}") } else { format!("pactfs job wait {next}") };
        match is_corrected {
            true => check_says(&rig.refused(&follow), &["/ref has changed", "--again"]),
            false => _ = rig.sh(&follow),
        }
        assert_eq!(rig.exists(&format!("/out/{next}")), !is_corrected);
    }
}

#[test]
fn a_job_that_is_retired_while_its_name_is_looked_up_is_not_taken_to_be_running() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let spec = rig.spec("job", "/in", "replace = true\nmap.command = 'cat'");
    rig.arm("retiring");
    rig.sh(&format!("pactfs job run {spec}; pactfs rm -r /out/job"));
    rig.reach("retiring");
    rig.arm("settling");
    let again = rig.spawn(&format!("pactfs job run --again {spec}"));
    rig.reach("settling");
    rig.release("retiring");
    rig.await_tidiness();
    rig.release("settling");
    succeeded(again);
    assert_eq!(rig.output("job"), "x\n");
}

#[test]
fn waiting_for_a_job_that_was_published_earlier_says_if_it_is_stale() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.run("job", "/in", "map.command = 'cat'");
    assert!(!rig.sh("pactfs job wait job 2>&1").contains("stale"));
    check_says(&rig.sh("pactfs rm -r /out/job; pactfs job wait job 2>&1"), &["stale", "/out/job is gone"]);
}

#[test]
fn a_record_of_reads_takes_a_file_only_if_it_is_large() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let files_kept = || rig.sh("pactfs ls -R /.pactfs/jobs/named/admin:job | grep -c reads/ || true");
    for (names, files) in [(2, "0\n"), (100, "1\n")] {
        let command = format!("for n in $(seq {names}); do pactfs stat /{}$n || true; done", "x".repeat(200));
        let spec = rig.spec("job", "/in", &format!("replace = true\nkeep_going = true\nmap.command = '{command}'"));
        check_says(&rig.sh(&format!("pactfs job run --again {spec}; pactfs job run {spec}")), &["nothing ran"]);
        assert_eq!(rig.json("stat /.pactfs/jobs/named/admin:job/reads")["size"], 0);
        assert_eq!(files_kept(), files);
        rig.sh(&format!("pactfs mkdir /{}{names}", "x".repeat(200)));
        check_says(&rig.refused(&format!("pactfs job run {spec}")), &["has changed"]);
    }
}

#[test]
fn a_fifo_is_no_input_and_a_task_that_has_seen_or_copied_one_is_tracked() {
    if !can_mount() {
        return;
    }
    let rig = Rig::new(1, 1);
    rig.sh("mkdir tree; echo x > tree/file; mkfifo tree/pipe; pactfs import tree /in; pactfs import tree /refs");
    let command = "set -e; test -p $PACTFS_DATA/refs/pipe; pactfs cp -r /refs $PACTFS_OUT/copy; cat";
    let run = format!(
        "pactfs job run {}",
        rig.spec("job", "/in", &format!("map = {{ data = true, command = '{command}' }}"))
    );
    check_says(&rig.sh(&format!("{run}; {run}")), &["1 tasks", "up to date"]);
    rig.sh("pactfs rm /refs/pipe; pactfs put /dev/null /refs/pipe");
    check_says(&rig.refused(&run), &["/refs", "has changed"]);
}

#[test]
fn replacing_an_output_does_not_hide_what_others_did_to_it_after_a_task_had_read_it() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    for (name, file, is_stale) in [("read", "total", true), ("unread", "notes", false)] {
        rig.put(&format!("/out/{name}/total"), "1\n");
        let stages = format!(
            "replace = true\nduplicates = false\nsetup.command = 'pactfs cat /out/{name}/total'\n\
             map.command = '''{FAILPOINT}; failpoint {name}'''"
        );
        let spec = rig.spec(name, "/in", &stages);
        rig.arm(name);
        rig.sh(&format!("pactfs job submit {spec}"));
        rig.reach(name);
        rig.put(&format!("/out/{name}/{file}"), "2\n");
        rig.release(name);
        let again = format!("pactfs job wait {name}; pactfs job run {spec}");
        match is_stale {
            true => check_says(&rig.refused(&again), &["/out/read/total has changed"]),
            false => check_says(&rig.sh(&again), &["up to date"]),
        }
    }
}

#[test]
fn a_new_site_path_outdates_only_the_jobs_that_met_a_link() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "a\n");
    rig.sh("pactfs ln -s /pactfs/in /link");
    let run = |name: &str| {
        format!("pactfs job run {}", rig.spec(name, "/in", &format!("map.command = 'cat; pactfs cat /{name}'")))
    };
    for _ in 0..2 {
        rig.sh(&format!("{} && {}", run("in"), run("link")));
    }
    rig.sh("pactfs admin set-site-path /mnt");
    check_says(&rig.sh(&run("in")), &["nothing ran"]);
    check_says(&rig.refused(&run("link")), &["/.pactfs/site has changed"]);
}

#[test]
fn a_site_path_that_is_set_while_a_job_runs_outdates_it_too() {
    let rig = Rig::without_accounts(1, 1);
    rig.put("/in", "a\n");
    rig.sh("pactfs ln -s /pactfs/in /link");
    let undone = "pactfs admin set-site-path /mnt; pactfs admin set-site-path /pactfs";
    for (name, change) in [("kept", ":"), ("undone", undone), ("set", "pactfs admin set-site-path /mnt")] {
        let stages = format!(
            "map.command = 'pactfs cat /link'\nreduce.command = 'cat; \
             touch $LOCAL/{name}.1; until [ -e $LOCAL/{name}.2 ]; do sleep 0.05; done'"
        );
        let spec = rig.spec(name, "/in", &stages);
        rig.sh(&format!(
            "pactfs job submit {spec}; until [ -e local/{name}.1 ]; do sleep 0.05; done; {change}; touch local/{name}.2
             pactfs job wait {name}"
        ));
        match name {
            "kept" => check_says(&rig.sh(&format!("pactfs job run {spec}")), &["nothing ran"]),
            _ => check_says(&rig.refused(&format!("pactfs job run {spec}")), &["/.pactfs/site has changed"]),
        }
    }
}

#[test]
fn a_job_that_missed_a_folder_which_publication_makes_is_not_up_to_date() {
    let rig = Rig::without_accounts(1, 1);
    rig.put("/in", "x\n");
    for (name, keys, look) in [
        ("command", "", "pactfs cat /out/exclude"),
        ("data", "data = true", "cat $PACTFS_DATA/out/exclude"),
        ("climbing", "data = true", "cat $PACTFS_DATA/out/../exclude"),
        ("glob", "data = true", "cat $PACTFS_DATA/*/exclude"),
        ("mount", "mount = true", "cat $PACTFS_MOUNT/out/exclude"),
    ] {
        if keys.is_empty() || can_mount() {
            let map = format!("[map]\n{keys}\ncommand = '{look}; cat'");
            let run = format!("pactfs job run {}", rig.spec(name, "/in", &map));
            rig.sh(&run);
            check_says(&rig.refused(&run), &[if name == "glob" { "/ has changed" } else { "itself changed /out" }]);
            rig.sh("pactfs rm -r /out");
        }
    }
}

#[test]
fn a_new_mode_outdates_a_job_whose_tasks_saw_that_file() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.put("/tools/call", "");
    let spec = rig.spec("job", "/in", "replace = true\nmap.command = 'pactfs ls -l /tools/call'");
    let run = format!("pactfs job run {spec}");
    check_says(&rig.sh(&format!("{run}; pactfs chmod 600 /in; {run}")), &["up to date"]);
    check_says(&rig.refused(&format!("pactfs chmod 755 /tools/call; {run}")), &["/tools/call has changed"]);

    let mark = r#"pactfs run --mount -- python3 -c "import os; os.setxattr(os.environ['PACTFS_MOUNT'] + '/tools/call', 'user.qc', b'x')""#;
    for change in ["pactfs chmod 700 /tools/call"].into_iter().chain(can_mount().then_some(mark)) {
        rig.arm("task-committed");
        rig.sh(&format!("pactfs job submit --again {spec}"));
        rig.reach("task-committed");
        rig.sh(change);
        rig.release("task-committed");
        check_says(&rig.refused(&format!("pactfs job wait job; {run}")), &["/tools/call has changed"]);
    }
}

#[test]
fn so_does_one_that_a_folder_gets_between_a_failure_and_resuming() {
    let rig = Rig::new(1, 1);
    rig.sh("echo x | pactfs put - /in; pactfs mkdir -p /projects/a");
    let stages = "keep_going = true\nmax_attempts = 1\nsetup.command = 'pactfs ls -l /projects'\nmap.command = '[ -e $LOCAL/go ]'";
    let run = format!("pactfs job run {}", rig.spec("job", "/in", stages));
    rig.refused(&run);
    rig.refused("pactfs chmod 777 /projects/a; pactfs job resume job");
    rig.sh("touch local/go; pactfs job resume job");
    check_says(&rig.refused(&run), &["/projects/a has changed"]);
}

#[test]
fn resuming_is_refused_for_a_new_name_in_a_folder_that_a_task_listed_and_made_again() {
    let rig = Rig::new(1, 1);
    rig.sh("echo x | pactfs put - /in; echo a | pactfs put - /inbox/a");
    let stages = "keep_going = true\nmax_attempts = 1\nreduce.command = 'test -e $LOCAL/mended && cat'
        map.command = 'pactfs ls /inbox; pactfs rm -r /inbox; pactfs mkdir /inbox'";
    rig.refused(&format!("pactfs job run {}", rig.spec("job", "/in", stages)));
    let adding = "touch local/mended; echo b | pactfs put - /inbox/b; pactfs job resume job";
    check_says(&rig.refused(adding), &["/inbox has changed"]);
    rig.sh("pactfs rm /inbox/b; pactfs job resume job");
}

#[test]
fn a_job_that_read_in_a_snapshot_cannot_be_told_up_to_date_and_is_resumed_only_on_the_same_one() {
    let rig = Rig::new(1, 1);
    rig.sh("echo x | pactfs put - /in; pactfs put /dev/null /ref; pactfs snapshot create release");
    let stages = "keep_going = true\nmax_attempts = 1\nreplace = true
        map.command = 'pactfs cat --at release /ref'\nreduce.command = 'pactfs cat /mended'";
    let run = format!("pactfs job run {}", rig.spec("job", "/in", stages));
    rig.refused(&run);
    rig.sh("pactfs put /dev/null /mended; pactfs job resume job");
    check_says(&rig.refused(&run), &["cannot tell", "snapshot release", "--again"]);
    rig.refused(&format!("pactfs rm /mended; {run} --again"));
    rig.sh("pactfs put /dev/null /mended; pactfs snapshot delete release; pactfs snapshot create release");
    check_says(&rig.refused("pactfs job resume job"), &["snapshot release has changed"]);
}

#[test]
fn a_change_that_is_set_back_while_a_job_runs_outdates_it() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let attribute = |verb: &str| format!(r#"pactfs run --mount -- python3 -c "import os; os.{verb}""#);
    let set = attribute("setxattr(os.environ['PACTFS_MOUNT'] + '$D', 'user.qc', b'x')");
    let unset = attribute("removexattr(os.environ['PACTFS_MOUNT'] + '$D', 'user.qc')");
    let mut changes = vec![
        ("link", "pactfs ln $D/ref /other", "pactfs rm /other"),
        ("mode", "pactfs chmod 700 $D", "pactfs chmod 755 $D"),
        ("copies", "pactfs set-copies 2 $D/ref", "pactfs set-copies 3 $D/ref"),
    ];
    changes.extend(can_mount().then_some(("attribute", &set[..], &unset[..])));
    for (name, change, undoing) in changes {
        rig.put(&format!("/{name}/ref"), "r\n");
        let stages = format!(
            "duplicates = false\nsetup.command = '{FAILPOINT}; failpoint begun'\n\
             map.command = 'pactfs stat /{name}/ref'\nreduce.command = '{FAILPOINT}; failpoint mapped; cat'"
        );
        let spec = rig.spec(name, "/in", &stages);
        ["begun", "mapped"].into_iter().for_each(|failpoint| rig.arm(failpoint));
        rig.sh(&format!("pactfs job submit {spec}"));
        for (failpoint, script) in [("begun", change), ("mapped", undoing)] {
            rig.reach(failpoint);
            rig.sh(&format!("D=/{name}; {script}"));
            rig.release(failpoint);
        }
        let said = rig.refused(&format!("pactfs job wait {name}; pactfs job run {spec}"));
        check_says(&said, &[&format!("/{name}"), "has changed"]);
    }
}

#[test]
fn a_later_job_of_a_chain_outdates_an_earlier_one_as_anybody_would() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.put("/project/ref", "r\n");
    let first = rig.spec("align", "/in", "map.command = 'pactfs cat /project/ref'");
    let last = rig.spec("call", "/out/align", "after = ['align']\nmap.command = 'pactfs chmod 775 /project; cat'");
    let run = format!("pactfs job run {last}");
    rig.sh(&format!("pactfs job submit {first}; {run}"));
    check_says(&rig.refused(&run), &["align", "/project has changed"]);
}

#[test]
fn copying_or_reading_a_file_gives_it_no_new_version_but_linking_does() {
    let rig = Rig::new(1, 1);
    rig.sh("echo x | pactfs put - /in; echo r | pactfs put - /refs/a");
    let spec =
        rig.spec("job", "/in", "replace = true\nmap.command = 'pactfs cat /refs/a; echo ok | pactfs put - /refs/log'");
    let harmless = "pactfs cp /refs/a /copy; pactfs cat /refs/a; pactfs snapshot create s; pactfs snapshot delete s; pactfs rm /refs/log";
    for change in ["ln /refs/a /other", "rm /other", "set-copies 2 /refs/a"] {
        check_says(
            &rig.sh(&format!("pactfs job run --again {spec}; {harmless}; pactfs job run {spec}")),
            &["nothing ran"],
        );
        check_says(&rig.refused(&format!("pactfs {change}; pactfs job run {spec}")), &["/refs/a has changed"]);
    }
}
