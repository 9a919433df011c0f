//! Booting a simulated machine: its role's production program starts on the simulator's clock, disk and network.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use pactfs_client::Client;
use pactfs_datanode::Datanode;
use pactfs_datanode::store::{BlockStore, Condition};
use pactfs_job_api::{JobClient, SchedulerTimeouts};
use pactfs_namenode::{Namenode, PeerSide, VitalSide};
use pactfs_replica::Arbiter;
use pactfs_scheduler::{Scheduler, SchedulerConfig};
use pactfs_store::Store;
use pactfs_types::{Identity, NodeName, Role};
use pactfs_worker::{Worker, WorkerConfig};

use crate::knobs::{BLOCK_SERVICE, COORDINATOR_SERVICE, PEER_SERVICE, SCHEDULER_SERVICE, SHUFFLE_SERVICE};
use crate::machine::{Process, SimDisk};
use crate::workload::{batch_worker, commands, job_users, transactions};
use crate::world::{USER, World};

/// For as long as a job is remembered: longer than any jump of a clock, so that submitting it again always joins it.
const JOB_HISTORY: Duration = Duration::from_millis(1 << 43);

impl World {
    /// Starts a machine's program, unless it is running.
    pub fn start(self: &Arc<Self>, name: NodeName) {
        let machine = self.machine(name);
        let lacks_file = self.knobs.spare_namenodes.contains(&name) && !self.newcomers_files.lock().contains_key(&name);
        if machine.process().is_some() || lacks_file {
            return;
        }
        self.decided_rows();
        let process = Process::new(&self.executor, name, machine.environment.clone());
        {
            let mut state = machine.state.lock();
            state.disk = SimDisk::new(state.disk.copy_image(), state.disk.is_full());
            state.process = Some(process.clone());
        }
        let (world, running) = (self.clone(), process.clone());
        process.host().detach(async move {
            if let Err(error) = world.run_program(&running).await {
                running.give_up(format!("cannot start: {error}"));
            }
        });
        let (world, disk) = (self.clone(), machine.disk());
        self.host.detach(async move {
            match process.ended().await {
                Some(why) if !disk.is_full() => world.fail(format!("{name} stopped itself: {why}")),
                Some(why) => tracing::info!("{name} stopped itself: {why}"),
                None => {}
            }
        });
    }

    async fn run_program(self: &Arc<Self>, process: &Arc<Process>) -> io::Result<()> {
        let (name, host, knobs) = (process.name, process.host(), &self.knobs);
        let (machine, is_client) = (self.machine(name), self.machine(name).role == Role::User);
        let network = self.fabric.attach(process, Identity::new(machine.role, if is_client { USER } else { &name }));
        let listen = |service| network.listen(&format!("{name}:{service}"));
        let disk = Arc::new(machine.disk());
        let _running: Box<dyn Send> = match machine.role {
            Role::Namenode => {
                let store = Store::on_disk_model(disk.clone())?;
                let peers = PeerSide {
                    host: host.clone(),
                    network: network.clone(),
                    clients_network: network.clone(),
                    listener: listen(PEER_SERVICE)?,
                    revocations: Default::default(),
                };
                machine.state.lock().store = Some(store.clone());
                let mut config = knobs.namenode.clone();
                if let Some(namenodes) = self.newcomers_files.lock().get(&name) {
                    config.replica.roster.namenodes.clone_from(namenodes);
                }
                Box::new(Namenode::start(
                    host.clone(),
                    listen(COORDINATOR_SERVICE)?,
                    VitalSide { host, listener: None },
                    peers,
                    disk,
                    store,
                    config,
                )?)
            }
            Role::Arbiter => {
                Box::new(Arbiter::start(host, network.clone(), listen(PEER_SERVICE)?, knobs.namenode.replica.clone())?)
            }
            Role::Datanode => {
                // A real one hears of it from the namenodes.
                pactfs_net::formats::raise_in_force(pactfs_net::formats::known().newest);
                let config = knobs.datanodes.iter().find(|config| config.name == name).expect("each has a config");
                let datanode = Datanode::start(host, network.clone(), listen(BLOCK_SERVICE)?, disk, config.clone())?;
                machine.state.lock().blocks = Some(datanode.store().clone());
                self.watch_deletions(process, datanode.store());
                Box::new(datanode)
            }
            Role::Scheduler => {
                // The first submission would do it, for the whole process, and so only in the first seed that is run.
                pactfs_net::formats::raise_in_force(pactfs_net::formats::known().newest);
                let (roster, mut timeouts) = (knobs.roster.clone(), SchedulerTimeouts::default());
                if knobs.has_batch_scripts {
                    // Or no fault would last long enough to lose a run.
                    timeouts.worker_grace = timeouts.worker_silence;
                }
                let config = SchedulerConfig {
                    name,
                    roster,
                    history: JOB_HISTORY,
                    resumable_for: JOB_HISTORY,
                    checkpoint_gap: Duration::from_secs(3),
                    // Half of the schedulers have workers pass on even the smallest routes.
                    route_bytes_sent: (host.random() % 2) as usize * pactfs_scheduler::ROUTE_BYTES_SENT,
                    push_bytes_min: knobs.push_bytes_min,
                    timeouts,
                };
                Box::new(Scheduler::start(
                    host,
                    network.clone(),
                    listen(SCHEDULER_SERVICE)?,
                    Default::default(),
                    config,
                )?)
            }
            Role::Worker if knobs.has_batch_scripts => {
                batch_worker::run(self.clone(), host, network.clone(), name).await;
                return Ok(());
            }
            Role::User if knobs.has_batch_scripts => Box::new(()),
            Role::Worker => {
                let number = knobs.workers.iter().position(|(worker, _)| *worker == name).expect("it is a worker");
                let pace = if number + knobs.slow_workers >= knobs.workers.len() { 4 } else { 1 };
                let (listener, script) = (listen(SHUFFLE_SERVICE)?, commands::script(self, &host, pace));
                let (roster, slots, near) = (knobs.roster.clone(), knobs.workers[number].1, format!("host{number}"));
                let config = WorkerConfig::new(name, roster, PathBuf::new(), slots, near, listener.addr());
                let config = WorkerConfig { memory_bytes: 1 << 30, timeout: knobs.options.timeout, ..config };
                let heartbeats = pactfs_worker::HeartbeatSide { host: host.clone(), network: network.clone() };
                Box::new(Worker::start_scripted(host, network.clone(), listener, &heartbeats, config, script)?)
            }
            _ => {
                let connect = || Client::new(host.clone(), network.clone(), &knobs.roster, knobs.options.clone());
                if knobs.has_leases {
                    crate::leases::read(self, &host, connect()).await;
                } else if knobs.jobs.is_empty() {
                    transactions::run(self, &host, connect).await;
                } else {
                    let jobs = JobClient::new(&host, &network, &knobs.roster, knobs.options.timeout);
                    job_users::run(self, &host, connect(), jobs).await;
                }
                process.kill();
                return Ok(());
            }
        };
        std::future::pending().await
    }

    /// A copy is marked as doomed first, and removed by blocking work. So none goes without being seen here.
    fn watch_deletions(self: &Arc<Self>, process: &Process, blocks: &Arc<BlockStore>) {
        let (world, blocks, name) = (Arc::downgrade(self), Arc::downgrade(blocks), process.name);
        let mut checked = BTreeSet::new();
        process.observe_blocking(move || {
            let (Some(world), Some(blocks)) = (world.upgrade(), blocks.upgrade()) else { return };
            let doomed = blocks.copies(None).filter(|held| held.condition == Condition::Doomed);
            for copy in doomed.map(|held| held.stored.copy).filter(|copy| checked.insert(*copy)) {
                world.count("copies deleted");
                if let Err(why) = world.check_deletion(name, copy) {
                    world.fail(format!("{name} deletes its copy of {}, but {why}", copy.block));
                }
            }
        });
    }
}
