//! What leases on folders cost, in requests and in simulated time, and what recalls them.

use std::sync::Arc;
use std::time::Duration;

use pactfs_client::{Client, Files, Options};
use pactfs_types::accounts::{AccountChange, Request as AccountRequest};
use pactfs_types::coordinator::Request;
use pactfs_types::figures::CallKind;
use pactfs_types::folder_leases::TERM_AT_COORDINATOR;
use pactfs_types::op::{AttributeChange, Detail};
use pactfs_types::{ErrorKind, Identity, Role};

use crate::knobs::Knobs;
use crate::machine::{LinkCut, Process};
use crate::scripts::{SECOND, path, play_adjusted, replace_coordinator};
use crate::world::World;

fn calm(knobs: &mut Knobs) {
    knobs.namenode.replica.settings = Default::default();
    (knobs.namenode.lease, knobs.namenode.lease_after) = (20 * SECOND, Duration::ZERO);
    (knobs.clock_rates, knobs.calm.latency_micros, knobs.disk_micros) = ([1000; 5], 200, 200);
    knobs.namenode.outcome_retention = 3600 * SECOND;
}

/// A machine that holds `/d`, which has the file `f`.
async fn holder(world: &Arc<World>, role: Role) -> (Arc<Process>, Files) {
    let writer = world.client(Role::User);
    writer.mkdir_all(&path("/d")).await.unwrap();
    writer.create(&path("/d/f")).await.unwrap();
    let process = Process::new(&world.executor, "holder".parse().unwrap(), Arc::default());
    let network = world.fabric.attach(&process, Identity::new(role, "bob"));
    let files = Client::new(process.host(), network, &world.knobs.roster, Options::default()).with_leases();
    files.list(&path("/d"), Detail::Names).await.unwrap();
    assert_eq!(time_of(world, files.stat(&path("/d/f"))).await, Duration::ZERO, "it comes from memory");
    (process, files)
}

async fn time_of<T>(world: &World, work: impl Future<Output = pactfs_types::Result<T>>) -> Duration {
    let began = world.host.now();
    work.await.unwrap();
    world.host.now() - began
}

#[test]
fn a_busy_machine_sends_under_three_requests_a_second_and_an_idle_one_none() {
    play_adjusted(2, calm, |world| async move {
        // Only a node's calls are counted, and a worker may read nothing in its own name.
        let ((_process, files), admin) = (holder(&world, Role::Scheduler).await, world.client(Role::Admin));
        let calls = async || admin.status().await.unwrap().job_calls.as_coordinator[&CallKind::Scheduler];
        let before = calls().await;
        for _ in 0..2000 {
            assert_eq!(time_of(&world, files.stat(&path("/d/f"))).await, Duration::ZERO);
            world.host.sleep(SECOND / 100).await;
        }
        let sent = calls().await - before;
        assert!((40..60).contains(&sent), "{sent} in 20 s");

        world.host.sleep(4 * SECOND).await;
        let before = calls().await;
        world.host.sleep(60 * SECOND).await;
        assert_eq!(calls().await, before);
        files.stat(&path("/d/f")).await.unwrap();
        assert!(calls().await - before <= 2, "it has kept its folder, so it only renews and listens");
    });
}

#[test]
fn a_paused_holder_delays_one_commit_by_a_term_and_no_other() {
    play_adjusted(2, calm, |world| async move {
        let ((process, files), writer) = (holder(&world, Role::User).await, world.client(Role::User));
        process.pause();
        assert!(time_of(&world, writer.mkdir(&path("/made"))).await < SECOND / 10);
        let waited = time_of(&world, writer.remove(&path("/d/f"))).await;
        assert!((SECOND / 2..TERM_AT_COORDINATOR + SECOND / 10).contains(&waited), "{waited:?}");
        assert!(time_of(&world, writer.create(&path("/d/g"))).await < SECOND / 10);
        process.resume();
        assert!(!files.exists(&path("/d/f")).await.unwrap());
    });
}

#[test]
fn a_holder_that_answers_or_is_idle_costs_a_commit_no_term() {
    play_adjusted(2, calm, |world| async move {
        let ((process, files), writer) = (holder(&world, Role::User).await, world.client(Role::User));
        assert!(time_of(&world, writer.create(&path("/d/g"))).await < SECOND / 10);
        assert_eq!(files.list(&path("/d"), Detail::Names).await.unwrap().len(), 2);
        world.host.sleep(SECOND).await;
        process.pause();
        assert!(time_of(&world, writer.create(&path("/d/h"))).await < SECOND / 10);
        process.resume();
        assert_eq!(files.list(&path("/d"), Detail::Names).await.unwrap().len(), 3);
    });
}

/// As the folder in which a thousand scripts keep their logs, and which each lists.
#[test]
fn a_folder_that_was_recalled_is_listed_again_without_stats_and_so_outlasts_writes() {
    play_adjusted(2, calm, |world| async move {
        let ((_process, files), writer) = (holder(&world, Role::User).await, world.client(Role::User));
        writer.truncate(&path("/d/f"), 1).await.unwrap();
        files.list(&path("/d"), Detail::Names).await.unwrap();
        writer.truncate(&path("/d/f"), 2).await.unwrap();
        assert_eq!(time_of(&world, files.list(&path("/d"), Detail::Names)).await, Duration::ZERO);
        assert_eq!(files.stat(&path("/d/f")).await.unwrap().size, 2);
    });
}

#[test]
fn a_failover_waits_for_a_term_only_if_one_may_be_running() {
    play_adjusted(3, calm, |world| async move {
        let ((_process, files), writer) = (holder(&world, Role::User).await, world.client(Role::User));
        writer.mkdir(&path("/first")).await.unwrap();
        replace_coordinator(&world);
        let waited = time_of(&world, writer.remove(&path("/d/f"))).await;
        assert!((TERM_AT_COORDINATOR..2 * SECOND).contains(&waited), "{waited:?}");
        assert!(!files.exists(&path("/d/f")).await.unwrap());

        world.host.sleep(10 * SECOND).await;
        replace_coordinator(&world);
        assert!(time_of(&world, writer.create(&path("/d/f"))).await < TERM_AT_COORDINATOR);
        assert!(files.exists(&path("/d/f")).await.unwrap());
    });
}

#[test]
fn leaving_a_group_recalls_what_was_listed_as_its_member() {
    play_adjusted(2, calm, |world| async move {
        let admin = world.client(Role::Admin);
        let set_groups = async |version, groups: Vec<String>| {
            let change =
                AccountRequest::ChangeUser { name: "bob".into(), version, change: AccountChange::Admit(groups) };
            admin.request(&Request::Accounts(change)).await.unwrap();
        };
        set_groups(0, vec!["lab".into()]).await;
        world.client(Role::User).mkdir(&path("/d")).await.unwrap();
        let change = AttributeChange { mode: Some(0o750), group: Some("lab".into()), ..AttributeChange::default() };
        admin.set_attributes(&path("/d"), change).await.unwrap();
        let (_process, files) = holder(&world, Role::User).await;
        set_groups(1, Vec::new()).await;
        assert_eq!(files.stat(&path("/d/f")).await.unwrap_err().kind, ErrorKind::Denied);
    });
}

#[test]
fn a_doubted_term_is_renewed_before_the_next_answer() {
    play_adjusted(1, calm, |world| async move {
        let (_process, files) = holder(&world, Role::User).await;
        files.renew_leases_before_use();
        assert!(time_of(&world, files.stat(&path("/d/f"))).await > Duration::ZERO);
        assert_eq!(time_of(&world, files.stat(&path("/d/f"))).await, Duration::ZERO);
    });
}

/// The later call finds the first one's renewal under way, and that fails first.
#[test]
fn each_call_rides_out_an_outage_for_its_own_timeout_and_no_longer() {
    play_adjusted(2, calm, |world| async move {
        let ((_process, files), timeout) = (holder(&world, Role::User).await, Options::default().timeout);
        world.host.sleep(10 * SECOND).await;
        let from = Vec::from_iter(world.all(Role::Namenode).map(|it| it.name));
        let cut = world.fabric.sever(LinkCut { from, to: vec!["holder".parse().unwrap()], loses_frames: true });
        let stat_after = async |delay| {
            world.host.sleep(delay).await;
            let (began, answer) = (world.host.now(), files.stat(&path("/d/f")).await);
            (answer.map(drop).map_err(|error| error.kind), (world.host.now() - began).div_duration_f64(timeout))
        };
        let heal = async {
            world.host.sleep(timeout * 3 / 2).await;
            drop(cut);
        };
        let (first, early, late, ()) =
            futures::join!(stat_after(Duration::ZERO), stat_after(timeout / 5), stat_after(timeout * 9 / 10), heal);
        for (answer, timeouts) in [first, early] {
            assert!(answer == Err(ErrorKind::Unavailable) && (1.0..1.2).contains(&timeouts), "{answer:?} {timeouts}");
        }
        assert_eq!(late.0, Ok(()));
    });
}

/// The later one waits first for the earlier one's fetch, and then for a renewal.
#[test]
fn two_opens_of_one_file_each_give_up_on_an_outage_after_one_timeout() {
    play_adjusted(2, calm, |world| async move {
        let ((_process, files), timeout) = (holder(&world, Role::User).await, Options::default().timeout);
        let from = Vec::from_iter(world.all(Role::Namenode).map(|it| it.name));
        let _cut = world.fabric.sever(LinkCut { from, to: vec!["holder".parse().unwrap()], loses_frames: true });
        let open_after = async |delay| {
            world.host.sleep(delay).await;
            let (began, answer) = (world.host.now(), files.open_cached(&path("/d/f")).await);
            (answer.map(drop).map_err(|error| error.kind), (world.host.now() - began).div_duration_f64(timeout))
        };
        let (first, second) = futures::join!(open_after(Duration::ZERO), open_after(SECOND / 5));
        for (answer, timeouts) in [first, second] {
            assert!(answer == Err(ErrorKind::Unavailable) && (1.0..1.2).contains(&timeouts), "{answer:?} {timeouts}");
        }
    });
}

/// A lease does not cover the times of the folders above it, so an old one shows that no row was read.
#[test]
fn a_second_machine_gets_the_first_ones_listing_while_its_lease_stands_and_another_user_never() {
    play_adjusted(2, calm, |world| async move {
        let (admin, deep) = (world.client(Role::Admin), path("/d/deep"));
        admin.mkdir_all(&deep).await.unwrap();
        admin.set_attributes(&deep, AttributeChange { mode: Some(0), ..Default::default() }).await.unwrap();
        let seen_by = async |role| {
            let files = world.client(role).with_leases();
            let names = files.list(&deep, Detail::Names).await.map(|names| names.len()).map_err(|error| error.kind);
            (names, files.cached_folder_on_the_way(&path("/d")).await.unwrap().map(|(_, above)| above.changed))
        };
        let first = seen_by(Role::Admin).await;
        admin.create(&path("/d/f")).await.unwrap();
        assert_eq!((first.0, seen_by(Role::Admin).await), (Ok(0), first));
        assert_eq!(seen_by(Role::User).await.0, Err(ErrorKind::Denied));
        admin.create(&path("/d/deep/f")).await.unwrap();
        assert_eq!(seen_by(Role::Admin).await.0, Ok(1));
    });
}

/// As one in which a script has just made its log.
#[test]
fn a_folder_is_leased_soon_after_one_change_but_not_again_if_that_has_cost_a_recall() {
    let quiet_for_a_second = |knobs: &mut Knobs| {
        calm(knobs);
        knobs.namenode.lease_after = SECOND;
    };
    play_adjusted(2, quiet_for_a_second, |world| async move {
        let (writer, folder) = (world.client(Role::User), path("/d"));
        let is_leased_after = async |time| {
            world.host.sleep(time).await;
            let files = world.client(Role::User).with_leases();
            files.list(&folder, Detail::Names).await.unwrap();
            time_of(&world, files.stat(&folder)).await.is_zero()
        };
        writer.mkdir(&folder).await.unwrap();
        assert!(is_leased_after(2 * SECOND).await);
        writer.create(&path("/d/a")).await.unwrap();
        assert!(is_leased_after(SECOND / 10).await);
        writer.create(&path("/d/b")).await.unwrap();
        assert!(!is_leased_after(SECOND / 10).await);
        assert!(is_leased_after(SECOND).await);
    });
}
