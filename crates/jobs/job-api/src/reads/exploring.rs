//! What tasks may have wanted, and never reached.
//!
//! A walk to `/logs/x` stops where `/logs` is missing, and a glob goes only into the names that it finds. No record says how far
//! either would have gone. That is harmless until the job itself puts a folder or a link there, which is no change. So from then
//! on all that lies behind that name counts as read.
//!
//! Resuming asks less, since finished tasks would stop where they did. Only the names in the job's new folders count there: had
//! others added one sooner, the folder would not have been missing. The same goes for a folder that takes the place of one
//! which a task had looked into.

use std::collections::{BTreeMap, HashSet};

use pactfs_client::{Aspect, Look};
use pactfs_types::op::{Answer, Entry, Kind, Op, SYSTEM_FOLDER, Stat};
use pactfs_types::used_rows::Occupant;
use pactfs_types::{FsPath, InodeId, Position, Result};

use super::digests::{Ask, Digest, Found, NOTHING, Thing, each, find, list, missing, way_to};
use super::rows::JobRows;
use super::settled::{BYTES_MAX, PATH_OVERHEAD_BYTES};

const NO_NAME: &str = ".pactfs has no such name";

/// What has a name, and whether the job made that.
type OccupantAndOrigin = (Occupant, bool);

pub(super) struct Exploration<'a, Now, Pinned> {
    rows: &'a JobRows,
    now: &'a Now,
    pinned: &'a Pinned,
    pinned_at: Position,
    /// If the job is about to publish it.
    output: Option<&'a FsPath>,
    /// Folders and links, each with the position after which others' changes there count.
    unvisited: Vec<(FsPath, Stat, Position)>,
    visited: HashSet<FsPath>,
    bytes: usize,
    pub expected: Vec<(Look, Digest)>,
    /// What others changed while the job ran.
    pub mixed: Vec<Look>,
}

impl<'a, Now: Ask, Pinned: Ask> Exploration<'a, Now, Pinned> {
    /// The record has `bytes` already.
    pub fn new(
        rows: &'a JobRows,
        now: &'a Now,
        (pinned, pinned_at): (&'a Pinned, Position),
        output: Option<&'a FsPath>,
        bytes: usize,
    ) -> Self {
        let (unvisited, visited, expected, mixed) = Default::default();
        Self { rows, now, pinned, pinned_at, output, unvisited, visited, bytes, expected, mixed }
    }

    /// Each of the `names` comes with when the job wrote it. Gives nothing if what lies behind them is too much, or too deep.
    pub async fn run(mut self, names: Vec<(FsPath, Position)>) -> Result<Option<Self>> {
        let (paths, written_at): (Vec<_>, Vec<_>) = names.into_iter().unzip();
        find(self.now, &paths, |index, found| match found {
            Ok(stat) if matches!(stat.kind, Kind::Dir | Kind::Symlink) => {
                self.meet(paths[index].clone(), &stat, written_at[index].min(self.pinned_at));
            }
            // Others have taken it away, so there is nothing to compare with whatever they put back.
            _ => self.mixed.push(Look::At(paths[index].clone(), Aspect::Name)),
        })
        .await?;
        while let Some((path, stat, since)) = self.unvisited.pop().filter(|_| self.bytes <= BYTES_MAX) {
            match stat.kind {
                Kind::Dir => self.visit_folder(path, &stat, since).await?,
                _ => self.follow_link(path, since).await?,
            }
        }
        Ok((self.bytes <= BYTES_MAX).then_some(self))
    }

    fn meet(&mut self, path: FsPath, stat: &Stat, since: Position) {
        self.bytes += path.as_str().len() + PATH_OVERHEAD_BYTES;
        if self.is_transient(&path) || self.bytes > BYTES_MAX {
            return;
        }
        let since = if self.rows.accepted.contains(&stat.inode) { self.pinned_at } else { since };
        match stat.kind {
            Kind::File => {
                let is_own = self.rows.transactions.contains(&stat.changed_by);
                let is_mixed = since < if is_own { stat.changed_before_job } else { stat.changed };
                self.expect(Look::At(path, Aspect::Name), Thing::of(Ok(stat)).digest(), is_mixed);
            }
            Kind::Dir | Kind::Symlink if self.visited.insert(path.clone()) => {
                self.bytes += path.as_str().len() + size_of::<Stat>() + stat.size as usize;
                self.unvisited.push((path, stat.clone(), since));
            }
            _ => {}
        }
    }

    async fn visit_folder(&mut self, folder: FsPath, stat: &Stat, since: Position) -> Result<()> {
        let (now, output, mut names) = (self.now, self.output, BTreeMap::new());
        let visit = |entry: &Entry| match folder.join(&entry.name).ok().zip(entry.stat.as_ref()) {
            Some((path, stat)) if self.bytes <= BYTES_MAX => {
                names.insert(entry.name.clone(), self.holder(stat));
                if output.is_some() || (stat.kind == Kind::Dir && self.is_made_by_job(stat)) {
                    self.meet(path, stat, since);
                } else {
                    self.bytes += entry.name.len() + PATH_OVERHEAD_BYTES;
                }
            }
            _ => self.bytes = BYTES_MAX + 1,
        };
        let entries = list(now, &folder, Aspect::Entries, output, visit).await?;
        let way = way_to(output, &folder);
        if let Some(name) = way.filter(|&name| !names.contains_key(name)) {
            self.expected.extend(new_parents(&folder.join(name)?, output));
        }
        let shares = names.iter().filter(|(name, _)| way != Some(name)).map(|(name, (it, _))| it.share(name));
        // A folder that cannot be entered may still give its names, which is all that a comparison will ask.
        let is_refused = names.is_empty() && entries != NOTHING;
        let sum = shares.sum();
        let sum = if is_refused { list(now, &folder, Aspect::Names, output, |_| ()).await? } else { sum };
        let is_changed_by_others = stat.changed > since && !self.rows.transactions.contains(&stat.changed_by);
        let is_mixed = is_changed_by_others || self.differs_from_pin(&folder, stat.inode, names).await?;
        self.expect(Look::At(folder, Aspect::Names), sum, is_mixed);
        Ok(())
    }

    /// A folder names only the last transaction that changed it, so the job's change may hide somebody else's.
    async fn differs_from_pin(
        &self,
        path: &FsPath,
        folder: InodeId,
        mut now: BTreeMap<String, OccupantAndOrigin>,
    ) -> Result<bool> {
        let written = self.rows.folders.get(&folder).into_iter().flat_map(|folder| &folder.names);
        for (name, _) in written.filter(|(_, slot)| slot.written.is_some()) {
            now.entry(name.clone()).or_insert((Occupant::Nothing, false));
        }
        let mut differs = false;
        if let Some(place) = path_from(self.pinned, Op::Find { inode: folder, seen_at: path.clone() }).await? {
            let compare = |Entry { name, stat, .. }: &Entry| {
                let then = stat.as_ref().map_or(Occupant::Nothing, Stat::occupant);
                differs |=
                    self.is_others_doing(folder, name, then, now.remove(name).unwrap_or((Occupant::Nothing, false)));
            };
            list(self.pinned, &place, Aspect::Entries, None, compare).await?;
        }
        Ok(differs || now.into_iter().any(|(name, now)| self.is_others_doing(folder, &name, Occupant::Nothing, now)))
    }

    /// The same for one name.
    async fn name_differs_from_pin(&self, path: &FsPath, now: &Found) -> Result<bool> {
        let Some((above, name)) = path.parent().zip(path.name()) else { return Ok(false) };
        let Ok(Stat { inode: folder, .. }) = stat(self.now, &above, false).await? else { return Ok(false) };
        let then = match path_from(self.pinned, Op::Find { inode: folder, seen_at: above }).await? {
            Some(place) => stat(self.pinned, &place.join(name)?, false).await?.ok(),
            None => None,
        };
        let now = now.as_ref().map_or((Occupant::Nothing, false), |now| self.holder(now));
        Ok(self.is_others_doing(folder, name, then.as_ref().map_or(Occupant::Nothing, Stat::occupant), now))
    }

    fn is_others_doing(&self, folder: InodeId, name: &str, then: Occupant, (now, is_own): OccupantAndOrigin) -> bool {
        let written = self.rows.folders.get(&folder).and_then(|folder| folder.names.get(name)?.written);
        !(is_own || now.is_same(then) || written.is_some_and(|written| written.is_same(now)))
    }

    async fn follow_link(&mut self, link: FsPath, since: Position) -> Result<()> {
        let found = stat(self.now, &link, true).await?;
        // A walk that goes one name further fails, and so says where the link has led it.
        let beyond = path_from(self.now, Op::DeadEnd { path: link.join(NO_NAME)? }).await?;
        // A loop has no end.
        let has_end = !matches!(Thing::of(found.as_ref()), Thing::Refusal(_));
        let end = beyond.filter(|beyond| has_end && beyond.name() == Some(NO_NAME)).and_then(|beyond| beyond.parent());
        if end.as_ref().is_some_and(|end| self.is_transient(end)) {
            return Ok(());
        }
        let look = Look::At(link, Aspect::Target);
        if end.as_ref().is_none_or(|end| way_to(self.output, end).is_none()) {
            self.expected.push((look.clone(), Thing::of(found.as_ref()).digest()));
        }
        let Some(end) = end else { return Ok(()) };
        if self.name_differs_from_pin(&end, &found).await? {
            self.mixed.push(look);
        }
        match found {
            Ok(stat) => self.meet(end, &stat, since),
            Err(_) => self.expected.extend(new_parents(&end, self.output)),
        }
        Ok(())
    }

    fn expect(&mut self, look: Look, digest: Digest, is_mixed: bool) {
        self.mixed.extend(is_mixed.then(|| look.clone()));
        self.expected.push((look, digest));
    }

    fn holder(&self, stat: &Stat) -> OccupantAndOrigin {
        (stat.occupant(), self.is_made_by_job(stat))
    }

    fn is_made_by_job(&self, stat: &Stat) -> bool {
        self.rows.transactions.contains(&stat.inode.txn)
    }

    /// Whether the job's ending changes what is there.
    fn is_transient(&self, path: &FsPath) -> bool {
        path.names().next() == Some(SYSTEM_FOLDER) || self.output.is_some_and(|output| path.below(output).is_some())
    }
}

/// For an `absent` folder on the way to `output`: publication makes it and those below it, and each must hold nothing else.
pub(super) fn new_parents(absent: &FsPath, output: Option<&FsPath>) -> Vec<(Look, Digest)> {
    let parents = std::iter::successors(output.and_then(FsPath::parent), FsPath::parent);
    parents.take_while(|it| it.below(absent).is_some()).map(|it| (Look::At(it, Aspect::Names), NOTHING)).collect()
}

async fn stat(files: &impl Ask, path: &FsPath, follow: bool) -> Result<Found> {
    match each(files, vec![Op::Stat { path: path.clone(), follow }]).await?.pop() {
        Some(Ok(Answer::Stat(stat))) => Ok(Ok(stat)),
        Some(Err(kind)) => Ok(Err(kind)),
        _ => Err(missing()),
    }
}

async fn path_from(files: &impl Ask, op: Op) -> Result<Option<FsPath>> {
    Ok(if let Some(Ok(Answer::Path(path))) = each(files, vec![op]).await?.pop() { Some(path) } else { None })
}
