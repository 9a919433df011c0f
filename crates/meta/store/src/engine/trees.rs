//! Partitioning the engine's one map into a redb table for each kind of key, so that a flush can write several in
//! parallel.
//!
//! A key's first two bytes are its *kind*: our own table, and then our caller's. Kinds sort as their keys do.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use redb::{Error, ReadOnlyTable, ReadTransaction, ReadableTable, TableDefinition, TableHandle, WriteTransaction};

use super::packs::{self, Fence, Pack};
use super::{EngineEntry, EngineWrite, HEADER_KEY, KeyRange};
use crate::parallel;
use crate::version::Value;

/// The store's header is not packed, and never moves, so that a release can tell which layout any other has written.
const HEADER: TableDefinition<&[u8], &[u8]> = TableDefinition::new("rows");
/// How far the bytes of all packs are below the most that they have been. redb can count its free pages only by walking
/// the whole file.
const FREED: TableDefinition<(), u64> = TableDefinition::new("freed");
const PACKS_PREFIX: &str = "packs-";

/// As one read transaction sees them.
pub(super) struct Trees {
    header: Option<Value>,
    by_kind: BTreeMap<KeyKind, ReadOnlyTable<Fence, Pack>>,
    pub freed_bytes: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct KeyKind(u16);

impl KeyKind {
    fn of(key: &[u8]) -> Self {
        Self(u16::from_be_bytes([0, 1].map(|index| key.get(index).copied().unwrap_or(0))))
    }

    fn name(self) -> String {
        format!("{PACKS_PREFIX}{:04x}", self.0)
    }

    fn named(name: &str) -> Option<Self> {
        u16::from_str_radix(name.strip_prefix(PACKS_PREFIX)?, 16).ok().map(Self)
    }
}

impl Trees {
    pub fn open(transaction: &ReadTransaction) -> Result<Self, Error> {
        let mut trees = Self { header: None, by_kind: BTreeMap::new(), freed_bytes: 0 };
        for table in transaction.list_tables()? {
            if let Some(kind) = KeyKind::named(table.name()) {
                trees.by_kind.insert(kind, transaction.open_table(TableDefinition::new(table.name()))?);
            } else if table.name() == HEADER.name() {
                trees.header = transaction.open_table(HEADER)?.get(HEADER_KEY)?.map(|it| Value::from_slice(it.value()));
            } else if table.name() == FREED.name() {
                trees.freed_bytes = transaction.open_table(FREED)?.get(())?.map_or(0, |it| it.value());
            }
        }
        Ok(trees)
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Value>, Error> {
        if key == HEADER_KEY {
            return Ok(self.header.clone());
        }
        self.by_kind.get(&KeyKind::of(key)).map_or(Ok(None), |tree| packs::get(tree, key))
    }

    /// The span is not empty, and does not hold the header.
    pub fn scan(&self, span: KeyRange) -> impl Iterator<Item = Result<EngineEntry, Error>> {
        let kinds = KeyKind::of(&span.start)..=span.end.as_deref().map_or(KeyKind(u16::MAX), KeyKind::of);
        span.orient(self.by_kind.range(kinds)).flat_map(move |(_, tree)| -> Box<dyn Iterator<Item = _>> {
            match packs::scan(tree, span.clone()) {
                Ok(entries) => Box::new(entries),
                Err(error) => Box::new(std::iter::once(Err(error))),
            }
        })
    }

    /// Reads every page that holds a row, and so has its checksum verified.
    pub fn read_all_packs(&self) -> Result<(), Error> {
        self.by_kind.values().try_for_each(|tree| Ok(tree.iter()?.try_for_each(|pack| pack.map(drop))?))
    }
}

/// The edits' keys ascend strictly.
pub(super) fn write(transaction: &WriteTransaction, edits: &[EngineWrite]) -> Result<(), Error> {
    let mut jobs = Vec::new();
    let mut rest = edits;
    if let [EngineWrite { key, value: Some(header) }, rows @ ..] = edits
        && *key == HEADER_KEY
    {
        transaction.open_table(HEADER)?.insert(HEADER_KEY, &header[..])?;
        rest = rows;
    }
    while let Some(kind) = rest.first().map(|edit| KeyKind::of(&edit.key)) {
        let of_kind;
        (of_kind, rest) = rest.split_at(rest.partition_point(|edit| KeyKind::of(&edit.key) == kind));
        jobs.push((transaction.open_table(TableDefinition::new(&kind.name()))?, of_kind));
    }
    jobs.sort_by_key(|(_, edits)| Reverse(edits.len()));
    let threads = parallel::threads_for(edits.len());
    let grown = parallel::map(threads, jobs.iter_mut(), |(tree, edits)| packs::write(tree, edits));
    let growth_bytes = grown.into_iter().sum::<Result<i64, _>>()?;
    let mut freed = transaction.open_table(FREED)?;
    let before = freed.get(())?.map_or(0, |bytes| bytes.value());
    freed.insert((), before.saturating_add_signed(-growth_bytes))?;
    Ok(())
}
