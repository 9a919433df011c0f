//! The engine's one map, as a redb table for each kind of key, so that a flush can write several at once.
//!
//! A key's first two bytes are its *kind*: our own table, and then our caller's. Kinds sort as their keys do.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use redb::{
    Error, ReadOnlyTable, ReadTransaction, ReadableTable, Table, TableDefinition, TableHandle, WriteTransaction,
};

use super::{Edit, Span};
use crate::parallel;

/// This many new keys in a row suggest that more follow in the same gap, where a cursor adds them three times as fast,
/// and fills its leaves.
const RUN_KEYS_MIN: usize = 8;

type Raw = &'static [u8];

/// As one read transaction sees them.
pub(super) struct Trees(BTreeMap<Kind, ReadOnlyTable<Raw, Raw>>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Kind(u16);

impl Kind {
    fn of(key: &[u8]) -> Self {
        Self(u16::from_be_bytes([0, 1].map(|index| key.get(index).copied().unwrap_or(0))))
    }

    /// The header's table has the name that it had in format 1, so that each release can refuse the other's files.
    fn name(self) -> String {
        if self.0 == 0 { "rows".into() } else { format!("{:04x}", self.0) }
    }

    fn named(name: &str) -> Self {
        Self(u16::from_str_radix(name, 16).unwrap_or(0))
    }
}

impl Trees {
    pub fn open(transaction: &ReadTransaction) -> Result<Self, Error> {
        let open = |name: &str| Ok((Kind::named(name), transaction.open_table(TableDefinition::new(name))?));
        transaction.list_tables()?.map(|table| open(table.name())).collect::<Result<_, _>>().map(Self)
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Error> {
        let Some(tree) = self.0.get(&Kind::of(key)) else { return Ok(None) };
        Ok(tree.get(key)?.map(|value| Bytes::copy_from_slice(value.value())))
    }

    /// The span is not empty.
    pub fn scan(&self, span: Span) -> impl Iterator<Item = Result<(Bytes, Bytes), Error>> {
        let kinds = Kind::of(&span.start)..=span.end.as_deref().map_or(Kind(u16::MAX), Kind::of);
        span.orient(self.0.range(kinds)).flat_map(move |(_, tree)| match tree.range(span.bounds()) {
            Ok(range) => span.orient(range.map(|entry| {
                let (key, value) = entry?;
                Ok((Bytes::copy_from_slice(key.value()), Bytes::copy_from_slice(value.value())))
            })),
            Err(error) => Box::new(std::iter::once(Err(error.into()))),
        })
    }
}

/// The edits' keys ascend strictly.
pub(super) fn write(transaction: &WriteTransaction, edits: &[Edit]) -> Result<(), Error> {
    let mut jobs = Vec::new();
    let mut rest = edits;
    while let Some(kind) = rest.first().map(|edit| Kind::of(&edit.key)) {
        let of_kind;
        (of_kind, rest) = rest.split_at(rest.partition_point(|edit| Kind::of(&edit.key) == kind));
        jobs.push((transaction.open_table(TableDefinition::new(&kind.name()))?, of_kind));
    }
    jobs.sort_by_key(|(_, edits)| Reverse(edits.len()));
    let threads = parallel::threads_for(edits.len());
    parallel::map(threads, jobs.iter_mut(), |(tree, edits)| write_tree(tree, edits)).into_iter().collect()
}

fn write_tree(tree: &mut Table<Raw, Raw>, mut edits: &[Edit]) -> Result<(), Error> {
    let mut new_keys = 0;
    while let Some(Edit { key, value }) = edits.split_off_first() {
        let is_new = match value {
            Some(value) => tree.insert(&key[..], &value[..])?.is_none(),
            None => tree.remove(&key[..]).map(|_| false)?,
        };
        new_keys = if is_new { new_keys + 1 } else { 0 };
        if new_keys == RUN_KEYS_MIN {
            edits = fill_gap(tree, key, edits)?;
            new_keys = 0;
        }
    }
    Ok(())
}

/// Makes the edits that come before the tree's next key after `after`, if they are enough, and returns the rest.
fn fill_gap<'a>(tree: &mut Table<Raw, Raw>, after: &[u8], edits: &'a [Edit]) -> Result<&'a [Edit], Error> {
    let mut gap = tree.upper_bound_mut(Bound::Included(after))?;
    let count = match gap.peek_next()? {
        Some((end, _)) => edits.iter().take_while(|edit| &edit.key[..] < end.value()).count(),
        None => edits.len(),
    };
    let (run, rest) = edits.split_at(if count < RUN_KEYS_MIN { 0 } else { count });
    for (key, value) in run.iter().filter_map(|edit| Some((&edit.key, edit.value.as_ref()?))) {
        gap.insert_before(&key[..], &value[..])?;
    }
    gap.close()?;
    Ok(rest)
}
