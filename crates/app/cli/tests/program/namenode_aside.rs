//! What a namenode has set aside goes only once the others are known to hold all of it.

use crate::last_copy::{GENOME_TRACE, await_advice, await_flush, genome, with_genome};
use crate::namenode_history::{commit_and_flush, overtaken};
use crate::support::{Cluster, eventually};

/// As a read that meets a bad page does. All the other pages are sound.
const CONDEMN: &str = "printf XXXX | dd of=store/rows conv=notrunc";
const RUIN_HEADER: &str = "echo rot | dd of=store/rows bs=1 seek=4100 conv=notrunc";

/// Starts nn1, and says whether it keeps the files.
fn keeps(cluster: &Cluster, files: &str) -> bool {
    cluster.sh(": > cluster/logs/nn1.log");
    cluster.start("nn1").unwrap();
    cluster.sh("timeout 120 pactfs admin wait-safe");
    let exist = || cluster.try_sh(&format!("ls cluster/nn1/{files}")).code == Some(0);
    let says_so = || cluster.try_sh("grep -q 'keeping what was set aside' cluster/logs/nn1.log").code == Some(0);
    eventually("it has chosen", || says_so() || !exist());
    cluster.kill("nn1").unwrap();
    exist()
}

#[test]
fn a_damaged_store_that_has_lost_its_log_is_kept_if_the_others_lack_its_commits() {
    let cluster = overtaken();
    let older_log = "rm $(ls log/*.segment | tail -n +2)";
    for harm in [[CONDEMN, "rm -r log"], [CONDEMN, older_log], [RUIN_HEADER, "rm -r log"]].map(|it| it.join("; ")) {
        cluster.sh(&format!("rm -r cluster/nn1; cp -r newer cluster/nn1; cd cluster/nn1; {harm}"));
        assert!(keeps(&cluster, "store/*aside*"), "{harm}");
        // By now it has a log again, which says nothing of that store.
        assert!(keeps(&cluster, "store/*aside*"), "{harm}, and a restart");
        cluster.sh("grep -q newer cluster/nn1/store/*aside*");
    }
}

#[test]
fn a_log_that_has_lost_its_end_does_not_speak_for_a_store_that_cannot_be_read() {
    let cluster = overtaken();
    cluster.sh(&format!("rm -r cluster/nn1; cp -r newer cluster/nn1; cd cluster/nn1; {RUIN_HEADER}"));
    cluster.sh("rm $(ls cluster/nn1/log/*.segment | tail -n +2)");
    assert!(keeps(&cluster, "store/*aside*"));
    cluster.sh("grep -q newer cluster/nn1/store/*aside*");
}

#[test]
fn a_damaged_store_that_has_lost_its_log_goes_if_the_others_hold_its_commits() {
    let cluster = with_genome();
    commit_and_flush(&cluster, "a-later-commit");
    cluster.kill("nn1").unwrap();
    cluster.sh(&format!("cd cluster/nn1; {CONDEMN}; rm -r log"));
    assert!(!keeps(&cluster, "store/*aside*"));
}

#[test]
fn a_damaged_store_of_another_filesystem_is_kept_though_it_has_lost_its_log() {
    let cluster = with_genome();
    await_flush(&cluster);
    commit_and_flush(&cluster, "a-later-commit");
    cluster.down().unwrap();
    cluster.sh("mkdir real; mv cluster/nn? cluster/dn? real");
    cluster.up().unwrap();
    cluster.sh("for n in $(seq 30); do pactfs mkdir /$n; done; pactfs admin wait-safe");
    cluster.kill("nn1").unwrap();
    cluster.sh(&format!("rm -r cluster/nn1; mv real/nn1 cluster; cd cluster/nn1; {CONDEMN}; rm -r log"));
    cluster.start("nn1").unwrap();
    await_advice(&cluster, "hold different filesystems");
    cluster.sh(&format!("grep -q {GENOME_TRACE} cluster/nn1/store/*aside*"));
}

#[test]
fn a_log_that_was_kept_outlasts_the_next_that_is_set_aside() {
    let cluster = overtaken();
    cluster.sh("rm -r cluster/nn1; cp -r newer cluster/nn1; rm cluster/nn1/store/rows cluster/nn1/log/*01.segment");
    assert!(keeps(&cluster, "log/*.aside"));
    cluster.sh("rm cluster/nn1/store/rows");
    assert!(keeps(&cluster, "log/*.aside"));
    cluster.sh("grep -q newer cluster/nn1/log/*.aside");
    assert_eq!(genome(&cluster), "precious\n");
}
