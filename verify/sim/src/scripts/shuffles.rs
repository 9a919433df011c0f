//! What a shuffle sends, and when; and that neither pushing runs nor saving them in the background can change an answer.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join;
use pactfs_client::Options;
use pactfs_job_api::job::{TaskId, active_jobs};
use pactfs_job_api::{JobState, JobStatus, Stage, Submission};
use pactfs_types::Role;
use pactfs_types::op::Detail;

use crate::dice::Dice;
use crate::jobs::{Habits, JobPlan, Variety};
use crate::knobs::{Knobs, SHUFFLE_SERVICE, names};
use crate::scripts::{SECOND, play_adjusted, replace_coordinator, until};
use crate::wiretap::Moment;
use crate::world::World;

/// One job, none of whose commands fails or changes anything, on workers of one slot.
fn one_job(knobs: &mut Knobs, workers: usize, (maps, reduces): (u32, u32), map_ms_max: u64) -> &mut JobPlan {
    let habits = |takes_ms_max| Habits { takes_ms_max, straggles: 0, fails: 0, changes: 0, contends: false };
    knobs.add_jobs(&Dice::new(0));
    (knobs.options.timeout, knobs.push_bytes_min) = (Options::default().timeout, 0);
    knobs.slow_workers = 0;
    knobs.workers = names("worker", workers).map(|name| (name, 1)).collect();
    knobs.jobs = vec![JobPlan {
        submitted_after: 1000 * SECOND,
        cancelled_after: None,
        doomed: None,
        has_setup: false,
        has_duplicates: false,
        maps,
        reduces,
        variety: Variety::Nothing,
        map_habits: habits(map_ms_max),
        reduce_habits: habits(200),
        ..knobs.jobs.remove(0)
    }];
    &mut knobs.jobs[0]
}

async fn run_and_check(world: &World) -> JobStatus {
    let (client, plan) = (world.client(Role::User), &world.knobs.jobs[0]);
    client.mkdir(&plan.path("in").parent().unwrap()).await.unwrap();
    client.put(&plan.path("in"), String::from_iter((0..plan.maps).map(|map| format!("{map}\n"))).into()).await.unwrap();
    client.create(&plan.path("effects")).await.unwrap();
    world.host.sleep(3 * SECOND).await;
    let status =
        world.job_client().run(&Submission::parse(&plan.spec(), Path::new(".")).unwrap(), |_| {}).await.unwrap();
    assert_eq!(status.state, JobState::Published, "{:?}", status.error);
    world.note_status(&status);
    let (parts, effects) = (world.look_at_output(&client, plan).await, client.read(&plan.path("effects")).await);
    let timeline = world.job_client().attempts(&plan.name).await.unwrap();
    crate::check::jobs::check(plan, &world.jobs.lock(), parts.unwrap().as_ref(), &effects.unwrap(), &timeline).unwrap();
    status
}

/// The bytes that workers send each other, over those that are shuffled: as pushes, and in all. Nothing may be saved.
async fn bytes_sent(world: &World) -> (f64, f64) {
    let counts = Arc::new([0, 0].map(AtomicU64::new));
    let counting = counts.clone();
    world.wiretap.lock().observer = Some(Box::new(move |passage, moment| {
        assert_ne!(moment, Some(Moment::Saving));
        if passage.service == SHUFFLE_SERVICE {
            counting[0].fetch_add(if passage.is_answer { 0 } else { passage.frame.body.len() as u64 }, Relaxed);
            counting[1].fetch_add((passage.frame.head.len() + passage.frame.body.len()) as u64, Relaxed);
        }
    }));
    let shuffled = run_and_check(world).await.counters.shuffle_bytes as f64;
    (counts[0].load(Relaxed) as f64 / shuffled, counts[1].load(Relaxed) as f64 / shuffled)
}

fn executions(world: &World, stage: Stage) -> usize {
    world.jobs.lock().executions.iter().filter(|it| it.task.0 == stage).count()
}

#[test]
fn a_wide_shuffle_of_large_pieces_crosses_the_network_once() {
    let adjust = |knobs: &mut Knobs| {
        let plan = one_job(knobs, 34, (34, 34), 2000);
        (plan.is_sorted, plan.bulk_lines) = (true, Some(9000));
        knobs.push_bytes_min = pactfs_scheduler::PUSH_BYTES_MIN;
    };
    play_adjusted(1, adjust, |world| async move {
        let (pushed, all) = bytes_sent(&world).await;
        assert!(pushed == 0.0 && (0.9..1.0).contains(&all), "{pushed} {all}");
    });
}

/// A sixth of the bytes stay on their worker.
#[test]
fn most_of_a_shuffle_is_pushed_while_maps_run_and_is_not_fetched_again() {
    for is_sorted in [false, true] {
        let adjust = |knobs: &mut Knobs| {
            let plan = one_job(knobs, 6, (36, 6), 2000);
            (plan.is_sorted, plan.bulk_lines) = (is_sorted, Some(500));
        };
        play_adjusted(3, adjust, |world| async move {
            let (pushed, all) = bytes_sent(&world).await;
            assert!(pushed > 0.75 && all < 0.9, "{pushed} {all}");
        });
    }
}

/// The runs that the dead worker has pushed are made again and differ, so the reduces must not read what they were pushed of those.
#[test]
fn a_pushed_run_counts_only_if_the_seal_names_it() {
    for is_sorted in [false, true] {
        let adjust = |knobs: &mut Knobs| {
            let plan = one_job(knobs, 4, (24, 4), 2000);
            (plan.is_sorted, plan.bulk_lines, plan.variety) = (is_sorted, Some(300), Variety::Chance(100));
        };
        play_adjusted(4, adjust, |world| async move {
            let kill_a_holder = async {
                until(&world, || executions(&world, Stage::Map) >= 22).await;
                let timeline = world.job_client().attempts(&world.knobs.jobs[0].name).await.unwrap();
                let maps_on = |name| timeline.iter().filter(|attempt| attempt.worker == name).count();
                world.all(Role::Worker).max_by_key(|machine| maps_on(machine.name)).unwrap().kill();
            };
            join(run_and_check(&world), kill_a_holder).await;
            assert!(executions(&world, Stage::Map) > 25);
        });
    }
}

/// Maps take up to a minute, so about half of the runs are saved in the background, some of them as the stage is sealed.
#[test]
fn a_long_maps_run_is_saved_in_the_background_and_outlives_its_worker() {
    static SAVED: AtomicU64 = AtomicU64::new(0);
    let adjust = |knobs: &mut Knobs| one_job(knobs, 4, (6, 3), 60_000).variety = Variety::Chance(100);
    play_adjusted(6, adjust, |world| async move {
        let victim_role = world.dice.pick(&[Role::Worker, Role::Worker, Role::Scheduler]);
        let saving = world.wiretap.lock().await_moment(Moment::Saving, 0);
        let kill_once_saved = async {
            let Ok(Ok([holder, _])) = world.host.timeout(120 * SECOND, saving).await else { return None };
            let records = world.client(Role::Admin);
            let jobs = records.list(&active_jobs(), Detail::Names).await.ok()?;
            let wins = active_jobs().join(&jobs.first()?.name).unwrap().join("work").unwrap();
            let saved = records.list(&wins.join("won-0").unwrap(), Detail::Names).await.ok()?;
            match victim_role {
                Role::Worker => world.machine(holder).kill(),
                role => world.all(role).for_each(|machine| machine.kill()),
            }
            world.machines.iter().for_each(|machine| world.start(machine.name));
            TaskId::of_win(&saved.first()?.name)
        };
        if let (_, Some(saved)) = join(run_and_check(&world), kill_once_saved).await {
            SAVED.fetch_add(1, Relaxed);
            let record = world.jobs.lock();
            assert_eq!(record.executions.iter().filter(|it| it.task == (saved.stage, saved.index)).count(), 1);
        }
    });
    assert!(SAVED.load(Relaxed) >= 4, "{SAVED:?}");
}

/// Random faults end before any map is long enough to be saved, so these come later. Each strikes while a block is being stored.
#[test]
fn a_map_counts_once_whoever_dies_while_runs_are_saved_in_the_background() {
    let adjust = |knobs: &mut Knobs| {
        let plan = one_job(knobs, 6, (8, 3), 45_000);
        (plan.variety, plan.has_duplicates, plan.map_habits.changes) = (Variety::Chance(30), true, 20);
        plan.reduce_habits.takes_ms_max = 4000;
    };
    play_adjusted(16, adjust, |world| async move {
        let kill_some = async {
            world.host.sleep(30 * SECOND).await;
            for _ in 0..3 {
                let storing = world.wiretap.lock().await_moment(Moment::BlockCall, 0);
                let Ok(Ok([caller, _])) = world.host.timeout(20 * SECOND, storing).await else { continue };
                world.host.sleep(world.dice.millis(1..=40)).await;
                match world.dice.below(3) {
                    0 if caller.starts_with("worker") => world.machine(caller).kill(),
                    1 => world.all(Role::Scheduler).for_each(|machine| machine.kill()),
                    _ => replace_coordinator(&world),
                }
                world.machines.iter().for_each(|machine| world.start(machine.name));
                world.host.sleep(3 * SECOND).await;
            }
        };
        join(run_and_check(&world), kill_some).await;
    });
}

/// Commands and disks take next to no time, so the simulated clock counts round trips in a row. A query takes two, since the
/// coordinator confirms its reign. Each figure is the least of several jobs, as some commands read a file.
/// The first includes asking again for a name that is held, and the last the reduce's own commit.
#[test]
fn starting_sealing_and_publishing_a_job_take_few_round_trips_in_a_row() {
    const ROUND_TRIP: Duration = Duration::from_millis(5);
    let adjust = |knobs: &mut Knobs| {
        one_job(knobs, 1, (1, 1), 8).reduce_habits.takes_ms_max = 8;
        // A frame takes five eighths of this on average.
        (knobs.calm.latency_micros, knobs.disk_micros) = (4000, 10);
    };
    play_adjusted(1, adjust, |world| async move {
        let (client, jobs, plan) = (world.client(Role::User), world.job_client(), &world.knobs.jobs[0]);
        client.mkdir(&plan.path("in").parent().unwrap()).await.unwrap();
        client.mkdir(&plan.path("lists")).await.unwrap();
        for path in [plan.path("in"), plan.path("lists/0")] {
            client.put(&path, "0\n".into()).await.unwrap();
        }
        world.host.sleep(3 * SECOND).await;
        let mut least = [f64::MAX; 3];
        for run in 1..=8 {
            let spec = plan.spec().replace("/in'", "/lists'").replace("/out'", &format!("/out{run}'"));
            let job = Submission::parse(&spec, Path::new(".")).unwrap().again(true);
            let began = async |stage| {
                while executions(&world, stage) < run {
                    world.host.sleep(ROUND_TRIP / 10).await;
                }
                world.host.now()
            };
            let submitted = world.host.now();
            let (status, (map, reduce)) =
                join(jobs.run(&job, |_| {}), join(began(Stage::Map), began(Stage::Reduce))).await;
            assert_eq!(status.unwrap().state, JobState::Published);
            for (least, took) in least.iter_mut().zip([map - submitted, reduce - map, world.host.now() - reduce]) {
                *least = least.min(took.div_duration_f64(ROUND_TRIP));
            }
            world.host.sleep(SECOND).await;
        }
        assert!(least[0] < 21.0 && least[1] < 8.0 && least[2] < 15.0, "{least:?}");
    });
}

/// The maps show which workers are slow. Their times vary eightfold, so one of the two may pass for quick.
#[test]
fn slow_workers_are_spared_reduces_though_the_job_allows_no_duplicates() {
    let adjust = |knobs: &mut Knobs| {
        one_job(knobs, 16, (320, 16), 2000).bulk_lines = Some(50);
        knobs.slow_workers = 2;
    };
    play_adjusted(3, adjust, |world| async move {
        run_and_check(&world).await;
        let timeline = world.job_client().attempts(&world.knobs.jobs[0].name).await.unwrap();
        let on_slow_workers = |stage| {
            let is_slow = |name| world.knobs.workers[14..].iter().any(|&(slow, _)| slow == name);
            timeline.iter().filter(|attempt| attempt.stage == stage && is_slow(attempt.worker)).count()
        };
        assert!(on_slow_workers(Stage::Map) >= 4);
        assert!(on_slow_workers(Stage::Reduce) < 2);
    });
}
