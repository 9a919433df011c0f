//! The holder's side of [leases on folders](pactfs_types::folder_leases): one term for all of a machine's users and mounts.
//!
//! No timer renews it. An answer that finds the term half over starts a renewal, and one that finds it over waits for one. So
//! an idle machine sends nothing and holds up no commit, and it keeps its folders: the next renewal says which to drop.
//!
//! A snapshot's cache has no leases, but its user's groups can change. Its renewal asks what those are.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::{Host, Instant};
use pactfs_types::delegation::Delegation;
use pactfs_types::folder_leases::{HolderId, LeaseId, ListedFolder, Request, Response, Source, TERM};
use pactfs_types::{Result, User, accounts, coordinator};
use parking_lot::{Mutex, MutexGuard};

use super::flight::Flight;
use super::names::Names;
use crate::link::cluster::ClusterLink;
use crate::link::errors::unexpected;

/// With the long polls, a busy machine sends 2.9 requests a second.
const RENEW_AFTER: Duration = Duration::from_millis(400);
/// How long a snapshot's cache takes its user's groups to be unchanged.
const RIGHTS_TIME: Duration = Duration::from_secs(3);
/// How long to leave a coordinator alone that gives no leases.
const REFUSAL_TIME: Duration = Duration::from_secs(5);
/// About how many names are held, for all users together. Each takes some 300 bytes. Past this, the cache starts afresh.
const NAMES_MAX: usize = 1 << 18;
/// The most recalls that are remembered for the sake of listings in flight. Past this, it starts afresh too.
const RECALLS_MAX: usize = 1 << 16;

/// Tells users apart by all that their rights follow from.
pub type UserKey = Arc<[u8]>;

/// The folders of the present, or those of one snapshot.
pub struct FolderCache {
    pub(in crate::data) cluster: Arc<ClusterLink>,
    pub(in crate::data) snapshot: Option<CachedSnapshot>,
    state: Mutex<CacheState>,
}

/// A job's snapshot, and whose rights it is seen with.
pub struct CachedSnapshot {
    pub name: String,
    pub as_user: Option<Delegation>,
}

#[derive(Default)]
pub(in crate::data) struct CacheState {
    pub tenure: Tenure,
    /// How many renewals have been started. They are numbered from 1.
    pub renewals: u64,
    renewing: Option<Flight>,
    /// No renewal up to this one gives a term any more.
    doubted: u64,
    refused_until: Instant,
}

/// All that is dropped when the cache starts afresh.
#[derive(Default)]
pub(in crate::data) struct Tenure {
    holder: Option<HolderId>,
    /// Those with which a snapshot's folders have all been listed.
    rights: Option<User>,
    pub users: BTreeMap<UserKey, Names>,
    /// The last renewal that was answered.
    renewal: Option<Renewal>,
    heard: u64,
    is_listening: bool,
    leased: BTreeMap<LeaseId, BTreeSet<(UserKey, String)>>,
    /// A recall can overtake the answer that brings its lease. So recalls are remembered while any such answer is awaited.
    pub listings_in_flight: usize,
    overtaking: BTreeSet<LeaseId>,
}

/// When a renewal was started, by each clock.
#[derive(Clone, Copy)]
struct Renewal {
    number: u64,
    at: Instant,
    since_boot: Duration,
    wall_clock: Duration,
}

impl Renewal {
    /// The term rests on the clock that counts suspensions too. The others are asked only for signs of a pause which that one
    /// may have missed, as when a virtual machine was frozen and has had its time set since.
    fn age(&self, host: &Host) -> Duration {
        match host.last_held_up().is_some_and(|held_up| held_up >= self.at) {
            true => Duration::MAX,
            false => (host.boot_clock() - self.since_boot).max(host.wall_clock().abs_diff(self.wall_clock)),
        }
    }
}

impl FolderCache {
    pub fn new(cluster: Arc<ClusterLink>, snapshot: Option<CachedSnapshot>) -> Arc<Self> {
        Arc::new(Self { cluster, snapshot, state: Mutex::default() })
    }

    pub(in crate::data) fn lock(&self) -> MutexGuard<'_, CacheState> {
        self.state.lock()
    }

    pub(in crate::data) async fn ask(&self, request: Request) -> Result<Response> {
        let as_user = self.snapshot.as_ref().and_then(|snapshot| snapshot.as_user.as_ref());
        match self.cluster.read(&coordinator::Request::Folders(Box::new(request)), as_user).await? {
            coordinator::Response::Folders(response) => Ok(response),
            _ => Err(unexpected()),
        }
    }

    /// Has the next answer wait for a renewal that starts after now. That answer then rests on no clock.
    pub fn doubt(&self) {
        let state = &mut *self.lock();
        state.doubted = state.renewals;
    }

    /// Whether what has just been read from `state` may be told to a caller who came when so many `renewals` had been started.
    pub(in crate::data) fn is_current(self: &Arc<Self>, state: &mut CacheState, renewals: u64) -> bool {
        let Some(renewal) = state.tenure.renewal else { return false };
        if self.snapshot.is_some() {
            let is_recent = renewal.number > state.doubted && self.cluster.host.now() - renewal.at < RIGHTS_TIME;
            return is_recent || renewal.number > renewals;
        }
        let age = if renewal.number > state.doubted { renewal.age(&self.cluster.host) } else { Duration::MAX };
        // One that was started during the call is as good as a query, however long it took.
        let is_current = age < TERM || renewal.number > renewals;
        if is_current && age >= RENEW_AFTER {
            self.renew(state);
        }
        is_current
    }

    pub(in crate::data) fn is_refused(&self, state: &CacheState) -> bool {
        self.cluster.host.now() < state.refused_until
    }

    /// Gives the renewal that is under way, or else starts one.
    pub(in crate::data) fn renew(self: &Arc<Self>, state: &mut CacheState) -> Flight {
        if let Some(renewing) = state.renewing.clone().filter(|it| !it.has_landed()) {
            return renewing;
        }
        let (this, host) = (self.clone(), &self.cluster.host);
        state.renewals += 1;
        let (number, Tenure { holder, heard, .. }) = (state.renewals, &state.tenure);
        let renewal = Renewal { number, at: host.now(), since_boot: host.boot_clock(), wall_clock: host.wall_clock() };
        let (holder, heard) = (*holder, *heard);
        let renewing = async move {
            if let Some(snapshot) = &this.snapshot {
                return this.renew_rights(snapshot, renewal).await;
            }
            let answer = this.ask(Request::Renew { holder, heard }).await?;
            this.note_renewed(holder, renewal, answer);
            Ok(())
        };
        state.renewing.insert(Flight::start(host, renewing)).clone()
    }

    async fn renew_rights(&self, snapshot: &CachedSnapshot, renewal: Renewal) -> Result<()> {
        let request = coordinator::Request::Accounts(accounts::Request::WhoAmI(snapshot.as_user.clone()));
        let answer = self.cluster.read(&request, snapshot.as_user.as_ref()).await?;
        let coordinator::Response::Accounts(accounts::Response::User(rights)) = answer else {
            return Err(unexpected());
        };
        let tenure = &mut self.lock().tenure;
        if tenure.rights.as_ref() != Some(&rights) {
            *tenure = Tenure { rights: Some(rights), ..Tenure::default() };
        }
        tenure.renewal = Some(renewal);
        Ok(())
    }

    fn note_renewed(self: &Arc<Self>, asked_as: Option<HolderId>, renewal: Renewal, answer: Response) {
        let state = &mut *self.lock();
        match (asked_as, &answer) {
            (None, Response::Recalls { holder, .. }) => state.tenure.holder = Some(*holder),
            (None, _) => state.refused_until = self.cluster.host.now() + REFUSAL_TIME,
            (Some(_), _) => {}
        }
        let Some(holder) = asked_as.or(state.tenure.holder) else { return };
        if self.apply(state, holder, answer) {
            state.tenure.renewal = Some(renewal);
            if !std::mem::replace(&mut state.tenure.is_listening, true) {
                self.cluster.host.detach(self.clone().listen(holder));
            }
        }
    }

    /// Hears recalls and acknowledges them, for as long as the coordinator may wait for that.
    async fn listen(self: Arc<Self>, holder: HolderId) {
        let mut heard = self.lock().tenure.heard;
        loop {
            let answer = self.ask(Request::Listen { holder, heard }).await;
            let state = &mut *self.lock();
            let is_answered = answer.is_ok_and(|answer| self.apply(state, holder, answer));
            let tenure = &mut state.tenure;
            if tenure.holder != Some(holder) {
                return;
            }
            let is_in_term = tenure.renewal.is_some_and(|it| self.cluster.host.now() - it.at < TERM);
            if !is_answered || (!is_in_term && tenure.heard == heard) {
                tenure.is_listening = false;
                return;
            }
            heard = tenure.heard;
        }
    }

    /// Applies the answer to a request of `holder`'s. Returns whether that is still our holder.
    fn apply(self: &Arc<Self>, state: &mut CacheState, holder: HolderId, answer: Response) -> bool {
        let tenure = &mut state.tenure;
        match answer {
            _ if tenure.holder != Some(holder) => {}
            Response::Recalls { after, leases, .. } if tenure.overtaking.len() < RECALLS_MAX => {
                tenure.heard = tenure.heard.max(after + leases.len() as u64);
                leases.into_iter().for_each(|lease| tenure.drop_lease(lease));
            }
            _ => self.start_afresh(state),
        }
        state.tenure.holder == Some(holder)
    }

    pub(in crate::data) fn start_afresh(self: &Arc<Self>, state: &mut CacheState) {
        if let Some(holder) = std::mem::take(&mut state.tenure).holder {
            let this = self.clone();
            self.cluster.host.detach(async move { _ = this.ask(Request::Leave { holder }).await });
        }
    }

    /// Drops every folder, and tells the coordinator so if a commit would otherwise wait for us.
    pub async fn leave(&self) {
        let Tenure { holder, renewal, .. } = std::mem::take(&mut self.lock().tenure);
        if let Some((holder, renewal)) = holder.zip(renewal) {
            let host = &self.cluster.host;
            _ = host.timeout(renewal.at + TERM - host.now(), self.ask(Request::Leave { holder })).await;
        }
    }
}

impl Tenure {
    /// What its listings are to be taken from. It has none until a renewal has been answered.
    pub fn source(&self, snapshot: Option<&CachedSnapshot>) -> Option<Source> {
        match snapshot {
            Some(snapshot) => Some(Source::Snapshot { name: snapshot.name.clone(), rights: self.rights.clone()? }),
            None => self.holder.map(Source::Leased),
        }
    }

    pub fn is_full(&self) -> bool {
        self.users.values().map(|names| names.weight() + 1).sum::<usize>() > NAMES_MAX
    }

    pub fn names_of(&mut self, user: &UserKey) -> &mut Names {
        self.users.entry(user.clone()).or_default()
    }

    /// Takes what a listing has brought, and ends its flight.
    pub fn add(&mut self, user: &UserKey, folders: Vec<ListedFolder>) {
        for folder in folders {
            let (lease, place) = (folder.lease, (user.clone(), folder.path.as_str().to_owned()));
            if lease.is_some_and(|lease| self.overtaking.contains(&lease)) {
                continue;
            }
            if let Some(replaced) = self.names_of(user).add(folder) {
                self.leased.entry(replaced).or_default().remove(&place);
            }
            lease.into_iter().for_each(|lease| _ = self.leased.entry(lease).or_default().insert(place.clone()));
        }
        self.listings_in_flight = self.listings_in_flight.saturating_sub(1);
        if self.listings_in_flight == 0 {
            self.overtaking.clear();
        }
    }

    fn drop_lease(&mut self, lease: LeaseId) {
        for (user, path) in self.leased.remove(&lease).into_iter().flatten() {
            self.names_of(&user).recall(&path);
        }
        if self.listings_in_flight > 0 {
            self.overtaking.insert(lease);
        }
    }
}
