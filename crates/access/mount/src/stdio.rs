//! Telling the C library's own `fstat` from a program's.
//!
//! Before its first write to a stream, glibc makes an `fstat` to choose a buffer, and uses no size. The request looks like any other, so
//! we look at where the system call will return to. Whatever we cannot prove counts as the program's: with another C library
//! than ours, on a processor that keeps that address in a register, or in a thread that we may not trace.

use std::fs::{self, File};
use std::mem::MaybeUninit;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use nix::libc;

/// A thread shows its system call only once it sleeps, which is just after it has sent its request.
const LOOKS: (usize, Duration) = (2000, Duration::from_millis(1));

/// For a thread that waits for a stat. It may block.
pub fn is_choosing_a_buffer(thread: u32) -> bool {
    // SAFETY: the name ends with a zero.
    let chooser = unsafe { libc::dlsym(libc::RTLD_DEFAULT, c"_IO_file_doallocate".as_ptr()) };
    let returns_into_chooser = || {
        let (library, start) = code_at("self", chooser.addr() as u64)?;
        let (_, caller) = code_at(&thread.to_string(), return_address(thread)?).filter(|it| it.0 == library)?;
        let (here, mut found) = (chooser.wrapping_byte_add(caller.checked_sub(start)? as usize), MaybeUninit::uninit());
        // SAFETY: it only compares the address, and has filled `found` unless it gives 0.
        Some(unsafe { libc::dladdr(here, found.as_mut_ptr()) != 0 && found.assume_init().dli_saddr == chooser })
    };
    cfg!(target_arch = "x86_64") && returns_into_chooser() == Some(true)
}

/// The word at the top of its stack, since the library's wrappers of system calls have no frames.
fn return_address(thread: u32) -> Option<u64> {
    let look = || fs::read_to_string(format!("/proc/{thread}/syscall")).ok();
    let mut looks = (0..LOOKS.0).map_while(|count| {
        std::thread::sleep(if count == 0 { Duration::ZERO } else { LOOKS.1 });
        look()
    });
    let call = looks.find(|call| !call.starts_with("running"))?;
    let (stack, mut word) = (hex(call.split_whitespace().nth_back(1)?)?, [0; 8]);
    File::open(format!("/proc/{thread}/mem")).ok()?.read_exact_at(&mut word, stack).ok()?;
    Some(u64::from_ne_bytes(word))
}

/// The device and number of the file that a process has mapped there, and the offset in it.
fn code_at(process: &str, address: u64) -> Option<(String, u64)> {
    String::from_utf8_lossy(&fs::read(format!("/proc/{process}/maps")).ok()?).lines().find_map(|line| {
        let [range, _, offset, device, number, ..] = Vec::from_iter(line.split_whitespace())[..] else { return None };
        let (start, end) = range.split_once('-').and_then(|(start, end)| hex(start).zip(hex(end)))?;
        let offset = hex(offset).filter(|_| (start..end).contains(&address))?;
        Some((format!("{device} {number}"), offset + (address - start)))
    })
}

fn hex(text: &str) -> Option<u64> {
    u64::from_str_radix(text.trim_start_matches("0x"), 16).ok()
}
