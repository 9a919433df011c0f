//! The writes to one file since its last commit.
//!
//! Their bytes go to datanodes as one stream, in the order of writing, so scattered small writes fill blocks as well
//! as a sequential one. Only the commit names the file, which may be renamed until then; and as that is the first
//! request of its transaction, the coordinator runs it again itself after a conflict. Dropping a draft, or a crash,
//! leaves the file as it was.
//!
//! The file may go before its readers have a snapshot with that commit, if any ever has it. So a [`Transcript`] is kept, by
//! which the same writes can be made in the version that they had.

use bytes::Bytes;
use pactfs_client::{Change, Files, Stager};
use pactfs_types::op::{AttributeChange, Op, Piece, WriteAt};
use pactfs_types::{ErrorKind, FsPath, InodeId, Result};

use crate::attributes::now_ns;

/// These keep a commit well within the metadata that one transaction may change, even with the smallest blocks.
const EDITS_MAX: usize = 4096;
const BYTES_MAX: u64 = 1 << 30;
/// Of memory. A larger draft is committed if its file has readers, and otherwise does without.
const TRANSCRIPT_BYTES_MAX: usize = 64 << 20;
/// About what a write takes there, besides its bytes.
const WRITE_BYTES: usize = 64;

pub struct PendingWrites {
    change: Change,
    stager: Stager,
    edits: Vec<PendingEdit>,
    bytes: u64,
    pub mtime_ns: i64,
    /// The stream, with the memory that it takes.
    kept: Option<(Vec<Bytes>, usize)>,
}

pub struct Transcript {
    edits: Vec<PendingEdit>,
    stream: Vec<Bytes>,
    mtime_ns: i64,
}

impl Transcript {
    pub fn of_truncation(size: u64, mtime_ns: i64) -> Self {
        Self { edits: vec![PendingEdit::Truncate(size)], stream: Vec::new(), mtime_ns }
    }

    /// As [`PendingWrites::apply`].
    pub async fn apply(&self, files: &Files, path: &FsPath, inode: InodeId) -> Result<()> {
        let mut draft =
            PendingWrites { edits: self.edits.clone(), mtime_ns: self.mtime_ns, ..PendingWrites::begin(files).await? };
        for data in &self.stream {
            draft.stager.write(data.clone()).await?;
        }
        draft.apply(files, path, inode).await
    }
}

#[derive(Clone, Copy)]
enum PendingEdit {
    /// Of the next bytes of the stream.
    Write {
        at: WriteAt,
        bytes: u64,
    },
    Truncate(u64),
}

impl PendingWrites {
    pub async fn begin(files: &Files) -> Result<Self> {
        let change = files.change().await?;
        let kept = Some(Default::default());
        Ok(Self { stager: change.stager(None), change, edits: Vec::new(), bytes: 0, mtime_ns: now_ns(), kept })
    }

    pub fn edits(&self) -> usize {
        self.edits.len()
    }

    /// Call this after each write.
    pub fn is_full(&mut self, needs_transcript: bool) -> bool {
        let keeps_too_much = self.kept.as_ref().is_some_and(|(_, bytes)| *bytes >= TRANSCRIPT_BYTES_MAX);
        self.kept.take_if(|_| keeps_too_much && !needs_transcript);
        self.edits.len() >= EDITS_MAX || self.bytes >= BYTES_MAX || (keeps_too_much && needs_transcript)
    }

    pub fn has_transcript(&self) -> bool {
        self.kept.is_some()
    }

    pub fn take_transcript(&mut self) -> Option<Transcript> {
        self.kept.take().map(|(stream, _)| Transcript { edits: self.edits.clone(), stream, mtime_ns: self.mtime_ns })
    }

    /// The size that it would give a file of this size. Others may change that for as long as the draft lasts.
    pub fn size_over(&self, committed: u64) -> u64 {
        self.edits.iter().fold(committed, |size, edit| match *edit {
            PendingEdit::Write { at: WriteAt::Offset(offset), bytes } => size.max(offset + bytes),
            PendingEdit::Write { at: WriteAt::End, bytes } => size + bytes,
            PendingEdit::Truncate(size) => size,
        })
    }

    /// After an error the draft must be dropped.
    pub async fn write(&mut self, at: WriteAt, data: Bytes) -> Result<()> {
        let added = data.len() as u64;
        let follows = |earlier: WriteAt, bytes: u64| match earlier {
            WriteAt::Offset(offset) => at == WriteAt::Offset(offset + bytes),
            WriteAt::End => at == WriteAt::End,
        };
        match self.edits.last_mut() {
            Some(PendingEdit::Write { at: earlier, bytes }) if follows(*earlier, *bytes) => *bytes += added,
            _ => self.edits.push(PendingEdit::Write { at, bytes: added }),
        }
        (self.bytes, self.mtime_ns) = (self.bytes + added, now_ns());
        if let Some((stream, bytes)) = &mut self.kept {
            stream.push(data.clone());
            *bytes += data.len() + WRITE_BYTES;
        }
        self.stager.write(data).await
    }

    pub fn truncate(&mut self, size: u64) {
        self.edits.push(PendingEdit::Truncate(size));
        self.mtime_ns = now_ns();
    }

    /// Commits, or adds to the transaction that the draft was begun in.
    pub async fn apply(mut self, files: &Files, path: &FsPath, inode: InodeId) -> Result<()> {
        let mut stream = self.stager.finish().await?.pieces;
        stream.reverse();
        let expect = Op::Expect { path: path.clone(), inode };
        self.change.push(expect.clone());
        self.change.extend(self.edits.into_iter().map(|edit| match edit {
            PendingEdit::Write { at, bytes } => Op::Write { path: path.clone(), at, pieces: take(&mut stream, bytes) },
            PendingEdit::Truncate(size) => Op::Truncate { path: path.clone(), size },
        }));
        // Otherwise all that one transaction writes has the same time, and `make` cannot tell what came first.
        let change = AttributeChange { mtime_ns: Some(self.mtime_ns), ..AttributeChange::default() };
        self.change.push(Op::SetAttributes { path: path.clone(), change });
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
