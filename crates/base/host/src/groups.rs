//! This machine's group database, read through NSS with a buffer that grows to fit any group.
//!
//! A university's group can list 100,000 names. The usual wrappers give up at 1 MiB, and the C library then fails for every
//! group that comes after it in the file too. An error here never means that there is no such group.

use std::ffi::{CStr, CString, c_char, c_int};
use std::io;
use std::mem::MaybeUninit;
use std::path::Path;

const BUFFER_BYTES_MAX: usize = 1 << 30;

pub struct LocalGroup {
    pub id: u32,
    pub name: String,
    pub members: Vec<String>,
}

impl LocalGroup {
    pub fn with_id(id: u32) -> io::Result<Option<Self>> {
        // SAFETY: `look_up` passes places that can be written, and the buffer's true length.
        Self::look_up(|group, buffer, found| unsafe {
            libc::getgrgid_r(id, group, buffer.as_mut_ptr(), buffer.len(), found)
        })
    }

    pub fn named(name: &str) -> io::Result<Option<Self>> {
        let Ok(name) = CString::new(name) else { return Ok(None) };
        // SAFETY: as above, and the name ends in a zero.
        Self::look_up(|group, buffer, found| unsafe {
            libc::getgrnam_r(name.as_ptr(), group, buffer.as_mut_ptr(), buffer.len(), found)
        })
    }

    fn look_up(
        call: impl Fn(*mut libc::group, &mut [c_char], *mut *mut libc::group) -> c_int,
    ) -> io::Result<Option<Self>> {
        let mut buffer = vec![0; 16 << 10];
        loop {
            let (mut group, mut found) = (MaybeUninit::uninit(), std::ptr::null_mut());
            match call(group.as_mut_ptr(), &mut buffer, &raw mut found) {
                0 if found.is_null() => return Ok(None),
                // SAFETY: the call has filled it in, with pointers into the buffer.
                0 => return Ok(Some(unsafe { Self::copy_of(group.assume_init_ref()) })),
                libc::ERANGE if buffer.len() < BUFFER_BYTES_MAX => buffer = vec![0; buffer.len() * 4],
                // A bare container has no such database.
                libc::ENOENT if !Path::new("/etc/group").exists() => return Ok(None),
                error => return Err(io::Error::from_raw_os_error(error)),
            }
        }
    }

    /// # Safety
    ///
    /// The C library must have filled `group` in, and its buffer must be unchanged.
    unsafe fn copy_of(group: &libc::group) -> Self {
        // SAFETY: each name ends in a zero, and the list of members in a null.
        unsafe {
            let text = |name: *mut c_char| CStr::from_ptr(name).to_string_lossy().into_owned();
            let listed =
                (0..).take_while(|_| !group.gr_mem.is_null()).map(|nth| group.gr_mem.add(nth).read_unaligned());
            let members = listed.take_while(|name| !name.is_null()).map(text).collect();
            Self { id: group.gr_gid, name: text(group.gr_name), members }
        }
    }
}
