//! How versions are laid out in the engine's one ordered map. A key's first byte names its table.
//!
//! | table   | key                   | value                          |
//! |---------|-----------------------|--------------------------------|
//! | header  |                       | format, position, origin       |
//! | current | key                   | the version                    |
//! | history | escaped key, `from`   | the version                    |
//! | index   | `until`, key          | the version                    |
//!
//! Current versions have a table to themselves, so that a recent snapshot never steps over old ones, however many
//! are pinned. Keys are escaped in the history table so that a row's versions stay together, in the order of the rows.

use std::io;

use pactfs_types::Position;

use crate::engine::{EngineWrite, bundled_bytes, damage};
use crate::header::{FORMAT, HEADER_KEY, Origin};
use crate::span::{KeyRange, successor};
use crate::version::{Key, RowVersion, Superseded, Value, VersionEnd};

const CURRENT: u8 = 1;
const HISTORY: u8 = 2;
const INDEX: u8 = 3;

const POSITION_BYTES: usize = 8;
/// Ends an escaped key. A zero byte within the key is followed by `0xff` instead.
const TERMINATOR: [u8; 2] = [0, 0];

pub(crate) fn header_edit(position: Position, origin: Origin) -> EngineWrite {
    EngineWrite { key: Key::from_slice(HEADER_KEY), value: Some(Value::encoding(&(FORMAT, position, origin))) }
}

/// Adds the edits that store a version.
pub(crate) fn insert(key: &[u8], version: &RowVersion, edits: &mut Vec<EngineWrite>) {
    edit(key, version, Some(Value::encoding(version)), edits);
}

/// Adds the edits that remove a stored version.
pub(crate) fn remove(key: &[u8], version: &RowVersion, edits: &mut Vec<EngineWrite>) {
    edit(key, version, None, edits);
}

fn edit(key: &[u8], version: &RowVersion, value: Option<Value>, edits: &mut Vec<EngineWrite>) {
    if let VersionEnd::Until(until) = version.end {
        edits.push(EngineWrite { key: history_key(key, version.from), value: value.clone() });
        edits.push(EngineWrite { key: index_key(until, key), value });
    } else {
        edits.push(EngineWrite { key: current_key(key), value });
    }
}

/// Bytes that forgetting these versions is sure to free. They must be in the order of [`Store::superseded`](crate::Store::superseded).
///
/// That is the order of the index, so their entries there can be compressed as the engine does it. Those in the history table
/// have other neighbours, and are not counted.
pub fn bytes_freed_by(versions: &[&Superseded]) -> usize {
    let entry = |it: &&Superseded| {
        let version = RowVersion { from: it.from, end: VersionEnd::Until(it.until), value: it.value.clone() };
        EngineWrite { key: index_key(it.until, &it.key), value: Some(Value::encoding(&version)) }
    };
    bundled_bytes(&Vec::from_iter(versions.iter().map(entry)))
}

/// Joins the edits for successive ranges of rows, each part of which is in order. Only the index needs sorting again.
pub(crate) fn join(header: EngineWrite, parts: Vec<Vec<EngineWrite>>) -> Vec<EngineWrite> {
    let mut edits = Vec::with_capacity(1 + parts.iter().map(Vec::len).sum::<usize>());
    edits.push(header);
    let mut parts = Vec::from_iter(parts.into_iter().map(Vec::into_iter));
    for table in [CURRENT, HISTORY] {
        for part in &mut parts {
            let count = part.as_slice().partition_point(|edit| edit.key[0] == table);
            edits.extend(part.take(count));
        }
    }
    let index_start = edits.len();
    edits.extend(parts.into_iter().flatten());
    edits[index_start..].sort_unstable_by(|a, b| a.key.cmp(&b.key));
    edits
}

pub(crate) fn decode_version(value: &[u8]) -> io::Result<RowVersion> {
    postcard::from_bytes(value).map_err(damage)
}

pub(crate) fn current_key(key: &[u8]) -> Key {
    let mut stored = Key::from_slice(&[CURRENT]);
    stored.extend_from_slice(key);
    stored
}

pub(crate) fn current_span(span: &KeyRange) -> KeyRange {
    let end = span.end.as_ref().map_or(vec![CURRENT + 1], |end| current_key(end).to_vec());
    KeyRange { start: current_key(&span.start).to_vec(), end: Some(end), backwards: false }
}

pub(crate) fn row_of_current(stored: &[u8]) -> Key {
    Key::from_slice(&stored[1..])
}

fn history_prefix(key: &[u8]) -> Key {
    let mut stored = Key::from_slice(&[HISTORY]);
    for &byte in key {
        stored.push(byte);
        if byte == 0 {
            stored.push(0xff);
        }
    }
    stored.extend_from_slice(&TERMINATOR);
    stored
}

pub(crate) fn history_key(key: &[u8], from: Position) -> Key {
    let mut stored = history_prefix(key);
    stored.extend_from_slice(&from.0.to_be_bytes());
    stored
}

pub(crate) fn history_span(span: &KeyRange) -> KeyRange {
    let end = span.end.as_ref().map_or(vec![HISTORY + 1], |end| history_prefix(end).to_vec());
    KeyRange { start: history_prefix(&span.start).to_vec(), end: Some(end), backwards: false }
}

/// A row's superseded versions that were written at or before `at`, newest first.
pub(crate) fn history_before(key: &[u8], at: Position) -> KeyRange {
    KeyRange { start: history_prefix(key).to_vec(), end: Some(successor(&history_key(key, at))), backwards: true }
}

pub(crate) fn row_of_history(stored: &[u8]) -> Key {
    let mut escaped = stored[1..stored.len() - POSITION_BYTES - TERMINATOR.len()].iter();
    let mut key = Key::default();
    while let Some(&byte) = escaped.next() {
        key.push(byte);
        if byte == 0 {
            escaped.next();
        }
    }
    key
}

fn index_key(until: Position, key: &[u8]) -> Key {
    let mut stored = Key::from_slice(&[INDEX]);
    stored.extend_from_slice(&until.0.to_be_bytes());
    stored.extend_from_slice(key);
    stored
}

/// `until_at_most` is a position that has been applied, and so has a next.
pub(crate) fn index_span(after: Option<(Position, &[u8])>, until_at_most: Position) -> KeyRange {
    let start = after.map_or(vec![INDEX], |(until, key)| successor(&index_key(until, key)));
    KeyRange { start, end: Some(index_key(until_at_most.next(), &[]).to_vec()), backwards: false }
}

pub(crate) fn row_of_index(stored: &[u8]) -> Key {
    Key::from_slice(&stored[1 + POSITION_BYTES..])
}
