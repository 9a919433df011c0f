//! What one node is told in its file. Its addresses and data folder are flags, since they belong to its machine.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use pactfs_net::Credentials;
use pactfs_types::NodeName;
use pactfs_types::config::{Layout, Roster};
use pactfs_types::site::Site;
use pactfs_types::ticket::Key;
use serde::{Deserialize, Serialize};

use crate::TimeoutsTable;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub name: NodeName,
    /// Only in a namenode's file. No filesystem is made until all of these have said that they have none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub datanodes: Vec<NodeName>,
    /// Only in a namenode's file, and only if it is not the default. It counts only when the filesystem is made.
    pub site_path: Option<Site>,
    pub layout: Layout,
    pub roster: Roster,
    /// These state the node's role.
    pub credentials: Credentials,
    pub secrets: Option<Secrets>,
    /// Last, so that a line added to the file lands in it.
    #[serde(default)]
    pub timeouts: TimeoutsTable,
}

/// The keys for tickets and receipts. Other roles get none.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Secrets {
    Namenode {
        master_key: Key,
        /// The master keys that it has replaced, by which datanodes may still prove a revocation.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        former_keys: Vec<Key>,
    },
    Datanode {
        ticket_key: Key,
        receipt_key: Key,
        /// Those of the receipts of other datanodes, whose folders it has been given.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        gathered: BTreeMap<NodeName, Key>,
    },
}

impl NodeConfig {
    pub fn load(file: &Path) -> Result<Self> {
        let config: Self = crate::files::read_toml(file)?;
        config.timeouts.check().with_context(|| format!("cannot use {}", file.display()))?;
        Ok(config)
    }
}
