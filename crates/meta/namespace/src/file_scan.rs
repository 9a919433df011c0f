//! A scan of every name for the files that use certain blocks. Its cursor is one name, however deep the trees are.
//!
//! The rows must not change meanwhile, and during a restore they do not.

use std::rc::Rc;

use pactfs_types::op::Kind;
use pactfs_types::{BlockId, InodeId, PATH_BYTES_MAX};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::rows::key::{Key, Table};
use crate::rows::view::ReadView;
use crate::rows::{DirEntry, Inode};

/// The paths of one step must fit in an answer.
const STEP_PATH_BYTES: usize = 256 << 10;
const ELLIPSIS: &str = "/...";

/// Since format 5.
#[derive(Default, Serialize, Deserialize)]
pub struct FileScan {
    /// A folder, a name in it, and an offset in that file.
    next: Option<(InodeId, String, u64)>,
}

impl FileScan {
    /// Reads about so many `rows`, and gives the rest of the scan. A path that is too long to use is found without its middle.
    pub fn step(
        self,
        view: ReadView,
        mut rows: usize,
        is_sought: impl Fn(BlockId) -> bool,
        found: &mut Vec<(InodeId, String)>,
    ) -> Option<Self> {
        let all = Key::new(Table::Entry).all();
        let (start, mut offset) =
            self.next.map_or((all.start, 0), |(folder, name, offset)| (DirEntry::key(folder, &name), offset));
        let (mut folders, mut path_bytes) = (FolderPaths::default(), 0);
        for (key, entry) in view.scan::<DirEntry>(start..all.end) {
            let (folder, name): (InodeId, _) = (key.parts().take(), DirEntry::name(&key));
            let rest = |offset| Some(Self { next: Some((folder, name.to_owned(), offset)) });
            if rows == 0 || path_bytes >= STEP_PATH_BYTES {
                return rest(0);
            }
            let range = std::mem::take(&mut offset)..u64::MAX;
            let extents = match entry.kind {
                Kind::File => Vec::from_iter(view.extents(entry.inode, range).take(rows)),
                _ => Vec::new(),
            };
            if extents.iter().any(|extent| is_sought(extent.block)) {
                let path = folders.path(view, folder).map(|folder| format!("{folder}/{name}"));
                found.extend(path.inspect(|path| path_bytes += path.len()).map(|path| (entry.inode, path)));
            } else if let Some(last) = extents.get(rows - 1) {
                return rest(last.end());
            }
            rows -= extents.len().max(1);
        }
        None
    }
}

/// A folder knows its parent but not its name, so it is looked for among its parent's.
#[derive(Default)]
struct FolderPaths {
    names: FxHashMap<InodeId, FxHashMap<InodeId, String>>,
    paths: FxHashMap<InodeId, Option<Rc<str>>>,
}

impl FolderPaths {
    /// `None` in a removed tree. The root's is empty.
    fn path(&mut self, view: ReadView, mut folder: InodeId) -> Option<Rc<str>> {
        let mut below = Vec::new();
        let mut path = loop {
            if let Some(known) = self.paths.get(&folder) {
                break known.clone();
            }
            match view.get::<Inode>(&Inode::key(folder)).and_then(|inode| inode.parent) {
                _ if folder == InodeId::ROOT => break Some("".into()),
                Some(parent) => below.push((parent, std::mem::replace(&mut folder, parent))),
                None => break None,
            }
        };
        for (parent, folder) in below.into_iter().rev() {
            path = path.and_then(|path| {
                let name = self.names.entry(parent).or_insert_with(|| subfolders(view, parent)).get(&folder)?;
                Some(match path.len() {
                    ..=PATH_BYTES_MAX => format!("{path}/{name}").into(),
                    _ if path.ends_with(ELLIPSIS) => path,
                    _ => format!("{path}{ELLIPSIS}").into(),
                })
            });
            self.paths.insert(folder, path.clone());
        }
        path
    }
}

fn subfolders(view: ReadView, folder: InodeId) -> FxHashMap<InodeId, String> {
    let entries = view.scan::<DirEntry>(DirEntry::after(folder, None)).filter(|(_, entry)| entry.kind == Kind::Dir);
    entries.map(|(key, entry)| (entry.inode, DirEntry::name(&key).to_owned())).collect()
}
