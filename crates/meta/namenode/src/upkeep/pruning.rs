//! MVCC garbage collection, which we call *pruning*: finding the versions that no pin can see, and dropping them. In
//! the end this is also what frees blocks.
//!
//! Each version is looked at once soon after it is superseded, and again only when a pin that could see it goes.
//! New garbage comes first, so the long sweep after a takeover or a deleted snapshot delays none of it.

use std::collections::VecDeque;
use std::sync::Arc;

use pactfs_namespace::Garbage;
use pactfs_replica::Deposed;
use pactfs_types::Position;
use pactfs_types::batch::RowKey;

use super::collector::Collector;
use crate::pins::PruneRange;

/// Past this many, sweeps are replaced by one that covers them all.
const SWEEPS_MAX: usize = 1024;
/// Most pins are gone within so many rounds. Until then we wait for them, and so look at what they see only once.
const PATIENT_ROUNDS: usize = 20;

struct Sweep {
    cursor: (Position, RowKey),
    through: Position,
}

impl From<PruneRange> for Sweep {
    fn from(span: PruneRange) -> Self {
        Self { cursor: (span.after.next(), RowKey::default()), through: span.through }
    }
}

impl Collector {
    pub async fn prune_forever(self: Arc<Self>) -> Result<(), Deposed> {
        let mut sweeps = VecDeque::<Sweep>::new();
        let mut rounds = VecDeque::from([self.store.applied(); PATIENT_ROUNDS]);
        loop {
            let next_round = self.host.now() + self.config.upkeep_pause;
            rounds.push_back(self.store.applied());
            let (new, freed) = self.pins.worth_pruning(rounds.pop_front().expect("one was just added"));
            let mut first = (new.after < new.through).then(|| Sweep::from(new));
            while let Some(sweep) = first {
                first = self.prune_page(sweep).await?;
            }

            sweeps.extend(freed.into_iter().chain(self.file_pins.take_freed()).map(Sweep::from));
            if sweeps.len() > SWEEPS_MAX {
                let cursor = sweeps.drain(..).map(|sweep| sweep.cursor).min().expect("there are many");
                sweeps.push_back(Sweep { cursor, through: new.through });
            }
            let enough = self.host.now() + self.config.upkeep_pause;
            while let Some(sweep) = sweeps.pop_front() {
                sweeps.extend(self.prune_page(sweep).await?);
                if self.host.now() >= enough {
                    break;
                }
            }
            self.host.sleep_until(next_round).await;
        }
    }

    /// Returns what is left of the sweep.
    async fn prune_page(&self, Sweep { cursor, through }: Sweep) -> Result<Option<Sweep>, Deposed> {
        let (store, pins, limit) = (self.store.clone(), self.pins.clone(), self.config.upkeep_rows);
        let file_pins = self.file_pins.clone();
        let find = move || {
            let found_at = store.applied();
            let mut page = store.superseded(Some((cursor.0, &cursor.1)), through, limit);
            let rest = page.get(limit - 1).map(|last| Sweep { cursor: (last.until, last.key.clone()), through });
            pins.retain_unseen(&mut page, |version| version.from..version.until, |version| &version.key[..]);
            file_pins.retain_unseen(&mut page);
            ((!page.is_empty()).then(|| Garbage::new(found_at, page)), rest)
        };
        let (garbage, rest) = self.host.blocking(find).await;
        if let Some(garbage) = garbage {
            let forgot = self.pipeline.submit(move |draft| draft.forget(garbage)).await?;
            assert!(forgot, "each page is decided before the next is read");
        }
        Ok(rest)
    }
}
