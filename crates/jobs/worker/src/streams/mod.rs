//! Streaming I/O for a command: feeding its stdin, storing or sorting its stdout, and keeping its stderr.
//! Pipes give backpressure in both directions.
//!
//! Splitting, sorting and merging are blocking code that may wait on a pipe for hours, so each gets a thread of its own:
//! in a bounded pool, the feeders of commands that cannot start would leave no thread to drain those that have.
//!
//! No other thread may read or close a task's pipe. A task that splices into one holds its lock while it waits, perhaps
//! for this very worker to serve `data`, and even a read that is not to block waits for that lock.

pub(crate) mod clipped;
pub(crate) mod grouped;
pub(crate) mod identity;
mod splicing;
mod threads;
pub(crate) mod timeout;

use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use pactfs_client::{Files, Reader, Staged, Stager};
use pactfs_records::{Partitioning, ReadAt, SortBudget, Sorter, Split};
use pactfs_types::datanode::PART_BYTES;
use pactfs_types::{Error, FsPath};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use self::clipped::ClippedLog;
use self::splicing::SplicingWriter;
pub(crate) use self::threads::{Producer, on_thread};
use self::timeout::StreamWait;
use crate::error::{AttemptError, AttemptResult};
use crate::units::mib;

/// Four times the default, for a quarter of the context switches. With more, a few dozen slots would pass the kernel's
/// limit for an unprivileged user, after which every new pipe, the tasks' own included, is tiny.
const PIPE_BYTES: usize = 256 << 10;
/// A stager takes a piece of this size without copying it.
const PIECE_BYTES: usize = PART_BYTES as usize;
const STDERR_BYTES_MAX: usize = 8 << 10;
/// A split's last record usually ends this soon after it, so that much is fetched along with it.
const OVERHANG_BYTES: u64 = 4 << 10;

pub(crate) fn wide_pipe() -> io::Result<(PipeReader, PipeWriter)> {
    let (reader, writer) = io::pipe()?;
    // If this is refused the pipe still works.
    _ = rustix::pipe::fcntl_setpipe_size(&writer, PIPE_BYTES);
    Ok((reader, writer))
}

/// A command's stdin, and whatever fills it.
pub(crate) struct Feed {
    pub stdin: OwnedFd,
    /// Gives the number of bytes fed.
    pub feeding: BoxFuture<'static, AttemptResult<u64>>,
}

impl Feed {
    pub fn nothing() -> io::Result<Self> {
        Ok(Self { stdin: std::fs::File::open("/dev/null")?.into(), feeding: async { Ok(0) }.boxed() })
    }

    /// Returns once `produce` has its first bytes, or has ended, so that a command never holds a slot to wait for them.
    pub async fn start(produce: Producer) -> io::Result<Self> {
        let ((stdin, pipe), (first_bytes, flowing)) = (wide_pipe()?, oneshot::channel());
        let feeding = on_thread(move |runtime| {
            let mut writer = FeedWriter { pipe: SplicingWriter::new(pipe), first_bytes: Some(first_bytes), bytes: 0 };
            match produce(runtime, &mut writer) {
                // A command need not read all of its input.
                Err(pactfs_records::Error::Write(why)) if why.kind() == io::ErrorKind::BrokenPipe => Ok(writer.bytes),
                produced => produced.map(|()| writer.bytes),
            }
        });
        _ = flowing.await;
        Ok(Self { stdin: stdin.into(), feeding })
    }
}

struct FeedWriter {
    pipe: SplicingWriter,
    /// Signals by being dropped.
    first_bytes: Option<oneshot::Sender<()>>,
    bytes: u64,
}

impl Write for FeedWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.first_bytes = None;
        self.pipe.write(bytes).inspect(|&written| self.bytes += written as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A map's input file, streamed from its split's start.
pub(crate) struct SplitSource<'a> {
    runtime: &'a Handle,
    files: &'a Files,
    path: &'a FsPath,
    expected_end: u64,
    reader: Option<Reader>,
    /// Fetched and unread, from `offset` on.
    ready: Bytes,
    offset: u64,
}

impl<'a> SplitSource<'a> {
    pub fn new(runtime: &'a Handle, files: &'a Files, path: &'a FsPath, split: Split) -> Self {
        let expected_end = split.end + OVERHANG_BYTES;
        Self { runtime, files, path, expected_end, reader: None, ready: Bytes::new(), offset: split.start }
    }

    async fn fetch(&mut self, wanted: u64) -> pactfs_types::Result<Bytes> {
        if let Some(reader) = &mut self.reader
            && let Some(bytes) = reader.next().await?
        {
            return Ok(bytes);
        }
        let length = self.expected_end.saturating_sub(self.offset).max(wanted);
        let first = self.reader.insert(self.files.pinned_file(self.path).reader(self.offset, length)).next().await?;
        first.ok_or_else(|| Error::corrupt(format!("{} is shorter than when it was planned", self.path)))
    }
}

impl ReadAt for SplitSource<'_> {
    fn read_exact_at(&mut self, offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        let range = offset..offset + buffer.len() as u64;
        self.copy_to(range, &mut buffer).map_err(|error| match error {
            pactfs_records::Error::Read(error) => error,
            other => io::Error::other(other),
        })
    }

    fn copy_to(&mut self, range: Range<u64>, out: &mut dyn Write) -> pactfs_records::Result<()> {
        if range.start != self.offset {
            (self.offset, self.reader, self.ready) = (range.start, None, Bytes::new());
        }
        while self.offset < range.end {
            let wanted = range.end - self.offset;
            if self.ready.is_empty() {
                let fetched = self.runtime.block_on(self.fetch(wanted));
                self.ready = fetched.map_err(|error| pactfs_records::Error::Read(io::Error::other(error)))?;
            }
            let piece = self.ready.split_to(wanted.min(self.ready.len() as u64) as usize);
            self.offset += piece.len() as u64;
            out.write_all(&piece).map_err(pactfs_records::Error::Write)?;
        }
        Ok(())
    }
}

/// Stores a command's stdout as it comes.
pub(crate) async fn store_all(mut stdout: PipeReader, stager: Stager, storing: &StreamWait) -> AttemptResult<Staged> {
    let (sender, pieces) = mpsc::channel(1);
    let last_piece = on_thread(move |_| {
        let mut piece = Vec::new();
        loop {
            Read::take(&mut stdout, PIECE_BYTES as u64).read_to_end(&mut piece).map_err(pactfs_records::Error::Read)?;
            if piece.len() < PIECE_BYTES || sender.blocking_send(std::mem::take(&mut piece)).is_err() {
                return Ok(piece);
            }
            piece.reserve_exact(PIECE_BYTES);
        }
    });
    store_pieces(pieces, last_piece, stager, storing).await
}

/// As [`store_all`], for the [`identity`] stage.
pub(crate) async fn start_storing(
    produce: Producer,
    stager: Stager,
    storing: &StreamWait,
) -> BoxFuture<'_, AttemptResult<Staged>> {
    let (sender, pieces) = mpsc::channel(1);
    let gather = move |piece: &mut Vec<u8>, mut bytes: &[u8]| {
        while let Some(head) = bytes.split_off(..PIECE_BYTES - piece.len()) {
            piece.extend_from_slice(head);
            let sent = sender.blocking_send(std::mem::replace(piece, Vec::with_capacity(PIECE_BYTES)));
            sent.map_err(|_| pactfs_records::Error::Write(io::ErrorKind::BrokenPipe.into()))?;
        }
        piece.extend_from_slice(bytes);
        Ok(())
    };
    let copying = identity::start(produce, Vec::new(), gather).await;
    store_pieces(pieces, copying.map_ok(|(_, last_piece)| last_piece), stager, storing).boxed()
}

async fn store_pieces(
    mut pieces: mpsc::Receiver<Vec<u8>>,
    last_piece: impl Future<Output = AttemptResult<Vec<u8>>>,
    mut stager: Stager,
    storing: &StreamWait,
) -> AttemptResult<Staged> {
    let whole_pieces = async {
        while let Some(piece) = pieces.recv().await {
            storing.during(stager.write(piece.into())).await?;
        }
        Ok(())
    };
    let (last_piece, ()) = tokio::try_join!(last_piece, whole_pieces)?;
    Ok(storing.during(stager.finish_with(last_piece.into())).await?)
}

/// Takes a command's stdout for sorting. What does not fit in memory goes to the disk that all of the worker's tasks share.
pub(crate) async fn sort_all(
    stdout: PipeReader,
    partitioning: Partitioning,
    budget: SortBudget,
    scratch_bytes: u64,
) -> AttemptResult<Sorter> {
    let bytes_max = scratch_bytes.saturating_add(budget.memory_bytes as u64);
    let (mut sorter, mut stdout) = (Sorter::new(partitioning, budget), Read::take(stdout, bytes_max));
    let sorter = on_thread(move |_| sorter.read_from(&mut stdout).map(|()| sorter)).await?;
    if sorter.bytes() == bytes_max {
        return Err(AttemptError::Failed(too_much_to_sort(scratch_bytes)));
    }
    Ok(sorter)
}

/// As [`sort_all`], for the [`identity`] stage.
pub(crate) async fn start_sorting(
    produce: Producer,
    partitioning: Partitioning,
    budget: SortBudget,
    scratch_bytes: u64,
) -> BoxFuture<'static, AttemptResult<(u64, Sorter)>> {
    let bytes_max = scratch_bytes.saturating_add(budget.memory_bytes as u64);
    let push = move |sorter: &mut Sorter, bytes: &[u8]| sorter.read_from(&mut bytes.take(bytes_max - sorter.bytes()));
    let sorting = identity::start(produce, Sorter::new(partitioning, budget), push).await;
    async move {
        let (bytes, sorter) = sorting.await?;
        if bytes < bytes_max { Ok((bytes, sorter)) } else { Err(AttemptError::Failed(too_much_to_sort(scratch_bytes))) }
    }
    .boxed()
}

fn too_much_to_sort(scratch_bytes: u64) -> String {
    format!("printed more than its worker can sort, whose --task-scratch is {}", mib(scratch_bytes))
}

/// What an attempt's commands wrote to stderr. Only its end is reported.
#[derive(Default)]
pub(crate) struct StderrTail(Mutex<StderrBuffer>);

#[derive(Default)]
struct StderrBuffer {
    bytes: ClippedLog,
    /// Those that have been dropped too.
    lines: u64,
}

impl StderrTail {
    pub fn follow(self: Arc<Self>, mut stderr: PipeReader) -> BoxFuture<'static, AttemptResult<()>> {
        on_thread(move |_| {
            let mut buffer = [0; STDERR_BYTES_MAX];
            loop {
                match stderr.read(&mut buffer) {
                    Ok(0) => return Ok(()),
                    Ok(bytes) => self.add(&buffer[..bytes]),
                    Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                    Err(error) => return Err(pactfs_records::Error::Read(error)),
                }
            }
        })
    }

    pub fn add(&self, text: &[u8]) {
        let StderrBuffer { bytes, lines } = &mut *self.0.lock();
        *lines += text.iter().filter(|&&byte| byte == b'\n').count() as u64;
        bytes.add(text);
    }

    /// Whether there is more than [`Self::text`] gives.
    pub fn is_long(&self) -> bool {
        self.0.lock().bytes.kept_bytes() > STDERR_BYTES_MAX
    }

    pub fn whole(&self) -> Vec<u8> {
        self.0.lock().bytes.whole()
    }

    pub fn lines(&self) -> u64 {
        self.0.lock().lines
    }

    /// The end, with the number of lines by then.
    pub fn text(&self) -> (String, u64) {
        let tail = self.0.lock();
        (String::from_utf8_lossy(&tail.bytes.last(STDERR_BYTES_MAX)).into_owned(), tail.lines)
    }
}
