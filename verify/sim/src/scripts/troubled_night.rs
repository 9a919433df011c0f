//! The namenodes' faults of the troubled night, with the default settings and the round trip of 500 busy machines: 10 ms.
//! All times are simulated.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, join, join_all, join3};
use pactfs_client::{Client, Options};
use pactfs_types::{Identity, Role};

use crate::knobs::Knobs;
use crate::scripts::{SECOND, path, play_adjusted};
use crate::world::World;

const MS: Duration = Duration::from_millis(1);
const ANALYSTS: usize = 300;
const PAUSED_AT: Duration = Duration::from_millis(450);
const STRUCK_AT: Duration = Duration::from_millis(900);

fn as_at_full_size(knobs: &mut Knobs) {
    knobs.roster.namenodes.truncate(3);
    let roster = knobs.roster.clone();
    knobs.namenode = pactfs_namenode::Config::new(roster.clone(), knobs.namenode.key.clone(), knobs.namenode.layout);
    for datanode in &mut knobs.datanodes {
        (datanode.roster, datanode.tunables) = (roster.clone(), Default::default());
    }
    (knobs.clock_rates, knobs.calm.latency_micros, knobs.disk_micros) = ([1000; 5], 8000, 4000);
}

/// Begins `work` once in each `gap` for two seconds, and gives the longest that any took.
fn longest_wait(
    world: &World,
    gap: Duration,
    work: impl Fn(u32) -> BoxFuture<'static, ()>,
) -> BoxFuture<'static, Duration> {
    let start = world.host.now();
    let timed = join_all((0..(2 * SECOND).div_duration_f64(gap) as u32).map(|nth| {
        let (host, working, due) = (world.host.clone(), work(nth), start + gap * nth);
        async move {
            host.sleep_until(due).await;
            working.await;
            host.now() - due
        }
    }));
    Box::pin(async move { timed.await.into_iter().max().unwrap() })
}

/// The longest waits of the analysts and of the writer. A member is paused for `pause`. Then the coordinator stops, and its
/// connections close after `dying`.
async fn night(world: Arc<World>, pause: Duration, dying: Duration) -> (Duration, Duration) {
    let writer = world.client(Role::User);
    writer.put(&path("/file"), "x".into()).await.unwrap();
    let analysts = Vec::from_iter((0..ANALYSTS).map(|_| {
        let network = world.fabric.attach(&world.director, Identity::new(Role::User, "ann"));
        Client::new(world.host.clone(), network, &world.knobs.roster, Options::default())
    }));
    let look = |nth: usize| -> BoxFuture<'static, ()> {
        let analyst = analysts[nth].clone();
        Box::pin(async move { _ = analyst.stat(&path("/file")).await.unwrap() })
    };
    let first_looks = Vec::from_iter((0..ANALYSTS).map(&look));
    join_all(first_looks).await;
    world.host.sleep(10 * SECOND).await;

    let view = world.wiretap.lock().view.clone().unwrap();
    let member = view.member_names().into_iter().find(|name| *name != view.coordinator).unwrap();
    let [member, coordinator] = [member, view.coordinator].map(|name| world.machine(name).process().unwrap());
    let pausing = async {
        world.host.sleep(PAUSED_AT).await;
        member.pause();
        world.host.sleep(pause).await;
        member.resume();
    };
    let killing = async {
        world.host.sleep(STRUCK_AT).await;
        coordinator.pause();
        world.host.sleep(dying).await;
        coordinator.kill();
    };
    let looks = longest_wait(&world, 2 * MS, |_| look(world.dice.below(ANALYSTS)));
    let writes = longest_wait(&world, 10 * MS, |nth| {
        let writer = writer.clone();
        Box::pin(async move {
            let txn = writer.begin().await.unwrap();
            txn.write(&path(&format!("/{nth}")), 0, vec![1; 4096].into()).await.unwrap();
            txn.flush().await.unwrap();
            txn.commit().await.unwrap();
        })
    });
    let (_, looks, writes) = join3(join(pausing, killing), looks, writes).await;
    (looks, writes)
}

#[test]
fn a_kill_that_is_seen_at_once_costs_a_dozen_round_trips_and_few_dials_of_the_dead() {
    play_adjusted(3, as_at_full_size, |world| async move {
        let (looks, writes) = night(world.clone(), Duration::ZERO, Duration::ZERO).await;
        assert!(looks < 160 * MS && writes < 240 * MS, "{looks:?}, {writes:?}");
        assert!(world.fabric.refused_dials() < 3 * ANALYSTS, "{}", world.fabric.refused_dials());
    });
}

#[test]
fn one_that_is_not_seen_costs_the_shortest_silence_more_even_just_after_a_members_pause() {
    for pause in [Duration::ZERO, 300 * MS] {
        play_adjusted(3, as_at_full_size, move |world| async move {
            let (looks, writes) = night(world, pause, SECOND).await;
            assert!(looks < 480 * MS && writes < 560 * MS, "{looks:?}, {writes:?}");
        });
    }
}
