//! The transaction table: the replicated record of which transactions are open, and how the others ended.
//!
//! One row for each session shows all its transactions open, so beginning one writes nothing. A transaction ends, for
//! good, when it gets a bit in an outcome row, when a renewal leaves it out, or when its session ends. Outcome rows
//! hold 64 transactions each, so a batch of commits mostly shares a few.

use pactfs_namespace::{Draft, Key, ReadView, Table};
use pactfs_types::coordinator::Outcome;
use pactfs_types::format::Since;
use pactfs_types::namenodes::NamenodeList;
use pactfs_types::ticket::Bearer;
use pactfs_types::{Error, Format, FsPath, NodeName, Role, SessionId, TxnId, User};
use serde::{Deserialize, Serialize};

const TXNS_PER_ROW: u64 = u64::BITS as u64;

/// The rows of [`Table::Namenode`].
#[derive(Clone, Copy)]
enum Own {
    LastSession = 0,
    ServedTime = 1,
    EndedSession = 2,
    Calendar = 3,
    FileLease = 4,
    /// Since format 2.
    FileLocks = 5,
    /// Since format 4.
    Namenodes = 9,
    /// Since format 7.
    RetiredNamenode = 10,
    /// Since format 8.
    FolderLeasesOut = 11,
}

impl Own {
    fn key(self) -> Key {
        Key::new(Table::Namenode).with(self as u8)
    }
}

/// Milliseconds for which the filesystem has had a coordinator, summed from monotonic clocks. It may run slow but
/// never fast, so no jump of a wall clock can cut the keeping of an outcome short.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ServedTime(pub u64);

#[derive(Serialize, Deserialize)]
pub(crate) struct SessionRow {
    pub opener: Bearer,
    /// The first session of its client, unless it is that.
    pub first: Option<SessionId>,
    pub role: Role,
    pub user: User,
    pub marks: Marks,
    #[serde(with = "Since::<2>")]
    pub host: Option<String>,
    /// If a worker has opened it for one run of a batch script.
    #[serde(with = "Since::<6>")]
    pub run_folder: Option<FsPath>,
    /// As `silent_quarters` in its marks, but in [rounds](crate::silence).
    #[serde(with = "Since::<7>")]
    pub silent_rounds: u32,
    /// The S3 key with which a gateway has opened it.
    #[serde(with = "Since::<8>")]
    pub token: Option<pactfs_types::tokens::TokenId>,
}

/// Which of a session's transactions may still commit, unless they have an outcome.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Marks {
    /// All from here on may.
    pub done_below: u64,
    /// And these, in order.
    pub still_open: Vec<u64>,
    /// Below this, the lack of an outcome does not mean an abort: it may have been forgotten.
    pub forgotten_below: u64,
    /// How many whole quarters of its lease it has let pass, under all coordinators. The next renewal clears it.
    pub silent_quarters: u32,
}

impl Marks {
    pub fn allow(&self, seq: u64) -> bool {
        seq >= self.done_below || self.still_open.binary_search(&seq).is_ok()
    }

    /// Adds what a renewal says. Renewals may come in any order, and none reopens what another has closed.
    pub fn narrowed(&self, next_seq: u64, open: &[u64]) -> Self {
        let listed = open.iter().copied().filter(|&seq| seq < next_seq && self.allow(seq));
        let unmentioned = self.still_open.iter().copied().filter(|&seq| seq >= next_seq);
        let mut still_open: Vec<u64> = listed.chain(unmentioned).collect();
        still_open.sort_unstable();
        still_open.dedup();
        Self {
            done_below: self.done_below.max(next_seq),
            still_open,
            forgotten_below: self.forgotten_below,
            silent_quarters: 0,
        }
    }

    pub fn oldest_allowed(&self) -> u64 {
        self.still_open.first().copied().unwrap_or(self.done_below)
    }
}

#[derive(Serialize, Deserialize)]
struct EndedSession {
    at: ServedTime,
    forgotten_below: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Outcomes {
    committed: u64,
    aborted: u64,
    /// Those of the aborted that asked to commit and were refused.
    refused: u64,
    written: ServedTime,
    /// Those of the refused that would have passed a quota.
    #[serde(with = "Since::<5>")]
    over_quota: u64,
}

fn session_key(session: SessionId) -> Key {
    Key::new(Table::Session).with(session)
}

fn outcomes_key(txn: TxnId) -> Key {
    Key::new(Table::Outcome).with((txn.session, txn.seq / TXNS_PER_ROW))
}

fn bit_of(txn: TxnId) -> u64 {
    1 << (txn.seq % TXNS_PER_ROW)
}

pub(crate) fn calendar_key() -> Key {
    Own::Calendar.key()
}

pub(crate) fn file_locks_key() -> Key {
    Own::FileLocks.key()
}

pub(crate) fn file_leases_key() -> Key {
    Own::FileLease.key()
}

pub(crate) fn folder_leases_key() -> Key {
    Own::FolderLeasesOut.key()
}

pub(crate) fn served_time(view: ReadView) -> ServedTime {
    view.get(&Own::ServedTime.key()).unwrap_or_default()
}

pub(crate) fn set_served_time(draft: &mut Draft, now: ServedTime) {
    draft.set(Own::ServedTime.key(), &now);
}

pub(crate) fn namenodes_key() -> Key {
    Own::Namenodes.key()
}

/// Of version 0, and empty, until the namenodes are first changed.
pub(crate) fn namenodes(view: ReadView) -> NamenodeList {
    view.get(&Own::Namenodes.key()).unwrap_or_default()
}

pub(crate) fn set_namenodes(draft: &mut Draft, list: &NamenodeList) {
    draft.set(Own::Namenodes.key(), list);
}

/// With when each was retired, in milliseconds since 1970.
pub(crate) fn retired_namenodes(view: ReadView) -> Vec<(NodeName, u64)> {
    view.scan(Own::RetiredNamenode.key().all()).map(|(key, at_ms)| (key.parts().skip::<u8>().take(), at_ms)).collect()
}

pub(crate) fn note_retired(draft: &mut Draft, name: NodeName, at_ms: u64) {
    if draft.view().format_in_force() >= Some(Format(7)) {
        draft.set(Own::RetiredNamenode.key().with(name), &at_ms);
    }
}

pub(crate) fn open_sessions(view: ReadView<'_>) -> impl Iterator<Item = (SessionId, SessionRow)> {
    view.scan(Key::new(Table::Session).all()).map(|(key, row)| (key.parts().take(), row))
}

/// The session of `txn`, if that shows it open.
pub(crate) fn session_if_open(view: ReadView, txn: TxnId) -> Option<SessionRow> {
    let session: SessionRow = view.get(&session_key(txn.session))?;
    (session.marks.allow(txn.seq) && recorded(view, txn).is_none()).then_some(session)
}

pub(crate) fn open_session(view: ReadView, id: SessionId) -> Option<SessionRow> {
    view.get(&session_key(id))
}

pub(crate) fn last_session(view: ReadView) -> SessionId {
    view.get(&Own::LastSession.key()).unwrap_or_default()
}

/// Gives up the ids through `landing`. Those just after the last may have been given out before the namenodes were rolled
/// back, and blocks are named by them.
pub(crate) fn leap(draft: &mut Draft, landing: SessionId) {
    let after = |session: SessionId| TxnId { session: SessionId(session.0 + 1), seq: 0 };
    let last = last_session(draft.view());
    if last < landing {
        draft.set(Own::LastSession.key(), &landing);
        pactfs_block_manager::record_leap(draft, after(last)..after(landing));
    }
}

pub(crate) fn new_session_id(draft: &mut Draft) -> SessionId {
    let id = SessionId(last_session(draft.view()).0 + 1);
    draft.set(Own::LastSession.key(), &id);
    id
}

pub(crate) fn put_session(draft: &mut Draft, id: SessionId, row: &SessionRow) {
    draft.set_in_force(session_key(id), row);
}

pub(crate) fn end_session(draft: &mut Draft, id: SessionId, forgotten_below: u64, now: ServedTime) {
    draft.remove(session_key(id));
    draft.set(Own::EndedSession.key().with(id), &EndedSession { at: now, forgotten_below });
}

/// How `txn` ended, if its bit says.
pub(crate) fn recorded(view: ReadView, txn: TxnId) -> Option<Outcome> {
    let row: Outcomes = view.get(&outcomes_key(txn))?;
    let has = |bits: u64| bits & bit_of(txn) != 0;
    has(row.committed).then_some(Outcome::Committed).or(has(row.aborted).then_some(Outcome::Aborted))
}

/// How many rows it may take to record the ends of these transactions of one session.
pub(crate) fn rows_for(seqs_in_order: &[u64]) -> usize {
    seqs_in_order.chunk_by(|a, b| a / TXNS_PER_ROW == b / TXNS_PER_ROW).count()
}

/// Records the end of a transaction that is open. Returns how many rows that added.
pub(crate) fn record(draft: &mut Draft, txn: TxnId, committed: bool, now: ServedTime) -> usize {
    let key = outcomes_key(txn);
    let mut row: Outcomes = draft.view().get(&key).unwrap_or_default();
    assert_eq!((row.committed | row.aborted) & bit_of(txn), 0, "transaction {txn} ends twice");
    *(if committed { &mut row.committed } else { &mut row.aborted }) |= bit_of(txn);
    row.written = now;
    draft.set_in_force(key, &row);
    usize::from(row.committed | row.aborted == bit_of(txn))
}

/// As [`record`], for a transaction that asked to commit and could not.
pub(crate) fn record_refusal(draft: &mut Draft, txn: TxnId, why: &Error, now: ServedTime) -> usize {
    let added = record(draft, txn, false, now);
    let mut row: Outcomes = draft.view().get(&outcomes_key(txn)).expect("just written");
    row.refused |= bit_of(txn);
    row.over_quota |= if why.is_over_quota() { bit_of(txn) } else { 0 };
    draft.set_in_force(outcomes_key(txn), &row);
    added
}

/// Why `txn` could not commit, if it asked to, as far as that is kept.
pub(crate) fn refusal(view: ReadView, txn: TxnId) -> Option<Error> {
    let row: Outcomes = view.get(&outcomes_key(txn))?;
    let has = |bits: u64| bits & bit_of(txn) != 0;
    if has(row.over_quota) {
        Some(Error::over_quota(format!("Transaction {txn} changed nothing.")))
    } else {
        has(row.refused)
            .then(|| Error::conflict(format!("transaction {txn} could not commit, and changed nothing; run it again")))
    }
}

/// The state of `txn`, or `None` if it is forgotten or never was. Only a draft's view, under which no batch arrives
/// between two reads, can be trusted to tell a commit from an abort.
pub(crate) fn outcome(view: ReadView, txn: TxnId) -> Option<Outcome> {
    if let Some(outcome) = recorded(view, txn) {
        return Some(outcome);
    }
    let forgotten_below = match view.get::<SessionRow>(&session_key(txn.session)) {
        Some(session) if session.marks.allow(txn.seq) => return Some(Outcome::Open),
        Some(session) => session.marks.forgotten_below,
        None => view.get::<EndedSession>(&Own::EndedSession.key().with(txn.session))?.forgotten_below,
    };
    (txn.seq >= forgotten_below).then_some(Outcome::Aborted)
}

/// Whether `txn` can never commit from now on. An id of a session yet to come has not ended.
pub fn has_ended(view: ReadView, txn: TxnId) -> bool {
    txn.session <= last_session(view) && outcome(view, txn) != Some(Outcome::Open)
}

/// How far a pass over old records has come: first the ended sessions, then the outcomes.
#[derive(Clone, Copy, Default)]
pub(crate) struct Forgetting {
    sessions_after: Option<SessionId>,
    outcomes_after: Option<(SessionId, u64)>,
}

impl Forgetting {
    pub fn is_midway(self) -> bool {
        self.sessions_after.is_some() || self.outcomes_after.is_some()
    }

    /// Looks at the next `rows` rows, and removes those last written before `cutoff`.
    ///
    /// `forget_below` is asked whether an open session can do without its outcomes below some number, and is to
    /// note that in its marks. It answers `None` for a session that is not open.
    pub fn advance(
        self,
        draft: &mut Draft,
        cutoff: ServedTime,
        rows: usize,
        mut forget_below: impl FnMut(&mut Draft, SessionId, u64) -> Option<bool>,
    ) -> Self {
        if self.outcomes_after.is_none() {
            let ended: Vec<(Key, EndedSession)> =
                draft.view().scan(Own::EndedSession.key().all_after(self.sessions_after)).take(rows).collect();
            let sessions_after = ended.get(rows - 1).map(|(key, _)| key.parts().skip::<u8>().take());
            ended.into_iter().filter(|(_, row)| row.at < cutoff).for_each(|(key, _)| draft.remove(key));
            if sessions_after.is_some() {
                return Self { sessions_after, outcomes_after: None };
            }
        }

        let outcomes: Vec<(Key, Outcomes)> =
            draft.view().scan(Key::new(Table::Outcome).all_after(self.outcomes_after)).take(rows).collect();
        let outcomes_after = outcomes.get(rows - 1).map(|(key, _)| key.parts().take());
        for (key, _) in outcomes.into_iter().filter(|(_, row)| row.written < cutoff) {
            let (session, row): (SessionId, u64) = key.parts().take();
            // While an ended session's row is there, a missing outcome would read as an abort.
            let may_go = forget_below(draft, session, (row + 1).saturating_mul(TXNS_PER_ROW))
                .unwrap_or_else(|| draft.view().row(&Own::EndedSession.key().with(session)).is_none());
            if may_go {
                draft.remove(key);
            }
        }
        Self { sessions_after: None, outcomes_after }
    }
}

#[cfg(test)]
mod tests {
    use pactfs_namespace::Sequencer;
    use pactfs_store::Store;
    use pactfs_types::{Identity, Role};

    use super::*;

    #[test]
    fn a_late_renewal_reopens_nothing_and_closes_nothing_newer() {
        let marks = Marks::default().narrowed(10, &[2, 8]).narrowed(5, &[2, 3]);
        assert_eq!((0..11).filter(|&seq| marks.allow(seq)).collect::<Vec<_>>(), [2, 8, 10]);
    }

    #[test]
    fn a_forgotten_outcome_is_unknown_and_never_a_guess() {
        let mut sequencer = Sequencer::new(Store::in_memory());
        let draft = sequencer.draft(0);
        let ada = Identity::new(Role::User, "ada");
        let session = new_session_id(draft);
        let txn = |seq| TxnId { session, seq };
        let row = SessionRow {
            run_folder: None,
            token: None,
            silent_rounds: 0,
            opener: Bearer::of(&ada),
            first: None,
            role: ada.role,
            user: ada.user().unwrap(),
            marks: Marks::default(),
            host: None,
        };
        put_session(draft, session, &row);
        record(draft, txn(1), true, ServedTime(1));
        let states = |draft: &Draft| [1, 2].map(|seq| outcome(draft.view(), txn(seq)));
        assert_eq!(states(draft), [Some(Outcome::Committed), Some(Outcome::Open)]);

        end_session(draft, session, 0, ServedTime(10));
        Forgetting::default().advance(draft, ServedTime(5), 100, |_, _, _| None);
        assert_eq!(states(draft), [Some(Outcome::Committed), Some(Outcome::Aborted)]);

        Forgetting::default().advance(draft, ServedTime(11), 100, |_, _, _| None);
        assert_eq!(states(draft), [None, None]);
        assert!(has_ended(draft.view(), txn(2)));
        assert!(!has_ended(draft.view(), TxnId { session: SessionId(session.0 + 1), seq: 0 }));
    }
}
