//! Whether a published job is up to date: **no row that its tasks read may have a newer version than the job's snapshot.**
//!
//! The store knows which commit wrote each row, so the coordinator can answer that for each name, file and folder that a task
//! found. It covers bytes, modes, owners, links and all else at once, and a change that was set back still counts. A row that
//! does not exist has no version. So a missing name must still be missing, and a listed folder must have the same names.
//!
//! A folder's time changes with any name in it, and nothing tells whether a program has used that time. It is taken to have, unless it
//! has only gone through the folder to something else.
//!
//! Only the job's output is exempt. Where the rule cannot be applied, the answer is "cannot tell", which counts as stale.

use std::collections::HashSet;

use pactfs_client::{Aspect, Look};
use pactfs_types::op::Op;
use pactfs_types::{FsPath, Position, Result};

use super::digests::{Ask, NOTHING, answers, each};
use super::settled::{Baseline, Settled, is_site};

impl Settled {
    /// Why the job that published this record is not known to be up to date, in words that name a path.
    pub async fn staleness(&self, files: &impl Ask) -> Result<Option<String>> {
        let cannot_tell = |why: &str| Ok(Some(format!("pactfs cannot tell whether it is up to date, since {why}")));
        let newer = match &self.baseline {
            Baseline::Unknown => return cannot_tell("its record of reads is incomplete, or from before format 8"),
            Baseline::ChangedByJob(path) => {
                return cannot_tell(&format!("the job itself changed {path}, which it read"));
            }
            Baseline::ReadInSnapshot(name) => return cannot_tell(&format!("a task read in the snapshot {name:.200}")),
            Baseline::Outdated(path) => Some(path),
            Baseline::Snapshot(since) => match self.compare(files, &[]).await? {
                None => self.first_newer(files, *since, &[]).await?,
                difference => return Ok(difference),
            },
        };
        Ok(newer.map(|path| format!("{path} has changed, which a task looked at through `data` or its transaction")))
    }

    /// For a job that was resumed. What its tasks read before its `failure` must have kept its versions up to the job's new
    /// snapshot, which `pinned` shows. The `accepted` paths count as read at that snapshot.
    pub async fn carry_over(&mut self, failure: &Self, pinned: &impl Ask, accepted: &[FsPath]) -> Result<()> {
        let earlier = match &failure.baseline {
            Baseline::Snapshot(since) => {
                failure.first_newer(pinned, *since, accepted).await?.cloned().map(Baseline::Outdated)
            }
            other => Some(other.clone()),
        };
        if let (Baseline::Snapshot(_), Some(earlier)) = (&self.baseline, earlier) {
            self.baseline = earlier;
        }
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

    /// The first thing that a task found or listed, and that has been written `since`, or is out of reach.
    pub(super) async fn first_newer(
        &self,
        files: &impl Ask,
        since: Position,
        accepted: &[FsPath],
    ) -> Result<Option<&FsPath>> {
        let looked_at =
            self.expected.iter().filter_map(|(look, _)| if let Look::At(path, _) = look { Some(path) } else { None });
        let passed = self.passed.iter().map(|(path, ..)| path);
        let gone_through = HashSet::<FsPath>::from_iter(looked_at.chain(passed).filter_map(FsPath::parent));
        let found = self.expected.iter().filter_map(|(look, digest)| match look {
            Look::At(path, Aspect::Names) => Some((path, true)),
            Look::At(path, Aspect::Name) if *digest != NOTHING => Some((path, !gone_through.contains(path))),
            _ => None,
        });
        let found = Vec::from_iter(found.filter(|(path, _)| !accepted.contains(path)));
        let check = |&(path, may_use_time): &(&FsPath, bool)| {
            let holds_output = self.output.as_ref().is_some_and(|output| output.below(path).is_some());
            Op::ExpectUnchangedSince { path: path.clone(), since, with_names: may_use_time && !holds_output }
        };
        let checked = each(files, found.iter().map(check).collect()).await?;
        Ok(checked.iter().position(Result::is_err).map(|index| found[index].0))
    }
}
