//! The checks of convergence: the state that a cluster must reach by itself, once faults and work have stopped.

use std::collections::BTreeSet;

use pactfs_datanode::store::{Condition, TABLE_BYTES};
use pactfs_namespace::{Counters, ReadView};
use pactfs_types::{Position, Role};

use super::World;

impl World {
    /// Every block has just the copies or fragments that it wants, and the disks hold those and nothing else.
    pub fn check_blocks_at_rest(&self) -> Result<(), String> {
        let rows = self.decided_rows();
        let view = ReadView::newest(&rows);
        let counters @ Counters { named_pins, doomed_bytes, .. } = view.counters();
        if counters.has_deferred_work() || doomed_bytes > 0 {
            return Err(format!("work is left: {counters:?}"));
        }
        if let Some((file, _)) = view.staged().next() {
            return Err(format!("the extents of {file} are still staged"));
        }
        let pins: Vec<_> = view.named_pins().map(|named| named.position).collect();
        let old = rows.superseded(None, Position::NEWEST, usize::MAX);
        if let Some(old) = old.iter().find(|old| !pins.iter().any(|pin| (old.from..old.until).contains(pin))) {
            return Err(format!("none of {named_pins} snapshots can see {old:?}, and it is kept"));
        }
        for (id, block) in view.blocks(None) {
            let (copies, fragments) = if block.stays_coded() { (0, 12) } else { (block.wanted.into(), 0) };
            let mut numbers = Vec::from_iter(block.fragments().iter().map(|fragment| fragment.number));
            numbers.sort_unstable();
            if block.copies.len() != copies || !numbers.into_iter().eq(0..fragments) || block.coding_due_s() == Some(0)
            {
                return Err(format!("block {id} has not just what it wants: {block:?}"));
            }
        }
        for machine in self.all(Role::Datanode) {
            let (name, blocks) = (machine.name, machine.blocks().ok_or("a datanode has not started")?);
            if let Some(held) = blocks.copies(None).find(|held| held.condition != Condition::Good) {
                return Err(format!("{name} keeps {held:?}"));
            }
            let held: BTreeSet<_> = blocks.copies(None).map(|held| held.stored.copy).collect();
            let listed: BTreeSet<_> = view.copies_on(name, None).collect();
            if let Some(copy) = held.symmetric_difference(&listed).next() {
                let what = if held.contains(copy) { "holds an orphan" } else { "lacks its copy" };
                return Err(format!("{name} {what} of {}", copy.block));
            }
            let taken = machine.disk().with_image(|image| image.bytes_used_beyond(TABLE_BYTES));
            if taken > blocks.usage().used_bytes {
                return Err(format!("{name}'s copies take {} bytes, and its files {taken}", blocks.usage().used_bytes));
            }
        }
        Ok(())
    }

    /// All name-replicas hold the same rows, and those agree with each other.
    pub fn check_replicas_agree(&self) -> Result<(), String> {
        let rows = self.decided_rows();
        let digest = rows.checkpoint().digest();
        for machine in self.all(Role::Namenode) {
            let store = machine.state.lock().store.clone().ok_or("a namenode has not started")?;
            if store.applied() != rows.applied() || store.checkpoint().digest() != digest {
                return Err(format!(
                    "{} at {} differs from another at {}",
                    machine.name,
                    store.applied(),
                    rows.applied()
                ));
            }
        }
        pactfs_namespace::recount(&rows)
    }
}
