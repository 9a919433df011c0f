//! A sorted table, as a copy-on-write B+ tree whose pages are blobs. Points share the pages that they have not changed.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::objects::{Blob, PACK_BYTES, Pack, PointId, Target, decode, encode};

const PAGE_BYTES: usize = if cfg!(test) { 512 } else { 32 << 10 };
/// How many children of one page are worked on at once.
const CHILDREN_AT_ONCE: usize = 16;

pub type Row = (Bytes, Bytes);
/// `None` deletes.
pub type Edits = BTreeMap<Bytes, Option<Bytes>>;

/// Its root, unless it is empty. Since format 4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PagedTable(pub Option<Blob>);

/// Since format 4.
#[derive(Serialize, Deserialize)]
pub enum TablePage {
    Leaf(Vec<(Bytes, Bytes)>),
    /// Each child, after its first key.
    Branch(Vec<(Bytes, Blob)>),
}

impl TablePage {
    pub async fn read(target: &Target, blob: Option<Blob>) -> Result<Self> {
        match blob {
            Some(blob) => decode(&target.read(&[blob]).await?[0]),
            None => Ok(Self::Leaf(Vec::new())),
        }
    }

    fn scan(self, target: Target, range: Range<Bytes>) -> BoxStream<'static, Result<Row>> {
        match self {
            Self::Leaf(rows) => {
                stream::iter(rows.into_iter().filter(move |row| range.contains(&row.0)).map(Ok)).boxed()
            }
            Self::Branch(children) => {
                let ranges = [range.clone()];
                let wanted = (0..children.len()).filter(|&at| !reaching(&children, at, &ranges).is_empty());
                let blobs = Vec::from_iter(wanted.map(|at| children[at].1));
                let open = move |blob| {
                    let (target, range) = (target.clone(), range.clone());
                    async move { anyhow::Ok(Self::read(&target, Some(blob)).await?.scan(target, range)) }
                };
                // As tasks, since a read that is left unpolled would keep its turn at the store from our consumer.
                let pages = stream::iter(blobs).map(move |blob| crate::tasks::spawn(open(blob)));
                pages.buffered(CHILDREN_AT_ONCE).try_flatten().boxed()
            }
        }
    }
}

/// Those of some sorted, disjoint ranges that reach into one child.
fn reaching<'r>(children: &[(Bytes, Blob)], at: usize, ranges: &'r [Range<Bytes>]) -> &'r [Range<Bytes>] {
    let rest = &ranges[ranges.partition_point(|range| range.end <= children[at].0)..];
    &rest[..rest.partition_point(|range| children.get(at + 1).is_none_or(|next| range.start < next.0))]
}

impl PagedTable {
    pub async fn scan(self, target: &Target, range: Range<Bytes>) -> Result<BoxStream<'static, Result<Row>>> {
        Ok(TablePage::read(target, self.0).await?.scan(target.clone(), range))
    }

    /// The rows in some sorted, disjoint ranges. It reads each page once.
    pub fn select<'a>(self, target: &'a Target, ranges: &'a [Range<Bytes>]) -> BoxFuture<'a, Result<Vec<Row>>> {
        Box::pin(async move {
            if ranges.is_empty() {
                return Ok(Vec::new());
            }
            match TablePage::read(target, self.0).await? {
                TablePage::Leaf(mut rows) => {
                    rows.retain(|(key, _)| {
                        ranges.get(ranges.partition_point(|it| it.end <= key)).is_some_and(|it| it.contains(key))
                    });
                    Ok(rows)
                }
                TablePage::Branch(children) => {
                    let select = |at: usize| Self(Some(children[at].1)).select(target, reaching(&children, at, ranges));
                    concatenate((0..children.len()).map(select).collect()).await
                }
            }
        })
    }

    /// Gives the edited table, once all its pages are stored.
    pub async fn edit(self, target: &Target, run: PointId, edits: Edits) -> Result<Self> {
        if edits.is_empty() {
            return Ok(self);
        }
        let writer = PageWriter { target, pack: Mutex::new(Pack::new(run)) };
        let mut level = writer.rewrite(self.0, &Vec::from_iter(edits)).await?;
        while level.len() > 1 {
            level = writer.write(level, |_| size_of::<Blob>(), TablePage::Branch).await?;
        }
        writer.pack.into_inner().store(target).await?;
        Ok(Self(level.pop().map(|(_, root)| root)))
    }
}

/// Most parts are ready at once, and must not take the places of those that wait.
async fn concatenate<T: Send>(parts: Vec<BoxFuture<'_, Result<Vec<T>>>>) -> Result<Vec<T>> {
    let mut numbered = Vec::new();
    for (at, part) in parts.into_iter().enumerate() {
        numbered.push(part.map(move |part| part.map(|part| (at, part))));
    }
    let parts: BTreeMap<usize, Vec<T>> =
        stream::iter(numbered).buffer_unordered(CHILDREN_AT_ONCE).try_collect().await?;
    Ok(parts.into_values().flatten().collect())
}

struct PageWriter<'t> {
    target: &'t Target,
    pack: Mutex<Pack>,
}

impl PageWriter<'_> {
    /// Gives the pages that replace one.
    fn rewrite<'a>(
        &'a self,
        page: Option<Blob>,
        mut edits: &'a [(Bytes, Option<Bytes>)],
    ) -> BoxFuture<'a, Result<Vec<(Bytes, Blob)>>> {
        Box::pin(async move {
            match TablePage::read(self.target, page).await? {
                TablePage::Leaf(rows) => {
                    let mut rows = BTreeMap::from_iter(rows);
                    for (key, value) in edits {
                        match value {
                            Some(value) => rows.insert(key.clone(), value.clone()),
                            None => rows.remove(key),
                        };
                    }
                    self.write(rows.into_iter().collect(), Bytes::len, TablePage::Leaf).await
                }
                TablePage::Branch(children) => {
                    let mut parts = Vec::new();
                    for (at, child) in children.iter().enumerate() {
                        let count = edits.partition_point(|edit| children.get(at + 1).is_none_or(|it| edit.0 < it.0));
                        parts.push(match edits.split_off(..count).expect("it has so many") {
                            [] => std::future::ready(Ok(vec![child.clone()])).boxed(),
                            own => self.rewrite(Some(child.1), own),
                        });
                    }
                    self.write(concatenate(parts).await?, |_| size_of::<Blob>(), TablePage::Branch).await
                }
            }
        })
    }

    /// Spreads rows evenly over pages. Each but the last gets two at least, so that a level is smaller than the one below.
    async fn write<T>(
        &self,
        rows: Vec<(Bytes, T)>,
        bytes_of: fn(&T) -> usize,
        page_of: fn(Vec<(Bytes, T)>) -> TablePage,
    ) -> Result<Vec<(Bytes, Blob)>> {
        let total: usize = rows.iter().map(|(key, value)| key.len() + bytes_of(value)).sum();
        let share = total.div_ceil(total.div_ceil(PAGE_BYTES).max(1));
        let (mut rows, mut pages) = (rows.into_iter().peekable(), Vec::new());
        while let Some((first, _)) = rows.peek() {
            let (first, mut own, mut bytes) = (first.clone(), Vec::new(), 0);
            while let Some(row) = rows.next_if(|_| bytes < share || own.len() < 2) {
                bytes += row.0.len() + bytes_of(&row.1);
                own.push(row);
            }
            let full = {
                let mut pack = self.pack.lock();
                pages.push((first, pack.add(self.target, &encode(&page_of(own)))));
                let run = pack.id.run;
                (pack.bytes >= PACK_BYTES).then(|| std::mem::replace(&mut *pack, Pack::new(run)))
            };
            if let Some(full) = full {
                full.store(self.target).await?;
            }
        }
        Ok(pages)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::stored::store::{Patience, Store, TargetAddress};

    #[tokio::test]
    async fn every_version_of_a_table_matches_a_map() {
        let folder = tempfile::tempdir().unwrap();
        let patience = Patience { failing: Duration::ZERO, silent: Duration::MAX };
        let store = Store::open(TargetAddress::Folder(folder.path().into()), patience).await.unwrap();
        Target::found(&store, None).await.unwrap();
        let target = Target::open(store, None).await.unwrap();
        let (mut random, key) = (rand::rngs::StdRng::seed_from_u64(1), |n: u32| Bytes::from(format!("{n:05}")));
        let (mut table, mut map, mut versions) = (PagedTable::default(), Edits::new(), Vec::new());
        for round in 0..30 {
            let (start, step) = (random.random_range(0..3000), random.random_range(1..4));
            let value = random.random_bool(0.6).then(|| Bytes::from(vec![round; random.random_range(0..99)]));
            let edits = Edits::from_iter((start..start + 1500).step_by(step).map(|n| (key(n), value.clone())));
            map.extend(edits.clone());
            table = table.edit(&target, PointId(1), edits).await.unwrap();
            versions
                .push((table, Vec::from_iter(map.clone().into_iter().filter_map(|(key, value)| Some((key, value?))))));
        }
        for (table, mut rows) in versions {
            let scan = table.scan(&target, key(0)..key(9999)).await.unwrap();
            assert_eq!(scan.try_collect::<Vec<_>>().await.unwrap(), rows);
            let ranges = Vec::from_iter((0..20).map(|n| key(n * 250)..key(n * 250 + random.random_range(1..250))));
            rows.retain(|(key, _)| ranges.iter().any(|range| range.contains(key)));
            assert_eq!(table.select(&target, &ranges).await.unwrap(), rows);
        }
    }
}
