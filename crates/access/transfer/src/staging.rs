//! Atomic publication by rename: a new tree is built as a draft, in a private folder beside its final name.
//!
//! That folder's name follows from the final one, so a later run finds the draft and goes on with it. Each run first
//! renames the draft, which fences off any earlier run that is still alive: its paths no longer exist.
//!
//! An import and a copy from a snapshot set different attributes, so neither goes on with the other's draft.

use anyhow::{Context, Result};
use pactfs_client::Files;
use pactfs_types::drafts::{DRAFT_DIGITS, DRAFT_PREFIX};
use pactfs_types::op::{AttributeChange, Detail, Fields, Kind, Op, Removal};
use pactfs_types::{Error, FsPath, User};

use crate::history::History;

pub const PRIVATE: u16 = 0o700;
const DISCARD_BATCH_OPS_MAX: usize = 256;

/// A draft's name tells its kind. All such names are equally long, so a renamed draft's paths stay within the limit.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DraftKind {
    Import,
    Snapshot,
}

impl DraftKind {
    fn of(name: &str) -> Self {
        if name.starts_with('s') { Self::Snapshot } else { Self::Import }
    }

    fn new_name(self) -> String {
        format!("{}{:015x}", if self == Self::Snapshot { 's' } else { '0' }, rand::random::<u64>() >> 4)
    }
}

#[derive(Clone)]
pub struct StagedTree {
    files: Files,
    pub parent: FsPath,
    pub folder: FsPath,
    pub draft: FsPath,
    has_made_parent: bool,
}

impl StagedTree {
    /// Each of `parents`, from the top down, is given its step if it has to be made.
    pub async fn claim(
        files: &Files,
        destination: &FsPath,
        kind: DraftKind,
        parents: &[(FsPath, Vec<Op>)],
        user: &User,
    ) -> Result<Self> {
        let destination = destination.clone().without_final_slash();
        let (parent, name) = destination.parent().zip(destination.name()).context("/ exists already")?;
        let folder_for = |key: &str| parent.join(&private_folder_name(user, key));
        // Release 0.4.0 went by the whole path, but the parent has other paths through links, and may be renamed.
        let by_path = folder_for(destination.as_str())?;
        let folder = if files.exists(&by_path).await? { by_path } else { folder_for(name)? };
        let has_made_parent = !files.exists(&parent).await?;
        let draft = Self::claim_draft(files, &folder, kind, parents, user).await?;
        Ok(Self { files: files.clone(), parent, folder, draft, has_made_parent })
    }

    /// A draft in the private `folder`, for an update's new names.
    pub async fn claim_in(files: &Files, folder: FsPath, user: &User) -> Result<Self> {
        let parent = folder.parent().context("a draft's folder has a parent")?;
        let draft = Self::claim_draft(files, &folder, DraftKind::Import, &[], user).await?;
        Ok(Self { files: files.clone(), parent, folder, draft, has_made_parent: false })
    }

    /// Gives the draft in the private `folder` a new name, or makes one.
    async fn claim_draft(
        files: &Files,
        folder: &FsPath,
        kind: DraftKind,
        parents: &[(FsPath, Vec<Op>)],
        user: &User,
    ) -> Result<FsPath> {
        let parent = folder.parent().context("a draft's folder has a parent")?;
        let mkdir = |path: &FsPath, mode| Op::Mkdir { path: path.clone(), parents: true, mode };
        let claim = async |files: Files| {
            for (path, step) in parents.iter().cloned() {
                if !files.exists(&path).await? {
                    let make = Op::Mkdir { path, parents: false, mode: Some(PRIVATE) };
                    files.run([make].into_iter().chain(step).collect()).await?;
                }
            }
            files.run(vec![mkdir(&parent, None), mkdir(folder, Some(PRIVATE))]).await?;
            if !claim_private_folder(&files, folder, user).await? {
                return Ok(None);
            }
            let earlier = files.list(folder, Detail::Names).await?.pop();
            let found = earlier.as_ref().map_or(kind, |it| DraftKind::of(&it.name));
            let draft = folder.join(&found.new_name())?;
            match earlier {
                Some(earlier) => files.rename(&folder.join(&earlier.name)?, &draft).await?,
                None => {
                    files.run(vec![mkdir(&draft, Some(PRIVATE))]).await?;
                    open_to_owner(&files, &draft, user).await?;
                }
            }
            Ok(Some((draft, found)))
        };
        loop {
            let claimed = files.atomically(claim).await?;
            let (draft, found) = claimed
                .with_context(|| format!("{folder} is needed for the draft, but is not yours alone; remove it"))?;
            if found == kind {
                return Ok(draft);
            }
            discard(files, draft).await.with_context(|| format!("cannot remove the earlier draft in {folder}"))?;
        }
    }

    /// Runs what follows the claim. The draft is no change, but folders that were made above it are one.
    pub async fn finish<T>(&self, rest: impl Future<Output = Result<T>>) -> Result<T> {
        rest.await.map_err(|error| match self.has_made_parent {
            true => {
                let why = format!("{error:#}").replace(" Nothing was changed.", "");
                Error::unknown(format!("{} has been made, but {why}", self.parent)).into()
            }
            false => error,
        })
    }

    /// The top gets its attributes only now, since moving a folder takes the right to write to it.
    pub async fn publish(&self, destination: &FsPath, change: AttributeChange, history: &History) -> Result<()> {
        let destination = destination.clone().without_final_slash();
        let step = vec![
            Op::Rename { from: self.draft.clone(), to: destination.clone(), replace: false },
            Op::SetAttributes { path: destination, change },
            Op::Remove { path: self.folder.clone(), what: Removal::EmptyFolder },
        ];
        let publish = async |files: Files| {
            files.run(step.clone()).await?;
            history.check_unbroken().await
        };
        Ok(self.files.atomically(publish).await?)
    }

    /// Removes whatever is left in the draft, and its folder.
    pub async fn remove(self) -> Result<()> {
        discard(&self.files, self.draft).await?;
        Ok(self.files.run(vec![Op::Remove { path: self.folder, what: Removal::EmptyFolder }]).await.map(drop)?)
    }
}

/// Whether a draft's folder, which has just been made unless it existed, is the user's alone. Where others may write, they
/// could have taken the name first.
pub async fn claim_private_folder(files: &Files, folder: &FsPath, user: &User) -> Result<bool, Error> {
    let stat = files.lstat(folder).await?;
    let is_private = (stat.kind, &stat.owner, stat.mode & 0o077) == (Kind::Dir, &user.name, 0);
    if is_private && stat.mode & PRIVATE != PRIVATE {
        open_to_owner(files, folder, user).await?;
    }
    Ok(is_private)
}

/// Gives the user all rights to a folder, if it is theirs. A new one may lack some, by the default ACL of the folder above.
pub async fn open_to_owner(files: &Files, folder: &FsPath, user: &User) -> Result<(), Error> {
    let open = async |files: Files| {
        let stat = files.stat_fields(folder, false, Fields::Basic).await?;
        if stat.kind == Kind::Dir && stat.owner == user.name && stat.mode & PRIVATE != PRIVATE {
            let change = AttributeChange { mode: Some(stat.mode | PRIVATE), of_link: true, ..Default::default() };
            files.run(vec![Op::SetAttributes { path: folder.clone(), change }]).await?;
        }
        Ok(())
    };
    files.atomically(open).await
}

pub fn private_folder_name(user: &User, key: &str) -> String {
    format!("{DRAFT_PREFIX}{:.DRAFT_DIGITS$}", blake3::hash(format!("{}\0{key}", user.name).as_bytes()).to_hex())
}

/// Removes a draft name by name, so that its quota is free at the end. Its folders may have been made read-only.
async fn discard(files: &Files, draft: FsPath) -> Result<()> {
    let open = |path: &FsPath| Op::SetAttributes {
        path: path.clone(),
        change: AttributeChange { mode: Some(PRIVATE), of_link: true, ..Default::default() },
    };
    files.run(vec![open(&draft)]).await?;
    // A folder comes up again once those that were found in it have gone.
    let mut folders = vec![draft];
    while let Some(folder) = folders.last().cloned() {
        let (page, mut step) = (files.list_page(&folder, None, Detail::Names).await?, Vec::new());
        let known = folders.len();
        for entry in page.entries {
            let path = folder.join(&entry.name)?;
            if entry.kind == Kind::Dir {
                step.push(open(&path));
                folders.push(path);
            } else {
                step.push(Op::Remove { path, what: Removal::File });
            }
        }
        if !page.more && folders.len() == known {
            step.extend(folders.pop().map(|path| Op::Remove { path, what: Removal::EmptyFolder }));
        }
        for batch in step.chunks(DISCARD_BATCH_OPS_MAX) {
            files.run(batch.to_vec()).await?;
        }
    }
    Ok(())
}
