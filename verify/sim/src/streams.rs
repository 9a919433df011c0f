//! Streamed blocks under faults that are aimed at any message of theirs, any write to a disk, or a rest between parts.
//!
//! A stream may be hours of work, and its writer no longer has the bytes. So unlike the other stories, this one lets no
//! transaction fail. In return its faults come one spell at a time, and never take a part's last copy for good.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::{join, join_all, try_join_all};
use pactfs_client::{Client, Options, Stager};
use pactfs_namespace::ReadView;
use pactfs_types::coordinator::{LEASE_MS, Request, Response};
use pactfs_types::datanode::PART_BYTES;
use pactfs_types::op::{IfExists, Op, WriteAt};
use pactfs_types::{BlockId, FsPath, Identity, Role, block_manager};

use crate::dice::{Dice, mix};
use crate::knobs::Knobs;
use crate::machine::LinkCut;
use crate::operator::{replace_disk, wait_safe};
use crate::wiretap::Moment;
use crate::world::{Machine, World};

const PART: usize = PART_BYTES as usize;
const KEPT_IDLE_MAX: Duration = Duration::from_secs(40);
/// For a resting writer to find that a copy is gone, and to make another.
const MEND_TIME: Duration = Duration::from_secs(30);
const REST_TIME: Duration = Duration::from_secs(120);
const STORY_TIME: Duration = Duration::from_secs(3600);

pub fn adjust(knobs: &mut Knobs, dice: &Dice) {
    knobs.namenode.layout.block_bytes =
        dice.pick(&[3 * PART_BYTES, 4 * PART_BYTES + 5000, 6 * PART_BYTES, 9 * PART_BYTES]);
    knobs.clients.clear();
    // The shortest that can be configured. One of two seconds may end while its client looks for a new coordinator.
    knobs.namenode.lease = Duration::from_millis(LEASE_MS);
    knobs.options = Options {
        renew_every: knobs.options.renew_every,
        last_copies_grace: knobs.options.last_copies_grace,
        // A writer with no datanode beside it has long stretches passed from one datanode to another.
        near: dice.percent(30).then(|| "host0".to_owned()),
        stretch_parts: dice.pick(&[1, 2, 4, 4]),
        stream_parts_max: dice.pick(&[2, 64, 64]),
        ..Options::default()
    };
    if knobs.options.stretch_parts == 2 {
        // The writer then runs out of memory for a copy that lags, as a gateway does.
        knobs.options.lagging_parts_max = 2;
    }
    for datanode in &mut knobs.datanodes {
        datanode.tunables.kept_idle_max = dice.pick(&[KEPT_IDLE_MAX, STORY_TIME]);
        datanode.tunables.queue_bytes_max = dice.pick(&[3 << 20, 64 << 20, 64 << 20]);
        datanode.tunables.crowd_machines_min = 1;
    }
}

pub async fn tell(world: Arc<World>) -> Result<(), String> {
    pactfs_net::formats::raise_in_force(pactfs_net::formats::known().newest);
    world.is_winding_down.store(true, Relaxed);
    world.machines.iter().for_each(|machine| world.start(machine.name));
    let network = world.fabric.attach(&world.director, Identity::new(Role::User, "ann"));
    let user = Client::new(world.host.clone(), network, &world.knobs.roster, world.knobs.options.clone());
    let story = Story { user, operator: world.client(Role::Admin), world: world.clone() };
    world.host.timeout(STORY_TIME, story.run()).await.map_err(|_| "a stream hangs")??;
    if world.dice.percent(25) {
        let outwaited = world.host.timeout(STORY_TIME, story.outwait_holders()).await;
        outwaited.map_err(|_| "a task's stream hangs")?.map_err(|error| format!("a task's stream failed: {error}"))?;
    }
    if world.dice.percent(50) {
        world.host.timeout(STORY_TIME, story.read_in_a_crowd()).await.map_err(|_| "a reader in a crowd hangs")??;
    }
    Ok(())
}

struct Story {
    world: Arc<World>,
    user: Client,
    operator: Client,
}

struct Stream {
    path: FsPath,
    content: Bytes,
    unwritten: Bytes,
    stager: Stager,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    Kill,
    CutPower,
    Pause,
    CutOff,
    FillDisk,
}

impl Story {
    async fn run(&self) -> Result<(), String> {
        let (world @ World { dice, host, knobs, .. }, complain) =
            (&*self.world, |error| format!("a stream failed: {error}"));
        self.await_safety().await;
        let txn = self.user.begin().await.map_err(complain)?;
        let block_bytes = u64::from(knobs.namenode.layout.block_bytes);
        let mut streams = Vec::from_iter((0..dice.pick(&[1, 1, 2])).map(|number| {
            let bytes = dice.within(PART as u64 + 1..=2 * block_bytes);
            let content = content(dice, dice.pick(&[bytes, bytes, bytes.next_multiple_of(PART as u64), block_bytes]));
            let path = format!("/{number}").parse().expect("it is a path");
            Stream { path, unwritten: content.clone(), content, stager: txn.stager(None) }
        }));

        for _ in 0..dice.below(3) {
            let writing = try_join_all(streams.iter_mut().map(|stream| stream.write(dice, dice.below(5 * PART))));
            join(writing, self.strike()).await.0.map_err(complain)?;
            self.rest().await;
        }
        let finishing = async {
            let mut change = txn.change().await?;
            for stream in &mut streams {
                stream.write(dice, usize::MAX).await?;
                let staged = std::mem::replace(&mut stream.stager, txn.stager(None)).finish().await?;
                change.push(Op::Create { path: stream.path.clone(), if_exists: IfExists::Refuse, mode: None });
                change.push(staged.write_op(&stream.path, WriteAt::Offset(0)));
            }
            change.apply().await?;
            if dice.percent(30) && txn.read(&streams[0].path).await? != streams[0].content {
                world.fail("a transaction reads other bytes than it has streamed".into());
            }
            txn.commit().await
        };
        join(finishing, self.strike()).await.0.map_err(complain)?;

        self.user.close().await;
        let deadline = host.now() + REST_TIME;
        while let Err(why) = world.check_blocks_at_rest() {
            if host.now() > deadline {
                return Err(format!("the blocks do not come to rest: {why}"));
            }
            host.sleep(Duration::from_secs(1)).await;
        }
        for Stream { path, content, .. } in &streams {
            if self.user.read(path).await.map_err(complain)? != content {
                return Err(format!("{path} has other bytes than were streamed"));
            }
        }
        let needed: u64 = streams.iter().map(|stream| (stream.content.len() as u64).div_ceil(block_bytes)).sum();
        match ReadView::newest(&world.decided_rows()).blocks(None).count() as u64 {
            blocks if blocks == needed => Ok(()),
            blocks => Err(format!("{blocks} blocks hold what would fit in {needed}")),
        }
    }

    /// Every machine reads the first file at once, during a spell of faults.
    async fn read_in_a_crowd(&self) -> Result<(), String> {
        let world @ World { dice, host, knobs, .. } = &*self.world;
        let (path, complain) = ("/0".parse().expect("it is a path"), |error| format!("a reader failed: {error}"));
        self.await_safety().await;
        let content = self.user.read(&path).await.map_err(complain)?;
        let read_on = async |machine: String| {
            let network = world.fabric.attach(&world.director, Identity::new(Role::User, "ann"));
            let options = Options { near: Some(machine), ..knobs.options.clone() };
            let reader = Client::new(host.clone(), network, &knobs.roster, options);
            host.sleep(dice.millis(1..=100)).await;
            let is_right = reader.read(&path).await.map_err(complain)? == content;
            is_right.then_some(()).ok_or("a reader in a crowd got other bytes".to_owned())
        };
        let machines = Vec::from_iter(knobs.datanodes.iter().map(|datanode| datanode.host.clone()));
        join(try_join_all(machines.into_iter().map(read_on)), self.strike()).await.0?;
        world.count("streams read in a crowd");
        Ok(())
    }

    /// A worker's stream, all of whose holders are down for many timeouts, while any other datanodes serve on.
    async fn outwait_holders(&self) -> pactfs_types::Result<()> {
        let world @ World { dice, host, knobs, wiretap, .. } = &*self.world;
        let outages = pactfs_net::Outages::default();
        outages.end(host.now());
        let network = world.fabric.attach(&world.director, Identity::new(Role::User, "ann"));
        let options = Options { outages: Some(outages), ..knobs.options.clone() };
        let txn = Client::new(host.clone(), network, &knobs.roster, options).begin().await?;
        let content = content(dice, dice.within(2 * PART as u64..=2 * u64::from(knobs.namenode.layout.block_bytes)));
        let (path, id): (FsPath, _) = ("/task".parse().expect("it is a path"), txn.id());
        let writing = async {
            let (unwritten, stager) = (content.clone(), txn.stager(None));
            let mut stream = Stream { path: path.clone(), content: content.clone(), unwritten, stager };
            stream.write(dice, usize::MAX).await?;
            let create = Op::Create { path: path.clone(), if_exists: IfExists::Refuse, mode: None };
            let mut change = txn.change().await?;
            change.extend([create, stream.stager.finish().await?.write_op(&path, WriteAt::Offset(0))]);
            change.apply().await?;
            txn.commit().await
        };
        let outage = async {
            let moment = wiretap.lock().await_moment(Moment::BlockCall, dice.below(120));
            _ = host.timeout(Duration::from_secs(2), moment).await;
            let holds = |datanode: &&Machine| {
                let (store, mut blocks) = (datanode.blocks(), (0..2).map(|index| BlockId { txn: id, index }));
                store.is_some_and(|store| blocks.any(|it| store.is_uploading(it) || store.held(it).is_some()))
            };
            let holders = Vec::from_iter(world.all(Role::Datanode).filter(holds));
            holders.iter().for_each(|holder| holder.kill());
            host.sleep(dice.millis(60_000..=300_000)).await;
            holders.iter().for_each(|holder| self.world.start(holder.name));
        };
        let began = host.now();
        let ended = join(writing.map_ok(|_| host.now()), outage).await.0?;
        (ended - began > knobs.options.timeout).then(|| world.count("streams that outwaited their holders"));
        if self.user.read(&path).await? != content {
            world.fail("a stream that has waited has other bytes than were written".into());
        }
        Ok(())
    }

    /// One spell of faults, while parts are on their way. It is over well before a writer may give up.
    async fn strike(&self) {
        let world @ World { dice, host, wiretap, .. } = &*self.world;
        let mut victims = self.datanodes_shuffled();
        let patience = Duration::from_secs(2);
        if dice.percent(30) {
            let process = victims[0].process().expect("all are running between spells");
            victims[0].disk().kill_after(dice.below(24), process.clone());
            let has_died = host.timeout(patience, process.ended()).await.is_ok();
            victims[0].disk().put_out_fuse();
            has_died.then(|| world.count("streams struck at a write to a disk"));
        } else {
            let moment = wiretap.lock().await_moment(Moment::BlockCall, dice.below(dice.pick(&[20, 80])));
            if let Ok(Ok(parties)) = host.timeout(patience, moment).await {
                victims.sort_by_key(|victim| !parties.contains(&victim.name));
                world.count("streams struck at a message");
            }
        }
        // A part that has left its writer may be on only two disks.
        if dice.percent(15) {
            return replace_disk(&self.world, victims[0]).await;
        }
        victims.truncate(dice.pick(&[0, 1, 1, 2, 2, usize::MAX]));
        let harms = [Harm::Kill, Harm::CutPower, Harm::CutPower, Harm::Pause, Harm::CutOff, Harm::FillDisk];
        // A writer does give up at once if it finds no two disks with room.
        let harm = dice.pick(&harms[..harms.len() - usize::from(victims.len() != 1)]);
        let coordinator = wiretap.lock().view.as_ref().map(|view| world.machine(view.coordinator));
        let deposed = coordinator.filter(|_| victims.is_empty() || dice.percent(20));
        let struck = victims.into_iter().map(|it| (it, harm)).chain(deposed.map(|it| (it, dice.pick(&harms[..4]))));
        join_all(Vec::from_iter(struck).into_iter().map(|(machine, kind)| self::harm(&self.world, machine, kind)))
            .await;
        world.machines.iter().for_each(|machine| self.world.start(machine.name));
    }

    /// The writer is idle for longer than a datanode keeps a copy unasked, and may outlive every disk that had one.
    async fn rest(&self) {
        let world @ World { dice, host, knobs, .. } = &*self.world;
        self.await_safety().await;
        host.sleep(MEND_TIME).await;
        let datanodes = self.datanodes_shuffled();
        match dice.below(6) {
            0 => {
                for datanode in &datanodes {
                    replace_disk(&self.world, datanode).await;
                    self.await_safety().await;
                }
                return world.count("streams that outlived every disk");
            }
            // A block that is finished, but not committed, is repaired only as far as two copies.
            1 if knobs.namenode.layout.copies > 2 && datanodes.iter().all(|it| holds_no_block(it)) => {
                join_all(datanodes[..2].iter().map(|datanode| replace_disk(&self.world, datanode))).await;
                world.count("streams that lost two disks at once");
            }
            2 => self.retire(&datanodes[2..]).await,
            _ => return,
        }
        self.await_safety().await;
        host.sleep(MEND_TIME).await;
    }

    /// Drains datanodes, and then takes all their disks at once.
    async fn retire(&self, datanodes: &[&Machine]) {
        let order = async |request: fn(_) -> block_manager::Request| {
            for datanode in datanodes {
                self.operator.request(&Request::BlockManager(request(datanode.name))).await?;
            }
            pactfs_types::Result::<()>::Ok(())
        };
        if datanodes.iter().all(|it| holds_no_block(it)) && order(block_manager::Request::Drain).await.is_ok() {
            join_all(datanodes.iter().map(|datanode| self.await_drain(datanode))).await;
            join_all(datanodes.iter().map(|datanode| replace_disk(&self.world, datanode))).await;
            self.world.count("streams that left draining datanodes");
        }
        while order(block_manager::Request::Undrain).await.is_err() {}
    }

    async fn await_drain(&self, datanode: &Machine) {
        let mut so_far = None;
        loop {
            let survey = block_manager::Request::Survey { only: Some(datanode.name), so_far };
            match self.operator.request(&Request::BlockManager(survey)).await {
                Ok(Response::BlockManager(block_manager::Response::Done)) => return,
                Ok(Response::BlockManager(block_manager::Response::Surveying { so_far: now, .. })) => so_far = now,
                _ => {}
            }
            self.world.host.sleep(self.world.dice.millis(1..=200)).await;
        }
    }

    async fn await_safety(&self) {
        wait_safe(&self.world, &self.operator, &Default::default()).await;
    }

    fn datanodes_shuffled(&self) -> Vec<&Machine> {
        let mut datanodes = Vec::from_iter(self.world.all(Role::Datanode));
        datanodes.sort_by_cached_key(|_| self.world.dice.roll());
        datanodes
    }
}

impl Stream {
    async fn write(&mut self, dice: &Dice, bytes: usize) -> pactfs_types::Result<()> {
        let mut data = self.unwritten.split_to(bytes.min(self.unwritten.len()));
        while !data.is_empty() {
            let bytes = dice.pick(&[PART, 1 + dice.below(2 * PART)]);
            self.stager.write(data.split_to(bytes.min(data.len()))).await?;
        }
        Ok(())
    }
}

/// It lasts for up to ten seconds.
pub async fn harm(world: &Arc<World>, machine: &Machine, harm: Harm) {
    let World { dice, fabric, host, .. } = &**world;
    tracing::info!(victim = %machine.name, "FAULT: {harm:?}");
    world.count(format!("struck by {harm:?} of a {}", machine.role.name()));
    let (process, is_silent) = (machine.process(), matches!(harm, Harm::CutPower | Harm::CutOff));
    let everybody = world.machines.iter().map(|it| it.name).chain([world.director.name]);
    let to = everybody.filter(|_| is_silent).collect();
    let _silence = fabric.sever(LinkCut { from: vec![machine.name], to, loses_frames: false });
    match harm {
        Harm::Kill => machine.kill(),
        Harm::CutPower => {
            machine.kill();
            machine.disk().with_image(|image| image.lose_power(dice));
        }
        Harm::Pause => process.iter().for_each(|process| process.pause()),
        Harm::CutOff => {}
        Harm::FillDisk => machine.disk().set_full(true),
    }
    host.sleep(dice.millis(1..=10_000)).await;
    machine.disk().set_full(false);
    process.iter().for_each(|process| process.resume());
    world.start(machine.name);
}

fn holds_no_block(datanode: &Machine) -> bool {
    datanode.blocks().is_some_and(|blocks| blocks.last_block().is_none())
}

/// Noise, with stretches that compress.
pub fn content(dice: &Dice, bytes: u64) -> Bytes {
    let salt = dice.roll();
    let word =
        |place: u64| mix(salt ^ if (place / 10_000).is_multiple_of(8) { place / 100 } else { place }).to_le_bytes();
    Bytes::from(Vec::from_iter((0..bytes.div_ceil(8)).map(word)).into_flattened()).slice(..bytes as usize)
}
