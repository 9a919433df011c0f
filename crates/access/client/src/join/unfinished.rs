//! Files that participants have begun and not finished. The transaction must not commit without them.
//!
//! A process's exit status cannot carry that: it may end without warning, and its parent may not look.

use pactfs_types::{Error, Result};
use parking_lot::Mutex;

/// Participants are not trusted with our memory. Names serve only the message.
const NAMES_MAX: usize = 64;
const NAME_CHARS_MAX: usize = 512;

#[derive(Default)]
pub struct Unfinished(Mutex<Files>);

#[derive(Default)]
struct Files {
    count: u64,
    names: Vec<String>,
}

impl Unfinished {
    pub fn add(&self, name: &str) {
        let mut files = self.0.lock();
        files.count += 1;
        if files.names.len() < NAMES_MAX {
            files.names.push(shortened(name));
        }
    }

    pub fn remove(&self, name: &str) {
        let (mut files, name) = (self.0.lock(), shortened(name));
        files.count = files.count.saturating_sub(1);
        if let Some(place) = files.names.iter().position(|each| *each == name) {
            files.names.swap_remove(place);
        }
    }

    pub fn check(&self) -> Result<()> {
        let files = self.0.lock();
        if files.count == 0 {
            return Ok(());
        }
        let name = files.names.first().map_or("a file", String::as_str);
        Err(Error::invalid(format!("{name} was opened for writing and left unfinished")))
    }
}

fn shortened(name: &str) -> String {
    name.chars().take(NAME_CHARS_MAX).collect()
}
