//! The operations that describe what is there: stats, listings and rights.

use pactfs_types::op::{self, Answer, Detail, Fields, Kind, Listing, PAGE_MAX, Rights, Stat};
use pactfs_types::used_rows::{BytesVersion, NameRow, ReadRow};
use pactfs_types::{Error, FsPath, InodeId, NAME_BYTES_MAX, Result};

use super::Transaction;
use super::facts::Fact;
use super::resolve::{READ, Resolution, SEARCH, WRITE, is_system_folder, not_a_folder};
use super::xattrs::xattr_bytes;
use crate::rows::{DirEntry, Inode, InodeActivity};
use crate::transaction::census::Census;

/// A page of a listing ends early once it has grown to this, as notes and long targets can make it.
const PAGE_BYTES_MAX: usize = 4 << 20;

/// Or once counting the links of its files has taken this much work.
const PAGE_CENSUS_WORK_MAX: usize = 1 << 16;

impl Transaction {
    pub(super) fn stat(&mut self, path: &FsPath, follow: bool, fields: Fields) -> Result<Stat> {
        let id =
            self.reach(path, if follow { Resolution::ThroughLinks } else { Resolution::to_read(path) })?.found()?.inode;
        let inode = self.read_inode(id)?;
        self.describe(id, inode, fields, &mut Census::default())
    }

    pub(super) fn check_rights(&mut self, path: &FsPath, Rights { read, write, execute, own }: Rights) -> Result<()> {
        let id = self.reach(path, Resolution::to_read(path))?.found()?.inode;
        let inode = self.read_inode(id)?;
        let access = (u16::from(read) * READ) | (u16::from(write) * WRITE) | (u16::from(execute) * SEARCH);
        // Not even a superuser may run what nobody may.
        let runs_data = execute && inode.kind != Kind::Dir && inode.mode & 0o111 == 0;
        // As with access(2), one entry of an ACL must give all of them.
        if runs_data || (own && !self.owns(&inode)) || !inode.permissions().allow(&self.user, access) {
            return Err(self.denied(&inode, path));
        }
        self.require_still(id, access, path)
    }

    pub(super) fn describe(&mut self, id: InodeId, inode: Inode, fields: Fields, census: &mut Census) -> Result<Stat> {
        // All that a folder's activity tells is when it was modified.
        let activity = self.read_activity(id, if inode.kind == Kind::Dir { Fields::Basic } else { fields });
        let mtime_ns = self.mtime_ns(id, &inode, &activity);
        let Inode { kind, mode, owner, group, copies, target, created_ns, coding, acls, .. } = inode;
        let size = if kind == Kind::File { self.read_size(id) } else { target.as_ref().map_or(0, String::len) as u64 };
        let may_be_linked = activity.links > 1 || self.writes.touches.get(&id).is_some_and(|touch| touch.links > 0);
        // A held file may have none.
        let links = if may_be_linked { self.count_links(id, census)?.clamp(1, u32::MAX.into()) as u32 } else { 1 };
        let BytesVersion { changed, changed_by, changed_before_job } = activity.version(id);
        let touch = self.writes.touches.get(&id);
        let ctime_ns = self.ctime_ns(id, created_ns, &activity);
        let atime_ns = touch.and_then(|touch| touch.atime_ns).or(activity.atime_ns).unwrap_or(created_ns);
        Ok(Stat {
            inode: id,
            kind,
            size,
            mode,
            owner,
            group,
            copies,
            target,
            mtime_ns,
            ctime_ns,
            atime_ns,
            links,
            changed,
            changed_by,
            changed_before_job,
            rewritten: activity.rewritten.unwrap_or(changed),
            edits: if fields == Fields::All { self.all_edits(id) } else { self.commands_edits(id) },
            coding,
            acls,
        })
    }

    /// An inode's activity, for a caller that tells these `fields` of it.
    pub(super) fn read_activity(&mut self, id: InodeId, fields: Fields) -> InodeActivity {
        let activity = self.activity(id);
        if fields > Fields::Basic && !self.made(id) && self.reads.fact(Fact::Stat(id, fields)) && activity.links > 1 {
            self.reads.counts_links(id);
        }
        activity
    }

    /// This notes nothing, so no answer may tell more of it than its times of modification.
    pub(super) fn activity(&self, id: InodeId) -> InodeActivity {
        if self.made(id) { InodeActivity::default() } else { self.view().activity(id) }
    }

    /// Call this for each request, so that a `make` within the transaction sees its changes in their order.
    pub fn note_time(&mut self, now_ns: i64) {
        self.writes.request_ns = now_ns;
    }

    pub(super) fn mtime_ns(&self, id: InodeId, inode: &Inode, activity: &InodeActivity) -> i64 {
        let touch = self.writes.touches.get(&id);
        let own_mtime_ns =
            touch.and_then(|touch| touch.mtime_ns.or(touch.changed.then_some(touch.changed_ns.max(self.now_ns))));
        own_mtime_ns.or(activity.mtime_ns).unwrap_or(inode.created_ns)
    }

    pub(super) fn ctime_ns(&self, id: InodeId, created_ns: i64, activity: &InodeActivity) -> i64 {
        let own_ctime_ns =
            self.writes.touches.get(&id).map(|touch| touch.ctime_ns.unwrap_or(touch.changed_ns.max(self.now_ns)));
        own_ctime_ns.or(activity.ctime_ns()).unwrap_or(created_ns)
    }

    pub(super) fn count_links(&mut self, file: InodeId, census: &mut Census) -> Result<u64> {
        let before = census.work;
        let links = census.links(self, self.snapshot.view(), file, before.saturating_add(self.work_left.unwrap_or(0)));
        // If the census gave up, this is more than was left.
        self.spend(census.work - before)?;
        Ok(links.unwrap_or(0))
    }

    pub(super) fn list(&mut self, path: &FsPath, after: Option<&str>, limit: u32, detail: Detail) -> Result<Listing> {
        if limit == 0 || after.is_some_and(|name| name.len() > NAME_BYTES_MAX) {
            return Err(Error::invalid(format!("a listing of {path} asks for no names, or for those after no name")));
        }
        let place = self.reach_to_read(path)?;
        let DirEntry { inode: folder, kind: Kind::Dir } = place.found()? else {
            return Err(not_a_folder(path));
        };
        self.check_not_misled(&place, folder, Some(READ))?;
        let inode = self.read_inode(folder)?;
        let access = if detail == Detail::Names { READ } else { READ | SEARCH };
        self.require(&inode, access, path)?;
        self.require_still(folder, access, path)?;
        let limit = limit.min(PAGE_MAX) as usize;
        let mut listing = Listing { entries: Vec::new(), more: false };
        let (mut bytes, mut census) = (0, Census::default());
        for (name, entry) in self.entries(folder, after, limit + 1) {
            if listing.entries.len() == limit || bytes > PAGE_BYTES_MAX || census.work > PAGE_CENSUS_WORK_MAX {
                listing.more = true;
                break;
            }
            let mut listed = op::Entry { name, kind: entry.kind, inode: entry.inode, stat: None, note: None };
            if detail != Detail::Names {
                let inode = self.read_inode(entry.inode)?;
                if detail == Detail::StatsAndNotes
                    && self.may(&inode, READ)
                    && self.may_still_read(folder, &listed.name, entry, path)
                {
                    listed.note = Some(self.note_of(entry.inode));
                }
                let fields = if let Detail::Fields(fields) = detail { fields } else { Fields::All };
                listed.stat = Some(self.describe(entry.inode, inode, fields, &mut census)?);
            }
            bytes += entry_bytes(&listed);
            listing.entries.push(listed);
        }
        Ok(listing)
    }

    /// Reading any part of a folder reads all of its listing, which keeps the check at commit to one row.
    pub(super) fn entries(&mut self, folder: InodeId, after: Option<&str>, limit: usize) -> Vec<(String, DirEntry)> {
        if self.made(folder) {
            self.reads.own_listings.insert(folder);
        } else {
            self.reads.listing(folder);
        }
        let entries = self.view().scan(DirEntry::after(folder, after));
        let named = entries.map(|(key, entry)| (DirEntry::name(&key).to_owned(), entry));
        let page = Vec::from_iter(named.filter(|(name, _)| !is_system_folder(folder, name)).take(limit));
        // The scan has also passed every name that this transaction has removed there.
        let mut scanned = DirEntry::after(folder, after);
        if let Some((last, _)) = page.last().filter(|_| page.len() == limit) {
            scanned.end = DirEntry::key(folder, last).successor();
        }
        self.owe(self.writes.rows.rows.range(scanned).filter(|(_, row)| row.is_none()).count());
        page
    }
}

/// Roughly what an answer takes on the wire.
pub fn answer_bytes(answer: &Answer) -> usize {
    match answer {
        Answer::Done => 1,
        Answer::Stat(stat) => stat_bytes(stat),
        Answer::Listing(listing) => listing.entries.iter().map(entry_bytes).sum(),
        Answer::Located(located) => located.extents.len() * 36 + located.blocks.len() * 160,
        Answer::Map(map) => map.as_ref().map_or(1, |map| {
            let layout = map.layout.as_ref().map_or(0, |layout| layout.extents.len() * 36 + layout.blocks.len() * 80);
            80 + map.patched.len() + layout
        }),
        Answer::Changed(page) => page.inodes.len() * 16,
        Answer::Note(note) => note.len(),
        Answer::Xattrs(xattrs) => xattr_bytes(xattrs),
        Answer::Rows(rows) => rows.as_ref().map_or(1, |rows| {
            let written = rows.names_written.iter().map(NameRow::bytes);
            rows.read.iter().map(ReadRow::bytes).chain(written).sum()
        }),
        Answer::FolderQuotas(reports) => reports.iter().map(|report| 56 + report.path.as_str().len()).sum(),
        Answer::Schedules(schedules) => schedules.by_name.keys().map(|name| 24 + name.len()).sum(),
        Answer::Totals(_) | Answer::Time(_) => 32,
        Answer::Path(path) => path.as_str().len(),
        Answer::Paths(paths) => paths.iter().map(|path| path.as_str().len()).sum(),
        Answer::Snapshots(pins) => pins.iter().map(|pin| 24 + pin.name.len() + pin.owner.len()).sum(),
    }
}

fn stat_bytes(stat: &Stat) -> usize {
    66 + stat.acls.bytes() + stat.owner.len() + stat.group.len() + stat.target.as_ref().map_or(0, String::len)
}

fn entry_bytes(entry: &op::Entry) -> usize {
    24 + entry.name.len() + entry.stat.as_ref().map_or(0, stat_bytes) + entry.note.as_ref().map_or(0, |note| note.len())
}
