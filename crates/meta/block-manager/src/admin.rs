//! What administrators may ask of the block manager. Each request is safe to repeat.

use std::sync::Arc;

use pactfs_types::block_manager::{Request, Response, Space};
use pactfs_types::config::DEFAULT_RACK;
use pactfs_types::coordinator::Refusal;
use pactfs_types::{Error, Identity, NodeName, Role};

use crate::coding::planner::CodingPlanner;
use crate::context::Context;
use crate::forgetting::Forgetter;
use crate::fsck::Checker;
use crate::maintenance::Maintainer;
use crate::rebalance::Rebalancer;
use crate::registry::{DatanodeTable, Presence, Registry};
use crate::reports::LOCATION_BYTES_MAX;
use crate::rollback::RollbackGuard;
use crate::survey::Surveyor;
use crate::uncommitted::OpenBlocks;

pub struct Admin {
    pub context: Arc<Context>,
    pub registry: Arc<Registry>,
    pub planner: Arc<CodingPlanner>,
    pub open_blocks: Arc<OpenBlocks>,
    pub rollbacks: Arc<RollbackGuard>,
    pub checker: Arc<Checker>,
    pub surveyor: Arc<Surveyor>,
    pub forgetter: Arc<Forgetter>,
    pub maintainer: Arc<Maintainer>,
    pub rebalancer: Arc<Rebalancer>,
}

impl Admin {
    pub async fn serve(self: &Arc<Self>, from: &Identity, request: Request) -> Result<Response, Refusal> {
        let response = match request {
            Request::Space => {
                self.registry.read().require_all_heard()?;
                Response::Space(self.space_in(&self.registry.read()))
            }
            Request::Holders(block) => Response::Holders(self.open_blocks.holders(block)?),
            // A stale answer only makes a read fail, so this waits for no confirmation.
            Request::Fragments(block) if from.role == Role::Datanode => {
                return Ok(Response::Fragments(self.planner.locate(block)));
            }
            Request::Fragments(_) => return Err(Error::denied("only a datanode may ask").into()),
            _ if from.role != Role::Admin => return Err(Error::denied("only an administrator may do this").into()),
            Request::RollbackLoss => Response::RollbackLoss(self.rollbacks.rollback_loss().map(Box::new)),
            Request::AcceptRollback { generation } => {
                self.rollbacks.accept_rollback(generation, |_| Ok(())).await.map(|()| Response::Done)?
            }
            // The rows cannot say which disks the newer commits need.
            Request::Survey { .. } | Request::Forget { .. } | Request::StartMaintenance(_)
                if self.rollbacks.rollback().is_some() =>
            {
                Response::Waiting(self.rollbacks.advice().unwrap_or_default())
            }
            // Putting the newer folders back would undo these.
            Request::SetDraining { .. } | Request::Drain(_) | Request::Undrain(_) | Request::SetRack { .. }
                if self.rollbacks.rollback().is_some() =>
            {
                return Err(Refusal::Busy(self.rollbacks.advice().unwrap_or_default()));
            }
            Request::Fsck { id } => Response::Fsck(self.checker.poll(id, None).await?),
            Request::FsckTree { id, path } => Response::Fsck(self.checker.poll(id, Some(&path)).await?),
            Request::StartMaintenance(wish) => self.maintainer.start(wish).await?,
            Request::EndMaintenance(of) => self.maintainer.end(of).await.map(|()| Response::Done)?,
            Request::Maintenances => Response::Maintenances(self.maintainer.list()),
            Request::SetDraining { of, draining } => {
                let names = self.registry.read().names_in(&of)?;
                self.set_draining(names, draining).await.map(|()| Response::Done)?
            }
            Request::Survey { only, so_far } => self.surveyor.survey(only, so_far).await?,
            Request::Drain(name) => self.set_draining(vec![name], true).await.map(|()| Response::Done)?,
            Request::Undrain(name) => self.set_draining(vec![name], false).await.map(|()| Response::Done)?,
            Request::SetRack { host, rack } => self.set_rack(host, rack).await.map(|()| Response::Done)?,
            Request::Forget { datanode, force } => self.forgetter.forget_page(datanode, force).await?,
            Request::Rebalance { within_percent } => self.rebalancer.poll(within_percent)?,
        };
        // What a deposed coordinator knows may be hours old.
        self.context.coordinator.confirm().await?;
        Ok(response)
    }

    pub fn space_in(&self, registry: &DatanodeTable) -> Space {
        let counters = self.context.view().counters();
        let mut space = Space {
            files: counters.files,
            blocks: counters.blocks,
            live_bytes: counters.live_bytes,
            pinned_bytes: counters.pinned_bytes,
            awaiting_reclaim_bytes: counters.doomed_bytes,
            ..Space::default()
        };
        for datanode in registry.all().filter(|datanode| datanode.presence == Presence::Reporting) {
            space.used_bytes = space.used_bytes.saturating_add(datanode.gauges.used_bytes);
            space.uncompressed_bytes = space.uncompressed_bytes.saturating_add(datanode.gauges.uncompressed_bytes);
            space.free_bytes = space.free_bytes.saturating_add(datanode.gauges.free_bytes);
        }
        space
    }

    async fn set_rack(self: &Arc<Self>, host: String, rack: String) -> Result<(), Refusal> {
        if rack.is_empty() || rack == DEFAULT_RACK || rack.len() > LOCATION_BYTES_MAX {
            let why = format!("a rack needs a name of 1 to {LOCATION_BYTES_MAX} bytes, other than {DEFAULT_RACK:?}");
            return Err(Error::invalid(why).into());
        }
        let change = self.context.sequence(self, move |this, draft| {
            let mut registry = this.registry.write();
            if registry.all().all(|datanode| datanode.row.location.host != host) {
                return Err(Error::not_found(format!("no datanode is on a machine {host}; `pactfs df` lists them")));
            }
            tracing::info!(host, rack, "an administrator has set a machine's rack");
            registry.set_rack(draft, &host, &rack);
            Ok(())
        });
        Ok(change.await??)
    }

    async fn set_draining(self: &Arc<Self>, mut names: Vec<NodeName>, draining: bool) -> Result<(), Refusal> {
        let change = self.context.sequence(self, move |this, draft| {
            let mut registry = this.registry.write();
            if let Some(name) = names.iter().find(|&&name| registry.get(name).is_none()) {
                return Err(Error::not_found(format!("there is no datanode {name}; `pactfs df` lists them")));
            }
            names.retain(|&name| registry.is(name, |datanode| datanode.row.draining != draining));
            let leaving = match names[..] {
                [] => return Ok(()),
                [name] => name.to_string(),
                _ => format!("these {}", names.len()),
            };
            let others = registry.all().filter(|other| !names.contains(&other.name) && other.is_in_service()).count();
            let copies = this.context.layout.copies;
            if draining && others < copies.into() {
                return Err(Error::invalid(format!(
                    "blocks want {copies} copies, and without {leaving} only {others} datanodes are in service; add one first"
                )));
            }
            for name in names {
                tracing::info!(datanode = %name, draining, "an administrator has changed a datanode's service");
                registry.edit_row(draft, name, |row| row.draining = draining);
            }
            Ok(())
        });
        Ok(change.await??)
    }
}
