//! Provenance: finding the job and task that made a file, among the jobs' [origins](crate::ledger::origins).
//!
//! Whoever may read the file is told the job and the task. They are told its input and its command only if they may read
//! all of that input too, as the task found it.

use std::sync::Arc;
use std::time::Duration;

use pactfs_client::Client;
use pactfs_job_api::job::{Job, TaskId};
use pactfs_job_api::spec::Glob;
use pactfs_job_api::{JobStatus, Origin};
use pactfs_net::formats;
use pactfs_types::op::{Answer, Kind, Op, Stat};
use pactfs_types::{Error, Format, FsPath, Identity, Result, TxnId, User};

use super::Active;
use crate::ledger::name_record::{NameRecord, Remains, Sessions};
use crate::ledger::origins::Origins;
use crate::ledger::persist;
use crate::ledger::publication::unless_refused;
use crate::progress::JobPhase;

/// A job's end waits this long for its origins to be stored, and a millisecond more for each task.
const STORING_TIME_MAX: Duration = Duration::from_secs(30);
const FILES_PER_REQUEST: usize = 128;

struct Question<'a> {
    caller: &'a User,
    /// With the caller's rights.
    files: &'a Client,
    path: &'a FsPath,
    file: &'a Stat,
    /// The job that is sought committed this.
    txn: TxnId,
}

impl Active {
    /// Gives nothing if they could not be stored, which keeps no job from ending.
    pub(super) async fn store_origins(&self, job: &Job, status: &JobStatus) -> Sessions {
        let is_wanted = status.tasks_done > 0 && formats::in_force() >= Format(4);
        let maps = self.read(|board| board.jobs.get(&job.id).filter(|_| is_wanted).map(|job| job.maps.clone()))?;
        let storing = persist(&self.host, || self.ledger.store_origins(job, &maps));
        let stored = self.host.timeout(STORING_TIME_MAX + Duration::from_millis(status.tasks), storing).await;
        stored.unwrap_or_else(|_| Err(Error::unavailable("it took too long"))).unwrap_or_else(|error| {
            tracing::warn!(job = job.spec.name, %error, "cannot record which tasks made a job's files");
            None
        })
    }

    pub(super) async fn why(self: &Arc<Self>, key: &Identity, path: &FsPath) -> Result<Origin> {
        let caller = self.submitter_with(key).await?;
        let files = &self.submitter(&caller);
        let file = stat_if_readable(files, path).await?;
        // A file that one job has made and another has overwritten holds the second one's work.
        let rewriter = (file.kind == Kind::File && file.changed_by != file.inode.txn).then_some(file.changed_by);
        for txn in rewriter.into_iter().chain([file.inode.txn]) {
            let question = Question { caller: &caller.user, files, path, file: &file, txn };
            // Jobs pass from the board to the ledger, so the board comes first.
            if let Some(origin) = self.search_running_jobs(&question).await? {
                return Ok(origin);
            }
            if let Some(origin) = self.search_ended_jobs(&question).await? {
                return Ok(origin);
            }
        }
        Err(Error::not_found(format!(
            "no job is known to have made {path}; a job is forgotten after the scheduler's --job-history, or when its \
             name is used again"
        )))
    }

    async fn search_running_jobs(self: &Arc<Self>, question: &Question<'_>) -> Result<Option<Origin>> {
        let jobs = self.read(|board| {
            let owners = board.jobs.values().filter(|job| job.job.user.name == question.file.owner);
            Vec::from_iter(owners.map(|job| (job.job.clone(), job.maps.clone(), job.phase, job.status())))
        });
        for (job, maps, phase, status) in jobs.into_iter().filter(|(.., status)| status.tasks_done > 0) {
            // It may have published, and only its record will know its output's folder.
            if phase == JobPhase::Ending {
                self.settled(&job.name()).await?;
            }
            // As with a job's past, only a few of these are in memory at once for one user.
            let _turn = self.budget.reserve(&question.caller.name).await;
            if let Some(origins) = unless_refused(self.ledger.read_origins(&job, &maps).await)?
                && let Some(origin) = question.answer(&status, &origins, false).await?
            {
                return Ok(Some(origin));
            }
        }
        Ok(None)
    }

    async fn search_ended_jobs(&self, question: &Question<'_>) -> Result<Option<Origin>> {
        let Stat { inode, owner, .. } = question.file;
        let is_output =
            |named: &NameRecord| matches!(&named.remains, Remains::Published(it) if it.publication.output == *inode);
        let may_have_written = |(first, last)| (first..=last).contains(&question.txn.session);
        let (mut candidates, mut after) = (Vec::new(), None);
        loop {
            let (names, next_after) = self.ledger.names(after).await?;
            candidates
                .extend(names.into_iter().filter(|it| is_output(it) || it.sessions.is_some_and(may_have_written)));
            after = next_after;
            if after.is_none() {
                break;
            }
        }
        let is_below = |named: &NameRecord| question.path.as_str().starts_with(named.status.output.as_str());
        candidates.sort_by_key(|named| (!is_below(named), named.status.user != *owner));
        for named in candidates {
            let _turn = self.budget.reserve(&question.caller.name).await;
            if let Some(origins) = self.ledger.load(&named.name().origins()).await?
                && let Some(origin) = question.answer(&named.status, &origins, is_output(&named)).await?
            {
                return Ok(Some(origin));
            }
        }
        Ok(None)
    }
}

impl Question<'_> {
    /// `is_output` says whether the file is the folder that this job published.
    async fn answer(&self, job: &JobStatus, origins: &Origins, is_output: bool) -> Result<Option<Origin>> {
        let (maker, is_file) = (origins.task_of(self.file.inode.txn), self.file.kind == Kind::File);
        let task = origins.task_of(self.txn).map(|writer| maker.unwrap_or(writer));
        if task.is_none() && !is_output {
            return Ok(None);
        }
        let (made, is_owner) = (maker.is_some() || is_output, self.caller.superuser || self.caller.name == job.user);
        let (mut inputs, mut inputs_hidden) = (Vec::new(), 0);
        let has_same_files = !is_owner && self.may_read_same_files(origins, task).await?;
        for (part, path) in origins.inputs(task) {
            if is_owner || (has_same_files && self.may_read(path).await?) {
                inputs.push(format!("{part}{path}"));
            } else {
                inputs_hidden += 1;
            }
        }
        let stage = task.map(|task| task.stage);
        Ok(Some(Origin {
            job: job.name.clone(),
            id: job.id.clone(),
            user: job.user.clone(),
            state: job.state,
            submitted_ms: job.submitted_ms,
            stage,
            task: task.map(|task| task.index),
            made,
            changed_since: is_file && made && self.file.changed_by != self.file.inode.txn,
            command: origins.command(stage).filter(|_| inputs_hidden == 0),
            inputs,
            inputs_hidden,
            tasks_skipped: job.tasks_skipped,
        }))
    }

    /// Whether the caller could read the very bytes that the task did. A path proves nothing, since it may now name another file.
    async fn may_read_same_files(&self, origins: &Origins, task: Option<TaskId>) -> Result<bool> {
        for files in origins.files(task).chunks(FILES_PER_REQUEST) {
            let found = self.files.run_steps(files.iter().map(|file| looks_at(&file.path)).collect()).await?;
            for (file, answers) in files.iter().zip(found) {
                let now = unless_refused(answers.and_then(stat_among))?;
                if !now.is_some_and(|now| now.inode == file.inode && now.rewritten <= origins.pinned_at) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// A glob is judged by the folder in which it begins.
    async fn may_read(&self, input: &FsPath) -> Result<bool> {
        let literal = Glob::literal_start(input.as_str());
        let path = match literal.rfind('/').filter(|_| literal != input.as_str()) {
            Some(slash) if unless_refused(self.files.exists(input).await)? == Some(false) => {
                literal[..=slash].parse()?
            }
            _ => input.clone(),
        };
        Ok(unless_refused(stat_if_readable(self.files, &path).await)?.is_some())
    }
}

/// It follows links.
async fn stat_if_readable(files: &Client, path: &FsPath) -> Result<Stat> {
    stat_among(files.run(looks_at(path)).await?)
}

fn looks_at(path: &FsPath) -> Vec<Op> {
    vec![Op::ReadNote { path: path.clone() }, Op::Stat { path: path.clone(), follow: true }]
}

fn stat_among(mut answers: Vec<Answer>) -> Result<Stat> {
    let Some(Answer::Stat(stat)) = answers.pop() else {
        return Err(Error::unavailable("an answer is missing"));
    };
    Ok(stat)
}
