//! How much to fetch ahead. Each thing that is used earns the right to fetch twice as much unasked. So a walk of a whole tree
//! soon takes few requests, and a program that picks one file from each of many folders fetches at most three times what it uses.

const EARNED_PER_USED: u64 = 2;

/// It starts with `FIRST`, and saves up `MOST` at most.
pub struct Credit<const FIRST: u64, const MOST: u64>(u64);

impl<const FIRST: u64, const MOST: u64> Default for Credit<FIRST, MOST> {
    fn default() -> Self {
        Self(FIRST)
    }
}

impl<const FIRST: u64, const MOST: u64> Credit<FIRST, MOST> {
    pub fn left(&self) -> u64 {
        self.0
    }

    pub fn earn(&mut self, used: u64) {
        self.0 = MOST.min(self.0 + used * EARNED_PER_USED);
    }

    pub fn spend(&mut self, fetched: u64) {
        self.0 = self.0.saturating_sub(fetched);
    }
}
