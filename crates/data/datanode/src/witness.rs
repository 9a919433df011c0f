//! The datanode as a witness of the namenodes' history: the [marks](pactfs_types::history) that it keeps, and their file.
//!
//! A ticket may come from a coordinator that has been rolled back, so its mark is only added to the others. Marks are
//! dropped only when a coordinator has judged them, and answered with its own.
//!
//! No receipt is signed before a mark of its ticket's epoch is durable, which costs one fsync for each view. A client also
//! waits until the mark of its commit is, and those that wait together share one fsync. Otherwise the file is written after
//! each report, which is enough if the process dies, and synced if the report's answer told of a commit of ours, or else every
//! few seconds. It has two slots, and a sync moves on to the other. A start takes the marks of both, since an old mark does no harm.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use pactfs_host::{Disk, Host};
use pactfs_types::history::{CommitMark, HistoryMark, MARKS_MAX};
use pactfs_types::ticket::WriteTicket;
use pactfs_types::{FilesystemId, Position, Reign, wire};
use parking_lot::Mutex;
use tokio::sync::Notify;

const FILE: &str = "witness";
/// Since format 2.
const SLOT_BYTES: usize = 4096;
const SYNC_EVERY: Duration = Duration::from_secs(5);

pub struct Witness {
    state: Mutex<WitnessState>,
    wake_writer: Notify,
    wake_waiters: Notify,
}

#[derive(Default)]
struct WitnessState {
    filesystem: Option<FilesystemId>,
    /// The newest of each epoch.
    marks: Vec<HistoryMark>,
    /// Where the last orders with a mark stood. A ticket from before tells nothing new.
    ordered: (Reign, Position),
    /// A block here has been committed since the writer last looked.
    has_new_commit: bool,
    /// Counts the marks that must be durable before somebody is answered.
    urgent: u64,
    /// Its value when an epoch was last met for the first time.
    at_last_epoch: u64,
    /// The value that the last sync covered, or failed to.
    synced: u64,
    has_failed: bool,
}

impl WitnessState {
    fn add(&mut self, mark: HistoryMark) {
        let rank = |mark: &HistoryMark| (mark.batch.position, mark.generation);
        let has_room = self.marks.len() < MARKS_MAX;
        match self.marks.iter_mut().find(|known| known.batch.epoch == mark.batch.epoch) {
            Some(known) if rank(&mark) > rank(known) => *known = mark,
            None if has_room => {
                self.marks.push(mark);
                self.urgent += 1;
                self.at_last_epoch = self.urgent;
            }
            _ => {}
        }
    }

    fn add_from_client(&mut self, reign: Reign, mark: HistoryMark) {
        if reign != self.ordered.0 || mark.batch.position > self.ordered.1 {
            self.add(mark);
        }
    }
}

impl Witness {
    /// A slot that is damaged, or of another filesystem, has no marks.
    pub fn recover(disk: &dyn Disk, filesystem: Option<FilesystemId>) -> Self {
        let content = disk.open(FILE).and_then(|file| file.read_all()).unwrap_or_default();
        let ours = content.chunks(SLOT_BYTES).filter_map(decode).filter(|(theirs, _)| Some(*theirs) == filesystem);
        let mut state = WitnessState { filesystem, ..WitnessState::default() };
        ours.flat_map(|(_, marks)| marks).for_each(|mark| state.add(mark));
        Self { state: Mutex::new(state), wake_writer: Notify::new(), wake_waiters: Notify::new() }
    }

    pub fn marks(&self) -> Vec<HistoryMark> {
        self.state.lock().marks.clone()
    }

    /// The coordinator has judged the marks that were `quoted` to it, and `mark` takes their place.
    pub fn note_orders(&self, quoted: &[HistoryMark], reign: Reign, mark: HistoryMark, keeps_a_copy: bool) {
        let mut state = self.state.lock();
        state.has_new_commit |= keeps_a_copy;
        state.marks.retain(|known| known.batch.epoch == mark.batch.epoch || !quoted.contains(known));
        state.add(mark);
        state.ordered = (reign, mark.batch.position);
        self.wake_writer.notify_one();
    }

    /// Resolves when a receipt may be signed for this ticket, which is authentic.
    pub async fn note_ticket(&self, ticket: &WriteTicket) {
        let urgent = {
            let mut state = self.state.lock();
            ticket.mark.into_iter().for_each(|mark| state.add_from_client(ticket.validity.reign, mark));
            state.at_last_epoch
        };
        self.until_synced(urgent).await;
    }

    /// Returns whether this mark, which is authentic, or a later one is durable.
    pub async fn note_commit(&self, &CommitMark { reign, mark }: &CommitMark) -> bool {
        let urgent = {
            let mut state = self.state.lock();
            state.add_from_client(reign, mark);
            state.urgent += 1;
            state.urgent
        };
        self.until_synced(urgent).await;
        !self.state.lock().has_failed
    }

    async fn until_synced(&self, urgent: u64) {
        loop {
            let written = self.wake_waiters.notified();
            if self.state.lock().synced >= urgent {
                return;
            }
            self.wake_writer.notify_one();
            written.await;
        }
    }

    /// The disk now belongs to `filesystem`.
    pub fn set_filesystem(&self, filesystem: FilesystemId) {
        self.state.lock().filesystem = Some(filesystem);
    }

    /// A failure holds nothing up: a full disk needs its deletions, and the store finds a broken one by itself.
    pub async fn keep_writing(self: Arc<Self>, host: Host, disk: Arc<dyn Disk>) {
        let (mut written, mut synced) = (Vec::new(), Vec::new());
        let (mut slot, mut sync_due, mut has_failed) = (0, host.now(), false);
        loop {
            self.wake_writer.notified().await;
            let (filesystem, marks, urgent, is_awaited) = {
                let mut state = self.state.lock();
                if std::mem::take(&mut state.has_new_commit) {
                    sync_due = host.now();
                }
                (state.filesystem, state.marks.clone(), state.urgent, state.urgent > state.synced)
            };
            let syncs = marks != synced && (is_awaited || host.now() >= sync_due);
            if let Some(filesystem) = filesystem.filter(|_| syncs || marks != written) {
                let (disk, content) = (disk.clone(), encode(filesystem, &marks));
                match host.blocking(move || write(&*disk, slot, &content, syncs)).await {
                    Ok(()) if syncs => {
                        (written, synced) = (marks.clone(), marks);
                        (slot, sync_due, has_failed) = (1 - slot, host.now() + SYNC_EVERY, false);
                    }
                    Ok(()) => written = marks,
                    Err(_) if std::mem::replace(&mut has_failed, true) => {}
                    Err(error) => tracing::warn!(%error, "cannot record how far the namenodes have got"),
                }
            }
            let mut state = self.state.lock();
            (state.synced, state.has_failed) = (urgent, has_failed);
            drop(state);
            self.wake_waiters.notify_waiters();
        }
    }
}

/// A slot is a CRC-32 of its rest, which is the length of the payload as a `u16`, the payload, and zeros.
fn encode(filesystem: FilesystemId, marks: &[HistoryMark]) -> Vec<u8> {
    let payload = wire::encode(&(filesystem, marks));
    let mut rest = [&(payload.len() as u16).to_le_bytes(), &payload[..]].concat();
    rest.resize(SLOT_BYTES - size_of::<u32>(), 0);
    [&crc32fast::hash(&rest).to_le_bytes(), &rest[..]].concat()
}

fn decode(slot: &[u8]) -> Option<(FilesystemId, Vec<HistoryMark>)> {
    let (_, rest) =
        slot.split_first_chunk().filter(|(sum, rest)| u32::from_le_bytes(**sum) == crc32fast::hash(rest))?;
    let (length, payload) = rest.split_first_chunk()?;
    wire::decode(payload.get(..u16::from_le_bytes(*length).into())?).ok()
}

fn write(disk: &dyn Disk, slot: usize, content: &[u8], syncs: bool) -> io::Result<()> {
    let file = match disk.open(FILE) {
        Ok(file) if file.size()? == 2 * SLOT_BYTES as u64 => file,
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
        // Both slots take their room at once, so that a disk which fills later still has it.
        _ => return pactfs_host::replace_file(disk, FILE, &content.repeat(2)),
    };
    file.write_at((slot * SLOT_BYTES) as u64, content)?;
    if syncs { file.sync() } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use pactfs_types::Incarnation;
    use pactfs_types::history::BatchId;

    use super::*;

    #[test]
    fn the_most_marks_that_there_can_be_fit_a_slot() {
        let batch = BatchId { position: Position(u64::MAX), epoch: (u64::MAX, Incarnation(u64::MAX)) };
        let marks = vec![HistoryMark { generation: u32::MAX, batch, wall_clock_s: u64::MAX }; MARKS_MAX];
        assert_eq!(decode(&encode(FilesystemId(u64::MAX), &marks)), Some((FilesystemId(u64::MAX), marks)));
    }
}
