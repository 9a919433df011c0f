//! Switches between designs that are being compared on many machines. It goes once they have been measured.

use std::sync::LazyLock;

/// Whether the scheduler's `PACTFS_TRIAL` has this word.
pub fn has(word: &str) -> bool {
    static WORDS: LazyLock<String> = LazyLock::new(|| std::env::var("PACTFS_TRIAL").unwrap_or_default());
    WORDS.contains(word)
}
