//! Jobs, run by the real program on clusters of real processes.

mod answers;
mod crashes;
mod cut_links;
mod endings;
mod lost_runs;
mod rig;
mod rights;
