//! Which files a job's input stands for, how they become tasks, and how many tasks a scheduler takes.

use pactfs_job_api::JobState;

use super::rig::Rig;
use crate::support::eventually;

#[test]
fn links_are_followed_and_none_is_left_out_in_silence() {
    let rig = Rig::new(1, 2);
    rig.put("/store/a/r", "A\n");
    rig.put("/store/b/r", "B\n");
    rig.sh("pactfs mkdir /cohort; pactfs ln -s /store/a/r /cohort/a; pactfs ln -s ../store/b /cohort/b");
    assert_eq!(rig.run("folder", "/cohort", "map.command = 'cat'"), "A\nB\n");
    assert_eq!(rig.run("deep", "/cohort/**/r", "map.command = 'cat'"), "B\n");

    for (target, says) in [("/store/gone", "/cohort/c is a link to /store/gone"), ("/cohort", "loop"), ("c", "links")] {
        rig.sh(&format!("pactfs ln -s {target} /cohort/c"));
        for input in ["/cohort", "/cohort/*", "/cohort/**/r"] {
            let said = rig.refused(&format!("pactfs job submit {}", rig.spec("bad", input, "map.command = 'cat'")));
            assert!(said.contains(says), "{input}: {said}");
        }
        rig.sh("pactfs rm /cohort/c");
    }
}

#[test]
fn each_line_makes_a_task_of_each_line_and_bytes_of_each_file() {
    let rig = Rig::new(1, 2);
    rig.put("/lists/1", "\u{feff}a b\n\nc\r\n\r\nd");
    rig.sh("echo e | gzip | pactfs put - /lists/2.gz; seq 200000 | gzip > packed; pactfs put packed /packed.gz");
    let each = "format = 'each-line'\nmap.command = 'echo -n \"$PACTFS_TASK $PACTFS_INPUT $PACTFS_LINE:\"; cat'";
    assert_eq!(
        rig.run("each", "/lists", each),
        "0 /lists/1 a b:a b\n1 /lists/1 c:c\n2 /lists/1 d:d\n3 /lists/2.gz e:e\n"
    );
    let whole = rig.run("whole", "/packed.gz", "format = 'bytes'\nsplit = '1KiB'\nmap.command = 'cksum'");
    assert_eq!(whole, rig.sh("cksum < packed"));

    rig.put("/blank", "\n\n");
    rig.put("/long", "a\n".to_owned() + &"b".repeat(70_000));
    rig.sh("head -c 40M /dev/zero | tr '\\0' '\\n' | gzip -1 | pactfs put - /bomb.gz");
    rig.put("/mac", "a\rb\r");
    for (input, says) in [
        ("/blank", "no task"),
        ("/long", "line 2"),
        ("/bomb.gz", "32MiB"),
        ("/lists", "\"c\" of"),
        ("/mac", "carriage return"),
    ] {
        let spec = rig.spec("bad", input, "format = 'each-line'\nmap.command = 'grep -v c'");
        let said = rig.refused(&format!("pactfs job run {spec}"));
        assert!(said.contains(says), "{said}");
    }
}

#[test]
fn jobs_beyond_a_users_budget_of_tasks_wait_under_this_scheduler_and_the_next() {
    let rig = Rig::new(1, 1);
    // With so long a path each task counts 12 times, so the budget is filled at little cost.
    let input = format!("/{}", "a".repeat(250)).repeat(12);
    rig.put(&input, "\n".repeat(50_000));
    for name in ["first", "second"] {
        let stages = "split = 1\nduplicates = false\nmap.command = 'sleep 1000'";
        rig.sh(&format!("pactfs job submit {}", rig.spec(name, &input, stages)));
    }
    let planned = || Vec::from_iter(["first", "second"].into_iter().filter(|name| rig.status(name).tasks > 0));
    let only_one_is_planned = || {
        eventually("a job was planned", || !planned().is_empty());
        std::thread::sleep(std::time::Duration::from_millis(500));
        let [running] = planned()[..] else { panic!("both jobs are in memory") };
        running
    };
    only_one_is_planned();
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    let running = only_one_is_planned();
    rig.sh(&format!("pactfs job cancel {running}"));
    let other = if running == "first" { "second" } else { "first" };
    eventually("the other ran", || rig.status(other).state == JobState::Running);
}

#[test]
fn a_job_reads_the_output_that_it_replaces_only_if_its_input_names_that() {
    let rig = Rig::new(1, 1);
    rig.put("/out/sample", "x\n");
    let stages = "replace = true\nmap.command = 'cat'";
    assert_eq!(rig.run("inside", "/out", stages), "x\n");
    for input in ["/out", "/out/*"] {
        let said = rig.refused(&format!("pactfs job run --again {}", rig.spec("inside", input, stages)));
        assert!(said.contains("/out/inside/part-00000") && said.contains("own earlier output"), "{said}");
    }
    rig.sh(&format!("pactfs job run --again {}", rig.spec("inside", "/out/inside/part-*", stages)));
    assert_eq!(rig.output("inside"), "x\n");
}

#[test]
fn a_glob_with_a_final_slash_matches_only_folders() {
    let rig = Rig::new(1, 2);
    rig.put("/runs/a/reads", "A\n");
    rig.put("/store/reads", "B\n");
    rig.put("/runs/merged", "A\nB\n");
    rig.sh("pactfs ln -s /store /runs/b; pactfs ln -s merged /runs/latest");
    assert_eq!(rig.run("folders", "/runs/*/", "map.command = 'cat'"), "A\nB\n");
    assert!(
        rig.sh(&format!("pactfs job run {} 2>&1", rig.spec("folders", "/runs/*/", "map.command = 'cat'")))
            .contains("up to date")
    );
}
