//! The rows of quotas. A quota is a versioned row that a transaction sets. Usage is a hot row that only the sequencer
//! reads and writes, so it is in nobody's read set and cannot cause a conflict.

use std::collections::BTreeSet;

use pactfs_types::quota::{Quota, QuotaReport, QuotaSubject, QuotaUsage};
use pactfs_types::{Error, InodeId, Position, Result};
use serde::{Deserialize, Serialize};

use crate::rows::key::{Key, Table};
use crate::rows::view::{ReadView, decode};

const USER: u8 = 0;
const GROUP: u8 = 1;

pub(crate) fn quota_key(subject: &QuotaSubject) -> Key {
    key_in(Table::Quota, subject)
}

pub(crate) fn usage_key(subject: &QuotaSubject) -> Key {
    key_in(Table::Usage, subject)
}

fn key_in(table: Table, subject: &QuotaSubject) -> Key {
    let kind = if matches!(subject, QuotaSubject::User(_)) { USER } else { GROUP };
    Key::new(table).with(kind).with_name(subject.name())
}

pub(crate) fn subject_of(key: &Key) -> QuotaSubject {
    let mut parts = key.parts();
    let subject = if parts.take::<u8>() == USER { QuotaSubject::User } else { QuotaSubject::Group };
    subject(parts.name().to_owned())
}

/// Which inodes the rows of usage count. Format 1 has no usage, so an upgrade has to count what exists already.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Tally {
    /// In format 1, whose program would leave the rows stale if it took over again.
    #[default]
    Nothing,
    /// Those with a lower id. Deferred work is counting the rest.
    Below(InodeId),
    All,
}

impl Tally {
    pub fn key() -> Key {
        Key::new(Table::Tally)
    }

    pub fn counts(self, inode: InodeId) -> bool {
        match self {
            Self::Nothing => false,
            Self::Below(next) => inode < next,
            Self::All => true,
        }
    }
}

impl ReadView<'_> {
    pub(crate) fn tally(self) -> Tally {
        self.get(&Tally::key()).unwrap_or_default()
    }

    /// Fails unless the usage at `position` counts every file.
    pub fn check_usage_is_counted(self, position: Position) -> Result<()> {
        match self.row(&Tally::key()) {
            None => Err(Error::before_finalize("quotas")),
            Some(row) if decode::<Tally>(&row.value) == Tally::All && row.written <= position => Ok(()),
            Some(_) => Err(Error::invalid(
                "the files from before the upgrade are still being counted, and quotas need that count; try again shortly",
            )),
        }
    }

    pub fn quota(self, subject: &QuotaSubject) -> Quota {
        self.get(&quota_key(subject)).unwrap_or_default()
    }

    pub fn usage(self, subject: &QuotaSubject) -> QuotaUsage {
        self.get(&usage_key(subject)).unwrap_or_default()
    }

    pub fn quota_report(self, subject: QuotaSubject) -> QuotaReport {
        QuotaReport { quota: self.quota(&subject), usage: self.usage(&subject), subject }
    }

    /// Everybody who has a quota or owns anything, users first.
    pub fn quota_reports(self) -> Vec<QuotaReport> {
        let rows = [Table::Quota, Table::Usage].into_iter().flat_map(|table| self.rows(Key::new(table).all()));
        let subjects: BTreeSet<_> = rows.map(|(key, _)| subject_of(&key)).collect();
        subjects.into_iter().map(|subject| self.quota_report(subject)).collect()
    }
}
