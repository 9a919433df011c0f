//! The courier's own side. It is linked against nothing, so it must not panic or ask for `memcpy`.

#![no_std]
#![no_main]
#![no_builtins]

mod linux;
mod wire;

use core::mem::MaybeUninit;

use linux::{Fd, Word, Words};

const STDIN: Fd = Fd(0);
const STDOUT: Fd = Fd(1);
const STDERR: Fd = Fd(2);

/// Mutable, and exported, so that the compiler assumes nothing of what it holds.
#[unsafe(no_mangle)]
static mut WHOLE_PROGRAM: [u8; wire::BLANK.len()] = wire::BLANK;

type Buffer = [MaybeUninit<u8>];

enum End {
    /// Nothing has been changed, read from stdin or printed.
    HandOver,
    Exit(u8),
    Fail(&'static str),
}

const OWNER_GONE: End = End::Fail("pactfs: the transaction that this process was started under has ended\n");
const OUTPUT_LOST: End = End::Fail("pactfs: cannot write to stdout\n");

fn main(arguments: Words, environment: Words) -> u8 {
    let mut buffer = [MaybeUninit::uninit(); wire::BODY_BYTES_MAX];
    let end = match call_owner(arguments, environment, &mut buffer) {
        Some(owner) => follow_orders(&owner, &mut buffer),
        None => End::HandOver,
    };
    let complaint = match end {
        End::Exit(status) => return status,
        End::Fail(complaint) => complaint,
        End::HandOver => {
            // SAFETY: the path that was written there ends in a zero, and nothing changes it.
            linux::execute(unsafe { Word::at((&raw const WHOLE_PROGRAM).cast()) }, arguments, environment);
            "pactfs: cannot start the worker's copy of this program\n"
        }
    };
    _ = STDERR.write_all(complaint.as_bytes());
    1
}

fn call_owner(arguments: Words, environment: Words, buffer: &mut Buffer) -> Option<Fd> {
    let command = arguments.iter().nth(1)?;
    wire::COMMANDS.iter().find(|known| command.after(known).is_some_and(|rest| rest.bytes().next().is_none()))?;
    let socket = environment.iter().find_map(|variable| variable.after(b"PACTFS_TXN="))?;
    // An empty path is an abstract address, at which anyone could listen and ask for our files.
    socket.bytes().next()?;
    // The whole program decides whether the cluster that is named is the transaction's.
    environment.iter().all(|variable| variable.after(b"PACTFS_CLUSTER=").is_none()).then_some(())?;
    let joined = linux::fill(buffer, arguments.iter().flat_map(|word| word.bytes().chain([0])))?;
    // With one of the standard three closed, the socket would take its place.
    let owner = Fd::connect(socket).filter(|owner| owner.0 > STDERR.0)?;
    send(&owner, wire::ARGUMENTS, joined).map(|()| owner)
}

fn follow_orders(owner: &Fd, buffer: &mut Buffer) -> End {
    let (mut if_gone, mut has_printed) = (End::HandOver, false);
    loop {
        let Some((kind, body)) = receive(owner, buffer) else { return if_gone };
        if_gone = OWNER_GONE;
        has_printed |= kind == wire::PRINT;
        let followed = match (kind, body) {
            (wire::SEND_FILE, path) => send_file(owner, Fd::open_regular(path), buffer).ok_or(End::HandOver),
            (wire::SEND_STDIN, _) => send_input(owner, &STDIN, buffer),
            (wire::PRINT, text) => print(text),
            (wire::COMPLAIN, text) => STDERR.write_all(text).or(Ok(())),
            // The mount and NFS may refuse what was written only as it is closed.
            (wire::EXIT, &[0]) if has_printed && STDOUT.close().is_none() => Err(OUTPUT_LOST),
            (wire::EXIT, &[status]) => Err(End::Exit(status)),
            _ => Err(OWNER_GONE),
        };
        if let Err(end) = followed {
            return end;
        }
    }
}

/// A file can be read twice, so whatever goes wrong is left for the whole program to meet again and explain.
fn send_file(owner: &Fd, opened: Option<(Fd, [[u8; 4]; 5])>, buffer: &mut Buffer) -> Option<()> {
    let (file, status) = opened?;
    send(owner, wire::OPENED, status.as_flattened())?;
    send_input(owner, &file, buffer).ok()
}

fn send_input(owner: &Fd, input: &Fd, buffer: &mut Buffer) -> Result<(), End> {
    loop {
        let bytes = input.read(buffer).ok_or(End::Fail("pactfs: cannot read the input\n"))?;
        // An owner that stops listening has said why, which is the next order.
        if send(owner, wire::INPUT, bytes).is_none() || bytes.is_empty() {
            return Ok(());
        }
    }
}

/// A reader that has left, as `head` does, is no error.
fn print(text: &[u8]) -> Result<(), End> {
    linux::ignore_broken_pipes();
    STDOUT.write_all(text).map_err(|errno| match errno {
        linux::EPIPE => End::Exit(0),
        _ => OUTPUT_LOST,
    })
}

fn send(owner: &Fd, kind: u32, body: &[u8]) -> Option<()> {
    owner.send_all(&(u64::from(kind) | (body.len() as u64) << 32).to_le_bytes(), body)
}

fn receive<'a>(owner: &Fd, buffer: &'a mut Buffer) -> Option<(u32, &'a [u8])> {
    let prefix = u64::from_le_bytes(*owner.receive_all(buffer.get_mut(..8)?)?.first_chunk()?);
    Some((prefix as u32, owner.receive_all(buffer.get_mut(..(prefix >> 32) as usize)?)?))
}
