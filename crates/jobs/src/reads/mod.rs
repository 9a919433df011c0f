//! What a job's tasks have seen of the filesystem, through `data` or their transactions, and whether it is still so.
//!
//! A task's [`Footprint`] holds only its questions. Its worker puts them again before the attempt commits, and keeps a
//! digest of each answer. Those are the answers that the task had: `data` shows a snapshot, and a transaction commits
//! only if what it read is unchanged. To tell whether a fresh run would see the same, a scheduler puts them once more.
//!
//! A job may change what it has seen, as by writing in a folder that it listed. So when it ends, its tasks' records are
//! [settled](Settled::new) into one that allows for the job's own writes, and for nobody else's.

mod digests;
mod settling;
mod ways;

use std::collections::{BTreeMap, BTreeSet};

use pactfs_client::{Aspect, Files, Footprint, Look, Write};
use pactfs_types::{FsPath, PATH_BYTES_MAX, Position, Result, TxnId};
use serde::{Deserialize, Serialize};

use digests::{Digest, Listed, Listing, answers, is_listing};
pub use settling::Settled;
use ways::Places;

/// Of the names in which one task's listings differ from the job's pin.
const CHANGES_BYTES_MAX: usize = 16 << 20;
/// What such a name takes in memory beside its text.
const CHANGE_OVERHEAD_BYTES: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reads {
    /// Tasks that had different answers each have an entry.
    pub seen: BTreeSet<(Look, Finding)>,
    pub writes: BTreeSet<(FsPath, Write)>,
    /// There was too much to record, so any change may matter.
    pub is_partial: bool,
    /// If they were too many for a note, all of the above are in a file of their own, and this is its hash.
    pub filed: Option<[u8; 32]>,
    /// Of a task that has a record, once that has been read: its transaction, and when that committed.
    #[serde(skip)]
    pub commit: Option<(TxnId, Position)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Finding {
    digest: Digest,
    /// Of a listing: what it had under each name that the job's pin shows otherwise. So all of it can be told again, once
    /// it is known which names are the job's own.
    since_pin: BTreeMap<String, Digest>,
}

impl Finding {
    pub fn names(&self) -> usize {
        self.since_pin.len()
    }
}

impl Reads {
    pub fn partial() -> Self {
        Self { is_partial: true, ..Self::default() }
    }

    pub fn has_looked(&self) -> bool {
        self.is_partial || self.filed.is_some() || !self.seen.is_empty()
    }

    /// What one task has seen through `data`, which shows what is `pinned`, and in its transaction. `now` must be outside
    /// that, where it adds nothing that could conflict.
    pub async fn observe(pinned: &Files, now: &Files, data: Footprint, transaction: Footprint) -> Result<Self> {
        let (Some(data), Some(live)) = (Places::as_spelt(data), Places::find(now, transaction).await?) else {
            return Ok(Self::partial());
        };
        let (mut reads, mut bytes) = (Self { writes: live.writes, ..Self::default() }, 0);
        let is_plain = |look: &Look| !matches!(look, Look::At(_, aspect) if is_listing(*aspect));
        let (plain, listings) = live.looks.into_iter().partition(is_plain);
        for (files, looks) in [(pinned, data.looks), (now, plain)] {
            let digests = answers(files, &Vec::from_iter(&looks), None).await?;
            let findings = digests.into_iter().map(|digest| Finding { digest, ..Finding::default() });
            reads.seen.extend(looks.into_iter().zip(findings));
        }
        for look in listings {
            let Look::At(path, aspect) = &look else { continue };
            let mut finding = Finding::default();
            let note = |name: &str, seen: Listed, pinned: Listed| {
                finding.digest = finding.digest.with(name, Digest::NOTHING, seen.digest);
                if seen.digest != pinned.digest {
                    finding.since_pin.insert(name.to_owned(), seen.digest);
                    bytes += name.len() + CHANGE_OVERHEAD_BYTES;
                }
                // Nobody could ask again about what lies deeper than a path can reach.
                if *aspect == Aspect::Tree && path.as_str().len() + name.len() > PATH_BYTES_MAX {
                    bytes += CHANGES_BYTES_MAX + 1;
                }
                bytes <= CHANGES_BYTES_MAX
            };
            Listing::new(now, path, *aspect, None).beside(Listing::new(pinned, path, *aspect, None), note).await?;
            if bytes > CHANGES_BYTES_MAX {
                return Ok(Self::partial());
            }
            reads.seen.insert((look, finding));
        }
        Ok(reads)
    }
}
