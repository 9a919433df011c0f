//! A file for each copy, whose name says all that the store knows of it.
//!
//! A copy is written as a draft, synced, and renamed, so a name in the folder always stands for durable bytes. Each
//! lane has a folder of its own, and so its own folder lock and folder fsync. A place has its lane as `segment`, and
//! a number that lasts as long as the process as `slot`.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use pactfs_host::{Disk, File};
use pactfs_types::{BlockId, CopyId};

use super::lane::LANES;
use super::record::{Place, Record, Size};

pub struct Files {
    disk: Arc<dyn Disk>,
    next_draft: AtomicU32,
}

fn folder(lane: u32) -> String {
    format!("copies-{lane}")
}

fn draft_name(place: &Place) -> String {
    format!("{}/draft-{}", folder(place.segment), place.slot)
}

fn name(Record { copy: CopyId { block, nonce }, checksum, place }: &Record) -> String {
    let Size { bytes, pages } = place.size;
    format!("{}/{}.{}.{nonce}.{checksum}.{bytes}.{pages}", folder(place.segment), block.txn, block.index)
}

fn parse(lane: u32, name: &str) -> Option<Record> {
    let (txn, numbers) = name.split_once('.')?;
    let numbers: Vec<u32> = numbers.split('.').map(|number| number.parse().ok()).collect::<Option<_>>()?;
    let [index, nonce, checksum, bytes, pages] = numbers.try_into().ok()?;
    let copy = CopyId { block: BlockId { txn: txn.parse().ok()?, index }, nonce };
    let size = Size { bytes, pages: pages.try_into().ok()? };
    Some(Record { copy, checksum, place: Place { segment: lane, slot: 0, page: 0, size } })
}

impl Files {
    pub fn recover(disk: Arc<dyn Disk>, mut found: impl FnMut(Record)) -> io::Result<Self> {
        for lane in 0..LANES as u32 {
            disk.create_folder(&folder(lane))?;
            for name in disk.list(&folder(lane))? {
                match parse(lane, &name) {
                    Some(record) => found(record),
                    None => disk.remove(&format!("{}/{name}", folder(lane)))?,
                }
            }
            disk.sync_folder(&folder(lane))?;
        }
        disk.sync_folder("")?;
        Ok(Self { disk, next_draft: AtomicU32::new(1) })
    }

    pub fn reserve(&self, lane: usize, size: Size) -> io::Result<(Place, Arc<dyn File>)> {
        let slot = self.next_draft.fetch_add(1, Ordering::Relaxed);
        let place = Place { segment: lane as u32, slot, page: 0, size };
        Ok((place, self.disk.create(&draft_name(&place))?))
    }

    /// The copies are of one lane.
    pub fn commit(&self, copies: &[(Record, Arc<dyn File>)]) -> io::Result<()> {
        for (record, file) in copies {
            file.sync()?;
            self.disk.rename(&draft_name(&record.place), &name(record))?;
        }
        copies.first().map_or(Ok(()), |(record, _)| self.disk.sync_folder(&folder(record.place.segment)))
    }

    /// The copies are of one lane.
    pub fn forget(&self, copies: &[Record]) -> io::Result<()> {
        copies.iter().try_for_each(|record| self.disk.remove(&name(record)))?;
        self.disk.sync_folder(&folder(copies[0].place.segment))
    }

    pub fn abandon(&self, place: &Place) -> io::Result<()> {
        self.disk.remove(&draft_name(place))
    }

    pub fn file(&self, copy: &Record) -> io::Result<Arc<dyn File>> {
        self.disk.open(&name(copy))
    }
}
