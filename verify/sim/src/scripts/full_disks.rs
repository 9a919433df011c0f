//! Writes and jobs outlast a spell in which the namenodes or the datanodes have no room.

use futures::future::join;
use pactfs_job_api::{AttemptOutcome, JobState};
use pactfs_types::op::{Detail, Op, USER_NOTE_BYTES_MAX, WriteAt};
use pactfs_types::{ErrorKind, NodeName, Role, wire};

use super::{SECOND, path, play, play_adjusted, until};
use crate::dice::Dice;
use crate::jobs::{Habits, JobPlan};
use crate::knobs::Knobs;
use crate::machine::LinkCut;
use crate::world::World;

fn with_one_task(knobs: &mut Knobs) {
    knobs.add_jobs(&Dice::new(0));
    let map_habits = Habits { takes_ms_max: 4000, straggles: 0, fails: 0, changes: 0, contends: false };
    let (submitted_after, any) = (SECOND, knobs.jobs.remove(0));
    let plain = JobPlan { cancelled_after: None, doomed: None, has_setup: false, ..any };
    knobs.jobs = vec![JobPlan { maps: 1, reduces: 0, submitted_after, map_habits, ..plain }];
}

/// It outlasts the time that the cluster takes to notice a full disk.
pub(super) fn with_one_long_task(knobs: &mut Knobs) {
    with_one_task(knobs);
    knobs.jobs[0].map_habits.takes_ms_max = 16_000;
}

fn set_nearly_full(world: &World, is_so: bool) {
    world.all(Role::Namenode).for_each(|machine| machine.disk().set_nearly_full(is_so));
}

fn set_datanodes_full(world: &World, is_so: bool) {
    world.all(Role::Datanode).for_each(|machine| machine.disk().set_full(is_so));
}

async fn expect_publication_once_there_is_room(world: &World) {
    world.host.sleep(20 * SECOND).await;
    set_nearly_full(world, false);
    let status = world.job_client().wait("job0", |_| {}).await.unwrap();
    assert_eq!((status.state, world.jobs.lock().told.len()), (JobState::Published, 1), "{:?}", status.error);
}

#[test]
fn a_task_is_not_blamed_for_full_namenodes() {
    play_adjusted(4, with_one_task, |world| async move {
        until(&world, || world.counted("executions") > 0).await;
        set_nearly_full(&world, true);
        expect_publication_once_there_is_room(&world).await;
    });
}

#[test]
fn a_finished_job_waits_for_room_to_publish() {
    play_adjusted(4, with_one_task, |world| async move {
        until(&world, || world.counted("executions") > 0).await;
        let schedulers = Vec::from_iter(world.all(Role::Scheduler).flat_map(|machine| machine.process()));
        schedulers.iter().for_each(|process| process.pause());
        world.host.sleep(5 * SECOND).await;
        set_nearly_full(&world, true);
        world.host.sleep(2 * SECOND).await;
        schedulers.iter().for_each(|process| process.resume());
        expect_publication_once_there_is_room(&world).await;
    });
}

#[test]
fn writes_that_a_shortage_refused_change_nothing_and_can_be_made_afterwards() {
    for set_full in [set_nearly_full, set_datanodes_full] {
        play(4, |world| async move {
            let client = world.client(Role::User);
            client.put(&path("/log"), "a".into()).await.unwrap();
            let append = async |open: pactfs_client::Transaction| {
                let mut change = open.change().await?;
                change.write(&path("/log"), WriteAt::End, "b".into()).await?;
                change.commit().await
            };
            let began_before = client.begin_now().await.unwrap();
            set_full(&world, true);
            world.host.sleep(3 * SECOND).await;
            let (old, new) = join(append(began_before), client.put(&path("/new"), "c".into())).await;
            assert_eq!((old.unwrap_err().kind, new.unwrap_err().kind), (ErrorKind::NoSpace, ErrorKind::NoSpace));
            set_full(&world, false);
            world.host.sleep(10 * SECOND).await;
            assert!(!client.exists(&path("/new")).await.unwrap());
            append(client.begin_now().await.unwrap()).await.unwrap();
            assert_eq!(client.read(&path("/log")).await.unwrap(), "ab");
        });
    }
}

#[test]
fn a_shortage_that_lasts_is_no_space_and_holds_up_no_removal() {
    for set_full in [set_nearly_full, set_datanodes_full] {
        play(4, |world| async move {
            let client = world.client(Role::User);
            client.put(&path("/old"), "a".into()).await.unwrap();
            set_full(&world, true);
            world.host.sleep(3 * SECOND).await;
            let removing = async {
                world.host.sleep(SECOND).await;
                world.host.timeout(SECOND, client.remove(&path("/old"))).await.unwrap().unwrap();
            };
            let (written, ()) = join(client.put(&path("/new"), "b".into()), removing).await;
            assert_eq!(written.unwrap_err().kind, ErrorKind::NoSpace);
            assert!(!client.exists(&path("/new")).await.unwrap());
        });
    }
}

#[test]
fn a_namenode_that_stays_away_does_not_open_the_reserve_of_a_full_one() {
    play(3, |world| async move {
        if world.all(Role::Namenode).count() > 3 {
            return;
        }
        let client = world.client(Role::User);
        client.mkdir_all(&path("/notes")).await.unwrap();
        world.host.sleep(3 * SECOND).await;
        world.all(Role::Namenode).next().unwrap().disk().set_nearly_full(true);
        world.all(Role::Namenode).nth(1).unwrap().kill();
        world.host.sleep(3 * SECOND).await;
        let note = Op::WriteNote { path: path("/notes"), note: vec![1; USER_NOTE_BYTES_MAX].into() };
        for _ in 0..(2 << 20) / USER_NOTE_BYTES_MAX {
            if let Err(error) = client.run(vec![note.clone()]).await {
                return assert_eq!(error.kind, ErrorKind::NoSpace, "{error}");
            }
        }
        panic!("a full namenode took 2 MiB");
    });
}

#[test]
fn a_task_is_not_blamed_for_full_datanodes() {
    play_adjusted(4, with_one_task, |world| async move {
        until(&world, || world.counted("executions") > 0).await;
        set_datanodes_full(&world, true);
        world.host.sleep(40 * SECOND).await;
        set_datanodes_full(&world, false);
        let status = world.job_client().wait("job0", |_| {}).await.unwrap();
        assert_eq!((status.state, world.jobs.lock().told.len()), (JobState::Published, 1), "{:?}", status.error);
    });
}

#[test]
fn a_scheduler_that_no_worker_can_reach_gives_up_its_lease() {
    // Either may be the active one.
    for unreachable in 0..2 {
        play_adjusted(4, with_one_task, |world| async move {
            let names = |role| Vec::from_iter(world.all(role).map(|machine| machine.name));
            until(&world, || world.counted("executions") > 0).await;
            let (from, to) = ([Role::Worker, Role::Scheduler].map(names).concat(), names(Role::Scheduler)[unreachable]);
            let _cut = world.fabric.sever(LinkCut { from, to: vec![to], loses_frames: true });
            assert_eq!(world.job_client().wait("job0", |_| {}).await.unwrap().state, JobState::Published);
        });
    }
}

#[test]
fn so_does_one_that_is_cut_off_from_only_the_workers_or_only_the_datanodes() {
    for others in [Role::Worker, Role::Datanode] {
        play_adjusted(4, with_one_task, |world| async move {
            let (names, jobs) =
                (|role| Vec::from_iter(world.all(role).map(|machine| machine.name)), world.job_client());
            until(&world, || world.counted("executions") > 0).await;
            let admin = world.client(Role::Admin);
            let holder = async || {
                let leases = admin.list(&pactfs_job_api::job::leases(), Detail::StatsAndNotes).await.unwrap();
                wire::decode::<NodeName>(leases[0].note.as_ref().unwrap()).unwrap()
            };
            let first = holder().await;
            let _cuts = [(vec![first], names(others)), (names(others), vec![first])]
                .map(|(from, to)| world.fabric.sever(LinkCut { from, to, loses_frames: true }));
            for _ in 0..3 {
                world.host.sleep(40 * SECOND).await;
                assert_eq!(holder().await != first, names(Role::Scheduler).len() > 1);
            }
            if names(Role::Scheduler).len() > 1 {
                assert_eq!(jobs.wait("job0", |_| {}).await.unwrap().state, JobState::Published);
            }
        });
    }
}

#[test]
fn a_timeline_keeps_the_attempts_that_ended_while_the_namenodes_were_full() {
    play_adjusted(2, with_one_long_task, |world| async move {
        until(&world, || world.counted("executions") > 0).await;
        set_nearly_full(&world, true);
        world.host.sleep(80 * SECOND).await;
        expect_publication_once_there_is_room(&world).await;
        let attempts = world.job_client().attempts("job0").await.unwrap();
        assert_eq!(attempts.len() as u64, world.counted("executions"));
        assert!(attempts.iter().any(|attempt| attempt.outcome == AttemptOutcome::Interrupted));
    });
}
