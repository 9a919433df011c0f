//! Tasks that move folders and make links: what they have seen is known by what it is, and not by where it was.

use super::rig::{FAILPOINT, Rig, check_says};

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
