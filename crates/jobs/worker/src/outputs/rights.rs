//! The mode, ACL and group with which a file of the working folder is stored.
//!
//! `cp -p` from a mount leaves the mount's numbers on the file. They are turned back into names, and where one cannot be, the
//! file gives nobody more than it did.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;

use pactfs_mount::{STAND_INS, groups_of_task_account};
use pactfs_transfer::LocalAccounts;
use pactfs_types::User;
use pactfs_types::acl::Acls;
use pactfs_types::op::Kind;

use crate::working_folder::{WorkingFolder, mode_without_group, permissions};

/// With no group, it gets the one that any new file does. It blocks.
pub(super) fn of_output(
    folder: &WorkingFolder,
    user: &User,
    file: &File,
    metadata: &Metadata,
) -> io::Result<(u16, Acls, Option<String>)> {
    let usual = folder.account.map(|id| (user.primary_group().to_owned(), id));
    let users = folder.account.map(|id| (user.name.clone(), id));
    let accounts = LocalAccounts::knowing(users, groups_of_task_account(user).into_iter().chain(usual));
    let (mode, acls) = accounts.acls_of(file, Kind::File, permissions(metadata)).map_err(io::Error::other)?;
    let mut acl = acls.access(mode);
    acl.retain(|whom| !whom.name().parse().is_ok_and(|number| STAND_INS.contains(&number)));
    let (mode, acls) = (acl.mode(), Acls::new(Some(acl), None));
    if folder.has_usual_group(metadata)? {
        return Ok((mode, acls, None));
    }
    Ok(match accounts.group_name(metadata.gid()).map_err(io::Error::other)? {
        group if user.is_in(&group) => (mode, acls, Some(group)),
        _ => (mode_without_group(mode, &acls), Acls::NONE, None),
    })
}
