//! Putting a task's questions again, and what is kept of the answers.

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};

use pactfs_client::{Aspect, Files, Look};
use pactfs_types::op::{Answer, Detail, Entry, JOB_SNAPSHOT_PREFIX, Kind, Op, Stat, StepResult};
use pactfs_types::{Error, ErrorKind, FsPath, InodeId, Position, Result, TxnId, wire};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub(super) const LOOKS_AT_ONCE: usize = 256;

/// Of an answer. That of a listing is the sum of what its names [contribute](Self::under).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Digest {
    /// Of a file, which one it is.
    pub what: u64,
    /// Of a file: the batch that last changed it, and the transaction.
    pub version: Option<(Position, TxnId)>,
    /// Of a name in a listing that has notes.
    note: u64,
}

impl Digest {
    /// Of a name that nothing has, and of a listing with nothing in it.
    pub const NOTHING: Self = Self { what: 0, version: None, note: 0 };

    /// Files are compared by version, never by time.
    pub fn of(stat: &Stat) -> Self {
        match stat.kind {
            Kind::File => Self { version: Some((stat.changed, stat.changed_by)), ..Self::plain(&stat.inode) },
            kind => Self::plain(&(kind, &stat.target)),
        }
    }

    /// It sorts before every version of the same file.
    pub fn without_version(self) -> Self {
        Self { what: self.what, ..Self::NOTHING }
    }

    fn plain(answer: &impl Serialize) -> Self {
        Self { what: hash(answer), ..Self::NOTHING }
    }

    fn of_refusal(error: Error) -> Result<Self> {
        match error.kind {
            kind if kind.ends_transaction() => Err(error),
            ErrorKind::NotFound | ErrorKind::NotADirectory => Ok(Self::NOTHING),
            kind => Ok(Self::plain(&("refused", kind))),
        }
    }

    /// Of a listing, once what has `name` in it is `to` and no longer `from`.
    pub fn with(self, name: &str, from: Self, to: Self) -> Self {
        Self { what: self.what.wrapping_sub(from.under(name)).wrapping_add(to.under(name)), ..Self::NOTHING }
    }

    fn under(self, name: &str) -> u64 {
        if self == Self::NOTHING { 0 } else { hash(&(name, self)) }
    }
}

fn hash(value: &impl Serialize) -> u64 {
    xxh3_64(&wire::encode(value))
}

pub(super) fn is_listing(aspect: Aspect) -> bool {
    !matches!(aspect, Aspect::Name | Aspect::Target | Aspect::Note)
}

/// The digest of each look's answer. Listings leave out `output`, and the folders that lead to it.
pub(super) async fn answers(files: &Files, looks: &[&Look], output: Option<&FsPath>) -> Result<Vec<Digest>> {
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
                Look::At(path, aspect) if is_listing(*aspect) => {
                    Listing::new(files, path, *aspect, output).sum().await?
                }
                look => digest(look, result)?,
            });
        }
    }
    Ok(digests)
}

fn digest(look: &Look, result: StepResult) -> Result<Digest> {
    Ok(match (result.map(|mut answers| answers.pop()), look) {
        (Ok(Some(Answer::Stat(stat))), _) => Digest::of(&stat),
        (Ok(Some(Answer::Note(note))), _) => Digest::plain(&note),
        (Ok(Some(Answer::Snapshots(all))), Look::Snapshot(wanted)) => {
            let is_wanted =
                |name: &String| wanted.as_ref().map_or(!name.starts_with(JOB_SNAPSHOT_PREFIX), |it| it == name);
            let positions = all.into_iter().map(|it| (it.name, it.position)).filter(|(name, _)| is_wanted(name));
            Digest::plain(&BTreeMap::<String, Position>::from_iter(positions))
        }
        (Ok(_), _) => return Err(Error::unavailable("an answer is missing")),
        (Err(error), _) => Digest::of_refusal(error)?,
    })
}

/// What a look at a folder shows, name by name and a page at a time.
pub(super) struct Listing<'a> {
    files: &'a Files,
    top: &'a FsPath,
    aspect: Aspect,
    output: Option<&'a FsPath>,
    /// The folders that are being gone through, the innermost last.
    open: Vec<Folder>,
}

struct Folder {
    path: FsPath,
    entries: VecDeque<Entry>,
    after: Option<String>,
    has_more: bool,
}

/// What a listing has under one name.
#[derive(Clone, Copy, Default)]
pub(super) struct Listed {
    pub digest: Digest,
    pub inode: Option<InodeId>,
}

impl<'a> Listing<'a> {
    pub fn new(files: &'a Files, top: &'a FsPath, aspect: Aspect, output: Option<&'a FsPath>) -> Self {
        Self { files, top, aspect, output, open: vec![Folder::new(top.clone())] }
    }

    async fn sum(mut self) -> Result<Digest> {
        let mut sum = Digest::NOTHING;
        while let Some((name, listed)) = self.next().await? {
            sum = sum.with(&name, Digest::NOTHING, listed.digest);
        }
        Ok(sum)
    }

    /// Calls `visit` with each name that is in either, and what this and `other` have there, while it returns true.
    pub async fn beside(mut self, mut other: Self, mut visit: impl FnMut(&str, Listed, Listed) -> bool) -> Result<()> {
        let (mut ours, mut theirs) = (self.next().await?, other.next().await?);
        loop {
            let (name, order) = match (&ours, &theirs) {
                (None, None) => return Ok(()),
                (Some((name, _)), None) => (name, Ordering::Less),
                (None, Some((name, _))) => (name, Ordering::Greater),
                (Some((our, _)), Some((their, _))) => match our.split('/').cmp(their.split('/')) {
                    Ordering::Greater => (their, Ordering::Greater),
                    order => (our, order),
                },
            };
            let listed =
                |it: &Option<(_, Listed)>, is_due| it.as_ref().filter(|_| is_due).map(|it| it.1).unwrap_or_default();
            if !visit(name, listed(&ours, order.is_le()), listed(&theirs, order.is_ge())) {
                return Ok(());
            }
            if order.is_le() {
                ours = self.next().await?;
            }
            if order.is_ge() {
                theirs = other.next().await?;
            }
        }
    }

    /// A name is a path below the top, with a slash before it. A folder that refuses has an empty one below it.
    async fn next(&mut self) -> Result<Option<(String, Listed)>> {
        let detail = match self.aspect {
            Aspect::Names => Detail::Names,
            Aspect::Entries => Detail::Stats,
            _ => Detail::StatsAndNotes,
        };
        while let Some(folder) = self.open.last_mut() {
            let below = folder.path.below(self.top).unwrap_or_default();
            let prefix = if below.is_empty() { "/".to_owned() } else { format!("/{below}/") };
            let Some(entry) = folder.entries.pop_front() else {
                if !std::mem::take(&mut folder.has_more) {
                    self.open.pop();
                    continue;
                }
                match self.files.list_page(&folder.path, folder.after.take(), detail).await {
                    Ok(page) => {
                        folder.after = page.entries.last().map(|last| last.name.clone());
                        (folder.entries, folder.has_more) = (page.entries.into(), page.more);
                    }
                    Err(error) => {
                        return Ok(Some((prefix, Listed { digest: Digest::of_refusal(error)?, inode: None })));
                    }
                }
                continue;
            };
            let path = folder.path.join(&entry.name).ok();
            let to_output = path.as_ref().zip(self.output).and_then(|(path, output)| output.below(path));
            let (is_output, is_listed) = (to_output == Some(""), to_output.is_none());
            let descends = self.aspect == Aspect::Tree && entry.kind == Kind::Dir && !is_output;
            self.open.extend(path.filter(|_| descends).map(Folder::new));
            if is_listed {
                let mut digest = entry.stat.as_ref().map_or(Digest::plain(&entry.kind), Digest::of);
                digest.note = entry.note.filter(|note| !note.is_empty()).map_or(0, |note| hash(&note));
                return Ok(Some((prefix + &entry.name, Listed { digest, inode: Some(entry.inode) })));
            }
        }
        Ok(None)
    }
}

impl Folder {
    fn new(path: FsPath) -> Self {
        Self { path, entries: VecDeque::new(), after: None, has_more: true }
    }
}
