//! A commit that waits for another client holds nothing but its place, its wait ends with its transaction, and users take turns.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::{join, join_all};
use pactfs_client::{Client, Options, Transaction};
use pactfs_types::coordinator::{FileLease, Standing};
use pactfs_types::{ErrorKind, Identity, Role};

use crate::knobs::Knobs;
use crate::machine::Process;
use crate::scripts::{SECOND, path, play_adjusted};
use crate::world::World;

/// One commit of [`patch`] takes all of its user's permits, and no lease is broken before a script has hung.
fn tiny_permits(knobs: &mut Knobs) {
    knobs.namenode.replica.settings = Default::default();
    (knobs.clock_rates, knobs.calm.latency_micros, knobs.disk_micros) = ([1000; 5], 200, 200);
    (knobs.namenode.lease, knobs.namenode.outcome_retention) = (600 * SECOND, 3600 * SECOND);
    (knobs.namenode.scattered_writes_max, knobs.namenode.turn_max) = (4, 2 * SECOND);
}

fn machine(world: &World, name: &str, user: &str) -> (Arc<Process>, Client) {
    let process = Process::new(&world.executor, name.parse().unwrap(), Arc::default());
    let network = world.fabric.attach(&process, Identity::new(Role::User, user));
    let options = Options { renew_every: SECOND, ..Options::default() };
    let client = Client::new(process.host(), network, &world.knobs.roster, options);
    (process, client)
}

async fn make_files(client: &Client, files: &[&str]) {
    for file in files {
        client.put(&path(file), vec![0; 1000].into()).await.unwrap();
    }
}

async fn try_to_lease(client: &Client, file: &str) -> Option<FileLease> {
    let inode = client.stat(&path(file)).await.unwrap().inode;
    client.take_lease(&path(file), inode, None, SECOND).await.ok()?.ok()
}

/// The first answer tells of any recall since the last.
async fn is_wanted(holder: &Client, lease: FileLease) -> bool {
    holder.tend_leases(vec![lease], Vec::new()).await.unwrap();
    holder.tend_leases(vec![lease], Vec::new()).await.unwrap() != [Standing::Held]
}

async fn patch(txn: &Transaction, file: &str) {
    for offset in (0..800).step_by(100) {
        txn.write(&path(file), offset, "x".into()).await.unwrap();
    }
    txn.flush().await.unwrap();
}

async fn patching(client: &Client, files: &[&str]) -> Transaction {
    let txn = client.begin_now().await.unwrap();
    for file in files {
        patch(&txn, file).await;
    }
    txn
}

#[test]
fn a_commit_that_waits_for_a_lease_lets_its_holder_commit() {
    play_adjusted(4, tiny_permits, |world| async move {
        let (mount, other) = (world.client(Role::User), world.client(Role::User));
        make_files(&mount, &["/f", "/g"]).await;
        let (waiting, lease) = (patching(&other, &["/f"]).await, try_to_lease(&mount, "/f").await.unwrap());
        let giving_way = async {
            world.host.sleep(SECOND).await;
            // Only a real mount's commit passes its own lease. One to another file needs the same permits.
            patching(&mount, &["/g"]).await.commit().await.unwrap();
            mount.tend_leases(Vec::new(), vec![lease]).await.unwrap();
        };
        join(waiting.commit(), giving_way).await.0.unwrap();
    });
}

#[test]
fn a_commit_that_is_aborted_as_it_waits_for_a_lease_gives_up_its_claims() {
    play_adjusted(4, tiny_permits, |world| async move {
        let [busy, other, writer] = [(); 3].map(|()| world.client(Role::User));
        make_files(&busy, &["/busy", "/other"]).await;
        let lease = try_to_lease(&busy, "/busy").await.unwrap();
        let waiting = patching(&other, &["/busy", "/other"]).await;
        let aborting = async {
            world.host.sleep(SECOND).await;
            assert!(try_to_lease(&writer, "/other").await.is_none());
            writer.abort(waiting.id()).await.unwrap();
            assert!(try_to_lease(&writer, "/other").await.is_some());
            assert!(!is_wanted(&busy, lease).await);
        };
        assert_eq!(join(waiting.commit(), aborting).await.0.unwrap_err().kind, ErrorKind::Expired);
    });
}

#[test]
fn so_does_one_whose_client_has_died() {
    let short_lease = |knobs: &mut Knobs| {
        tiny_permits(knobs);
        knobs.namenode.lease = 5 * SECOND;
    };
    play_adjusted(4, short_lease, |world| async move {
        let [(_first, busy), (dying, other), (_third, writer)] = ["a", "b", "c"].map(|it| machine(&world, it, "ann"));
        make_files(&busy, &["/busy", "/other"]).await;
        let lease = try_to_lease(&busy, "/busy").await.unwrap();
        let waiting = patching(&other, &["/busy", "/other"]).await;
        let _committing = dying.host().spawn(async move { _ = waiting.commit().await });
        for second in 0..20 {
            world.host.sleep(SECOND).await;
            busy.tend_leases(vec![lease], Vec::new()).await.unwrap();
            if second == 1 {
                dying.kill();
            }
        }
        assert!(try_to_lease(&writer, "/other").await.is_some());
        assert!(!is_wanted(&busy, lease).await);
    });
}

/// As a program does that has locked a database, and must write its journal before it lets go.
#[test]
fn a_commit_that_waits_long_for_one_lease_lets_its_holder_have_another() {
    play_adjusted(4, tiny_permits, |world| async move {
        let (mount, other) = (world.client(Role::User), world.client(Role::User));
        make_files(&mount, &["/database", "/journal"]).await;
        let locked = try_to_lease(&mount, "/database").await.unwrap();
        let waiting = patching(&other, &["/database", "/journal"]).await;
        let finishing = async {
            world.host.sleep(SECOND).await;
            let journal = loop {
                if let Some(lease) = try_to_lease(&mount, "/journal").await {
                    break lease;
                }
            };
            assert!(is_wanted(&mount, locked).await);
            mount.tend_leases(Vec::new(), vec![locked, journal]).await.unwrap();
        };
        join(waiting.commit(), finishing).await.0.unwrap();
    });
}

#[test]
fn commits_that_a_turn_holds_back_let_its_holder_commit() {
    play_adjusted(4, tiny_permits, |world| async move {
        let (client, rivals) = (world.client(Role::User), world.client(Role::User));
        make_files(&client, &["/f"]).await;
        let mut txn = client.begin().await.unwrap();
        for tries in 1..=4 {
            let rival = patching(&rivals, &["/f"]).await;
            txn.read_range(&path("/f"), 0, 1).await.unwrap();
            let work = async {
                world.host.sleep(SECOND / 2).await;
                patch(&txn, "/f").await;
                txn.commit().await
            };
            let (worked, rivalled) = join(work, rival.commit()).await;
            assert_eq!((worked.is_ok(), rivalled), (tries == 4, Ok(())));
            txn = client.begin_again(txn.id()).await.unwrap();
        }
    });
}

#[test]
fn one_users_crowd_of_losers_does_not_keep_anothers_from_running_alone() {
    const CROWD: usize = 400;
    let wide_open = |knobs: &mut Knobs| {
        tiny_permits(knobs);
        (knobs.namenode.commit_permits_max, knobs.namenode.batch_bytes) = (2048, 1 << 20);
    };
    play_adjusted(2, wide_open, |world| async move {
        let [(_first, ann), (_second, bob)] = ["ann", "bob"].map(|user| machine(&world, user, user));
        let file = |user: &str, name: &str| path(&format!("/{user}-{name}"));
        for (client, user, count) in [(&ann, "ann", CROWD), (&bob, "bob", 10)] {
            join_all((0..count).map(async |nth| client.create(&file(user, &nth.to_string())).await.unwrap())).await;
        }
        let anns_done = AtomicUsize::new(0);
        let publish = async |client: &Client, user: &str, nth: usize| {
            client.rename(&file(user, &nth.to_string()), &file(user, "latest")).await.unwrap();
            anns_done.fetch_add(usize::from(user == "ann"), Relaxed);
        };
        let bobs = async {
            while anns_done.load(Relaxed) < CROWD / 10 {
                world.host.sleep(SECOND / 1000).await;
            }
            join_all((0..10).map(|nth| publish(&bob, "bob", nth))).await;
            anns_done.load(Relaxed)
        };
        let (_, anns_before_bobs) = join(join_all((0..CROWD).map(|nth| publish(&ann, "ann", nth))), bobs).await;
        assert!(anns_before_bobs < CROWD / 2, "{anns_before_bobs}");
    });
}

#[test]
fn the_leases_of_dead_mounts_do_not_count_against_their_user() {
    let few_leases = |knobs: &mut Knobs| {
        tiny_permits(knobs);
        (knobs.namenode.lease, knobs.namenode.user_transactions_max) = (5 * SECOND, 8);
    };
    play_adjusted(2, few_leases, |world| async move {
        for crash in 0..4 {
            let (process, mount) = machine(&world, &format!("mount{crash}"), "ann");
            for nth in 0..=8 {
                let file = format!("/{crash}-{nth}");
                mount.create(&path(&file)).await.unwrap();
                assert_eq!(try_to_lease(&mount, &file).await.is_some(), nth < 8, "{file}");
            }
            process.kill();
            world.host.sleep(15 * SECOND).await;
        }
    });
}
