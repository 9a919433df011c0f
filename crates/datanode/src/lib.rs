//! A datanode: it stores copies of blocks, serves them to ticket holders, and carries out the coordinator's orders.

mod config;

use std::io;
use std::sync::Arc;

use pactfs_host::{Disk, Host, Listener, Network};

pub use config::{Config, Tunables};

/// A running datanode. It stops when dropped.
pub struct Datanode {}

impl Datanode {
    /// Recovers what `disk` holds, which blocks the caller, then serves on `listener` and reports to the coordinator.
    pub fn start(
        host: Host,
        network: Arc<dyn Network>,
        listener: Box<dyn Listener>,
        disk: Arc<dyn Disk>,
        config: Config,
    ) -> io::Result<Self> {
        let _ = (host, network, listener, disk, config);
        todo!()
    }
}
