//! The interface between the comparison and the two kinds of tree.

use anyhow::Result;
use pactfs_types::acl::{Acls, Permissions};
use pactfs_types::coding::Coding;
use pactfs_types::op::Kind;

use crate::facts::{Facts, FileId};
use crate::listing::Listing;

/// The attributes that a copy gets. Whatever is `None` is left to the destination.
#[derive(Clone, Debug)]
pub struct CopyAttributes {
    pub mode: u16,
    pub acls: Acls,
    pub mtime_ns: i64,
    pub owner: Option<String>,
    pub group: Option<String>,
    pub copies: Option<u8>,
    pub coding: Option<Coding>,
}

impl CopyAttributes {
    pub fn new(original: &Facts, keeps_owner: bool, keeps_group: bool) -> Self {
        // A program was never meant to run with the rights of another owner or group.
        let is_safe = original.kind == Kind::Dir || (keeps_owner && keeps_group);
        Self {
            mode: if is_safe { original.mode } else { original.mode & 0o1777 },
            acls: original.acls.clone(),
            mtime_ns: original.mtime_ns,
            owner: keeps_owner.then(|| original.owner.clone()),
            group: keeps_group.then(|| original.group.clone()),
            copies: None,
            coding: None,
        }
    }

    /// The same in a tree whose top lies in a folder with these ACLs. See [`Acls::of_copy`].
    pub fn below(self, above: &Acls, kind: Kind) -> Self {
        let (mode, acls) = above.of_copy(kind, self.mode, &self.acls);
        Self { mode, acls, ..self }
    }

    /// Those that `copy` would have with it.
    pub fn permissions_on<'a>(&'a self, copy: &'a Facts) -> Permissions<'a> {
        let group = self.group.as_deref().unwrap_or(&copy.group);
        Permissions { owner: &copy.owner, group, mode: self.mode, acls: &self.acls }
    }

    pub fn is_on(&self, copy: &Facts) -> bool {
        (self.mode, &self.acls, self.mtime_ns) == (copy.mode, &copy.acls, copy.mtime_ns)
            && self.owner.as_ref().is_none_or(|owner| *owner == copy.owner)
            && self.group.as_ref().is_none_or(|group| *group == copy.group)
            && self.copies.is_none_or(|copies| copies == copy.storage.copies)
            && self.coding.is_none_or(|coding| coding == copy.storage.coding)
    }
}

/// A folder that is yet to be listed.
#[derive(Clone)]
pub struct TreeFolder {
    /// From the top of the tree, which is the empty path.
    pub path: String,
    /// What the destination's folder above it was, when that was listed.
    pub parent: Option<FileId>,
}

impl TreeFolder {
    pub const TOP: Self = Self { path: String::new(), parent: None };
}

/// Something in the destination, and what it was when it was listed. If its path has since come to lead elsewhere, as
/// through a planted link, it must not be changed.
#[derive(Clone)]
pub struct Seen {
    pub path: String,
    pub id: FileId,
}

pub fn join(folder: &str, name: &str) -> String {
    if folder.is_empty() { name.to_owned() } else { format!("{folder}/{name}") }
}

/// The folder and the name.
pub fn split(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or(("", path))
}

/// What to do to one name in a folder of the destination.
#[derive(Clone)]
pub struct NameChange {
    pub name: String,
    /// What has the name, if that must go.
    pub replaces: Option<Kind>,
    /// The number of copies of the file that has the name, if more than its folder's. Its successor takes that over.
    pub copies: Option<u8>,
    pub deed: Deed,
}

#[derive(Clone)]
pub enum Deed {
    /// A folder is made empty and private, and is stamped when it is full.
    Copy(Facts),
    /// The copy, which has this id, is right but for its attributes.
    Restamp(Facts, FileId),
    /// Makes it another name of the file that has this name in this folder.
    Link(Seen, String, Kind),
    Remove,
}

impl Deed {
    pub fn original(&self) -> Option<&Facts> {
        match self {
            Self::Copy(original) | Self::Restamp(original, _) => Some(original),
            Self::Link(..) | Self::Remove => None,
        }
    }
}

/// A file whose copy has its size and time.
pub struct Lookalike {
    pub name: String,
    pub original: Facts,
    pub copy: Facts,
}

pub trait SourceTree {
    async fn list(&self, folder: &TreeFolder) -> Result<Listing>;
}

pub trait DestinationTree {
    async fn list(&self, folder: &TreeFolder) -> Result<Listing>;
    fn stamp_for(&self, original: &Facts) -> Result<CopyAttributes>;
    /// Whether it belongs to somebody else, who alone may change its mode.
    fn is_anothers(&self, copy: &Facts) -> bool;
    /// Whether originals have attributes that no listing shows, so that no copy is known to be right already.
    fn copies_unlisted_attributes(&self) -> bool {
        false
    }
    /// Whether this is a new folder that stays out of sight until [`Self::publish`]. It loses what its original lacks.
    fn is_delayed(&self, _folder: &str) -> bool {
        false
    }
    /// Shows all changes that have been held back, and stamps the delayed `folders`, which come from the bottom up.
    async fn publish(&self, _folders: Vec<(Seen, CopyAttributes)>) -> Result<()> {
        Ok(())
    }
    /// For each of these files in `folder`, whether it is known to have its original's bytes.
    async fn have_same_bytes(&self, folder: &str, files: Vec<Lookalike>) -> Result<Vec<bool>>;
    /// Whether a name that the original lacks is another run's unfinished file, and so is to be removed.
    fn is_left_over(&self, _name: &str, _kind: Kind) -> bool {
        false
    }
    /// Removes such files from a whole folder that the original lacks.
    async fn sweep(&self, _folder: String) -> Result<()> {
        Ok(())
    }
    /// Whether the folder may be changed now. If not, the caller of the walk must make another.
    async fn prepare_to_change(&self, _folder: &str) -> Result<bool> {
        Ok(true)
    }
    /// Called before any change, if its original's rights would open the top, which has something of its own: that name, or else
    /// an ACL. Unless this fails, the top keeps its rights.
    fn check_may_keep_top_closed(&self, _own_name: Option<&str>) -> Result<()> {
        Ok(())
    }
    /// Whether it has changed the top's time or mode for purposes of its own.
    fn has_used_top(&self) -> bool {
        false
    }
    /// Each file must appear whole and stamped, or not at all.
    async fn perform(&self, folder: &Seen, tasks: Vec<NameChange>) -> Result<()>;
    /// In the order given.
    async fn stamp_folders(&self, folders: Vec<(Seen, CopyAttributes)>) -> Result<()>;
}
