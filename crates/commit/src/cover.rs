//! Step 2 of a view change: may this group go on without everyone else?
//!
//! A view is *covered* when the group holds enough of its processes that it can neither commit nor confirm a read
//! again, and that no other group can cover it without meeting this one. Nobody counts heads.

use pactfs_types::NodeName;

use crate::view::{History, newest_active};
use crate::{Names, Process, View};

pub fn may_go_on(group: &[(Process, &History)], names: &Names, declared_lost: Option<NodeName>) -> bool {
    has_every_namenode(group, names, declared_lost) || covers_history(group)
}

/// Rule (c), in any incarnation. A lost namenode may in fact be alive; with every arbiter sealed, it is alone.
fn has_every_namenode(group: &[(Process, &History)], names: &Names, declared_lost: Option<NodeName>) -> bool {
    let has = |name: &NodeName| group.iter().any(|(process, _)| process.name == *name);
    let may_omit = |name: &NodeName| declared_lost == Some(*name) && names.arbiters.iter().all(has);
    names.namenodes.iter().all(|name| has(name) || may_omit(name))
}

fn covers_history(group: &[(Process, &History)]) -> bool {
    let histories = group.iter().map(|(_, history)| *history);
    let Some(active) = newest_active(histories.clone()) else {
        return false;
    };
    let mut pending = histories.flat_map(|history| &history.pending).filter(|view| view.epoch > active.epoch);
    covers_view(group, active) && pending.all(|view| covers_view(group, view))
}

/// Rules (a) and (b). A process that has restarted does not count: it has forgotten what it consented to.
fn covers_view(group: &[(Process, &History)], view: &View) -> bool {
    let has = |wanted: &Process| group.iter().any(|(process, _)| process == wanted);
    let rule_a = view.arbiter.as_ref().is_some_and(has) && view.members.iter().any(has);
    let rule_b = view.members.iter().all(has);
    rule_a || rule_b
}
