//! What [scrubs](crate::scrub) have found out about our own disk.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Sound,
    /// This process has yet to read all of it once. It may be a backup that was taken while the node ran.
    Unread,
    Damaged,
}

/// What is known of the store.
#[derive(Clone, Copy, Default)]
pub struct Findings {
    pub has_been_read: bool,
    /// How often it has been replaced. What a scrub found before that is void.
    imports: u64,
    /// How often it has been found damaged. A scrub that was under way may have passed that page while it was sound.
    alarms: u64,
    pub is_damaged: bool,
}

impl Findings {
    pub fn note_import(&mut self) {
        (self.imports, self.is_damaged) = (self.imports + 1, false);
    }

    /// A whole scrub has ended, which began when `before` was known.
    pub fn note_scrub(&mut self, before: Self, found_damage: bool) {
        self.has_been_read = true;
        if self.imports == before.imports && (found_damage || self.alarms == before.alarms) {
            (self.alarms, self.is_damaged) = (self.alarms + u64::from(found_damage), found_damage);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_scrub_that_began_after_damage_was_found_clears_it() {
        let mut findings = Findings::default();
        let before = findings;
        findings.note_scrub(before, true);
        findings.note_scrub(before, false);
        assert!(findings.is_damaged);
        findings.note_scrub(findings, false);
        assert!(!findings.is_damaged);
    }
}
