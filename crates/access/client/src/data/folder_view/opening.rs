//! Opening a small file from memory. Its bytes take the place of a pin, so that costs no request if the machine has them.
//!
//! One request opens and locates a file together with its neighbours. Only files that every user may read are fetched unasked,
//! so the audit log shows no read of a private file that nobody has made.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pactfs_host::Instant;
use pactfs_types::folder_leases::{FETCHED_FILES_MAX, Fetch, ListedEntry, LocatedFile, Request, Response};
use pactfs_types::op::{Answer, Kind, Stat};
use pactfs_types::{FsPath, Result};

use super::view::FolderView;
use crate::data::fetch::Kept;
use crate::data::folders::flight::Flight;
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
/// A call may wait for others' fetches in the same folder before it starts its own.
const FETCHES_AWAITED_MAX: usize = 4;

/// A whole file, as it was at one moment during the call that opened it.
pub struct CachedFile {
    pub stat: Stat,
    /// What [`Op::Open`](pactfs_types::op::Op::Open) answers for reading.
    pub handle: FsPath,
    pub bytes: Bytes,
}

/// A file to fetch, with room for its bytes unless the machine has them.
struct Wanted {
    name: String,
    version: Version,
    room: Option<Room>,
}

impl FolderView {
    /// Gives nothing unless the file is small, its folder is held, and all goes well. The caller then opens it in the ordinary
    /// way, and is told what is wrong.
    pub async fn open(self: &Arc<Self>, path: &FsPath) -> Result<Option<CachedFile>> {
        let mut has_fetched = false;
        for _ in 0..=FETCHES_AWAITED_MAX {
            match self.look(|names| self.find_file(names, path)).await? {
                Some(None) if !has_fetched => {}
                found => return Ok(found.flatten()),
            }
            let Some((fetching, is_ours)) = self.fetch_unless_busy(path) else { break };
            has_fetched = is_ours;
            fetching.land().await?;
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
            names.bytes_ahead.earn(file.stat.size + FILE_COST_BYTES);
        }
        Ok(Some(file))
    }

    /// Gives the fetch that is under way in the file's folder, or else starts one for the file. Says which.
    fn fetch_unless_busy(self: &Arc<Self>, path: &FsPath) -> Option<(Flight, bool)> {
        let mut state = self.cache.lock();
        let names = state.tenure.names_of(&self.user);
        let credit = names.bytes_ahead.left();
        let (folder, place) = small_file_at(names, path)?;
        if let Some(fetching) = folder.fetching.clone().filter(|it| !it.has_landed()) {
            return Some((fetching, false));
        }
        let mut wanted = vec![self.want(&folder.listed.entries[place])?];
        let mut left = credit;
        for neighbour in self.neighbours(folder, place) {
            let cost = small_stat(neighbour)?.size + FILE_COST_BYTES;
            if cost <= left && wanted.len() < FETCHED_FILES_MAX {
                wanted.extend(self.want(neighbour));
                left -= cost;
            }
        }
        let fetching = Flight::start(&self.cache.cluster.host, self.clone().fetch(folder.listed.path.clone(), wanted));
        folder.fetching = Some(fetching.clone());
        names.bytes_ahead.spend(credit - left);
        Some((fetching, true))
    }

    /// The files that may be fetched unasked with the one at `place`, the likeliest first. Programs open files of one kind, so
    /// those with another extension come only with a folder's later fetches.
    fn neighbours<'f>(&self, folder: &'f Folder, place: usize) -> Vec<&'f ListedEntry> {
        let entries = &folder.listed.entries;
        let extension = |it: &'f ListedEntry| it.entry.name.rsplit_once('.').map(|(_, extension)| extension);
        let is_alike = |it| extension(it) == extension(&entries[place]);
        let is_lacking =
            |other: usize, stat| !folder.opened.contains_key(&other) || !self.plane.small_files.has(Version::of(stat));
        let is_wanted = |&other: &usize| {
            (folder.fetching.is_some() || is_alike(&entries[other]))
                && small_stat(&entries[other]).is_some_and(|stat| folder.is_public(stat) && is_lacking(other, stat))
        };
        let others = (place + 1..entries.len()).chain(0..place);
        let mut neighbours = Vec::from_iter(others.filter(is_wanted).map(|other| &entries[other]));
        neighbours.sort_by_key(|it| !is_alike(it));
        neighbours
    }

    fn want(&self, entry: &ListedEntry) -> Option<Wanted> {
        let (stat, files) = (small_stat(entry)?, &self.plane.small_files);
        let version = Version::of(stat);
        let room = if files.get(version).is_some() { None } else { Some(files.make_room(stat.size)?) };
        Some(Wanted { name: entry.entry.name.clone(), version, room })
    }

    async fn fetch(self: Arc<Self>, folder: FsPath, wanted: Vec<Wanted>) -> Result<()> {
        let (asked_at, names) = (self.now(), wanted.iter().map(|it| it.name.clone()).collect());
        let at = self.cache.snapshot.as_ref().map(|snapshot| snapshot.name.clone());
        let ticket = self.plane.side_reader.fresh_ticket();
        let request = Fetch { as_user: self.delegation.clone(), at, folder: folder.clone(), names, ticket };
        let Response::Files(files) = self.cache.ask(Request::Fetch(request)).await? else { return Err(unexpected()) };

        let (mut plan, mut rooms, mut handles) = (ReadPlan::new(ROUND_BYTES_MAX), Vec::new(), Vec::new());
        for (Wanted { name, version, room }, file) in wanted.into_iter().zip(files) {
            let Some(LocatedFile { stat, handle, located }) = file.filter(|it| Version::of(&it.stat) == version) else {
                continue;
            };
            if let Some(room) = room {
                let range = FileRange { path: folder.join(&name)?, offset: 0, length: stat.size };
                plan.add(&range, Ok(vec![Answer::Located(located)]), None).await?;
                rooms.push((version, room));
            }
            handles.push((name, version, handle));
        }
        // It is tried once. An ordinary read knows how to wait for datanodes, and what to say if that is in vain.
        let portions = plan.carry_out(&self.plane, &mut Kept::default()).await.unwrap_or_default();
        for ((version, room), portion) in rooms.into_iter().zip(portions) {
            if let Some(whole) = portion.ok().filter(|portion| portion.finished) {
                self.plane.small_files.add(version, room, &whole.parts);
            }
        }
        self.note_opened(&folder, handles, asked_at);
        Ok(())
    }

    /// The folder may have been listed again meanwhile.
    fn note_opened(&self, folder: &FsPath, handles: Vec<(String, Version, FsPath)>, at: Instant) {
        let mut state = self.cache.lock();
        let Some(folder) = state.tenure.names_of(&self.user).folder(folder.as_str()) else { return };
        for (name, version, handle) in handles {
            let is_same = |place: &usize| small_stat(&folder.listed.entries[*place]).map(Version::of) == Some(version);
            if let Some(place) = folder.place_of(&name).filter(is_same) {
                folder.opened.insert(place, Opened { handle, at, is_used: false });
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
