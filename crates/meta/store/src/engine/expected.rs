//! What each page of the database must hold, so that one which is sound but of another age is noticed.
//!
//! A page's own checksum cannot tell a write that the disk lost, or a backup whose end is newer than its start. redb's
//! trees can: each pointer carries the checksum of the page that it leads to, up to the header. redb does not look at
//! them as it reads, so we do. A page is reached only through its parent, so by the time it is read we have either
//! written it ourselves, or checked its parent and noted what that says. Nothing need be walked at a start.
//!
//! This file knows the layout of redb's pages, from its `docs/design.md`.

use std::collections::BTreeMap;
use std::io;

use xxhash_rust::xxh3::xxh3_128;

use super::damage;
use super::page::{PAGES_PER_STRIPE, Sum};

/// The version of that layout, which each of the header's two slots names in its first byte.
const FILE_FORMAT: u8 = 3;
const SLOTS_AT: [usize; 2] = [64, 192];
const LEAF: u8 = 1;
const BRANCH: u8 = 2;

#[derive(Default)]
pub(super) struct Expectations {
    runs: BTreeMap<u64, Box<[Expected]>>,
    region_header_pages: u64,
    region_data_pages: u64,
    /// If `Some`, it gathers the first page of each node that is named.
    pub newly_named: Option<Vec<u64>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Expected {
    /// It is free, or its parent has yet to be read.
    Unknown,
    /// We have written or checked it.
    Seen(Sum),
    /// It begins a node of a tree that nobody has read yet.
    Named(Node),
    /// It lies within such a node.
    Within,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Node {
    /// The low bytes of redb's checksum.
    sum: Sum,
    order: u8,
    tree: Tree,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Tree {
    /// `None` where they vary.
    key_bytes: Option<u8>,
    value_bytes: Option<u8>,
    /// Its values are the roots of other trees.
    is_catalogue: bool,
}

const CATALOGUE: Tree = Tree { key_bytes: None, value_bytes: None, is_catalogue: true };

impl Node {
    pub fn pages(self) -> u64 {
        1 << self.order
    }
}

impl Expectations {
    pub fn get(&self, number: u64) -> Expected {
        self.runs
            .get(&(number / PAGES_PER_STRIPE))
            .map_or(Expected::Unknown, |run| run[(number % PAGES_PER_STRIPE) as usize])
    }

    fn set(&mut self, number: u64, expected: Expected) {
        let unknown = || vec![Expected::Unknown; PAGES_PER_STRIPE as usize].into();
        self.runs.entry(number / PAGES_PER_STRIPE).or_insert_with(unknown)[(number % PAGES_PER_STRIPE) as usize] =
            expected;
    }

    /// Notes the roots that the header of the last commit names.
    pub fn start_from(&mut self, header: &[u8]) -> Option<()> {
        (self.region_header_pages, self.region_data_pages) = (word(header, 16)? as u64, word(header, 20)? as u64);
        let slot = header.get(SLOTS_AT[usize::from(header[9] & 1)]..)?;
        for (is_there, root) in [(slot[1], &slot[8..]), (slot[2], &slot[40..])] {
            if is_there != 0 {
                self.name(root, &root[8..], CATALOGUE)?;
            }
        }
        Some(())
    }

    /// The page is about to be written over, so whatever it was part of is free.
    pub fn forget(&mut self, number: u64) {
        let first = (0..=number).rev().find(|page| self.get(*page) != Expected::Within).unwrap_or(number);
        if let Expected::Named(_) = self.get(first) {
            self.set(first, Expected::Unknown);
        }
        self.set(number, Expected::Unknown);
    }

    pub fn note_written(&mut self, number: u64, sum: Sum) {
        self.set(number, Expected::Seen(sum));
    }

    /// The first run from `run` on, with a page that `is_wanted`.
    pub fn next_run(&self, run: u64, is_wanted: impl Fn(&Expected) -> bool) -> Option<u64> {
        self.runs.range(run..).find(|(_, pages)| pages.iter().any(&is_wanted)).map(|(run, _)| *run)
    }

    /// Checks `bytes`, which were read from `first` on and have these `sums`, and notes what they say of other pages.
    pub fn check(&mut self, first: u64, bytes: &[u8], sums: &[Sum]) -> io::Result<()> {
        let stale = |number| damage(format!("page {number} is not the one that was last written there"));
        if let Expected::Named(node) = self.get(first) {
            self.take_in(node, bytes).ok_or_else(|| stale(first))?;
            (first..).zip(sums).for_each(|(number, sum)| self.set(number, Expected::Seen(*sum)));
        }
        let differs = |(number, sum): &(u64, &Sum)| self.get(*number) != Expected::Seen(**sum);
        (first..).zip(sums).find(differs).map_or(Ok(()), |(number, _)| Err(stale(number)))
    }

    /// `None` unless `bytes` are that node's.
    fn take_in(&mut self, node: Node, bytes: &[u8]) -> Option<()> {
        let Tree { key_bytes, value_bytes, is_catalogue } = node.tree;
        let count = usize::from(u16::from_le_bytes([bytes[2], bytes[3]]));
        let is_named = |end| Some(xxh3_128(bytes.get(..end)?).to_le_bytes().starts_with(&node.sum));
        // Items of varying size have their ends listed, from `listed_at` on. The others are packed from `start` on.
        let list_bytes = |item_bytes: Option<u8>| if item_bytes.is_some() { 0 } else { 4 * count };
        let end_of_all = |item_bytes: Option<u8>, listed_at: usize, start: usize| match item_bytes {
            Some(item_bytes) => Some(start + usize::from(item_bytes) * count),
            None => word(bytes, listed_at + 4 * count.checked_sub(1)?),
        };
        match bytes[0] {
            BRANCH => {
                let (numbers_at, ends_at) = (8 + 16 * (count + 1), 8 + 24 * (count + 1));
                is_named(end_of_all(key_bytes, ends_at, ends_at + list_bytes(key_bytes))?)?.then_some(())?;
                (0..=count)
                    .try_for_each(|nth| self.name(&bytes[numbers_at + 8 * nth..], &bytes[8 + 16 * nth..], node.tree))
            }
            LEAF => {
                let ends_at = 4 + list_bytes(key_bytes);
                let values_at = end_of_all(key_bytes, 4, ends_at + list_bytes(value_bytes))?;
                is_named(end_of_all(value_bytes, ends_at, values_at)?)?.then_some(())?;
                (0..count).filter(|_| is_catalogue).try_for_each(|nth| {
                    let start = if nth == 0 { values_at } else { word(bytes, ends_at + 4 * (nth - 1))? };
                    self.name_root(bytes.get(start..)?)
                })
            }
            _ => None,
        }
    }

    fn name_root(&mut self, definition: &[u8]) -> Option<()> {
        let definition = definition.get(..52)?;
        let width = |at: usize| (definition[at] != 0).then_some(definition[at + 1]);
        let tree = Tree { key_bytes: width(42), value_bytes: width(47), is_catalogue: false };
        if definition[9] == 0 { Some(()) } else { self.name(&definition[10..], &definition[18..], tree) }
    }

    fn name(&mut self, pointer: &[u8], checksum: &[u8], tree: Tree) -> Option<()> {
        let pointer = u64::from_le_bytes(*pointer.first_chunk()?);
        let node = Node { sum: *checksum.first_chunk()?, order: (pointer >> 59) as u8, tree };
        let (region, index) = (pointer >> 20 & 0xf_ffff, pointer & (0xf_ffff >> node.order));
        let region_start = 1 + region * (self.region_header_pages + self.region_data_pages);
        let first = region_start + self.region_header_pages + index * node.pages();
        // A scrub also reads parents that are free by now, whose children we may have written over.
        if (first..first + node.pages()).all(|number| self.get(number) == Expected::Unknown) {
            self.set(first, Expected::Named(node));
            self.newly_named.iter_mut().for_each(|named| named.push(first));
            (first + 1..first + node.pages()).for_each(|number| self.set(number, Expected::Within));
        }
        Some(())
    }
}

/// For a header that has passed its checksum. redb would call a newer format corrupt, and the store would be set aside.
pub(super) fn check_file_format(header: &[u8]) -> io::Result<()> {
    match SLOTS_AT.into_iter().map(|at| header[at]).find(|&format| format != FILE_FORMAT) {
        None => Ok(()),
        Some(format) => Err(io::Error::new(
            io::ErrorKind::Unsupported,
            format!(
                "the database has redb's file format {format} and this program reads {FILE_FORMAT}; run the release that \
                 wrote it"
            ),
        )),
    }
}

/// How many pages the file has, by its header. redb grows the file before it says so there, and shrinks it after.
pub(super) fn pages_claimed(header: &[u8]) -> u64 {
    let [region_header, region_data, full_regions, trailing] =
        [16, 20, 24, 28].map(|at| word(header, at).unwrap_or(0) as u64);
    let in_full_regions = full_regions.saturating_mul(region_header + region_data);
    in_full_regions.saturating_add(1 + if trailing > 0 { region_header + trailing } else { 0 })
}

fn word(bytes: &[u8], at: usize) -> Option<usize> {
    Some(u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?) as usize)
}
