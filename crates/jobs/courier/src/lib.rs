//! The courier: the `pactfs` that tasks find first, a program of a few KiB that needs no C library.
//!
//! Loading the whole program is most of what a task's `pactfs mv` costs. The courier only carries its arguments to the
//! owner of the transaction, who is running already, and does as it is [ordered](wire): it reads a local file or stdin,
//! prints, and exits. It knows no command. Whenever it cannot help, it becomes the whole program, so a task can tell
//! the two apart only by their speed.
//!
//! Local files are opened by the courier, and so with the task's rights, never the owner's.

#![forbid(unsafe_code)]

use std::os::unix::ffi::OsStrExt;
use std::path::Path;

// `build.rs` compiles it. It is named here for rustfmt.
#[cfg(false)]
mod program;
pub mod wire;

const PROGRAM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/courier"));

/// The bytes of a courier that falls back on `whole_program`. There is none for processors other than x86-64.
pub fn program(whole_program: &Path) -> Option<Vec<u8>> {
    let path = Some(whole_program.as_os_str().as_bytes()).filter(|path| path.len() < wire::BLANK.len())?;
    let blank = PROGRAM.windows(wire::BLANK.len()).position(|bytes| bytes == wire::BLANK)?;
    let mut program = PROGRAM.to_vec();
    program[blank..][..=path.len()].copy_from_slice(&[path, b"\0"].concat());
    Some(program)
}
