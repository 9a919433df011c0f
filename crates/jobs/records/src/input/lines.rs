//! Splitting line-oriented text. Lines are streamed, so a whole one is never held in memory.

use super::split::Split;
use super::text::Text;
use crate::{Error, Result};

pub fn copy(text: &mut Text, split: &Split) -> Result<()> {
    if split.start > 0 && !text.skip_first_line()? {
        return Ok(());
    }
    loop {
        let window = text.window();
        // The last line that we own is the one that holds the next split's first byte.
        let to_boundary = text.boundary().saturating_sub(text.position()).min(window.len() as u64) as usize;
        let last_line_end = memchr::memchr(b'\n', &window[to_boundary..]).map(|found| to_boundary + found + 1);
        let owned = &window[..last_line_end.unwrap_or(window.len())];
        refuse_nul(owned)?;
        text.keep(owned.len());
        if last_line_end.is_some() {
            return Ok(());
        }
        text.keep_rest_of_split(refuse_nul)?;
        if !text.extend()? {
            return Ok(());
        }
    }
}

fn refuse_nul(bytes: &[u8]) -> Result<()> {
    memchr::memchr(0, bytes).map_or(Ok(()), |_| Err(Error::nul_byte()))
}
