//! Lines of text, streamed without ever holding a whole one.

use super::Split;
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
        if memchr::memchr(0, owned).is_some() {
            return Err(Error::malformed(
                "the file holds a NUL byte, so it is not lines of text; use format = \"files\" for binary input",
            ));
        }
        text.keep(owned.len());
        if last_line_end.is_some() || !text.extend()? {
            return Ok(());
        }
    }
}
