//! Reads whose buffer is a mapping of another file.
//!
//! A read that goes past the page cache pins its buffer's pages, and puts our answer in those. But the kernel drops a file's
//! pages whether they are pinned or not, at each `mmap` of it for one, and the answer would then go to pages that belong to
//! no file. So before we answer we put the same bytes in the buffer ourselves, by its address, which leads to the pages that
//! the file has now. From there on they are stores like any other.
//!
//! That takes the right to trace the reader, and a call whose registers hold its buffer. Those of readv(2) do not: its vector is
//! in memory, and may have changed since the kernel copied it.

use std::fs::File;
use std::io::{IoSlice, IoSliceMut};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use fuser::INodeNo;
use nix::errno::Errno;
use nix::libc::{SYS_pread64, SYS_read};
use nix::sys::uio::{RemoteIoVec, process_vm_readv, process_vm_writev};
use nix::unistd::Pid;
use rustix::param::page_size;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

use crate::calls::Call;
use crate::fault::{FuseError, Result};

/// How often one page may be dropped just as we write to it, before the read fails.
const TRIES_MAX: usize = 1000;
/// Each takes a thread that may wait for a page, and some must be left for the notifications that the page waits for.
static DELIVERIES: Semaphore = Semaphore::const_new(128);

/// `parts` are about to answer a read that `thread` is waiting for, at `offset` in `file`. False if there was nothing to be done.
pub async fn deliver(thread: u32, file: INodeNo, offset: u64, parts: Vec<Bytes>) -> Result<bool> {
    let _permit = DELIVERIES.acquire().await;
    let delivering = spawn_blocking(move || {
        let (reader, bytes) = (Pid::from_raw(thread as i32), parts.iter().map(Bytes::len).sum());
        let Some(place) = find_place(thread, file, offset, bytes) else { return Ok(false) };
        if is_private(reader, &place) {
            return Ok(false);
        }
        let mut data = Bytes::from(parts.concat());
        let put_page = |place: Range<usize>| put(reader, place.start, &data.split_to(place.len()));
        match split_by_page(place).try_for_each(put_page) {
            Ok(()) => Ok(true),
            Err(Errno::EPERM | Errno::ENOSYS) => Ok(false),
            // The mapped file was cut short, or could not be read.
            Err(Errno::EFAULT) => Err(FuseError(fuser::Errno::EFAULT)),
            Err(_) => Err(FuseError::IO),
        }
    });
    delivering.await.unwrap_or(Err(FuseError::IO))
}

/// The addresses for so many `bytes` from `offset`. One call can make several requests.
fn find_place(thread: u32, file: INodeNo, offset: u64, bytes: usize) -> Option<Range<usize>> {
    let call = Call::of(thread).filter(|call| [SYS_read, SYS_pread64].contains(&call.number))?;
    let ([_, address, count, asked_offset, ..], position) = (call.arguments, call.position_in(file)?);
    let done = offset.checked_sub(if call.number == SYS_read { position } else { asked_offset })?;
    let end = done.checked_add(bytes as u64).filter(|&end| done < end && end <= count)?;
    Some(address.checked_add(done)? as usize..address.checked_add(end)? as usize)
}

/// Whether it is ordinary memory. Pinned pages of that are always present.
fn is_private(reader: Pid, place: &Range<usize>) -> bool {
    const PRESENT: u64 = 1 << 63;
    const OF_A_FILE: u64 = 1 << 61;
    let pages = place.start / page_size()..place.end.div_ceil(page_size());
    let (mut entries, start) = (vec![[0; 8]; pages.len()], 8 * pages.start as u64);
    let map = File::open(format!("/proc/{reader}/pagemap"));
    map.and_then(|map| map.read_exact_at(entries.as_flattened_mut(), start)).is_ok()
        && entries.into_iter().all(|entry| u64::from_ne_bytes(entry) & (PRESENT | OF_A_FILE) == PRESENT)
}

fn split_by_page(place: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let pages = (place.start - place.start % page_size()..place.end).step_by(page_size());
    pages.map(move |page| page.max(place.start)..place.end.min(page + page_size()))
}

/// Within one page. Our write pins it too, and so is checked, unless the mapping may only be written.
fn put(reader: Pid, address: usize, data: &[u8]) -> nix::Result<()> {
    let mut found = vec![0; data.len()];
    for _ in 0..TRIES_MAX {
        process_vm_writev(reader, &[IoSlice::new(data)], &[RemoteIoVec { base: address, len: data.len() }])?;
        if get(reader, address, &mut found).is_err() || found == data {
            return Ok(());
        }
    }
    Err(Errno::EAGAIN)
}

fn get(reader: Pid, address: usize, data: &mut [u8]) -> nix::Result<()> {
    let place = RemoteIoVec { base: address, len: data.len() };
    let read = process_vm_readv(reader, &mut [IoSliceMut::new(data)], &[place])?;
    if read == place.len { Ok(()) } else { Err(Errno::EFAULT) }
}
