//! Stand-ins for all that `pactfs-host` takes from a machine. Nothing here knows what runs on them.

mod disk;
mod executor;
mod image;
mod network;
mod process;

pub use disk::SimDisk;
pub use executor::{Executor, whereabouts};
pub use image::Image;
pub use network::{Cut, Fabric, Fate, Passage, Weather};
pub use process::{Environment, Process};
