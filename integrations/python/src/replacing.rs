//! A copy that takes a file's place, and lets in nobody whom that file kept out.

use pactfs_client::Files;
use pactfs_types::acl::{Acl, AclChange, Named};
use pactfs_types::op::{AttributeChange, Fields, Op, Stat};
use pactfs_types::{ErrorKind, FsPath, Result};

/// The copy takes that file's group and ACL, and gives others only the rights that both files' modes give. With `is_private`
/// it gives them none. `files` must be a transaction, or a `chmod` could come between the looks and the copy.
pub async fn copy_over(files: Files, from: &FsPath, to: &FsPath, is_private: bool) -> Result<()> {
    let new = files.stat_fields(from, true, Fields::Basic).await?;
    let old = files.stat_fields(to, true, Fields::Basic).await?;
    // Unless it is the same ACL, the original's mask is no right of the copy's group.
    let rights = if old.acls == new.acls { new.mode } else { new.plain_mode() };
    let acl = narrowed(&old, rights & if is_private { 0o700 } else { 0o777 });
    let copy = async |group, acl| {
        let change = AttributeChange { group, acl: Some(Box::new(AclChange::Access(Some(acl)))), ..Default::default() };
        let clone = Op::Clone { from: from.clone(), to: to.clone(), recursive: false };
        files.run(vec![clone, Op::SetAttributes { path: to.clone(), change }]).await.map(drop)
    };
    if acl.mask.is_none() && acl.group == acl.other {
        return copy(None, acl).await;
    }
    // Only its members may give a file a group.
    match copy(Some(old.group.clone()), acl.clone()).await {
        Err(error) if error.kind == ErrorKind::Denied => copy(None, naming_group(acl, old.group)).await,
        copied => copied,
    }
}

/// The ACL of `old`, with the owner's digit of `mode`, and no more than its other two.
fn narrowed(old: &Stat, mode: u16) -> Acl {
    let mut acl = old.acls.access(mode & (old.mode | 0o700));
    // Under an empty mask no entry counts, not even one that keeps somebody out.
    if acl.mask == Some(0) && old.mode & 0o70 != 0 {
        acl.other = 0;
    }
    acl
}

/// For a file that cannot belong to `group`, which gets its rights by name. The file's own group gets no more than anybody had.
fn naming_group(mut acl: Acl, group: String) -> Acl {
    let mask = *acl.mask.get_or_insert(acl.group);
    let groups = acl.named.iter().filter(|(whom, _)| matches!(whom, Named::Group(_)));
    let least = groups.fold(acl.group & acl.other, |least, (_, rights)| least & rights);
    *acl.named.entry(Named::Group(group)).or_default() |= acl.group;
    Acl { group: least, other: if mask == 0 { 0 } else { acl.other }, ..acl }
}
