//! A data folder of another format is refused, and left as it is.

use std::fs;

use crate::support::{Cluster, small};

/// As the first format had it.
const OLD_FILESYSTEM_LINE: &str = "000000000000002a 0d94a1f7\n";
/// The first slot of segment 1, in format 2.
const OLD_SLOT: [(usize, &[u8]); 2] = [(36, &[2]), (40, &0x653097c2_u32.to_le_bytes())];

fn is_refused_untouched(files: &[(&str, Vec<u8>)]) {
    let cluster = Cluster::stopped(small());
    let folder = cluster.scratch().join("old");
    fs::create_dir_all(folder.join("segments")).unwrap();
    files.iter().for_each(|(name, content)| fs::write(folder.join(name), content).unwrap());
    let look = || cluster.sh("find old -printf '%p %s %T@\\n' | sort");
    let before = look();
    let start = "timeout 60 pactfs datanode --config cluster/nodes/dn1.toml --listen 127.0.0.1:0 --data old";
    cluster.try_sh(start).failed(1, "run the pactfs that wrote it");
    assert_eq!(look(), before);
}

#[test]
fn an_old_datanode_folder_is_refused_though_it_holds_no_copy() {
    is_refused_untouched(&[("filesystem", OLD_FILESYSTEM_LINE.repeat(64).into())]);
}

#[test]
fn an_old_datanode_folder_gets_no_owner_and_loses_no_segment() {
    let mut table = vec![0; 64 << 10];
    let empty = table.clone();
    OLD_SLOT.iter().for_each(|(at, bytes)| table[*at..][..bytes.len()].copy_from_slice(bytes));
    is_refused_untouched(&[("segments/00000000", empty), ("segments/00000001", table)]);
}
