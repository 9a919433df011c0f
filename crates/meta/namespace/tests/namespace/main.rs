//! The namespace through its public interface, over a store in memory.

mod attributes;
mod bad_input;
mod block_life;
mod conflicts;
mod harness;
mod isolation;
mod merging;
mod model;
mod operations;
mod permissions;
mod quotas;
mod random;
mod removal;
mod script;
mod snapshots;
mod costs;
mod finding;
mod held;
mod keeping;
mod lasting;
mod links;
mod racing_links;
mod scattered;
mod stalls;
mod versions;
