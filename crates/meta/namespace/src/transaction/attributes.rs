//! The operations on what is kept about files rather than in them: attributes, notes, named snapshots and quotas.

use bytes::Bytes;
use pactfs_types::acl::AclChange;
use pactfs_types::batch::RowValue;
use pactfs_types::coding::Coding;
use pactfs_types::config::check_copies;
use pactfs_types::file_ranges::FileRanges;
use pactfs_types::op::{AttributeChange, Kind, NOTE_BYTES_MAX, NamedSnapshot, OFFSITE_SNAPSHOT_PREFIX};
use pactfs_types::quota::{Limit, Quota, QuotaSubject};
use pactfs_types::site::SITE_SETTING;
use pactfs_types::tokens::LINK_SNAPSHOT_PREFIX;
use pactfs_types::{Error, Format, FsPath, InodeId, Result, check_name};

use super::Transaction;
use super::resolve::{READ, Resolution, Resolved, WRITE};
use crate::rows::quotas::quota_key;
use crate::rows::{DirEntry, Inode, NAMED_PINS, kept_files_key, named_pin_key, note_key};
use crate::sequencer::removers::Removers;

/// A snapshot keeps everybody's deleted data on the disks, so an ordinary user's lasts a week.
const USERS_SNAPSHOT_MS: u64 = 7 * 24 * 3600 * 1000;
const SNAPSHOTS_SUBJECT: &str = "the named snapshots";

pub(super) fn check_mode(mode: u16) -> Result<u16> {
    if mode <= 0o7777 { Ok(mode) } else { Err(Error::invalid(format!("{mode:o} is not a mode; the highest is 7777"))) }
}

impl Transaction {
    pub(super) fn set_attributes(&mut self, path: &FsPath, change: &AttributeChange) -> Result<()> {
        change.mode.map(check_mode).transpose()?;
        change.copies.map(check_copies).transpose()?;
        change.acl.as_deref().map(AclChange::check).transpose()?;
        if change.coding.is_some_and(|it| it != Coding::None) && !self.view().had_format(Format(4), self.snapshot()) {
            return Err(Error::before_finalize("erasure coding"));
        }
        [&change.owner, &change.group].into_iter().flatten().try_for_each(|name| check_name(name))?;
        let place = self.reach(path, if change.of_link { Resolution::ToName } else { Resolution::ThroughLinks })?;
        let id = place.found()?.inode;
        let old = self.read_inode(id)?;
        let mut new = Inode {
            owner: change.owner.as_ref().unwrap_or(&old.owner).clone(),
            group: change.group.as_ref().unwrap_or(&old.group).clone(),
            copies: change.copies.unwrap_or(old.copies),
            coding: change.coding.unwrap_or(old.coding),
            ..old.clone()
        };
        new.mode = match change.mode.filter(|_| old.kind != Kind::Symlink) {
            Some(mode) => mode,
            None if (&new.owner, &new.group) != (&old.owner, &old.group) => old.mode_without_set_id(),
            None => old.mode,
        };
        if let Some(acl) = change.acl.as_deref().filter(|_| old.kind != Kind::Symlink) {
            (new.mode, new.acls) = acl.apply(new.mode, &old.acls);
            if new.kind != Kind::Dir && new.acls.default_acl().is_some() {
                return Err(Error::not_a_directory(format!("{path} is not a folder, so it can have no default ACL")));
            } else if !new.acls.is_none() && !self.view().had_format(Format(8), self.snapshot()) {
                return Err(Error::before_finalize("ACLs"));
            }
        }
        let gives_away = new.owner != old.owner || (new.group != old.group && !self.user.is_in(&new.group));
        if gives_away && !self.user.superuser {
            return Err(Error::denied(format!("only an administrator may give {path} to another user or group")));
        }
        if new != old && !self.owns(&old) {
            return Err(Error::denied(format!("only its owner, {}, may change the attributes of {path}", old.owner)));
        }
        if new != old {
            self.check_not_misled(&place, id, None)?;
        }
        // Or others could be led to put files there, which a scheduler will remove with an administrator's rights.
        if (new.mode, &new.acls) != (old.mode, &old.acls)
            && !self.user.superuser
            && self.is_top_of_jobs_folder(&place)?
        {
            return Err(Error::denied(format!("{path} is a job's own folder, and stays closed to other users")));
        }
        let entry = DirEntry { inode: id, kind: old.kind };
        if new != old || change.mtime_ns.or(change.atime_ns).or(change.ctime_ns).is_some() {
            if !self.is_opened_for(path, WRITE) {
                self.require_owner_or_writer(&old, path)?;
            }
            let touch = self.writes.touch(entry);
            touch.mtime_ns = change.mtime_ns.or(touch.mtime_ns);
            touch.atime_ns = change.atime_ns.or(touch.atime_ns);
            touch.ctime_ns = change.ctime_ns;
        }
        if (new.copies, new.coding) != (old.copies, old.coding) && old.kind == Kind::File {
            self.writes.touch(entry).recopy = true;
        }
        let is_customised = (&new.group, new.copies, new.coding) != (&old.group, old.copies, old.coding);
        if is_customised && self.is_snapshot_isolated && old.kind == Kind::Dir && self.made(id) {
            self.parents.customised.insert(id);
        }
        // Everyone who uses a path through this inode has read it, so it is not rewritten for nothing.
        if new != old {
            self.put_inode(id, &new);
        }
        if old.kind == Kind::Dir && Removers::of(&new) != Removers::of(&old) {
            self.regrade(id, Some(Removers::of(&old)), &place.ancestors);
        }
        Ok(())
    }

    /// Whether `place` leads to something of the user's that pactfs keeps in a folder of its own.
    fn is_top_of_jobs_folder(&mut self, place: &Resolved<'_>) -> Result<bool> {
        if !self.is_below_system_folder(place) {
            return Ok(false);
        }
        // A path that ends in a link to `.` has the folder itself as its last ancestor.
        let above = &place.ancestors[1..place.ancestors.len() - usize::from(place.name.is_none())];
        for &folder in above {
            if self.read_inode(folder)?.owner == self.user.name {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn require_owner_or_writer(&self, inode: &Inode, path: &FsPath) -> Result<()> {
        // A link's mode allows everything, and means nothing.
        let may = self.owns(inode) || (inode.kind != Kind::Symlink && self.may(inode, WRITE));
        if may { Ok(()) } else { Err(self.denied(inode, path)) }
    }

    pub(super) fn read_note(&mut self, path: &FsPath) -> Result<Bytes> {
        if path.as_str() == SITE_SETTING {
            self.reads.about(SITE_SETTING);
            return Ok(Bytes::copy_from_slice(&self.read_bytes(crate::rows::site_key()).unwrap_or_default()));
        }
        let (id, inode) = self.open(path)?;
        self.require(&inode, READ, path)?;
        self.require_still(id, READ, path)?;
        Ok(self.note_of(id))
    }

    pub(super) fn note_of(&mut self, inode: InodeId) -> Bytes {
        let note = Bytes::copy_from_slice(&self.read_bytes(note_key(inode)).unwrap_or_default());
        self.reads.note_asked_for(&note_key(inode));
        note
    }

    pub(super) fn write_note(&mut self, path: &FsPath, note: &Bytes) -> Result<()> {
        if path.as_str() == SITE_SETTING {
            self.reads.about(SITE_SETTING);
            return self.set_site(note);
        }
        if note.len() > NOTE_BYTES_MAX {
            return Err(Error::invalid(format!("a note has {} bytes; the most is {NOTE_BYTES_MAX}", note.len())));
        }
        let place = self.resolve(path, Resolution::ThroughLinks)?;
        let id = place.found()?.inode;
        self.check_not_misled(&place, id, Some(WRITE))?;
        let inode = self.read_inode(id)?;
        self.require_owner_or_writer(&inode, path)?;
        if inode.kind == Kind::File && self.made(id) {
            self.writes.touch(DirEntry { inode: id, kind: Kind::File }).noted = true;
        }
        self.writes.put(note_key(id), (!note.is_empty()).then(|| RowValue::from_slice(note)));
        Ok(())
    }

    pub(super) fn list_snapshots(&mut self) -> Vec<NamedSnapshot> {
        self.reads.about(SNAPSHOTS_SUBJECT);
        self.reads.listing(NAMED_PINS);
        self.view().named_pins().collect()
    }

    pub(super) fn create_snapshot(&mut self, name: &str, only_for: Option<&String>) -> Result<()> {
        check_name(name)?;
        if only_for.is_some() && !self.user.superuser {
            return Err(Error::denied("only a scheduler may pin a job's input"));
        }
        if name.starts_with(pactfs_types::op::JOB_SNAPSHOT_PREFIX) && !self.user.superuser {
            return Err(Error::denied(format!("the name {name} is kept for a job's snapshot; choose another")));
        }
        if pactfs_types::metadata_backup::backup_of(name).is_some() && !self.user.superuser {
            return Err(Error::denied(format!("the name {name} is kept for a backup's snapshot; choose another")));
        }
        let may_be_left = [OFFSITE_SNAPSHOT_PREFIX, LINK_SNAPSHOT_PREFIX].iter().any(|it| name.starts_with(it));
        only_for.map(|user| check_name(user)).transpose()?;
        if self.read_snapshot(name)?.is_some() {
            return Err(Error::exists(format!("a snapshot named {name} exists already")));
        }
        let (owner, created_ms) = (self.user.name.clone(), u64::try_from(self.now_ns / 1_000_000).unwrap_or(0));
        let expires_ms = (!self.user.superuser || may_be_left).then_some(created_ms + USERS_SNAPSHOT_MS);
        let (position, only_for) = (self.snapshot(), only_for.cloned());
        let pin =
            NamedSnapshot { name: name.to_owned(), position, owner, created_ms, expires_ms, only_for, schedule: None };
        self.put(named_pin_key(name), &pin);
        self.writes.changed(NAMED_PINS, Kind::Dir);
        Ok(())
    }

    pub(super) fn delete_snapshot(&mut self, name: &str) -> Result<()> {
        let pin = self.read_snapshot(name)?.ok_or_else(|| Error::not_found(format!("no snapshot is named {name}")))?;
        if pin.owner != self.user.name && !self.user.superuser {
            return Err(Error::denied(format!("only {} or an administrator may delete snapshot {name}", pin.owner)));
        }
        self.delete(named_pin_key(name));
        if self.read_bytes(kept_files_key(name)).is_some() {
            self.delete(kept_files_key(name));
        }
        self.writes.changed(NAMED_PINS, Kind::Dir);
        Ok(())
    }

    pub(super) fn rename_snapshot(&mut self, from: &str, to: &str) -> Result<()> {
        if !self.user.superuser {
            return Err(Error::denied("only a scheduler may rename a snapshot"));
        }
        let pin = self.read_snapshot(from)?.ok_or_else(|| Error::not_found(format!("no snapshot is named {from}")))?;
        if self.read_snapshot(to)?.is_some() {
            return Err(Error::exists(format!("a snapshot named {to} exists already")));
        }
        self.put(named_pin_key(to), &NamedSnapshot { name: to.to_owned(), schedule: None, ..pin });
        if let Some(files) = self.read::<FileRanges>(kept_files_key(from)) {
            self.put(kept_files_key(to), &files);
        }
        self.delete_snapshot(from)
    }

    pub(super) fn narrow_pin(&mut self, name: &str, files: &FileRanges) -> Result<()> {
        if !self.user.superuser {
            return Err(Error::denied("only a scheduler may narrow a snapshot"));
        }
        if !self.view().had_format(Format(3), self.snapshot()) {
            return Err(Error::before_finalize("narrowing a snapshot"));
        }
        let pin = self.read_snapshot(name)?.ok_or_else(|| Error::not_found(format!("no snapshot is named {name}")))?;
        if pin.only_for.is_none() || !files.is_valid() {
            return Err(Error::invalid("only a job's snapshot can be narrowed, and only to ranges that are in order"));
        }
        if self.read_bytes(kept_files_key(name)).is_none() {
            self.put(kept_files_key(name), files);
            // So that it is pinned anew.
            self.put(named_pin_key(name), &pin);
        }
        Ok(())
    }

    pub(super) fn set_quota(
        &mut self,
        subject: &QuotaSubject,
        bytes: Option<Limit>,
        files: Option<Limit>,
    ) -> Result<()> {
        check_name(subject.name())?;
        if !self.user.superuser {
            return Err(Error::denied(format!("only an administrator may set the quota of {subject}")));
        }
        self.view().check_usage_is_counted(self.snapshot())?;
        self.reads.about("the quotas");
        let old: Quota = self.read(quota_key(subject)).unwrap_or_default();
        match (Quota { bytes: bytes.unwrap_or(old.bytes), files: files.unwrap_or(old.files) }) {
            new if new == Quota::default() => self.delete(quota_key(subject)),
            new => self.put(quota_key(subject), &new),
        }
        Ok(())
    }

    pub(super) fn read_snapshot(&mut self, name: &str) -> Result<Option<NamedSnapshot>> {
        check_name(name)?;
        self.reads.about(SNAPSHOTS_SUBJECT);
        Ok(self.read(named_pin_key(name)))
    }
}
