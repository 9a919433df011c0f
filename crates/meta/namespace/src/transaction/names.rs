//! The operations that make, move and remove names. All but a clone write a few rows, whatever lies below the name.

use pactfs_types::acl::{Acls, Permissions};
use pactfs_types::batch::RowValue;
use pactfs_types::coding::Coding;
use pactfs_types::drafts::{is_draft_folder, is_draft_name};
use pactfs_types::op::{IfExists, Kind, REMOVED_FOLDER, Removal};
use pactfs_types::{Error, ErrorKind, FsPath, InodeId, NAME_BYTES_MAX, PATH_BYTES_MAX, Result};

use super::attributes::check_mode;
use super::content::FileEdit;
use super::resolve::{
    READ, Resolution, Resolved, SEARCH, WRITE, is_a_folder, is_system_folder, not_a_file, not_a_folder,
};
use super::{FIRST_INODE_INDEX, Transaction};
use crate::rows::tombstones::{GuardedPath, Turn};
use crate::rows::{DirEntry, Inode, SET_GROUP_ID, attachment_keys};
use crate::sequencer::removers::Removers;
use crate::transaction::census::Census;

const CLONE_PAGE_ENTRIES: usize = 1024;
const USUAL_UMASK: u16 = 0o022;

fn access_to_copy(kind: Kind) -> u16 {
    if kind == Kind::Dir { READ | SEARCH } else { READ }
}

/// All that a clone takes from its original, but for a folder's names.
pub(super) struct Original {
    pub inode: Inode,
    pub mtime_ns: i64,
    attachments: Vec<Option<RowValue>>,
    bytes: Vec<FileEdit>,
}

impl Transaction {
    pub(super) fn mkdir(&mut self, path: &FsPath, parents: bool, mode: Option<u16>) -> Result<()> {
        let place = self.resolve(path, if parents { Resolution::MakingFolders } else { Resolution::ToName })?;
        match place.entry {
            Some(DirEntry { kind: Kind::Dir, .. }) if parents => Ok(()),
            _ if parents => self.make_parent(&place, mode).map(drop),
            _ if self.is_snapshot_isolated => self.make_shareable_folder(place, mode),
            _ => self.make_at(&place, Kind::Dir, mode, None).map(drop),
        }
    }

    /// Makes a folder for `mkdir -p`.
    pub(super) fn make_parent(&mut self, place: &Resolved<'_>, mode: Option<u16>) -> Result<InodeId> {
        let folder = self.make_at(place, Kind::Dir, mode, None)?;
        // One that keeps its own maker out gives answers that a rival's might not.
        let is_open = self.first_permissions(place, Kind::Dir, mode).0 & 0o700 == 0o700;
        if let Some(name) = place.name.as_deref().filter(|_| place.is_first_look && is_open) {
            self.parents.made(folder, DirEntry::key(place.folder_id(), name));
        }
        Ok(folder)
    }

    pub(super) fn create(&mut self, path: &FsPath, if_exists: IfExists, mode: Option<u16>) -> Result<()> {
        let place = self
            .resolve(path, if if_exists == IfExists::Refuse { Resolution::ToName } else { Resolution::ThroughLinks })?;
        match (place.entry, if_exists) {
            (None, IfExists::Overwrite) => {
                self.expected = Some(self.make_at(&place, Kind::File, mode, None)?);
                Ok(())
            }
            (None, IfExists::Keep) if place.is_first_look => {
                let file = self.make_at(&place, Kind::File, mode, None)?;
                let name = place.name.as_deref().map(|name| DirEntry::key(place.folder_id(), name));
                self.parents.blind_files.extend(name.map(|name| (file, name)));
                Ok(())
            }
            (None, _) | (_, IfExists::Refuse) => self.make_at(&place, Kind::File, mode, None).map(drop),
            (Some(DirEntry { kind, .. }), _) if kind != Kind::File => Err(not_a_file(kind, path)),
            (Some(_), IfExists::Keep) => Ok(()),
            (Some(DirEntry { inode: file, .. }), IfExists::Truncate) => {
                let inode = self.read_inode(file)?;
                self.require(&inode, WRITE, path)?;
                self.check_not_misled(&place, file, Some(WRITE))?;
                self.disarm(file, inode);
                self.edit(file, FileEdit::Truncate(0), path)
            }
            (Some(DirEntry { inode: file, .. }), IfExists::Overwrite) => self.overwrite(file, &place, mode),
        }
    }

    fn overwrite(&mut self, file: InodeId, place: &Resolved<'_>, mode: Option<u16>) -> Result<()> {
        let (inode, path) = (self.read_inode(file)?, place.path);
        let mode = mode.map(check_mode).transpose()?;
        self.check_not_misled(place, file, Some(WRITE))?;
        // A write-protected file can be put a second time.
        if !(self.owns(&inode) && mode.is_some_and(|mode| mode & 0o200 == 0)) {
            self.require(&inode, WRITE, path)?;
        }
        // Another's file is readable by its owner, who is at best in our group, and may be anybody if it was planted.
        let planted = if self.may_be_planted(&inode, place) { 0o004 } else { 0 };
        let readers = if self.owns(&inode) { planted } else { planted | 0o040 | (inode.mode & 0o004) };
        if mode.is_some_and(|mode| readers & !mode != 0) {
            return Err(Error::denied(format!(
                "{path} is {}'s, and would show a private file to others; remove it, or choose another name",
                inode.owner
            )));
        }
        // It keeps its ACL, and gets the mode that a new file would.
        let mode = mode.map(|mode| self.first_permissions(place, Kind::File, Some(mode)).0);
        match mode.filter(|&mode| mode != inode.mode && self.owns(&inode)) {
            Some(mode) => {
                self.check_not_misled(place, file, None)?;
                self.put_inode(file, &Inode { mode, ..inode });
            }
            None => self.disarm(file, inode),
        }
        self.expected = Some(file);
        self.edit(file, FileEdit::Truncate(0), path)
    }

    pub(super) fn symlink(&mut self, target: &str, path: &FsPath) -> Result<()> {
        // Linux counts a closing zero, and could not copy a longer link.
        let too_long = target.len() >= PATH_BYTES_MAX || target.split('/').any(|name| name.len() > NAME_BYTES_MAX);
        if target.is_empty() || too_long || target.contains('\0') {
            return Err(Error::invalid(format!(
                "the target given for {path} is empty, too long, or holds a zero byte"
            )));
        }
        let place = self.resolve(path, Resolution::ToName)?;
        self.make_at(&place, Kind::Symlink, None, Some(target.to_owned())).map(drop)
    }

    pub(super) fn mknod(&mut self, path: &FsPath, kind: Kind, mode: u16) -> Result<()> {
        if !kind.is_special() {
            return Err(Error::invalid(format!("{path} can be made this way only as a FIFO or a socket")));
        }
        self.require_format_2("FIFOs and sockets")?;
        let place = self.resolve(path, Resolution::ToName)?;
        self.make_at(&place, kind, Some(mode), None).map(drop)
    }

    pub(super) fn link(&mut self, target: &FsPath, path: &FsPath) -> Result<()> {
        let named = self.resolve(target, Resolution::to_read(target))?;
        let DirEntry { inode: link, kind } = named.found()?;
        let follows = kind == Kind::Symlink && self.expected != Some(link);
        let source = if follows { self.resolve(target, Resolution::ThroughLinks)? } else { named };
        let file = source.found()?.inode;
        let inode = self.read_inode(file)?;
        if inode.kind == Kind::Dir {
            return Err(is_a_folder(target));
        }
        self.check_not_misled(&source, file, Some(READ | WRITE))?;
        // As Linux's protected hard links: otherwise anyone could keep another's file from ever being freed.
        if !(self.owns(&inode) || (inode.kind == Kind::File && self.may(&inode, READ | WRITE))) {
            return Err(self.denied(&inode, target));
        }
        let place = self.resolve_target(path)?;
        place.check_vacant()?;
        place.check_suits(inode.kind)?;
        let name = self.require_rename(&place)?;
        let entry = DirEntry { inode: file, kind: inode.kind };
        self.writes.touch(entry).links += 1;
        self.writes.shift(entry, source.folder_id(), 0);
        self.writes.shift(entry, place.folder_id(), 1);
        self.set_name(place.folder_id(), name, Some(entry));
        Ok(())
    }

    pub(super) fn rename(&mut self, from: &FsPath, to: &FsPath, replace: bool) -> Result<()> {
        from.check_removable().and(to.check_removable())?;
        let source = self.resolve(from, Resolution::ToName)?;
        let moved = source.found()?;
        let old_name = self.require_rename(&source)?;
        self.expect_snapshots_bytes(moved);
        let target = self.resolve_target(to)?;
        if !replace {
            target.check_vacant()?;
        }
        target.check_suits(moved.kind)?;
        let new_name = self.require_rename(&target)?;
        self.check_jobs_can_spare(&source, Some(&target))?;
        if target.ancestors.contains(&moved.inode) {
            return Err(Error::invalid(format!("{from} cannot be moved into itself, as {to}")));
        }
        if let Some(replaced) = target.entry {
            match (moved.kind == Kind::Dir, replaced.kind == Kind::Dir) {
                _ if replaced == moved => return Ok(()),
                (true, true) => self.check_empty(replaced.inode, to)?,
                (true, false) => return Err(not_a_folder(to)),
                (false, true) => return Err(is_a_folder(to)),
                (false, false) => self.note_removed(replaced, &target),
            }
            self.release(replaced, &target)?;
        }
        let was_kept = self.is_in_system(REMOVED_FOLDER, &source);
        if self.is_below_system_folder(&target)
            && (was_kept || !self.is_below_system_folder(&source) || self.is_in_system(REMOVED_FOLDER, &target))
        {
            self.require_disposable(moved, from)?;
        }
        if was_kept && moved.kind == Kind::Dir {
            self.revive(moved.inode)?;
        } else if was_kept || (moved.kind != Kind::Dir && !self.made(moved.inode)) {
            // Its ctime tells an incremental `tar` that the name has other bytes. One that was kept may also gain a link by this.
            self.writes.touch(moved);
        }
        if moved.kind == Kind::Dir && source.folder_id() != target.folder_id() {
            self.reparent(moved.inode, &target, from)?;
        }
        if moved.kind == Kind::Dir {
            self.note_moved(moved.inode);
        }
        self.writes.shift(moved, source.folder_id(), -1);
        self.writes.shift(moved, target.folder_id(), 1);
        self.set_name(source.folder_id(), old_name, None);
        self.set_name(target.folder_id(), new_name, Some(moved));
        Ok(())
    }

    /// For an operation that looks at its source, and only writes here.
    fn resolve_target<'p>(&mut self, path: &'p FsPath) -> Result<Resolved<'p>> {
        let was_looking = std::mem::replace(&mut self.reads.is_looking, false);
        let place = self.resolve(path, Resolution::ToName);
        self.reads.is_looking = was_looking;
        place
    }

    /// A job's folder is removed if the job fails, and with an administrator's rights. So nothing may be moved there that is
    /// older than this transaction, or that its user could not remove.
    fn require_disposable(&mut self, moved: DirEntry, from: &FsPath) -> Result<()> {
        if !self.is_all_new(moved)? {
            return Err(Error::denied(format!(
                "{from} would be lost if the job failed: only what a task has made itself may be moved into a job's \
                 folder; copy it instead, which shares its blocks"
            )));
        }
        if moved.kind == Kind::Dir { self.require_emptying(moved.inode, from) } else { Ok(()) }
    }

    /// Records where the folder that was at `from` has been moved.
    fn reparent(&mut self, folder: InodeId, place: &Resolved<'_>, from: &FsPath) -> Result<()> {
        let inode = self.read_inode(folder)?;
        // As on Linux, where this rewrites the folder's `..`.
        self.require(&inode, WRITE, from)?;
        self.put_inode(folder, &Inode { parent: Some(place.folder_id()), ..inode });
        self.regrade(folder, None, &place.ancestors);
        Ok(())
    }

    pub(super) fn remove(&mut self, path: &FsPath, what: Removal) -> Result<()> {
        path.check_removable()?;
        let place = self.resolve(path, Resolution::ToName)?;
        let entry = place.found()?;
        let name = self.require_rename(&place)?;
        match (entry.kind, what) {
            (Kind::Dir, Removal::File) => return Err(is_a_folder(path)),
            (Kind::Dir, Removal::Tree) => self.require_emptying(entry.inode, path)?,
            (Kind::Dir, _) => self.check_empty(entry.inode, path)?,
            (_, Removal::EmptyFolder) => return Err(not_a_folder(path)),
            _ => {}
        }
        if entry.kind != Kind::Dir || what == Removal::Tree {
            self.note_removed(entry, &place);
        }
        self.release(entry, &place)?;
        self.set_name(place.folder_id(), name, None);
        Ok(())
    }

    pub(super) fn expect_last_link(&mut self, path: &FsPath) -> Result<()> {
        let place = self.resolve(path, Resolution::ToName)?;
        let (entry, is_a_link) = (place.found()?, !self.is_in_system(REMOVED_FOLDER, &place));
        let links = self.count_links(entry.inode, &mut Census::default())?;
        let touch = self.writes.touch(entry);
        (touch.expects_no_links, touch.had_no_other_link) = (true, links == u64::from(is_a_link) && touch.links == 0);
        Ok(())
    }

    fn check_empty(&mut self, folder: InodeId, path: &FsPath) -> Result<()> {
        match self.entries(folder, None, 1).is_empty() {
            true => Ok(()),
            false => Err(Error::not_empty(format!("{path} is not empty"))),
        }
    }

    /// The copies belong to the user, keep the originals' modes, [ACLs](Acls::of_copy), times and notes, and share no inode.
    /// Each wants as many copies as its original or as the folder that is copied into, whichever is more.
    pub(super) fn clone_to(&mut self, from: &FsPath, to: &FsPath, recursive: bool) -> Result<()> {
        let named = self.resolve(from, Resolution::to_read(from))?;
        let is_link = named.found()?.kind == Kind::Symlink;
        // As with cp(1), only a recursive copy of a link is a link.
        let place = if is_link && !recursive { self.resolve(from, Resolution::ThroughLinks)? } else { named };
        let original = place.found()?;
        self.check_not_misled(&place, original.inode, Some(access_to_copy(original.kind)))?;
        if original.kind == Kind::Dir && !recursive {
            return Err(is_a_folder(from));
        }
        let target = self.resolve_target(to)?;
        match target.entry {
            Some(DirEntry { kind: Kind::Dir, .. }) if original.kind == Kind::Dir => target.check_vacant()?,
            Some(DirEntry { kind: Kind::Dir, .. }) => return Err(is_a_folder(to)),
            Some(file @ DirEntry { kind: Kind::File, .. }) if is_link => {
                self.check_leads_elsewhere(from, file, to)?;
            }
            _ => target.check_suits(original.kind)?,
        }
        let name = self.require_rename(&target)?;
        if target.ancestors.contains(&original.inode) {
            return Err(Error::invalid(format!("{from} cannot be copied into itself, as {to}")));
        }
        self.reads.about(from.as_str());
        let mut times = Vec::new();
        let (top, inode) =
            self.clone_inode(original, (target.folder_id(), &target.folder), &target.folder, from, &mut times)?;
        let is_tree = original.kind == Kind::Dir;
        if is_tree {
            self.regrade(top.inode, None, &target.ancestors);
        }
        // Renames can nest folders without limit, so this must not recurse.
        let mut folders = Vec::from_iter(is_tree.then_some((original.inode, top.inode, inode, None)));
        while let Some((source, copy, inode, after)) = folders.pop() {
            let page = self.entries(source, Option::as_deref(&after), CLONE_PAGE_ENTRIES);
            if let Some((last, _)) = page.get(CLONE_PAGE_ENTRIES - 1) {
                folders.push((source, copy, inode.clone(), Some(last.clone())));
            }
            for (name, child) in page {
                if self.is_closed_draft(&name, child)? {
                    continue;
                }
                self.check_not_misled(&place, child.inode, Some(access_to_copy(child.kind)))?;
                let (child_copy, child_inode) =
                    self.clone_inode(child, (copy, &inode), &target.folder, from, &mut times)?;
                self.set_name(copy, &name, Some(child_copy));
                if child.kind == Kind::Dir {
                    self.regrade(child_copy.inode, None, &[]);
                    folders.push((child.inode, child_copy.inode, child_inode, None));
                }
            }
        }
        times.into_iter().for_each(|(copy, mtime_ns)| self.writes.touch(copy).mtime_ns = Some(mtime_ns));
        // Last, since what is replaced may be among what was copied.
        if let Some(replaced) = target.entry {
            self.note_removed(replaced, &target);
            self.release(replaced, &target)?;
        }
        self.set_name(target.folder_id(), name, Some(top));
        Ok(())
    }

    /// Another user's unfinished copy is no part of the tree around it, and must not keep that from being copied.
    fn is_closed_draft(&mut self, name: &str, entry: DirEntry) -> Result<bool> {
        let inode = is_draft_name(name).then(|| self.read_inode(entry.inode)).transpose()?;
        Ok(inode.is_some_and(|it| is_draft_folder(name, it.kind, it.mode) && !self.owns(&it)))
    }

    /// A link that replaced the file which it leads to would leave nothing of that file.
    fn check_leads_elsewhere(&mut self, link: &FsPath, file: DirEntry, to: &FsPath) -> Result<()> {
        match self.resolve(link, Resolution::ThroughLinks) {
            Ok(end) if end.entry == Some(file) => {
                Err(Error::invalid(format!("{link} is a link to {to}, which its copy would replace")))
            }
            Err(error) if error.kind == ErrorKind::Denied => Err(error),
            _ => Ok(()),
        }
    }

    /// Copies all of an inode but a folder's names and its time, which it adds to `times`.
    fn clone_inode(
        &mut self,
        original: DirEntry,
        into: (InodeId, &Inode),
        destination: &Inode,
        from: &FsPath,
        times: &mut Vec<(DirEntry, i64)>,
    ) -> Result<(DirEntry, Inode)> {
        let original = self.read_original(original, from)?;
        let (copy, made) = self.make_copy(&original, into, destination, from)?;
        times.push((copy, original.mtime_ns));
        Ok((copy, made))
    }

    pub(super) fn read_original(&mut self, DirEntry { inode: id, kind }: DirEntry, from: &FsPath) -> Result<Original> {
        let (inode, access) = (self.read_inode(id)?, access_to_copy(kind));
        self.require(&inode, access, from)?;
        self.require_still(id, access, from)?;
        let mtime_ns = self.mtime_ns(id, &inode, &self.activity(id));
        let attachments = attachment_keys(id).into_iter().map(|key| self.read_bytes(key)).collect();
        let bytes = if kind == Kind::File { self.edits_that_make(id, from)? } else { Vec::new() };
        Ok(Original { inode, mtime_ns, attachments, bytes })
    }

    /// `destination` is the folder that the top of the whole copy goes into.
    pub(super) fn make_copy(
        &mut self,
        Original { inode, attachments, bytes, .. }: &Original,
        into: (InodeId, &Inode),
        destination: &Inode,
        from: &FsPath,
    ) -> Result<(DirEntry, Inode)> {
        // Another user's program must not come to run with our rights.
        let is_foreign_file = inode.kind == Kind::File && inode.owner != self.user.name;
        let mode = if is_foreign_file { inode.mode & 0o1777 } else { inode.mode };
        let (copy, mut made) = self.make(
            into,
            inode.kind,
            destination.acls.of_copy(inode.kind, mode, &inode.acls),
            (inode.copies.max(destination.copies), inode.coding.or(destination.coding)),
            inode.target.clone(),
        )?;
        // The user's first group must not get what was meant for another. A set-group-id folder is meant to share what it is given.
        let safe_mode = Permissions { mode, ..inode.permissions() }.mode_of_copy(Some(&made.group), &inode.acls);
        if safe_mode != mode && destination.group_passed_on().is_none() {
            match self.user.superuser || self.user.is_in(&inode.group) {
                true => made.group.clone_from(&inode.group),
                false => made.mode &= safe_mode | !0o077,
            }
            self.put_inode(copy.inode, &made);
        }
        for (key, attached) in attachment_keys(copy.inode).into_iter().zip(attachments).filter(|(_, it)| it.is_some()) {
            self.writes.put(key, attached.clone());
        }
        bytes.iter().try_for_each(|&edit| self.edit(copy.inode, edit, from))?;
        self.check_size().map(|()| (copy, made))
    }

    /// Makes something under a name that must be free.
    pub(super) fn make_at(
        &mut self,
        place: &Resolved<'_>,
        kind: Kind,
        mode: Option<u16>,
        target: Option<String>,
    ) -> Result<InodeId> {
        place.check_vacant()?;
        place.check_suits(kind)?;
        let name = self.require_rename(place)?;
        mode.map(check_mode).transpose()?;
        if kind == Kind::Dir {
            self.check_is_not_site_path(place)?;
        }
        let (entry, inode) = self.make(
            (place.folder_id(), &place.folder),
            kind,
            self.first_permissions(place, kind, mode),
            (place.folder.copies, place.folder.coding),
            target,
        )?;
        if kind == Kind::Dir && !Removers::of(&place.folder).are_among(&Removers::of(&inode)) {
            self.regrade(entry.inode, None, &place.ancestors);
        }
        self.set_name(place.folder_id(), name, Some(entry));
        Ok(entry.inode)
    }

    /// The mode and the ACLs of what is made at `place`.
    fn first_permissions(&self, place: &Resolved<'_>, kind: Kind, mode: Option<u16>) -> (u16, Acls) {
        let (mode, umask) = match (mode, kind) {
            (Some(mode), _) => (mode, self.umask),
            (None, Kind::File | Kind::Fifo | Kind::Socket) => (0o666, USUAL_UMASK),
            (None, Kind::Dir) => (0o777, USUAL_UMASK),
            (None, Kind::Symlink) => (0o777, 0),
        };
        // Workers and gateways rely on the modes in there, whatever the root passes on.
        let is_system = || place.name.as_deref().is_some_and(|name| is_system_folder(place.folder_id(), name));
        place.folder.acls.bequest(kind, mode).filter(|_| !is_system()).unwrap_or((mode & !umask, Acls::NONE))
    }

    /// A new inode starts with one link, which the caller must give it.
    pub(super) fn make(
        &mut self,
        (folder_id, folder): (InodeId, &Inode),
        kind: Kind,
        (mode, acls): (u16, Acls),
        (copies, coding): (u8, Coding),
        target: Option<String>,
    ) -> Result<(DirEntry, Inode)> {
        let index = (self.inodes_made.checked_add(FIRST_INODE_INDEX))
            .ok_or_else(|| Error::invalid(format!("transaction {} has made too many files", self.id)))?;
        self.inodes_made += 1;
        let entry = DirEntry { inode: InodeId { txn: self.id, index }, kind };
        let is_folder = kind == Kind::Dir;
        let inode = Inode {
            kind,
            mode: if is_folder { mode | (folder.mode & SET_GROUP_ID) } else { mode },
            owner: self.user.name.clone(),
            group: folder.group_passed_on().unwrap_or(self.user.primary_group()).to_owned(),
            copies,
            target,
            created_ns: self.now_ns,
            born_in: None,
            parent: is_folder.then_some(folder_id),
            coding,
            acls,
        };
        self.put_inode(entry.inode, &inode);
        self.writes.touch(entry);
        Ok((entry, inode))
    }

    pub(super) fn set_name(&mut self, folder: InodeId, name: &str, entry: Option<DirEntry>) {
        if entry.is_none() {
            self.reads.note_removed(&DirEntry::key(folder, name));
        }
        match entry {
            Some(entry) => self.put(DirEntry::key(folder, name), &entry),
            None => self.delete(DirEntry::key(folder, name)),
        }
        self.writes.changed(folder, Kind::Dir);
    }

    /// Gives up one link. Only the commit can tell whether it was the last, unless this transaction made the inode.
    pub(super) fn release(&mut self, entry: DirEntry, place: &Resolved<'_>) -> Result<()> {
        self.check_jobs_can_spare(place, None)?;
        self.expect_snapshots_bytes(entry);
        self.writes.touch(entry).links -= 1;
        self.writes.shift(entry, place.folder_id(), -1);
        if self.discarded(entry.inode) {
            // A held file still needs its row, which the commit leaves out.
            if !self.held.has(entry.inode) {
                self.writes.withdraw(Inode::key(entry.inode));
            }
            attachment_keys(entry.inode).into_iter().for_each(|key| self.writes.withdraw(key));
            return Ok(());
        }
        if !self.is_in_system(REMOVED_FOLDER, place) {
            let way = self.way_through(&place.ancestors)?;
            self.writes.turn(entry, Turn::Removed(way));
        } else if let Some(depth) = place.ancestors.iter().rposition(|&folder| self.is_kept_tree(folder)) {
            let (top, way) = (place.ancestors[depth], self.way_through(&place.ancestors[depth..])?);
            self.writes.turn(entry, Turn::WentWith { top, way, folder: place.folder_id() });
        }
        Ok(())
    }

    fn way_through(&mut self, folders: &[InodeId]) -> Result<GuardedPath> {
        let mut way = GuardedPath::default();
        for &folder in folders {
            way.pass(self.read_folder(folder)?);
        }
        Ok(way)
    }
}
