//! What a job's tasks have seen of the filesystem, through `data` or their transactions, and whether it is still so.
//!
//! A task's [`Footprint`] holds only its questions. Its worker puts them again before the attempt commits, and keeps a
//! digest of each answer. Those are the answers that the task had: `data` shows a snapshot, and a transaction commits
//! only if what it read is unchanged. To tell whether a fresh run would see the same, a scheduler puts them once more.
//!
//! A job may change what it has seen, as by publishing into a folder that it listed. So when it ends, its tasks' records
//! are [settled](Reads::settle) into one that allows for the job's own writes, and for nobody else's.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_client::{Aspect, Files, Footprint, Look};
use pactfs_types::op::{Answer, Detail, JOB_SNAPSHOT_PREFIX, Kind, Op, Stat, StepResult};
use pactfs_types::{Error, ErrorKind, FsPath, Position, Result, TxnId, wire};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const LOOKS_AT_ONCE: usize = 256;
/// The digest of a name that nothing has, and of a listing with nothing in it.
const NOTHING: u64 = 0;
/// Of a task's record, which goes into a note.
const TASK_BYTES_MAX: usize = 144 << 10;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reads {
    /// Each with the digest of its answer. Tasks that had different answers each have an entry.
    pub seen: BTreeSet<(Look, u64)>,
    /// As in a [`Footprint`].
    pub writes: BTreeSet<String>,
    /// There was too much to record, so any change may matter.
    pub is_partial: bool,
    /// Of a task that has a record, once that has been read: its transaction, and when that committed.
    #[serde(skip)]
    pub commit: Option<(TxnId, Position)>,
}

/// Enough to tell what a job's tasks have left at a path from what somebody else has made of it since.
#[derive(Default)]
struct Authorship<'a> {
    /// The last commit for each of the tasks' `writes`.
    commits: BTreeMap<&'a str, Position>,
    transactions: BTreeSet<TxnId>,
    /// The answers that tasks have had. A file that they have moved is known by its own.
    digests: BTreeSet<u64>,
}

/// A job's reads when it ended.
#[derive(Serialize, Deserialize)]
pub struct Settled(Reads);

impl Reads {
    pub fn partial() -> Self {
        Self { is_partial: true, ..Self::default() }
    }

    pub fn has_looked(&self) -> bool {
        self.is_partial || !self.seen.is_empty()
    }

    /// Adds what `files` answers to the looks of one task's `footprint`.
    pub async fn observe(&mut self, files: &Files, footprint: Footprint) -> Result<()> {
        if self.is_partial || footprint.is_partial {
            *self = Self::partial();
            return Ok(());
        }
        let looks = Vec::from_iter(footprint.looks);
        let answers = answers(files, &looks, &Writes(&BTreeSet::new())).await?;
        self.seen.extend(looks.into_iter().zip(answers));
        self.writes.extend(footprint.writes);
        if wire::encode(self).len() > TASK_BYTES_MAX {
            self.writes.clear();
        }
        if wire::encode(self).len() > TASK_BYTES_MAX {
            *self = Self::partial();
        }
        Ok(())
    }

    pub fn of_all<'a>(tasks: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut all = Self::default();
        for task in tasks {
            all.seen.extend(task.seen.iter().cloned());
            all.writes.extend(task.writes.iter().cloned());
            all.is_partial |= task.is_partial;
        }
        all
    }

    /// Allows for what the job's `tasks` have written, and for its `output` if it is about to publish one.
    ///
    /// What they wrote counts as it is `now`, unless somebody else has changed it since. A folder that they wrote in counts
    /// as it was when the input was `pinned`, but for the names that lead to those writes.
    pub async fn settle(tasks: &[&Self], pinned: &Files, now: &Files, output: Option<&FsPath>) -> Result<Settled> {
        let (mut all, authorship) = (Self::of_all(tasks.iter().copied()), Authorship::of(tasks));
        let output = BTreeSet::from_iter(output.map(|path| path.as_str().to_owned()));
        all.writes.extend(output.iter().cloned());
        let (writes, mut written, mut around) = (Writes(&all.writes), Vec::new(), Vec::new());
        all.seen.retain(|(look, answer)| match look {
            Look::At(path, _) if Writes(&output).cover(path) => false,
            Look::At(path, _) if writes.cover(path) => {
                written.push(look.clone());
                true
            }
            Look::At(path, aspect) if writes.lie_below(path) && is_listing(*aspect) => {
                around.push(look.clone());
                false
            }
            Look::At(path, _) => *answer != NOTHING || !writes.lie_below(path),
            Look::Snapshot(_) => true,
        });
        written.dedup();
        // The answers come first, so that whatever has got into them is then found out.
        let left = answers(now, &written, &writes).await?;
        let own = authorship.own_among(now, &written).await?;
        all.seen.retain(|(look, _)| !own.contains(look));
        all.seen.extend(written.iter().cloned().zip(left).filter(|(look, _)| own.contains(look)));
        around.dedup();
        let before = answers(pinned, &around, &writes).await?;
        all.seen.extend(around.into_iter().zip(before));
        Ok(Settled(all))
    }

    /// For want of a settled record. It takes the job's own writes for changes.
    pub fn unsettled(self) -> Settled {
        Settled(Self { writes: BTreeSet::new(), ..self })
    }
}

impl Settled {
    /// The first thing that `files` shows otherwise, in words that name it.
    pub async fn compare(&self, files: &Files) -> Result<Option<String>> {
        if self.0.is_partial {
            return Ok(Some("its tasks looked at too many files for a record of them to be kept".to_owned()));
        }
        let (looks, then): (Vec<_>, Vec<u64>) = self.0.seen.iter().cloned().unzip();
        let now = answers(files, &looks, &Writes(&self.0.writes)).await?;
        let changed = looks.iter().zip(then.iter().zip(&now)).find(|(_, (then, now))| then != now);
        Ok(changed.map(|(look, _)| {
            let (what, verb) = match look {
                Look::At(path, aspect) => (path.to_string(), if is_listing(*aspect) { "listed" } else { "looked at" }),
                Look::Snapshot(Some(name)) => (format!("the snapshot {name}"), "read"),
                Look::Snapshot(None) => ("the list of snapshots".to_owned(), "read"),
            };
            format!("{what} has changed, which a finished task {verb} through `data` or its transaction")
        }))
    }
}

impl<'a> Authorship<'a> {
    fn of(tasks: &[&'a Reads]) -> Self {
        let mut it = Self::default();
        for task in tasks {
            it.digests.extend(task.seen.iter().map(|(_, digest)| *digest));
            let Some((txn, position)) = task.commit else { continue };
            it.transactions.insert(txn);
            for path in &task.writes {
                it.commits.entry(path).and_modify(|last| *last = position.max(*last)).or_insert(position);
            }
        }
        it
    }

    /// Those of the `looks` that find what the tasks left there.
    async fn own_among<'b>(&self, files: &Files, looks: &'b [Look]) -> Result<BTreeSet<&'b Look>> {
        let mut own = BTreeSet::new();
        for looks in looks.chunks(LOOKS_AT_ONCE) {
            let places = Vec::from_iter(looks.iter().filter_map(|look| match look {
                Look::At(path, aspect) => Some((look, path, *aspect)),
                Look::Snapshot(_) => None,
            }));
            let ask =
                |&(_, path, aspect): &(_, &FsPath, _)| Op::Stat { path: path.clone(), follow: aspect != Aspect::Name };
            let results = files.run_steps(places.iter().map(|place| vec![ask(place)]).collect()).await?;
            for ((look, path, aspect), result) in places.into_iter().zip(results) {
                let is_own = match result.map(|mut answers| answers.pop()) {
                    Ok(Some(Answer::Stat(stat))) => self.has_left(path, aspect, &stat),
                    Ok(_) => return Err(Error::unavailable("an answer is missing")),
                    Err(error) => {
                        let removed = self.last_over(path, Footprint::REMOVED);
                        refusal(error)? == NOTHING && removed.is_some() && removed >= self.last_over(path, "")
                    }
                };
                own.extend(is_own.then_some(look));
            }
        }
        Ok(own)
    }

    fn has_left(&self, path: &FsPath, aspect: Aspect, stat: &Stat) -> bool {
        let (written, changed) =
            (self.last_over(path, "").max(self.last_over(path, Footprint::REMOVED)), Some(stat.changed));
        if stat.kind == Kind::Dir {
            let prefix = format!("{}/", path.as_str());
            let mut within = self.commits.range(prefix.as_str()..).take_while(|(it, _)| it.starts_with(&prefix));
            return !is_listing(aspect) || changed <= written || within.any(|(_, last)| *last == stat.changed);
        }
        let is_known = self.transactions.contains(&stat.inode.txn) || self.digests.contains(&version(stat));
        changed == written || (changed < written && is_known)
    }

    /// The last commit of the path, or of a folder above it, with this ending.
    fn last_over(&self, path: &FsPath, end: &str) -> Option<Position> {
        with_folders_above(path).filter_map(|path| self.commits.get(format!("{path}{end}").as_str())).max().copied()
    }
}

fn with_folders_above(path: &FsPath) -> impl Iterator<Item = &str> {
    let path = path.as_str();
    path.match_indices('/').skip(1).map(|(slash, _)| &path[..slash]).chain([path])
}

struct Writes<'a>(&'a BTreeSet<String>);

impl Writes<'_> {
    /// Whether the path, or a folder above it with all that it holds, has been written or removed.
    fn cover(&self, path: &FsPath) -> bool {
        with_folders_above(path)
            .any(|path| self.0.contains(path) || self.0.contains(&(path.to_owned() + Footprint::REMOVED)))
    }

    fn lie_below(&self, folder: &FsPath) -> bool {
        let prefix = format!("{}/", folder.as_str().trim_end_matches('/'));
        self.0.range(prefix.clone()..).next().is_some_and(|path| path.starts_with(&prefix))
    }
}

fn is_listing(aspect: Aspect) -> bool {
    !matches!(aspect, Aspect::Name | Aspect::Target | Aspect::Note)
}

/// The digest of each look's answer.
async fn answers(files: &Files, looks: &[Look], writes: &Writes<'_>) -> Result<Vec<u64>> {
    let mut digests = Vec::with_capacity(looks.len());
    for looks in looks.chunks(LOOKS_AT_ONCE) {
        let ask = |look: &Look| match look.clone() {
            Look::At(path, Aspect::Note) => Op::ReadNote { path },
            Look::At(path, aspect) => Op::Stat { path, follow: aspect != Aspect::Name },
            Look::Snapshot(_) => Op::ListSnapshots,
        };
        let results = files.run_steps(looks.iter().map(|look| vec![ask(look)]).collect()).await?;
        for (look, result) in looks.iter().zip(results) {
            digests.push(match look {
                Look::At(path, aspect) if is_listing(*aspect) => listing(files, path, *aspect, writes).await?,
                look => digest(look, result)?,
            });
        }
    }
    Ok(digests)
}

fn digest(look: &Look, result: StepResult) -> Result<u64> {
    Ok(match (result.map(|mut answers| answers.pop()), look) {
        (Ok(Some(Answer::Stat(stat))), _) => version(&stat),
        (Ok(Some(Answer::Note(note))), _) => xxh3_64(&note),
        (Ok(Some(Answer::Snapshots(all))), Look::Snapshot(wanted)) => {
            let is_wanted =
                |name: &String| wanted.as_ref().map_or(!name.starts_with(JOB_SNAPSHOT_PREFIX), |it| it == name);
            let positions = all.into_iter().map(|it| (it.name, it.position)).filter(|(name, _)| is_wanted(name));
            xxh3_64(&wire::encode(&BTreeMap::<String, Position>::from_iter(positions)))
        }
        (Ok(_), _) => return Err(Error::unavailable("an answer is missing")),
        (Err(error), _) => refusal(error)?,
    })
}

/// Files are compared by version, never by time.
fn version(stat: &Stat) -> u64 {
    xxh3_64(&wire::encode(&(stat.kind, &stat.target, (stat.kind == Kind::File).then_some((stat.inode, stat.changed)))))
}

fn refusal(error: Error) -> Result<u64> {
    match error.kind {
        kind if kind.ends_transaction() => Err(error),
        ErrorKind::NotFound | ErrorKind::NotADirectory => Ok(NOTHING),
        kind => Ok(xxh3_64(&wire::encode(&kind))),
    }
}

/// It leaves out the names that lead to `writes`, unless those cover the whole folder.
async fn listing(files: &Files, top: &FsPath, aspect: Aspect, writes: &Writes<'_>) -> Result<u64> {
    let detail = match aspect {
        Aspect::Names => Detail::Names,
        Aspect::Entries => Detail::Stats,
        _ => Detail::StatsAndNotes,
    };
    let leaves_out = !writes.cover(top) && writes.lie_below(top);
    let (mut digest, mut unlisted) = (NOTHING, vec![(top.clone(), None)]);
    while let Some((folder, after)) = unlisted.pop() {
        let page = match files.list_page(&folder, after, detail).await {
            Ok(page) => page,
            Err(error) => {
                digest = digest.wrapping_add(refusal(error)?);
                continue;
            }
        };
        unlisted.extend(page.entries.last().filter(|_| page.more).map(|it| (folder.clone(), Some(it.name.clone()))));
        for entry in page.entries {
            let path = folder.join(&entry.name).ok();
            let (is_written, is_on_the_way) = match path.as_ref().filter(|_| leaves_out) {
                Some(path) => (writes.cover(path), writes.lie_below(path)),
                None => (false, false),
            };
            if !is_written && !is_on_the_way {
                let seen = wire::encode(&(&folder, &entry.name, entry.kind, &entry.note));
                digest = digest.wrapping_add(xxh3_64_with_seed(&seen, entry.stat.as_ref().map_or(0, version)));
            }
            let descends = aspect == Aspect::Tree && entry.kind == Kind::Dir && !is_written;
            unlisted.extend(path.filter(|_| descends).map(|path| (path, None)));
        }
    }
    Ok(digest)
}
