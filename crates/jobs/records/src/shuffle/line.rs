//! Scanning a buffer of text for lines, each of which is described by its offset and length rather than copied.

use super::key::measure_line;

#[derive(Clone, Copy, Default)]
pub struct LineSpan {
    pub offset: u32,
    pub key_bytes: u32,
    pub bytes: u32,
    /// How often it came.
    pub count: u32,
}

impl LineSpan {
    /// The line, and whatever follows it.
    #[inline]
    pub fn onward(self, text: &[u8]) -> &[u8] {
        &text[self.offset as usize..]
    }

    #[inline]
    pub fn key(self, text: &[u8]) -> &[u8] {
        &self.onward(text)[..self.key_bytes as usize]
    }
}

/// The whole lines of `text` from `offset` on.
#[derive(Clone, Copy)]
pub struct Scan<'a> {
    pub text: &'a [u8],
    pub offset: usize,
}

impl Iterator for Scan<'_> {
    type Item = LineSpan;

    #[inline(always)]
    fn next(&mut self) -> Option<LineSpan> {
        let (key_bytes, bytes) = measure_line(&self.text[self.offset..])?;
        let line = LineSpan { offset: self.offset as u32, key_bytes: key_bytes as u32, bytes: bytes as u32, count: 1 };
        self.offset += bytes;
        Some(line)
    }
}
