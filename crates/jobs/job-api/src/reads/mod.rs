//! What a job's tasks have seen of the filesystem, through `data` or their transactions, and whether it is still so.
//!
//! A task's [`Footprint`] holds only its questions and changes. Before the attempt commits, its worker [retraces](retracing)
//! them, and records what the task found under each name that it used, and what it leaves under each that it changed. Those
//! are the answers that the task had: `data` shows a snapshot, and a transaction commits only if what it read is unchanged.
//!
//! When the job ends, its tasks' records are played in the order of their commits onto one [picture] of the filesystem.
//! **Only the job's own changes alter the picture, so wherever a task or the present shows something else, somebody else has
//! been at work.** The last picture is [settled](Settled::new) into questions with their answers. To tell whether a fresh run
//! would see the same, a scheduler puts those once more.

mod digests;
mod picture;
mod remains;
mod retracing;
mod settling;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;

use pactfs_client::{Aspect, Footprint, Look};
use pactfs_types::{FsPath, InodeId, Position, Result, TxnId};
use serde::{Deserialize, Serialize};

use digests::{Ask, Digest, Thing};
use picture::Picture;
pub use settling::{Ending, Settled};

/// Its paths have no link on the way, and none is [internal](Footprint::is_internal).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reads {
    /// What was there before the task's transaction, in order.
    pub seen: Vec<Arc<Sighting>>,
    /// Of that transaction.
    pub snapshot: Position,
    /// What `data` showed, likewise.
    pub pinned: Vec<Arc<Sighting>>,
    pub pinned_at: Position,
    /// What has each name that its transaction changes, by the path that the name has afterwards.
    pub left: BTreeMap<FsPath, Left>,
    /// There was too much to record, so any change may matter.
    pub is_partial: bool,
    /// If they were too many for a note, all of the above are in a file of their own, and this is its hash.
    pub filed: Option<[u8; 32]>,
    /// Of a task that has a record, once that has been read: its transaction, and when that committed.
    #[serde(skip)]
    pub commit: Option<(TxnId, Position)>,
}

/// The first two also say that each name on the way is a folder's.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Sighting {
    Name(FsPath, Thing, Heed),
    /// Of one folder. A tree has one for each.
    Listing(FsPath, Aspect, Digest),
    /// One that led past a missing name, or to what the task itself had put there.
    Question(FsPath, Aspect),
    /// Of snapshots, or of the note of what another sighting has found. With [`WRITTEN`], the task changes that in place.
    Other(Look, Digest),
    /// Of each folder that it has passed, in a tree that it removes whole. These come last.
    Removed(FsPath, InodeId),
}

const WRITTEN: Aspect = Aspect::Target;

/// How much a task has made of a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Heed {
    /// It has only written there, or further down.
    Passed,
    Looked,
    /// It would have followed a link there.
    Followed,
    /// It has found it missing, other than in making it. A kernel stops there, so it may have wanted anything below.
    Missed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Left {
    /// Anything but a folder.
    Thing(Thing),
    /// A new one.
    Folder,
    /// A missing parent, which is merged with one that has been made meanwhile.
    Parent,
    /// The folder that had this path.
    Moved(FsPath),
}

impl Reads {
    pub fn partial() -> Self {
        Self { is_partial: true, ..Self::default() }
    }

    pub fn has_looked(&self) -> bool {
        let is_look = |sighting: &Arc<Sighting>| {
            !matches!(
                **sighting,
                Sighting::Name(.., Heed::Passed) | Sighting::Removed(..) | Sighting::Other(Look::At(_, WRITTEN), _)
            )
        };
        self.is_partial || self.filed.is_some() || self.seen.iter().chain(&self.pinned).any(is_look)
    }

    /// Of a transaction that is `own`. `now` must be outside that, where it adds nothing that could conflict.
    pub async fn of_transaction(now: &impl Ask, own: &impl Ask, footprint: Footprint) -> Result<Self> {
        Ok(retracing::retrace(now, own, footprint).await?.unwrap_or_else(Self::partial))
    }

    /// Adds what the task has seen through `data`, which shows what was `pinned` at `position`.
    pub async fn add_pinned(&mut self, pinned: &impl Ask, position: Position, footprint: Footprint) -> Result<()> {
        let Self { seen, is_partial, .. } = Self::of_transaction(pinned, pinned, footprint).await?;
        if !seen.is_empty() {
            (self.pinned, self.pinned_at) = (seen, position);
        }
        self.is_partial |= is_partial;
        Ok(())
    }
}

/// What the tasks of a job that was resumed at `pin` have been shown of its own earlier changes, in words that name it.
///
/// Its input and `data` must show none, and in an unbroken run they do not.
pub async fn own_change_shown(tasks: &[Reads], pin: Position) -> Option<String> {
    let has_used_transaction = |task: &Reads| !task.seen.is_empty() && task.commit.is_some_and(|(_, at)| at <= pin);
    if !tasks.iter().any(has_used_transaction) {
        return None;
    }
    match Picture::of(&Vec::from_iter(tasks), pin).await {
        Some(picture) => Some(format!(
            "the job itself changed {} before it was resumed, and its input and `data` must show none of its changes",
            picture.own_change_shown?
        )),
        None => Some("its tasks looked at too many files to tell whether they were shown its own changes".to_owned()),
    }
}
