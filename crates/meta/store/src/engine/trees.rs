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

use super::{EngineWrite, KeyRange};
use crate::parallel;

/// This many new keys in a row suggest that more follow in the same gap, where a cursor adds them three times as fast,
/// and fills its leaves.
const RUN_KEYS_MIN: usize = 8;

type Raw = &'static [u8];

/// How far the bytes of all keys and values are below the most that they have been. redb can count its free pages only
/// by walking the whole file.
const FREED: TableDefinition<(), u64> = TableDefinition::new("freed");

/// As one read transaction sees them.
pub(super) struct Trees {
    by_kind: BTreeMap<KeyKind, ReadOnlyTable<Raw, Raw>>,
    pub freed_bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct KeyKind(u16);

impl KeyKind {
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
        let open = |name: &str| Ok((KeyKind::named(name), transaction.open_table(TableDefinition::new(name))?));
        let (freed, trees): (Vec<_>, Vec<_>) = transaction.list_tables()?.partition(|it| it.name() == FREED.name());
        let freed = if freed.is_empty() { None } else { transaction.open_table(FREED)?.get(())?.map(|it| it.value()) };
        let by_kind = trees.iter().map(|table| open(table.name())).collect::<Result<_, Error>>()?;
        Ok(Self { by_kind, freed_bytes: freed.unwrap_or(0) })
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Error> {
        let Some(tree) = self.by_kind.get(&KeyKind::of(key)) else { return Ok(None) };
        Ok(tree.get(key)?.map(|value| Bytes::copy_from_slice(value.value())))
    }

    /// The span is not empty.
    pub fn scan(&self, span: KeyRange) -> impl Iterator<Item = Result<(Bytes, Bytes), Error>> {
        let kinds = KeyKind::of(&span.start)..=span.end.as_deref().map_or(KeyKind(u16::MAX), KeyKind::of);
        span.orient(self.by_kind.range(kinds)).flat_map(move |(_, tree)| match tree.range(span.bounds()) {
            Ok(range) => span.orient(range.map(|entry| {
                let (key, value) = entry?;
                Ok((Bytes::copy_from_slice(key.value()), Bytes::copy_from_slice(value.value())))
            })),
            Err(error) => Box::new(std::iter::once(Err(error.into()))),
        })
    }
}

/// The edits' keys ascend strictly.
pub(super) fn write(transaction: &WriteTransaction, edits: &[EngineWrite]) -> Result<(), Error> {
    let mut jobs = Vec::new();
    let mut rest = edits;
    while let Some(kind) = rest.first().map(|edit| KeyKind::of(&edit.key)) {
        let of_kind;
        (of_kind, rest) = rest.split_at(rest.partition_point(|edit| KeyKind::of(&edit.key) == kind));
        jobs.push((transaction.open_table(TableDefinition::new(&kind.name()))?, of_kind));
    }
    jobs.sort_by_key(|(_, edits)| Reverse(edits.len()));
    let threads = parallel::threads_for(edits.len());
    let replaced = parallel::map(threads, jobs.iter_mut(), |(tree, edits)| write_tree(tree, edits));
    let replaced_bytes = replaced.into_iter().sum::<Result<usize, _>>()?;
    let added_bytes: usize = edits.iter().filter_map(|edit| Some(edit.key.len() + edit.value.as_ref()?.len())).sum();
    let mut freed = transaction.open_table(FREED)?;
    let before = freed.get(())?.map_or(0, |bytes| bytes.value());
    freed.insert((), (before + replaced_bytes as u64).saturating_sub(added_bytes as u64))?;
    Ok(())
}

/// Returns the bytes of the keys and values that it replaced or removed.
fn write_tree(tree: &mut Table<Raw, Raw>, mut edits: &[EngineWrite]) -> Result<usize, Error> {
    let (mut new_keys, mut replaced_bytes) = (0, 0);
    while let Some(EngineWrite { key, value }) = edits.split_off_first() {
        let old_bytes = match value {
            Some(value) => tree.insert(&key[..], &value[..])?.map(|old| old.value().len()),
            None => tree.remove(&key[..])?.map(|old| old.value().len()),
        };
        replaced_bytes += old_bytes.map_or(0, |bytes| key.len() + bytes);
        new_keys = if value.is_some() && old_bytes.is_none() { new_keys + 1 } else { 0 };
        if new_keys == RUN_KEYS_MIN {
            edits = fill_gap(tree, key, edits)?;
            new_keys = 0;
        }
    }
    Ok(replaced_bytes)
}

/// Makes the edits that come before the tree's next key after `after`, if they are enough, and returns the rest.
fn fill_gap<'a>(
    tree: &mut Table<Raw, Raw>,
    after: &[u8],
    edits: &'a [EngineWrite],
) -> Result<&'a [EngineWrite], Error> {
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
