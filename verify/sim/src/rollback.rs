//! A drill that goes past what the protocol promises: every namenode is restored from a backup.
//!
//! The datanodes must keep the newer blocks, whichever of them reports first. Then the operator either puts the newer
//! disks back, and finds the newer file whole, or accepts the rollback, and gets the room back.

use std::sync::Arc;
use std::time::Duration;

use pactfs_client::Client;
use pactfs_namespace::ReadView;
use pactfs_types::block_manager::{Request, Response};
use pactfs_types::history::RollbackLoss;
use pactfs_types::{ErrorKind, FsPath, Role, coordinator};

use crate::machine::Image;
use crate::world::{Machine, World};

const SECOND: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(200);

type Verdict<T = ()> = Result<T, String>;

/// It needs a healthy cluster, in which nothing else is at work.
pub async fn drill(world: &Arc<World>) -> Verdict {
    let World { dice, host, knobs, .. } = &**world;
    let path = |path: &str| path.parse::<FsPath>().expect("it is a path");
    let (old, new) = (path("/before-the-backup"), path("/after-the-backup"));
    let datanodes = Vec::from_iter(world.all(Role::Datanode));

    // Its session is in the backup, so on the older rows its newer blocks look like those of a client that died.
    let writer = world.client(Role::User);
    writer.put(&old, "old".into()).await.map_err(text)?;
    until(world, "the blocks come to rest", async || world.check_blocks_at_rest()).await?;
    let mut away = Vec::from_iter(dice.percent(40).then(|| dice.pick(&datanodes)));
    if let [first] = away[..]
        && datanodes.len() >= 4
        && dice.percent(60)
    {
        away.extend(datanodes.iter().filter(|it| it.name != first.name).take(datanodes.len().div_ceil(2) - 1));
    }
    away.iter().for_each(|it| it.kill());
    let older = namenode_disks(world);

    let fails_over = dice.percent(50);
    if fails_over {
        replace_coordinator(world).await?;
    }
    let builder = world.client(Role::User);
    builder.mkdir(&path("/foundation")).await.map_err(text)?;
    writer.mkdir(&path("/later")).await.map_err(text)?;
    writer.put(&new, "new".into()).await.map_err(text)?;
    // A mark of a new view is durable at once. Any other is written after the next report.
    let restarts_datanodes = !away.is_empty() || dice.percent(60);
    if restarts_datanodes && !fails_over {
        host.sleep(knobs.namenode.block_manager.heartbeat * 4 + SECOND).await;
    }
    let rows = world.decided_rows();
    let needed = Vec::from_iter(ReadView::newest(&rows).blocks(None).map(|(block, _)| block));
    let newer = namenode_disks(world);
    for datanode in datanodes.iter().filter(|it| restarts_datanodes && it.process().is_some()) {
        datanode.kill();
        if fails_over {
            datanode.disk().with_image(|image| image.lose_power(dice));
        }
    }
    tracing::info!(fails_over, restarts_datanodes, away = away.len(), "DRILL: restoring the namenodes");
    restore(world, older);
    drop(writer);

    // Those that know nothing of the newer commits have the older rows to themselves for a while.
    let (up, down): (Vec<_>, Vec<_>) =
        knobs.datanodes.iter().partition(|it| away.iter().any(|away| away.name == it.name));
    let is_one_rack_down = down.iter().all(|it| it.rack == down[0].rack) && up.iter().all(|it| it.rack != down[0].rack);
    let older_rows_serve = !up.is_empty() && (up.len() >= down.len() || is_one_rack_down);
    if !away.is_empty() {
        away.iter().for_each(|it| world.start(it.name));
        match world.client(Role::User).mkdir(&path("/meanwhile")).await {
            Ok(()) if older_rows_serve => world.count("older rows that served"),
            Err(error) if !older_rows_serve && error.kind == ErrorKind::Unavailable => {}
            other => {
                return Err(format!("with {} of {} datanodes, a write gives {other:?}", away.len(), datanodes.len()));
            }
        }
        host.sleep(dice.millis(1..=10_000)).await;
    }
    datanodes.iter().for_each(|it| world.start(it.name));
    await_rollback(world).await?;
    // The older rows pass the newer ones' position, the writer's session expires, and the coordinator changes.
    let reader = world.client(Role::User);
    if reader.read(&old).await.map_err(text)? != "old" {
        return Err("a file of the older rows has changed".into());
    }
    match reader.mkdir(&path("/refused")).await {
        Err(error) if error.kind == ErrorKind::Unavailable => {}
        other => return Err(format!("a write after a rollback gives {other:?}")),
    }
    match reader.stat(&path("/refused")).await {
        Err(error) if error.kind == ErrorKind::NotFound => {}
        other => return Err(format!("a write that was refused after a rollback has left {other:?}")),
    }
    host.sleep(knobs.namenode.lease * 2).await;
    replace_coordinator(world).await?;
    let loss = await_rollback(world).await?;
    host.sleep(5 * SECOND).await;
    if let Some(block) = needed.iter().find(|block| world.good_copies(**block) < 2) {
        return Err(format!("after a rollback, block {block} is on {} disks", world.good_copies(*block)));
    }
    if loss.blocks == 0 {
        return Err(format!("the newer file is not counted in {loss:?}"));
    }
    drop(reader);

    if dice.percent(50) {
        world.count("rollbacks undone");
        restore(world, newer);
        // Only a datanode that had the older rows to itself can have seen their commits, and so object to leaving them.
        let operator = world.client(Role::Admin);
        until(world, "do all datanodes report", async || {
            ask(&operator, Request::Space).await?;
            let all = operator.datanodes().await.map_err(text)?;
            all.iter().all(|it| it.live).then_some(()).ok_or_else(|| format!("{all:?}"))
        })
        .await?;
        if let Response::RollbackLoss(Some(loss)) = ask(&operator, Request::RollbackLoss).await? {
            older_rows_serve
                .then_some(())
                .ok_or_else(|| format!("the newer disks are taken for a rollback: {loss:?}"))?;
            accept(world, *loss).await?;
        }
        if world.client(Role::User).read(&new).await.map_err(text)? != "new" {
            return Err("the newer file has changed".into());
        }
        build_on(&builder, Ok(())).await?;
    } else {
        world.count("rollbacks accepted");
        let late = dice.pick(&datanodes);
        late.kill();
        accept(world, loss).await?;
        host.sleep(dice.millis(1..=5000)).await;
        world.start(late.name);
        build_on(&builder, Err(ErrorKind::Corrupt)).await?;
    }
    let user = world.client(Role::User);
    user.mkdir(&path("/afterwards")).await.map_err(text)?;
    until(world, "the blocks come to rest", async || world.check_blocks_at_rest()).await?;
    user.mkdir(&path("/at-last")).await.map_err(text)
}

/// A client follows only a later reign, and older disks with a slow clock have an earlier one. It then reaches nobody.
async fn build_on(builder: &Client, expected: Result<(), ErrorKind>) -> Verdict {
    let made = builder.mkdir(&"/built-on-it".parse().expect("it is a path")).await;
    match made.clone().map_err(|error| error.kind) {
        outcome if outcome == expected => Ok(()),
        Err(ErrorKind::Unavailable) if builder.datanodes().await.is_err() => Ok(()),
        _ => Err(format!("a client that outlasted a rollback got {made:?}, and not {expected:?}")),
    }
}

fn text(error: pactfs_types::Error) -> String {
    format!("in the drill of a rollback: {error}")
}

async fn until<T, F>(world: &World, what: &str, check: impl Fn() -> F) -> Verdict<T>
where
    F: Future<Output = Verdict<T>>,
{
    let deadline = world.host.now() + PATIENCE;
    loop {
        match check().await {
            Ok(found) => return Ok(found),
            Err(why) if world.host.now() > deadline => return Err(format!("in a rollback, never {what}: {why}")),
            Err(_) => world.host.sleep(SECOND / 4).await,
        }
    }
}

pub(crate) fn namenode_disks(world: &World) -> Vec<Image> {
    world.all(Role::Namenode).map(|it| it.disk().copy_image()).collect()
}

/// The arbiters restart too, so that nothing but the clocks keeps reigns from being numbered again.
pub(crate) fn restore(world: &Arc<World>, disks: Vec<Image>) {
    let voters = || world.all(Role::Namenode).chain(world.all(Role::Arbiter));
    voters().for_each(Machine::kill);
    world.all(Role::Namenode).zip(disks).for_each(|(it, disk)| it.disk().with_image(|image| *image = disk));
    world.forget_history();
    voters().for_each(|it| world.start(it.name));
}

pub(crate) async fn replace_coordinator(world: &Arc<World>) -> Verdict {
    let operator = world.client(Role::Admin);
    let before = until(world, "a coordinator answers", async || operator.status().await.map_err(text)).await?;
    world.machine(before.from).kill();
    world.start(before.from);
    let has_changed = async || {
        let status = operator.status().await.map_err(text)?;
        let is_full = status.members.len() == world.all(Role::Namenode).count();
        if status.reign > before.reign && is_full { Ok(()) } else { Err(format!("{status:?}")) }
    };
    until(world, "another takes over", has_changed).await
}

pub(crate) async fn ask(operator: &Client, request: Request) -> Verdict<Response> {
    match operator.request(&coordinator::Request::BlockManager(request)).await.map_err(text)? {
        coordinator::Response::BlockManager(response) => Ok(response),
        other => Err(format!("{other:?}")),
    }
}

pub(crate) async fn await_rollback(world: &World) -> Verdict<RollbackLoss> {
    let operator = world.client(Role::Admin);
    let is_counted = async || match ask(&operator, Request::RollbackLoss).await? {
        Response::RollbackLoss(Some(loss)) if loss.uncounted.is_empty() => Ok(*loss),
        other => Err(format!("{other:?}")),
    };
    until(world, "is it noticed", is_counted).await
}

pub(crate) async fn accept(world: &World, loss: RollbackLoss) -> Verdict {
    let generation = loss.rollback.newest.generation;
    ask(&world.client(Role::Admin), Request::AcceptRollback { generation }).await.map(drop)
}
