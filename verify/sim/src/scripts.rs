//! Regression tests for the bugs that seeds have found. Each is a script, because any change to the code changes what a
//! seed does.
//!
//! A script runs on a calm cluster. It is still run from several seeds, for their shapes, settings and schedules.

mod clones;
mod crowds;
mod enrolments;
pub(crate) mod failovers;
mod folding;
mod full_disks;
pub(crate) mod jobs;
pub(crate) mod latecomers;
mod leases;
mod locks;
mod maps;
mod member_reads;
mod memory;
mod open_files;
mod partial_cuts;
mod preemption;
mod prefetching;
pub(crate) mod repair;
mod rollbacks;
mod shuffles;
mod sick;
mod slow_datanodes;
mod stream_sweep;
mod tokens;
mod troubled_night;
mod waits;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join;
use pactfs_client::{Client, Transaction};
use pactfs_host::Disk;
use pactfs_host::Task;
use pactfs_namespace::ReadView;
use pactfs_types::coordinator::Outcome;
use pactfs_types::op::Detail;
use pactfs_types::{CopyId, ErrorKind, FsPath, Identity, Role};

use crate::knobs::Knobs;
use crate::machine::{Image, Process};
use crate::operator::{replace_disk, wait_safe};
use crate::world::{DATANODE_LOSSES, World};

const SECOND: Duration = Duration::from_secs(1);

fn play<F: Future<Output = ()> + Send + 'static>(seeds: u64, script: impl Fn(Arc<World>) -> F) {
    play_adjusted(seeds, |_| {}, script);
}

fn play_adjusted<F: Future<Output = ()> + Send + 'static>(
    seeds: u64,
    adjust: impl Fn(&mut Knobs),
    script: impl Fn(Arc<World>) -> F,
) {
    for seed in 0..seeds {
        let world = World::adjusted(seed, &adjust);
        world.is_winding_down.store(true, Relaxed);
        world.machines.iter().for_each(|machine| world.start(machine.name));
        let (playing, host) = (script(world.clone()), world.host.clone());
        let in_time = async move { host.timeout(300 * SECOND, playing).await.map_err(|_| "it hangs".to_owned()) };
        assert_eq!(world.run(in_time).verdict, Ok(()), "from seed {seed}");
    }
}

fn path(path: &str) -> FsPath {
    path.parse().unwrap()
}

async fn until(world: &World, condition: impl Fn() -> bool) {
    while !condition() {
        world.host.sleep(SECOND / 10).await;
    }
}

/// Kills the coordinator, and starts whatever is not running.
fn replace_coordinator(world: &Arc<World>) {
    let coordinator = world.wiretap.lock().view.as_ref().unwrap().coordinator;
    world.machine(coordinator).kill();
    world.machines.iter().for_each(|machine| world.start(machine.name));
}

#[test]
fn a_caller_is_answered_when_its_request_fails_just_as_its_transaction_is_ended() {
    play(20, |world| async move {
        let process = Process::new(&world.executor, "sleeper".parse().unwrap(), Arc::default());
        let network = world.fabric.attach(&process, Identity::new(Role::User, "ann"));
        let client = Client::new(process.host(), network, &world.knobs.roster, Default::default());
        let txn = client.begin_now().await.unwrap();
        world.client(Role::Admin).abort(txn.id()).await.unwrap();

        // The refusal, and an abort of its own, both wait for the client to wake.
        let aborting = txn.clone();
        let host = process.host();
        let _abort = process.host().spawn(host.sleep(SECOND).then(|()| async move { _ = aborting.abort().await }));
        let napping = async {
            world.host.sleep(Duration::from_micros(10)).await;
            process.pause();
            world.host.sleep(2 * SECOND).await;
            process.resume();
        };
        let (answer, ()) = join(txn.stat(&path("/")), napping).await;
        assert_eq!(answer.unwrap_err().kind, ErrorKind::Expired);
    });
}

#[test]
fn a_block_is_not_called_corrupt_while_a_datanode_that_was_written_off_may_hold_it() {
    play(4, |world| async move {
        let (client, file) = (world.client(Role::User), path("/file"));
        client.put(&file, "precious".into()).await.unwrap();
        let copies = || ReadView::newest(&world.decided_rows()).blocks(None).next().map(|(_, block)| block.copies);
        let last = world.machine(copies().unwrap()[0].0);
        world.all(Role::Datanode).filter(|other| other.name != last.name).for_each(|other| other.kill());
        until(&world, || copies().is_some_and(|copies| copies.len() == 1)).await;

        last.kill();
        last.disk().with_image(|image| *image = Image::default());
        world.start(last.name);
        assert_eq!(client.read(&file).await.unwrap_err().kind, ErrorKind::Unavailable);

        world.all(Role::Datanode).for_each(|machine| world.start(machine.name));
        assert_eq!(client.read(&file).await.unwrap(), "precious");
    });
}

#[test]
fn a_corrupt_copy_that_was_kept_as_the_last_hope_is_replaced_after_a_failover() {
    play(4, |world| async move {
        let client = world.client(Role::User);
        client.put(&path("/file"), "precious".into()).await.unwrap();
        until(&world, || world.check_blocks_at_rest().is_ok()).await;
        let (block, row) = ReadView::newest(&world.decided_rows()).blocks(None).next().unwrap();
        let (holder, copy) = (world.machine(row.copies[0].0), CopyId { block, nonce: row.copies[0].1 });
        world.all(Role::Datanode).filter(|other| other.name != holder.name).for_each(|other| other.kill());
        world.host.sleep(SECOND).await;
        world.count(DATANODE_LOSSES);
        while holder.blocks().unwrap().verify(copy).await.is_ok() {
            holder.disk().with_image(|image| image.rot(&world.dice));
        }
        world.host.sleep(SECOND).await;

        replace_coordinator(&world);
        until(&world, || world.check_blocks_at_rest().is_ok()).await;
    });
}

#[test]
fn nobody_gives_up_a_sound_log_for_the_store_of_a_namenode_that_has_lost_its_own() {
    play(6, |world| async move {
        let (client, file) = (world.client(Role::User), path("/file"));
        client.put(&file, "first".into()).await.unwrap();
        let namenodes: Vec<_> = world.all(Role::Namenode).collect();
        for outsider in &namenodes[2..] {
            world.host.sleep(2 * SECOND).await;
            outsider.kill();
        }
        client.put(&file, "second".into()).await.unwrap();

        // After a restart the other member does not know that its last batch was decided, so it seems to be behind.
        let (damaged, sound) = (namenodes[0], namenodes[1]);
        world.host.sleep(2 * SECOND).await;
        damaged.state.lock().store.as_ref().unwrap().flush().unwrap();
        [damaged, sound].iter().for_each(|member| member.kill());
        for name in damaged.disk().list("log").unwrap() {
            damaged.disk().remove(&format!("log/{name}")).unwrap();
        }
        [damaged, sound].iter().for_each(|member| world.start(member.name));
        world.host.sleep(2 * SECOND).await;

        namenodes.iter().for_each(|namenode| world.start(namenode.name));
        assert_eq!(client.read(&file).await.unwrap(), "second");
    });
}

#[test]
fn a_new_datanode_with_a_full_disk_waits_for_room() {
    play(2, |world| async move {
        let datanode = world.all(Role::Datanode).next().unwrap();
        datanode.disk().set_full(true);
        world.host.sleep(5 * SECOND).await;
        assert!(datanode.process().is_some());

        datanode.disk().set_full(false);
        until(&world, || datanode.disk().open("filesystem").is_ok()).await;
    });
}

#[test]
fn a_commit_that_only_read_is_still_committed_after_a_failover() {
    play(8, |world| async move {
        let client = world.client(Role::User);
        client.put(&path("/file"), "read me".into()).await.unwrap();
        let txn = client.begin_now().await.unwrap();
        txn.commit().await.unwrap();

        replace_coordinator(&world);
        client.close().await;
        assert_eq!(client.outcome(txn.id()).await, Ok(Outcome::Committed));
    });
}

#[test]
fn namenodes_that_are_rolled_back_have_no_newer_block_deleted() {
    for seed in 0..40 {
        let world = World::new(seed);
        world.is_winding_down.store(true, Relaxed);
        world.machines.iter().for_each(|machine| world.start(machine.name));
        let drilled = world.clone();
        assert_eq!(
            world.run(async move { crate::rollback::drill(&drilled).await }).verdict,
            Ok(()),
            "from seed {seed}"
        );
    }
}

/// The wiretap fails the run at any word of a rollback.
#[test]
fn a_datanode_that_was_away_while_every_namenode_got_a_new_disk_tells_of_no_rollback() {
    play(6, |world| async move {
        let (client, operator) = (world.client(Role::User), world.client(Role::Admin));
        client.put(&path("/file"), "precious".into()).await.unwrap();
        until(&world, || world.check_blocks_at_rest().is_ok()).await;
        let away = world.all(Role::Datanode).next().unwrap();
        until(&world, || away.disk().open("witness").is_ok()).await;
        away.kill();
        for (round, namenode) in world.all(Role::Namenode).enumerate() {
            for nth in 0..100 {
                client.mkdir(&path(&format!("/{round}-{nth}"))).await.unwrap();
            }
            replace_disk(&world, namenode).await;
            world.host.sleep(5 * SECOND).await;
            while operator.status().await.unwrap().members.len() < world.all(Role::Namenode).count() {
                world.host.sleep(SECOND).await;
            }
            world.host.sleep(5 * SECOND).await;
        }
        world.start(away.name);
        wait_safe(&world, &operator, &Default::default()).await;
        assert!(operator.status().await.unwrap().writable);
    });
}

/// Whenever the answer is lost, and whoever gets the repeat.
#[test]
fn a_commit_that_lost_a_conflict_is_told_so_even_if_it_is_sent_again() {
    play(40, |world| async move {
        let (client, file) = (world.client(Role::User), path("/file"));
        let loser = client.begin().await.unwrap();
        loser.stat(&file).await.unwrap_err();
        loser.write(&file, 0, "second".into()).await.unwrap();
        client.put(&file, "first".into()).await.unwrap();

        let crash = async {
            world.host.sleep(Duration::from_micros(world.dice.spread(100..=100_000))).await;
            replace_coordinator(&world);
        };
        assert_eq!(join(loser.commit(), crash).await.0.unwrap_err().kind, ErrorKind::Conflict);
    });
}

/// Four writers who never stop changing `/hot/file` and the names beside it, and the count of their commits.
async fn start_rivals(world: &World) -> (Vec<Task>, Arc<AtomicU32>) {
    let (client, commits) = (world.client(Role::User), Arc::new(AtomicU32::new(0)));
    client.put(&path("/hot/file"), "0".into()).await.unwrap();
    let rivals = (0..4).map(|rival| {
        let (client, commits) = (client.clone(), commits.clone());
        world.host.spawn(async move {
            for size in 1.. {
                match rival {
                    0 | 1 => client.truncate(&path("/hot/file"), 2 * size + rival).await.unwrap(),
                    _ => client.mkdir(&path(&format!("/hot/{rival}-{size}"))).await.unwrap(),
                }
                commits.fetch_add(1, Relaxed);
            }
        })
    });
    (rivals.collect(), commits)
}

async fn read_what_is_hot(txn: &Transaction) -> pactfs_types::Result<()> {
    txn.stat(&path("/hot/file")).await?;
    txn.list(&path("/hot"), Detail::Names).await.map(drop)
}

#[test]
fn a_transaction_that_thinks_between_its_requests_gets_a_turn() {
    play(8, |world| async move {
        let (_rivals, tries) = (start_rivals(&world).await, &AtomicU32::new(0));
        let (host, thought) = (&world.host, world.knobs.namenode.turn_max / 2);
        let work = |txn: Transaction| async move {
            tries.fetch_add(1, Relaxed);
            read_what_is_hot(&txn).await?;
            host.sleep(thought).await;
            txn.mkdir(&path("/won")).await
        };
        world.client(Role::User).transact(work).await.unwrap();
        assert_eq!(tries.load(Relaxed), 4);
    });
}

#[test]
fn a_client_that_stalls_in_its_turn_holds_up_only_its_rivals_and_not_for_long() {
    play(4, |world| async move {
        let (_rivals, commits) = start_rivals(&world).await;
        let (client, turn_max) = (world.client(Role::User), world.knobs.namenode.turn_max);
        let mut txn = client.begin().await.unwrap();
        for _ in 0..3 {
            read_what_is_hot(&txn).await.unwrap();
            world.host.sleep(turn_max).await;
            txn.mkdir(&path("/won")).await.unwrap();
            assert_eq!(txn.commit().await.unwrap_err().kind, ErrorKind::Conflict);
            txn = client.begin_again(txn.id()).await.unwrap();
        }
        read_what_is_hot(&txn).await.unwrap();

        let before = commits.load(Relaxed);
        client.mkdir(&path("/elsewhere")).await.unwrap();
        client.stat(&path("/hot/file")).await.unwrap();
        assert_eq!(commits.load(Relaxed), before);
        world.host.sleep(turn_max * 2).await;
        assert!(commits.load(Relaxed) > before);
        txn.mkdir(&path("/won")).await.unwrap();
        assert_eq!(txn.commit().await.unwrap_err().kind, ErrorKind::Conflict);
    });
}
