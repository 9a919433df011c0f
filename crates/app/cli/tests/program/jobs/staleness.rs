//! A job is called up to date, joined or resumed only if nobody else has changed what its tasks read.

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
fn what_a_job_wrote_itself_does_not_make_it_stale_nor_hide_what_others_wrote() {
    let rig = Rig::new(1, 1);
    rig.put("/samples", "s1\ns2\n");
    rig.put("/count", "0\n");
    let command = "set -e; pactfs ls /; pactfs ls /out || true; pactfs stat /out/job || true; pactfs ls /marks || true
        echo $(( $(pactfs cat /count) + 1 )) | pactfs put - /count; pactfs put /dev/null /marks/$PACTFS_LINE";
    let spec = rig.spec("job", "/samples", &format!("format = 'each-line'\nmap.command = '''{command}'''"));
    rig.sh(&format!("pactfs mkdir /out; pactfs job run {spec}"));
    for other in ["/other", "/out/other", "/marks/other"] {
        check_says(&rig.sh(&format!("pactfs job run {spec}")), &["nothing ran"]);
        rig.put(other, "");
        check_says(&rig.refused(&format!("pactfs job run {spec}")), &["has changed"]);
        rig.sh(&format!("pactfs rm {other}"));
    }
    assert_eq!(rig.cat("/count"), b"2\n");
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
fn a_snapshot_that_is_made_anew_makes_its_readers_stale() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.sh("pactfs put /dev/null /ref; pactfs snapshot create release");
    let run = format!("pactfs job run {}", rig.spec("job", "/in", "map.command = 'pactfs cat --at release /ref'"));
    check_says(&rig.sh(&format!("{run}; echo new | pactfs put - /ref; {run}")), &["nothing ran"]);
    rig.sh("pactfs snapshot delete release; pactfs snapshot create release");
    check_says(&rig.refused(&run), &["snapshot release"]);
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
fn a_name_that_a_task_missed_counts_in_a_folder_that_publication_makes() {
    let rig = Rig::without_accounts(1, 1);
    rig.put("/in", "x\n");
    for (name, keys, look) in [
        ("command", "", "pactfs cat /out/exclude"),
        ("data", "data = true", "cat $PACTFS_DATA/out/exclude"),
        ("glob", "data = true", "cat $PACTFS_DATA/*/exclude"),
        ("mount", "mount = true", "cat $PACTFS_MOUNT/out/exclude"),
    ] {
        if keys.is_empty() || can_mount() {
            let map = format!("[map]\n{keys}\ncommand = '{look}; cat'");
            let run = format!("pactfs job run {}", rig.spec(name, "/in", &map));
            check_says(&rig.sh(&format!("{run}; {run}; pactfs put /dev/null /out/exclude")), &["up to date"]);
            check_says(&rig.refused(&run), &["/out has changed"]);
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
    check_says(&rig.refused(&format!("pactfs chmod 755 /tools/call; {run}")), &["/tools/call has changed its mode"]);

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
    check_says(&rig.refused(&run), &["/projects/a has changed its mode"]);
}

#[test]
fn a_mode_that_changes_after_a_task_saw_it_counts_whatever_the_job_did_to_that_file() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    for (name, doing, file) in [
        ("born", "pactfs ls -l $D/late", "late"),
        ("moved", "pactfs ls -l $D/f; pactfs mv $D/f $D/g", "g"),
        ("appended", "pactfs ls -l $D/f; echo more | pactfs write --append $D/f", "f"),
        ("closed", "pactfs ls -l $D/f; pactfs chmod 600 $D/f", "f"),
    ] {
        for is_changed in [false, true] {
            let name = format!("{name}-{is_changed}");
            rig.put(&format!("/{name}/f"), "old");
            let stages = format!(
                "env.D = '/{name}'\nduplicates = false\nsetup.command = '{FAILPOINT}; failpoint begun'\n\
                map.command = '{doing}'\nreduce.command = '{FAILPOINT}; failpoint mapped; cat'"
            );
            let spec = rig.spec(&name, "/in", &stages);
            ["begun", "mapped"].into_iter().for_each(|failpoint| rig.arm(failpoint));
            rig.sh(&format!("pactfs job submit {spec}"));
            rig.reach("begun");
            rig.put(&format!("/{name}/late"), "new");
            rig.release("begun");
            rig.reach("mapped");
            if is_changed {
                rig.sh(&format!("pactfs chmod 755 /{name}/{file}"));
            }
            rig.release("mapped");
            let run = format!("pactfs job wait {name}; pactfs job run {spec}");
            match is_changed {
                true => check_says(&rig.refused(&run), &[&format!("/{name}/{file} has changed its mode")]),
                false => check_says(&rig.sh(&run), &["up to date"]),
            }
        }
    }
}

#[test]
fn a_chain_is_not_outdated_by_the_mode_that_its_own_later_job_gives_a_folder() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.put("/project/ref", "r\n");
    let first = rig.spec("align", "/in", "map.command = 'pactfs cat /project/ref'");
    let last = rig.spec("call", "/out/align", "after = ['align']\nmap.command = 'pactfs chmod 775 /project; cat'");
    let run = format!("pactfs job run {last}");
    check_says(&rig.sh(&format!("pactfs job submit {first}; {run}; {run}")), &["up to date"]);
    check_says(&rig.refused(&format!("pactfs chmod 777 /project; {run}")), &["/project has changed its mode"]);
}

#[test]
fn a_new_link_or_count_of_copies_outdates_a_job_but_its_own_links_do_not() {
    let rig = Rig::new(1, 1);
    rig.sh("echo x | pactfs put - /in; echo r | pactfs put - /ref");
    let stages = "replace = true\nmap.command = 'pactfs stat /ref > /dev/null; pactfs ln /ref $PACTFS_OUT/ref'";
    let spec = rig.spec("job", "/in", stages);
    for change in ["ln /ref /other", "rm /other", "set-copies 2 /ref"] {
        check_says(&rig.sh(&format!("pactfs job run --again {spec}; pactfs job run {spec}")), &["up to date"]);
        check_says(&rig.refused(&format!("pactfs {change}; pactfs job run {spec}")), &["has changed"]);
    }
}

#[test]
fn a_job_is_stale_once_its_tasks_would_be_let_into_a_snapshot_or_kept_out() {
    let rig = Rig::new(1, 1);
    rig.add_user("ada", "lab");
    rig.sh("echo x | pactfs put - /in; echo r | pactfs put - /refs/a; pactfs snapshot create v1");
    let spec = rig.spec("job", "/in", "replace = true\nmap.command = 'pactfs cat --at v1 /refs/a || echo none'");
    let run = format!("pactfs --cluster ada.toml job run {spec}");
    for change in ["600 /refs/a", "644 /refs/a", "700 /refs", "755 /refs"] {
        check_says(&rig.sh(&format!("{run} --again; echo new | pactfs put - /refs/a; {run}")), &["up to date"]);
        check_says(&rig.refused(&format!("pactfs chmod {change}; {run}")), &["/refs/a in the snapshot v1"]);
    }
}

#[test]
fn a_job_is_stale_if_a_task_saw_anothers_mode_on_a_file_that_it_made_or_set_back() {
    let rig = Rig::new(1, 1);
    rig.sh("echo x | pactfs put - /in; echo x | pactfs put - /older");
    for (name, setup) in [("older", "true"), ("made", "echo x | pactfs put - /made")] {
        let stages = format!(
            "duplicates = false\nsetup.command = '{setup}; pactfs chmod 755 /{name}'\n\
             map.command = '{FAILPOINT}; failpoint mapping; pactfs ls -l /{name}; pactfs chmod 644 /{name}'"
        );
        let spec = rig.spec(name, "/in", &stages);
        rig.arm("mapping");
        rig.sh(&format!("pactfs job submit {spec}"));
        rig.reach("mapping");
        rig.sh(&format!("pactfs chmod 700 /{name}"));
        rig.release("mapping");
        check_says(&rig.refused(&format!("pactfs job wait {name}; pactfs job run {spec}")), &["changed its mode"]);
    }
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
fn a_job_is_not_outdated_by_tidying_its_own_links_or_by_its_own_mode_on_what_it_read_in_a_snapshot() {
    let rig = Rig::new(1, 1);
    rig.add_user("ada", "lab");
    rig.sh("echo x | pactfs put - /in; echo r | pactfs put - /ada/ref; pactfs chmod 755 /ada/ref
        pactfs chown ada /ada; pactfs chown ada /ada/ref; pactfs snapshot create v1");
    let linking = "pactfs mkdir $T && pactfs ln /ada/ref $T/ref && pactfs cat /ada/ref";
    let mut run = String::new();
    for (name, stages) in [
        ("scratch", format!("map.command = 'T=/ada/t; {linking} && pactfs rm -r $T'")),
        ("out", format!("map.command = 'T=$PACTFS_OUT/t; {linking}'\nreduce.command = 'pactfs rm -r $PACTFS_OUT/t'")),
        ("mode", "map.command = 'pactfs cat --at v1 /ada/ref && pactfs chmod 644 /ada/ref'".to_owned()),
    ] {
        run = format!("pactfs --cluster ada.toml job run {}", rig.spec(name, "/in", &stages));
        check_says(&rig.sh(&format!("{run}; {run}")), &["up to date"]);
    }
    check_says(&rig.refused(&format!("pactfs chmod 0 /ada/ref; {run}")), &["has changed"]);
}

#[test]
fn a_job_is_not_outdated_by_its_own_mode_behind_a_link_or_a_rename() {
    let rig = Rig::new(1, 1);
    rig.add_user("ada", "lab");
    rig.sh("echo x | pactfs put - /in; pactfs mkdir /ada; pactfs chown ada /ada; pactfs mkdir -p /out; pactfs chown ada /out");
    rig.sh("export PACTFS_CLUSTER=$PWD/ada.toml
        for name in a b c d/f e/f g/f; do echo r | pactfs put - /ada/$name; pactfs chmod 755 /ada/$name; done
        pactfs ln -s ../ada/a /ada/to-a; pactfs ln -s /pactfs/ada/b /ada/to-b; pactfs ln -s e /ada/to-e");
    rig.sh("pactfs snapshot create v1; pactfs mv /ada/g /ada/h");
    for (name, read, change) in [
        ("relative", "to-a", "chmod 200 /ada/a"),
        ("absolute", "to-b", "chmod 644 /ada/b"),
        ("renamed", "c", "chmod 644 /ada/c; pactfs mv /ada/c /ada/done"),
        ("folder", "d/f", "chmod 0 /ada/d"),
        ("linked-folder", "to-e/f", "chmod 0 /ada/e"),
        ("moved-before", "g/f", "chmod 644 /ada/h/f"),
    ] {
        let stages = format!("map.command = 'set -e; pactfs cat --at v1 /ada/{read}; pactfs {change}'");
        let run = format!("pactfs --cluster ada.toml job run {}", rig.spec(name, "/in", &stages));
        rig.sh(&run);
        check_says(&rig.sh(&run), &["up to date"]);
    }
}

#[test]
fn a_jobs_own_mode_hides_no_change_that_others_make_to_its_rights_in_a_snapshot() {
    let rig = Rig::new(1, 1);
    rig.add_user("ada", "lab");
    rig.sh("echo x | pactfs put - /in; pactfs mkdir -p /closed; pactfs chmod 700 /closed; pactfs mkdir -p /out; pactfs chown ada /out");
    // Each has what happens to `$F` before the snapshot, before the job, and during the job.
    for (name, changes) in [
        ("link", ["pactfs mv $F /a; pactfs ln -s ../a $F", "pactfs chmod 600 /a", "pactfs chmod 644 /a"]),
        ("moved", ["", "pactfs mv $F /b; pactfs chmod 600 /b", "pactfs chmod 644 /b"]),
        ("returned", ["", "pactfs mv $F /closed/c", "pactfs mv /closed/c $F"]),
        ("taken", ["", "", "pactfs mv $F /closed/d"]),
    ] {
        let [first, second, third] = changes.map(|change| format!("F=/{name}/f; {change}"));
        rig.sh(&format!("echo r | pactfs put - /{name}/f; pactfs chown ada /{name}\n{first}\npactfs snapshot create {name}\n{second}"));
        let stages = format!(
            "duplicates = false\nmap.command = '{FAILPOINT}; pactfs chmod 750 /{name}; pactfs cat --at {name} /{name}/f; failpoint {name}'"
        );
        let spec = rig.spec(name, "/in", &stages);
        rig.arm(name);
        rig.sh(&format!("pactfs --cluster ada.toml job submit {spec}"));
        rig.reach(name);
        rig.sh(&third);
        rig.release(name);
        rig.sh(&format!("pactfs --cluster ada.toml job wait {name}"));
        check_says(
            &rig.refused(&format!("pactfs --cluster ada.toml job run {spec}")),
            &[&format!("in the snapshot {name}")],
        );
    }
}

#[test]
fn a_jobs_own_mode_hides_no_refusal_that_others_caused_for_a_moment_in_a_snapshot() {
    let rig = Rig::new(1, 1);
    rig.add_user("ada", "lab");
    rig.sh("echo x | pactfs put - /in; pactfs mkdir -p /out; pactfs chown ada /out");
    for (name, read, own) in
        [("plain", "d/f", "750 /plain/d"), ("linked", "link", "750 /linked/d"), ("closed", "d/f", "0 /closed/d")]
    {
        rig.sh(&format!(
            "top=/{name}; echo r | pactfs put - $top/d/f; pactfs chmod 755 $top/d/f; pactfs ln -s d/f $top/link
             pactfs chown ada $top/d; pactfs chown ada $top/d/f; pactfs snapshot create {name}"
        ));
        let (begun, read_it) = (format!("{name}-begun"), format!("{name}-read"));
        let stages = format!(
            "duplicates = false\nmap.command = '''{FAILPOINT}; failpoint {begun}
                 pactfs cat --at {name} /{name}/{read} || echo refused; failpoint {read_it}; pactfs chmod {own}'''"
        );
        let spec = rig.spec(name, "/in", &stages);
        rig.arm(&begun);
        rig.arm(&read_it);
        rig.sh(&format!("pactfs --cluster ada.toml job submit {spec}"));
        for (failpoint, mode) in [(&begun, 0), (&read_it, 755)] {
            rig.reach(failpoint);
            rig.sh(&format!("pactfs chmod {mode} /{name}/d/f"));
            rig.release(failpoint);
        }
        rig.sh(&format!("pactfs --cluster ada.toml job wait {name}"));
        assert_eq!(rig.output(name), "refused\n");
        check_says(
            &rig.refused(&format!("pactfs --cluster ada.toml job run {spec}")),
            &[&format!("in the snapshot {name}")],
        );
    }
}

#[test]
fn a_job_is_stale_once_its_tasks_would_be_let_into_what_a_link_in_a_snapshot_leads_to() {
    let rig = Rig::new(1, 1);
    rig.add_user("ada", "lab");
    rig.sh("echo x | pactfs put - /in; echo r | pactfs put - /refs/a; pactfs ln -s refs/a /current; pactfs snapshot create v1");
    let spec = rig.spec("job", "/in", "replace = true\nmap.command = 'pactfs cat --at v1 /current || echo none'");
    let run = format!("pactfs --cluster ada.toml job run {spec}");
    for change in ["600 /refs/a", "644 /refs/a", "700 /refs", "755 /refs"] {
        check_says(&rig.sh(&format!("{run} --again; {run}")), &["up to date"]);
        check_says(&rig.refused(&format!("pactfs chmod {change}; {run}")), &["/current in the snapshot v1"]);
    }
}

#[test]
fn a_job_is_stale_if_others_changed_the_mode_of_what_it_then_removed_or_replaced() {
    let rig = Rig::new(1, 1);
    rig.sh("echo x | pactfs put - /in; echo x | pactfs put - /tool; echo x | pactfs put - /out/replaced/old");
    for (name, path, last) in [("removed", "/tool", "pactfs rm /tool"), ("replaced", "/out/replaced/old", "true")] {
        let stages = format!(
            "duplicates = false\nreplace = true\nsetup.command = 'pactfs ls -l {path}'\n\
             map.command = '{FAILPOINT}; failpoint {name}; pactfs ls -l {path}; {last}'"
        );
        let spec = rig.spec(name, "/in", &stages);
        rig.arm(name);
        rig.sh(&format!("pactfs job submit {spec}"));
        rig.reach(name);
        rig.sh(&format!("pactfs chmod 700 {path}"));
        rig.release(name);
        let said = rig.refused(&format!("pactfs job wait {name}; pactfs job run {spec}"));
        check_says(&said, &[&format!("{path} has changed its mode")]);
    }
}
