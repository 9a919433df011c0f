//! The heartbeat loop, which reports to the coordinator and starts what the answer orders.
//!
//! A late heartbeat gets the datanode declared down, so all that may wait for a disk or a peer is left to other tasks.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use pactfs_host::{Disk, Host, Task};
use pactfs_net::{Channel, CoordinatorLink, LinkError};
use pactfs_types::block_manager::{
    Check, Checked, Fetch, ITEMS_MAX, Location, News, ORDERS_HOLD_TIME, Orders, Probe, Report, ReportSequence, Verdict,
    Vitals,
};
use pactfs_types::coding::{CodingNews, CodingOrder, CodingProgress};
use pactfs_types::coordinator::{CoordinatorProtocol, Request, Response};
use pactfs_types::history::HistoryMark;
use pactfs_types::ticket::{Custody, Signed};
use pactfs_types::{BlockId, CopyId, FilesystemId, Incarnation, NodeName, Reign};
use tokio::sync::{mpsc, watch};

use crate::coding::orders::carry_out;
use crate::coding::transfer::FragmentTransfer;
use crate::fetch::Fetcher;
use crate::outbox::{Findings, NewsOutbox};
use crate::scrub::Scrubber;
use crate::store::BlockStore;
use crate::ticket_gate::TicketGate;
use crate::witness::Witness;
use crate::{checks, filesystem_id, probe};

/// After this long without an answer the report is written afresh.
const REPORT_TIMEOUT: Duration = Duration::from_secs(5);

/// While the disk has had a write in hand for this long, no fetch is said to be getting on.
const DISK_PATIENCE: Duration = Duration::from_secs(5);
/// The rest after a report that was refused, or answered by orders that we must ignore.
const REFUSED_PAUSE: Duration = Duration::from_millis(500);

/// All that the reporter works with.
pub struct Reporter {
    pub name: NodeName,
    pub host: Host,
    /// Runs what the coordinator orders, away from the heartbeat's thread.
    pub work_host: Host,
    pub disk: Arc<dyn Disk>,
    pub link: CoordinatorLink,
    pub gate: Arc<TicketGate>,
    pub witness: Arc<Witness>,
    pub store: Arc<BlockStore>,
    pub scrubber: Arc<Scrubber>,
    pub fetcher: Arc<Fetcher>,
    /// For one of several disks of a process.
    pub custody: Option<Signed<Custody>>,
    pub fragments: Arc<FragmentTransfer>,
    pub location: Location,
    pub incarnation: Incarnation,
    pub filesystem: Option<FilesystemId>,
}

/// A reason to report at once.
enum ReporterEvent {
    FetchEnded {
        block: BlockId,
        whole: Option<CopyId>,
    },
    CheckEnded(Checked, Findings),
    CodingEnded(CodingNews),
    ReadingEnded(Vec<CopyId>, Findings),
    ProbePassed(Probe),
    /// The coordinator has work for us, or has gone.
    Woken,
}

/// How long to wait before the next report, and how much longer if the disk has not been used.
#[derive(Default)]
struct Pause {
    least: Duration,
    while_idle: Duration,
}

struct Reporting {
    node: Reporter,
    outbox: NewsOutbox,
    sequence: Option<ReportSequence>,
    fetches: BTreeMap<BlockId, (watch::Sender<Fetch>, Task)>,
    check: Option<(u64, Task)>,
    codings: BTreeMap<(u64, BlockId), Task>,
    reading: Option<Task>,
    probe: Option<Task>,
    /// The long poll for orders, with the reign whose coordinator it asks.
    awaiting_orders: Option<(Reign, Task)>,
    events: mpsc::Sender<ReporterEvent>,
    /// The last thing that went wrong, which is logged only once.
    trouble: Option<String>,
}

impl Reporter {
    /// While a report goes unanswered. Namenodes that are all blank wait for this, since only we may know that they are not new.
    async fn tell_allegiance(&self) -> Infallible {
        // It would speak for the process's other disks too.
        if self.custody.is_some() && self.filesystem.is_none() {
            return std::future::pending().await;
        }
        let request = Request::Allegiance { has_filesystem: self.filesystem.is_some(), filesystem: self.filesystem };
        if self.link.coordinator().is_some() {
            self.host.sleep(REPORT_TIMEOUT / 2).await;
        }
        loop {
            join(self.link.call_each(&request, REPORT_TIMEOUT / 2), self.host.sleep(REFUSED_PAUSE)).await;
        }
    }

    pub async fn run(self) {
        let (events, mut inbox) = mpsc::channel(64);
        let (host, store) = (self.host.clone(), self.store.clone());
        let outbox = NewsOutbox::new(store.clone());
        let _standing_by = host.spawn(self.link.clone().stand_by(false));
        let mut reporting = Reporting {
            node: self,
            outbox,
            sequence: None,
            fetches: BTreeMap::new(),
            check: None,
            codings: BTreeMap::new(),
            reading: None,
            probe: None,
            awaiting_orders: None,
            events,
            trouble: None,
        };
        loop {
            let uses = store.meter.uses();
            let Pause { least, while_idle } = reporting.report().await;
            let pausing = async {
                host.sleep(least).await;
                if !while_idle.is_zero() && store.meter.uses() == uses && store.usage().load == 0 {
                    host.sleep(while_idle).await;
                }
            };
            tokio::select! {
                biased;
                Some(event) = inbox.recv() => reporting.note(event),
                () = store.found_corrupt() => {}
                () = pausing => {}
            }
            while let Ok(event) = inbox.try_recv() {
                reporting.note(event);
            }
        }
    }
}

impl Reporting {
    /// Sends one report, obeys its answer, and returns how long to rest.
    async fn report(&mut self) -> Pause {
        let (node, mut news) = (&self.node, self.outbox.news());
        let vitals = node.store.meter.vitals(
            node.host.now(),
            node.store.is_read_only(),
            !news.unfinished.is_empty(),
            node.scrubber.age(),
        );
        // A fetch gives up by itself on a source that sends nothing, but not on our own disk.
        if vitals.busy_for < DISK_PATIENCE {
            news.fetching = self.fetches.keys().take(ITEMS_MAX).copied().collect();
            let running = |&(id, block)| CodingNews { id, block, progress: CodingProgress::Running };
            news.coding.extend(self.codings.keys().map(running));
        }
        let (overflowed, usage) = (news.has_more || news.deleted.len() == ITEMS_MAX, node.store.usage());
        let marks = node.witness.marks();
        let report = Report {
            sequence: self.sequence,
            filesystem: node.filesystem,
            marks: marks.clone(),
            reign: node.gate.reign(),
            incarnation: node.incarnation,
            location: node.location.clone(),
            used_bytes: usage.used_bytes,
            uncompressed_bytes: usage.uncompressed_bytes,
            free_bytes: usage.free_bytes,
            load: usage.load,
            vitals: Vitals { has_unreadable_segments: node.store.has_unreadable_segments(), ..vitals },
            news: news.clone(),
        };
        let request = match &node.custody {
            Some(custody) => Request::ReportOfDisk(custody.clone(), Box::new(report)),
            None => Request::Report(Box::new(report)),
        };
        let answer = tokio::select! {
            biased;
            answer = node.link.call(&request, node.host.now() + REPORT_TIMEOUT) => answer,
            never = node.tell_allegiance() => match never {},
        };
        let orders = match answer {
            Ok((_, Response::Orders(orders))) => *orders,
            Ok(_) => return self.complain("the coordinator's answer was not orders".to_owned()),
            Err(LinkError::Failed(error)) => return self.stop_serving(error.to_string()),
            Err(error) => {
                node.link.forget_reign();
                return self.complain(error.to_string());
            }
        };
        if let Some(ours) = node.filesystem.filter(|ours| *ours != orders.filesystem) {
            let theirs = orders.filesystem;
            return self
                .stop_serving(format!("this disk belongs to filesystem {ours}, and the namenodes hold {theirs}"));
        }
        if orders.is_rolled_back {
            node.gate.forget_reigns_above(orders.sequence.reign);
        }
        if orders.sequence.reign < node.gate.reign() {
            return self.complain(format!("the coordinator of reign {} has been superseded", orders.sequence.reign));
        }
        if self.sequence.is_none_or(|sequence| sequence.reign != orders.sequence.reign) || self.trouble.take().is_some()
        {
            tracing::info!(reign = %orders.sequence.reign, "reporting to the coordinator");
        }
        let [least, while_idle] = [orders.pause_ms, orders.idle_pause_ms].map(|ms| Duration::from_millis(ms.into()));
        let pause = if orders.heard && !overflowed { Pause { least, while_idle } } else { Pause::default() };
        if !pause.while_idle.is_zero() {
            self.await_orders(orders.sequence.reign);
        }
        self.obey(&news, &marks, orders).await;
        pause
    }

    /// Keeps a long poll at the coordinator of `reign`, until that is answered with work.
    fn await_orders(&mut self, reign: Reign) {
        let Reporter { name, host, link, .. } = &self.node;
        if self.awaiting_orders.as_ref().is_none_or(|(polled, _)| *polled != reign)
            && let Some(coordinator) = link.coordinator().and_then(|name| link.channel_to(name))
        {
            self.awaiting_orders = Some((reign, host.spawn(poll_for_orders(coordinator, *name, self.events.clone()))));
        }
    }

    async fn obey(&mut self, news: &News, quoted: &[HistoryMark], mut orders: Orders) {
        let received = self.node.host.now();
        self.record_filesystem(orders.filesystem).await;
        self.sequence = Some(orders.sequence);
        self.node.gate.open(orders.sequence.reign, orders.now_ms, &orders.revoked, received);
        if !orders.heard {
            self.codings.clear();
            return self.outbox.unheard();
        }
        if let Some(mark) = orders.mark {
            self.node.witness.note_orders(
                quoted,
                orders.sequence.reign,
                mark,
                orders.verdicts.contains(&Verdict::Keep),
            );
        }
        self.node.store.meter.set_sick(orders.is_sick);
        self.node.store.set_leaving(orders.is_leaving);
        self.node.store.abandon_uploads_of(&orders.revoked);
        self.node.store.abandon_uploads(&orders.abandon);
        if orders.discard_unreadable {
            self.node.store.discard_unreadable_segments();
        }
        // Before the verdicts, since its list may have been read before they were reached.
        if let Some(check) = orders.check.take() {
            self.start_check(check);
        }
        self.outbox.heard(news, &orders);
        self.read_unread();
        if let Some(probe) = orders.probe.filter(|&probe| self.probe.is_none() && self.outbox.probed != Some(probe)) {
            self.start_probe(probe, orders.filesystem);
        }
        orders.fetch.into_iter().for_each(|fetch| self.start_fetch(fetch));
        orders.coding.into_iter().for_each(|order| self.start_coding(order));
    }

    /// Ties the disk to `filesystem`, unless that is done already.
    async fn record_filesystem(&mut self, filesystem: FilesystemId) {
        let host = self.node.host.clone();
        while self.node.filesystem.is_none() {
            let disk = self.node.disk.clone();
            match host.blocking(move || filesystem_id::record(&*disk, filesystem)).await {
                Ok(()) => {
                    self.node.filesystem = Some(filesystem);
                    self.node.witness.set_filesystem(filesystem);
                }
                Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
                    host.sleep(self.complain("the disk is too full to record its filesystem".to_owned()).least).await;
                }
                Err(error) => host.halt(&format!("the disk failed to record its filesystem: {error}")),
            }
        }
    }

    fn start_check(&mut self, check: Check) {
        let (id, unlisted_bytes) = (check.id, self.outbox.find_unlisted(&check));
        let (host, store, events) = (self.node.work_host.clone(), self.node.store.clone(), self.events.clone());
        let checking = async move {
            let findings = checks::examine(&host, &store, check).await;
            let checked = Checked { id, corrupt_copies: findings.corrupt.len() as u64, unlisted_bytes };
            _ = events.send(ReporterEvent::CheckEnded(checked, findings)).await;
        };
        self.check = Some((id, self.node.work_host.spawn(checking)));
    }

    fn read_unread(&mut self) {
        let copies = if self.reading.is_none() { self.outbox.some_unread() } else { Vec::new() };
        if copies.is_empty() {
            return;
        }
        let (host, store, events) = (self.node.work_host.clone(), self.node.store.clone(), self.events.clone());
        self.reading = Some(self.node.work_host.spawn(async move {
            let findings = checks::examine_each(&host, &store, copies.clone(), true).await;
            _ = events.send(ReporterEvent::ReadingEnded(copies, findings)).await;
        }));
    }

    fn start_probe(&mut self, probe: Probe, filesystem: FilesystemId) {
        let Reporter { work_host, disk, store, .. } = &self.node;
        let (host, disk, store, events) = (work_host.clone(), disk.clone(), store.clone(), self.events.clone());
        self.probe = Some(work_host.spawn(async move {
            probe::probe(&host, &disk, &store, filesystem).await;
            _ = events.send(ReporterEvent::ProbePassed(probe)).await;
        }));
    }

    fn start_fetch(&mut self, fetch: Fetch) {
        let (block, fetcher, events) = (fetch.block, self.node.fetcher.clone(), self.events.clone());
        if let Some((order, _)) = self.fetches.get(&block) {
            if order.borrow().sources.len() == fetch.sources.len() {
                order.send_replace(fetch);
            }
            return;
        }
        let (renew, order) = watch::channel(fetch);
        let fetching = async move {
            let fetched = fetcher.fetch(&order).await.inspect_err(|why| tracing::info!(%block, why, "gave up a fetch"));
            _ = events.send(ReporterEvent::FetchEnded { block, whole: fetched.ok() }).await;
        };
        self.fetches.insert(block, (renew, self.node.work_host.spawn(fetching)));
    }

    fn start_coding(&mut self, order: CodingOrder) {
        let (id, block, fragments, events) = (order.id, order.block, self.node.fragments.clone(), self.events.clone());
        let coding = async move {
            let progress = carry_out(&fragments, &order).await;
            _ = events.send(ReporterEvent::CodingEnded(CodingNews { id, block, progress })).await;
        };
        self.codings.insert((id, block), self.node.work_host.spawn(coding));
    }

    fn note(&mut self, event: ReporterEvent) {
        match event {
            ReporterEvent::Woken => self.awaiting_orders = None,
            ReporterEvent::CodingEnded(news) => {
                if self.codings.remove(&(news.id, news.block)).is_some() {
                    self.outbox.coding.push(news);
                }
            }
            ReporterEvent::FetchEnded { block, whole } => {
                self.fetches.remove(&block);
                self.outbox.fetch_ended(block, whole);
            }
            ReporterEvent::ReadingEnded(copies, findings) => {
                self.reading = None;
                self.outbox.reading_ended(&copies, findings);
            }
            ReporterEvent::ProbePassed(probe) => (self.probe, self.outbox.probed) = (None, Some(probe)),
            ReporterEvent::CheckEnded(checked, findings) => {
                if self.check.take_if(|(id, _)| *id == checked.id).is_some() {
                    self.outbox.check_ended(checked, findings);
                }
            }
        }
    }

    /// Another filesystem reuses our block ids, so its tickets must get nothing from this disk.
    fn stop_serving(&mut self, why: String) -> Pause {
        self.node.gate.close();
        self.complain(format!("{why}; serving nothing meanwhile"))
    }

    fn complain(&mut self, why: String) -> Pause {
        if self.trouble.as_ref() != Some(&why) {
            tracing::warn!(why, "cannot report to the coordinator");
        }
        self.trouble = Some(why);
        Pause { least: REFUSED_PAUSE, ..Pause::default() }
    }
}

async fn poll_for_orders(
    coordinator: Channel<CoordinatorProtocol>,
    datanode: NodeName,
    events: mpsc::Sender<ReporterEvent>,
) {
    let request = Request::AwaitOrders { datanode };
    // The reports on the same connection find any cut.
    let poll = || coordinator.long_poll(&request, ORDERS_HOLD_TIME * 2, std::future::pending());
    while matches!(poll().await, Ok(Ok(Response::Done))) {}
    _ = events.send(ReporterEvent::Woken).await;
}
