//! Counted resources, such as GPUs: things of which a worker has a few, and which no two tasks may share.
//!
//! The scheduler only counts them. Their worker chooses which ones a task gets.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{AddAssign, SubAssign};

use serde::{Deserialize, Serialize};

const NAME_BYTES_MAX: usize = 32;
/// `PACTFS_` and one of these, in capitals, means something else already.
const TAKEN_NAMES: &str =
    "attempt cluster compression cores data failpoints input job line log memory mount out script task txn";

/// How many of each kind. Since format 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Counted(BTreeMap<String, u32>);

impl Counted {
    pub const NONE: &Self = &Self(BTreeMap::new());
    /// Of one kind. A worker keeps a file open for each that is in use.
    pub const COUNT_MAX: u32 = 1024;

    /// Sets the count of one kind. Its name must be fit to become part of a variable's.
    pub fn set(&mut self, name: &str, count: u32) -> Result<(), String> {
        let is_word = name.bytes().all(|byte| byte.is_ascii_lowercase() || byte.is_ascii_digit());
        if !is_word || !(1..=NAME_BYTES_MAX).contains(&name.len()) {
            return Err(format!("a resource's name has 1 to {NAME_BYTES_MAX} small letters and digits, as gpu does"));
        }
        if TAKEN_NAMES.split(' ').any(|taken| taken == name) {
            return Err(format!("no resource can be called {name}, since pactfs uses that word itself"));
        }
        match count {
            0 => _ = self.0.remove(name),
            1..=Self::COUNT_MAX => _ = self.0.insert(name.to_owned(), count),
            _ => return Err(format!("the count of {name} may be {} at most", Self::COUNT_MAX)),
        }
        Ok(())
    }

    pub fn of(&self, name: &str) -> u32 {
        self.0.get(name).copied().unwrap_or_default()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, u32)> {
        self.0.iter().map(|(name, &count)| (&name[..], count))
    }

    pub fn holds(&self, wanted: &Self) -> bool {
        self.holds_beside(wanted, Self::NONE)
    }

    /// Whether there is still enough for `wanted` once `taken` is gone.
    pub fn holds_beside(&self, wanted: &Self, taken: &Self) -> bool {
        wanted.iter().all(|(name, count)| self.of(name).saturating_sub(taken.of(name)) >= count)
    }
}

impl AddAssign<&Self> for Counted {
    fn add_assign(&mut self, other: &Self) {
        for (name, count) in other.iter() {
            self.0.insert(name.to_owned(), self.of(name).saturating_add(count));
        }
    }
}

impl SubAssign<&Self> for Counted {
    fn sub_assign(&mut self, other: &Self) {
        self.0.retain(|name, count| {
            *count = count.saturating_sub(other.of(name));
            *count > 0
        });
    }
}

/// As in `fpga=1,gpu=2`.
impl fmt::Display for Counted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&Vec::from_iter(self.iter().map(|(name, count)| format!("{name}={count}"))).join(","))
    }
}
