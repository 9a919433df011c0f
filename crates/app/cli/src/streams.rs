//! Stdin and stdout as they really are.
//!
//! The standard library opens `/dev/null` in place of a stream that is closed, and takes stdin's `EBADF` for the end of the
//! input. Either would have `put` replace a file with nothing. It hides stdout's `EBADF` too.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, IntoRawFd};

#[used]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = plug_closed_streams;

/// Fills the place of each with a descriptor that cannot be used, by our children either. It names a link, so that
/// `/dev/stdin` cannot open it anew. With no `/proc` there is no such way round, and it is merely open the other way.
extern "C" fn plug_closed_streams() {
    for (stream, other_way) in [(libc::STDIN_FILENO, libc::O_WRONLY), (libc::STDOUT_FILENO, libc::O_RDONLY)] {
        // SAFETY: the paths end in a zero. `open` takes the lowest free number, and no other thread has started.
        unsafe {
            if libc::fcntl(stream, libc::F_GETFD) == -1
                && libc::open(c"/proc/self".as_ptr(), libc::O_PATH | libc::O_NOFOLLOW) == -1
            {
                libc::open(c"/dev/null".as_ptr(), other_way);
            }
        }
    }
}

pub fn stdin() -> io::Result<File> {
    Ok(io::stdin().as_fd().try_clone_to_owned()?.into())
}

/// Unlike the standard one, it has no buffer.
pub fn stdout() -> io::Result<File> {
    Ok(io::stdout().as_fd().try_clone_to_owned()?.into())
}

/// Dropping a file hides the error of `close`, which is where the mount and NFS refuse what was written.
pub fn close(file: File) -> io::Result<()> {
    // SAFETY: the descriptor is ours, and is not used again.
    if unsafe { libc::close(file.into_raw_fd()) } == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Fails if stdout's filesystem refuses what has been written. It is asked whenever a copy of the descriptor closes.
pub fn confirm_stdout() -> io::Result<()> {
    close(stdout()?)
}
