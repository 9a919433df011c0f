//! Putting a copy of [`cut`] batches back into a log, for an operator who wants them to count.

use std::io;

use pactfs_commit::{LogWrite, Past, Splice, Tail};
use pactfs_types::Position;

use super::{DiskLog, cut};

/// Appends the batches of a copy to `log`, as decided, and returns the position of the last. It changes nothing if they do
/// not join on, or would replace a decided batch. Doing it again does no harm.
pub fn recover_cut(log: &DiskLog, copy: &[u8]) -> io::Result<Position> {
    let refuse = |why: String| Err(io::Error::other(why));
    let Some(Splice { log_epoch, tail, .. }) = cut::read(copy) else {
        return refuse("it is not a `.cut` file, or is damaged".into());
    };
    let (ours, last) = (log.stored()?, tail.last());
    let (decided, end) = (ours.undecided.after, ours.undecided.last());
    if Past::from(end).is_foreign_to(last.into()) {
        return refuse("it belongs to another filesystem".into());
    }
    let shared = tail.marks().enumerate().filter(|(_, mark)| log.mark_at(mark.position) == Some(*mark)).last();
    let tail = match shared {
        Some((_, after)) if after == last => Tail { after: end, entries: Vec::new() },
        Some((held, after)) if after.position >= decided.position => {
            Tail { after, entries: tail.entries[held..].to_vec() }
        }
        _ if end.position < tail.after.position => {
            let (end, after) = (end.position, tail.after.position);
            return refuse(format!("it follows batch {after}, and this log ends at {end}; restore a newer backup"));
        }
        _ => return refuse("this log has other commits in its place; restore a backup from before those".into()),
    };
    let log_epoch = log_epoch.max(ours.log_epoch);
    let splice = Splice { log_epoch, tail, decided: last.position.max(decided.position) };
    log.write(&[LogWrite::Promise(log_epoch.max(ours.promise)), LogWrite::Splice(splice)])?;
    Ok(last.position)
}
