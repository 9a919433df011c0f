//! Reading from a datanode on the same machine, through a Unix socket.

use std::fs;

use crate::support::{Cluster, eventually};

/// How many connections have been moved to a Unix socket, over all datanodes.
const COUNT: &str =
    "for pid in $(cat pids); do readlink /proc/$pid/fd/* || true; done | tr -dc '0-9\n' | grep . > inodes
    awk '$8 ~ /^@pactfs-/ { print $7 }' /proc/net/unix | { grep -cxFf inodes || true; }";

#[test]
fn reads_take_a_unix_socket_unless_that_is_off_and_outlast_its_datanode() {
    let cluster = Cluster::new();
    let pids = ["dn1", "dn2", "dn3", "dn4"].map(|name| cluster.node(name).unwrap().pid.unwrap().to_string());
    fs::write(cluster.scratch().join("pids"), pids.join(" ")).unwrap();
    cluster.sh("head -c 100M /dev/urandom > noise; pactfs put noise /noise");
    let count_while_reading = |setting: &str, then: &str| {
        let script = format!(
            "PACTFS_LOCAL_READS={setting} pactfs cat /noise | {{ head -c 1M > copy; {COUNT}; {then}; cat >> copy; }}
             cmp noise copy"
        );
        cluster.sh(&script).trim().parse::<usize>().unwrap()
    };
    assert_eq!(count_while_reading("off", ":"), 0);
    assert!(count_while_reading("", "pactfs cluster kill --dir cluster dn1 >&2") > 0);
    eventually("the sockets were closed", || cluster.sh(COUNT) == "0\n");
}
