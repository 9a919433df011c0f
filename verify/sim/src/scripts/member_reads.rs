//! Queries at members that are not the coordinator: what they cost, and that they show nothing stale or forbidden.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::join_all;
use pactfs_client::Client;
use pactfs_types::accounts::{AccountChange, Request as AccountRequest};
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::op::{Answer, AttributeChange, Detail, Op, PAGE_MAX, StepResult};
use pactfs_types::{ErrorKind, Identity, NodeName, Role};

use crate::knobs::{COORDINATOR_SERVICE, Knobs};
use crate::machine::Fate;
use crate::scripts::{SECOND, path, play_adjusted};
use crate::wiretap::{Censor, Moment};
use crate::world::World;

fn calm(knobs: &mut Knobs) {
    knobs.namenode.replica.settings = Default::default();
    (knobs.clock_rates, knobs.calm.latency_micros, knobs.disk_micros) = ([1000; 5], 200, 200);
    knobs.namenode.read_permits_max = 8192;
}

/// The coordinator, and the other members.
async fn roles(world: &World, client: &Client) -> (NodeName, Vec<NodeName>) {
    world.host.sleep(3 * SECOND).await;
    let mut status = client.status().await.unwrap();
    status.members.retain(|member| *member != status.from);
    (status.from, status.members)
}

/// `None` if that namenode declines.
async fn ask(client: &Client, namenode: NodeName, at: Option<&str>, op: Op) -> Option<StepResult> {
    let query = Request::Query { as_user: None, at: at.map(str::to_owned), steps: vec![vec![op]] };
    match client.request_of_namenode(namenode, &query, 5 * SECOND).await {
        Ok(Response::Results(mut results)) => results.pop(),
        _ => None,
    }
}

fn stat(file: &str) -> Op {
    Op::Stat { path: path(file), follow: false }
}

#[test]
fn many_queries_spread_over_the_members_and_share_their_confirmations() {
    play_adjusted(3, calm, |world| async move {
        let client = world.client(Role::User);
        client.mkdir(&path("/d")).await.unwrap();
        let (coordinator, _) = roles(&world, &client).await;
        let [at_coordinator, confirmations] = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
        let counts = (at_coordinator.clone(), confirmations.clone());
        world.wiretap.lock().observer = Some(Box::new(move |passage, moment| {
            let is_call = passage.service == COORDINATOR_SERVICE && passage.to == coordinator;
            counts.0.fetch_add(usize::from(is_call), Relaxed);
            counts.1.fetch_add(usize::from(moment == Some(Moment::Confirm)), Relaxed);
        }));
        let caller = async |_| {
            for _ in 0..10 {
                client.stat(&path("/d")).await.unwrap();
                client.list(&path("/d"), Detail::Stats).await.unwrap();
            }
        };
        join_all((0..200).map(caller)).await;
        let (at_coordinator, confirmations) = (at_coordinator.load(Relaxed), confirmations.load(Relaxed));
        assert!(at_coordinator < 2000 && confirmations < 800, "of 4000: {at_coordinator} and {confirmations}");
    });
}

#[test]
fn a_paused_member_delays_a_query_by_twenty_milliseconds() {
    play_adjusted(3, calm, |world| async move {
        let client = world.client(Role::User);
        client.mkdir(&path("/d")).await.unwrap();
        let (_, members) = roles(&world, &client).await;
        world.machine(members[0]).process().unwrap().pause();
        let mut longest = Duration::ZERO;
        for _ in 0..20 {
            let began = world.host.now();
            client.stat(&path("/d")).await.unwrap();
            longest = longest.max(world.host.now() - began);
        }
        assert!((20..30).contains(&longest.as_millis()), "{longest:?}");
    });
}

#[test]
fn a_member_that_has_not_heard_of_a_decision_does_not_answer_without_it() {
    play_adjusted(3, calm, |world| async move {
        let client = world.client(Role::User);
        client.mkdir(&path("/old")).await.unwrap();
        let (_, members) = roles(&world, &client).await;
        assert!(matches!(ask(&client, members[0], None, stat("/old")).await, Some(Ok(_))));

        let censor = Censor { moment: Moment::Commit, from: None, to: Some(members[0]), fate: Fate::Lost };
        let censor = world.wiretap.lock().appoint(censor);
        // The second batch tells the member that the first is decided, but not that the coordinator shows it.
        for folder in ["/new", "/newer"] {
            client.mkdir(&path(folder)).await.unwrap();
            assert_eq!(ask(&client, members[0], None, stat(folder)).await, None);
            client.stat(&path(folder)).await.unwrap();
        }
        drop(censor);
        assert!(matches!(ask(&client, members[0], None, stat("/newer")).await, Some(Ok(_))));
    });
}

#[test]
fn a_member_goes_by_the_newest_rights_at_once_and_at_snapshots_too() {
    play_adjusted(3, calm, |world| async move {
        let network = world.fabric.attach(&world.director, Identity::new(Role::User, "bob"));
        let bob = Client::new(world.host.clone(), network, &world.knobs.roster, Default::default());
        let admin = world.client(Role::Admin);
        let change_bob = async |version, change| {
            let request = AccountRequest::ChangeUser { name: "bob".into(), version, change };
            admin.request(&Request::Accounts(request)).await.unwrap();
        };
        change_bob(0, AccountChange::Admit(vec!["lab".into()])).await;
        let set_mode = async |mode| {
            let change = AttributeChange { mode: Some(mode), group: Some("lab".into()), ..AttributeChange::default() };
            admin.set_attributes(&path("/d"), change).await.unwrap();
        };
        admin.mkdir_all(&path("/d/then")).await.unwrap();
        set_mode(0o750).await;
        admin.create_snapshot("monday").await.unwrap();
        admin.mkdir(&path("/d/since")).await.unwrap();
        let (_, members) = roles(&world, &admin).await;
        let count_names = async |at| {
            let list = Op::List { path: path("/d"), after: None, limit: PAGE_MAX, detail: Detail::Stats };
            let count = |answers: Vec<Answer>| match &answers[..] {
                [Answer::Listing(listing)] => listing.entries.len(),
                _ => unreachable!(),
            };
            Some(ask(&bob, members[0], at, list).await?.map(count).map_err(|error| error.kind))
        };
        let both = async || [count_names(None).await, count_names(Some("monday")).await];
        assert_eq!(both().await, [Some(Ok(2)), Some(Ok(1))]);
        set_mode(0o700).await;
        assert_eq!(both().await, [Some(Err(ErrorKind::Denied)); 2]);
        set_mode(0o750).await;
        change_bob(1, AccountChange::Admit(Vec::new())).await;
        assert_eq!(both().await, [Some(Err(ErrorKind::Denied)); 2]);
        change_bob(2, AccountChange::Revoke).await;
        assert_eq!(both().await, [None; 2]);
    });
}
