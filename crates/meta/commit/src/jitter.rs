//! An adaptive timeout for the failure detector, as in accrual detectors: a peer may be silent for longer while heartbeats
//! have lately been late.
//!
//! Overload makes heartbeats a little late well before it makes one very late, whereas a pause or a cut comes unannounced.
//! So a little lateness anywhere gives every peer more time. A lone pause says nothing of the others, and gives only its
//! own process more. A second soon after it is taken for overload.

use std::time::Duration;

use crate::Settings;
use crate::context::MachineContext;
use crate::outliers::Peak;

const MARGIN: u32 = 3;
const HALF_LIFE_S: u64 = 10;
/// More than can have been on their way when a peer was paused together with us.
const BEATS_OF_ONE_AWAKE: u8 = 3;

/// The worst recent lateness of any peer's heartbeat or of our own tick.
#[derive(Default)]
pub struct Jitter {
    /// What counts for every peer.
    shared: Peak<HALF_LIFE_S>,
    pauses: Peak<HALF_LIFE_S>,
}

/// What is known of one peer alone.
#[derive(Default)]
pub struct PeerJitter {
    lateness: Peak<HALF_LIFE_S>,
    beats_since_tick: u8,
    /// Whatever paused us may be holding it still, until it has sent so many more heartbeats.
    beats_owed: u8,
    /// We have been paused since its last heartbeat.
    is_gap_ours: bool,
}

/// Whether this much lateness would make a process a suspect in a calm cluster.
fn is_pause(lateness: Duration, Settings { calm_silence, heartbeat, tick, .. }: &Settings) -> bool {
    calm_silence.is_some_and(|calm| lateness + *heartbeat + 2 * *tick > calm)
}

impl Jitter {
    pub fn note_heartbeat(&mut self, from: &mut PeerJitter, lateness: Duration, cx: &MachineContext) {
        from.beats_since_tick = from.beats_since_tick.saturating_add(1);
        from.beats_owed = from.beats_owed.saturating_sub(1);
        // What no limit would have outlasted was a fault, and says nothing of the next heartbeat.
        if !std::mem::take(&mut from.is_gap_ours) && lateness < cx.settings.silence {
            from.lateness.note(lateness, cx);
            self.note(lateness, cx);
        }
    }

    pub fn note_tick<'a>(&mut self, peers: impl Iterator<Item = &'a mut PeerJitter>, cx: &MachineContext) {
        let was_paused = is_pause(cx.tick_lateness, &cx.settings);
        self.note(cx.tick_lateness.min(cx.settings.silence), cx);
        for peer in peers {
            let beats = std::mem::take(&mut peer.beats_since_tick);
            if was_paused {
                (peer.beats_owed, peer.is_gap_ours) = (BEATS_OF_ONE_AWAKE.saturating_sub(beats), true);
            }
        }
    }

    /// A pause counts for all only as far as earlier ones are still remembered.
    fn note(&mut self, lateness: Duration, cx: &MachineContext) {
        if is_pause(lateness, &cx.settings) {
            self.shared.note(lateness.min(self.pauses.get(cx)), cx);
            self.pauses.note(lateness, cx);
        } else {
            self.shared.note(lateness, cx);
        }
    }

    pub fn silence_limit(&self, peer: &PeerJitter, cx: &MachineContext) -> Duration {
        let Settings { silence, calm_silence, .. } = cx.settings;
        let lateness = self.shared.get(cx).max(peer.lateness.get(cx));
        calm_silence.filter(|_| peer.beats_owed == 0).map_or(silence, |calm| silence.min(calm + lateness * MARGIN))
    }
}
