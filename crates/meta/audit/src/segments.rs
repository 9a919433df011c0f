//! The log's files: numbered segments, of which the oldest are dropped to keep the whole within its bound.
//!
//! A segment is named by its number and the time when it was begun. A process begins one of its own, and seals it only
//! when it goes on to the next. So after a crash nothing is repaired, and the missing seal marks the gap.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use pactfs_host::{Disk, File, PAGE_BYTES};

use crate::frame;

const FOLDER: &str = "audit";
/// A search reads one for each page.
const SEGMENT_BYTES_MAX: u64 = 4 << 20;
const SEGMENTS_MIN: u64 = 16;
/// Whatever its bound, the log takes at most this share of its disk, which the metadata needs more.
const DISK_SHARE: u64 = 32;

#[derive(Clone, Copy)]
pub(crate) struct Segment {
    pub number: u64,
    pub begun_ms: u64,
    pub bytes: u64,
}

impl Segment {
    fn name(&self) -> String {
        format!("{FOLDER}/{:012}-{}", self.number, self.begun_ms)
    }

    fn named(name: &str) -> Option<Self> {
        let (number, begun_ms) = name.split_once('-')?;
        Some(Self { number: number.parse().ok()?, begun_ms: begun_ms.parse().ok()?, bytes: 0 })
    }
}

pub(crate) struct LogSegments {
    disk: Arc<dyn Disk>,
    bytes_max: u64,
    /// Oldest first.
    all: VecDeque<Segment>,
    /// The last of them, which this process has begun.
    open: Arc<dyn File>,
}

impl LogSegments {
    pub fn open(disk: Arc<dyn Disk>, bytes_max: u64, started_ms: u64) -> io::Result<Self> {
        disk.create_folder(FOLDER)?;
        disk.sync_folder("")?;
        let measure = |segment: Segment| Ok(Segment { bytes: disk.open(&segment.name())?.size()?, ..segment });
        let mut all = disk
            .list(FOLDER)?
            .iter()
            .filter_map(|name| Segment::named(name))
            .map(measure)
            .collect::<io::Result<_>>()?;
        let bytes_max = disk.space().map_or(bytes_max, |space| bound_on(space.total_bytes, bytes_max));
        let open = begin_segment(&*disk, &mut all, started_ms)?;
        Ok(Self { disk, bytes_max, all, open })
    }

    pub fn all(&self) -> &VecDeque<Segment> {
        &self.all
    }

    pub fn bytes(&self) -> u64 {
        self.all.iter().map(|segment| segment.bytes.next_multiple_of(PAGE_BYTES as u64)).sum()
    }

    pub fn read(&self, segment: &Segment) -> io::Result<Vec<u8>> {
        let mut content = vec![0; segment.bytes as usize];
        self.disk.open(&segment.name())?.read_at(0, &mut content)?;
        Ok(content)
    }

    /// Makes whole `frames` durable, and takes them off. After a failure the next call writes the rest to the same place
    /// again, so a disk that is full for a while loses nothing.
    pub fn append(&mut self, frames: &mut Vec<u8>, now_ms: u64) -> io::Result<()> {
        let segment_bytes = (self.bytes_max / SEGMENTS_MIN).min(SEGMENT_BYTES_MAX);
        while !frames.is_empty() {
            if self.last().bytes > segment_bytes {
                self.rotate(now_ms)?;
            }
            let (offset, mut taken) = (self.last().bytes, 0);
            while let Some(size) = frame::size(&frames[taken..]).filter(|_| offset + taken as u64 <= segment_bytes) {
                taken += size;
            }
            self.open.write_at(offset, &frames[..taken])?;
            self.open.sync()?;
            self.all.back_mut().expect("one is open").bytes += taken as u64;
            frames.drain(..taken);
            self.trim()?;
        }
        Ok(())
    }

    fn last(&self) -> Segment {
        *self.all.back().expect("one is open")
    }

    /// The successor comes first, so that whenever we crash the last segment has no seal.
    fn rotate(&mut self, now_ms: u64) -> io::Result<()> {
        let (place, seal) = (self.all.len() - 1, frame::seal());
        let full = std::mem::replace(&mut self.open, begin_segment(&*self.disk, &mut self.all, now_ms)?);
        full.write_at(self.all[place].bytes, &seal)?;
        self.all[place].bytes += seal.len() as u64;
        full.sync()
    }

    fn trim(&mut self) -> io::Result<()> {
        while self.all.len() > 1 && self.bytes() > self.bytes_max {
            match self.disk.remove(&self.all[0].name()) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => self.all.pop_front(),
            };
        }
        Ok(())
    }
}

/// The most that a log which is allowed `bytes_max` takes of a disk of this size.
pub fn bound_on(disk_bytes: u64, bytes_max: u64) -> u64 {
    bytes_max.min(disk_bytes / DISK_SHARE)
}

fn begin_segment(disk: &dyn Disk, all: &mut VecDeque<Segment>, begun_ms: u64) -> io::Result<Arc<dyn File>> {
    let segment = Segment { number: all.back().map_or(0, |last| last.number + 1), begun_ms, bytes: 0 };
    let file = disk.create(&segment.name())?;
    disk.sync_folder(FOLDER).inspect_err(|_| _ = disk.remove(&segment.name()))?;
    all.push_back(segment);
    Ok(file)
}
