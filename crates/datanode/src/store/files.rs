//! A file for each copy, whose name says all that the store knows of it.
//!
//! A copy is written as a draft, synced, and renamed, so a name in the folder always stands for durable bytes.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use pactfs_host::{Disk, File};
use pactfs_types::{BlockId, CopyId};

use super::layout::Layout;
use super::record::{Place, Record};

pub struct Files {
    disk: Arc<dyn Disk>,
    lanes: usize,
    next_draft: AtomicU32,
}

impl Files {
    pub fn new(disk: Arc<dyn Disk>, lanes: usize) -> Self {
        Self { disk, lanes, next_draft: AtomicU32::new(1) }
    }

    /// Each lane has a folder of its own, and so its own folder lock and folder fsync.
    fn folder(&self, record: &Record) -> String {
        format!("copies/{}", self.lane_of(record.copy.block, record.place.bytes))
    }

    fn name(&self, record: &Record) -> String {
        let Record { copy: CopyId { block, nonce }, checksum, place } = record;
        format!("{}/{}.{}.{nonce}.{checksum}.{}", self.folder(record), block.txn, block.index, place.bytes)
    }

    fn sync_folders<'a>(&self, records: impl Iterator<Item = &'a Record>) -> io::Result<()> {
        let folders: BTreeMap<_, _> = records.map(|record| (self.folder(record), ())).collect();
        folders.keys().try_for_each(|folder| self.disk.sync_folder(folder))
    }
}

/// A draft's place has its lane as `segment` and its number as `slot`.
fn draft_name(place: &Place) -> String {
    format!("copies/{}/draft-{}", place.segment, place.slot)
}

fn parse(name: &str) -> Option<Record> {
    let (txn, numbers) = name.split_once('.')?;
    let numbers: Vec<u32> = numbers.split('.').map(|number| number.parse().ok()).collect::<Option<_>>()?;
    let [index, nonce, checksum, bytes] = numbers.try_into().ok()?;
    let copy = CopyId { block: BlockId { txn: txn.parse().ok()?, index }, nonce };
    Some(Record { copy, checksum, place: Place { segment: 0, slot: 0, page: 0, bytes } })
}

impl Layout for Files {
    fn recover(&self, found: &mut dyn FnMut(Record)) -> io::Result<()> {
        for folder in (0..self.lanes).map(|lane| format!("copies/{lane}")) {
            self.disk.create_folder(&folder)?;
            for name in self.disk.list(&folder)? {
                match parse(&name) {
                    Some(record) => found(record),
                    None => self.disk.remove(&format!("{folder}/{name}"))?,
                }
            }
            self.disk.sync_folder(&folder)?;
        }
        self.disk.sync_folder("copies")?;
        self.disk.sync_folder("")
    }

    fn sweep(&self) -> io::Result<()> {
        Ok(())
    }

    fn lanes(&self) -> usize {
        self.lanes
    }

    fn lane_of(&self, block: BlockId, _bytes: u32) -> usize {
        (block.txn.session.0 ^ block.txn.seq ^ u64::from(block.index)) as usize % self.lanes
    }

    fn reserve(&self, lane: usize, bytes: u32) -> io::Result<(Place, Arc<dyn File>)> {
        let slot = self.next_draft.fetch_add(1, Ordering::Relaxed);
        let place = Place { segment: lane as u32, slot, page: 0, bytes };
        Ok((place, self.disk.create(&draft_name(&place))?))
    }

    fn commit(&self, copies: &[(Record, Arc<dyn File>)], durable: &mut dyn FnMut()) -> io::Result<()> {
        for (record, file) in copies {
            file.sync()?;
            self.disk.rename(&draft_name(&record.place), &self.name(record))?;
        }
        self.sync_folders(copies.iter().map(|(record, _)| record))?;
        durable();
        Ok(())
    }

    fn forget(&self, copies: &[Record]) -> io::Result<()> {
        copies.iter().try_for_each(|record| self.disk.remove(&self.name(record)))?;
        self.sync_folders(copies.iter())
    }

    fn release(&self, places: &[Place]) -> io::Result<()> {
        // Only an abandoned place still has its draft.
        places.iter().for_each(|place| _ = self.disk.remove(&draft_name(place)));
        Ok(())
    }

    fn file(&self, copy: &Record) -> io::Result<Arc<dyn File>> {
        self.disk.open(&self.name(copy))
    }

    fn file_if_open(&self, _copy: &Record) -> Option<Arc<dyn File>> {
        None
    }
}
