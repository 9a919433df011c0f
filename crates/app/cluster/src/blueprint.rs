//! The administrator's record of a cluster, from which every other configuration file is made.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use pactfs_client::ClientConfig;
use pactfs_net::Authority;
use pactfs_types::config::{Address, Layout, NamenodeAddress, Roster};
use pactfs_types::site::Site;
use pactfs_types::ticket::Key;
use pactfs_types::{Identity, NodeName, Role};
use serde::{Deserialize, Serialize};

use crate::files::{check_replaceable, read_toml, write_toml};
use crate::{NodeConfig, Secrets, TimeoutsTable};

const FILE: &str = "cluster.toml";
const OTHER_NAMES_FILE: &str = "other-names.toml";

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Blueprint {
    /// Whether `cluster up` runs these nodes, on this machine.
    #[serde(default)]
    pub local: bool,
    /// The site path that the filesystem is made with, unless that is the default.
    site_path: Option<Site>,
    pub layout: Layout,
    master_key: Key,
    /// Datanodes may hold revocations that only these have signed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    former_keys: Vec<Key>,
    authority: Authority,
    nodes: Vec<NodePlan>,
    #[serde(default)]
    timeouts: TimeoutsTable,
    #[serde(skip)]
    others: OtherNames,
}

/// In a file of their own, since release 0.1.0 refuses a `cluster.toml` with fields that it does not know.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct OtherNames {
    /// The machines that have a key which may act for any user.
    mounts: Vec<NodeName>,
    /// Their keys may still exist, or may be revoked, so these names are not chosen again.
    removed: Vec<NodeName>,
    /// The cluster keeps its own list of namenodes, which outranks that of any file.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    namenodes_changed_live: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodePlan {
    pub name: NodeName,
    pub role: Role,
    /// Datanodes and workers announce themselves, so only a local cluster notes theirs.
    pub addr: Option<String>,
    /// A namenode's second address, for other namenodes and arbiters.
    pub peer_addr: Option<String>,
    /// A local worker's tasks at once.
    pub slots: Option<u32>,
    /// What a local worker's tasks may reserve.
    pub memory_bytes: Option<u64>,
    /// The user ids under which a local worker runs its tasks.
    pub task_accounts: Option<Range<u32>>,
    /// The rack of a local datanode that counts as a machine of its own.
    pub rack: Option<String>,
    /// The datanodes whose folders this one has been given.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gathered: Vec<NodeName>,
}

impl Blueprint {
    /// A cluster with fresh keys and no nodes yet.
    pub fn new(layout: Layout) -> Result<Self> {
        let (master_key, authority) = (Key(rand::random()), Authority::generate()?);
        let (site_path, former_keys, nodes, timeouts, others) = Default::default();
        Ok(Self {
            local: false,
            site_path,
            layout: layout.check()?,
            master_key,
            former_keys,
            authority,
            nodes,
            timeouts,
            others,
        })
    }

    #[must_use]
    pub fn with_site(self, site: Site) -> Self {
        Self { site_path: (site != Site::default()).then_some(site), ..self }
    }

    pub fn exists_in(dir: &Path) -> bool {
        dir.join(FILE).exists()
    }

    pub fn load(dir: &Path) -> Result<Self> {
        ensure!(
            Self::exists_in(dir),
            "{} holds no cluster; give the folder that `pactfs cluster up` or `pactfs init` was given",
            dir.display()
        );
        let others = Some(dir.join(OTHER_NAMES_FILE)).filter(|file| file.exists());
        let others = others.map(|file| read_toml(&file)).transpose()?.unwrap_or_default();
        let blueprint = Self { others, ..read_toml(&dir.join(FILE))? };
        // These two are messages as well, whose types pass over what they do not know.
        let (written, understood) = (read_toml::<toml::Table>(&dir.join(FILE))?, toml::Table::try_from(&blueprint)?);
        for table in ["layout", "authority"] {
            for key in written[table].as_table().into_iter().flat_map(toml::Table::keys) {
                ensure!(
                    understood[table].get(key).is_some(),
                    "[{table}] in {} has no setting {key}",
                    dir.join(FILE).display()
                );
            }
        }
        blueprint.layout.check().with_context(|| format!("cannot use [layout] in {}", dir.join(FILE).display()))?;
        Ok(blueprint)
    }

    pub(crate) fn file(dir: &Path) -> PathBuf {
        dir.join(FILE)
    }

    pub fn client_file(dir: &Path) -> PathBuf {
        dir.join("client.toml")
    }

    pub fn node_file(dir: &Path, name: NodeName) -> PathBuf {
        dir.join(format!("nodes/{name}.toml"))
    }

    pub fn nodes(&self) -> &[NodePlan] {
        &self.nodes
    }

    pub fn nodes_of(&self, role: Role) -> impl Iterator<Item = &NodePlan> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    pub fn node(&self, name: &str) -> Result<&NodePlan> {
        let found = self.nodes.iter().find(|node| *node.name == *name);
        found.with_context(|| format!("this cluster has no node {name}; `pactfs cluster ps` lists them"))
    }

    /// Adds a node, named as in `dn7` unless `name` is given. A namenode's peer port is the one after `addr`'s.
    pub fn add(&mut self, role: Role, name: Option<NodeName>, addr: Option<String>) -> Result<&mut NodePlan> {
        let (prefix, needs_addr) = match role {
            Role::Namenode => ("nn", true),
            Role::Arbiter => ("arb", true),
            Role::Scheduler => ("sched", true),
            Role::Datanode => ("dn", false),
            Role::Worker => ("worker", false),
            Role::Gateway => ("gw", false),
            Role::Mount => bail!("a mount is not a process of the cluster"),
            Role::User | Role::Admin => bail!("a user is not a node; use `pactfs user add`"),
        };
        ensure!(addr.is_some() || !needs_addr, "others must be told where a {} is; give its address", role.name());
        let name = self.new_name(prefix, name)?;
        let peer_addr = addr.as_deref().filter(|_| role == Role::Namenode).map(next_port).transpose()?;
        for wanted in addr.iter().chain(&peer_addr) {
            let holder =
                self.nodes.iter().find(|node| node.addr.iter().chain(&node.peer_addr).any(|had| had == wanted));
            if let Some(holder) = holder {
                bail!("{wanted} is already {}'s; give {name} another port (a namenode takes two)", holder.name);
            }
        }
        let (slots, memory_bytes, task_accounts, rack, gathered) = Default::default();
        self.nodes.push(NodePlan { name, role, addr, peer_addr, slots, memory_bytes, task_accounts, rack, gathered });
        Ok(self.nodes.last_mut().expect("it was just added"))
    }

    pub fn remove(&mut self, name: &str) -> Result<NodePlan> {
        let removed = self.node(name)?.clone();
        self.nodes.retain(|node| node.name != removed.name);
        self.others.removed.push(removed.name);
        Ok(removed)
    }

    pub fn next_namenode_name(&self) -> Result<NodeName> {
        self.new_name("nn", None)
    }

    /// The running cluster has changed its namenodes.
    pub fn note_live_change(&mut self) {
        self.others.namenodes_changed_live = true;
    }

    /// Refuses a role whose nodes can no longer be added and removed by changing files.
    pub fn check_files_decide(&self, role: Role) -> Result<()> {
        ensure!(
            role != Role::Namenode || !self.others.namenodes_changed_live,
            "this cluster keeps its own list of namenodes; use `pactfs node join` or `pactfs node retire`"
        );
        Ok(())
    }

    /// Takes the datanode `other` out, and lets the datanode `name` serve its disks.
    pub fn gather(&mut self, name: NodeName, other: NodeName) -> Result<()> {
        if self.node(&name)?.gathered.contains(&other) {
            return Ok(());
        }
        ensure!(name != other, "{name} has its own disks already; name only the others after it");
        for name in [name, other] {
            ensure!(self.node(&name)?.role == Role::Datanode, "{name} is not a datanode");
        }
        let theirs = self.remove(&other)?.gathered;
        let node = self.nodes.iter_mut().find(|node| node.name == name).expect("it has just been found");
        node.gathered.extend(theirs.into_iter().chain([other]));
        Ok(())
    }

    /// Nodes that are started with files saved from now on refuse every key that the user has been given so far.
    pub fn revoke_user(&mut self, name: &str) -> Result<()> {
        ensure!(name != "admin", "the administrator's file can make any other key, so run `pactfs node rekey`");
        Ok(self.authority.revoke(&Identity::new(Role::User, name))?)
    }

    /// The same for a node, whose own next file has a key that is good.
    pub fn revoke_node(&mut self, name: &str) -> Result<()> {
        let role = self.node(name)?.role;
        ensure!(
            !matches!(role, Role::Namenode | Role::Datanode),
            "{name}'s file also has the key to all blocks, which other nodes share, so run `pactfs node rekey`"
        );
        Ok(self.authority.revoke(&Identity::new(role, name))?)
    }

    /// Replaces the keys from which all others are made. Nothing in the nodes' folders depends on them.
    pub fn rekey(&mut self) -> Result<()> {
        self.authority = self.authority.successor()?;
        self.renew_master_key();
        Ok(())
    }

    pub fn add_mount(&mut self, name: Option<NodeName>) -> Result<NodeName> {
        let name = self.new_name("mount", name)?;
        self.others.mounts.push(name);
        Ok(name)
    }

    /// `None` if no mount has this name.
    pub fn remove_mount(&mut self, name: &str) -> Option<NodeName> {
        let removed = self.others.mounts.remove(self.others.mounts.iter().position(|mount| **mount == *name)?);
        self.others.removed.push(removed);
        Some(removed)
    }

    /// Whether a key was ever made for a node or mount of this name.
    pub fn has_issued(&self, name: NodeName) -> bool {
        self.names().chain(&self.others.removed).any(|issued| *issued == name)
    }

    /// Whether this name was in use, and no longer is.
    pub fn has_removed(&self, name: NodeName) -> bool {
        self.others.removed.contains(&name) && self.names().all(|taken| *taken != name)
    }

    fn names(&self) -> impl Iterator<Item = &NodeName> {
        self.nodes.iter().flat_map(|node| node.gathered.iter().chain([&node.name])).chain(&self.others.mounts)
    }

    fn new_name(&self, prefix: &str, wanted: Option<NodeName>) -> Result<NodeName> {
        let numbers =
            self.names().chain(&self.others.removed).filter_map(|name| name.strip_prefix(prefix)?.parse::<u32>().ok());
        let name =
            wanted.map_or_else(|| format!("{prefix}{}", u64::from(numbers.max().unwrap_or(0)) + 1).parse(), Ok)?;
        ensure!(name.adder().is_none(), "only a disk's name has a dot; use letters, digits, - and _");
        ensure!(
            self.names().all(|taken| *taken != name),
            "this cluster already has a node {name}; choose another name"
        );
        Ok(name)
    }

    /// Replaces the key from which those of tickets and receipts derive.
    pub fn renew_master_key(&mut self) {
        self.former_keys.push(std::mem::replace(&mut self.master_key, Key(rand::random())));
    }

    pub fn roster(&self) -> Roster {
        let addresses = |role| {
            self.nodes_of(role).filter_map(|node| Some(Address { name: node.name, addr: node.addr.clone()? })).collect()
        };
        let namenode = |node: &NodePlan| {
            Some(NamenodeAddress { name: node.name, addr: node.addr.clone()?, peer_addr: node.peer_addr.clone()? })
        };
        Roster {
            namenodes: self.nodes_of(Role::Namenode).filter_map(namenode).collect(),
            arbiters: addresses(Role::Arbiter),
            schedulers: addresses(Role::Scheduler),
        }
    }

    /// Whether it is fit to be saved in `dir`.
    pub fn check(&self, dir: &Path) -> Result<()> {
        ensure!(
            self.nodes_of(Role::Namenode).count() >= 2,
            "no commit is acknowledged by fewer than 2 namenodes; give at least 2, and 3 to ride out a failure"
        );
        self.timeouts.check().map(drop).with_context(|| format!("cannot use {}", dir.join(FILE).display()))
    }

    /// Writes every file, unless one holds another cluster's keys. Certificates that were issued earlier stay good, unless they have been revoked.
    pub fn save(&self, dir: &Path) -> Result<()> {
        self.check(dir)?;
        self.check_holds_no_other_keys(dir)?;
        let roster = self.roster();
        for node in &self.nodes {
            write_toml(&Self::node_file(dir, node.name), &self.config_of(node, &roster)?)?;
        }
        for &name in &self.others.mounts {
            let credentials = self.authority.issue(&Identity::new(Role::Mount, &name))?;
            write_toml(
                &Self::node_file(dir, name),
                &ClientConfig { roster: roster.clone(), credentials, authority: None },
            )?;
        }
        let credentials = self.authority.issue(&Identity::new(Role::Admin, "admin"))?;
        let administrator = ClientConfig { roster, credentials, authority: Some(self.authority.clone()) };
        write_toml(&Self::client_file(dir), &administrator)?;
        if self.others != OtherNames::default() {
            write_toml(&dir.join(OTHER_NAMES_FILE), &self.others)?;
        }
        // This comes last, so a crash in the first save leaves a folder that holds no cluster.
        write_toml(&dir.join(FILE), self)
    }

    /// Writes one node's file, and no other.
    pub fn save_file_of(&self, dir: &Path, name: NodeName) -> Result<()> {
        self.check_holds_no_other_keys(dir)?;
        write_toml(&Self::node_file(dir, name), &self.config_of(self.node(&name)?, &self.roster())?)
    }

    fn check_holds_no_other_keys(&self, dir: &Path) -> Result<()> {
        let (id, is_new) = (self.authority.cluster_id(), !Self::exists_in(dir));
        let mut files = vec![Self::client_file(dir)];
        if is_new {
            files.push(dir.join(FILE));
            files.extend(fs::read_dir(dir.join("nodes")).into_iter().flatten().flatten().map(|entry| entry.path()));
        } else {
            files.extend(self.names().map(|&name| Self::node_file(dir, name)));
        }
        // A node's file reads as a client's too. One that is damaged is ours to mend, if the folder is.
        let is_ours =
            |text: &str| toml::from_str(text).map_or(!is_new, |it: ClientConfig| it.credentials.cluster_id() == id);
        files.iter().try_for_each(|file| check_replaceable(file, is_ours))
    }

    fn config_of(&self, node: &NodePlan, roster: &Roster) -> Result<NodeConfig> {
        let secrets = match node.role {
            Role::Namenode => {
                Some(Secrets::Namenode { master_key: self.master_key.clone(), former_keys: self.former_keys.clone() })
            }
            Role::Datanode => Some(Secrets::Datanode {
                ticket_key: self.master_key.for_tickets(),
                receipt_key: self.master_key.for_receipts_of(node.name),
                gathered: node.gathered.iter().map(|&name| (name, self.master_key.for_receipts_of(name))).collect(),
            }),
            _ => None,
        };
        let credentials = self.authority.issue(&Identity::new(node.role, &node.name))?;
        let datanodes = self.nodes_of(Role::Datanode).filter(|_| node.role == Role::Namenode);
        Ok(NodeConfig {
            name: node.name,
            datanodes: datanodes.map(|datanode| datanode.name).collect(),
            site_path: self.site_path.clone().filter(|_| node.role == Role::Namenode),
            layout: self.layout,
            roster: roster.clone(),
            credentials,
            secrets,
            timeouts: self.timeouts.clone(),
        })
    }
}

fn next_port(addr: &str) -> Result<String> {
    let next = addr.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse::<u16>().ok()?.checked_add(1)?)));
    let (host, port) = next.with_context(|| format!("{addr:?} is not an address; write HOST:PORT"))?;
    Ok(format!("{host}:{port}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_node_gets_only_the_keys_that_it_needs() {
        let dir = tempfile::tempdir().unwrap();
        let mut blueprint = Blueprint::new(Layout::default()).unwrap();
        let roles = [Role::Namenode, Role::Namenode, Role::Arbiter, Role::Datanode, Role::Scheduler, Role::Worker];
        for (machine, role) in roles.into_iter().enumerate() {
            blueprint.add(role, None, Some(format!("machine{machine}:7000"))).unwrap();
        }
        blueprint.save(dir.path()).unwrap();

        let master_key = toml::Value::try_from(&blueprint.master_key).unwrap();
        for node in Blueprint::load(dir.path()).unwrap().nodes() {
            let file = Blueprint::node_file(dir.path(), node.name);
            let text = fs::read_to_string(&file).unwrap();
            assert_eq!(text.contains(master_key.as_str().unwrap()), node.role == Role::Namenode);
            assert_eq!(text.matches("BEGIN PRIVATE KEY").count(), 1);
            assert_eq!(NodeConfig::load(&file).unwrap().credentials.identity().unwrap().role, node.role);
        }
    }

    #[test]
    fn a_namenode_takes_two_ports() {
        let mut blueprint = Blueprint::new(Layout::default()).unwrap();
        blueprint.add(Role::Namenode, None, Some("a:7000".into())).unwrap();
        let refusal = blueprint.add(Role::Arbiter, None, Some("a:7001".into())).unwrap_err();
        assert!(refusal.to_string().starts_with("a:7001 is already nn1's"), "{refusal}");
    }
}
