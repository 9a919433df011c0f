//! The engine's one map, as redb tables for each kind of key, so that a flush can write several at once.
//!
//! A key's first two bytes are its *kind*: our own table, and then our caller's. Kinds sort as their keys do.
//!
//! A kind has a table of [packs], a [plain] one, or both. If both, every packed key is below every plain one. So an
//! earlier release's database is converted in place, by ordinary commits that each move the first plain entries over.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use redb::{
    Error, ReadOnlyTable, ReadTransaction, ReadableTable, Table, TableDefinition, TableHandle, WriteTransaction,
};

use super::packs::{self, Fence};
use super::plain::{self, Raw};
use super::{EngineEntry, EngineWrite, FencedPack, KeyRange};
use crate::parallel;
use crate::version::Value;

/// How far the bytes of all keys and values are below the most that they have been. redb can count its free pages only
/// by walking the whole file.
const FREED: TableDefinition<(), u64> = TableDefinition::new("freed");
/// An empty table which says that packing has begun. Earlier releases refuse the file for its type, and quote its name.
const PACKING: TableDefinition<Fence, Raw> = TableDefinition::new("packs of format 4");
const PACKED_SUFFIX: &str = " in packs of format 4";

/// As one read transaction sees them.
pub(super) struct Trees {
    by_kind: BTreeMap<KeyKind, KindTrees>,
    pub is_packing: bool,
    pub freed_bytes: u64,
}

#[derive(Default)]
struct KindTrees {
    packed: Option<ReadOnlyTable<Fence, Raw>>,
    plain: Option<ReadOnlyTable<Raw, Raw>>,
}

type Entries<'a> = Box<dyn Iterator<Item = Result<EngineEntry, Error>> + 'a>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct KeyKind(u16);

impl KeyKind {
    /// It is never packed.
    const HEADER: Self = Self(0);

    fn of(key: &[u8]) -> Self {
        Self(u16::from_be_bytes([0, 1].map(|index| key.get(index).copied().unwrap_or(0))))
    }

    /// The header's table has the name that it had in format 1, so that each release can refuse the other's files.
    fn name(self) -> String {
        if self == Self::HEADER { "rows".into() } else { format!("{:04x}", self.0) }
    }

    fn named(name: &str) -> Self {
        u16::from_str_radix(name, 16).map_or(Self::HEADER, Self)
    }

    fn plain(self, transaction: &WriteTransaction) -> Result<Table<'_, Raw, Raw>, Error> {
        Ok(transaction.open_table(TableDefinition::new(&self.name()))?)
    }

    fn packed(self, transaction: &WriteTransaction) -> Result<Table<'_, Fence, Raw>, Error> {
        Ok(transaction.open_table(TableDefinition::new(&(self.name() + PACKED_SUFFIX)))?)
    }
}

impl Trees {
    pub fn open(transaction: &ReadTransaction) -> Result<Self, Error> {
        let mut trees = Self { by_kind: BTreeMap::new(), is_packing: false, freed_bytes: 0 };
        for table in transaction.list_tables()? {
            let name = table.name();
            if name == FREED.name() {
                trees.freed_bytes = transaction.open_table(FREED)?.get(())?.map_or(0, |it| it.value());
            } else if name == PACKING.name() {
                trees.is_packing = true;
            } else if let Some(kind) = name.strip_suffix(PACKED_SUFFIX).map(KeyKind::named) {
                trees.by_kind.entry(kind).or_default().packed =
                    Some(transaction.open_table(TableDefinition::new(name))?);
            } else {
                let plain = transaction.open_table(TableDefinition::new(name))?;
                trees.by_kind.entry(KeyKind::named(name)).or_default().plain = Some(plain);
            }
        }
        Ok(trees)
    }

    pub fn is_packed(&self) -> bool {
        self.is_packing && self.by_kind.iter().all(|(kind, trees)| *kind == KeyKind::HEADER || trees.plain.is_none())
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Value>, Error> {
        let Some(trees) = self.by_kind.get(&KeyKind::of(key)) else { return Ok(None) };
        match (trees.packed.as_ref().map_or(Ok(None), |tree| packs::get(tree, key))?, &trees.plain) {
            (None, Some(tree)) => plain::get(tree, key),
            (found, _) => Ok(found),
        }
    }

    /// The span is not empty.
    pub fn scan(&self, span: KeyRange) -> impl Iterator<Item = Result<EngineEntry, Error>> {
        let kinds = KeyKind::of(&span.start)..=span.end.as_deref().map_or(KeyKind(u16::MAX), KeyKind::of);
        let halves =
            self.by_kind.range(kinds).flat_map(|(_, it)| [(it.packed.as_ref(), None), (None, it.plain.as_ref())]);
        span.orient(halves).flat_map(move |half| {
            let entries: Result<Entries, _> = match half {
                (Some(tree), _) => packs::scan(tree, span.clone()).map(|entries| Box::new(entries) as Entries),
                (_, Some(tree)) => plain::scan(tree, &span),
                _ => Ok(Box::new(std::iter::empty())),
            };
            entries.unwrap_or_else(|error| Box::new(std::iter::once(Err(error))))
        })
    }

    /// See [`super::EngineSnapshot::packs`].
    pub fn packs(&self, after: &[u8], mut budget_bytes: usize) -> Result<Vec<FencedPack>, Error> {
        let mut found = Vec::new();
        for tree in self.by_kind.range(KeyKind::of(after)..).filter_map(|(_, trees)| trees.packed.as_ref()) {
            for pack in packs::after(tree, after)? {
                let pack = pack?;
                budget_bytes = budget_bytes.saturating_sub(pack.bundles.len());
                found.push(pack);
                if budget_bytes == 0 {
                    return Ok(found);
                }
            }
        }
        Ok(found)
    }
}

/// The edits' keys ascend strictly.
pub(super) fn write(transaction: &WriteTransaction, edits: &[EngineWrite]) -> Result<(), Error> {
    let names = table_names(transaction)?;
    let mut jobs = Vec::new();
    let mut rest = edits;
    while let Some(kind) = rest.first().map(|edit| KeyKind::of(&edit.key)) {
        let of_kind;
        (of_kind, rest) = rest.split_at(rest.partition_point(|edit| KeyKind::of(&edit.key) == kind));
        let is_packing = kind != KeyKind::HEADER && names.contains(PACKING.name());
        let packed = is_packing.then(|| kind.packed(transaction)).transpose()?;
        let plain = (!is_packing || names.contains(&kind.name())).then(|| kind.plain(transaction)).transpose()?;
        jobs.push((packed, plain, of_kind));
    }
    jobs.sort_by_key(|(_, _, edits)| Reverse(edits.len()));
    let threads = parallel::threads_for(edits.len());
    let growths = parallel::map(threads, jobs.iter_mut(), |(packed, plain, edits)| {
        write_kind(packed.as_mut(), plain.as_mut(), edits)
    });
    note_growth(transaction, growths.into_iter().sum::<Result<i64, _>>()?)
}

fn write_kind(
    packed: Option<&mut Table<Fence, Raw>>,
    plain: Option<&mut Table<Raw, Raw>>,
    edits: &[EngineWrite],
) -> Result<i64, Error> {
    match (packed, plain) {
        (Some(packed), Some(plain)) => {
            let below = plain.first()?.map(|(first, _)| edits.partition_point(|edit| &edit.key[..] < first.value()));
            let (below, above) = edits.split_at(below.unwrap_or(edits.len()));
            Ok(packs::write(packed, below)? + plain::write(plain, above)?)
        }
        (Some(packed), None) => packs::write(packed, edits),
        (None, plain) => plain::write(plain.expect("a kind that is not packed is plain"), edits),
    }
}

/// Begins packing, and moves about so many bytes of plain entries into packs.
pub(super) fn pack(transaction: &WriteTransaction, mut budget_bytes: usize) -> Result<(), Error> {
    transaction.open_table(PACKING)?;
    let mut growth_bytes = 0;
    for kind in table_names(transaction)?.iter().map(|name| KeyKind::named(name)).filter(|it| *it != KeyKind::HEADER) {
        let mut plain = kind.plain(transaction)?;
        let moved = plain::take_first(&mut plain, &mut budget_bytes)?;
        growth_bytes += packs::write(&mut kind.packed(transaction)?, &moved)? - plain::added_bytes(&moved);
        if plain.first()?.is_some() {
            break;
        }
        transaction.delete_table(plain)?;
    }
    note_growth(transaction, growth_bytes)
}

/// See [`super::Engine::append_packs`].
pub(super) fn append_packs(transaction: &WriteTransaction, packs: &[FencedPack]) -> Result<(), Error> {
    transaction.open_table(PACKING)?;
    let mut of_kinds = packs.chunk_by(|a, b| KeyKind::of(&a.fence) == KeyKind::of(&b.fence));
    of_kinds.try_for_each(|packs| packs::append(&mut KeyKind::of(&packs[0].fence).packed(transaction)?, packs))
}

/// Whether these could be the packs that follow the fence `after`.
pub(crate) fn are_well_formed<'a>(mut after: &'a [u8], packs: &'a [FencedPack]) -> bool {
    packs.iter().all(|pack| {
        let (before, kind) = (std::mem::replace(&mut after, &pack.fence), KeyKind::of(&pack.fence));
        kind != KeyKind::HEADER
            && packs::checked_first_key(pack).is_some_and(|first| before < &first[..] && KeyKind::of(&first) == kind)
    })
}

fn table_names(transaction: &WriteTransaction) -> Result<BTreeSet<String>, Error> {
    Ok(transaction.list_tables()?.map(|table| table.name().to_owned()).collect())
}

fn note_growth(transaction: &WriteTransaction, growth_bytes: i64) -> Result<(), Error> {
    let mut freed = transaction.open_table(FREED)?;
    let before = freed.get(())?.map_or(0, |bytes| bytes.value());
    freed.insert((), before.saturating_add_signed(-growth_bytes))?;
    Ok(())
}
