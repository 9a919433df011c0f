//! Cluster membership: which datanodes there are, where they stand, and which of them answer.
//!
//! What must outlive a coordinator is in a [`DatanodeRow`], so a new one places blocks and accepts receipts before it
//! has had a single report. The copies of those rows in memory are changed only inside the sequencer, together with the
//! replicated ones. A commit therefore sees them exactly as they are at its own place in the log.
//!
//! Anybody may read the table. Only the methods of [`Registry`] change it.

mod datanode;
mod health;
mod table;

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;

use pactfs_namespace::Draft;
use pactfs_types::block_manager::Location;
use pactfs_types::coordinator::Refusal;
use pactfs_types::{Error, Incarnation, NodeName};
use parking_lot::{Mutex, RwLock};

pub use self::datanode::{DatanodeRow, DatanodeState, FailureDomain, Gauges, Presence, SurveyMark};
pub use self::table::{DatanodeTable, Takers};
use crate::context::ReignContext;

pub struct Registry {
    context: Arc<ReignContext>,
    table: RwLock<DatanodeTable>,
    /// For each datanode, whether the connection that brought its last report has closed.
    hangups: Mutex<BTreeMap<NodeName, Box<dyn Fn() -> bool + Send>>>,
}

/// While this lives, the datanode's silence is not counted.
pub struct ReportInHand<'a>(&'a Registry, NodeName);

impl Drop for ReportInHand<'_> {
    fn drop(&mut self) {
        self.0.table.write().set_report_in_hand(self.1, false);
    }
}

impl Registry {
    pub fn load(context: &Arc<ReignContext>) -> Arc<Self> {
        let table = DatanodeTable::load(context.view(), context.layout.block_bytes);
        Arc::new(Self { context: context.clone(), table: RwLock::new(table), hangups: Mutex::default() })
    }

    /// This may be held while calling a part that takes a lock of its own, and never the other way round.
    pub fn read(&self) -> impl Deref<Target = DatanodeTable> {
        self.table.read()
    }

    /// The background pass of the failure detector. It also polls the connections, because a task for each report cost
    /// nearly a third of a heartbeat.
    pub async fn detect_failures(self: Arc<Self>) {
        loop {
            self.context.tick().await;
            let mut table = self.table.write();
            table.tick(&self.context.config);
            self.hangups.lock().retain(|&name, has_hung_up| {
                has_hung_up().then(|| table.mark_down(name, "its connection closed")).is_none()
            });
        }
    }

    /// The datanode is marked down as soon as `has_hung_up` holds, without waiting for its silence.
    pub fn watch_connection(&self, name: NodeName, has_hung_up: impl Fn() -> bool + Send + 'static) {
        self.hangups.lock().insert(name, Box::new(has_hung_up));
    }

    pub fn unwatch_connection(&self, name: NodeName) {
        self.hangups.lock().remove(&name);
    }

    pub fn take_report_in_hand(&self, name: NodeName) -> ReportInHand<'_> {
        self.table.write().set_report_in_hand(name, true);
        ReportInHand(self, name)
    }

    /// Counts a heartbeat if the datanode's row `fits` the process that sent it. If not, the datanode is down until it
    /// has joined again.
    pub fn heartbeat(&self, name: NodeName, gauges: Gauges, fits: impl FnOnce(&DatanodeRow) -> bool) -> bool {
        let mut table = self.table.write();
        let fits = table.is(name, |datanode| fits(&datanode.row));
        if fits {
            table.heard(name, gauges);
        } else {
            // The process that signed its receipts is gone, and its disk may have gone with it.
            table.mark_down(name, "it has restarted");
        }
        fits
    }

    /// Writes the row of a datanode that is new, has restarted, or has come back after it was written off.
    pub async fn join(
        self: &Arc<Self>,
        name: NodeName,
        incarnation: Incarnation,
        location: Location,
        gauges: Gauges,
    ) -> Result<(), Refusal> {
        let join = move |this: &Self, draft: &mut Draft| {
            tracing::info!(datanode = %name, addr = location.addr, "datanode has joined; taking its inventory");
            let mut table = this.table.write();
            let draining = table.is(name, |datanode| datanode.row.draining);
            let row = DatanodeRow { location, incarnation, inventoried: false, draining, written_off: false };
            table.write_row(draft, name, row);
            table.heard(name, gauges);
        };
        self.context.sequence(self, join).await
    }

    pub async fn set_inventoried(self: &Arc<Self>, name: NodeName) -> Result<(), Refusal> {
        let edit = move |this: &Self, draft: &mut Draft| {
            this.table.write().edit_row(draft, name, |row| row.inventoried = true)
        };
        self.context.sequence(self, edit).await
    }

    /// No datanode's copies are trusted until it has been inventoried again.
    pub fn distrust_all(&self, draft: &mut Draft) {
        self.table.write().edit_all_rows(draft, |row| row.inventoried = false);
    }

    /// All news is in from a report that was written in `mark` or later.
    pub fn told_all(&self, name: NodeName, mark: SurveyMark) {
        self.table.write().told_all(name, mark);
    }

    pub fn new_mark(&self) -> SurveyMark {
        self.table.write().new_mark()
    }

    pub async fn set_draining(self: &Arc<Self>, name: NodeName, draining: bool) -> Result<(), Refusal> {
        let change = self.context.sequence(self, move |this, draft| {
            let mut table = this.table.write();
            let Some(datanode) = table.get(name) else {
                return Err(Error::not_found(format!("there is no datanode {name}; `pactfs df` lists them")));
            };
            if datanode.row.draining == draining {
                return Ok(());
            }
            let others = table.all().filter(|other| other.name != name && other.is_in_service()).count();
            let copies = this.context.layout.copies;
            if draining && others < copies.into() {
                return Err(Error::invalid(format!(
                    "blocks want {copies} copies, and without {name} only {others} datanodes are in service; add one first"
                )));
            }
            tracing::info!(datanode = %name, draining, "an administrator has changed a datanode's service");
            table.edit_row(draft, name, |row| row.draining = draining);
            Ok(())
        });
        Ok(change.await??)
    }

    /// Writes off the datanodes that have been down for the whole grace.
    pub async fn write_off_overdue(self: &Arc<Self>) {
        let overdue = |this: &Self, datanode: &DatanodeState| datanode.is_overdue(&this.context.config);
        if !self.table.read().all().any(|datanode| overdue(self, datanode)) {
            return;
        }
        let write_off = move |this: &Self, draft: &mut Draft| {
            let mut table = this.table.write();
            let names: Vec<_> = table.all().filter(|it| overdue(this, it)).map(|it| it.name).collect();
            for name in names {
                tracing::warn!(datanode = %name, "datanode is written off; making its copies again elsewhere");
                table.edit_row(draft, name, |row| row.written_off = true);
            }
        };
        _ = self.context.sequence(self, write_off).await;
    }

    /// Writes off a datanode without waiting for the grace, if it is down. Returns its presence, if it is known.
    pub fn write_off_if_down(&self, draft: &mut Draft, name: NodeName) -> Option<Presence> {
        let mut table = self.table.write();
        let presence = table.get(name)?.presence;
        if presence == Presence::Down {
            table.edit_row(draft, name, |row| row.written_off = true);
        }
        Some(presence)
    }

    /// No other row names the datanode any more.
    pub fn remove(&self, draft: &mut Draft, name: NodeName) {
        self.table.write().remove_row(draft, name);
    }
}
