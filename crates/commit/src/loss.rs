//! Finding the one process that is losing packets, from the gaps between heartbeats.
//!
//! TCP turns loss into pauses, which double until one of them is a stall. A vote that is late shows that when a follower
//! is at fault, but a coordinator sees only that everyone is late. So each process reports whose heartbeats keep coming
//! late, on the connection that carries nothing else. The process at fault is the one that all such links have in common.

use std::time::Duration;

use pactfs_types::NodeName;

use crate::context::Context;
use crate::{MEMBERS_MIN, Namenode};

/// A link stutters if it has paused twice in this time.
const WINDOW: Duration = Duration::from_secs(3);

/// The pauses in one peer's heartbeats.
#[derive(Default)]
pub struct Pauses {
    beat_at: Option<Duration>,
    /// When the last two were noticed, the older first.
    noticed_at: [Option<Duration>; 2],
}

impl Pauses {
    pub fn note_heartbeat(&mut self, cx: &Context) {
        self.beat_at = Some(cx.now);
    }

    /// A long pause counts as two. Our own adds only two heartbeats to [`Context::now`], and so counts as none.
    pub fn tick(&mut self, cx: &Context) {
        let Some(beat_at) = self.beat_at else { return };
        let is_counted = self.noticed_at[1] > Some(beat_at);
        if cx.since(beat_at) > if is_counted { cx.settings.stall } else { cx.settings.heartbeat * 7 / 2 } {
            self.noticed_at = [self.noticed_at[1], Some(cx.now)];
            self.beat_at.take_if(|_| is_counted);
        }
    }

    pub fn stutters(&self, cx: &Context) -> bool {
        self.noticed_at[0].is_some_and(|at| cx.since(at) < WINDOW)
    }
}

impl Namenode {
    /// Declares this namenode slow if it is the one that loses packets, and the others can do without it.
    pub(crate) fn check_own_links(&mut self) {
        let (me, detector, cx) = (self.cx.me.name, &self.detector, &self.cx);
        let can_be_spared = detector.last_said_fit() >= MEMBERS_MIN;
        // A process that is short of processors stutters too, and so would its successor under the same load.
        let is_busy = cx.held_up_at.is_some_and(|at| cx.since(at) < WINDOW);
        if !can_be_spared || is_busy {
            return;
        }
        let mut ours: Vec<NodeName> = detector.stuttering(cx);
        for heard in detector.heard() {
            match heard.report.stuttering.as_slice() {
                [] => {}
                [name] if *name == me => ours.push(heard.process.name),
                _ => return,
            }
        }
        ours.sort_unstable();
        ours.dedup();
        if ours.len() >= 2 {
            self.stand_down(format_args!("it is losing packets, to judge by its links with {ours:?}"));
        }
    }
}
