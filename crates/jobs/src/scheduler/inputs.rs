//! Glob expansion and tree walks: from one entry of a spec's `input` to the files that it stands for.
//!
//! A symbolic link stands for what it points at. Nothing is left out in silence, so a link to nothing or a loop of links
//! is an error.

use std::collections::BTreeMap;

use glob::Pattern;
use pactfs_client::Files;
use pactfs_types::op::{Detail, Kind, Stat};
use pactfs_types::{Error, ErrorKind, FsPath, InodeId, Position, Result};
use rustc_hash::FxHashMap;

use super::budget::{Reservation, weight};

use crate::spec::GLOB_RULES;

/// By how many paths one walk may reach a folder. Without a bound, links could multiply the paths without end.
const WAYS_MAX: usize = 64;

/// What planning needs of a [`Stat`].
#[derive(Clone, Copy)]
pub(super) struct Node {
    pub inode: InodeId,
    pub size: u64,
    pub changed: Position,
    is_folder: bool,
}

impl From<Stat> for Node {
    fn from(Stat { inode, size, changed, kind, .. }: Stat) -> Self {
        Self { inode, size, changed, is_folder: kind == Kind::Dir }
    }
}

pub(super) type Found = BTreeMap<FsPath, Node>;

/// Adds the files that `input` stands for to `found`. It is an error if there are none.
pub(super) async fn expand(files: &Files, input: &FsPath, found: &mut Found, room: &mut Reservation) -> Result<()> {
    let mut walk = Walk { files, room };
    // A name that exists means itself, even if it looks like a glob.
    let mut unvisited = match walk.find(input).await? {
        Some(node) => vec![(input.clone(), node)],
        None => walk.match_glob(input).await?,
    };
    let (mut visits, mut has_matched) = (Visits::default(), false);
    while let Some((path, node)) = unvisited.pop() {
        if !node.is_folder {
            found.insert(path, node);
            has_matched = true;
        } else if visits.enter(&path, node)? {
            unvisited.extend(walk.children(&path, |_| true).await?);
        }
    }
    if has_matched { Ok(()) } else { Err(Error::not_found(format!("the input {input} matches no file"))) }
}

struct Walk<'a> {
    files: &'a Files,
    room: &'a mut Reservation,
}

impl Walk<'_> {
    async fn match_glob(&mut self, glob: &FsPath) -> Result<Vec<(FsPath, Node)>> {
        let mut matches = vec![(FsPath::root(), Node::from(self.files.stat(&FsPath::root()).await?))];
        for part in glob.names() {
            let pattern =
                Pattern::new(part).map_err(|why| Error::invalid(format!("{glob} is a mistaken glob: {}", why.msg)))?;
            let (mut folders, mut visits) = (std::mem::take(&mut matches), Visits::default());
            while let Some((folder, node)) = folders.pop() {
                if !node.is_folder || !visits.enter(&folder, node)? {
                    continue;
                }
                if part == "**" {
                    let children = self.children(&folder, |name| !name.starts_with('.')).await?;
                    folders.extend(children.into_iter().filter(|(_, child)| child.is_folder));
                    matches.push((folder, node));
                } else if part.contains(['*', '?', '[']) {
                    matches.extend(self.children(&folder, |name| pattern.matches_with(name, GLOB_RULES)).await?);
                } else {
                    let path = folder.join(part)?;
                    matches.extend(self.find(&path).await?.map(|node| (path, node)));
                }
            }
        }
        Ok(matches)
    }

    async fn children(&mut self, folder: &FsPath, is_wanted: impl Fn(&str) -> bool) -> Result<Vec<(FsPath, Node)>> {
        let (mut children, mut after) = (Vec::new(), None);
        loop {
            let page = self.files.list_page(folder, after, Detail::Stats).await?;
            after = page.entries.last().filter(|_| page.more).map(|last| last.name.clone());
            for entry in page.entries.into_iter().filter(|entry| is_wanted(&entry.name)) {
                let path = folder.join(&entry.name)?;
                let stat = entry.stat.ok_or_else(|| Error::unavailable("a listing lacks what was asked for"))?;
                children.push((path.clone(), self.follow(&path, stat).await?));
            }
            if after.is_none() {
                return Ok(children);
            }
        }
    }

    async fn find(&mut self, path: &FsPath) -> Result<Option<Node>> {
        match self.files.lstat(path).await {
            Err(error) if is_absence(&error) => Ok(None),
            stat => self.follow(path, stat?).await.map(Some),
        }
    }

    /// Takes the name that `stat` describes into the walk.
    async fn follow(&mut self, path: &FsPath, stat: Stat) -> Result<Node> {
        self.room.grow(weight(path.as_str().len()))?;
        let Some(target) = &stat.target else { return Ok(stat.into()) };
        match self.files.stat(path).await {
            Err(error) if is_absence(&error) => {
                Err(Error::not_found(format!("the input {path} is a link to {target}, which does not exist")))
            }
            found => found.map(Node::from),
        }
    }
}

/// The paths by which a walk has reached each folder.
#[derive(Default)]
struct Visits(FxHashMap<InodeId, Vec<FsPath>>);

impl Visits {
    /// Returns false if the walk has been there by this very path.
    fn enter(&mut self, path: &FsPath, folder: Node) -> Result<bool> {
        let ways = self.0.entry(folder.inode).or_default();
        if ways.contains(path) {
            return Ok(false);
        }
        if let Some(ancestor) = ways.iter().find(|way| path.below(way).is_some()) {
            return Err(Error::invalid(format!("the input has a loop of links: {path} leads back to {ancestor}")));
        }
        if ways.len() == WAYS_MAX {
            return Err(Error::invalid(format!("the input reaches one folder through too many links, as {path}")));
        }
        ways.push(path.clone());
        Ok(true)
    }
}

pub(super) fn is_absence(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::NotFound | ErrorKind::NotADirectory)
}
