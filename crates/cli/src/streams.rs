//! Stdin and stdout as they really are.
//!
//! The standard library opens `/dev/null` in place of a stream that is closed, and takes stdin's `EBADF` for the end of the
//! input. Either would have `put` replace a file with nothing.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;

#[used]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = plug_closed_streams;

/// Fills the place of each with a descriptor that is open only the other way, so that using it fails, in our children too.
extern "C" fn plug_closed_streams() {
    for (stream, other_way) in [(libc::STDIN_FILENO, libc::O_WRONLY), (libc::STDOUT_FILENO, libc::O_RDONLY)] {
        // SAFETY: the path ends in a zero. `open` takes the lowest free number, and no other thread has started.
        unsafe {
            if libc::fcntl(stream, libc::F_GETFD) == -1 {
                libc::open(c"/dev/null".as_ptr(), other_way);
            }
        }
    }
}

pub fn stdin() -> io::Result<File> {
    Ok(io::stdin().as_fd().try_clone_to_owned()?.into())
}
