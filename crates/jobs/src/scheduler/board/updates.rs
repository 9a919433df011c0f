//! What workers say of their attempts, and what follows from each way of ending.

use pactfs_types::NodeName;

use super::Board;
use super::attempts::Fate;
use crate::job::AttemptId;
use crate::protocol::{Attempt, Ending, Order, Progress, Update, Verdict};
use crate::scheduler::progress::{JobProgress, Phase};
use crate::{AttemptOutcome, Interruption};

impl Board {
    /// Takes one message of a worker's.
    pub fn note_updates(&mut self, worker: NodeName, updates: Vec<Update>) {
        self.trust(worker);
        let ended = updates.iter().filter(|update| update.progress.is_final()).map(|update| update.attempt.id);
        let known = std::mem::replace(&mut self.worker(worker).last_ended, ended.collect());
        updates.into_iter().filter(|it| !known.contains(&it.attempt.id)).for_each(|it| self.update(worker, it));
    }

    fn update(&mut self, worker: NodeName, Update { attempt, progress }: Update) {
        let Attempt { id, job, task, .. } = attempt;
        if !self.live.contains_key(&id) {
            self.remind(worker, job);
            let wants = |job: &JobProgress| job.phase != Phase::Ending && job.job.shuffle == attempt.shuffle;
            if self.jobs.get(&job).is_some_and(|job| wants(job) && job.may_have(task)) {
                self.open(attempt, worker);
            } else {
                return self.worker(worker).order(Order::Stop(id));
            }
        }
        let (now, live) = (self.now.instant, self.live.get_mut(&id).expect("just opened"));
        if live.worker != worker || (live.attempt.job, live.attempt.task) != (job, task) {
            return;
        }
        match progress {
            Progress::Waiting => {}
            Progress::Running { asleep } => {
                if !std::mem::replace(&mut live.started, true) {
                    live.since = now;
                }
                live.asleep_since = asleep.then(|| live.asleep_since.unwrap_or(now));
            }
            Progress::Committing => {
                live.asleep_since = None;
                self.note_exit(id);
            }
            Progress::Returned => {
                self.withdraw(id);
                self.worker(worker).note_return();
            }
            Progress::Ended(ending) => self.end(attempt, worker, &ending),
        }
        self.stop_needless(job, task);
        self.change_job(job, |job| job.retry(task).or_else(|| job.advance()));
    }

    fn end(&mut self, Attempt { id, job, task, .. }: Attempt, worker: NodeName, ending: &Ending) {
        let fate = match &ending.verdict {
            Verdict::Committed(_) => Fate::new(AttemptOutcome::Committed, ""),
            Verdict::Recomputed(_) => Fate::new(AttemptOutcome::Recomputed, ""),
            Verdict::Stopped if self.live[&id].called_off => {
                Fate::new(AttemptOutcome::Superseded, "it stood in for an attempt whose worker spoke again")
            }
            Verdict::Stopped if !self.job(job).is_done(task) => {
                Fate::interrupted(Interruption::Shuffle, "its input was lost")
            }
            Verdict::Beaten(_) | Verdict::Stopped => Fate::new(AttemptOutcome::Superseded, "another attempt won"),
            Verdict::Failed(why) | Verdict::Clashed(why) => Fate::new(AttemptOutcome::Failed, why),
            Verdict::OutOfMemory(why) => Fate::out_of_memory(why),
            Verdict::Conflicted(why) => Fate::interrupted(Interruption::Conflict, why),
            Verdict::CutShort(why) => Fate::interrupted(Interruption::Filesystem, why),
            Verdict::Interrupted(why) => Fate::interrupted(Interruption::Worker, why),
            Verdict::Mismatched(why) => Fate::interrupted(Interruption::Shuffle, why),
            Verdict::Starved(starved) => Fate::interrupted(Interruption::Shuffle, &starved.to_string()),
        };
        self.note_exit(id);
        self.close(id, fate, Some(ending));
        match &ending.verdict {
            Verdict::Committed(win) | Verdict::Recomputed(win) => {
                self.worker(worker).note_commit();
                let (addr, job) = (self.worker(worker).addr.clone(), self.job(job));
                job.note_win(task, win);
                if win.shelved.is_some() {
                    job.note_holder(task.index, worker, &addr);
                }
                if matches!(ending.verdict, Verdict::Recomputed(_)) {
                    job.runs.note_recomputed(task.index);
                }
            }
            Verdict::Beaten(win) => self.job(job).note_win(task, win),
            Verdict::Clashed(why) => self.change_job(job, |job| job.fail_task(task, why)),
            Verdict::Mismatched(_) => self.change_job(job, |job| job.note_mismatch(task.index)),
            Verdict::CutShort(_) | Verdict::Interrupted(_) => {
                let now = self.now.instant;
                self.worker(worker).rest(now);
            }
            Verdict::Stopped
            | Verdict::Starved(_)
            | Verdict::Failed(_)
            | Verdict::OutOfMemory(_)
            | Verdict::Conflicted(_) => {}
        }
    }

    fn note_exit(&mut self, id: AttemptId) {
        if self.live[&id].needs_slot {
            self.worker(self.live[&id].worker).note_exit();
            self.release_slot(id);
        }
    }
}
