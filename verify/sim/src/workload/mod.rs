//! The random workloads: what clients do, and what their tasks' commands do.

pub mod batch_users;
pub mod batch_worker;
pub mod commands;
pub mod job_users;
pub mod open_files;
pub mod paths;
pub mod readers;
pub mod transactions;
