//! The session table in memory: open sessions, their open transactions, and what each user holds.
//!
//! A session's [`Marks`], and whether it has ended, mirror its row in the [transaction table](crate::txn_table). They
//! change only inside the sequencer, together with the row. So a commit can consult them there, without decoding a list
//! of thousands of transactions.
//!
//! The snapshots of an open session are always intact, whichever coordinator granted them: see [`crate::pins`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use pactfs_host::{Host, Instant};
use pactfs_namespace::{Draft, ReadView};
use pactfs_types::coordinator::{Grant, OpenTransaction, Outcome, Prognosis, Refusal};
use pactfs_types::delegation::Warrant;
use pactfs_types::ticket::{Bearer, Signed};
use pactfs_types::{Error, FsPath, Identity, Position, Role, SessionId, TxnId, User};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedMutexGuard, OwnedSemaphorePermit, Semaphore, SetOnce};

use crate::Config;
use crate::admission::Permit;
use crate::memory::{Budget, Charge, Share};
use crate::pins::{Inheritance, Pin};
use crate::progress::TxnProgress;
use crate::rights::{check_run_lasts, submitter_of};
use crate::silence::{QUARTER_ROUNDS, Silence};
use crate::txn_table::{self, Marks, ServedTime, SessionRow};

/// Each takes a thread, and may build tens of MiB. A user's further ones wait.
const LONG_REQUESTS_MAX: usize = 8;
/// The most transactions without a snapshot that are noted for one session, beyond those that its renewals have listed.
const UNLISTED_UPLOADS_MAX: usize = 256;

/// Begins the name that stands for a shared session's user. No user's name has a colon.
const SHARED_USER_PREFIX: &str = "worker:";

pub(crate) struct Sessions {
    open: RwLock<BTreeMap<SessionId, Arc<Session>>>,
    usage: Mutex<FxHashMap<String, Arc<UserUsage>>>,
    pub memory: Arc<Budget>,
}

/// What one user holds, in all sessions.
struct UserUsage {
    sessions: AtomicUsize,
    transactions: AtomicUsize,
    /// The transactions that its sessions' marks list as still open.
    listed: AtomicUsize,
    memory: Arc<Share>,
    long_requests: Arc<Semaphore>,
}

impl UserUsage {
    fn new(budget: &Arc<Budget>) -> Arc<Self> {
        let (sessions, transactions, listed) = Default::default();
        let long_requests = Arc::new(Semaphore::new(LONG_REQUESTS_MAX));
        Arc::new(Self { sessions, transactions, listed, memory: budget.new_share(), long_requests })
    }
}

pub(crate) struct Session {
    pub id: SessionId,
    /// That of a [shared](Self::is_shared) session is only a name, to which its renewals and its rows are charged.
    pub user: Arc<User>,
    opener: Bearer,
    first: Option<SessionId>,
    /// Its opener's.
    pub role: Role,
    pub host: Option<String>,
    run_folder: Option<FsPath>,
    pub token: Option<pactfs_types::tokens::TokenId>,
    usage: Arc<UserUsage>,
    state: Mutex<SessionState>,
    /// Held during a renewal, since what one costs depends on the one before it.
    pub renewing: tokio::sync::Mutex<()>,
    pub early_validation: EarlyValidation,
    /// Where its commits wait to [run alone](crate::turns::Turns::alone), before they wait for their user's other sessions.
    pub alone: Arc<Semaphore>,
}

struct SessionState {
    marks: Marks,
    /// A shared session's [bars](Bar). Its row keeps them in place of its user's groups.
    bars: Vec<String>,
    ended: bool,
    silence: Silence,
    /// What its row says of that.
    recorded_rounds: u32,
    /// A worker's longer lease is for attempts that may yet go on. Any word from it ends the presumption, so a mistake ends nothing.
    is_presumed_dead: bool,
    /// Held until the client has told this reign of every snapshot that an earlier one gave it.
    inheritance: Option<Arc<Inheritance>>,
    /// Once it has, its transactions below this are those that may be older than this reign.
    inherited_below: u64,
    txns: FxHashMap<u64, Arc<OpenTxn>>,
    /// Those that have asked for tickets, with when they first did, and those that an earlier reign left open. A plain write is
    /// in `txns` only once it commits.
    uploads: FxHashMap<u64, Option<Instant>>,
    /// Those that a worker has shown this reign for its transactions in `txns` or `uploads`, each with its submitter.
    warrants: FxHashMap<u64, (Warrant, Arc<User>)>,
}

impl SessionState {
    /// The submitter for whom a worker runs a transaction, if this reign has been told.
    fn submitter(&self, seq: u64) -> Option<&Arc<User>> {
        self.txns.get(&seq).map(|open| &open.user).or_else(|| self.warrants.get(&seq).map(|(_, user)| user))
    }

    fn without_snapshot(&self) -> impl Iterator<Item = (u64, Option<Instant>)> {
        self.uploads.iter().map(|(&seq, &since)| (seq, since)).filter(|(seq, _)| !self.txns.contains_key(seq))
    }
}

pub(crate) struct OpenTxn {
    pub id: TxnId,
    pub session: Arc<Session>,
    /// Whose rights it has.
    pub user: Arc<User>,
    usage: Arc<UserUsage>,
    begun: Instant,
    pub charge: Charge,
    pub snapshot: Mutex<Granted>,
    /// Held while a request is served, so that its repeat waits and then finds the answer.
    pub progress: Arc<tokio::sync::Mutex<TxnProgress>>,
    /// Set inside the sequencer, as it ends. It wakes a request that still waits on its behalf.
    pub ended: SetOnce<()>,
}

/// The checks of a session's watched transactions. One runs at a time, and may outlast its renewal.
#[derive(Default)]
pub(crate) struct EarlyValidation {
    pub running: Arc<tokio::sync::Mutex<()>>,
    /// What the last one found, until a renewal's answer takes it.
    pub found: Mutex<Vec<(u64, Prognosis)>>,
}

/// A snapshot, as the client is told of it and as we keep it.
pub(crate) struct Granted {
    pub grant: Signed<Grant>,
    pub pin: Pin,
}

/// A client, through all its sessions.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holder {
    pub client: SessionId,
    pub opener: Bearer,
}

/// What one user's renewals may cost.
pub(crate) struct RenewalBounds<'a> {
    /// The most transactions that they may list as open, in all sessions.
    pub listed_max: usize,
    /// Refuses if there is no room for so many more rows in the transaction table.
    pub check_room: &'a dyn Fn(usize) -> Result<(), Refusal>,
}

/// What a renewal did.
pub(crate) struct Narrowed {
    /// Those that it lists, and that someone else has aborted.
    pub aborted: Vec<u64>,
    /// Those that it ended.
    pub abandoned: Vec<TxnId>,
    /// To the transaction table.
    pub rows_added: usize,
}

/// Why a shared session is closed to one user's tasks. Any of them may have begun with a group that is now lost, since
/// beginning a transaction sends nothing. They start again in the worker's next session.
#[derive(Clone, Copy)]
pub(crate) enum Bar {
    LeftGroup,
    /// This bars only the jobs of a key that states a group which the registry lacks.
    FirstRegistered,
}

impl Bar {
    /// No group's name has a colon, so this grants nothing.
    fn against(self, user: &str) -> String {
        match self {
            Self::LeftGroup => format!("left:{user}"),
            Self::FirstRegistered => format!("registered:{user}"),
        }
    }
}

/// The [`Session::user`] of a worker's shared session.
pub(crate) fn shared_user(worker: &Identity) -> User {
    User { name: format!("{SHARED_USER_PREFIX}{}", worker.name), groups: Vec::new(), superuser: false }
}

fn is_shared(opener: Role, user: &User) -> bool {
    opener == Role::Worker && user.name.starts_with(SHARED_USER_PREFIX)
}

pub(crate) fn too_many_open(user: &User) -> Refusal {
    Refusal::Busy(format!("{} has too many transactions open", user.name))
}

impl Sessions {
    pub fn new(config: &Config) -> Self {
        let (open, usage) = Default::default();
        Self { open, usage, memory: Budget::new(config.transaction_memory_bytes) }
    }

    pub fn add(&self, id: SessionId, mut row: SessionRow, inheritance: Option<Arc<Inheritance>>) -> Arc<Session> {
        let bars = if is_shared(row.role, &row.user) { std::mem::take(&mut row.user.groups) } else { Vec::new() };
        let usage = self.usage_of(&row.user);
        usage.sessions.fetch_add(1, Ordering::Relaxed);
        usage.listed.fetch_add(row.marks.still_open.len(), Ordering::Relaxed);
        let recorded_rounds = row.silent_rounds.max(row.marks.silent_quarters * QUARTER_ROUNDS);
        let state = SessionState {
            recorded_rounds,
            uploads: row.marks.still_open.iter().map(|&seq| (seq, None)).collect(),
            marks: row.marks,
            bars,
            ended: false,
            silence: if inheritance.is_some() { Silence::inherit(recorded_rounds) } else { Silence::default() },
            is_presumed_dead: false,
            inheritance,
            inherited_below: 0,
            txns: FxHashMap::default(),
            warrants: FxHashMap::default(),
        };
        let (user, state, renewing) = (Arc::new(row.user), Mutex::new(state), Default::default());
        let session = Arc::new(Session {
            id,
            user,
            opener: row.opener,
            first: row.first,
            role: row.role,
            host: row.host,
            run_folder: row.run_folder,
            token: row.token,
            usage,
            state,
            renewing,
            early_validation: EarlyValidation::default(),
            alone: Arc::new(Semaphore::new(1)),
        });
        self.open.write().insert(id, session.clone());
        session
    }

    pub fn get(&self, id: SessionId) -> Option<Arc<Session>> {
        self.open.read().get(&id).cloned()
    }

    /// The session, if it is open. Only whoever opened it may use it.
    pub fn get_own(&self, id: SessionId, peer: &Identity) -> Result<Option<Arc<Session>>, Error> {
        match self.get(id) {
            Some(session) if !session.was_opened_by(peer) => {
                Err(Error::denied(format!("session {id} is not {}'s", peer.name)))
            }
            // Any request shows that its client is alive, even if its renewals are held up.
            session => Ok(session.inspect(|session| session.end_silence())),
        }
    }

    pub fn all(&self) -> Vec<Arc<Session>> {
        self.open.read().values().cloned().collect()
    }

    pub fn transactions(&self) -> Vec<Arc<OpenTxn>> {
        self.all().iter().flat_map(|session| Vec::from_iter(session.state.lock().txns.values().cloned())).collect()
    }

    pub fn presume_dead(&self, opener: &Identity) {
        let opener = Bearer::of(opener);
        self.all().iter().filter(|it| it.opener == opener).for_each(|it| it.state.lock().is_presumed_dead = true);
    }

    pub fn open_transactions(&self) -> usize {
        let begun: usize = self.usage.lock().values().map(|usage| usage.transactions.load(Ordering::Relaxed)).sum();
        begun + self.all().iter().map(|session| session.state.lock().without_snapshot().count()).sum::<usize>()
    }

    /// The oldest snapshot of any transaction that may still commit, or `newest` if there is none.
    pub fn oldest_snapshot(&self, newest: Position) -> Position {
        let oldest_of = |session: &Arc<Session>| {
            let state = session.state.lock();
            let unknown = state.inheritance.as_ref().map(|_| Position(0));
            let grants = state.txns.values().map(|open| open.snapshot.lock().grant.claim.clone());
            grants.filter(Grant::may_commit_changes).map(|grant| grant.snapshot).chain(unknown).min()
        };
        self.all().iter().filter_map(oldest_of).fold(newest, Position::min)
    }

    /// Whether a transaction from before this reign may still commit blocks. A plain write has no snapshot until it does.
    pub fn has_inherited_writers(&self) -> bool {
        self.all().iter().any(|session| {
            let state = session.state.lock();
            let may_write =
                |seq| state.txns.get(seq).is_none_or(|open| open.snapshot.lock().grant.claim.may_commit_changes());
            let mut inherited = state.marks.still_open.iter().take_while(|&&seq| seq < state.inherited_below);
            state.inheritance.is_some() || inherited.any(may_write)
        })
    }

    pub async fn admit_long_request(&self, user: &User) -> OwnedSemaphorePermit {
        self.usage_of(user).long_requests.clone().acquire_owned().await.expect("never closed")
    }

    /// How many sessions `user` has open.
    pub fn count_of(&self, user: &User) -> usize {
        self.usage_of(user).sessions.load(Ordering::Relaxed)
    }

    /// Ends a session, and returns the transactions that end with it. Call this inside the sequencer.
    pub fn end(&self, draft: &mut Draft, id: SessionId, now: ServedTime) -> Vec<TxnId> {
        let Some(session) = self.open.write().remove(&id) else { return Vec::new() };
        let mut state = session.state.lock();
        txn_table::end_session(draft, id, state.marks.forgotten_below, now);
        session.usage.sessions.fetch_sub(1, Ordering::Relaxed);
        session.usage.listed.fetch_sub(state.marks.still_open.len(), Ordering::Relaxed);
        (state.ended, state.inheritance) = (true, None);
        state.txns.drain().inspect(|(_, open)| open.note_end()).map(|(_, open)| open.id).collect()
    }

    /// One that has no snapshot yet is given the `newest`. Ages count from when this reign `took_over`, at the earliest.
    pub fn transactions_seen_by(
        &self,
        user: &User,
        newest: Position,
        took_over: Instant,
        now: Instant,
    ) -> Vec<OpenTransaction> {
        let mut seen = Vec::new();
        let may_see = |owner: &User| user.superuser || owner.name == user.name;
        for session in self.all().iter().filter(|session| session.is_shared() || may_see(&session.user)) {
            let state = session.state.lock();
            let begun =
                state.txns.iter().map(|(&seq, open)| (seq, open.snapshot.lock().grant.claim.snapshot, open.begun));
            let others = state.without_snapshot().map(|(seq, since)| (seq, newest, since.unwrap_or(took_over)));
            let owner = |seq| state.submitter(seq).unwrap_or(&session.user);
            let visible = begun.chain(others).filter(|&(seq, ..)| may_see(owner(seq)));
            seen.extend(visible.map(|(seq, snapshot, since)| OpenTransaction {
                txn: TxnId { session: session.id, seq },
                user: owner(seq).name.clone(),
                host: session.host.clone(),
                snapshot,
                age_ms: (now - since.min(now)).as_millis() as u64,
            }));
        }
        seen.sort_unstable_by_key(|open| open.txn);
        seen
    }

    pub fn transactions_of(&self, session: &Session, user: &User) -> usize {
        self.usage_in(session, user).transactions.load(Ordering::Relaxed)
    }

    fn usage_in(&self, session: &Session, user: &User) -> Arc<UserUsage> {
        if session.is_shared() { self.usage_of(user) } else { session.usage.clone() }
    }

    fn usage_of(&self, user: &User) -> Arc<UserUsage> {
        self.usage.lock().entry(user.name.clone()).or_insert_with(|| UserUsage::new(&self.memory)).clone()
    }
}

impl Drop for Sessions {
    /// Transactions and their sessions refer to each other.
    fn drop(&mut self) {
        self.open.get_mut().values().for_each(|session| session.state.lock().txns.clear());
    }
}

impl Session {
    /// Whether it is a worker's for all of its jobs. Each transaction then has the rights of its own job's submitter.
    pub fn is_shared(&self) -> bool {
        is_shared(self.role, &self.user)
    }

    /// Closes a shared session to a user's tasks. Call this inside the sequencer.
    pub fn bar(&self, draft: &mut Draft, bar: Bar, user: &str) {
        let (mut state, bar) = (self.state.lock(), bar.against(user));
        if !state.bars.contains(&bar) {
            state.bars.push(bar);
            self.write_row(draft, &state);
        }
    }

    pub fn has_bars(&self) -> bool {
        !self.state.lock().bars.is_empty()
    }

    /// Whether it is closed to the jobs of `key`, whose holder now has the rights of `user`.
    pub fn is_closed_to(&self, key: &Identity, user: &User) -> bool {
        let state = self.state.lock();
        let has = |bar: Bar| !state.bars.is_empty() && state.bars.contains(&bar.against(&user.name));
        let states_lost_group = || key.user().is_some_and(|stated| !user.covers(&stated));
        !user.superuser && (has(Bar::LeftGroup) || (has(Bar::FirstRegistered) && states_lost_group()))
    }

    /// Whose transaction this is. After a failover, a shared session knows that from its first renewal on.
    pub fn owner_of(&self, seq: u64) -> Arc<User> {
        self.state.lock().submitter(seq).unwrap_or(&self.user).clone()
    }

    /// The open transactions whose submitters are known, and pass this test.
    pub fn transactions_for(&self, is_meant: impl Fn(&User) -> bool) -> Vec<TxnId> {
        let state = self.state.lock();
        let known = BTreeSet::from_iter(state.txns.keys().chain(state.warrants.keys()).copied());
        let meant = known.into_iter().filter(|&seq| state.submitter(seq).is_some_and(|user| is_meant(user)));
        meant.map(|seq| TxnId { session: self.id, seq }).collect()
    }

    pub fn was_opened_by(&self, key: &Identity) -> bool {
        self.opener == Bearer::of(key)
    }

    pub fn holder(&self) -> Holder {
        Holder { client: self.first.unwrap_or(self.id), opener: self.opener }
    }

    pub fn txn(&self, seq: u64) -> Option<Arc<OpenTxn>> {
        self.state.lock().txns.get(&seq).cloned()
    }

    /// Whether the transaction may commit, unless it has an outcome.
    pub fn allows(&self, seq: u64) -> bool {
        let state = self.state.lock();
        !state.ended && state.marks.allow(seq)
    }

    pub fn transactions(&self) -> usize {
        self.state.lock().txns.len()
    }

    /// How many transactions a renewal has to look at, besides those that it lists.
    pub fn weight(&self) -> usize {
        let state = self.state.lock();
        state.txns.len() + state.marks.still_open.len()
    }

    /// Takes in a transaction on the snapshot that it has just been given, unless a repeat of the request came first.
    pub fn begin(self: &Arc<Self>, all: &Sessions, snapshot: Granted, now: Instant) -> Option<Arc<OpenTxn>> {
        let (mut state, seq) = (self.state.lock(), snapshot.grant.claim.txn.seq);
        let allowed = !state.ended && state.marks.allow(seq);
        allowed.then(|| state.txns.entry(seq).or_insert_with(|| OpenTxn::new(all, self, snapshot, now)).clone())
    }

    /// The transaction that holds `grant`, taken in anew if an earlier reign gave that. Then `repin` checks the grant,
    /// and pins its snapshot.
    pub fn resume(
        self: &Arc<Self>,
        all: &Sessions,
        grant: &Signed<Grant>,
        host: &Host,
        repin: impl FnOnce() -> Option<Pin>,
    ) -> Option<Arc<OpenTxn>> {
        let (mut state, txn) = (self.state.lock(), grant.claim.txn);
        if let Some(open) = state.txns.get(&txn.seq).filter(|open| open.snapshot.lock().grant == *grant) {
            return Some(open.clone());
        }
        let resumable = state.inheritance.is_some() && state.marks.allow(txn.seq);
        let snapshot = Granted { pin: resumable.then(repin).flatten()?, grant: grant.clone() };
        // This displaces any that a stale copy of the first request began here on another snapshot.
        let open = OpenTxn::new(all, self, snapshot, host.now());
        state.txns.insert(txn.seq, open.clone());
        Some(open)
    }

    fn lease(&self, state: &SessionState, config: &Config) -> Duration {
        if self.role == Role::Worker && !state.is_presumed_dead {
            config.lease.max(config.worker_lease_min)
        } else {
            config.lease
        }
    }

    /// Adds to the time for which the client has been silent, and says whether that is now too long.
    pub fn add_silence(&self, time: Duration, config: &Config) -> bool {
        let mut state = self.state.lock();
        let lease = self.lease(&state, config);
        state.silence.add(time, lease)
    }

    fn end_silence(&self) {
        let mut state = self.state.lock();
        (state.silence, state.is_presumed_dead) = (Silence::default(), false);
    }

    /// What its row should say of its silence, if that is not what it says.
    pub fn unrecorded_silence(&self, config: &Config) -> Option<u32> {
        let state = self.state.lock();
        let rounds = state.silence.rounds_to_record(self.lease(&state, config));
        (rounds != state.recorded_rounds && !state.ended).then_some(rounds)
    }

    pub fn record_silence(&self, draft: &mut Draft, config: &Config) {
        if let Some(rounds) = self.unrecorded_silence(config) {
            let mut state = self.state.lock();
            (state.recorded_rounds, state.marks.silent_quarters) = (rounds, rounds / QUARTER_ROUNDS);
            self.write_row(draft, &state);
        }
    }

    /// Whether it is of a script's run that has ended. That can commit nothing more, though its worker may not know.
    pub fn has_outlived_run(&self, view: ReadView) -> bool {
        self.run_folder.as_ref().is_some_and(|folder| check_run_lasts(view, folder).is_err())
    }

    /// Call this inside the sequencer, for a transaction that ends there.
    pub fn release(&self, seq: u64) {
        self.forget_upload(seq);
        let released = self.state.lock().txns.remove(&seq);
        released.inspect(|open| open.note_end());
    }

    pub fn note_warrant(&self, seq: u64, warrant: Option<&Warrant>, submitter: &Arc<User>) {
        let Some(warrant) = warrant.filter(|_| self.role == Role::Worker) else { return };
        let mut state = self.state.lock();
        if state.txns.contains_key(&seq) || state.uploads.contains_key(&seq) {
            state.warrants.entry(seq).or_insert_with(|| (warrant.clone(), submitter.clone()));
        }
    }

    /// Whether the job or the run for which this transaction works is known to have ended.
    pub fn has_outlived_warrant(&self, view: ReadView, seq: u64) -> bool {
        let warrant = self.state.lock().warrants.get(&seq).map(|(warrant, _)| warrant.clone());
        warrant.map_or_else(|| self.has_outlived_run(view), |warrant| submitter_of(view, &warrant).is_err())
    }

    pub fn note_upload(&self, seq: u64, now: Instant) {
        let mut state = self.state.lock();
        if state.uploads.len() < state.marks.still_open.len() + UNLISTED_UPLOADS_MAX {
            state.uploads.entry(seq).or_insert(Some(now));
        }
    }

    pub fn forget_upload(&self, seq: u64) {
        let mut state = self.state.lock();
        state.uploads.remove(&seq);
        state.warrants.remove(&seq);
    }

    /// Ends the transactions that a renewal leaves out. Returns nothing if the session has ended.
    pub fn narrow(
        &self,
        draft: &mut Draft,
        next_seq: u64,
        mut open: Vec<u64>,
        complete: bool,
        now: ServedTime,
        bounds: RenewalBounds<'_>,
    ) -> Result<Option<Narrowed>, Refusal> {
        let mut state = self.state.lock();
        if state.ended {
            return Ok(None);
        }
        let txn = |seq| TxnId { session: self.id, seq };
        let marks = state.marks.narrowed(next_seq, &open);
        let listed = &self.usage.listed;
        let user_lists = listed.load(Ordering::Relaxed) - state.marks.still_open.len() + marks.still_open.len();
        if user_lists > bounds.listed_max {
            return Err(too_many_open(&self.user));
        }
        let left_out = state.txns.keys().chain(&state.marks.still_open).copied().filter(|&seq| !marks.allow(seq));
        let mut abandoned =
            Vec::from_iter(left_out.filter(|&seq| txn_table::recorded(draft.view(), txn(seq)).is_none()));
        abandoned.sort_unstable();
        abandoned.dedup();
        (bounds.check_room)(txn_table::rows_for(&abandoned))?;

        // The marks alone would end them, but the bit restarts the time for which an outcome is kept.
        let rows_added = abandoned.iter().map(|&seq| txn_table::record(draft, txn(seq), false, now)).sum();
        listed.store(user_lists, Ordering::Relaxed);
        state.txns.extract_if(|&seq, _| !marks.allow(seq)).for_each(|(_, open)| open.note_end());
        state.uploads.retain(|&seq, _| marks.allow(seq));
        state.warrants.retain(|&seq, _| marks.allow(seq));
        if marks != state.marks || state.recorded_rounds > 0 {
            (state.marks, state.recorded_rounds) = (marks, 0);
            self.write_row(draft, &state);
        }
        // Only now: whatever this lets be pruned comes after the row that ends the transactions which could see it.
        if state.inheritance.take_if(|_| complete).is_some() {
            state.inherited_below = state.marks.done_below;
            let SessionState { marks, uploads, .. } = &mut *state;
            for &seq in marks.still_open.iter().filter(|&&seq| txn_table::recorded(draft.view(), txn(seq)).is_none()) {
                uploads.entry(seq).or_default();
            }
        }
        open.retain(|&seq| {
            !state.txns.contains_key(&seq) && txn_table::recorded(draft.view(), txn(seq)) == Some(Outcome::Aborted)
        });
        Ok(Some(Narrowed { aborted: open, abandoned: abandoned.into_iter().map(txn).collect(), rows_added }))
    }

    /// Lets the outcomes below `seq` be forgotten, if all those transactions have ended.
    pub fn forget_below(&self, draft: &mut Draft, seq: u64) -> bool {
        let mut state = self.state.lock();
        // No renewal can close the last number of all, so only its outcome keeps it from committing again.
        let all_ended = seq <= state.marks.oldest_allowed() && seq < u64::MAX;
        if all_ended && seq > state.marks.forgotten_below {
            state.marks.forgotten_below = seq;
            self.write_row(draft, &state);
        }
        all_ended
    }

    fn write_row(&self, draft: &mut Draft, state: &SessionState) {
        let mut user = (*self.user).clone();
        user.groups.extend_from_slice(&state.bars);
        let row = SessionRow {
            opener: self.opener,
            first: self.first,
            role: self.role,
            user,
            marks: state.marks.clone(),
            silent_rounds: state.recorded_rounds,
            host: self.host.clone(),
            run_folder: self.run_folder.clone(),
            token: self.token,
        };
        txn_table::put_session(draft, self.id, &row);
    }
}

impl OpenTxn {
    fn new(all: &Sessions, session: &Arc<Session>, snapshot: Granted, begun: Instant) -> Arc<Self> {
        let user = snapshot.grant.claim.user.as_ref().unwrap_or(&session.user).clone();
        let usage = all.usage_in(session, &user);
        usage.transactions.fetch_add(1, Ordering::Relaxed);
        let (id, session) = (snapshot.grant.claim.txn, session.clone());
        Arc::new(Self {
            id,
            charge: Charge::new(usage.memory.clone(), id, begun),
            session,
            user,
            usage,
            begun,
            snapshot: Mutex::new(snapshot),
            progress: Arc::default(),
            ended: SetOnce::new(),
        })
    }

    fn note_end(&self) {
        _ = self.ended.set(());
    }

    /// Drops what its first so many `requests` have built. Its client will replay them.
    pub fn evict(&self, requests: u32, progress: &mut TxnProgress) {
        tracing::debug!(txn = %self.id, requests, "evicting a transaction");
        progress.forget_requests();
        self.charge.evicted(requests);
    }

    /// Waits for any other copy of the request to be served. If it has to wait, it first gives up its `permit`.
    pub async fn lock_progress(&self, permit: &mut Option<Permit>) -> OwnedMutexGuard<TxnProgress> {
        if let Ok(progress) = self.progress.clone().try_lock_owned() {
            return progress;
        }
        drop(permit.take());
        self.progress.clone().lock_owned().await
    }

    pub fn grant(&self) -> Signed<Grant> {
        self.snapshot.lock().grant.clone()
    }
}

impl Drop for OpenTxn {
    fn drop(&mut self) {
        self.usage.transactions.fetch_sub(1, Ordering::Relaxed);
    }
}
