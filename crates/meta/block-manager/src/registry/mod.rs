//! Which datanodes there are, where they stand, and which of them answer.
//!
//! What must outlive a coordinator is in a [`DatanodeRow`], so a new one places blocks and accepts receipts before it
//! has had a single report. The rows here are changed only inside the sequencer, together with the replicated ones.
//! A commit therefore sees them exactly as they are at its own place in the log.
//!
//! A machine is in one rack, which the rows of all its datanodes record alike. The first datanode to name a rack decides it,
//! and from then on only an operator does. What each process claims is in memory, since every report repeats it.
//!
//! Silence is counted in ticks, not read off the clock, so a coordinator that was itself paused accuses nobody. And each datanode
//! is allowed more silence while most of them are late, so neither does one that is only slow.

mod datanode;
mod narrow;
mod table;

use std::collections::BTreeMap;
use std::sync::Arc;

use pactfs_types::NodeName;
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};

pub use self::datanode::{Datanode, DatanodeRow, Gauges, Leave, Presence, SurveyMark};
pub use self::narrow::NarrowBlocks;
pub use self::table::{DatanodeTable, Takers};
use crate::context::Context;

/// The table of datanodes, and the failure detector that keeps it true.
///
/// Its lock is never held across a wait. It may be held while another part is called, unless that part takes it too.
pub struct Registry {
    context: Arc<Context>,
    table: RwLock<DatanodeTable>,
    /// For each datanode, whether the connection that brought its last report has closed.
    hangups: Mutex<BTreeMap<NodeName, Box<dyn Fn() -> bool + Send>>>,
}

impl Registry {
    pub fn load(context: &Arc<Context>) -> Arc<Self> {
        let table = RwLock::new(DatanodeTable::load(context.view(), context.layout.block_bytes));
        Arc::new(Self { context: context.clone(), table, hangups: Mutex::default() })
    }

    pub fn read(&self) -> RwLockReadGuard<'_, DatanodeTable> {
        self.table.read()
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, DatanodeTable> {
        self.table.write()
    }

    pub fn watch_connection(&self, name: NodeName, has_hung_up: impl Fn() -> bool + Send + 'static) {
        self.hangups.lock().insert(name, Box::new(has_hung_up));
    }

    pub fn unwatch_connection(&self, name: NodeName) {
        self.hangups.lock().remove(&name);
    }

    /// Connections are polled here because a task for each report cost nearly a third of a heartbeat.
    pub async fn detect_failures(self: Arc<Self>) {
        loop {
            self.context.tick().await;
            let mut registry = self.write();
            registry.tick(&self.context.config);
            self.hangups.lock().retain(|&name, has_hung_up| {
                has_hung_up().then(|| registry.mark_down(name, "its connection closed")).is_none()
            });
        }
    }
}
