//! The promise, in a file whose space is taken at start, so that a namenode with a full disk can still seal.
//!
//! It has two slots, a page apart, written in turn. A crash tears at most the newer, which nobody has been told of.

use std::io;
use std::sync::Arc;

use pactfs_commit::Epoch;
use pactfs_host::{Disk, File, is_named, open_durable, replace_file};
use pactfs_types::wire;

use super::record::{RecordAddress, parse_record, put_record, sync};

const NAME: &str = "log/promise";
const SLOT_BYTES: usize = 4096;

pub struct PromiseFile {
    file: Arc<dyn File>,
    pub promise: Epoch,
    /// The slot that does not hold `promise`.
    spare: usize,
}

fn place(slot: usize) -> RecordAddress {
    RecordAddress { segment: 0, offset: (slot * SLOT_BYTES) as u64 }
}

fn slots_in(content: &[u8]) -> [Option<Epoch>; 2] {
    [0, 1].map(|slot| wire::decode(parse_record(place(slot), content.get(slot * SLOT_BYTES..)?)?).ok())
}

/// A promise that has been written, for checking its file without waiting for the writer.
#[derive(Clone)]
pub struct Watch {
    file: Arc<dyn File>,
    pub promise: Epoch,
}

impl Watch {
    /// Whether a restart would find this promise, or a later one. An error from the disk says nothing against that.
    pub fn is_in_place(&self, disk: &dyn Disk) -> bool {
        let holds = |content: Vec<u8>| {
            let [first, second] = slots_in(&content);
            content.len() == 2 * SLOT_BYTES && first.max(second).unwrap_or_default() >= self.promise
        };
        // A read that is held up may meet each slot as it is being written.
        is_named(disk, NAME, &*self.file) && (0..2).any(|_| self.file.read_all().map_or(true, holds))
    }

    /// Has the next look read the disk itself.
    pub fn forget_cached(&self) {
        self.file.forget_cached(0, 2 * SLOT_BYTES as u64);
    }
}

impl PromiseFile {
    /// A damaged slot leaves an older promise or none, as an older or empty disk would.
    pub fn open(disk: &dyn Disk) -> io::Result<Self> {
        let mut content = match open_durable(disk, NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            file => file?.read_all()?,
        };
        if content.len() != 2 * SLOT_BYTES {
            content.resize(2 * SLOT_BYTES, 0);
            replace_file(disk, NAME, &content)?;
        }
        let file = disk.open(NAME)?;
        let slots = slots_in(&content);
        Ok(Self { file, promise: slots[0].max(slots[1]).unwrap_or_default(), spare: (slots[0] > slots[1]).into() })
    }

    pub fn watch(&self) -> Watch {
        Watch { file: self.file.clone(), promise: self.promise }
    }

    pub fn write(&mut self, promise: Epoch) -> io::Result<()> {
        let mut record = Vec::new();
        put_record(place(self.spare), &wire::encode(&promise), &mut record);
        self.file.write_at(place(self.spare).offset, &record)?;
        sync(&*self.file)?;
        (self.promise, self.spare) = (promise, 1 - self.spare);
        Ok(())
    }
}
