//! A benchmark's folder, in the filesystem or on the local disk.

use std::path::PathBuf;

use anyhow::Result;
use bytes::Bytes;
use pactfs_client::Client;
use pactfs_types::FsPath;
use pactfs_types::op::Detail;

use crate::digest::Summary;
use crate::testbed::{computing, in_parallel};

#[derive(Clone)]
pub enum Place {
    Cluster(Client, FsPath),
    Local(PathBuf),
}

impl Place {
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

    /// Of each file in `folder`, in order of name.
    pub async fn summarise(&self, folder: &str) -> Result<Vec<Summary>> {
        let files = self.list(folder).await?.into_iter().map(|name| {
            let (place, file) = (self.clone(), format!("{folder}/{name}"));
            async move {
                let text = place.read(&file).await?;
                computing(move || Summary::of(&text)).await?
            }
        });
        in_parallel(8, files.collect::<Vec<_>>()).await
    }
}
