//! Large blocks go to the datanodes while they fill, so a writer needs little memory, and loses nothing by that.

use std::io::Write;
use std::process::Stdio;

use pactfs_cluster::ClusterShape;
use pactfs_types::config::{BLOCK_BYTES_MAX, Layout};

use crate::support::{Cluster, eventually, random_bytes, small};

const MIB: usize = 1 << 20;

/// `command` stores its stdin as `/file`, and every datanode restarts when the first bytes have left its memory.
fn outlasts_a_restart_of_all_datanodes(command: &[&str]) {
    let layout = Layout { block_bytes: BLOCK_BYTES_MAX, copies: 3 };
    let (cluster, data) =
        (Cluster::with(ClusterShape { datanodes: 3, layout, ..small() }), random_bytes(200 * MIB + 1));
    let mut writer = cluster.command(command).stdin(Stdio::piped()).spawn().unwrap();
    let mut stdin = writer.stdin.take().unwrap();
    stdin.write_all(&data[..55 * MIB]).unwrap();
    ["dn1", "dn2", "dn3"].iter().for_each(|name| cluster.kill(name).unwrap());
    ["dn1", "dn2", "dn3"].iter().for_each(|name| cluster.start(name).unwrap());
    stdin.write_all(&data[55 * MIB..]).unwrap();
    drop(stdin);
    assert!(writer.wait().unwrap().success());
    assert!(cluster.cat("/file") == data);
    assert_eq!(cluster.json("blocks /file").as_array().unwrap().len(), 4);
}

#[test]
fn a_stream_outlasts_a_restart_of_all_datanodes_and_fills_whole_blocks() {
    outlasts_a_restart_of_all_datanodes(&["put", "-", "/file"]);
}

#[test]
fn so_does_one_from_a_process_that_has_joined_the_transaction() {
    outlasts_a_restart_of_all_datanodes(&["run", "--", "pactfs", "put", "-", "/file"]);
}

#[test]
fn a_put_that_is_under_way_is_listed_as_an_open_transaction_through_a_failover() {
    let cluster = Cluster::new();
    let mut writer = cluster.command(["put", "-", "/file"]).stdin(Stdio::piped()).spawn().unwrap();
    let mut stdin = writer.stdin.take().unwrap();
    stdin.write_all(&random_bytes(4 * MIB)).unwrap();
    let are_open = |count: usize| {
        cluster.json("txn list").as_array().unwrap().len() == count
            && cluster.json("status")["open_transactions"] == count
    };
    eventually("it is listed", || are_open(1));
    eventually("it has stored blocks", || cluster.json("df")["used_bytes"].as_u64() > Some(3 * MIB as u64));
    cluster.sh(&format!("kill -STOP {}", writer.id()));
    let coordinator = cluster.json("status")["coordinator"].as_str().unwrap().to_owned();
    cluster.kill(&coordinator).unwrap();
    cluster.start(&coordinator).unwrap();
    cluster.sh("pactfs mkdir /after");
    eventually("the next coordinator lists it", || are_open(1));
    cluster.sh(&format!("kill -CONT {}", writer.id()));
    drop(stdin);
    assert!(writer.wait().unwrap().success());
    assert!(are_open(0));
}
