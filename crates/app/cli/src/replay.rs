//! Record and replay: giving each try of `run --retries` the same stdin.
//!
//! A file is rewound. A pipe or a socket is recorded in a temporary file as the command reads it, and that is played to
//! the next try before the rest. Input is only peeked at until the command has read it, since what the command leaves
//! may be meant for whatever comes after us in a shell's loop.

mod tape;

use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read, Seek, SeekFrom, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::FileTypeExt;
use std::process::Stdio;
use std::thread::JoinHandle;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::net::RecvFlags;
use rustix::pipe::SpliceFlags;

use self::tape::Tape;

/// The command's pipe holds one page, so it has room exactly when the command has read all that we gave it.
const PAGE_BYTES: usize = 4096;

const SHORT_BYTES_MAX: u64 = 1 << 20;

/// What a file command reads on this machine.
#[derive(PartialEq)]
pub enum Input {
    /// Nothing, or what can be read again.
    Repeatable,
    Stdin,
    Stream,
}

pub enum Stdin {
    /// A terminal or `/dev/null`, or anything if there is only one try.
    Inherited,
    File {
        file: File,
        start: u64,
    },
    Stream(Recording),
    /// Its start has been read. If there is a `rest`, it serves only one try.
    Begun {
        start: Vec<u8>,
        rest: Option<File>,
        feeding: Option<JoinHandle<io::Result<()>>>,
    },
    Playing {
        /// Closing it stops the thread.
        go_on: PipeWriter,
        thread: JoinHandle<io::Result<Recording>>,
    },
}

pub struct Recording {
    source: File,
    is_socket: bool,
    tape: Tape,
    bytes: u64,
}

/// Waits until the command has emptied its pipe or closed it, and returns false if told to stop instead.
fn wait_until_read(command: &PipeWriter, stop: &PipeReader) -> io::Result<bool> {
    while wait(command.as_fd(), PollFlags::OUT, stop)? {
        let mut state = [PollFd::new(command, PollFlags::OUT)];
        retry_on_intr(|| poll(&mut state, Some(&Timespec::default())))?;
        if state[0].revents().contains(PollFlags::ERR) || rustix::io::ioctl_fionread(command)? == 0 {
            return Ok(true);
        }
        // There is room beside unread bytes, so the command has enlarged the pipe.
        rustix::pipe::fcntl_setpipe_size(command, PAGE_BYTES)?;
    }
    Ok(false)
}

impl Stdin {
    pub fn repeatable() -> io::Result<Self> {
        let mut file = crate::streams::stdin()?;
        let kind = file.metadata()?.file_type();
        Ok(if kind.is_fifo() || kind.is_socket() {
            Self::Stream(Recording { source: file, is_socket: kind.is_socket(), tape: Tape::new()?, bytes: 0 })
        } else if kind.is_file() || kind.is_block_device() {
            Self::File { start: file.stream_position()?, file }
        } else {
            Self::Inherited
        })
    }

    /// For a command that reads all of its stdin, which may be far too long to record.
    pub fn repeatable_if_short() -> io::Result<Self> {
        let (file, mut start) = (crate::streams::stdin()?, Vec::new());
        let is_long = (&file).take(SHORT_BYTES_MAX).read_to_end(&mut start)? as u64 == SHORT_BYTES_MAX;
        Ok(Self::Begun { start, rest: is_long.then_some(file), feeding: None })
    }

    /// For the next try. The last must have been [stopped](Self::stop).
    pub fn start(&mut self) -> io::Result<Stdio> {
        match std::mem::replace(self, Self::Inherited) {
            Self::Stream(mut recording) => {
                let ((theirs, ours), (stop, go_on)) = (io::pipe()?, io::pipe()?);
                rustix::pipe::fcntl_setpipe_size(&ours, PAGE_BYTES)?;
                let thread = std::thread::spawn(move || recording.play(ours, &stop).map(|()| recording));
                *self = Self::Playing { go_on, thread };
                return Ok(theirs.into());
            }
            Self::Begun { start, rest, .. } => {
                let ((theirs, mut ours), played) = (io::pipe()?, start.clone());
                let feeding = std::thread::spawn(move || {
                    ours.write_all(&played)?;
                    rest.map_or(Ok(()), |mut rest| io::copy(&mut rest, &mut ours).map(drop))
                });
                *self = Self::Begun { start, rest: None, feeding: Some(feeding) };
                return Ok(theirs.into());
            }
            other => *self = other,
        }
        if let Self::File { file, start } = self {
            file.seek(SeekFrom::Start(*start))?;
        }
        Ok(Stdio::inherit())
    }

    /// If this fails, the command may have been given only part of its input.
    pub fn stop(&mut self) -> io::Result<()> {
        if let Self::Begun { feeding, .. } = self {
            return feeding.take().map_or(Ok(()), |thread| thread.join().expect("a panic ends the process"));
        }
        *self = match std::mem::replace(self, Self::Inherited) {
            Self::Playing { go_on, thread } => {
                drop(go_on);
                Self::Stream(thread.join().expect("a panic ends the process")?)
            }
            other => other,
        };
        Ok(())
    }
}

impl Recording {
    fn play(&mut self, mut command: PipeWriter, stop: &PipeReader) -> io::Result<()> {
        let (mut page, mut played, mut peephole) = ([0; PAGE_BYTES], 0, io::pipe()?);
        loop {
            let is_new = played == self.bytes;
            let offered = match is_new {
                false => self.tape.read_at(&mut page, played)?,
                true if wait(self.source.as_fd(), PollFlags::IN, stop)? => self.peek(&mut page, &mut peephole)?,
                true => 0,
            };
            // Writing fails only if the command has closed its stdin.
            if offered == 0 || command.write_all(&page[..offered]).is_err() {
                return Ok(());
            }
            let goes_on = wait_until_read(&command, stop)?;
            let taken = offered.saturating_sub(rustix::io::ioctl_fionread(&command)? as usize);
            if is_new {
                self.source.read_exact(&mut page[..taken])?;
                self.tape.append(&page[..taken])?;
                self.bytes += taken as u64;
            }
            played += taken as u64;
            if !goes_on || taken < offered {
                return Ok(());
            }
        }
    }

    fn peek(&self, page: &mut [u8], (out, into): &mut (PipeReader, PipeWriter)) -> io::Result<usize> {
        if self.is_socket {
            return Ok(retry_on_intr(|| rustix::net::recv(&self.source, &mut *page, RecvFlags::PEEK))?.0);
        }
        let bytes = retry_on_intr(|| rustix::pipe::tee(&self.source, &*into, page.len(), SpliceFlags::empty()))?;
        out.read_exact(&mut page[..bytes]).map(|()| bytes)
    }
}

/// Waits until `file` is ready or broken, and returns false if told to stop instead.
fn wait(file: BorrowedFd, event: PollFlags, stop: &PipeReader) -> io::Result<bool> {
    let mut ready = [PollFd::new(&file, event), PollFd::new(stop, PollFlags::IN)];
    retry_on_intr(|| poll(&mut ready, None))?;
    Ok(ready[1].revents().is_empty())
}
