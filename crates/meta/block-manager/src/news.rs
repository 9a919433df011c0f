//! Acting on the news in a report that has been heard: each item goes to the part that it concerns.

use std::sync::Arc;

use pactfs_namespace::Draft;
use pactfs_types::block_manager::{News, StoredCopy, Verdict};
use pactfs_types::coordinator::Refusal;
use pactfs_types::ticket::Receipt;
use pactfs_types::{CopyId, Incarnation, NodeName};

use crate::bad_copies::BadCopies;
use crate::context::Context;
use crate::copier::Copier;
use crate::inventory::Inventories;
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
    pub reclaimer: Arc<Reclaimer>,
    pub inventories: Arc<Inventories>,
    pub open_blocks: Arc<OpenBlocks>,
    pub streams: Arc<Streams>,
    pub watches: Arc<Watches>,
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
        self.streams.note(name, &news.unfinished);
        self.inventories.note_corrupt(name, &news.corrupt);
        self.copier.note_news(name, &news);
        let settles_rot = |copy: &CopyId| !self.bad_copies.rotten_of(copy.block).is_empty();
        let whole =
            Vec::from_iter(news.fetched.iter().copied().filter(|it| settles_rot(it) && !news.corrupt.contains(it)));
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

    /// Notes copies that are told to wait for their transactions. A datanode's report is as good as its receipt.
    fn note_open(&self, datanode: NodeName, incarnation: Incarnation, open: Vec<StoredCopy>) {
        let (now, mark) = (self.context.host.now(), self.registry.read().mark());
        for &StoredCopy { copy, bytes, checksum } in &open {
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
