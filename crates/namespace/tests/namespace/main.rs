//! The namespace through its public interface, over a store in memory.

mod bad_input;
mod block_life;
mod conflicts;
mod costs;
mod finding;
mod harness;
mod held;
mod isolation;
mod keeping;
mod lasting;
mod links;
mod merging;
mod model;
mod operations;
mod permissions;
mod racing_links;
mod random;
mod removal;
mod scattered;
mod script;
mod snapshots;
mod stalls;
mod versions;
