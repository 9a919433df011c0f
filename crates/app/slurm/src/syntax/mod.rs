//! How Slurm spells values, in flags and in reports.

pub mod array;
pub mod dependency;
pub mod duration;
pub mod gres;
pub mod memory;
pub mod moment;
pub mod signal;
