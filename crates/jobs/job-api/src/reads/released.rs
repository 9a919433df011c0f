//! What release 0.1.0 recorded of a task's reads. That goes by path, and is turned into rows by looking its folders up now.
//!
//! That is right unless the job has moved or removed a folder. Such a job can still be finished, and resumed by the record that
//! was made when it failed, but it is never called up to date.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pactfs_client::{Aspect, Look};
use pactfs_types::op::Stat;
use pactfs_types::used_rows::{BytesVersion, InodeChange, NameRow, Occupant, ReadRow, UsedRows};
use pactfs_types::{FsPath, InodeId, Position, Result, TxnId};
use serde::{Deserialize, Serialize};

use super::digests::{Ask, Digest, Thing, Version, find};

/// Its paths have no link on the way.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reads {
    /// What was there before the task's transaction, in order.
    pub seen: Vec<Arc<Sighting>>,
    /// That transaction's snapshot.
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
    /// It is not stored, and is not used.
    #[serde(skip)]
    pub commit: Option<(TxnId, Position)>,
}

/// The first two also say that each name on the way is a folder's.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Sighting {
    Name(FsPath, Thing, Heed),
    /// The listing of one folder. A tree has one for each.
    Listing(FsPath, Aspect, Digest),
    /// One that led past a missing name, or to what the task itself had put there.
    Question(FsPath, Aspect),
    /// A look at snapshots, or at the note of what another sighting has found. With [`WRITTEN`], the task changes that in place.
    Other(Look, Digest),
    /// A folder that it has passed, in a tree that it removes whole. These come last.
    Removed(FsPath, InodeId),
}

/// The most memory for the paths that are looked up for one job. A forged one of many short names has thousands above it.
const LOOKED_UP_BYTES_MAX: usize = 48 << 20;
const PATH_OVERHEAD_BYTES: usize = 96;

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
    /// Stands beside a record by rows, which release 0.1.0 does not see. It takes this for a task that has seen too much to
    /// record, and may have written anything.
    pub(crate) fn elsewhere() -> Self {
        let seen = vec![Arc::new(Sighting::Question(FsPath::root(), Aspect::Name))];
        Self { seen, is_partial: true, ..Self::default() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.seen.is_empty() && self.pinned.is_empty() && !self.is_partial && self.filed.is_none()
    }
}

/// One task's record, as rows.
#[derive(Default)]
pub(super) struct Converted {
    pub used: UsedRows,
    pub pinned: Vec<ReadRow>,
    /// The answers that no row stands for. They must simply stay the same.
    pub carried: Vec<(Look, Digest)>,
    pub is_partial: bool,
}

/// What has some paths now.
#[derive(Default)]
pub(super) struct Converter {
    now: BTreeMap<FsPath, Occupant>,
    bytes: usize,
}

impl Converter {
    /// Gives nothing if the job has used too many paths.
    pub async fn convert(&mut self, reads: &Reads, now: &impl Ask) -> Result<Option<Converted>> {
        if !self.look_up(reads, now).await? {
            return Ok(None);
        }
        let mut task = Converted { is_partial: reads.is_partial, ..Converted::default() };
        task.used.read = self.rows_of(&reads.seen, &mut task);
        task.pinned = self.rows_of(&reads.pinned, &mut task);
        for (path, left) in &reads.left {
            let thing = if let Left::Thing(thing) = left { *thing } else { Thing::Folder };
            let row = self.row(path, thing);
            task.is_partial |= row.is_none() || matches!(left, Left::Moved(_));
            task.used.inodes_written.extend(row.iter().map(|row| (row.folder, InodeChange::Times)));
            if *left == Left::Parent { &mut task.used.parents_made } else { &mut task.used.names_written }.extend(row);
        }
        Ok(Some(task))
    }

    async fn look_up(&mut self, reads: &Reads, now: &impl Ask) -> Result<bool> {
        let paths = reads.seen.iter().chain(&reads.pinned).filter_map(|sighting| match &**sighting {
            Sighting::Name(path, Thing::Folder, _) | Sighting::Listing(path, ..) => Some(path.clone()),
            Sighting::Other(Look::At(path, WRITTEN), _) => Some(path.clone()),
            Sighting::Name(path, ..) => path.parent(),
            _ => None,
        });
        let mut unknown = BTreeSet::new();
        for path in paths.chain(reads.left.keys().cloned()) {
            for path in std::iter::successors(Some(path), FsPath::parent) {
                let bytes = path.as_str().len() + PATH_OVERHEAD_BYTES;
                if self.now.contains_key(&path) || !unknown.insert(path) {
                    break;
                }
                self.bytes += bytes;
            }
            if self.bytes > LOOKED_UP_BYTES_MAX {
                return Ok(false);
            }
        }
        let (paths, mut occupants) = (Vec::from_iter(unknown), Vec::new());
        find(now, &paths, |_, found| occupants.push(found.as_ref().map_or(Occupant::Nothing, Stat::occupant))).await?;
        self.now.extend(paths.into_iter().zip(occupants));
        Ok(true)
    }

    fn rows_of(&self, sightings: &[Arc<Sighting>], task: &mut Converted) -> Vec<ReadRow> {
        let (mut rows, mut climbed) = (BTreeSet::new(), BTreeSet::new());
        for sighting in sightings {
            let (path, thing, is_look) = match &**sighting {
                Sighting::Name(_, Thing::Refusal(_), _) | Sighting::Question(..) => continue,
                Sighting::Name(path, thing, heed) => (path, *thing, *heed > Heed::Passed),
                Sighting::Listing(path, Aspect::Names, sum) => {
                    rows.extend(self.folder(path).map(|folder| ReadRow::Listing(folder, sum.0)));
                    (path, Thing::Folder, true)
                }
                // The folders in a tree each have their own.
                Sighting::Listing(path, aspect, sum) => {
                    task.carried.push((Look::At(path.clone(), Aspect::Notes.min(*aspect)), *sum));
                    continue;
                }
                Sighting::Other(Look::At(path, WRITTEN), _) => {
                    let now = self.now[path];
                    let change =
                        if let Occupant::File(..) = now { InodeChange::Bytes } else { InodeChange::Permissions };
                    task.used.inodes_written.extend(now.inode().map(|inode| (inode, change)));
                    continue;
                }
                Sighting::Other(look, digest) => {
                    task.carried.push((look.clone(), *digest));
                    continue;
                }
                Sighting::Removed(..) => {
                    task.is_partial = true;
                    continue;
                }
            };
            let above = std::iter::successors(path.parent(), FsPath::parent);
            let is_new =
                |above: &FsPath| self.now.get_key_value(above).is_none_or(|it| climbed.insert((it.0, is_look)));
            let above = above.take_while(is_new).map(|above| (above, Thing::Folder));
            for (path, thing) in above.chain([(path.clone(), thing)]).filter(|(path, _)| path.parent().is_some()) {
                match self.row(&path, thing) {
                    // It may be a parent, which is merged with one that another task has made.
                    Some(_) if !is_look && thing == Thing::Nothing => {}
                    Some(row) => _ = rows.insert(if is_look { ReadRow::Name(row) } else { ReadRow::Passed(row) }),
                    None => task.is_partial = true,
                }
            }
        }
        rows.into_iter().collect()
    }

    fn folder(&self, path: &FsPath) -> Option<InodeId> {
        if let Occupant::Folder(folder) = self.now.get(path)? { Some(*folder) } else { None }
    }

    fn row(&self, path: &FsPath, thing: Thing) -> Option<NameRow> {
        let occupant = match thing {
            Thing::Nothing | Thing::Refusal(_) => Occupant::Nothing,
            Thing::Folder => Occupant::Folder(self.folder(path)?),
            Thing::Link(target) => Occupant::Link(target.0),
            Thing::File(inode, Version { changed_by, changed, changed_before_job }) => {
                Occupant::File(inode, BytesVersion { changed, changed_by, changed_before_job })
            }
            Thing::Fifo => Occupant::Fifo,
            Thing::Socket => Occupant::Socket,
        };
        Some(NameRow { folder: self.folder(&path.parent()?)?, name: path.name()?.to_owned(), occupant })
    }
}
