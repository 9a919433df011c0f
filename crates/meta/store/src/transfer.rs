//! Physical state transfer: copying a store's file as it lies, for a replica that is too far behind to use the log.
//!
//! Reading the rows in order would seek all over the source's disk, and cost both ends time for each row. The file is
//! read and written from front to back instead. It holds what was flushed, and the log has the rest.

use std::io;

use bytes::Bytes;
use pactfs_types::Position;

use crate::base::Base;
use crate::checkpoint::Import;
use crate::engine::{FrozenEngine, SuccessorFile};
use crate::store::Store;

impl Store {
    /// Freezes the file as the last flush left it. Blocks. Until the export is dropped, each page that a flush overwrites
    /// takes room on the disk once more.
    pub fn export(&self) -> io::Result<FileExport> {
        let engine = self.frozen_engine()?;
        Ok(FileExport { position: Base::open(engine.snapshot())?.position(), engine })
    }

    /// Begins to receive an export of `position`, beside the present contents. Blocks.
    pub fn download(&self, position: Position) -> io::Result<FileDownload> {
        Ok(FileDownload { store: self.clone(), file: self.successor_file()?, position, offset: 0 })
    }
}

/// A store's file at one position. Its reads block.
pub struct FileExport {
    engine: Box<dyn FrozenEngine>,
    position: Position,
}

/// A stretch of an exported file.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FilePart {
    pub data: Bytes,
    /// These follow the data. A file has holes, which should take no time to send and no room at the other end.
    pub zeros: u32,
}

impl FilePart {
    /// How much of the file this covers. It is zero only at the file's end.
    pub fn bytes(&self) -> u64 {
        self.data.len() as u64 + u64::from(self.zeros)
    }
}

impl FileExport {
    pub fn position(&self) -> Position {
        self.position
    }

    /// The part that begins at `offset`, which is zero or where another ends. The engine may overrule `bytes`.
    pub fn part(&self, offset: u64, bytes: usize) -> io::Result<FilePart> {
        let mut data = self.engine.read(offset, bytes)?;
        let zeros = data.iter().rev().take_while(|&&byte| byte == 0).count();
        data.truncate(data.len() - zeros);
        Ok(FilePart { data: data.into(), zeros: zeros as u32 })
    }

    /// Returns only if the parts that were read hold no rotten row, which would otherwise spread from replica to replica.
    /// That is mostly known already, but may take a reading of every row. Rot stops the process, as in any other read.
    pub fn vouch(&self) {
        self.engine.vouch();
    }
}

/// An export on its way into a store. Dropping it, or a crash, abandons it.
pub struct FileDownload {
    store: Store,
    file: Box<dyn SuccessorFile>,
    position: Position,
    offset: u64,
}

impl FileDownload {
    /// Adds the next part. Blocks.
    pub fn add(&mut self, part: &FilePart) -> io::Result<()> {
        self.file.write_at(self.offset, &part.data)?;
        self.offset += part.bytes();
        Ok(())
    }

    /// Opens what has been added, as an import that lacks only [`Import::finish`]. Blocks.
    pub fn open(self) -> io::Result<Import> {
        let engine = self.file.open(self.offset)?;
        let found = Base::open(engine.snapshot())?.position();
        if found != self.position {
            let message = format!("the export is of position {found}, and not of {}", self.position);
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        Ok(Import::complete(self.store, engine, self.position))
    }
}
