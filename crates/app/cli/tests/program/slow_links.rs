//! A transfer that is making progress is never given up, however long it takes. But nobody waits for it needlessly.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Child, Stdio};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use pactfs_cluster::ClusterShape;
use pactfs_types::config::Layout;
use serde_json::Value;

use crate::support::{Cluster, eventually, random_bytes, small};

const MIB: usize = 1 << 20;

/// Some datanodes, of which dn1 is behind a relay. Both directions share its rate.
struct Rig {
    dn1: Child,
    link: Arc<Link>,
    cluster: Cluster,
}

struct Link {
    bytes_per_s: usize,
    is_slow: AtomicBool,
    bytes: AtomicUsize,
    slow_bytes: AtomicUsize,
    turn: Mutex<()>,
}

impl Link {
    fn carry(&self, mut from: &TcpStream, mut to: &TcpStream) {
        let mut buffer = [0; 16 << 10];
        while let Ok(bytes @ 1..) = from.read(&mut buffer) {
            self.bytes.fetch_add(bytes, Relaxed);
            if self.is_slow.load(Relaxed) && bytes > 1000 {
                let _turn = self.turn.lock().unwrap();
                self.slow_bytes.fetch_add(bytes, Relaxed);
                std::thread::sleep(Duration::from_secs_f64(bytes as f64 / self.bytes_per_s as f64));
            }
            if to.write_all(&buffer[..bytes]).is_err() {
                break;
            }
        }
        [from, to].iter().for_each(|stream| _ = stream.shutdown(Shutdown::Both));
    }
}

impl Rig {
    fn new(block_bytes: usize, bytes_per_s: usize) -> Self {
        Self::of(2, block_bytes, bytes_per_s)
    }

    fn of(datanodes: u32, block_bytes: usize, bytes_per_s: usize) -> Self {
        let layout = Layout { block_bytes: block_bytes as u32, copies: 2 };
        let cluster = Cluster::with(ClusterShape { datanodes, layout, ..small() });
        let link = Arc::new(Link {
            bytes_per_s,
            is_slow: false.into(),
            bytes: 0.into(),
            slow_bytes: 0.into(),
            turn: Mutex::default(),
        });
        let (node, listener) = (cluster.node("dn1").unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        cluster.kill("dn1").unwrap();
        let mut dn1 = cluster.command(["datanode", "--config", "cluster/nodes/dn1.toml", "--listen", &node.addr]);
        dn1.args(["--advertise", &listener.local_addr().unwrap().to_string(), "--data"]).arg(node.data.unwrap());
        let (dn1, relayed) = (dn1.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap(), link.clone());
        std::thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(&node.addr) else { continue };
                let ends = Arc::new([near, far]);
                for way in 0..2 {
                    let (link, ends) = (relayed.clone(), ends.clone());
                    std::thread::spawn(move || link.carry(&ends[way], &ends[1 - way]));
                }
            }
        });
        cluster.sh("pactfs admin wait-safe");
        Self { dn1, link, cluster }
    }

    /// Stores `/data`, and leaves its only copies behind the slow link.
    fn strand(&self, data: &[u8]) {
        self.cluster.put("/data", data);
        self.cluster.kill("dn2").unwrap();
        std::fs::remove_dir_all(self.cluster.node("dn2").unwrap().data.unwrap()).unwrap();
        self.link.is_slow.store(true, Relaxed);
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        _ = self.dn1.kill();
        _ = self.dn1.wait();
    }
}

fn is_stored(block_bytes: usize, bytes_per_s: usize, file_bytes: usize) {
    let (rig, data) = (Rig::new(block_bytes, bytes_per_s), random_bytes(file_bytes));
    rig.link.is_slow.store(true, Relaxed);
    rig.cluster.put("/data", &data);
    rig.link.is_slow.store(false, Relaxed);
    assert!(rig.cluster.cat("/data") == data);
}

fn is_repaired(block_bytes: usize, bytes_per_s: usize, file_bytes: usize) {
    let rig = Rig::new(block_bytes, bytes_per_s);
    rig.strand(&random_bytes(file_bytes));
    rig.cluster.start("dn2").unwrap();
    rig.cluster.sh("timeout 180 pactfs admin wait-safe");
}

#[test]
fn blocks_are_stored_though_each_takes_longer_than_a_call_may_be_silent() {
    is_stored(MIB, MIB / 6, 2 * MIB);
}

#[test]
fn a_block_is_stored_though_it_takes_longer_than_a_ticket_lives() {
    is_stored(64 * MIB, 3 * MIB / 2, 24 * MIB);
}

#[test]
fn small_blocks_are_stored_though_together_they_take_longer_than_a_ticket_lives() {
    is_stored(64 << 10, MIB / 3, 14 * MIB);
}

#[test]
fn blocks_just_too_large_to_be_small_are_stored_though_together_they_take_longer_than_a_ticket_lives() {
    is_stored(320 << 10, MIB / 3, 14 * MIB);
}

#[test]
fn blocks_are_stored_though_the_link_becomes_slow_when_many_go_at_once() {
    let rig = Rig::new(256 << 10, MIB / 3);
    let mut put = rig.cluster.command(["put", "-", "/data"]).stdin(Stdio::piped()).spawn().unwrap();
    let (mut stdin, data) = (put.stdin.take().unwrap(), random_bytes(114 * MIB));
    stdin.write_all(&data[..100 * MIB]).unwrap();
    eventually("the link is clear", || rig.link.bytes.load(Relaxed) >= 98 * MIB);
    rig.link.is_slow.store(true, Relaxed);
    stdin.write_all(&data[100 * MIB..]).unwrap();
    drop(stdin);
    assert!(put.wait().unwrap().success());
    rig.link.is_slow.store(false, Relaxed);
    assert!(rig.cluster.cat("/data") == data);
}

#[test]
fn a_block_is_stored_though_its_one_part_takes_longer_than_a_ticket_lives() {
    is_stored(MIB, 80_000, MIB);
}

#[test]
fn a_block_is_stored_though_its_parts_come_further_apart_than_a_datanode_waits_for_them() {
    is_stored(64 * MIB, 60_000, 2 * MIB);
}

/// The sender's own count of bytes stands still from the first moment.
#[test]
fn a_block_is_stored_though_all_of_it_lies_in_buffers_on_the_way() {
    is_stored(MIB, 12_000, MIB / 4);
}

/// Their calls are too small to be seen crossing.
#[test]
fn tiny_files_are_stored_though_together_they_take_longer_than_a_call_may_be_silent() {
    let rig = Rig::new(MIB, MIB / 6);
    rig.cluster.sh("mkdir tree && head -c 4M /dev/urandom | split -a 4 -b 4K - tree/");
    rig.link.is_slow.store(true, Relaxed);
    rig.cluster.sh("pactfs put -r tree /tree");
    rig.link.is_slow.store(false, Relaxed);
    rig.cluster.sh("pactfs get -r /tree back && diff -r tree back");
}

#[test]
fn a_block_is_stored_though_four_of_its_parts_take_longer_than_a_ticket_lives() {
    is_stored(64 * MIB, MIB / 4, 8 * MIB);
}

#[test]
fn a_file_is_read_though_tickets_expire_behind_what_is_read_ahead() {
    let (rig, data) = (Rig::new(64 << 10, 400 << 10), random_bytes(30 * MIB));
    rig.strand(&data);
    assert!(rig.cluster.cat("/data") == data);
}

#[test]
fn one_read_ends_though_its_tickets_expire_behind_its_own_start() {
    let (rig, data) = (Rig::new(64 * MIB, 500_000), random_bytes(24 * MIB));
    rig.strand(&data);
    let reply = rig.cluster.sh(r#"echo '{"op": "read", "path": "/data"}' | timeout 900 pactfs batch"#);
    let reply: Value = serde_json::from_str(&reply).unwrap();
    assert!(reply["data"] == BASE64_STANDARD.encode(data), "{}", reply["message"]);
}

#[test]
fn blocks_are_read_though_each_takes_longer_than_a_call_may_be_silent() {
    let (rig, data) = (Rig::new(MIB, MIB / 6), random_bytes(2 * MIB));
    rig.strand(&data);
    assert!(rig.cluster.cat("/data") == data);
}

#[test]
fn blocks_are_repaired_though_each_takes_longer_than_a_call_may_be_silent() {
    is_repaired(MIB, MIB / 6, 2 * MIB);
}

#[test]
fn a_block_is_repaired_though_it_takes_longer_than_a_ticket_lives() {
    is_repaired(64 * MIB, 3 * MIB / 2, 24 * MIB);
}

#[test]
fn a_block_is_repaired_though_its_parts_come_further_apart_than_a_datanode_waits_for_them() {
    is_repaired(64 * MIB, 60_000, 2 * MIB);
}

/// The copies have half of the file each to supply, at first.
#[test]
fn a_reader_turns_from_a_slow_link_to_a_fast_one() {
    let (rig, data) = (Rig::new(64 * MIB, MIB / 2), random_bytes(60 * MIB));
    rig.cluster.put("/data", &data);
    rig.link.is_slow.store(true, Relaxed);
    assert!(rig.cluster.cat("/data") == data);
    assert!(rig.link.slow_bytes.load(Relaxed) < 24 * MIB, "it waited for the slow link");
}

#[test]
fn a_writer_turns_from_a_slow_link_to_a_fast_one() {
    let (rig, data) = (Rig::of(3, 64 * MIB, 3 * MIB / 4), random_bytes(48 * MIB));
    rig.link.is_slow.store(true, Relaxed);
    while rig.link.slow_bytes.load(Relaxed) < MIB / 4 {
        rig.cluster.put("/data", &data);
    }
    assert!(rig.link.slow_bytes.load(Relaxed) < data.len(), "it waited for the slow link");
}

/// Its first ticket names only the slow datanode and one other.
#[test]
fn a_writer_turns_from_a_slow_link_to_a_datanode_that_comes_back() {
    let (rig, data) = (Rig::of(3, 64 * MIB, 3 * MIB / 4), random_bytes(60 * MIB));
    rig.cluster.kill("dn3").unwrap();
    eventually("dn3 is missed", || rig.cluster.json("status")["datanodes"]["live"] == 2);
    rig.link.is_slow.store(true, Relaxed);
    std::thread::scope(|scope| {
        scope.spawn(|| rig.cluster.put("/data", &data));
        eventually("the slow link is in use", || rig.link.slow_bytes.load(Relaxed) > MIB / 4);
        rig.cluster.start("dn3").unwrap();
    });
    assert!(rig.link.slow_bytes.load(Relaxed) < data.len(), "it waited for the slow link");
}
