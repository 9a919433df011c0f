//! A session's [file pins](pactfs_types::file_pins), and the two tasks that serve them.
//!
//! One task sends updates: it releases closed files in batches, and restores every pin to a new coordinator. Until it has,
//! the session's renewals do not let that coordinator free anything. The other task keeps one long poll waiting for changes.
//! So a session whose files stay open and unchanged sends one request a minute, however many they are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pactfs_host::Task;
use pactfs_net::backoff;
use pactfs_types::coordinator::{Refusal, Request, Response};
use pactfs_types::file_pins::{PIN_PAGE_MAX, POLL_HOLD_MS_MAX, PinClaim, PinRequest, PinResponse, PinUpdate};
use pactfs_types::ticket::Signed;
use pactfs_types::{Error, ErrorKind, InodeId, Reign, Result, SessionId};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::link::cluster::ClusterLink;
use crate::link::errors::{link_error, unexpected};

/// How long releases gather. The space of a removed file returns that much later.
const RELEASE_GAP: Duration = Duration::from_millis(500);
/// How long a poll is held on a connection that may lose it unnoticed.
const LOSSY_HOLD_MS: u32 = 1000;
/// How long after its time a poll's answer is given up.
const POLL_GRACE: Duration = Duration::from_secs(5);
/// Where the back-off begins: at up to 16 ms.
const BACKOFF_START: u32 = 4;

/// The files whose pins have stopped watching, because they have changed or the pins have been lost. Clones share one set.
#[derive(Clone, Default)]
pub struct ChangedFiles(Arc<(Mutex<BTreeSet<InodeId>>, Notify)>);

impl ChangedFiles {
    pub fn add(&self, file: InodeId) {
        self.0.0.lock().insert(file);
        self.0.1.notify_one();
    }

    /// Waits until there are some, and takes them all. It serves one caller at a time.
    pub async fn take(&self) -> BTreeSet<InodeId> {
        loop {
            let files = std::mem::take(&mut *self.0.0.lock());
            if !files.is_empty() {
                return files;
            }
            self.0.1.notified().await;
        }
    }
}

pub struct SessionPins {
    shared: Arc<Shared>,
    /// They start with the first pin.
    tasks: OnceLock<[Task; 2]>,
}

struct Shared {
    cluster: Arc<ClusterLink>,
    session: SessionId,
    table: Mutex<Table>,
    has_updates: Notify,
    has_watches: Notify,
    /// Has the session renewed at once.
    renew_early: Arc<Notify>,
}

#[derive(Default)]
struct Table {
    next_number: u64,
    pins: BTreeMap<u64, Entry>,
    /// The same pins, by the `known_in` of each.
    by_reign: BTreeSet<(Reign, u64)>,
    /// Those whose `Open` is under way.
    opening: BTreeSet<u64>,
    released: BTreeSet<u64>,
    has_ended: bool,
}

struct Entry {
    /// The coordinator of this reign has it, or else that of a later one.
    known_in: Reign,
    claim: Option<Signed<PinClaim>>,
    is_watching: Arc<AtomicBool>,
    changed: ChangedFiles,
}

impl Entry {
    fn fire(&self) {
        self.is_watching.store(false, Ordering::SeqCst);
        self.claim.iter().for_each(|pin| self.changed.add(pin.claim.file));
    }
}

impl Table {
    fn note_known_in(&mut self, number: u64, reign: Reign) {
        if let Some(entry) = self.pins.get_mut(&number).filter(|entry| entry.known_in < reign) {
            self.by_reign.remove(&(std::mem::replace(&mut entry.known_in, reign), number));
            self.by_reign.insert((reign, number));
        }
    }

    fn unknown_in(&self, reign: Reign) -> impl Iterator<Item = u64> {
        self.by_reign.range(..(reign, 0)).map(|&(_, number)| number)
    }

    /// A pin is released only once no copy of its `Open` could bring it back.
    fn draw_up(&self, serial: u64, reign: Reign) -> PinUpdate {
        let settled_below = self.opening.first().copied().unwrap_or(self.next_number);
        let unknown = self.unknown_in(reign).filter_map(|number| self.pins[&number].claim.clone());
        let released = self.released.range(..settled_below).copied().take(PIN_PAGE_MAX).collect();
        PinUpdate { serial, settled_below, restored: unknown.take(PIN_PAGE_MAX).collect(), released }
    }
}

/// One number of a session's. Dropping it releases whatever has been pinned under it.
pub struct PinSlot {
    shared: Arc<Shared>,
    pub number: u64,
    is_watching: Arc<AtomicBool>,
}

impl PinSlot {
    /// Call this with the answer to its `Open`, and the reign that the link has given for that.
    pub fn fill(&self, pin: Signed<PinClaim>, reign: Reign) {
        let mut table = self.shared.table.lock();
        table.opening.remove(&self.number);
        table.note_known_in(self.number, reign);
        let has_ended = table.has_ended;
        let entry = table.pins.get_mut(&self.number).expect("a slot has an entry");
        entry.claim = Some(pin);
        if has_ended || !self.is_watching() {
            entry.fire();
        }
        self.shared.has_updates.notify_one();
        self.shared.has_watches.notify_one();
    }

    pub fn is_watching(&self) -> bool {
        self.is_watching.load(Ordering::SeqCst)
    }
}

impl Drop for PinSlot {
    fn drop(&mut self) {
        let mut table = self.shared.table.lock();
        let entry = table.pins.remove(&self.number).expect("a slot has an entry");
        table.by_reign.remove(&(entry.known_in, self.number));
        table.opening.remove(&self.number);
        table.released.insert(self.number);
        self.shared.has_updates.notify_one();
    }
}

impl SessionPins {
    pub fn new(cluster: Arc<ClusterLink>, session: SessionId, renew_early: Arc<Notify>) -> Self {
        let (table, has_updates, has_watches) = Default::default();
        let shared = Arc::new(Shared { cluster, session, table, has_updates, has_watches, renew_early });
        Self { shared, tasks: OnceLock::new() }
    }

    /// Call this before the `Open` is sent, so that no renewal can overlook a pin whose answer is on its way.
    pub fn reserve(&self, changed: &ChangedFiles) -> PinSlot {
        let (shared, host) = (&self.shared, &self.shared.cluster.host);
        self.tasks.get_or_init(|| [host.spawn(shared.clone().send_updates()), host.spawn(shared.clone().watch())]);
        let (mut table, is_watching) = (shared.table.lock(), Arc::new(AtomicBool::new(true)));
        let (number, known_in) = (table.next_number, shared.cluster.coordinator.reign());
        table.next_number += 1;
        table.pins.insert(
            number,
            Entry { known_in, claim: None, is_watching: is_watching.clone(), changed: changed.clone() },
        );
        table.by_reign.insert((known_in, number));
        table.opening.insert(number);
        PinSlot { shared: shared.clone(), number, is_watching }
    }

    /// Whether the coordinator of `reign` has every pin that an earlier one may have given.
    pub fn are_known_in(&self, reign: Reign) -> bool {
        self.shared.table.lock().unknown_in(reign).next().is_none()
    }

    /// For a session that has ended, and its pins with it.
    pub fn end(&self) {
        let mut table = self.shared.table.lock();
        table.has_ended = true;
        table.pins.values().for_each(Entry::fire);
    }
}

impl Shared {
    async fn send_updates(self: Arc<Self>) {
        let (host, link) = (&self.cluster.host, &self.cluster.coordinator);
        let (mut release_at, mut failed, mut is_restoring) = (None, 0, false);
        for serial in 0.. {
            let reign = link.reign();
            let (update, is_all_known) = match &*self.table.lock() {
                table if table.has_ended => return,
                table => (table.draw_up(serial, reign), table.unknown_in(reign).next().is_none()),
            };
            if std::mem::replace(&mut is_restoring, !is_all_known) && is_all_known {
                self.renew_early.notify_one();
            }
            let due = (!update.released.is_empty()).then(|| *release_at.get_or_insert(host.now() + RELEASE_GAP));
            let is_full = update.released.len() == PIN_PAGE_MAX;
            if update.restored.is_empty() && !is_full && due.is_none_or(|due| host.now() < due) {
                // While releases gather, each further one would only have this drawn up again.
                let is_due = async {
                    match due {
                        Some(due) => host.sleep_until(due).await,
                        None => self.has_updates.notified().await,
                    }
                };
                tokio::select! {
                    biased;
                    () = is_due => {}
                    _ = link.next_reign(reign) => {}
                }
                continue;
            }
            match ask(&self.cluster, self.session, PinRequest::Update(update.clone())).await {
                Ok((reign, _)) => {
                    let mut table = self.table.lock();
                    update.released.iter().for_each(|number| _ = table.released.remove(number));
                    update.restored.iter().for_each(|pin| table.note_known_in(pin.claim.number, reign));
                    (release_at, failed) = (release_at.filter(|_| is_full), 0);
                }
                Err(error) => self.back_off(&error, &mut failed).await,
            }
        }
    }

    async fn watch(self: Arc<Self>) {
        let (mut heard, mut failed) = (Vec::new(), 0);
        loop {
            let is_idle = match &*self.table.lock() {
                table if table.has_ended => return,
                table => table.pins.len() == table.opening.len(),
            };
            if is_idle {
                self.has_watches.notified().await;
                continue;
            }
            let request = |wait_ms| PinRequest::AwaitChanges { heard: heard.clone(), wait_ms };
            match long_poll(&self.cluster, self.session, request).await {
                Ok(Some(PinResponse::Changed(changed))) => {
                    let table = self.table.lock();
                    changed.iter().filter_map(|number| table.pins.get(number)).for_each(Entry::fire);
                    (heard, failed) = (changed, 0);
                }
                Ok(Some(_)) => self.back_off(&unexpected(), &mut failed).await,
                Ok(None) => {}
                Err(error) => self.back_off(&error, &mut failed).await,
            }
        }
    }

    /// It is for the renewal to find that the session has ended.
    async fn back_off(&self, error: &Error, failed: &mut u32) {
        tracing::debug!(session = %self.session, %error, "a request about file pins has failed");
        if error.kind == ErrorKind::Expired || error.is_revocation() {
            self.renew_early.notify_one();
        }
        self.cluster.host.sleep(backoff::pause(&self.cluster.host, BACKOFF_START + *failed)).await;
        *failed = failed.saturating_add(1).min(u32::BITS);
    }
}

/// The answer is from the reign returned, or from a later one.
pub async fn ask(cluster: &ClusterLink, session: SessionId, request: PinRequest) -> Result<(Reign, PinResponse)> {
    let request = Request::Pins { session, request: Box::new(request) };
    match cluster.coordinator.call(&request, cluster.deadline()).await.map_err(link_error)? {
        (reign, Response::Pins(response)) => Ok((reign, response)),
        _ => Err(unexpected()),
    }
}

/// Sends the poll that `request` makes of a time to wait. It goes past the link's retries, which would take the wait for an
/// outage. Gives `None` if there is a new coordinator.
pub async fn long_poll(
    cluster: &ClusterLink,
    session: SessionId,
    request: impl FnOnce(u32) -> PinRequest,
) -> Result<Option<PinResponse>> {
    let (link, reign) = (&cluster.coordinator, cluster.coordinator.reign());
    let polling = async {
        let channel = link.coordinator().and_then(|name| link.channel_to(name));
        let channel = channel.ok_or_else(|| Error::unavailable("no coordinator is known"))?;
        let wait_ms = if channel.loses_no_calls() { POLL_HOLD_MS_MAX } else { LOSSY_HOLD_MS };
        let request = Request::Pins { session, request: Box::new(request(wait_ms)) };
        match channel
            .long_poll(&request, Duration::from_millis(wait_ms.into()) + POLL_GRACE, std::future::pending())
            .await
        {
            Ok(Ok(Response::Pins(response))) => Ok(Some(response)),
            Ok(Ok(_)) => Err(unexpected()),
            Ok(Err(Refusal::Failed(error))) => Err(error),
            Ok(Err(refusal)) => Err(Error::unavailable(format!("a poll is refused: {refusal:?}"))),
            Err(error) => Err(Error::unavailable(format!("a poll has no answer: {error}"))),
        }
    };
    tokio::select! {
        biased;
        answer = polling => answer,
        _ = link.next_reign(reign) => Ok(None),
    }
}
