//! The record of an ended job's reads: paths, with the answers that they must go on having.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_client::{Aspect, Look};
use pactfs_types::format::Since;
use pactfs_types::op::Kind;
use pactfs_types::site::SITE_SETTING;
use pactfs_types::used_rows::AttributesRow;
use pactfs_types::{FsPath, InodeId, Result};
use serde::{Deserialize, Serialize};

use super::counts::Counts;
use super::digests::{Ask, Digest, NOTHING, Thing, answers, find, is_listing};
use super::permissions::{Attributes, attributes, paths_among};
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
    /// The [`attributes`] of the [`paths_among`] those expected. They do not bar resuming, since a new mode may be the mend.
    #[serde(with = "Since::<5>")]
    pub(super) attributes: Vec<Digest>,
    /// A path whose attributes others changed before the job ended.
    #[serde(with = "Since::<5>")]
    pub(super) mixed_attributes: Option<FsPath>,
    /// The changes of attributes that its own tasks made. To the jobs before it in its chain, those to folders are no changes.
    #[serde(with = "Since::<6>")]
    pub(super) own_attributes: BTreeSet<AttributesRow>,
    /// Those of the same paths as `attributes`, as publication leaves them.
    #[serde(with = "Since::<7>")]
    pub(super) counts: Vec<Option<Counts>>,
    /// The links that its own tasks added to each file, or took away. They are no changes to the jobs before it either.
    #[serde(with = "Since::<7>")]
    pub(super) own_links: BTreeMap<InodeId, i64>,
}

/// The changes of attributes that the later jobs of a chain have made.
#[derive(Default)]
pub struct LaterJobs {
    attributes: BTreeSet<AttributesRow>,
    links_gained: BTreeMap<InodeId, i64>,
}

impl LaterJobs {
    pub fn add(&mut self, job: Settled) {
        let room = |taken| (BYTES_MAX / PATH_OVERHEAD_BYTES).saturating_sub(taken);
        self.attributes.extend(job.own_attributes.into_iter().take(room(self.attributes.len())));
        for (inode, gained) in job.own_links.into_iter().take(room(self.links_gained.len())) {
            let all = self.links_gained.entry(inode).or_default();
            *all = all.saturating_add(gained);
        }
    }

    /// Whether it is a folder, and they alone have taken its attributes from `then` to `now`.
    fn have_changed(&self, &Attributes { inode, kind, digest: now, .. }: &Attributes, then: Digest) -> bool {
        let (mut unseen, mut reached) = (vec![then.0], BTreeSet::new());
        while let Some(found) = unseen.pop() {
            let [least, most] = [0, u64::MAX].map(|left| AttributesRow { inode, found, left });
            unseen.extend(self.attributes.range(least..=most).map(|row| row.left).filter(|&it| reached.insert(it)));
        }
        kind == Kind::Dir && reached.contains(&now.0)
    }

    /// Whether they account for any difference of the counts. They may have replaced links of their earlier runs.
    fn have_counted(&self, now: &Attributes, then: Counts) -> bool {
        let gained = self.links_gained.get(&now.inode).copied().unwrap_or_default();
        let more = i64::from(now.counts.links) - i64::from(then.links);
        now.counts.storage == then.storage && (gained.min(0)..=gained.max(0)).contains(&more)
    }
}

pub(super) fn is_accepted(look: &Look, accepted: &[FsPath]) -> bool {
    matches!(look, Look::At(path, _) if accepted.contains(path))
}

fn is_site(look: &Look) -> bool {
    matches!(look, Look::At(path, Aspect::Note) if path.as_str() == SITE_SETTING)
}

impl Settled {
    /// Whether it names a change that came between two tasks, and is among the `accepted`. It names only the first.
    pub fn may_hide_others(&self, accepted: &[FsPath]) -> bool {
        self.meddled.as_ref().is_some_and(|look| is_accepted(look, accepted))
    }

    /// The first thing that `files` shows otherwise and that is not `accepted`, in words that name it.
    pub async fn compare(&self, files: &impl Ask, accepted: &[FsPath]) -> Result<Option<String>> {
        self.compare_before(files, accepted, &LaterJobs::default()).await
    }

    /// The same, for a job of a chain.
    pub async fn compare_before(
        &self,
        files: &impl Ask,
        accepted: &[FsPath],
        later: &LaterJobs,
    ) -> Result<Option<String>> {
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
            Some(Look::Snapshot(Some(name))) => (format!("the snapshot {name:.200}"), "read"),
            Some(Look::SnapshotRights(name, path)) => {
                (format!("who may read {path} in the snapshot {name:.200}"), "met")
            }
            Some(Look::Snapshot(None)) => ("the list of snapshots".to_owned(), "read"),
            None => match self.first_diverted(files, accepted).await? {
                Some(path) => (path.to_string(), "wrote to"),
                None if self.output.is_none() => return Ok(None),
                None => return self.compare_attributes(files, later).await,
            },
        };
        Ok(Some(format!("{what} has changed, which a finished task {verb} through `data` or its transaction")))
    }

    async fn compare_attributes(&self, files: &impl Ask, later: &LaterJobs) -> Result<Option<String>> {
        let changed = self.mixed_attributes.clone().or(self.first_with_other_attributes(files, &[], later).await?);
        Ok(changed.map(|path| {
            format!(
                "{path} has changed its mode, owner, extended attributes, links or copies, which a task may have seen"
            )
        }))
    }

    async fn first_with_other_attributes(
        &self,
        files: &impl Ask,
        accepted: &[FsPath],
        later: &LaterJobs,
    ) -> Result<Option<FsPath>> {
        let paths = if self.attributes.is_empty() { Vec::new() } else { paths_among(&self.expected) };
        let present = attributes(files, &paths).await?;
        let has_changed = |(index, path): &(usize, FsPath)| {
            // A path that is missing on either side is judged by its name.
            let (Some(&then), Some(now)) = (self.attributes.get(*index), &present[*index]) else { return false };
            let counts = self.counts.get(*index).copied().flatten();
            let is_as_then = (then == now.digest || later.have_changed(now, then))
                && counts.is_none_or(|then| later.have_counted(now, then));
            !(is_as_then || then == NOTHING || accepted.contains(path))
        };
        Ok(paths.into_iter().enumerate().find(has_changed).map(|(_, path)| path))
    }

    /// Counts the attributes that changed between the job's `failure` and its resuming. `pinned` shows its new snapshot.
    pub async fn note_new_attributes(&mut self, failure: Self, pinned: &impl Ask, accepted: &[FsPath]) -> Result<()> {
        let between = failure.first_with_other_attributes(pinned, accepted, &LaterJobs::default()).await?;
        self.mixed_attributes = self.mixed_attributes.take().or(failure.mixed_attributes).or(between);
        Ok(())
    }

    /// Counts a site path that was set while the job ran as a change between two tasks. `pinned` shows the job's snapshot.
    pub async fn note_new_site(&mut self, pinned: &impl Ask) -> Result<()> {
        if let Some((look, at_end)) = self.expected.iter().find(|(look, _)| is_site(look))
            && answers(pinned, &[look], None).await? != [*at_end]
        {
            self.meddled.get_or_insert_with(|| look.clone());
        }
        Ok(())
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
        let looks = Vec::from_iter(self.expected.iter().map(|(look, _)| look));
        let now = answers(files, &looks, self.output.as_ref()).await?;
        Ok(self.expected.iter().zip(now).filter(|((_, then), now)| then != now).map(|((look, _), _)| look).collect())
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
