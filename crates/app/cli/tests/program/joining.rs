//! Under `pactfs run`, everything either joins the transaction or is refused.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use crate::support::Cluster;

#[test]
fn a_command_that_names_another_file_does_not_join() {
    let cluster = Cluster::new();
    cluster.add_user("bob", "lab");
    cluster.put("/kept", b"precious");
    cluster.sh(r#"echo '{"op": "remove", "path": "/kept"}' > request; cp cluster/client.toml same.toml"#);
    for command in [
        "pactfs --cluster bob.toml rm /kept",
        "pactfs cat --cluster=bob.toml /kept",
        "env PACTFS_CLUSTER=bob.toml pactfs rm /kept",
        "pactfs batch --cluster bob.toml < request",
        "pactfs run --mount --cluster bob.toml true",
    ] {
        cluster.try_sh(&format!("pactfs run -- {command}")).failed(1, "not begun with bob.toml");
    }
    let joined = "pactfs mkdir /a && pactfs --cluster same.toml mkdir /a/b && cd / && pactfs ls /a; exit 1";
    assert_eq!(cluster.try_sh(&format!("pactfs run --cluster cluster/client.toml -- sh -c '{joined}'")).stdout, b"b\n");
    assert_eq!(cluster.sh("pactfs ls /"), "kept\n");
}

#[test]
fn a_labelled_transaction_cannot_commit_under_another() {
    let cluster = Cluster::new();
    cluster.sh(r#"printf '{"op": "%s", "txn": "a", "path": "/x"}\n' begin mkdir commit > requests"#);
    let done = cluster.try_sh("pactfs run -- sh -c 'pactfs batch < requests >&2; exit 1'");
    assert_eq!(cluster.sh("pactfs ls /"), "");
    done.failed(1, "cannot be part of the transaction");
}

#[test]
fn many_readers_in_one_pipeline_do_not_wait_for_each_other() {
    let cluster = Cluster::with(pactfs_cluster::ClusterShape { schedulers: 0, workers: 0, ..Default::default() });
    cluster.put("/sample", &[&[b'x'; 9_999][..], b"\n"].concat().repeat(3_000));
    let merge = format!("paste {} | wc -l", "<(pactfs cat /sample) ".repeat(64));
    assert_eq!(cluster.sh(&format!("timeout 300 pactfs run -- bash -c '{merge}'")), "3000\n");
}

#[test]
fn a_command_that_enlarges_its_pipe_still_gets_all_of_stdin() {
    let cluster = Cluster::new();
    let script = "echo $$; until [ -e enlarged ]; do sleep 0.02; done; pactfs put - /table";
    let mut command = cluster.command(["run", "--retries", "1", "--", "sh", "-c", script]);
    let mut run = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let pid = BufReader::new(run.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let pipe = std::fs::File::open(format!("/proc/{pid}/fd/0")).unwrap();
    rustix::pipe::fcntl_setpipe_size(&pipe, 64 << 10).unwrap();
    let (mut stdin, input) = (run.stdin.take().unwrap(), vec![7; 100_000]);
    stdin.write_all(&input[..100]).unwrap();
    crate::support::eventually("the first bytes are offered", || rustix::io::ioctl_fionread(&pipe).unwrap() > 0);
    std::fs::write(cluster.scratch().join("enlarged"), "").unwrap();
    _ = stdin.write_all(&input[100..]);
    drop(stdin);
    assert!(run.wait().unwrap().success());
    assert_eq!(cluster.cat("/table").len(), input.len());
}

#[test]
fn a_tree_that_fits_in_a_transaction_can_be_put_under_run() {
    let cluster = Cluster::new();
    cluster.sh("mkdir tree; (cd tree; seq 55000 | xargs touch); pactfs run --timeout 5m -- pactfs put -r tree /tree");
    assert_eq!(cluster.sh("pactfs ls /tree | wc -l"), "55000\n");
}

#[test]
fn a_participant_with_no_call_under_way_keeps_one_connection() {
    let cluster = Cluster::new();
    let mut command = cluster.command(["run", "--", "sh", "-c", "echo $$; exec pactfs batch"]);
    let mut run = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut requests, mut lines) = (run.stdin.take().unwrap(), BufReader::new(run.stdout.take().unwrap()).lines());
    let descriptors = format!("/proc/{}/fd", lines.next().unwrap().unwrap());
    let mut sockets_after = |count: usize| {
        requests.write_all("{\"op\": \"stat\", \"path\": \"/\"}\n".repeat(count).as_bytes()).unwrap();
        assert_eq!(lines.by_ref().take(count).count(), count);
        let targets = std::fs::read_dir(&descriptors).unwrap().filter_map(|it| it.unwrap().path().read_link().ok());
        targets.filter(|target| target.to_string_lossy().starts_with("socket:")).count()
    };
    assert_eq!(sockets_after(1), sockets_after(100));
    drop(requests);
    assert!(run.wait().unwrap().success());
}
