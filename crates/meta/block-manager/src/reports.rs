//! The heartbeat protocol with each datanode, a stop-and-wait protocol with sequence numbers: a report comes in, and
//! orders go out.
//!
//! Reports may be lost, repeated or late. A late one is dangerous: it could speak of a copy that has since been doomed,
//! deleted and struck from the rows, and get it adopted again; or bring back an incarnation that is dead. So each
//! answer carries a sequence number, and only the first report that quotes it is heard. What a heard report says is
//! thus at least as new as every order that the datanode will ever obey, and no row has to remember deleted copies.
//!
//! For example, a datanode's report 5 says that it has stored a copy, and is delayed. The datanode gives up and sends
//! it again. That one is heard, and is answered with the number 6. The file is removed, and the copy is doomed and
//! deleted. When the delayed report arrives at last, its number is no longer the current one, and it adds nothing to
//! any row.
//!
//! A report with no news does not go through the sequencer and, if no batch has been applied since the last, reads no
//! row. But it is answered only once the reign is confirmed. A deposed coordinator keeps its datanodes waiting, which
//! is what makes them look for its successor.

use std::collections::BTreeMap;
use std::sync::Arc;

use pactfs_namespace::Draft;
use pactfs_types::block_manager::{ITEMS_MAX, Location, News, Orders, Report, ReportSequence, Verdict};
use pactfs_types::coordinator::Refusal;
use pactfs_types::{CopyId, Era, Error, Identity, Incarnation, NodeName, Position, Role};
use parking_lot::Mutex;

use crate::context::ReignContext;
use crate::inventory::Inventories;
use crate::reclaimer::Reclaimer;
use crate::registry::{DatanodeRow, Gauges, Registry, SurveyMark};
use crate::repairer::Repairer;
use crate::restoration::Restoration;
use crate::transactions::OpenTransactions;

const LOCATION_BYTES_MAX: usize = 1024;

/// Where the protocol stands with one datanode. It is locked for as long as one report is in hand.
#[derive(Default)]
struct ReportState {
    sequence: u64,
    /// The mark at which `sequence` was drawn. A report that quotes it was written later.
    sequence_drawn_in: SurveyMark,
    /// The registry may show this datanode's row before it is decided, if the report that changed it was abandoned.
    row_in_doubt: bool,
    revocations_told: u64,
    /// Nothing on this datanode was doomed when the store was at this position.
    nothing_doomed_at: Option<Position>,
}

pub struct ReportHandler {
    context: Arc<ReignContext>,
    registry: Arc<Registry>,
    transactions: Arc<OpenTransactions>,
    reclaimer: Arc<Reclaimer>,
    repairer: Arc<Repairer>,
    inventories: Arc<Inventories>,
    restoration: Arc<Restoration>,
    states: Mutex<BTreeMap<NodeName, Arc<tokio::sync::Mutex<ReportState>>>>,
}

impl ReportHandler {
    pub fn new(
        context: &Arc<ReignContext>,
        registry: &Arc<Registry>,
        transactions: &Arc<OpenTransactions>,
        reclaimer: &Arc<Reclaimer>,
        repairer: &Arc<Repairer>,
        inventories: &Arc<Inventories>,
        restoration: &Arc<Restoration>,
    ) -> Arc<Self> {
        Arc::new(Self {
            context: context.clone(),
            registry: registry.clone(),
            transactions: transactions.clone(),
            reclaimer: reclaimer.clone(),
            repairer: repairer.clone(),
            inventories: inventories.clone(),
            restoration: restoration.clone(),
            states: Mutex::default(),
        })
    }

    pub async fn report(
        self: &Arc<Self>,
        from: &Identity,
        report: Report,
        has_hung_up: impl Fn() -> bool + Send + 'static,
    ) -> Result<Orders, Refusal> {
        let name = self.admit(from, &report)?;
        let state = self.states.lock().entry(name).or_default().clone();
        let mut state = state.lock().await;
        if report.sequence != Some(ReportSequence { reign: self.context.reign, number: state.sequence }) {
            // The last orders may never have arrived.
            self.repairer.abandon_fetches(name);
            self.inventories.abandon_slice(name);
            return Ok(self.no_orders(&state));
        }
        state.sequence += 1;
        let written_in = std::mem::replace(&mut state.sequence_drawn_in, self.registry.read().mark());
        self.registry.unwatch_connection(name);

        let gauges = Gauges::of(&report);
        let Report { incarnation, location, news, .. } = report;
        self.register(&mut state, name, incarnation, location, gauges).await?;
        let _in_hand = self.registry.take_report_in_hand(name);
        self.registry.watch_connection(name, has_hung_up);

        let (is_idle, has_more) = (news.stored.is_empty() && news.deleted.is_empty(), news.has_more);
        let verdicts = self.hear(name, incarnation, news).await?;
        if !has_more {
            self.registry.told_all(name, written_in);
        }
        self.context.coordinator.confirm().await?;
        Ok(self.orders(&mut state, name, verdicts, is_idle).await)
    }

    fn admit(&self, from: &Identity, report: &Report) -> Result<NodeName, Error> {
        if from.role != Role::Datanode {
            return Err(Error::denied("only a datanode may report"));
        }
        // A new disk is tied to the empty filesystem that namenodes make before they are given a backup.
        let is_free = report.era == Era(0) && self.context.era > Era(0) && report.uncompressed_bytes == 0;
        if let Some(other) = report.filesystem.filter(|&other| other != self.context.filesystem && !is_free) {
            let ours = self.context.filesystem;
            return Err(Error::invalid(format!(
                "this data folder belongs to filesystem {other}, and the namenodes hold {ours}; \
                 bring back the namenodes' disks, run `pactfs admin restore`, or start the datanode on an empty folder"
            )));
        }
        if report.era > self.context.era {
            return Err(Error::invalid("these namenodes are from before the filesystem was restored"));
        }
        let (News { stored, deleted, missing, corrupt, unfetched, .. }, at) = (&report.news, &report.location);
        let lists = [stored.len(), deleted.len(), missing.len(), corrupt.len(), unfetched.len()];
        let location_bytes = at.addr.len() + at.host.len() + at.rack.len();
        if lists.iter().any(|&items| items > ITEMS_MAX) || location_bytes > LOCATION_BYTES_MAX {
            return Err(Error::invalid("the report is too long"));
        }
        from.name.parse()
    }

    /// Notes that the datanode is alive, and returns once its decided row describes the process that is reporting.
    async fn register(
        &self,
        state: &mut ReportState,
        name: NodeName,
        incarnation: Incarnation,
        location: Location,
        gauges: Gauges,
    ) -> Result<(), Refusal> {
        let fits = |row: &DatanodeRow| row.incarnation == incarnation && row.location == location && !row.written_off;
        if self.registry.heartbeat(name, gauges, |row| !state.row_in_doubt && fits(row)) {
            return Ok(());
        }
        state.row_in_doubt = true;
        self.registry.join(name, incarnation, location, gauges).await?;
        // Every commit that counted on the earlier incarnation is decided now, so the inventory will list its copies.
        self.inventories.start_over(name);
        state.row_in_doubt = false;
        Ok(())
    }

    /// Acts on a report's news, and returns the verdicts on its stored copies.
    async fn hear(
        self: &Arc<Self>,
        name: NodeName,
        incarnation: Incarnation,
        news: News,
    ) -> Result<Vec<Verdict>, Refusal> {
        let harmless: Vec<_> =
            news.stored.iter().map(|stored| self.reclaimer.harmless_verdict(name, stored.copy)).collect();
        let rows_stand = news.deleted.is_empty() && news.missing.is_empty() && news.corrupt.is_empty();
        let news = Arc::new(news);
        let verdicts = match harmless.iter().copied().collect::<Option<Vec<_>>>() {
            Some(verdicts) if rows_stand => verdicts,
            _ => {
                let news = news.clone();
                let record = move |this: &Self, draft: &mut Draft| {
                    this.reclaimer.record(draft, name, &news, &harmless, |block| this.repairer.relieving(block, name))
                };
                self.context.sequence(self, record).await?
            }
        };

        let open = news.stored.iter().zip(&verdicts).filter(|(_, verdict)| **verdict == Verdict::Open);
        self.transactions.note_open(name, incarnation, open.map(|(&stored, _)| stored).collect());
        self.repairer.note_fetched(name, &news);
        if let Some(checked) = news.checked {
            self.inventories.note_checked(name, checked).await?;
        }
        Ok(verdicts)
    }

    fn no_orders(&self, state: &ReportState) -> Orders {
        Orders::unheard(
            ReportSequence { reign: self.context.reign, number: state.sequence },
            self.context.filesystem,
            self.context.era,
            self.context.coordinator.now_ms(),
        )
    }

    async fn orders(&self, state: &mut ReportState, name: NodeName, verdicts: Vec<Verdict>, is_idle: bool) -> Orders {
        let delete = self.doomed(state, name);
        let check = self.inventories.next_check(name).await;
        let (ended, revoked) = self.transactions.take_notices(name, &mut state.revocations_told);
        let (fetch, is_repairing) = self.repairer.take_orders(name);
        let more_to_come = is_repairing || delete.len() == ITEMS_MAX || ended.len() == ITEMS_MAX;
        let heartbeat_ms = (self.context.config.heartbeat.as_millis() as u32).max(1);
        let pause_ms = if more_to_come {
            heartbeat_ms.min(self.context.config.tick.as_millis() as u32)
        } else if is_idle {
            // Most of a heartbeat's cost is waking a thread for it, so idle datanodes are told to come together.
            heartbeat_ms - (self.context.coordinator.now_ms() % u64::from(heartbeat_ms)) as u32
        } else {
            heartbeat_ms
        };
        let is_sick = self.registry.read().is(name, |datanode| datanode.sickness().is_some());
        let mut orders = Orders {
            heard: true,
            pause_ms,
            is_sick,
            verdicts,
            ended,
            revoked,
            delete,
            fetch,
            check,
            ..self.no_orders(state)
        };
        self.restoration.withhold_deletions(&mut orders);
        orders
    }

    /// Copies that decided rows have doomed.
    fn doomed(&self, state: &mut ReportState, name: NodeName) -> Vec<CopyId> {
        let applied = self.context.store.applied();
        if state.nothing_doomed_at == Some(applied) || self.restoration.is_unfinished() {
            return Vec::new();
        }
        let doomed: Vec<_> = self.context.view().doomed_on(name, None).take(ITEMS_MAX).collect();
        state.nothing_doomed_at = doomed.is_empty().then_some(applied);
        doomed
    }
}
