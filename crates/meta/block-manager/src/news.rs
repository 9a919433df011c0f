//! Acting on the news in a report that has been heard: each item goes to the part that it concerns.

use std::sync::Arc;

use pactfs_namespace::Draft;
use pactfs_types::block_manager::{News, StoredCopy, Verdict};
use pactfs_types::coding::{CodingNews, CodingProgress};
use pactfs_types::coordinator::Refusal;
use pactfs_types::ticket::Receipt;
use pactfs_types::{CopyId, Incarnation, NodeName};

use crate::bad_copies::BadCopies;
use crate::coding::listing::FragmentLister;
use crate::coding::planner::CodingPlanner;
use crate::context::Context;
use crate::copier::Copier;
use crate::inventory::Inventories;
use crate::measuring::Measurer;
use crate::registry::Registry;
use crate::streams::Streams;
use crate::transactions::Transactions;
use crate::uncommitted::OpenBlocks;
use crate::verdicts::Reclaimer;
use crate::watches::Watches;

pub struct NewsHandler {
    pub context: Arc<Context>,
    pub registry: Arc<Registry>,
    pub bad_copies: Arc<BadCopies>,
    pub transactions: Arc<Transactions>,
    pub copier: Arc<Copier>,
    pub planner: Arc<CodingPlanner>,
    pub lister: Arc<FragmentLister>,
    pub reclaimer: Arc<Reclaimer>,
    pub inventories: Arc<Inventories>,
    pub open_blocks: Arc<OpenBlocks>,
    pub streams: Arc<Streams>,
    pub watches: Arc<Watches>,
    pub measurer: Arc<Measurer>,
}

impl NewsHandler {
    /// Acts on a report's news, and returns the verdicts on its stored copies.
    pub async fn hear(
        self: &Arc<Self>,
        name: NodeName,
        incarnation: Incarnation,
        news: Arc<News>,
    ) -> Result<Vec<Verdict>, Refusal> {
        let harmless: Vec<_> =
            news.stored.iter().map(|stored| self.reclaimer.harmless_verdict(name, stored.copy)).collect();
        let rows_stand = news.deleted.is_empty() && news.missing.is_empty() && news.corrupt.is_empty();
        let verdicts = match harmless.iter().copied().collect::<Option<Vec<_>>>() {
            Some(verdicts) if rows_stand => verdicts,
            _ => {
                let news = news.clone();
                self.context.sequence(self, move |this, draft| this.record(draft, name, &news, &harmless)).await?
            }
        };

        let open = news.stored.iter().zip(&verdicts).filter(|(_, verdict)| **verdict == Verdict::Open);
        self.note_open(name, incarnation, open.map(|(&stored, _)| stored).collect());
        self.streams.note(name, &news);
        self.measurer.note(name, &news.measured);
        self.inventories.note_corrupt(name, &news.corrupt);
        self.copier.note_news(name, &news);
        self.hear_of_coding(name, &news).await?;
        let lets_others_go = |copy: &CopyId| {
            !self.bad_copies.rotten_of(copy.block).is_empty()
                || self.context.view().block(copy.block).is_some_and(|it| !it.is_in_copies_alone())
        };
        let whole =
            Vec::from_iter(news.fetched.iter().copied().filter(|it| lets_others_go(it) && !news.corrupt.contains(it)));
        if !whole.is_empty() {
            self.context
                .sequence(self, move |this, draft| {
                    whole.into_iter().for_each(|it| this.reclaimer.note_whole(draft, name, it))
                })
                .await?;
        }
        if let Some(checked) = news.checked {
            self.inventories.note_checked(name, checked).await?;
        }
        Ok(verdicts)
    }

    /// An order ends only once the rows show what it did, or it would be given again.
    async fn hear_of_coding(self: &Arc<Self>, name: NodeName, news: &News) -> Result<(), Refusal> {
        let is_judgement =
            |it: &&CodingNews| matches!(it.progress, CodingProgress::Proved(_) | CodingProgress::Disproved(_));
        let current = Vec::from_iter(news.coding.iter().filter(|it| self.planner.jobs().is_current(name, it)));
        let judgements = Vec::from_iter(current.iter().copied().filter(is_judgement).cloned());
        if !judgements.is_empty() {
            let record = move |lister: &FragmentLister, draft: &mut Draft| {
                for CodingNews { block, progress, .. } in judgements {
                    match progress {
                        CodingProgress::Proved(fragments) => lister.note_proof(draft, block, &fragments),
                        CodingProgress::Disproved(wrong) => lister.note_disproof(draft, block, wrong),
                        _ => {}
                    }
                }
            };
            self.context.sequence(&self.lister, record).await?;
        }
        let registry = self.registry.read();
        let (mut jobs, now) = (self.planner.jobs(), self.context.host.now());
        for it in current {
            // A target that was to replace a corrupt fragment has found it good after all.
            if let CodingProgress::Made(made) = &it.progress {
                let kept = made.iter().map(|made| (CopyId { block: it.block, nonce: made.nonce }, made.datanode));
                kept.filter(|&kept| jobs.was_rotten(kept)).for_each(|kept| _ = self.bad_copies.clear_rot(kept));
            }
            jobs.note_progress(&registry, name, it, now, &self.context.config);
        }
        news.stored.iter().filter(|it| it.fragment.is_some()).for_each(|it| jobs.note_stored(it.copy.block, name));
        Ok(())
    }

    /// Notes copies that are told to wait for their transactions. A datanode's report is as good as its receipt.
    fn note_open(&self, datanode: NodeName, incarnation: Incarnation, open: Vec<StoredCopy>) {
        let (now, mark) = (self.context.host.now(), self.registry.read().mark());
        for &StoredCopy { copy, bytes, checksum, .. } in &open {
            let receipt = Receipt { copy, bytes, checksum, datanode, incarnation };
            if Transactions::is_gathering(copy.block.txn) {
                self.transactions.note_gathered(receipt);
            } else {
                self.open_blocks.note(receipt, now, mark);
            }
        }
        // Last, since it forgets what was just noted if the transaction has ended meanwhile.
        self.watches.watch(datanode, open.iter().map(|stored| stored.copy.block.txn).collect());
    }

    fn record(&self, draft: &mut Draft, name: NodeName, news: &News, harmless: &[Option<Verdict>]) -> Vec<Verdict> {
        // Bad copies come first, so that no copy is given up for one of them; and deletions last, so that a doomed copy is
        // still known as such to the rest of the report.
        news.missing.iter().for_each(|&copy| self.reclaimer.note_missing(draft, name, copy));
        news.corrupt.iter().for_each(|&copy| self.reclaimer.note_corrupt(draft, name, copy));
        let stored = news.stored.iter().zip(harmless);
        let verdicts =
            stored.map(|(&it, harmless)| harmless.unwrap_or_else(|| self.reclaimer.verdict(draft, name, it))).collect();
        news.deleted.iter().for_each(|&copy| draft.clear_doomed(name, copy));
        verdicts
    }
}
