//! A paged search for the snapshots that keep a block which no file uses any more.
//!
//! Such a block wants what its last file did, and no command can change that. If [a drain](crate::evacuation) cannot
//! either, the operator must be told which snapshots to delete. No index leads to them, and each question takes the search some pages further.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pactfs_namespace::ReadView;
use pactfs_types::batch::RowKey;
use pactfs_types::metadata_backup::backup_of;
use pactfs_types::{BlockId, Position};
use parking_lot::Mutex;

use crate::context::Context;
use crate::pass::PAGES_PER_REQUEST;

const SEARCHES_MAX: usize = 256;
const NAMED_MAX: usize = 10;

pub struct KeeperFinder {
    context: Arc<Context>,
    /// By block, and by its count of old references, so that a search starts over when they change.
    searches: Mutex<BTreeMap<(BlockId, u64), KeeperSearch>>,
}

#[derive(Clone, Default)]
struct KeeperSearch {
    after: Option<(Position, RowKey)>,
    is_done: bool,
    /// From when until when each extent that has been found referred to the block.
    lives: BTreeSet<(Position, Position)>,
}

impl KeeperFinder {
    pub fn new(context: &Arc<Context>) -> Arc<Self> {
        Arc::new(Self { context: context.clone(), searches: Mutex::default() })
    }

    /// A clause to add to what is said of the block. It is empty unless snapshots are known to be all that uses it.
    pub fn describe(&self, id: BlockId) -> String {
        let view = self.context.view();
        let Some(block) = view.block(id).filter(|block| block.live_references() == 0) else { return String::new() };
        let Some(lives) = self.search(id, block.superseded_references()) else { return String::new() };
        let shows_it = |position| lives.iter().any(|&(from, until)| (from..until).contains(&position));
        let mut names = Vec::from_iter(view.named_pins().filter(|pin| shows_it(pin.position)).map(|pin| pin.name));
        if names.is_empty() {
            return String::new();
        }
        let warning = match names.iter().any(|name| backup_of(name).is_some()) {
            true => " (a backup of the metadata is no longer whole without its snapshot, so make a new one first)",
            false => "",
        };
        if let unnamed @ 1.. = names.len().saturating_sub(NAMED_MAX) {
            names.splice(NAMED_MAX.., [format!("and {unnamed} more")]);
        }
        format!("; no file uses it, so add datanodes or delete the snapshots that do: {}{warning}", names.join(", "))
    }

    fn search(&self, id: BlockId, references: u64) -> Option<BTreeSet<(Position, Position)>> {
        let mut search = self.searches.lock().get(&(id, references)).cloned().unwrap_or_default();
        if !search.is_done {
            let rows = self.context.config.page * PAGES_PER_REQUEST;
            let after = search.after.as_ref().map(|(until, key)| (*until, &key[..]));
            let versions = self.context.store.superseded(after, Position::NEWEST, rows);
            let own = versions.iter().filter(|version| ReadView::block_of(version) == Some(id));
            search.lives.extend(own.map(|version| (version.from, version.until)));
            search.after = versions.get(rows - 1).map(|last| (last.until, last.key.clone()));
            search.is_done = search.after.is_none();
            let mut searches = self.searches.lock();
            if searches.len() >= SEARCHES_MAX {
                searches.clear();
            }
            searches.insert((id, references), search.clone());
        }
        search.is_done.then_some(search.lives)
    }
}
