//! Queries that are put to each namenode in turn, whatever its part, while namenodes pause, die and come back.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use futures::future::{join, join_all};
use pactfs_client::{Client, Options};
use pactfs_types::op::{Answer, Detail};

use super::*;
use crate::support::eventually;

const NAMENODES: [&str; 3] = ["nn1", "nn2", "nn3"];
const READERS_EACH: usize = 4;
/// How many answers a namenode must give after each fault, before the next.
const ANSWERS_ENOUGH: u64 = 200;

/// The name of the one file in `/a` and in `/b`, which are always renamed together. `None` if the namenode declines.
async fn count_at(channel: &Channel<CoordinatorProtocol>) -> Option<u64> {
    let list = |folder| vec![Op::List { path: path(folder), after: None, limit: 2, detail: Detail::Names }];
    let query = Request::Query { as_user: None, at: None, steps: vec![list("/a"), list("/b")] };
    let Ok(Ok(Response::Results(results))) = channel.call(&query, LONG).await else { return None };
    let names = results.into_iter().flat_map(|answers| match answers.unwrap().remove(0) {
        Answer::Listing(listing) => listing.entries.into_iter().map(|entry| entry.name),
        other => panic!("{other:?}"),
    });
    let [a, b] = <[String; 2]>::try_from(Vec::from_iter(names)).unwrap();
    assert_eq!(a, b, "half a commit was seen");
    Some(a.parse().unwrap())
}

#[test]
fn no_namenode_shows_less_than_was_acknowledged_or_than_another_has_shown() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _inside = runtime.enter();
    let target = Target::new();
    let cluster = &target.cluster;
    cluster.sh("pactfs put - /a/0 < /dev/null; pactfs put - /b/0 < /dev/null");
    let options = Options { timeout: LONG, ..Options::default() };
    let client = Client::connect(&cluster.client_config().unwrap(), options).unwrap();
    let network = target.peer(Role::Admin, "admin").network;
    let (known, is_over) = (Cell::new(0), AtomicBool::new(false));
    let answers = NAMENODES.map(|_| AtomicU64::new(0));

    let writing = async {
        for count in (1..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
            let rename = |folder| {
                let [from, to] = [count - 1, count].map(|name| path(&format!("{folder}/{name}")));
                Op::Rename { from, to, replace: false }
            };
            client.files().run(vec![rename("/a"), rename("/b")]).await.unwrap();
            known.set(known.get().max(count));
        }
    };
    let reading = async |node: usize| {
        let channel = target.channel(&network, NAMENODES[node]);
        while !is_over.load(Ordering::Relaxed) {
            let least = known.get();
            let Some(count) = count_at(&channel).await else {
                tokio::time::sleep(Duration::from_millis(2)).await;
                continue;
            };
            assert!(count >= least, "{} showed {count} after {least} was known", NAMENODES[node]);
            known.set(known.get().max(count));
            answers[node].fetch_add(1, Ordering::Relaxed);
        }
    };
    let await_answers = |node: usize| {
        let enough = answers[node].load(Ordering::Relaxed) + ANSWERS_ENOUGH;
        eventually("the namenode answers", || answers[node].load(Ordering::Relaxed) >= enough);
    };
    let harming = || {
        for (is_coordinator, is_killed) in [(false, false), (true, false), (false, true), (true, true)] {
            (0..NAMENODES.len()).for_each(await_answers);
            let coordinator = cluster.json("status")["coordinator"].clone();
            let node = NAMENODES.iter().position(|name| (coordinator == *name) == is_coordinator).unwrap_or_default();
            let name = NAMENODES[node];
            if is_killed { cluster.kill(name) } else { cluster.pause(name) }.unwrap();
            // The others have gone on without it by the time that this has committed.
            cluster.put("/kept/new", b"");
            await_answers((node + 1) % NAMENODES.len());
            if is_killed { cluster.start(name) } else { cluster.resume(name) }.unwrap();
            await_answers(node);
        }
    };
    let readers = join_all((0..NAMENODES.len() * READERS_EACH).map(|reader| reading(reader % NAMENODES.len())));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let harmed = catch_unwind(AssertUnwindSafe(harming));
            is_over.store(true, Ordering::Relaxed);
            harmed.unwrap();
        });
        runtime.block_on(join(writing, readers));
    });
}
