//! The reads that wait for their view to be confirmed, by the round of questions that will do it.

use std::collections::VecDeque;
use std::sync::Arc;

use tokio::sync::SetOnce;

use crate::tenure::Deposed;

/// Whether one round of questions confirmed the reads that waited for it.
pub type Confirmation = SetOnce<Result<(), Deposed>>;

/// It holds at most two: the round in flight and the next.
#[derive(Default)]
pub struct Rounds(VecDeque<(u64, Arc<Confirmation>)>);

impl Rounds {
    pub fn join(&mut self, round: u64) -> Arc<Confirmation> {
        if self.0.back().is_none_or(|(last, _)| *last != round) {
            self.0.push_back((round, Arc::default()));
        }
        self.0.back().expect("one was just added").1.clone()
    }

    /// Takes out `round` and those before it.
    pub fn take_through(&mut self, round: u64) -> impl Iterator<Item = Arc<Confirmation>> {
        let count = self.0.iter().take_while(|(waits_for, _)| *waits_for <= round).count();
        self.0.drain(..count).map(|(_, confirmation)| confirmation)
    }

    pub fn fail_all(&mut self) {
        self.take_through(u64::MAX).for_each(|confirmation| _ = confirmation.set(Err(Deposed)));
    }
}
