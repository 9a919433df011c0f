//! The commit protocol's safety invariants, checked from the messages between namenodes.
//!
//! Clients notice a broken guarantee only if the batch that is lost held a commit of theirs, and often only after one
//! more crash. These checks fail at once. S1, S2 and S4 are as in `verify/model/PROTOCOL.md`.

use std::collections::BTreeMap;

use pactfs_commit::{Epoch, MEMBERS_MIN, Mark, Message, Process, View};
use pactfs_types::Position;

#[derive(Default)]
pub struct Decisions {
    /// Each view that was installed, and the end of the log that it began with.
    views: BTreeMap<Epoch, (View, Mark)>,
    votes: BTreeMap<(Epoch, Process), Position>,
    newest_active: Epoch,
    furthest: Mark,
}

impl Decisions {
    /// A coordinator that outlives a rollback still speaks of its view.
    pub fn after_rollback(self) -> Self {
        Self { views: self.views, votes: self.votes, ..Self::default() }
    }

    pub fn hear(&mut self, from: Process, message: &Message) -> Result<(), String> {
        match *message {
            Message::Install { ref view, tail: Some(ref tail), .. } => {
                self.views.insert(view.epoch, ((**view).clone(), tail.last()));
            }
            Message::Yes { epoch, through } => {
                let vote = self.votes.entry((epoch, from)).or_default();
                *vote = through.max(*vote);
            }
            Message::Active { ref view } if view.members.len() < MEMBERS_MIN => {
                return Err(format!("a view is active on one disk: {view:?}"));
            }
            Message::Active { ref view } => self.decide(view.epoch, Position(0))?,
            Message::Commit { epoch, through, .. } => self.decide(epoch, through)?,
            _ => {}
        }
        Ok(())
    }

    /// The view is active, so its whole installed log is decided too.
    fn decide(&mut self, epoch: Epoch, through: Position) -> Result<(), String> {
        let (view, installed) = self.views.get(&epoch).ok_or("a view is active that was installed on nobody")?;
        let mut mark = *installed;
        if through > installed.position {
            mark = Mark { position: through, ..installed.next(epoch) };
            let has_voted = |member: &&Process| self.votes.get(&(epoch, **member)) >= Some(&through);
            // The coordinator's own vote crosses no network.
            if let Some(member) = view.members.iter().find(|it| it.name != view.coordinator && !has_voted(it)) {
                return Err(format!("batch {through} is decided without the vote of {}", member.name));
            }
        }
        if epoch > self.newest_active && !self.leads_to(self.furthest, *installed) {
            return Err(format!("S2: {view:?} begins at {installed:?}, without the decided {:?}", self.furthest));
        }
        if epoch < self.newest_active && !self.leads_to(mark, self.views[&self.newest_active].1) {
            return Err(format!("S4: {mark:?} is decided, though view {} left it out", self.newest_active));
        }
        self.newest_active = self.newest_active.max(epoch);
        if self.leads_to(self.furthest, mark) {
            self.furthest = mark;
        } else if !self.leads_to(mark, self.furthest) {
            return Err(format!("S1: {mark:?} and {:?} are both decided, in different logs", self.furthest));
        }
        Ok(())
    }

    /// Whether the log that ends at `later` holds `earlier`.
    fn leads_to(&self, earlier: Mark, later: Mark) -> bool {
        let mut ends = std::iter::successors(Some(later), |end| Some(self.views.get(&end.born)?.1));
        earlier.position.0 == 0 || ends.any(|end| end.born == earlier.born && end.position >= earlier.position)
    }
}
