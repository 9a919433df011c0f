//! The metadata server. A namenode is a name-replica that also serves clients and datanodes while it is the
//! coordinator.
//!
//! Everything that a coordinator holds in memory lasts for one *reign*, its unbroken time in office. What must outlast
//! that is either in replicated rows (sessions, outcomes, named snapshots, file leases) or comes back from clients
//! (open transactions and their snapshots). So the cost of a failover does not grow with the namespace.
//!
//! To follow a commit, read `requests/execute.rs` from top to bottom, and then `pipeline/mod.rs`. Each of these parts
//! imports only those below it:
//!
//! | part | owns |
//! |---|---|
//! | `node` | the server, and the requests that any namenode answers, queries among them |
//! | `takeover` | building a coordinator when this namenode is elected |
//! | `requests`, `upkeep` | what a coordinator does when asked and unasked |
//! | `reading` | the parts of a query or a cache's listing that are the same at every namenode |
//! | `tokens` | the rows of S3 keys and links |
//! | `coordinator` | the parts that one reign consists of |
//! | `gate` | what a request waits for before it is run or sequenced, and counting it against its user's allowance |
//! | `file_leases`, `file_locks`, `allowance` | leases and locks on open files, and what one user may cost the sequencer and the disks |
//! | `folder_leases`, `kept_listings` | which machines cache which folders, and recalling those before a commit; the listings that they share |
//! | `sessions`, `progress` | open sessions and transactions, in memory |
//! | `memory`, `silence` | what open transactions may hold, and who waits for it; how long a client has been silent |
//! | `exports` | the checkpoints that are being read into backups |
//! | `pipeline` | group commit |
//! | `admission`, `disk_reserve`, `quotas`, `turns`, `pins`, `txn_table`, `rights` | overload, full disks, uncommitted blocks, starvation, snapshots in use, outcomes, roles |
//! | `file_pins` | the versions that open files keep, and telling their readers of changes |
//! | `last_room` | sharing the last room on full disks among users |
//! | `auditor` | what goes into the audit log |
//! | `revocations`, `registry` | the list of revoked keys, and the rows of users and revoked nodes |

#![forbid(unsafe_code)]

mod acting;
mod admission;
mod allowance;
mod auditor;
mod comparisons;
mod config;
mod coordinator;
mod disk_reserve;
mod exports;
mod file_leases;
mod file_locks;
mod file_pins;
mod folder_leases;
mod gate;
mod kept_listings;
mod last_room;
mod memory;
mod namenode_channels;
mod node;
mod pins;
mod pipeline;
mod progress;
mod quotas;
mod reading;
mod registry;
mod requests;
mod revocations;
mod rights;
mod sessions;
mod silence;
mod takeover;
mod tokens;
mod turns;
mod txn_table;
mod upkeep;

pub use config::Config;
pub use node::{Namenode, PeerSide, VitalSide};
pub use txn_table::has_ended;
