//! A simulated administrator, who runs `fsck`, asks whether it is safe to take a disk away, and replaces disks.

use std::sync::Arc;

use pactfs_client::Client;
use pactfs_namespace::ReadView;
use pactfs_types::block_manager::{self, Fsck, Maintenance};
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::{NodeName, Role};
use parking_lot::Mutex;

use crate::machine::{Image, LinkCut};
use crate::world::{DATANODE_LOSSES, Machine, World};

pub async fn fsck(world: &World, operator: &Client) -> Result<Fsck, String> {
    let request = Request::BlockManager(block_manager::Request::Fsck { id: world.dice.roll() });
    loop {
        match operator.request(&request).await {
            Ok(Response::BlockManager(block_manager::Response::Fsck(found))) if found.finished => return Ok(found),
            Ok(_) => {}
            Err(error) => return Err(error.to_string()),
        }
    }
}

pub fn is_clean(found: &Fsck) -> bool {
    found.missing_blocks + found.corrupt_copies + found.under_replicated_blocks == 0
        && found.datanodes_unread.is_empty()
}

/// What `pactfs admin wait-safe` does, but it never gives up. `why` is kept up to date with what it waits for.
pub async fn wait_safe(world: &World, operator: &Client, why: &Mutex<String>) {
    let mut so_far = None;
    loop {
        match operator.request(&Request::BlockManager(block_manager::Request::Survey { only: None, so_far })).await {
            Ok(Response::BlockManager(block_manager::Response::Done)) => return world.check_any_disk_may_go(),
            Ok(Response::BlockManager(block_manager::Response::Surveying { hazard, so_far: further })) => {
                (*why.lock(), so_far) = (hazard, further);
            }
            other => *why.lock() = format!("{other:?}"),
        }
        world.host.sleep(world.dice.millis(1..=200)).await;
    }
}

/// What `pactfs admin maintenance start` does. Returns the datanodes that may then be switched off.
pub async fn start_maintenance(
    world: &World,
    operator: &Client,
    wish: Maintenance,
) -> pactfs_types::Result<Vec<NodeName>> {
    let away = world.knobs.datanodes.iter().filter(|it| wish.of.includes(&it.host, &it.rack));
    let away = Vec::from_iter(away.map(|it| it.name));
    let earlier = Vec::from_iter(ReadView::newest(&world.decided_rows()).blocks(None).map(|(id, _)| id));
    let request = Request::BlockManager(block_manager::Request::StartMaintenance(wish));
    while !matches!(operator.request(&request).await?, Response::BlockManager(block_manager::Response::Done)) {
        world.host.sleep(world.dice.millis(1..=200)).await;
    }
    world.count("maintenances granted");
    world.check_machines_may_go(&away, &earlier);
    Ok(away)
}

/// Gives a machine an empty disk, and starts it again. Nothing stands between this and a loss of data but `wait_safe`.
pub async fn replace_disk(world: &Arc<World>, machine: &Machine) {
    tracing::info!(victim = %machine.name, "OPERATOR: replacing a disk");
    world.count(format!("disks replaced of a {}", machine.role.name()));
    // A machine that is switched off closes no connections, so for a while the coordinator thinks that all is well.
    let is_switched_off = world.dice.percent(50);
    let to = world.machines.iter().filter(|_| is_switched_off).map(|it| it.name).collect();
    let silence = world.fabric.sever(LinkCut { from: vec![machine.name], to, loses_frames: false });
    machine.kill();
    machine.disk().with_image(|image| *image = Image::default());
    if machine.role == Role::Datanode {
        world.count(DATANODE_LOSSES);
        machine.state.lock().blocks = None;
        world.wiretap.lock().replaced_disk = Some(machine.name);
    }
    world.host.sleep(world.dice.millis(1..=world.dice.pick(&[10, 1000]))).await;
    drop(silence);
    world.start(machine.name);
}
