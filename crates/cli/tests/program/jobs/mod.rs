//! Jobs, run by the real program on clusters of real processes.

mod accounts;
mod answers;
mod authorship;
mod blocking;
mod bounds;
#[cfg(target_arch = "x86_64")]
mod courier;
mod crashes;
mod cut_links;
mod data;
mod doomed;
mod endings;
mod inputs;
mod joining;
mod lasting;
mod late_cancelling;
mod limits;
mod lost_runs;
mod moves;
mod names;
mod outputs;
mod processes;
mod removals;
mod resuming;
mod rewriting;
mod rig;
mod rights;
mod scheduling;
mod sealing;
mod staleness;
mod system_folder;
mod tampering;
mod wakeful;
mod wholeness;
