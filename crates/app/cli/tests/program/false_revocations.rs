//! When the rows have gone back, datanodes bring back the revocations that they can prove, and no others.

use pactfs_cluster::ClusterShape;

use crate::last_copy::{await_advice, start_all_but};
use crate::rollbacks::{RESTORE, ROLLED_BACK, await_saved, up_rolled_back};
use crate::support::{Cluster, eventually, small};

const UNPROVED: &str = "A key of bob is revoked according to";

/// A stopped cluster, and in `false` a datanode's list that calls Bob revoked. That comes from a copy with other secrets.
fn with_false_list() -> Cluster {
    let cluster = Cluster::new();
    cluster.add_user("bob", "lab");
    cluster.sh("pactfs admin backup monday; pactfs cluster down --dir cluster; cp -a cluster backup");
    cluster.sh("pactfs node rewrite --dir cluster --new-secrets");
    cluster.up().unwrap();
    cluster.sh("pactfs user revoke bob");
    await_saved(&cluster, "bob");
    cluster.down().unwrap();
    cluster.sh("cp cluster/dn1/revoked-keys false; rm -r cluster; cp -a backup cluster");
    cluster
}

#[test]
fn two_datanodes_cannot_shut_a_user_out_in_a_rollback() {
    let cluster = with_false_list();
    cluster.up().unwrap();
    cluster.sh("echo newer | pactfs put - /new; pactfs cluster down --dir cluster");
    cluster.sh(&format!("{RESTORE}; for n in 1 2; do cp false cluster/dn$n/revoked-keys; done"));
    up_rolled_back(&cluster);
    await_advice(&cluster, &format!("{UNPROVED} dn1, dn2,"));
    cluster.sh("pactfs --cluster bob.toml ls /; pactfs admin accept-rollback --yes");
    cluster.sh("pactfs --cluster bob.toml mkdir /bobs; pactfs user revoke bob");
    eventually("the advice has gone", || !cluster.json("status")["advice"].to_string().contains(UNPROVED));
}

#[test]
fn a_datanode_cannot_revoke_a_user_in_a_restore() {
    let cluster = with_false_list();
    cluster.sh("rm -r cluster/nn?; cp false cluster/dn1/revoked-keys");
    start_all_but(&cluster, &[]);
    cluster.sh("pactfs --timeout 5m admin restore monday");
    await_advice(&cluster, &format!("{UNPROVED} dn1,"));
    eventually("all have reported", || cluster.json("status")["datanodes"]["live"] == small().datanodes);
    cluster.sh("pactfs --timeout 5m admin restore --finish; pactfs --cluster bob.toml mkdir /bobs");
}

#[test]
fn a_late_datanode_proves_a_revocation_by_the_former_secrets() {
    let cluster = Cluster::with(ClusterShape { datanodes: 4, ..small() });
    cluster.add_user("bob", "lab");
    cluster.sh("pactfs cluster down --dir cluster; mkdir backup; cp -a cluster/nn? backup");
    cluster.up().unwrap();
    cluster.sh("for n in 1 2 3 4 5 6 7 8; do echo newer | pactfs put - /new$n; done; pactfs user revoke bob");
    await_saved(&cluster, "bob");
    cluster.down().unwrap();
    cluster
        .sh(&format!("pactfs node rewrite --dir cluster --new-secrets; {RESTORE}; rm -f cluster/dn[124]/revoked-keys"));
    start_all_but(&cluster, &["dn3"]);
    await_advice(&cluster, ROLLED_BACK);
    cluster.sh("pactfs admin accept-rollback --yes; pactfs --cluster bob.toml ls /");
    cluster.start("dn3").unwrap();
    eventually("it is recorded", || cluster.try_sh("pactfs user list | grep 'bob *revoked'").code == Some(0));
}
