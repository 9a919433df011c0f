//! The log's files: numbered segments. To keep them within their bound, whoever has the most in them loses their oldest records.
//!
//! A segment is named by its number and the time when it was begun. A process begins one of its own, and seals it only
//! when it goes on to the next. So after a crash nothing is repaired, and the missing seal marks the gap.
//!
//! A segment that has been [thinned](crate::thinning) is joined to the one before it if both fit in one. So the number of the
//! segment that comes next follows its seal.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use pactfs_host::{Disk, File, PAGE_BYTES};
use pactfs_types::audit::AuditRecord;

use crate::{frame, thinning};

const FOLDER: &str = "audit";
/// A search reads one for each page.
const SEGMENT_BYTES_MAX: u64 = 4 << 20;
const SEGMENTS_MIN: u64 = 16;
/// Whatever its bound, the log takes at most this share of its disk, which the metadata needs more.
const DISK_SHARE: u64 = 32;
/// After a restart the segments are read so many at a time, since new records wait meanwhile. Thinning needs all.
const SURVEYED_AT_ONCE: usize = 16;
const UNSEALED: &str = "the namenode stopped before it had written its last records, or they are damaged";

pub(crate) struct Segment {
    pub number: u64,
    pub begun_ms: u64,
    pub bytes: u64,
    /// Known once it is closed, and has been read.
    bytes_by_user: Option<BTreeMap<String, usize>>,
}

pub(crate) struct Contents {
    /// They end with a gap if the segment is not whole.
    pub records: Vec<AuditRecord>,
    pub last_ms: u64,
    /// The number that the next segment should have, unless this is the last.
    pub next: Option<u64>,
}

impl Segment {
    fn name(&self) -> String {
        format!("{FOLDER}/{:012}-{}", self.number, self.begun_ms)
    }

    fn named(name: &str) -> Option<Self> {
        let (number, begun_ms) = name.split_once('-')?;
        Some(Self { number: number.parse().ok()?, begun_ms: begun_ms.parse().ok()?, bytes: 0, bytes_by_user: None })
    }
}

pub(crate) struct LogSegments {
    disk: Arc<dyn Disk>,
    bytes_max: u64,
    /// Oldest first.
    all: VecDeque<Segment>,
    /// The last of them, which this process has begun.
    open: Arc<dyn File>,
    thinned_until_ms: u64,
}

impl LogSegments {
    pub fn open(disk: Arc<dyn Disk>, bytes_max: u64, started_ms: u64) -> io::Result<Self> {
        disk.create_folder(FOLDER)?;
        disk.sync_folder("")?;
        let measure = |segment: Segment| Ok(Segment { bytes: disk.open(&segment.name())?.size()?, ..segment });
        let mut all: VecDeque<_> = disk
            .list(FOLDER)?
            .iter()
            .filter_map(|name| Segment::named(name))
            .map(measure)
            .collect::<io::Result<_>>()?;
        let bytes_max = disk.space().map_or(bytes_max, |space| bound_on(space.total_bytes, bytes_max));
        let number = all.back().map_or(0, |last| first_number_after(&*disk, last));
        let open = begin_segment(&*disk, &mut all, number, started_ms)?;
        Ok(Self { disk, bytes_max, all, open, thinned_until_ms: 0 })
    }

    pub fn all(&self) -> &VecDeque<Segment> {
        &self.all
    }

    pub fn bytes(&self) -> u64 {
        self.all.iter().map(|segment| segment.bytes.next_multiple_of(PAGE_BYTES as u64)).sum()
    }

    /// Since when no record has been dropped for room.
    pub fn whole_since_ms(&self) -> u64 {
        self.all[0].begun_ms.max(self.thinned_until_ms)
    }

    pub fn contents(&self, place: usize) -> Contents {
        let (segment, successor) = (&self.all[place], self.all.get(place + 1));
        let content = self.read(segment).unwrap_or_default();
        let mut unread = &content[..];
        let mut records = frame::take_records(&mut unread);
        let last_ms = records.last().map_or(segment.begun_ms, |record| record.at_ms);
        let is_cut_short = content.len() - unread.len() < segment.bytes as usize;
        let after_seal = unread.strip_prefix(&frame::seal()[..]);
        match successor {
            Some(successor) if after_seal.is_none() => {
                records.push(frame::gap(last_ms, successor.begun_ms.max(last_ms), UNSEALED))
            }
            None if is_cut_short => records.push(frame::gap(last_ms, u64::MAX, UNSEALED)),
            _ => {}
        }
        let is_named = |number: u64| after_seal == Some(&number.to_le_bytes());
        let next = successor.map(|it| if is_named(it.number) { it.number } else { segment.number + 1 });
        Contents { records, last_ms, next }
    }

    fn segment_bytes(&self) -> u64 {
        (self.bytes_max / SEGMENTS_MIN).min(SEGMENT_BYTES_MAX)
    }

    fn read(&self, segment: &Segment) -> io::Result<Vec<u8>> {
        let mut content = vec![0; segment.bytes as usize];
        self.disk.open(&segment.name())?.read_at(0, &mut content)?;
        Ok(content)
    }

    /// Makes whole `frames` durable, and takes them off. After a failure the next call writes the rest to the same place
    /// again, so a disk that is full for a while loses nothing.
    pub fn append(&mut self, frames: &mut Vec<u8>, now_ms: u64) -> io::Result<()> {
        let segment_bytes = self.segment_bytes();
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

    fn last(&self) -> &Segment {
        self.all.back().expect("one is open")
    }

    /// The successor comes first, so that whenever we crash the last segment has no seal.
    fn rotate(&mut self, now_ms: u64) -> io::Result<()> {
        let (place, seal) = (self.all.len() - 1, frame::seal());
        let number = self.last().number + 1;
        let full = std::mem::replace(&mut self.open, begin_segment(&*self.disk, &mut self.all, number, now_ms)?);
        full.write_at(self.all[place].bytes, &seal)?;
        self.all[place].bytes += seal.len() as u64;
        full.sync()
    }

    fn trim(&mut self) -> io::Result<()> {
        let unsurveyed = (0..self.all.len() - 1).filter(|&place| self.all[place].bytes_by_user.is_none());
        let most = if self.bytes() > self.bytes_max { usize::MAX } else { SURVEYED_AT_ONCE };
        for place in Vec::from_iter(unsurveyed.take(most)) {
            self.survey(place, &self.contents(place).records);
        }
        while self.all.len() > 1 && self.bytes() > self.bytes_max {
            // Thinning takes room, which a full disk lacks.
            if !self.thin().unwrap_or(false) {
                self.remove(0)?;
            }
        }
        Ok(())
    }

    fn survey(&mut self, place: usize, records: &[AuditRecord]) {
        self.all[place].bytes_by_user = Some(thinning::bytes_by_user(records));
        self.thinned_until_ms = self.thinned_until_ms.max(thinning::thinned_until_ms(records));
    }

    /// Those who have the most, and the oldest segment in which the first of them has half as much as is usual for them.
    fn choose_to_thin(&self) -> Option<(Vec<String>, usize)> {
        let mut totals = BTreeMap::<String, usize>::new();
        for (user, bytes) in self.all.iter().filter_map(|segment| segment.bytes_by_user.as_ref()).flatten() {
            *totals.entry(user.clone()).or_default() += bytes;
        }
        let users = thinning::heaviest(&totals);
        let first = users.first()?;
        let bytes_in = |segment: &Segment| segment.bytes_by_user.as_ref()?.get(first).copied();
        let usual = totals[first] / self.all.iter().filter_map(bytes_in).count();
        let place = self.all.iter().position(|segment| bytes_in(segment) >= Some(usual / 2))?;
        Some((users, place))
    }

    /// Returns whether that has made the log smaller.
    fn thin(&mut self) -> io::Result<bool> {
        let Some((users, place)) = self.choose_to_thin() else { return Ok(false) };
        let Contents { mut records, next, .. } = self.contents(place);
        thinning::thin(&mut records, &users);
        let ending = [frame::seal(), next.expect("it is closed").to_le_bytes().into()].concat();
        let bytes = (frame::encode_all(&records).len() + ending.len()) as u64;
        if bytes >= self.all[place].bytes {
            return Ok(false);
        }
        let mut home = place;
        if place > 0 && self.all[place - 1].bytes + bytes <= self.segment_bytes() {
            let earlier = self.contents(place - 1);
            if earlier.next == Some(self.all[place].number) {
                (home, records) = (place - 1, [earlier.records, records].concat());
            }
        }
        let (draft, content) = (format!("{FOLDER}/thinned"), [frame::encode_all(&records), ending].concat());
        let file = self.disk.create(&draft)?;
        file.write_at(0, &content).and_then(|()| file.sync()).inspect_err(|_| _ = self.disk.remove(&draft))?;
        // In this order a crash leaves a gap, and no record twice.
        if home < place {
            self.remove(place)?;
        }
        self.disk.rename(&draft, &self.all[home].name())?;
        self.all[home].bytes = content.len() as u64;
        self.survey(home, &records);
        self.disk.sync_folder(FOLDER).map(|()| true)
    }

    fn remove(&mut self, place: usize) -> io::Result<()> {
        match self.disk.remove(&self.all[place].name()) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => self.all.remove(place),
        };
        Ok(())
    }
}

/// The most that a log which is allowed `bytes_max` takes of a disk of this size.
pub fn bound_on(disk_bytes: u64, bytes_max: u64) -> u64 {
    bytes_max.min(disk_bytes / DISK_SHARE)
}

/// If `last` is sealed, its successor has been removed. That one's number stays unused, and so marks the gap.
fn first_number_after(disk: &dyn Disk, last: &Segment) -> u64 {
    let content = disk.open(&last.name()).and_then(|file| file.read_all()).unwrap_or_default();
    let mut unread = &content[..];
    frame::take_records(&mut unread);
    let Some(after_seal) = unread.strip_prefix(&frame::seal()[..]) else { return last.number + 1 };
    // A damaged number must not use up the rest.
    let named = after_seal.try_into().map(u64::from_le_bytes).ok().filter(|&number| number < u32::MAX.into());
    named.unwrap_or(0).max(last.number + 1) + 1
}

fn begin_segment(
    disk: &dyn Disk,
    all: &mut VecDeque<Segment>,
    number: u64,
    begun_ms: u64,
) -> io::Result<Arc<dyn File>> {
    let segment = Segment { number, begun_ms, bytes: 0, bytes_by_user: None };
    let file = disk.create(&segment.name())?;
    disk.sync_folder(FOLDER).inspect_err(|_| _ = disk.remove(&segment.name()))?;
    all.push_back(segment);
    Ok(file)
}
