//! What each takeover records, so that a rollback can be noticed without any mark.
//!
//! A block's id names its transaction, and every reign *leaps* past the ids that a lost history may have given out. So a
//! copy whose id was leapt over proves a rollback. It is as durable as the copy itself, whichever release stored it.
//!
//! Rows can only have been lost at a *break*: a view that no living process connects with the one before. The coordinator
//! is then *cold*, and neither reads nor commits for users until it has heard the datanodes. If it fails first, so is its successor.
//!
//! The rows of leaps and of the last break are written in every format, since older programs never read them.

use std::ops::Range;

use pactfs_namespace::{Draft, Key, ReadView, Table};
use pactfs_types::history::{BatchId, HistoryMark};
use pactfs_types::{Format, Position, TxnId};
use serde::{Deserialize, Serialize};

/// Since format 3.
#[derive(Default, Serialize, Deserialize)]
struct LastBreak {
    /// That of the rollbacks, at the break. Accepting one gives up the ids of all leaps until the next break.
    generation: u32,
    is_cold: bool,
}

/// Its key has the first id that was not leapt over. Since format 3.
#[derive(Serialize, Deserialize)]
struct Leap {
    from: TxnId,
    generation: u32,
    position: Position,
}

fn break_key() -> Key {
    Key::new(Table::Rollback).with(0u8)
}

fn leaps_key() -> Key {
    Key::new(Table::Rollback).with(1u8)
}

/// Its row is empty. Since format 6.
fn resumption_key(inherited: Position) -> Key {
    Key::new(Table::Rollback).with(3u8).with(inherited.0)
}

fn last_break(view: ReadView) -> LastBreak {
    view.get(&break_key()).unwrap_or_default()
}

pub fn is_cold(view: ReadView) -> bool {
    last_break(view).is_cold
}

pub fn record_break(draft: &mut Draft, generation: u32, inherited: Position) {
    draft.set(break_key(), &LastBreak { generation, is_cold: true });
    if draft.view().format_in_force() >= Some(Format(6)) {
        draft.set(resumption_key(inherited), &());
    }
}

/// Whether a reign that followed a break went on from exactly this position.
pub fn broke_after(view: ReadView, position: Position) -> bool {
    view.row(&resumption_key(position)).is_some()
}

pub fn record_all_heard(draft: &mut Draft) {
    draft.set(break_key(), &LastBreak { is_cold: false, ..last_break(draft.view()) });
}

/// The same batch must see to it that none of `ids` is ever given out.
pub fn record_leap(draft: &mut Draft, ids: Range<TxnId>) {
    let leap = Leap { from: ids.start, generation: last_break(draft.view()).generation, position: draft.position() };
    draft.set(leaps_key().with(ids.end), &leap);
}

/// If `txn` was leapt over, a mark that stands for the history in which it was given out.
pub fn lost_history_of(view: ReadView, txn: TxnId) -> Option<HistoryMark> {
    let (_, Leap { from, generation, position }) = view.scan(leaps_key().all_after(Some(txn))).next()?;
    let batch = BatchId { position, ..BatchId::default() };
    (from <= txn).then_some(HistoryMark { generation, batch, wall_clock_s: 0 })
}
