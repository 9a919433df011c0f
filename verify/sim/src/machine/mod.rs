//! Stand-ins for all that `pactfs-host` takes from a machine. Nothing here knows what runs on them.

mod disk;
mod executor;
mod image;
mod network;
mod process;

pub use disk::SimDisk;
pub use executor::{Executor, running_task};
pub use image::Image;
#[cfg(test)]
pub use network::Severed;
pub use network::{Fabric, Fate, LinkCut, Passage, Weather};
pub use process::{Environment, Process};
