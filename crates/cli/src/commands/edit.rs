//! The commands that change names and attributes. Each is one step, so it happens wholly or not at all.

use anyhow::Result;
use clap::Subcommand;
use pactfs_client::Files;
use pactfs_types::FsPath;
use pactfs_types::op::{AttributeChange, Op, Removal};

use crate::units;

#[derive(Subcommand)]
#[command(defer = true)]
pub enum Edit {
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
    #[command(after_help = "Example:\n  pactfs cp -r /reference /scratch/reference")]
    Cp {
        /// Copy a whole tree, and symbolic links as links. Without this, a link is followed
        #[arg(short, short_alias = 'R')]
        recursive: bool,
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

impl Edit {
    pub async fn run(self, files: &Files) -> Result<()> {
        let set = |path, change| vec![Op::SetAttributes { path, change }];
        let unchanged = AttributeChange::default();
        let step = match self {
            Self::Mkdir { parents, paths } => {
                paths.into_iter().map(|path| Op::Mkdir { path, parents, mode: None }).collect()
            }
            Self::Mv { from, to } => vec![Op::Rename { from, to, replace: true }],
            Self::Cp { recursive, from, to } => vec![Op::Clone { from, to, recursive }],
            Self::Rm { recursive, paths } => {
                let what = if recursive { Removal::Tree } else { Removal::FileOrEmptyFolder };
                paths.into_iter().map(|path| Op::Remove { path, what }).collect()
            }
            Self::Ln { symbolic: true, target, path } => vec![Op::Symlink { target, path }],
            Self::Ln { symbolic: false, target, path } => vec![Op::Link { target: target.parse()?, path }],
            Self::Truncate { size, path } => vec![Op::Truncate { path, size }],
            Self::Chmod { mode, path } => set(path, AttributeChange { mode: Some(mode), ..unchanged }),
            Self::Chown { owner, path } => {
                let (owner, group) = owner.split_once(':').unwrap_or((&owner, ""));
                let [owner, group] = [owner, group].map(|name| (!name.is_empty()).then(|| name.to_owned()));
                set(path, AttributeChange { owner, group, ..unchanged })
            }
            Self::SetCopies { copies, path } => set(path, AttributeChange { copies: Some(copies), ..unchanged }),
        };
        files.run(step).await?;
        Ok(())
    }
}
