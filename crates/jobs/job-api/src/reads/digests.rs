//! Putting the questions of a [`Settled`](super::Settled) record, and what is kept of the answers.
//!
//! Only the records of release 0.1.0 have listings of more than names, and whole trees.

use std::collections::BTreeMap;
use std::num::Wrapping;

use pactfs_client::{Aspect, Files, Look};
use pactfs_types::op::{Answer, Detail, Entry, JOB_SNAPSHOT_PREFIX, Kind, Op, PAGE_MAX, Stat, Step, StepResult};
use pactfs_types::used_rows::{BytesVersion, Occupant, digest, listing_share};
use pactfs_types::{Error, ErrorKind, FsPath, InodeId, Position, Result, TxnId};
use serde::{Deserialize, Serialize};

const LOOKS_AT_ONCE: usize = 256;
/// A folder with no more names than this is listed in the same request as other looks.
const FEW_NAMES: u32 = 64;
/// The bound for the folders in a tree that have been seen and not yet listed. No tree that a record holds has so many.
const UNLISTED_BYTES_MAX: usize = 64 << 20;

/// A hash of an answer. A listing's is a sum, in which each name has its share.
pub type Digest = Wrapping<u64>;
/// The digest of a name that nothing has, and of a listing with nothing in it.
pub(super) const NOTHING: Digest = Wrapping(0);

/// Whatever answers questions about files.
pub trait Ask: Sync {
    fn ask(&self, steps: Vec<Step>) -> impl Future<Output = Result<Vec<StepResult>>> + Send;
}

impl Ask for Files {
    fn ask(&self, steps: Vec<Step>) -> impl Future<Output = Result<Vec<StepResult>>> + Send {
        self.run_steps(steps)
    }
}

/// What has a name. A folder is known only by what is in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Thing {
    Nothing,
    Folder,
    /// With the digest of its target.
    Link(Digest),
    File(InodeId, Version),
    Refusal(Digest),
    /// Since format 2.
    Fifo,
    /// Since format 2.
    Socket,
}

/// Files are compared by version, never by time. See [`Stat`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version {
    pub changed_by: TxnId,
    pub changed: Position,
    pub changed_before_job: Position,
}

/// What has a name, or why that cannot be told.
pub(super) type Found = Result<Stat, ErrorKind>;

impl From<Occupant> for Thing {
    fn from(occupant: Occupant) -> Self {
        match occupant {
            Occupant::Nothing => Self::Nothing,
            Occupant::Folder(_) => Self::Folder,
            Occupant::File(inode, BytesVersion { changed, changed_by, changed_before_job }) => {
                Self::File(inode, Version { changed_by, changed, changed_before_job })
            }
            Occupant::Link(target) => Self::Link(Wrapping(target)),
            Occupant::Fifo => Self::Fifo,
            Occupant::Socket => Self::Socket,
        }
    }
}

impl Thing {
    pub(super) fn of(found: Result<&Stat, &ErrorKind>) -> Self {
        match found {
            Ok(stat) => stat.occupant().into(),
            Err(ErrorKind::NotFound | ErrorKind::NotADirectory) => Self::Nothing,
            Err(kind) => Self::Refusal(hash(kind)),
        }
    }

    pub(super) fn kind(self) -> Option<Kind> {
        match self {
            Self::Folder => Some(Kind::Dir),
            Self::Link(_) => Some(Kind::Symlink),
            Self::File(..) => Some(Kind::File),
            Self::Fifo => Some(Kind::Fifo),
            Self::Socket => Some(Kind::Socket),
            Self::Nothing | Self::Refusal(_) => None,
        }
    }

    /// The same for every version of a file.
    pub(super) fn identity(self) -> Digest {
        match self {
            Self::Nothing => NOTHING,
            Self::File(inode, _) => hash(&("file", inode)),
            other => hash(&other),
        }
    }

    /// A file's version is a share of its own, which is the same under any name.
    pub(super) fn version(self) -> Digest {
        if let Self::File(inode, version) = self { hash(&(inode, version.changed_by)) } else { NOTHING }
    }

    pub(super) fn digest(self) -> Digest {
        self.identity() + self.version()
    }

    /// In a listing of more than names. A note's is apart.
    fn share(self, name: &str) -> Digest {
        hash(&(name, self.identity())) + self.version()
    }
}

pub(super) fn hash(value: &impl Serialize) -> Digest {
    Wrapping(digest(value))
}

pub(super) fn is_listing(aspect: Aspect) -> bool {
    !matches!(aspect, Aspect::Name | Aspect::Target | Aspect::Note)
}

/// The answer to each operation, or what kind of refusal it met.
pub(super) async fn each(files: &impl Ask, ops: Vec<Op>) -> Result<Vec<Result<Answer, ErrorKind>>> {
    let mut answers = Vec::with_capacity(ops.len());
    for ops in ops.chunks(LOOKS_AT_ONCE) {
        for result in files.ask(ops.iter().map(|op| vec![op.clone()]).collect()).await? {
            answers.push(match result {
                Ok(mut answers) => Ok(answers.pop().ok_or_else(missing)?),
                Err(error) if error.kind.ends_transaction() => return Err(error),
                Err(error) => Err(error.kind),
            });
        }
    }
    Ok(answers)
}

pub(super) fn missing() -> Error {
    Error::unavailable("an answer is missing")
}

/// Calls `visit` with what has each name, in order.
pub(super) async fn find(files: &impl Ask, paths: &[FsPath], mut visit: impl FnMut(usize, Found)) -> Result<()> {
    for (chunk, paths) in paths.chunks(LOOKS_AT_ONCE).enumerate() {
        let ops = paths.iter().map(|path| Op::Stat { path: path.clone(), follow: false }).collect();
        for (index, answer) in each(files, ops).await?.into_iter().enumerate() {
            match answer {
                Ok(Answer::Stat(stat)) => visit(chunk * LOOKS_AT_ONCE + index, Ok(stat)),
                Ok(_) => return Err(missing()),
                Err(kind) => visit(chunk * LOOKS_AT_ONCE + index, Err(kind)),
            }
        }
    }
    Ok(())
}

/// The digest of each look's answer. Listings leave out `output`.
pub(super) async fn answers(files: &impl Ask, looks: &[&Look], output: Option<&FsPath>) -> Result<Vec<Digest>> {
    let mut digests = Vec::with_capacity(looks.len());
    for looks in looks.chunks(LOOKS_AT_ONCE) {
        let ask = |look: &&Look| match (*look).clone() {
            Look::At(path, Aspect::Note) => Op::ReadNote { path },
            Look::At(path, Aspect::Names) => Op::List { path, after: None, limit: FEW_NAMES, detail: Detail::Names },
            Look::At(path, aspect) => Op::Stat { path, follow: aspect != Aspect::Name },
            Look::Snapshot(_) | Look::SnapshotRights(..) => Op::ListSnapshots,
        };
        for (look, answer) in looks.iter().zip(each(files, looks.iter().map(ask).collect()).await?) {
            digests.push(match (look, answer) {
                (Look::At(path, Aspect::Tree), _) => sum_tree(files, path, output).await?,
                (Look::At(path, _), Ok(Answer::Listing(page))) if !page.more => {
                    sum_entries(&page.entries, output_in(output, path))
                }
                (Look::At(path, aspect), _) if is_listing(*aspect) => {
                    list(files, path, *aspect, output, |_| ()).await?
                }
                (_, Ok(Answer::Stat(stat))) => Thing::of(Ok(&stat)).digest(),
                (_, Ok(Answer::Note(note))) => hash(&note),
                (Look::Snapshot(wanted), Ok(Answer::Snapshots(all))) => {
                    let is_wanted =
                        |name: &String| wanted.as_ref().map_or(!name.starts_with(JOB_SNAPSHOT_PREFIX), |it| it == name);
                    let positions = all.into_iter().map(|it| (it.name, it.position));
                    hash(&BTreeMap::from_iter(positions.filter(|(name, _)| is_wanted(name))))
                }
                (_, Ok(_)) => return Err(missing()),
                (_, Err(kind)) => Thing::of(Err(&kind)).digest(),
            });
        }
    }
    Ok(digests)
}

async fn sum_tree(files: &impl Ask, top: &FsPath, output: Option<&FsPath>) -> Result<Digest> {
    let weight = |path: &FsPath| path.as_str().len() + 2 * size_of::<FsPath>();
    let (mut folders, mut sum, mut bytes) = (vec![top.clone()], NOTHING, weight(top));
    while let Some(folder) = folders.pop() {
        bytes -= weight(&folder);
        let descend = |entry: &Entry| {
            let below = folder.join(&entry.name).ok().filter(|_| entry.kind == Kind::Dir);
            if let Some(below) = below.filter(|below| Some(below) != output && bytes <= UNLISTED_BYTES_MAX) {
                bytes += weight(&below);
                folders.push(below);
            }
        };
        let listing = list(files, &folder, Aspect::Tree, output, descend).await?;
        if bytes > UNLISTED_BYTES_MAX {
            let why = "has too many folders to tell whether it has changed; submit the job with --again";
            return Err(Error::invalid(format!("{top:.200}, which a task has looked at, {why}")));
        }
        sum += if listing == NOTHING { NOTHING } else { hash(&(&folder, listing)) };
    }
    Ok(sum)
}

/// Gives the digest of one folder's listing, and calls `visit` with each entry.
pub(super) async fn list(
    files: &impl Ask,
    folder: &FsPath,
    aspect: Aspect,
    output: Option<&FsPath>,
    mut visit: impl FnMut(&Entry),
) -> Result<Digest> {
    let detail = match aspect {
        Aspect::Names => Detail::Names,
        Aspect::Entries => Detail::Stats,
        _ => Detail::StatsAndNotes,
    };
    let (left_out, mut sum, mut after) = (output_in(output, folder), NOTHING, None);
    loop {
        let ask = Op::List { path: folder.clone(), after, limit: PAGE_MAX, detail };
        let page = match each(files, vec![ask]).await?.pop() {
            Some(Ok(Answer::Listing(page))) => page,
            Some(Err(kind)) => return Ok(Thing::of(Err(&kind)).digest()),
            _ => return Err(missing()),
        };
        page.entries.iter().for_each(&mut visit);
        sum += sum_entries(&page.entries, left_out);
        after = page.entries.last().filter(|_| page.more).map(|last| last.name.clone());
        if after.is_none() {
            return Ok(sum);
        }
    }
}

fn sum_entries(entries: &[Entry], left_out: Option<&str>) -> Digest {
    let share = |Entry { name, kind, inode, stat, note }: &Entry| {
        stat.as_ref().map_or(listing_share(name, *kind), |stat| Thing::of(Ok(stat)).share(name))
            + note.as_ref().filter(|note| !note.is_empty()).map_or(NOTHING, |note| hash(&(inode, note)))
    };
    entries.iter().filter(|entry| left_out != Some(&entry.name)).map(share).sum()
}

/// The name of `output`, if that is in `folder`.
pub(super) fn output_in<'a>(output: Option<&'a FsPath>, folder: &FsPath) -> Option<&'a str> {
    output?.below(folder).filter(|name| !name.is_empty() && !name.contains('/'))
}

#[cfg(test)]
mod tests {
    use pactfs_types::op::Listing;

    use super::*;

    /// A folder with this many empty ones in it.
    struct Wide(FsPath, usize);

    impl Ask for Wide {
        async fn ask(&self, steps: Vec<Step>) -> Result<Vec<StepResult>> {
            let count = if matches!(&steps[0][0], Op::List { path, .. } if *path == self.0) { self.1 } else { 0 };
            let entry =
                |nth| Entry { name: format!("{nth}"), kind: Kind::Dir, inode: InodeId::ROOT, stat: None, note: None };
            Ok(vec![Ok(vec![Answer::Listing(Listing { entries: (0..count).map(entry).collect(), more: false })])])
        }
    }

    /// Its owner can make it grow after her job has ended, and each name of a few bytes has a path of thousands.
    #[tokio::test]
    async fn a_tree_is_not_gone_through_if_its_folders_would_fill_the_memory() {
        let top: FsPath = format!("/{}", "a".repeat(250)).repeat(16).parse().unwrap();
        sum_tree(&Wide(top.clone(), 1000), &top, None).await.unwrap();
        assert_eq!(sum_tree(&Wide(top.clone(), 20_000), &top, None).await.unwrap_err().kind, ErrorKind::Invalid);
    }
}
