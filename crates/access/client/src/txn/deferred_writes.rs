//! Deferred writes: a step that is known to succeed is reported done at once, and travels with the next request.
//!
//! A write at an offset reads nothing of its file. So once one has succeeded the next must too, unless the transaction
//! itself has changed a name or a permission in between. For example, a task patches 100 ranges of one file. The first
//! write waits for the coordinator's answer, and the others are only queued. If the task then renames something, its
//! next write waits again. A task that reads the file first need not wait even once, since that answer says whether it may write.
//!
//! The coordinator still runs every step. If a deferred one fails after all, the transaction does not commit.
//! [`new_folders`](super::new_folders) finds a second kind of step that can be deferred.

use pactfs_types::FsPath;
use pactfs_types::op::{Answer, FILE_BYTES_MAX, IfExists, Op, Step, WriteAt};

use super::new_folders::{MkdirTrial, NewFolders};

const FILES_MAX: usize = 16;

/// Predicts which of one transaction's steps cannot fail.
#[derive(Default)]
pub struct DeferredWrites {
    /// Those to which a write has succeeded since the last change, newest first.
    files: Vec<FsPath>,
    /// Counts the steps queued that might have changed what a path means.
    changes: u64,
    new_folders: NewFolders,
}

pub enum Prediction {
    /// The steps cannot fail.
    Certain,
    /// If they succeed, give this to [`DeferredWrites::confirm`].
    Trial(Trial),
    Other,
}

/// A step whose success will let later ones be deferred.
pub enum Trial {
    /// A write to the file, or a read whose answer may say that one would succeed.
    Write {
        file: FsPath,
        changes: u64,
    },
    Mkdir(MkdirTrial),
}

impl DeferredWrites {
    /// Call this with all steps, in the order in which they are queued.
    pub fn predict(&mut self, steps: &[Step]) -> Prediction {
        let patched = if let [step] = steps { file_patched_by(step) } else { None };
        if patched.is_some_and(|file| self.files.contains(file)) {
            return Prediction::Certain;
        }
        if patched.is_none() && !steps.iter().flatten().all(Op::only_reads) {
            self.changes += 1;
            self.files.clear();
        }
        if self.new_folders.follow(steps) {
            return Prediction::Certain;
        }
        let write = patched
            .or_else(|| file_read_by(steps))
            .map(|file| Trial::Write { file: file.clone(), changes: self.changes });
        write.or_else(|| self.new_folders.trial(steps).map(Trial::Mkdir)).map_or(Prediction::Other, Prediction::Trial)
    }

    pub fn confirm(&mut self, trial: Trial, answers: &[Answer]) {
        let is_writable = match answers {
            [Answer::Located(located), ..] => located.is_writable,
            _ => true,
        };
        match trial {
            Trial::Write { file, changes } if is_writable && changes == self.changes && !self.files.contains(&file) => {
                self.files.insert(0, file);
                self.files.truncate(FILES_MAX);
            }
            Trial::Write { .. } => {}
            Trial::Mkdir(trial) => self.new_folders.confirm(trial),
        }
    }
}

fn file_read_by(steps: &[Step]) -> Option<&FsPath> {
    let [step] = steps else { return None };
    let ([Op::Locate { path, .. }] | [Op::Locate { path, .. }, Op::Map { .. }]) = &step[..] else { return None };
    Some(path)
}

/// The file, if `step` does nothing but write some bytes to it at a possible offset, making it if need be.
pub(super) fn file_patched_by(step: &Step) -> Option<&FsPath> {
    let (Op::Write { path, at: WriteAt::Offset(offset), pieces }, before) = step.split_last()? else { return None };
    let bytes: u64 = pieces.iter().map(|piece| u64::from(piece.bytes)).sum();
    let fits = bytes > 0 && offset.checked_add(bytes).is_some_and(|end| end <= FILE_BYTES_MAX);
    let only_makes_it =
        |op: &Op| matches!(op, Op::Create { path: made, if_exists: IfExists::Keep, mode: None } if made == path);
    (fits && before.iter().all(only_makes_it)).then_some(path)
}

#[cfg(test)]
mod tests {
    use pactfs_types::op::{Piece, Removal};

    use super::*;

    fn write(offset: u64) -> Vec<Step> {
        let pieces = vec![Piece { block_index: 0, offset: 0, bytes: 10 }];
        vec![vec![Op::Write { path: "/a".parse().unwrap(), at: WriteAt::Offset(offset), pieces }]]
    }

    fn trial(deferred: &mut DeferredWrites) -> Trial {
        let Prediction::Trial(trial) = deferred.predict(&write(0)) else { panic!("the write is taken on trust") };
        trial
    }

    #[test]
    fn writes_are_deferred_only_until_something_else_changes() {
        let remove = [vec![Op::Remove { path: "/a".parse().unwrap(), what: Removal::File }]];
        let mut deferred = DeferredWrites::default();
        let overtaken = trial(&mut deferred);
        deferred.predict(&remove);
        deferred.confirm(overtaken, &[Answer::Done]);

        let fresh = trial(&mut deferred);
        deferred.confirm(fresh, &[Answer::Done]);
        assert!(matches!(deferred.predict(&write(5)), Prediction::Certain));
        assert!(matches!(deferred.predict(&write(FILE_BYTES_MAX)), Prediction::Other));
        trial(&mut deferred);
    }
}
