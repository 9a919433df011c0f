//! One failover after another, as in a rolling restart.

use std::sync::Arc;

use futures::future::join;
use pactfs_client::{Client, Options};
use pactfs_types::coordinator::Outcome;
use pactfs_types::{Identity, Role};

use crate::knobs::Knobs;
use crate::machine::Process;
use crate::scripts::{SECOND, path, play_adjusted, replace_coordinator};

fn with_default_timeouts(knobs: &mut Knobs) {
    knobs.namenode.replica.settings = Default::default();
    (knobs.namenode.lease, knobs.namenode.outcome_retention) = (20 * SECOND, 3600 * SECOND);
    knobs.options.renew_every = Options::default().renew_every;
}

#[test]
fn failovers_do_not_renew_a_dead_clients_lease_nor_end_a_live_ones() {
    outlive_a_dead_client(6, 9);
}

#[test]
fn nor_do_reigns_that_are_shorter_than_a_quarter_of_the_lease() {
    outlive_a_dead_client(10, 4);
}

fn outlive_a_dead_client(failovers: u32, gap_s: u32) {
    play_adjusted(4, with_default_timeouts, move |world| async move {
        let process = Process::new(&world.executor, "doomed".parse().unwrap(), Arc::default());
        let network = world.fabric.attach(&process, Identity::new(Role::User, "ann"));
        let doomed = Client::new(process.host(), network, &world.knobs.roster, Options::default());
        let admin = world.client(Role::Admin);
        let (dead, live) = (doomed.begin().await.unwrap(), admin.begin().await.unwrap());
        dead.mkdir(&path("/dead")).await.unwrap();
        live.mkdir(&path("/live")).await.unwrap();
        process.kill();
        for _ in 0..failovers {
            world.host.sleep(gap_s * SECOND).await;
            replace_coordinator(&world);
        }
        assert_eq!(admin.outcome(dead.id()).await.unwrap(), Outcome::Aborted);
        live.commit().await.unwrap();
    });
}

#[test]
fn a_replay_that_a_second_failover_interrupts_gets_its_time_again() {
    play_adjusted(2, with_default_timeouts, |world| async move {
        let network = world.fabric.attach(&world.director, Identity::new(Role::User, "ann"));
        // One request at a time, or the replay would be over before the second failover.
        let options = Options { timeout: 2 * SECOND, overload_stretch: 1, replay_bytes_max: 0, ..Options::default() };
        let client = Client::new(world.host.clone(), network, &world.knobs.roster, options);
        world.client(Role::User).mkdir(&path("/ready")).await.unwrap();
        let (txn, began) = (client.begin().await.unwrap(), world.host.now());
        txn.mkdir(&path("/result")).await.unwrap();
        while world.host.now() - began < 8 * SECOND {
            txn.stat(&path("/result")).await.unwrap();
        }
        replace_coordinator(&world);
        let again = async {
            world.host.sleep(5 * SECOND).await;
            replace_coordinator(&world);
        };
        join(txn.commit(), again).await.0.unwrap();
    });
}

#[test]
fn a_replay_takes_far_fewer_round_trips_than_the_work_did() {
    play_adjusted(2, with_default_timeouts, |world| async move {
        let client = world.client(Role::User);
        client.mkdir(&path("/ready")).await.unwrap();
        let (txn, began, mut made) = (client.begin().await.unwrap(), world.host.now(), 0);
        while world.host.now() - began < 8 * SECOND {
            txn.mkdir(&path(&format!("/ready/{made}"))).await.unwrap();
            made += 1;
        }
        replace_coordinator(&world);
        client.mkdir(&path("/after")).await.unwrap();
        let resumed = world.host.now();
        txn.stat(&path("/ready")).await.unwrap();
        assert!(world.host.now() - resumed < SECOND, "in simulated time");
        txn.commit().await.unwrap();
        assert_eq!(client.list(&path("/ready"), pactfs_types::op::Detail::Names).await.unwrap().len(), made);
    });
}
