//! Namenodes on small filesystems of their own, which a user tries to fill.

use std::time::{Duration, Instant};

use pactfs_client::{Client, ClientConfig, Options};
use pactfs_cluster::ClusterShape;
use pactfs_types::op::{Op, USER_NOTE_BYTES_MAX};
use pactfs_types::{ErrorKind, FsPath, Result};

use crate::support::{Cluster, random_bytes, small};

/// Longer than a store waits between flushes.
const FLUSH_TIME: Duration = Duration::from_secs(6);
const PATIENCE: Duration = Duration::from_secs(120);

pub struct SmallDisks(pub Cluster);

impl SmallDisks {
    pub fn new(settings: ClusterShape) -> Option<Self> {
        let disks = Self::around(|| Cluster::stopped(settings))?;
        disks.0.sh(
            "for disk in cluster/nn{1,2,3}; do mkdir -p $disk; mount -t tmpfs -o size=128m,mode=700 small $disk; done",
        );
        disks.0.up().unwrap();
        Some(disks)
    }

    /// For a test that mounts its own. Only this thread, and what it starts, sees them.
    pub fn around(make: impl FnOnce() -> Cluster) -> Option<Self> {
        // SAFETY: it changes only which mounts this thread sees.
        if unsafe { libc::unshare(libc::CLONE_NEWNS) } != 0 {
            crate::support::skip("mounting small filesystems needs root");
            return None;
        }
        let disks = Self(make());
        disks.0.sh("mount --make-rprivate /");
        Some(disks)
    }
}

impl Drop for SmallDisks {
    fn drop(&mut self) {
        self.0.try_sh("pactfs cluster down --dir cluster; umount --lazy cluster/nn{1,2,3}");
    }
}

pub fn connect(cluster: &Cluster, user: &str) -> Client {
    Client::connect(&ClientConfig::load(cluster.add_user(user, "lab")).unwrap(), Options::default()).unwrap()
}

/// Makes a folder that holds a MiB of notes.
pub async fn add_notes(client: &Client, folder: &str, note_bytes: usize) -> Result<()> {
    let with_note = |nth| {
        let path: FsPath = format!("{folder}/{nth}").parse().unwrap();
        // Random, since the store compresses its rows.
        let note = random_bytes(note_bytes).into();
        [Op::Mkdir { path: path.clone(), parents: true, mode: None }, Op::WriteNote { path, note }]
    };
    client.run((0..(1 << 20) / note_bytes).flat_map(with_note).collect()).await.map(drop)
}

#[tokio::test]
async fn a_user_who_fills_the_disks_can_still_remove_what_he_made_and_the_space_is_used_again() {
    let Some(SmallDisks(cluster)) = &SmallDisks::new(small()) else { return };
    let eve = connect(cluster, "eve");
    let (mut added, mut refused_since) = (0, None::<Instant>);
    while refused_since.is_none_or(|since| since.elapsed() < FLUSH_TIME) {
        match add_notes(&eve, &format!("/junk/{added}"), USER_NOTE_BYTES_MAX).await {
            Ok(()) => (added, refused_since) = (added + 1, None),
            Err(error) => {
                assert_eq!(error.kind, ErrorKind::NoSpace, "after {added} MiB: {error}");
                refused_since.get_or_insert_with(Instant::now);
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
    assert!(added >= 10, "only {added} MiB were taken");

    cluster.sh("pactfs --cluster eve.toml rm -r /junk");
    let (removed_at, mut again) = (Instant::now(), 0);
    while again < added / 3 {
        match add_notes(&eve, &format!("/again/{again}"), USER_NOTE_BYTES_MAX).await {
            Ok(()) => again += 1,
            Err(error) => {
                assert!(
                    error.kind == ErrorKind::NoSpace && removed_at.elapsed() < PATIENCE,
                    "{again} of {added}: {error}"
                );
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// A scheduler keeps the end of each attempt's stderr in notes, and an attempt that fails needs no commit of its own.
#[tokio::test]
async fn what_a_users_tasks_print_cannot_use_up_the_reserve() {
    let settings = ClusterShape { schedulers: 1, workers: 1, slots: Some(8), ..small() };
    let Some(SmallDisks(cluster)) = &SmallDisks::new(settings) else { return };
    let eve = connect(cluster, "eve");
    // As a note, and compressed, each attempt's random bytes take 10 KiB. So this prints 70 MiB.
    let spec = "name = 'loud'\ninput = ['/list']\noutput = '/out'\nformat = 'each-line'\nkeep_going = true\n\
                max_attempts = 900\n\
                map.command = 'while [ ! -e $GO ]; do sleep 0.05; done; head -c 8K /dev/urandom >&2; false'\n";
    let go = cluster.scratch().join("go");
    std::fs::write(cluster.scratch().join("loud.toml"), format!("{spec}env.GO = {go:?}")).unwrap();
    cluster.sh("export PACTFS_CLUSTER=eve.toml; seq 8 | pactfs put - /list; pactfs job submit loud.toml");
    crate::support::eventually("it ran", || cluster.json("job status --user eve loud")["attempts"] != 0);
    let mut added = 0;
    while add_notes(&eve, &format!("/junk/{added}"), USER_NOTE_BYTES_MAX).await.is_ok() {
        added += 1;
    }

    std::fs::write(&go, "").unwrap();
    // How long 7,200 attempts take depends on the machine's load. But they must never stall or crawl.
    let status = || serde_json::from_slice(&cluster.try_sh("pactfs job status --json --user eve loud").stdout).unwrap();
    let (mut seen, mut moved_at): (serde_json::Value, _) = (status(), Instant::now());
    let mut attempts_then = 0;
    while seen["state"] == "running" {
        tokio::time::sleep(Duration::from_millis(200)).await;
        seen = status();
        let attempts = seen["attempts"].as_u64().unwrap();
        if attempts >= attempts_then + 500 {
            (attempts_then, moved_at) = (attempts, Instant::now());
        }
        assert!(moved_at.elapsed() < Duration::from_secs(60), "500 attempts have taken a minute: {seen}");
    }
    assert!(seen["state"] == "failed" && seen["attempts"].as_u64() >= Some(8 * 900), "{seen}");
    let waited = cluster.try_sh("timeout 60 pactfs --cluster eve.toml job wait loud");
    assert!(waited.stderr.contains("8 of 8 map tasks failed"), "{:?}: {:.300}", waited.code, waited.stderr);
    let free_mib = cluster.sh("df --output=avail -m cluster/nn{1,2,3} | tail -3 | sort -n | tail -2 | head -1");
    assert!(free_mib.trim().parse::<u32>().unwrap() >= 4, "{free_mib} MiB are left");
    cluster.sh("pactfs --cluster eve.toml rm -r /junk");
}

#[tokio::test]
async fn neither_a_user_nor_a_task_may_write_a_large_note() {
    let cluster = Cluster::new();
    let worker = Client::connect(&cluster.client_config().unwrap(), Options::default()).unwrap();
    let sharing = worker.begin().await.unwrap().share(cluster.scratch().join("txn")).unwrap();
    let (eve, task) = (connect(&cluster, "eve"), pactfs_client::Files::join(sharing.socket()));
    cluster.sh("pactfs --cluster eve.toml mkdir /n");
    for files in [&*eve, &task] {
        let written = files.write_note(&"/n".parse().unwrap(), vec![1; USER_NOTE_BYTES_MAX + 1].into()).await;
        assert_eq!(written.unwrap_err().kind, ErrorKind::Invalid);
    }
}
