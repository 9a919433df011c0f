//! Dependencies between scripts. Each is struck off as soon as it is decided, and is never looked at again.

use std::collections::BTreeSet;

use pactfs_job_api::scripts::{Condition, Dependencies, Dependency};
use serde::{Deserialize, Serialize};

/// How far a script, or all tasks of an array, have got. No field ever goes back to false.
#[derive(Clone, Copy)]
pub(crate) struct Milestones {
    pub has_begun: bool,
    pub has_ended: bool,
    /// One at least has ended without completing.
    pub has_failed: bool,
}

/// What a submission still waits for. Since format 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Awaited {
    Nothing,
    All(BTreeSet<Dependency>),
    Any(BTreeSet<Dependency>),
    Impossible,
}

impl Milestones {
    /// Whether it holds for good or never will, if that is known.
    pub fn decide(self, condition: Condition) -> Option<bool> {
        match condition {
            Condition::After => self.has_begun.then_some(true),
            Condition::AfterAny => self.has_ended.then_some(true),
            Condition::AfterOk => (self.has_ended || self.has_failed).then_some(!self.has_failed),
            Condition::AfterNotOk => self.has_ended.then_some(self.has_failed),
        }
    }
}

impl Awaited {
    pub fn new(dependencies: &Dependencies) -> Self {
        match BTreeSet::from_iter(dependencies.list.iter().copied()) {
            open if open.is_empty() => Self::Nothing,
            open if dependencies.any => Self::Any(open),
            open => Self::All(open),
        }
    }

    /// Not for `Any`.
    pub fn and(self, more: Vec<Dependency>) -> Self {
        match self {
            Self::Nothing if !more.is_empty() => Self::All(more.into_iter().collect()),
            Self::All(mut open) => {
                open.extend(more);
                Self::All(open)
            }
            other => other,
        }
    }

    pub fn undecided(&self) -> Vec<Dependency> {
        match self {
            Self::All(open) | Self::Any(open) => open.iter().copied().collect(),
            Self::Nothing | Self::Impossible => Vec::new(),
        }
    }

    /// Returns whether that decides them all.
    pub fn strike_off(&mut self, dependency: Dependency, holds: bool) -> bool {
        let decides_all = match self {
            Self::All(open) => open.remove(&dependency) && (!holds || open.is_empty()),
            Self::Any(open) => open.remove(&dependency) && (holds || open.is_empty()),
            Self::Nothing | Self::Impossible => false,
        };
        if decides_all {
            *self = if holds { Self::Nothing } else { Self::Impossible };
        }
        decides_all
    }
}
