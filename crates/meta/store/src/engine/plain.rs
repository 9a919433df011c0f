//! The layout before format 4, and always that of the header: a redb table with one entry for each of ours.

use std::ops::Bound;

use redb::{Error, ReadOnlyTable, ReadableTable, Table};

use super::{EngineEntry, EngineWrite, KeyRange};
use crate::version::{Key, Value};

/// This many new keys in a row suggest that more follow in the same gap, where a cursor adds them three times as fast,
/// and fills its leaves.
const RUN_KEYS_MIN: usize = 8;

pub(super) type Raw = &'static [u8];

pub(super) fn get(tree: &ReadOnlyTable<Raw, Raw>, key: &[u8]) -> Result<Option<Value>, Error> {
    Ok(tree.get(key)?.map(|value| Value::from_slice(value.value())))
}

pub(super) fn scan<'a>(
    tree: &'a ReadOnlyTable<Raw, Raw>,
    span: &KeyRange,
) -> Result<Box<dyn Iterator<Item = Result<EngineEntry, Error>> + 'a>, Error> {
    Ok(span.orient(tree.range(span.bounds())?.map(|entry| {
        let (key, value) = entry?;
        Ok((Key::from_slice(key.value()), Value::from_slice(value.value())))
    })))
}

/// Removes the first entries until they have used up `budget_bytes`, and returns the edits that would add them.
pub(super) fn take_first(tree: &mut Table<Raw, Raw>, budget_bytes: &mut usize) -> Result<Vec<EngineWrite>, Error> {
    let mut taken = Vec::new();
    for entry in tree.iter()? {
        if *budget_bytes == 0 {
            break;
        }
        let (key, value) = entry?;
        *budget_bytes = budget_bytes.saturating_sub(key.value().len() + value.value().len());
        taken.push(EngineWrite { key: Key::from_slice(key.value()), value: Some(Value::from_slice(value.value())) });
    }
    if let Some(last) = taken.last() {
        tree.retain_in(..=&last.key[..], |_, _| false)?;
    }
    Ok(taken)
}

/// Of the keys and values that the edits store.
pub(super) fn added_bytes(edits: &[EngineWrite]) -> i64 {
    edits.iter().filter_map(|edit| Some(edit.key.len() + edit.value.as_ref()?.len())).sum::<usize>() as i64
}

/// The edits' keys ascend strictly. Returns the bytes by which the keys and values grew.
pub(super) fn write(tree: &mut Table<Raw, Raw>, mut edits: &[EngineWrite]) -> Result<i64, Error> {
    let added_bytes = added_bytes(edits);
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
    Ok(added_bytes - replaced_bytes as i64)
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
