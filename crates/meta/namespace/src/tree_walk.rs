//! A depth-first walk over the blocks of the files below a path, a page at a time, for `fsck`.
//!
//! It follows no link, and checks no permission. The rows may change meanwhile, and a file that is renamed just then can be missed.

use pactfs_types::op::Kind;
use pactfs_types::{BlockId, FsPath, InodeId, PATH_BYTES_MAX};
use serde::Serialize;

use crate::rows::DirEntry;
use crate::rows::view::ReadView;

#[derive(Serialize)]
pub struct TreeWalk {
    /// The folders that it is in, and last perhaps a file, each with its name. The first has its whole path.
    stack: Vec<(String, Visit)>,
    /// How many it has come to the end of.
    pub files: u64,
}

#[derive(Serialize)]
enum Visit {
    Folder { inode: InodeId, after: Option<String> },
    File { inode: InodeId, offset: u64 },
}

impl Visit {
    fn of(DirEntry { inode, kind }: DirEntry) -> Option<Self> {
        match kind {
            Kind::Dir => Some(Self::Folder { inode, after: None }),
            Kind::File => Some(Self::File { inode, offset: 0 }),
            Kind::Symlink | Kind::Fifo | Kind::Socket => None,
        }
    }
}

impl TreeWalk {
    /// `None` unless a file or a folder is at `path`.
    pub fn of(view: ReadView, path: &FsPath) -> Option<Self> {
        let root = DirEntry { inode: InodeId::ROOT, kind: Kind::Dir };
        let top = path.names().try_fold(root, |folder, name| view.get(&DirEntry::key(folder.inode, name)))?;
        Some(Self { stack: vec![(path.names().flat_map(|name| ["/", name]).collect(), Visit::of(top)?)], files: 0 })
    }

    pub fn is_done(&self) -> bool {
        self.stack.is_empty()
    }

    /// Reads about so many `rows`, and returns the files that it met, with their blocks. A long file comes in several steps.
    pub fn step(&mut self, view: ReadView, mut rows: usize) -> Vec<(String, Vec<BlockId>)> {
        let mut found = Vec::new();
        while rows > 0
            && let Some((_, visit)) = self.stack.last_mut()
        {
            match visit {
                Visit::Folder { inode, after } => {
                    rows -= 1;
                    let Some((key, entry)) = view.scan(DirEntry::after(*inode, after.as_deref())).next() else {
                        self.stack.pop();
                        continue;
                    };
                    let child = after.insert(DirEntry::name(&key).to_owned()).clone();
                    self.stack.extend(Visit::of(entry).map(|visit| (child, visit)));
                }
                Visit::File { inode, offset } => {
                    let extents = Vec::from_iter(view.extents(*inode, *offset..u64::MAX).take(rows));
                    *offset = extents.last().map_or(*offset, |last| last.end());
                    found.push((self.path(), extents.iter().map(|extent| extent.block).collect()));
                    if extents.len() < rows {
                        self.files += 1;
                        self.stack.pop();
                    }
                    rows -= extents.len();
                }
            }
        }
        found
    }

    /// Where it is. If renames have made that longer than a path may be, `...` stands for the folders that do not fit.
    fn path(&self) -> String {
        let [(top, _), between @ .., (name, _)] = &self.stack[..] else { return self.stack[0].0.clone() };
        let mut path = top.clone();
        for (folder, _) in between {
            if path.len() > PATH_BYTES_MAX {
                path += "/...";
                break;
            }
            path.extend(["/", folder]);
        }
        format!("{path}/{name}")
    }
}
