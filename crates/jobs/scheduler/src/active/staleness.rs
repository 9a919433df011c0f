//! Whether a published job is up to date. That takes proof: a complete record of the job and of each job before it in its
//! chain, and no difference between any of those and the present.

use std::collections::BTreeSet;
use std::sync::Arc;

use pactfs_client::Files;
use pactfs_job_api::JobState;
use pactfs_job_api::job::{AwaitedJob, InputRules, JobName, Submitter};
use pactfs_job_api::reads::Settled;
use pactfs_types::{Error, FsPath, Result};

use super::Active;
use crate::ledger::name_record::{NameRecord, Remains};
use crate::planning::inputs::{Gathering, InputFiles};
use crate::planning::provenance::{Difference, compare_inputs};

/// How much of a job is compared. Each includes those before it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Scope {
    /// What its tasks saw beside their input.
    Reads,
    /// All that its result was made from.
    Sources,
    Output,
}

impl Active {
    /// Why the job with this `id` is stale, if it is published and still has its name.
    pub async fn staleness(
        self: &Arc<Self>,
        caller: &Submitter,
        name: &JobName,
        id: &str,
        only_reads: bool,
    ) -> Result<Difference> {
        match self.settled(name).await? {
            Some(named) if named.status.id == id && named.status.state == JobState::Published => {
                self.compare_with_chain(caller, &named, only_reads).await
            }
            _ => Ok(None),
        }
    }

    /// Compares `last`, and then each job that it comes after, directly or not. Their outputs count where a later job read them.
    pub(super) async fn compare_with_chain(
        &self,
        caller: &Submitter,
        last: &NameRecord,
        only_reads: bool,
    ) -> Result<Difference> {
        let scope = if only_reads { Scope::Reads } else { Scope::Output };
        if let Some(why) = self.compare(caller, last, scope).await? {
            return Ok(Some(why));
        }
        let (mut unseen, mut seen) = (last.predecessors.clone(), BTreeSet::new());
        while let Some(AwaitedJob { name, id }) = unseen.pop() {
            if !seen.insert(id.clone()) {
                continue;
            }
            let fate = match self.ledger.named(&JobName { name: name.clone(), ..last.name() }).await? {
                None => "has been forgotten, so there is no record of what it read".to_owned(),
                Some(named) if named.status.id != id => "has been submitted again".to_owned(),
                Some(named) => match self.compare(caller, &named, Scope::Sources).await? {
                    Some(why) => format!("must run again first: {why}"),
                    None => {
                        unseen.extend(named.predecessors);
                        continue;
                    }
                },
            };
            return Ok(Some(format!("the job {name}, which it comes after, {fate}")));
        }
        Ok(None)
    }

    /// Why no job may start after `predecessor`, which has published. Whoever joined that while it ran was told that it would
    /// do, though what it had read was not known yet.
    pub(super) async fn compare_joined(&self, caller: &Submitter, predecessor: &AwaitedJob) -> Result<Difference> {
        let name = JobName { user: caller.user.name.clone(), name: predecessor.name.clone() };
        if self.ledger.load::<()>(&name.joined()).await?.is_none() {
            return Ok(None);
        }
        let Some(named) = self.ledger.named(&name).await?.filter(|named| named.status.id == predecessor.id) else {
            return Ok(None);
        };
        let Some(why) = self.compare(caller, &named, Scope::Reads).await? else {
            return self.ledger.unmark_joined(&named).await.map(|()| None);
        };
        let name = name.name;
        Ok(Some(format!(
            "the job {name}, which it comes after, was running already when it was last submitted, and {why}; submit both with --again"
        )))
    }

    async fn compare(&self, caller: &Submitter, named: &NameRecord, scope: Scope) -> Result<Difference> {
        let no_record = || Ok(Some("there is no record of what it read".to_owned()));
        let Remains::Published(provenance) = &named.remains else { return no_record() };
        let (files, publication) = (self.submitter(caller).consistent().await?, &provenance.publication);
        if scope >= Scope::Output
            && let Some(difference) = provenance.compare_output(&files, &named.status.output).await?
        {
            return Ok(Some(difference));
        }
        if scope >= Scope::Sources {
            let compare = |found| compare_inputs(&found, publication.digest, provenance.pinned_at);
            let under = |rules| self.with_inputs(caller, &files, &publication.input, rules, compare);
            let mut difference = under(InputRules::WithoutSkipped).await?.unwrap_or_else(Some);
            // Its record does not say which rules it had. If any give the very files that it read, it is up to date.
            for rules in [InputRules::Current, InputRules::FirstRelease] {
                if difference.is_some() && under(rules).await? == Ok(None) {
                    difference = None;
                }
            }
            if let Some(difference) = difference.or(self.compare_predecessors(named).await?) {
                return Ok(Some(difference));
            }
            if let skipped @ 1.. = named.status.tasks_skipped {
                return Ok(Some(format!("{skipped} of its maps were skipped, and might succeed now")));
            }
        }
        if !publication.read_data {
            return Ok(None);
        }
        let Some(reads) = self.ledger.load::<Settled>(&named.name().reads()).await? else { return no_record() };
        reads.staleness(&files).await
    }

    /// A job of the same spec that was submitted now would wait for whichever jobs have those names now.
    pub async fn compare_predecessors(&self, named: &NameRecord) -> Result<Difference> {
        for AwaitedJob { name, id } in &named.predecessors {
            let holder = self.ledger.named(&JobName { name: name.clone(), ..named.name() }).await?;
            if holder.is_some_and(|holder| holder.status.id != *id) {
                return Ok(Some(format!("the job {name}, which it comes after, has been submitted again")));
            }
        }
        Ok(None)
    }

    /// Gives what `judge` makes of the files that `input` matches, or else why they cannot be matched.
    pub(super) async fn with_inputs<T>(
        &self,
        caller: &Submitter,
        files: &Files,
        input: &[FsPath],
        rules: InputRules,
        judge: impl FnOnce(InputFiles) -> T,
    ) -> Result<Result<T, String>> {
        let (mut gathering, mut room) = (Gathering::new(rules), self.budget.reserve(&caller.user.name).await);
        match gathering.add(files, input, &mut room).await.map_err(|it| it.error) {
            Err(error) if error.kind.ends_transaction() => Err(Error::unavailable(error.message)),
            Err(error) if room.was_turned_down() => {
                Ok(Err(format!("its input may have changed, and cannot be checked now: {error}")))
            }
            Err(error) => Ok(Err(error.message)),
            Ok(()) => Ok(Ok(judge(gathering.finish().0))),
        }
    }
}
