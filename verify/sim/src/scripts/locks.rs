//! Advisory locks and their queue: waiters are served in order, none waits for good, and a lock that is lost fences its holder.

use std::sync::Arc;

use futures::future::{join, join_all};
use pactfs_client::{Client, LockHolder, Options};
use pactfs_types::op::{Answer, Op, WriteAt};
use pactfs_types::open_files::{Lock, LockKind, OpenAccess};
use pactfs_types::{FsPath, Identity, Result, Role};
use parking_lot::Mutex;

use crate::knobs::Knobs;
use crate::machine::Process;
use crate::scripts::{SECOND, path, play_adjusted, replace_coordinator};
use crate::world::World;

const WAITERS: usize = 6;
const WHOLE: Lock = Lock { kind: LockKind::Flock, range: 0..u64::MAX, is_exclusive: true };

fn calm(knobs: &mut Knobs) {
    knobs.namenode.replica.settings = Default::default();
    (knobs.namenode.lease, knobs.namenode.outcome_retention) = (5 * SECOND, 3600 * SECOND);
    (knobs.clock_rates, knobs.calm.latency_micros, knobs.disk_micros) = ([1000; 5], 200, 200);
}

/// A machine that has `/counter` open.
struct Locker {
    process: Arc<Process>,
    client: Client,
    handle: FsPath,
}

impl Locker {
    async fn all(world: &Arc<World>) -> Vec<Self> {
        world.client(Role::Admin).create(&path("/counter")).await.unwrap();
        let one = async |number| {
            let process = Process::new(&world.executor, format!("locker{number}").parse().unwrap(), Arc::default());
            let network = world.fabric.attach(&process, Identity::new(Role::Admin, "admin"));
            let client = Client::new(process.host(), network, &world.knobs.roster, Options::default());
            let open =
                Op::Open { path: path("/counter"), access: OpenAccess { read: true, write: true }, leases: false };
            let Some(Answer::Path(handle)) = client.run(vec![open]).await.unwrap().pop() else { panic!("no handle") };
            Self { process, client, handle }
        };
        join_all((0..WAITERS).map(one)).await
    }

    /// As a mount does for a program that waits.
    async fn lock(&self) -> Result<LockHolder> {
        let holder = self.client.lock_holder().await?;
        while holder.set_locks(&self.handle, vec![WHOLE], true).await?.is_some() {
            holder.await_turn(&self.handle, WHOLE).await?;
        }
        Ok(holder)
    }

    async fn unlock(&self, holder: &LockHolder) {
        _ = holder.set_locks(&self.handle, Vec::new(), false).await;
    }

    /// The counter is the file's size. Only the lock keeps another from reading the same before this writes, which is blind.
    async fn count(&self, world: &World) -> Result<u64> {
        let holder = self.lock().await?;
        let counted = async {
            let size = self.client.stat(&path("/counter")).await?.size;
            world.host.sleep(world.dice.millis(1..=500)).await;
            let mut change = holder.change();
            change.write(&path("/counter"), WriteAt::Offset(size), "x".into()).await?;
            change.apply().await.map(|()| size)
        };
        let counted = counted.await;
        self.unlock(&holder).await;
        counted
    }
}

#[test]
fn waiters_are_served_in_their_order_and_one_that_has_died_delays_the_rest_only_a_little() {
    play_adjusted(4, calm, |world| async move {
        let (lockers, served, dying) = (Locker::all(&world).await, Mutex::new(Vec::new()), 2);
        let first = lockers[0].lock().await.unwrap();
        let wait = async |number: usize| {
            world.host.sleep(SECOND / 5 * number as u32).await;
            if number == dying {
                _ = world.host.timeout(SECOND, lockers[number].lock()).await;
                return lockers[number].process.kill();
            }
            let holder = lockers[number].lock().await.unwrap();
            served.lock().push(number);
            lockers[number].unlock(&holder).await;
        };
        let release = async {
            world.host.sleep(2 * SECOND).await;
            lockers[0].unlock(&first).await;
            world.host.now()
        };
        let (_, released_at) = join(join_all((1..WAITERS).map(wait)), release).await;
        assert_eq!(*served.lock(), [1, 3, 4, 5]);
        assert!(world.host.now() - released_at < 5 * SECOND);
    });
}

#[test]
fn through_failovers_and_pauses_every_waiter_gets_its_turns_and_no_two_count_alike() {
    play_adjusted(12, calm, |world| async move {
        let lockers = Locker::all(&world).await;
        let count = async |locker: &Locker| {
            let mut counted = Vec::new();
            while counted.len() < 15 {
                counted.extend(locker.count(&world).await.ok());
            }
            counted
        };
        let faults = async {
            for _ in 0..8 {
                world.host.sleep(world.dice.millis(500..=3000)).await;
                if world.dice.percent(40) {
                    replace_coordinator(&world);
                    continue;
                }
                let paused = &lockers[world.dice.below(WAITERS)].process;
                paused.pause();
                world.host.sleep(world.dice.pick(&[SECOND, 3 * SECOND, 12 * SECOND])).await;
                paused.resume();
            }
        };
        let mut counted = join(join_all(lockers.iter().map(count)), faults).await.0.concat();
        counted.sort_unstable();
        assert!(counted.windows(2).all(|pair| pair[0] < pair[1]), "{counted:?}");
    });
}
