//! Every kind of failure at every message of one streamed block, each in a run of its own.
//!
//! All runs have one seed, so each repeats the undisturbed one up to its fault, and is checked to have done so.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use bytes::Bytes;
use futures::channel::oneshot;
use pactfs_client::Options;
use pactfs_datanode::Tunables;
use pactfs_datanode::store::BlockStore;
use pactfs_types::config::{COPIES_MIN, Layout};
use pactfs_types::coordinator::LEASE_MS;
use pactfs_types::datanode::PART_BYTES;
use pactfs_types::op::{IfExists, Op, WriteAt};
use pactfs_types::{BlockId, NodeName};
use parking_lot::Mutex;

use super::*;
use crate::dice::Dice;
use crate::knobs::BLOCK_SERVICE;
use crate::machine::{LinkCut, Passage, Severed, SimDisk};
use crate::wiretap::Moment;
use crate::world::{Machine, RunReport, USER};

const SEED: u64 = 0;
const FILE: &str = "/stream";
const STRETCHES: u32 = 3;
/// Far less than a datanode keeps an unfinished copy that nobody has told it to drop.
const REST_TIME: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fault {
    /// It starts again at once.
    Crash(NodeName),
    PowerCut(NodeName),
    DiskLoss(NodeName),
    /// Until the writer has ended.
    CutOff(NodeName),
    /// Only this shows whether the stretches were synced.
    PowerCutOfAllDatanodes,
    /// It stays down until the writer has ended.
    CoordinatorKilled(NodeName),
    WriterKilled,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Message {
    at: Duration,
    from: NodeName,
    to: NodeName,
    moment: Option<Moment>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Record {
    /// Up to the fault, or the writer's end.
    messages: Vec<Message>,
    coordinator: Option<NodeName>,
    /// Those that have the block in the end.
    holders: Vec<NodeName>,
}

#[test]
fn every_failure_at_every_message_of_a_streamed_block() {
    let content = crate::streams::content(&Dice::new(SEED), ((STRETCHES - 1) * PART_BYTES + 5000).into());
    let (report, calm) = run(&content, None);
    assert_eq!(report.verdict, Ok(()));
    let again = std::thread::scope(|scope| scope.spawn(|| run(&content, None)).join().unwrap());
    assert_eq!(again, (report, calm.clone()), "a run does not repeat itself");
    assert_eq!(calm.holders.len(), 3);
    for holder in &calm.holders {
        // A part and a `Keep` for each stretch but the last.
        let calls = calm.messages.iter().filter(|it| it.to == *holder && it.moment == Some(Moment::BlockCall));
        assert!(calls.count() as u32 >= 2 * STRETCHES - 1, "the block is not streamed: {calm:#?}");
    }

    let of_holder = |&it| [Fault::Crash(it), Fault::PowerCut(it), Fault::DiskLoss(it), Fault::CutOff(it)];
    let others =
        [Fault::PowerCutOfAllDatanodes, Fault::CoordinatorKilled(calm.coordinator.unwrap()), Fault::WriterKilled];
    let faults = calm.holders.iter().flat_map(of_holder).chain(others);
    let points = Vec::from_iter(faults.flat_map(|fault| (0..calm.messages.len()).map(move |number| (fault, number))));
    let (untried, results) = (Mutex::new(points.iter()), Mutex::new(Vec::new()));
    let try_next = || {
        let Some(&(fault, number)) = untried.lock().next() else { return ControlFlow::Break(()) };
        let (report, record) = run(&content, Some((fault, number)));
        let is_met = report.tally.contains_key("faults struck") && record.messages == calm.messages[..=number];
        let verdict = report.verdict.and(is_met.then_some(()).ok_or("the point was not met".to_owned()));
        let verdict = verdict.map_err(|why| format!("{fault:?} at {number}, {:?}: {why}", calm.messages[number]));
        results.lock().push((verdict, report.tally));
        ControlFlow::Continue(())
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(|| while try_next().is_continue() {})));

    let results = results.into_inner();
    let mut failures = Vec::from_iter(results.iter().filter_map(|(verdict, _)| verdict.clone().err()));
    failures.sort();
    assert!(failures.is_empty(), "{} of {} points fail: {failures:#?}", failures.len(), points.len());
    assert_eq!(results.len(), points.len());
    println!("{} points, at {} messages", points.len(), calm.messages.len());
    for what in ["acknowledged", "committed unacknowledged", "never committed", "moved to another datanode"] {
        let runs = results.iter().filter(|(_, tally)| tally.contains_key(what)).count();
        assert!(runs > 0, "no block was {what}");
        println!("{runs} {what}");
    }
}

fn adjust(knobs: &mut Knobs) {
    knobs.clients.clear();
    knobs.namenode.layout = Layout { block_bytes: STRETCHES * PART_BYTES, copies: 3 };
    knobs.namenode.lease = Duration::from_millis(LEASE_MS);
    knobs.namenode.outcome_retention = 3600 * SECOND;
    // With no grace, a commit rests on the fewest copies that it may.
    knobs.options = Options { stretch_parts: 1, last_copies_grace: Duration::ZERO, ..Options::default() };
    (knobs.calm.latency_micros, knobs.disk_micros) = (200, 1000);
    // Most of a run is the wait for space to come back, and most of its cost the namenodes' heartbeats meanwhile.
    knobs.roster.namenodes.truncate(3);
    knobs.roster.arbiters.truncate(1);
    let (replica, tick) = (&mut knobs.namenode.replica, SECOND / 4);
    replica.roster = knobs.roster.clone();
    replica.settings = pactfs_replica::Settings {
        tick,
        heartbeat: 3 * tick,
        silence: 9 * tick,
        calm_silence: Some(9 * tick),
        resend: 2 * tick,
        stagger: tick,
        round_timeout: 8 * tick,
        vote_timeout: 16 * tick,
        stall: 8 * tick,
        lag_limit: 8 * tick,
        ..Default::default()
    };
    let manager = &mut knobs.namenode.block_manager;
    (manager.tick, manager.heartbeat, manager.silence_max) = (2 * tick, SECOND, 3 * SECOND);
    knobs.namenode.upkeep_pause = SECOND;
    let datanode = |number| {
        let name = format!("dn{number}").parse().unwrap();
        pactfs_datanode::Config {
            name,
            addr: format!("{name}:{BLOCK_SERVICE}"),
            host: format!("host{number}"),
            receipt_key: knobs.namenode.key.for_receipts_of(name),
            roster: knobs.roster.clone(),
            tunables: Tunables::default(),
            ..knobs.datanodes[0].clone()
        }
    };
    knobs.datanodes = (0..4).map(datanode).collect();
}

fn run(content: &Bytes, point: Option<(Fault, usize)>) -> (RunReport, Record) {
    pactfs_net::formats::raise_in_force(pactfs_net::formats::known().newest);
    let world = World::adjusted(SEED, adjust);
    world.machines.iter().for_each(|machine| world.start(machine.name));
    let writer = Process::new(&world.executor, "writer".parse().unwrap(), Arc::default());
    let (record, host) = (Arc::<Mutex<Record>>::default(), world.host.clone());
    let story = Story { world: world.clone(), writer, content: content.clone(), point, record: record.clone() };
    let report = world.run(async move { host.timeout(300 * SECOND, story.tell()).await.map_err(|_| "it hangs")? });
    (report, record.lock().clone())
}

#[derive(Clone)]
struct Story {
    world: Arc<World>,
    writer: Arc<Process>,
    content: Bytes,
    point: Option<(Fault, usize)>,
    record: Arc<Mutex<Record>>,
}

impl Story {
    async fn tell(self) -> Result<(), String> {
        let world @ World { host, .. } = &*self.world;
        wait_safe(world, &world.client(Role::Admin), &Default::default()).await;
        while world.client(Role::Admin).datanodes().await.map_or(0, |known| known.len()) < world.knobs.datanodes.len() {
            host.sleep(SECOND / 10).await;
        }
        self.record.lock().coordinator = world.wiretap.lock().view.as_ref().map(|view| view.coordinator);
        let (fault, (answer, answered)) = (self.point.map(|(fault, _)| fault), oneshot::channel());
        let (struck, this) = (self.aim(), self.clone());
        self.writer.host().detach(async move {
            let network = this.world.fabric.attach(&this.writer, Identity::new(Role::User, USER));
            let client =
                Client::new(this.writer.host(), network, &this.world.knobs.roster, this.world.knobs.options.clone());
            let disks = |()| Vec::from_iter(this.world.all(Role::Datanode).map(|it| it.disk().copy_image()));
            _ = answer.send(this.write(&client).await.map(disks));
            client.close().await;
            this.writer.kill();
        });
        let writing = async {
            self.writer.ended().await;
            world.wiretap.lock().observer = None;
        };
        let lost_disk = join(writing, async { self.follow_up(fault?, struck.await.ok()?).await }).await.1;
        world.machines.iter().for_each(|machine| self.world.start(machine.name));

        let was_commit_sent = self.record.lock().messages.iter().any(|it| it.moment == Some(Moment::ClientCommit));
        let is_acknowledged = match answered.await {
            // A disk that was lost after its receipt counts, since nobody can have known.
            Ok(Ok(disks)) => self.check_synced(disks.into_iter().chain(lost_disk)).await.map(|()| true)?,
            Ok(Err(error)) => return Err(format!("the writer failed: {error}")),
            Err(_) if fault == Some(Fault::WriterKilled) => false,
            Err(_) => return Err("the writer vanished".into()),
        };
        let judge = async || match (self.is_visible().await?, is_acknowledged) {
            (true, true) => Ok("acknowledged"),
            (false, true) => Err("an acknowledged file is missing".to_owned()),
            (true, false) if was_commit_sent => Ok("committed unacknowledged"),
            (true, false) => Err("a file shows whose commit was never sent".to_owned()),
            (false, false) => Ok("never committed"),
        };
        judge().await?;
        self.await_rest().await?;
        let fate = judge().await?;
        world.count(fate);
        let holds = |it: &&Machine| it.blocks().is_some_and(|store| store.last_block().is_some());
        self.record.lock().holders = world.all(Role::Datanode).filter(holds).map(|it| it.name).collect();
        match (self.blocks().len(), usize::from(fate != "never committed")) {
            (blocks, needed) if blocks == needed => Ok(()),
            (blocks, _) => Err(format!("{blocks} blocks are kept for a file that was {fate}")),
        }
    }

    async fn write(&self, client: &Client) -> pactfs_types::Result<()> {
        let txn = client.begin().await?;
        let mut stager = txn.stager(None);
        for part in self.content.chunks(PART_BYTES as usize) {
            stager.write(self.content.slice_ref(part)).await?;
            // So that it has freed the last stretch, and a newcomer must get that from another holder.
            self.writer.host().sleep(SECOND / 20).await;
        }
        let create = Op::Create { path: path(FILE), if_exists: IfExists::Refuse, mode: None };
        let mut change = txn.change().await?;
        change.extend([create, stager.finish().await?.write_op(&path(FILE), WriteAt::Offset(0))]);
        change.apply().await?;
        txn.commit().await.map(drop)
    }

    /// Counts the writer's messages, those between datanodes, and those of two-phase commit. The fault comes as its
    /// message sets out, so that one still arrives if it can.
    fn aim(&self) -> oneshot::Receiver<[Severed; 2]> {
        let (this, (tell, struck)) = (self.clone(), oneshot::channel());
        let (mut tell, mut called) = (Some(tell), BTreeSet::new());
        self.world.wiretap.lock().observer = Some(Box::new(move |&Passage { from, to, .. }, moment| {
            if from == this.writer.name && moment == Some(Moment::BlockCall) && called.insert(to) && called.len() > 3 {
                this.world.count("moved to another datanode");
            }
            let is_step = matches!(moment, Some(Moment::BlockCall | Moment::Prepare | Moment::Vote | Moment::Commit));
            if tell.is_some() && (is_step || [from, to].contains(&this.writer.name)) {
                let messages = &mut this.record.lock().messages;
                messages.push(Message { at: this.world.executor.now(), from, to, moment });
                if let Some((fault, _)) = this.point.filter(|(_, number)| number + 1 == messages.len()) {
                    _ = tell.take().unwrap().send(this.strike(fault));
                }
            }
        }));
        struck
    }

    fn victims(&self, fault: Fault) -> Vec<&Machine> {
        use Fault::*;
        match fault {
            Crash(it) | PowerCut(it) | DiskLoss(it) | CutOff(it) | CoordinatorKilled(it) => {
                vec![self.world.machine(it)]
            }
            PowerCutOfAllDatanodes => self.world.all(Role::Datanode).collect(),
            WriterKilled => Vec::new(),
        }
    }

    fn strike(&self, fault: Fault) -> [Severed; 2] {
        let (world, victims) = (&self.world, self.victims(fault));
        world.count("faults struck");
        match fault {
            Fault::WriterKilled => self.writer.kill(),
            Fault::CutOff(_) => {}
            _ => victims.iter().for_each(|victim| victim.kill()),
        }
        // A machine without power closes no connections.
        let is_silent = matches!(fault, Fault::PowerCut(_) | Fault::PowerCutOfAllDatanodes | Fault::CutOff(_));
        let silent = Vec::from_iter(victims.iter().filter(|_| is_silent).map(|victim| victim.name));
        let all = Vec::from_iter(world.machines.iter().map(|it| it.name).chain([self.writer.name]));
        [(silent.clone(), all.clone()), (all, silent)]
            .map(|(from, to)| world.fabric.sever(LinkCut { from, to, loses_frames: false }))
    }

    /// Lets the fault run its course. Returns what was on a disk that it took.
    async fn follow_up(&self, fault: Fault, silence: [Severed; 2]) -> Option<Image> {
        let (world, victims) = (&self.world, self.victims(fault));
        match fault {
            Fault::Crash(_) | Fault::WriterKilled => {}
            Fault::PowerCut(_) | Fault::PowerCutOfAllDatanodes => {
                victims.iter().for_each(|it| it.disk().with_image(|image| image.lose_power(&world.dice)));
                world.host.sleep(SECOND).await;
            }
            Fault::DiskLoss(_) => {
                let lost = victims[0].disk().copy_image();
                replace_disk(world, victims[0]).await;
                return Some(lost);
            }
            Fault::CutOff(_) | Fault::CoordinatorKilled(_) => _ = self.writer.ended().await,
        }
        drop(silence);
        victims.iter().for_each(|victim| world.start(victim.name));
        None
    }

    /// Recovers each disk without what had not been synced, and reads its copy.
    async fn check_synced(&self, disks: impl Iterator<Item = Image>) -> Result<(), String> {
        let (block, mut copies) = (*self.blocks().first().ok_or("a commit is acknowledged with no block")?, 0);
        for mut image in disks {
            image.lose_power_keeping(0, &self.world.dice);
            let disk = Arc::new(SimDisk::new(image, false));
            let store = BlockStore::open(
                self.world.host.clone(),
                disk,
                None,
                &pactfs_types::ticket::Key([0; _]),
                Tunables::default(),
            )
            .unwrap();
            if let Some(held) = store.held(block) {
                copies += u8::from(store.verify(held.stored.copy).await.is_ok());
            }
            if copies == COPIES_MIN {
                return Ok(());
            }
        }
        Err(format!("a commit is acknowledged with {copies} synced copies"))
    }

    /// Fails if anything shows but the whole file.
    async fn is_visible(&self) -> Result<bool, String> {
        match self.world.client(Role::User).read(&path(FILE)).await {
            Ok(read) if read == self.content => Ok(true),
            Ok(_) => Err("the file has other bytes than were streamed".into()),
            Err(error) if error.kind == ErrorKind::NotFound => Ok(false),
            Err(error) => Err(format!("the file cannot be read: {error}")),
        }
    }

    /// Until a block has its three copies, and nothing else takes space.
    async fn await_rest(&self) -> Result<(), String> {
        let deadline = self.world.host.now() + REST_TIME;
        loop {
            self.world.host.sleep(SECOND).await;
            match self.world.check_blocks_at_rest() {
                Err(_) if self.world.host.now() < deadline => {}
                verdict => return verdict.map_err(|why| format!("the blocks do not come to rest: {why}")),
            }
        }
    }

    fn blocks(&self) -> Vec<BlockId> {
        ReadView::newest(&self.world.decided_rows()).blocks(None).map(|(block, _)| block).collect()
    }
}
