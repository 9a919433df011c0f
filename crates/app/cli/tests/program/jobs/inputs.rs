//! Which files a job's input stands for, how they become tasks, and how many tasks a scheduler takes.

use pactfs_cluster::ClusterShape;
use pactfs_job_api::JobState;

use super::rig::{Rig, check_says};
use crate::support::{Cluster, eventually, small};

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

#[test]
fn a_line_loses_the_white_space_around_it() {
    let rig = Rig::new(1, 2);
    let each = "format = 'each-line'\nmap.command = 'echo -n \"[$PACTFS_LINE]\"'";
    rig.put("/list", "\u{feff}a \r\n \n\t\n\u{feff}\tb c\u{a0}\n");
    assert_eq!(rig.run("each", "/list", each), "[a][b c]");

    rig.put("/glued", "a\nb\u{feff}c\n");
    rig.put("/wide", b"\xff\xfea\0\n\0");
    for (input, says) in [("/glued", "line 2 of /glued has a byte order mark"), ("/wide", "is UTF-16")] {
        check_says(&rig.refused(&format!("pactfs job run {}", rig.spec("bad", input, each))), &[says]);
    }
}

#[test]
fn a_folder_leaves_out_hidden_names_and_further_paths_to_a_file_and_says_so() {
    let rig = Rig::new(1, 2);
    for (path, text) in [("/in/run/a", "A\n"), ("/in/run/.a.part", "a\n"), ("/in/.cache/b", "b\n")] {
        rig.put(path, text);
    }
    rig.sh("pactfs ln -s run /in/latest; pactfs ln /in/run/a /in/same; pactfs ln -s nowhere /in/.lock");
    let stages = "map.command = 'echo $PACTFS_INPUT; cat'";
    let spec = rig.spec("folder", "/in", stages);
    let left_out = ["/in/run/.a.part", "/in/.cache", "/in/latest/a (read as /in/run/a)", "/in/same (read as"];
    check_says(&rig.sh(&format!("pactfs job submit {spec} 2>&1")), &left_out);
    check_says(&rig.sh("pactfs job wait folder 2>&1"), &left_out);
    assert_eq!(rig.output("folder"), "/in/run/a\nA\n");

    rig.put("/in/.later", "");
    check_says(&rig.sh(&format!("pactfs job run {spec} 2>&1")), &["up to date"]);
    rig.add_user("bob", "lab");
    let seen_by_another = rig.sh("pactfs --cluster bob.toml job list --json");
    assert!(!seen_by_another.contains("/in/"), "{seen_by_another}");
    assert_eq!(rig.run("named", "/in/.cache", stages), "/in/.cache/b\nb\n");
    assert_eq!(rig.run("matched", "/in/run/.*", stages), "/in/run/.a.part\na\n");
}

/// Finished tasks are known by number, so every release must choose the same one of a file's paths.
#[test]
fn the_last_entry_that_reaches_a_path_decides_whether_that_is_through_a_link() {
    let rig = Rig::new(1, 2);
    rig.put("/in/middle", "m\n");
    rig.put("/in/real/sub/f", "f\n");
    rig.sh("pactfs ln -s real /in/link");
    let stages = "map.command = 'echo $PACTFS_INPUT'";
    assert_eq!(rig.run("last", "/in', '/in/link/sub", stages), "/in/link/sub/f\n/in/middle\n");
    assert_eq!(rig.run("first", "/in/link/sub', '/in", stages), "/in/middle\n/in/real/sub/f\n");
}

#[test]
fn bgzf_with_no_last_block_needs_a_key_in_the_spec() {
    let rig = Rig::new(1, 1);
    // One block, which holds "a\n".
    rig.put(
        "/open.gz",
        b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0\x20\0\x01\x02\0\xfd\xffa\n\x07\xa1\xea\xdd\x02\0\0\0",
    );
    let said = rig.refused(&format!("pactfs job run {}", rig.spec("open", "/open.gz", "map.command = 'cat'")));
    check_says(&said, &["truncated", "sequencer", "allow_missing_eof"]);
    assert_eq!(rig.run("open", "/open.gz", "allow_missing_eof = true\nmap.command = 'cat'"), "a\n");
    let said = rig.refused(&format!("pactfs job run {}", rig.spec("open", "/open.gz", "map.command = 'cat'")));
    check_says(&said, &["a different job"]);
}

#[test]
fn a_glob_finds_all_names_that_begin_as_it_does() {
    let rig = Rig::new(1, 2);
    rig.sh("mkdir in; cd in; touch r r~ s s.a sé t .s $(seq -f s%05g 12000); pactfs put -r . /in");
    let names = "format = 'files'\nmap.command = 'echo -n \"$PACTFS_INPUT \"'";
    assert_eq!(rig.run("start", "/in/r*", names), "/in/r /in/r~ ");
    assert_eq!(rig.run("pages", "/in/s*[!0-9]", names), "/in/s.a /in/sé ");
    assert_eq!(rig.run("middle", "/in/s0999[89]", names), "/in/s09998 /in/s09999 ");
}

/// One program plays both releases. A job in format 1 is planned as the first release plans it.
#[test]
fn before_finalizing_untidy_input_is_refused_and_a_recorded_job_keeps_its_rules_afterwards() {
    let cluster = Cluster::stopped(ClusterShape { schedulers: 1, workers: 1, ..small() });
    cluster.sh("PACTFS_NEWEST_FORMAT=1 pactfs cluster up --dir cluster; pactfs cluster down --dir cluster
        pactfs cluster up --dir cluster; echo a | pactfs put - /in/a; echo b | pactfs put - /in/.b
        printf 'a\\n \\n' | pactfs put - /list; printf '@r\\nAC\\nGT\\n+\\nII\\nII\\n' | pactfs put - /wrapped");
    let run = |name: &str, rest: &str| {
        let spec = format!("name = '{name}'\noutput = '/out/{name}'\n{rest}\nmap.command = 'cat; pactfs stat /go >&2'");
        std::fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
        cluster.try_sh("pactfs job run job.toml")
    };
    let untidy = [
        ("input = ['/in']", "/in/.b"),
        ("input = ['/list']\nformat = 'each-line'", "line 2"),
        ("input = ['/wrapped']\nformat = 'fastq'\nsplit = 5", "read whole"),
        ("input = ['/in/a']\nallow_missing_eof = true", "allow_missing_eof"),
    ];
    for (rest, says) in untidy {
        let refused = run("untidy", rest);
        check_says(&refused.stderr, &[says, "upgrade finalize"]);
    }
    cluster.put("/kept/a", b"a\n");
    run("kept", "input = ['/kept']\nkeep_going = true\nmax_attempts = 1").failed(1, "/go");

    cluster.sh("pactfs admin upgrade finalize; pactfs mkdir /go; echo b | pactfs put - /kept/.b");
    cluster.try_sh("pactfs job resume kept").failed(1, "/kept/.b is new in its input");
    cluster.sh("pactfs rm /kept/.b; pactfs job resume kept");
    for (number, (rest, _)) in untidy.into_iter().enumerate() {
        run(&format!("later{number}"), rest).succeeded();
    }
}
