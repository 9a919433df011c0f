//! Packed leaves: a redb table whose values are *packs*, each as many [bundles](super::bundle) as fill one of its pages.
//!
//! A pack's key is its *fence*: no key in it is greater, and every key in the next pack is. So a read is one descent
//! and one leaf. redb would split a full leaf in half. We decide instead, as a B*-tree does: a pack that has outgrown its
//! page, or shrunk to less than half, shares its bundles with both neighbours. The first of the new packs is filled, since
//! keys mostly ascend and it may never be written again, and the others are made even.

use std::cmp::Ordering;
use std::ops::{Bound, Range};

use bytes::Bytes;
use redb::{AccessGuard, Error, ReadOnlyTable, ReadableTable, Table, TypeName};

use super::bundle::{self, BundleEditor, bundles};
use super::plain::Raw;
use super::{EngineEntry, EngineWrite, FencedPack, KeyRange};
use crate::version::{Key, Value};

/// Of a fence and its pack. The rest of the page is redb's.
const PACK_BYTES_MAX: usize = 4096 - 12;
const PACK_BYTES_MIN: usize = PACK_BYTES_MAX / 2;
/// Packs are made even to within about this.
const EVENNESS_BYTES: usize = 64;

/// Bytes, which unlike redb's own are not shortened in its branches. A shortened fence would send the keys just above it
/// to the wrong leaf first, which is a second read from the disk.
#[derive(Debug)]
pub(super) struct Fence;

pub(super) fn get(table: &ReadOnlyTable<Fence, Raw>, key: &[u8]) -> Result<Option<Value>, Error> {
    let Some((_, pack)) = table.lower_bound(Bound::Included(key))?.next()? else { return Ok(None) };
    Ok(bundles(pack.value()).find(|bundle| key <= bundle.last_key).and_then(|bundle| bundle.get(key)))
}

/// Reads no pack, and decompresses no bundle, before its entries are wanted.
pub(super) fn scan(
    table: &ReadOnlyTable<Fence, Raw>,
    span: KeyRange,
) -> Result<impl Iterator<Item = Result<EngineEntry, Error>>, Error> {
    let first = if span.backwards { span.end.as_deref() } else { Some(&span.start[..]) };
    let mut cursor = match first {
        Some(key) => table.lower_bound(Bound::Included(key))?,
        None => table.upper_bound(Bound::<&[u8]>::Unbounded)?,
    };
    if span.backwards {
        cursor.next()?;
    }
    // Both of these lists end with what comes next.
    let (mut places, mut entries) = (Vec::<Range<usize>>::new(), Vec::new());
    let (mut pack, mut is_last_pack) = (None::<AccessGuard<'_, Raw>>, false);
    Ok(std::iter::from_fn(move || {
        while entries.is_empty() {
            if let (Some(pack), Some(place)) = (&pack, places.pop()) {
                bundles(&pack.value()[place]).for_each(|it| it.read(&span.start, span.end.as_deref(), &mut entries));
                if !span.backwards {
                    entries.reverse();
                }
            } else if is_last_pack {
                return None;
            } else {
                let (fence, next) = match if span.backwards { cursor.prev() } else { cursor.next() } {
                    Ok(next) => next?,
                    Err(error) => return Some(Err(error.into())),
                };
                is_last_pack =
                    if span.backwards { fence.value() < &span.start[..] } else { span.ends_by(fence.value()) };
                find_bundles(next.value(), &span, &mut places);
                pack = Some(next);
            }
        }
        entries.pop().map(Ok)
    }))
}

/// Where the bundles that may meet `span` lie in the pack, against the span's direction.
fn find_bundles(pack: &[u8], span: &KeyRange, places: &mut Vec<Range<usize>>) {
    let mut offset = 0;
    for bundle in bundles(pack) {
        let place = offset..offset + bundle.stored.len();
        offset = place.end;
        places.extend((bundle.last_key >= &span.start[..]).then_some(place));
        if span.ends_by(bundle.last_key) {
            break;
        }
    }
    if !span.backwards {
        places.reverse();
    }
}

/// The edits' keys ascend strictly. Returns the bytes by which the packs grew.
pub(super) fn write(table: &mut Table<Fence, Raw>, mut edits: &[EngineWrite]) -> Result<i64, Error> {
    let (mut editor, mut growth_bytes) = (BundleEditor::default(), 0);
    while let Some(first) = edits.first() {
        let found = table.lower_bound(Bound::Included(&first.key[..]))?.next()?;
        let own = bundle::take_while(&mut edits, |key| found.as_ref().is_none_or(|(fence, _)| key <= fence.value()));
        let is_within_fence = found.is_some();
        // Keys beyond the last fence go to the last pack.
        let found = if is_within_fence {
            found
        } else {
            drop(found);
            table.last()?
        };
        let old = found.as_ref().map_or(&[][..], |(_, pack)| pack.value());
        let new = editor.edit(old, own);
        growth_bytes += new.len() as i64 - old.len() as i64;
        let fence = found.map(|(fence, _)| fence.value().to_vec());
        match fence {
            Some(fence) if is_within_fence && is_well_filled(&fence, &new) => drop(table.insert(&fence[..], &new[..])?),
            fence => rebalance(table, fence, new)?,
        }
    }
    Ok(growth_bytes)
}

/// The packs whose fences are above this one.
pub(super) fn after<'a>(
    table: &'a ReadOnlyTable<Fence, Raw>,
    fence: &[u8],
) -> Result<impl Iterator<Item = Result<FencedPack, Error>> + use<'a>, Error> {
    let mut cursor = table.lower_bound(Bound::Excluded(fence))?;
    Ok(std::iter::from_fn(move || cursor.next().transpose()).map(|entry| {
        let (fence, pack) = entry?;
        Ok(FencedPack { fence: Key::from_slice(fence.value()), bundles: Bytes::copy_from_slice(pack.value()) })
    }))
}

/// Adds packs that follow all in the table.
pub(super) fn append(table: &mut Table<Fence, Raw>, packs: &[FencedPack]) -> Result<(), Error> {
    let mut end = table.upper_bound_mut(Bound::<&[u8]>::Unbounded)?;
    for pack in packs {
        end.insert_before(&pack.fence[..], &pack.bundles[..])?;
    }
    Ok(end.close()?)
}

/// For a pack from a peer. `None` unless it has entries, all can be read, and their keys ascend to its fence at most.
pub(super) fn checked_first_key(pack: &FencedPack) -> Option<Key> {
    let (first, last) = bundle::checked_keys(&pack.bundles)?;
    (last <= &pack.fence[..]).then_some(first)
}

fn is_well_filled(fence: &[u8], pack: &[u8]) -> bool {
    !pack.is_empty() && (PACK_BYTES_MIN..=PACK_BYTES_MAX).contains(&(fence.len() + pack.len()))
}

/// Puts the bundles `stored` in place of the pack at `fence`, and shares them with its neighbours.
fn rebalance(table: &mut Table<Fence, Raw>, fence: Option<Vec<u8>>, mut stored: Vec<u8>) -> Result<(), Error> {
    let mut old_fences = Vec::new();
    // A larger one is a single entry, and has nothing to share.
    let fits_a_page = |(_, pack): &(AccessGuard<Fence>, AccessGuard<Raw>)| pack.value().len() <= PACK_BYTES_MAX;
    if let Some(fence) = fence {
        if let Some((fence, before)) = table.lower_bound(Bound::Included(&fence[..]))?.prev()?.filter(fits_a_page) {
            old_fences.push(fence.value().to_vec());
            stored = [before.value(), &stored].concat();
        }
        if let Some((fence, after)) = table.lower_bound(Bound::Excluded(&fence[..]))?.next()?.filter(fits_a_page) {
            old_fences.push(fence.value().to_vec());
            stored.extend_from_slice(after.value());
        }
        old_fences.push(fence);
    }
    for fence in old_fences {
        table.remove(&fence[..])?;
    }
    let mut packs = cut(&stored, PACK_BYTES_MAX);
    if packs.len() > 2 {
        packs.truncate(1);
        packs.extend(cut_evenly(&stored[packs[0].1.len()..]));
    } else {
        packs = cut_evenly(&stored);
    }
    for (fence, pack) in packs {
        table.insert(fence, pack)?;
    }
    Ok(())
}

/// As few packs as will hold the bundles, each with its fence.
fn cut_evenly(stored: &[u8]) -> Vec<(&[u8], &[u8])> {
    let fewest = cut(stored, PACK_BYTES_MAX);
    let limits = (stored.len() / fewest.len().max(1)..PACK_BYTES_MAX).step_by(EVENNESS_BYTES);
    limits.map(|limit| cut(stored, limit)).find(|packs| packs.len() == fewest.len()).unwrap_or(fewest)
}

/// A bundle of more than `limit` has a pack to itself.
fn cut(stored: &[u8], limit: usize) -> Vec<(&[u8], &[u8])> {
    let (mut packs, mut start, mut end) = (Vec::new(), 0, 0);
    for bundle in bundles(stored) {
        if end + bundle.stored.len() - start + bundle.last_key.len() > limit {
            start = end;
        } else {
            packs.pop();
        }
        end += bundle.stored.len();
        packs.push((bundle.last_key, &stored[start..end]));
    }
    packs
}

impl redb::Key for Fence {
    fn compare(a: &[u8], b: &[u8]) -> Ordering {
        a.cmp(b)
    }
}

impl redb::Value for Fence {
    type SelfType<'a> = &'a [u8];
    type AsBytes<'a> = &'a [u8];

    fn fixed_width() -> Option<usize> {
        None
    }

    fn from_bytes<'a>(bytes: &'a [u8]) -> &'a [u8]
    where
        Self: 'a,
    {
        bytes
    }

    fn as_bytes<'a, 'b: 'a>(fence: &'a &'b [u8]) -> &'a [u8] {
        fence
    }

    fn type_name() -> TypeName {
        TypeName::new("pactfs::Fence")
    }
}
