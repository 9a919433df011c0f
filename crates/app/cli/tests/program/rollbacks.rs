//! Namenodes that go back to older rows cost no newer block, and there is a way back to the newer commits.

use pactfs_client::{Client, Options};
use pactfs_cluster::ClusterShape;
use serde_json::json;

use crate::last_copy::{await_advice, genome, start_all_but, with_genome};
use crate::support::{Cluster, base64, eventually, small};

pub const ROLLED_BACK: &str = "The namenodes have been rolled back";
pub const RESTORE: &str = "rm -r cluster/nn?; cp -a backup/nn? cluster";

pub fn up_rolled_back(cluster: &Cluster) {
    cluster.try_sh("pactfs cluster up --dir cluster").failed(1, "pactfs admin accept-rollback");
}

/// Starts a stopped cluster after a restore that was meant.
pub fn up_and_accept(cluster: &Cluster) {
    up_rolled_back(cluster);
    cluster.sh("pactfs admin accept-rollback --yes");
    cluster.up().unwrap();
}

/// A running cluster, with its namenodes' folders as they were before it started in `backup`.
fn backed_up() -> Cluster {
    let cluster = with_genome();
    cluster.down().unwrap();
    cluster.sh("mkdir backup; cp -a cluster/nn? backup");
    cluster.up().unwrap();
    cluster
}

fn is_stored(cluster: &Cluster, words: &str) -> bool {
    cluster.try_sh(&format!("grep -rq {words} cluster/dn?/segments")).code == Some(0)
}

/// Returns once every datanode has had a verdict on each of its copies, and says how many blocks have no row.
fn judged_blocks(cluster: &Cluster) -> u64 {
    let loss = || cluster.json("admin accept-rollback");
    eventually("every copy is judged", || loss()["datanodes_uncounted"] == json!([]));
    loss()["blocks"].as_u64().unwrap()
}

#[test]
fn namenodes_that_start_without_their_newest_disks_have_no_newer_block_deleted() {
    let cluster = with_genome();
    cluster.kill("nn3").unwrap();
    // The datanodes stop before their next report, so only the ticket has told them of the view without nn3.
    cluster.sh("echo newer | pactfs put - /new; pactfs cluster down --dir cluster");
    cluster.sh("mkdir disks; mv cluster/nn1 cluster/nn2 disks");
    for _ in 0..2 {
        up_rolled_back(&cluster);
        assert_eq!(cluster.json("status")["writable"], false);
        cluster.try_sh("pactfs mkdir /meanwhile --timeout 1s").failed(1, ROLLED_BACK);
        assert_eq!(genome(&cluster), "precious\n");
        assert_eq!(judged_blocks(&cluster), 1);
        cluster.down().unwrap();
    }
    cluster.sh("rm -r cluster/nn?; mv disks/nn? cluster");
    cluster.up().unwrap();
    assert_eq!(cluster.sh("pactfs cat /new"), "newer\n");
}

#[test]
fn a_datanode_that_missed_the_newer_commits_does_not_speak_for_those_that_saw_them() {
    let cluster = with_genome();
    cluster.kill("dn4").unwrap();
    cluster.down().unwrap();
    cluster.sh("mkdir backup; cp -a cluster/nn? backup");
    start_all_but(&cluster, &["dn3", "dn4"]);
    cluster.sh("echo newer | pactfs put - /new");
    let mut batch = cluster.batch();
    for _ in 0..64 {
        batch.ok(json!({"op": "begin", "txn": "t"}));
        batch.ok(json!({"op": "append", "txn": "t", "path": "/log", "data": base64("x".repeat(100))}));
        batch.ok(json!({"op": "commit", "txn": "t"}));
    }
    drop(batch);
    eventually("the log is compacted", || cluster.json("blocks /log").as_array().unwrap().len() < 64);
    cluster.down().unwrap();
    cluster.sh(&format!("mkdir newer; cp -a cluster/nn? newer; {RESTORE}"));

    // The older rows pass the position of the newer ones, and then their coordinator changes.
    cluster.sh("cat cluster/dn4/witness > seen || true");
    start_all_but(&cluster, &["dn1", "dn2"]);
    cluster.sh("for n in $(seq 100); do pactfs mkdir /$n; done");
    eventually("dn4 has seen these commits", || cluster.try_sh("cmp seen cluster/dn4/witness").code == Some(1));
    cluster.down().unwrap();
    up_rolled_back(&cluster);
    assert!(judged_blocks(&cluster) >= 2);
    // The alarm is in the rows, so it outlasts its witnesses.
    cluster.down().unwrap();
    start_all_but(&cluster, &["dn1", "dn2", "dn3"]);
    await_advice(&cluster, ROLLED_BACK);

    // dn4 has seen the commits that are now given up in their turn.
    cluster.down().unwrap();
    cluster.sh("rm -r cluster/nn?; mv newer/nn? cluster");
    up_and_accept(&cluster);
    assert_eq!(cluster.sh("pactfs cat /new"), "newer\n");
    assert_eq!(cluster.sh("pactfs cat /log"), "x".repeat(6400));
}

#[test]
fn accepting_a_rollback_frees_its_blocks_also_on_a_datanode_that_returns_later_and_covers_no_second_one() {
    let cluster = backed_up();
    assert_eq!(cluster.json("admin accept-rollback --yes"), json!({"rolled_back": false, "accepted": false}));
    cluster.sh("for n in $(seq 10); do echo given-up-$n | pactfs put - /new$n; done; pactfs admin wait-safe");
    cluster.down().unwrap();
    cluster.sh(RESTORE);
    let holder = cluster.sh("grep -rl given-up cluster/dn?/segments | head -1 | cut -d/ -f2");
    start_all_but(&cluster, &[holder.trim()]);
    await_advice(&cluster, ROLLED_BACK);
    let preview = cluster.sh("pactfs admin accept-rollback");
    assert!(
        preview.contains("no file now has: 10 (") && preview.contains(&format!("more on {}", holder.trim())),
        "{preview}"
    );
    let ada = cluster.add_user("ada", "lab");
    let as_ada = format!("PACTFS_CLUSTER={ada:?} pactfs admin accept-rollback --yes");
    cluster.try_sh(&as_ada).failed(1, "only an administrator");
    assert_eq!(cluster.json("status")["rolled_back"], true);

    cluster.sh("pactfs admin accept-rollback --yes; pactfs mkdir /afterwards");
    cluster.up().unwrap();
    eventually("the newer blocks are deleted", || !is_stored(&cluster, "given-up"));
    cluster.sh("pactfs admin wait-safe; pactfs fsck; echo second | pactfs put - /second");

    cluster.down().unwrap();
    cluster.sh(RESTORE);
    up_rolled_back(&cluster);
    assert_eq!(judged_blocks(&cluster), 1);
}

#[test]
fn newer_blocks_tell_of_a_rollback_once_though_their_ids_are_ahead_and_no_mark_is_left() {
    let cluster = backed_up();
    // Quick leaps carry the ids ahead of the clock.
    for _ in 0..6 {
        cluster.down().unwrap();
        cluster.up().unwrap();
    }
    cluster.sh("echo given-up | pactfs put - /new; pactfs cluster down --dir cluster; rm cluster/dn?/witness");
    cluster.sh(RESTORE);
    start_all_but(&cluster, &[]);
    await_advice(&cluster, "has blocks from commits that they lack");
    assert_eq!(judged_blocks(&cluster), 1);
    cluster.sh("pactfs admin accept-rollback --yes");
    eventually("the newer blocks are deleted", || !is_stored(&cluster, "given-up"));
    cluster.down().unwrap();
    cluster.up().unwrap();
    cluster.sh("pactfs admin wait-safe; pactfs mkdir /afterwards");
}

/// Stops the namenodes alone, and leaves nn3's older folder as the only one.
fn unmount_newest_disks(cluster: &Cluster) {
    ["nn1", "nn2", "arb1", "arb2"].into_iter().for_each(|name| cluster.kill(name).unwrap());
    cluster.sh("mkdir disks; mv cluster/nn1 cluster/nn2 disks");
}

#[test]
fn older_rows_call_no_commit_aborted_and_confirm_no_revocation() {
    let cluster = with_genome();
    cluster.add_user("ada", "lab");
    let mut batch = cluster.batch();
    let txn = batch.ok(json!({"op": "begin", "txn": "t"}))["txid"].as_str().unwrap().to_owned();
    cluster.sh("pactfs admin wait-safe");
    cluster.kill("nn3").unwrap();
    batch.ok(json!({"op": "append", "txn": "t", "path": "/log", "data": base64("x")}));
    batch.ok(json!({"op": "commit", "txn": "t"}));
    batch.finish();
    cluster.sh("echo newer | pactfs put - /new");
    unmount_newest_disks(&cluster);
    up_rolled_back(&cluster);
    for command in [&format!("txn abort {txn}"), &format!("txn outcome {txn}"), "user revoke ada", "admin undrain dn1"]
    {
        let done = cluster.try_sh(&format!("pactfs --timeout 2s {command}"));
        assert!(done.code != Some(0) && done.stderr.contains(ROLLED_BACK), "{command}: {}", done.stderr);
    }
    cluster.down().unwrap();
    cluster.sh("rm -r cluster/nn?; mv disks/nn? cluster");
    cluster.up().unwrap();
    assert_eq!(cluster.sh(&format!("pactfs txn outcome {txn}")), "committed\n");
}

#[test]
fn older_rows_commit_nothing_before_the_running_datanodes_have_been_heard() {
    let cluster = with_genome();
    cluster.kill("nn3").unwrap();
    cluster.sh("echo newer | pactfs put - /new");
    unmount_newest_disks(&cluster);
    cluster.sh(r#"sed -i '/^.timeouts/a datanode_silence = "1min"\nrepair_grace = "2min"' cluster/cluster.toml"#);
    cluster.sh("pactfs node rewrite --dir cluster");
    let datanodes = ["dn1", "dn2", "dn3", "dn4"];
    datanodes.into_iter().for_each(|name| cluster.pause(name).unwrap());
    start_all_but(&cluster, &[]);
    await_advice(&cluster, "wait to hear from the datanodes");
    cluster.try_sh("pactfs --timeout 2s ls /").failed(1, "wait to hear from the datanodes");
    cluster.try_sh("pactfs --timeout 2s mkdir /meanwhile").failed(1, "wait to hear from the datanodes");
    datanodes.into_iter().for_each(|name| cluster.resume(name).unwrap());
    await_advice(&cluster, ROLLED_BACK);
    cluster.try_sh("pactfs stat /meanwhile").failed(1, "does not exist");
}

#[test]
fn older_rows_answer_nothing_while_most_datanodes_are_down_however_long_that_lasts() {
    let cluster = with_genome();
    cluster.down().unwrap();
    cluster.sh(r#"sed -i '/^.timeouts/a datanode_silence = "2s"\nrepair_grace = "5s"' cluster/cluster.toml"#);
    cluster.sh("pactfs node rewrite --dir cluster; mkdir backup; cp -a cluster/nn? backup");
    start_all_but(&cluster, &["dn4"]);
    cluster.sh("echo newer | pactfs --timeout 5m put - /new; pactfs cluster down --dir cluster");
    cluster.sh(RESTORE);
    start_all_but(&cluster, &["dn1", "dn2", "dn3"]);
    await_advice(&cluster, "wait to hear from the datanodes");
    for command in ["--timeout 10s ls /", "--timeout 2s stat /new", "--timeout 2s mkdir /meanwhile"] {
        cluster.try_sh(&format!("pactfs {command}")).failed(1, "wait to hear from the datanodes");
    }
    start_all_but(&cluster, &[]);
    await_advice(&cluster, ROLLED_BACK);
}

#[test]
fn a_cold_start_goes_on_without_the_datanodes_that_are_forgotten() {
    let cluster = with_genome();
    cluster.down().unwrap();
    start_all_but(&cluster, &["dn1", "dn2", "dn3"]);
    eventually("they are missed", || cluster.json("status")["datanodes"]["dead"] == 3);
    cluster.sh("for n in 1 2; do pactfs --timeout 5m admin forget --force dn$n; done; pactfs mkdir /afterwards");
}

#[test]
fn a_cold_start_goes_on_without_the_datanodes_that_are_drained() {
    let cluster = Cluster::with(ClusterShape { datanodes: 7, ..small() });
    cluster.sh("echo data | pactfs put - /f; for n in 1 2 3 4; do pactfs --timeout 5m admin drain dn$n; done");
    cluster.down().unwrap();
    for name in ["arb1", "arb2", "nn1", "nn2", "nn3", "dn5", "dn6", "dn7"] {
        cluster.start(name).unwrap();
    }
    assert_eq!(cluster.sh("pactfs --timeout 1m mkdir /afterwards; pactfs cat /f"), "data\n");
}

#[test]
fn datanodes_cannot_make_up_a_revocation_and_one_cannot_even_in_a_rollback() {
    let cluster = with_genome();
    ["ada", "eve"].into_iter().for_each(|name| _ = cluster.add_user(name, "lab"));
    cluster.down().unwrap();
    cluster.sh("mkdir backup; cp -a cluster/nn? backup");
    cluster.up().unwrap();
    cluster.sh("pactfs user revoke eve; echo newer | pactfs put - /new");
    await_saved(&cluster, "eve");
    cluster.down().unwrap();
    let id = cluster.client_config().unwrap().authority.unwrap().cluster_id();
    for name in ["dn1", "dn2"] {
        let file = cluster.scratch().join(format!("cluster/{name}/revoked-keys"));
        let mut list = std::fs::read(&file).unwrap().split_off(32);
        while let Some(at) = list.windows(4).position(|it| it == b"\x03eve") {
            list[at..at + 4].copy_from_slice(b"\x03ada");
        }
        std::fs::write(file, [blake3::hash(&[id.as_bytes(), &list].concat()).as_bytes(), &list[..]].concat()).unwrap();
    }
    let ada_reads = "for n in $(seq 15); do pactfs --cluster ada.toml ls / || exit 1; sleep 0.2; done";
    cluster.up().unwrap();
    cluster.sh(ada_reads);
    cluster.down().unwrap();
    cluster.sh(&format!("{RESTORE}; cp cluster/dn3/revoked-keys cluster/dn2"));
    up_rolled_back(&cluster);
    cluster.sh(&format!("{ada_reads}; pactfs admin accept-rollback --yes; {ada_reads}"));
    eventually("eve is refused", || cluster.try_sh("pactfs --cluster eve.toml ls /").stderr.contains("revoked"));
}

pub fn await_saved(cluster: &Cluster, revoked: &str) {
    let saved = format!("for n in 1 2 3; do grep -q {revoked} cluster/dn$n/revoked-keys || exit 1; done");
    eventually("the datanodes have saved that", || cluster.try_sh(&saved).code == Some(0));
}

/// Ada is revoked, the cluster is stopped for `meanwhile`, and the namenodes return on older disks.
fn check_that_a_revocation_survives(cluster: &Cluster, meanwhile: &str) {
    cluster.add_user("ada", "lab");
    cluster.down().unwrap();
    cluster.sh("mkdir backup; cp -a cluster/nn? backup");
    cluster.up().unwrap();
    cluster.sh("pactfs user revoke ada; echo newer | pactfs put - /new");
    await_saved(cluster, "ada");
    cluster.down().unwrap();
    cluster.sh(&format!("{meanwhile}; {RESTORE}"));
    up_rolled_back(cluster);
    eventually("she is refused", || cluster.try_sh("pactfs --cluster ada.toml ls /").stderr.contains("revoked"));
    cluster.sh("pactfs admin accept-rollback --yes; pactfs user list | grep 'ada *revoked'");
}

#[test]
fn a_rollback_before_the_upgrade_is_finalized_revives_no_revoked_key() {
    let cluster = Cluster::stopped(small());
    cluster.sh("PACTFS_NEWEST_FORMAT=6 pactfs cluster up --dir cluster; pactfs cluster down --dir cluster");
    cluster.up().unwrap();
    check_that_a_revocation_survives(&cluster, "true");
}

#[test]
fn a_rollback_that_comes_with_new_secrets_revives_no_revoked_key() {
    check_that_a_revocation_survives(&with_genome(), "pactfs node rewrite --dir cluster --new-secrets");
}

#[test]
fn datanodes_can_prove_a_revocation_that_is_older_than_the_namenodes_secrets() {
    let cluster = with_genome();
    cluster.add_user("ada", "lab");
    cluster.down().unwrap();
    cluster.sh("mkdir backup; cp -a cluster/nn? backup");
    cluster.up().unwrap();
    cluster.sh("pactfs user revoke ada");
    await_saved(&cluster, "ada");
    cluster.down().unwrap();
    cluster.sh("cp cluster/dn1/revoked-keys first; pactfs node rewrite --dir cluster --new-secrets");
    cluster.up().unwrap();
    eventually("it is signed again", || cluster.try_sh("cmp first cluster/dn1/revoked-keys").code == Some(1));
    cluster.sh("echo newer | pactfs put - /new");
    cluster.down().unwrap();
    cluster.sh(&format!("{RESTORE}; rm -f cluster/dn[2-9]/revoked-keys"));
    up_and_accept(&cluster);
    eventually("it is recorded", || cluster.try_sh("pactfs user list | grep 'ada *revoked'").code == Some(0));
}

#[test]
fn a_datanode_that_returns_after_a_rollback_was_accepted_has_its_revocations_repeated() {
    let cluster = backed_up();
    cluster.add_user("ada", "lab");
    cluster.sh("pactfs node revoke dn4; pactfs user revoke ada; echo newer | pactfs put - /new");
    await_saved(&cluster, "ada");
    cluster.down().unwrap();
    cluster.sh(&format!("{RESTORE}; rm cluster/dn[12]/revoked-keys"));
    start_all_but(&cluster, &["dn3", "dn4"]);
    await_advice(&cluster, ROLLED_BACK);
    cluster.sh("pactfs admin accept-rollback --yes; pactfs --cluster ada.toml ls /");
    cluster.start("dn3").unwrap();
    eventually("it is recorded", || cluster.try_sh("pactfs user list | grep 'ada *revoked'").code == Some(0));
    cluster.try_sh(": > cluster/logs/dn4.log; pactfs cluster start --dir cluster dn4");
    eventually("dn4 is refused", || cluster.try_sh("grep 'been revoked' cluster/logs/dn4.log").code == Some(0));
}

#[tokio::test]
async fn a_rollback_revives_no_revoked_key() {
    let cluster = with_genome();
    cluster.add_user("ada", "lab");
    cluster.down().unwrap();
    cluster.sh("mkdir backup; cp -a cluster/nn? backup");
    cluster.up().unwrap();
    cluster.sh("pactfs node revoke dn4; pactfs user revoke ada; pactfs user add ada --group guests --out new.toml");
    // So that the datanodes have a mark, however soon they are stopped.
    cluster.sh("echo newer | pactfs put - /new");
    await_saved(&cluster, "ada");
    cluster.down().unwrap();
    cluster.sh(RESTORE);
    start_all_but(&cluster, &["dn4"]);
    await_advice(&cluster, ROLLED_BACK);
    eventually("it is refused", || cluster.try_sh("pactfs --cluster ada.toml ls /").stderr.contains("revoked"));
    cluster.try_sh("pactfs --cluster new.toml ls /").failed(1, "revoked");
    // As a mount for all users does.
    let for_ada = Client::connect(&cluster.client_config().unwrap(), Options::default()).unwrap().acting_as("ada");
    let root = "/".parse().unwrap();
    assert!(for_ada.stat(&root).await.unwrap_err().is_revocation());
    assert!(async { for_ada.begin().await?.stat(&root).await }.await.unwrap_err().is_revocation());
    cluster.sh("pactfs admin accept-rollback --yes; pactfs user list | grep 'ada *revoked'");
    cluster.try_sh(": > cluster/logs/dn4.log; pactfs cluster start --dir cluster dn4");
    eventually("dn4 is refused", || cluster.try_sh("grep 'been revoked' cluster/logs/dn4.log").code == Some(0));
}

/// The last map waits for `go`, and the commits of the others are given up while the scheduler runs on.
fn publishes_nothing_without_the_commits_of_its_maps(more: &str) {
    let cluster = Cluster::with(ClusterShape { schedulers: 1, workers: 1, slots: Some(3), ..small() });
    let scratch = cluster.scratch().display();
    let command = format!("read n; until [ -e {scratch}/$n ]; do sleep 0.1; done; pactfs mkdir /did-$n; echo $n");
    let spec = format!(
        "name = 'j'\ninput = ['/list']\nformat = 'each-line'\noutput = '/out'\nduplicates = false\n\
         map.command = '{command}'\n{more}"
    );
    std::fs::write(cluster.scratch().join("j.toml"), spec).unwrap();
    cluster.sh("printf 'early\\nlate\\n' | pactfs put - /list; pactfs job submit j.toml; pactfs admin wait-safe");
    cluster.kill("nn3").unwrap();
    cluster.sh("touch early");
    eventually("one map has committed", || cluster.json("job status j")["tasks_done"] == 1);
    cluster.sh("echo newer | pactfs put - /new");
    unmount_newest_disks(&cluster);
    up_and_accept(&cluster);
    // A scheduler whose term has ended meanwhile has read the records again, and runs the map again.
    let done = cluster.try_sh("touch late; pactfs job wait j");
    if done.code == Some(0) {
        assert_eq!(cluster.sh("pactfs ls /did-early; pactfs get -r /out out; sort out/*"), "early\nlate\n");
    } else {
        done.failed(1, "the commits of 1 of its finished tasks are gone");
        cluster.try_sh("pactfs stat /out").failed(1, "does not exist");
    }
}

#[test]
fn a_job_is_not_published_without_the_tasks_that_a_rollback_gave_up() {
    publishes_nothing_without_the_commits_of_its_maps("");
}

#[test]
fn a_job_is_not_sealed_without_the_maps_that_a_rollback_gave_up() {
    publishes_nothing_without_the_commits_of_its_maps("reduce.command = 'cat'");
}

#[test]
fn a_witness_file_that_is_old_ruined_or_missing_raises_no_alarm() {
    let cluster = with_genome();
    cluster.down().unwrap();
    cluster.sh("cp cluster/dn1/witness old");
    cluster.up().unwrap();
    cluster.sh("echo more | pactfs put - /more; pactfs cluster down --dir cluster");
    cluster.sh(
        "cd cluster; cp ../old dn1/witness; rm dn2/witness; : > dn3/witness; head -c 8192 /dev/urandom > dn4/witness",
    );
    cluster.up().unwrap();
    cluster.sh("echo again | pactfs put - /again; pactfs admin wait-safe; pactfs fsck");
}

/// Leaves `backup`, and in `newer` nn1's folder with a vote for `mkdir folder` that it has not written down as decided.
fn back_up_just_before(cluster: &Cluster, folder: &str) {
    cluster.sh("pactfs admin wait-safe; rm -rf backup newer; mkdir backup");
    let namenodes = cluster.ps().into_iter().filter(|node| node.name.starts_with("nn"));
    let pids = String::from_iter(namenodes.map(|node| format!("{} ", node.pid.unwrap())));
    let mut batch = cluster.batch();
    batch.ok(json!({"op": "begin", "txn": "t"}));
    batch.ok(json!({"op": "mkdir", "txn": "t", "path": folder}));
    cluster.sh(&format!("kill -STOP {pids}; cp -a --sparse=always cluster/nn? backup; kill -CONT {pids}"));
    batch.ok(json!({"op": "commit", "txn": "t"}));
    cluster.sh(&format!("kill -9 {pids}"));
    drop(batch);
    cluster.down().unwrap();
    cluster.sh("cp -a cluster/nn1 newer");
}

/// The datanodes may or may not have heard of the last commit.
fn up_whatever_was_witnessed(cluster: &Cluster) {
    if cluster.up().is_err() {
        cluster.sh("pactfs admin accept-rollback --yes");
        cluster.up().unwrap();
    }
}

#[test]
fn cut_commits_are_recovered_any_number_of_times_through_one_namenode() {
    let cluster = with_genome();
    let recover = "pactfs admin recover-cut cut --config cluster/nodes/nn1.toml --data cluster/nn1";
    let mut names = (0..).map(|nth| format!("/last-{nth}"));
    let mut recovered = Vec::new();
    // nn1 cuts nothing if it had written the decision down.
    for _ in 0..2 {
        eventually("nn1 has cut the last commit", || {
            let last = names.next().unwrap();
            back_up_just_before(&cluster, &last);
            cluster.sh(&format!("{RESTORE}; rm -f cluster/nn1/log/*.cut newer/log/*.cut"));
            up_whatever_was_witnessed(&cluster);
            cluster.kill("nn1").unwrap();
            cluster.sh("pactfs mkdir /instead-$RANDOM$RANDOM; rm -r cluster/nn1; cp -a newer cluster/nn1");
            cluster.sh(": > cluster/logs/nn1.log; pactfs cluster start --dir cluster nn1");
            let has_chosen = "grep -qE 'lacks commits that we have|keeping undecided' cluster/logs/nn1.log";
            eventually("nn1 has chosen", || cluster.try_sh(has_chosen).code == Some(0));
            let is_cut = cluster.try_sh("cp cluster/nn1/log/*.cut cut").code == Some(0);
            if is_cut {
                await_advice(&cluster, "nn1 may have had commits that the others lack");
                cluster.try_sh(recover).failed(1, "in use by another process");
            }
            cluster.down().unwrap();
            cluster.sh(RESTORE);
            if is_cut {
                cluster.sh(&format!("{recover}; {recover}"));
                recovered.push(last);
            }
            up_whatever_was_witnessed(&cluster);
            is_cut
        });
        recovered.iter().for_each(|folder| _ = cluster.sh(&format!("pactfs stat {folder}")));
    }
}

#[test]
fn no_id_is_used_again_after_a_rollback_to_before_the_first_scheduler() {
    let cluster = Cluster::stopped(ClusterShape { schedulers: 1, ..small() });
    start_all_but(&cluster, &["sched1"]);
    cluster.sh("pactfs mkdir /a; pactfs slurm-commands bin; pactfs cluster down --dir cluster");
    cluster.sh("mkdir backup; cp -a cluster/nn? backup");
    cluster.up().unwrap();
    let submit = || cluster.sh("bin/sbatch --parsable -D / -o /dev/null --hold --wrap true");
    let lost = submit();
    cluster.sh("echo given-up | pactfs put - /new; pactfs cluster down --dir cluster");
    cluster.sh(RESTORE);
    up_and_accept(&cluster);
    assert_ne!(submit(), lost);
}
