//! Small requests that would cost a node a great deal.

use pactfs_host::Frame;
use pactfs_job_api::protocol::{self as jobs, Scheduling};
use pactfs_types::op::Answer;
use pactfs_types::wire;

use super::*;

const MEMORY_MIB_MAX: u64 = 1500;

#[track_caller]
fn assert_modest(target: &Target, node: &str) {
    let peak_mib = target.cluster.peak_memory_mib(node);
    assert!(peak_mib < MEMORY_MIB_MAX, "{node} has used {peak_mib} MiB");
}

fn query(steps: Vec<Step>) -> Request {
    Request::Query { as_user: None, at: None, steps }
}

/// An operation can take one byte on the wire, and over a hundred in memory.
#[tokio::test]
async fn a_request_of_millions_of_operations_is_not_unpacked() {
    let target = Target::new();
    let eve = target.peer(Role::User, "eve");
    let ops = 30 << 20;
    let mut head = wire::encode(&query(vec![vec![]])).to_vec();
    head.pop();
    head.extend(wire::encode(&ops));
    head.resize(head.len() + ops, wire::encode(&Op::ListSnapshots)[0]);
    let mut raw = eve.network.connect(eve.coordinator.addr()).await.unwrap();
    raw.sender.send(Frame { call: 1, head: head.into(), body: Bytes::new() });
    raw.receiver.receive().await;
    assert_modest(&target, &target.coordinator);
    target.assert_unharmed();
}

/// Through a link, a read takes a few bytes on the wire and a whole path in the audit log.
#[tokio::test]
async fn reads_through_a_link_to_a_long_path_do_not_pile_up_for_the_audit_log() {
    let target = Target::new();
    let long = format!("/{}", "n".repeat(250)).repeat(16);
    target.cluster.sh(&format!("pactfs put /dev/null {long}; pactfs ln -s {long} /l"));
    let read = Op::Locate { path: path("/l"), offset: 0, length: 0 };
    let eve = target.peer(Role::User, "eve");
    let mut raw = eve.network.connect(eve.coordinator.addr()).await.unwrap();
    raw.sender.send(Frame { call: 1, head: wire::encode(&query(vec![vec![read; 4000]; 100])), body: Bytes::new() });
    raw.receiver.receive().await.unwrap();
    assert_modest(&target, &target.coordinator);
    assert!(!target.cluster.sh("pactfs audit --user nobody").contains("GAP"), "one request has blinded the log");
}

#[tokio::test]
async fn answers_that_nobody_reads_do_not_pile_up() {
    let target = Target::new();
    let eve = target.peer(Role::User, "eve");
    let note = Op::WriteNote { path: path("/n"), note: vec![1; 256 << 10].into() };
    let admin = target.peer(Role::Admin, "admin");
    admin
        .commit(admin.begin().await, vec![Op::Mkdir { path: path("/n"), parents: false, mode: None }, note], vec![])
        .await
        .unwrap();
    let head = wire::encode(&query(vec![vec![Op::ReadNote { path: path("/n") }; 60]]));
    let mut raw = eve.network.connect(eve.coordinator.addr()).await.unwrap();
    // While no read can be confirmed, the coordinator takes them all in.
    let others: Vec<_> = target.cluster.ps().into_iter().filter(|node| *node.name != *target.coordinator).collect();
    others.iter().for_each(|node| target.cluster.pause(&node.name).unwrap());
    (1..=200).for_each(|call| raw.sender.send(Frame { call, head: head.clone(), body: Bytes::new() }));
    raw.sender.send(Frame { call: 0, head: wire::encode(&Request::Status), body: Bytes::new() });
    raw.receiver.receive().await.unwrap();
    others.iter().for_each(|node| target.cluster.resume(&node.name).unwrap());
    target.assert_unharmed();
    assert_modest(&target, &target.coordinator);
}

/// A frame that is too large ends its connection, and every other call on it, again at each retry.
#[tokio::test]
async fn no_answer_outgrows_a_frame() {
    let target = Target::new();
    let eve = target.peer(Role::User, "eve");
    let link = Op::Symlink { target: "x/".repeat(2000), path: path("/link") };
    eve.commit(eve.begin().await, vec![link], vec![]).await.unwrap();
    let stat = Op::Stat { path: path("/link"), follow: false };
    let missing = Op::Stat { path: path("/link"), follow: true };
    for steps in [vec![vec![stat; 1000]; 20], vec![vec![missing]; 20], vec![vec![Op::ListSnapshots]; 900_000]] {
        eve.coordinator.call(&query(steps), LONG).await.unwrap().ok();
    }
}

/// Placement runs under a lock that commits need.
#[tokio::test]
async fn a_writer_may_avoid_only_so_many_datanodes() {
    let target = Target::new();
    let eve = target.peer(Role::User, "eve");
    let avoid = vec!["nobody".parse().unwrap(); 1_000_000];
    let request = Request::Allocate {
        txn: eve.begin().await,
        first: 0,
        count: 1,
        copies: 3,
        near: None,
        avoid,
        stored_bytes: 0,
        is_large: false,
        warrant: None,
        token: None,
    };
    let answer = eve.coordinator.call(&request, LONG).await.unwrap();
    assert!(matches!(answer, Err(Refusal::Failed(_))), "{answer:?}");
}

#[test]
fn a_glob_through_links_that_loop_is_refused() {
    let target = Target::with_jobs();
    target.cluster.sh("pactfs mkdir /loop; for n in $(seq 10); do pactfs ln -s /loop /loop/$n; done");
    target.cluster.sh(r#"printf 'name="a"\ninput=["/loop/*/*/*/*/*"]\noutput="/out"\nmap.command="cat"' > loop.toml"#);
    target.cluster.try_sh("pactfs job submit loop.toml").failed(1, "links");

    target.cluster.sh("echo x | pactfs put - /deep/1/2/3/4/5/6/7/8/9/f");
    let input = format!("/deep{}/f", "/**".repeat(30));
    target
        .cluster
        .sh(&format!(r#"printf 'name="b"\ninput=["{input}"]\noutput="/out"\nmap.command="cat"' > deep.toml"#));
    assert_eq!(target.cluster.sh("pactfs job run deep.toml > /dev/null; pactfs cat /out/part-00000"), "x\n");
}

/// A job's files are kept where its submitter can change them, and a hole costs nothing to store.
#[test]
fn a_worker_does_not_read_a_huge_bundle() {
    let target = Target::with_jobs();
    target.cluster.kill("worker1").unwrap();
    target.cluster.sh(
        r#"printf 'name="a"\ninput=["/kept"]\noutput="/out"\nmax_attempts=1\n[map]\ncommand="cat"\nfiles=["a.toml"]' > a.toml
        pactfs job submit a.toml
        pactfs truncate --size 1000MiB /.pactfs/jobs/active/$(pactfs ls /.pactfs/jobs/active)/work/bundle"#,
    );
    target.cluster.start("worker1").unwrap();
    target.cluster.try_sh("pactfs job wait a");
    assert!(target.cluster.peak_memory_mib("worker1") < 500);
}

/// Here they are repeats of a commit that waits for a lease.
#[tokio::test]
async fn requests_that_wait_count_for_what_they_take() {
    let target = Target::new();
    let eve = target.peer(Role::User, "eve");
    target.cluster.sh("echo x | pactfs put - /f; pactfs chmod 666 /f");
    let answer = eve.ask(query(vec![vec![Op::Stat { path: path("/f"), follow: true }]])).await;
    let Ok(Response::Results(results)) = answer else { panic!("{answer:?}") };
    let Ok([Answer::Stat(stat)]) = results[0].as_deref() else { panic!("{results:?}") };
    eve.ask(Request::TakeLease {
        session: eve.open_session().await,
        path: path("/f"),
        inode: stat.inode,
        warrant: None,
        wait_ms: u32::MAX,
        place: None,
    })
    .await
    .unwrap();
    let (txn, steps) = (eve.begin().await, vec![vec![Op::Truncate { path: path("/f"), size: 0 }]]);
    let (start, receipts) = (Start::Fresh, vec![]);
    let commit = Execute {
        txn,
        start,
        number: 0,
        steps,
        receipts,
        commit: true,
        waits_for_room: false,
        built_on: None,
        replayed: Vec::new(),
        token: None,
        tickets: None,
        warrant: None,
    };
    let head = wire::encode(&Request::Execute(commit));
    let mut connections = Vec::new();
    for _ in 0..14 {
        let Ok(mut raw) = eve.network.connect(eve.coordinator.addr()).await else { break };
        (1..=16_000).for_each(|call| raw.sender.send(Frame { call, head: head.clone(), body: Bytes::new() }));
        raw.sender.send(Frame { call: 0, head: wire::encode(&Request::Status), body: Bytes::new() });
        raw.receiver.receive().await;
        connections.push(raw);
    }
    let peak_mib = target.cluster.peak_memory_mib(&target.coordinator);
    assert!(peak_mib < 2000, "the coordinator has used {peak_mib} MiB");
}

/// Our own client would refuse it, so it is sent by hand.
#[tokio::test]
async fn a_deeply_nested_spec_does_not_overflow_a_schedulers_stack() {
    let target = Target::with_jobs();
    let scheduler = target.channel::<Scheduling>(&target.peer(Role::User, "eve").network, "sched1");
    target.cluster.sh("pactfs job list");
    let spec = format!("split={}1{}", format!("{{{}=", ["a"; 79].join(".")).repeat(79), "}".repeat(79));
    let answer = scheduler
        .call(&jobs::Request::Submit { spec, nonce: 0, again: false, holder: None, fence: None }, LONG)
        .await
        .unwrap();
    assert!(matches!(&answer, Err(jobs::Refusal::Mistake(it)) if it.message.contains("nested")), "{answer:?}");
    target.assert_unharmed();
}

/// A limit on its data segment stands for a small machine.
#[test]
fn unfinished_frames_of_many_users_do_not_stop_a_node_with_little_memory() {
    const BEGIN_FRAMES: &str = r#"
import contextlib, json, socket, ssl, struct, sys
host, port = sys.argv[1].split(":")
streams = []
for user in sys.argv[3:]:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    authority, certificate, key = json.load(open(f"{user}.json"))
    context.load_verify_locations(authority)
    context.load_cert_chain(certificate, key)
    context.set_alpn_protocols([sys.argv[2]])
    for _ in range(8):
        with contextlib.suppress(OSError):
            stream = context.wrap_socket(socket.create_connection((host, port), 60))
            stream.sendall(struct.pack("<QII", 1, 0, 63 << 20) + bytes(62 << 20))
            streams.append(stream)
print(len(streams))
"#;
    let target = Target::new();
    let (cluster, datanode) = (&target.cluster, target.cluster.node("dn1").unwrap());
    std::fs::write(cluster.scratch().join("begin.py"), BEGIN_FRAMES).unwrap();
    for user in ["eve", "mal", "tom"] {
        cluster.add_user(user, "lab");
        cluster.sh(&format!("pactfs --cluster {user}.toml user pem --dir {user} --json > {user}.json"));
    }
    let (pid, format) = (datanode.pid.unwrap(), pactfs_types::Formats::SPOKEN.newest.0);
    cluster.sh(&format!(
        "prlimit --pid {pid} --data=$(( ($(awk '/^VmData/ {{print $2}}' /proc/{pid}/status) + 2**20) * 1024 ))"
    ));
    let begun = cluster.sh(&format!("python3 begin.py {} pactfs-format/{format} eve mal tom", datanode.addr));
    assert!((1..24).contains(&begun.trim().parse::<u32>().unwrap()), "{begun}");
    target.assert_unharmed();
}
