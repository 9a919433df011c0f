//! `pactfs run`, and the commands that join its transaction.

use pactfs_client::{Client, Options, TRANSACTION_VARIABLE};
use pactfs_types::Role;

use crate::support::{Cluster, eventually};

#[test]
fn a_script_commits_wholly_or_not_at_all() {
    let cluster = Cluster::new();
    let script =
        "pactfs mkdir /d; for n in 1 2 3; do echo $n | pactfs put - /d/$n & done; wait; pactfs cat /d/1 /d/2 /d/3";
    let failed = cluster.try_sh(&format!("pactfs run -- sh -c '{script}; exit 7'"));
    assert_eq!(failed.stdout, b"1\n2\n3\n");
    failed.failed(1, "changed nothing");
    assert_eq!(cluster.sh("pactfs ls /"), "");
    cluster.sh(&format!("pactfs run -- sh -c '{script}'"));
    assert_eq!(cluster.sh("pactfs ls /d"), "1\n2\n3\n");
}

#[test]
fn blocks_describes_a_file_as_the_transaction_sees_it() {
    let cluster = Cluster::new();
    let printed = cluster.sh(r#"printf 123 | pactfs put - /own; printf 123 | pactfs put - /others; pactfs snapshot create old
        pactfs run -- sh -ec 'printf 1234567 | pactfs put - /own; pactfs blocks /own; pactfs blocks --at old /own'
        pactfs run -- sh -ec 'pactfs cat /others >&2; printf 1234567 | env -u PACTFS_TXN pactfs put - /others; pactfs blocks /others'"#);
    let bytes = printed.lines().filter_map(|line| line.split_whitespace().nth(1)?.parse().ok());
    assert_eq!(Vec::<u64>::from_iter(bytes), [7, 3, 3], "{printed}");
    assert_eq!(printed.matches("(not committed)").count(), 1, "{printed}");
}

#[test]
fn a_joined_command_needs_no_configuration() {
    let cluster = Cluster::new();
    cluster.sh(r#"echo '{"op": "mkdir", "path": "/batch"}' > request
        pactfs run -- env -u PACTFS_CLUSTER sh -c 'pactfs mkdir /command && pactfs batch < request'"#);
    assert_eq!(cluster.sh("pactfs ls /"), "batch\ncommand\n");
}

/// The owner then sends one answer at a time, so a `cat` that left one unread while its pipe is full would stop the others.
#[tokio::test(flavor = "multi_thread")]
async fn a_pipeline_ends_though_other_transactions_have_taken_their_owners_memory() {
    let cluster = Cluster::new();
    cluster.sh("{ yes $(printf %01023d 0) || true; } | head -c 24M | pactfs put - /a");
    let owner = Client::connect(&cluster.client_config().unwrap(), Options::default()).unwrap();
    let (txn, empty_pool) = (owner.begin().await.unwrap(), std::sync::Arc::new(tokio::sync::Semaphore::new(0)));
    let no_commands: pactfs_client::Commands = std::sync::Arc::new(|_, _| Box::pin(async {}));
    let sharing = txn.share_with_couriers(cluster.scratch().join("txn"), no_commands, empty_pool).unwrap();
    let pasted = cluster.sh(&format!(
        "export {TRANSACTION_VARIABLE}={}
         timeout 60 bash -c 'paste <(pactfs cat /a) <(pactfs cat /a | tail -n +5000) <(pactfs cat /a)' | wc -l",
        sharing.socket().display()
    ));
    assert_eq!(pasted.trim(), "24576");
}

#[test]
fn a_joined_command_that_is_killed_or_fails_leaves_nothing() {
    let cluster = Cluster::new();
    cluster.put("/kept", b"before");
    // The pipe is small, so once `head` has ended `put` has stored nearly all of those bytes.
    cluster.sh("mkfifo pipe; mkdir tree; touch tree/file
        pactfs run -- bash -c '
            pactfs put - /kept < pipe & exec 3> pipe; head -c 5000000 /dev/zero >&3; kill -9 $!; wait
            ! pactfs mkdir /first /kept/under && ! pactfs put -r tree /kept && pactfs mkdir /last'");
    assert_eq!(cluster.sh("pactfs ls /; pactfs cat /kept"), "kept\nlast\nbefore");
}

#[test]
fn a_conflict_fails_unless_retries_are_allowed() {
    let cluster = Cluster::new();
    let with_a_rival = |flags: &str| {
        cluster.try_sh(&format!(
            "echo mine | pactfs put - /source
            pactfs run {flags} -- sh -c 'pactfs cat /source | pactfs put - /result
                if mkdir rival 2> /dev/null; then echo theirs | PACTFS_TXN= pactfs put - /source; fi'"
        ))
    };
    with_a_rival("").failed(1, "/source");
    assert_eq!(cluster.sh("rmdir rival; pactfs ls /"), "source\n");
    with_a_rival("--retries 1").succeeded();
    assert_eq!(cluster.cat("/result"), b"theirs\n");
}

#[test]
fn a_signal_or_a_missing_program_aborts() {
    let cluster = Cluster::new();
    cluster.try_sh("pactfs run -- sh -c 'pactfs mkdir /d; kill $PPID; exec sleep 100'").failed(1, "signal");
    cluster.try_sh("pactfs run -- no-such-program").failed(1, "no-such-program");
    cluster.try_sh("pactfs run -- pactfs run -- pactfs mkdir /d").failed(1, "do not nest");
    assert_eq!(cluster.sh("pactfs ls /"), "");
}

#[test]
fn an_unanswered_commit_exits_3_and_names_its_transaction() {
    let cluster = Cluster::new();
    let each_namenode = |verb| format!("for n in 1 2 3; do pactfs cluster {verb} --dir cluster nn$n; done");
    let done = cluster.try_sh(&format!(
        "pactfs run --timeout 5s -- sh -c 'pactfs mkdir /maybe; pactfs txn list --json; {}'",
        each_namenode("pause")
    ));
    let open: serde_json::Value = serde_json::from_slice(&done.stdout).unwrap();
    let txid = open[0]["txid"].as_str().unwrap();
    done.failed(3, txid);

    cluster.sh(&each_namenode("resume"));
    let outcome = || cluster.sh(&format!("pactfs txn outcome {txid}"));
    eventually("the outcome is final", || outcome() != "open\n");
    assert_eq!(outcome() == "committed\n", cluster.sh("pactfs ls /") == "maybe\n");
}

/// That is how a worker knows not to blame a task for an outage.
#[test]
fn a_snapshot_that_cannot_be_reached_ends_the_transaction_as_any_other_read_would() {
    let cluster = Cluster::new();
    cluster.put("/file", b"text");
    cluster.sh("pactfs snapshot create monday");
    cluster.ps().iter().filter(|node| node.role == Role::Datanode).for_each(|node| cluster.kill(&node.name).unwrap());
    let done =
        cluster.try_sh("pactfs run --timeout 2s -- sh -c 'pactfs cat --at monday /file 2>&1; pactfs mkdir /after'");
    done.failed(1, "no copy");
    assert_eq!(cluster.sh("pactfs ls /"), "file\n");
}

#[test]
fn a_command_ends_when_all_its_descendants_have_but_for_daemons() {
    let cluster = Cluster::new();
    // The second `>(...)` is a child of `pactfs run` too, and ends only after it.
    cluster.sh("(exec pactfs run -- bash -c 'echo late > >(sleep 0.3; pactfs put - /late)' > >(cat))");
    assert_eq!(cluster.cat("/late"), b"late\n");

    let with_daemon = |redirection| {
        let script = format!("setsid sleep 100 {redirection} & echo $! > daemon; pactfs mkdir /made");
        let done = cluster.try_sh(&format!("pactfs run -- bash -c '{script}' &> said || ! cat said >&2"));
        cluster.sh("test ! -e /proc/$(cat daemon)");
        done
    };
    with_daemon("").failed(1, "held its stdout");
    with_daemon("> /dev/null").succeeded();
    cluster
        .try_sh("pactfs run -- bash -c 'sleep 100 &> /dev/null & echo $! > left; exit 3'")
        .failed(1, "changed nothing");
    cluster.sh("kill $(cat left)");
}

#[test]
fn each_retry_gets_the_same_stdin_and_takes_no_more_of_it_than_it_reads() {
    let cluster = Cluster::new();
    cluster.put("/version", b"1");
    let expected = cluster.sh("seq 100000 | tee numbers");
    // The first try reads a part and loses, the second reads all and loses, and the third commits.
    cluster.sh("cat > script <<'END'
        pactfs cat /version
        if mkdir first; then head -c 100000 | pactfs put - /table; else pactfs put - /table; fi
        if [ ! -e second ]; then [ -e lost ] && touch second; touch lost; date +%N | PACTFS_TXN= pactfs put - /version; fi
END");
    for run in ["cat numbers | pactfs run --retries 2 bash script", "pactfs run --retries 2 bash script < numbers"] {
        cluster.sh(&format!("rm -rf first second lost; {run}"));
        assert!(cluster.cat("/table") == expected.as_bytes(), "{run}");
    }
    let shared = "seq 3 | { pactfs run --retries 1 true; pactfs run --retries 1 sh -c 'read line'; cat; }";
    assert_eq!(cluster.sh(shared), "2\n3\n");
}

#[test]
fn a_command_that_has_written_is_stopped_once_what_it_read_has_changed_and_one_that_only_reads_is_not() {
    let cluster = Cluster::new();
    cluster.put("/f", b"old");
    let read_and_lose = "pactfs cat /f; echo new | env -u PACTFS_TXN pactfs put - /f";
    assert_eq!(cluster.sh(&format!("pactfs run -- sh -c '{read_and_lose}; sleep 2.5; pactfs cat /f'")), "oldold");
    let writer = format!("timeout 100 pactfs run -- sh -c '{read_and_lose}; pactfs mkdir /d; exec sleep 3600'");
    cluster.try_sh(&writer).failed(1, "lost a conflict on /f");
}

#[test]
fn a_joined_reader_does_not_go_on_in_a_file_that_has_taken_its_files_name() {
    let cluster = Cluster::new();
    cluster.sh("truncate -s 40M old; pactfs put old /table; pactfs put old /new; pactfs ln -s /table /link");
    cluster.sh("pactfs run -- pactfs cat /link | cmp - old");
    let swap = "head -c 1 > /dev/null; pactfs mv /new /table; cat > /dev/null";
    let done = cluster.try_sh(&format!("pactfs run -- bash -o pipefail -c 'pactfs cat /table | {{ {swap}; }}'"));
    assert_eq!(done.code, Some(1), "{}", done.stderr);
    assert_eq!(cluster.sh("pactfs ls /"), "link\nnew\ntable\n");
}

/// With that signal ignored, the kernel discards the status of a command that ends quickly.
#[test]
fn it_stops_ignoring_its_childrens_ends_before_it_starts_its_command() {
    let cluster = Cluster::new();
    let status = cluster.sh("timeout -s KILL 100 env --ignore-signal=CHLD pactfs run -- grep SigIgn /proc/self/status");
    let ignored = u64::from_str_radix(status.split_whitespace().nth(1).unwrap(), 16).unwrap();
    assert_eq!(ignored >> (rustix::process::Signal::CHILD.as_raw() - 1) & 1, 0);
}

#[test]
fn it_hears_of_its_commands_end_though_its_parent_has_blocked_that_signal() {
    Cluster::new().sh("timeout -s KILL 100 env --block-signal=CHLD pactfs run -- sleep 0.3");
}
