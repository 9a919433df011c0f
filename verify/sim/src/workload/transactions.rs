//! The random workload: all kinds of transactions, on so few files that they keep conflicting.

use std::sync::atomic::Ordering::Relaxed;

use futures::future::{join_all, join5};
use pactfs_client::{Client, TO_THE_END};
use pactfs_host::Host;
use pactfs_types::coordinator::Request;
use pactfs_types::op::WriteAt;
use pactfs_types::{ErrorKind, FsPath, Result};

use super::paths::{FILES, FOLDERS};
use crate::history::{ORDER_FILE, Recorder};
use crate::model::{ModelData, ModelEdit, ModelStep, Question};
use crate::world::World;

/// Longer than a ticket lives.
const SLEEP_MS_MAX: u64 = 12_000;

/// Runs a few users on one client, and an observer on another, until the run winds down.
pub async fn run(world: &World, host: &Host, connect: impl Fn() -> Client) {
    let (user, observer) = (FileUser { world, host, client: connect() }, FileUser { world, host, client: connect() });
    let patcher = world.dice.percent(40).then(|| user.work(true));
    let workers = join_all((0..world.dice.within(1..=3)).map(|_| user.work(false)).chain(patcher));
    let rereaders = join_all((0..world.dice.pick(&[0, 0, 0, 2])).map(|_| user.keep_rereading()));
    let opener = join_all(world.knobs.has_open_files.then(|| super::open_files::run(world, host, &user.client)));
    let cloner = join_all(world.knobs.has_tiny_clones.then(|| user.keep_cloning()));
    join5(workers, rereaders, opener, cloner, observer.observe()).await;
    if world.dice.percent(80) {
        user.client.close().await;
    }
}

struct FileUser<'a> {
    world: &'a World,
    host: &'a Host,
    client: Client,
}

impl FileUser<'_> {
    async fn work(&self, only_patches: bool) {
        let World { dice, knobs, is_winding_down, .. } = self.world;
        while !is_winding_down.load(Relaxed) {
            let result = match dice.below(20) {
                _ if only_patches && dice.percent(40) => self.patch_pages().await,
                _ if only_patches => self.patch().await,
                0..7 => self.write_at_once().await,
                7..11 => self.read_and_write().await,
                11 => self.persist().await,
                12..14 => self.only_read().await,
                14..18 => self.query().await,
                _ => self.meddle().await,
            };
            if let Err(error) = result {
                self.world.count(format!("errors: {}", error.kind.name()));
                // The nemesis does not wait for an open transaction's blocks to be repaired, so two losses can take both copies.
                // The operator does wait, so the disks that he replaces are no excuse.
                let may_be_own_block = self.world.accidental_losses() >= 2;
                if error.kind == ErrorKind::Corrupt && !may_be_own_block {
                    self.world.fail(format!("a reader was told: {error}"));
                }
            }
            let rest_ms = if dice.percent(30) { 1 } else { dice.within(1..=knobs.rest_ms) };
            self.host.sleep(std::time::Duration::from_millis(rest_ms)).await;
            self.sit_out_idle_spell().await;
        }
    }

    async fn sit_out_idle_spell(&self) {
        while self.world.is_idle.load(Relaxed) {
            self.host.sleep(self.world.dice.millis(100..=500)).await;
        }
    }

    /// A client that writes is soon kept waiting by a deposed coordinator, and leaves it. One that only reads would
    /// stay for as long as it got answers.
    async fn observe(&self) {
        while !self.world.is_winding_down.load(Relaxed) {
            _ = Recorder::query(&self.world.history, &self.client, None).ask(Question::Size(ORDER_FILE.clone())).await;
            self.host.sleep(self.world.dice.millis(100..=1500)).await;
            self.sit_out_idle_spell().await;
        }
    }

    /// One request, which the coordinator itself runs again after a conflict.
    async fn write_at_once(&self) -> Result<()> {
        let txn = Recorder::begin(&self.world.history, &self.client, None).await?;
        let edits = self.edits(txn.number);
        self.world.check_commit(txn, edits).await
    }

    async fn read_and_write(&self) -> Result<()> {
        let (dice, txn) = (&self.world.dice, Recorder::begin(&self.world.history, &self.client, None).await?);
        for _ in 0..dice.within(1..=4) {
            _ = match dice.below(5) {
                0..2 => txn.ask(self.question()).await?,
                _ => txn.change(self.edits(txn.number)).await?,
            };
            if dice.percent(40) {
                txn.flush().await?;
            }
            self.dawdle(25).await;
        }
        match dice.below(10) {
            0 => txn.abort().await.map(drop),
            1 => Ok(()),
            _ => self.world.check_commit(txn, Vec::new()).await,
        }
    }

    /// Short reads of one file in a row, which any member may locate, with changes to the same bytes in between.
    async fn patch(&self) -> Result<()> {
        let (dice, txn) = (&self.world.dice, Recorder::begin(&self.world.history, &self.client, None).await?);
        let file = self.path(&FILES);
        for _ in 0..dice.within(2..=10) {
            let (file, offset) = (file.clone(), self.offset());
            _ = match dice.below(10) {
                0..7 => txn.ask(Question::Read { file, offset, length: dice.spread(1..=40) }).await?,
                7..9 => {
                    txn.change(vec![ModelEdit::Write { file, at: WriteAt::Offset(offset), data: self.data() }]).await?
                }
                _ => txn.change(self.edits(txn.number)).await?,
            };
            self.dawdle(10).await;
        }
        self.world.check_commit(txn, Vec::new()).await
    }

    /// The same over a file of several pages, where the patches leave most pages clean, so that its map serves most reads.
    async fn patch_pages(&self) -> Result<()> {
        let (dice, txn) = (&self.world.dice, Recorder::begin(&self.world.history, &self.client, None).await?);
        let (file, offset) = (self.path(&FILES[..1]), || dice.below(8) as u64 * 4096 + dice.pick(&[0, 20, 4080]));
        let write = |at, bytes| {
            let data = ModelData((0..bytes).map(|_| dice.roll() as u8).collect());
            ModelEdit::Write { file: file.clone(), at: WriteAt::Offset(at), data }
        };
        if dice.percent(15) {
            let emptied = ModelEdit::Truncate { file: file.clone(), size: 0 };
            return self.world.check_commit(txn, vec![write(0, 1), emptied, write(0, 8 * 4096)]).await;
        }
        for _ in 0..dice.within(2..=10) {
            _ = txn.ask(Question::Read { file: file.clone(), offset: offset(), length: dice.spread(1..=40) }).await?;
            self.dawdle(3).await;
        }
        let start = offset();
        let writes = (0..dice.pick(&[0, 1, 4, 4])).map(|number| write(start + 6 * number, 5));
        self.world.check_commit(txn, writes.collect()).await
    }

    async fn keep_cloning(&self) {
        while !self.world.is_winding_down.load(Relaxed) {
            if self.clone_tiny_pieces().await.is_ok() {
                self.world.count("files cloned in tiny pieces");
            }
            self.host.sleep(self.world.dice.millis(500..=4000)).await;
            self.sit_out_idle_spell().await;
        }
    }

    /// Leaves a file in enough pieces to be compacted, with clones that share them.
    async fn clone_tiny_pieces(&self) -> Result<()> {
        let (dice, txn) = (&self.world.dice, Recorder::begin(&self.world.history, &self.client, None).await?);
        let (file, stride) = (self.path(&FILES), dice.within(8..=40));
        let write = |at, bytes| {
            let data = ModelData((0..bytes).map(|_| dice.roll() as u8).collect());
            ModelEdit::Write { file: file.clone(), at: WriteAt::Offset(at), data }
        };
        let ground = dice.percent(70).then(|| write(0, 40 * stride));
        let writes = ground.into_iter().chain((0..40).map(|nth| write(nth * stride, dice.within(1..=7))));
        let targets = (0..3).map(|_| self.path(&FILES)).filter(|to| *to != file);
        let clones = targets.map(|to| ModelEdit::Clone { from: file.clone(), to });
        self.world.check_commit(txn, writes.chain(clones).collect()).await
    }

    /// Keeps one file in its client's cache, while everybody changes it.
    async fn keep_rereading(&self) {
        while !self.world.is_winding_down.load(Relaxed) {
            _ = self.reread().await;
            self.host.sleep(self.world.dice.millis(1..=600)).await;
            self.sit_out_idle_spell().await;
        }
    }

    async fn reread(&self) -> Result<()> {
        let (dice, txn) = (&self.world.dice, Recorder::begin(&self.world.history, &self.client, None).await?);
        let file = self.path(&FILES[..1]);
        _ = txn.ask(Question::Size(ORDER_FILE.clone())).await?;
        for _ in 0..dice.within(1..=6) {
            self.dawdle(5).await;
            _ = txn
                .ask(Question::Read { file: file.clone(), offset: self.offset(), length: dice.spread(1..=40) })
                .await?;
        }
        if dice.percent(70) {
            return Ok(());
        }
        // Only a file without holes is cached.
        let data = ModelData((0..dice.spread(1..=500)).map(|_| dice.roll() as u8).collect());
        let cut = dice.percent(30).then(|| ModelEdit::Truncate { file: file.clone(), size: data.0.len() as u64 });
        let write = ModelEdit::Write { file, at: WriteAt::Offset(0), data };
        self.world.check_commit(txn, [write].into_iter().chain(cut).collect()).await
    }

    /// Reads the order file, which every commit changes, and tries until it wins. That often takes a turn.
    async fn persist(&self) -> Result<()> {
        let (history, client) = (&self.world.history, &self.client);
        let mut txn = Recorder::begin(history, client, None).await?;
        loop {
            _ = txn.ask(Question::Size(ORDER_FILE.clone())).await?;
            self.dawdle(60).await;
            let tried = txn.id();
            match self.world.check_commit(txn, Vec::new()).await {
                Err(error) if error.kind == ErrorKind::Conflict && !self.world.is_winding_down.load(Relaxed) => {}
                result => return result,
            }
            txn = Recorder::begin_again(history, client, tried).await?;
        }
    }

    async fn only_read(&self) -> Result<()> {
        let dice = &self.world.dice;
        let txn =
            Recorder::begin(&self.world.history, &self.client, self.snapshot().filter(|_| dice.percent(40))).await?;
        _ = txn.ask(Question::Size(ORDER_FILE.clone())).await?;
        for _ in 0..dice.within(1..=4) {
            self.dawdle(50).await;
            _ = txn.ask(self.question()).await?;
        }
        if dice.percent(50) { txn.finish_reading().await } else { Ok(()) }
    }

    async fn query(&self) -> Result<()> {
        let dice = &self.world.dice;
        let question = if dice.percent(30) { Question::Size(ORDER_FILE.clone()) } else { self.question() };
        let at = self.snapshot().filter(|_| dice.percent(15));
        Recorder::query(&self.world.history, &self.client, at).ask(question).await.map(drop)
    }

    /// Asks after somebody's recent transaction, and may first abort it or end its session.
    async fn meddle(&self) -> Result<()> {
        let World { dice, history, .. } = self.world;
        let number = history.records().len().saturating_sub(dice.spread(1..=32) as usize);
        let Some(txn) = history.records().get(number).and_then(|record| record.txn) else { return Ok(()) };
        if dice.percent(15) {
            self.client.request(&Request::CloseSession { session: txn.session }).await?;
        }
        match dice.percent(40) {
            true => history.learn(number, self.client.abort(txn)).await.map(drop),
            false => history.learn(number, self.client.outcome(txn)).await.map(drop),
        }
    }

    /// Stays open for a while, perhaps across a failover or past the life of its tickets.
    async fn dawdle(&self, percent: usize) {
        if self.world.dice.percent(percent) && !self.world.is_winding_down.load(Relaxed) {
            let most_ms = self.world.dice.pick(&[1000, 4000, 4000, SLEEP_MS_MAX]);
            self.host.sleep(self.world.dice.millis(10..=most_ms)).await;
        }
    }

    fn question(&self) -> Question {
        let dice = &self.world.dice;
        match dice.below(12) {
            0..5 => Question::Read { file: self.path(&FILES), offset: 0, length: TO_THE_END },
            5..8 => Question::Read { file: self.path(&FILES), offset: self.offset(), length: dice.spread(1..=500) },
            8 => Question::Size(self.path(&FILES)),
            9 => Question::List(self.path(&FOLDERS)),
            10 => Question::List(FsPath::root()),
            _ => Question::Snapshots,
        }
    }

    fn edits(&self, number: usize) -> Vec<ModelEdit> {
        (0..self.world.dice.pick(&[1, 1, 2])).map(|_| self.edit(number)).collect()
    }

    fn edit(&self, number: usize) -> ModelEdit {
        let (dice, file) = (&self.world.dice, self.path(&FILES));
        let paths: &[&str] = if dice.percent(25) { &FOLDERS } else { &FILES };
        let from = self.path(paths);
        let to = std::iter::repeat_with(|| self.path(paths)).find(|to| *to != from).expect("there are others");
        match dice.below(24) {
            0..9 => ModelEdit::Write { file, at: WriteAt::Offset(self.offset()), data: self.data() },
            9..13 => ModelEdit::Write { file, at: WriteAt::End, data: self.data() },
            13..15 => ModelEdit::Truncate { file, size: self.offset() },
            15 => ModelEdit::SetCopies { file, copies: dice.pick(&[2, 3]) },
            16..18 => ModelEdit::Rename { from, to },
            18..20 => ModelEdit::Clone { from, to },
            20..22 => ModelEdit::Remove(from),
            22 => self.snapshot().map_or(ModelEdit::Remove(from), ModelEdit::DeleteSnapshot),
            _ => ModelEdit::CreateSnapshot(format!("s{number}")),
        }
    }

    fn path(&self, paths: &[&str]) -> FsPath {
        self.world.dice.pick(paths).parse().expect("it is a path")
    }

    fn offset(&self) -> u64 {
        self.world.dice.spread(1..=if self.world.dice.percent(5) { 100_000 } else { 500 }) - 1
    }

    /// Now and then of several blocks, with stretches that compress and stretches that do not.
    fn data(&self) -> ModelData {
        let dice = &self.world.dice;
        let bytes = if dice.percent(3) { dice.within(40_000..=140_000) } else { dice.spread(1..=300) } as usize;
        let words: Vec<_> = (0..bytes.div_ceil(8)).map(|_| dice.roll().to_le_bytes()).collect();
        let mut data = words.as_flattened()[..bytes].to_vec();
        for stretch in data.chunks_mut(25_000).filter(|stretch| stretch.len() > 100 && stretch[0] % 3 > 0) {
            stretch.iter_mut().for_each(|byte| *byte &= 0x0f);
        }
        ModelData(data.into())
    }

    /// The name of one of the last snapshots that anyone tried to make.
    fn snapshot(&self) -> Option<String> {
        let records = self.world.history.records();
        let steps = records.iter().flat_map(|record| {
            record.steps.iter().map(|(step, _)| step).chain(record.commit.iter().map(|(_, step)| step))
        });
        let edits = steps.flat_map(|step| if let ModelStep::Change(edits) = step { &edits[..] } else { &[] });
        let names = edits.filter_map(|edit| if let ModelEdit::CreateSnapshot(name) = edit { Some(name) } else { None });
        let recent: Vec<_> = names.rev().take(3).collect();
        recent.get(self.world.dice.below(recent.len())).map(|name| (*name).clone())
    }
}
