//! The coordinator's state for one reign, which every request handler and background task works on.
//!
//! `takeover.rs` builds it. It is dropped when this namenode is deposed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use pactfs_block_manager::BlockManager;
use pactfs_host::{Host, Instant};
use pactfs_namespace::{Draft, ReadView};
use pactfs_replica::Leadership;
use pactfs_store::Store;
use pactfs_types::coordinator::{Outcome, Refusal, Status};
use pactfs_types::figures::Commits;
use pactfs_types::ticket::{Key, Validity};
use pactfs_types::{FilesystemId, Identity, SessionId, TxnId, User};

use crate::Config;
use crate::admission::{Applicant, Permit};
use crate::auditor::Auditor;
use crate::comparisons::Comparisons;
use crate::disk_reserve::DiskReserve;
use crate::exports::Exports;
use crate::file_leases::FileLeases;
use crate::file_locks::FileLocks;
use crate::file_pins::FilePins;
use crate::folder_leases::FolderLeases;
use crate::gate::Gate;
use crate::pins::{Inheritance, Pins};
use crate::pipeline::Pipeline;
use crate::quotas::{Hoard, Overdrafts};
use crate::revocations::StoredRevocations;
use crate::sessions::Sessions;
use crate::turns::Turns;
use crate::txn_table::{self, ServedTime};

pub(crate) struct Coordinator {
    pub host: Host,
    pub config: Arc<Config>,
    pub store: Store,
    pub leadership: Leadership,
    pub gate: Gate,
    pub pipeline: Pipeline,
    pub pins: Pins,
    pub reserve: Arc<DiskReserve>,
    pub revocations: Arc<StoredRevocations>,
    pub overdrafts: parking_lot::RwLock<Overdrafts>,
    /// By user, what their own pins keep of their removed files, if that is much beside the room that is left.
    pub hoards: parking_lot::RwLock<BTreeMap<String, Hoard>>,
    pub auditor: Auditor,
    pub sessions: Sessions,
    pub block_manager: BlockManager,
    pub ticket_key: Key,
    pub turns: Turns,
    pub file_leases: Arc<FileLeases>,
    pub file_locks: FileLocks,
    pub folder_leases: Arc<FolderLeases>,
    pub file_pins: Arc<FilePins>,
    pub commits: parking_lot::Mutex<Commits>,
    pub exports: Exports,
    pub comparisons: Comparisons,
    pub gateways: crate::tokens::Gateways,
    /// Each session that this reign has yet to hear from in full holds a share of it.
    pub inheritance: Weak<Inheritance>,
    pub took_over: Instant,
    /// The sessions of this reign have higher ids.
    pub last_earlier_session: SessionId,
    pub served_before: ServedTime,
    pub filesystem: FilesystemId,
    /// The datanodes whose last reports came from another filesystem's disks.
    pub foreign_datanodes: parking_lot::Mutex<BTreeSet<String>>,
}

impl Coordinator {
    /// Runs `change` in the sequencer; see [`Pipeline::submit`]. Refuses if it could only pile up.
    pub fn change<T, F>(self: &Arc<Self>, change: F) -> impl Future<Output = Result<T, Refusal>> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&Self, &mut Draft) -> T + Send + 'static,
    {
        let this = self.clone();
        let submitted = self.check_writable().map(|()| self.pipeline.submit(move |draft| change(&this, draft)));
        async move { Ok(submitted?.await?) }
    }

    /// As [`Self::change`], for a request that has passed no admission. Its share goes with the change, which runs even
    /// if the caller hangs up.
    pub async fn change_for<T, F>(self: &Arc<Self>, peer: &Identity, change: F) -> Result<T, Refusal>
    where
        T: Send + 'static,
        F: FnOnce(&Self, &mut Draft) -> T + Send + 'static,
    {
        let share = self.gate.admit_bookkeeping(&peer.name, 0).await;
        Ok(self.change(move |this, draft| (change(this, draft), share)).await?.0)
    }

    /// Waits until a transaction's request may begin. Those that commit and those that only run steps queue apart.
    pub async fn admit(&self, applicant: Applicant<'_>, user: &User, commits: bool) -> Result<Permit, Refusal> {
        self.check_witnessed()?;
        self.revocations.check_user(user)?;
        if commits {
            // Better refused now than after its steps have run, when a repeat could not be told from a new request.
            self.check_writable()?;
            self.check_no_rollback()?;
            return self.gate.admit_commit(applicant, &user.name).await;
        }
        self.gate.admit_read(applicant, &user.name).await
    }

    pub fn check_writable(&self) -> Result<(), Refusal> {
        if self.leadership.is_deposed() {
            Err(Refusal::NotCoordinator)
        } else if !self.leadership.is_writable() {
            Err(Refusal::Busy("too few name-replicas can write".into()))
        } else if self.pipeline.is_overloaded() {
            Err(Refusal::Busy("the coordinator has too many commits waiting".into()))
        } else {
            Ok(())
        }
    }

    /// Refuses while the rows may be old ones, and the datanodes have had no chance to raise the alarm.
    pub fn check_witnessed(&self) -> Result<(), Refusal> {
        if self.block_manager.is_cold() {
            return Err(Refusal::Busy("the namenodes have just started, and wait to hear from the datanodes".into()));
        }
        Ok(())
    }

    /// What users commit on older rows would be lost when the newer ones are put back. Sessions go on, so that they can read.
    pub fn check_no_rollback(&self) -> Result<(), Refusal> {
        self.check_witnessed()?;
        self.block_manager.advice_on_rollback().map_or(Ok(()), |advice| Err(Refusal::Busy(advice)))
    }

    pub fn add_figures(&self, status: &mut Status) {
        status.writable &= self.check_no_rollback().is_ok();
        if let Some(advice) = self.block_manager.advice_on_rollback() {
            (status.writable, status.is_rolled_back) = (false, true);
            status.advice.insert(0, advice);
        }
        if self.block_manager.is_cold() {
            let advice = "Reads and writes wait to hear from the datanodes, since only they can tell whether the namenodes have \
                          started on old disks. Start at least half of them, or `pactfs admin forget` those that are gone.";
            status.advice.push(advice.to_owned());
        }
        let foreign = self.foreign_datanodes.lock().clone();
        if let Some(first) = foreign.first() {
            status.advice.push(format!(
                "The disks of {} of the datanodes, {first} among them, belong to another filesystem. If the namenodes \
                 were started on empty folders, this one is new: stop them all, and put their folders back.",
                foreign.len()
            ));
        }
        let census = self.block_manager.census();
        status.reign = self.leadership.reign();
        status.clients_unheard = self.inheritance.strong_count() as u64;
        status.open_transactions = self.sessions.open_transactions() as u64;
        status.datanodes_live = census.live;
        status.datanodes_dead = census.dead;
        status.datanodes_sick = self.block_manager.sick_datanodes();
        status.advice.extend(status.datanodes_sick.iter().map(|(name, sickness)| sickness.advice(*name)));
        status.advice.extend(self.block_manager.advice_on_placement());
        status.advice.extend(self.block_manager.advice_on_coding());
        (status.coded_blocks, status.blocks_awaiting_coding) =
            (Some(census.coded_blocks), Some(census.blocks_awaiting_coding));
        status.under_replicated_blocks = census.under_replicated_blocks;
        (status.lost_blocks, status.blocks_one_loss_from_lost) = (census.lost_blocks, census.blocks_one_loss_from_lost);
        status.advice.extend(self.why_files_are_refused());
        if self.has_shed_lately() {
            let advice = "Disks ran short within the last day, so the oldest scheduled snapshots were deleted early. \
                          Add room, or keep fewer; see `pactfs df` and `pactfs snapshot schedule list`.";
            status.advice.push(advice.to_owned());
        }
        if census.lost_blocks > Some(0) {
            let advice = "Data is lost, unless a datanode that is down has it: some blocks have no intact copy on a live \
                          one. Start those that are down, and wipe no disk. `pactfs fsck` names the files.";
            status.advice.push(advice.to_owned());
        }
        if census.is_damaged {
            status.advice.push("Every copy of some block is corrupt. If that lasts, run `pactfs fsck`.".to_owned());
        }
        if census.blocks_one_loss_from_lost > Some(0) {
            status.advice.push("Some blocks have fewer than two copies. If that lasts, run `pactfs fsck`.".to_owned());
        }
        if census.unchecked > 0 {
            status.advice.push(format!(
                "The copies on {} of the datanodes are still being checked, so more blocks may be short. Take no disk \
                 away before `pactfs admin wait-safe` returns.",
                census.unchecked
            ));
        }
        self.gate.add_figures(status);
        if let waiting @ 1.. = self.sessions.memory.waiting() {
            status.advice.push(format!(
                "{waiting} transactions wait for the coordinator's memory, and go on as others end. If that is common, \
                 raise the namenodes' --transaction-memory."
            ));
        }
        *status.batching = self.pipeline.figures();
        status.commits = Some(Box::new(self.commits.lock().clone()));
    }

    /// What keeps even a small new file out, though other commits such as removals go on.
    pub fn why_files_are_refused(&self) -> Option<String> {
        const SMALL_FILE_ROW_BYTES: usize = 1024;
        if self.reserve.is_short_of(SMALL_FILE_ROW_BYTES) {
            let advice =
                "The namenodes' disks are too full for new files. Remove files or snapshots, or give them room.";
            return Some(advice.to_owned());
        }
        let why = match self.block_manager.check_takers().err()? {
            Refusal::Busy(why) => why,
            Refusal::Failed(error) => error.message,
            Refusal::NotCoordinator => return None,
        };
        Some(format!("No data can be written: {why}."))
    }

    /// Whether a decided batch has recorded the end of `txn`.
    pub fn has_outcome(&self, txn: TxnId) -> bool {
        txn_table::recorded(ReadView::newest(&self.store), txn).is_some()
    }

    /// Tells the block manager of an end that has been decided, so that it settles the transaction's blocks at once.
    pub fn announce_end(&self, txn: TxnId, outcome: Outcome) {
        if outcome == Outcome::Aborted {
            self.block_manager.revoke(txn);
        }
        self.block_manager.transaction_ended(txn);
    }

    /// The validity of a ticket that is issued now.
    pub fn validity(&self) -> Validity {
        Validity { reign: self.leadership.reign(), issued_ms: reign_ms(&self.host, self.took_over) }
    }

    pub fn served_time(&self) -> ServedTime {
        ServedTime(self.served_before.0 + reign_ms(&self.host, self.took_over))
    }
}

pub(crate) fn reign_ms(host: &Host, took_over: Instant) -> u64 {
    (host.now() - took_over).as_millis() as u64
}
