//! The courier's entry point and its few system calls, for Linux on x86-64.

use core::arch::{asm, naked_asm};
use core::mem::MaybeUninit;

use crate::Buffer;

const READ: usize = 0;
const WRITE: usize = 1;
const OPEN: usize = 2;
const CLOSE: usize = 3;
const STAT: usize = 4;
const SIGACTION: usize = 13;
const SOCKET: usize = 41;
const CONNECT: usize = 42;
const SENDMSG: usize = 46;
const EXECVE: usize = 59;
const GETXATTR: usize = 191;
const EXIT_GROUP: usize = 231;

pub const EPIPE: usize = 32;
const AF_UNIX: u8 = 1;
const CLOEXEC: usize = 0x8_0000;
const MSG_NOSIGNAL: usize = 0x4000;
const SIGPIPE: usize = 13;
const SOCK_STREAM: usize = 1;

#[unsafe(no_mangle)]
#[unsafe(naked)]
extern "C" fn _start() -> ! {
    naked_asm!("mov rdi, rsp", "call {}", sym start)
}

/// The kernel leaves a count on the stack, then that many arguments and a null, then the environment and a null.
extern "C" fn start(stack: *const usize) -> ! {
    // SAFETY: see above.
    let (arguments, environment) = unsafe { (Words(stack.add(1).cast()), Words(stack.add(*stack + 2).cast())) };
    exit(crate::main(arguments, environment))
}

#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    exit(101)
}

fn exit(status: u8) -> ! {
    loop {
        // SAFETY: it touches no memory.
        _ = unsafe { call(EXIT_GROUP, [status.into(), 0, 0, 0]) };
    }
}

/// No signal has a handler, so no call is ever interrupted.
///
/// # Safety
/// The kernel may read and write whatever the arguments point at.
unsafe fn call(number: usize, [a, b, c, d]: [usize; 4]) -> Result<usize, usize> {
    let result: isize;
    // SAFETY: the kernel changes no registers but these.
    unsafe {
        asm!("syscall", inlateout("rax") number => result, in("rdi") a, in("rsi") b, in("rdx") c, in("r10") d,
            lateout("rcx") _, lateout("r11") _, options(nostack));
    }
    usize::try_from(result).map_err(|_| result.unsigned_abs())
}

/// Returns only if it fails.
pub fn execute(program: Word, arguments: Words, environment: Words) {
    // SAFETY: all three end as the kernel expects.
    _ = unsafe { call(EXECVE, [program.0 as usize, arguments.0 as usize, environment.0 as usize, 0]) };
}

pub fn ignore_broken_pipes() {
    static IGNORE: [usize; 4] = [1, 0, 0, 0];
    // SAFETY: that is a `sigaction` whose handler is `SIG_IGN`.
    _ = unsafe { call(SIGACTION, [SIGPIPE, IGNORE.as_ptr() as usize, 0, 8]) };
}

/// Bytes that end in a zero, and last as long as the process.
#[derive(Clone, Copy)]
pub struct Word(*const u8);

impl Word {
    /// # Safety
    /// `start` points at such bytes.
    pub unsafe fn at(start: *const u8) -> Self {
        Self(start)
    }

    pub fn bytes(self) -> impl Iterator<Item = u8> {
        // SAFETY: we stop at the zero.
        (0..).map(move |index| unsafe { *self.0.add(index) }).take_while(|&byte| byte != 0)
    }

    pub fn after(self, prefix: &[u8]) -> Option<Self> {
        let matching = self.bytes().zip(prefix).take_while(|(ours, theirs)| ours == *theirs).count();
        (matching == prefix.len()).then_some(Self(self.0.wrapping_add(matching)))
    }
}

/// Pointers to words, up to a null.
#[derive(Clone, Copy)]
pub struct Words(*const *const u8);

impl Words {
    pub fn iter(self) -> impl Iterator<Item = Word> {
        // SAFETY: we stop at the null.
        (0..).map(move |index| Word(unsafe { *self.0.add(index) })).take_while(|word| !word.0.is_null())
    }
}

/// All of `bytes`, if they fit.
pub fn fill(buffer: &mut Buffer, bytes: impl Iterator<Item = u8>) -> Option<&[u8]> {
    let mut filled = 0;
    for byte in bytes {
        buffer.get_mut(filled)?.write(byte);
        filled += 1;
    }
    // SAFETY: we have just written so many.
    Some(unsafe { core::slice::from_raw_parts(buffer.as_ptr().cast(), filled) })
}

/// Dropping it does not close it.
pub struct Fd(pub usize);

impl Fd {
    pub fn connect(path: Word) -> Option<Self> {
        let mut address = [MaybeUninit::uninit(); 110];
        let address = fill(&mut address, [AF_UNIX, 0].into_iter().chain(path.bytes()).chain([0]))?;
        // SAFETY: the address is a `sockaddr_un` of that length.
        unsafe {
            let socket = call(SOCKET, [AF_UNIX.into(), SOCK_STREAM | CLOEXEC, 0, 0]).ok()?;
            call(CONNECT, [socket, address.as_ptr() as usize, address.len(), 0]).ok().map(|_| Self(socket))
        }
    }

    /// With its mode and time, as five words. It looks first, since merely opening a pipe or a device has effects.
    /// A file with an ACL is left to the full program, since its mode does not say who may read it.
    pub fn open_regular(path: &[u8]) -> Option<(Self, [[u8; 4]; 5])> {
        let path = path.last().filter(|last| **last == 0).map(|_| path.as_ptr() as usize)?;
        let mut status = MaybeUninit::<[u32; 36]>::uninit();
        // SAFETY: the path ends in a zero, and `status` is as large as a `stat`, which the call fills.
        unsafe {
            call(STAT, [path, status.as_mut_ptr() as usize, 0, 0]).ok()?;
            let status = status.assume_init_ref();
            let mode = Some(status[6]).filter(|mode| mode & 0o170_000 == 0o100_000)?;
            if call(GETXATTR, [path, c"system.posix_acl_access".as_ptr() as usize, 0, 0]).is_ok() {
                return None;
            }
            let kept = [mode, status[22], status[23], status[24], status[25]];
            Some((Self(call(OPEN, [path, CLOEXEC, 0, 0]).ok()?), kept.map(u32::to_le_bytes)))
        }
    }

    pub fn read<'a>(&self, buffer: &'a mut Buffer) -> Option<&'a [u8]> {
        // SAFETY: the kernel writes within the buffer, and says how much.
        unsafe {
            let filled = call(READ, [self.0, buffer.as_mut_ptr() as usize, buffer.len(), 0]).ok()?;
            Some(core::slice::from_raw_parts(buffer.as_ptr().cast(), filled))
        }
    }

    pub fn receive_all<'a>(&self, buffer: &'a mut Buffer) -> Option<&'a [u8]> {
        let mut filled = 0;
        while let Some(rest @ [_, ..]) = buffer.get_mut(filled..) {
            filled += self.read(rest).filter(|bytes| !bytes.is_empty())?.len();
        }
        // SAFETY: the kernel has written all of it.
        Some(unsafe { core::slice::from_raw_parts(buffer.as_ptr().cast(), buffer.len()) })
    }

    pub fn write_all(&self, mut bytes: &[u8]) -> Result<(), usize> {
        while !bytes.is_empty() {
            // SAFETY: the kernel reads within the slice.
            let written = unsafe { call(WRITE, [self.0, bytes.as_ptr() as usize, bytes.len(), 0]) }?;
            bytes = bytes.get(written..).unwrap_or_default();
        }
        Ok(())
    }

    pub fn close(self) -> Option<()> {
        // SAFETY: it touches no memory.
        unsafe { call(CLOSE, [self.0, 0, 0, 0]) }.ok().map(drop)
    }

    /// Both in one call if possible, so that the other side wakes once.
    pub fn send_all(&self, mut first: &[u8], mut second: &[u8]) -> Option<()> {
        while first.len() + second.len() > 0 {
            let parts = [first.as_ptr() as usize, first.len(), second.as_ptr() as usize, second.len()];
            let header = [0, 0, parts.as_ptr() as usize, 2, 0, 0, 0];
            // SAFETY: these are two `iovec`s, and a `msghdr` that has nothing but them.
            let sent = unsafe { call(SENDMSG, [self.0, header.as_ptr() as usize, MSG_NOSIGNAL, 0]) }.ok()?;
            second = second.get(sent.saturating_sub(first.len())..)?;
            first = first.get(sent..).unwrap_or_default();
        }
        Some(())
    }
}
