//! Jobs, run by the real program on clusters of real processes.

mod answers;
#[cfg(target_arch = "x86_64")]
mod courier;
mod crashes;
mod cut_links;
mod data;
mod doomed;
mod draining;
mod endings;
mod inputs;
mod limits;
mod lost_runs;
mod names;
mod outputs;
mod processes;
mod resuming;
mod revoking;
mod rig;
mod rights;
mod scheduling;
mod sealing;
mod tampering;
mod accounts;
mod authorship;
mod blocking;
mod bounds;
mod joining;
mod lasting;
mod late_cancelling;
mod moves;
mod removals;
mod rewriting;
mod staleness;
mod system_folder;
mod wakeful;
mod wholeness;
