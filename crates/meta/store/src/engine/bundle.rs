//! Block compression: a *bundle* is ten to forty neighbouring entries, front-coded and then compressed with LZ4.
//!
//! Neighbours are much alike: they share most of their keys, and their owners, times and datanodes. A bundle is small, so
//! that a read, which must decompress one, takes about a microsecond. Bundles are laid end to end:
//!
//! ```text
//! bundle  = last key, length of the entries, compressed entries
//! entries = the heads of all, as one string; then the body of each
//! head    = bytes shared with the key before, length of the rest of the key, length of the value
//! body    = rest of the key, value
//! ```
//!
//! Heads repeat, but are too short for LZ4 to match unless they are together. The first entry's key is coded against the
//! bundle's last. Numbers are LEB128, and a string follows its length. What comes from the disk has passed its page's
//! checks, and what comes from a peer [`checked_keys`], so anywhere else bytes of another shape panic.

use std::ops::ControlFlow;

use lz4_flex::block::{CompressTable, compress_into_with_table, decompress_into, get_maximum_output_size};
use smallvec::{SmallVec, smallvec};

use super::{EngineEntry, EngineWrite};
use crate::version::{Key, Value};

/// Of keys and values, unless one entry alone has more. journal/packs-of-rows.md compares sizes.
const BUNDLE_BYTES_MAX: usize = 768;
/// A bundle that is rewritten with less than this takes in the next.
const BUNDLE_BYTES_MIN: usize = BUNDLE_BYTES_MAX / 3;
/// LZ4 cannot make bytes smaller by more than this factor.
const RATIO_MAX: usize = 256;
const WHOLE: &str = "a stored bundle is whole";

#[derive(Clone, Copy)]
pub(super) struct EntryBundle<'a> {
    pub last_key: &'a [u8],
    /// All of the bundle, as it is stored.
    pub stored: &'a [u8],
    entries_bytes: usize,
    compressed: &'a [u8],
}

pub(super) fn bundles(mut stored: &[u8]) -> impl Iterator<Item = EntryBundle<'_>> {
    std::iter::from_fn(move || (!stored.is_empty()).then(|| EntryBundle::take(&mut stored).expect(WHOLE)))
}

/// The first key and the last, if these are whole bundles whose keys ascend strictly.
pub(super) fn checked_keys(mut stored: &[u8]) -> Option<(Key, &[u8])> {
    let (mut first, mut last, mut before) = (None, None, Vec::new());
    while !stored.is_empty() {
        let bundle = EntryBundle::take(&mut stored)?;
        let disorder = bundle.walk(|key, _| {
            if key <= &before[..] {
                return ControlFlow::Break(());
            }
            first.get_or_insert_with(|| Key::from_slice(key));
            key.clone_into(&mut before);
            ControlFlow::Continue(())
        })?;
        (disorder.is_none() && before == bundle.last_key && last != Some(bundle.last_key)).then_some(())?;
        last = Some(bundle.last_key);
    }
    first.zip(last)
}

impl<'a> EntryBundle<'a> {
    fn take(rest: &mut &'a [u8]) -> Option<Self> {
        let start = *rest;
        let (last_key, entries_bytes, compressed) = (take_string(rest)?, take_number(rest)?, take_string(rest)?);
        Some(Self { last_key, stored: &start[..start.len() - rest.len()], entries_bytes, compressed })
    }

    pub fn get(self, wanted: &[u8]) -> Option<Value> {
        self.walk(|key, value| match key.cmp(wanted) {
            std::cmp::Ordering::Less => ControlFlow::Continue(()),
            order => ControlFlow::Break(order.is_eq().then(|| Value::from_slice(value))),
        })
        .expect(WHOLE)?
    }

    /// Adds the entries in `start..end`.
    pub fn read(self, start: &[u8], end: Option<&[u8]>, entries: &mut Vec<EngineEntry>) {
        self.walk(|key, value| {
            if end.is_some_and(|end| key >= end) {
                return ControlFlow::Break(());
            }
            if key >= start {
                entries.push((Key::from_slice(key), Value::from_slice(value)));
            }
            ControlFlow::Continue(())
        })
        .expect(WHOLE);
    }

    /// What `visit` broke off with, if anything. `None` if the bundle is malformed.
    fn walk<T>(self, mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<T>) -> Option<Option<T>> {
        (self.entries_bytes <= RATIO_MAX * self.compressed.len()).then_some(())?;
        let mut entries: SmallVec<[u8; 1024]> = smallvec![0; self.entries_bytes];
        (decompress_into(self.compressed, &mut entries).ok()? == self.entries_bytes).then_some(())?;
        let (mut bodies, mut key) = (&entries[..], SmallVec::<[u8; 128]>::from_slice(self.last_key));
        let mut heads = take_string(&mut bodies)?;
        while !heads.is_empty() {
            key.truncate(take_number(&mut heads)?);
            key.extend_from_slice(take_bytes(take_number(&mut heads)?, &mut bodies)?);
            if let ControlFlow::Break(found) = visit(&key, take_bytes(take_number(&mut heads)?, &mut bodies)?) {
                return Some(Some(found));
            }
        }
        Some(None)
    }
}

/// What these entries, whose keys ascend, take as bundles.
pub(crate) fn bundled_bytes(entries: &[EngineWrite]) -> usize {
    BundleEditor::default().edit(&[], entries).len()
}

/// Applies edits to bundles. It keeps its buffers from one use to the next.
#[derive(Default)]
pub(super) struct BundleEditor {
    /// Those of the bundle that is being edited.
    old: Vec<EngineEntry>,
    /// Edited, and not yet cut into bundles.
    pending: Vec<EngineEntry>,
    heads: Vec<u8>,
    bodies: Vec<u8>,
    coded: Vec<u8>,
    compressed: Vec<u8>,
    table: CompressTable,
}

impl BundleEditor {
    /// The bundles that the edits, whose keys ascend, leave of those `stored`. One that no edit touches is only copied.
    pub fn edit(&mut self, stored: &[u8], mut edits: &[EngineWrite]) -> Vec<u8> {
        let mut out = Vec::with_capacity(2 * stored.len());
        let mut bundles = bundles(stored).peekable();
        while let Some(bundle) = bundles.next() {
            let is_last = bundles.peek().is_none();
            let own = take_while(&mut edits, |key| is_last || key <= bundle.last_key);
            if own.is_empty() && !(1..BUNDLE_BYTES_MIN).contains(&bytes_of(&self.pending)) {
                self.write_pending(&mut out);
                out.extend_from_slice(bundle.stored);
            } else {
                bundle.read(&[], None, &mut self.old);
                self.merge(own);
            }
        }
        self.merge(edits);
        self.write_pending(&mut out);
        out
    }

    fn merge(&mut self, edits: &[EngineWrite]) {
        let mut old = self.old.drain(..).peekable();
        for EngineWrite { key, value } in edits {
            self.pending.extend(std::iter::from_fn(|| old.next_if(|(old, _)| old < key)));
            old.next_if(|(old, _)| old == key);
            self.pending.extend(value.as_ref().map(|value| (key.clone(), value.clone())));
        }
        self.pending.extend(old);
    }

    /// The bundles are of one size, so that none is about to split again.
    fn write_pending(&mut self, out: &mut Vec<u8>) {
        let mut pending = std::mem::take(&mut self.pending);
        let (mut rest, mut rest_bytes) = (&pending[..], bytes_of(&pending));
        while !rest.is_empty() {
            let share = rest_bytes / rest_bytes.div_ceil(BUNDLE_BYTES_MAX).max(1);
            let (mut count, mut bytes) = (0, 0);
            while count == 0 || (count < rest.len() && bytes + bytes_of(&rest[count..=count]) / 2 <= share) {
                bytes += bytes_of(&rest[count..=count]);
                count += 1;
            }
            self.write_bundle(&rest[..count], out);
            (rest, rest_bytes) = (&rest[count..], rest_bytes - bytes);
        }
        pending.clear();
        self.pending = pending;
    }

    fn write_bundle(&mut self, entries: &[EngineEntry], out: &mut Vec<u8>) {
        let (last_key, _) = entries.last().expect("a bundle is never empty");
        let mut before = &last_key[..];
        [&mut self.heads, &mut self.bodies, &mut self.coded].into_iter().for_each(Vec::clear);
        for (key, value) in entries {
            let shared = key.iter().zip(before).take_while(|(a, b)| a == b).count();
            for number in [shared, key.len() - shared, value.len()] {
                put_number(number, &mut self.heads);
            }
            self.bodies.extend_from_slice(&key[shared..]);
            self.bodies.extend_from_slice(value);
            before = key;
        }
        put_string(&self.heads, &mut self.coded);
        self.coded.extend_from_slice(&self.bodies);
        self.compressed.resize(get_maximum_output_size(self.coded.len()), 0);
        let bytes = compress_into_with_table(&self.coded, &mut self.compressed, &mut self.table);
        put_string(last_key, out);
        put_number(self.coded.len(), out);
        put_string(&self.compressed[..bytes.expect("there is room for the worst case")], out);
    }
}

/// Splits off the first edits, as long as their keys pass `test`.
pub(super) fn take_while<'a>(edits: &mut &'a [EngineWrite], test: impl Fn(&[u8]) -> bool) -> &'a [EngineWrite] {
    let taken;
    (taken, *edits) = edits.split_at(edits.iter().take_while(|edit| test(&edit.key)).count());
    taken
}

fn bytes_of(entries: &[EngineEntry]) -> usize {
    entries.iter().map(|(key, value)| key.len() + value.len()).sum()
}

fn put_number(mut number: usize, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

fn put_string(string: &[u8], out: &mut Vec<u8>) {
    put_number(string.len(), out);
    out.extend_from_slice(string);
}

#[inline]
fn take_number(rest: &mut &[u8]) -> Option<usize> {
    let (mut number, mut shift) = (0, 0);
    loop {
        let byte = *rest.split_off_first()?;
        number |= usize::from(byte & 0x7f).checked_shl(shift)?;
        if byte < 0x80 {
            return Some(number);
        }
        shift += 7;
    }
}

#[inline]
fn take_string<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    take_bytes(take_number(rest)?, rest)
}

#[inline]
fn take_bytes<'a>(bytes: usize, rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    rest.split_off(..bytes)
}
