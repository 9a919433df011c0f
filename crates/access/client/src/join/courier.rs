//! The owner's side of a [courier](pactfs_courier): the stdin, stdout and local files of a command that runs here.

use std::ffi::OsString;
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::Path;

use bytes::{Buf, Bytes};
use pactfs_courier::wire;

use super::protocol::JoinConnection;

/// A connection to a courier, which brings one command of a task. It is another user's process, and is not trusted.
pub struct Courier {
    connection: JoinConnection,
    arguments: Bytes,
    /// Received, and not yet asked for.
    input: Bytes,
}

impl Courier {
    pub(super) async fn is_on(connection: &mut JoinConnection) -> io::Result<bool> {
        Ok(connection.peek(4).await? == wire::ARGUMENTS.to_le_bytes())
    }

    pub(super) async fn greet(connection: JoinConnection) -> io::Result<Self> {
        let mut courier = Self { connection, arguments: Bytes::new(), input: Bytes::new() };
        courier.arguments = courier.receive(wire::ARGUMENTS).await?;
        Ok(courier)
    }

    /// The program's name is the first.
    pub fn arguments(&self) -> impl Iterator<Item = OsString> {
        let words = self.arguments.split_inclusive(|&byte| byte == 0);
        words.map(|word| OsString::from_vec(word[..word.len() - 1].to_vec()))
    }

    /// Makes a local file the input, and returns its mode, and its time in seconds and nanoseconds. Unless it is a
    /// regular file, the courier leaves.
    pub async fn open(&mut self, local: &Path) -> io::Result<(u32, i64, i64)> {
        self.order(&[(wire::SEND_FILE, &[local.as_os_str().as_bytes(), b"\0"].concat())]).await?;
        let mut status = self.receive(wire::OPENED).await?;
        Ok((status.try_get_u32_le()?, status.try_get_i64_le()?, status.try_get_i64_le()?))
    }

    pub async fn open_stdin(&mut self) -> io::Result<()> {
        self.order(&[(wire::SEND_STDIN, &[])]).await
    }

    /// So many bytes of the input, or else its last ones.
    pub async fn read(&mut self, bytes: usize) -> io::Result<Bytes> {
        // Copied as it comes, since even a frame of one byte keeps the buffer that it arrived in.
        let mut read = Vec::new();
        while read.len() < bytes {
            if self.input.is_empty() {
                self.input = self.receive(wire::INPUT).await?;
            }
            let part = self.input.split_to((bytes - read.len()).min(self.input.len()));
            if part.is_empty() {
                break;
            }
            read.extend_from_slice(&part);
        }
        Ok(read.into())
    }

    pub async fn print(&mut self, text: &[u8]) -> io::Result<()> {
        self.order(&Vec::from_iter(text.chunks(wire::BODY_BYTES_MAX).map(|part| (wire::PRINT, part)))).await
    }

    pub async fn exit(mut self, status: u8, complaint: &str) -> io::Result<()> {
        let complaint = complaint.as_bytes().chunks(wire::BODY_BYTES_MAX).map(|part| (wire::COMPLAIN, part));
        self.order(&Vec::from_iter(complaint.chain([(wire::EXIT, &[status][..])]))).await
    }

    async fn order(&mut self, orders: &[(u32, &[u8])]) -> io::Result<()> {
        let prefix = |(kind, body): &(u32, &[u8])| [kind.to_le_bytes(), (body.len() as u32).to_le_bytes()];
        let prefixes = Vec::from_iter(orders.iter().map(prefix));
        let parts = prefixes.iter().zip(orders).flat_map(|(prefix, (_, body))| [prefix.as_flattened(), body]);
        self.connection.write(&Vec::from_iter(parts)).await
    }

    async fn receive(&mut self, kind: u32) -> io::Result<Bytes> {
        let mut prefix = self.connection.read(8).await?;
        match (prefix.get_u32_le(), prefix.get_u32_le() as usize) {
            (sent, bytes) if sent == kind && bytes <= wire::BODY_BYTES_MAX => self.connection.read(bytes).await,
            _ => Err(io::Error::other("the courier makes no sense")),
        }
    }
}
