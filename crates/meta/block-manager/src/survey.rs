//! A barrier for operators: has every loss from before this moment been made up for?
//!
//! Counters cannot say so. They miss losses that no datanode has reported yet and the blocks of open transactions, and
//! under load they never reach zero, since third copies are always on their way. So a survey goes in four stages.
//!
//! 1. Each datanode probes its disk and tells all that it knows, after the survey began, or else is written off and
//!    leaves the rows. Every earlier loss now shows. No block may be left with a single copy, and no datanode in maintenance.
//!    Each earlier change of a file's copies or coding reaches its blocks.
//! 2. Each block that is being streamed gets what it has so far onto two machines. Then each whole block of an open transaction
//!    that is known by then gets two copies that a commit could count on.
//! 3. Each committed block that is short by then gets all its copies.
//! 4. No block is left on one machine, or in one rack, if the cluster has several.
//!
//! Each stage reads an index of the blocks that concern it, so its time does not grow with the filesystem.
//! Later blocks are not waited for, so it ends under any load. They have two copies, or they could not commit.
//!
//! The caller carries the survey's state from one request to the next. A new coordinator starts it over.

use std::ops::Range;
use std::sync::Arc;

use pactfs_namespace::{Draft, ReadView};
use pactfs_types::block_manager::{Horizon, Response, Survey};
use pactfs_types::config::COPIES_MIN;
use pactfs_types::coordinator::Refusal;
use pactfs_types::{BlockId, Error, NodeName};
use parking_lot::Mutex;

use crate::bad_copies::BadCopies;
use crate::coding::listing::crowded_blocks;
use crate::context::Context;
use crate::copier::Copier;
use crate::forgetting::Forgetter;
use crate::keepers::KeeperFinder;
use crate::pass::{PAGES_PER_REQUEST, TopUp};
use crate::receipts;
use crate::registry::{Datanode, DatanodeTable, Leave, NarrowBlocks, Registry, SurveyMark};
use crate::spread::{confinement, confinement_of, could_be_wider};
use crate::streams::Streams;
use crate::topology::Confinement;
use crate::uncommitted::{OpenBlock, OpenBlocks};

const DEAD_NAMED_MAX: usize = 3;

/// What is not safe yet.
type Hazard = String;

/// The same, with the block that keeps a datanode from being emptied. Its snapshots are sought outside the sequencer.
struct DatanodeHazard(Hazard, Option<BlockId>);

impl From<Hazard> for DatanodeHazard {
    fn from(hazard: Hazard) -> Self {
        Self(hazard, None)
    }
}

pub struct Surveyor {
    pub context: Arc<Context>,
    pub registry: Arc<Registry>,
    pub bad_copies: Arc<BadCopies>,
    pub copier: Arc<Copier>,
    pub open_blocks: Arc<OpenBlocks>,
    pub forgetter: Arc<Forgetter>,
    pub narrow: Arc<NarrowBlocks>,
    pub streams: Arc<Streams>,
    pub keepers: Arc<KeeperFinder>,
    /// The items of deferred work from before the latest survey that may yet ask blocks for more copies.
    pub awaited_work: Arc<Mutex<Range<u64>>>,
}

impl Surveyor {
    /// Takes a survey as far as it can go now. With `only`, it asks whether anything still needs that draining datanode.
    pub async fn survey(self: &Arc<Self>, only: Option<NodeName>, so_far: Option<Survey>) -> Result<Response, Refusal> {
        if let Some(name) = only.filter(|&name| self.registry.read().is(name, |datanode| !datanode.row.draining)) {
            return Err(Error::invalid(format!("the drain of {name} was called off")).into());
        }
        let so_far = so_far.filter(|survey| survey.reign == self.context.reign);
        let is_new = so_far.is_none();
        let mut survey = so_far.unwrap_or_else(|| Survey {
            reign: self.context.reign,
            began: self.registry.write().order_probes(),
            horizon: None,
        });
        if is_new {
            self.registry.read().all().for_each(|datanode| self.context.wakeups.wake(datanode.name));
        }
        // In the sequencer the registry and the rows agree, and the answer is known to be the true coordinator's.
        let (began, awaits_work) = (survey.began, only.is_none() && survey.horizon.is_none());
        let first_stage = move |this: &Self, draft: &mut Draft| {
            let work = if awaits_work { this.survey_deferred_work(draft, is_new) } else { Ok(()) };
            this.survey_datanodes(draft.view(), only, began).and(work.map_err(DatanodeHazard::from))
        };
        let datanodes = self.context.sequence(self, first_stage).await?;
        let datanodes = datanodes.map_err(|DatanodeHazard(hazard, stuck)| {
            hazard + &stuck.map(|block| self.keepers.describe(block)).unwrap_or_default()
        });
        let horizon = survey.horizon.take();
        let outcome = datanodes.and_then(|()| {
            // First, so that a block which is finished meanwhile comes before the horizon.
            let is_drained = |it: &&Datanode| it.row.draining && only.is_none_or(|name| name == it.name);
            let drained = Vec::from_iter(self.registry.read().all().filter(is_drained).map(|it| it.name));
            drained.into_iter().try_for_each(|name| self.streams.check_spared(name))?;
            if only.is_none() && horizon.is_none() {
                self.streams.survey(began)?;
            }
            let horizon = survey.horizon.insert(horizon.unwrap_or_else(|| self.horizon()));
            self.survey_uncommitted(only, horizon)?;
            match only {
                None => self.survey_short(horizon).and_then(|()| self.survey_spread(horizon)),
                Some(name) => self.survey_written_off(name),
            }
        });
        Ok(outcome.map_or_else(|hazard| Response::Surveying { hazard, so_far: Some(survey) }, |()| Response::Done))
    }

    fn horizon(&self) -> Horizon {
        let (mark, position) = (self.registry.write().new_mark(), self.context.store.applied());
        Horizon { mark, position, uncommitted_after: None, short_after: None, spread_after: None }
    }

    fn survey_deferred_work(&self, draft: &Draft, is_new: bool) -> Result<(), Hazard> {
        let mut items = self.awaited_work.lock();
        if is_new {
            items.end = draft.deferred_work_queued();
        }
        draft.skip_to_recopy(&mut items, self.context.config.page);
        require(items.is_empty(), || "changes of files' copies or coding have yet to reach their blocks".to_owned())
    }

    fn survey_datanodes(
        &self,
        view: ReadView,
        only: Option<NodeName>,
        began: SurveyMark,
    ) -> Result<(), DatanodeHazard> {
        let registry = self.registry.read();
        registry.all().find_map(Datanode::dispute).filter(|_| only.is_none()).map_or(Ok(()), Err)?;
        if let Some(Datanode { name, .. }) =
            registry.all().find(|it| only.is_none() && it.leave == Some(Leave::Granted))
        {
            return Err(
                format!("{name} is in maintenance, and may be switched off at any moment; end that first").into()
            );
        }
        let surveyed = registry.all().filter(|datanode| only.is_none_or(|name| name == datanode.name));
        for datanode @ &Datanode { name, .. } in surveyed {
            let has_copies = || view.copies_on(name, None).next().is_some();
            if datanode.row.written_off {
                require(!has_copies(), || format!("{name} is dead, and some blocks still count on it"))?;
                continue;
            }
            datanode.doubt().map_or(Ok(()), Err)?;
            require(datanode.told_all_in >= Some(began), || format!("{name} has yet to report"))?;
            let must_be_empty = only.is_some() || datanode.is_read_only();
            require(!must_be_empty || !has_copies(), || self.state_of_drain(&registry, view, name))?;
            datanode.doubt_about_disk(began).filter(|_| only.is_none()).map_or(Ok(()), Err)?;
        }
        if only.is_none() {
            // What is committed meanwhile is there alone.
            if let Some(confinement) = registry.confinement_by_deaths() {
                let dead = registry.all().filter(|it| !it.stays() && !it.row.draining);
                let dead = Vec::from_iter(dead.take(DEAD_NAMED_MAX).map(|datanode| &*datanode.name)).join(", ");
                let place = confinement.words();
                return Err(
                    format!("the datanodes in service are {place}; start or forget the dead, such as {dead}").into()
                );
            }
            if let Some(((copies, id), _)) = view.short_blocks(0..COPIES_MIN, None).next() {
                if view.block(id).is_some_and(|block| block.is_coded()) {
                    return Err(self.describe_short(id, copies).into());
                }
                let left = if copies == 0 { "no copy; see `pactfs fsck`" } else { "only one copy" };
                return Err(format!("block {id} has {left}").into());
            }
            if let Some((copy, _)) = self.bad_copies.next_rotten(None) {
                return Err(format!("block {} is corrupt; see `pactfs fsck`", copy.block).into());
            }
        }
        Ok(())
    }

    /// No row lists the copies of a datanode that was written off, and they may have become the last.
    fn survey_written_off(&self, name: NodeName) -> Result<(), Hazard> {
        if !self.registry.read().is(name, |datanode| datanode.row.written_off) {
            return Ok(());
        }
        self.open_blocks.doubt_about(name).map_or(Ok(()), Err)?;
        let needed = |_| {
            format!("{name} is dead, and may hold the last copy of some blocks; start it or the other dead datanodes")
        };
        self.forgetter.check_blocks_in_doubt(name, true).map_err(needed)?.map_or(Ok(()), Err)
    }

    /// Why a datanode that is being emptied still has copies.
    fn state_of_drain(&self, registry: &DatanodeTable, view: ReadView, name: NodeName) -> DatanodeHazard {
        let is_moving = registry.all().any(|datanode| self.copier.is_busy(datanode.name));
        let Some(first) = view.copies_on(name, None).next().filter(|_| !is_moving) else {
            return format!("copies are being moved off {name}").into();
        };
        let block = first.block;
        if self.bad_copies.is_rotten((first, name)) {
            return format!("block {block} is corrupt, and {name} has the best copy; see `pactfs fsck`").into();
        }
        let hazard = format!(
            "block {block} has yet to move off {name}; if that lasts it has nowhere to go, \
             since the datanodes that it needs are down, full or too few (see `pactfs df`)"
        );
        DatanodeHazard(hazard, Some(block))
    }

    /// Checks one page, and has its blocks copied without waiting for the background pass.
    fn survey_uncommitted(&self, only: Option<NodeName>, horizon: &mut Horizon) -> Result<(), Hazard> {
        let page = self.open_blocks.page(horizon.uncommitted_after, self.context.config.page);
        let mut at_risk = None;
        for (id, block) in &page {
            let is_ours = only.is_none_or(|name| block.copies.iter().any(|copy| copy.datanode == name));
            let top_up =
                (is_ours && block.heard_in < horizon.mark).then(|| self.open_blocks.protect(*id, block)).flatten();
            at_risk = at_risk.or(top_up.map(|_| id.txn));
            if at_risk.is_none()
                && only.is_none()
                && block.heard_in < horizon.mark
                && let Some(confinement) = self.confinement_at_commit(block)
            {
                let (txn, place) = (id.txn, confinement.words());
                return Err(format!(
                    "open transaction {txn} has blocks {place}, and no other has room; see `pactfs df`"
                ));
            }
            if at_risk.is_none() {
                horizon.uncommitted_after = Some(*id);
            } else if top_up == Some(TopUp::Busy) {
                break;
            }
        }
        if let Some(txn) = at_risk.or_else(|| self.open_blocks.overflowed()) {
            return Err(format!("open transaction {txn} has blocks that are short of copies"));
        }
        require(page.len() < self.context.config.page, || {
            "the blocks of open transactions are being checked".to_owned()
        })
    }

    /// A commit settles for the datanodes that have room.
    fn confinement_at_commit(&self, block: &OpenBlock) -> Option<Confinement> {
        let registry = self.registry.read();
        let judged = receipts::judge(&registry, &self.bad_copies, block.staying(&registry));
        confinement(&registry, &judged?.copies)
    }

    /// Checks one page.
    fn survey_short(&self, horizon: &mut Horizon) -> Result<(), Hazard> {
        let mut short = self.context.view().short_blocks(COPIES_MIN..u8::MAX, horizon.short_after);
        for _ in 0..self.context.config.page {
            let Some((key @ (copies, id), since)) = short.next() else { return Ok(()) };
            require(since > horizon.position, || self.describe_short(id, copies) + &self.keepers.describe(id))?;
            horizon.short_after = Some(key);
        }
        Err("blocks that are short of copies are being checked".to_owned())
    }

    fn describe_short(&self, id: BlockId, redundancy: u8) -> Hazard {
        match self.context.view().block(id).filter(|block| block.is_coded()) {
            None => format!("block {id} has {redundancy} copies, and wants more"),
            Some(_) if redundancy == 0 => format!("block {id} has too few fragments to be read; see `pactfs fsck`"),
            Some(block) if block.stays_coded() => format!("block {id} lacks some of its fragments"),
            Some(_) => format!("block {id} is being decoded into copies"),
        }
    }

    /// Checks some pages.
    fn survey_spread(&self, horizon: &mut Horizon) -> Result<(), Hazard> {
        if self.registry.read().staying_breadth().hosts <= 1 {
            return Ok(());
        }
        let (was_complete, page) = (self.narrow.is_complete(), self.context.config.page * PAGES_PER_REQUEST);
        let mut ids = self.narrow.page(horizon.spread_after, page);
        ids.extend(crowded_blocks(self.context.view(), horizon.spread_after).take(page));
        ids.sort_unstable();
        ids.truncate(page);
        for (id, block) in ids.iter().filter_map(|&id| Some((id, self.context.view().block(id)?))) {
            let registry = self.registry.read();
            let (confined, has_room) = (confinement_of(&registry, &block), could_be_wider(&registry, &block));
            drop(registry);
            if confined.is_some() || has_room {
                self.copier.top_up(id, None);
                let place = confined.unwrap_or(Confinement::Rack).words();
                let why = if has_room { "is being spread" } else { "no other has room yet; see `pactfs status`" };
                let state = if block.is_coded() { "has too many fragments" } else { "is" };
                return Err(format!("block {id} {state} {place}, and {why}"));
            }
        }
        horizon.spread_after = ids.last().copied().filter(|_| was_complete);
        require(was_complete && ids.len() < page, || "the spread of every block is being checked".to_owned())
    }
}

fn require<H>(is_safe: bool, hazard: impl FnOnce() -> H) -> Result<(), H> {
    if is_safe { Ok(()) } else { Err(hazard()) }
}
