//! Streaming a file of any length, with read-ahead in bounded memory.
//!
//! The range is read as a row of windows, several at once. Each is located just before it is fetched, so no ticket
//! expires however slowly the caller reads. A small file is read with no session. A larger one is read in a
//! transaction, whose snapshot keeps its blocks from being freed. In a joined transaction others may give its name to
//! another file between two windows. So there each window checks that the name still leads to the same inode, and that
//! this has not been written afresh.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::channel::oneshot;
use pactfs_host::Task;
use pactfs_types::op::{Answer, Op};
use pactfs_types::{BlockId, Error, FsPath, InodeId, Result};

use super::backend::{Backend, Power};
use super::pinned::PinnedFile;
use super::read::{read_unpinned, read_whole};
use crate::data::range::FileRange;
use crate::link::errors::unexpected;

const WINDOW_BYTES: u64 = 2 << 20;
const WINDOWS_AHEAD_MAX: usize = 8;
/// The most that is read in one go rather than by opening a transaction.
const UNPINNED_BYTES_MAX: u64 = 8 << 20;

/// The bytes of a range of one file, in order. Made by [`Files::reader`](crate::Files::reader).
pub struct Reader {
    backend: Backend,
    /// What no window has been started for.
    rest: FileRange,
    windows: VecDeque<ReadWindow>,
    /// Zero until the first window starts. It doubles with each full one, so a short file costs one request.
    windows_ahead: usize,
    ready: VecDeque<Bytes>,
    failure: Option<Error>,
    /// If set, no transaction is needed, and one answer locates many windows.
    pinned: Option<Arc<PinnedFile>>,
    /// What the name must lead to, where that can change.
    identity: Option<Identity>,
}

/// A file's inode, and where the first byte that was read of it lies. `put` keeps the one and changes the other.
#[derive(Clone, Copy, PartialEq)]
struct Identity {
    inode: InodeId,
    offset: u64,
    place: Option<(BlockId, u32)>,
}

impl Identity {
    async fn of(backend: &Backend, path: &FsPath, offset: u64) -> Result<Self> {
        let step =
            vec![Op::Stat { path: path.clone(), follow: true }, Op::Locate { path: path.clone(), offset, length: 1 }];
        let answers = backend.run(vec![step]).await?.pop().ok_or_else(unexpected)??;
        let [Answer::Stat(stat), Answer::Located(located)] = &answers[..] else { return Err(unexpected()) };
        let first = located.extents.first();
        let place = first.and_then(|it| Some((located.blocks.get(it.block as usize)?.id, it.block_offset)));
        Ok(Self { inode: stat.inode, offset, place })
    }
}

struct ReadWindow {
    bytes: u64,
    parts: oneshot::Receiver<Result<Vec<Bytes>>>,
    _reading: Task,
}

async fn read_window(backend: &Backend, range: FileRange, identity: Option<Identity>) -> Result<Vec<Bytes>> {
    let parts = read_whole(backend, std::slice::from_ref(&range)).await?.pop().ok_or_else(unexpected)??;
    match identity {
        Some(identity) if Identity::of(backend, &range.path, identity.offset).await? != identity => {
            Err(Error::invalid(format!(
                "{} was renamed or replaced while it was being read; finish reading it first",
                range.path
            )))
        }
        _ => Ok(parts),
    }
}

fn bytes_in(parts: &[Bytes]) -> u64 {
    parts.iter().map(|part| part.len() as u64).sum()
}

impl PinnedFile {
    /// Streams a range, reading ahead in bounded memory. Unlike [`Files::reader`](crate::Files::reader), it fails if
    /// the snapshot is deleted meanwhile.
    pub fn reader(self, offset: u64, length: u64) -> Reader {
        let rest = FileRange { path: self.path.clone(), offset, length };
        Reader::new(self.backend.clone(), rest).through(self)
    }
}

impl Reader {
    pub(crate) fn new(backend: Backend, rest: FileRange) -> Self {
        Self {
            backend,
            rest,
            windows: VecDeque::new(),
            windows_ahead: 0,
            ready: VecDeque::new(),
            failure: None,
            pinned: None,
            identity: None,
        }
    }

    fn through(self, file: PinnedFile) -> Self {
        let is_named = matches!(&self.backend, Backend::Autocommit(autocommit) if autocommit.at.is_some());
        Self { pinned: is_named.then(|| Arc::new(file)), ..self }
    }

    /// The next bytes, never empty, or `None` at the end. Dropping this future loses nothing.
    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        while self.ready.is_empty() && self.failure.is_none() && !self.is_exhausted() {
            self.failure = self.advance().await.err();
        }
        self.failure.clone().map_or_else(|| Ok(self.ready.pop_front()), Err)
    }

    fn is_exhausted(&self) -> bool {
        self.windows_ahead > 0 && self.windows.is_empty()
    }

    async fn advance(&mut self) -> Result<()> {
        let Some(window) = self.windows.front_mut() else { return self.start().await };
        let parts = (&mut window.parts).await.map_err(|_| Error::unavailable("the process is ending"))??;
        if bytes_in(&parts) < window.bytes {
            self.windows.clear();
        } else {
            self.windows.pop_front();
            self.windows_ahead = (self.windows_ahead * 2).min(WINDOWS_AHEAD_MAX);
            while self.windows.len() < self.windows_ahead && self.rest.length > 0 {
                self.start_window();
            }
        }
        self.ready.extend(parts);
        Ok(())
    }

    async fn start(&mut self) -> Result<()> {
        if let Backend::Autocommit(autocommit) = &self.backend {
            if let Some(mut read) =
                read_unpinned(autocommit, std::slice::from_ref(&self.rest), UNPINNED_BYTES_MAX).await?
            {
                self.ready.extend(read.pop().ok_or_else(unexpected)??);
                self.windows_ahead = 1;
                return Ok(());
            }
            if self.pinned.is_none() {
                self.backend = Backend::Owned(autocommit.begin().await?, Power::Work);
            }
        }
        if matches!(&self.backend, Backend::Joined(participant) if participant.sees_changes()) {
            // A stat reads the size too, so a range that fits in one window is spared it.
            let first = FileRange { length: self.rest.length.min(WINDOW_BYTES), ..self.rest.clone() };
            let parts = read_window(&self.backend, first, None).await?;
            if self.rest.length <= WINDOW_BYTES || bytes_in(&parts) < WINDOW_BYTES {
                self.ready.extend(parts);
                self.windows_ahead = 1;
                return Ok(());
            }
            self.identity = Some(Identity::of(&self.backend, &self.rest.path, self.rest.offset).await?);
        }
        self.windows_ahead = 1;
        self.start_window();
        Ok(())
    }

    fn start_window(&mut self) {
        // Windows end at multiples of their size, so that few blocks are fetched in two halves.
        let bytes = self.rest.length.min(WINDOW_BYTES - self.rest.offset % WINDOW_BYTES);
        let range = FileRange { length: bytes, ..self.rest.clone() };
        self.rest.offset = self.rest.offset.saturating_add(bytes);
        self.rest.length -= bytes;

        let (done, parts) = oneshot::channel();
        let (backend, pinned, identity) = (self.backend.clone(), self.pinned.clone(), self.identity);
        let reading = self.backend.host().spawn(async move {
            _ = done.send(match pinned {
                Some(file) => file.read(range.offset..range.offset.saturating_add(range.length)).await,
                None => read_window(&backend, range, identity).await,
            });
        });
        self.windows.push_back(ReadWindow { bytes, parts, _reading: reading });
    }
}
