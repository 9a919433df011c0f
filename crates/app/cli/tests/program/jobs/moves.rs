//! Tasks that move folders and make links: what they have seen is known by what it is, and not by where it was.

use super::rig::{FAILPOINT, Rig, check_says};
use crate::support::can_mount;

/// Says whether a job is up to date, if somebody runs `during` after its `setup`, and `after` when it has ended.
fn is_up_to_date(rig: &Rig, name: &str, [setup, during, map, reduce, after]: [&str; 5]) -> bool {
    let sh = |script: &str| rig.sh(&format!("D=/{name}; {script}"));
    sh("for file in old/f other; do echo $file | pactfs put - $D/$file; done");
    let stages = format!(
        "duplicates = false\nenv.D = '/{name}'\nsetup.command = 'set -e; {setup}'\n\
         map.command = '''set -e; {FAILPOINT}; failpoint {name}; {map}'''\nreduce.command = 'set -e; {reduce}'"
    );
    let spec = rig.spec(name, "/in", &stages);
    rig.arm(name);
    sh(&format!("pactfs job submit {spec}"));
    rig.reach(name);
    sh(during);
    rig.release(name);
    sh(&format!("pactfs job wait {name}; {after}"));
    let again = rig.try_sh(&format!("pactfs job run {spec}"));
    let said = format!("{}{}", String::from_utf8_lossy(&again.stdout), again.stderr);
    check_says(&said, &[if again.code == Some(0) { "up to date" } else { "has changed" }]);
    again.code == Some(0)
}

fn check(stories: &[(&str, bool, [&str; 5])]) {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let misjudged = stories.iter().filter(|(name, expected, story)| is_up_to_date(&rig, name, *story) != *expected);
    let misjudged = Vec::from_iter(misjudged.map(|(name, ..)| name));
    assert!(misjudged.is_empty(), "{misjudged:?}");
}

#[test]
fn a_replacement_is_not_hidden_by_tasks_that_move_its_folder_before_and_after() {
    let (first, then, last) = ("pactfs mv $D/old $D/b; pactfs cat $D/b/f", "pactfs mv $D/b $D/c", "pactfs cat $D/c/f");
    let by_itself = "pactfs cat $D/other; pactfs mv $D/old/f $D/b; pactfs cat $D/b";
    check(&[
        ("alone", true, [first, "true", then, last, "true"]),
        ("beside", true, [first, "pactfs mv $D/other $D/b/unread", then, last, "true"]),
        ("replaced", false, [first, "pactfs mv $D/other $D/b/f", then, last, "true"]),
        ("removed", false, [first, "pactfs rm $D/b/f", then, "true", "true"]),
        ("known", false, [by_itself, "pactfs rm $D/b; pactfs ln $D/other $D/b", then, "pactfs cat $D/c", "true"]),
    ]);
}

#[test]
fn a_name_that_was_only_written_must_not_come_to_lead_to_what_was_read() {
    let story = |after| ["echo own | pactfs put - $D/log", "true", "pactfs cat $D/other", "true", after];
    check(&[
        ("rewritten", true, story("echo more | pactfs put - $D/log")),
        ("removed", true, story("pactfs rm $D/log")),
        ("replaced", true, story("pactfs mv $D/old/f $D/log")),
        ("symbolic", false, story("pactfs rm $D/log; pactfs ln -s other $D/log")),
        ("hard", false, story("pactfs rm $D/log; pactfs ln $D/other $D/log")),
    ]);
}

#[test]
fn a_job_may_put_an_older_folder_or_a_link_where_it_has_listed() {
    let (list, add) = ("! pactfs ls $D/new", "pactfs put /dev/null $D/new/stray");
    let (moving, linking) = ("pactfs mv $D/old $D/new", "pactfs ln -s old $D/new");
    let unlinking = "pactfs ln -s other $D/k; pactfs cat $D/other; pactfs rm $D/other";
    check(&[
        ("moved", true, [list, "true", moving, "true", "true"]),
        ("moved-added", false, [list, "true", moving, "true", add]),
        ("moved-listed", false, [list, "true", moving, "pactfs ls $D/new", add]),
        ("moved-removed", false, [list, "true", moving, "true", "pactfs rm -r $D/new"]),
        ("linked", true, [list, "true", linking, "true", "true"]),
        ("linked-added", false, [list, "true", linking, "true", add]),
        ("linked-listed", false, [list, "true", linking, "pactfs ls $D/new/", add]),
        ("added-meanwhile", false, [&format!("{list} || exit 1; {moving}"), add, "true", "true", "true"]),
        ("unlinked", true, [unlinking, "true", "pactfs rm $D/k; echo own | pactfs put - $D/k", "true", "true"]),
    ]);
}

#[test]
fn all_in_a_folder_that_the_job_has_made_counts_if_a_task_had_missed_that() {
    if !can_mount() {
        return;
    }
    let rig = Rig::without_accounts(1, 1);
    rig.put("/in", "x\n");
    let mut misjudged = Vec::new();
    for (name, command, is_stale) in [
        ("missed", "cat $D/x; mkdir -p $D/own", true),
        ("tested", "[ -d $D ] || mkdir $D", true),
        ("missed-inside", "mkdir -p $D/own; pactfs cat /missed-inside/x || true", true),
        ("listed", "[ -d $D ] || mkdir $D; ls $D", true),
        ("made", "mkdir -p $D/own; echo ok > $D/own/log", false),
        ("made-twice", "mkdir $D; mv $D $D.old; cat $D/x; mkdir $D", true),
        ("missed-by-command", "pactfs cat /missed-by-command/x; mkdir $D", true),
        ("made-by-command", "cat $D/x; pactfs mkdir /made-by-command", true),
        ("missed-by-mount", "mkdir -p $D; cat $D/x || true", true),
        ("tidied", "mkdir -p $D/own; pactfs ls /old; ls $PACTFS_MOUNT/old; rm -r $PACTFS_MOUNT/old", false),
    ] {
        let map = format!("map = {{ mount = true, command = 'D=$PACTFS_MOUNT/{name}; {command}' }}");
        let run = format!("pactfs job run {}", rig.spec(name, "/in", &map));
        check_says(&rig.sh(&format!("pactfs mkdir -p /old; {run}; {run}")), &["up to date"]);
        rig.put(&format!("/{name}/x"), "");
        misjudged.extend(((rig.try_sh(&run).code != Some(0)) != is_stale).then_some(name));
    }
    assert!(misjudged.is_empty(), "{misjudged:?}");
}

#[test]
fn removing_a_folder_does_not_hide_that_tasks_saw_two_states_of_it() {
    let (read, replace) = ("pactfs cat $D/old/f", "pactfs mv $D/other $D/old/f");
    let (copy, remove) = ("pactfs cp -r $D/old $D/copy", "pactfs rm -r $D/old");
    check(&[
        ("alone", true, [read, "true", copy, remove, "true"]),
        ("copied", false, [read, replace, copy, remove, "true"]),
        (
            "emptied",
            false,
            [read, "pactfs rm $D/old/f", "pactfs mkdir $D/new; pactfs mv $D/new $D/old || :", remove, "true"],
        ),
    ]);
}

#[test]
fn a_job_is_up_to_date_though_its_commands_were_killed_as_they_made_changes() {
    let growing = "for i in $(seq 11); do pactfs cp -r $D/old $D/new; pactfs mv $D/new $D/old/$i; done";
    let killing = |seconds| {
        format!("for i in 1 2 3 4 5 6; do timeout -s KILL {seconds} pactfs cp -r $D/old $D/{seconds}-$i & done; wait")
    };
    let [soon, late, later] = ["0.02", "0.05", "0.1"].map(killing);
    check(&[
        ("first", true, [growing, "true", &soon, &late, "true"]),
        ("second", true, [growing, "true", &late, &later, "true"]),
    ]);
}

#[test]
fn a_job_is_not_resumed_if_others_changed_what_it_had_read_in_a_folder_that_it_then_removed() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let (read, remove) = ("pactfs cat $D/old/sub/f", "pactfs rm -r $D/old");
    let mut misjudged = Vec::new();
    for (name, may_resume, setup, during, map) in [
        ("alone", true, read, "true", remove),
        ("beside", true, read, "pactfs mv $D/other $D/old/sub/unread", remove),
        ("taken", false, read, "pactfs mv $D/old/sub/f $D/taken", remove),
        ("added", false, "pactfs ls $D/old/sub", "pactfs mv $D/other $D/old/sub/g", remove),
        ("own", true, read, "true", "pactfs ln -s . $D/k; pactfs mv $D/old/sub/f $D/f; pactfs rm -r $D/k/old"),
    ] {
        let sh = |script: &str| rig.sh(&format!("D=/{name}; {script}"));
        sh("for file in old/sub/f other; do echo $file | pactfs put - $D/$file; done");
        let stages = format!(
            "duplicates = false\nkeep_going = true\nmax_attempts = 1\nenv.D = '/{name}'\nsetup.command = '{setup}'\n\
             map.command = '''set -e; {FAILPOINT}; failpoint {name}; {map}'''\nreduce.command = 'pactfs cat $D/mended'"
        );
        rig.arm(name);
        sh(&format!("pactfs job submit {}", rig.spec(name, "/in", &stages)));
        rig.reach(name);
        sh(during);
        rig.release(name);
        check_says(&rig.refused(&format!("pactfs job wait {name}")), &["reduce task 0"]);
        // What is kept has been compared by now, once and for all.
        rig.sh(&format!("K=/.pactfs/removed/admin; pactfs rm -r $K/$(pactfs ls $K | grep ^{name})"));
        rig.refused(&format!("pactfs job resume {name}"));
        let resumed = rig.try_sh(&format!("pactfs put /dev/null /{name}/mended; pactfs job resume {name}"));
        assert!(resumed.code == Some(0) || resumed.stderr.contains("has changed"), "{}", resumed.stderr);
        misjudged.extend(((resumed.code == Some(0)) != may_resume).then_some(name));
    }
    assert!(misjudged.is_empty(), "{misjudged:?}");
}
