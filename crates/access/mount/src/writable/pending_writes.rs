//! The write-back buffer of one file: the writes made since its last commit.
//!
//! Their bytes go to datanodes as one stream, in the order of writing, so scattered small writes fill blocks as well as
//! a sequential write does. Only the commit names the file, which may be renamed until then. The commit is the first
//! request of its transaction, so the coordinator retries it by itself after a conflict. If the buffer is dropped or
//! the process crashes, the file stays as it was.
//!
//! Small writes by those who also read wait in a [`WriteOverlay`] instead, and join the stream at the commit.

use std::ops::Range;

use bytes::Bytes;
use pactfs_client::{Change, Files, Stager};
use pactfs_types::op::{AttributeChange, Op, Piece, Stat, WriteAt};
use pactfs_types::{ErrorKind, FsPath, InodeId, Result};

use super::overlay::{OverlayBudget, WriteOverlay};
use crate::common::attributes::now_ns;

/// These keep a commit well within the metadata that one transaction may change, even with the smallest blocks.
const EDITS_MAX: usize = 4096;
const BYTES_MAX: u64 = 1 << 30;
const OVERLAY_BYTES_MAX: usize = 64 << 20;

pub struct PendingWrites {
    change: Change,
    stager: Stager,
    edits: Vec<PendingEdit>,
    bytes: u64,
    /// Newer than all of `edits`.
    overlay: WriteOverlay,
    /// Always with a time. Otherwise all that one transaction writes has the same, and `make` cannot tell what came
    /// first.
    attributes: AttributeChange,
}

enum PendingEdit {
    /// Of the next bytes of the stream.
    Write {
        at: WriteAt,
        bytes: u64,
    },
    Truncate(u64),
    Extend(u64),
    PunchHole(Range<u64>),
}

impl PendingWrites {
    pub async fn begin(files: &Files) -> Result<Self> {
        let change = files.change().await?;
        change.expect_bytes();
        let (stager, overlay) = (change.stager(None), WriteOverlay::default());
        Ok(Self {
            change,
            stager,
            edits: Vec::new(),
            bytes: 0,
            overlay,
            attributes: AttributeChange::written_at(now_ns()),
        })
    }

    pub fn is_full(&self) -> bool {
        self.edits.len() + self.overlay.runs() >= EDITS_MAX
            || self.bytes >= BYTES_MAX
            || self.overlay.memory_bytes() >= OVERLAY_BYTES_MAX
    }

    /// The writes, if all of them can be read from memory.
    pub fn readable(&self) -> Option<&WriteOverlay> {
        self.edits.is_empty().then_some(&self.overlay)
    }

    /// The stat that it would give a file with this one, which others may change while the writes are pending.
    pub fn over(&self, committed: Stat) -> Stat {
        let AttributeChange { mode, mtime_ns, atime_ns, ctime_ns, .. } = self.attributes;
        Stat {
            size: self.size_over(committed.size),
            mode: mode.unwrap_or(committed.mode),
            mtime_ns: mtime_ns.unwrap_or(committed.mtime_ns),
            atime_ns: atime_ns.unwrap_or(committed.atime_ns),
            ctime_ns: ctime_ns.unwrap_or(committed.ctime_ns),
            ..committed
        }
    }

    fn size_over(&self, committed: u64) -> u64 {
        let streamed = self.edits.iter().fold(committed, |size, edit| match *edit {
            PendingEdit::Write { at: WriteAt::Offset(offset), bytes } => size.max(offset + bytes),
            PendingEdit::Write { at: WriteAt::End, bytes } => size + bytes,
            PendingEdit::Truncate(size) => size,
            PendingEdit::Extend(least) => size.max(least),
            PendingEdit::PunchHole(_) => size,
        });
        streamed.max(self.overlay.end())
    }

    /// It is kept for reading only if there is a `budget` for that. After an error `self` must be dropped.
    pub async fn write(&mut self, at: WriteAt, data: Bytes, budget: Option<&OverlayBudget>) -> Result<()> {
        self.touch();
        if let (WriteAt::Offset(offset), Some(budget)) = (at, budget)
            && self.edits.is_empty()
            && self.overlay.try_write(offset, &data, budget)
        {
            return Ok(());
        }
        self.stream_overlay().await?;
        self.stream(at, data).await
    }

    async fn stream_overlay(&mut self) -> Result<()> {
        for (offset, data) in self.overlay.take() {
            self.stream(WriteAt::Offset(offset), data).await?;
        }
        Ok(())
    }

    async fn stream(&mut self, at: WriteAt, data: Bytes) -> Result<()> {
        let added = data.len() as u64;
        let follows = |earlier: WriteAt, bytes: u64| match earlier {
            WriteAt::Offset(offset) => at == WriteAt::Offset(offset + bytes),
            WriteAt::End => at == WriteAt::End,
        };
        match self.edits.last_mut() {
            Some(PendingEdit::Write { at: earlier, bytes }) if follows(*earlier, *bytes) => *bytes += added,
            _ => self.edits.push(PendingEdit::Write { at, bytes: added }),
        }
        self.bytes += added;
        self.stager.write(data).await
    }

    /// Makes the file empty.
    pub fn clear(&mut self) {
        self.overlay = WriteOverlay::default();
        self.edits.push(PendingEdit::Truncate(0));
        self.touch();
    }

    pub async fn allocate(&mut self, hole: Option<Range<u64>>, size_min: Option<u64>) -> Result<()> {
        self.stream_overlay().await?;
        self.edits.extend(hole.map(PendingEdit::PunchHole).into_iter().chain(size_min.map(PendingEdit::Extend)));
        self.touch();
        Ok(())
    }

    /// Has the mode and times of `change` commit with the writes.
    pub fn set_attributes(&mut self, change: &AttributeChange) {
        let own = &mut self.attributes;
        (own.mode, own.mtime_ns) = (change.mode.or(own.mode), change.mtime_ns.or(own.mtime_ns));
        (own.atime_ns, own.ctime_ns) = (change.atime_ns.or(own.atime_ns), change.ctime_ns.or(own.ctime_ns));
    }

    fn touch(&mut self) {
        self.set_attributes(&AttributeChange::written_at(now_ns()));
    }

    /// Commits, or adds to the transaction that it was begun in.
    pub async fn apply(mut self, files: &Files, path: &FsPath, inode: InodeId) -> Result<()> {
        self.stream_overlay().await?;
        let mut stream = self.stager.finish().await?.pieces;
        stream.reverse();
        let expect = Op::Expect { path: path.clone(), inode };
        self.change.push(expect.clone());
        self.change.extend(self.edits.into_iter().map(|edit| match edit {
            PendingEdit::Write { at, bytes } => Op::Write { path: path.clone(), at, pieces: take(&mut stream, bytes) },
            PendingEdit::Truncate(size) => Op::Truncate { path: path.clone(), size },
            PendingEdit::Extend(size) => Op::Extend { path: path.clone(), size },
            PendingEdit::PunchHole(range) => Op::PunchHole { path: path.clone(), range },
        }));
        self.change.push(Op::SetAttributes { path: path.clone(), change: self.attributes });
        match self.change.apply().await {
            // A refusal loses its reason in a failover, and the usual one is that the file has gone.
            Err(error) if error.kind == ErrorKind::Conflict => files.run(vec![expect]).await.and(Err(error)),
            result => result,
        }
    }
}

/// Takes the first `bytes` off a stream whose pieces are in reverse order.
fn take(stream: &mut Vec<Piece>, mut bytes: u64) -> Vec<Piece> {
    let mut taken = Vec::new();
    while bytes > 0 {
        let next = stream.last_mut().expect("every write's bytes were staged");
        let part = Piece { bytes: bytes.min(next.bytes.into()) as u32, ..*next };
        (next.offset, next.bytes) = (next.offset + part.bytes, next.bytes - part.bytes);
        stream.pop_if(|next| next.bytes == 0);
        bytes -= u64::from(part.bytes);
        taken.push(part);
    }
    taken
}
