//! Forgetting a datanode, after which its operator is free to wipe it.
//!
//! The rows do not show all that it holds: a written-off datanode's copies are dropped from them as soon as another
//! datanode has the block, and that other may have been lost since. So are those of a disk that is not mounted. So unless
//! all its copies were moved off it, it is forgotten only when *every* block has an intact copy on a disk that has just
//! been probed. Indexes find all that might not: those on datanodes that are in doubt, those with corrupt copies, and the shortest.

use std::collections::BTreeMap;
use std::sync::Arc;

use pactfs_host::Instant;
use pactfs_namespace::{Block, Draft};
use pactfs_types::block_manager::{JUST_WRITTEN_OFF, Response};
use pactfs_types::config::COPIES_MIN;
use pactfs_types::coordinator::Refusal;
use pactfs_types::{BlockId, Error, NodeName};
use parking_lot::Mutex;

use crate::bad_copies::BadCopies;
use crate::context::Context;
use crate::pass::{PAGES_PER_REQUEST, page_of_copies};
use crate::registry::{Datanode, Presence, Registry, SurveyMark};
use crate::streams::Streams;
use crate::uncommitted::OpenBlocks;
use crate::verdicts::Reclaimer;

/// What was found for an operator who has not asked for this many heartbeats is out of date.
const ABANDONED_HEARTBEATS: u32 = 200;

/// A block to check. One that loses a copy meanwhile can only pass to a later stage.
#[derive(Clone, Copy)]
enum Step {
    Held(NodeName, BlockId),
    Rotten(BlockId),
    Short(u8, BlockId),
}

fn doubt_about(datanode: &Datanode, probed_since: Option<SurveyMark>) -> Option<String> {
    datanode.doubt().or_else(|| datanode.doubt_about_disk(probed_since?))
}

/// How far the check of the blocks has come.
#[derive(Clone, Copy)]
struct Forgetting {
    /// When the probes began, if it waits for any.
    began: Option<SurveyMark>,
    after: Option<Step>,
    asked_at: Instant,
}

pub struct Forgetter {
    context: Arc<Context>,
    registry: Arc<Registry>,
    bad_copies: Arc<BadCopies>,
    open_blocks: Arc<OpenBlocks>,
    streams: Arc<Streams>,
    reclaimer: Arc<Reclaimer>,
    forgettings: Mutex<BTreeMap<NodeName, Forgetting>>,
}

impl Forgetter {
    pub fn new(
        context: &Arc<Context>,
        registry: &Arc<Registry>,
        bad_copies: &Arc<BadCopies>,
        open_blocks: &Arc<OpenBlocks>,
        streams: &Arc<Streams>,
        reclaimer: &Arc<Reclaimer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            registry: registry.clone(),
            bad_copies: bad_copies.clone(),
            open_blocks: open_blocks.clone(),
            streams: streams.clone(),
            reclaimer: reclaimer.clone(),
            forgettings: Mutex::default(),
        })
    }

    /// One page of the work of forgetting a datanode.
    pub async fn forget_page(self: &Arc<Self>, name: NodeName, force: bool) -> Result<Response, Refusal> {
        // One that came back empty may only have had its disk unmounted.
        let may_hold_more = |it: &Datanode| !it.row.draining || it.row.has_unlisted || !it.row.inventoried;
        // A refusal is to change nothing, so it looks before it writes the datanode off, as well as after.
        let has_copies = self.context.view().copies_on(name, None).next().is_some();
        let is_next = |it: &Datanode| it.presence == Presence::Down && !it.row.written_off;
        let must_look = !force && self.registry.read().is(name, |it| is_next(it) && (has_copies || may_hold_more(it)));
        if must_look && let Some(doubt) = self.check_blocks_in_doubt(name, false)? {
            return Ok(Response::Waiting(doubt));
        }
        if let Some(doubt) =
            self.context.sequence(self, move |this, draft| this.unlist_page(draft, name, force)).await??
        {
            return Ok(Response::Waiting(doubt));
        }
        if !force
            && let Some(doubt) = self.streams.check_spared(name).err().or_else(|| self.open_blocks.doubt_about(name))
        {
            return Ok(Response::Waiting(doubt));
        }
        let must_look = !force && self.registry.read().is(name, may_hold_more);
        if must_look && let Some(doubt) = self.check_blocks_in_doubt(name, true)? {
            return Ok(Response::Waiting(doubt));
        }
        let remove = move |this: &Self, draft: &mut Draft| {
            let mut registry = this.registry.write();
            let has_copies = draft.view().copies_on(name, None).next().is_some();
            if has_copies || registry.is(name, |datanode| !datanode.row.written_off) {
                return Response::Waiting(format!("{name} has come back"));
            }
            tracing::info!(datanode = %name, "datanode is forgotten");
            registry.remove_row(draft, name);
            Response::Done
        };
        self.context.sequence(self, remove).await
    }

    /// Takes a page of its copies out of the rows. Returns `None` if there were none left, or else what to wait for.
    fn unlist_page(&self, draft: &mut Draft, name: NodeName, force: bool) -> Result<Option<String>, Error> {
        {
            let mut registry = self.registry.write();
            let Some(datanode) = registry.get(name) else { return Ok(None) };
            match datanode.presence {
                Presence::Down if datanode.row.written_off => {}
                Presence::Down => {
                    registry.edit_row(draft, name, |row| row.written_off = true);
                    return Ok(Some(JUST_WRITTEN_OFF.to_owned()));
                }
                Presence::Presumed => return Ok(Some(format!("{name} may still be running"))),
                Presence::Reporting => {
                    let why = format!("{name} is still reporting; drain it, stop it, wait 2 s, and forget it");
                    return Err(Error::invalid(why));
                }
            }
        }
        let copies: Vec<_> = draft.view().copies_on(name, None).take(self.context.config.page).collect();
        for &copy in &copies {
            if let Some(block) = draft.view().block(copy.block).filter(|_| !force)
                && let Some(doubt) = self.doubt_about_others(name, copy.block, &block, None)?
            {
                return Ok(Some(doubt));
            }
            self.reclaimer.unlist(draft, name, copy);
        }
        let doomed: Vec<_> = draft.view().doomed_on(name, None).take(self.context.config.page).collect();
        doomed.iter().for_each(|&copy| draft.clear_doomed(name, copy));
        Ok((!(copies.is_empty() && doomed.is_empty())).then(|| format!("the copies on {name} are being given up")))
    }

    /// Takes the next step. Returns `None` once no block needs `name`, or else what to wait for.
    pub fn check_blocks_in_doubt(&self, name: NodeName, probes: bool) -> Result<Option<String>, Error> {
        let now = self.context.host.now();
        let is_fresh = |it: &Forgetting| now - it.asked_at < self.context.config.heartbeat * ABANDONED_HEARTBEATS;
        let so_far = self.forgettings.lock().remove(&name).filter(|it| is_fresh(it) && it.began.is_some() == probes);
        let (began, mut after) = so_far
            .map_or_else(|| (probes.then(|| self.registry.write().order_probes()), None), |it| (it.began, it.after));
        let registry = self.registry.read();
        let is_doubted = |it: &&Datanode| it.name == name || doubt_about(it, began).is_some();
        let doubted = Vec::from_iter(registry.all().filter(is_doubted).map(|it| it.name));
        // One that is bringing copies back could add some behind the walk.
        let may_resume = !registry.all().any(|it| it.is_live() && !it.hangs() && !it.row.inventoried);
        drop(registry);
        after.take_if(|_| !may_resume);

        let rows = self.context.config.page * PAGES_PER_REQUEST;
        let (page, mut doubt) = (self.page_in_doubt(&doubted, after, rows), None);
        for &step in &page {
            let (Step::Held(_, id) | Step::Rotten(id) | Step::Short(_, id)) = step;
            if let Some(block) = self.context.view().block(id) {
                doubt = self.doubt_about_others(name, id, &block, began)?;
            }
            if doubt.is_some() {
                break;
            }
            after = Some(step).filter(|_| may_resume);
        }
        if doubt.is_none() && page.len() < rows {
            return Ok(None);
        }
        self.forgettings.lock().insert(name, Forgetting { began, after, asked_at: now });
        Ok(doubt.or_else(|| Some("blocks are being checked for another copy".to_owned())))
    }

    fn page_in_doubt(&self, doubted: &[NodeName], after: Option<Step>, rows: usize) -> Vec<Step> {
        let view = self.context.view();
        let (held, rotten) =
            (|after| page_of_copies(view, doubted, after, rows), |after| self.bad_copies.rotten_blocks(after, rows));
        let (held, rotten, short_after) = match after {
            None => (held(None), rotten(None), None),
            Some(Step::Held(name, id)) => (held(Some((name, id))), rotten(None), None),
            Some(Step::Rotten(id)) => (Vec::new(), rotten(Some(id)), None),
            Some(Step::Short(left, id)) => (Vec::new(), Vec::new(), Some((left, id))),
        };
        let short = view.short_blocks(0..COPIES_MIN, short_after).map(|((left, id), _)| Step::Short(left, id));
        let held = held.into_iter().map(|(name, id)| Step::Held(name, id));
        held.chain(rotten.into_iter().map(Step::Rotten)).chain(short).take(rows).collect()
    }

    /// `None` if another datanode surely has the block, or else what must be learnt first. Fails if waiting cannot help.
    fn doubt_about_others(
        &self,
        name: NodeName,
        id: BlockId,
        block: &Block,
        probed_since: Option<SurveyMark>,
    ) -> Result<Option<String>, Error> {
        let registry = self.registry.read();
        let doubt = |it: &Datanode| doubt_about(it, probed_since);
        if self.bad_copies.redundancy(id, block, |other| other != name && registry.is(other, |it| doubt(it).is_none()))
            > 0
        {
            return Ok(None);
        }
        // One that has come back may have a copy that the rows no longer list.
        if let Some(doubt) = registry.all().filter(|it| it.is_live()).find_map(doubt) {
            return Ok(Some(doubt));
        }
        let is_away = |&(other, nonce): &(NodeName, u32)| {
            other != name && registry.is(other, |it| !it.is_live()) && self.bad_copies.is_intact(id, other, nonce)
        };
        Err(Error::invalid(match block.pieces().find(is_away) {
            Some((other, _)) => format!(
                "some blocks may be only on {name} and on others that are down, such as {other}; \
                 start one, or give them up with --force"
            ),
            None => format!(
                "{name} may hold the last copy of some blocks, such as {id}; \
                 bring it back and drain it, or give them up with --force"
            ),
        }))
    }
}
