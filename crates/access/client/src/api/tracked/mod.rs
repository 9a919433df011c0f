//! The snapshot that a task reads through `data`. It records each row that it shows, and shows none that the task's job wrote.
//!
//! A job that is resumed gets a new snapshot, which holds what its finished tasks committed. So the job keeps the snapshots of
//! its earlier *rounds*, and a row that it wrote is read at the snapshot of the round that first wrote it. All other rows
//! are read at the new one. Below a name that is read at an earlier snapshot, so is everything.
//!
//! | round 0 has | a lookup in round 1 finds |
//! |---|---|
//! | made `/new` | nothing |
//! | rewritten or removed `/ref` | `/ref` as it was at the snapshot of round 0 |
//! | added a name to `/runs` | `/runs` with its old time, and with the names that others have added |
//! | written `/ref`, and so has somebody else | an error, since no snapshot has their change without the job's |

mod others_changes;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::num::Wrapping;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::{Arc, Once};

use bytes::Bytes;
use pactfs_types::format::Since;
use pactfs_types::op::{Answer, Detail, Entry, JOBS_FOLDER, Kind, Listing, Op, SYSTEM_FOLDER, Stat};
use pactfs_types::used_rows::{InodeChange, NameRow, Occupant, ReadRow, USED_ROWS_BYTES_MAX, listing_share};
use pactfs_types::{Error, ErrorKind, FsPath, InodeId, Position, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::files::Files;

const REMEMBERED_FOLDERS_MAX: usize = 10_000;
const PAGE_NAMES_MAX: u32 = 1024;

/// What a job wrote between being submitted or resumed, and failing. Since format 2.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EarlierRound {
    /// The name of its snapshot. Without one, looking at what it changed is an error.
    pub pin: Option<String>,
    pub pinned_at: Position,
    /// By folder, each with whether anything had that name before.
    pub names: BTreeMap<InodeId, BTreeMap<String, bool>>,
    pub inodes: BTreeMap<InodeId, InodeChange>,
    /// The names that it wrote and others then gave to something else, or removed. They are not among `names`.
    #[serde(with = "Since::<3>")]
    pub replaced: BTreeMap<InodeId, BTreeSet<String>>,
}

impl EarlierRound {
    /// Whether it wrote nothing outside its job's folder.
    pub fn is_empty(&self) -> bool {
        self.names.is_empty() && self.inodes.is_empty() && self.replaced.is_empty()
    }
}

pub struct TrackedSnapshot {
    files: Files,
    pin: String,
    pinned_at: Position,
    /// The filesystem at `pin`.
    present: Files,
    first_use: Once,
    /// Oldest first. The present round's number is their count.
    earlier: Arc<[EarlierRound]>,
    folders: Mutex<HashMap<FsPath, Folder>>,
    record: Mutex<Record>,
}

#[derive(Clone, Copy)]
struct Folder {
    inode: InodeId,
    /// At whose snapshot it is read.
    round: usize,
}

#[derive(Default)]
struct Record {
    rows: BTreeSet<(Position, ReadRow)>,
    /// The folders that have been listed and are longer than a page, by round and inode.
    unsummed: BTreeMap<(usize, InodeId), FsPath>,
    bytes: usize,
}

/// What has a name.
pub struct Shown {
    pub stat: Stat,
    /// The snapshot to read it at, under the same path.
    pub pin: String,
    /// Whether it is a file that the user may read.
    pub may_read: bool,
    /// If not, the audit log has yet to hear that the user reads it.
    pub is_logged: bool,
}

/// What a path lacks is the inner error. The outer one is a failure to find out.
type Found<T> = Result<Result<T>>;

impl TrackedSnapshot {
    pub fn new(files: &Files, pin: &str, pinned_at: Position, earlier: Arc<[EarlierRound]>) -> Self {
        let (folders, record) = Default::default();
        let (present, first_use) = (files.at(pin), Once::new());
        Self { files: files.clone(), pin: pin.to_owned(), pinned_at, present, first_use, earlier, folders, record }
    }

    /// Has it read its snapshot through `cached`, which [`Files::cached_at`] has given for that, and which other tasks share.
    #[must_use]
    pub fn through(self, cached: Files) -> Self {
        Self { present: cached, ..self }
    }

    /// Other tasks may have filled the cache with rights that the user has lost before this one began.
    fn cached(&self) -> &Files {
        self.first_use.call_once(|| self.present.renew_leases_before_use());
        &self.present
    }

    /// For a file that [`Self::find`] has shown at `pin`, and that a program opens. Gives all its bytes, if it is small.
    pub async fn open(&self, pin: &str, path: &FsPath, is_logged: bool) -> Result<Option<Bytes>> {
        let cached = if pin == self.pin { self.cached().open_cached(path).await? } else { None };
        // The kernel may have its pages from another task, and then no read would reach the cluster.
        if cached.is_none() && !is_logged {
            self.files.at(pin).run(vec![Op::Locate { path: path.clone(), offset: 0, length: 1 }]).await?;
        }
        Ok(cached.map(|file| file.bytes))
    }

    /// With the user's rights, and at no snapshot.
    pub fn files(&self) -> &Files {
        &self.files
    }

    /// Follows no link. What the path lacks is the inner error, and the outer one is a failure to find out.
    pub async fn find(&self, path: &FsPath) -> Found<Shown> {
        let (Some(above), Some(name)) = (path.parent(), path.name()) else {
            return self.read_at(self.present(), path).await;
        };
        let folder = match self.folder(&above).await? {
            Ok(folder) => folder,
            Err(lack) => return Ok(Err(lack)),
        };
        let written = self.first_to_write(folder, name);
        if let Some((round, was_taken)) = written
            && let Ok(now) = self.read_at(folder.round, path).await?
        {
            self.check_bytes(round, path, &now.stat)?;
            if !was_taken && now.stat.kind == Kind::Dir {
                self.check_new_folder(round, path, now.stat.inode).await?;
            }
        }
        let (round, found) = match written {
            Some((round, false)) => (round, Err(Error::not_found(format!("{path} does not exist")))),
            Some((round, true)) => (round, self.read_before(round, folder, path).await?),
            None => match self.read_at(folder.round, path).await? {
                Ok(shown) => self.without_own_changes(folder, path, shown).await?,
                lack => (folder.round, lack),
            },
        };
        let occupant = match &found {
            Ok(shown) => shown.stat.occupant(),
            Err(lack) if lack.kind == ErrorKind::NotFound => Occupant::Nothing,
            Err(_) => return Ok(found),
        };
        if folder.round < self.present() {
            self.check_name(folder, &above, name).await?;
        } else if let Some((round, true)) = written {
            self.check_name(Folder { round, ..folder }, &above, name).await?;
        }
        if let (true, Ok(old)) = (round < self.present(), &found) {
            self.check_inode(round, folder.inode, path, &old.stat).await?;
            self.check_replacement(round, path, &old.stat).await?;
        }
        self.note(round, path, ReadRow::Name(NameRow { folder: folder.inode, name: name.to_owned(), occupant }));
        if let Occupant::Folder(inode) = occupant {
            let mut folders = self.folders.lock();
            if folders.len() >= REMEMBERED_FOLDERS_MAX {
                folders.clear();
            }
            folders.insert(path.clone(), Folder { inode, round });
        }
        Ok(found)
    }

    /// One page of a folder. It is empty only if it is the last.
    pub async fn list(&self, path: &FsPath, mut after: Option<String>) -> Found<Listing> {
        let folder = match self.folder(path).await? {
            Ok(folder) => folder,
            Err(lack) => return Ok(Err(lack)),
        };
        if folder.round < self.present() && after.is_none() {
            self.check_listing(folder, path).await?;
        }
        loop {
            let Listing { mut entries, more } = match self.page(folder.round, path, after.clone()).await {
                Err(refusal) if refusal.kind == ErrorKind::Denied => return Ok(Err(refusal)),
                page => page?,
            };
            if after.is_none() && !more {
                self.note(folder.round, path, ReadRow::Listing(folder.inode, sum_of(&entries).0));
            } else if !is_among_jobs(path) {
                self.record.lock().unsummed.entry((folder.round, folder.inode)).or_insert_with(|| path.clone());
            }
            let last = entries.last().filter(|_| more).map(|last| last.name.clone());
            let range = (after.as_ref().map_or(Unbounded, Excluded), last.as_ref().map_or(Unbounded, Included));
            let written = self.earlier[..folder.round].iter().filter_map(|round| round.names.get(&folder.inode));
            let written = BTreeSet::from_iter(written.flat_map(|names| names.range::<String, _>(range)).map(|it| it.0));
            entries.retain(|entry| !written.contains(&entry.name));
            for &name in &written {
                let Some((round, true)) = self.first_to_write(folder, name) else { continue };
                match self.read_before(round, folder, &path.join(name)?).await? {
                    Ok(Shown { stat: Stat { kind, inode, .. }, .. }) => {
                        entries.push(Entry { name: name.clone(), kind, inode, stat: None, note: None });
                    }
                    Err(lack) if lack.kind == ErrorKind::NotFound => {}
                    Err(refusal) => return Ok(Err(refusal)),
                }
            }
            entries.sort_by(|one, other| one.name.cmp(&other.name));
            if !(entries.is_empty() && more) {
                return Ok(Ok(Listing { entries, more }));
            }
            after = last;
        }
    }

    /// The rows that it has shown, each with the position of its snapshot, unless they are too many.
    pub async fn rows_read(&self) -> Result<Option<Vec<(Position, ReadRow)>>> {
        let unsummed = std::mem::take(&mut self.record.lock().unsummed);
        for ((round, inode), path) in unsummed {
            let sum = self.sum_names(round, &path, |_| true).await?;
            self.note(round, &path, ReadRow::Listing(inode, sum.0));
        }
        let record = self.record.lock();
        Ok((record.bytes <= USED_ROWS_BYTES_MAX).then(|| record.rows.iter().cloned().collect()))
    }

    async fn folder(&self, path: &FsPath) -> Found<Folder> {
        // Climbing first keeps a deep path from recursing.
        let (mut unknown, mut above) = (Vec::new(), path.clone());
        while let Some(parent) = above.parent().filter(|_| !self.folders.lock().contains_key(&above)) {
            unknown.push(std::mem::replace(&mut above, parent));
        }
        for path in unknown.iter().rev() {
            match Box::pin(self.find(path)).await? {
                Ok(shown) if shown.stat.kind == Kind::Dir => {}
                Ok(_) => return Ok(Err(Error::not_a_directory(format!("{path} is not a folder")))),
                Err(lack) => return Ok(Err(lack)),
            }
        }
        let root = path.parent().is_none().then_some(Folder { inode: InodeId::ROOT, round: self.present() });
        let known = root.or_else(|| self.folders.lock().get(path).copied());
        match known {
            Some(folder) => Ok(Ok(folder)),
            None => Box::pin(self.folder(path)).await,
        }
    }

    /// The first round that wrote this name before `folder`'s, and whether anything had the name then.
    fn first_to_write(&self, folder: Folder, name: &str) -> Option<(usize, bool)> {
        let mut rounds = self.earlier[..folder.round].iter().enumerate();
        rounds.find_map(|(number, round)| Some((number, *round.names.get(&folder.inode)?.get(name)?)))
    }

    /// For what has a name that the job has not written. Gives the round at whose snapshot it is read.
    async fn without_own_changes(
        &self,
        folder: Folder,
        path: &FsPath,
        mut shown: Shown,
    ) -> Result<(usize, Result<Shown>)> {
        let inode = shown.stat.inode;
        let first = |least| {
            let has_changed = |round: &EarlierRound| round.inodes.get(&inode).is_some_and(|change| *change >= least);
            self.earlier[..folder.round].iter().position(has_changed)
        };
        if let Some(round) = first(InodeChange::Bytes) {
            return match self.read_before(round, folder, path).await? {
                Ok(old) if old.stat.inode != inode => Err(cannot_show(path)),
                Err(lack) if lack.kind == ErrorKind::NotFound => Err(cannot_show(path)),
                old => Ok((round, old)),
            };
        }
        let (now, is_same) = (&mut shown.stat, |old: &Shown| old.stat.inode == inode);
        if let Some(round) = first(InodeChange::Permissions)
            && let Some(Shown { stat: old, .. }) = self.read_before(round, folder, path).await?.ok().filter(is_same)
        {
            (now.mode, now.acls, now.owner, now.group) = (old.mode, old.acls, old.owner, old.group);
        }
        if let Some(round) = first(InodeChange::Times).filter(|&round| self.earlier[round].pin.is_some())
            && let Some(Shown { stat: old, .. }) = self.read_at(round, path).await?.ok().filter(is_same)
        {
            now.links = old.links;
            // Unless somebody else has mended the file since.
            if now.kind != Kind::File || now.changed == old.changed {
                (now.mtime_ns, now.ctime_ns, now.atime_ns) = (old.mtime_ns, old.ctime_ns, old.atime_ns);
            }
        }
        Ok((folder.round, Ok(shown)))
    }

    /// What `path` was before `round` changed it. `folder` holds it now, and must have held it then.
    async fn read_before(&self, round: usize, folder: Folder, path: &FsPath) -> Found<Shown> {
        let (Some(pin), Some(above)) = (&self.earlier[round].pin, path.parent()) else { return Err(cannot_show(path)) };
        match self.files.at(pin).lstat(&above).await {
            Ok(then) if then.inode == folder.inode => self.read_at(round, path).await,
            Err(error) if error.kind.ends_transaction() => Err(error),
            _ => Err(cannot_show(path)),
        }
    }

    async fn read_at(&self, round: usize, path: &FsPath) -> Found<Shown> {
        let (pin, stat) = (self.pin_of(round), |path| vec![Op::Stat { path, follow: false }]);
        if round == self.present()
            && let Some(found) = self.cached().cached_stat(path).await?
        {
            return Ok(found.map(|(stat, may_read)| Shown {
                may_read: may_read && stat.kind == Kind::File,
                stat,
                pin: pin.to_owned(),
                is_logged: false,
            }));
        }
        let locate = vec![Op::Locate { path: path.clone(), offset: 0, length: 1 }];
        // The first step tells a snapshot that has gone from a name that it lacks.
        let answers = self.files.at(pin).run_steps(vec![stat(FsPath::root()), stat(path.clone()), locate]).await?;
        let [root, stat, located] = answers.try_into().map_err(|_| missing())?;
        root?;
        let stat = match stat.map(|mut answers| answers.pop()) {
            Ok(Some(Answer::Stat(stat))) => stat,
            Ok(_) => return Err(missing()),
            Err(error) if error.kind.ends_transaction() => return Err(error),
            Err(lack) => return Ok(Err(lack)),
        };
        let may_read = match located {
            Err(error) if error.kind.ends_transaction() => return Err(error),
            // That step follows a link.
            located => located.is_ok() && stat.kind == Kind::File,
        };
        Ok(Ok(Shown { stat, pin: pin.to_owned(), may_read, is_logged: true }))
    }

    async fn page(&self, round: usize, path: &FsPath, after: Option<String>) -> Result<Listing> {
        let list = Op::List { path: path.clone(), after, limit: PAGE_NAMES_MAX, detail: Detail::Names };
        let files = if round == self.present() { self.cached().clone() } else { self.files.at(self.pin_of(round)) };
        match files.run(vec![list]).await?.pop() {
            Some(Answer::Listing(page)) => Ok(page),
            _ => Err(missing()),
        }
    }

    async fn sum_names(&self, round: usize, path: &FsPath, counts: impl Fn(&str) -> bool) -> Result<Wrapping<u64>> {
        let (mut sum, mut after) = (Wrapping(0), None);
        loop {
            let Listing { mut entries, more } = self.page(round, path, after).await?;
            after = entries.last().filter(|_| more).map(|last| last.name.clone());
            entries.retain(|entry| counts(&entry.name));
            sum += sum_of(&entries);
            if after.is_none() {
                return Ok(sum);
            }
        }
    }

    fn present(&self) -> usize {
        self.earlier.len()
    }

    /// Nothing is read at a round that has none.
    fn pin_of(&self, round: usize) -> &str {
        self.earlier.get(round).map_or(&self.pin, |round| round.pin.as_deref().unwrap_or_default())
    }

    fn note(&self, round: usize, path: &FsPath, row: ReadRow) {
        let (position, bytes) = (self.earlier.get(round).map_or(self.pinned_at, |it| it.pinned_at), row.bytes());
        let mut record = self.record.lock();
        if record.bytes <= USED_ROWS_BYTES_MAX && !is_among_jobs(path) && record.rows.insert((position, row)) {
            record.bytes += bytes;
        }
    }
}

fn is_among_jobs(path: &FsPath) -> bool {
    path.names().take(2).eq([SYSTEM_FOLDER, JOBS_FOLDER])
}

fn sum_of(entries: &[Entry]) -> Wrapping<u64> {
    entries.iter().map(|entry| listing_share(&entry.name, entry.kind)).sum()
}

fn cannot_show(path: &FsPath) -> Error {
    Error::invalid(format!(
        "the job itself changed {path:.200} before it was resumed, and `data` cannot show it as it was; \
         submit the job with --again"
    ))
}

fn missing() -> Error {
    Error::unavailable("an answer is missing")
}
