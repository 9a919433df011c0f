//! Jobs that preempt one another, through a change of scheduler, still take effect exactly once.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::future::{join, join_all};
use pactfs_client::Options;
use pactfs_job_api::queues::QueueChange;
use pactfs_job_api::{JobClient, JobState, Submission};
use pactfs_types::{Identity, Role};

use crate::dice::Dice;
use crate::jobs::JobPlan;
use crate::knobs::Knobs;
use crate::scripts::{SECOND, play_adjusted};
use crate::world::World;

/// Each job has a higher queue than the one before. Returns how many of its attempts were preempted.
async fn run_and_check(world: &World, plan: &JobPlan, number: u32) -> u64 {
    let (client, timeout) = (world.client(Role::User), world.knobs.options.timeout);
    let network = world.fabric.attach(&world.director, Identity::new(Role::Admin, "admin"));
    let queue = QueueChange { priority: Some(number as i32), preempts: Some(true), ..QueueChange::default() };
    JobClient::new(&world.host, &network, &world.knobs.roster, timeout).set_queue(&plan.name, queue).await.unwrap();
    client.mkdir(&plan.path("in").parent().unwrap()).await.unwrap();
    client.put(&plan.path("in"), String::from_iter((0..plan.maps).map(|map| format!("{map}\n"))).into()).await.unwrap();
    client.create(&plan.path("effects")).await.unwrap();
    world.host.sleep(number * SECOND).await;
    let job = Submission::parse(&format!("queue = '{}'\n{}", plan.name, plan.spec()), Path::new(".")).unwrap();
    let status = world.job_client().run(&job, |_| {}).await.unwrap();
    assert_eq!(status.state, JobState::Published, "{:?}", status.error);
    world.note_status(&status);
    let (parts, effects) = (world.look_at_output(&client, plan).await, client.read(&plan.path("effects")).await);
    let timeline = world.job_client().attempts(&plan.name).await.unwrap();
    crate::check::jobs::check(plan, &world.jobs.lock(), parts.unwrap().as_ref(), &effects.unwrap(), &timeline).unwrap();
    status.counters.preempted_attempts
}

#[test]
fn preempted_tasks_take_effect_once() {
    static PREEMPTED: AtomicU64 = AtomicU64::new(0);
    for seed in 0..12 {
        let adjust = |knobs: &mut Knobs| {
            knobs.add_jobs(&Dice::new(seed));
            knobs.options.timeout = Options::default().timeout;
            knobs.workers.truncate(3);
            for plan in &mut knobs.jobs {
                (plan.submitted_after, plan.cancelled_after, plan.doomed) = (1000 * SECOND, None, None);
            }
        };
        play_adjusted(1, adjust, |world| async move {
            let replace_schedulers = async {
                world.host.sleep(4 * SECOND).await;
                world.all(Role::Scheduler).for_each(|machine| machine.kill());
                world.machines.iter().for_each(|machine| world.start(machine.name));
            };
            let jobs =
                join_all(world.knobs.jobs.iter().zip(0..).map(|(plan, number)| run_and_check(&world, plan, number)));
            PREEMPTED.fetch_add(join(jobs, replace_schedulers).await.0.into_iter().sum(), Relaxed);
        });
    }
    assert!(PREEMPTED.load(Relaxed) >= 10, "only {PREEMPTED:?} attempts were preempted");
}
