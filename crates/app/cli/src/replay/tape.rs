//! An append-only temporary file whose chunks are checked against checksums in memory.
//!
//! The kernel writes a file back long after `write` has returned. If that fails, it may read as zeros with no error.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

const SUMMED_BYTES: usize = 256 << 10;

pub struct Tape {
    file: File,
    /// One for each chunk in the file.
    checksums: Vec<blake3::Hash>,
    /// It stays in memory until it is a whole chunk.
    tail: Vec<u8>,
    /// The chunk that was last read back, with its number.
    checked: Option<(usize, Vec<u8>)>,
}

impl Tape {
    pub fn new() -> io::Result<Self> {
        Ok(Self { file: tempfile::tempfile()?, checksums: Vec::new(), tail: Vec::new(), checked: None })
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.tail.extend_from_slice(bytes);
        while let Some(chunk) = self.tail.get(..SUMMED_BYTES) {
            self.file.write_all_at(chunk, offset_of(self.checksums.len()))?;
            self.checksums.push(blake3::hash(chunk));
            self.tail.drain(..SUMMED_BYTES);
        }
        Ok(())
    }

    /// It stops at the end of a chunk. The `offset` must be within what has been appended.
    pub fn read_at(&mut self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let number = (offset / SUMMED_BYTES as u64) as usize;
        let rest = &self.chunk(number)?[(offset - offset_of(number)) as usize..];
        let bytes = rest.len().min(buffer.len());
        buffer[..bytes].copy_from_slice(&rest[..bytes]);
        Ok(bytes)
    }

    fn chunk(&mut self, number: usize) -> io::Result<&[u8]> {
        let Some(checksum) = self.checksums.get(number) else { return Ok(&self.tail) };
        let chunk = match self.checked.take() {
            Some((last, chunk)) if last == number => chunk,
            _ => {
                let mut chunk = vec![0; SUMMED_BYTES];
                self.file.read_exact_at(&mut chunk, offset_of(number))?;
                if blake3::hash(&chunk) != *checksum {
                    return Err(io::Error::other("its recording in $TMPDIR is damaged"));
                }
                chunk
            }
        };
        Ok(&self.checked.insert((number, chunk)).1)
    }
}

fn offset_of(chunk: usize) -> u64 {
    chunk as u64 * SUMMED_BYTES as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_gives_back_what_was_appended_and_nothing_that_the_disk_has_lost() {
        let (mut tape, given) = (Tape::new().unwrap(), Vec::from_iter((0..700_000).map(|nth| (nth % 251) as u8)));
        given.chunks(3001).for_each(|part| tape.append(part).unwrap());
        let (mut page, mut played) = ([0; 4000], Vec::new());
        while played.len() < given.len() {
            let bytes = tape.read_at(&mut page, played.len() as u64).unwrap();
            played.extend_from_slice(&page[..bytes]);
        }
        assert!(played == given);

        tape.file.write_all_at(&[0; 4096], 8192).unwrap();
        assert!(tape.read_at(&mut page, 8192).unwrap_err().to_string().contains("damaged"));
    }
}
