//! More open transactions than the coordinator has memory for.

use std::sync::Arc;

use futures::future::{join, join_all};
use pactfs_client::{Client, Options, Transaction};
use pactfs_types::op::Detail;
use pactfs_types::{ErrorKind, Identity, Role};

use crate::knobs::Knobs;
use crate::scripts::{SECOND, path, play_adjusted, replace_coordinator};
use crate::world::World;

/// A transaction that makes so many takes most of its user's share.
const FOLDERS: usize = 100;

fn cramped(knobs: &mut Knobs) {
    knobs.namenode.transaction_memory_bytes = 256 << 10;
    (knobs.namenode.lease, knobs.namenode.outcome_retention) = (20 * SECOND, 3600 * SECOND);
}

/// Its timeout is shorter than the waits.
fn client_of(world: &Arc<World>, user: &str) -> Client {
    let network = world.fabric.attach(&world.director, Identity::new(Role::User, user));
    Client::new(
        world.host.clone(),
        network,
        &world.knobs.roster,
        Options { timeout: 10 * SECOND, ..Options::default() },
    )
}

async fn make_tree(txn: &Transaction, top: &str, folders: usize) {
    txn.mkdir(&path(top)).await.unwrap();
    for folder in 0..folders {
        let folder = path(&format!("{top}/{folder}"));
        txn.mkdir(&folder).await.unwrap();
        // Or the client would keep that step for the commit.
        txn.stat(&folder).await.unwrap();
    }
}

async fn do_some_wait(client: &Client) -> bool {
    client.status().await.unwrap().advice.iter().any(|it| it.contains("wait for the coordinator's memory"))
}

async fn until_some_wait(world: &World, client: &Client) {
    while !do_some_wait(client).await {
        world.host.sleep(SECOND / 10).await;
    }
}

#[test]
fn transactions_that_do_not_fit_together_take_turns_through_a_failover() {
    play_adjusted(6, cramped, |world| async move {
        let (world, ann) = (&world, &client_of(&world, "ann"));
        ann.mkdir(&path("/ready")).await.unwrap();
        let work = join_all((0..12).map(|number| async move {
            let (txn, top) = (ann.begin().await.unwrap(), format!("/{number}"));
            make_tree(&txn, &top, FOLDERS).await;
            world.host.sleep(3 * SECOND).await;
            txn.commit().await.unwrap();
            assert_eq!(ann.list(&path(&top), Detail::Names).await.unwrap().len(), FOLDERS);
        }));
        let failover = async {
            until_some_wait(world, ann).await;
            replace_coordinator(world);
        };
        join(work, failover).await;
    });
}

#[test]
fn a_program_that_waits_for_its_own_idle_transaction_gets_on_and_that_keeps_its_reads() {
    play_adjusted(6, cramped, |world| async move {
        let (ann, bob) = (client_of(&world, "ann"), client_of(&world, "bob"));
        ann.mkdir(&path("/ready")).await.unwrap();
        let (older, younger) = (ann.begin().await.unwrap(), ann.begin().await.unwrap());
        assert_eq!(older.stat(&path("/bobs")).await.unwrap_err().kind, ErrorKind::NotFound);
        make_tree(&older, "/older", FOLDERS).await;
        let others_go_on = async {
            until_some_wait(&world, &bob).await;
            ann.mkdir(&path("/small")).await.unwrap();
            let bobs = bob.begin().await.unwrap();
            make_tree(&bobs, "/bobs", FOLDERS).await;
            bobs.commit().await.unwrap();
            assert!(do_some_wait(&bob).await);
        };
        join(make_tree(&younger, "/younger", 2 * FOLDERS), others_go_on).await;
        younger.commit().await.unwrap();
        assert_eq!(older.list(&path("/older"), Detail::Names).await.unwrap().len(), FOLDERS);
        assert_eq!(older.commit().await.unwrap_err().kind, ErrorKind::Conflict);
    });
}
