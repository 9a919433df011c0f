//! Randomized configuration: the shape and settings of one run's cluster. Most values are awkward ones, so that rare
//! paths are taken.

use std::time::Duration;

use pactfs_client::Options;
use pactfs_datanode::Tunables;
use pactfs_replica::Settings;
use pactfs_types::NodeName;
use pactfs_types::config::{Address, BLOCK_BYTES_MIN, Layout, NamenodeAddress, Roster};
use pactfs_types::ticket::Key;

use crate::dice::Dice;
use crate::jobs::JobPlan;
use crate::machine::Weather;

/// The part of an address that says what is served there.
pub const PEER_SERVICE: &str = "peer";
pub const COORDINATOR_SERVICE: &str = "coordinator";
pub const BLOCK_SERVICE: &str = "blocks";
pub const SCHEDULER_SERVICE: &str = "scheduler";
pub const SHUFFLE_SERVICE: &str = "shuffle";

#[derive(Debug)]
pub struct Knobs {
    pub roster: Roster,
    /// Those that are to be added while the cluster runs.
    pub spare_namenodes: Vec<NodeName>,
    pub namenode: pactfs_namenode::Config,
    pub datanodes: Vec<pactfs_datanode::Config>,
    pub clients: Vec<NodeName>,
    pub options: Options,
    /// The network when nothing is wrong with it.
    pub calm: Weather,
    pub disk_micros: u64,
    /// For how long there are faults.
    pub trouble: Duration,
    /// The most that each of a client's users rests between two transactions.
    pub rest_ms: u64,
    /// Each with its slots.
    pub workers: Vec<(NodeName, u32)>,
    /// If there are any, clients submit them and do nothing else.
    pub jobs: Vec<JobPlan>,
    /// With 0, even the smallest shuffles are pushed while their maps run.
    pub push_bytes_min: u64,
    /// On so many of the last workers, commands take four times as long.
    pub slow_workers: usize,
    pub has_batch_scripts: bool,
    /// Whether clients read from leased folders, and do nothing else.
    pub has_leases: bool,
    /// Each machine's clock runs at one of these, in thousandths of the true rate.
    pub clock_rates: [u32; 5],
    pub has_open_files: bool,
    pub has_tiny_clones: bool,
}

pub fn names(prefix: &str, count: usize) -> impl Iterator<Item = NodeName> {
    (0..count).map(move |number| format!("{prefix}{number}").parse().expect("it is a plain name"))
}

pub fn namenode_address(name: NodeName) -> NamenodeAddress {
    NamenodeAddress { name, addr: format!("{name}:{COORDINATOR_SERVICE}"), peer_addr: format!("{name}:{PEER_SERVICE}") }
}

impl Knobs {
    pub fn draw(dice: &Dice) -> Self {
        let arbiter = |name| Address { name, addr: format!("{name}:{PEER_SERVICE}") };
        let roster = Roster {
            namenodes: names("nn", dice.pick(&[3, 3, 3, 3, 4, 5])).map(namenode_address).collect(),
            arbiters: names("arb", dice.pick(&[1, 2, 2])).map(arbiter).collect(),
            schedulers: Vec::new(),
        };
        let namenode = namenode_config(&roster, dice);
        let trouble_ms = dice.within(4000..=16_000);
        let scattered_writes_max = [1, 3, namenode.scattered_writes_max][trouble_ms as usize % 3];
        let namenode = pactfs_namenode::Config { scattered_writes_max, ..namenode };
        Self {
            datanodes: datanode_configs(&roster, &namenode.key, dice),
            clients: names("client", dice.pick(&[1, 2, 3])).collect(),
            options: Options {
                timeout: dice.millis(1000..=16_000),
                renew_every: namenode.lease / 4,
                last_copies_grace: dice.pick(&[Duration::ZERO, Duration::from_millis(25)]),
                buffer_bytes_max: dice.pick(&[1 << 14, 1 << 20]),
                upload_bytes_max: dice.pick(&[1 << 16, 1 << 20]),
                cache_bytes_max: dice.pick(&[0, 1 << 21, 1 << 26]),
                map_extents: [1, 3, 32, 2048][trouble_ms as usize % 4],
                snapshots_in_transactions: true,
                ..Options::default()
            },
            calm: Weather { latency_micros: dice.spread(100..=4000), ..Weather::default() },
            disk_micros: dice.spread(100..=8000),
            trouble: Duration::from_millis(trouble_ms),
            rest_ms: trouble_ms / dice.pick(&[4, 8, 8, 16, 16, 64]),
            roster,
            spare_namenodes: Vec::new(),
            namenode,
            workers: Vec::new(),
            jobs: Vec::new(),
            push_bytes_min: pactfs_scheduler::PUSH_BYTES_MIN,
            slow_workers: 0,
            has_batch_scripts: false,
            has_leases: false,
            clock_rates: [1000, 1000, 1000, 800, 1250],
            has_open_files: false,
            has_tiny_clones: false,
        }
    }

    pub fn add_spare_namenodes(&mut self, dice: &Dice) {
        let first = self.roster.namenodes.len();
        self.spare_namenodes = names("nn", first + dice.pick(&[1, 3, 4])).skip(first).collect();
    }

    /// A few runs have enough workers for relays.
    pub fn add_jobs(&mut self, dice: &Dice) {
        let scheduler = |name| Address { name, addr: format!("{name}:{SCHEDULER_SERVICE}") };
        self.roster.schedulers = names("sched", dice.pick(&[1, 2, 2, 3])).map(scheduler).collect();
        let is_wide = dice.percent(4);
        let (workers, slots, jobs) = if is_wide { (40, 1, 1) } else { (dice.within(2..=6), 4, dice.within(2..=6)) };
        self.workers = names("worker", workers as usize).map(|name| (name, dice.within(1..=slots) as u32)).collect();
        self.jobs = (0..jobs as usize).map(|number| JobPlan::draw(dice, number, self.trouble, is_wide)).collect();
        self.slow_workers = if is_wide { 2 } else { 0 };
        self.push_bytes_min = dice.pick(&[0, 0, 0, self.push_bytes_min]);
    }
}

fn namenode_config(roster: &Roster, dice: &Dice) -> pactfs_namenode::Config {
    let layout = Layout { block_bytes: BLOCK_BYTES_MIN, copies: dice.pick(&[2, 3]) };
    pactfs_namenode::Config {
        replica: replica_config(roster, dice),
        block_manager: block_manager_config(dice),
        lease: dice.millis(2000..=6000),
        // No fault lasts long enough to end a real one.
        worker_lease_min: Duration::ZERO,
        // A short retention also brings a batch every few milliseconds, which is slow to simulate.
        outcome_retention: Duration::from_secs(if dice.percent(3) { 6 } else { 3600 }),
        turn_max: dice.millis(200..=2000),
        batch_bytes: dice.pick(&[1, 500, 1 << 20]),
        batches_in_flight_eager: dice.pick(&[1, 2, 8]),
        batch_changes: dice.pick(&[2, 64]),
        commit_permits_max: dice.pick(&[1, 2048]),
        read_permits_max: dice.pick(&[2, 8192]),
        upkeep_pause: dice.millis(50..=500),
        upkeep_rows: dice.pick(&[2, 7, 1024]),
        ..pactfs_namenode::Config::new(roster.clone(), Key([7; 32]), layout)
    }
}

fn replica_config(roster: &Roster, dice: &Dice) -> pactfs_replica::Config {
    let tick = Duration::from_millis(dice.within(30..=90));
    let heartbeat = tick * dice.pick(&[2, 3, 4]);
    let settings = Settings {
        tick,
        heartbeat,
        silence: heartbeat * dice.pick(&[3, 4, 6]),
        calm_silence: Some(heartbeat * 3),
        resend: tick * dice.pick(&[1, 2, 5]),
        stagger: tick * dice.pick(&[0, 1, 4]),
        round_timeout: dice.millis(500..=2000),
        vote_timeout: dice.millis(1000..=8000),
        stall: tick * dice.pick(&[3, 8, 30]),
        lag_limit: dice.millis(300..=3000),
        readmission_max: dice.millis(200..=2000),
        in_flight_bytes: dice.pick(&[1, 4 << 10, 1 << 20]),
        recent_bytes: dice.pick(&[32 << 10, 64 << 10, 1 << 20]),
        ..Settings::default()
    };
    pactfs_replica::Config {
        roster: roster.clone(),
        settings,
        segment_bytes: dice.pick(&[600, 5000, 1 << 20]),
        reserve_bytes: dice.pick(&[100, 8192]),
        retained_bytes: dice.pick(&[0, 10_000, 1 << 20]),
        absence_bytes_max: dice.pick(&[0, 0, 30_000, 1 << 30]),
        flush_interval: dice.millis(500..=8000),
        flush_bytes: dice.pick(&[20_000, 1 << 30]),
        unflushed_bytes_max: dice.pick(&[40_000, 1 << 30]),
        unapplied_bytes_max: dice.pick(&[0, 1 << 20]),
        fetch_bytes: dice.pick(&[1000, 1 << 20]),
        fetch_timeout: dice.millis(1000..=5000),
        ..pactfs_replica::Config::default()
    }
}

fn block_manager_config(dice: &Dice) -> pactfs_block_manager::Config {
    let heartbeat = dice.millis(300..=800);
    pactfs_block_manager::Config {
        tick: dice.millis(80..=250),
        heartbeat,
        silence_max: heartbeat * dice.pick(&[2, 4]),
        grace: dice.millis(200..=8000),
        spares: dice.below(3),
        page: dice.pick(&[4, 16, 1024]),
        inventory_gap: dice.millis(500..=8000),
        straggler_wait: dice.millis(1..=1000),
        fetches_max: dice.pick(&[2, 256]),
        fetch_timeout: dice.millis(500..=5000),
        fetch_retry: dice.millis(100..=1000),
        compaction_gap: dice.millis(100..=2000),
        ..pactfs_block_manager::Config::default()
    }
}

fn datanode_configs(roster: &Roster, key: &Key, dice: &Dice) -> Vec<pactfs_datanode::Config> {
    let (hosts, racks) = dice.pick(&[(1, 1), (9, 1), (9, 2), (9, 9)]);
    let tunables = Tunables {
        segment_copies_max: dice.pick(&[1, 5, 1024]),
        unsummarized_max: 1,
        summary_gap: Duration::from_secs(2),
        queue_bytes_max: dice.pick(&[1, 1 << 20, 1 << 20]),
        fetch_timeout: dice.millis(200..=3000),
        scrub_bytes_per_s: dice.pick(&[0, 1 << 20]),
        scrub_pause: dice.millis(1000..=8000),
        ..Tunables::default()
    };
    let config = |(number, name): (usize, NodeName)| pactfs_datanode::Config {
        name,
        addr: format!("{name}:{BLOCK_SERVICE}"),
        host: format!("host{}", number % hosts),
        rack: format!("rack{}", number % racks),
        roster: roster.clone(),
        ticket_key: key.for_tickets(),
        receipt_key: key.for_receipts_of(name),
        process: None,
        capacity_bytes: None,
        tunables: tunables.clone(),
    };
    names("dn", dice.pick(&[3, 4, 4, 5])).enumerate().map(config).collect()
}
