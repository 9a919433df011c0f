//! A log of bounded size. Of one that is longer, the start and the end are kept.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};

const HALF_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(crate) struct ClippedLog {
    /// What has left `end`, for as long as there was room here.
    start: Vec<u8>,
    left_out_bytes: u64,
    end: VecDeque<u8>,
}

impl ClippedLog {
    /// Reads no more than it keeps of a file that has this size. It blocks.
    pub fn read(mut file: &File, bytes: u64) -> io::Result<Self> {
        let (mut start, mut end, half) = (Vec::new(), Vec::new(), HALF_BYTES as u64);
        let left_out_bytes = bytes.saturating_sub(2 * half);
        file.take(half).read_to_end(&mut start)?;
        file.seek(SeekFrom::Start(start.len() as u64 + left_out_bytes))?;
        file.take(half).read_to_end(&mut end)?;
        Ok(Self { start, left_out_bytes, end: end.into() })
    }

    pub fn add(&mut self, text: &[u8]) {
        for text in text.chunks(HALF_BYTES) {
            let excess = (self.end.len() + text.len()).saturating_sub(HALF_BYTES);
            let kept = excess.min(HALF_BYTES - self.start.len());
            self.start.extend(self.end.drain(..excess).take(kept));
            self.left_out_bytes += (excess - kept) as u64;
            self.end.extend(text);
        }
    }

    pub fn kept_bytes(&self) -> usize {
        self.start.len() + self.end.len()
    }

    pub fn last(&self, bytes: usize) -> Vec<u8> {
        self.end.range(self.end.len().saturating_sub(bytes)..).copied().collect()
    }

    /// With a line that says so where something is left out.
    pub fn whole(&self) -> Vec<u8> {
        let gap = match self.left_out_bytes {
            0 => String::new(),
            bytes => format!("\n(pactfs: {bytes} bytes are left out here)\n"),
        };
        let (end, very_end) = self.end.as_slices();
        [&self.start, gap.as_bytes(), end, very_end].concat()
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_stream_and_a_file_are_whole_up_to_the_limit_and_then_lose_their_middle() {
        for bytes in [0, 5, HALF_BYTES + 1, 2 * HALF_BYTES, 2 * HALF_BYTES + 77] {
            let text = Vec::from_iter((0..bytes).map(|at| (at % 251) as u8));
            let (mut stream, file) = (ClippedLog::default(), tempfile::tempfile().unwrap());
            text.chunks(5000).for_each(|some| stream.add(some));
            file.write_all_at(&text, 0).unwrap();
            let mut wanted = text.clone();
            if bytes > 2 * HALF_BYTES {
                wanted.splice(HALF_BYTES..HALF_BYTES + 77, *b"\n(pactfs: 77 bytes are left out here)\n");
            }
            assert!(stream.whole() == wanted, "a stream of {bytes}");
            assert!(ClippedLog::read(&file, bytes as u64).unwrap().whole() == wanted, "a file of {bytes}");
            assert_eq!(stream.last(9), text[bytes.saturating_sub(9)..]);
        }
    }
}
