//! The record of an ended job's reads: paths, with the answers that they must go on having.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_client::{Aspect, Look};
use pactfs_types::format::Since;
use pactfs_types::op::Kind;
use pactfs_types::site::SITE_SETTING;
use pactfs_types::used_rows::AttributesRow;
use pactfs_types::{FsPath, InodeId, Position, Result};
use serde::{Deserialize, Serialize};

use super::digests::{Ask, Digest, Thing, answers, find, is_listing};
use super::redirecting::Redirecting;

/// The most memory for the paths in one record.
pub(super) const BYTES_MAX: usize = 128 << 20;
/// What a path takes in memory beside its text.
pub(super) const PATH_OVERHEAD_BYTES: usize = 96;

#[derive(Default, Serialize, Deserialize)]
pub struct Settled {
    pub(super) expected: BTreeSet<(Look, Digest)>,
    /// The names that were only written to, with the kind and identity of what they had. Each may lose that, or have another
    /// of its kind, but must not come to lead a write to something else.
    pub(super) passed: Vec<(FsPath, Option<Kind>, Digest)>,
    /// What somebody else changed between two tasks. No later change can mend that.
    pub(super) meddled: Option<Look>,
    /// What it was about to publish, with no link on the way.
    pub(super) output: Option<FsPath>,
    pub(super) is_partial: bool,
    /// Nothing reads or fills these five. They keep the layout of formats 5 to 7, which compared attributes by value.
    #[serde(with = "Since::<5>")]
    pub(super) attributes: Vec<Digest>,
    #[serde(with = "Since::<5>")]
    pub(super) mixed_attributes: Option<FsPath>,
    #[serde(with = "Since::<6>")]
    pub(super) own_attributes: BTreeSet<AttributesRow>,
    #[serde(with = "Since::<7>")]
    pub(super) counts: Vec<Option<Counts>>,
    #[serde(with = "Since::<7>")]
    pub(super) own_links: BTreeMap<InodeId, i64>,
    /// Versions do not bar resuming, since a new mode may be what mends the job.
    #[serde(with = "Since::<8>")]
    pub(super) baseline: Baseline,
}

/// What the versions of a record's rows are compared with. Since format 8.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Baseline {
    /// The record is from before format 8, or is incomplete.
    #[default]
    Unknown,
    /// The position of the job's last snapshot.
    Snapshot(Position),
    /// This had a newer version before the job ended.
    Outdated(FsPath),
    /// The job has written this, and has read it too. A fresh run would start from something else.
    ChangedByJob(FsPath),
    /// A task has read in the snapshot of this name, where today's permissions decide what it may see.
    ReadInSnapshot(String),
}

/// Only format 7 has it.
#[derive(Serialize, Deserialize)]
pub(super) struct Counts {
    links: u32,
    storage: u64,
}

pub(super) fn is_accepted(look: &Look, accepted: &[FsPath]) -> bool {
    matches!(look, Look::At(path, _) if accepted.contains(path))
}

pub(super) fn is_site(look: &Look) -> bool {
    matches!(look, Look::At(path, Aspect::Note) if path.as_str() == SITE_SETTING)
}

impl Settled {
    /// The record of a job that has read more than can be kept, or that can never be called up to date.
    pub fn partial() -> Self {
        Self { is_partial: true, ..Self::default() }
    }

    /// Whether it names a change that came between two tasks, and is among the `accepted`. It names only the first.
    pub fn may_hide_others(&self, accepted: &[FsPath]) -> bool {
        self.meddled.as_ref().is_some_and(|look| is_accepted(look, accepted))
    }

    /// The first thing that `files` shows otherwise and that is not `accepted`, in words that name it.
    pub async fn compare(&self, files: &impl Ask, accepted: &[FsPath]) -> Result<Option<String>> {
        if self.is_partial {
            let why = "the record of what its tasks looked at is incomplete, as when that is too many files or too deep a tree";
            return Ok(Some(why.to_owned()));
        }
        let files = &Redirecting::new(files, self.expected.iter().any(|(look, _)| is_site(look))).await?;
        let changed = self.changed(files).await?.into_iter().chain(&self.meddled);
        let (what, verb) = match { changed }.find(|look| !is_accepted(look, accepted)) {
            Some(Look::At(path, aspect)) => {
                (path.to_string(), if is_listing(*aspect) { "listed" } else { "looked at" })
            }
            Some(Look::Snapshot(Some(name)) | Look::SnapshotRights(name, _)) => {
                (format!("the snapshot {name:.200}"), "read")
            }
            Some(Look::Snapshot(None)) => ("the list of snapshots".to_owned(), "read"),
            None => match self.first_diverted(files, accepted).await? {
                Some(path) => (path.to_string(), "wrote to"),
                None => return Ok(None),
            },
        };
        Ok(Some(format!("{what} has changed, which a finished task {verb} through `data` or its transaction")))
    }

    /// Takes out all that is at or below `top`, and gives what of it was looked at.
    pub(super) fn split_off(&mut self, top: &FsPath) -> Self {
        self.passed.retain(|(path, ..)| path.below(top).is_none());
        let is_below = |(look, _): &(Look, Digest)| matches!(look, Look::At(path, _) if path.below(top).is_some());
        let (below, others) = std::mem::take(&mut self.expected).into_iter().partition(is_below);
        self.expected = others;
        Self { expected: below, ..Self::default() }
    }

    pub(super) async fn changed(&self, files: &impl Ask) -> Result<Vec<&Look>> {
        // Format 7 recorded rights in snapshots. Like other rights, they do not bar resuming.
        let expected = self.expected.iter().filter(|(look, _)| !matches!(look, Look::SnapshotRights(..)));
        let now = answers(files, &Vec::from_iter(expected.clone().map(|(look, _)| look)), self.output.as_ref()).await?;
        Ok(expected.zip(now).filter(|((_, then), now)| then != now).map(|((look, _), _)| look).collect())
    }

    async fn first_diverted(&self, files: &impl Ask, accepted: &[FsPath]) -> Result<Option<&FsPath>> {
        let (paths, mut first) = (Vec::from_iter(self.passed.iter().map(|(path, ..)| path.clone())), None);
        find(files, &paths, |index, found| {
            let ((path, kind, identity), thing) = (&self.passed[index], Thing::of(found.as_ref()));
            let is_plain =
                found.is_ok_and(|stat| stat.kind == Kind::Dir || (stat.kind == Kind::File && stat.links == 1));
            let is_like = thing.kind().is_none() || (is_plain && kind.is_none_or(|kind| Some(kind) == thing.kind()));
            first = first.or((!is_like && thing.identity() != *identity && !accepted.contains(path)).then_some(path));
        })
        .await?;
        Ok(first)
    }
}
