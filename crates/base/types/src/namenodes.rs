//! Reconfiguration: the versioned list of namenodes, and the steps by which it changes.
//!
//! A namenode on its way in or out is first *barred*: a cold start waits for it, but no new view has it as a member. So
//! two lists that follow one another can never each form a view. `verify/model/PROTOCOL.md` has the rules.

use serde::{Deserialize, Serialize};

use crate::config::NamenodeAddress;
use crate::{NodeName, wire};

/// Since format 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NamenodeList {
    /// 0 stands for whatever a process's own file says. Every other has been committed.
    pub version: u64,
    pub namenodes: Vec<NamenodeAddress>,
    /// Those of them that may not become members.
    pub barred: Vec<NodeName>,
}

/// Since format 4.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NamenodeChange {
    Join(NamenodeAddress),
    Retire(Vec<NodeName>),
}

/// How a process that can reach no namenode asks an arbiter where they are.
pub struct ReferralProtocol;

/// Since format 4.
impl wire::Protocol for ReferralProtocol {
    type Request = ();
    type Response = Vec<NamenodeAddress>;
}

impl NamenodeList {
    pub fn get(&self, name: NodeName) -> Option<&NamenodeAddress> {
        self.namenodes.iter().find(|namenode| namenode.name == name)
    }

    pub fn names(&self) -> impl Iterator<Item = NodeName> {
        self.namenodes.iter().map(|namenode| namenode.name)
    }

    /// The list that is one step nearer to `change`, or `None` if that has been made.
    pub fn step_towards(&self, change: &NamenodeChange) -> Option<Self> {
        let mut next = self.clone();
        match change {
            NamenodeChange::Join(new) if self.get(new.name).is_none() => {
                next.namenodes.push(new.clone());
                next.barred.push(new.name);
            }
            NamenodeChange::Join(new) => next.barred.retain(|name| *name != new.name),
            NamenodeChange::Retire(leaving) => {
                next.barred.extend(self.names().filter(|name| leaving.contains(name) && !self.barred.contains(name)));
                if next == *self {
                    next.namenodes.retain(|namenode| !leaving.contains(&namenode.name));
                    next.barred.retain(|name| !leaving.contains(name));
                }
            }
        }
        (next != *self).then_some(Self { version: self.version + 1, ..next })
    }
}
