//! One user's way into a [`FolderCache`]: it answers queries from the folders that are held, and lists those that are missed.

use std::sync::Arc;

use pactfs_types::delegation::Delegation;
use pactfs_types::folder_leases::{List, Request, Response};
use pactfs_types::op::{PAGE_MAX, Stat, Step, StepResult};
use pactfs_types::{FsPath, InodeId, Result, wire};

use crate::data::folders::flight::{Flight, FlightWait};
use crate::data::folders::holder::{CacheState, FolderCache, UserKey};
use crate::data::folders::names::{Miss, Names};
use crate::data::plane::DataPlane;

/// A larger folder is listed only when a program lists it, or keeps asking for names in it.
const UNASKED_NAMES_MAX: u32 = 1024;
/// A call may wait to become a holder, for a listing, and for two renewals, of which the first was started too early for it.
const WAITS_MAX: usize = 6;

pub struct FolderView {
    pub cache: Arc<FolderCache>,
    pub(super) plane: Arc<DataPlane>,
    pub(super) delegation: Option<Delegation>,
    pub(super) user: UserKey,
}

impl FolderView {
    pub fn new(cache: Arc<FolderCache>, plane: Arc<DataPlane>, delegation: Option<Delegation>) -> Arc<Self> {
        let user = match &delegation {
            // All of a submitter's jobs and scripts have the same rights.
            Some(Delegation::Job(warrant)) => wire::encode(&(true, &warrant.submitter)),
            other => wire::encode(&(false, other)),
        };
        Arc::new(Self { cache, plane, delegation, user: user[..].into() })
    }

    /// The results of a query, unless only the coordinator can give them.
    pub async fn answer(self: &Arc<Self>, steps: &[Step]) -> Result<Option<Vec<StepResult>>> {
        self.look(|names| names.answer(steps)).await
    }

    /// What has this name, and whether the user may read it.
    pub async fn stat(self: &Arc<Self>, path: &FsPath) -> Result<Option<Result<(Stat, bool)>>> {
        self.look(|names| names.stat(path)).await
    }

    /// See [`Names::on_the_way`].
    pub async fn on_the_way(self: &Arc<Self>, path: &FsPath) -> Result<Option<(InodeId, Stat)>> {
        self.look(|names| names.on_the_way(path).map(|(above, stat)| (above, stat.clone())).ok_or(Miss::Other)).await
    }

    /// What `find` makes of the user's folders at one moment during this call, at which they are current.
    async fn look<T>(self: &Arc<Self>, find: impl Fn(&mut Names) -> Result<T, Miss>) -> Result<Option<T>> {
        self.look_within(&mut FlightWait::new(&self.cache.cluster), find).await
    }

    /// As [`Self::look`], for a call whose one timeout covers other waits too.
    pub(super) async fn look_within<T>(
        self: &Arc<Self>,
        wait: &mut FlightWait<'_>,
        find: impl Fn(&mut Names) -> Result<T, Miss>,
    ) -> Result<Option<T>> {
        let mut renewals = None;
        for _ in 0..WAITS_MAX {
            let flight = {
                let state = &mut *self.cache.lock();
                let before = *renewals.get_or_insert(state.renewals);
                match find(state.tenure.names_of(&self.user)) {
                    Ok(found) if self.cache.is_current(state, before) => return Ok(Some(found)),
                    Ok(_) => self.cache.renew(state),
                    Err(Miss::Other) => return Ok(None),
                    Err(Miss::Folder { path, is_listing }) => {
                        // A renewal vouches only for the folders that were held before it.
                        renewals = None;
                        let Some(flight) = self.list_if_due(state, path, is_listing) else { return Ok(None) };
                        flight
                    }
                }
            };
            if !wait.await_landing(flight).await? {
                break;
            }
        }
        Ok(None)
    }

    fn list_if_due(self: &Arc<Self>, state: &mut CacheState, path: FsPath, is_listing: bool) -> Option<Flight> {
        let host = &self.cache.cluster.host;
        if state.tenure.is_full() {
            self.cache.start_afresh(state);
        }
        let (source, is_refused) = (state.tenure.source(self.cache.snapshot.as_ref()), self.cache.is_refused(state));
        let names = state.tenure.names_of(&self.user);
        // Those below it are held already if it has been recalled alone.
        let names_ahead = if names.has_below(&path) { 0 } else { names.names_ahead.left() as u32 };
        let is_held = names.has(&path);
        let wish = names.wish(&path, is_listing).filter(|_| !is_refused)?;
        if let Some(listing) = &wish.listing {
            return Some(listing.clone());
        }
        let Some(source) = source else { return Some(self.cache.renew(state)) };
        let names_max = if is_listing || wish.is_missed_often() { PAGE_MAX } else { UNASKED_NAMES_MAX };
        let has_stats = is_held || !wish.was_busy;
        let request = List { as_user: self.delegation.clone(), source, path, names_max, has_stats, names_ahead };
        let listing = wish.listing.insert(Flight::start(host, self.clone().list(request))).clone();
        state.tenure.listings_in_flight += 1;
        Some(listing)
    }

    async fn list(self: Arc<Self>, request: List) -> Result<()> {
        let (path, source) = (request.path.clone(), request.source.clone());
        let answer = self.cache.ask(Request::List(request)).await;
        let state = &mut *self.cache.lock();
        let (folders, outcome) = match answer {
            _ if state.tenure.source(self.cache.snapshot.as_ref()) != Some(source) => return Ok(()),
            Ok(Response::Folders(folders)) => (folders, Ok(())),
            Ok(_) => {
                self.cache.start_afresh(state);
                return Ok(());
            }
            Err(error) => (Vec::new(), Err(error)),
        };
        let ahead = folders.iter().filter(|it| it.path != path).map(|it| it.entries.len() as u64 + 1).sum();
        state.tenure.add(&self.user, folders);
        let names = state.tenure.names_of(&self.user);
        names.names_ahead.spend(ahead);
        names.note_asked(&path);
        outcome
    }
}
