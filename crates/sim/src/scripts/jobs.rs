//! A job outlasts a spell in which disks have no room, or its scheduler cannot be reached.

use pactfs_jobs::JobState;
use pactfs_types::Role;

use super::{SECOND, play_adjusted, until};
use crate::dice::Dice;
use crate::jobs::{Habits, JobPlan};
use crate::knobs::Knobs;
use crate::machine::Cut;
use crate::world::World;

fn with_one_task(knobs: &mut Knobs) {
    knobs.add_jobs(&Dice::new(0));
    let map_habits = Habits { takes_ms_max: 4000, straggles: 0, fails: 0, changes: 0, contends: false };
    let (submitted_after, any) = (SECOND, knobs.jobs.remove(0));
    let plain = JobPlan { cancelled_after: None, doomed: None, has_setup: false, ..any };
    knobs.jobs = vec![JobPlan { maps: 1, reduces: 0, submitted_after, map_habits, ..plain }];
}

fn set_nearly_full(world: &World, is_so: bool) {
    world.all(Role::Namenode).for_each(|machine| machine.disk().set_nearly_full(is_so));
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
fn a_task_is_not_blamed_for_full_datanodes() {
    play_adjusted(4, with_one_task, |world| async move {
        let set_full = |is_so| world.all(Role::Datanode).for_each(|machine| machine.disk().set_full(is_so));
        until(&world, || world.counted("executions") > 0).await;
        set_full(true);
        world.host.sleep(40 * SECOND).await;
        set_full(false);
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
            let _cut = world.fabric.sever(Cut { from, to: vec![to], loses_frames: true });
            assert_eq!(world.job_client().wait("job0", |_| {}).await.unwrap().state, JobState::Published);
        });
    }
}
