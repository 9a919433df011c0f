//! Erasure coding under faults.
//!
//! With `--coding`, the usual story runs in a cluster that is large enough to code its files. That loses one disk at a time. With
//! `--fragments`, a story of its own goes to the limit: it takes four disks at once, corrupts eight fragments of a block, restores
//! the namenodes from before a conversion, and drains datanodes and deposes coordinators while fragments are made. Every file must
//! read right throughout, and in the end it must do so from any eight fragments.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{join_all, try_join};
use pactfs_client::Client;
use pactfs_namespace::{Block, ReadView};
use pactfs_types::block_manager::Request;
use pactfs_types::checksum::CHUNK_BYTES;
use pactfs_types::coding::{Coding, rows_of};
use pactfs_types::op::{AttributeChange, Op};
use pactfs_types::{BlockId, ErrorKind, FsPath, NodeName, Role};

use crate::dice::{Dice, mix};
use crate::knobs::{BLOCK_SERVICE, Knobs};
use crate::operator::{fsck, is_clean, replace_disk, wait_safe};
use crate::rollback::{accept, ask, namenode_disks, replace_coordinator, restore};
use crate::wiretap::Moment;
use crate::workload::paths::{FILES, FOLDERS};
use crate::world::{DATANODE_LOSSES, Machine, World};

const AT_ONCE: Coding = Coding::EightPlusFour { after_s: 0 };
const PATIENCE: Duration = Duration::from_secs(120);
const LOOK_EVERY: Duration = Duration::from_millis(100);

type Verdict<T = ()> = Result<T, String>;

/// From the fewest that can code a block, to enough for a rack to be lost.
pub fn add_datanodes(knobs: &mut Knobs, dice: &Dice) {
    let (count, racks) = dice.pick(&[(15, 15), (16, 8), (18, 9), (24, 6)]);
    set_datanodes(knobs, count, racks);
}

/// Each is on a machine of its own.
pub fn set_datanodes(knobs: &mut Knobs, count: usize, racks: usize) {
    let first = knobs.datanodes[0].clone();
    let config = |number| {
        let name: NodeName = format!("dn{number}").parse().expect("it is a plain name");
        pactfs_datanode::Config {
            name,
            addr: format!("{name}:{BLOCK_SERVICE}"),
            host: format!("host{number}"),
            rack: format!("rack{}", number % racks),
            receipt_key: knobs.namenode.key.for_receipts_of(name),
            ..first.clone()
        }
    };
    knobs.datanodes = (0..count).map(config).collect();
}

fn path(text: &str) -> FsPath {
    text.parse().expect("it is a path")
}

pub async fn set_coding(client: &Client, path: FsPath, coding: Coding) -> pactfs_types::Result<()> {
    let change = AttributeChange { coding: Some(coding), ..AttributeChange::default() };
    client.run(vec![Op::SetAttributes { path, change }]).await.map(drop)
}

/// Runs beside the usual story.
pub async fn change_policies(world: Arc<World>) {
    let (World { dice, host, .. }, operator) = (&*world, world.client(Role::Admin));
    while !world.is_winding_down.load(Relaxed) && set_coding(&operator, path("/"), AT_ONCE).await.is_err() {
        host.sleep(LOOK_EVERY).await;
    }
    while !world.is_winding_down.load(Relaxed) {
        let chosen = dice.pick(&[dice.pick(&FILES[..]), dice.pick(&FOLDERS[..])]);
        _ = set_coding(&operator, path(chosen), dice.pick(&[AT_ONCE, AT_ONCE, Coding::None])).await;
        if ReadView::newest(&world.decided_rows()).counters().coded_blocks > 0 {
            world.count("moments of trouble with coded blocks");
        }
        host.sleep(dice.millis(100..=1000)).await;
    }
    operator.close().await;
}

pub fn adjust(knobs: &mut Knobs, dice: &Dice) {
    add_datanodes(knobs, dice);
    knobs.namenode.layout.block_bytes = dice.pick(&[16, 16, 21, 32]) * CHUNK_BYTES;
    knobs.clients.clear();
}

pub async fn tell(world: Arc<World>) -> Verdict {
    world.is_winding_down.store(true, Relaxed);
    world.machines.iter().for_each(|machine| world.start(machine.name));
    let mut story = Story { operator: world.client(Role::Admin), world: world.clone(), files: BTreeMap::new() };
    tokio::select! {
        biased;
        verdict = story.run() => verdict,
        why = watch_rows(&world) => Err(why),
    }
}

fn blocks(world: &World) -> Vec<(BlockId, Block)> {
    ReadView::newest(&world.decided_rows()).blocks(None).collect()
}

/// No block may pass for safer than its distinct fragments make it.
async fn watch_rows(world: &World) -> String {
    loop {
        world.host.sleep(LOOK_EVERY).await;
        for (id, block) in blocks(world) {
            let distinct = BTreeSet::from_iter(block.fragments().iter().map(|fragment| fragment.number)).len();
            if distinct < block.fragments().len() {
                world.count("moments with a fragment listed twice");
            }
            if usize::from(block.redundancy(|_, _| true)) > block.copies.len() + distinct.saturating_sub(7) {
                return format!("block {id} passes for safer than it is: {block:?}");
            }
        }
    }
}

struct Story {
    world: Arc<World>,
    operator: Client,
    files: BTreeMap<String, Vec<u8>>,
}

impl Story {
    async fn run(&mut self) -> Verdict {
        let world = self.world.clone();
        let (dice, block_bytes) = (&world.dice, u64::from(world.knobs.namenode.layout.block_bytes));
        self.settle().await?;
        for number in 0..dice.within(1..=3) {
            // The first is one block that does not compress, so its bytes can be found on the disks. No block is too small
            // to be coded, for three copies would not survive this story.
            let content = if number == 0 {
                content(dice, block_bytes, 0)
            } else {
                content(dice, dice.pick(&[0, block_bytes]) + dice.within(block_bytes / 4..=block_bytes), 60)
            };
            let file = path(&format!("/{number}"));
            self.retry(|| self.operator.put(&file, content.clone().into())).await?;
            self.files.insert(format!("/{number}"), content);
        }
        self.settle().await?;
        self.change_form(AT_ONCE).await?;
        for _ in 0..dice.within(1..=4) {
            match dice.below(7) {
                0..=2 => self.destroy(dice.pick(&[1, 2, 4, 4])).await?,
                3 => self.corrupt_eight().await?,
                4 => self.bring_back_a_twin().await?,
                5 => self.drain_and_wipe().await?,
                _ => {
                    self.change_form(Coding::None).await?;
                    self.change_form(AT_ONCE).await?;
                }
            }
        }
        // Any fragment that was made wrong is needed now.
        let (_, block) =
            dice.pick(&Vec::from_iter(blocks(&world).iter().filter(|(_, block)| block.is_coded()))).clone();
        block.fragments().iter().filter(|it| it.number < 4).for_each(|it| world.machine(it.datanode).kill());
        self.read_all().await?;
        if dice.percent(30) {
            block.fragments().iter().filter(|it| it.number < 4).for_each(|it| world.start(it.datanode));
            self.settle().await?;
            self.decode_with_few_datanodes().await?;
        }
        Ok(())
    }

    /// Only the holders of the first file's fragments take copies, and up to two others.
    async fn decode_with_few_datanodes(&self) -> Verdict {
        let (holders, file) = (self.holders(), path("/0"));
        let others = self.world.all(Role::Datanode).filter(|it| holders.iter().all(|holder| holder.name != it.name));
        let drained = Vec::from_iter(others.skip(self.world.dice.below(3)).map(|it| it.name));
        for &name in &drained {
            self.until("a drain begins", || ask(&self.operator, Request::Drain(name))).await?;
        }
        self.retry(|| set_coding(&self.operator, file.clone(), Coding::None)).await?;
        let during = "decoding with few datanodes";
        try_join(try_join(self.meddle(during), self.meddle(during)), self.read_all()).await?;
        let is_decoded = || async {
            let (_, block) = blocks(&self.world).remove(0);
            if block.is_in_copies_alone() { Ok(()) } else { Err(format!("{block:?}")) }
        };
        self.until("the block is in copies", is_decoded).await?;
        for &name in &drained {
            self.until("a drain is called off", || ask(&self.operator, Request::Undrain(name))).await?;
        }
        self.settle().await
    }

    /// Sometimes the namenodes then go back to before it began, and must take up what they find on the disks.
    async fn change_form(&mut self, coding: Coding) -> Verdict {
        let backup = self.world.dice.percent(20).then(|| namenode_disks(&self.world));
        self.set_all(coding).await?;
        self.meddle_and_settle(if coding == Coding::None { "decoding" } else { "a conversion" }).await?;
        let Some(backup) = backup else { return Ok(()) };
        tracing::info!("DRILL: restoring the namenodes");
        self.world.count(format!("restores from before set-coding {coding}"));
        restore(&self.world, backup);
        self.operator = self.world.client(Role::Admin);
        accept(&self.world, crate::rollback::await_rollback(&self.world).await?).await?;
        self.read_all().await?;
        self.settle().await?;
        self.set_all(coding).await?;
        self.settle().await
    }

    async fn set_all(&self, coding: Coding) -> Verdict {
        for file in self.files.keys() {
            self.retry(|| set_coding(&self.operator, path(file), coding)).await?;
        }
        Ok(())
    }

    async fn destroy(&self, count: usize) -> Verdict {
        let mut holders = self.holders();
        let victims = Vec::from_iter((0..count).map(|_| holders.swap_remove(self.world.dice.below(holders.len()))));
        join_all(victims.into_iter().map(|machine| replace_disk(&self.world, machine))).await;
        self.world.count(format!("losses of {count} fragments"));
        self.meddle_and_settle("a rebuild").await
    }

    /// No row loses more than four.
    async fn corrupt_eight(&self) -> Verdict {
        let (content, rows) = (&self.files["/0"], rows_of(self.world.knobs.namenode.layout.block_bytes) as usize);
        for (number, machine) in self.holders().into_iter().take(8).enumerate() {
            let offset = (number * rows + number % rows) * CHUNK_BYTES as usize;
            content.get(offset..offset + 16).inspect(|needle| machine.disk().with_image(|image| image.rot_at(needle)));
        }
        self.world.count(DATANODE_LOSSES);
        self.world.count("blocks with more than four fragments corrupt");
        self.meddle_and_settle("a rebuild").await
    }

    /// A fragment is rebuilt, and its first holder returns while the second is down.
    async fn bring_back_a_twin(&self) -> Verdict {
        let number = self.world.dice.below(12);
        let first = self.holders()[number];
        first.kill();
        let is_rebuilt = || async {
            let holders = self.holders();
            Some(holders)
                .filter(|it| it.len() == 12 && it[number].name != first.name)
                .map(|it| it[number])
                .ok_or_else(String::new)
        };
        let second = self.until("a fragment is rebuilt", is_rebuilt).await?;
        second.kill();
        self.world.start(first.name);
        self.world.host.sleep(self.world.dice.millis(1000..=5000)).await;
        self.world.start(second.name);
        self.settle().await
    }

    async fn drain_and_wipe(&self) -> Verdict {
        let machine = self.world.dice.pick(&self.holders());
        self.until("a drain begins", || ask(&self.operator, Request::Drain(machine.name))).await?;
        let is_empty = || async {
            blocks(&self.world)
                .iter()
                .all(|(_, it)| it.holders().all(|name| name != machine.name))
                .then_some(())
                .ok_or_else(String::new)
        };
        self.until("a drain ends", is_empty).await?;
        replace_disk(&self.world, machine).await;
        if let Some((id, _)) =
            blocks(&self.world).iter().find(|(id, it)| it.is_coded() && self.world.good_copies(*id) < 5)
        {
            return Err(format!("a drain has cost block {id} a fragment"));
        }
        self.until("a drain is called off", || ask(&self.operator, Request::Undrain(machine.name))).await?;
        self.settle().await
    }

    async fn meddle_and_settle(&self, during: &str) -> Verdict {
        try_join(try_join(self.meddle(during), self.meddle(during)), self.read_all()).await?;
        self.settle().await
    }

    /// One fault that loses nothing, at some message between datanodes or about their copies.
    async fn meddle(&self, during: &str) -> Verdict {
        let World { dice, host, wiretap, .. } = &*self.world;
        host.sleep(dice.millis(1..=1500)).await;
        let awaited = wiretap.lock().await_moment(dice.pick(&[Moment::BlockCall, Moment::News]), dice.below(20));
        _ = host.timeout(dice.millis(1..=2000), awaited).await;
        let (victim, lasts) = (dice.pick(&Vec::from_iter(self.world.all(Role::Datanode))), dice.millis(200..=6000));
        let is_at_work = self.world.check_blocks_at_rest().is_err();
        let what = match dice.below(5) {
            0 | 1 => {
                self.until("a drain begins", || ask(&self.operator, Request::Drain(victim.name))).await?;
                host.sleep(lasts).await;
                self.until("a drain is called off", || ask(&self.operator, Request::Undrain(victim.name))).await?;
                "drains"
            }
            2 => replace_coordinator(&self.world).await.map(|()| "failovers")?,
            3 => {
                victim.kill();
                victim.disk().with_image(|image| image.lose_power(dice));
                host.sleep(lasts).await;
                self.world.start(victim.name);
                "power cuts"
            }
            _ => {
                let paused = victim.process().inspect(|process| process.pause());
                host.sleep(lasts).await;
                paused.inspect(|process| process.resume());
                "pauses"
            }
        };
        if is_at_work {
            self.world.count(format!("{what} during {during}"));
        }
        Ok(())
    }

    async fn settle(&self) -> Verdict {
        let (world, why) = (&*self.world, parking_lot::Mutex::default());
        let is_sound = || async {
            world.check_blocks_at_rest()?;
            let found = fsck(world, &self.operator).await?;
            if is_clean(&found) { world.check_blocks_at_rest() } else { Err(format!("{found:?}")) }
        };
        self.until("the blocks come to rest", is_sound).await?;
        let is_spread = || async {
            let rack_of =
                |name| &world.knobs.datanodes.iter().find(|it| it.name == name).expect("it is a datanode").rack;
            let is_crowded = |block: &Block| {
                block.holders().any(|a| block.holders().filter(|&b| rack_of(a) == rack_of(b)).count() > 2)
            };
            let crowded = blocks(world).into_iter().find(|(_, block)| block.is_coded() && is_crowded(block));
            crowded.map_or_else(|| world.check_blocks_at_rest(), |block| Err(format!("{block:?}")))
        };
        self.until("no rack has three fragments of a block", is_spread).await?;
        let waiting = world.host.timeout(PATIENCE, wait_safe(world, &self.operator, &why)).await;
        waiting.map_err(|_| format!("it never became safe to take a disk: {}", why.lock()))?;
        self.until("the replicas agree", || async { world.check_replicas_agree() }).await?;
        self.read_all().await
    }

    async fn read_all(&self) -> Verdict {
        // A new client has nothing cached.
        let reader = self.world.client(Role::User);
        for (file, content) in &self.files {
            let file = path(file);
            if self.retry(|| reader.read(&file)).await? != content[..] {
                return Err(format!("{file} reads wrong"));
            }
        }
        reader.close().await;
        Ok(())
    }

    /// Those of the first file's fragments, in order of number.
    fn holders(&self) -> Vec<&Machine> {
        let mut fragments = blocks(&self.world)[0].1.fragments().to_vec();
        fragments.sort_by_key(|fragment| fragment.number);
        fragments.iter().map(|fragment| self.world.machine(fragment.datanode)).collect()
    }

    /// A failover may end a session. Nothing may be called corrupt.
    async fn retry<T, F: Future<Output = pactfs_types::Result<T>>>(&self, call: impl Fn() -> F) -> Verdict<T> {
        let attempt = || async {
            match call().await {
                Err(error) if error.kind != ErrorKind::Corrupt => Err(error.to_string()),
                outcome => Ok(outcome),
            }
        };
        self.until("a call succeeds", attempt).await?.map_err(|error| error.to_string())
    }

    async fn until<T, F: Future<Output = Verdict<T>>>(&self, what: &str, check: impl Fn() -> F) -> Verdict<T> {
        let (host, deadline) = (&self.world.host, self.world.host.now() + PATIENCE);
        loop {
            match check().await {
                Err(why) if host.now() > deadline => {
                    return Err(format!("waited {PATIENCE:?} in vain until {what}: {why}"));
                }
                Err(_) => {}
                found => return found,
            }
            host.sleep(LOOK_EVERY * 3).await;
        }
    }
}

/// So many in a hundred of its chunks compress, each by a different amount.
fn content(dice: &Dice, bytes: u64, percent_compressible: usize) -> Vec<u8> {
    let seed = dice.roll();
    let mut content =
        Vec::from_iter((0..).flat_map(|word| mix(seed.wrapping_add(word)).to_le_bytes()).take(bytes as usize));
    for chunk in content.chunks_mut(CHUNK_BYTES as usize).filter(|_| dice.percent(percent_compressible)) {
        let kept = dice.below(chunk.len());
        chunk[kept..].fill(7);
    }
    content
}
