//! The state machines alone, on a pretended network and disks: races that we can name, and random ones.

mod disks;
mod joining;
mod node;
mod promises;
mod races;
mod random;
mod sick;
mod world;
