//! Batch scripts, on a board whose log is in memory and whose workers are models.

mod archiving;
mod backfill;
mod beside_jobs;
mod caps;
mod faults;
mod ordering;
mod polling;
mod random;
mod singletons;
mod site;
mod slow_workers;
mod terminals;
