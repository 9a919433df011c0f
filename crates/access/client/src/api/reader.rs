//! Streaming a file of any length, with read-ahead in bounded memory.
//!
//! The range is read as a row of windows, several at once. Each is located just before it is fetched, so no ticket
//! expires however slowly the caller reads. A small file is read with no session. A larger one is read in a
//! transaction, whose snapshot keeps its blocks from being freed.
//!
//! Only that transaction itself can change the file between two windows. So the first window tells which
//! [version](ReadVersion) has been opened, and a later one fails if its bytes are no longer of that version.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::channel::oneshot;
use pactfs_host::Task;
use pactfs_types::coordinator::SIDE_READ_BYTES_MAX;
use pactfs_types::op::ReadVersion;
use pactfs_types::{Error, Result};

use super::backend::Backend;
use super::pinned::PinnedFile;
use super::read::{read_unpinned, read_versions};
use crate::data::range::FileRange;
use crate::link::errors::unexpected;

const WINDOW_BYTES: u64 = 2 << 20;
// The first window must come from the coordinator, which alone knows how far the transaction has edited the file.
const _: () = assert!(WINDOW_BYTES > SIDE_READ_BYTES_MAX);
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
    opened: Option<ReadVersion>,
}

struct ReadWindow {
    bytes: u64,
    /// With the version that was opened.
    parts: oneshot::Receiver<Result<(Vec<Bytes>, Option<ReadVersion>)>>,
    _reading: Task,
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
            opened: None,
        }
    }

    /// Makes it fail unless it finds the version that [`Files::version`](crate::Files::version) gave earlier in the
    /// same transaction. That is for an open file which is read by many readers.
    #[must_use]
    pub fn of_version(self, opened: ReadVersion) -> Self {
        Self { opened: Some(opened), ..self }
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
        let parts;
        (parts, self.opened) = (&mut window.parts).await.map_err(|_| Error::unavailable("the process is ending"))??;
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
        let is_long_and_pinned = self.pinned.is_some() && self.rest.length > UNPINNED_BYTES_MAX;
        if let (Backend::Autocommit(autocommit), false) = (&self.backend, is_long_and_pinned) {
            if let Some(mut read) =
                read_unpinned(autocommit, std::slice::from_ref(&self.rest), UNPINNED_BYTES_MAX).await?
            {
                self.ready.extend(read.pop().ok_or_else(unexpected)??);
                self.windows_ahead = 1;
                return Ok(());
            }
            if self.pinned.is_none() {
                self.backend = autocommit.begin_reader().await?;
            }
        }
        self.windows_ahead = 1;
        self.start_window();
        Ok(())
    }

    fn start_window(&mut self) {
        // Windows end at multiples of their size, so that few blocks are fetched in two halves. Only the last is
        // shorter.
        let to_boundary = WINDOW_BYTES - self.rest.offset % WINDOW_BYTES;
        let bytes = self.rest.length.min(to_boundary + if to_boundary < WINDOW_BYTES { WINDOW_BYTES } else { 0 });
        let range = FileRange { length: bytes, ..self.rest.clone() };
        self.rest.offset = self.rest.offset.saturating_add(bytes);
        self.rest.length -= bytes;

        let (done, parts) = oneshot::channel();
        let (backend, pinned, mut opened) = (self.backend.clone(), self.pinned.clone(), [self.opened]);
        let reading = self.backend.host().spawn(async move {
            let read = match pinned {
                Some(file) => file.read(range.offset..range.offset.saturating_add(range.length)).await,
                None => read_versions(&backend, &[range], &mut opened)
                    .await
                    .and_then(|mut read| read.pop().ok_or_else(unexpected)?),
            };
            _ = done.send(read.map(|parts| (parts, opened[0])));
        });
        self.windows.push_back(ReadWindow { bytes, parts, _reading: reading });
    }
}
