//! A data folder of another format is refused, and left as it is.

use std::fs;

use crate::support::{Cluster, small};

/// As the first format had it.
const OLD_FILESYSTEM_LINE: &str = "000000000000002a 0d94a1f7\n";

/// The first slot of segment 1, in format 2.
const OLD_SLOT: [(usize, &[u8]); 2] = [(36, &[2]), (40, &0x653097c2_u32.to_le_bytes())];

/// How the first segment of a log began while the store had format 5.
const OLD_LOG: &[u8] = b"\x0c\0\0\0\xb9\x3d\x9c\x9apactfs log 3";
const DATANODE: &str = "datanode --config cluster/nodes/dn1.toml --listen 127.0.0.1:0";

fn is_refused_untouched(node: &str, files: &[(&str, Vec<u8>)]) {
    let cluster = Cluster::stopped(small());
    let folder = cluster.scratch().join("old");
    ["segments", "log"].into_iter().for_each(|name| fs::create_dir_all(folder.join(name)).unwrap());
    files.iter().for_each(|(name, content)| fs::write(folder.join(name), content).unwrap());
    let look = || cluster.sh("find old -printf '%p %s %T@\\n' | sort");
    let before = look();
    cluster.try_sh(&format!("timeout 60 pactfs {node} --data old")).failed(1, "run the pactfs that wrote it");
    assert_eq!(look(), before);
}

#[test]
fn an_old_datanode_folder_is_refused_though_it_holds_no_copy() {
    is_refused_untouched(DATANODE, &[("filesystem", OLD_FILESYSTEM_LINE.repeat(64).into())]);
}

#[test]
fn an_old_datanode_folder_gets_no_owner_and_loses_no_segment() {
    let mut table = vec![0; 64 << 10];
    let empty = table.clone();
    OLD_SLOT.iter().for_each(|(at, bytes)| table[*at..][..bytes.len()].copy_from_slice(bytes));
    is_refused_untouched(DATANODE, &[("segments/00000000", empty), ("segments/00000001", table)]);
}

/// A store tells its format only once it has been flushed.
#[test]
fn an_old_namenode_folder_is_refused_though_all_its_rows_are_in_its_log() {
    is_refused_untouched("namenode --config cluster/nodes/nn1.toml", &[("log/000000000001.segment", OLD_LOG.into())]);
}
