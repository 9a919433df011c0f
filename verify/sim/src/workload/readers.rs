//! A user whose job reads and changes a tree that others change too, and that job's commands.
//!
//! The user resumes the job until it publishes or is refused, and then submits it again after further changes. Each
//! answer is put to the [model](crate::check::staleness).

use std::path::Path;
use std::time::Duration;

use pactfs_client::{Client, Files, TrackedSnapshot};
use pactfs_host::Host;
use pactfs_job_api::{JobState, JobStatus, Submission};
use pactfs_types::op::{Detail, Entry, Kind};
use pactfs_types::{ErrorKind, FsPath, Result, Role};
use pactfs_worker::{ScriptInput, ScriptOutput};
use parking_lot::{MappedMutexGuard, MutexGuard};

use crate::check::staleness::{Staleness, judge};
use crate::jobs::MAX_ATTEMPTS;
use crate::readers::{ReaderExecution, ReaderRecord, TreeAction, TreeAnswer, TreeEvent, TreeLook};
use crate::world::World;

const LOOK_EVERY: Duration = Duration::from_millis(50);

type ReaderVerdict<T = ()> = Result<T, String>;

/// One job, and the folder of its name.
#[derive(Clone, Copy)]
struct Reader<'a> {
    world: &'a World,
    name: &'a str,
}

pub async fn run(world: &World, name: String) -> ReaderVerdict {
    world.jobs.lock().readers.insert(name.clone(), ReaderRecord::draw(&world.dice));
    let (reader, client) = (Reader { world, name: &name }, world.client(Role::User));
    let verdict = reader.see_through(&client).await;
    client.close().await;
    verdict.map_err(|why| format!("{name}: {why}; its tasks are {:?}", reader.record().tasks))
}

pub async fn execute(world: &World, host: &Host, input: ScriptInput) -> Option<ScriptOutput> {
    let (reader, number) = (Reader { world, name: &input.job }, input.task as usize);
    let (task, round) = {
        let mut record = reader.record();
        record.has_round_begun = true;
        (record.tasks[number].clone(), record.round)
    };
    while number + 1 == reader.record().tasks.len() && !reader.record().may_round_end {
        host.sleep(LOOK_EVERY).await;
    }
    if task.round > round {
        return None;
    }
    host.sleep(world.dice.millis(1..=500)).await;
    let mut execution = ReaderExecution { task: number, through_data: Vec::new(), in_transaction: Vec::new() };
    for look in &task.through_data {
        let data = input.data.as_ref().expect("its spec has `data`");
        execution.through_data.push(loop {
            match reader.look_through(data, look).await {
                Ok(answer) => break answer,
                Err(error) if error.kind == ErrorKind::Invalid => break TreeAnswer::Withheld,
                Err(_) => host.sleep(LOOK_EVERY).await,
            }
        });
    }
    let (used_txn, txn) = (!task.in_transaction.is_empty(), &input.txn);
    let transact = async {
        for action in &task.in_transaction {
            execution.in_transaction.push(reader.act(txn, action, "job").await?);
        }
        let executed = reader.record().executions.len();
        reader.record().executions.push(execution);
        if used_txn { reader.enter(txn, TreeEvent::Task(executed)).await } else { Ok(()) }
    };
    let outcome = transact.await;
    // A process takes a moment to exit.
    host.sleep(Duration::from_millis(1)).await;
    outcome.ok().map(|()| ScriptOutput { stdout: "done\n".into(), used_txn })
}

impl<'a> Reader<'a> {
    async fn see_through(self, client: &Client) -> ReaderVerdict {
        let (World { dice, host, .. }, jobs) = (self.world, self.world.job_client());
        let (tasks, last_round) = {
            let record = self.record();
            (record.tasks.len(), record.tasks.last().map_or(0, |task| task.round))
        };
        self.persist(|| async {
            client.mkdir_all(&self.path(&[])).await?;
            client.put(&self.beside("in"), "task\n".repeat(tasks).into()).await
        })
        .await?;
        self.let_others_act(client, 8).await?;
        let name = self.name;
        let spec = format!(
            "name = '{name}'\ninput = ['/{name}/in']\nformat = 'each-line'\noutput = '/{name}/out'\nkeep_going = true\n\
             max_attempts = {MAX_ATTEMPTS}\n[map]\ndata = true\ncommand = 'map'\n"
        );
        let submission = Submission::parse(&spec, Path::new(".")).map_err(|error| error.to_string())?;
        for round in 0..=last_round {
            let expected = self.judge(client, false).await?;
            self.commit_once(client, None).await?;
            {
                let mut record = self.record();
                (record.round, record.has_round_begun, record.may_round_end) = (round, false, false);
            }
            match round {
                0 => self.persist(|| jobs.submit(&submission)).await?,
                _ => self.persist(|| jobs.resume(name)).await?,
            };
            let meddle = async {
                while !self.record().has_round_begun {
                    host.sleep(LOOK_EVERY).await;
                }
                self.let_others_act(client, dice.pick(&[0, 0, 1, 2])).await?;
                self.record().may_round_end = true;
                std::future::pending::<ReaderVerdict<JobStatus>>().await
            };
            let ended = tokio::select! {
                biased;
                failure = meddle => failure,
                ended = self.persist(|| jobs.wait(name, |_| {})) => ended,
            }?;
            let refusal = ended.error.as_deref().filter(|error| error.starts_with("cannot resume"));
            if round > 0 {
                // A stray attempt of the last round can set others to work before the scheduler has made its check.
                let is_outdated =
                    refusal.is_some() && matches!(expected, Staleness::Current) && self.record().has_round_begun;
                let expected = if is_outdated { self.judge_refused_round(client).await? } else { expected };
                self.compare("resuming", expected, refusal)?;
            }
            if refusal.is_some() {
                return Ok(());
            }
            if ended.state != if round == last_round { JobState::Published } else { JobState::Failed } {
                return Err(format!("round {round} has ended as {:?}: {:?}", ended.state, ended.error));
            }
            self.let_others_act(client, dice.below(2)).await?;
        }
        for _ in 0..3 {
            let submit = || async {
                match jobs.submit(&submission).await {
                    Err(stale) if stale.kind == ErrorKind::Exists => Ok(Some(stale.to_string())),
                    joined => joined.map(|_| None),
                }
            };
            self.compare("joining", self.judge(client, true).await?, self.persist(submit).await?.as_deref())?;
            self.let_others_act(client, 1).await?;
        }
        Ok(())
    }

    fn compare(self, what: &str, expected: Staleness, refusal: Option<&str>) -> ReaderVerdict {
        let count = match (expected, refusal) {
            (Staleness::Stale(why), None) => return Err(format!("{what} is allowed, though {why}")),
            // There was no room for it.
            (_, Some(why)) if why.contains("there is no record") => "refused for want of a record",
            (Staleness::Current, Some(why)) => return Err(format!("{what} is refused for nothing: {why}")),
            (Staleness::Stale(_), Some(_)) => "rightly refused",
            (Staleness::Current, None) => "rightly allowed",
            (Staleness::Either, _) => "left open by the model",
        };
        self.world.count(format!("{what} {count}"));
        Ok(())
    }

    async fn judge(self, client: &Client, is_published: bool) -> ReaderVerdict<Staleness> {
        let path = self.beside("order");
        let order = self.persist(|| client.read(&path)).await?;
        let (order, record) = (String::from_utf8_lossy(&order), self.record());
        for event in order.lines().filter_map(|line| record.events.get(line.parse::<usize>().ok()?)) {
            let execution = if let TreeEvent::Task(number) = event { record.executions.get(*number) } else { None };
            tracing::info!(job = self.name, ?event, ?execution, "ORDER");
        }
        judge(&record, &order, is_published)
    }

    /// That round took no snapshot, so its mark is left out.
    async fn judge_refused_round(self, client: &Client) -> ReaderVerdict<Staleness> {
        let path = self.beside("order");
        let order = self.persist(|| client.read(&path)).await?;
        let (order, record) = (String::from_utf8_lossy(&order), self.record());
        let mut lines = Vec::from_iter(order.lines());
        let is_mark = |line: &&str| line.parse().is_ok_and(|at: usize| matches!(record.events[at], TreeEvent::Pin));
        lines.remove(lines.iter().rposition(is_mark).ok_or("the round has no mark")?);
        judge(&record, &lines.join("\n"), false)
    }

    async fn let_others_act(self, client: &Client, count: usize) -> ReaderVerdict {
        for _ in 0..count {
            self.world.host.sleep(self.world.dice.millis(1..=400)).await;
            self.commit_once(client, Some(&TreeAction::draw_change(&self.world.dice))).await?;
        }
        Ok(())
    }

    /// Commits somebody else's action, or else the mark of a snapshot. A folder tells whether an earlier try has done so.
    async fn commit_once(self, client: &Client, action: Option<&TreeAction>) -> ReaderVerdict {
        let done = &self.beside(&format!("done-{}", self.world.dice.roll()));
        self.persist(|| async {
            let txn = client.begin().await?;
            if !txn.exists(done).await? {
                txn.mkdir(done).await?;
                let event = match action {
                    Some(action) => TreeEvent::Other(action.clone(), self.act(&txn, action, "others").await?),
                    None => TreeEvent::Pin,
                };
                self.enter(&txn, event).await?;
            }
            txn.commit().await
        })
        .await
    }

    async fn enter(self, txn: &Files, event: TreeEvent) -> Result<()> {
        let number = self.record().events.len();
        self.record().events.push(event);
        txn.append(&self.beside("order"), format!("{number}\n").into()).await
    }

    async fn act(self, txn: &Files, action: &TreeAction, mark: &str) -> Result<TreeAnswer> {
        let (content, done) = (format!("{mark} ").into(), |()| TreeAnswer::Done);
        let answer = match action {
            TreeAction::Look(TreeLook::Read(path)) => txn.read(&self.path(path)).await.map(|it| bytes(&it)),
            TreeAction::Look(TreeLook::List(path)) => txn.list(&self.path(path), Detail::Names).await.map(names),
            TreeAction::Put(path) => txn.put(&self.path(path), content).await.map(done),
            TreeAction::Append(path) => txn.append(&self.path(path), content).await.map(done),
            TreeAction::Mkdir(path) => txn.mkdir(&self.path(path)).await.map(done),
            TreeAction::RemoveTree(path) => txn.remove_tree(&self.path(path)).await.map(done),
            TreeAction::Rename(from, to) => txn.rename(&self.path(from), &self.path(to)).await.map(done),
            TreeAction::Link(from, to) => txn.link(&self.path(from), &self.path(to)).await.map(done),
        };
        answer.or_else(|error| if error.kind.ends_transaction() { Err(error) } else { Ok(TreeAnswer::Failed) })
    }

    async fn look_through(self, data: &TrackedSnapshot, look: &TreeLook) -> Result<TreeAnswer> {
        Ok(match look {
            TreeLook::Read(path) => match data.find(&self.path(path)).await? {
                Ok(shown) if shown.stat.kind == Kind::File => {
                    bytes(&data.files().at(&shown.pin).read(&self.path(path)).await?)
                }
                _ => TreeAnswer::Failed,
            },
            TreeLook::List(path) => {
                data.list(&self.path(path), None).await?.map_or(TreeAnswer::Failed, |page| names(page.entries))
            }
        })
    }

    /// Tries again after whatever a fault can cause.
    async fn persist<T, F: Future<Output = Result<T>>>(self, work: impl Fn() -> F) -> ReaderVerdict<T> {
        loop {
            match work().await {
                Err(error) if error.kind.ends_transaction() => self.world.host.sleep(LOOK_EVERY).await,
                result => return result.map_err(|error| format!("its user is told: {error}")),
            }
        }
    }

    fn path(self, path: &[&str]) -> FsPath {
        self.beside(&[&["tree"], path].concat().join("/"))
    }

    fn beside(self, name: &str) -> FsPath {
        format!("/{}/{name}", self.name).parse().expect("it is a path")
    }

    fn record(self) -> MappedMutexGuard<'a, ReaderRecord> {
        MutexGuard::map(self.world.jobs.lock(), |jobs| jobs.readers.get_mut(self.name).expect("it was drawn first"))
    }
}

fn bytes(content: &[u8]) -> TreeAnswer {
    TreeAnswer::Bytes(String::from_utf8_lossy(content).into_owned())
}

fn names(entries: Vec<Entry>) -> TreeAnswer {
    TreeAnswer::Names(entries.into_iter().map(|entry| (entry.name, entry.kind == Kind::Dir)).collect())
}
