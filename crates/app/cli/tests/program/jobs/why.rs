//! `pactfs why`: which task made a file, and how much of that each user is told.

use super::rig::{FAILPOINT, Rig, check_says};

#[test]
fn a_file_leads_to_its_task_while_the_job_runs_and_after_it_has_been_moved() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "first\nsecond\n");
    rig.put("/old", "");
    rig.arm("second");
    let command = format!(
        "{FAILPOINT}; failpoint $PACTFS_LINE; cat; for f in /old /$PACTFS_LINE; do echo x | pactfs put - $f; done"
    );
    let rest = format!("format = 'each-line'\nduplicates = false\nmap.command = '{command}'");
    rig.sh(&format!("pactfs job submit {}", rig.spec("j", "/in", &rest)));
    rig.reach("second");
    crate::support::eventually("a task had finished", || rig.status("j").tasks_done == 1);
    check_says(&rig.sh("pactfs why /first"), &["running", "map 0", "the line \"first\" of /in", "cat; for f in /old"]);
    rig.release("second");
    rig.sh("pactfs job wait j; pactfs why /out/j; pactfs mv /out/j /moved; echo y | pactfs put - /second");
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    let why = |path: &str| {
        let origin: pactfs_job_api::Origin = serde_json::from_value(rig.json(&format!("why {path}"))).unwrap();
        (origin.task, origin.made, origin.changed_since)
    };
    assert_eq!(why("/moved"), (None, true, false));
    assert_eq!(why("/moved/part-00001"), (Some(1), true, false));
    assert_eq!(why("/second"), (Some(1), true, true));
    assert_eq!(why("/old"), (Some(1), false, false));
    check_says(&rig.refused("pactfs why /in"), &["no job is known to have made /in"]);
    rig.run("again", "/in", "map.command = 'pactfs put - /first'");
    check_says(&rig.sh("pactfs why /first"), &["again", "the last to write"]);
}

#[test]
fn others_are_told_only_what_they_may_read() {
    let rig = Rig::new(1, 1);
    rig.put("/lists/in", "patient\n");
    rig.sh("pactfs user add bob --out bob.toml");
    rig.run("j", "/lists/*", "format = 'each-line'\nmap.command = 'echo hush'");
    rig.run("sum", "/lists/*", "map.command = 'cat'\nreduce.command = 'echo hush'");
    let why = |job: &str| format!("pactfs --cluster bob.toml why /out/{job}/part-00000");
    check_says(&rig.sh(&why("j")), &["patient", "echo hush"]);
    check_says(&rig.sh(&why("sum")), &["reduce 0", "/lists/*", "echo hush"]);
    rig.sh("pactfs chmod 700 /lists");
    for answer in ["j", "sum"].map(|job| rig.sh(&why(job))) {
        assert!(
            answer.contains("not shown") && !["patient", "hush", "/lists"].iter().any(|it| answer.contains(it)),
            "{answer}"
        );
    }
    rig.sh("pactfs chmod 600 /out/j/part-00000");
    check_says(&rig.refused(&why("j")), &["bob", "/out/j/part-00000"]);
}

#[test]
fn a_readable_file_or_folder_at_an_inputs_path_discloses_nothing() {
    let rig = Rig::new(1, 1);
    rig.put("/lists/in", "patient\n");
    rig.sh("pactfs user add bob --out bob.toml; pactfs chmod 600 /lists/in; echo x | pactfs put - /older");
    rig.run("j", "/lists", "format = 'each-line'\nmap.command = 'echo hush'");
    rig.run("sum", "/lists", "map.command = 'cat'\nreduce.command = 'echo hush'");
    for change in [
        "true",
        "echo XXXXXXX | pactfs write --offset 0 /lists/in; pactfs chmod 644 /lists/in",
        "pactfs rm /lists/in; pactfs mv /older /lists/in",
    ] {
        rig.sh(&format!("set -e; {change}"));
        for job in ["j", "sum"] {
            let answer = rig.sh(&format!("pactfs --cluster bob.toml why /out/{job}/part-00000"));
            assert!(
                answer.contains("not shown") && !answer.contains("patient") && !answer.contains("hush"),
                "{change}: {answer}"
            );
        }
    }
}
