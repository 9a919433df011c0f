//! The driver on real sockets and disks. Races belong to the tests of `pactfs-commit` and to the simulator.

mod harness;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use harness::{ARBITERS, Cluster, NAMENODES, batch, commit};
use pactfs_host::{Frame, Network};
use pactfs_net::TlsNetwork;
use pactfs_replica::{Config, Deposed};
use pactfs_types::batch::{Batch, Mutation};
use pactfs_types::{Identity, Position, Role};

/// A cluster, and the keys whose commits it has acknowledged.
struct Trial {
    cluster: Cluster,
    acknowledged: usize,
}

/// With no log kept for a namenode that is away, so that it must come back by a checkpoint.
fn run(scenario: impl AsyncFnOnce(&mut Trial)) {
    run_with(Config { absence_bytes_max: 0, ..Config::default() }, scenario);
}

fn run_with(config: Config, scenario: impl AsyncFnOnce(&mut Trial)) {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let trial = async {
        // So small that a few dozen batches trim the log and need a checkpoint of several pages.
        let mut config = Config { segment_bytes: 4096, reserve_bytes: 512, retained_bytes: 0, ..config };
        (config.flush_bytes, config.fetch_bytes, config.settings.recent_bytes) = (4096, 2048, 8192);
        let mut trial = Trial { cluster: Cluster::start(config), acknowledged: 0 };
        trial.write(40).await;
        trial.cluster.whole().await;
        scenario(&mut trial).await;
        trial.write(5).await;
        trial.check().await;
    };
    runtime.block_on(async { tokio::time::timeout(Duration::from_secs(300), trial).await }).expect("no progress");
}

impl Trial {
    async fn write(&mut self, count: usize) {
        for _ in 0..count {
            commit(&self.cluster.leaderships, batch(&self.acknowledged.to_string(), 500)).await;
            self.acknowledged += 1;
        }
    }

    async fn stores_agree(&self) -> bool {
        loop {
            self.cluster.whole().await;
            if let Ok(found) = self.cluster.leader().await.1.compare_replicas().await {
                return found == Default::default();
            }
        }
    }

    async fn check(&self) {
        assert!(self.stores_agree().await);
        for (_, store) in self.cluster.nodes.values().filter_map(|node| node.namenode.as_ref()) {
            let has = |key: usize| store.get(key.to_string().as_bytes(), Position::NEWEST).is_some();
            assert!((0..self.acknowledged).all(has), "an acknowledged commit is missing");
        }
    }

    async fn wait_for_advice(&self, name: &str, words: &str) {
        let replica = &self.cluster.nodes[name].namenode.as_ref().unwrap().0;
        while !replica.status().advice.iter().any(|sentence| sentence.contains(words)) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

async fn until(holds: impl Fn() -> bool) {
    let polling = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(300), polling).await.expect("no progress");
}

fn copy_folder(from: &Path, to: &Path) {
    // Not by `cp`, since a forked child holds the locks and ports of other tests' nodes for a moment.
    fs::create_dir(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if from.is_dir() { copy_folder(&from, &to) } else { _ = fs::copy(from, to).unwrap() }
    }
}

#[test]
fn commits_go_on_while_each_role_is_killed_or_paused() {
    run(async |trial| {
        for role in 0..3 {
            let victim = trial.cluster.whole().await[role].clone();
            trial.cluster.kill(&victim);
            trial.write(5).await;
            trial.cluster.start_node(&victim);

            let victim = trial.cluster.whole().await[role].clone();
            let _paused = trial.cluster.pause(&victim);
            trial.write(5).await;
        }
    });
}

#[test]
fn a_coordinator_that_wakes_can_neither_commit_nor_confirm_a_read() {
    run(async |trial| {
        let (name, old) = trial.cluster.leader().await;
        let paused = trial.cluster.pause(&name);
        trial.write(3).await;
        assert!(trial.cluster.leader().await.1.reign() > old.reign());
        let late = old.append(batch("late", 1));
        drop(paused);
        assert_eq!(tokio::join!(old.confirm(), old.decided(late)), (Err(Deposed), Err(Deposed)));
    });
}

#[test]
fn stores_are_packed_only_once_they_may_be_and_then_a_checkpoint_comes_in_packs() {
    static MAY_PACK: AtomicBool = AtomicBool::new(false);
    let config =
        Config { absence_bytes_max: 0, may_pack: Some(|| MAY_PACK.load(Ordering::Relaxed)), ..Config::default() };
    run_with(config, async |trial| {
        let is_packed = |trial: &Trial, name: &str| trial.cluster.nodes[name].namenode.as_ref().unwrap().1.is_packed();
        assert!(!NAMENODES.iter().any(|name| is_packed(trial, name)));
        MAY_PACK.store(true, Ordering::Relaxed);
        let is_trimmed =
            |trial: &Trial, name| !trial.cluster.folder_of(name).join("disk/log/000000000001.segment").exists();
        while !NAMENODES.iter().all(|name| is_packed(trial, name) && is_trimmed(trial, name)) {
            trial.write(5).await;
        }
        // So any packs that it has can only have been sent to it.
        MAY_PACK.store(false, Ordering::Relaxed);
        trial.cluster.whole().await;
        trial.cluster.kill("nn1");
        fs::remove_dir_all(trial.cluster.folder_of("nn1")).unwrap();
        trial.write(40).await;
        trial.cluster.start_node("nn1");
        until(|| is_packed(trial, "nn1")).await;
    });
}

#[test]
fn a_namenode_catches_up_from_an_empty_old_or_rotten_disk() {
    run(async |trial| {
        let folder = trial.cluster.folder_of("nn1");
        let backup = trial.cluster.folder_of("backup");
        let empty = || fs::remove_dir_all(&folder).unwrap();
        let rot = || {
            for file in fs::read_dir(folder.join("disk/log")).unwrap().map(|entry| entry.unwrap().path()) {
                fs::write(&file, fs::read(&file).unwrap().iter().map(|byte| byte ^ 0x10).collect::<Vec<_>>()).unwrap();
            }
        };
        let mishaps: [&dyn Fn(); 5] = [
            &|| copy_folder(&folder, &backup),
            &empty,
            &rot,
            &|| fs::remove_dir_all(folder.join("store")).unwrap(),
            &|| {
                empty();
                copy_folder(&backup, &folder);
            },
        ];
        for mishap in mishaps {
            trial.cluster.kill("nn1");
            mishap();
            trial.write(30).await;
            trial.cluster.start_node("nn1");
            trial.write(30).await;
            trial.check().await;
        }
    });
}

#[test]
fn a_namenode_that_was_away_needs_no_checkpoint() {
    run_with(Config::default(), async |trial| {
        let [_, away, _] = trial.cluster.whole().await;
        trial.check().await;
        let import_note = trial.cluster.folder_of(&away).join("disk/log/import");
        _ = fs::remove_file(&import_note);
        trial.cluster.kill(&away);
        trial.write(100).await;
        trial.cluster.start_node(&away);
        trial.check().await;
        assert!(!import_note.exists());
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_namenode_that_takes_over_is_not_braked_by_its_store() {
    const STEP_BYTES: usize = 256 << 10;
    // The brake acts from the twelfth step on, and fourteen stay short of the limit.
    let (flush_bytes, unflushed_bytes_max, never) =
        (12 * STEP_BYTES as u64, 16 * STEP_BYTES as u64, Duration::from_secs(600));
    let mut config = Config { flush_bytes, unflushed_bytes_max, flush_interval: never, ..Config::default() };
    (config.settings.silence, config.settings.lag_limit, config.settings.vote_timeout) = (never, never, never);
    config.settings.calm_silence = None;
    config.settings.stall = never;
    let mut cluster = Cluster::start(config);
    let [leader, member, _] = cluster.whole().await;
    let third = NAMENODES.into_iter().find(|name| *name != leader && *name != member).unwrap();
    let survivors = [&*member, third].map(|name| cluster.nodes[name].namenode.clone().unwrap().0);

    // The brake takes its measure from a flush.
    commit(&cluster.leaderships, batch("first", flush_bytes as usize)).await;
    until(|| survivors.iter().all(|replica| replica.figures().flushing_us > 0)).await;

    let (paused, (_, reign)) = (cluster.pause_now(third).await, cluster.leader().await);
    (0..14).for_each(|key| _ = reign.append(batch(&key.to_string(), STEP_BYTES)));
    until(|| survivors[0].status().in_doubt_batches == 14).await;
    cluster.kill(&leader);
    drop(paused);

    let elected = usize::from(cluster.leader().await.0 == third);
    assert_eq!(survivors[elected].figures().braked_us, 0);
    // The same batches do brake the member that nobody waits for.
    until(|| survivors[1 - elected].figures().braked_us > 0).await;
}

#[test]
fn a_namenode_is_not_admitted_while_its_store_is_far_behind() {
    run_with(Config { unflushed_bytes_max: 16 << 10, ..Config::default() }, async |trial| {
        let [_, away, _] = trial.cluster.whole().await;
        let _stalled = trial.cluster.nodes[&away].flush_turn.clone().lock_owned().await;
        let paused = trial.cluster.pause(&away);
        trial.write(100).await;
        drop(paused);
        assert!(tokio::time::timeout(Duration::from_secs(2), trial.cluster.whole()).await.is_err());
    });
}

/// No vote is late, since it sends no more batches.
#[test]
fn a_coordinator_whose_flush_hangs_stands_down() {
    let mut config = Config { unflushed_bytes_max: 16 << 10, ..Config::default() };
    config.settings.vote_timeout = Duration::from_secs(3);
    run_with(config, async |trial| {
        let [leader, ..] = trial.cluster.whole().await;
        let _stalled = trial.cluster.nodes[&leader].flush_turn.clone().lock_owned().await;
        trial.write(100).await;
        assert_ne!(trial.cluster.leader().await.0, leader);
    });
}

/// It must not wait for `vote_timeout`, whether the brake is slowing commits or the limit has stopped them.
#[test]
fn a_coordinator_whose_store_cannot_sync_stands_down_once_that_holds_commits_back() {
    for (unflushed_bytes_max, batch_bytes) in [(16 << 10, 32 << 10), (4 << 20, 2 << 20)] {
        let mut config = Config { unflushed_bytes_max, ..Config::default() };
        config.settings.vote_timeout = Duration::from_secs(3600);
        run_with(config, async |trial| {
            let [leader, ..] = trial.cluster.whole().await;
            let (hangs, (_, reign)) = (trial.cluster.nodes[&leader].hangs.clone(), trial.cluster.leader().await);
            hangs.syncs.store(true, Ordering::Relaxed);
            commit(&trial.cluster.leaderships, batch("large", batch_bytes)).await;
            trial.write(3).await;
            reign.deposed().await;
            hangs.syncs.store(false, Ordering::Relaxed);
        });
    }
}

#[test]
fn a_batch_that_outlasts_the_timeout_on_a_slow_link_is_fetched_and_sent_once() {
    const BATCH_BYTES: usize = 3 << 20;
    run_with(Config { fetch_timeout: Duration::from_secs(2), ..Config::default() }, async |trial| {
        trial.cluster.kill("nn3");
        commit(&trial.cluster.leaderships, batch("after the failover", 1)).await;
        commit(&trial.cluster.leaderships, batch("large", BATCH_BYTES)).await;
        // These would queue behind a second copy.
        trial.write(40).await;
        let bytes = Arc::<AtomicUsize>::default();
        for source in &mut trial.cluster.config.roster.namenodes[..2] {
            source.peer_addr =
                harness::slow_link::relay(source.peer_addr.clone(), BATCH_BYTES / 6, bytes.clone()).await;
        }
        trial.cluster.start_node("nn3");
        trial.cluster.whole().await;
        assert!(bytes.load(Ordering::Relaxed) < 2 * BATCH_BYTES, "{bytes:?} bytes were sent");
    });
}

#[test]
fn a_cold_start_keeps_every_commit_although_the_first_in_line_is_empty() {
    run(async |trial| {
        NAMENODES.iter().chain(&ARBITERS).for_each(|name| trial.cluster.kill(name));
        fs::remove_dir_all(trial.cluster.folder_of("nn1")).unwrap();
        NAMENODES.iter().chain(&ARBITERS).for_each(|name| trial.cluster.start_node(name));
    });
}

#[test]
fn a_cold_start_waits_for_a_missing_namenode_until_it_is_declared_lost() {
    run(async |trial| {
        NAMENODES.iter().for_each(|name| trial.cluster.kill(name));
        ["nn1", "nn2"].iter().for_each(|name| trial.cluster.start_node(name));
        trial.wait_for_advice("nn2", "declare-lost nn3").await;
        let nn2 = trial.cluster.nodes["nn2"].namenode.clone().unwrap().0;
        assert!(!nn2.status().writable);
        assert!(nn2.declare_lost(Some("nn2".parse().unwrap())).unwrap_err().message.contains("nn2 is running"));
        nn2.declare_lost(Some("nn3".parse().unwrap())).unwrap();
        trial.write(5).await;
        trial.cluster.start_node("nn3");
    });
}

#[test]
fn a_namenode_with_a_full_disk_leaves_and_rejoins_when_there_is_room() {
    run(async |trial| {
        for role in 0..2 {
            let victim = trial.cluster.whole().await[role].clone();
            let is_full = trial.cluster.nodes[&victim].is_full.clone();
            is_full.store(true, Ordering::Relaxed);
            trial.write(20).await;
            trial.wait_for_advice(&victim, "has a full disk").await;
            is_full.store(false, Ordering::Relaxed);
            trial.check().await;
        }
    });
}

#[test]
fn strangers_and_nonsense_are_hung_up_on() {
    run(async |trial| {
        // The first two send a well-formed request, which only a namenode of the roster may.
        let callers = [(Role::Datanode, "nn2", 1), (Role::Namenode, "nn9", 1), (Role::Namenode, "nn2", 0)];
        for (role, name, call) in callers {
            let credentials = trial.cluster.authority.issue(&Identity::new(role, name)).unwrap();
            let addr = &trial.cluster.config.roster.namenodes[0].peer_addr;
            let Ok(mut connection) = TlsNetwork::new(&credentials).unwrap().connect(addr).await else { continue };
            connection.sender.send(Frame { call, head: vec![1, 0].into(), ..Frame::default() });
            assert!(connection.receiver.receive().await.is_none());
        }
    });
}

#[test]
fn stores_that_differ_are_found_out() {
    run(async |trial| {
        trial.check().await;
        trial.cluster.kill("nn3");
        let store = pactfs_store::Store::open(trial.cluster.folder_of("nn3").join("store")).unwrap();
        let last = trial.cluster.nodes["nn1"].namenode.as_ref().unwrap().1.applied();
        // The log must still fit the store, so forge a position that it holds.
        store.wipe().unwrap();
        (1..=last.0).for_each(|position| store.apply(Position(position), &batch("forged", 1)));
        store.flush().unwrap();
        drop(store);
        trial.cluster.start_node("nn3");
        assert!(!trial.stores_agree().await);
        trial.cluster.kill("nn3");
        fs::remove_dir_all(trial.cluster.folder_of("nn3")).unwrap();
        trial.cluster.start_node("nn3");
    });
}

/// After a restart with nothing to replay, a store has only the root of each tree in memory.
async fn restart_uncached(trial: &mut Trial) {
    for row in 0..10 {
        commit(&trial.cluster.leaderships, batch(&format!("large {row}"), 3000)).await;
    }
    trial.check().await;
    for (_, store) in trial.cluster.nodes.values().filter_map(|node| node.namenode.as_ref()) {
        until(|| store.flushed() == store.applied()).await;
    }
    NAMENODES.iter().for_each(|name| trial.cluster.kill(name));
    NAMENODES.iter().for_each(|name| trial.cluster.start_node(name));
}

#[test]
fn a_comparison_ends_though_a_disk_hangs_while_its_digest_is_made() {
    run_with(Config { flush_interval: Duration::from_millis(20), ..Config::default() }, async |trial| {
        restart_uncached(trial).await;
        let [_, member, _] = trial.cluster.whole().await;
        let hangs = &trial.cluster.nodes[&member].hangs;
        hangs.reads_of_one_page.store(true, Ordering::Relaxed);
        assert!(trial.cluster.leader().await.1.compare_replicas().await.unwrap_err().message.contains("not every"));
        hangs.reads_of_one_page.store(false, Ordering::Relaxed);
    });
}

#[test]
fn a_coordinator_whose_read_hangs_hands_over() {
    run_with(Config { flush_interval: Duration::from_millis(20), ..Config::default() }, async |trial| {
        restart_uncached(trial).await;
        trial.cluster.whole().await;
        let (name, reign) = trial.cluster.leader().await;
        let node = &trial.cluster.nodes[&name];
        node.hangs.reads.store(true, Ordering::Relaxed);
        let store = node.namenode.clone().unwrap().1;
        let reading = std::thread::spawn(move || store.checkpoint().digest());
        reign.deposed().await;
        node.hangs.reads.store(false, Ordering::Relaxed);
        reading.join().unwrap();
    });
}

#[test]
fn a_checkpoint_is_not_held_for_a_receiver_that_has_fallen_silent() {
    run_with(Config { idle_timeout: Duration::from_secs(3600), ..Config::default() }, async |trial| {
        trial.cluster.kill("nn3");
        let credentials = trial.cluster.authority.issue(&Identity::new(Role::Namenode, "nn3")).unwrap();
        let (network, addr) =
            (TlsNetwork::new(&credentials).unwrap(), &trial.cluster.config.roster.namenodes[0].peer_addr);
        let mut connection = network.connect(addr).await.unwrap();
        let freeze = vec![1, 0].into();
        connection.sender.send(Frame { call: 1, head: freeze, ..Frame::default() });
        assert!(connection.receiver.receive().await.is_some());
        assert!(connection.receiver.receive().await.is_none());
        trial.cluster.start_node("nn3");
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_namenode_with_little_room_flushes_as_often_as_catching_up_needs() {
    // No flush ever falls due, by time or by size.
    let mut config = Config { flush_interval: Duration::from_secs(86_400), fetch_bytes: 2048, ..Config::default() };
    config.settings.recent_bytes = 8192;
    let catching_up = async {
        let mut trial = Trial { cluster: Cluster::start(config), acknowledged: 0 };
        let [_, away, _] = trial.cluster.whole().await;
        trial.write(10).await;
        trial.check().await;
        trial.cluster.kill(&away);
        trial.write(200).await;
        trial.cluster.start_node_with_room(&away, Some(128 << 10));
        trial.check().await;
    };
    tokio::time::timeout(Duration::from_secs(300), catching_up).await.expect("no progress");
}

/// No flush ever falls due, by time or by size. One namenode has just come back, far behind, on a disk with little room.
async fn with_a_tight_namenode(free_bytes: u64, scenario: impl AsyncFnOnce(&mut Trial, &str)) {
    let mut config = Config { flush_interval: Duration::from_secs(86_400), fetch_bytes: 2048, ..Config::default() };
    (config.reserve_bytes, config.settings.recent_bytes) = (512, 8192);
    config.full_retry = Duration::from_millis(50);
    let trial = async {
        let mut trial = Trial { cluster: Cluster::start(config), acknowledged: 0 };
        let [_, away, _] = trial.cluster.whole().await;
        trial.write(10).await;
        trial.check().await;
        trial.cluster.kill(&away);
        trial.write(200).await;
        trial.cluster.start_node_with_room(&away, Some(free_bytes));
        scenario(&mut trial, &away).await;
        trial.check().await;
    };
    tokio::time::timeout(Duration::from_secs(300), trial).await.expect("no progress");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_member_with_little_room_flushes_before_its_log_has_taken_it() {
    with_a_tight_namenode(128 << 10, async |trial, tight| {
        trial.check().await;
        let store = trial.cluster.nodes[tight].namenode.clone().unwrap().1;
        let joined_at = store.applied();
        while store.flushed() <= joined_at {
            trial.write(1).await;
            // A writer that went on would reach the size at which any store is flushed.
            until(|| store.unflushed_bytes() < 32 << 10).await;
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_namenode_with_little_room_rejoins_though_each_checkpoint_leaves_more_than_fits_at_once() {
    with_a_tight_namenode(32 << 10, async |trial, tight| {
        let (node, folder) = (&trial.cluster.nodes[tight], trial.cluster.folder_of(tight).join("store"));
        let (replica, flush_turn) = (node.namenode.clone().unwrap().0, node.flush_turn.clone());
        let is_import = |file: fs::DirEntry| file.file_name().to_str().unwrap().starts_with("rows.next-");
        while !replica.is_member() {
            let _stalled = flush_turn.lock().await;
            tokio::time::sleep(Duration::from_millis(2)).await;
            if fs::read_dir(&folder).unwrap().map(Result::unwrap).any(is_import) {
                trial.write(40).await;
            }
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_namenode_with_no_room_for_what_a_checkpoint_leaves_says_so_and_takes_no_other_meanwhile() {
    with_a_tight_namenode(8 << 10, async |trial, tight| {
        let node = &trial.cluster.nodes[tight];
        let (replica, flush_turn) = (node.namenode.clone().unwrap().0, node.flush_turn.clone());
        // Its disk never fills, so it says this only while it waits.
        while !replica.status().advice.iter().any(|advice| advice.contains("has a full disk")) {
            let _stalled = flush_turn.lock().await;
            trial.write(40).await;
        }
    })
    .await;
}

const LAST_KEY: &str = "the last commit";

impl Trial {
    fn stop_all(&mut self) {
        NAMENODES.iter().chain(&ARBITERS).for_each(|name| self.cluster.kill(name));
    }

    fn start_all(&mut self) {
        NAMENODES.iter().chain(&ARBITERS).for_each(|name| self.cluster.start_node(name));
    }

    fn replace_folder(&self, name: &str, with: &str) {
        _ = fs::remove_dir_all(self.cluster.folder_of(name));
        copy_folder(&self.cluster.folder_of(with), &self.cluster.folder_of(name));
    }

    fn restore_all(&mut self) {
        self.stop_all();
        NAMENODES.iter().for_each(|name| self.replace_folder(name, &format!("{name}-backup")));
    }

    /// The files of a folder's log whose names end so.
    fn log_files(&self, name: &str, ending: &str) -> Vec<PathBuf> {
        let files = fs::read_dir(self.cluster.folder_of(name).join("disk/log")).unwrap().map(|it| it.unwrap().path());
        files.filter(|file| file.to_str().unwrap().ends_with(ending)).collect()
    }

    fn has_logged(&self, name: &str, key: &str) -> bool {
        let holds = |content: Vec<u8>| content.windows(key.len()).any(|window| window == key.as_bytes());
        self.log_files(name, ".segment").iter().any(|file| fs::read(file).is_ok_and(holds))
    }

    /// Backs every namenode up, and then makes `newer`: nn1's folder, with its vote for one more commit and no decision.
    async fn after_backups_and_one_commit() -> Self {
        let mut config = Config { segment_bytes: 4096, reserve_bytes: 512, retained_bytes: 0, ..Config::default() };
        (config.absence_bytes_max, config.flush_interval) = (0, Duration::from_secs(86_400));
        config.settings.recent_bytes = 8192;
        let mut trial = Trial { cluster: Cluster::start(config), acknowledged: 0 };
        trial.write(10).await;
        trial.check().await;
        trial.stop_all();
        NAMENODES.iter().for_each(|name| trial.replace_folder(&format!("{name}-backup"), name));
        loop {
            trial.restore_all();
            trial.start_all();
            trial.cluster.whole().await;
            let promise = || fs::read(trial.cluster.folder_of("nn1").join("disk/log/promise")).unwrap();
            let promised = promise();
            commit(&trial.cluster.leaderships, batch(LAST_KEY, 500)).await;
            trial.replace_folder("newer", "nn1");
            // A change of view would have written the decision down.
            if promise() == promised && trial.has_logged("newer", LAST_KEY) {
                return trial;
            }
        }
    }

    /// Gives nn1 its newer folder, after the restored cluster has trimmed its logs past that, or has not.
    async fn return_newer_folder(&mut self, is_trimmed: bool) {
        self.restore_all();
        if is_trimmed {
            self.cluster.config.flush_interval = Duration::from_millis(20);
        }
        self.start_all();
        self.cluster.whole().await;
        self.cluster.kill("nn1");
        commit(&self.cluster.leaderships, batch("in its place", 500)).await;
        while is_trimmed && ["nn2", "nn3"].iter().any(|name| self.has_logged(name, "in its place")) {
            commit(&self.cluster.leaderships, batch("too much to keep in memory", 8192)).await;
        }
        self.replace_folder("nn1", "newer");
        self.cluster.start_node("nn1");
        self.check().await;
        until(|| self.log_files("nn1", ".aside").is_empty()).await;
    }

    /// Follows the runbook.
    async fn recover_last_commit(&mut self) {
        let [cut] = &self.log_files("nn1", ".cut")[..] else { panic!("not one copy of the last commit") };
        let cut = fs::read(cut).unwrap();
        self.restore_all();
        self.cluster.recover_cut("nn1", &cut);
        self.start_all();
        self.check().await;
        for (_, store) in self.cluster.nodes.values().filter_map(|node| node.namenode.as_ref()) {
            assert!(store.get(LAST_KEY.as_bytes(), Position::NEWEST).is_some());
        }
    }
}

async fn a_commit_outlasts_restores(is_trimmed: bool, harm: impl FnOnce(&Path)) {
    let scenario = async {
        let mut trial = Trial::after_backups_and_one_commit().await;
        harm(&trial.cluster.folder_of("newer"));
        trial.return_newer_folder(is_trimmed).await;
        trial.recover_last_commit().await;
    };
    tokio::time::timeout(Duration::from_secs(300), scenario).await.expect("no progress");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_commit_that_looks_aborted_can_be_recovered_after_batches_have_replaced_it() {
    a_commit_outlasts_restores(false, |_| {}).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_commit_that_looks_aborted_can_be_recovered_after_a_checkpoint_has_replaced_it() {
    a_commit_outlasts_restores(true, |_| {}).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_commit_that_looks_aborted_can_be_recovered_after_its_log_was_set_aside() {
    a_commit_outlasts_restores(false, |folder| fs::remove_file(folder.join("disk/log/000000000001.segment")).unwrap())
        .await;
}

#[test]
fn a_member_forgets_no_version_while_a_read_is_using_it() {
    run(async |trial| {
        let cluster = &trial.cluster;
        let put = Mutation::Put { key: "row".into(), value: Some("value".into()) };
        commit(&cluster.leaderships, Batch { mutations: vec![put.clone()] }).await;
        let (store, point) = loop {
            let [_, member, _] = cluster.whole().await;
            let (replica, store) = cluster.nodes[&member].namenode.as_ref().unwrap();
            cluster.leader().await.1.let_members_read();
            if let Some(read) = replica.confirm_as_member().await
                && let Some(point) = read.point().await
            {
                break (store, point);
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        };
        let position = point.position;
        let from = store.get(b"row", position).expect("it was acknowledged").written;
        let forgetting = Batch { mutations: vec![put, Mutation::Forget { key: "row".into(), from }] };
        cluster.leader().await.1.append(forgetting.clone());
        tokio::time::sleep(Duration::from_millis(500)).await;
        assert!(store.get(b"row", position).is_some());

        drop(point);
        commit(&cluster.leaderships, forgetting).await;
        while store.get(b"row", position).is_some() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    });
}
