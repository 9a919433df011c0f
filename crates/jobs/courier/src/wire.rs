//! What a courier and the owner of its transaction say to each other.
//!
//! Each message is two little-endian `u32`s, its kind and the length of its body, and then that body. The courier
//! begins with [`ARGUMENTS`], and from then on follows orders. If the owner hangs up before giving one, the whole
//! program takes over: either the owner has done nothing, or the transaction is closed to participants.

/// The commands that are worth a try.
pub const COMMANDS: [&[u8]; 13] = [
    b"cat",
    b"chmod",
    b"chown",
    b"cp",
    b"ln",
    b"mkdir",
    b"mv",
    b"put",
    b"rm",
    b"set-copies",
    b"stat",
    b"truncate",
    b"write",
];
pub const BODY_BYTES_MAX: usize = 64 << 10;
/// Where the path of the whole program is written into the courier's file.
pub const BLANK: [u8; 1024] = [b'?'; 1024];

/// From the courier: its arguments, each ending in a zero. No other participant's first word is like this one.
pub const ARGUMENTS: u32 = u32::from_le_bytes(*b"cour");
/// From the courier: a regular file is open, and the body is its mode, and its time in seconds and nanoseconds.
pub const OPENED: u32 = 1;
/// From the courier: some of what it was to send. An empty body is the end; without one, the input was cut short.
pub const INPUT: u32 = 2;

/// An order: send the file whose path is the body, ending in a zero; or else become the whole program.
pub const SEND_FILE: u32 = 3;
pub const SEND_STDIN: u32 = 4;
/// An order: write the body to stdout.
pub const PRINT: u32 = 5;
/// An order: write the body to stderr.
pub const COMPLAIN: u32 = 6;
/// An order: exit, with the body's one byte as the status.
pub const EXIT: u32 = 7;
