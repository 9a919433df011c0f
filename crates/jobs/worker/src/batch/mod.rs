//! Running batch scripts, as `sbatch` submits them.
//!
//! Each run has a FUSE mount of its own at the site path. A supervisor mounts it in its own namespace, and this process serves it.
//! All that a run writes goes through one client, which has nothing but the run's warrant. So when the scheduler ends that warrant
//! the run can write no more, whatever becomes of this worker.
//!
//! | module | owns |
//! |---|---|
//! | `runner` | what all runs share, and one run from its order to its report |
//! | `everyday`, `atomic` | an ordinary run, and one that is one transaction |
//! | `process` | a run's folder, environment, mount and process |
//! | `cpus` | which of the machine's CPUs it runs on |
//! | `own_logs` | the logs that an atomic run writes within its transaction |
//! | `trouble` | errors that its commands have met |
//! | `steps` | whether each step's work was saved |
//! | `home` | results that it has left in its temporary home |
//! | `alarms` | its time limit and its signals |
//! | `socket`, `link` | the two ends of the socket by which its commands act with its rights |

mod alarms;
mod atomic;
mod cpus;
mod everyday;
mod home;
pub(crate) mod link;
mod own_logs;
mod process;
pub(crate) mod runner;
mod socket;
mod steps;
mod trouble;
