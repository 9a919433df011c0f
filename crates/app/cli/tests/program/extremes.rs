//! Trees, files and crowds that are larger than any one path, commit or socket can take.

use pactfs_client::{Client, Files, Options};
use pactfs_types::FsPath;
use pactfs_types::op::WriteAt;

use crate::support::Cluster;

/// `/top` holds five trees, each at the bottom of the one before. Returns the path from there to the one file.
fn nest(cluster: &Cluster) -> String {
    let deep = format!("{:0250}/", 7).repeat(12);
    cluster.add_user("ada", "lab");
    cluster.sh(&format!(
        "export PACTFS_CLUSTER=ada.toml; echo precious | pactfs put - /top/{deep}f; pactfs ln -s f /top/{deep}link
        pactfs chmod 555 /top/{deep}
        for n in 1 2 3 4; do pactfs mkdir -p /new/{deep}; pactfs mv /top /new/{deep}t; pactfs mv /new /top; done"
    ));
    format!("{}{deep}f", format!("{deep}t/").repeat(4))
}

#[test]
fn a_tree_that_is_deeper_than_any_path_can_be_walked_fetched_and_removed() {
    let cluster = Cluster::new();
    let file = nest(&cluster);
    cluster.add_user("bob", "other");
    cluster.sh("pactfs snapshot create monday");
    for options in ["", "--at monday", "--cluster bob.toml", "--cluster bob.toml --at monday"] {
        let du = cluster.json(&format!("du {options} /top"));
        assert_eq!([&du["bytes"], &du["files"], &du["folders"]], [9, 1, 65], "{options}");
        assert!(cluster.sh(&format!("pactfs ls -R {options} /top")).lines().any(|line| line == file), "{options}");
        let found = cluster.sh(&format!(
            "pactfs get -r {options} / copy; find copy/top -type f -printf '%P\\n'; find copy -type d -perm 555 | wc -l
            find copy -type l -execdir cat {{}} ';'; chmod -R u+w copy; rm -r copy"
        ));
        assert_eq!(found, format!("{file}\n1\nprecious\n"), "{options}");
    }
    assert_eq!(cluster.sh("pactfs run -- pactfs du /top | cut -f1"), "9\n");
    assert_eq!(cluster.json("fsck")["healthy"], true);

    cluster.sh("pactfs cp -r /top /twin; pactfs rm -r /top /twin; pactfs snapshot delete monday");
    crate::support::eventually("the trees are taken apart", || cluster.json("df")["live_bytes"] == 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn participants_that_stay_do_not_keep_later_ones_out() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let cluster = Cluster::new();
    let client = Client::connect(&cluster.client_config().unwrap(), Options::default()).unwrap();
    let sharing = client.begin().await.unwrap().share(cluster.scratch().join("txn")).unwrap();
    let crowd = Vec::from_iter((0..1100).map(|_| Files::join(sharing.socket())));
    for (nth, files) in crowd.iter().chain(&crowd).enumerate() {
        let root = FsPath::root();
        let answer = tokio::time::timeout(std::time::Duration::from_secs(120), files.stat(&root)).await;
        answer.unwrap_or_else(|_| panic!("request {nth} was never served")).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_file_of_more_pieces_than_a_commit_holds_can_be_copied_cut_and_replaced() {
    const PIECES: u64 = 240_000;
    const GAP: u64 = 8 << 10;
    let cluster = Cluster::new();
    let options = Options { timeout: std::time::Duration::from_secs(600), ..Options::default() };
    let client = Client::connect(&cluster.client_config().unwrap(), options).unwrap();
    let path: FsPath = "/f".parse().unwrap();
    client.create(&path).await.unwrap();
    for part in Vec::from_iter(0..PIECES).chunks(20_000) {
        let mut change = client.change().await.unwrap();
        let staged = change.stager(None).finish_with("x".into()).await.unwrap();
        change.extend(part.iter().map(|nth| staged.clone().write_op(&path, WriteAt::Offset(nth * GAP))));
        change.commit().await.unwrap();
    }
    let sh = |script: &str| cluster.sh(&format!("pactfs() {{ command pactfs --timeout 10m \"$@\"; }}; {script}"));
    let ends = |file: &str| {
        let last = (PIECES - 1) * GAP;
        sh(&format!("for at in 0 {GAP} {last}; do pactfs cat --offset $at --length 2 {file}; done | tr '\\0' ."))
    };
    sh("pactfs snapshot create before; pactfs cp /f /g; printf y | pactfs write --append /g");
    // A transaction once held each piece of its copies, and so could copy only a million.
    cluster
        .try_sh("pactfs run --timeout 10m -- sh -c 'for it in 1 2 3 4 5; do pactfs cp /f /$it || exit 1; done; exit 7'")
        .failed(1, "exit status: 7");
    sh(&format!("pactfs truncate -s 1 /f; pactfs truncate -s {} /f", PIECES * GAP));
    assert_eq!([ends("/f"), ends("/g"), ends("--at before /f")], ["x.....", "x.x.xy", "x.x.x"]);
    assert_eq!(sh("echo whole | pactfs put - /g; pactfs cat /g"), "whole\n");
    sh("pactfs rm /f /g");
    assert_eq!(cluster.json("fsck")["healthy"], true);
}
