//! Direct writes (`O_DIRECT`), in which the disk takes bytes from our memory. Through the page cache, the kernel would find, zero
//! and fill a page for each 4 KiB, which costs ten times as much.
//!
//! The file's own descriptor stays as it is, for readers and for `sync`, which covers what any descriptor has written.

use std::fs;
use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use crate::PAGE_BYTES;

/// For less, the page cache costs little, and gathers the writes.
const BYTES_MIN: usize = 256 << 10;

/// The first and the last page, which are not whole in the body.
#[repr(align(4096))]
struct Ends([[u8; PAGE_BYTES]; 2]);

/// See [`File::write_past_cache`](crate::File::write_past_cache). `false` means that the caller must write it all another way:
/// it is short, its pages in memory do not match those of the file, or the filesystem will not have it.
pub fn write(file: &fs::File, offset: u64, head: &[u8], body: &[u8]) -> io::Result<bool> {
    if body.len() < BYTES_MIN || body.as_ptr().addr() % PAGE_BYTES != head.len() {
        return Ok(false);
    }
    let (path, flags) =
        (format!("/proc/self/fd/{}", file.as_raw_fd()), OFlags::WRONLY | OFlags::DIRECT | OFlags::CLOEXEC);
    let Ok(direct) = rustix::fs::open(path, flags, Mode::empty()) else { return Ok(false) };
    let (first, rest) = body.split_at(PAGE_BYTES - head.len());
    let (middle, last) = rest.split_at(rest.len() - rest.len() % PAGE_BYTES);
    let mut ends = Ends([[0; _]; _]);
    ends.0[0][..head.len()].copy_from_slice(head);
    ends.0[0][head.len()..].copy_from_slice(first);
    ends.0[1][..last.len()].copy_from_slice(last);
    let pieces = [&ends.0[0][..], middle, &ends.0[1][..last.len().next_multiple_of(PAGE_BYTES)]];
    match rustix::io::pwritev(direct, &pieces.map(IoSlice::new), offset) {
        Ok(written) => Ok(written == pieces.iter().map(|piece| piece.len()).sum()),
        Err(Errno::INVAL | Errno::INTR) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::File;

    #[test]
    fn the_file_gets_the_same_bytes_wherever_the_body_lies_in_memory() {
        let (file, head) = (tempfile::tempfile().unwrap(), [7; 256]);
        let memory = Vec::from_iter((0..2 << 20).map(|at| (at % 251) as u8));
        let page = memory.as_ptr().align_offset(PAGE_BYTES);
        for (start, bytes) in [(256, 1 << 20), (256, (1 << 20) - 256), (256, BYTES_MIN + 1), (257, 1 << 20), (256, 9)] {
            let (body, offset) = (&memory[page + start..][..bytes], file.size().unwrap().next_multiple_of(1 << 16));
            file.write_past_cache(offset, &head, body).unwrap();
            let written = file.read_all().unwrap().split_off(offset as usize);
            let padding = written.strip_prefix(&[&head, body].concat()[..]).unwrap();
            assert!(padding.len() < PAGE_BYTES && padding.iter().all(|&byte| byte == 0));
            assert!(!file.is_cached(offset + (2 << 20), 1));
        }
    }
}
