//! The files and snapshots of older rows whose blocks are gone, after a restore of the metadata or a rollback.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use pactfs_client::Client;
use pactfs_types::NodeName;
use pactfs_types::metadata_backup::{BackupRequest, BackupResponse};
use serde_json::{Value, json};

use super::asking::UNEXPECTED;
use super::metadata_backup::ask;
use crate::output;

const POLL_PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Damage {
    pub lost_files: u64,
    pub snapshots: BTreeSet<String>,
    pub datanodes_down: BTreeSet<NodeName>,
}

impl Damage {
    /// Waits for the datanodes' inventories, and tells of each lost file as it is found, since they may be millions.
    pub async fn assess(client: &Client, patience: Duration, tell: impl Fn(&str) -> Result<()>) -> Result<Self> {
        let began = Instant::now();
        let (mut damage, mut cursor, mut last) = (Self::default(), None, String::new());
        let progress = output::progress(None, "{spinner} looking for lost files; {msg}");
        loop {
            let (found, next) = match ask(client, BackupRequest::FindLosses { cursor: cursor.clone() }).await? {
                BackupResponse::Losses { found, next } => (found, next),
                BackupResponse::Waiting(why) => {
                    ensure!(began.elapsed() < patience, "{why}");
                    progress.set_message(why);
                    tokio::time::sleep(POLL_PAUSE).await;
                    continue;
                }
                _ => bail!(UNEXPECTED),
            };
            for path in found.files {
                if path != last {
                    progress.suspend(|| tell(&path))?;
                    (damage.lost_files, last) = (damage.lost_files + 1, path);
                }
            }
            progress.set_message(format!("{} so far", damage.lost_files));
            damage.snapshots.extend(found.snapshots);
            damage.datanodes_down.extend(found.datanodes_down);
            cursor = next;
            if cursor.is_none() {
                return Ok(damage);
            }
        }
    }

    pub fn added_to(&self, mut report: Value) -> Value {
        report["lost_files"] = self.lost_files.into();
        report["lost_snapshots"] = json!(self.snapshots);
        report["datanodes_down"] = json!(self.datanodes_down);
        report
    }

    /// Whole lines. `fate` is what becomes of the snapshots.
    pub fn in_words(&self, fate: &str) -> String {
        let mut text = String::new();
        if !self.datanodes_down.is_empty() {
            text += &format!("These datanodes are down: {}.\n", output::list(&self.datanodes_down));
        }
        if !self.snapshots.is_empty() {
            let names = output::list(&self.snapshots);
            text += &format!(
                "{fate} these snapshots, which lack blocks, as when they were deleted after the backup: {names}.\n"
            );
        }
        text
    }

    pub fn require_no_lost_files(&self) -> Result<()> {
        let lost = self.lost_files;
        ensure!(lost == 0, "{lost} of the files are lost: some of their blocks are on no datanode that is up");
        Ok(())
    }
}
