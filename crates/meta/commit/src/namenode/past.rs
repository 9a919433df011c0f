//! What a namenode knows to have been committed, and will not go back on.
//!
//! The protocol survives one lost disk, and beyond that would take whatever logs it finds. These rules make it wait
//! instead, wherever somebody can tell. They only keep namenodes out of a group, which is always safe, and while the
//! protocol's assumption holds they keep out nobody.

use std::time::Duration;

use pactfs_types::NodeName;

use crate::{Epoch, Message, NamenodeMachine, Past, Standing};

/// Longer than the pause while a connection to a silent peer is replaced.
const STRANGER_TIME: Duration = Duration::from_secs(10);

impl NamenodeMachine {
    /// Whether `message` shows that its sender holds another filesystem. To us such a one is as good as down.
    pub(crate) fn is_from_stranger(&mut self, from: NodeName, message: &Message) -> bool {
        let theirs = match message {
            Message::Heartbeat { report, .. } => report.disk.map(|disk| disk.past),
            Message::Probed { answer: Some(answer), .. } => answer.report.disk.map(|disk| disk.past),
            Message::Sealed { reply, .. } => reply.disk.map(|disk| disk.past),
            Message::Seal { standing, .. } | Message::SealUnderList { standing, .. } => Some(standing.decided.into()),
            _ => None,
        };
        let Some(theirs) = theirs else { return false };
        let is_stranger = theirs.is_foreign_to(self.member.past());
        if is_stranger {
            self.detector.forget(from);
            if self.strangers.insert(from, (theirs, self.cx.now)).is_none() {
                tracing::error!(peer = %from, "it holds another filesystem than ours, and is ignored");
            }
        } else {
            self.strangers.remove(&from);
        }
        is_stranger
    }

    /// What each running namenode has said, ourselves and strangers included.
    pub(crate) fn pasts(&self) -> impl Iterator<Item = (NodeName, Past)> + Clone {
        let strangers = self.strangers.iter().filter(|(_, (_, at))| self.cx.since(*at) < STRANGER_TIME);
        let heard = self.detector.heard().filter_map(|heard| Some((heard.process.name, heard.report.disk?.past)));
        let others = heard.chain(strangers.map(|(name, (past, _))| (*name, *past)));
        [(self.cx.me.name, self.member.past())].into_iter().chain(others)
    }

    /// Whether we may copy from a namenode with this past. An empty one does not choose between two filesystems, but
    /// goes with the one that is served.
    pub(crate) fn may_copy(&self, theirs: Past) -> bool {
        let ours = self.member.past();
        let mut served = self.detector.heard().filter(|it| it.report.serving.is_some()).filter_map(|it| it.report.disk);
        let is_undisputed = ours.origin != Epoch::default()
            || self.pasts().all(|(_, past)| !past.is_foreign_to(theirs))
            || served.any(|disk| disk.past.origin == theirs.origin);
        !theirs.is_foreign_to(ours) && is_undisputed
    }

    /// `source` has decided other batches in the place of those that we asked with.
    pub fn note_apart(&mut self, source: NodeName, asked_with: &Standing) {
        if self.member.apart_at.replace(asked_with.decided) != Some(asked_with.decided) {
            tracing::error!(peer = %source, "it lacks commits that we have, and has made others; we take nothing from it");
        }
    }

    /// Whether we are a member of an active view, and hold again all that we ever knew of.
    pub fn has_rejoined(&self) -> bool {
        let is_seated = self.acceptor.history().active.as_ref().is_some_and(|view| view.members.contains(&self.cx.me));
        is_seated && self.member.past().position == self.decided()
    }

    /// Whether a later view serves without us, from sound disks that hold all that we ever knew of.
    pub fn is_outlived(&self) -> bool {
        let is_sound = |name: &NodeName| {
            let disk = self.detector.reach(*name).and_then(|heard| heard.report.disk);
            disk.is_some_and(|disk| disk.damage.is_none() && self.member.past().is_within(disk.past))
        };
        let mut served = self.detector.reachable().filter_map(|heard| heard.report.serving.as_ref());
        !self.member.is_apart()
            && served
                .any(|view| view.epoch > self.member.stored().log_epoch() && view.member_names().iter().all(is_sound))
    }
}
