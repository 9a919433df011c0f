//! Maintenance: a machine or a rack may be away until a deadline, and is not repaired around.
//!
//! Its datanodes take no copies and are not written off. So their copies stay in the rows, and on their return an inventory compares
//! lists and reads no bytes, as after any restart. It is granted only after a walk over their copies has found each block with a
//! *margin* elsewhere: two copies on different machines, or ten fragments. A block that has too few copies for that gets another first, and one that
//! later lacks its margin is repaired. The blocks of open transactions are given one too, and writers move those that they are filling, since a task may have worked on them for hours.
//!
//! What has been granted is in one row. A request that is still being checked is in memory, and lapses when nobody asks after it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::Instant;
use pactfs_namespace::{Block, Draft, Key, Table};
use pactfs_types::block_manager::{HostOrRack, Maintenance, Response};
use pactfs_types::config::COPIES_MIN;
use pactfs_types::coordinator::Refusal;
use pactfs_types::{BlockId, Error, Format, NodeName};
use parking_lot::Mutex;

use crate::bad_copies::BadCopies;
use crate::context::Context;
use crate::copier::Copier;
use crate::pass::{PAGES_PER_REQUEST, PassCursor, TopUp, page_of_copies};
use crate::registry::{Datanode, Leave, Registry};
use crate::streams::Streams;
use crate::topology::Breadth;
use crate::uncommitted::OpenBlocks;

/// For longer than this, a machine should be drained.
const LASTS_MAX: Duration = Duration::from_secs(7 * 24 * 3600);
/// The [redundancy](Block::redundancy) of ten fragments.
const CODED_REDUNDANCY_MIN: u8 = 3;
/// How many heartbeats a request outlives the last asking after it. It waits as long for a copy to be begun.
const PATIENCE_HEARTBEATS: u32 = 20;

/// Each maintenance as it was granted, and its end by the wall clock.
type Row = Vec<(Maintenance, Duration)>;

fn row_key() -> Key {
    Key::new(Table::Maintenance)
}

/// A block that a request checks.
#[derive(Clone, Copy)]
enum Step {
    /// These come first, so that one which is committed meanwhile is met among the others.
    Open(BlockId),
    Held(NodeName, BlockId),
    /// These come last, since the copies of a datanode that is written off leave the rows, and their blocks then fall short.
    Short(u8, BlockId),
}

impl Step {
    fn block(self) -> BlockId {
        let (Self::Open(id) | Self::Held(_, id) | Self::Short(_, id)) = self;
        id
    }
}

/// A request whose blocks are being checked.
#[derive(Clone, Default)]
struct Application {
    /// One that lapses or is refused, and is made again, gets another, since its datanodes counted as holders meanwhile.
    number: u64,
    asked_at: Instant,
    /// Whether all that was sequenced before it was asked for has been decided.
    follows_earlier_batches: bool,
    after: Option<Step>,
    /// Its own datanodes that may hold more than the rows say.
    unlisted: Vec<NodeName>,
    /// The datanodes whose copies the walk may have counted on.
    counted_on: BTreeSet<NodeName>,
    /// Since when it has waited for the next block.
    stuck_since: Option<Instant>,
}

#[derive(Default)]
struct State {
    deadlines: BTreeMap<HostOrRack, Instant>,
    applications: BTreeMap<HostOrRack, Application>,
    last_number: u64,
}

impl State {
    /// Our record of `application`, unless it has lapsed.
    fn kept(&mut self, of: &HostOrRack, application: &Application) -> Option<&mut Application> {
        self.applications.get_mut(of).filter(|kept| kept.number == application.number)
    }
}

pub struct Maintainer {
    context: Arc<Context>,
    registry: Arc<Registry>,
    bad_copies: Arc<BadCopies>,
    copier: Arc<Copier>,
    open_blocks: Arc<OpenBlocks>,
    streams: Arc<Streams>,
    /// Taken before the registry's lock.
    state: Mutex<State>,
}

fn is_at_hand(datanode: &Datanode) -> bool {
    datanode.is_accounted_for() && !datanode.is_in_maintenance()
}

impl Maintainer {
    pub fn load(
        context: &Arc<Context>,
        registry: &Arc<Registry>,
        bad_copies: &Arc<BadCopies>,
        copier: &Arc<Copier>,
        open_blocks: &Arc<OpenBlocks>,
        streams: &Arc<Streams>,
    ) -> Arc<Self> {
        let this = Self {
            context: context.clone(),
            registry: registry.clone(),
            bad_copies: bad_copies.clone(),
            copier: copier.clone(),
            open_blocks: open_blocks.clone(),
            streams: streams.clone(),
            state: Mutex::default(),
        };
        // A clock that is behind can begin it anew, but no more.
        let deadline = |(Maintenance { of, lasts }, ends): (_, Duration)| {
            (of, context.host.now() + ends.saturating_sub(context.host.wall_clock()).min(lasts))
        };
        let row: Row = context.view().get(&row_key()).unwrap_or_default();
        this.change(|state| state.deadlines = row.into_iter().map(deadline).collect());
        Arc::new(this)
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let result = change(&mut state);
        let granted = state.deadlines.keys().map(|of| (of.clone(), Leave::Granted));
        let asked = state.applications.keys().map(|of| (of.clone(), Leave::Asked));
        self.registry.write().set_leaves(granted.chain(asked).collect());
        result
    }

    /// Grants it for so long, or ends it.
    fn record(&self, draft: &mut Draft, of: &HostOrRack, lasts: Option<Duration>) {
        let (host, before) = (&self.context.host, draft.view().get::<Row>(&row_key()));
        let mut row = Vec::from_iter(before.iter().flatten().filter(|(granted, _)| granted.of != *of).cloned());
        row.extend(lasts.map(|lasts| (Maintenance { of: of.clone(), lasts }, host.wall_clock() + lasts)));
        if !row.is_empty() {
            draft.set(row_key(), &row);
        } else if before.is_some() {
            draft.remove(row_key());
        }
        self.change(|state| {
            state.applications.remove(of);
            state.deadlines.remove(of);
            state.deadlines.extend(lasts.map(|lasts| (of.clone(), host.now() + lasts)));
        });
    }

    pub fn list(&self) -> Vec<Maintenance> {
        let now = self.context.host.now();
        self.state.lock().deadlines.iter().map(|(of, &end)| Maintenance { of: of.clone(), lasts: end - now }).collect()
    }

    pub async fn end(self: &Arc<Self>, of: HostOrRack) -> Result<(), Refusal> {
        let granted = self.list();
        if granted.iter().all(|it| it.of != of) {
            let registry = self.registry.read();
            let names = registry.names_in(&of)?;
            let overlaps = |other: &&Maintenance| names.iter().any(|&name| registry.is(name, |it| it.is_in(&other.of)));
            if let Some(Maintenance { of: other, .. }) = granted.iter().find(overlaps) {
                return Err(Error::invalid(format!("the maintenance is of {other}, not of {of}; end that")).into());
            }
        }
        tracing::info!(%of, "an administrator has ended a maintenance");
        self.context.sequence(self, move |this, draft| this.record(draft, &of, None)).await
    }

    /// Checks some pages of blocks, and grants the maintenance after the last.
    pub async fn start(self: &Arc<Self>, wish: Maintenance) -> Result<Response, Refusal> {
        if self.context.view().format_in_force() < Some(Format(4)) {
            return Err(Error::before_finalize("maintenance").into());
        }
        if wish.lasts.is_zero() || wish.lasts > LASTS_MAX {
            return Err(Error::invalid("give a time of up to 7 days; for longer, drain the datanodes").into());
        }
        let (of, asked_at) = (wish.of.clone(), self.context.host.now());
        let names = self.registry.read().names_in(&of)?;
        // From here on they get no new copies, which the walk could miss.
        let mut application = self.change(|state| {
            state.last_number += 1;
            let new = Application { number: state.last_number, ..Application::default() };
            let application = state.applications.entry(of.clone()).or_insert(new);
            application.asked_at = asked_at;
            application.clone()
        });
        if !application.follows_earlier_batches {
            // The walk reads decided rows, and a batch that is under way may give up a copy for one that is about to go.
            self.context.sequence(self, |_, _| ()).await?;
            application.follows_earlier_batches = true;
        }
        let (this, place) = (self.clone(), of.clone());
        let checking = move || (this.check_pages(&place, &names, &mut application), application);
        let (outcome, application) = self.context.host.blocking(checking).await;
        if let Some(why) = outcome.inspect_err(|_| _ = self.change(|state| state.applications.remove(&of)))? {
            let application = Application { asked_at: self.context.host.now(), ..application };
            if let Some(kept) = self.state.lock().kept(&of, &application) {
                *kept = application;
            }
            return Ok(Response::Waiting(why));
        }
        let grant = move |this: &Self, draft: &mut Draft| {
            if this.state.lock().kept(&of, &application).is_none() {
                return Response::Waiting("the request lapsed while it was being checked".into());
            }
            let gone = application.counted_on.iter().find(|&&name| !this.registry.read().is(name, is_at_hand));
            if let Some(name) = gone {
                return Response::Waiting(format!("{name} has just gone away"));
            }
            tracing::info!(%of, lasts = ?wish.lasts, "an administrator has begun a maintenance");
            this.record(draft, &of, Some(wish.lasts));
            Response::Done
        };
        self.context.sequence(self, grant).await
    }

    /// Returns `None` at the end of the walk, or else what to wait for.
    fn check_pages(
        &self,
        of: &HostOrRack,
        names: &[NodeName],
        application: &mut Application,
    ) -> Result<Option<String>, Error> {
        let registry = self.registry.read();
        if let Some(doubt) =
            registry.all().filter(|it| it.is_live() && !it.hangs() && !it.is_in_maintenance()).find_map(Datanode::doubt)
        {
            return Ok(Some(doubt));
        }
        let serving = registry.all().filter(|it| is_at_hand(it) && it.stays());
        if Breadth::of_many(serving.map(|it| it.site)).hosts < COPIES_MIN.into() {
            return Err(Error::invalid(format!("without {of}, no two machines would be left to hold copies")));
        }
        let at_hand = BTreeSet::from_iter(registry.all().filter(|it| is_at_hand(it)).map(|it| it.name));
        let may_hold_more = |it: &Datanode| it.row.written_off || !it.row.inventoried;
        let unlisted = Vec::from_iter(names.iter().copied().filter(|&name| registry.is(name, may_hold_more)));
        drop(registry);
        if let Err(need) = names.iter().try_for_each(|&name| self.streams.check_spared(name)) {
            return Ok(Some(need));
        }
        if !application.counted_on.is_subset(&at_hand) || application.unlisted != unlisted {
            application.after = None;
        }
        (application.counted_on, application.unlisted) = (at_hand, unlisted);

        let rows = self.context.config.page * PAGES_PER_REQUEST;
        let page = self.page_to_check(names, application.after, rows);
        let open = page.iter().filter_map(|step| if let Step::Open(id) = step { Some(*id) } else { None });
        let being_copied = BTreeSet::from_iter(open.filter(|&id| self.open_blocks.seek_margin(id, is_at_hand)));
        let without_margin = |id| self.context.view().block(id).filter(|block| !self.has_margin(id, block, is_at_hand));
        for (nth, &step) in page.iter().enumerate() {
            let id = step.block();
            if being_copied.contains(&id) {
                return Ok(Some(format!("open transaction {} has blocks that need another copy first", id.txn)));
            }
            if let Some(block) = without_margin(id) {
                if self.is_worth_copying(of, &block) {
                    let is_due = |&id: &BlockId| without_margin(id).is_some_and(|it| self.is_worth_copying(of, &it));
                    if self.order_margins(page[nth..].iter().map(|step| step.block()).filter(is_due)) {
                        application.stuck_since = None;
                    }
                    let now = self.context.host.now();
                    if now - *application.stuck_since.get_or_insert(now) < self.patience() {
                        return Ok(Some(format!("block {id} needs another copy first")));
                    }
                }
                return Err(self.refusal(of, id, &block));
            }
            (application.after, application.stuck_since) = (Some(step), None);
        }
        Ok(page.get(rows - 1).map(|step| match step {
            Step::Open(_) => "the blocks of open transactions are being checked".to_owned(),
            Step::Held(name, _) => format!("the blocks on {name} are being checked"),
            Step::Short(..) => "blocks that are short of copies are being checked".to_owned(),
        }))
    }

    /// Lost blocks are passed over, or they would prevent every maintenance.
    fn page_to_check(&self, names: &[NodeName], after: Option<Step>, rows: usize) -> Vec<Step> {
        let (open, held) = (
            |after| self.open_blocks.page(after, rows),
            |after| page_of_copies(self.context.view(), names, after, rows),
        );
        let (open, held, short_after) = match after {
            None => (open(None), held(None), None),
            Some(Step::Open(id)) => (open(Some(id)), held(None), None),
            Some(Step::Held(name, id)) => (Vec::new(), held(Some((name, id))), None),
            Some(Step::Short(left, id)) => (Vec::new(), Vec::new(), Some((left, id))),
        };
        let short = self.context.view().short_blocks(1..CODED_REDUNDANCY_MIN, short_after);
        let short = short.map(|((left, id), _)| Step::Short(left, id));
        let held = held.into_iter().map(|(name, id)| Step::Held(name, id));
        open.into_iter().map(|(id, _)| Step::Open(id)).chain(held).chain(short).take(rows).collect()
    }

    /// Whether a block is to be given its margin. It is not if another of its holders is away, which may soon be back. Nor if it
    /// has two copies in one of only two racks, as half of all blocks then have.
    fn is_worth_copying(&self, of: &HostOrRack, block: &Block) -> bool {
        let registry = self.registry.read();
        let holders = block.holders().filter_map(|name| registry.get(name));
        let (inside, outside): (Vec<_>, Vec<_>) = holders.partition(|it| it.is_in(of));
        let could_be_apart = inside.len() < 2 || matches!(of, HostOrRack::Host(_)) || registry.breadth().0 > 1;
        block.is_short() || could_be_apart && outside.into_iter().all(is_at_hand)
    }

    /// Orders copies of these blocks until the datanodes are busy. Returns whether the first is being copied, or waits its turn.
    fn order_margins(&self, blocks: impl Iterator<Item = BlockId>) -> bool {
        let mut blocks = blocks.peekable();
        let first = blocks.peek().copied();
        let held_up = blocks.find(|&id| self.copier.top_up(id, None) == TopUp::Busy);
        first.is_some_and(|id| self.copier.is_being_fetched(id))
            || held_up == first && self.registry.read().all().any(|it| self.copier.is_busy(it.name))
    }

    fn patience(&self) -> Duration {
        self.context.config.heartbeat * PATIENCE_HEARTBEATS
    }

    fn refusal(&self, of: &HostOrRack, id: BlockId, block: &Block) -> Error {
        let registry = self.registry.read();
        let margin = if block.is_coded() { "ten fragments" } else { "two copies on different machines" };
        let mut others = block.holders().filter_map(|name| registry.get(name)).filter(|it| !it.is_in(of));
        let advice = match others.find(|it| !is_at_hand(it)) {
            Some(other) if other.is_in_maintenance() => format!("end the maintenance of {} first", other.name),
            Some(other) => format!("{} is away too, so bring that back or wait for its repair", other.name),
            None if self.bad_copies.is_short(id, block, |_| true) => "run `pactfs admin wait-safe` first".to_owned(),
            None => "no other machine or rack can take a copy; see `pactfs df`".to_owned(),
        };
        Error::invalid(format!("without {of}, block {id} would not have {margin}; {advice}"))
    }

    fn has_margin(&self, id: BlockId, block: &Block, counts: fn(&Datanode) -> bool) -> bool {
        let registry = self.registry.read();
        let intact = self.bad_copies.intact(id, &block.copies);
        let holders =
            intact.iter().filter_map(|&name| registry.get(name)).filter(|it| counts(it) && !it.row.written_off);
        Breadth::of_many(holders.map(|it| it.site)).hosts >= COPIES_MIN.into()
            || block.is_coded()
                && self.bad_copies.redundancy(id, block, |name| registry.is(name, counts)) >= CODED_REDUNDANCY_MIN
    }

    pub async fn run(self: Arc<Self>) {
        let mut cursor = PassCursor::default();
        loop {
            self.context.tick().await;
            self.end_overdue().await;
            let is_excused = |it: &&Datanode| it.leave == Some(Leave::Granted);
            let names = Vec::from_iter(self.registry.read().all().filter(is_excused).map(|it| it.name));
            if !names.is_empty() && cursor.is_due() {
                let this = self.clone();
                cursor = self.context.host.blocking(move || this.restore_margins(&names, cursor)).await;
            }
        }
    }

    async fn end_overdue(self: &Arc<Self>) {
        let now = self.context.host.now();
        self.change(|state| state.applications.retain(|_, it| now - it.asked_at < self.patience()));
        let overdue = |this: &Self| this.list().into_iter().filter(|it| it.lasts.is_zero());
        if overdue(self).next().is_some() {
            let end_all = move |this: &Self, draft: &mut Draft| {
                for Maintenance { of, .. } in overdue(this) {
                    tracing::warn!(%of, "a maintenance has run out");
                    this.record(draft, &of, None);
                }
            };
            _ = self.context.sequence(self, end_all).await;
        }
    }

    /// A block can have all its copies and yet no margin, as when it was sent before the maintenance and committed after.
    fn restore_margins(
        &self,
        names: &[NodeName],
        mut cursor: PassCursor<(NodeName, BlockId)>,
    ) -> PassCursor<(NodeName, BlockId)> {
        let page = page_of_copies(self.context.view(), names, cursor.after, self.context.config.page);
        cursor.step(&page, self.context.config.page, |nth| {
            let (_, id) = page[nth];
            // A request that is still being checked may be refused, and should then have cost no repair.
            let counts = |it: &Datanode| it.leave != Some(Leave::Granted) && !it.row.written_off;
            let is_safe = |block| self.has_margin(id, &block, counts);
            if self.context.view().block(id).is_none_or(is_safe) {
                TopUp::Ordered(0)
            } else {
                self.copier.top_up(id, None)
            }
        });
        cursor
    }
}
