//! What the commands that report have in common.

pub mod columns;
pub mod job;
pub mod nodes;
