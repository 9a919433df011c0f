//! The simulated cluster: one run's machines, and all that the run records.

mod convergence;
mod durability;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};
use std::time::Duration;

use pactfs_client::{Client, Options};
use pactfs_datanode::store::BlockStore;
use pactfs_host::{Disk, Host};
use pactfs_job_api::JobClient;
use pactfs_store::Store;
use pactfs_types::config::NamenodeAddress;
use pactfs_types::namenodes::NamenodeList;
use pactfs_types::{Identity, NodeName, Role, wire};
use parking_lot::Mutex;

use crate::batch_record::BatchRecord;
use crate::check::snapshots::Snapshots;
use crate::dice::Dice;
use crate::history::History;
use crate::jobs::JobRecord;
use crate::knobs::Knobs;
use crate::lease_record::LeaseRecord;
use crate::machine::{Environment, Executor, Fabric, Fate, Image, Passage, Process, SimDisk};
use crate::wiretap::Wiretap;

/// All clients are this user's, so that none is denied another's files.
pub const USER: &str = "ann";
pub const DATANODE_LOSSES: &str = "losses of a datanode's storage";

/// How often each thing happened.
pub type EventCounts = BTreeMap<String, u64>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RunReport {
    pub seed: u64,
    /// The first broken promise.
    pub verdict: Result<(), String>,
    pub simulated: Duration,
    pub steps: u64,
    /// A hash of which task ran when.
    pub trace: u64,
    pub tally: EventCounts,
}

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
    /// Namenodes that have not been added yet, or have been retired.
    pub unlisted: Mutex<BTreeSet<NodeName>>,
    /// The namenodes in the file of each that has been added.
    pub newcomers_files: Mutex<BTreeMap<NodeName, Vec<NamenodeAddress>>>,
    pub wiretap: Mutex<Wiretap>,
    pub history: History,
    pub batch: Mutex<BatchRecord>,
    pub jobs: Mutex<JobRecord>,
    pub leases: Mutex<LeaseRecord>,
    pub snapshots: Mutex<Snapshots>,
    /// Clients begin no transaction after this is set.
    pub is_winding_down: AtomicBool,
    /// Nor while this is.
    pub is_idle: AtomicBool,
    /// The store that has applied the most, though its process may be dead and its disk gone.
    furthest: Mutex<Store>,
    tally: Mutex<EventCounts>,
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
        let clock_rate = dice.pick(&knobs.clock_rates);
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

    /// The version of the list of namenodes on its disk.
    pub fn stored_list_version(&self) -> Option<u64> {
        let file = SimDisk::new(self.disk().copy_image(), false).open("namenodes").ok()?;
        let mut bytes = vec![0; file.size().ok()? as usize];
        file.read_at(0, &mut bytes).ok()?;
        Some(wire::decode::<NamenodeList>(bytes.get(size_of::<u32>()..)?).ok()?.version)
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
            .chain(knobs.spare_namenodes.iter().map(|name| (*name, Role::Namenode)))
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
                unlisted: Mutex::new(knobs.spare_namenodes.iter().copied().collect()),
                newcomers_files: Mutex::default(),
                wiretap: Mutex::default(),
                history: History::default(),
                batch: Mutex::default(),
                jobs: Mutex::default(),
                leases: Mutex::default(),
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
        self.machines
            .iter()
            .filter(move |machine| machine.role == role && !self.unlisted.lock().contains(&machine.name))
    }

    /// Every batch that any namenode has learnt was decided.
    pub fn decided_rows(&self) -> Store {
        let mut furthest = self.furthest.lock();
        for store in self.machines.iter().filter_map(|machine| machine.state.lock().store.clone()) {
            if store.applied() > furthest.applied() {
                *furthest = store;
            }
        }
        furthest.clone()
    }

    /// The namenodes have all been restored, so what was decided before binds them no longer.
    pub fn forget_history(&self) {
        self.all(Role::Namenode).for_each(|machine| machine.state.lock().store = None);
        (*self.furthest.lock(), *self.snapshots.lock()) = (Store::in_memory(), Snapshots::default());
        self.wiretap.lock().forget_history();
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
    pub fn run(&self, story: impl Future<Output = Result<(), String>> + Send + 'static) -> RunReport {
        let executor = self.executor.clone();
        self.host.detach(async move { executor.conclude(story.await) });
        let verdict = self.executor.run();
        let (steps, trace) = self.executor.trace();
        let tally = self.tally.lock().clone();
        let run = RunReport { seed: self.seed, verdict, simulated: self.executor.now(), steps, trace, tally };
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
}
