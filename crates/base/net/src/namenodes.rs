//! Discovery by referral: the newest list of namenodes that this process has heard of.
//!
//! It begins as the list in the process's file. Every long poll of a namenode quotes its version, and is answered with any
//! later list, so following costs nothing while nothing changes. If every namenode on it is silent, the arbiters are asked.
//! Their answer only says whom else to try: a list is taken from nobody but a namenode.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::{AbortHandle, abortable, join, select};
use futures::stream::{FuturesUnordered, StreamExt};
use pactfs_host::{Host, Instant, Network};
use pactfs_types::config::{Address, NamenodeAddress, Roster};
use pactfs_types::coordinator::{CoordinatorProtocol, Refusal, Request, Response};
use pactfs_types::namenodes::{NamenodeList, ReferralProtocol};
use pactfs_types::{Backoff, NodeName, Reign, Role};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{CallError, Channel};

/// An arbiter has one thread, and in an outage every process of the cluster would ask it.
const REFERRAL_BACKOFF: Backoff = Backoff { first: Duration::from_secs(1), max: Duration::from_secs(20) };
const REFERRAL_TIMEOUT: Duration = Duration::from_secs(5);

/// Clones share one list.
#[derive(Clone)]
pub struct KnownNamenodes(Arc<Known>);

struct Known {
    file: Roster,
    state: Mutex<State>,
    /// The list's, for those who look at every step.
    version: AtomicU64,
    changed: Notify,
}

#[derive(Default)]
struct State {
    list: Arc<NamenodeList>,
    /// Those whose last poll failed.
    silent: BTreeSet<NodeName>,
    referral_gap: Duration,
    next_referral: Instant,
}

impl KnownNamenodes {
    pub fn new(file: &Roster) -> Self {
        let list = Arc::new(NamenodeList { namenodes: file.namenodes.clone(), ..NamenodeList::default() });
        let state = Mutex::new(State { list, ..State::default() });
        Self(Arc::new(Known { file: file.clone(), state, version: AtomicU64::new(0), changed: Notify::new() }))
    }

    pub fn list(&self) -> Arc<NamenodeList> {
        self.0.state.lock().list.clone()
    }

    pub fn version(&self) -> u64 {
        self.0.version.load(Ordering::SeqCst)
    }

    /// Where this process reaches each. Its own file decides for the names that it has, so addresses can still be edited.
    pub fn addresses(&self) -> Vec<NamenodeAddress> {
        let in_file = |name| self.0.file.namenodes.iter().find(|namenode| namenode.name == name);
        self.list().namenodes.iter().map(|listed| in_file(listed.name).unwrap_or(listed).clone()).collect()
    }

    /// Takes `list` if it is later than ours. It must come from a namenode.
    pub fn adopt(&self, list: NamenodeList) {
        let mut state = self.0.state.lock();
        if list.version > state.list.version {
            self.0.version.store(list.version, Ordering::SeqCst);
            state.list = Arc::new(list);
            self.0.changed.notify_waiters();
        }
    }

    /// Waits for a list that is later than `version`. With `None` there never is one.
    pub async fn later_than(&self, version: Option<u64>) -> NamenodeList {
        self.until(|state| (state.list.version > version?).then(|| NamenodeList::clone(&state.list))).await
    }

    async fn until<T>(&self, look: impl Fn(&State) -> Option<T>) -> T {
        loop {
            let changed = self.0.changed.notified();
            if let Some(found) = look(&self.0.state.lock()) {
                return found;
            }
            changed.await;
        }
    }

    /// Runs `work` for each namenode, for as long as that is listed. It never returns.
    pub async fn for_each<F: Future<Output = ()>>(&self, work: impl Fn(NamenodeAddress) -> F) {
        let (mut running, mut handles) = (FuturesUnordered::new(), BTreeMap::<NodeName, AbortHandle>::new());
        loop {
            let (version, listed) = (self.version(), self.addresses());
            let unlisted = handles.extract_if(.., |name, _| listed.iter().all(|namenode| namenode.name != *name));
            unlisted.for_each(|(_, handle)| handle.abort());
            for namenode in listed {
                handles.entry(namenode.name).or_insert_with(|| {
                    let (working, handle) = abortable(work(namenode));
                    running.push(working);
                    handle
                });
            }
            let working = join(running.by_ref().count(), std::future::pending::<()>());
            select(pin!(self.later_than(Some(version))), pin!(working)).await;
        }
    }

    /// Notes how a long poll of `name` ended, and takes any list in its answer.
    pub(crate) fn note_poll(&self, name: NodeName, answer: &Result<Result<Response, Refusal>, CallError>) {
        if let Ok(Ok(Response::Namenodes(list))) = answer {
            self.adopt(list.clone());
        }
        let mut state = self.0.state.lock();
        if answer.is_ok() {
            state.silent.remove(&name);
            state.referral_gap = Duration::ZERO;
        } else if state.silent.insert(name) {
            self.0.changed.notify_waiters();
        }
    }

    /// Asks the arbiters whenever every namenode is silent. It never returns.
    pub(crate) async fn ask_arbiters_when_lost(&self, host: &Host, network: &Arc<dyn Network>) {
        let when_lost =
            |state: &State| state.list.names().all(|name| state.silent.contains(&name)).then_some(state.next_referral);
        loop {
            let due = self.until(when_lost).await;
            if host.now() < due {
                host.sleep_until(due).await;
                continue;
            }
            {
                let mut state = self.0.state.lock();
                state.referral_gap = REFERRAL_BACKOFF.after(state.referral_gap);
                state.next_referral = host.now() + state.referral_gap;
            }
            self.ask_arbiters(host, network, REFERRAL_TIMEOUT).await;
        }
    }

    /// For a namenode, which may have been retired while it was down, along with all that it knows. Until it finds that out,
    /// it answers callers who would otherwise ask the arbiters themselves. It never returns.
    pub(crate) async fn ask_arbiters_regularly(&self, host: &Host, network: &Arc<dyn Network>) {
        loop {
            self.ask_arbiters(host, network, REFERRAL_TIMEOUT).await;
            host.sleep(REFERRAL_BACKOFF.max).await;
        }
    }

    /// Brings the list up to that of the first namenode to answer, if any does.
    pub(crate) async fn refresh(&self, host: &Host, network: &Arc<dyn Network>, timeout: Duration) {
        let timeout = timeout.min(REFERRAL_TIMEOUT);
        if !self.ask_namenodes(host, network, self.addresses(), timeout).await {
            self.ask_arbiters(host, network, timeout).await;
        }
    }

    async fn ask_arbiters(&self, host: &Host, network: &Arc<dyn Network>, timeout: Duration) {
        let ask = |arbiter: Address| async move {
            let arbiter = Channel::<ReferralProtocol>::new(host, network, arbiter.addr, Role::Arbiter);
            let mut others = arbiter.call(&(), timeout).await.unwrap_or_default();
            others.retain(|namenode| self.list().get(namenode.name).is_none());
            self.ask_namenodes(host, network, others, timeout).await
        };
        any(self.0.file.arbiters.clone().into_iter().map(ask).collect()).await;
    }

    /// Returns whether one answered.
    async fn ask_namenodes(
        &self,
        host: &Host,
        network: &Arc<dyn Network>,
        namenodes: Vec<NamenodeAddress>,
        timeout: Duration,
    ) -> bool {
        let ask = |namenode: NamenodeAddress| async move {
            let request =
                Request::AwaitReign { after: Reign::default(), wait_ms: 0, list_version: Some(self.version()) };
            let channel = Channel::<CoordinatorProtocol>::new(host, network, namenode.addr, Role::Namenode);
            let answer = channel.call(&request, timeout).await;
            self.note_poll(namenode.name, &answer);
            answer.is_ok()
        };
        any(namenodes.into_iter().map(ask).collect()).await
    }
}

async fn any(attempts: FuturesUnordered<impl Future<Output = bool>>) -> bool {
    attempts.any(std::future::ready).await
}
