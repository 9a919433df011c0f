//! The mode for the copy of a local file that has a POSIX ACL, which pactfs cannot store.
//!
//! Such a file's group bits show the ACL's *mask*, which is the most that any named user or group may do. After
//! `chmod 600 f; setfacl -m u:bob:rw f` the mode reads 660, though the file's group may do nothing. So the copy gets the widest
//! mode that lets in nobody whom the ACL keeps out.

use std::ffi::CStr;
use std::io;
use std::os::fd::{AsFd, AsRawFd};

use rustix::fs::{fgetxattr, lgetxattr};
use rustix::io::Errno;

const ATTRIBUTE: &str = "system.posix_acl_access";
/// The copy of a file with a longer ACL is its owner's alone.
const BYTES_MAX: usize = 4096;
const HEADER_BYTES: usize = 4;
const NAMED_USER: u8 = 0x02;
const OWNING_GROUP: u8 = 0x04;
const NAMED_GROUP: u8 = 0x08;

/// `mode` is that of the open `file`.
pub fn mode_without_acl(file: impl AsFd, mode: u32) -> io::Result<u32> {
    narrow(mode, |value| fgetxattr(&file, ATTRIBUTE, value))
}

/// The same for what has a name in `folder`, which is not opened.
pub(crate) fn mode_without_acl_in(folder: impl AsFd, name: &CStr, mode: u32) -> io::Result<u32> {
    let path = [format!("/proc/self/fd/{}/", folder.as_fd().as_raw_fd()).as_bytes(), name.to_bytes()].concat();
    narrow(mode, |value| lgetxattr(&path[..], ATTRIBUTE, value))
}

fn narrow(mode: u32, read: impl Fn(&mut [u8]) -> Result<usize, Errno>) -> io::Result<u32> {
    let mut acl = [0; BYTES_MAX];
    let bytes = match read(&mut acl) {
        Err(Errno::NODATA | Errno::NOTSUP) => return Ok(mode),
        Err(Errno::RANGE) => return Ok(mode & !0o77),
        bytes => bytes?,
    };
    let mask = mode >> 3 & 0o7;
    let (mut group, mut others) = (mask, mode & 0o7);
    // An entry is a tag and rights of two bytes each, and an id of four, all little-endian.
    for &[tag, _, rights, ..] in acl.get(HEADER_BYTES..bytes).unwrap_or_default().as_chunks::<8>().0 {
        let rights = u32::from(rights) & mask;
        match tag {
            OWNING_GROUP => group &= rights,
            // Without the ACL, this user falls into either class.
            NAMED_USER => (group, others) = (group & rights, others & rights),
            NAMED_GROUP => others &= rights,
            _ => {}
        }
    }
    Ok(mode & !0o77 | group << 3 | others)
}
