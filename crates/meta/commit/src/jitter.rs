//! An adaptive timeout for the failure detector, as in accrual detectors: a peer may be silent for longer while heartbeats
//! have lately been late.
//!
//! Overload makes heartbeats a little late well before it makes one very late, whereas a pause or a cut comes unannounced.

use std::time::Duration;

use crate::Settings;
use crate::context::MachineContext;
use crate::outliers::Peak;

const MARGIN: u32 = 3;
const HALF_LIFE_S: u64 = 10;

/// The worst recent lateness of any peer's heartbeat, or of our own tick.
#[derive(Default)]
pub struct Jitter(Peak<HALF_LIFE_S>);

impl Jitter {
    /// What no limit would have outlasted was a fault, and says nothing of the next heartbeat.
    pub fn note_heartbeat(&mut self, lateness: Duration, cx: &MachineContext) {
        if lateness < cx.settings.silence {
            self.0.note(lateness, cx);
        }
    }

    /// Whatever held us up, however long, may be holding up our peers still.
    pub fn note_tick(&mut self, cx: &MachineContext) {
        self.0.note(cx.tick_lateness.min(cx.settings.silence), cx);
    }

    pub fn silence_limit(&self, cx: &MachineContext) -> Duration {
        let Settings { silence, calm_silence, .. } = cx.settings;
        calm_silence.map_or(silence, |calm| silence.min(calm + self.0.get(cx) * MARGIN))
    }
}
