//! A namenode's log and promise on disk.
//!
//! The log is only ever added to. Each record is a whole [`Splice`]: what it follows, its batches, and the log epoch.
//! So installing a log together with its epoch is one checksummed record, which is there or is not, and cutting a tail
//! rewrites nothing. Every prefix of the records is a log that this namenode once had: torn or rotten records leave
//! an older disk, which the protocol allows for. If what is left does not fit the store, it is set aside
//! until the namenode has rejoined, and an empty one is begun. Undecided batches are copied before they are [`cut`].

mod cut;
#[cfg(test)]
mod failed_sync_tests;
mod index;
mod promise;
mod record;
pub mod recovery;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};

use pactfs_commit::{Epoch, LogWrite, Mark, Past, Recovered, Splice, Standing, Tail};
use pactfs_host::{Disk, File, is_named, open_durable, replace_file};
use pactfs_types::{Position, wire};
use parking_lot::Mutex;

use self::cut::Cuts;
use self::index::LogIndex;
use self::promise::{PromiseFile, Watch};
use self::record::{ASIDE_SUFFIX, FOLDER, OpenSegment, RecordAddress, SUFFIX, file_name, segment_name};
use crate::Config;

/// The mark of the last checkpoint that was to replace the store. It goes with the next record, which says the same.
/// Left there, it would make a log that has gone on seem to fit a store that had gone back.
const IMPORT_FILE: &str = "log/import";
/// Bounds the time for which a reader holds the lock.
const READ_BATCHES_MAX: usize = 8192;
/// The most batches that are kept for a namenode that is away. Each takes 32 bytes of memory, in the index.
const ABSENCE_BATCHES_MAX: u64 = 2 << 20;
/// Only whole segments are trimmed, so a long one would take the room that removals and catching up need.
const SLACK_BYTES_PER_SEGMENT_BYTE: u64 = 4;

pub struct DiskLog {
    disk: Arc<dyn Disk>,
    segment_bytes: u64,
    reserve_bytes: u64,
    retained_bytes: u64,
    absence_bytes_max: u64,
    set_aside: Past,
    /// The last batch of each epoch that the segments which were set aside show to be decided. They may have been set
    /// aside at different times, and so be of more than one history.
    pub last_set_aside: Vec<Mark>,
    /// What each of those logs ends with.
    pub undecided_set_aside: Vec<Undecided>,
    pub cuts: Cuts,
    /// Never held through I/O.
    promised: Mutex<Watch>,
    /// Held through fsyncs, by the one writer.
    appender: Mutex<Appender>,
    /// Never held through I/O.
    contents: Mutex<LogContents>,
}

struct Appender {
    promise: PromiseFile,
    segment: Option<OpenSegment>,
    next_number: u64,
    has_import_file: bool,
}

#[derive(Default)]
struct LogContents {
    index: LogIndex,
    /// Each file, and its size.
    segments: BTreeMap<u64, (Arc<dyn File>, u64)>,
    holds: Vec<Weak<Position>>,
    is_full: bool,
    /// What the disk had free beyond one whole segment, at the start or the last trim.
    slack_bytes: u64,
    /// The newest segment in which a scrub has found damage. It is trimmed as soon as the store allows.
    damaged_segment: u64,
}

/// Keeps the batches after a position from being trimmed, until it is dropped or the disk fills.
pub type Hold = Arc<Position>;

/// A log's epoch, and its batches that it does not show to be decided.
pub type Undecided = (Epoch, Tail);

pub enum LogLookup {
    Found(Tail),
    /// Trimmed, or damaged.
    Gone,
    /// No batch of this log has that mark.
    Unknown {
        log_epoch: Epoch,
    },
}

impl DiskLog {
    /// Fails if `disk` holds a log in another format. It writes nothing.
    pub fn check_format(disk: &dyn Disk) -> io::Result<()> {
        if !disk.list("")?.iter().any(|name| name == FOLDER) {
            return Ok(());
        }
        let check = |number| record::check_format(number, &*disk.open(&segment_name(number))?);
        record::segment_numbers(disk, SUFFIX)?.into_iter().try_for_each(check)
    }

    /// Recovers the log of a store that has got as far as `store`.
    pub fn open(disk: Arc<dyn Disk>, store: Past, config: &Config) -> io::Result<Self> {
        let applied = store.position;
        Self::check_format(&*disk)?;
        disk.create_folder(FOLDER)?;
        let promise = PromiseFile::open(&*disk)?;
        let slack_bytes = disk.space()?.free_bytes.saturating_sub(config.segment_bytes);
        let mut contents = LogContents { slack_bytes, ..LogContents::default() };
        let LogContents { index, segments, .. } = &mut contents;
        for number in record::segment_numbers(&*disk, SUFFIX)? {
            let file = open_durable(&*disk, &segment_name(number))?;
            record::scan_segment(number, &*file, |place, splice| {
                index.splice(place, &splice);
                index.decided = splice.decided;
            })?;
            segments.insert(number, (file.clone(), file.size()?));
        }
        let numbers = segments.keys().copied().chain(record::segment_numbers(&*disk, ASIDE_SUFFIX)?);
        let next_number = numbers.max().map_or(1, |number| number + 1);
        let import = read_import(&*disk)?;
        if let Some(mark) = import.filter(|mark| mark.position == applied && !index.holds(*mark)) {
            index.start_afresh(mark);
        }
        let fits = index.mark_at(applied).is_some();
        let logged = index.mark_at(applied).or(index.mark_at(index.decided)).unwrap_or_default();
        if Past::from(logged).is_foreign_to(store) {
            return Err(io::Error::other(
                "the store and the log in this folder belong to different filesystems; put the right one back, or move \
                 the folder away and start on an empty one",
            ));
        }
        if !fits {
            tracing::warn!(%applied, "the log does not fit the store, so one is damaged; setting the log aside");
            let set_aside = |number| disk.rename(&segment_name(number), &file_name(number, ASIDE_SUFFIX));
            std::mem::take(segments).into_keys().try_for_each(set_aside)?;
        }
        let (set_aside, last_set_aside, undecided_set_aside) = read_set_aside(&*disk)?;
        if !fits {
            *index = LogIndex::default();
            // No other log holds this mark, so unless the store is empty too, catch-up will replace it.
            let origin = if applied == Position(0) { Epoch::default() } else { store.and(set_aside).origin };
            index.start_afresh(Mark { position: applied, born: Epoch::default(), origin });
        }
        index.decided = index.decided.clamp(applied, index.length());
        disk.sync_folder(FOLDER)?;
        disk.sync_folder("")?;
        let Config { segment_bytes, reserve_bytes, retained_bytes, absence_bytes_max, .. } = *config;
        let promised = Mutex::new(promise.watch());
        let appender = Mutex::new(Appender { promise, segment: None, next_number, has_import_file: import.is_some() });
        let contents = Mutex::new(contents);
        Ok(Self {
            disk,
            segment_bytes,
            reserve_bytes,
            retained_bytes,
            absence_bytes_max,
            set_aside,
            last_set_aside,
            undecided_set_aside,
            cuts: Cuts::default(),
            promised,
            appender,
            contents,
        })
    }

    /// What the state machine starts from.
    pub fn stored(&self) -> io::Result<Recovered> {
        let LogIndex { log_epoch, decided, .. } = self.contents.lock().index;
        let mut undecided = self.read(decided, decided, 0)?;
        while undecided.last().position < self.contents.lock().index.length() {
            undecided.entries.extend(self.read(undecided.last().position, Position::NEWEST, usize::MAX)?.entries);
        }
        Ok(Recovered { promise: self.appender.lock().promise.promise, log_epoch, undecided, set_aside: self.set_aside })
    }

    /// Makes `writes` durable. After an error that says the disk is full, none of the splices counts.
    pub fn write(&self, writes: &[LogWrite]) -> io::Result<()> {
        let mut appender = self.appender.lock();
        let (mut splices, mut promise) = (Vec::new(), None);
        for write in writes {
            match write {
                LogWrite::Splice(splice) => splices.push(splice),
                LogWrite::Promise(epoch) => promise = Some(*epoch),
            }
        }
        // First, so that no log is ever on disk without the promise that was made before it.
        if let Some(promise) = promise {
            appender.promise.write(promise).map_err(io::Error::other)?;
            self.promised.lock().promise = promise;
        }
        let Some(earliest) = splices.iter().map(|splice| splice.tail.after).min_by_key(|after| after.position) else {
            return Ok(());
        };
        self.noting_fullness(self.copy_after(&appender, earliest).and_then(|()| self.append(&mut appender, &splices)))
    }

    /// Copies the undecided batches, which a checkpoint is about to [`cut`], unless the log has moved on from `standing`.
    pub fn keep_undecided(&self, Standing { decided, last, .. }: Standing) -> io::Result<()> {
        let appender = self.appender.lock();
        let length = self.contents.lock().index.length();
        if self.mark_at(length) == Some(last) { self.copy_after(&appender, decided) } else { Ok(()) }
    }

    fn copy_after(&self, _one_at_a_time: &Appender, after: Mark) -> io::Result<()> {
        let rest = self.contents.lock().rest_after(after);
        rest.map_or(Ok(()), |(log_epoch, reading)| self.cuts.keep(&*self.disk, log_epoch, reading.read(usize::MAX)?))
    }

    /// Makes room for more records, or fails if the disk is full. Room that has been found since it last was is enough.
    pub fn reserve(&self) -> io::Result<()> {
        let mut appender = self.appender.lock();
        if appender.segment.is_some() && !self.is_full() {
            return Ok(());
        }
        let segment = self.segment_with_room(&mut appender);
        self.noting_fullness(segment.and_then(|segment| {
            let spare_bytes = segment.file_bytes - segment.used_bytes;
            segment.reserve(spare_bytes.min(self.segment_bytes) + 1, self.reserve_bytes)?;
            record::sync(&*segment.file)
        }))
    }

    fn noting_fullness(&self, result: io::Result<()>) -> io::Result<()> {
        self.contents.lock().is_full = result.is_err();
        result
    }

    /// What the disk had free beyond one segment when we last looked. It does not touch the disk.
    pub fn slack_bytes(&self) -> u64 {
        self.contents.lock().slack_bytes
    }

    fn segment_with_room<'a>(&self, appender: &'a mut Appender) -> io::Result<&'a mut OpenSegment> {
        let LogContents { damaged_segment: damaged, slack_bytes, .. } = *self.contents.lock();
        let bytes_max =
            (slack_bytes / SLACK_BYTES_PER_SEGMENT_BYTE).max(self.reserve_bytes / 2).min(self.segment_bytes);
        let is_usable = |segment: &OpenSegment| segment.used_bytes < bytes_max && segment.number > damaged;
        let segment = match appender.segment.take().filter(is_usable) {
            Some(segment) => segment,
            None => {
                let segment = OpenSegment::create(&*self.disk, appender.next_number)?;
                appender.next_number += 1;
                self.contents.lock().segments.insert(segment.number, (segment.file.clone(), segment.file_bytes));
                segment
            }
        };
        Ok(appender.segment.insert(segment))
    }

    fn append(&self, appender: &mut Appender, splices: &[&Splice]) -> io::Result<()> {
        let segment = self.segment_with_room(appender)?;
        let (records, places) = segment.encode(splices);
        segment.reserve(records.len() as u64, self.reserve_bytes)?;
        if let Err(error) = segment.append(&records) {
            appender.segment = None;
            return Err(error);
        }
        let (number, written) = (segment.number, (segment.file.clone(), segment.file_bytes));
        if appender.has_import_file {
            _ = self.disk.remove(IMPORT_FILE);
            let is_gone = self.disk.open(IMPORT_FILE).is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
            appender.has_import_file = !is_gone || self.disk.sync_folder(FOLDER).is_err();
        }
        let mut contents = self.contents.lock();
        contents.segments.insert(number, written);
        places.into_iter().zip(splices).for_each(|(place, splice)| contents.index.splice(place, splice));
        Ok(())
    }

    pub fn set_decided(&self, decided: Position) {
        self.contents.lock().index.decided = decided;
    }

    pub fn first_position(&self) -> Position {
        self.contents.lock().index.first_position()
    }

    pub fn mark_at(&self, position: Position) -> Option<Mark> {
        self.contents.lock().index.mark_at(position)
    }

    /// Decided batches that follow `after`, for a namenode that is catching up.
    pub fn fetch(&self, after: Mark, bytes: usize) -> LogLookup {
        let contents = self.contents.lock();
        let index = &contents.index;
        if after.position < index.first_position() {
            LogLookup::Gone
        } else if !index.holds(after) {
            LogLookup::Unknown { log_epoch: index.log_epoch }
        } else {
            let reading = contents.reading(after, index.decided);
            drop(contents);
            reading.read(bytes).inspect_err(|error| tracing::warn!("{error}")).map_or(LogLookup::Gone, LogLookup::Found)
        }
    }

    /// About how much of the log the decided batches after `after` take. It may count room that has been reserved.
    pub fn decided_bytes_after(&self, after: Position) -> u64 {
        let LogContents { index, segments, .. } = &*self.contents.lock();
        let Some(first) = index.places_after(after).next().filter(|_| after < index.decided) else { return 0 };
        segments.range(first.segment..).map(|(_, (_, bytes))| bytes).sum::<u64>().saturating_sub(first.offset)
    }

    /// Batches after `after`, up to `through`. They end with the one that reaches `bytes`, or sooner if they are many.
    pub fn read(&self, after: Position, through: Position, bytes: usize) -> io::Result<Tail> {
        let after = self.mark_at(after).expect("the log reaches back to the store");
        let reading = self.contents.lock().reading(after, through);
        reading.read(bytes)
    }

    /// Runs `replace_store`, which moves the store to `mark`, and has the log go on from there. A crash leaves the old
    /// store, or the new one and a note of its mark, from which [`DiskLog::open`] does the same.
    pub fn import(&self, mark: Mark, replace_store: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let mut note = Vec::new();
        record::put_record(RecordAddress::default(), &wire::encode(&mark), &mut note);
        let replaced = replace_file(&*self.disk, IMPORT_FILE, &note).and_then(|()| replace_store());
        self.appender.lock().has_import_file = true;
        replaced?;
        let LogIndex { log_epoch, decided, .. } = self.contents.lock().index;
        let is_emptied = mark.position == Position(0) && decided > Position(0);
        if is_emptied {
            // So that every segment so far can be trimmed. If there is no room for this, the last one stays.
            let mut appender = self.appender.lock();
            appender.segment = None;
            let nothing = Splice { log_epoch, tail: Tail::default(), decided: mark.position };
            self.append(&mut appender, &[&nothing])
                .or_else(|error| if is_full(&error) { Ok(()) } else { Err(error) })?;
        }
        let index = &mut self.contents.lock().index;
        if is_emptied || !index.holds(mark) {
            index.start_afresh(mark);
        }
        index.decided = mark.position;
        Ok(())
    }

    /// Deletes every segment, to make room for the [import](Self::import) that must follow. A crash leaves an older disk,
    /// or a store that has lost its log.
    pub fn discard(&self) -> io::Result<()> {
        let mut appender = self.appender.lock();
        appender.segment = None;
        let mut contents = self.contents.lock();
        let decided = contents.index.mark_at(contents.index.decided).expect("the log holds what is decided");
        contents.index.start_afresh(decided);
        let segments = std::mem::take(&mut contents.segments);
        drop(contents);
        segments.into_keys().rev().try_for_each(|number| self.disk.remove(&segment_name(number)))?;
        self.disk.sync_folder(FOLDER)
    }

    pub fn look_for_cuts(&self) -> io::Result<()> {
        self.cuts.look(&*self.disk)
    }

    pub fn disk_bytes(&self) -> u64 {
        self.contents.lock().segments.values().map(|(_, bytes)| bytes).sum()
    }

    /// Deletes the segments that were set aside, but for a copy of their undecided batches that are `unheld` by the view.
    pub fn discard_damaged<'a>(&self, unheld: impl Iterator<Item = &'a Undecided>) -> io::Result<()> {
        for (log_epoch, tail) in unheld {
            self.cuts.keep(&*self.disk, *log_epoch, tail.clone())?;
        }
        let numbers = record::segment_numbers(&*self.disk, ASIDE_SUFFIX)?;
        numbers.into_iter().try_for_each(|number| self.disk.remove(&file_name(number, ASIDE_SUFFIX)))
    }

    /// Reads the first segment after `after` from the disk itself, and returns its number.
    pub fn scrub(&self, after: u64) -> Option<u64> {
        let contents = self.contents.lock();
        let (&number, (file, _)) = contents.segments.range(after + 1..).next()?;
        let (file, last) = (file.clone(), contents.index.last_record_in(number));
        drop(contents);
        if last.is_some_and(|last| !record::is_intact_through(&*file, last).is_ok_and(|is_intact| is_intact)) {
            tracing::error!(segment = segment_name(number), "the log is damaged, or cannot be read");
            let damaged = &mut self.contents.lock().damaged_segment;
            *damaged = number.max(*damaged);
        }
        Some(number)
    }

    /// Has the next [`Self::is_in_place`] read the promise from the disk itself.
    pub fn scrub_promise(&self) {
        let promised = self.promised.lock().clone();
        promised.forget_cached();
    }

    pub fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.disk.space()?.free_bytes)
    }

    /// Whether under an eighth of the disk is free, and under a GiB.
    pub fn is_nearly_full(&self) -> bool {
        self.disk.space().is_ok_and(|space| space.free_bytes < (space.total_bytes / 8).min(1 << 30))
    }

    pub fn is_full(&self) -> bool {
        self.contents.lock().is_full
    }

    pub fn is_damaged(&self) -> bool {
        self.contents.lock().is_damaged()
    }

    /// Whether a restart would find all of the files that we are writing to.
    pub fn is_in_place(&self) -> bool {
        let is_whole = |number, (file, bytes): &(Arc<dyn File>, u64)| {
            is_named(&*self.disk, &segment_name(number), &**file) && !file.size().is_ok_and(|size| size < *bytes)
        };
        let segments = self.contents.lock().segments.clone();
        // One may have been trimmed meanwhile.
        let is_kept = |number| self.contents.lock().segments.contains_key(number);
        let promised = self.promised.lock().clone();
        self.disk.is_in_place()
            && promised.is_in_place(&*self.disk)
            && segments.iter().all(|(number, segment)| is_whole(*number, segment) || !is_kept(number))
    }

    pub fn hold(&self, after: Position) -> Hold {
        let hold = Arc::new(after);
        let holds = &mut self.contents.lock().holds;
        holds.retain(|hold| hold.strong_count() > 0);
        holds.push(Arc::downgrade(&hold));
        hold
    }

    /// Removes old segments that the store has flushed, and that the other namenodes, which have got as far as `others`,
    /// no longer need. One that is too far behind must fetch a checkpoint anyway, so nothing is kept for it; nor for
    /// anyone when space is short. A crash may bring any segment back, which does no harm.
    pub fn trim(&self, flushed: impl FnOnce() -> Position, others: &[Position], is_store_full: bool) -> io::Result<()> {
        // An absence never takes more of the disk than it leaves free, and what is kept just in case takes far less.
        let free_bytes = self.free_bytes()?;
        let absence_bytes_max = self.absence_bytes_max.min(free_bytes);
        let slack_bytes = free_bytes.saturating_sub(self.segment_bytes);
        let retained_bytes = self.retained_bytes.min(slack_bytes / 4);
        let mut contents = self.contents.lock();
        contents.slack_bytes = slack_bytes;
        let is_short = contents.is_full || is_store_full || contents.is_damaged();
        let held = contents.holds.iter().filter_map(Weak::upgrade).map(|hold| *hold);
        let awaited = others.iter().copied().filter(|other| contents.can_keep(*other, absence_bytes_max));
        let wanted = held.chain(awaited).filter(|_| !is_short);
        let first_needed = contents.index.first_segment_needed(wanted.fold(flushed(), Position::min));
        let mut spare_bytes = 0;
        let mut is_retained = |bytes: u64| {
            spare_bytes += bytes;
            !is_short && spare_bytes <= retained_bytes
        };
        let spare = contents.segments.range(..first_needed).rev().skip_while(|(_, (_, bytes))| is_retained(*bytes));
        let doomed: Vec<_> = spare.map(|(number, (file, _))| (*number, file.clone())).collect();
        for (number, _) in doomed.iter().rev() {
            contents.segments.remove(number);
            contents.index.forget_segment(*number);
        }
        drop(contents);
        doomed.into_iter().rev().try_for_each(|(number, _)| self.disk.remove(&segment_name(number)))
    }
}

pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

fn read_import(disk: &dyn Disk) -> io::Result<Option<Mark>> {
    let note = match disk.open(IMPORT_FILE) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        file => file?.read_all()?,
    };
    Ok(record::parse_record(RecordAddress::default(), &note).and_then(|mark| wire::decode(mark).ok()))
}

/// What the segments that were set aside show to have been decided, the last such batch of each epoch, and what follows.
fn read_set_aside(disk: &dyn Disk) -> io::Result<(Past, Vec<Mark>, Vec<Undecided>)> {
    let (mut past, mut last, mut contents) = (Past::default(), BTreeMap::new(), LogContents::default());
    let undecided_in = |contents: &LogContents| contents.rest_after(contents.index.mark_at(contents.index.decided)?);
    let mut ends = Vec::new();
    for number in record::segment_numbers(disk, ASIDE_SUFFIX)? {
        let file = disk.open(&file_name(number, ASIDE_SUFFIX))?;
        contents.segments.insert(number, (file.clone(), 0));
        record::scan_segment(number, &*file, |place, splice| {
            // Another log begins, or this one has a gap.
            if !contents.index.holds(splice.tail.after) || splice.tail.after.position < contents.index.decided {
                ends.extend(undecided_in(&contents));
            }
            let index = &mut contents.index;
            index.splice(place, &splice);
            index.decided = splice.decided.max(index.first_position());
            if let Some(mark) = index.mark_at(splice.decided).filter(|mark| mark.born != Epoch::default())
                && last.get(&mark.born).is_none_or(|known: &Mark| known.position < mark.position)
            {
                last.insert(mark.born, mark);
            }
            if splice.decided > Position(0) {
                past = past.and(Past { origin: splice.tail.last().origin, position: splice.decided });
            }
        })?;
    }
    ends.extend(undecided_in(&contents));
    let undecided = ends.into_iter().map(|(log_epoch, reading)| Ok((log_epoch, reading.read(usize::MAX)?)));
    Ok((past, last.into_values().collect(), undecided.collect::<io::Result<_>>()?))
}

/// Batches that have been looked up, to be read without the lock.
struct PendingRead {
    after: Mark,
    places: Vec<RecordAddress>,
    files: BTreeMap<u64, Arc<dyn File>>,
}

impl LogContents {
    fn is_damaged(&self) -> bool {
        self.segments.first_key_value().is_some_and(|(first, _)| *first <= self.damaged_segment)
    }

    /// Whether the batches that follow `after` are all here, and within the bounds on an absence.
    fn can_keep(&self, after: Position, bytes_max: u64) -> bool {
        let segments = self.segments.range(self.index.first_segment_needed(after)..);
        after >= self.index.first_position()
            && self.index.length().0.saturating_sub(after.0) <= ABSENCE_BATCHES_MAX
            && segments.map(|(_, (_, bytes))| bytes).sum::<u64>() <= bytes_max
    }

    fn reading(&self, after: Mark, through: Position) -> PendingRead {
        let count = through.0.saturating_sub(after.position.0).min(READ_BATCHES_MAX as u64) as usize;
        self.reading_of(after, count)
    }

    /// The log epoch and all the batches that follow `after`, if there are any.
    fn rest_after(&self, after: Mark) -> Option<(Epoch, PendingRead)> {
        let has_more = after.position < self.index.length() && self.index.holds(after);
        has_more.then(|| (self.index.log_epoch, self.reading_of(after, usize::MAX)))
    }

    fn reading_of(&self, after: Mark, count: usize) -> PendingRead {
        let places = self.index.places_after(after.position).take(count).collect();
        let files = self.segments.iter().map(|(number, (file, _))| (*number, file.clone())).collect();
        PendingRead { after, places, files }
    }
}

impl PendingRead {
    fn read(self, bytes: usize) -> io::Result<Tail> {
        let mut tail = Tail { after: self.after, entries: Vec::new() };
        let mut read_bytes = 0;
        for run in self.places.chunk_by(|a, b| a == b) {
            let record = record::read_splice(&*self.files[&run[0].segment], run[0])?.tail;
            let skipped = self.after.position.0 + tail.entries.len() as u64 - record.after.position.0;
            for entry in record.entries.into_iter().skip(skipped as usize).take(run.len()) {
                read_bytes += entry.batch.len();
                tail.entries.push(entry);
                if read_bytes >= bytes {
                    return Ok(tail);
                }
            }
        }
        Ok(tail)
    }
}
