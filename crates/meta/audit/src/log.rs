//! Write-behind buffering: records gather in memory, and one task writes them. Both halves of the buffer are bounded.

use std::hash::Hash;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::{Disk, Host};
use pactfs_types::audit::{Access, Actor, AuditEvent, AuditOutcome, AuditPage, AuditRecord, AuditSearch};
use pactfs_types::figures::Auditing;
use parking_lot::Mutex;

use crate::repeats::RecentRecords;
use crate::segments::{LogSegments, bound_on};
use crate::{frame, search, thinning};

const FLUSH_EVERY: Duration = Duration::from_secs(1);
const TICK_EVERY_MS: u64 = 10_000;
/// More than the changes of the largest transaction.
const BUFFER_BYTES_MAX: usize = 64 << 20;
const RECORD_ACCESSES_MAX: usize = 256;

pub struct AuditLog {
    host: Host,
    bytes_max: u64,
    repeats: RecentRecords,
    buffer: Mutex<WriteBuffer>,
    /// Held while the buffer's frames are away, being thinned.
    thinning: Mutex<()>,
    writer: Arc<tokio::sync::Mutex<SegmentWriter>>,
}

#[derive(Default)]
struct WriteBuffer {
    frames: Vec<u8>,
    taken_ms: u64,
    figures: Auditing,
}

struct SegmentWriter {
    disk: Arc<dyn Disk>,
    bytes_max: u64,
    started_ms: u64,
    /// Opened by the first flush that can, since a namenode must start even on a full disk.
    segments: Option<LogSegments>,
    unwritten: Vec<u8>,
}

impl AuditLog {
    /// It touches the disk only when it is flushed.
    pub fn new(host: &Host, disk: Arc<dyn Disk>, bytes_max: u64) -> Self {
        let writer = SegmentWriter { disk, bytes_max, started_ms: now_ms(host), segments: None, unwritten: Vec::new() };
        let (repeats, writer) = (RecentRecords::new(host.random()), Arc::new(writer.into()));
        Self { host: host.clone(), bytes_max, repeats, buffer: Mutex::default(), thinning: Mutex::default(), writer }
    }

    /// It never waits for the disk. Whoever overfills the buffer thins it.
    pub fn record(&self, actor: Actor, outcome: AuditOutcome, accesses: Vec<Access>) {
        if accesses.len() > RECORD_ACCESSES_MAX {
            let record = |some: &[Access]| self.record(actor.clone(), outcome.clone(), some.to_vec());
            return accesses.chunks(RECORD_ACCESSES_MAX).for_each(record);
        }
        let (at_ms, count) = (now_ms(&self.host), accesses.len() as u64);
        let frame = frame::encode(&AuditRecord { at_ms, event: AuditEvent::Accesses { actor, outcome, accesses } });
        let mut buffer = self.buffer.lock();
        buffer.frames.extend_from_slice(&frame);
        buffer.figures.recorded += count;
        if buffer.frames.len() > BUFFER_BYTES_MAX {
            drop(buffer);
            self.thin_buffer();
        }
    }

    fn thin_buffer(&self) {
        let (_thinning, mut buffer) = (self.thinning.lock(), self.buffer.lock());
        if buffer.frames.len() <= BUFFER_BYTES_MAX {
            return;
        }
        let mut frames = std::mem::take(&mut buffer.frames);
        drop(buffer);
        let (mut records, mut dropped) = (frame::take_records(&mut &frames[..]), 0);
        while frames.len() > BUFFER_BYTES_MAX / 2 {
            let users = thinning::heaviest(&thinning::bytes_by_user(&records));
            if users.is_empty() {
                break;
            }
            dropped += thinning::thin(&mut records, &users);
            frames = frame::encode_all(&records);
        }
        let mut buffer = self.buffer.lock();
        frames.append(&mut buffer.frames);
        buffer.frames = frames;
        buffer.figures.dropped += dropped;
    }

    /// Whether it was asked about `what` in this same minute. It may wrongly say no.
    pub fn is_repeat(&self, what: impl Hash) -> bool {
        self.repeats.note(what, now_ms(&self.host))
    }

    pub fn figures(&self) -> Auditing {
        self.buffer.lock().figures
    }

    /// How much more it may yet take of its disk, which has `disk_bytes` in all. It asks nobody before it grows.
    pub fn bytes_to_come(&self, disk_bytes: u64) -> u64 {
        bound_on(disk_bytes, self.bytes_max).saturating_sub(self.figures().disk_bytes)
    }

    pub async fn flush_forever(self: Arc<Self>) {
        let mut was_failing = false;
        loop {
            let flushed = self.flush().await;
            if let (Err(error), false) = (&flushed, was_failing) {
                tracing::warn!(%error, "cannot write the audit log; its records wait in memory");
            }
            was_failing = flushed.is_err();
            self.host.sleep(FLUSH_EVERY).await;
        }
    }

    /// One page of all that was recorded before the search began. `formatted_ms` is when the filesystem was made.
    pub async fn search(&self, search: AuditSearch, formatted_ms: u64) -> io::Result<AuditPage> {
        // The first may only write what an earlier one could not.
        let failure = if search.resume.is_none() { self.flush().await.and(self.flush().await).err() } else { None };
        let (writer, now_ms) = (self.writer.clone().lock_owned().await, now_ms(&self.host));
        let read = move || {
            let segments = writer.segments.as_ref().ok_or_else(|| failure.unwrap_or(io::ErrorKind::NotFound.into()))?;
            let mut page = search::page(segments, &search, formatted_ms);
            if let Some(first) = frame::take_record(&mut &writer.unwritten[..]).filter(|_| page.next.is_none()) {
                page.records.push(frame::gap(
                    first.at_ms,
                    now_ms,
                    "the namenode's disk has not taken these records yet",
                ));
            }
            Ok(page)
        };
        self.host.blocking(read).await
    }

    async fn flush(&self) -> io::Result<()> {
        let (mut writer, now_ms) = (self.writer.clone().lock_owned().await, now_ms(&self.host));
        if writer.unwritten.is_empty() {
            let _thinned = self.thinning.lock();
            writer.unwritten = self.buffer.lock().take(now_ms);
        }
        if writer.unwritten.is_empty() {
            return Ok(());
        }
        let written = self.host.blocking(move || writer.write(now_ms)).await;
        let figures = &mut self.buffer.lock().figures;
        figures.is_failing = written.is_err();
        (figures.disk_bytes, figures.oldest_ms) = written?;
        Ok(())
    }
}

impl WriteBuffer {
    fn take(&mut self, now_ms: u64) -> Vec<u8> {
        if self.frames.is_empty() && now_ms.abs_diff(self.taken_ms) >= TICK_EVERY_MS {
            self.frames = frame::encode(&AuditRecord { at_ms: now_ms, event: AuditEvent::Tick });
        }
        if !self.frames.is_empty() {
            self.taken_ms = now_ms;
        }
        std::mem::take(&mut self.frames)
    }
}

impl SegmentWriter {
    /// Returns the log's size, and since when it has dropped nothing for room.
    fn write(&mut self, now_ms: u64) -> io::Result<(u64, u64)> {
        let segments = match &mut self.segments {
            Some(segments) => segments,
            None => self.segments.insert(LogSegments::open(self.disk.clone(), self.bytes_max, self.started_ms)?),
        };
        segments.append(&mut self.unwritten, now_ms)?;
        Ok((segments.bytes(), segments.whole_since_ms()))
    }
}

fn now_ms(host: &Host) -> u64 {
    host.wall_clock().as_millis() as u64
}
