//! Choosing the [base](crate::base) of a file that is being opened.

use pactfs_types::op::{Stat, held_version_path};

use crate::base::Base;
use crate::fault::{FuseError, Result};
use crate::stats::{last_stat, stat_op};
use crate::tenants::Grip;
use crate::tree::Tree;

impl Tree {
    /// For a transaction, or for a file that has just been made.
    pub fn unpinned_base(&self, grip: &Grip, stat: Stat) -> Base {
        let path = if self.is_transaction { held_version_path(stat.inode, stat.edits) } else { grip.path.clone() };
        Base::new(&grip.tenant, None, path, stat)
    }

    /// The file's newest version.
    pub async fn pin(&self, grip: &Grip) -> Result<Base> {
        let files = &grip.tenant.files;
        if self.is_transaction {
            let answers = files.run(vec![stat_op(&grip.path)]).await.map_err(FuseError::of_known_file)?;
            return Ok(self.unpinned_base(grip, last_stat(answers)?));
        }
        let mut pinned = files.pin_newest(vec![grip.path.clone()], &self.changed_files).await?;
        Ok(Base::pinned(&grip.tenant, pinned.pop().ok_or(FuseError::IO)?.map_err(FuseError::of_known_file)?))
    }
}
