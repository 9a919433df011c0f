//! Deferred writes in the folders that a transaction has made itself.
//!
//! Nobody else can see such a folder, and it began empty. So we know every name in it, and can tell that making,
//! writing, renaming or removing a file there will succeed. Such a step is [deferred](super::deferred_writes). For
//! example, after `mkdir /out` has succeeded, creating `/out/a.tmp`, writing it and renaming it to `/out/a` need no
//! round trip.
//!
//! We follow only the commonest operations, on plain files and on folders that their owner may write. After any other
//! change we forget everything, since that change may have reached one of these folders through a link. A default ACL
//! that keeps owners out of their own new files proves us wrong. The transaction then fails at a later step.

use std::collections::BTreeMap;

use pactfs_types::FsPath;
use pactfs_types::op::{FILE_BYTES_MAX, IfExists, Kind, Op, Removal, Step, WriteAt};

/// A larger step is not deferred, because many deferred steps share one request.
const STEP_OPS_MAX: usize = 8;
/// A transaction that has sent more operations and pieces than this defers no more. It may be near the limit on its
/// size, and should hear of that from the step that passes it.
const WORK_MAX: usize = 4096;

#[derive(Default)]
pub struct NewFolders {
    /// The folders, and everything in them.
    known: BTreeMap<FsPath, Kind>,
    /// The operations and pieces in all the changes queued so far.
    work: usize,
}

/// A `mkdir` whose answer is awaited.
pub struct MkdirTrial {
    folder: FsPath,
    work: usize,
}

impl NewFolders {
    /// Call this with all steps, in the order in which they are queued. True if they are certain to succeed.
    pub fn follow(&mut self, steps: &[Step]) -> bool {
        if steps.iter().flatten().all(Op::only_reads) {
            return false;
        }
        let pieces = |op: &Op| if let Op::Write { pieces, .. } = op { pieces.len() } else { 0 };
        self.work += steps.iter().flatten().map(|op| 1 + pieces(op)).sum::<usize>();
        let is_certain = matches!(steps, [step] if step.len() <= STEP_OPS_MAX && self.work <= WORK_MAX)
            && steps[0].iter().all(|op| self.apply(op).is_some());
        if !is_certain {
            self.known.clear();
        }
        is_certain
    }

    /// If the steps that were last followed succeed, give this to [`Self::confirm`].
    pub fn trial(&self, steps: &[Step]) -> Option<MkdirTrial> {
        let [step] = steps else { return None };
        let [Op::Mkdir { path, parents: false, mode }] = &step[..] else { return None };
        gives_owner(*mode, 0o700).then(|| MkdirTrial { folder: path.clone().without_final_slash(), work: self.work })
    }

    pub fn confirm(&mut self, trial: MkdirTrial) {
        if trial.work == self.work {
            self.known.insert(trial.folder, Kind::Dir);
        }
    }

    /// `None` if we cannot tell that it will succeed.
    fn apply(&mut self, op: &Op) -> Option<()> {
        match op {
            Op::Mkdir { path, parents: true, .. } if self.known.get(path) == Some(&Kind::Dir) => {}
            Op::Mkdir { path, mode, .. } if gives_owner(*mode, 0o700) && self.is_vacant(path) => {
                self.known.insert(path.clone(), Kind::Dir);
            }
            Op::Create { path, if_exists, mode }
                if gives_owner(*mode, 0o200) && self.takes_file(path, *if_exists != IfExists::Refuse) =>
            {
                self.known.insert(path.clone(), Kind::File);
            }
            Op::Write { path, at: WriteAt::Offset(offset), .. }
                if self.is_file(path) && *offset < FILE_BYTES_MAX / 2 => {}
            Op::SetAttributes { path, change } if change.sets_only_times() && self.is_file(path) => {}
            Op::Rename { from, to, replace } if self.is_file(from) && self.takes_file(to, *replace) => {
                self.known.remove(from);
                self.known.insert(to.clone(), Kind::File);
            }
            Op::Remove { path, what } if self.is_file(path) && *what != Removal::EmptyFolder => {
                self.known.remove(path);
            }
            _ => return None,
        }
        Some(())
    }

    fn is_file(&self, path: &FsPath) -> bool {
        self.known.get(path) == Some(&Kind::File)
    }

    /// A path with a final slash is never known, since it is a second key for one name, and cannot be a file's.
    fn is_vacant(&self, path: &FsPath) -> bool {
        !path.must_be_folder()
            && !self.known.contains_key(path)
            && path.parent().is_some_and(|parent| self.known.get(&parent) == Some(&Kind::Dir))
    }

    fn takes_file(&self, path: &FsPath, may_exist: bool) -> bool {
        self.is_vacant(path) || (may_exist && self.is_file(path))
    }
}

fn gives_owner(mode: Option<u16>, rights: u16) -> bool {
    mode.is_none_or(|mode| mode <= 0o7777 && mode & rights == rights)
}

#[cfg(test)]
mod tests {
    use pactfs_types::op::AttributeChange;
    use std::sync::Arc;

    use pactfs_namespace::{Sequencer, Snapshot, Transaction};
    use pactfs_store::Store;
    use pactfs_types::op::Piece;
    use pactfs_types::{FilesystemId, TxnId, User};
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// `/l` is often a link to `/d`, so that one folder has two paths.
    const PATHS: [&str; 13] =
        ["/d/", "/d/a/", "/d/a/.", "/d", "/d", "/d/a", "/d/a", "/d/a", "/d/b", "/d/b", "/d/a/c", "/l", "/l/a"];

    fn random_op(random: &mut SmallRng) -> Op {
        let [path, to] = [(); 2].map(|()| PATHS.choose(random).unwrap().parse::<FsPath>().unwrap());
        let mode = *[None, None, None, Some(0o755), Some(0o500), Some(0o1703), Some(0o10700)].choose(random).unwrap();
        let exists = [IfExists::Refuse, IfExists::Keep, IfExists::Truncate, IfExists::Overwrite];
        let removals = [Removal::File, Removal::EmptyFolder, Removal::FileOrEmptyFolder, Removal::Tree];
        match random.random_range(0..24) {
            0..5 => Op::Mkdir { path, parents: random.random_bool(0.3), mode },
            5..12 => Op::Create { path, if_exists: *exists.choose(random).unwrap(), mode },
            12..15 => {
                let at = [WriteAt::Offset(0), WriteAt::Offset(FILE_BYTES_MAX), WriteAt::End];
                let pieces = vec![Piece { block_index: 0, offset: 0, bytes: 1 }];
                Op::Write { path, at: *at.choose(random).unwrap(), pieces }
            }
            15..19 => Op::Rename { from: path, to, replace: random.random() },
            19..21 => Op::Remove { path, what: *removals.choose(random).unwrap() },
            21 => Op::SetAttributes { path, change: AttributeChange { mode, mtime_ns: Some(1), ..Default::default() } },
            22 => Op::Symlink { target: "/d".into(), path: "/l".parse().unwrap() },
            _ => Op::Stat { path, follow: true },
        }
    }

    #[test]
    fn every_step_that_is_called_certain_succeeds_in_the_real_namespace() {
        let store = Store::in_memory();
        let mut sequencer = Sequencer::new(store.clone());
        sequencer.draft(0).format(FilesystemId(1), 3);
        let (position, batch) = sequencer.seal().unwrap();
        store.apply(position, &batch);
        let user = Arc::new(User { name: "ada".into(), groups: Vec::new(), superuser: false });

        let (mut random, mut certain) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..80_000 {
            let mut real = Transaction::new(TxnId::default(), user.clone(), Snapshot::new(store.clone(), position), 0);
            let (mut folders, mut history) = (NewFolders::default(), Vec::new());
            let (mut step, mut unconfirmed) =
                (vec![Op::Mkdir { path: "/d".parse().unwrap(), parents: false, mode: None }], None);
            for _ in 0..8 {
                let steps = [step];
                let (is_certain, result) = (folders.follow(&steps), real.run(&steps[0]));
                assert!(!is_certain || result.is_ok(), "{steps:?} gave {result:?} after {history:?}");
                certain += usize::from(is_certain);
                // Another caller's step may be queued before the answer comes.
                let trial = folders.trial(&steps).filter(|_| result.is_ok());
                unconfirmed.take().into_iter().for_each(|trial| folders.confirm(trial));
                match trial {
                    Some(trial) if random.random_bool(0.8) => folders.confirm(trial),
                    trial => unconfirmed = trial,
                }
                history.push(steps);
                step = (0..*[1, 1, 1, 2].choose(&mut random).unwrap()).map(|_| random_op(&mut random)).collect();
            }
        }
        assert!(certain > 3000, "only {certain} steps were certain");
    }
}
