//! One run's machines, the production programs that start on them, and all that the run records.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::Duration;

use pactfs_client::{Client, Options};
use pactfs_datanode::Datanode;
use pactfs_datanode::store::{BlockStore, Condition};
use pactfs_host::Host;
use pactfs_jobs::{JobClient, Scheduler, SchedulerConfig, Worker, WorkerConfig};
use pactfs_namenode::{Namenode, PeerSide, VitalSide};
use pactfs_replica::Arbiter;
use pactfs_store::Store;
use pactfs_types::{Identity, NodeName, Role};
use parking_lot::Mutex;

use crate::check::copies::Snapshots;
use crate::dice::Dice;
use crate::history::History;
use crate::jobs::{JobRecord, commands, users};
use crate::knobs::{BLOCK_SERVICE, COORDINATOR_SERVICE, Knobs, PEER_SERVICE, SCHEDULER_SERVICE, SHUFFLE_SERVICE};
use crate::machine::{Environment, Executor, Fabric, Fate, Image, Passage, Process, SimDisk};
use crate::wiretap::Wiretap;
use crate::{Run, Tally, workload};

/// All clients are this user's, so that none is denied another's files.
const USER: &str = "ann";
/// For as long as a job is remembered: longer than any jump of a clock, so that submitting it again always joins it.
const JOB_HISTORY: Duration = Duration::from_millis(1 << 43);

pub struct World {
    seed: u64,
    pub dice: Dice,
    pub knobs: Knobs,
    pub executor: Arc<Executor>,
    pub fabric: Arc<Fabric>,
    /// The process of the simulator's own tasks. Its clock is true, and no fault strikes it.
    pub director: Arc<Process>,
    pub host: Host,
    pub machines: Vec<Machine>,
    pub wiretap: Mutex<Wiretap>,
    pub history: History,
    pub jobs: Mutex<JobRecord>,
    pub snapshots: Mutex<Snapshots>,
    /// Clients begin no transaction after this is set.
    pub is_winding_down: AtomicBool,
    /// Nor while this is.
    pub is_idle: AtomicBool,
    /// The store that has applied the most, though its process may be dead and its disk gone.
    furthest: Mutex<Store>,
    tally: Mutex<Tally>,
}

pub struct Machine {
    pub name: NodeName,
    pub role: Role,
    pub environment: Arc<Environment>,
    pub state: Mutex<MachineState>,
}

pub struct MachineState {
    /// The last one that was started.
    pub process: Option<Arc<Process>>,
    pub disk: SimDisk,
    /// As the last namenode or datanode that got so far left them.
    pub store: Option<Store>,
    pub blocks: Option<Arc<BlockStore>>,
}

impl Machine {
    fn new(name: NodeName, role: Role, knobs: &Knobs, dice: &Dice) -> Self {
        let clock_rate = dice.pick(&[1000, 1000, 1000, 800, 1250]);
        let environment = Environment { clock_rate, disk_micros: knobs.disk_micros.into(), ..Environment::default() };
        let disk = SimDisk::new(Image::default(), false);
        let state = Mutex::new(MachineState { process: None, disk, store: None, blocks: None });
        Self { name, role, environment: Arc::new(environment), state }
    }

    /// Running or paused.
    pub fn process(&self) -> Option<Arc<Process>> {
        self.state.lock().process.clone().filter(|process| process.is_alive())
    }

    pub fn disk(&self) -> SimDisk {
        self.state.lock().disk.clone()
    }

    pub fn blocks(&self) -> Option<Arc<BlockStore>> {
        self.state.lock().blocks.clone()
    }

    pub fn kill(&self) {
        self.process().inspect(|process| process.kill());
    }
}

impl World {
    pub fn new(seed: u64) -> Arc<Self> {
        Self::adjusted(seed, |_| {})
    }

    pub fn adjusted(seed: u64, adjust: impl FnOnce(&mut Knobs)) -> Arc<Self> {
        let dice = Dice::new(seed);
        let (mut knobs, executor) = (Knobs::draw(&dice), Executor::new(dice.clone()));
        adjust(&mut knobs);
        let roles = (knobs.roster.namenodes.iter().map(|it| (it.name, Role::Namenode)))
            .chain(knobs.roster.arbiters.iter().map(|it| (it.name, Role::Arbiter)))
            .chain(knobs.datanodes.iter().map(|it| (it.name, Role::Datanode)))
            .chain(knobs.roster.schedulers.iter().map(|it| (it.name, Role::Scheduler)))
            .chain(knobs.workers.iter().map(|(name, _)| (*name, Role::Worker)))
            .chain(knobs.clients.iter().map(|name| (*name, Role::User)));
        let machines = roles.map(|(name, role)| Machine::new(name, role, &knobs, &dice)).collect();
        let director = Process::new(&executor, "director".parse().expect("it is a plain name"), Arc::default());
        Arc::new_cyclic(|world: &Weak<Self>| {
            let world = world.clone();
            let tap = move |passage: Passage<'_>| world.upgrade().map_or(Fate::Lost, |world| world.overhear(&passage));
            Self {
                fabric: Fabric::new(executor.clone(), knobs.calm, Box::new(tap)),
                host: director.host(),
                wiretap: Mutex::default(),
                history: History::default(),
                jobs: Mutex::default(),
                snapshots: Mutex::default(),
                is_winding_down: false.into(),
                is_idle: false.into(),
                furthest: Mutex::new(Store::in_memory()),
                tally: Mutex::default(),
                seed,
                dice,
                knobs,
                executor,
                director,
                machines,
            }
        })
    }

    fn overhear(&self, passage: &Passage<'_>) -> Fate {
        let mut wiretap = self.wiretap.lock();
        let fate = wiretap.hear(passage).map_err(|why| self.fail(why));
        wiretap.grants.drain(..).for_each(|grant| self.snapshots.lock().note(&grant, &self.decided_rows()));
        fate.unwrap_or(Fate::Lost)
    }

    pub fn machine(&self, name: NodeName) -> &Machine {
        self.machines.iter().find(|machine| machine.name == name).expect("the name is a machine's")
    }

    pub fn all(&self, role: Role) -> impl Iterator<Item = &Machine> {
        self.machines.iter().filter(move |machine| machine.role == role)
    }

    /// Every batch that any namenode has learnt was decided.
    pub fn decided_rows(&self) -> Store {
        let mut furthest = self.furthest.lock();
        for store in self.all(Role::Namenode).filter_map(|machine| machine.state.lock().store.clone()) {
            if store.applied() > furthest.applied() {
                *furthest = store;
            }
        }
        furthest.clone()
    }

    pub fn count(&self, what: impl Into<String>) {
        *self.tally.lock().entry(what.into()).or_default() += 1;
    }

    pub fn counted(&self, what: &str) -> u64 {
        self.tally.lock().get(what).copied().unwrap_or_default()
    }

    pub fn fail(&self, why: String) {
        self.executor.conclude(Err(why));
    }

    /// Runs until `story` ends or a check fails, and then takes the world apart.
    pub fn run(&self, story: impl Future<Output = Result<(), String>> + Send + 'static) -> Run {
        let executor = self.executor.clone();
        self.host.detach(async move { executor.conclude(story.await) });
        let verdict = self.executor.run();
        let (steps, trace) = self.executor.trace();
        let tally = self.tally.lock().clone();
        let run = Run { seed: self.seed, verdict, simulated: self.executor.now(), steps, trace, tally };
        // Dropping a task sends packets, and dropping a packet wakes tasks.
        self.executor.shut_down();
        self.fabric.shut_down();
        self.executor.shut_down();
        run
    }

    /// A client in the director's process.
    pub fn client(&self, role: Role) -> Client {
        let options = Options { renew_every: self.knobs.options.renew_every, ..Options::default() };
        let network = self.fabric.attach(&self.director, Identity::new(role, USER));
        Client::new(self.host.clone(), network, &self.knobs.roster, options)
    }

    /// The same for jobs.
    pub fn job_client(&self) -> JobClient {
        let network = self.fabric.attach(&self.director, Identity::new(Role::User, USER));
        JobClient::new(&self.host, &network, &self.knobs.roster, self.knobs.options.timeout)
    }

    /// Starts a machine's program, unless it is running.
    pub fn start(self: &Arc<Self>, name: NodeName) {
        let machine = self.machine(name);
        if machine.process().is_some() {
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
                let peers = PeerSide { host: host.clone(), network: network.clone(), listener: listen(PEER_SERVICE)? };
                machine.state.lock().store = Some(store.clone());
                Box::new(Namenode::start(
                    host.clone(),
                    listen(COORDINATOR_SERVICE)?,
                    VitalSide { host, listener: None },
                    peers,
                    disk,
                    store,
                    knobs.namenode.clone(),
                )?)
            }
            Role::Arbiter => {
                Box::new(Arbiter::start(host, network.clone(), listen(PEER_SERVICE)?, knobs.namenode.replica.clone())?)
            }
            Role::Datanode => {
                let config = knobs.datanodes.iter().find(|config| config.name == name).expect("each has a config");
                let datanode = Datanode::start(host, network.clone(), listen(BLOCK_SERVICE)?, disk, config.clone())?;
                machine.state.lock().blocks = Some(datanode.store().clone());
                self.watch_deletions(process, datanode.store());
                Box::new(datanode)
            }
            Role::Scheduler => {
                let roster = knobs.roster.clone();
                let config = SchedulerConfig { name, roster, history: JOB_HISTORY, resumable_for: JOB_HISTORY };
                Box::new(Scheduler::start(host, network.clone(), listen(SCHEDULER_SERVICE)?, config)?)
            }
            Role::Worker => {
                let (listener, script) = (listen(SHUFFLE_SERVICE)?, commands::script(self, &host));
                let number = knobs.workers.iter().position(|(worker, _)| *worker == name).expect("it is a worker");
                let (roster, slots, near) = (knobs.roster.clone(), knobs.workers[number].1, format!("host{number}"));
                let config = WorkerConfig::new(name, roster, PathBuf::new(), slots, near, listener.addr());
                let config = WorkerConfig { memory_bytes: 1 << 30, timeout: knobs.options.timeout, ..config };
                let heartbeats = pactfs_jobs::HeartbeatSide { host: host.clone(), network: network.clone() };
                Box::new(Worker::start_scripted(host, network.clone(), listener, &heartbeats, config, script)?)
            }
            _ => {
                let connect = || Client::new(host.clone(), network.clone(), &knobs.roster, knobs.options.clone());
                if knobs.jobs.is_empty() {
                    workload::run(self, &host, connect).await;
                } else {
                    let jobs = JobClient::new(&host, &network, &knobs.roster, knobs.options.timeout);
                    users::run(self, &host, connect(), jobs).await;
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
