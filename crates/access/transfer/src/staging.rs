//! Atomic publication by rename: a new tree is built as a draft, in a private folder beside its final name.
//!
//! That folder's name follows from the final one, so a later run finds the draft and goes on with it. Each run first
//! renames the draft, which fences off any earlier run that is still alive: its paths no longer exist.

use anyhow::{Context, Result, ensure};
use pactfs_client::Files;
use pactfs_types::op::{AttributeChange, Detail, Kind, Op, Removal};
use pactfs_types::{FsPath, User};

const PRIVATE: u16 = 0o700;

pub struct StagedTree {
    files: Files,
    destination: FsPath,
    pub folder: FsPath,
    pub draft: FsPath,
}

impl StagedTree {
    /// Each of `parents`, from the top down, gets these attributes if it has to be made.
    pub async fn claim(
        files: &Files,
        destination: &FsPath,
        parents: &[(FsPath, AttributeChange)],
        user: &User,
    ) -> Result<Self> {
        let destination = destination.clone().without_final_slash();
        let (parent, name) = destination.parent().zip(destination.name()).context("/ exists already")?;
        let folder_for = |key: &str| {
            let hash = blake3::hash(format!("{}\0{key}", user.name).as_bytes());
            parent.join(&format!(".pactfs-draft-{:.16}", hash.to_hex()))
        };
        // Release 0.4.0 went by the whole path, but the parent has other paths through links, and may be renamed.
        let by_path = folder_for(destination.as_str())?;
        let folder = if files.exists(&by_path).await? { by_path } else { folder_for(name)? };
        let draft = folder.join(&format!("{:016x}", rand::random::<u64>()))?;
        let mkdir = |path: &FsPath, mode| Op::Mkdir { path: path.clone(), parents: true, mode };
        let claim = async |files: Files| {
            for (path, change) in parents.iter().cloned() {
                if !files.exists(&path).await? {
                    let make = Op::Mkdir { path: path.clone(), parents: false, mode: Some(PRIVATE) };
                    files.run(vec![make, Op::SetAttributes { path, change }]).await?;
                }
            }
            files.run(vec![mkdir(&parent, None), mkdir(&folder, Some(PRIVATE))]).await?;
            // Where others may write, they could have taken the name first.
            let stat = files.lstat(&folder).await?;
            if (stat.kind, &stat.owner, stat.mode & 0o777) != (Kind::Dir, &user.name, PRIVATE) {
                return Ok(false);
            }
            match files.list(&folder, Detail::Names).await?.pop() {
                Some(earlier) => files.rename(&folder.join(&earlier.name)?, &draft).await?,
                None => drop(files.run(vec![mkdir(&draft, Some(PRIVATE))]).await?),
            }
            Ok(true)
        };
        ensure!(files.atomically(claim).await?, "{folder} is needed for the draft, but is not yours alone; remove it");
        Ok(Self { files: files.clone(), destination, folder, draft })
    }

    /// The top gets its attributes only now, since moving a folder takes the right to write to it.
    pub async fn publish(self, change: AttributeChange) -> Result<()> {
        let step = vec![
            Op::Rename { from: self.draft, to: self.destination.clone(), replace: false },
            Op::SetAttributes { path: self.destination, change },
            Op::Remove { path: self.folder, what: Removal::EmptyFolder },
        ];
        Ok(self.files.run(step).await.map(drop)?)
    }
}
