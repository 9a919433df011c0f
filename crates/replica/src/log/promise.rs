//! The promise, in a file whose space is taken at start, so that a namenode with a full disk can still seal.
//!
//! It has two slots, a page apart, written in turn. A crash tears at most the newer, which nobody has been told of.

use std::io;
use std::sync::Arc;

use pactfs_commit::Epoch;
use pactfs_host::{Disk, File, replace_file};
use pactfs_types::wire;

use super::record::{Place, parse_record, put_record, sync};

const NAME: &str = "log/promise";
const SLOT_BYTES: usize = 4096;

pub struct PromiseFile {
    file: Arc<dyn File>,
    pub promise: Epoch,
    /// The slot that does not hold `promise`.
    spare: usize,
}

fn place(slot: usize) -> Place {
    Place { segment: 0, offset: (slot * SLOT_BYTES) as u64 }
}

impl PromiseFile {
    /// A damaged slot leaves an older promise or none, as an older or empty disk would.
    pub fn open(disk: &dyn Disk) -> io::Result<Self> {
        let mut content = match disk.open(NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            file => file?.read_all()?,
        };
        if content.len() != 2 * SLOT_BYTES {
            content.resize(2 * SLOT_BYTES, 0);
            replace_file(disk, NAME, &content)?;
        }
        let file = disk.open(NAME)?;
        sync(&*file)?;
        let read = |slot| wire::decode(parse_record(place(slot), &content[slot * SLOT_BYTES..])?).ok();
        let slots: [Option<Epoch>; 2] = [read(0), read(1)];
        Ok(Self { file, promise: slots[0].max(slots[1]).unwrap_or_default(), spare: (slots[0] > slots[1]).into() })
    }

    pub fn file(&self) -> (String, Arc<dyn File>) {
        (NAME.into(), self.file.clone())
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
