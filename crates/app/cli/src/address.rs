//! Nodes' addresses as operators write them, with a port or without.

use pactfs_types::Role;

pub fn default_port(role: Role) -> u16 {
    match role {
        Role::Namenode => 7000,
        Role::Arbiter => 7002,
        Role::Datanode => 7003,
        Role::Scheduler => 7004,
        Role::Gateway => 7006,
        Role::Worker | Role::User | Role::Admin | Role::Mount => 7005,
    }
}

pub fn split_addr(addr: &str) -> Option<(&str, u16)> {
    addr.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)))
}

/// Adds `port` to an address that has none.
pub fn with_port(addr: &str, port: u16) -> String {
    if split_addr(addr).is_some() { addr.to_owned() } else { format!("{addr}:{port}") }
}
