//! Fault injection, as swarm testing: each run has only some kinds of fault, aimed at some roles, so that no kind
//! drowns out the others.
//!
//! They combine freely, with one exception that the design makes: the storage of only one namenode and one datanode is
//! lost at a time, until the cluster has recovered from that.
//!
//! Some runs go on to a spell of maintenance, in which the cluster's own word decides when it has recovered: an operator
//! replaces a disk whenever the cluster says that it is safe, while the other faults go on and the load comes and goes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use pactfs_client::Client;
use pactfs_types::coordinator::Request;
use pactfs_types::{NodeName, Role, block_manager};
use parking_lot::Mutex;

use crate::machine::{Fate, Image, LinkCut, Weather};
use crate::operator::{fsck, is_clean, replace_disk, start_maintenance, wait_safe};
use crate::wiretap::{Censor, Moment};
use crate::world::{DATANODE_LOSSES, Machine, World};

const NAMENODE_LOSSES: &str = "losses of a namenode's storage";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    Kill,
    PowerLoss,
    /// A loss of power between two of the process's own writes.
    TornWork,
    Blackout,
    Pause,
    Isolation,
    LinkCut,
    Partition,
    Censorship,
    Reset,
    Storm,
    ClockJump,
    SlowDisk,
    FullDisk,
    Rot,
    DeclaredLost,
    Drain,
    Maintenance,
    Inspection,
}

/// Each as often as it is to be drawn.
const FAULTS: &[(Fault, usize)] = &[
    (Fault::Kill, 6),
    (Fault::PowerLoss, 4),
    (Fault::TornWork, 4),
    (Fault::Blackout, 1),
    (Fault::Pause, 6),
    (Fault::Isolation, 5),
    (Fault::LinkCut, 4),
    (Fault::Partition, 4),
    (Fault::Censorship, 10),
    (Fault::Reset, 1),
    (Fault::Storm, 2),
    (Fault::ClockJump, 1),
    (Fault::SlowDisk, 2),
    (Fault::FullDisk, 2),
    (Fault::Rot, 1),
    (Fault::DeclaredLost, 1),
    (Fault::Drain, 1),
    (Fault::Maintenance, 2),
    (Fault::Inspection, 1),
];

const VIEW_CHANGE: &[Moment] = &[Moment::Seal, Moment::Sealed, Moment::Install, Moment::Accepted, Moment::Active];
const COMMIT: &[Moment] =
    &[Moment::Prepare, Moment::Vote, Moment::Commit, Moment::Confirm, Moment::CatchUp, Moment::ClientCommit];
const BLOCKS: &[Moment] = &[Moment::BlockCall, Moment::News, Moment::ClientCommit, Moment::Answer];
const JOBS: &[Moment] =
    &[Moment::Report, Moment::Orders, Moment::Fetch, Moment::Fetch, Moment::Saving, Moment::ClientCommit];

/// Whose storage may not be lost just now.
#[derive(Default)]
struct LossGuard {
    /// No namenode's, until a view is active that came after so many proposals.
    namenode: Option<usize>,
    /// Nor until this one has learnt again the version of the list of namenodes that it had.
    forgetful: Option<(NodeName, u64)>,
    /// No datanode's, until fsck finds nothing amiss.
    datanode: bool,
}

pub struct Nemesis {
    world: Arc<World>,
    operator: Client,
    faults: Vec<Fault>,
    roles: &'static [Role],
    moments: Vec<Moment>,
    /// The chance that a crash also costs the machine its disk, where that is allowed.
    loss_percent: usize,
    lasts_ms_max: u64,
    /// The network between storms.
    weather: Weather,
    losses: Mutex<LossGuard>,
    backups: Mutex<BTreeMap<NodeName, Image>>,
}

impl Nemesis {
    pub fn new(world: Arc<World>, operator: Client) -> Self {
        use Role::{Arbiter, Datanode, Namenode, Scheduler, User, Worker};
        let (dice, has_jobs) = (&world.dice, !world.knobs.workers.is_empty());
        let kinds = FAULTS.iter().filter(|_| dice.percent(60)).chain([&(Fault::Kill, 1)]);
        let (roles, moments): (&[Role], &[&[Moment]]) = match dice.below(4) {
            0 | 1 if has_jobs => (&[Worker, Worker, Worker, Scheduler], &[JOBS]),
            2 if has_jobs => (&[Worker, Scheduler, Scheduler], &[JOBS]),
            _ if has_jobs => (&[Worker, Worker, Scheduler, Namenode, Datanode, User], &[JOBS, COMMIT, BLOCKS]),
            0 | 1 => (&[Namenode, Namenode, Namenode, Arbiter], &[VIEW_CHANGE, COMMIT]),
            2 => (&[Datanode, Datanode, Datanode, Namenode, User], &[BLOCKS]),
            _ => (&[Namenode, Namenode, Arbiter, Datanode, User], &[VIEW_CHANGE, COMMIT, BLOCKS]),
        };
        let weather = Weather {
            loss: dice.pick(&[0, 0, 0, 1]),
            repetition: dice.pick(&[0, 2, 10]),
            straggling: dice.pick(&[0, 0, 2]),
            ..world.knobs.calm
        };
        Self {
            faults: kinds.flat_map(|&(fault, weight)| std::iter::repeat_n(fault, weight)).collect(),
            roles,
            moments: moments.concat(),
            loss_percent: dice.pick(&[0, 30, 80]),
            lasts_ms_max: dice.pick(&[1500, 3000, 8000]),
            weather,
            losses: Mutex::default(),
            backups: Mutex::default(),
            operator,
            world,
        }
    }

    /// Makes trouble for as long as the run is to have it, and then mends everything.
    pub async fn run(mut self) {
        let World { dice, host, knobs, fabric, wiretap, .. } = &*self.world;
        fabric.set_weather(self.weather);
        wiretap.lock().sabotage_percent = dice.pick(&[0, 0, 5, 15]);
        if dice.percent(if knobs.jobs.is_empty() { 30 } else { 5 }) {
            self.loss_percent = 80;
            _ = host.timeout(knobs.trouble, self.reshuffle_forever()).await;
        } else {
            _ = host.timeout(knobs.trouble, futures::future::join(self.strike_forever(), self.watch_recovery())).await;
        }
        self.heal();
        let has_hidden_losses = wiretap.lock().has_a_datanode_rotted || self.losses.lock().namenode == Some(usize::MAX);
        if dice.percent(40) && !has_hidden_losses {
            *self.losses.lock() = LossGuard { namenode: Some(usize::MAX), forgetful: None, datanode: true };
            fabric.set_weather(self.weather);
            let maintenance =
                futures::future::join3(self.strike_now_and_then(), self.maintain(), self.idle_now_and_then());
            _ = host.timeout(knobs.trouble * 2, maintenance).await;
            self.world.is_idle.store(false, Relaxed);
            self.heal();
        }
    }

    fn heal(&self) {
        let World { knobs, fabric, machines, wiretap, .. } = &*self.world;
        tracing::info!("healing");
        fabric.set_weather(knobs.calm);
        wiretap.lock().sabotage_percent = 0;
        for machine in machines {
            machine.environment.disk_micros.store(knobs.disk_micros, Relaxed);
            machine.disk().set_full(false);
            machine.disk().put_out_fuse();
            machine.process().inspect(|process| process.resume());
            self.world.start(machine.name);
        }
    }

    async fn maintain(&self) {
        let World { dice, .. } = &*self.world;
        loop {
            wait_safe(&self.world, &self.operator, &Mutex::default()).await;
            let role = dice.pick(&[Role::Datanode, Role::Datanode, Role::Datanode, Role::Namenode, Role::Arbiter]);
            replace_disk(&self.world, dice.pick(&Vec::from_iter(self.world.all(role)))).await;
        }
    }

    async fn idle_now_and_then(&self) {
        loop {
            self.world.is_idle.store(self.world.dice.percent(40), Relaxed);
            self.world.host.sleep(self.world.dice.millis(1000..=8000)).await;
        }
    }

    /// With calms between the faults, or it would never be safe to take a disk.
    async fn strike_now_and_then(&self) {
        loop {
            let parties = self.aim(4000).await;
            self.strike(self.world.dice.pick(&self.faults), parties).await;
            self.world.host.sleep(self.world.dice.millis(1..=5000)).await;
        }
    }

    async fn strike_forever(&self) {
        let dice = &self.world.dice;
        let (at_once, gap_ms) = (dice.pick(&[1, 2, 3, 4, 6]), dice.pick(&[100, 300, 1000, 2000]));
        let mut running = FuturesUnordered::new();
        loop {
            let mut aiming = std::pin::pin!(self.aim(gap_ms));
            let parties = loop {
                tokio::select! {
                    biased;
                    Some(()) = running.next() => {}
                    parties = &mut aiming, if running.len() < at_once => break parties,
                }
            };
            running.push(self.strike(dice.pick(&self.faults), parties));
        }
    }

    /// Lets one group after another form a view, or half of one, with no healing in between. Most of the protocol's
    /// rules matter only when a group meets the last one in nothing but an arbiter, or a namenode that has restarted.
    async fn reshuffle_forever(&self) {
        let World { dice, fabric, host, knobs, wiretap, .. } = &*self.world;
        let names = |role| self.world.all(role).map(|machine| machine.name);
        let silence = knobs.namenode.replica.settings.silence;
        let mut _severed = Vec::new();
        loop {
            let moment = dice.pick(&[Moment::Install, Moment::Accepted, Moment::Active, Moment::Vote, Moment::Vote]);
            let awaited = wiretap.lock().await_moment(moment, dice.below(3));
            _ = host.timeout(silence * 2, awaited).await;
            if dice.percent(50) {
                host.sleep(dice.millis(1..=500)).await;
            }
            self.take_backups();
            self.world.count("faults: Reshuffle");

            let mut outside: Vec<_> = names(Role::Namenode).collect();
            let size = dice.pick(&[2, 2, outside.len() - 1, outside.len()]);
            let mut group: Vec<_> = (0..size).map(|_| outside.swap_remove(dice.below(outside.len()))).collect();
            names(Role::Arbiter).for_each(|name| if dice.percent(80) { &mut group } else { &mut outside }.push(name));
            tracing::info!(?group, "FAULT: reshuffle");
            let loses_frames = dice.percent(70);
            let ways = [(&group, &outside), (&outside, &group)].map(|(from, to)| (from.clone(), to.clone()));
            _severed = ways.map(|(from, to)| fabric.sever(LinkCut { from, to, loses_frames })).into();
            // A connection that closes is noticed at once, which leaves time for more view changes.
            group.iter().filter(|_| dice.percent(50)).for_each(|name| fabric.reset_connections(*name));
            if dice.percent(40) {
                self.crash(self.world.machine(dice.pick(&group)), false, Duration::ZERO).await;
            }
        }
    }

    /// Waits for a time, or for a step of some protocol. Returns the victim, and another machine.
    async fn aim(&self, gap_ms: u64) -> [NodeName; 2] {
        let World { dice, host, wiretap, .. } = &*self.world;
        let anyone = || dice.pick(&Vec::from_iter(self.world.all(dice.pick(self.roles)).map(|machine| machine.name)));
        let gap = Duration::from_millis(dice.within(1..=gap_ms));
        if dice.percent(40) {
            host.sleep(gap).await;
        } else {
            let moment = dice.pick(&self.moments);
            let awaited = wiretap.lock().await_moment(moment, dice.below(4));
            if let Ok(Ok([from, to])) = host.timeout(gap.max(Duration::from_secs(1)), awaited).await
                && ![from, to].contains(&self.world.director.name)
            {
                self.world.count(format!("faults aimed at {moment:?}"));
                return dice.pick(&[[from, to], [to, from], [anyone(), from]]);
            }
        }
        let coordinator = wiretap.lock().view.as_ref().map(|view| view.coordinator);
        [coordinator.filter(|_| dice.percent(25)).unwrap_or_else(anyone), anyone()]
    }

    async fn strike(&self, fault: Fault, [name, other]: [NodeName; 2]) {
        let World { dice, host, fabric, knobs, machines, .. } = &*self.world;
        let (machine, lasts) = (self.world.machine(name), dice.millis(dice.pick(&[1, 200, 1000])..=self.lasts_ms_max));
        tracing::info!(?fault, victim = %name, %other, ?lasts, "FAULT");
        self.world.count(format!("faults: {fault:?}"));
        self.take_backups();
        match fault {
            Fault::Kill => self.crash(machine, false, lasts).await,
            Fault::PowerLoss => self.crash(machine, true, lasts).await,
            Fault::TornWork => {
                // Sometimes the work is that of starting up.
                if dice.percent(20) {
                    self.crash(machine, true, Duration::ZERO).await;
                }
                let Some(process) = machine.process() else { return };
                machine.disk().kill_after(dice.spread(1..=16) as usize - 1, process.clone());
                _ = host.timeout(Duration::from_secs(1), process.ended()).await;
                self.crash(machine, dice.percent(80), lasts).await;
            }
            Fault::Blackout => {
                let roles = dice.pick(&[&[Role::Namenode][..], &[Role::Namenode, Role::Arbiter, Role::Datanode]]);
                let struck = machines.iter().filter(|machine| roles.contains(&machine.role));
                join_all(struck.map(|machine| self.crash(machine, true, dice.millis(1..=2000)))).await;
            }
            Fault::Pause => {
                let Some(process) = machine.process() else { return };
                process.pause();
                host.sleep(lasts).await;
                process.resume();
            }
            Fault::Isolation => {
                // A coordinator that clients can still reach is the more dangerous.
                let spared = dice.pick(&[None, Some(Role::User)]);
                let rest = machines.iter().filter(|it| it.name != name && Some(it.role) != spared);
                self.cut(vec![name], rest.map(|it| it.name).collect(), lasts).await;
            }
            Fault::LinkCut => self.cut(vec![name], vec![other], lasts).await,
            Fault::Partition => {
                let (mut near, mut far) = (vec![name], Vec::new());
                for machine in
                    machines.iter().filter(|it| it.name != name && (it.role != Role::User || dice.percent(40)))
                {
                    if machine.name != other && dice.percent(40) { &mut near } else { &mut far }.push(machine.name);
                }
                self.cut(near, far, lasts).await;
            }
            Fault::Censorship => {
                let moment = dice.pick(&[dice.pick(&self.moments), dice.pick(&self.moments), Moment::Heartbeat]);
                let (from, to) = dice.pick(&[(Some(name), None), (None, Some(name)), (Some(name), Some(other))]);
                let fate = dice.pick(&[Fate::Lost, Fate::HeldFor(lasts)]);
                let censor = self.world.wiretap.lock().appoint(Censor { moment, from, to, fate });
                tracing::info!("{censor:?}");
                host.sleep(lasts).await;
            }
            Fault::Reset => fabric.reset_connections(name),
            Fault::Storm => {
                let chance = || dice.pick(&[0, 5, 30]);
                fabric.set_weather(Weather {
                    loss: chance(),
                    repetition: chance(),
                    straggling: chance(),
                    ..knobs.calm
                });
                host.sleep(lasts).await;
                fabric.set_weather(self.weather);
            }
            Fault::ClockJump => {
                let error_ms = dice.spread(1..=1 << 41) as i64 * dice.pick(&[-1, 1]);
                machine.environment.wall_clock_error_ms.store(error_ms, Relaxed);
            }
            Fault::SlowDisk => {
                machine.environment.disk_micros.store(dice.spread(50_000..=3_000_000), Relaxed);
                host.sleep(lasts).await;
                machine.environment.disk_micros.store(knobs.disk_micros, Relaxed);
            }
            Fault::FullDisk => {
                machine.disk().set_full(true);
                host.sleep(lasts).await;
                machine.disk().set_full(false);
                self.world.start(name);
            }
            Fault::Rot if machine.role == Role::Datanode && self.claim_loss(machine) => {
                self.rot(machine, dice.spread(1..=8));
            }
            Fault::DeclaredLost if machine.role == Role::Namenode && self.claim_loss(machine) => {
                // Nothing tells us when the last namenode has forgotten the declaration.
                self.losses.lock().namenode = Some(usize::MAX);
                let rest = self.world.machines.iter().filter(|it| it.role != Role::User && dice.percent(80));
                let cutting = self.cut(vec![name], rest.map(|it| it.name).collect(), lasts * 2);
                futures::future::join(cutting, self.declare_lost(name, lasts)).await;
            }
            Fault::Drain if machine.role == Role::Datanode => {
                for request in [block_manager::Request::Drain(name), block_manager::Request::Undrain(name)] {
                    _ = host.timeout(lasts, self.operator.request(&Request::BlockManager(request))).await;
                    host.sleep(lasts / 2).await;
                }
            }
            Fault::Maintenance => {
                let config = dice.pick(&Vec::from_iter(&knobs.datanodes));
                let of = match dice.percent(50) {
                    true => block_manager::HostOrRack::Host(config.host.clone()),
                    false => block_manager::HostOrRack::Rack(config.rack.clone()),
                };
                // Half of them run out before the machines are back.
                let wish = block_manager::Maintenance { of, lasts: dice.pick(&[lasts / 2, lasts * 2]) };
                let away = host.timeout(lasts * 2, start_maintenance(&self.world, &self.operator, wish)).await;
                let away = away.into_iter().flatten().flatten().map(|name| self.world.machine(name));
                futures::future::join_all(away.map(|machine| self.crash(machine, true, lasts))).await;
            }
            Fault::Inspection => _ = host.timeout(lasts, self.inspect()).await,
            Fault::Rot | Fault::DeclaredLost | Fault::Drain => {}
        }
    }

    async fn declare_lost(&self, name: NodeName, after: Duration) {
        self.world.host.sleep(after).await;
        let request = Request::DeclareLost { namenode: Some(name) };
        _ = self.world.host.timeout(after, self.operator.request_of_each_namenode(&request)).await;
    }

    async fn inspect(&self) {
        _ = self
            .operator
            .request(&Request::BlockManager(block_manager::Request::Rebalance { within_percent: 0 }))
            .await;
        if let Ok(found) = self.operator.compare_replicas().await
            && found != Default::default()
        {
            self.world.fail(format!("the members' stores differ: {found:?}"));
        }
    }

    /// One way, the other, or both.
    async fn cut(&self, near: Vec<NodeName>, far: Vec<NodeName>, lasts: Duration) {
        let World { dice, fabric, host, .. } = &*self.world;
        let (ways, loses_frames) = ([(near.clone(), far.clone()), (far, near)], dice.percent(50));
        let ways = ways[dice.pick(&[0..1, 1..2, 0..2, 0..2])].iter().cloned();
        let cuts = ways.map(|(from, to)| LinkCut { from, to, loses_frames }).inspect(|cut| tracing::info!("{cut:?}"));
        let _severed: Vec<_> = cuts.map(|cut| fabric.sever(cut)).collect();
        host.sleep(lasts).await;
    }

    /// A machine without power closes no connections.
    async fn crash(&self, machine: &Machine, loses_power: bool, lasts: Duration) {
        let World { dice, fabric, host, machines, .. } = &*self.world;
        machine.kill();
        let to = machines.iter().filter(|_| loses_power).map(|it| it.name).collect();
        let _silent = fabric.sever(LinkCut { from: vec![machine.name], to, loses_frames: false });
        if dice.percent(self.loss_percent) && self.claim_loss(machine) {
            self.damage(machine);
        } else if loses_power {
            machine.disk().with_image(|image| image.lose_power(dice));
        }
        host.sleep(lasts).await;
        self.world.start(machine.name);
    }

    fn damage(&self, machine: &Machine) {
        let dice = &self.world.dice;
        let backup = self.backups.lock().get(&machine.name).cloned().filter(|_| dice.percent(60));
        let what = if dice.percent(20) {
            self.rot(machine, 1);
            "corrupt disks"
        } else {
            let what = if backup.is_some() { "old disks" } else { "empty disks" };
            let mut other = backup.unwrap_or_default();
            other.lose_power(dice);
            machine.disk().with_image(|image| *image = other);
            what
        };
        tracing::info!(victim = %machine.name, "FAULT: {what}");
        self.world.count(format!("faults: {what}"));
        if machine.role == Role::Datanode {
            machine.state.lock().blocks = None;
            self.world.wiretap.lock().replaced_disk = Some(machine.name);
        }
    }

    fn rot(&self, machine: &Machine, bits: u64) {
        machine.disk().with_image(|image| (0..bits).for_each(|_| image.rot(&self.world.dice)));
        self.world.wiretap.lock().has_a_datanode_rotted |= machine.role == Role::Datanode;
    }

    fn take_backups(&self) {
        for machine in self.world.machines.iter().filter(|_| self.loss_percent > 0 && self.world.dice.percent(30)) {
            self.backups.lock().insert(machine.name, machine.disk().copy_image());
        }
    }

    /// Whether this machine may lose what it has stored. If so, no other of its kind may for now.
    fn claim_loss(&self, machine: &Machine) -> bool {
        let (mut losses, wiretap) = (self.losses.lock(), self.world.wiretap.lock());
        match machine.role {
            Role::Namenode
                if losses
                    .forgetful
                    .is_some_and(|(name, had)| self.world.machine(name).stored_list_version() < Some(had)) =>
            {
                return false;
            }
            Role::Namenode if losses.namenode.is_none_or(|proposals| wiretap.has_view_after(proposals)) => {
                losses.namenode = Some(wiretap.proposals());
                losses.forgetful = machine.stored_list_version().map(|had| (machine.name, had));
                self.world.count(NAMENODE_LOSSES);
            }
            Role::Datanode if !losses.datanode => {
                losses.datanode = true;
                self.world.count(DATANODE_LOSSES);
            }
            _ => return false,
        }
        true
    }

    /// fsck does not read the copies of open transactions, nor a segment's table, so we look for rot ourselves.
    async fn watch_recovery(&self) {
        let datanodes = || self.world.all(Role::Datanode);
        loop {
            self.world.host.sleep(Duration::from_secs(2)).await;
            if self.losses.lock().datanode
                && datanodes().all(|it| it.process().is_some() && !it.disk().with_image(|image| image.has_rot()))
                && fsck(&self.world, &self.operator).await.is_ok_and(|found| is_clean(&found))
            {
                tracing::info!("the datanodes have recovered");
                self.losses.lock().datanode = false;
            }
        }
    }
}
