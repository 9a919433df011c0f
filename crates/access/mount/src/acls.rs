//! The translation between the cluster's ACLs and the two extended attributes in which Linux keeps them.
//!
//! We do not ask for `FUSE_POSIX_ACL`, with which the kernel would judge by them itself. It then only passes them on, and the
//! coordinator decides as always. But it passes none to or from a mount that was made in a user namespace.

use std::convert::Infallible;
use std::ffi::OsStr;

use fuser::Errno;
use pactfs_types::acl::{ACCESS_XATTR, Acl, AclChange, DEFAULT_XATTR, NAMED_MAX, Named};
use pactfs_types::op::{AttributeChange, Stat};

use crate::attributes::{OwnerIds, now_ns};
use crate::fault::{FuseError, Result};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AclName {
    Access,
    Default,
}

impl AclName {
    const ALL: [(Self, &str); 2] = [(Self::Access, ACCESS_XATTR), (Self::Default, DEFAULT_XATTR)];

    pub fn parse(name: &OsStr) -> Option<Self> {
        Self::ALL.into_iter().find(|(_, text)| name == *text).map(|it| it.0)
    }

    pub fn all_on(stat: &Stat) -> impl Iterator<Item = &'static str> {
        Self::ALL.into_iter().filter(|(name, _)| name.of(stat).is_some()).map(|it| it.1)
    }

    pub fn of(self, stat: &Stat) -> Option<Acl> {
        match self {
            Self::Access => stat.acls.extend_mode().then(|| stat.acls.access(stat.mode)),
            Self::Default => stat.acls.default_acl().cloned(),
        }
    }

    pub fn value(self, stat: &Stat, ids: &OwnerIds) -> Option<Vec<u8>> {
        let Ok(acl) = self.of(stat)?.renamed(|whom| Ok::<_, Infallible>(Some(ids.number_in_acl(whom).to_string())));
        Some(acl.to_xattr())
    }

    /// With no `value` it removes the ACL.
    pub fn change(self, value: Option<&[u8]>, ids: &OwnerIds) -> Result<AttributeChange> {
        let parse = |value| {
            let acl = Acl::from_xattr(value).ok_or(FuseError(Errno::EINVAL))?;
            if acl.named.len() > NAMED_MAX {
                return Err(FuseError(Errno::ENOSPC));
            }
            let number = |whom: &Named| whom.name().parse().map_err(|_| FuseError(Errno::EINVAL));
            let acl = acl.renamed(|whom| ids.name_in_acl(whom, number(whom)?).map(Some))?;
            // The directory's members of such a group would count as anybody else.
            let bars_nobody = |(whom, rights): (&Named, &u16)| whom.is_memberless() && acl.other & !rights != 0;
            if acl.named.iter().any(bars_nobody) { Err(FuseError(Errno::EINVAL)) } else { Ok(acl) }
        };
        // Older kernels pass on a bare version, by which `setfacl -k` means to remove it.
        let acl = value.filter(|value| value.len() > 4).map(parse).transpose()?;
        let acl = Some(Box::new(if self == Self::Access { AclChange::Access(acl) } else { AclChange::Default(acl) }));
        Ok(AttributeChange { acl, ctime_ns: Some(now_ns()), of_link: true, ..AttributeChange::default() })
    }
}
