//! Allowing for a job's own writes.
//!
//! Wherever the filesystem now differs from what a task saw, name by name, we ask who made the difference. If the job did,
//! the name is from then on expected to stay as it is. If not, it is expected to be as the task saw it.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_client::{Aspect, Files, Look, Write};
use pactfs_types::op::{Answer, Kind, Op, Stat};
use pactfs_types::{FsPath, InodeId, Position, Result, TxnId};
use serde::{Deserialize, Serialize};

use super::digests::{Digest, LOOKS_AT_ONCE, Listed, Listing, answers, is_listing};
use super::ways::Ways;
use super::{CHANGE_OVERHEAD_BYTES, Finding, Reads};

/// Of the names that have changed in all the folders that a job has listed.
const CHANGES_BYTES_MAX: usize = 64 << 20;

/// A job's reads when it ended.
#[derive(Default, Serialize, Deserialize)]
pub struct Settled {
    expected: BTreeSet<(Look, Digest)>,
    /// What it was about to publish, with no link on the way.
    output: Option<FsPath>,
    is_partial: bool,
}

/// A look whose answer may no longer be what a task had.
struct Doubt<'a> {
    look: &'a Look,
    path: &'a FsPath,
    aspect: Aspect,
    findings: Vec<&'a Finding>,
    now: Digest,
    /// Of a listing: what the pin has, and what there is now, under each name that some task may have seen otherwise.
    names: BTreeMap<String, (Digest, Digest)>,
}

/// Enough to tell what a job's tasks have left at a path from what somebody else has made of it.
#[derive(Default)]
struct Authorship<'a> {
    /// The last commit for each of the tasks' `writes`.
    commits: BTreeMap<(&'a str, Write), Position>,
    transactions: BTreeSet<TxnId>,
    /// What tasks have seen anywhere. That which they have moved is known by these.
    digests: BTreeSet<Digest>,
    inodes: BTreeSet<InodeId>,
    /// Where tasks have seen what others had changed under the job.
    meddled: BTreeSet<&'a FsPath>,
    /// Others' versions that were first seen where an earlier task had put something. No task has brought them, since it
    /// would have seen them. So they are meddling, unless `data` showed them.
    intruders: Vec<(&'a FsPath, Digest)>,
}

impl Settled {
    /// Allows for what the job's `tasks` have written, and for its `output` if it is about to publish one. `now` must show
    /// one snapshot.
    pub async fn new(tasks: &[Reads], pinned: &Files, now: &Files, output: Option<&FsPath>) -> Result<Self> {
        let partial = || Ok(Self { is_partial: true, ..Self::default() });
        if tasks.iter().any(|task| task.is_partial) {
            return partial();
        }
        let output = match output {
            Some(output) => Some(Ways::new(now).real_name(output).await?),
            None => None,
        };
        let mut seen = BTreeMap::<&Look, BTreeSet<&Finding>>::new();
        for (look, finding) in tasks.iter().flat_map(|task| &task.seen) {
            if !output.as_ref().is_some_and(|output| is_replaced(look, finding, output)) {
                seen.entry(look).or_default().insert(finding);
            }
        }
        let digests = answers(now, &Vec::from_iter(seen.keys().copied()), output.as_ref()).await?;
        let (mut expected, mut doubts) = (BTreeSet::new(), Vec::new());
        for ((look, findings), now) in seen.into_iter().zip(digests) {
            match look {
                Look::At(path, aspect) if findings.iter().any(|it| it.digest != now) => {
                    let (findings, names) = (Vec::from_iter(findings), BTreeMap::new());
                    doubts.push(Doubt { look, path, aspect: *aspect, findings, now, names });
                }
                _ => expected.extend(findings.iter().map(|it| (look.clone(), it.digest))),
            }
        }
        let (mut authorship, mut bytes) = (Authorship::of(tasks), 0);
        for intruders in authorship.intruders.chunks(LOOKS_AT_ONCE) {
            let found = stats(pinned, intruders.iter().map(|&(path, _)| (Some(path.clone()), true))).await?;
            let unpinned =
                intruders.iter().zip(found).filter(|((_, seen), it)| it.as_ref().map(Digest::of) != Some(*seen));
            authorship.meddled.extend(unpinned.map(|((path, _), _)| *path));
        }
        for doubt in doubts.iter_mut().filter(|doubt| is_listing(doubt.aspect)) {
            let named = BTreeSet::from_iter(doubt.findings.iter().flat_map(|it| it.since_pin.keys().map(|it| &it[..])));
            let note = |name: &str, pinned: Listed, now: Listed| {
                if pinned.digest != now.digest || named.contains(name) {
                    doubt.names.insert(name.to_owned(), (pinned.digest, now.digest));
                    authorship.digests.insert(pinned.digest);
                    authorship.inodes.extend(pinned.inode);
                    bytes += name.len() + 2 * CHANGE_OVERHEAD_BYTES;
                }
                bytes <= CHANGES_BYTES_MAX
            };
            let listing = |files| Listing::new(files, doubt.path, doubt.aspect, output.as_ref());
            listing(pinned).beside(listing(now), note).await?;
            if bytes > CHANGES_BYTES_MAX {
                return partial();
            }
            // These came after the pin, and have gone again.
            let is_listed = |name: &&str| {
                let path = doubt.path.join(name).ok().zip(output.as_ref());
                path.is_none_or(|(path, output)| path.below(output).is_none() && output.below(&path).is_none())
            };
            named.into_iter().filter(is_listed).for_each(|name| _ = doubt.names.entry(name.to_owned()).or_default());
        }
        let (listings, plain): (Vec<_>, Vec<_>) = doubts.iter().partition(|doubt| is_listing(doubt.aspect));
        for doubts in plain.chunks(LOOKS_AT_ONCE) {
            let paths = doubts.iter().map(|doubt| (Some(doubt.path.clone()), doubt.aspect != Aspect::Name));
            for (doubt, found) in doubts.iter().zip(stats(now, paths).await?) {
                let is_own = |seen| authorship.has_left(doubt.path, doubt.aspect, seen, doubt.now, found.as_ref());
                let digests = doubt.findings.iter().map(|it| if is_own(it.digest) { doubt.now } else { it.digest });
                expected.extend(digests.map(|digest| (doubt.look.clone(), digest)));
            }
        }
        for doubt in listings {
            expected
                .extend(doubt.settle_listing(&authorship, now).await?.into_iter().map(|it| (doubt.look.clone(), it)));
        }
        Ok(Self { expected, output, is_partial: false })
    }

    /// For want of a settled record. It takes the job's own writes for changes.
    pub fn as_seen(tasks: &[Reads]) -> Self {
        let expected = tasks.iter().flat_map(|task| &task.seen).map(|(look, it)| (look.clone(), it.digest)).collect();
        Self { expected, output: None, is_partial: tasks.iter().any(|task| task.is_partial) }
    }

    /// The first thing that `files` shows otherwise, in words that name it.
    pub async fn compare(&self, files: &Files) -> Result<Option<String>> {
        if self.is_partial {
            return Ok(Some(
                "its tasks looked at too many files, or too deep a tree, for a record of them to be kept".to_owned(),
            ));
        }
        let looks = Vec::from_iter(self.expected.iter().map(|(look, _)| look));
        let now = answers(files, &looks, self.output.as_ref()).await?;
        let changed = self.expected.iter().zip(now).find(|((_, then), now)| then != now);
        Ok(changed.map(|((look, _), _)| {
            let (what, verb) = match look {
                Look::At(path, aspect) => (path.to_string(), if is_listing(*aspect) { "listed" } else { "looked at" }),
                Look::Snapshot(Some(name)) => (format!("the snapshot {name}"), "read"),
                Look::Snapshot(None) => ("the list of snapshots".to_owned(), "read"),
            };
            format!("{what} has changed, which a finished task {verb} through `data` or its transaction")
        }))
    }
}

/// Whether publishing is to put something else there: the output, or a missing folder above it.
fn is_replaced(look: &Look, finding: &Finding, output: &FsPath) -> bool {
    let Look::At(path, aspect) = look else { return false };
    let is_missing = finding.digest == Digest::NOTHING && !is_listing(*aspect);
    path.below(output).is_some() || (is_missing && output.below(path).is_some())
}

/// Each path comes with whether a link there is followed.
async fn stats(files: &Files, paths: impl Iterator<Item = (Option<FsPath>, bool)>) -> Result<Vec<Option<Stat>>> {
    let steps = paths.map(|(path, follow)| Vec::from_iter(path.map(|path| Op::Stat { path, follow }))).collect();
    let results = files.run_steps(steps).await?.into_iter().map(|result| match result.map(|mut it| it.pop()) {
        Ok(Some(Answer::Stat(stat))) => Ok(Some(stat)),
        Err(error) if error.kind.ends_transaction() => Err(error),
        _ => Ok(None),
    });
    results.collect()
}

impl Doubt<'_> {
    /// For each finding: the listing as it is now, with what others have changed put back as that task saw it.
    async fn settle_listing(&self, authorship: &Authorship<'_>, files: &Files) -> Result<Vec<Digest>> {
        let mut expected = vec![self.now; self.findings.len()];
        for names in Vec::from_iter(&self.names).chunks(LOOKS_AT_ONCE) {
            let paths = Vec::from_iter(names.iter().map(|(name, _)| self.path.join(name).ok()));
            let found = stats(files, paths.iter().map(|path| (path.clone(), false))).await?;
            for ((&(name, &(pinned, now)), path), found) in names.iter().zip(paths).zip(found) {
                let mut verdicts = BTreeMap::new();
                for (finding, expected) in self.findings.iter().zip(&mut expected) {
                    let seen = finding.since_pin.get(name).copied().unwrap_or(pinned);
                    let has_left = |path| authorship.has_left(path, self.aspect, seen, now, found.as_ref());
                    if seen != now && !*verdicts.entry(seen).or_insert_with(|| path.as_ref().is_some_and(has_left)) {
                        *expected = expected.with(name, now, seen);
                    }
                }
                tokio::task::consume_budget().await;
            }
        }
        Ok(expected)
    }
}

impl<'a> Authorship<'a> {
    fn of(tasks: &'a [Reads]) -> Self {
        let mut it = Self::default();
        for task in tasks {
            for (_, Finding { digest, since_pin }) in &task.seen {
                it.digests.extend(since_pin.values().chain([digest]));
            }
            let Some((txn, position)) = task.commit else { continue };
            it.transactions.insert(txn);
            for (path, write) in &task.writes {
                let last = it.commits.entry((path.as_str(), *write)).or_insert(position);
                *last = position.max(*last);
            }
        }
        it.find_meddling(tasks);
        it
    }

    fn find_meddling(&mut self, tasks: &'a [Reads]) {
        let mut first_placed = BTreeMap::<&str, Position>::new();
        for (task, (_, position)) in tasks.iter().filter_map(|task| Some((task, task.commit?))) {
            for (path, _) in task.writes.iter().filter(|(_, write)| *write == Write::Name) {
                let first = first_placed.entry(path.as_str()).or_insert(position);
                *first = position.min(*first);
            }
        }
        // Each path comes with whether it was seen there before any task had put anything there.
        let mut places = BTreeMap::<Digest, BTreeMap<&FsPath, bool>>::new();
        let mut first_seen = BTreeMap::<Digest, (Position, bool, &FsPath)>::new();
        for task in tasks {
            let committed = task.commit.map_or(Position::NEWEST, |(_, position)| position);
            for (look, Finding { digest, .. }) in &task.seen {
                if let (Look::At(path, _), Some((_, author))) = (look, digest.version)
                    && !self.transactions.contains(&author)
                {
                    let is_untouched = first_placed.get(path.as_str()).is_none_or(|first| *first >= committed);
                    *places.entry(*digest).or_default().entry(path).or_default() |= is_untouched;
                    let sighting = (committed, !is_untouched, path);
                    first_seen.entry(*digest).and_modify(|first| *first = sighting.min(*first)).or_insert(sighting);
                }
            }
        }
        // Two versions of one file show it, wherever they were seen.
        let pairs = places.iter().zip(places.iter().skip(1)).filter(|(one, next)| one.0.what == next.0.what);
        let mut meddled = BTreeSet::from_iter(pairs.flat_map(|(one, next)| one.1.keys().chain(next.1.keys())).copied());
        // The job may have brought what it has seen elsewhere too, or what is in a folder that it has put there.
        let found = places.into_values().flat_map(|paths| {
            let is_only = paths.len() == 1;
            paths.into_iter().filter(move |(_, is_untouched)| is_only || *is_untouched).map(|(path, _)| path)
        });
        let is_brought = |path: &FsPath| path.parent().is_some_and(|it| self.last_over(&it, Write::Name).is_some());
        let mut once = BTreeSet::new();
        meddled.extend(found.filter(|path| !is_brought(path) && !once.insert(*path)));
        let intruders = first_seen.into_iter().filter(|(_, (_, is_touched, path))| *is_touched && !is_brought(path));
        self.intruders = intruders.map(|(digest, (.., path))| (path, digest)).collect();
        self.meddled = meddled;
    }

    /// Whether it is the tasks' doing that a path which was `seen` is as it is `now`, when it has `found`.
    fn has_left(&self, path: &FsPath, aspect: Aspect, seen: Digest, now: Digest, found: Option<&Stat>) -> bool {
        if self.meddled.contains(path) {
            return false;
        }
        let (placed, removed) = (self.last_over(path, Write::Name), self.last_over(path, Write::Removal));
        let written = placed.max(self.last_over(path, Write::Bytes));
        let Some(stat) = found else { return now == Digest::NOTHING && removed.is_some() && removed >= written };
        let (digest, is_written) = (Digest::of(stat), written.is_some() && written >= removed);
        let has_made = self.transactions.contains(&stat.inode.txn);
        if stat.kind == Kind::Dir {
            let is_known = has_made || self.inodes.contains(&stat.inode) || !is_listing(aspect);
            // Who was first to make a missing parent is no matter.
            let is_parent = self.has_written_below(path) && (has_made || removed.is_none());
            return is_parent
                || (is_written && is_known)
                || self.commits.get(&(path.as_str(), Write::Name)) > removed.as_ref();
        }
        // Writing to a file leaves it the same one, so somebody else has taken away what was seen.
        let was_there = seen.version.is_some() || (aspect == Aspect::Name && seen != Digest::NOTHING);
        if was_there && seen.what != digest.what && placed.or(removed).is_none() {
            return false;
        }
        let first_seen = self.digests.range(digest.without_version()..).next().filter(|it| it.what == digest.what);
        if aspect == Aspect::Names {
            return is_written && (has_made || first_seen.is_some() || self.inodes.contains(&stat.inode));
        }
        // A task's change must not hide another's that came before it.
        let known_from = if has_made { Some(Position(0)) } else { first_seen.and_then(|it| Some(it.version?.0)) };
        let has_changed = self.transactions.contains(&stat.changed_by) && Some(stat.changed_before_job) <= known_from;
        // A file that it has changed is its own by every name. One that it has moved is so only where it put that.
        (has_changed && (is_written || seen.what == digest.what))
            || (is_written && Some(stat.changed) < written && self.digests.contains(&digest))
    }

    /// The last such commit of the path, or of a folder above it.
    fn last_over(&self, path: &FsPath, write: Write) -> Option<Position> {
        let path = path.as_str();
        let with_folders_above = path.match_indices('/').skip(1).map(|(slash, _)| &path[..slash]).chain([path]);
        with_folders_above.filter_map(|path| self.commits.get(&(path, write)).copied()).max()
    }

    /// Or has made the folder itself.
    fn has_written_below(&self, folder: &FsPath) -> bool {
        let prefix = format!("{}/", folder.as_str().trim_end_matches('/'));
        let mut from_there = self.commits.range((prefix.as_str(), Write::Folder)..);
        from_there.next().is_some_and(|((path, _), _)| path.starts_with(&prefix))
            || self.commits.contains_key(&(folder.as_str(), Write::Folder))
    }
}

#[cfg(test)]
mod tests {
    use pactfs_types::SessionId;

    use super::*;

    #[test]
    fn a_change_in_the_very_batch_that_commits_a_task_is_not_the_tasks_own() {
        let [maker, task, stranger] = [1, 2, 3].map(|session| TxnId { session: SessionId(session), seq: 0 });
        let (path, batch) = ("/table".parse::<FsPath>().unwrap(), Position(7));
        let version = |changed, changed_by| Stat {
            inode: InodeId { txn: maker, index: 2 },
            kind: Kind::File,
            size: 1,
            mode: 0o644,
            owner: String::new(),
            group: String::new(),
            copies: 3,
            target: None,
            mtime_ns: 0,
            links: 1,
            changed,
            changed_by,
            changed_before_job: if changed_by == task { Position(0) } else { changed },
        };
        let seen = Digest::of(&version(Position(0), maker));
        let reads = Reads {
            seen: [(Look::At(path.clone(), Aspect::Target), Finding { digest: seen, ..Finding::default() })].into(),
            writes: [(path.clone(), Write::Name)].into(),
            commit: Some((task, batch)),
            ..Reads::default()
        };
        for (last, is_own) in [(task, true), (stranger, false)] {
            let (stat, authorship) = (version(batch, last), Authorship::of(std::slice::from_ref(&reads)));
            assert_eq!(authorship.has_left(&path, Aspect::Target, seen, Digest::of(&stat), Some(&stat)), is_own);
        }
    }
}
