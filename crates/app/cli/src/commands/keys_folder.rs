//! The folder that `init` or `cluster up` wrote, as the commands that change it share it.

use std::fs::File;
use std::path::Path;

use anyhow::Result;
use pactfs_cluster::{Blueprint, LocalCluster, NodePlan, lock};
use pactfs_types::Role;

/// Keeps other commands from changing the folder's files until the lock is dropped.
pub(super) fn load_locked(dir: &Path) -> Result<(Blueprint, File)> {
    // First, for what it says of a folder that holds no cluster, or that others could have changed.
    local_cluster(&Blueprint::load(dir)?, dir)?;
    let lock = lock(dir)?;
    Ok((Blueprint::load(dir)?, lock))
}

pub(super) fn local_cluster(blueprint: &Blueprint, dir: &Path) -> Result<Option<LocalCluster>> {
    blueprint.local.then(|| LocalCluster::open(dir, &std::env::current_exe()?)).transpose()
}

pub(super) fn not_yet_obeyed(name: &str, first: &str) -> String {
    format!(
        "The keys that {name} has had are revoked in every node's file, but each node takes them until it restarts. \
         Hand out the files, and restart all nodes one at a time, beginning with {first} and the schedulers."
    )
}

pub(super) fn start_command(dir: &Path, node: &NodePlan) -> String {
    let has_disk = matches!(node.role, Role::Namenode | Role::Datanode | Role::Worker);
    let data = if has_disk { format!(" --data /var/lib/pactfs/{}", node.name) } else { String::new() };
    let place = match &node.addr {
        _ if node.role == Role::Worker => " --task-accounts 60000-60999   # as root, with ids that are unused".into(),
        Some(addr) => format!("   # on {addr}"),
        None => String::new(),
    };
    format!("  pactfs {} --config {}{data}{place}\n", node.role.name(), Blueprint::node_file(dir, node.name).display())
}

pub(super) fn start_advice(blueprint: &Blueprint, dir: &Path, node: &NodePlan) -> String {
    let name = node.name;
    match blueprint.local {
        true => format!("Added {name}. It starts with:\n  pactfs cluster start --dir {} {name}\n", dir.display()),
        false => format!("Added {name}. Give it its file, and run:\n{}", start_command(dir, node)),
    }
}
