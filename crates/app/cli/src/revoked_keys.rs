//! A datanode's copy on disk of the list of revoked keys, from which a restore of the metadata gets what its backup lacks.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use pactfs_net::{RevocationList, formats};
use pactfs_types::{Format, Formats};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::timeout;

/// A BLAKE3 hash of the cluster's id and the list, and then the list. Since format 5. From format 7 its proofs follow.
const REVOKED_KEYS_FILE: &str = "revoked-keys";
/// For a disk that hangs.
const READING_TIME_MAX: Duration = Duration::from_secs(2);
/// After this a new disk gets the file, and a damaged one is written again.
const LOOK_GAP: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct RevokedKeys {
    pub cluster: String,
    pub list: RevocationList,
}

impl RevokedKeys {
    pub async fn load(&self, folders: impl IntoIterator<Item = PathBuf>) {
        let read = |folder: PathBuf| {
            let this = self.clone();
            timeout(READING_TIME_MAX, spawn_blocking(move || this.read(&folder)))
        };
        join_all(folders.into_iter().map(read)).await;
    }

    /// Keeps the file up to date in each folder that is being `served`.
    pub async fn save_forever(self, served: impl Fn() -> Vec<PathBuf>) {
        let (mut digest, mut saving) = (None, BTreeMap::<PathBuf, JoinHandle<()>>::new());
        loop {
            if let Ok(news) = timeout(LOOK_GAP, self.list.other_than(digest)).await {
                digest = Some(news.digest());
            }
            if formats::in_force() < Format(5) || self.list.remembered().is_empty() {
                continue;
            }
            saving.retain(|_, task| !task.is_finished());
            for folder in served() {
                let this = self.clone();
                let save = |folder: &PathBuf| {
                    let folder = folder.clone();
                    // The datanode reports a disk that fails.
                    spawn_blocking(move || _ = this.save(&folder))
                };
                saving.entry(folder).or_insert_with_key(save);
            }
        }
    }

    /// Remembers the list that is stored, and returns its bytes.
    fn read(&self, folder: &Path) -> Option<Vec<u8>> {
        let content = std::fs::read(folder.join(REVOKED_KEYS_FILE)).ok()?;
        let (_, list) = content.split_first_chunk::<32>().filter(|(hash, list)| self.hash(list) == **hash)?;
        self.list.remember(Formats::KNOWN.newest.decode_row(list).ok()?);
        Some(list.to_vec())
    }

    fn save(&self, folder: &Path) -> io::Result<()> {
        let (stored, list) = (self.read(folder), formats::in_force().encode(&self.list.remembered()));
        if stored.as_deref() == Some(&list) || !pactfs_datanode::has_filesystem(folder) {
            return Ok(());
        }
        let draft = folder.join(format!("{REVOKED_KEYS_FILE}.new"));
        let mut file = std::fs::File::create(&draft)?;
        file.write_all(&[self.hash(&list).as_bytes(), &list[..]].concat())?;
        file.sync_all()?;
        std::fs::rename(draft, folder.join(REVOKED_KEYS_FILE))?;
        std::fs::File::open(folder)?.sync_all()
    }

    fn hash(&self, list: &[u8]) -> blake3::Hash {
        blake3::Hasher::new().update(self.cluster.as_bytes()).update(list).finalize()
    }
}
