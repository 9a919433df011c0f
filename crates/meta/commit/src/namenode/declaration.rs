//! An operator's word that a namenode is lost, and that no other's disk is.
//!
//! The second half is true only of the moment at which it was given. A namenode may sleep through the lost one's return
//! and another's loss, so hearing of the return cannot be what ends it. But a disk is lost only with a restart. So a
//! declaration counts for as long as the other namenodes are the processes that they were.

use pactfs_types::{Error, NodeName, Result};

use super::Declaration;
use crate::{Epoch, Message, NamenodeMachine, Process, Standing};

/// Why `lost` cannot be declared lost, for the operator.
pub(crate) fn second_loss(emptied: NodeName, lost: NodeName) -> String {
    format!(
        "{emptied} has not been a member since its folder was empty or damaged, so {lost} may hold the only copy of \
         some commits. Start {lost}, or put {emptied}'s own folder back: its disk may not be mounted. If both are gone, \
         see \"Only one namenode is left\" in docs/operating/runbooks.md."
    )
}

impl NamenodeMachine {
    /// Lets rule (c) omit this namenode, until it is a member again or another restarts. `None` withdraws that.
    /// Returns who was declared lost before.
    pub fn declare_lost(&mut self, lost: Option<NodeName>) -> Result<Option<NodeName>> {
        let declaration = lost.map(|lost| self.witness_loss(lost)).transpose()?;
        Ok(std::mem::replace(&mut self.declaration, declaration).map(|before| before.lost))
    }

    pub fn set_restored(&mut self, is_restored: bool) {
        self.is_restored = is_restored;
    }

    /// A namenode that holds the filesystem from before a finished restore has none of our commits, so its own word will do for an
    /// operator's. It must have given that word while the witnesses ran, and so in answer to a PROBE that is younger than they are.
    pub(super) fn declare_if_given_up(&mut self, stranger: NodeName, message: &Message) {
        let Message::Probed { attempt, answer: Some(answer) } = message else { return };
        // A restore skips past every position that the lost history can have reached.
        let is_older = answer.report.disk.is_some_and(|disk| disk.past.position < self.member.past().position);
        let is_fresh = *attempt == self.election.attempts
            && self.detector.heard().all(|heard| heard.since < self.election.attempt_began);
        if self.is_restored && is_older && is_fresh {
            _ = self.declare_lost(Some(stranger));
        }
    }

    fn witness_loss(&self, lost: NodeName) -> Result<Declaration> {
        let namenodes = &self.cx.names.namenodes;
        if !namenodes.contains(&lost) {
            return Err(Error::invalid(format!("{lost} is not a namenode; the roster has {namenodes:?}")));
        }
        if lost == self.cx.me.name || self.hears(lost) {
            return Err(Error::invalid(format!("{lost} is running, so there is no need to declare it lost")));
        }
        let mut declared =
            self.detector.heard().filter_map(|heard| heard.report.declared_lost).chain(self.declared_lost());
        if let Some(other) = declared.find(|other| *other != lost) {
            return Err(Error::invalid(format!(
                "{other} is already declared lost, and going on without two could lose commits; \
                 bring one back, or withdraw that with `pactfs admin declare-lost --withdraw`"
            )));
        }
        let witness = |name: &NodeName| {
            let mut running = self.detector.heard().map(|heard| heard.process).chain([self.cx.me]);
            running.find(|process| process.name == *name).ok_or_else(|| {
                Error::unavailable(format!(
                    "{name} is missing too, and going on without two could lose commits; start it"
                ))
            })
        };
        let witnesses = namenodes.iter().filter(|name| **name != lost).map(witness).collect::<Result<_>>()?;
        match self.emptied_namenode() {
            Some(name) => Err(Error::invalid(second_loss(name, lost))),
            None => Ok(Declaration { lost, witnesses }),
        }
    }

    /// A running namenode whose disk no view has installed a log on, unless all are blank, as at a first start.
    pub(crate) fn emptied_namenode(&self) -> Option<NodeName> {
        let heard = self.detector.heard().filter_map(|heard| Some((heard.process.name, heard.report.disk?.standing)));
        let logs = Vec::from_iter(heard.chain([(self.cx.me.name, self.member.stored().standing())]));
        let (name, _) = logs.iter().find(|(_, log)| log.log_epoch == Epoch::default())?;
        logs.iter().any(|(_, log)| *log != Standing::default()).then_some(*name)
    }

    /// Who is declared lost, unless we can see that the declaration has lapsed.
    pub(crate) fn declared_lost(&self) -> Option<NodeName> {
        self.declared_lost_for(self.detector.heard().map(|heard| heard.process))
    }

    /// The namenode that this group may do without.
    pub(crate) fn declared_lost_for(&self, mut group: impl Iterator<Item = Process>) -> Option<NodeName> {
        let Declaration { lost, witnesses } = self.declaration.as_ref()?;
        let has_restarted = |process: Process| witnesses.iter().any(|it| it.name == process.name && *it != process);
        (!group.any(has_restarted)).then_some(*lost)
    }
}
