//! What outlasts a restore of the metadata: copies of many transactions, and the backup itself.

use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};

use crate::restores::lose_namenodes;
use crate::support::{Cluster, eventually, small};

#[test]
fn a_copy_that_waits_through_a_restore_publishes_nothing_until_it_is_run_again() {
    let cluster = Cluster::new();
    cluster.sh("mkdir tree; head -c 1M /dev/urandom > tree/f; pactfs import tree /saved; pactfs backup create vault; pactfs mkdir /old");
    let datanodes = Vec::from_iter((1..=small().datanodes).map(|nth| format!("dn{nth}")));
    datanodes.iter().for_each(|name| cluster.pause(name).unwrap());
    let commands = ["import tree /new", "import tree /old", "backup restore vault /saved /again"];
    let copies = commands.map(|words| {
        let mut command = cluster.command(words.split(' ').chain(["--timeout", "10m"]));
        command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap()
    });
    eventually("each has a draft", || cluster.sh("pactfs ls /").matches(".pactfs-").count() == copies.len());
    let signal_all = |signal| copies.iter().for_each(|copy| kill_process(Pid::from_child(copy), signal).unwrap());
    signal_all(Signal::STOP);
    datanodes.iter().for_each(|name| cluster.resume(name).unwrap());
    let mut backup = cluster.json("admin backup monday");
    lose_namenodes(&cluster, "lost");
    cluster.sh("pactfs --timeout 5m admin restore monday; pactfs --timeout 5m admin restore --finish");
    signal_all(Signal::CONT);
    // One whose commit was under way fails for not knowing its outcome.
    for (copy, words) in copies.into_iter().zip(commands) {
        assert!(!copy.wait_with_output().unwrap().status.success(), "{words}");
    }
    assert_eq!(cluster.sh("pactfs ls /old; pactfs ls / | grep -v '^\\.'"), "old\nsaved\n");
    commands.iter().for_each(|words| drop(cluster.sh(&format!("pactfs {words}"))));
    cluster.sh("for it in new old again; do pactfs cat /$it/f | cmp - tree/f; done");

    let listed = cluster.json("admin backup list");
    for field in ["created_ms", "position"] {
        assert_eq!(listed[0][field], backup[field].take());
    }
}
