//! The commands that change names and attributes. Each is one transaction, so it happens wholly or not at all.

use anyhow::{Result, bail};
use clap::Subcommand;
use pactfs_client::Files;
use pactfs_types::op::{AttributeChange, Detail, Fields, Kind, Op, Removal, is_held_path};
use pactfs_types::{FsPath, PATH_BYTES_MAX};

use crate::units;
use crate::walk::walk;

const CHANGES_AT_ONCE: usize = 1024;

#[derive(Subcommand)]
#[command(defer = true)]
pub enum EditCommand {
    /// Make folders
    #[command(after_help = "Example:\n  pactfs mkdir -p /results/monday")]
    Mkdir {
        /// Make missing parents, and accept a folder that exists
        #[arg(short)]
        parents: bool,
        #[arg(required = true, value_name = "PATH")]
        paths: Vec<FsPath>,
    },
    /// Rename, as rename(2) does: TO is the new name, never a folder to move into
    #[command(after_help = "Example:\n  pactfs mv /results/draft /results/final")]
    Mv { from: FsPath, to: FsPath },
    /// Copy by sharing blocks, so that no bytes move. Replaces a file, never a folder
    #[command(
        after_help = "Examples:\n  pactfs cp -r /reference /scratch/reference\n  pactfs cp --at monday -r /home/ada/thesis /home/ada/thesis"
    )]
    Cp {
        /// Copy a whole tree, and symbolic links as links. Without this, a link is followed
        #[arg(short, short_alias = 'R')]
        recursive: bool,
        /// Take FROM out of this named snapshot. A tree appears whole, and a run that was killed resumes
        #[arg(long, value_name = "NAME")]
        at: Option<String>,
        from: FsPath,
        to: FsPath,
    },
    /// Remove files, links and empty folders
    #[command(after_help = "Example:\n  pactfs rm -r /scratch/reference")]
    Rm {
        /// Remove whole trees
        #[arg(short, short_alias = 'R')]
        recursive: bool,
        #[arg(required = true, value_name = "PATH", value_parser = parse_removable)]
        paths: Vec<FsPath>,
    },
    /// Give a file another name, or make a symbolic link
    #[command(after_help = "Example:\n  pactfs ln -s monday /results/latest")]
    Ln {
        /// Make a symbolic link
        #[arg(short)]
        symbolic: bool,
        target: String,
        path: FsPath,
    },
    /// Cut a file short, or lengthen it with zeros
    #[command(after_help = "Example:\n  pactfs truncate --size 1GiB /scratch/depth.bin")]
    Truncate {
        /// The new size
        #[arg(long, short, value_name = "N", value_parser = units::parse_size)]
        size: u64,
        path: FsPath,
    },
    /// Set the mode
    #[command(after_help = "Example:\n  pactfs chmod 750 /home/ada")]
    Chmod {
        /// In octal
        #[arg(value_parser = units::parse_mode)]
        mode: u16,
        path: FsPath,
    },
    /// Set the owner, the group or both
    #[command(after_help = "Example:\n  pactfs chown ada:genomics /home/ada")]
    Chown {
        /// Change a whole tree, in one transaction. No symbolic link in it is followed
        #[arg(short = 'R', short_alias = 'r')]
        recursive: bool,
        #[arg(value_name = "USER[:GROUP]")]
        owner: String,
        path: FsPath,
    },
    /// Set how many copies a file's blocks have. What is made in a folder later takes the folder's number
    #[command(after_help = "Example:\n  pactfs set-copies 5 /reference/genome.fa")]
    SetCopies { copies: u8, path: FsPath },
}

fn parse_removable(text: &str) -> pactfs_types::Result<FsPath> {
    let path: FsPath = text.parse()?;
    path.check_removable().map(|()| path)
}

impl EditCommand {
    pub async fn run(self, files: &Files) -> Result<()> {
        let set = |path, change| vec![Op::SetAttributes { path, change }];
        let unchanged = AttributeChange::default();
        let step = match self {
            Self::Mkdir { parents, paths } => {
                paths.into_iter().map(|path| Op::Mkdir { path, parents, mode: None }).collect()
            }
            Self::Mv { from, to } => vec![Op::Rename { from, to, replace: true }],
            Self::Cp { at: Some(_), .. } => {
                bail!("`cp --at` cannot be part of another transaction; use `cat --at` or `get --at`, and then `put`")
            }
            Self::Cp { recursive, at: None, from, to } => vec![Op::Clone { from, to, recursive }],
            Self::Rm { recursive, paths } => {
                let what = if recursive { Removal::Tree } else { Removal::FileOrEmptyFolder };
                paths.into_iter().map(|path| Op::Remove { path, what }).collect()
            }
            Self::Ln { symbolic: true, target, path } => vec![Op::Symlink { target, path }],
            Self::Ln { symbolic: false, target, path } => vec![Op::Link { target: target.parse()?, path }],
            Self::Truncate { size, path } => vec![Op::Truncate { path, size }],
            Self::Chmod { mode, path } => set(path, AttributeChange { mode: Some(mode), ..unchanged }),
            Self::Chown { recursive, owner, path } => {
                let (owner, group) = owner.split_once(':').unwrap_or((&owner, ""));
                let [owner, group] = [owner, group].map(|name| (!name.is_empty()).then(|| name.to_owned()));
                let change = AttributeChange { owner, group, of_link: recursive, ..unchanged };
                if recursive {
                    return Ok(files.atomically(|files| change_tree(files, &path, &change)).await?);
                }
                set(path, change)
            }
            Self::SetCopies { copies, path } => set(path, AttributeChange { copies: Some(copies), ..unchanged }),
        };
        files.run(step).await?;
        Ok(())
    }
}

/// `files` must be one transaction, or the tree's owner could put a link in a folder's place between listing and changing.
async fn change_tree(files: Files, root: &FsPath, change: &AttributeChange) -> pactfs_types::Result<()> {
    let mut paths = vec![Ok(root.clone())];
    if files.stat_fields(root, false, Fields::Basic).await?.kind == Kind::Dir {
        walk(&files, root, Detail::Names, |folder, entry| paths.push(folder.path.join(&entry.name))).await?;
    }
    if paths.iter().flatten().any(is_held_path) {
        let why =
            format!("{root} holds a path of over {PATH_BYTES_MAX} bytes, so nothing was changed; move that up first");
        return Err(pactfs_types::Error::invalid(why));
    }
    for paths in paths.chunks(CHANGES_AT_ONCE) {
        let step = paths.iter().map(|path| Ok(Op::SetAttributes { path: path.clone()?, change: change.clone() }));
        files.run(step.collect::<pactfs_types::Result<_>>()?).await?;
    }
    Ok(())
}
