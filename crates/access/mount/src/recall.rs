//! Listings that answer lookups without a request.
//!
//! With a *maximum age*, one request fetches a folder's names with their stats, and they are trusted for that long. Only how
//! stale an answer can be rests on that clock: every open and every change is still checked by the coordinator. A transaction
//! knows the folders that it has made, until one of its commands runs. Neither hides a change of this mount's.

use std::time::{Duration, Instant};

use fuser::Errno;
use pactfs_types::op::{Answer, Detail, Entry, Op, Stat};
use pactfs_types::{FsPath, InodeId};
use rustc_hash::FxHashMap;

use crate::fault::{FuseError, Result};
use crate::listing_cache::{Asked, Listing, ListingCache, Remembered};
use crate::long_listing::LongListing;
use crate::nodes::{Link, Node};
use crate::tenants::Tenant;
use crate::tree::Tree;

/// A larger folder is listed only when a program asks.
const UNASKED_ENTRIES_MAX: u32 = 1024;

pub enum Recalled {
    Missing,
    Found(Box<Stat>, Asked),
    Unknown,
}

impl Tree {
    pub fn asking(&self) -> Asked {
        Asked { tick: self.tick(), time: Instant::now() }
    }

    fn is_trusted(&self, asked: Asked) -> bool {
        self.is_transaction || asked.time.elapsed() < self.max_age
    }

    fn with_listing<T>(&self, tenant: &Tenant, folder: &Node, look: impl FnOnce(&Remembered) -> T) -> Option<T> {
        let recall = self.recall.lock();
        recall.folders.get(&folder.inode)?.get(&tenant.number).filter(|it| self.is_trusted(it.asked)).map(look)
    }

    pub async fn recall_name(&self, tenant: &Tenant, Link { folder, name }: &Link) -> Recalled {
        match self.with_listing(tenant, folder, |it| matches!(it.listing, Listing::Visited)) {
            _ if self.max_age.is_zero() => {}
            None => self.remember(tenant, folder, self.asking(), Listing::Visited),
            Some(true) => {
                let (asked, limit) = (self.asking(), UNASKED_ENTRIES_MAX);
                self.remember(tenant, folder, asked, Listing::Lacking);
                let list =
                    |path: &FsPath| vec![Op::List { path: path.clone(), after: None, limit, detail: Detail::Stats }];
                if let Ok(Some(Answer::Listing(page))) = self.ask(tenant, folder, list).await.map(|mut it| it.pop())
                    && !page.more
                {
                    self.remember_entries(tenant, folder, asked, &page.entries);
                }
            }
            Some(false) => {}
        }
        let recalled = self.with_listing(tenant, folder, |remembered| match &remembered.listing {
            // Listings leave the system folder out.
            Listing::Known(_) if folder.inode == InodeId::ROOT && name == pactfs_types::op::SYSTEM_FOLDER => {
                Recalled::Unknown
            }
            Listing::Known(names) => match names.get(name) {
                None => Recalled::Missing,
                Some(Some(stat)) => Recalled::Found(Box::new(stat.clone()), remembered.asked),
                Some(None) => Recalled::Unknown,
            },
            Listing::Visited | Listing::Lacking | Listing::TooLong => Recalled::Unknown,
        });
        match recalled {
            Some(Recalled::Found(stat, asked)) if self.nodes.lock().has_changed_since(stat.inode, asked.tick) => {
                Recalled::Unknown
            }
            recalled => recalled.unwrap_or(Recalled::Unknown),
        }
    }

    /// A whole folder, as old as is allowed.
    pub async fn recall_or_list(&self, tenant: &Tenant, folder: &Node) -> Result<LongListing> {
        if self.max_age.is_zero() {
            return self.list(tenant, folder, Detail::Names).await;
        }
        let entry = |(name, stat): (&String, &Option<Stat>)| {
            stat.as_ref().map(|stat| Entry {
                name: name.clone(),
                kind: stat.kind,
                inode: stat.inode,
                stat: None,
                note: None,
            })
        };
        let recalled = self.with_listing(tenant, folder, |remembered| match &remembered.listing {
            Listing::Known(names) => names.iter().map(entry).collect(),
            Listing::Visited | Listing::Lacking | Listing::TooLong => None,
        });
        if let Some(entries) = recalled.flatten() {
            return Ok(LongListing::of(entries));
        }
        let asked = self.asking();
        match self.list(tenant, folder, Detail::Stats).await {
            // Stats take the right to search it too.
            Err(FuseError(Errno::EACCES)) => self.list(tenant, folder, Detail::Names).await,
            listed => listed.inspect(|listing| match listing.whole() {
                Some(pages) => self.remember_entries(tenant, folder, asked, pages.iter().flat_map(|page| page.iter())),
                None => self.remember(tenant, folder, asked, Listing::TooLong),
            }),
        }
    }

    /// Whether the tenant has lately been allowed to list it.
    pub fn has_listed(&self, tenant: &Tenant, folder: &Node) -> bool {
        let is_listed = |it: &Remembered| matches!(it.listing, Listing::Known(_) | Listing::TooLong);
        !self.is_transaction && self.with_listing(tenant, folder, is_listed).unwrap_or(false)
    }

    pub fn remember_entries<'a>(
        &self,
        tenant: &Tenant,
        folder: &Node,
        asked: Asked,
        entries: impl IntoIterator<Item = &'a Entry>,
    ) {
        if self.is_transaction || !self.max_age.is_zero() {
            let names = entries.into_iter().map(|entry| (entry.name.clone(), entry.stat.clone())).collect();
            self.remember(tenant, folder, asked, Listing::Known(names));
        }
    }

    fn remember(&self, tenant: &Tenant, folder: &Node, asked: Asked, listing: Listing) {
        let mut recall = self.recall.lock();
        if recall.cleared_at < asked.tick && folder.shared.names_changed_at() < asked.tick {
            recall.folders.entry(folder.inode).or_default().insert(tenant.number, Remembered { asked, listing });
        }
    }

    /// Call this when a step that may have changed a name has ended, however it ended.
    pub fn note_name(&self, Link { folder, name }: &Link, is_gone: bool) {
        let mut recall = self.recall.lock();
        folder.shared.note_names_changed(self.tick());
        folder.state.lock().trusted_until = Instant::now();
        for remembered in recall.folders.get_mut(&folder.inode).into_iter().flat_map(|tenants| tenants.values_mut()) {
            match &mut remembered.listing {
                Listing::Known(names) if is_gone => _ = names.remove(name),
                Listing::Known(names) => _ = names.insert(name.clone(), None),
                Listing::Visited | Listing::Lacking | Listing::TooLong => {}
            }
        }
    }

    /// For when rights have changed, or a command may have changed anything.
    pub fn forget_listings(&self) {
        *self.recall.lock() = ListingCache { folders: FxHashMap::default(), cleared_at: self.tick() };
    }

    pub fn forget_old_listings(&self) {
        self.recall.lock().folders.retain(|_, tenants| {
            tenants.retain(|_, remembered| self.is_trusted(remembered.asked));
            !tenants.is_empty()
        });
    }

    /// Lets a node's stat be given unasked for as long as an answer of then may be.
    pub fn trust(&self, node: &Node, asked: Asked) {
        let state = &mut *node.state.lock();
        if node.shared.names_changed_at() < asked.tick {
            state.trusted_until = state.trusted_until.max(asked.time + self.max_age);
        }
    }

    pub fn trust_left(&self, node: &Node) -> Duration {
        node.state.lock().trusted_until.saturating_duration_since(Instant::now())
    }
}
