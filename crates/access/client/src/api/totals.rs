//! Folders' quotas and totals, which a coordinator has only from format 4 on.

use pactfs_types::op::{Answer, Op};
use pactfs_types::quota::{FolderQuotaReport, TreeTotals};
use pactfs_types::{Error, Format, FsPath, Result};

use crate::api::backend::Backend;
use crate::api::files::Files;
use crate::link::errors::unexpected;

impl Files {
    /// The folders that have a quota and that the user may list, by path. [`Op::SetFolderQuota`] sets one.
    /// At a named snapshot only an administrator is shown any.
    pub async fn folder_quotas(&self) -> Result<Vec<FolderQuotaReport>> {
        match self.format_in_force().await? {
            None => Err(Error::invalid("folders' quotas cannot be listed under another process's transaction")),
            Some(format) if format < Format(4) => Ok(Vec::new()),
            Some(_) => match self.run(vec![Op::ListFolderQuotas]).await?.pop() {
                Some(Answer::FolderQuotas(reports)) => Ok(reports),
                _ => Err(unexpected()),
            },
        }
    }

    /// What a walk of the tree would add up to, if the coordinator knows that without one.
    pub async fn known_totals(&self, path: &FsPath) -> Result<Option<TreeTotals>> {
        if self.format_in_force().await?.is_none_or(|format| format < Format(4)) {
            return Ok(None);
        }
        match self.run(vec![Op::Totals { path: path.clone() }]).await?.pop() {
            Some(Answer::Totals(totals)) => Ok(totals),
            _ => Err(unexpected()),
        }
    }

    /// A participant cannot ask.
    async fn format_in_force(&self) -> Result<Option<Format>> {
        let login = match &self.0 {
            Backend::Autocommit(autocommit) => &autocommit.login,
            Backend::Owned(owner, _) => &owner.login,
            Backend::Joined(_) => return Ok(None),
        };
        // This finds the coordinator. Another namenode may be behind.
        self.stat(&FsPath::root()).await?;
        Ok(Some(login.cluster.status().await?.format))
    }
}
