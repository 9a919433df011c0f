//! Opening a small file from memory. Its bytes take the place of a pin, so that costs no request if the machine has them.
//!
//! One request opens and locates a file together with its neighbours: first those of its own folder, and once such guesses have
//! proved right, those of the folders around it. Only files that every user may read are fetched unasked, so the audit log shows
//! no read of a private file that nobody has made.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use pactfs_host::Instant;
use pactfs_types::folder_leases::{FETCHED_FILES_MAX, Fetch, ListedEntry, LocatedFile, Request, Response};
use pactfs_types::op::{Answer, Kind, Stat};
use pactfs_types::{FsPath, Result};

use super::view::FolderView;
use crate::data::fetch::Kept;
use crate::data::folders::flight::{Flight, FlightWait};
use crate::data::folders::names::{Folder, Miss, Names, Opened, is_cacheable, parent_of};
use crate::data::folders::small_files::{Room, Version};
use crate::data::range::{FileRange, ROUND_BYTES_MAX};
use crate::data::read_plan::ReadPlan;
use crate::link::errors::unexpected;

/// The largest file that is opened from memory. Most shared libraries are smaller.
pub const SMALL_FILE_BYTES_MAX: u64 = 4 << 20;
/// Fetching any file costs a datanode about this much besides its bytes.
const FILE_COST_BYTES: u64 = 16 << 10;
/// For so long the audit log's record of one user's read of a private file stands for that user's others on this machine.
const AUDIT_TIME: Duration = Duration::from_secs(60);
/// A call may wait for others' fetches of the same file before it starts its own.
const FETCHES_AWAITED_MAX: usize = 2;
/// Files arrive in groups, so that the one that is opened waits for no other, and the likeliest for few. Each group is this many
/// times as large as the last.
const GROUP_GROWTH: usize = 4;
/// The search for neighbours holds the cache's lock.
const NAMES_SEARCHED_MAX: usize = 4096;

/// A whole file, as it was at one moment during the call that opened it.
pub struct CachedFile {
    pub stat: Stat,
    /// What [`Op::Open`](pactfs_types::op::Op::Open) answers for reading.
    pub handle: FsPath,
    pub bytes: Bytes,
}

/// A file to fetch, with room for its bytes unless the machine has them.
struct Wanted {
    path: FsPath,
    /// Among its folder's entries.
    place: usize,
    version: Version,
    room: Option<Room>,
    is_prefetched: bool,
}

/// The answer to a [`Fetch`].
#[derive(Clone)]
struct Locations {
    asked_at: Instant,
    files: Arc<[Option<LocatedFile>]>,
}

impl FolderView {
    /// Gives nothing unless the file is small, its folder is held, and all goes well. The caller then opens it in the ordinary
    /// way, and is told what is wrong.
    pub async fn open(self: &Arc<Self>, path: &FsPath) -> Result<Option<CachedFile>> {
        let (mut has_fetched, mut wait) = (false, FlightWait::new(&self.cache.cluster));
        for _ in 0..=FETCHES_AWAITED_MAX {
            match self.look_within(&mut wait, |names| self.find_file(names, path)).await? {
                Some(None) if !has_fetched => {}
                found => return Ok(found.flatten()),
            }
            let Some((fetching, is_ours)) = self.fetch_unless_busy(path) else { break };
            has_fetched = is_ours;
            wait.await_landing(fetching).await?;
        }
        Ok(None)
    }

    /// `None` if it has yet to be fetched.
    fn find_file(&self, names: &mut Names, path: &FsPath) -> Result<Option<CachedFile>, Miss> {
        let (folder, place) = small_file_at(names, path).ok_or(Miss::Other)?;
        let (stat, now) = (small_stat(&folder.listed.entries[place]).ok_or(Miss::Other)?, self.now());
        let is_public = folder.is_public(stat);
        let opened = folder.opened.get_mut(&place).filter(|it| is_public || now - it.at < AUDIT_TIME);
        let Some((opened, bytes)) = opened.and_then(|it| Some((it, self.plane.small_files.get(Version::of(stat))?)))
        else {
            return Ok(None);
        };
        let file = CachedFile { stat: stat.clone(), handle: opened.handle.clone(), bytes };
        if !std::mem::replace(&mut opened.is_used, true) {
            let (cost, is_prefetched) = (file.stat.size + FILE_COST_BYTES, opened.is_prefetched);
            names.bytes_ahead.earn(cost);
            names.bytes_afar.earn(if is_prefetched { cost } else { 0 });
        }
        Ok(Some(file))
    }

    /// Gives the fetch that is under way for the file, or else starts one. Says which.
    fn fetch_unless_busy(self: &Arc<Self>, path: &FsPath) -> Option<(Flight, bool)> {
        let mut state = self.cache.lock();
        let names = state.tenure.names_of(&self.user);
        let (folder, place) = small_file_at(names, path)?;
        if let Some(arriving) = folder.arriving.get(&place).filter(|it| !it.has_landed()) {
            return Some((arriving.clone(), false));
        }
        let (mut wanted, takes_any_kind) = (vec![self.want(folder, place, false)?], folder.has_missed);
        folder.has_missed = true;
        self.add_neighbours(names, &mut wanted, takes_any_kind);

        let locating = self.clone().locate(Vec::from_iter(wanted.iter().map(|it| it.path.clone()))).boxed().shared();
        let (mut wanted, mut flights) = (wanted.into_iter().enumerate().peekable(), Vec::new());
        while wanted.peek().is_some() {
            let group = Vec::from_iter(wanted.by_ref().take(GROUP_GROWTH.pow(flights.len() as u32)));
            let places = Vec::from_iter(group.iter().map(|(_, it)| (it.path.clone(), it.place)));
            let flight = Flight::start(&self.cache.cluster.host, self.clone().fetch(locating.clone(), group));
            for (path, place) in places {
                names.peek(parent_of(&path)).into_iter().for_each(|it| _ = it.arriving.insert(place, flight.clone()));
            }
            flights.push(flight);
        }
        Some((flights.into_iter().next()?, true))
    }

    /// Adds the files that the credit allows to be fetched unasked with the one that is `wanted`, the likeliest first. Programs
    /// open files of one kind, so those with another extension come only from its own folder, and only if it `takes_any_kind`.
    fn add_neighbours(&self, names: &mut Names, wanted: &mut Vec<Wanted>, takes_any_kind: bool) {
        let (path, place) = (wanted[0].path.clone(), wanted[0].place);
        let (Some(home), kind) = (path.parent(), path.name().and_then(extension)) else { return };
        let (credit, credit_afar) = (names.bytes_ahead.left(), names.bytes_afar.left());
        let (mut spent, mut spent_afar, mut searched) = (0, 0, 0);
        for folder in names.around(&home) {
            let (entries, is_home) = (&folder.listed.entries, folder.listed.path == home);
            let is_alike = |&other: &usize| extension(&entries[other].entry.name) == kind;
            let mut others = match is_home {
                true => Vec::from_iter((place + 1..entries.len()).chain(0..place)),
                false => Vec::from_iter(0..entries.len()),
            };
            others.retain(|other| (is_home && takes_any_kind) || is_alike(other));
            others.sort_by_key(|other| !is_alike(other));
            for other in others {
                let Some(stat) = small_stat(&entries[other]) else { continue };
                let cost = stat.size + FILE_COST_BYTES;
                let is_afforded = spent + cost <= credit && (is_home || spent_afar + cost <= credit_afar);
                if is_afforded && wanted.len() < FETCHED_FILES_MAX && self.may_prefetch(folder, other, stat) {
                    wanted.extend(self.want(folder, other, true));
                    (spent, spent_afar) = (spent + cost, spent_afar + if is_home { 0 } else { cost });
                }
            }
            searched += entries.len();
            let is_spent = (credit - spent).min(credit_afar - spent_afar) < FILE_COST_BYTES;
            if is_spent || wanted.len() == FETCHED_FILES_MAX || searched > NAMES_SEARCHED_MAX {
                break;
            }
        }
        names.bytes_ahead.spend(spent);
        names.bytes_afar.spend(spent_afar);
    }

    fn may_prefetch(&self, folder: &Folder, place: usize, stat: &Stat) -> bool {
        let is_held = folder.opened.contains_key(&place) && self.plane.small_files.has(Version::of(stat));
        !is_held && folder.is_public(stat) && folder.arriving.get(&place).is_none_or(Flight::has_landed)
    }

    fn want(&self, folder: &Folder, place: usize, is_prefetched: bool) -> Option<Wanted> {
        let (entry, files) = (&folder.listed.entries[place], &self.plane.small_files);
        let (stat, path) = (small_stat(entry)?, folder.listed.path.join(&entry.entry.name).ok()?);
        let version = Version::of(stat);
        let room = if files.get(version).is_some() { None } else { Some(files.make_room(stat.size)?) };
        Some(Wanted { path, place, version, room, is_prefetched })
    }

    /// Opens and locates all the files with one request.
    async fn locate(self: Arc<Self>, paths: Vec<FsPath>) -> Result<Locations> {
        let mut ancestors = std::iter::successors(paths[0].parent(), FsPath::parent);
        let folder = ancestors.find(|it| paths.iter().all(|path| path.below(it).is_some())).ok_or_else(unexpected)?;
        let names = paths.iter().filter_map(|path| path.below(&folder)).map(str::to_owned).collect();
        let at = self.cache.snapshot.as_ref().map(|snapshot| snapshot.name.clone());
        let (asked_at, ticket) = (self.now(), self.plane.side_reader.fresh_ticket());
        let is_for_coordinator = ticket.is_none();
        let request = Fetch { as_user: self.delegation.clone(), at, folder, names, ticket };
        let Response::Files(files) = self.cache.ask(Request::Fetch(request)).await? else { return Err(unexpected()) };
        if let Some(file) = files.iter().flatten().find(|it| is_for_coordinator && !it.located.blocks.is_empty()) {
            self.plane.side_reader.keep_ticket_of(asked_at, &file.located);
        }
        Ok(Locations { asked_at, files: files.into() })
    }

    /// Each file of the `group` comes after its place among those that are being located.
    async fn fetch(
        self: Arc<Self>,
        locating: impl Future<Output = Result<Locations>>,
        group: Vec<(usize, Wanted)>,
    ) -> Result<()> {
        let Locations { asked_at, files } = locating.await?;
        let (mut plan, mut rooms, mut opened) = (ReadPlan::new(ROUND_BYTES_MAX), Vec::new(), Vec::new());
        for (nth, Wanted { path, version, room, is_prefetched, .. }) in group {
            let file = files.get(nth).cloned().flatten().filter(|it| Version::of(&it.stat) == version);
            let Some(LocatedFile { stat, handle, located }) = file else { continue };
            if let Some(room) = room {
                let range = FileRange { path: path.clone(), offset: 0, length: stat.size };
                plan.add(&range, Ok(vec![Answer::Located(located)]), None).await?;
                rooms.push((version, room));
            }
            opened.push((path, version, Opened { handle, at: asked_at, is_prefetched, is_used: false }));
        }
        // It is tried once. An ordinary read knows how to wait for datanodes, and what to say if that is in vain.
        let portions = plan.carry_out(&self.plane, &mut Kept::default()).await.unwrap_or_default();
        for ((version, room), portion) in rooms.into_iter().zip(portions) {
            if let Some(whole) = portion.ok().filter(|portion| portion.finished) {
                self.plane.small_files.add(version, room, &whole.parts);
            }
        }
        self.note_opened(opened);
        Ok(())
    }

    /// Their folders may have been listed again meanwhile.
    fn note_opened(&self, files: Vec<(FsPath, Version, Opened)>) {
        let mut state = self.cache.lock();
        let names = state.tenure.names_of(&self.user);
        for (path, version, opened) in files {
            let Some(folder) = names.peek(parent_of(&path)) else { continue };
            let is_same = |place: &usize| small_stat(&folder.listed.entries[*place]).map(Version::of) == Some(version);
            if let Some(place) = path.name().and_then(|name| folder.place_of(name)).filter(is_same) {
                folder.arriving.remove(&place);
                folder.opened.insert(place, opened);
            }
        }
    }

    fn now(&self) -> Instant {
        self.cache.cluster.host.now()
    }
}

fn small_file_at<'n>(names: &'n mut Names, path: &FsPath) -> Option<(&'n mut Folder, usize)> {
    let name = path.name().filter(|_| is_cacheable(path))?;
    let folder = names.folder(parent_of(path))?;
    let place = folder.place_of(name)?;
    Some((folder, place))
}

/// If it is a small file that the user may read.
fn small_stat(entry: &ListedEntry) -> Option<&Stat> {
    entry.entry.stat.as_ref().filter(|it| entry.may_read && it.kind == Kind::File && it.size <= SMALL_FILE_BYTES_MAX)
}

fn extension(name: &str) -> Option<&str> {
    name.rsplit_once('.').map(|(_, extension)| extension)
}
