//! The phases of one run: work under faults, then healing, and then the liveness checks, each with a bound on its time.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{join, try_join_all};
use pactfs_client::{Client, TO_THE_END};
use pactfs_namespace::ReadView;
use pactfs_types::coordinator::{Outcome, Request, Response};
use pactfs_types::op::WriteAt;
use pactfs_types::{ErrorKind, FsPath, NodeName, Role, block_manager};
use parking_lot::Mutex;

use crate::check::{jobs, serial};
use crate::history::{ORDER_FILE, Recorder};
use crate::machine::LinkCut;
use crate::members;
use crate::model::{ModelAnswer, ModelData, ModelEdit, Question};
use crate::nemesis::Nemesis;
use crate::operator::{fsck, is_clean, replace_disk, wait_safe};
use crate::workload::paths::{FILES, FOLDERS};
use crate::workload::readers;
use crate::world::World;

/// For commits to resume, and what was in doubt to be settled. The slowest settings drawn need a third of it.
const RESUME_TIME: Duration = Duration::from_secs(30);
/// For background work, which some settings slow to a few rows a second.
const REST_TIME: Duration = Duration::from_secs(120);
/// For jobs to end, whose commands may each take half a minute.
const JOBS_TIME: Duration = Duration::from_secs(300);
const READERS: usize = 6;
const LOOK_EVERY: Duration = Duration::from_millis(300);

type StoryVerdict<T = ()> = Result<T, String>;

pub async fn tell(world: Arc<World>) -> StoryVerdict {
    world.machines.iter().for_each(|machine| world.start(machine.name));
    let story = Story { user: world.client(Role::User), operator: world.client(Role::Admin), world };
    let Story { world, operator, user } = &story;
    let faults = Nemesis::new(world.clone(), operator.clone()).run();
    if world.knobs.spare_namenodes.is_empty() {
        faults.await;
    } else {
        join(faults, members::change_namenodes(world, operator)).await.1?;
        if world.dice.percent(50) {
            members::lose_power_everywhere(world);
        }
    }
    world.is_winding_down.store(true, Relaxed);

    story.within(RESUME_TIME, "every namenode is a member", || story.has_full_view()).await?;
    story.within(RESUME_TIME, "datanodes are in service", || story.undrain()).await?;
    story.within(RESUME_TIME, "commits resume", || story.commit()).await?;
    story.within(REST_TIME, "clients finish", || async { story.have_clients_finished() }).await?;
    story.within(RESUME_TIME, "every outcome is settled", || story.learn_outcomes()).await?;
    if world.dice.percent(25) {
        story.drill().await?;
    }
    if world.dice.percent(15) {
        story.depose_while_idle().await?;
    }
    let order = story.within(RESUME_TIME, "everything can be read", || story.read_everything()).await?;
    serial::check(&world.history.records(), &order)?;
    order.chunks(4).for_each(|_| world.count("commits"));

    if world.dice.percent(15) {
        story.replace_every_disk().await?;
    }
    user.close().await;
    story.within(REST_TIME, "all patches are folded", || async { check_folded(world) }).await?;
    story.within(REST_TIME, "the blocks come to rest", || async { world.check_blocks_at_rest() }).await?;
    story.within(REST_TIME, "fsck finds nothing amiss", || story.is_sound()).await?;
    story.within(RESUME_TIME, "the replicas agree", || async { world.check_replicas_agree() }).await?;
    // Repair and compaction have moved bytes since.
    let order = story.within(RESUME_TIME, "everything can be read", || story.read_everything()).await?;
    serial::check(&world.history.records(), &order)?;
    if world.dice.percent(10) {
        user.close().await;
        crate::rollback::drill(world).await?;
    } else if !world.knobs.spare_namenodes.is_empty() {
        story.restart_without_the_retired().await?;
    }
    Ok(())
}

fn check_folded(world: &World) -> StoryVerdict {
    ReadView::newest(&world.decided_rows()).patched_files(None).next().map_or(Ok(()), |file| Err(format!("{file:?}")))
}

/// Counts the states in which it finds patched files, so that a test can tell that its seeds reach them.
pub async fn count_patches(world: Arc<World>) {
    loop {
        world.host.sleep(LOOK_EVERY).await;
        for file in ReadView::newest(&world.decided_rows()).patched_files(None) {
            let states =
                [("patched files", true), ("urgent folds", file.is_urgent), ("folds under way", file.is_folding)];
            states.into_iter().filter(|(_, holds)| *holds).for_each(|(what, _)| world.count(what));
        }
    }
}

pub async fn tell_of_jobs(world: Arc<World>) -> StoryVerdict {
    world.machines.iter().for_each(|machine| world.start(machine.name));
    let story = Story { user: world.client(Role::User), operator: world.client(Role::Admin), world };
    let Story { world, operator, user } = &story;
    Nemesis::new(world.clone(), operator.clone()).run().await;

    story.within(RESUME_TIME, "every namenode is a member", || story.has_full_view()).await?;
    story.within(RESUME_TIME, "datanodes are in service", || story.undrain()).await?;
    story.within(JOBS_TIME, "every job ends", || async { story.have_clients_finished() }).await?;
    story.check_jobs().await?;
    story.within(REST_TIME, "the blocks come to rest", || async { world.check_blocks_at_rest() }).await?;
    story.within(RESUME_TIME, "the replicas agree", || async { world.check_replicas_agree() }).await?;
    // An attempt that was left behind may have tried to commit since.
    story.check_jobs().await?;
    user.close().await;
    for status in world.jobs.lock().told.values() {
        world.count(format!("jobs: {:?}", status.state));
        (0..status.duplicates).for_each(|_| world.count("duplicates"));
        (0..status.counters.recomputed_maps).for_each(|_| world.count("maps recomputed"));
    }
    Ok(())
}

pub async fn tell_of_reads(world: Arc<World>) -> StoryVerdict {
    let users = try_join_all((0..READERS).map(|number| readers::run(&world, format!("reader{number}"))));
    tell_of_judges(world.clone(), users).await
}

pub async fn tell_of_batch_scripts(world: Arc<World>) -> StoryVerdict {
    let users = async {
        crate::workload::batch_users::run(&world).await?;
        crate::workload::batch_users::repeat_across_checkpoint(&world).await
    };
    tell_of_judges(world.clone(), users).await
}

pub async fn tell_of_leases(world: Arc<World>) -> StoryVerdict {
    tell_of_judges(world.clone(), crate::leases::write(&world)).await
}

/// For `users` who judge for themselves what they see.
async fn tell_of_judges<T>(world: Arc<World>, users: impl Future<Output = StoryVerdict<T>>) -> StoryVerdict {
    world.machines.iter().for_each(|machine| world.start(machine.name));
    let story = Story { user: world.client(Role::User), operator: world.client(Role::Admin), world };
    let Story { world, operator, .. } = &story;
    let faults = async {
        Nemesis::new(world.clone(), operator.clone()).run().await;
        story.within(RESUME_TIME, "every namenode is a member", || story.has_full_view()).await?;
        story.within(RESUME_TIME, "datanodes are in service", || story.undrain()).await?;
        world.host.sleep(JOBS_TIME).await;
        Err(format!("waited {JOBS_TIME:?} in vain until every job is judged"))
    };
    tokio::select! {
        biased;
        judged = users => judged.map(drop),
        late = faults => late,
    }
}

struct Story {
    world: Arc<World>,
    user: Client,
    operator: Client,
}

impl Story {
    /// Tries `check` until it holds.
    async fn within<T, F>(&self, limit: Duration, what: &str, check: impl Fn() -> F) -> StoryVerdict<T>
    where
        F: Future<Output = StoryVerdict<T>>,
    {
        let (host, mut why) = (&self.world.host, "no answer".to_owned());
        tracing::info!("waiting until {what}");
        let trying = async {
            loop {
                match check().await {
                    Ok(found) => return found,
                    Err(failure) => why = failure,
                }
                host.sleep(LOOK_EVERY).await;
            }
        };
        let found = host.timeout(limit, trying).await;
        found.map_err(|_| format!("waited {limit:?} in vain until {what}: {why}"))
    }

    async fn check_jobs(&self) -> StoryVerdict {
        for plan in &self.world.knobs.jobs {
            let read = || async {
                let ended = self.world.job_client().wait(&plan.name, |_| {}).await;
                self.world.note_status(&ended.map_err(|error| error.to_string())?);
                let parts = self.world.look_at_output(&self.user, plan).await.map_err(|error| error.to_string())?;
                let effects = self.user.read(&plan.path("effects")).await.map_err(|error| error.to_string())?;
                let timeline = self.world.job_client().attempts(&plan.name).await.map_err(|error| error.to_string())?;
                Ok((parts, effects, timeline))
            };
            let (parts, effects, timeline) =
                self.within(RESUME_TIME, "a job's end and its files can be read", read).await?;
            let checked = jobs::check(plan, &self.world.jobs.lock(), parts.as_ref(), &effects, &timeline);
            checked.map_err(|why| format!("{}: {why}", plan.name))?;
        }
        Ok(())
    }

    /// With all namenodes that are running, a running arbiter, and nothing in doubt.
    async fn has_full_view(&self) -> StoryVerdict {
        let running = |role| self.world.all(role).filter(|it| it.process().is_some()).map(|it| it.name);
        let status = self.operator.status().await.map_err(|error| error.to_string())?;
        let has_arbiter = running(Role::Arbiter).any(|name| Some(name) == status.arbiter);
        let is_full = running(Role::Namenode).eq(status.members.iter().copied()) && has_arbiter;
        if is_full && status.writable && status.in_doubt_batches == 0 { Ok(()) } else { Err(format!("{status:?}")) }
    }

    async fn undrain(&self) -> StoryVerdict {
        let datanodes = self.operator.datanodes().await.map_err(|error| error.to_string())?;
        let Some(draining) = datanodes.iter().find(|datanode| datanode.draining) else { return Ok(()) };
        _ = self.operator.request(&Request::BlockManager(block_manager::Request::Undrain(draining.name))).await;
        Err(format!("{} is draining", draining.name))
    }

    async fn commit(&self) -> StoryVerdict {
        let committing =
            async { Recorder::begin(&self.world.history, &self.user, None).await?.commit(Vec::new()).await };
        committing.await.map_err(|error| error.to_string())
    }

    fn have_clients_finished(&self) -> StoryVerdict {
        let running = self.world.all(Role::User).find(|machine| machine.process().is_some());
        running.map_or(Ok(()), |machine| Err(format!("{} has not", machine.name)))
    }

    /// Looks up the outcome of every transaction that asked to commit and heard nothing, and of a few others.
    async fn learn_outcomes(&self) -> StoryVerdict {
        let World { history, dice, knobs, .. } = &*self.world;
        let count = history.records().len();
        for number in 0..count {
            let (txn, is_settled) = {
                let record = &history.records()[number];
                (record.asked_to_commit().and(record.txn), record.told.iter().any(|told| told.outcome != Outcome::Open))
            };
            let Some(txn) = txn.filter(|_| !is_settled || dice.percent(10)) else { continue };
            match history.learn(number, self.user.outcome(txn)).await {
                Ok(Outcome::Committed | Outcome::Aborted) => {}
                Err(error)
                    if error.kind == ErrorKind::Unknown
                        && self.world.executor.now() > knobs.namenode.outcome_retention / 2 => {}
                answer => return Err(format!("of {txn} the answer is {answer:?}")),
            }
        }
        Ok(())
    }

    /// A healthy cluster gets over the loss of any namenode, and then of the view's arbiter, without their return. An
    /// open transaction carries on through both.
    async fn drill(&self) -> StoryVerdict {
        let World { dice, history, host, knobs, wiretap, .. } = &*self.world;
        self.await_steady_view().await?;
        let complain = |error| format!("an open transaction did not survive a failover: {error}");
        let txn = Recorder::begin(history, &self.user, None).await.map_err(complain)?;
        let file = FILES[0].parse().expect("it is a path");
        let edit = ModelEdit::Write { file, at: WriteAt::End, data: ModelData("drill".into()) };
        _ = txn.change(vec![edit]).await.map_err(complain)?;
        txn.flush().await.map_err(complain)?;

        let view = || wiretap.lock().view.clone().expect("a view is active");
        let mut dead = vec![dice.pick(&[view().coordinator, dice.pick(&view().member_names())])];
        self.get_over(dead[0]).await?;
        if knobs.roster.arbiters.len() > 1 && dice.percent(50) {
            self.await_steady_view().await?;
            dead.extend(view().arbiter.map(|arbiter| arbiter.name));
            self.get_over(dead[1]).await?;
        }
        host.timeout(RESUME_TIME, txn.commit(Vec::new())).await.map_err(|_| "a commit hangs")?.map_err(complain)?;
        self.world.count("drills");
        dead.into_iter().for_each(|name| self.world.start(name));
        Ok(())
    }

    /// The coordinator of an idle cluster is cut off from its peers alone. Datanodes, which can still reach it and have
    /// no news for it, must find its successor.
    async fn depose_while_idle(&self) -> StoryVerdict {
        let World { dice, fabric, host, wiretap, .. } = &*self.world;
        self.await_steady_view().await?;
        host.sleep(dice.millis(1..=5000)).await;
        let old = wiretap.lock().view.as_ref().expect("a view is active").coordinator;
        tracing::info!(victim = %old, "DRILL: deposing it");
        let peers = self.world.all(Role::Namenode).chain(self.world.all(Role::Arbiter));
        let peers: Vec<_> = peers.map(|it| it.name).filter(|name| *name != old).collect();
        let ways = [(vec![old], peers.clone()), (peers, vec![old])];
        let severed = ways.map(|(from, to)| fabric.sever(LinkCut { from, to, loses_frames: false }));
        let have_followed = || async {
            let status = self.operator.status().await.map_err(|error| error.to_string())?;
            let all_report = status.datanodes_live as usize == self.world.all(Role::Datanode).count();
            if status.from != old && status.writable && all_report { Ok(()) } else { Err(format!("{status:?}")) }
        };
        self.within(RESUME_TIME, "the datanodes follow the new coordinator", have_followed).await?;
        for answer in self.operator.request_of_each_namenode(&Request::Status).await {
            if let Ok(Response::Status(status)) = answer
                && status.from == old
                && (status.is_confirmed || status.under_replicated_blocks.is_some())
            {
                return Err(format!("a deposed coordinator vouches for {status:?}"));
            }
        }
        drop(severed);
        self.world.count("coordinators deposed while idle");
        self.within(RESUME_TIME, "every namenode is a member", || self.has_full_view()).await
    }

    /// An open transaction keeps its blocks while an operator replaces every datanode's disk, and some namenodes'.
    async fn replace_every_disk(&self) -> StoryVerdict {
        let World { dice, history, host, wiretap, .. } = &*self.world;
        self.within(REST_TIME, "fsck finds nothing amiss", || async {
            fsck(&self.world, &self.operator).await.and_then(|it| is_clean(&it).then_some(()).ok_or(format!("{it:?}")))
        })
        .await?;
        // The declaration of a namenode that never left the view stands until it is withdrawn, and counts as a lost disk.
        self.operator.request_of_each_namenode(&Request::DeclareLost { namenode: None }).await;
        let complain = |error| format!("an open transaction did not survive the replacement of disks: {error}");
        let txn = Recorder::begin(history, &self.user, None).await.map_err(complain)?;
        let file: FsPath = FILES[0].parse().expect("it is a path");
        let edit = ModelEdit::Write { file: file.clone(), at: WriteAt::End, data: ModelData(vec![7; 70_000].into()) };
        _ = txn.change(vec![edit]).await.map_err(complain)?;
        txn.flush().await.map_err(complain)?;

        let mut machines: Vec<_> = self.world.all(Role::Datanode).collect();
        for namenode in self.world.all(Role::Namenode).filter(|_| dice.percent(30)) {
            machines.insert(dice.below(machines.len()), namenode);
        }
        for machine in machines {
            let why = Mutex::default();
            let waiting = host.timeout(REST_TIME, wait_safe(&self.world, &self.operator, &why)).await;
            waiting.map_err(|_| format!("it never became safe to take a disk: {}", why.lock()))?;
            let members = wiretap.lock().view.as_ref().map_or(0, |view| view.members.len());
            if members < self.world.all(Role::Namenode).count() {
                return Err(format!("it is said to be safe with {members} members"));
            }
            replace_disk(&self.world, machine).await;
        }
        if dice.percent(50) {
            _ = txn.ask(Question::Read { file, offset: 0, length: TO_THE_END }).await.map_err(complain)?;
        }
        host.timeout(RESUME_TIME, txn.commit(Vec::new())).await.map_err(|_| "a commit hangs")?.map_err(complain)?;
        self.world.count("open transactions that outlived every disk");
        Ok(())
    }

    /// A file may now name no namenode that runs, so that only the arbiters can show the way.
    async fn restart_without_the_retired(&self) -> StoryVerdict {
        let world = &self.world;
        members::lose_power_everywhere(world);
        let retired = world.unlisted.lock().clone();
        retired.into_iter().for_each(|name| world.machine(name).kill());
        let sequel =
            Story { user: world.client(Role::User), operator: world.client(Role::Admin), world: world.clone() };
        sequel.within(RESUME_TIME, "every namenode is a member", || sequel.has_full_view()).await?;
        let order = sequel.within(RESUME_TIME, "everything can be read", || sequel.read_everything()).await?;
        serial::check(&world.history.records(), &order)
    }

    async fn get_over(&self, name: NodeName) -> StoryVerdict {
        tracing::info!(victim = %name, "DRILL");
        self.world.machine(name).kill();
        self.within(RESUME_TIME, "a view forms without one process", || self.has_full_view()).await
    }

    /// Until its members have heard that it is active, a view cannot stand another failure.
    async fn await_steady_view(&self) -> StoryVerdict {
        let World { host, knobs, wiretap, .. } = &*self.world;
        let is_steady = || async {
            let proposals = wiretap.lock().proposals();
            self.has_full_view().await?;
            host.sleep(knobs.namenode.replica.settings.silence * 2).await;
            if wiretap.lock().proposals() == proposals { Ok(()) } else { Err("it keeps changing".to_owned()) }
        };
        self.within(RESUME_TIME, "the view is steady", is_steady).await
    }

    /// The newest state and every named snapshot. Returns the content of the order file.
    async fn read_everything(&self) -> StoryVerdict<Vec<u8>> {
        let (order, snapshots) = self.read_tree(None).await.map_err(|error| error.to_string())?;
        for name in snapshots {
            self.read_tree(Some(name)).await.map_err(|error| error.to_string())?;
        }
        Ok(order)
    }

    async fn read_tree(&self, at: Option<String>) -> pactfs_types::Result<(Vec<u8>, Vec<String>)> {
        let txn = Recorder::begin(&self.world.history, &self.user, at).await?;
        let path = |path: &str| path.parse::<FsPath>().expect("it is a path");
        let whole = |file| Question::Read { file, offset: 0, length: TO_THE_END };
        let listings = FOLDERS.iter().chain(&["/"]).map(|folder| Question::List(path(folder)));
        // Folders are renamed and cloned, so any of them may hold any of the names.
        let files = FOLDERS.iter().flat_map(|folder| ["a", "b"].map(|name| path(&format!("{folder}/{name}"))));
        let questions: Vec<_> = listings.chain(files.chain([path(FILES[0])]).map(whole)).collect();
        try_join_all(questions.into_iter().map(|question| txn.ask(question))).await?;
        let order = if let Ok(ModelAnswer::Data(order)) = txn.ask(whole(ORDER_FILE.clone())).await? {
            order.0.into()
        } else {
            Vec::new()
        };
        let snapshots =
            if let Ok(ModelAnswer::Names(names)) = txn.ask(Question::Snapshots).await? { names } else { Vec::new() };
        txn.finish_reading().await.map(|()| (order, snapshots))
    }

    /// It may find rot that nobody has read yet, which is then repaired.
    async fn is_sound(&self) -> StoryVerdict {
        let found = fsck(&self.world, &self.operator).await?;
        if is_clean(&found) && found.orphan_bytes == 0 {
            self.world.check_blocks_at_rest()
        } else {
            Err(format!("{found:?}"))
        }
    }
}
