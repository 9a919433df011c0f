//! The random workloads: what clients do, and what their tasks' commands do.

pub mod commands;
pub mod job_users;
pub mod readers;
pub mod transactions;
