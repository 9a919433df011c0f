//! Routed reads under faults: dozens of machines read the same files at once, while datanodes are paused, killed and cut off.
//!
//! Every read must succeed with the right bytes, since each fault is over well before a reader may give up.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all, try_join_all};
use pactfs_client::{Client, Options};
use pactfs_namespace::ReadView;
use pactfs_types::coding::Coding;
use pactfs_types::datanode::{PART_BYTES, Request};
use pactfs_types::{FsPath, Identity, Role, wire};

use crate::coding::{set_coding, set_datanodes};
use crate::dice::Dice;
use crate::knobs::{BLOCK_SERVICE, Knobs, names};
use crate::machine::{Process, Weather};
use crate::operator::wait_safe;
use crate::streams::{Harm, content, harm};
use crate::wiretap::Moment;
use crate::world::{USER, World};

const STORY_TIME: Duration = Duration::from_secs(1200);

pub fn adjust(knobs: &mut Knobs, dice: &Dice) {
    set_datanodes(knobs, dice.pick(&[7, 18, 25, 41]), 9);
    knobs.namenode.layout.block_bytes = dice.pick(&[PART_BYTES + 5000, 3 * PART_BYTES]);
    knobs.clients.clear();
    for datanode in &mut knobs.datanodes {
        // A block of several parts cannot be stored through a queue that takes only one.
        datanode.tunables.queue_bytes_max = 64 << 20;
        datanode.tunables.crowd_machines_min = 1;
        datanode.tunables.routed_bytes_max = dice.pick(&[0, 1 << 20, 1 << 28, 1 << 28]);
    }
}

pub async fn tell(world: Arc<World>) -> Result<(), String> {
    pactfs_net::formats::raise_in_force(pactfs_net::formats::known().newest);
    world.is_winding_down.store(true, Relaxed);
    world.machines.iter().for_each(|machine| world.start(machine.name));
    world.host.timeout(STORY_TIME, run(&world)).await.map_err(|_| "a crowd hangs")?
}

async fn run(world: &Arc<World>) -> Result<(), String> {
    let World { dice, host, knobs, .. } = &**world;
    let large = dice.within(PART_BYTES.into()..=4 * u64::from(PART_BYTES));
    let files = store(world, [large, dice.within(1..=300_000), dice.within(1..=5000)]).await?;
    if knobs.datanodes.len() >= 18 && dice.percent(40) {
        code(world).await?;
        world.count("crowds at coded blocks");
    }
    let counting = Arc::downgrade(world);
    world.wiretap.lock().observer = Some(Box::new(move |passage, _| {
        if passage.service == BLOCK_SERVICE
            && !passage.is_answer
            && let (Ok(Request::GetPiece(get)), Some(world)) = (wire::decode(&passage.frame.head), counting.upgrade())
        {
            world.count(format!("pieces asked for with {} hops left", get.hops_left));
        }
    }));
    let readers = readers(world);
    for _ in 0..2 {
        let read = async |reader: &Client| {
            host.sleep(dice.millis(1..=dice.pick(&[20, 20, 2000]))).await;
            read_all(reader, &files).await
        };
        join(try_join_all(readers.iter().map(read)), strike(world)).await.0?;
        // Long enough, now and then, for caches to empty and lists of machines to differ.
        host.sleep(dice.millis(1..=45_000)).await;
    }
    Ok(())
}

/// Files of these sizes, once all their copies are made.
pub async fn store(world: &World, sizes: impl IntoIterator<Item = u64>) -> Result<Vec<(FsPath, Bytes)>, String> {
    let (user, operator, mut files) = (world.client(Role::User), world.client(Role::Admin), Vec::new());
    wait_safe(world, &operator, &Default::default()).await;
    for (number, bytes) in sizes.into_iter().enumerate() {
        let (path, content) = (format!("/{number}").parse().expect("it is a path"), content(&world.dice, bytes));
        user.put(&path, content.clone()).await.map_err(|error| format!("cannot store {path}: {error}"))?;
        files.push((path, content));
    }
    wait_safe(world, &operator, &Default::default()).await;
    Ok(files)
}

/// Returns when the first file's first block has only fragments.
pub async fn code(world: &World) -> Result<(), String> {
    let (path, coding) = ("/0".parse().expect("it is a path"), Coding::EightPlusFour { after_s: 0 });
    set_coding(&world.client(Role::Admin), path, coding).await.map_err(|error| error.to_string())?;
    while !ReadView::newest(&world.decided_rows()).blocks(None).next().is_some_and(|(_, it)| it.copies.is_empty()) {
        world.host.sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}

/// One on the machine of each datanode, with that one's number.
pub fn readers(world: &World) -> Vec<Client> {
    let on_machine = |(datanode, name): (&pactfs_datanode::Config, _)| {
        let process = Process::new(&world.executor, name, Arc::default());
        let network = world.fabric.attach(&process, Identity::new(Role::User, USER));
        let (near, renew_every) = (Some(datanode.host.clone()), world.knobs.options.renew_every);
        Client::new(process.host(), network, &world.knobs.roster, Options { near, renew_every, ..Options::default() })
    };
    world.knobs.datanodes.iter().zip(names("reader", usize::MAX)).map(on_machine).collect()
}

pub async fn read_all(reader: &Client, files: &[(FsPath, Bytes)]) -> Result<(), String> {
    for (path, content) in files {
        if reader.read(path).await.map_err(|error| format!("a reader in a crowd failed: {error}"))? != content {
            return Err(format!("a reader in a crowd got other bytes than {path} has"));
        }
    }
    Ok(())
}

/// One spell of faults, while pieces are on their way.
async fn strike(world: &Arc<World>) {
    let World { dice, host, knobs, fabric, wiretap, .. } = &**world;
    let moment = wiretap.lock().await_moment(Moment::BlockCall, dice.below(40 * knobs.datanodes.len()));
    _ = host.timeout(Duration::from_secs(2), moment).await;
    let mut victims = Vec::from_iter(&knobs.datanodes);
    if dice.percent(25) {
        // Neighbours in this order are in one group.
        victims.sort_by_key(|it| (&it.rack, &it.host));
        victims.truncate(8);
        world.count("crowds that lost a whole group");
    } else {
        victims.sort_by_cached_key(|_| dice.roll());
        victims.truncate(dice.pick(&[0, 1, 2, 4]));
    }
    let mut victims = Vec::from_iter(victims.into_iter().map(|it| world.machine(it.name)));
    let coordinator = wiretap.lock().view.as_ref().map(|view| world.machine(view.coordinator));
    victims.extend(coordinator.filter(|_| dice.percent(15)));
    if dice.percent(25) {
        fabric.set_weather(Weather { loss: 1, repetition: 2, straggling: 2, ..knobs.calm });
    }
    let harms = [Harm::Kill, Harm::CutPower, Harm::Pause, Harm::Pause, Harm::CutOff];
    join_all(victims.into_iter().map(|victim| harm(world, victim, dice.pick(&harms)))).await;
    fabric.set_weather(knobs.calm);
}
