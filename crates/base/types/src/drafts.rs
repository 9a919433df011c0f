//! The names of drafts. A copy builds a tree or a file under such a name, and renames it once it is whole.

use crate::kind::Kind;

pub const DRAFT_PREFIX: &str = ".pactfs-draft-";
pub const DRAFT_DIGITS: usize = 16;

pub fn is_draft_name(name: &str) -> bool {
    let digits = name.strip_prefix(DRAFT_PREFIX);
    digits.is_some_and(|it| it.len() == DRAFT_DIGITS && it.bytes().all(|it| it.is_ascii_hexdigit()))
}

/// Whether this holds a draft, and so is no part of the tree around it. A user could make such a folder by hand, so whoever
/// leaves out one that they could have read must say so.
pub fn is_draft_folder(name: &str, kind: Kind, mode: u16) -> bool {
    kind == Kind::Dir && mode & 0o777 == 0o700 && is_draft_name(name)
}

/// Whether this is a draft, or the folder in which the connector for Spark stages a job's files.
pub fn is_unfinished_work(name: &str, kind: Kind, mode: u16) -> bool {
    is_draft_folder(name, kind, mode) || (kind == Kind::Dir && mode & 0o077 == 0 && name.starts_with(".spark-staging-"))
}
