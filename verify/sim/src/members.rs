//! Reconfiguration under faults: an operator adds and retires namenodes, and hands nobody a new file.
//!
//! Retired namenodes are stopped for good only at the very end. They keep their disks and their keys, and restart with
//! all the others.

use std::sync::Arc;
use std::time::Duration;

use pactfs_client::Client;
use pactfs_types::ErrorKind;
use pactfs_types::coordinator::Response;
use pactfs_types::namenodes::NamenodeChange;

use crate::knobs::namenode_address;
use crate::world::World;

/// For one change, which may have to wait until the faults have ended.
const CHANGE_TIME: Duration = Duration::from_secs(120);

/// Brings in every spare namenode, retires others meanwhile, and leaves at least three.
pub async fn change_namenodes(world: &Arc<World>, operator: &Client) -> Result<(), String> {
    let World { dice, knobs, host, .. } = &**world;
    let (mut listed, mut spares) = (knobs.roster.namenodes.clone(), knobs.spare_namenodes.clone());
    while !spares.is_empty() || listed.len() > 3 {
        host.sleep(dice.millis(1..=2000)).await;
        let may_retire = listed.len() > 2 && listed.len() + spares.len() > 3;
        if let Some(name) = spares.pop_if(|_| !may_retire || dice.percent(50)) {
            listed.push(namenode_address(name));
            world.newcomers_files.lock().insert(name, listed.clone());
            let joining = see_through(world, operator, NamenodeChange::Join(namenode_address(name)));
            // A cold start in the middle of this waits for it.
            let starting = async {
                host.sleep(dice.millis(1..=2000)).await;
                world.start(name);
            };
            futures::future::join(joining, starting).await.0?;
            world.unlisted.lock().remove(&name);
            world.count("namenodes joined");
        } else {
            let name = listed.remove(if dice.percent(70) { 0 } else { dice.below(listed.len()) }).name;
            let is_dead = dice.percent(40);
            if is_dead {
                world.machine(name).kill();
            }
            let retiring = see_through(world, operator, NamenodeChange::Retire(vec![name]));
            // If it was not safe to kill, writes wait until it is back.
            let returning = async {
                host.sleep(dice.millis(1..=if is_dead { 4000 } else { 1 })).await;
                world.start(name);
            };
            futures::future::join(retiring, returning).await.0?;
            world.unlisted.lock().insert(name);
            world.count("namenodes retired");
        }
    }
    if listed.iter().all(|namenode| !knobs.roster.namenodes.contains(namenode)) {
        world.count("runs that replaced every namenode");
    }
    Ok(())
}

async fn see_through(world: &World, operator: &Client, change: NamenodeChange) -> Result<(), String> {
    tracing::info!(?change, "OPERATOR");
    let mut last = None;
    let asking = async {
        loop {
            match operator.change_namenodes(&change).await {
                Ok(Response::Done) => return Ok(()),
                Err(error) if error.kind == ErrorKind::Invalid => {
                    return Err(format!("{change:?} is refused: {error}"));
                }
                other => last = Some(other),
            }
            world.host.sleep(Duration::from_millis(100)).await;
        }
    };
    let asked = world.host.timeout(CHANGE_TIME, asking).await;
    asked.map_err(|_| format!("waited {CHANGE_TIME:?} in vain for {change:?}: {last:?}"))?
}

/// Every node restarts from the file that it was first given.
pub fn lose_power_everywhere(world: &Arc<World>) {
    let nodes = || world.machines.iter().filter(|machine| machine.role.serves());
    for machine in nodes() {
        machine.kill();
        machine.disk().with_image(|image| image.lose_power(&world.dice));
    }
    nodes().for_each(|machine| world.start(machine.name));
}
