//! `outputs` and `env`.

use pactfs_cluster::ClusterShape;
use pactfs_types::config::Layout;

use super::rig::{Rig, succeeded};
use crate::support::{can_mount, eventually};

/// One task for each sample. None ends before all have begun, so all of them commit at about the same time.
fn together(outputs: &str, command: &str) -> String {
    format!(
        "format = 'each-line'\nduplicates = false\n[map]\noutputs = {outputs}\ncommand = '''set -e; s=$PACTFS_LINE; {command}
         touch $LOCAL/$PACTFS_JOB.$s.begun; until [ $(ls $LOCAL/$PACTFS_JOB.*.begun | wc -l) = 4 ]; do sleep 0.01; done'''"
    )
}

fn rig_with_samples(rig: Rig) -> Rig {
    rig.put("/samples", "a\nb\nc\nd\n");
    rig.put("/one", "x\n");
    rig.sh("pactfs user add ann --out ann.toml; pactfs mkdir /out; pactfs chmod 777 /out");
    rig
}

#[track_caller]
fn check_fails(rig: &Rig, input: &str, stages: &str, phrases: &[&str]) {
    let message = rig.refused(&format!("rm -f local/*.begun; pactfs job run {}", rig.spec("failing", input, stages)));
    assert!(phrases.iter().all(|phrase| message.contains(phrase)), "{phrases:?} not all in: {message}");
    assert!(!rig.exists("/out/failing"));
}

#[test]
fn tasks_outputs_are_merged_with_their_modes_and_times_and_cost_no_second_attempt() {
    let rig = rig_with_samples(Rig::new(2, 2));
    let command = "mkdir -p bam/empty logs; seq 700000 > bam/$s.bam; chmod 440 bam/$s.bam; touch -d @1000 bam/$s.bam
                   ln -s /etc/passwd bam/$s.link; : > $s.done; : > logs/$s.log; : > logs/unwanted; chmod 550 bam; echo $s";
    let spec = rig.spec("merged", "/samples", &together("['bam', '*.done', 'logs/*.log']", command));
    rig.sh(&format!("pactfs --cluster ann.toml job run {spec}"));
    assert_eq!(rig.json("--cluster ann.toml job status merged")["attempts"], 4);
    let listed = |folder| rig.sh(&format!("pactfs ls /out/merged/{folder} | xargs"));
    assert_eq!(listed(""), "a.done b.done bam c.done d.done logs part-00000 part-00001 part-00002 part-00003\n");
    assert_eq!(listed("bam"), "a.bam a.link b.bam b.link c.bam c.link d.bam d.link empty\n");
    assert_eq!(listed("logs"), "a.log b.log c.log d.log\n");
    rig.sh("pactfs cat /out/merged/bam/c.bam | cmp - <(seq 700000)");
    rig.sh("pactfs get -r /out/merged/bam got; test $(readlink got/d.link) = /etc/passwd");
    let stat = rig.json("stat /out/merged/bam/b.bam");
    assert_eq!(
        (stat["mode"].as_u64(), stat["mtime"].as_f64(), stat["owner"].as_str()),
        (Some(0o440), Some(1000.0), Some("ann"))
    );
    assert_eq!(rig.json("stat /out/merged/bam")["mode"], 0o750);
}

#[test]
fn a_link_that_works_only_on_the_worker_is_not_published() {
    let rig = rig_with_samples(Rig::new(1, 1));
    let leaving = |command| format!("max_attempts = 1\n[map]\noutputs = ['bam']\ncommand = 'mkdir bam; {command}'\n");
    check_fails(&rig, "/one", &leaving("date > a; ln -s $PWD/a bam/a"), &["bam/a", "lead nowhere"]);
    if can_mount() {
        let of_data = leaving("ln -s $PACTFS_DATA/one bam/b") + "data = true";
        check_fails(&rig, "/one", &of_data, &["bam/b", "lead nowhere"]);
    }
}

#[test]
fn two_tasks_that_leave_the_same_name_fail_the_job_at_once() {
    let rig = rig_with_samples(Rig::new(2, 2));
    let same = together("['bam']", "mkdir bam; : > bam/$s; [[ $s != [bd] ]] || date > bam/same");
    check_fails(&rig, "/samples", &same, &["left bam/same", "map task 1", "map task 3"]);
    assert_eq!(rig.status("failing").attempts, 4);

    // A folder must not be merged with whatever another task's link leads to.
    let through_link = "[setup]\noutputs = ['x']\ncommand = 'ln -s /out x'\n[map]\noutputs = ['x']\ncommand = 'mkdir x; : > x/escaped'";
    check_fails(&rig, "/one", through_link, &["left x in", "map task 0", "setup task 0"]);
    assert!(!rig.exists("/out/escaped"));
    let as_part = "map = { outputs = ['part-00000'], command = 'tee part-00000' }\nreduce.command = 'cat'";
    check_fails(&rig, "/one", as_part, &["left part-00000", "reduce task 0", "map task 0"]);
}

#[test]
fn two_attempts_at_one_task_do_not_clash() {
    let rig = rig_with_samples(Rig::new(2, 1));
    // The first sleeps until it has a duplicate, and then they race.
    let command = "mkdir d; echo $PACTFS_ATTEMPT | tee d/a d/b; m=$LOCAL/$PACTFS_JOB
                   if [ $PACTFS_ATTEMPT = 0 ]; then mkfifo $m; cat $m; else until [ -p $m ]; do sleep 0.01; done; : > $m; fi";
    for name in ["a", "b", "c"] {
        let stages = format!("max_attempts = 1\n[map]\noutputs = ['d']\ncommand = '''{command}'''");
        rig.sh(&format!("pactfs job run {}", rig.spec(name, "/one", &stages)));
        assert_eq!(rig.sh(&format!("pactfs cat /out/{name}/{{d/a,d/b,part-00000}} | uniq | wc -l")), "1\n");
        assert_eq!(rig.status(name).counters.failed_attempts, 0);
    }
}

#[test]
fn outputs_that_cannot_be_collected_fail_the_attempt() {
    let rig = rig_with_samples(Rig::new(1, 1));
    let mut cases = vec![
        ("true", "nothing in the working folder matches"),
        ("mkdir out; mkfifo out/pipe", "out/pipe is a FIFO"),
        ("mkdir -p out/$(printf \"d/%.0s\" {1..3000})", "too long"),
    ];
    if rustix::process::geteuid().is_root() {
        // Root could read both.
        cases.push(("echo > out; chmod 0 out", "Permission denied"));
        rig.sh("echo hush > local/secret; chmod 660 local/secret");
        cases.push(("mv $LOCAL/secret out", "Permission denied"));
    }
    for (command, says) in cases {
        check_fails(
            &rig,
            "/one",
            &format!("max_attempts = 1\nmap = {{ outputs = ['out'], command = '{command}' }}"),
            &[says],
        );
    }
}

#[test]
fn tasks_that_outrun_their_uploads_are_held_back() {
    let rig = rig_with_samples(Rig::new(1, 1));
    let stages = "format = 'each-line'\nduplicates = false\nmap = { outputs = ['*'], command = 'tee $PACTFS_LINE >> $LOCAL/ran' }";
    rig.arm("storing-outputs");
    let submitter = rig.spawn(&format!("pactfs job run {}", rig.spec("quick", "/samples", stages)));
    rig.reach("storing-outputs");
    let ran = rig.sh("sleep 0.5; wc -l < local/ran");
    rig.release("storing-outputs");
    succeeded(submitter);
    assert!(matches!(ran.trim(), "1" | "2"), "{ran} tasks ran");
}

#[test]
fn a_job_that_leaves_files_and_publishes_nothing_is_told_of_outputs() {
    let rig = rig_with_samples(Rig::new(1, 1));
    rig.sh("touch local/tool");
    let cases = [
        ("pactfs get /one x", true),
        ("mkdir .cache", false),
        ("tee x", false),
        ("cat > x; pactfs put x $PACTFS_OUT/x", false),
    ];
    for (name, (command, is_told)) in ["a", "b", "c", "d"].into_iter().zip(cases) {
        let spec = rig.spec(name, "/one", &format!("map = {{ files = ['tool'], command = '{command}' }}"));
        for command in [format!("pactfs job run {spec} 2>&1"), format!("pactfs job status {name}")] {
            assert_eq!(rig.sh(&command).contains("`outputs`"), is_told, "{command}");
        }
    }
}

#[test]
fn env_reaches_the_command_and_nothing_before_it() {
    let rig = rig_with_samples(Rig::without_accounts(1, 1));
    let command = "echo $REF $N ${PATH#*:}; grep -zc ^REF= /proc/$PPID/environ; pactfs cat /one";
    for mount in [false, true].into_iter().filter(|&mount| !mount || can_mount()) {
        let env = "env = { REF = 'a $b', N = 4, PATH = '/usr/bin:/bin' }";
        let printed = rig.run(
            &format!("env-{mount}"),
            "/one",
            &format!("{env}\nmap = {{ mount = {mount}, command = '{command}' }}"),
        );
        assert_eq!(printed, "a $b 4 /usr/bin:/bin\n0\nx\n");
    }
}

#[test]
fn a_growing_output_is_uploaded_early_and_what_changes_afterwards_is_uploaded_again() {
    let layout = Layout { block_bytes: 64 << 20, copies: 2 };
    let rig = rig_with_samples(Rig::with(ClusterShape { layout, ..Rig::settings(1, 1) }));
    let command = "set -e; head -c 1M /dev/urandom > seed; for _ in {1..128}; do cat seed; done > big
                   until [ -e $LOCAL/uploaded ]; do echo more >> big; sleep 0.05; done
                   printf changed | dd of=big bs=1M seek=100 conv=notrunc; cksum < big";
    let stages = format!("duplicates = false\n[map]\noutputs = ['big']\ncommand = '''{command}'''");
    let job = rig.spawn(&format!("pactfs job run {}", rig.spec("early", "/one", &stages)));
    let stored_mib = || Some(rig.walk("du -cm cluster/dn* | tail -1 | cut -f1")?.trim().parse::<u32>().unwrap());
    eventually("two copies of both segments are stored", || stored_mib().is_some_and(|mib| mib >= 2 * 128));
    rig.sh("touch local/uploaded");
    succeeded(job);
    assert_eq!(rig.sh("pactfs cat /out/early/big | cksum"), rig.sh("pactfs cat /out/early/part-00000"));
}

#[test]
fn a_task_that_is_too_large_for_a_transaction_is_run_only_once() {
    let rig = Rig::new(1, 1);
    rig.put("/list", "sample\n");
    // Long names reach the limit with few files.
    let stage =
        "duplicates = false\n[map]\ncommand = 'mkdir r; cd r; seq -f %0250g 80000 | xargs touch'\noutputs = ['r']";
    let said = rig.refused(&format!("pactfs job run {}", rig.spec("large", "/list", stage)));
    super::rig::check_says(&said, &["24 MiB of metadata", "not tried again"]);
    assert_eq!(rig.status("large").attempts, 1);
}
