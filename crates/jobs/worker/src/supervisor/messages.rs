//! What a worker and its supervisor say to each other. They are the same program, so none of it has a format.
//!
//! A message crosses the socket as its length in four bytes, and then itself. Descriptors come with its first byte.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};

use bytes::Bytes;
use pactfs_job_api::protocol::CommandUsage;
use pactfs_job_api::scripts::ScriptSignal;
use pactfs_types::wire;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags,
};
use serde::{Deserialize, Serialize};

use super::launch::Launch;
use super::limits::Excess;
use super::namespace::NamespacePlan;

const ANCILLARY_BYTES: usize = rustix::cmsg_space!(ScmRights(4));

#[derive(Serialize, Deserialize)]
pub(super) enum SupervisorOrder {
    /// It comes first, if at all. Answered by `Ready`.
    Isolate(NamespacePlan),
    /// For the next command. Answered by `Ready`, with the mount's device and its top folder.
    MountFuse { for_other_accounts: bool },
    /// It comes with stdin, stdout and stderr. Answered by `Disks`.
    Launch(Box<Launch>),
    /// It is ignored if the command has just ended.
    Interrupt(Interruption),
}

/// For a batch script.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Interruption {
    Signal(ScriptSignal),
    /// TERM for all of its processes, and later KILL.
    Terminate,
    /// Start the far end of this terminal beside it, unless that has been done.
    Attach(u64),
}

#[derive(Serialize, Deserialize)]
pub(super) enum SupervisorMessage {
    /// After an error the supervisor exits.
    Ready(Result<(), String>),
    /// The scratch disks that the worker cannot watch by itself. For each comes a folder, and then its probe if it has one.
    Disks(Vec<OpenedDisk>),
    /// A batch script's first comes as soon as it has started.
    Running(CommandSample),
    /// No process of the command is left.
    Ended(CommandEnd),
}

#[derive(Serialize, Deserialize)]
pub(super) struct OpenedDisk {
    /// Whether it holds the command's own folder.
    pub is_own: bool,
    pub has_probe: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct CommandEnd {
    pub exit: Exit,
    pub usage: CommandUsage,
    /// Whether its processes have left anything for the kernel to write to some disk.
    pub has_dirtied_pages: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct CommandSample {
    /// Whether the command's processes have all but stopped using the CPU.
    pub asleep: bool,
    pub usage: CommandUsage,
    /// If the command has exited 0: those of its descendants that have not.
    pub waiting_for: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Exit {
    Code(i32),
    Signal(i32),
    /// Whatever it exited with.
    Excess(Excess),
    NotStarted(String),
}

pub(super) fn frame(message: &impl Serialize) -> Bytes {
    let encoded = wire::encode(message);
    [&(encoded.len() as u32).to_le_bytes(), &encoded[..]].concat().into()
}

/// Returns how many of the bytes were sent.
pub(super) fn send_with(socket: impl AsFd, bytes: &[u8], descriptors: &[impl AsFd]) -> io::Result<usize> {
    let descriptors = Vec::from_iter(descriptors.iter().map(AsFd::as_fd));
    let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
    let mut ancillary = SendAncillaryBuffer::new(&mut space);
    ancillary.push(SendAncillaryMessage::ScmRights(&descriptors));
    Ok(rustix::net::sendmsg(socket, &[IoSlice::new(bytes)], &mut ancillary, SendFlags::NOSIGNAL)?)
}

/// Returns how many bytes were received, and what came with them.
pub(super) fn receive_with(socket: impl AsFd, bytes: &mut [u8]) -> io::Result<(usize, Vec<OwnedFd>)> {
    let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
    let mut ancillary = RecvAncillaryBuffer::new(&mut space);
    let received = rustix::io::retry_on_intr(|| {
        rustix::net::recvmsg(&socket, &mut [IoSliceMut::new(bytes)], &mut ancillary, RecvFlags::CMSG_CLOEXEC)
    })?;
    let mut descriptors = Vec::new();
    for message in ancillary.drain() {
        if let RecvAncillaryMessage::ScmRights(rights) = message {
            descriptors.extend(rights);
        }
    }
    Ok((received.bytes, descriptors))
}
