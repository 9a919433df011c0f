//! What the scheduler does with the rows that a job's tasks have read: it settles them when the job ends, and checks them when
//! it is resumed. [`pactfs_job_api::reads`] has the rule.

use std::sync::Arc;

use futures::future::OptionFuture;
use pactfs_client::{Client, EarlierRound};
use pactfs_job_api::Stage;
use pactfs_job_api::job::{Job, TaskId};
use pactfs_job_api::reads::{Ending, History, JobRows, OwnPermissions, Settled, accepted_rows};
use pactfs_job_api::record::encode;
use pactfs_job_api::win::Win;
use pactfs_net::formats;
use pactfs_types::op::Op;
use pactfs_types::used_rows::ReadRow;
use pactfs_types::{Error, Format, FsPath, Position, Result};

use super::Active;
use crate::planning::inputs::InputFiles;
use crate::planning::provenance::{Difference, Manifest};
use crate::progress::JobProgress;

const STATS_AT_ONCE: usize = 256;

/// Each path that `job resume --accept` has named, with the rows that it had then. An entry of `Passed` rows is no such
/// path, but has the folders that had been [swapped](JobRows::swaps).
pub(super) type Accepted = Vec<(FsPath, Vec<(Position, ReadRow)>)>;

impl Active {
    /// Gives how many of the job's tasks have records, and the rows of all that have finished. Its last round is the present.
    async fn rows_of(&self, job: &Job, maps: u32) -> Result<(usize, JobRows)> {
        let (submitter, mut history) = (self.submitter(&job.submitter()), History::default());
        let finished = self.ledger.standing_wins(&submitter, job, maps, Some(&mut history)).await?.len();
        for mut win in self.ledger.seal_of(job).await?.map(|seal| seal.wins).unwrap_or_default() {
            history.add(win.take_rows(), None);
        }
        let mut rounds = vec![EarlierRound::default()];
        if job.resumed_after.is_some() {
            history.accept(self.accepted(job).await?.into_iter().flat_map(|(_, rows)| rows));
            let mut pins = self.ledger.client.snapshots().await?;
            pins.retain(|pin| pin.name.starts_with(&job.id.earlier_pins_prefix()));
            pins.sort_by_key(|pin| pin.position);
            let rounds_of = pins.into_iter().map(|pin| (Some(pin.name), pin.position));
            rounds.extend(rounds_of.map(|(pin, pinned_at)| EarlierRound { pin, pinned_at, ..Default::default() }));
        }
        rounds.push(EarlierRound { pinned_at: job.pinned_at.unwrap_or_default(), ..Default::default() });
        Ok((finished, history.fold(job.id, &submitter, &submitter.files(), rounds).await?))
    }

    pub(super) async fn accepted_paths(&self, job: &Job) -> Result<Vec<FsPath>> {
        let named = self.accepted(job).await?.into_iter();
        Ok(named.filter(|(_, rows)| !matches!(rows[..], [(_, ReadRow::Passed(_)), ..])).map(|(path, _)| path).collect())
    }

    async fn accepted(&self, job: &Job) -> Result<Accepted> {
        Ok(self.ledger.load(&job.name().accepted()).await?.unwrap_or_default())
    }

    async fn own_permissions(&self, job: &Job) -> Result<OwnPermissions> {
        Ok(self.ledger.load(&job.name().own_permissions()).await?.unwrap_or_default())
    }

    /// The count of its maps, unless there is no need to know what the job has read.
    fn maps_if_it_has_read(&self, job: &Job) -> Option<u32> {
        let maps = |job: &JobProgress| job.has_read_data.then(|| job.tasks_done_of(Stage::Map).1);
        self.read(|board| maps(board.jobs.get(&job.id)?))
    }

    /// Records what the job's tasks have seen, while what they have removed is still kept.
    pub(super) async fn store_reads(self: &Arc<Self>, job: &Job, is_publishing: bool) -> Result<()> {
        let Some(maps) = self.maps_if_it_has_read(job) else { return Ok(()) };
        // As with a job's past, only a few of one user's are in memory at once.
        let _turn = self.budget.reserve(&job.user.name).await;
        // An older format cannot hold what "up to date" needs. Release 0.7.0 takes this record for incomplete too.
        let is_partial = is_publishing && formats::in_force() < Format(8);
        let rows = OptionFuture::from((!is_partial).then(|| self.rows_of(job, maps)));
        // The scheduler before this one may have published it.
        let (ending, rows) = tokio::join!(self.ledger.marked_ending(job), rows);
        if ending?.is_some() {
            return Ok(());
        }
        let Some((finished, mut rows)) = rows.transpose()? else {
            return self.ledger.store(job, &job.name().reads(), &Settled::partial()).await;
        };
        let output = is_publishing.then_some(&job.spec.output);
        let ending = Ending { output, pinned_at: job.pinned_at.unwrap_or_default(), accepted: &[] };
        let submitter = self.submitter(&job.submitter());
        let mut reads = rows.settle(&submitter.consistent().await?, &submitter.at(&job.pin), ending).await?;
        reads.note_new_site(&submitter.at(&job.pin)).await?;
        if job.resumed_after.is_some()
            && let Some((_, failure)) = self.ledger.load::<(usize, Settled)>(&job.name().kept_reads()).await?
        {
            reads.carry_over(&failure, &submitter.at(&job.pin), &job.accepting).await?;
        }
        if is_publishing {
            return self.ledger.store(job, &job.name().reads(), &reads).await;
        }
        self.ledger.store(job, &job.name().kept_reads(), &(finished, reads)).await?;
        if job.spec.reads_data() && formats::in_force() >= Format(5) {
            let earlier = self.own_permissions(job).await?;
            let own = rows.own_permissions(&submitter.files(), &submitter.at(&job.pin), earlier).await?;
            if !own.is_empty() {
                self.ledger.store(job, &job.name().own_permissions(), &own).await?;
            }
        }
        let has_written = rows.into_rounds().and_then(|mut rounds| rounds.pop()).is_some_and(|it| !it.is_empty());
        if has_written && job.spec.reads_data() && self.has_format_2().await? {
            self.ledger.store(job, &job.needs_pin(), &()).await?;
        }
        Ok(())
    }

    /// For a job that release 0.1.0 resumed, whose workers showed tasks their job's own changes.
    pub(super) async fn check_no_own_change_shown(self: &Arc<Self>, job: &Job) -> Result<()> {
        let Some(maps) = self.maps_if_it_has_read(job) else { return Ok(()) };
        if self.ledger.marked_ending(job).await?.is_some() {
            return Ok(());
        }
        let _turn = self.budget.reserve(&job.user.name).await;
        match self.rows_of(job, maps).await?.1.own_change_shown() {
            Some(path) => Err(Error::invalid(format!("{}; submit it with --again", changed_itself(path)))),
            None => Ok(()),
        }
    }

    /// Tells the workers of a resumed job what it has written before, so that `data` can leave that out.
    pub(super) async fn store_earlier_rounds(&self, job: &Job, maps: u32) -> Result<()> {
        let (submitter, path) = (self.submitter(&job.submitter()), job.earlier_rounds());
        if submitter.exists(&path).await? {
            return Ok(());
        }
        let (_, mut rows) = self.rows_of(job, maps).await?;
        rows.forget_replaced_names(&submitter.at(&job.pin)).await?;
        rows.forget_replaced_permissions(&submitter.at(&job.pin), self.own_permissions(job).await?).await?;
        let mut rounds = rows.into_rounds().ok_or_else(|| {
            Error::invalid("its tasks used too many files to tell what `data` must not show; submit it with --again")
        })?;
        rounds.pop();
        rounds.retain(|round| !round.is_empty());
        let (path, content) = (&path, &encode(&rounds));
        let storing = self.ledger.transact_patiently(&submitter, |txn| async move {
            txn.put(path, content.clone()).await?;
            txn.commit().await
        });
        storing.await
    }

    /// Why the finished tasks of a job that is being resumed would not do the same on its new snapshot, if so.
    pub(super) async fn compare_finished(
        &self,
        job: &Job,
        old: &Manifest,
        inputs: &InputFiles,
        wins: &[(TaskId, Win)],
    ) -> Result<Difference> {
        let (submitter, accepted) = (self.submitter(&job.submitter()), &job.accepting[..]);
        if let Some(why) = old.compare_split_inputs(&submitter.at(&job.pin), wins).await? {
            return Ok(Some(why));
        }
        let reads = match self.ledger.load::<(usize, Settled)>(&job.name().kept_reads()).await? {
            Some((finished, reads)) if finished == wins.len() && !reads.may_hide_others(accepted) => reads,
            _ => {
                let ending = Ending { output: None, pinned_at: old.pinned_at, accepted };
                self.rows_of(job, old.maps())
                    .await?
                    .1
                    .settle(&submitter.consistent().await?, &submitter.at(&job.pin), ending)
                    .await?
            }
        };
        // A snapshot cannot tell when a file changed that has been removed since, so the present is asked too.
        for files in [submitter.at(&job.pin), submitter.files()] {
            let difference = match old.compare_inputs(&files, wins, accepted).await? {
                None => reads.compare(&files, accepted).await?,
                difference => difference,
            };
            if let Some(why) = difference {
                return Ok(Some(format!(
                    "{why}; `pactfs job resume {} --accept PATH` goes on regardless",
                    job.spec.name
                )));
            }
        }
        let changed = Vec::from_iter(old.changed_inputs(inputs).filter(|path| !accepted.contains(path)));
        if changed.is_empty() {
            return Ok(None);
        }
        let rows = self.rows_of(job, old.maps()).await?.1;
        let own = match (rows_on_the_way(&submitter, &changed).await?, rows.has_all_tasks()) {
            (Some(read), true) => read.iter().find_map(|row| rows.own_change_in(row)),
            _ => return Ok(Some("its tasks used too many files to tell whether they changed its input".to_owned())),
        };
        Ok(own.as_ref().map(changed_itself))
    }

    /// From its new snapshot on, the job rests on the folders that are there, and on what the accepted paths have.
    pub(super) async fn store_accepted(&self, job: &Job, maps: u32) -> Result<()> {
        let (submitter, pin) = (self.submitter(&job.submitter()), (&job.pin[..], job.pinned_at.unwrap_or_default()));
        let mut accepted = self.accepted(job).await?;
        let stored = accepted.len();
        // The scheduler before this one may have stored them.
        let is_stored = accepted.iter().flat_map(|(_, rows)| rows).any(|(position, _)| *position == pin.1);
        if !is_stored && self.has_format_2().await? {
            let swaps = self.rows_of(job, maps).await?.1.swaps(&submitter.at(&job.pin)).await?;
            let rows = Vec::from_iter(swaps.into_iter().map(|row| (pin.1, ReadRow::Passed(row))));
            accepted.extend((!rows.is_empty()).then(|| (FsPath::root(), rows)));
        }
        for path in &job.accepting {
            let entry = (path.clone(), accepted_rows(&submitter, pin, path).await?);
            accepted.extend((!accepted.contains(&entry)).then_some(entry));
        }
        if accepted.len() == stored {
            return Ok(());
        }
        self.ledger.store(job, &job.name().accepted(), &accepted).await
    }
}

fn changed_itself(path: &FsPath) -> String {
    format!(
        "the job itself changed {path} before it was resumed, and its input and `data` must show none of its changes"
    )
}

/// The rows that it takes to reach `paths` now, unless they are too many.
async fn rows_on_the_way(submitter: &Client, paths: &[&FsPath]) -> Result<Option<Vec<ReadRow>>> {
    let txn = submitter.begin().await?;
    for paths in paths.chunks(STATS_AT_ONCE) {
        txn.run_steps(paths.iter().map(|&path| vec![Op::Stat { path: path.clone(), follow: true }]).collect()).await?;
    }
    Ok(txn.used_rows().await?.map(|used| used.read))
}
