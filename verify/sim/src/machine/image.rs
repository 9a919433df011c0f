//! A model of crash consistency: what a process sees on its disk, what has been synced, and what a power loss makes of
//! the two.
//!
//! Each sector written since its file's last sync is kept or lost by itself, and so is each change to a name since
//! its folder's. A rename is never torn. Pages are shared between images, so a backup costs little.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, LazyLock};

use crate::dice::Dice;

const PAGE_BYTES: usize = 4096;
const SECTOR_BYTES: usize = 512;

#[derive(Clone)]
struct ImagePage {
    bytes: [u8; PAGE_BYTES],
    is_rotten: bool,
}

static ZEROS: LazyLock<Arc<ImagePage>> =
    LazyLock::new(|| Arc::new(ImagePage { bytes: [0; PAGE_BYTES], is_rotten: false }));

#[derive(Clone, Default)]
struct Content {
    size: usize,
    /// `None` is a hole, which takes no space.
    pages: Vec<Option<Arc<ImagePage>>>,
}

impl Content {
    fn page(&self, number: usize) -> Option<Arc<ImagePage>> {
        self.pages.get(number)?.clone()
    }

    fn resize(&mut self, size: usize) {
        self.size = size;
        self.pages.resize(size.div_ceil(PAGE_BYTES), None);
    }
}

#[derive(Clone, Default)]
pub struct ImageInode {
    cached: Content,
    synced: Content,
    dirty_pages: BTreeSet<usize>,
}

/// Cuts a range into the number of each page and the part of it that the range covers.
fn by_page(offset: usize, bytes: usize) -> impl Iterator<Item = (usize, std::ops::Range<usize>)> {
    let end = offset + bytes;
    (offset / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).filter(move |_| bytes > 0).map(move |number| {
        let start = number * PAGE_BYTES;
        (number, offset.max(start) - start..(end - start).min(PAGE_BYTES))
    })
}

impl ImageInode {
    pub fn size(&self) -> usize {
        self.cached.size
    }

    pub fn read(&self, offset: usize, mut buffer: &mut [u8]) -> io::Result<()> {
        if offset + buffer.len() > self.size() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        for (number, part) in by_page(offset, buffer.len()) {
            let target = buffer.split_off_mut(..part.len()).expect("the parts add up");
            target.copy_from_slice(&self.cached.pages[number].as_ref().unwrap_or(&ZEROS).bytes[part]);
        }
        Ok(())
    }

    /// On a full disk it stops at the first page that has no space yet.
    pub fn write(&mut self, offset: usize, mut data: &[u8], is_full: bool) -> io::Result<()> {
        for (number, part) in by_page(offset, data.len()) {
            if is_full && self.cached.page(number).is_none() {
                return Err(io::ErrorKind::StorageFull.into());
            }
            self.cached.resize(self.size().max(number * PAGE_BYTES + part.end));
            let source = data.split_off(..part.len()).expect("the parts add up");
            let page = self.cached.pages[number].get_or_insert_with(|| ZEROS.clone());
            if page.bytes[part.clone()] != *source {
                Arc::make_mut(page).bytes[part].copy_from_slice(source);
            }
            self.dirty_pages.insert(number);
        }
        Ok(())
    }

    pub fn punch_hole(&mut self, offset: usize, bytes: usize) {
        for (number, part) in by_page(offset, bytes) {
            match self.cached.pages.get_mut(number) {
                Some(page) if part.len() == PAGE_BYTES => *page = None,
                Some(Some(page)) => Arc::make_mut(page).bytes[part].fill(0),
                _ => {}
            }
            self.dirty_pages.insert(number);
        }
    }

    pub fn set_size(&mut self, size: usize) {
        self.punch_hole(size, self.size().saturating_sub(size));
        self.cached.resize(size);
    }

    pub fn sync(&mut self) {
        self.synced.resize(self.size());
        for number in std::mem::take(&mut self.dirty_pages).range(..self.cached.pages.len()) {
            self.synced.pages[*number] = self.cached.page(*number);
        }
    }

    fn lose_power(&mut self, keep_percent: usize, dice: &Dice) {
        if dice.percent(keep_percent) {
            self.synced.resize(self.size());
        }
        for &number in std::mem::take(&mut self.dirty_pages).range(..self.synced.pages.len()) {
            let (new, old) = (self.cached.page(number), &mut self.synced.pages[number]);
            if let Some(new) = new.as_ref().filter(|_| dice.percent(keep_percent.min(100 - keep_percent))) {
                let torn = Arc::make_mut(old.get_or_insert_with(|| ZEROS.clone()));
                let sectors = torn.bytes.chunks_mut(SECTOR_BYTES).zip(new.bytes.chunks(SECTOR_BYTES));
                sectors.filter(|_| dice.percent(50)).for_each(|(old, new)| old.copy_from_slice(new));
            } else if dice.percent(keep_percent) {
                *old = new;
            }
        }
        self.cached = self.synced.clone();
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ImageNode {
    Folder,
    File(u64),
}

type NameChanges = BTreeMap<String, ImageNode>;
/// Names in one folder that change together.
pub type Renaming = Vec<(String, Option<ImageNode>)>;

#[derive(Clone, Default)]
pub struct Image {
    names: NameChanges,
    synced_names: NameChanges,
    unsynced: Vec<Renaming>,
    inodes: BTreeMap<u64, ImageInode>,
}

fn folder_of(name: &str) -> &str {
    name.rsplit_once('/').map_or("", |(folder, _)| folder)
}

fn apply(names: &mut NameChanges, renaming: &Renaming) {
    for (name, node) in renaming {
        match node {
            Some(node) => names.insert(name.clone(), *node),
            None => names.remove(name),
        };
    }
}

impl Image {
    pub(super) fn look_up(&self, name: &str) -> io::Result<ImageNode> {
        let node = if name.is_empty() { Some(&ImageNode::Folder) } else { self.names.get(name) };
        node.copied().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    pub(super) fn inode(&mut self, number: u64) -> &mut ImageInode {
        self.inodes.entry(number).or_default()
    }

    pub(super) fn new_inode(&mut self) -> u64 {
        let number = self.inodes.last_key_value().map_or(0, |(last, _)| last + 1);
        self.inode(number);
        number
    }

    pub(super) fn change_names(&mut self, renaming: Renaming) -> io::Result<()> {
        self.look_up(folder_of(&renaming[0].0))?;
        apply(&mut self.names, &renaming);
        self.unsynced.push(renaming);
        Ok(())
    }

    pub(super) fn list(&self, folder: &str) -> Vec<String> {
        let inside = self.names.keys().filter(|name| folder_of(name) == folder);
        inside.map(|name| name[folder.len()..].trim_start_matches('/').to_owned()).collect()
    }

    pub(super) fn sync_folder(&mut self, folder: &str) {
        for renaming in self.unsynced.extract_if(.., |renaming| folder_of(&renaming[0].0) == folder) {
            apply(&mut self.synced_names, &renaming);
        }
    }

    /// A copy without the files that only a running process could reach.
    pub(super) fn without_open_files(&self) -> Self {
        let unsynced = self.unsynced.iter().flatten().flat_map(|(_, node)| node);
        let named = self.names.values().chain(self.synced_names.values()).chain(unsynced);
        let inodes = named.filter_map(|node| self.file(node)).map(|(number, inode)| (number, inode.clone())).collect();
        Self {
            names: self.names.clone(),
            synced_names: self.synced_names.clone(),
            unsynced: self.unsynced.clone(),
            inodes,
        }
    }

    fn file(&self, node: &ImageNode) -> Option<(u64, &ImageInode)> {
        let ImageNode::File(number) = node else { return None };
        Some((*number, &self.inodes[number]))
    }

    /// Each page that takes space, after its file and its number.
    fn pages(&self) -> impl Iterator<Item = (u64, usize, &Arc<ImagePage>)> {
        self.names.values().filter_map(|node| self.file(node)).flat_map(|(file, inode)| {
            inode.cached.pages.iter().enumerate().filter_map(move |(number, page)| Some((file, number, page.as_ref()?)))
        })
    }

    /// The space that files take from `offset` on.
    pub fn bytes_used_beyond(&self, offset: usize) -> u64 {
        (self.pages().filter(|(_, number, _)| number * PAGE_BYTES >= offset).count() * PAGE_BYTES) as u64
    }

    pub fn lose_power(&mut self, dice: &Dice) {
        self.lose_power_keeping(dice.pick(&[0, 0, 50, 90]), dice);
    }

    /// Each change that was not synced has that chance of being kept.
    pub fn lose_power_keeping(&mut self, keep_percent: usize, dice: &Dice) {
        for renaming in std::mem::take(&mut self.unsynced).iter().filter(|_| dice.percent(keep_percent)) {
            apply(&mut self.synced_names, renaming);
        }
        let kept = self.synced_names.clone();
        self.synced_names.retain(|name, _| folder_of(name).is_empty() || kept.contains_key(folder_of(name)));
        self.names = self.synced_names.clone();
        self.inodes.values_mut().for_each(|inode| inode.lose_power(keep_percent, dice));
    }

    /// Flips a bit in some byte that is not zero, if there is one.
    pub fn rot(&mut self, dice: &Dice) {
        let written = self.pages().filter(|(_, _, page)| page.bytes != ZEROS.bytes);
        let written: Vec<_> = written.map(|(file, number, _)| (file, number)).collect();
        let Some(&(file, number)) = written.get(dice.below(written.len())) else { return };
        self.spoil(file, number, |bytes| {
            let used: Vec<_> = (0..PAGE_BYTES).filter(|&at| bytes[at] != 0).collect();
            bytes[dice.pick(&used)] ^= 1 << dice.below(8);
        });
    }

    /// Flips a bit of these bytes, if some page has them. Their file is old, so the kernel has long since written it back.
    pub fn rot_at(&mut self, needle: &[u8]) {
        let within = |bytes: &[u8]| bytes.windows(needle.len()).position(|window| window == needle);
        let found = self.pages().find_map(|(file, number, page)| Some((file, number, within(&page.bytes[..])?)));
        if let Some((file, number, at)) = found {
            self.inode(file).sync();
            self.spoil(file, number, |bytes| bytes[at] ^= 1);
        }
    }

    fn spoil(&mut self, file: u64, number: usize, change: impl FnOnce(&mut [u8])) {
        let inode = self.inode(file);
        let page = Arc::make_mut(inode.cached.pages[number].as_mut().expect("it was listed"));
        change(&mut page.bytes[..]);
        page.is_rotten = true;
        if !inode.dirty_pages.contains(&number) {
            inode.synced.pages[number] = inode.cached.page(number);
        }
    }

    /// Whether a page in which a bit was flipped is still in use.
    pub fn has_rot(&self) -> bool {
        self.pages().any(|(_, _, page)| page.is_rotten)
    }
}
