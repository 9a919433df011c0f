//! The wire protocol between a participant and its owner. Each connection carries one request at a time, and then its
//! answer.
//!
//! A frame is three little-endian `u32`s (version, length of message, length of body), the message, and the body.

use std::fs::File;
use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut, Bytes, BytesMut};
use pactfs_types::op::{Op, Piece, ReadVersion, Step, StepResult};
use pactfs_types::{Result, TxnId, wire};
use rustix::io::Errno;
use rustix::net::{SendAncillaryBuffer, SendFlags, sendmsg, sockopt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::descriptors;
use crate::data::own_blocks::StreamPlace;
use crate::data::range::FileRange;

/// It changes with the encoding of any message, operations and their answers included: a library that was installed
/// long ago may join a new program's transaction.
pub const JOIN_VERSION: u32 = 4;

const PREFIX_BYTES: usize = 12;
const MESSAGE_BYTES_MAX: usize = 64 << 20;
/// Most frames arrive in one read of this size.
const READ_BYTES_MIN: usize = 8 << 10;
/// A buffer that has held more is let go, or an idle connection would keep the memory of its largest frame.
const KEPT_BYTES_MAX: usize = 64 << 10;
/// Enough for a piece of a mount's read-ahead to be sent in one call.
const UNREAD_BYTES_MAX: usize = 1 << 20;
/// The kernel's limit.
const PARTS_AT_ONCE_MAX: usize = 1024;

#[derive(Serialize, Deserialize)]
pub struct Request {
    /// A named snapshot to read, in place of the transaction.
    pub at: Option<String>,
    pub action: JoinAction,
}

#[derive(Serialize, Deserialize)]
pub enum JoinAction {
    /// Its answer has a body if the owner takes `Append`. So participants and owners of format 2 still work with ours.
    Describe,
    Run(Vec<Step>),
    /// For each small write, its index in `ops` and how much of the body is its own.
    Apply {
        ops: Step,
        small_writes: Vec<(usize, usize)>,
    },
    /// The body is one block.
    Store {
        copies: Option<u8>,
    },
    Flush,
    Read(Vec<FileRange>),
    /// Turns the connection into a [`Settler`](super::settlers::Settler)'s.
    Enlist,
    /// The transaction must not commit until `Settle` has named this file too.
    Owe(String),
    Settle(String),
    /// Since format 3. The body is one part of a stream.
    Append(StreamPlace),
    /// Since format 5. The transaction must never commit, for this reason.
    Doom(pactfs_types::Error),
    /// Since format 9. Asks whose rights the transaction has.
    WhoAmI,
}

impl JoinAction {
    /// Whether it may change anything.
    pub fn may_write(&self) -> bool {
        match self {
            Self::Run(steps) => !steps.iter().flatten().all(Op::only_reads),
            action => matches!(action, Self::Apply { .. }),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Reply {
    pub response: Result<Response>,
    /// Whether the connection will take another request.
    pub may_stay: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Response {
    Done,
    Description(TxnDescription),
    Results(Vec<StepResult>),
    Piece(Piece),
    /// For each range, how much of the body is its own, whether that is all of it, and of which version it is.
    Portions(Vec<Result<(usize, bool, Option<ReadVersion>)>>),
    /// Since format 9.
    User(pactfs_types::User),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct TxnDescription {
    pub txn: TxnId,
    pub block_bytes: u32,
}

/// How a transaction takes the bytes of files.
#[derive(Clone, Copy)]
pub struct BlockRules {
    pub block_bytes: u32,
    /// Whether it takes them part by part, and not only in whole blocks.
    pub may_stream: bool,
}

/// What a frame's prefix announces.
#[derive(Clone, Copy)]
pub struct FrameSize {
    pub message_bytes: usize,
    pub body_bytes: usize,
}

pub struct JoinConnection {
    /// Watched only for reading. Were it watched for room too, the kernel would wake us each time that the other side
    /// read what we had sent, which is as often again as we have anything to do.
    socket: AsyncFd<UnixStream>,
    /// Received and not yet taken.
    buffer: BytesMut,
    /// The owner's end, which must beware of [`descriptors`].
    is_wary: bool,
}

impl Drop for JoinConnection {
    fn drop(&mut self) {
        if self.is_wary {
            descriptors::hang_up(self.socket.get_ref());
        }
    }
}

impl JoinConnection {
    pub fn new(stream: tokio::net::UnixStream) -> io::Result<Self> {
        // The system may allow less, which only costs wake-ups.
        _ = sockopt::set_socket_send_buffer_size(&stream, UNREAD_BYTES_MAX);
        Ok(Self { socket: watch(stream.into_std()?, Interest::READABLE)?, buffer: BytesMut::new(), is_wary: false })
    }

    pub fn with_participant(stream: tokio::net::UnixStream) -> io::Result<Self> {
        let mut connection = Self::new(stream)?;
        connection.is_wary = true;
        // Otherwise a read would drop an urgent byte, and any descriptor with it, unseen.
        rustix::net::sockopt::set_socket_oobinline(&connection.socket, true)?;
        Ok(connection)
    }

    pub async fn send(&mut self, message: &impl Serialize, body: &[Bytes]) -> io::Result<()> {
        let message = wire::encode(message);
        let mut prefix = Vec::with_capacity(PREFIX_BYTES);
        for word in [JOIN_VERSION as usize, message.len(), body.iter().map(Bytes::len).sum()] {
            prefix.put_u32_le(u32::try_from(word).map_err(io::Error::other)?);
        }
        let parts = [&prefix[..], &message].into_iter().chain(body.iter().map(|part| &part[..]));
        self.write(&Vec::from_iter(parts)).await
    }

    pub async fn write(&mut self, parts: &[&[u8]]) -> io::Result<()> {
        let mut parts: Vec<_> = parts.iter().map(|part| IoSlice::new(part)).collect();
        let mut unsent = &mut parts[..];
        while !unsent.is_empty() {
            let some = &unsent[..unsent.len().min(PARTS_AT_ONCE_MAX)];
            match sendmsg(&self.socket, some, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL) {
                Err(Errno::AGAIN) => self.room().await?,
                sent => IoSlice::advance_slices(&mut unsent, sent?),
            }
        }
        Ok(())
    }

    async fn room(&self) -> io::Result<()> {
        watch(self.socket.get_ref().try_clone()?, Interest::WRITABLE)?.writable().await.map(drop)
    }

    pub async fn receive_prefix(&mut self, body_bytes_max: usize) -> io::Result<FrameSize> {
        let mut prefix = self.read(PREFIX_BYTES).await?;
        if prefix.get_u32_le() != JOIN_VERSION {
            // Any frame of ours tells the participant so too.
            if self.is_wary {
                self.send(&(), &[]).await?;
            }
            return Err(io::Error::other("the other process runs another version of pactfs"));
        }
        let (message_bytes, body_bytes) = (prefix.get_u32_le() as usize, prefix.get_u32_le() as usize);
        if message_bytes > MESSAGE_BYTES_MAX || body_bytes > body_bytes_max {
            return Err(io::Error::other("a frame is too large"));
        }
        Ok(FrameSize { message_bytes, body_bytes })
    }

    pub async fn receive_rest<T: DeserializeOwned>(
        &mut self,
        size: FrameSize,
        values_max: usize,
    ) -> io::Result<(T, Bytes)> {
        let FrameSize { message_bytes, body_bytes } = size;
        let mut body = self.read(message_bytes + body_bytes).await?;
        let (message, _) = wire::decode_within(&body.split_to(message_bytes), values_max).map_err(io::Error::other)?;
        Ok((message, body))
    }

    pub async fn read(&mut self, bytes: usize) -> io::Result<Bytes> {
        self.peek(bytes).await?;
        let taken = self.buffer.split_to(bytes).freeze();
        if bytes > KEPT_BYTES_MAX {
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        Ok(taken)
    }

    pub async fn peek(&mut self, bytes: usize) -> io::Result<&[u8]> {
        while self.buffer.len() < bytes {
            self.buffer.reserve(READ_BYTES_MIN.max(bytes) - self.buffer.len());
            let mut readable = self.socket.readable().await?;
            let room = self.buffer.spare_capacity_mut();
            let room_bytes = if self.is_wary { room.len().min(descriptors::LOOK_BYTES) } else { room.len() };
            let plain =
                if self.is_wary { descriptors::plain_bytes(self.socket.get_ref(), room_bytes) } else { Ok(room_bytes) };
            let received = match plain.and_then(|bytes| rustix::io::read(&self.socket, &mut room[..bytes])) {
                Ok(([], _)) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Err(Errno::AGAIN) => 0,
                read => read?.0.len(),
            };
            // SAFETY: the kernel has just written that many bytes there.
            unsafe { self.buffer.advance_mut(received) };
            // A short read has drained the socket, which spares the call that would say so.
            if received < room_bytes {
                readable.clear_ready();
            }
        }
        Ok(&self.buffer[..bytes])
    }
}

fn watch(socket: UnixStream, interest: Interest) -> io::Result<AsyncFd<UnixStream>> {
    // SAFETY: the stream owns its descriptor, and we never replace it.
    Ok(unsafe { AsyncFd::register_with_interest(socket, interest) }?)
}

/// A name for a socket that fits in a socket address, which holds about 100 bytes, however deep its folder is.
pub struct ShortPath {
    pub path: PathBuf,
    _folder: Option<File>,
}

impl ShortPath {
    pub fn of(socket: &Path) -> io::Result<Self> {
        match socket.parent().zip(socket.file_name()) {
            Some((folder, name)) if socket.as_os_str().len() > 100 => {
                let folder = File::options().read(true).custom_flags(libc::O_PATH).open(folder)?;
                Ok(Self {
                    path: Path::new(&format!("/proc/self/fd/{}", folder.as_raw_fd())).join(name),
                    _folder: Some(folder),
                })
            }
            _ => Ok(Self { path: socket.to_owned(), _folder: None }),
        }
    }
}

/// The first `bytes` of a body, if it has that many.
pub fn take(body: &mut Bytes, bytes: usize) -> Option<Bytes> {
    (bytes <= body.len()).then(|| body.split_to(bytes))
}
