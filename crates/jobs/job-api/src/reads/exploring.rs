//! What a failed job's tasks may have wanted, and never reached.
//!
//! A walk to `/logs/x` stops where `/logs` is missing, and no record says how far it would have gone. If the job then makes that
//! folder, all names in it count as read: had others added one sooner, the folder would not have been missing. The same goes for a
//! folder that takes the place of one which a task had looked into.

use std::collections::{BTreeMap, HashSet};

use pactfs_client::{Aspect, Look};
use pactfs_types::op::{Answer, Entry, Kind, Op, SYSTEM_FOLDER, Stat};
use pactfs_types::used_rows::Occupant;
use pactfs_types::{FsPath, InodeId, Position, Result};

use super::digests::{Ask, Digest, NOTHING, each, find, list};
use super::rows::JobRows;
use super::settled::{BYTES_MAX, PATH_OVERHEAD_BYTES};

/// What has a name, and whether the job made that.
type OccupantAndOrigin = (Occupant, bool);

pub(super) struct Exploration<'a, Now, Pinned> {
    rows: &'a JobRows,
    now: &'a Now,
    pinned: &'a Pinned,
    pinned_at: Position,
    /// Folders, each with the position after which others' changes there count.
    unvisited: Vec<(FsPath, Stat, Position)>,
    visited: HashSet<FsPath>,
    bytes: usize,
    pub expected: Vec<(Look, Digest)>,
    /// What others changed while the job ran.
    pub mixed: Vec<Look>,
}

impl<'a, Now: Ask, Pinned: Ask> Exploration<'a, Now, Pinned> {
    /// The record has `bytes` already.
    pub fn new(rows: &'a JobRows, now: &'a Now, (pinned, pinned_at): (&'a Pinned, Position), bytes: usize) -> Self {
        let (unvisited, visited, expected, mixed) = Default::default();
        Self { rows, now, pinned, pinned_at, unvisited, visited, bytes, expected, mixed }
    }

    /// Each of the `names` comes with when the job wrote it. Gives nothing if what lies behind them is too much, or too deep.
    pub async fn run(mut self, names: Vec<(FsPath, Position)>) -> Result<Option<Self>> {
        let (paths, written_at): (Vec<_>, Vec<_>) = names.into_iter().unzip();
        find(self.now, &paths, |index, found| match found {
            Ok(stat) if stat.kind == Kind::Dir => {
                self.meet(paths[index].clone(), &stat, written_at[index].min(self.pinned_at))
            }
            // Others have taken it away, so there is nothing to compare with whatever they put back.
            _ => self.mixed.push(Look::At(paths[index].clone(), Aspect::Name)),
        })
        .await?;
        while let Some((path, stat, since)) = self.unvisited.pop().filter(|_| self.bytes <= BYTES_MAX) {
            self.visit(path, &stat, since).await?;
        }
        Ok((self.bytes <= BYTES_MAX).then_some(self))
    }

    fn meet(&mut self, folder: FsPath, stat: &Stat, since: Position) {
        self.bytes += 2 * folder.as_str().len() + PATH_OVERHEAD_BYTES + size_of::<Stat>();
        // The job's ending changes what is in the system's folder.
        if folder.names().next() != Some(SYSTEM_FOLDER)
            && self.bytes <= BYTES_MAX
            && self.visited.insert(folder.clone())
        {
            let since = if self.rows.accepted.contains(&stat.inode) { self.pinned_at } else { since };
            self.unvisited.push((folder, stat.clone(), since));
        }
    }

    async fn visit(&mut self, folder: FsPath, stat: &Stat, since: Position) -> Result<()> {
        let (now, mut names) = (self.now, BTreeMap::new());
        let visit = |entry: &Entry| match folder.join(&entry.name).ok().zip(entry.stat.as_ref()) {
            Some((path, stat)) if self.bytes <= BYTES_MAX => {
                let is_own = self.rows.transactions.contains(&stat.inode.txn);
                names.insert(entry.name.clone(), (stat.occupant(), is_own));
                self.bytes += entry.name.len() + PATH_OVERHEAD_BYTES;
                if stat.kind == Kind::Dir && is_own {
                    self.meet(path, stat, since);
                }
            }
            _ => self.bytes = BYTES_MAX + 1,
        };
        let entries = list(now, &folder, Aspect::Entries, None, visit).await?;
        // A folder that cannot be entered may still give its names, which is all that a comparison will ask.
        let is_refused = names.is_empty() && entries != NOTHING;
        let sum = names.iter().map(|(name, (it, _))| it.share(name)).sum();
        let sum = if is_refused { list(now, &folder, Aspect::Names, None, |_| ()).await? } else { sum };
        let is_changed_by_others = stat.changed > since && !self.rows.transactions.contains(&stat.changed_by);
        let is_mixed = is_changed_by_others || self.differs_from_pin(&folder, stat.inode, names).await?;
        let look = Look::At(folder, Aspect::Names);
        self.mixed.extend(is_mixed.then(|| look.clone()));
        self.expected.push((look, sum));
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
        let finding = Op::Find { inode: folder, seen_at: path.clone() };
        if let Some(Ok(Answer::Path(place))) = each(self.pinned, vec![finding]).await?.pop() {
            let compare = |Entry { name, stat, .. }: &Entry| {
                let then = stat.as_ref().map_or(Occupant::Nothing, Stat::occupant);
                differs |=
                    self.is_others_doing(folder, name, then, now.remove(name).unwrap_or((Occupant::Nothing, false)));
            };
            list(self.pinned, &place, Aspect::Entries, None, compare).await?;
        }
        Ok(differs || now.into_iter().any(|(name, now)| self.is_others_doing(folder, &name, Occupant::Nothing, now)))
    }

    fn is_others_doing(&self, folder: InodeId, name: &str, then: Occupant, (now, is_own): OccupantAndOrigin) -> bool {
        let written = self.rows.folders.get(&folder).and_then(|folder| folder.names.get(name)?.written);
        !(is_own || now.is_same(then) || written.is_some_and(|written| written.is_same(now)))
    }
}
