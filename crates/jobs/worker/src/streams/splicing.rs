//! Filling a pipe by way of a socket and `splice`, which costs less than `write` does.
//!
//! `write` takes a pipe's memory a page at a time, and copies while it holds the lock that the reader needs. A Unix socket
//! takes 32 KiB at a time and holds no such lock, and `splice` then hands those pages to the pipe. They are the kernel's,
//! so unlike with `vmsplice` nothing that we do later can change what the reader sees.

use std::io::{self, PipeWriter, Write};
use std::os::unix::net::UnixStream;

use rustix::net::{SendFlags, send};
use rustix::pipe::{SpliceFlags, splice};

/// Less would not repay the second system call.
const SPLICED_BYTES_MIN: usize = 48 << 10;

pub(crate) struct SplicingWriter {
    pipe: PipeWriter,
    detour: Detour,
}

enum Detour {
    Unopened,
    /// Empty between writes.
    Open {
        entrance: UnixStream,
        exit: UnixStream,
    },
    /// Some sandboxes cannot splice. Any fault of the pipe itself shows again in a plain `write`.
    Failed,
}

impl SplicingWriter {
    pub fn new(pipe: PipeWriter) -> Self {
        Self { pipe, detour: Detour::Unopened }
    }

    /// Returns how many of `bytes` are now in the pipe, which is none if the detour does not work.
    fn splice(&mut self, bytes: &[u8]) -> usize {
        if let Detour::Unopened = self.detour {
            self.detour = UnixStream::pair().map_or(Detour::Failed, |(entrance, exit)| Detour::Open { entrance, exit });
        }
        let Detour::Open { entrance, exit } = &self.detour else { return 0 };
        let (sent, mut spliced) = (send(entrance, bytes, SendFlags::DONTWAIT).unwrap_or(0), 0);
        while spliced < sent {
            match splice(exit, None, &self.pipe, None, sent - spliced, SpliceFlags::empty()) {
                Ok(moved @ 1..) => spliced += moved,
                _ => {
                    self.detour = Detour::Failed;
                    break;
                }
            }
        }
        spliced
    }
}

impl Write for SplicingWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let spliced = if bytes.len() < SPLICED_BYTES_MIN { 0 } else { self.splice(bytes) };
        if spliced > 0 { Ok(spliced) } else { self.pipe.write(bytes) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn large_and_small_writes_arrive_in_order_until_the_reader_leaves() {
        let (reader, pipe) = io::pipe().unwrap();
        let sent = Vec::from_iter((0..3_000_000).map(|place| (place % 251) as u8));
        let mut received = vec![0; sent.len()];
        let mut writer = SplicingWriter::new(pipe);
        std::thread::scope(|scope| {
            scope.spawn(|| { reader }.read_exact(&mut received).unwrap());
            for (small, large) in sent.chunks(1_000_000).map(|piece| piece.split_at(77)) {
                writer.write_all(small).and_then(|()| writer.write_all(large)).unwrap();
            }
        });
        assert!(received == sent);
        assert_eq!(writer.write_all(&sent).unwrap_err().kind(), io::ErrorKind::BrokenPipe);
    }
}
