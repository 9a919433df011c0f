//! The listings that have been leased lately, so that the next machine's costs no reading of rows.
//!
//! A listing is exact for as long as its [lease](crate::folder_leases) stands, and a lease that has gone never stands again. So
//! nothing here is invalidated: a listing is given only to a holder that could join its lease. The oldest are evicted first.

use std::collections::VecDeque;
use std::sync::Arc;

use pactfs_types::folder_leases::ListedFolder;
use pactfs_types::{FsPath, User};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// Each takes about 300 bytes.
const NAMES_MAX: usize = 1 << 17;

/// All that a listing depends on besides its rows.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Question {
    pub user: Arc<User>,
    pub path: FsPath,
    pub has_stats: bool,
}

#[derive(Default)]
pub(crate) struct KeptListings(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    listings: FxHashMap<Question, Arc<ListedFolder>>,
    /// With their weights. One that has been replaced counts until it is the oldest.
    order: VecDeque<(Question, usize)>,
    names: usize,
}

impl KeptListings {
    pub fn get(&self, question: &Question) -> Option<Arc<ListedFolder>> {
        self.0.lock().listings.get(question).cloned()
    }

    /// One that lacks the stat of a busy file is not kept, since that file may be quiet by the next request.
    pub fn keep(&self, question: Question, folder: &ListedFolder) {
        if question.has_stats && folder.entries.iter().any(|it| it.entry.stat.is_none()) {
            return;
        }
        let (weight, folder) = (folder.entries.len() + folder.way.len() + 2, Arc::new(folder.clone()));
        let kept = &mut *self.0.lock();
        if kept.listings.get(&question).is_some_and(|it| it.lease == folder.lease) {
            return;
        }
        kept.listings.insert(question.clone(), folder);
        kept.order.push_back((question, weight));
        kept.names += weight;
        while kept.names > NAMES_MAX
            && let Some((oldest, weight)) = kept.order.pop_front()
        {
            kept.listings.remove(&oldest);
            kept.names -= weight;
        }
    }
}
