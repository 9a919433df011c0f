//! Where attempts' stderr is kept, and what becomes of a job when it cannot be.

use std::io::Write;
use std::net::TcpStream;

use pactfs_types::Role;

use super::rig::{Rig, check_says};
use crate::support::eventually;

#[test]
fn stderr_is_in_a_file_and_a_job_ends_without_it_when_the_datanodes_are_down() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.run("loud", "/in", "map.command = 'for n in $(seq 50); do echo hello; done >&2'");
    rig.await_tidiness();
    let pages = "/.pactfs/jobs/named/$(pactfs ls /.pactfs/jobs/named)/timeline";
    assert_eq!(rig.sh(&format!("pactfs cat {pages}/$(pactfs ls {pages})")), "hello\n".repeat(50));
    assert_eq!(rig.attempts("loud")[0].stderr, "hello\n".repeat(50));
    rig.run("terse", "/in", "map.command = 'echo hello >&2'");

    let command = "cat; touch $LOCAL/runs; until [ -e $LOCAL/go ]; do sleep 0.02; done; for n in $(seq 60); do echo oops; done >&2; false";
    let spec = rig.spec(
        "late",
        "/in",
        &format!("max_attempts = 1\nduplicates = false\nmap.command = '({command}) > /dev/null'"),
    );
    rig.sh(&format!("pactfs job submit {spec}"));
    eventually("it ran", || rig.local.join("runs").exists());
    rig.nodes(Role::Datanode).iter().for_each(|datanode| rig.kill(datanode).unwrap());
    check_says(&rig.refused("touch local/go; pactfs job wait late"), &["oops"]);
    check_says(&rig.attempts("late")[0].stderr, &["could not store"]);
    check_says(&rig.attempts("loud")[0].stderr, &["cannot be read"]);
    // So little is in the page's note.
    assert_eq!(rig.attempts("terse")[0].stderr, "hello\n");
}

#[test]
fn whole_logs_and_kept_files_outlast_a_restart_and_resuming_and_are_their_owners_alone() {
    let rig = Rig::new(1, 2);
    rig.put("/in", "good\nbad\n");
    rig.sh("pactfs mkdir /out; pactfs chmod 777 /out; pactfs user add ann --out ann.toml; pactfs user add bob --out bob.toml");
    let command = "seq $PACTFS_ATTEMPT 9000 >&2; mkdir deep; printf $PACTFS_LINE > deep/a.log; echo no > other; \
                   ln -s /etc/passwd link.log; mkfifo pipe.log; [ $PACTFS_LINE$PACTFS_ATTEMPT != bad0 ]";
    let rest = "format = 'each-line'\nkeep_going = true\nmax_attempts = 1\nduplicates = false\nmap.logs = ['**/*.log', 'missing']";
    let spec = rig.spec("j", "/in", &format!("{rest}\nmap.command = '{command}'"));
    check_says(&rig.refused(&format!("pactfs --cluster ann.toml job run {spec}")), &["9000"]);
    rig.sh("pactfs cluster down --dir cluster; pactfs cluster up --dir cluster");
    let logs = |flags: &str| rig.sh(&format!("pactfs --cluster ann.toml job logs j {flags}"));
    assert_eq!(logs("--task 1 --attempt 0"), rig.sh("seq 0 9000"));
    rig.sh("pactfs --cluster ann.toml job resume j");
    for attempt in 0..2 {
        assert_eq!(logs(&format!("--task 1 --attempt {attempt}")), rig.sh(&format!("seq {attempt} 9000")));
    }
    assert_eq!(logs("--task 0 --attempt 0 --file '*'"), "good");
    check_says(&logs("--failed --file 'deep/*'"), &["==> deep/a.log <==\n    bad\n"]);
    check_says(&rig.refused("pactfs job logs --user ann j --task 2"), &["no such attempt"]);
    check_says(&rig.refused("pactfs job logs --user ann j --file other"), &["no kept file matches"]);
    check_says(&rig.refused("pactfs --cluster bob.toml job logs --user ann j"), &["only ann or an administrator"]);
    let folder = rig.json("job logs --user ann j --failed")[0]["log"].as_str().unwrap().to_owned();
    let stderr = format!("/.pactfs/jobs/named/ann:j/logs/{folder}/stderr");
    check_says(&rig.refused(&format!("pactfs --cluster bob.toml cat {stderr}")), &["bob"]);

    let page = |user: &str| {
        let pass = rig.json(&format!("--cluster {user}.toml dashboard"))["pass"].as_str().unwrap().to_owned();
        let mut stream = TcpStream::connect(&rig.node(&rig.holder_of("scheduler")).unwrap().addr).unwrap();
        write!(stream, "GET /api/log?job=6a&user=616e6e&log={folder} HTTP/1.1\r\nauthorization: Bearer {pass}\r\n\r\n")
            .unwrap();
        std::io::read_to_string(stream).unwrap()
    };
    check_says(&page("ann"), &[r#""0\n1\n2\n"#, "deep/a.log"]);
    check_says(&page("bob"), &["403", "only ann or an administrator"]);

    rig.sh(&format!("pactfs --cluster ann.toml rm -r /out/j; pactfs --cluster ann.toml job submit --again {spec}"));
    assert!(!rig.exists(&stderr));
}

#[test]
fn an_endless_log_keeps_its_start_and_end_and_a_quiet_task_stores_none() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.run("loud", "/in", "duplicates = false\nmap.logs = ['log']\nmap.command = 'seq 4000000 | tee log >&2'");
    for flags in ["", "--file log"] {
        let log = rig.sh(&format!("pactfs job logs loud --task 0 --attempt 0 {flags}"));
        assert!(log.starts_with("1\n2\n") && log.ends_with("\n4000000\n") && log.contains("bytes are left out here"));
        assert_eq!(log.len() >> 10, 16 << 10);
    }
    rig.run("quiet", "/in", "map.logs = ['*.log']\nmap.command = 'echo hello >&2'");
    assert_eq!(
        (&*rig.sh("pactfs job logs quiet --task 0 --attempt 0"), &rig.attempts("quiet")[0].log),
        ("hello\n", &None)
    );
}

#[test]
fn an_administrator_reads_a_whole_log_before_its_job_has_been_retired() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    rig.arm("retiring");
    rig.sh(&format!(
        "pactfs job submit {}",
        rig.spec("loud", "/in", "duplicates = false\nmap.command = 'seq 9000 >&2'")
    ));
    rig.reach("retiring");
    assert_eq!(rig.sh("pactfs job logs loud --task 0 --attempt 0"), rig.sh("seq 9000"));
    rig.release("retiring");
}
