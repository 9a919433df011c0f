//! One interface to a benchmark's folder, whether that is in the filesystem or on the local disk.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::Result;
use bytes::Bytes;
use pactfs_client::Files;
use pactfs_types::FsPath;
use pactfs_types::op::Detail;

use crate::digest::Summary;
use crate::parallel::{computing, in_parallel};

/// Large files pass through the driver's memory in pieces of one whole block.
pub const PIECE_BYTES: usize = 64 << 20;

#[derive(Clone)]
pub enum BenchFolder {
    Cluster(Files, FsPath),
    Local(PathBuf),
}

impl BenchFolder {
    pub async fn write(&self, file: &str, content: Vec<u8>) -> Result<()> {
        match self {
            Self::Cluster(client, root) => Ok(client.put(&root.join(file)?, content.into()).await?),
            Self::Local(root) => {
                let file = root.join(file);
                tokio::fs::create_dir_all(file.parent().expect("it is below the root")).await?;
                Ok(computing(move || std::fs::write(file, content)).await??)
            }
        }
    }

    pub async fn make_folder(&self, folder: &str) -> Result<()> {
        match self {
            Self::Cluster(client, root) => Ok(client.mkdir_all(&root.join(folder)?).await?),
            Self::Local(root) => Ok(tokio::fs::create_dir_all(root.join(folder)).await?),
        }
    }

    /// The file must exist.
    pub async fn write_at(&self, file: &str, offset: usize, bytes: Vec<u8>) -> Result<()> {
        match self {
            Self::Cluster(client, root) => Ok(client.write(&root.join(file)?, offset as u64, bytes.into()).await?),
            Self::Local(root) => {
                let file = File::options().write(true).open(root.join(file))?;
                Ok(computing(move || file.write_all_at(&bytes, offset as u64)).await??)
            }
        }
    }

    /// Cut short at the end of the file.
    pub async fn read_range(&self, file: &str, offset: usize, length: usize) -> Result<Bytes> {
        match self {
            Self::Cluster(client, root) => {
                Ok(client.read_range(&root.join(file)?, offset as u64, length as u64).await?)
            }
            Self::Local(root) => {
                let (mut file, mut bytes) = (File::open(root.join(file))?, Vec::new());
                file.seek(SeekFrom::Start(offset as u64))?;
                computing(move || file.take(length as u64).read_to_end(&mut bytes).map(|_| Ok(bytes.into()))).await??
            }
        }
    }

    pub async fn read(&self, file: &str) -> Result<Bytes> {
        match self {
            Self::Cluster(client, root) => Ok(client.read(&root.join(file)?).await?),
            Self::Local(root) => Ok(tokio::fs::read(root.join(file)).await?.into()),
        }
    }

    pub async fn list(&self, folder: &str) -> Result<Vec<String>> {
        let mut names: Vec<String> = match self {
            Self::Cluster(client, root) => {
                client.list(&root.join(folder)?, Detail::Names).await?.into_iter().map(|entry| entry.name).collect()
            }
            Self::Local(root) => {
                let name = |entry: std::io::Result<std::fs::DirEntry>| Ok(entry?.file_name().display().to_string());
                std::fs::read_dir(root.join(folder))?.map(name).collect::<Result<_>>()?
            }
        };
        names.sort_unstable();
        Ok(names)
    }

    /// Returns a summary of each file in `folder`, in order of name.
    pub async fn summarise(&self, folder: &str) -> Result<Vec<Summary>> {
        let files = self.list(folder).await?.into_iter().map(|name| {
            let (bench_folder, file) = (self.clone(), format!("{folder}/{name}"));
            async move {
                let text = bench_folder.read(&file).await?;
                computing(move || Summary::of(&text)).await?
            }
        });
        in_parallel(8, files.collect::<Vec<_>>()).await
    }
}
