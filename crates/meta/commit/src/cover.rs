//! The safety rule of a view change: whether a group of processes may go on without everyone else.
//!
//! It does the job that intersecting majorities do in other protocols, without counting heads. A group *covers* a view
//! if it holds (a) the view's arbiter and one of its members, or (b) all of its members. Once such a group has sealed,
//! the view can neither commit nor confirm a read, and any other group that covers it shares a process with this one. A
//! group of (c) every namenode may always go on, which is how a cluster starts from cold.
//!
//! For a view with the members `a` and `b` and the arbiter `x`, the groups `{a, x}`, `{b, x}` and `{a, b}` all cover
//! it, and any two of them overlap. `{a}` alone does not, because `b` and `x` might be forming a view on the other side
//! of a partition.

use pactfs_types::NodeName;

use crate::view::{ViewHistory, newest_active};
use crate::{Names, Process, View};

pub fn may_go_on(group: &[(Process, &ViewHistory)], names: &Names, declared_lost: Option<NodeName>) -> bool {
    has_every_namenode(group, names, declared_lost) || covers_history(group)
}

/// Rule (c), in any incarnation. A lost namenode may in fact be alive; with every arbiter sealed, it is alone.
fn has_every_namenode(group: &[(Process, &ViewHistory)], names: &Names, declared_lost: Option<NodeName>) -> bool {
    let has = |name: &NodeName| group.iter().any(|(process, _)| process.name == *name);
    let may_omit = |name: &NodeName| declared_lost == Some(*name) && names.arbiters.iter().all(has);
    names.namenodes.iter().all(|name| has(name) || may_omit(name))
}

/// Rules (a) and (b), which rest on no disk.
pub fn covers_history(group: &[(Process, &ViewHistory)]) -> bool {
    let histories = group.iter().map(|(_, history)| *history);
    let Some(active) = newest_active(histories.clone()) else {
        return false;
    };
    let mut pending = histories.flat_map(|history| &history.pending).filter(|view| view.epoch > active.epoch);
    covers_view(group, active) && pending.all(|view| covers_view(group, view))
}

/// Rules (a) and (b). A process that has restarted does not count: it has forgotten what it consented to.
fn covers_view(group: &[(Process, &ViewHistory)], view: &View) -> bool {
    let has = |wanted: &Process| group.iter().any(|(process, _)| process == wanted);
    let rule_a = view.arbiter.as_ref().is_some_and(has) && view.members.iter().any(has);
    let rule_b = view.members.iter().all(has);
    rule_a || rule_b
}
