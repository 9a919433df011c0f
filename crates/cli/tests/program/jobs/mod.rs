//! Jobs, run by the real program on clusters of real processes.

mod answers;
mod crashes;
mod endings;
mod rig;
mod rights;
