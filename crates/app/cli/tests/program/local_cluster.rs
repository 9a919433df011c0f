//! `pactfs cluster` and `pactfs init`.

use std::io::Read;
use std::net::TcpListener;
use std::process::{Child, Stdio};

use pactfs_cluster::ClusterShape;
use serde_json::json;

use crate::support::{Cluster, PROGRAM, eventually, small};

#[test]
fn every_server_is_loaded_at_a_random_address() {
    const POSITION_INDEPENDENT: u16 = 3;
    let mut header = [0; 18];
    std::fs::File::open(PROGRAM).unwrap().read_exact(&mut header).unwrap();
    assert_eq!(u16::from_ne_bytes([header[16], header[17]]), POSITION_INDEPENDENT, "the type in the ELF header");
}

#[test]
fn a_cluster_restarts_with_its_data_settings_and_ports() {
    let cluster = Cluster::with(ClusterShape { schedulers: 2, workers: 2, ..small() });
    cluster.put("/f", b"kept");
    let before = cluster.ps();
    cluster.sh("pactfs cluster pause --dir cluster nn2; pactfs cluster down --dir cluster");
    assert!(cluster.json("cluster ps --dir cluster").as_array().unwrap().iter().all(|node| node["pid"].is_null()));

    cluster.sh("pactfs cluster up --dir cluster --datanodes 9 & pactfs cluster up --dir cluster; wait $!");
    let after = cluster.ps();
    assert_eq!(before.len(), after.len());
    assert!(before.iter().zip(&after).all(|(before, after)| before.addr == after.addr && after.pid.is_some()));
    assert_eq!(cluster.cat("/f"), b"kept");
}

#[test]
fn a_dead_node_stays_down_until_it_is_started_on_whatever_is_left() {
    let cluster = Cluster::new();
    cluster.put("/f", b"kept");
    for name in ["dn1", "nn1"] {
        cluster.kill(name).unwrap();
        let node = cluster.node(name).unwrap();
        assert_eq!(node.pid, None);
        std::fs::remove_dir_all(node.data.unwrap()).unwrap();
        cluster.sh(&format!("pactfs cluster start --dir cluster {name}"));
        cluster.wait_until_ready().unwrap();
    }
    assert_eq!(cluster.cat("/f"), b"kept");
    cluster.try_sh("pactfs cluster start --dir cluster nn9").failed(1, "no node nn9");
}

#[test]
fn a_failed_up_says_why_and_leaves_nothing_running() {
    let cluster = Cluster::stopped(small());
    let _squatter = TcpListener::bind(cluster.node("dn2").unwrap().addr).unwrap();
    cluster.try_sh("pactfs cluster up --dir cluster").failed(1, "cannot listen");
    assert!(cluster.ps().iter().all(|node| node.pid.is_none()));

    for (flags, words) in [("--copies 1", "copies"), ("--namenodes 1", "2 namenodes"), ("--block-size 1KiB", "64KiB")] {
        cluster.try_sh(&format!("pactfs cluster up --dir other {flags}")).failed(1, words);
    }
    cluster.try_sh("pactfs cluster ps --dir other").failed(1, "holds no cluster");
}

#[test]
fn nodes_run_in_the_foreground_from_what_init_wrote() {
    struct Foreground(Child);
    impl Drop for Foreground {
        fn drop(&mut self) {
            _ = self.0.kill();
            _ = self.0.wait();
        }
    }
    // This one never runs, and only lends its ports.
    let lender = Cluster::stopped(small());
    let [nn1, nn2, arb1, dn1] = ["nn1", "nn2", "arb1", "dn1"].map(|name| lender.node(name).unwrap().addr);
    lender.sh(&format!("pactfs init --dir keys --namenode {nn1},{nn2} --arbiter {arb1} --datanodes 1 --copies 2"));
    lender.try_sh("pactfs init --dir keys --namenode a,b").failed(1, "already holds a cluster");
    assert_eq!(lender.json("node add --dir keys datanode")["name"], "dn2");

    let _nodes = [
        "arbiter --config keys/nodes/arb1.toml --listen 127.0.0.1",
        "namenode --config keys/nodes/nn1.toml --data nn1 --listen 127.0.0.1",
        "namenode --config keys/nodes/nn2.toml --data nn2 --listen 127.0.0.1",
        &format!("datanode --config keys/nodes/dn1.toml --data dn1 --listen 127.0.0.1 --advertise {dn1}"),
        "datanode --config keys/nodes/dn2.toml --data dn2 --listen 127.0.0.1:0",
    ]
    .map(|args| {
        Foreground(lender.command(args.split(' ')).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    });
    eventually("both datanodes have joined", || {
        let status = lender.try_sh("pactfs status --json --cluster keys/client.toml").stdout;
        serde_json::from_slice::<serde_json::Value>(&status).is_ok_and(|status| status["datanodes"]["live"] == json!(2))
    });
    assert_eq!(lender.sh("export PACTFS_CLUSTER=keys/client.toml; echo hi | pactfs put - /f; pactfs cat /f"), "hi\n");
    let schedules = lender.json("--cluster keys/client.toml snapshot schedule list");
    assert_eq!(schedules, json!([{"name": "hourly", "every_ms": 3_600_000, "keep": 24, "has": 0, "newest": null}]));

    // No user can make /home before the administrator does.
    lender.sh("pactfs --cluster keys/client.toml user add ada --out ada.toml");
    lender.try_sh("pactfs --cluster ada.toml mkdir /home").failed(1, "refused by mode 755");
    lender.sh("export PACTFS_CLUSTER=keys/client.toml; pactfs mkdir -p /home/ada; pactfs chown ada /home/ada
         pactfs --cluster ada.toml mkdir /home/ada/first; pactfs --cluster ada.toml ls /");
}

#[test]
fn a_node_that_has_just_been_killed_by_hand_is_started_again() {
    let cluster = Cluster::new();
    for round in 0..20 {
        let killed = cluster.node("dn1").unwrap().pid.unwrap();
        let pid = rustix::process::Pid::from_raw(killed as i32).unwrap();
        rustix::process::kill_process(pid, rustix::process::Signal::KILL).unwrap();
        cluster.start("dn1").unwrap();
        assert!(cluster.node("dn1").unwrap().pid.is_some_and(|pid| pid != killed), "round {round}");
    }
}
