//! Dropping the versions that no pin can see, which in the end is what frees blocks.
//!
//! Each version is looked at once soon after it is superseded, and again only when a pin that could see it goes.
//! New garbage comes first, so the long sweep after a takeover or a deleted snapshot delays none of it.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use pactfs_replica::Deposed;
use pactfs_types::Position;

use crate::coordinator::Coordinator;
use crate::pins::Span;

/// Past this many, sweeps are replaced by one that covers them all.
const SWEEPS_MAX: usize = 1024;

struct Sweep {
    cursor: (Position, Bytes),
    through: Position,
}

impl From<Span> for Sweep {
    fn from(span: Span) -> Self {
        Self { cursor: (span.after.next(), Bytes::new()), through: span.through }
    }
}

impl Coordinator {
    pub(crate) async fn prune_forever(self: Arc<Self>) -> Result<(), Deposed> {
        let mut sweeps = VecDeque::<Sweep>::new();
        loop {
            let next_round = self.host.now() + self.config.upkeep_pause;
            let (new, freed) = self.pins.worth_pruning();
            let mut first = (new.after < new.through).then(|| Sweep::from(new));
            while let Some(sweep) = first {
                first = self.prune_page(sweep).await?;
            }

            sweeps.extend(freed.into_iter().map(Sweep::from));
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
        let (store, limit) = (self.store.clone(), self.config.upkeep_rows);
        let mut page = self.host.blocking(move || store.superseded(Some((cursor.0, &cursor.1)), through, limit)).await;
        let rest = page.get(limit - 1).map(|last| Sweep { cursor: (last.until, last.key.clone()), through });
        self.pins.retain_unseen(&mut page, |version| version.from..version.until);
        if !page.is_empty() {
            // Waiting until this is decided keeps any later page from finding the same versions.
            self.pipeline.submit(move |draft| page.iter().for_each(|version| draft.forget(version))).await?;
        }
        Ok(rest)
    }
}
