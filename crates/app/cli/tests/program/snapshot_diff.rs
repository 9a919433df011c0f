//! `snapshot diff`, against a plain walk of both snapshots.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_client::{Client, Difference, Files, Method, Options};
use pactfs_types::FsPath;
use pactfs_types::op::{AttributeChange, Detail, IfExists, Kind, Op, PAGE_MAX, Removal, Stat, XattrChange};
use rand::prelude::*;

use crate::support::{Cluster, small};

type Tree = BTreeMap<String, Stat>;

async fn walk(files: &Files) -> Tree {
    let mut tree = Tree::from([("/".to_owned(), files.stat(&FsPath::root()).await.unwrap())]);
    let mut unlisted = vec![FsPath::root()];
    while let Some(folder) = unlisted.pop() {
        for entry in files.list(&folder, Detail::Stats).await.unwrap() {
            let path = folder.join(&entry.name).unwrap();
            unlisted.extend((entry.kind == Kind::Dir).then(|| path.clone()));
            tree.insert(path.to_string(), entry.stat.unwrap());
        }
    }
    tree
}

/// Gives how many names differ.
async fn compare(client: &Client, old: &str, new: &str) -> usize {
    let (before, after) = (walk(&client.at(old)).await, walk(&client.at(new)).await);
    let paths = BTreeSet::from_iter(before.keys().chain(after.keys()));
    let both = |path: &String| Difference {
        path: path.clone(),
        old: before.get(path).cloned(),
        new: after.get(path).cloned(),
    };
    let wanted = Vec::from_iter(paths.into_iter().map(both).filter(|it| it.old != it.new));
    for method in [Method::Quick, Method::Full] {
        let (mut diff, mut found) =
            (client.diff_snapshots(old, new, &FsPath::root(), method).await.unwrap(), Vec::new());
        while let Some(page) = diff.next_page().await.unwrap() {
            found.extend(page);
        }
        found.sort_by(|a, b| a.path.cmp(&b.path));
        assert_eq!(found, wanted, "{method:?} from {old} to {new}");
    }
    wanted.len()
}

fn random_op(rng: &mut StdRng) -> Op {
    let mut any_path = || -> FsPath {
        String::from_iter((0..rng.random_range(1..5)).map(|_| *["/a", "/b", "/c"].choose(rng).unwrap()))
            .parse()
            .unwrap()
    };
    let (path, other) = (any_path(), any_path());
    match rng.random_range(0..16) {
        0..3 => Op::Mkdir { path, parents: true, mode: None },
        3..7 => Op::Create { path, if_exists: IfExists::Truncate, mode: None },
        7 | 8 => Op::Truncate { path, size: rng.random_range(0..99) },
        9 => Op::Rename { from: path, to: other, replace: true },
        10 => Op::Link { target: path, path: other },
        11 => Op::Clone { from: path, to: other, recursive: true },
        12 => Op::Remove { path, what: Removal::Tree },
        13 => Op::ChangeXattr { path, name: "user.a".into(), change: XattrChange::Set("1".into()) },
        14 => Op::Symlink { target: "a".into(), path },
        _ => Op::SetAttributes { path, change: AttributeChange { mode: Some(0o770), ..Default::default() } },
    }
}

#[tokio::test]
async fn both_methods_agree_with_a_walk_across_an_upgrade_and_a_failover() {
    let cluster = Cluster::stopped(small());
    cluster.sh("PACTFS_NEWEST_FORMAT=3 pactfs cluster up --dir cluster");
    cluster.sh("pactfs cluster down --dir cluster; pactfs cluster up --dir cluster");
    let client = Client::connect(&cluster.client_config().unwrap(), Options::default()).unwrap();
    let (mut rng, mut differing) = (StdRng::seed_from_u64(51), 0);
    for round in 0..40 {
        for _ in 0..if round % 8 == 0 { 80 } else { 6 } {
            // Many fail, as their paths are random.
            _ = client.run(vec![random_op(&mut rng)]).await;
        }
        match round {
            3 => drop(cluster.sh("pactfs admin upgrade finalize")),
            20 => {
                cluster.sh("pactfs admin wait-safe");
                cluster.kill(cluster.json("status")["coordinator"].as_str().unwrap()).unwrap()
            }
            _ => {}
        }
        client.create_snapshot(&round.to_string()).await.unwrap();
        let [now, last, any] = [round, 0.max(round - 1), rng.random_range(0..=round)].map(|it: i32| it.to_string());
        differing += compare(&client, &last, &now).await + compare(&client, &now, &any).await;
    }
    assert!(differing > 400, "{differing}");
}

#[tokio::test]
async fn a_folder_of_several_pages_is_compared_whole() {
    let cluster = Cluster::new();
    let client = Client::connect(&cluster.client_config().unwrap(), Options::default()).unwrap();
    let path = |number: u32| -> FsPath { format!("/{number:05}").parse().unwrap() };
    let create = |number| Op::Create { path: path(number), if_exists: IfExists::Refuse, mode: None };
    client.run((0..2 * PAGE_MAX + 9).map(|half| create(2 * half)).collect()).await.unwrap();
    client.create_snapshot("old").await.unwrap();
    let removed = (0..300).map(|nth| Op::Remove { path: path(2 * nth), what: Removal::File });
    let resized = (300..PAGE_MAX + 400).map(|nth| Op::Truncate { path: path(2 * nth), size: 1 });
    client.run(removed.chain(resized).chain((0..50).map(|nth| create(300 * nth + 1))).collect()).await.unwrap();
    client.create_snapshot("new").await.unwrap();
    assert_eq!(compare(&client, "old", "new").await, 1 + 300 + PAGE_MAX as usize + 100 + 50);
}

#[test]
fn a_user_is_shown_no_name_that_a_listing_would_not_show() {
    let cluster = Cluster::new();
    let ada = format!("pactfs --cluster {:?}", cluster.add_user("ada", "lab"));
    cluster.sh("pactfs mkdir /open /shut; echo 1 | pactfs put - /open/kept; echo 1 | pactfs put - /open/gone; pactfs snapshot create old
        for file in open/kept open/new shut/secret; do echo 22 | pactfs put - /$file; done; pactfs rm /open/gone
        pactfs snapshot create new; pactfs chmod 700 /shut");
    let shown = cluster.sh(&format!("{ada} snapshot diff old new /open"));
    assert_eq!(shown, "changed  /open/\nremoved  /open/gone\nchanged  /open/kept\nadded    /open/new\n");
    let all = cluster.try_sh(&format!("{ada} snapshot diff old new --json"));
    assert!(!String::from_utf8_lossy(&all.stdout).contains("secret"));
    all.failed(1, "1 folders were left out");
    assert!(cluster.sh("pactfs snapshot diff old new --json").contains(r#""path":"/shut/secret""#));
    cluster.try_sh("pactfs snapshot diff old other").failed(1, "no snapshot named");
    cluster.try_sh("pactfs snapshot diff old new /nowhere").failed(1, "neither old nor new has /nowhere");
}

#[test]
fn a_link_to_a_folder_is_followed() {
    let cluster = Cluster::new();
    cluster.sh("echo 1 | pactfs put - /run7/calls; pactfs ln -s run7 /latest; pactfs snapshot create old
        pactfs rm /run7/calls; pactfs snapshot create new");
    assert_eq!(cluster.sh("pactfs snapshot diff old new /latest"), "changed  /latest/\nremoved  /latest/calls\n");
}

#[test]
fn a_file_that_loses_a_name_with_a_tree_has_changed() {
    let cluster = Cluster::with(pactfs_cluster::ClusterShape { schedulers: 1, workers: 1, ..small() });
    // A failed job's removals are kept, so upkeep never comes to write the file's row.
    let spec = "name = 'tidy'\ninput = ['/stays']\noutput = '/out'\nmax_attempts = 1\n\
        [map]\ncommand = 'cat; pactfs rm -r /goes'\n[reduce]\ncommand = 'false'\ntasks = 1\n";
    std::fs::write(cluster.scratch().join("job.toml"), spec).unwrap();
    cluster.sh("echo 1 | pactfs put - /stays/a; pactfs mkdir -p /goes/sub; pactfs ln /stays/a /goes/sub/b
        pactfs snapshot create old; pactfs job run job.toml || pactfs snapshot create new");
    assert_eq!(cluster.sh("pactfs snapshot diff old new /stays"), "changed  /stays/a\n");
}

#[test]
fn a_link_that_loops_is_compared_itself() {
    let cluster = Cluster::new();
    cluster.sh("pactfs snapshot create old; pactfs ln -s loop /loop; pactfs snapshot create new");
    assert_eq!(cluster.sh("pactfs snapshot diff old new /loop"), "added    /loop\n");
    cluster.sh("pactfs rm /loop; pactfs mkdir -p /loop/below; pactfs snapshot create mended");
    assert_eq!(cluster.sh("pactfs snapshot diff new mended /loop/below"), "added    /loop/below/\n");
}
