//! A cluster's configuration and keys, and whole clusters of processes on one machine.
//!
//! Both live in one folder. A [`Blueprint`] writes the first four entries, and a [`LocalCluster`] the rest:
//!
//! | entry | what | who may have it |
//! |---|---|---|
//! | `cluster.toml` | every node, and the keys from which all others are made | the administrator |
//! | `other-names.toml` | mounts' keys and removed nodes, once there are any | the administrator |
//! | `client.toml` | the administrator's credentials | the administrator |
//! | `nodes/NAME.toml` | one node's [`NodeConfig`], with only the keys that it needs | that node |
//! | `logs/NAME.log`, `run/NAME.pid` | what a local node printed, and its process | |
//! | `NAME/` | a local node's data, and nothing else: wiping it is the loss of a disk | |
//!
//! Everything here blocks, and may be called with or without a tokio runtime.

#![deny(unsafe_code)]

mod blueprint;
mod executors;
mod files;
mod local;
mod node_config;
mod own_folder;
mod ports;
#[expect(unsafe_code, reason = "it starts a session between fork and exec")]
mod process;
mod ready;
mod timeouts;

pub use blueprint::{Blueprint, NodePlan};
pub use executors::register_executor;
pub use local::{ClusterShape, LocalCluster, NO_SCHEDULE_VARIABLE, NodeStatus, OPEN_TOP_FOLDER_VARIABLE};
pub use node_config::{NodeConfig, Secrets};
pub use timeouts::{Timeouts, TimeoutsTable};

pub use crate::files::{PrivateDraft, check_replaceable, lock, write_private, write_toml};
pub use crate::own_folder::make_own_folder;
