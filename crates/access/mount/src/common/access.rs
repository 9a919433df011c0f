//! Permission checks for opening a file. The coordinator makes them, so we ask it by reading or writing zero bytes.

use pactfs_types::FsPath;
use pactfs_types::op::{Op, WriteAt};

#[derive(Clone, Copy, Default)]
pub struct OpenAccess {
    pub read: bool,
    pub write: bool,
}

impl OpenAccess {
    /// Operations that need this access to a file, but neither read nor change its bytes.
    pub fn probes(self, path: &FsPath) -> impl Iterator<Item = Op> {
        let read = self.read.then(|| Op::Locate { path: path.clone(), offset: 0, length: 0 });
        let write = self.write.then(|| Op::Write { path: path.clone(), at: WriteAt::Offset(0), pieces: Vec::new() });
        read.into_iter().chain(write)
    }
}
