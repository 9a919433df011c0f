//! The ACLs of files on this machine, which has users and groups by number where pactfs has them by name.
//!
//! Whatever cannot cross, either way, is [dropped so that nobody gains a right](Acl::retain).

use std::os::fd::{AsFd, AsRawFd};

use anyhow::{Context, Result};
use pactfs_types::acl::{ACCESS_XATTR, Acl, Acls, DEFAULT_XATTR, Named};
use pactfs_types::op::Kind;
use rustix::fs::{Mode, XattrFlags, chmod, fgetxattr, getxattr, lgetxattr, removexattr, setxattr};
use rustix::io::Errno;

use crate::accounts::{Database, LocalAccounts};

/// Linux's limit for any extended attribute.
const XATTR_BYTES_MAX: usize = 64 << 10;

fn database_of(whom: &Named) -> Database {
    if matches!(whom, Named::User(_)) { Database::Users } else { Database::Groups }
}

/// It leads to what `file` has open, even if that is only by `O_PATH`.
fn path_of(file: impl AsFd) -> String {
    format!("/proc/self/fd/{}", file.as_fd().as_raw_fd())
}

/// Gives `mode` the digits of `access`, which may have been narrowed.
fn joined(mode: u16, access: Option<Acl>, default: Option<Acl>) -> (u16, Acls) {
    (access.as_ref().map_or(mode, |acl| mode & !0o777 | acl.mode()), Acls::new(access, default))
}

impl LocalAccounts {
    /// The mode and the ACLs for a copy of the open `file`, which has `mode`.
    pub fn acls_of(&self, file: impl AsFd, kind: Kind, mode: u16) -> Result<(u16, Acls)> {
        self.read_acls(kind, mode, |name, value| match fgetxattr(&file, name, &mut *value) {
            // It is open only by `O_PATH`.
            Err(Errno::BADF) => getxattr(path_of(&file), name, value),
            read => read,
        })
    }

    /// The same for what has a name in `folder`, which is not opened.
    pub(crate) fn acls_in(&self, folder: impl AsFd, name: &str, kind: Kind, mode: u16) -> Result<(u16, Acls)> {
        let path = format!("{}/{name}", path_of(&folder));
        self.read_acls(kind, mode, |name, value| lgetxattr(&path, name, value))
    }

    fn read_acls(
        &self,
        kind: Kind,
        mode: u16,
        get: impl Fn(&str, &mut [u8]) -> Result<usize, Errno>,
    ) -> Result<(u16, Acls)> {
        let read = |name, may_have_it: bool| {
            let mut value = Vec::new();
            let bytes = may_have_it.then(|| {
                // Most files have none, and so need no room for one.
                get(name, &mut value)?;
                value.resize(XATTR_BYTES_MAX, 0);
                get(name, &mut value)
            });
            let bytes = match bytes {
                None | Some(Err(Errno::NODATA | Errno::NOTSUP)) => return Ok(None),
                Some(bytes) => bytes?,
            };
            let acl = Acl::from_xattr(&value[..bytes]).context("its ACL makes no sense")?;
            // An id that has no number in our user namespace reads as the highest.
            let number = |whom: &Named| whom.name().parse().ok().filter(|&id| id != u32::MAX);
            let named = acl.renamed(|whom| number(whom).map(|id| self.name(database_of(whom), id)).transpose())?;
            anyhow::Ok(Some(named.within_limits()))
        };
        Ok(joined(mode, read(ACCESS_XATTR, kind != Kind::Symlink)?, read(DEFAULT_XATTR, kind == Kind::Dir)?))
    }

    /// What a copy on this machine will be found to have. That lacks the users and groups that are unknown here.
    pub(crate) fn known_part(&self, mode: u16, acls: &Acls) -> Result<(u16, Acls)> {
        if acls.is_none() {
            return Ok((mode, Acls::NONE));
        }
        let rename = |whom: &Named| {
            self.id(database_of(whom), whom.name())?.map(|id| self.name(database_of(whom), id)).transpose()
        };
        let default = acls.default_acl().map(|acl| acl.clone().renamed(rename)).transpose()?;
        Ok(joined(mode, Some(acls.access(mode).renamed(rename)?), default))
    }

    /// Gives `file` this mode, and these ACLs in place of any that it has. If its filesystem cannot hold them it gets a
    /// [narrower mode](Acls::plain_mode).
    pub fn set_mode_and_acls(&self, file: impl AsFd, kind: Kind, mode: u16, acls: &Acls) -> Result<()> {
        let path = path_of(&file);
        let set = |name, acl: Acl| {
            let number = |whom: &Named| anyhow::Ok(self.id(database_of(whom), whom.name())?.map(|id| id.to_string()));
            let acl = acl.renamed(number)?;
            match setxattr(&path, name, &acl.to_xattr(), XattrFlags::empty()) {
                // It is too long, or names an id that our user namespace lacks.
                Err(Errno::NOSPC | Errno::TOOBIG | Errno::RANGE | Errno::INVAL) if !acl.named.is_empty() => Ok(None),
                Err(Errno::NOTSUP) => Ok(None),
                done => anyhow::Ok(done.map(|()| Some(acl.mode()))?),
            }
        };
        let plain = acls.plain_mode(mode);
        let digits = match set(ACCESS_XATTR, acls.access(mode))? {
            // To remove an old ACL would give its mask to the group, until the mode was set.
            None if acls.extend_mode() => set(ACCESS_XATTR, Acl::of_mode(plain))?,
            digits => digits,
        };
        if kind == Kind::Dir && acls.default_acl().map_or(Ok(None), |acl| set(DEFAULT_XATTR, acl.clone()))?.is_none() {
            match removexattr(&path, DEFAULT_XATTR) {
                Err(Errno::NODATA | Errno::NOTSUP) => {}
                removed => removed?,
            }
        }
        Ok(chmod(&path, Mode::from_raw_mode(digits.map_or(plain, |digits| mode & !0o777 | digits).into()))?)
    }
}
