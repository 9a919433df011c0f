//! Reading a coded block's chunks from whichever of its fragments can be had.
//!
//! The data fragments that are wanted are asked first. Only if one fails or stalls are others asked, and then just enough to make
//! eight. If corruption leaves fewer, each row is tried by itself, so damage that is scattered over many fragments costs nothing.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pactfs_coding::{Cell, Label, PART_ROWS, Stripe};
use pactfs_types::BlockId;
use pactfs_types::checksum::CHUNK_BYTES;
use pactfs_types::coding::{
    DATA_FRAGMENTS, FRAGMENTS, Fragment, FragmentSet, FragmentSource, PerFragment, cut_at_fragments,
};
use pactfs_types::datanode::{GetFragment, ReadPurpose, Refusal};

use super::transfer::FragmentTransfer;

/// Sources that are all silent for this long are no longer counted on. It is long, or a busy disk would cause eight more reads.
const PATIENCE: Duration = Duration::from_secs(1);

/// A block's label, once it has been read.
pub type KnownLabel = Arc<OnceLock<Arc<Label>>>;

pub struct Gathering<'a> {
    transfer: &'a FragmentTransfer,
    block: BlockId,
    block_bytes: u32,
    sources: &'a [FragmentSource],
    label: KnownLabel,
}

/// Too few fragments could be read.
#[derive(Clone, Copy, Default)]
struct Shortage {
    met_corruption: bool,
    /// Some source gave no answer, or could not just then.
    may_pass: bool,
}

impl Shortage {
    fn note(&mut self, refusal: &Refusal) {
        self.met_corruption |= *refusal == Refusal::Corrupt;
        self.may_pass |= !matches!(refusal, Refusal::Corrupt | Refusal::NoCopy);
    }

    fn refusal(self) -> Refusal {
        if self.may_pass { Refusal::Busy } else { Refusal::Corrupt }
    }
}

impl<'a> Gathering<'a> {
    pub fn new(
        transfer: &'a FragmentTransfer,
        block: BlockId,
        block_bytes: u32,
        sources: &'a [FragmentSource],
    ) -> Self {
        Self { transfer, block, block_bytes, sources, label: KnownLabel::default() }
    }

    /// The label is then read only once for all that share it.
    pub fn sharing(self, label: &KnownLabel) -> Self {
        Self { label: label.clone(), ..self }
    }

    /// What the data fragments have in one stripe, for a caller that will want every stripe.
    pub async fn read_data(&self, rows: Range<u32>) -> Result<PerFragment<Vec<Cell>>, Refusal> {
        let stripe = self.read_rows(rows, (0..DATA_FRAGMENTS).collect(), ReadPurpose::Whole).await?;
        Ok(stripe.map(Option::unwrap_or_default))
    }

    /// Whole chunks of the block, as its writer stored them. Each matches the writer's checksum.
    pub async fn read(&self, range: Range<u32>) -> Result<Vec<Cell>, Refusal> {
        let purpose = if range == (0..self.block_bytes) { ReadPurpose::Whole } else { ReadPurpose::Range };
        let rows_of = |(fragment, part): (Fragment, Range<u32>)| {
            let first = fragment.first_place();
            (fragment.number, part.start / CHUNK_BYTES - first..part.end.div_ceil(CHUNK_BYTES) - first, Vec::new())
        };
        let mut runs = Vec::from_iter(cut_at_fragments(range, self.block_bytes).map(rows_of));
        // Each step takes the lowest rows that are still wanted, of all fragments that want them. So no row is read twice.
        while let Some(start) = runs.iter().filter_map(|(_, rows, _)| rows.clone().next()).min() {
            let is_due = |(_, rows, _): &&mut (u8, Range<u32>, Vec<Cell>)| rows.start < rows.end.min(start + PART_ROWS);
            let due = Vec::from_iter(runs.iter_mut().filter(is_due));
            let end = due.iter().fold(start, |end, (_, rows, _)| end.max(rows.end)).min(start + PART_ROWS);
            let wanted = due.iter().map(|(number, ..)| *number).collect();
            let mut stripe = self.read_rows(start..end, wanted, purpose).await?;
            for (number, rows, cells) in due {
                let (read, taken) = (stripe[usize::from(*number)].take(), rows.end.min(end) - rows.start);
                cells.extend(read.into_iter().flatten().skip((rows.start - start) as usize).take(taken as usize));
                rows.start += taken;
            }
        }
        Ok(runs.into_iter().flat_map(|(.., cells)| cells).collect())
    }

    async fn read_rows(&self, rows: Range<u32>, wanted: FragmentSet, purpose: ReadPurpose) -> Result<Stripe, Refusal> {
        match self.collect(&rows, wanted, purpose).await {
            Err(shortage) if shortage.met_corruption && rows.len() > 1 => {}
            had => return self.decode(rows, had.map_err(Shortage::refusal)?, wanted).await,
        }
        let mut stripe = Stripe::default();
        for row in rows {
            let had = self.collect(&(row..row + 1), wanted, ReadPurpose::Range).await.map_err(Shortage::refusal)?;
            let mut one = self.decode(row..row + 1, had, wanted).await?;
            for number in wanted.numbers().map(usize::from) {
                stripe[number].get_or_insert_default().extend(one[number].take().into_iter().flatten());
            }
        }
        Ok(stripe)
    }

    async fn decode(&self, rows: Range<u32>, had: Stripe, wanted: FragmentSet) -> Result<Stripe, Refusal> {
        if wanted.numbers().all(|number| had[usize::from(number)].is_some()) {
            return Ok(had);
        }
        let label = match self.label.get() {
            Some(label) => label.clone(),
            None => Arc::new(self.read_label().await?),
        };
        _ = self.label.set(label.clone());
        let decoded = self.transfer.host.blocking(move || pactfs_coding::decode(&label, &rows, had, wanted)).await;
        decoded.ok_or_else(|| {
            tracing::error!(block = %self.block, "fragments that match their sums do not decode to the block");
            Refusal::Corrupt
        })
    }

    /// Reads these rows of all the wanted fragments, or else of any eight.
    async fn collect(&self, rows: &Range<u32>, wanted: FragmentSet, purpose: ReadPurpose) -> Result<Stripe, Shortage> {
        let has_none = |number: usize| self.fragment(number as u8).rows_among(rows).is_empty();
        let mut had: Stripe = std::array::from_fn(|number| has_none(number).then(Vec::new));
        let suffice =
            |numbers: FragmentSet| numbers.count() >= DATA_FRAGMENTS || wanted.numbers().all(|it| numbers.contains(it));
        let (mut untried, mut reads) = (self.best_first(wanted), FuturesUnordered::new());
        let (mut expected, mut shortage) = (Vec::new(), Shortage::default());
        loop {
            let numbers = FragmentSet::from_iter((0..FRAGMENTS).filter(|&number| had[usize::from(number)].is_some()));
            if suffice(numbers) {
                return Ok(had);
            }
            let covered = FragmentSet::from_iter(numbers.numbers().chain(expected.iter().copied()));
            if !suffice(covered)
                && let Some(next) = untried.iter().position(|source| !covered.contains(source.number))
            {
                let source = untried.remove(next);
                expected.push(source.number);
                reads.push(self.read_from(source, self.fragment(source.number).rows_among(rows), purpose));
                continue;
            }
            match self.transfer.host.timeout(PATIENCE, reads.next()).await {
                Err(_) => expected.clear(),
                Ok(None) => return Err(shortage),
                Ok(Some((number, read))) => {
                    expected.retain(|&other| other != number);
                    match read {
                        Ok(cells) => had[usize::from(number)] = Some(cells),
                        Err(refusal) => shortage.note(&refusal),
                    }
                }
            }
        }
    }

    async fn read_label(&self) -> Result<Label, Refusal> {
        let mut shortage = Shortage::default();
        for source in self.best_first(FragmentSet::default()) {
            let fragment = self.fragment(source.number);
            let (_, read) = self.read_from(source, fragment.rows()..fragment.rows() + 1, ReadPurpose::Range).await;
            match read.and_then(|cells| Label::parse(self.block, fragment, cells[0].bytes()).ok_or(Refusal::Corrupt)) {
                Ok(label) => return Ok(label),
                Err(refusal) => shortage.note(&refusal),
            }
        }
        Err(shortage.refusal())
    }

    async fn read_from(
        &self,
        source: &FragmentSource,
        rows: Range<u32>,
        purpose: ReadPurpose,
    ) -> (u8, Result<Vec<Cell>, Refusal>) {
        let get = GetFragment { block: self.block, fragment: self.fragment(source.number), rows, purpose };
        (source.number, self.transfer.read(source, get).await.map(|(_, cells)| cells))
    }

    fn best_first(&self, wanted: FragmentSet) -> Vec<&FragmentSource> {
        let mut sources = Vec::from_iter(self.sources);
        sources.sort_by_key(|it| {
            (it.is_doubtful, !wanted.contains(it.number), it.datanode != self.transfer.name, it.number)
        });
        sources
    }

    fn fragment(&self, number: u8) -> Fragment {
        Fragment { number, block_bytes: self.block_bytes }
    }
}
