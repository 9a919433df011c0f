//! Path resolution and permission checks: following a path, and deciding what its user may do there.
//!
//! Every name and every folder's permissions on the way are read, and so validated at commit. That is what keeps two
//! concurrent renames from making a loop, and a writer from committing into a tree that was removed meanwhile.

use std::borrow::Cow;
use std::iter;

pub(super) use pactfs_types::acl::{EXECUTE as SEARCH, READ, WRITE};
use pactfs_types::op::{Kind, SYSTEM_FOLDER, is_held_path};
use pactfs_types::site::link_destination;
use pactfs_types::{Error, FsPath, InodeId, PATH_BYTES_MAX, Result, User};
use smallvec::SmallVec;

use super::trail::TrailStep;
use super::{FIRST_INODE_INDEX, Transaction};
use crate::rows::view::ReadView;
use crate::rows::{DirEntry, Inode};

pub(super) const STICKY: u16 = 0o1000;
/// As on Linux.
const LINKS_FOLLOWED_MAX: u32 = 40;
/// Spelling out so many names takes about as long as looking up a row.
const NAMES_SPELT_PER_ROW: usize = 16;
/// Twice what the longest path has. Without this, links could make one path of 80,000.
pub(super) const NAMES_FOLLOWED_MAX: usize = PATH_BYTES_MAX;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Resolution {
    /// A symbolic link in the last part is itself what the path names.
    ToName,
    ThroughLinks,
    /// As `ThroughLinks`, and makes the folders that are missing before the last part.
    MakingFolders,
}

impl Resolution {
    /// For reading what `path` itself names. With a final slash, that is what a link there leads to.
    pub fn to_read(path: &FsPath) -> Self {
        if path.must_be_folder() { Self::ThroughLinks } else { Self::ToName }
    }
}

/// Where a path leads.
pub(super) struct Resolved<'p> {
    pub path: &'p FsPath,
    /// From the root down to the folder that holds the name.
    pub ancestors: SmallVec<[InodeId; 8]>,
    /// The inode of the last ancestor.
    pub folder: Inode,
    /// `None` if the path ended at a folder that it did not name, as `/` and a link to `..` do.
    pub name: Option<Cow<'p, str>>,
    pub entry: Option<DirEntry>,
    /// Whether the path ends in a slash, or the target of a link that was followed at its end does.
    pub must_be_folder: bool,
    /// Whether a `mkdir -p` or a blind write is the first to look up this name.
    pub is_first_look: bool,
    /// Who owns the symbolic links that were followed, and so chose where the path leads.
    pub link_owners: Vec<String>,
    /// Each of those links, after the folders above it.
    pub ways_to_links: Vec<DirEntry>,
    /// The folders above the first link of another user's, which are the user's own choice.
    pub chosen: Vec<InodeId>,
    /// If a link was followed: the names of the ancestors below the root, and perhaps stale ones after them.
    pub detour: Option<Vec<Cow<'p, str>>>,
}

impl Resolved<'_> {
    pub fn folder_id(&self) -> InodeId {
        *self.ancestors.last().expect("every path starts at the root")
    }

    pub fn found(&self) -> Result<DirEntry> {
        self.entry.ok_or_else(|| not_found(self.path))
    }

    /// Checks that something of this kind may be given the name.
    pub fn check_suits(&self, kind: Kind) -> Result<()> {
        if self.must_be_folder && kind != Kind::Dir {
            let (path, which) = (self.path, if self.path.must_be_folder() { "" } else { " is a link whose target" });
            return Err(Error::not_a_directory(format!(
                "{path}{which} ends in a slash, so it cannot be a file's name; give the whole new name"
            )));
        }
        Ok(())
    }

    pub fn check_vacant(&self) -> Result<()> {
        if self.entry.is_some() { Err(Error::exists(format!("{} exists already", self.path))) } else { Ok(()) }
    }
}

fn not_found(path: &FsPath) -> Error {
    Error::not_found(format!("{path} does not exist"))
}

pub(super) fn is_a_folder(path: &FsPath) -> Error {
    Error::is_a_directory(format!("{path} is a folder"))
}

pub(super) fn not_a_file(kind: Kind, path: &FsPath) -> Error {
    match kind {
        Kind::Dir => is_a_folder(path),
        _ => {
            Error::invalid(format!("{path} is a FIFO or a socket, which holds no bytes and works only through a mount"))
        }
    }
}

pub(super) fn not_a_folder(path: &FsPath) -> Error {
    Error::not_a_directory(format!("{path} is not a folder"))
}

fn allows(inode: &Inode, user: &User, access: u16) -> bool {
    match inode.kind {
        Kind::Dir => inode.permissions().allow_in_folder(user, access),
        _ => inode.permissions().allow(user, access),
    }
}

impl ReadView<'_> {
    /// Whether a file's own permissions keep somebody other than its owner from writing it.
    pub fn bars_writer(self, file: InodeId, user: &User) -> bool {
        self.get::<Inode>(&Inode::key(file)).is_some_and(|it| it.owner != user.name && !allows(&it, user, WRITE))
    }
}

impl Transaction {
    pub(super) fn resolve<'p>(&mut self, path: &'p FsPath, walk: Resolution) -> Result<Resolved<'p>> {
        let place = self.follow(path, walk)?;
        if let Some(folders) = &place.detour {
            self.trace.note_detour(path, folders[..place.ancestors.len() - 1].iter().chain(&place.name));
        }
        if place.must_be_folder && place.entry.is_some_and(|entry| entry.kind != Kind::Dir) {
            return Err(not_a_folder(path));
        }
        if let Some(entry) = place.entry.filter(|_| walk != Resolution::MakingFolders) {
            self.parents.observed(entry.inode);
        }
        Ok(place)
    }

    /// Where a walk along `path` stops, if it leads nowhere.
    pub(super) fn dead_end(&mut self, path: &FsPath) -> Result<Option<FsPath>> {
        self.sought = Some(path.to_string());
        let found = self.resolve(path, Resolution::ThroughLinks).and_then(|place| place.found());
        let sought = self.sought.take().unwrap_or_default();
        // Running out of work is no dead end.
        self.spend(1)?;
        match found {
            Ok(_) => Ok(None),
            Err(error) if error.kind.ends_transaction() => Err(error),
            Err(_) => sought.parse().map(Some),
        }
    }

    fn follow<'p>(&mut self, path: &'p FsPath, walk: Resolution) -> Result<Resolved<'p>> {
        self.reads.about(path.as_str());
        let ancestors: SmallVec<_> =
            iter::once(InodeId::ROOT).chain(self.writes.trail.along(path, self.reads.is_looking)).collect();
        let (mut links_followed, mut names_followed) = (0, ancestors.len() - 1);
        let folder = self.read_folder(ancestors[names_followed])?;
        let (link_owners, chosen) = (Vec::new(), Vec::new());
        let mut place = Resolved {
            path,
            ancestors,
            folder,
            name: None,
            entry: None,
            must_be_folder: path.must_be_folder(),
            is_first_look: false,
            link_owners,
            ways_to_links: Vec::new(),
            chosen,
            detour: None,
        };
        // The names still to follow, the next one last.
        let mut names: SmallVec<[Cow<'p, str>; 8]> = path.names().rev().map(Cow::Borrowed).collect();
        names.truncate(names.len() - names_followed);
        // Above the site path lie a machine's own files, so `..` then cannot stay at the top.
        let mut is_under_site = false;
        while let Some(name) = names.pop() {
            self.spend(1)?;
            names_followed += 1;
            if let (Some(sought), Some(folders)) = (&mut self.sought, &place.detour) {
                let ahead = iter::once(&name).chain(names.iter().rev()).take_while(|name| *name != "..");
                *sought =
                    folders[..place.ancestors.len() - 1].iter().chain(ahead).flat_map(|name| ["/", name]).collect();
                if sought.is_empty() {
                    sought.push('/');
                }
                self.spend(names.len() / NAMES_SPELT_PER_ROW)?;
            }
            let allowed = self.require(&place.folder, SEARCH, path);
            if let Err(refusal) = allowed.and_then(|()| self.require_still(place.folder_id(), SEARCH, path)) {
                if let Some(folders) = &place.detour {
                    let passed = folders[..place.ancestors.len() - 1].iter();
                    self.trace.note_detour(path, passed.chain([&name]).chain(names.iter().rev()));
                }
                return Err(refusal);
            }
            self.parents.searched(place.folder_id());
            if name == ".." {
                self.check_climb_stays(&place)?;
                let depth = place.ancestors.len() - 1;
                if depth == 0 && is_under_site {
                    return Err(Error::not_found(format!("a link on {path} climbs above the site path")));
                }
                self.climb(&mut place, depth.max(1))?;
                continue;
            }
            let last = names.is_empty();
            let key = DirEntry::key(place.folder_id(), &name);
            place.is_first_look =
                (walk == Resolution::MakingFolders || self.parents.is_blind) && !self.reads.has_row(&key);
            place.entry = if last { self.read(key.clone()) } else { self.read_on_the_way(key.clone()) };
            if let Some(entry) = place.entry.filter(|_| self.rechecks_rights) {
                self.require_still_in_reach(&key, entry, path)?;
            }
            if let Some(way) = self.way.as_mut().filter(|_| !last) {
                way.extend(place.entry.map(|entry| (key.clone(), entry)));
            }
            place.name = Some(name);
            let next = match place.entry {
                Some(DirEntry { inode, kind: Kind::Symlink }) if !last || walk != Resolution::ToName => {
                    links_followed += 1;
                    place.detour.get_or_insert_with(|| path.names().map(Cow::Borrowed).collect());
                    let target = self.read_link(inode, &mut place)?;
                    let site = target.starts_with('/').then(|| self.site()).flatten();
                    if let Some(site) = &site {
                        is_under_site = site.within(&target).is_some();
                    }
                    let target = link_destination(site.as_ref(), &target);
                    self.check_link_stays(&place, target)?;
                    place.must_be_folder |= last && (target.ends_with('/') || target.ends_with("/."));
                    let parts = target.rsplit('/').filter(|part| !matches!(*part, "" | "."));
                    names.extend(parts.map(|part| Cow::Owned(part.to_owned())));
                    if links_followed > LINKS_FOLLOWED_MAX || names_followed + names.len() > NAMES_FOLLOWED_MAX {
                        return Err(Error::invalid(format!(
                            "the symbolic links on {path} are too many or too long, or form a loop"
                        )));
                    }
                    if target.starts_with('/') {
                        self.climb(&mut place, 1)?;
                    }
                    continue;
                }
                _ if last => return Ok(place),
                Some(DirEntry { inode, kind: Kind::Dir }) => inode,
                Some(_) => return Err(Error::not_a_directory(format!("a part of {path} is not a folder"))),
                None if walk == Resolution::MakingFolders => self.make_parent(&place, None)?,
                None => return Err(Error::not_found(format!("a folder on the way to {path} does not exist"))),
            };
            place.folder = self.read_folder(next)?;
            // When rights are rechecked, each walk is judged by the newest rows too, and those change.
            if links_followed == 0 && !self.rechecks_rights {
                let step = TrailStep { name: key, folder: next, is_looked_at: self.reads.is_looking };
                self.writes.trail.enter(place.ancestors.len() - 1, step);
            }
            if let Some(folders) = &mut place.detour {
                folders.truncate(place.ancestors.len() - 1);
                folders.extend(place.name.clone());
            }
            place.ancestors.push(next);
        }
        Ok(Resolved { name: None, entry: Some(DirEntry { inode: place.folder_id(), kind: Kind::Dir }), ..place })
    }

    /// The target of the link at `place`. As with Linux's `protected_symlinks`, not even a superuser follows a link that
    /// anybody could have planted to catch them.
    fn read_link(&mut self, link: InodeId, place: &mut Resolved<'_>) -> Result<String> {
        let above = place.ancestors.iter().map(|&inode| DirEntry { inode, kind: Kind::Dir });
        place.ways_to_links.extend(above.chain([DirEntry { inode: link, kind: Kind::Symlink }]));
        let link = self.read_inode(link)?;
        if self.may_be_planted(&link, place) {
            let (path, name, owner) = (place.path, place.name.as_deref().unwrap_or_default(), link.owner);
            return Err(Error::denied(format!(
                "{path} leads through {owner}'s link {name:?}, in a sticky folder that anybody may write to; \
                 if you trust it, use the path that it points to"
            )));
        }
        if !self.is_beside_running_jobs(place) {
            if place.link_owners.iter().all(|owner| *owner == self.user.name) {
                place.chosen = place.ancestors.to_vec();
            }
            place.link_owners.push(link.owner);
        }
        Ok(link.target.expect("a symbolic link has a target"))
    }

    /// Whether `inode` is a stranger's, in a folder such as `/` where anybody can take a name and keep it.
    pub(super) fn may_be_planted(&self, inode: &Inode, Resolved { folder, .. }: &Resolved<'_>) -> bool {
        folder.mode & (STICKY | WRITE) == STICKY | WRITE && inode.owner != self.user.name && inode.owner != folder.owner
    }

    /// A superuser may do anything, so a user's link leads one to change or copy only what that user could: what is his
    /// own, or what `access`, if any, allows both its group and others. We do not know his groups. He must be able to
    /// get there too, though for what is his own, folders that the superuser has named herself are let pass.
    pub(super) fn check_not_misled(&mut self, place: &Resolved<'_>, id: InodeId, access: Option<u16>) -> Result<()> {
        if !self.user.superuser || place.link_owners.is_empty() {
            return Ok(());
        }
        if self.made(id) {
            // A rival's file in its place might not pass.
            self.parents.blind_files.remove(&id);
            return Ok(());
        }
        let user = self.user.clone();
        for stranger in place.link_owners.iter().filter(|&owner| *owner != user.name) {
            let allows = |inode: &Inode, access| {
                let mode = inode.plain_mode();
                inode.owner == *stranger || mode & (mode >> 3) & access == access
            };
            let inode = self.read_inode(id)?;
            let is_his = inode.owner == *stranger;
            let mut is_open = is_his || access.is_some_and(|access| allows(&inode, access));
            let named = iter::zip(&place.ancestors, &place.chosen).take_while(|(led, named)| is_his && led == named);
            for &folder in &place.ancestors[named.count()..] {
                is_open = is_open && allows(&self.read_folder(folder)?, SEARCH);
            }
            if !is_open {
                return Err(Error::denied(format!(
                    "{} leads through a link of {stranger}'s to something of {}'s that may be closed to {stranger}; if you \
                     mean that, use its own path",
                    place.path, inode.owner
                )));
            }
        }
        Ok(())
    }

    /// It notes no read: if the answer is yes, the walk to `place` has read the same row.
    pub(super) fn is_below_system_folder(&self, place: &Resolved<'_>) -> bool {
        let system = self.snapshot.view().get::<DirEntry>(&DirEntry::key(InodeId::ROOT, SYSTEM_FOLDER));
        system.is_some_and(|system| place.ancestors.get(1) == Some(&system.inode))
    }

    /// Whether `place` lies in the system folder's folder of this name. It notes no read either.
    pub(super) fn is_in_system(&self, name: &str, place: &Resolved<'_>) -> bool {
        let [_, system, folder, ..] = place.ancestors[..] else { return false };
        self.is_below_system_folder(place)
            && self.view().get::<DirEntry>(&DirEntry::key(system, name)).is_some_and(|entry| entry.inode == folder)
    }

    /// Goes back up until `depth` ancestors are left.
    fn climb(&mut self, place: &mut Resolved<'_>, depth: usize) -> Result<()> {
        place.ancestors.truncate(depth);
        place.folder = self.read_folder(place.folder_id())?;
        Ok(())
    }

    /// What exists at a path, for reading its note or its extended attributes.
    pub(super) fn open(&mut self, path: &FsPath) -> Result<(InodeId, Inode)> {
        let place = self.reach_to_read(path)?;
        let id = place.found()?.inode;
        self.check_not_misled(&place, id, Some(READ))?;
        Ok((id, self.read_inode(id)?))
    }

    pub(super) fn open_file(&mut self, path: &FsPath, access: u16) -> Result<(InodeId, Inode)> {
        let place =
            if access == READ { self.reach_to_read(path)? } else { self.reach(path, Resolution::ThroughLinks)? };
        let file = place.found()?.inode;
        let inode = self.read_inode(file)?;
        if inode.kind != Kind::File {
            return Err(not_a_file(inode.kind, path));
        }
        self.require_still(file, access, path)?;
        self.check_not_misled(&place, file, Some(access))?;
        let is_new = self.made(file) && file.index >= self.inodes_before_step.saturating_add(FIRST_INODE_INDEX);
        let is_open = is_new || self.expected == Some(file) || (is_held_path(path) && self.held.has(file));
        if !(is_open && self.owns(&inode) || self.is_opened_for(path, access)) {
            self.require(&inode, access, path)?;
        }
        Ok((file, inode))
    }

    pub(super) fn expect(&mut self, path: &FsPath, inode: InodeId) -> Result<()> {
        if self.reach(path, Resolution::ToName)?.found()?.inode != inode {
            return Err(Error::not_found(format!("{path} has been replaced")));
        }
        self.expected = Some(inode);
        Ok(())
    }

    pub(super) fn owns(&self, inode: &Inode) -> bool {
        self.user.superuser || self.user.name == inode.owner
    }

    pub(super) fn may(&self, inode: &Inode, access: u16) -> bool {
        allows(inode, &self.user, access)
    }

    pub(super) fn require(&self, inode: &Inode, access: u16, path: &FsPath) -> Result<()> {
        if self.may(inode, access) { Ok(()) } else { Err(self.denied(inode, path)) }
    }

    pub(super) fn denied(&self, Inode { mode, owner, group, acls, .. }: &Inode, path: &FsPath) -> Error {
        let (user, acl) = (&self.user.name, if acls.extend_mode() { ", and an ACL; see `pactfs getfacl`" } else { "" });
        Error::denied(format!("{path}: {user} is refused by mode {mode:03o}, owner {owner}, group {group}{acl}"))
    }

    /// Checks that the user may add the name at `place`, or replace or remove what has it. Returns that name.
    pub(super) fn require_rename<'a>(&mut self, place: &'a Resolved<'_>) -> Result<&'a str> {
        let Some(name) = place.name.as_deref() else {
            return Err(Error::invalid("the root folder cannot be made, moved, replaced or removed"));
        };
        self.require(&place.folder, WRITE | SEARCH, place.path)?;
        // What has the name may be a tree, or be in a sticky folder, so being allowed to write there is not enough.
        if place.entry.is_none_or(|entry| self.check_not_misled(place, entry.inode, None).is_err()) {
            self.check_not_misled(place, place.folder_id(), place.entry.is_none().then_some(WRITE))?;
        }
        if is_system_folder(place.folder_id(), name) && !self.user.superuser {
            return Err(Error::denied(format!("/{SYSTEM_FOLDER} belongs to pactfs itself; choose another name")));
        }
        self.check_not_a_keep(place)?;
        if place.entry.is_none() {
            self.check_jobs_can_take(place)?;
        }
        if let Some(entry) = place.entry.filter(|_| place.folder.mode & STICKY != 0 && !self.owns(&place.folder)) {
            self.require_owner_in_sticky(entry.inode, place.path)?;
        }
        Ok(name)
    }
}

pub(super) fn is_system_folder(folder: InodeId, name: &str) -> bool {
    folder == InodeId::ROOT && name == SYSTEM_FOLDER
}
