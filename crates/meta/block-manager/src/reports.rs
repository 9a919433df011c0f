//! The dialogue with each datanode: a report in, orders out.
//!
//! Reports may be lost, repeated or late. A late one is dangerous: it could speak of a copy that has since been doomed,
//! deleted and struck from the rows, and get it adopted again; or bring back an incarnation that is dead. So each
//! answer names a cue, and only the first report that quotes it is heard. What a heard report says is thus at least
//! as new as every order that the datanode will ever obey, and no row has to remember deleted copies.
//!
//! A report with no news does not go through the sequencer and, if no batch has been applied since the last, reads no row.
//! But it is answered only once the reign is confirmed. A deposed coordinator keeps its datanodes waiting, which is what
//! makes them look for its successor.

use std::collections::BTreeMap;
use std::sync::Arc;

use pactfs_types::block_manager::{ITEMS_MAX, Location, News, Orders, Probe, Report, ReportSequence, Verdict};
use pactfs_types::coordinator::Refusal;
use pactfs_types::history::MARKS_MAX;
use pactfs_types::{CopyId, Error, Format, Identity, Incarnation, NodeName, Position, Role};
use parking_lot::Mutex;

use crate::context::Context;
use crate::copier::Copier;
use crate::inventory::Inventories;
use crate::news::NewsHandler;
use crate::registry::{Datanode, DatanodeRow, Gauges, Registry, SurveyMark};
use crate::rollback::RollbackGuard;
use crate::watches::Watches;

pub const LOCATION_BYTES_MAX: usize = 1024;

/// Locked for as long as one report is in hand.
#[derive(Default)]
struct ReportState {
    cue: u64,
    /// The mark at which `cue` was drawn. A report that quotes it was written later.
    sequence_drawn_in: SurveyMark,
    /// The registry may show this datanode's row before it is decided, if the report that changed it was abandoned.
    row_in_doubt: bool,
    /// This coordinator saw the datanode join, and no inventory of it had been left unfinished.
    joined_settled: bool,
    /// At its last report, whether a rollback was pending, and whether it had seen commits that we lack.
    rollback_was_pending: bool,
    was_ahead: bool,
    revocations_told: u64,
    /// Its last report ended a fetch. The next tick may have another for it, which should not wait for a heartbeat.
    has_fetched: bool,
    /// Nothing on this datanode was doomed when the store was at this position.
    nothing_doomed_at: Option<Position>,
}

/// While this lives, the datanode's silence is not counted.
struct HeldTicket<'a>(&'a Registry, NodeName);

impl<'a> HeldTicket<'a> {
    fn take(registry: &'a Registry, name: NodeName) -> Self {
        registry.write().set_report_in_hand(name, true);
        Self(registry, name)
    }
}

impl Drop for HeldTicket<'_> {
    fn drop(&mut self) {
        self.0.write().set_report_in_hand(self.1, false);
    }
}

pub struct Reports {
    context: Arc<Context>,
    registry: Arc<Registry>,
    copier: Arc<Copier>,
    inventories: Arc<Inventories>,
    watches: Arc<Watches>,
    rollbacks: Arc<RollbackGuard>,
    news: Arc<NewsHandler>,
    states: Mutex<BTreeMap<NodeName, Arc<tokio::sync::Mutex<ReportState>>>>,
    /// The processes that are to be told to discard their unreadable segments. A later one may have found others.
    discarding: Mutex<BTreeMap<NodeName, Incarnation>>,
}

impl Reports {
    pub fn new(
        context: &Arc<Context>,
        registry: &Arc<Registry>,
        copier: &Arc<Copier>,
        inventories: &Arc<Inventories>,
        watches: &Arc<Watches>,
        rollbacks: &Arc<RollbackGuard>,
        news: &Arc<NewsHandler>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            registry: registry.clone(),
            copier: copier.clone(),
            inventories: inventories.clone(),
            watches: watches.clone(),
            rollbacks: rollbacks.clone(),
            news: news.clone(),
            states: Mutex::default(),
            discarding: Mutex::default(),
        })
    }

    /// Each is told once. One that misses it goes on asking.
    pub fn allow_discarding(&self, processes: Vec<(NodeName, Incarnation)>) {
        self.discarding.lock().extend(processes);
    }

    pub async fn answer(
        self: &Arc<Self>,
        from: &Identity,
        report: Report,
        has_hung_up: impl Fn() -> bool + Send + 'static,
    ) -> Result<Orders, Refusal> {
        let name = self.admit(from, &report)?;
        let dialogue = self.states.lock().entry(name).or_default().clone();
        let mut dialogue = dialogue.lock().await;
        let is_ahead = self.rollbacks.hear_marks(name, &report.marks).await?;
        let is_outranked = report.reign > self.context.reign;
        if is_outranked {
            // Either we are deposed, or that reign was in a history that has been left, perhaps before it gave any mark.
            self.context.coordinator.confirm().await?;
        }
        let (is_rolled_back, is_pending) = (is_ahead || is_outranked, self.rollbacks.rollback().is_some());
        if is_pending != dialogue.rollback_was_pending || is_ahead && !dialogue.was_ahead {
            // Its disk is not what the rows say, or it awaits verdicts that were withheld. So it begins as if it were new.
            dialogue.cue += 1;
            dialogue.row_in_doubt = true;
        }
        (dialogue.rollback_was_pending, dialogue.was_ahead) = (is_pending, is_ahead);
        if report.sequence != Some(ReportSequence { reign: self.context.reign, number: dialogue.cue }) {
            // The last orders may never have arrived.
            self.copier.abandon_all_on(name);
            self.inventories.abandon_slice(name);
            return Ok(Orders { is_rolled_back, ..self.no_orders(&dialogue) });
        }
        dialogue.cue += 1;
        let written_in = std::mem::replace(&mut dialogue.sequence_drawn_in, self.registry.read().mark());
        self.registry.unwatch_connection(name);

        let gauges = Gauges::of(&report);
        let Report { incarnation, location, news, filesystem, .. } = report;
        self.register(&mut dialogue, name, incarnation, location, gauges).await?;
        if is_pending {
            self.rollbacks.note_telling(name);
        }
        let _in_hand = HeldTicket::take(&self.registry, name);
        self.registry.watch_connection(name, has_hung_up);

        // A survey waits for a report that was written after it began.
        let is_surveyed = written_in < dialogue.sequence_drawn_in;
        let (is_idle, has_more) = (news.stored.is_empty() && news.deleted.is_empty() && !is_surveyed, news.has_more);
        let probed = news.probed.filter(|probe| probe.reign == self.context.reign);
        dialogue.has_fetched =
            !news.coding.is_empty() || news.stored.iter().any(|it| self.copier.is_fetching(name, it.copy.block));
        let news = Arc::new(news);
        // As with marks, only a disk that belongs to this filesystem can tell of its history.
        let evidence = if filesystem.is_some() { &news.stored[..] } else { &[] };
        self.news.transactions.leap_over(evidence).await?;
        let verdicts = self.news.hear(name, incarnation, news.clone()).await?;
        self.rollbacks.hear_copies(name, evidence, &verdicts).await?;
        if !has_more {
            let mut registry = self.registry.write();
            registry.told_all(name, written_in);
            probed.into_iter().for_each(|probe| registry.probed(name, probe.mark));
        }
        self.context.coordinator.confirm().await?;
        let mut orders = self.orders(&mut dialogue, name, verdicts, is_idle).await;
        orders.abandon.extend(
            news.left_behind.iter().take(ITEMS_MAX).filter(|block| self.news.transactions.has_ended(block.txn)),
        );
        orders.discard_unreadable = self.discarding.lock().remove(&name) == Some(incarnation);
        self.rollbacks.guard_orders(&news.stored, &mut orders);
        Ok(Orders { is_rolled_back, ..orders })
    }

    fn admit(&self, from: &Identity, report: &Report) -> Result<NodeName, Error> {
        if from.role != Role::Datanode {
            return Err(Error::denied("only a datanode may report"));
        }
        if let Some(other) = report.filesystem.filter(|&filesystem| filesystem != self.context.filesystem) {
            let ours = self.context.filesystem;
            return Err(Error::invalid(format!(
                "this data folder belongs to filesystem {other}, and the namenodes hold {ours}; \
                 restore the namenodes' disks, or start the datanode on an empty folder"
            )));
        }
        if report.marks.len() > if report.filesystem.is_some() { MARKS_MAX } else { 0 } {
            return Err(Error::invalid("the report has too many marks"));
        }
        let (News { stored, deleted, missing, corrupt, fetched, unfetched, fetching, .. }, at) =
            (&report.news, &report.location);
        let lists =
            [stored.len(), deleted.len(), missing.len(), corrupt.len(), fetched.len(), unfetched.len(), fetching.len()];
        let location_bytes = at.addr.len() + at.host.len() + at.rack.len();
        if lists
            .iter()
            .chain([&report.news.unfinished.len(), &report.news.coding.len(), &report.news.measured.len()])
            .any(|&items| items > ITEMS_MAX)
            || location_bytes > LOCATION_BYTES_MAX
        {
            return Err(Error::invalid("the report is too long"));
        }
        from.name.parse()
    }

    /// Notes that the datanode is alive, and returns once its decided row describes the process that is reporting.
    async fn register(
        self: &Arc<Self>,
        dialogue: &mut ReportState,
        name: NodeName,
        incarnation: Incarnation,
        location: Location,
        gauges: Gauges,
    ) -> Result<(), Refusal> {
        let fits = |row: &DatanodeRow| {
            let is_there = (&row.location.addr, &row.location.host) == (&location.addr, &location.host);
            row.incarnation == incarnation && is_there && !row.written_off
        };
        {
            let mut registry = self.registry.write();
            if !dialogue.row_in_doubt && registry.is(name, |datanode| fits(&datanode.row)) {
                registry.claims(name, location.rack);
                registry.heard(name, gauges);
                return Ok(());
            }
            dialogue.joined_settled = !registry.is(name, |datanode| !datanode.row.inventoried);
            // The process whose receipts are about is gone, and its disk may have gone with it.
            registry.mark_down(name, "it has restarted");
        }
        dialogue.row_in_doubt = true;
        self.context
            .sequence(self, move |this, draft| {
                tracing::info!(datanode = %name, addr = location.addr, "datanode has joined; taking its inventory");
                let mut registry = this.registry.write();
                let draining = registry.is(name, |datanode| datanode.row.draining);
                // One that was forgotten may not have been wiped.
                let has_unlisted =
                    registry.get(name).map_or(gauges.used_bytes > 0, |datanode| datanode.row.has_unlisted);
                let rack = registry.rack_of(name, &location);
                registry.set_rack(draft, &location.host, &rack);
                let (claim, location) = (location.rack, Location { rack, ..location });
                let row = DatanodeRow {
                    location,
                    incarnation,
                    inventoried: false,
                    draining,
                    written_off: false,
                    last_room: (draft.view().format_in_force() >= Some(Format(7)))
                        .then(|| gauges.rounded_room(this.context.layout.block_bytes)),
                    has_unlisted,
                };
                registry.write_row(draft, name, row);
                registry.claims(name, claim);
                registry.heard(name, gauges);
                registry.get(name).and_then(Datanode::dispute).inspect(|dispute| tracing::warn!("{dispute}"));
            })
            .await?;
        // Every commit that counted on the earlier incarnation is decided now, so the inventory will list its copies.
        self.inventories.start_over(name);
        dialogue.row_in_doubt = false;
        Ok(())
    }

    fn no_orders(&self, dialogue: &ReportState) -> Orders {
        Orders::unheard(
            ReportSequence { reign: self.context.reign, number: dialogue.cue },
            self.context.filesystem,
            self.context.coordinator.now_ms(),
        )
    }

    async fn orders(
        self: &Arc<Self>,
        dialogue: &mut ReportState,
        name: NodeName,
        verdicts: Vec<Verdict>,
        is_idle: bool,
    ) -> Orders {
        self.context.wakeups.clear(name);
        let can_delete = !self.registry.read().is(name, Datanode::is_read_only);
        let delete = if can_delete { self.doomed(dialogue, name) } else { Vec::new() };
        let check = self.inventories.next_check(name, dialogue.joined_settled).await;
        let (ended, revoked) =
            (self.watches.take_ended(name), self.watches.revoked_since(&mut dialogue.revocations_told));
        let (fetch, is_fetching) = self.copier.take_orders(name);
        let coding = self.news.planner.jobs().take_orders(name);
        let is_repairing = is_fetching || !coding.is_empty() || dialogue.has_fetched;
        let more_to_come = is_repairing || delete.len() == ITEMS_MAX || ended.len() == ITEMS_MAX;
        let is_sick = self.registry.read().is(name, |datanode| datanode.sickness().is_some());
        let probe = self.registry.read().due_probe(name).map(|mark| Probe { reign: self.context.reign, mark });
        let measure = self.news.measurer.orders(name);
        let has_work = !ended.is_empty() || !delete.is_empty() || !measure.is_empty() || probe.is_some();
        let (pause_ms, idle_pause_ms) = self.pauses_ms(more_to_come, is_idle && !has_work && !is_sick);
        Orders {
            heard: true,
            pause_ms,
            idle_pause_ms,
            is_sick,
            verdicts,
            ended,
            revoked,
            delete,
            fetch,
            coding,
            check,
            probe,
            measure,
            is_leaving: !self.registry.read().is(name, |it| it.stays() && !it.is_in_maintenance()),
            ..self.no_orders(dialogue)
        }
    }

    /// For [`Orders::pause_ms`] and [`Orders::idle_pause_ms`].
    fn pauses_ms(&self, more_to_come: bool, is_idle: bool) -> (u32, u32) {
        let config = &self.context.config;
        let [tick, heartbeat, idle_heartbeat] =
            [config.tick, config.heartbeat, config.idle_heartbeat()].map(|time| (time.as_millis() as u32).max(1));
        if more_to_come {
            (heartbeat.min(tick), 0)
        } else if is_idle {
            // Most of a heartbeat's cost is waking a thread for it, so idle datanodes are told to come together.
            let whole = idle_heartbeat - (self.context.coordinator.now_ms() % u64::from(idle_heartbeat)) as u32;
            (whole.min(heartbeat), whole.saturating_sub(heartbeat))
        } else {
            (heartbeat, 0)
        }
    }

    /// Copies that decided rows have doomed.
    fn doomed(&self, dialogue: &mut ReportState, name: NodeName) -> Vec<CopyId> {
        let applied = self.context.store.applied();
        if dialogue.nothing_doomed_at == Some(applied) {
            return Vec::new();
        }
        let doomed: Vec<_> = self.context.view().doomed_on(name, None).take(ITEMS_MAX).collect();
        dialogue.nothing_doomed_at = doomed.is_empty().then_some(applied);
        doomed
    }
}
