//! A datanode: it stores copies of blocks, serves them to ticket holders, and carries out the coordinator's orders.
//!
//! ```text
//!  clients ─► service ─► ticket_gate           coordinator ◄─► reporter ─► outbox (news)
//!                │                                                │
//!                └────────► store ◄──── scrub, checks, fetch ◄────┘
//! ```
//!
//! Beside these, `redaction` blanks the bytes that a reader may not see, `backlog` tells readers how busy it is,
//! `crowds` notices blocks that many machines want and `routes` brings them there, `coding` makes and decodes fragments,
//! `vitals` measures the datanode's speed for its
//! reports, `probe` finds out whether its disk is still there, `filesystem_id` ties the disk to one filesystem, and
//! `witness` records how far that filesystem's history has got.
//!
//! A datanode decides nothing about the life of a block. It deletes a copy only when it is told to, and knows nothing
//! of files.

#![forbid(unsafe_code)]

mod backlog;
mod checks;
mod coding;
mod config;
mod crowds;
mod fetch;
mod filesystem_id;
mod outbox;
mod peers;
mod probe;
mod redaction;
mod reporter;
mod routes;
mod scrub;
mod service;
pub mod store;
mod ticket_gate;
mod vitals;
mod witness;

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use pactfs_host::{Disk, Host, Listener, Network, Task};
use pactfs_net::{CoordinatorLink, serve, vital};
use pactfs_types::Incarnation;
use pactfs_types::block_manager::Location;
use pactfs_types::ticket::Custody;

use crate::coding::degraded::DegradedReader;
use crate::coding::transfer::FragmentTransfer;
pub use crate::config::{Config, Tunables};
use crate::fetch::Fetcher;
pub use crate::filesystem_id::filesystem_of;
use crate::peers::Peers;
use crate::reporter::Reporter;
use crate::routes::{Directory, Router};
use crate::scrub::Scrubber;
use crate::service::BlockService;
use crate::store::BlockStore;
use crate::ticket_gate::TicketGate;
use crate::witness::Witness;

/// Refuses a data folder that another version wrote, and writes nothing. Call it before [`Datanode::start`].
pub fn check_format(disk: &dyn Disk) -> io::Result<()> {
    if filesystem_id::read(disk)?.is_some() { Ok(()) } else { store::check_format(disk) }
}

/// Whether the folder has been tied to a filesystem, and so may hold copies.
pub fn has_filesystem(folder: &std::path::Path) -> bool {
    folder.join(filesystem_id::FILE).exists()
}

/// A running datanode, which has one disk. It stops when dropped.
pub struct Datanode {
    service: Arc<BlockService>,
    scrubber: Arc<Scrubber>,
    _tasks: Vec<Task>,
}

impl Datanode {
    /// Recovers what `disk` holds, which blocks the caller, then serves on `listener` and reports to the coordinator.
    pub fn start(
        host: Host,
        network: Arc<dyn Network>,
        listener: Box<dyn Listener>,
        disk: Arc<dyn Disk>,
        config: Config,
    ) -> io::Result<Self> {
        let Config { name, tunables, .. } = config;
        let store =
            BlockStore::open(host.clone(), disk.clone(), config.capacity_bytes, &config.ticket_key, tunables.clone())?;
        let filesystem = filesystem_id::recover(&*disk, store.last_block().is_some())?;
        let witness = Arc::new(Witness::recover(&*disk, filesystem));
        vitals::remove_trial(&*disk);
        let incarnation = Incarnation(host.random());
        let address = config.ticket_key.sign(pactfs_types::datanode::DatanodeAddress(config.addr.clone()));
        let custody = config.process.map(|process| config.receipt_key.sign(Custody { disk: name, process }));
        let peers = Arc::new(Peers::new(host.clone(), network.clone(), tunables.fetch_timeout));
        let fragments = Arc::new(FragmentTransfer { host: host.clone(), name, store: store.clone(), peers });
        let fetcher = Arc::new(Fetcher::new(fragments.clone()));
        let gate = Arc::new(TicketGate::new(name, config.ticket_key));
        tracing::info!(%name, %incarnation, used_bytes = store.usage().used_bytes, "datanode started");
        if store.is_read_only() {
            tracing::error!("the disk is read-only; serving what it holds until its copies have been made elsewhere");
        }

        let link = CoordinatorLink::new(&host, &network, &config.roster);
        let degraded = Arc::new(DegradedReader::new(fragments.clone(), link.clone()));
        let directory = Directory::new(host.clone(), network.clone(), link, name);
        let router = Router::new(host.clone(), name, store.clone(), degraded.clone(), directory, &tunables);
        let service = Arc::new(BlockService {
            router: router.clone(),
            host: host.clone(),
            name,
            incarnation,
            receipt_key: config.receipt_key,
            gate: gate.clone(),
            witness: witness.clone(),
            store: store.clone(),
            fetcher: fetcher.clone(),
            fragments: fragments.clone(),
            degraded,
            address,
            parts_passed: tokio::sync::Semaphore::new(service::PARTS_PASSED_MAX),
            received_bytes: Default::default(),
            sent_bytes: Default::default(),
            backlog: Default::default(),
        });
        let scrubber = Scrubber::recover(host.clone(), disk.clone());
        let reporter = Reporter {
            name,
            scrubber: scrubber.clone(),
            host: host.vital(),
            work_host: host.clone(),
            disk: disk.clone(),
            link: CoordinatorLink::new(&host.vital(), &vital(&network), &config.roster),
            gate,
            witness: witness.clone(),
            store: store.clone(),
            fetcher,
            custody,
            fragments,
            location: Location { addr: config.addr, host: config.host, rack: config.rack },
            incarnation,
            filesystem,
        };
        let served = service.clone();
        let mut tasks = vec![
            serve(&host, listener, move |call| served.clone().answer(call)),
            host.vital().spawn(reporter.run()),
            host.spawn(store.clone().tidy()),
            host.spawn(router.tidy()),
            host.spawn(witness.keep_writing(host.clone(), disk.clone())),
            host.spawn(probe::keep_trying(host.clone(), store.clone())),
            host.vital().spawn(store.meter.clone().watch_waking(host.vital())),
            host.spawn(store.meter.clone().try_disk_while_sick(host.clone(), disk)),
        ];
        if tunables.scrub_bytes_per_s > 0 {
            tasks.push(host.spawn(scrubber.clone().run(store, tunables)));
        }
        Ok(Self { service, scrubber, _tasks: tasks })
    }

    /// What the datanode holds, for tests and the simulator to inspect.
    pub fn store(&self) -> &Arc<BlockStore> {
        &self.service.store
    }

    /// See [`pactfs_types::block_manager::Vitals::scrub_age`].
    pub fn scrub_age(&self) -> std::time::Duration {
        self.scrubber.age()
    }

    /// The bytes of blocks that it has been sent, and has sent, since it started.
    pub fn traffic_bytes(&self) -> (u64, u64) {
        (self.service.received_bytes.load(Ordering::Relaxed), self.service.sent_bytes.load(Ordering::Relaxed))
    }
}
