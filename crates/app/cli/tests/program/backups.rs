//! Backing up the metadata, losing every namenode's disk, and restoring.

use std::fs;
use std::time::Duration;

use pactfs_client::{Client, Options};
use pactfs_cluster::ClusterShape;
use pactfs_types::backup::{Manifest, Request, Response, RestoreRequest};
use pactfs_types::{Era, TxnId, coordinator};
use serde_json::json;

use crate::support::{Cluster, eventually, random_bytes, small};

const NAMENODES: [&str; 3] = ["nn1", "nn2", "nn3"];

/// Sets each namenode's data folder aside as `LABEL-NAME`, and starts it on an empty one.
fn lose_namenodes(cluster: &Cluster, label: &str) {
    NAMENODES.iter().for_each(|name| cluster.kill(name).unwrap());
    for name in NAMENODES {
        fs::rename(cluster.dir().join(name), cluster.scratch().join(format!("{label}-{name}"))).unwrap();
    }
    NAMENODES.iter().for_each(|name| cluster.start(name).unwrap());
}

fn give_folder(cluster: &Cluster, name: &str, set_aside: Option<&str>) {
    _ = cluster.kill(name);
    fs::remove_dir_all(cluster.dir().join(name)).unwrap();
    if let Some(label) = set_aside {
        fs::rename(cluster.scratch().join(format!("{label}-{name}")), cluster.dir().join(name)).unwrap();
    }
}

fn a_transaction(cluster: &Cluster) -> TxnId {
    cluster.batch().ok(json!({"op": "begin", "txn": "t"}))["txid"].as_str().unwrap().parse().unwrap()
}

fn used_bytes(cluster: &Cluster) -> u64 {
    cluster.json("df")["used_bytes"].as_u64().unwrap()
}

#[test]
fn a_leaver_whom_the_backup_never_knew_can_be_revoked_again() {
    let cluster = Cluster::new();
    cluster.sh("pactfs admin backup monday; pactfs user add ada --out old.toml; pactfs user revoke ada");
    lose_namenodes(&cluster, "lost");
    cluster.sh("pactfs admin restore monday");
    cluster.try_sh("pactfs user revoke ada").failed(1, "--force");
    cluster.sh("pactfs user revoke --force ada; pactfs user add ada --out new.toml");
    cluster.try_sh("pactfs --cluster old.toml ls /").failed(1, "revoked");
    assert_eq!(cluster.sh("export PACTFS_CLUSTER=new.toml; echo x | pactfs put - /x; pactfs cat /x"), "x\n");
}

#[test]
fn each_backup_comes_back_exactly_though_its_copies_have_moved_and_nothing_is_reclaimed_until_the_finish() {
    let cluster = Cluster::with(ClusterShape { datanodes: 3, ..small() });
    let [old, new, brief] = [600_000, 3_000_000, 100_000].map(random_bytes);
    cluster.put("/brief", &brief);
    cluster.sh("pactfs snapshot create deleted; pactfs rm /brief");
    eventually("only the snapshot has it", || cluster.json("df")["pinned_bytes"] == brief.len());
    cluster.put("/a/old", &old);
    cluster.sh("pactfs chmod 640 /a/old; pactfs snapshot create kept; pactfs admin backup monday");
    let stat = cluster.json("stat /a/old");
    cluster.try_sh("pactfs admin restore monday").failed(1, "would destroy");
    cluster.try_sh("pactfs snapshot delete .backup-monday").failed(1, "kept for a backup");

    cluster.put("/new", &new);
    cluster.sh("pactfs snapshot delete deleted; pactfs rm -r /a; pactfs admin backup tuesday");
    cluster.sh("for n in 4 5 6; do pactfs node add --dir cluster datanode; done; pactfs cluster up --dir cluster");
    cluster.sh("echo dn1 dn2 dn3 | xargs -n 1 -P 3 pactfs admin drain");
    eventually("the deleted snapshot's blocks are gone", || cluster.json("df")["pinned_bytes"] == old.len());
    eventually("moved copies are deleted", || cluster.json("df")["awaiting_reclaim_bytes"] == 0);
    let (last, reign, used) = (a_transaction(&cluster), cluster.json("status")["reign"].as_u64(), used_bytes(&cluster));

    lose_namenodes(&cluster, "first");
    cluster.try_sh("head -c -1 monday > cut; pactfs admin restore cut").failed(1, "partial");
    let restored = cluster.json("admin restore monday");
    assert_eq!((&restored["lost_files"], &restored["lost_snapshots"]), (&json!(0), &json!(["deleted"])));
    assert!(cluster.sh("pactfs admin restore monday").contains("revoked"), "a second run only reports");
    cluster.try_sh("pactfs admin restore tuesday").failed(1, "is unfinished");
    assert_eq!((cluster.sh("pactfs ls /"), cluster.json("stat /a/old")), ("a\n".to_owned(), stat));
    assert!(cluster.cat("/a/old") == old && cluster.try_sh("pactfs cat --at kept /a/old").succeeded() == old);
    let first = a_transaction(&cluster);
    assert!(first > last && cluster.json("status")["reign"].as_u64() > reign);
    cluster.put("/meanwhile", &brief);
    cluster.kill(cluster.json("status")["coordinator"].as_str().unwrap()).unwrap();
    cluster.try_sh("pactfs fsck");
    assert!(used_bytes(&cluster) >= used);
    cluster.up().unwrap();

    // This needs all that the first restore took for garbage. Only the datanodes know that there was one.
    lose_namenodes(&cluster, "second");
    assert_eq!(cluster.json("admin restore tuesday")["lost_files"], 0);
    assert!(cluster.cat("/new") == new && a_transaction(&cluster).session.era() > first.session.era());
    assert_eq!(cluster.sh("pactfs admin backup list | cut -d' ' -f1"), "monday\ntuesday\n");

    cluster.sh("pactfs rm /new; pactfs admin backup delete tuesday; pactfs admin restore --finish");
    eventually("only what the first backup keeps is left", || used_bytes(&cluster) < 4 * old.len() as u64);
    eventually("all is well", || cluster.try_sh("pactfs fsck").code == Some(0));
    assert!(cluster.try_sh("pactfs cat --at .backup-monday /a/old").succeeded() == old);
}

#[test]
fn lost_files_are_named_and_namenodes_from_before_the_restore_are_refused() {
    let cluster = Cluster::new();
    cluster.put("/folder/lost", &random_bytes(200_000));
    cluster.put("/safe", b"safe");
    cluster.sh("pactfs admin backup monday; pactfs admin backup delete monday; pactfs rm /folder/lost");
    let is_gone = |space: serde_json::Value| space["blocks"] == 1 && space["awaiting_reclaim_bytes"] == 0;
    eventually("its blocks are gone", || is_gone(cluster.json("df")));
    let mut stale = cluster.batch();
    stale.ok(json!({"op": "begin", "txn": "t"}));
    stale.ok(json!({"op": "mkdir", "txn": "t", "path": "/stale"}));

    lose_namenodes(&cluster, "old");
    give_folder(&cluster, "dn1", None);
    cluster.start("dn1").unwrap();
    let restore = cluster.try_sh("pactfs admin restore monday");
    assert!(restore.stdout.starts_with(b"lost: /folder/lost\nrestored"), "{restore:?}");
    restore.failed(1, "1 of the files are lost");
    assert_eq!(stale.call(json!({"op": "commit", "txn": "t"}))["ok"], false);
    cluster.try_sh("pactfs admin restore --finish").failed(1, "stays unfinished");
    cluster.sh("pactfs rm /folder/lost; pactfs admin restore --finish; pactfs admin restore --finish");
    cluster.put("/after", b"after");

    give_folder(&cluster, "nn3", Some("old"));
    _ = cluster.start("nn3");
    eventually("it stops", || cluster.node("nn3").unwrap().pid.is_none());
    assert!(cluster.sh("cat cluster/logs/nn3.log").contains("this data folder is from before that"));
    fs::rename(cluster.dir().join("nn3"), cluster.scratch().join("old-nn3")).unwrap();
    cluster.up().unwrap();
    cluster.sh("pactfs admin wait-safe; pactfs fsck");

    // Alone, the old ones cannot know. The datanodes do, even after a restart.
    cluster.down().unwrap();
    for name in NAMENODES {
        fs::rename(cluster.dir().join(name), cluster.scratch().join(format!("new-{name}"))).unwrap();
        fs::rename(cluster.scratch().join(format!("old-{name}")), cluster.dir().join(name)).unwrap();
    }
    NAMENODES.iter().chain(&["dn2", "dn3", "dn4"]).for_each(|name| cluster.start(name).unwrap());
    eventually("they are refused", || cluster.sh("cat cluster/logs/dn2.log").contains("from before the filesystem"));
    assert_ne!(cluster.try_sh("pactfs --timeout 1s cat /safe").code, Some(0));
    NAMENODES.iter().for_each(|name| give_folder(&cluster, name, Some("new")));
    cluster.up().unwrap();
    assert_eq!(cluster.sh("pactfs cat /safe /after"), "safeafter");
}

#[test]
fn empty_namenodes_do_not_overwrite_a_disk_that_turns_up() {
    let cluster = Cluster::new();
    cluster.put("/file", b"bytes");
    lose_namenodes(&cluster, "old");
    eventually("a restore is advised", || cluster.try_sh("pactfs status | grep 'admin restore'").code == Some(0));
    give_folder(&cluster, "nn3", Some("old"));
    cluster.start("nn3").unwrap();
    eventually("it is kept apart", || cluster.sh("cat cluster/logs/nn3.log").contains("holds another filesystem"));

    ["nn1", "nn2"].iter().for_each(|name| give_folder(&cluster, name, None));
    cluster.up().unwrap();
    assert_eq!(cluster.cat("/file"), b"bytes");
}

async fn read_backup(client: &Client) -> (Manifest, bytes::Bytes) {
    let ask = async |request| match client.request(&coordinator::Request::Backup(request)).await.unwrap() {
        coordinator::Response::Backup(response) => *response,
        other => panic!("{other:?}"),
    };
    let Response::Begun(manifest) = ask(Request::Begin { id: 1, name: "monday".into() }).await else { panic!() };
    let Response::Page { page, next: None } = ask(Request::Page { id: 1, cursor: None }).await else { panic!() };
    (manifest, page)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_that_is_cut_short_has_happened_on_every_namenode_or_on_none() {
    let cluster = Cluster::new();
    cluster.put("/file", b"bytes");
    let options = || Options { timeout: Duration::from_secs(60), ..Options::default() };
    let mut config = cluster.client_config().unwrap();
    let (manifest, page) = read_backup(&Client::connect(&config, options()).unwrap()).await;
    assert_eq!(cluster.sh("pactfs admin backup list"), "", "an abandoned backup is not kept");
    lose_namenodes(&cluster, "old");

    let all = Client::connect(&config, options()).unwrap();
    let prepare = async |id| {
        let begin = RestoreRequest::Begin { id, manifest: manifest.clone(), era: Era(1) };
        let page = RestoreRequest::Page { id, number: 0, page: page.clone() };
        for request in [begin, page, RestoreRequest::Prepare { id }].map(coordinator::Request::Restore) {
            for _twice in 0..2 {
                all.request_of_each_namenode(&request).await.into_iter().for_each(|answer| _ = answer.unwrap());
            }
        }
    };
    prepare(1).await;
    NAMENODES.iter().for_each(|name| cluster.kill(name).and_then(|()| cluster.start(name)).unwrap());
    assert_eq!(cluster.sh("pactfs ls /"), "");

    prepare(2).await;
    config.roster.namenodes.truncate(1);
    let commit = coordinator::Request::Restore(RestoreRequest::Commit { id: 2 });
    Client::connect(&config, options()).unwrap().request_of_each_namenode(&commit).await;
    eventually("the others follow", || cluster.try_sh("pactfs cat /file").stdout == b"bytes");
    cluster.sh("pactfs admin wait-safe; pactfs fsck");
}

#[test]
fn a_job_that_was_running_fails_and_the_same_schedulers_and_workers_run_it_again() {
    let cluster = Cluster::with(ClusterShape { schedulers: 2, workers: 2, ..small() });
    let gate = cluster.scratch().join("gate");
    let command = format!("until [ -e {} ]; do sleep 0.05; done; cat", gate.display());
    let spec = format!("name = 'copy'\ninput = ['/in']\noutput = '/out'\n[map]\ncommand = '{command}'\n");
    fs::write(cluster.scratch().join("copy.toml"), spec).unwrap();
    cluster.put("/in", b"line\n");
    cluster.sh("pactfs job submit copy.toml; pactfs admin backup monday; touch gate; pactfs job wait copy");
    let ids = || cluster.json("job status copy")["id"].to_string();
    let before = ids();

    lose_namenodes(&cluster, "old");
    cluster.sh("pactfs admin restore monday");
    eventually("it fails", || cluster.try_sh("pactfs job wait copy").stderr.contains("restored from a backup"));
    cluster.try_sh("pactfs stat /out").failed(1, "/out");
    assert_eq!(cluster.sh("pactfs job run --again copy.toml >&2; pactfs cat /out/part-00000"), "line\n");
    assert_ne!(before, ids());
}
