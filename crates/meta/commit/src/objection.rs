//! Which of a group's members would be made to go back on a commit, if the group formed a view.

use pactfs_types::NodeName;

use crate::log::Standing;
use crate::message::DiskReport;
use crate::view::ViewHistory;

/// Those of a group that know of a commit which its best log lacks. No view may be formed with their consent.
pub fn objectors<'a>(
    group: impl Iterator<Item = (NodeName, &'a ViewHistory, Option<DiskReport>)> + Clone,
) -> Vec<NodeName> {
    let logs = group.clone().filter_map(|(.., disk)| Some(disk?.standing));
    let best = logs.max_by_key(Standing::rank).unwrap_or_default();
    let objects = |(_, history, disk): &(NodeName, &ViewHistory, Option<DiskReport>)| match disk {
        Some(disk) => !disk.past.is_within(best.last.into()),
        None => history.active.is_some() && best == Standing::default(),
    };
    let (namenodes, arbiters): (Vec<_>, Vec<_>) = group.clone().filter(objects).partition(|(.., disk)| disk.is_some());
    // Rule (c) needs no arbiter, so one that remembers a view, where every disk is blank, speaks for all.
    let objectors = if arbiters.is_empty() { namenodes } else { group.collect() };
    objectors.into_iter().map(|(name, ..)| name).collect()
}
