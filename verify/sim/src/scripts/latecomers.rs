//! A request about a job may be late or repeated, and a worker may be silent for long.

use std::path::Path;
use std::time::Duration;

use pactfs_client::Options;
use pactfs_job_api::{JobState, JobStatus, Stage, Submission};
use pactfs_types::Role;
use pactfs_types::coordinator::Request;

use crate::dice::Dice;
use crate::jobs::{Habits, JobPlan};
use crate::knobs::Knobs;
use crate::machine::{LinkCut, Weather};
use crate::scripts::{SECOND, path, play_adjusted, until};
use crate::world::World;

/// By then every repeat has arrived.
const LULL: Duration = Duration::from_secs(10);

/// The script is alone in submitting it.
fn with_one_task(knobs: &mut Knobs, takes_ms_max: u64, doomed: Option<(Stage, u32)>) {
    knobs.add_jobs(&Dice::new(0));
    knobs.options.timeout = Options::default().timeout;
    let map_habits = Habits { takes_ms_max, straggles: 0, fails: 0, changes: 100, contends: false };
    let plan = JobPlan { submitted_after: 1000 * SECOND, cancelled_after: None, ..knobs.jobs.remove(0) };
    knobs.jobs = vec![JobPlan { map_habits, doomed, ..plan }];
}

async fn prepare(world: &World, keys: &str) -> Submission {
    let client = world.client(Role::User);
    client.mkdir(&path("/job0")).await.unwrap();
    client.put(&path("/job0/in"), "0\n".into()).await.unwrap();
    client.create(&path("/job0/effects")).await.unwrap();
    let spec = "name = 'job0'\ninput = ['/job0/in']\noutput = '/job0/out'\nmap.command = 'map'\nduplicates = false";
    Submission::parse(&format!("{spec}\n{keys}"), Path::new(".")).unwrap()
}

/// Each of its frames comes again, up to some seconds later.
async fn repeated(world: &World, call: impl Future<Output = pactfs_types::Result<JobStatus>>) -> JobStatus {
    world.fabric.set_weather(Weather { repetition: 100, ..world.knobs.calm });
    let status = call.await.unwrap();
    world.fabric.set_weather(world.knobs.calm);
    status
}

#[test]
fn a_late_submission_does_not_bring_a_cancelled_job_back() {
    let adjust = |knobs: &mut Knobs| with_one_task(knobs, 60_000, None);
    play_adjusted(4, adjust, |world| async move {
        let (jobs, job) = (world.job_client(), prepare(&world, "").await);
        let first = jobs.submit(&job).await.unwrap();
        assert!(repeated(&world, jobs.submit(&job)).await.joined);
        jobs.cancel("job0").await.unwrap();
        world.host.sleep(LULL).await;
        let last = jobs.status("job0").await.unwrap();
        assert_eq!((last.id, last.state), (first.id, JobState::Cancelled));
    });
}

#[test]
fn a_late_cancellation_spares_the_next_job_of_that_name() {
    let adjust = |knobs: &mut Knobs| with_one_task(knobs, 60_000, None);
    play_adjusted(4, adjust, |world| async move {
        let (jobs, job) = (world.job_client(), prepare(&world, "").await);
        jobs.submit(&job).await.unwrap();
        assert_eq!(repeated(&world, jobs.cancel("job0")).await.state, JobState::Cancelled);
        assert_eq!(jobs.run(&job, |_| {}).await.unwrap().state, JobState::Published);
    });
}

#[test]
fn a_late_request_to_resume_leaves_a_job_that_has_failed_since() {
    let adjust = |knobs: &mut Knobs| with_one_task(knobs, 1000, Some((Stage::Map, 0)));
    play_adjusted(4, adjust, |world| async move {
        let (jobs, job) = (world.job_client(), prepare(&world, "keep_going = true\nmax_attempts = 1").await);
        jobs.submit(&job).await.unwrap();
        assert!(repeated(&world, jobs.resume("job0")).await.joined);
        world.host.sleep(2 * LULL).await;
        assert_eq!((jobs.status("job0").await.unwrap().state, world.counted("executions")), (JobState::Failed, 1));
    });
}

#[test]
fn the_attempts_of_a_worker_that_speaks_before_it_is_given_up_go_on() {
    for lease in [10, 20] {
        let adjust = |knobs: &mut Knobs| {
            with_one_task(knobs, 60_000, None);
            (knobs.namenode.lease, knobs.options.renew_every) = (lease * SECOND, Options::default().renew_every);
            let pactfs_namenode::Config { key, layout, .. } = knobs.namenode.clone();
            let usual = pactfs_namenode::Config::new(knobs.roster.clone(), key, layout);
            knobs.namenode.worker_lease_min = usual.worker_lease_min;
        };
        play_adjusted(4, adjust, |world| async move {
            let (jobs, job) = (world.job_client(), prepare(&world, "").await);
            jobs.submit(&job).await.unwrap();
            until(&world, || world.counted("executions") > 0).await;
            // Its last renewal is then almost as old as one gets.
            world.host.sleep(SECOND * 3 / 2).await;
            let workers = Vec::from_iter(world.all(Role::Worker).flat_map(|machine| machine.process()));
            let fastest = world.machines.iter().map(|machine| machine.environment.clock_rate).max().unwrap();
            workers.iter().for_each(|process| process.pause());
            world.host.sleep(29 * SECOND * 1000 / fastest).await;
            workers.iter().for_each(|process| process.resume());
            let status = jobs.wait("job0", |_| {}).await.unwrap();
            assert_eq!((status.state, status.counters.interrupted_attempts), (JobState::Published, 0));
        });
    }
}

#[test]
fn the_transactions_of_a_killed_worker_last_no_longer_than_any_clients() {
    let adjust = |knobs: &mut Knobs| {
        with_one_task(knobs, 60_000, Some((Stage::Map, 0)));
        (knobs.namenode.lease, knobs.options.renew_every) = (20 * SECOND, Options::default().renew_every);
        knobs.namenode.worker_lease_min = 40 * SECOND;
    };
    play_adjusted(4, adjust, |world| async move {
        let (jobs, job) = (world.job_client(), prepare(&world, "max_attempts = 1000").await);
        let admin = world.client(Role::Admin);
        let has_old_one = async || admin.transactions().await.unwrap().iter().any(|open| open.age_ms > 2000);
        jobs.submit(&job).await.unwrap();
        // Only some attempts use their transaction before they end.
        while !has_old_one().await {
            world.host.sleep(SECOND / 10).await;
        }
        world.all(Role::Worker).for_each(|machine| machine.kill());
        // Others of the same names take their places at once.
        Vec::from_iter(world.all(Role::Worker).map(|machine| machine.name)).into_iter().for_each(|it| world.start(it));
        jobs.cancel("job0").await.unwrap();
        assert!(has_old_one().await);
        let slowest = world.machines.iter().map(|machine| machine.environment.clock_rate).min().unwrap();
        world.host.sleep(22 * SECOND * 1000 / slowest).await;
        assert!(!has_old_one().await);
    });
}

#[test]
fn the_transactions_of_a_silent_worker_outlast_its_attempts_and_then_expire() {
    let adjust = |knobs: &mut Knobs| {
        with_one_task(knobs, 60_000, Some((Stage::Map, 0)));
        let pactfs_namenode::Config { key, layout, .. } = knobs.namenode.clone();
        let usual = pactfs_namenode::Config::new(knobs.roster.clone(), key, layout);
        (knobs.namenode.lease, knobs.namenode.worker_lease_min) = (usual.lease, usual.worker_lease_min);
        knobs.options.renew_every = Options::default().renew_every;
    };
    play_adjusted(4, adjust, |world| async move {
        let (jobs, job) = (world.job_client(), prepare(&world, "max_attempts = 1000").await);
        let admin = world.client(Role::Admin);
        let has_old_one = async || admin.transactions().await.unwrap().iter().any(|open| open.age_ms > 2000);
        jobs.submit(&job).await.unwrap();
        while !has_old_one().await {
            world.host.sleep(SECOND / 10).await;
        }
        world.all(Role::Worker).flat_map(|machine| machine.process()).for_each(|process| process.pause());
        let (paused, rates) = (world.host.now(), || world.machines.iter().map(|it| it.environment.clock_rate));
        world.host.sleep(27 * SECOND * 1000 / rates().max().unwrap()).await;
        assert!(has_old_one().await);
        world.host.sleep(paused + 42 * SECOND * 1000 / rates().min().unwrap() - world.host.now()).await;
        assert!(!has_old_one().await);
    });
}

/// So it seems of one whose lines to the scheduler were reset, or whose name another process had before.
#[test]
fn a_worker_that_was_wrongly_said_to_have_ended_has_its_long_lease_again() {
    let adjust = |knobs: &mut Knobs| {
        with_one_task(knobs, 60_000, None);
        (knobs.namenode.lease, knobs.options.renew_every) = (20 * SECOND, Options::default().renew_every);
        knobs.namenode.worker_lease_min = 40 * SECOND;
    };
    play_adjusted(4, adjust, |world| async move {
        let (jobs, job) = (world.job_client(), prepare(&world, "").await);
        jobs.submit(&job).await.unwrap();
        until(&world, || world.counted("executions") > 0).await;
        for worker in Vec::from_iter(world.all(Role::Worker).map(|machine| machine.name)) {
            world.client(Role::Scheduler).request(&Request::WorkerEnded { worker }).await.unwrap();
        }
        world.host.sleep(4 * SECOND).await;
        let workers = Vec::from_iter(world.all(Role::Worker).flat_map(|machine| machine.process()));
        workers.iter().for_each(|process| process.pause());
        // Past the short lease, but under 30 s even by a scheduler's fast clock.
        world.host.sleep(23 * SECOND).await;
        workers.iter().for_each(|process| process.resume());
        let status = jobs.wait("job0", |_| {}).await.unwrap();
        assert_eq!((status.state, status.counters.interrupted_attempts), (JobState::Published, 0));
    });
}

#[test]
fn a_deposed_scheduler_does_not_shorten_a_paused_workers_lease() {
    let adjust = |knobs: &mut Knobs| {
        with_one_task(knobs, 8_000_000, None);
        (knobs.namenode.lease, knobs.options.renew_every) = (20 * SECOND, Options::default().renew_every);
        knobs.namenode.worker_lease_min = 40 * SECOND;
    };
    play_adjusted(4, adjust, |world| async move {
        let (jobs, job) = (world.job_client(), prepare(&world, "").await);
        jobs.submit(&job).await.unwrap();
        until(&world, || world.counted("executions") > 0).await;
        let processes = |role| Vec::from_iter(world.all(role).flat_map(|machine| machine.process()));
        let (schedulers, workers) = (processes(Role::Scheduler), processes(Role::Worker));
        assert!(schedulers.len() > 1);
        let fastest = world.machines.iter().map(|machine| machine.environment.clock_rate).max().unwrap();
        for scheduler in schedulers {
            scheduler.pause();
            world.host.sleep(40 * SECOND).await;
            workers.iter().for_each(|process| process.pause());
            scheduler.resume();
            world.host.sleep(25 * SECOND * 1000 / fastest).await;
            workers.iter().for_each(|process| process.resume());
            world.host.sleep(5 * SECOND).await;
        }
        let status = jobs.status("job0").await.unwrap();
        assert_eq!(status.state, JobState::Running);
        // A stand-in may have come and gone, if the other worker was the first to speak again.
        assert_eq!(world.jobs.lock().executions[0].running.strong_count(), 1, "the first attempt was stopped");
    });
}

#[test]
fn an_attempt_waits_for_a_coordinator_however_long_that_takes() {
    let adjust = |knobs: &mut Knobs| {
        with_one_task(knobs, 60_000, None);
        knobs.namenode.worker_lease_min = 40 * SECOND;
    };
    play_adjusted(4, adjust, |world| async move {
        let (jobs, job) = (world.job_client(), prepare(&world, "").await);
        jobs.submit(&job).await.unwrap();
        until(&world, || world.counted("executions") > 0).await;
        world.all(Role::Namenode).for_each(|machine| machine.kill());
        world.host.sleep(150 * SECOND).await;
        Vec::from_iter(world.all(Role::Namenode).map(|it| it.name)).into_iter().for_each(|it| world.start(it));
        let status = jobs.wait("job0", |_| {}).await.unwrap();
        assert_eq!((status.state, status.counters.interrupted_attempts), (JobState::Published, 0));
        assert_eq!(world.counted("executions"), status.tasks);
    });
}

#[test]
fn an_attempt_does_not_wait_for_a_coordinator_that_only_its_worker_cannot_reach() {
    let adjust = |knobs: &mut Knobs| with_one_task(knobs, 60_000, None);
    play_adjusted(4, adjust, |world| async move {
        let (jobs, job) = (world.job_client(), prepare(&world, "").await);
        jobs.submit(&job).await.unwrap();
        until(&world, || world.counted("executions") > 0).await;
        let [from, to] = [Role::Worker, Role::Namenode].map(|role| world.all(role).map(|it| it.name).collect());
        let _cut = world.fabric.sever(LinkCut { from, to, loses_frames: true });
        world.host.sleep(200 * SECOND).await;
        assert!(jobs.status("job0").await.unwrap().counters.interrupted_attempts > 0);
    });
}
