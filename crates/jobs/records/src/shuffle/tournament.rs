//! A tournament tree of losers, with offset-value coding: it finds which of many sorted runs has the least key.
//!
//! A tree keeps at each match the run that lost it, so the next line costs one match a level. A match compares two
//! integers, however long the keys are, by offset-value coding: a key is described by where it first differs from a
//! smaller one, and by its digit there. Every loser is described against the key that beat it, and a run's new line
//! against its last, which has just won. So all that meet on the way up are described against the same key, and the one
//! that differs from it later, or else by the smaller digit, is the smaller. Only a tie has to read the text.

use std::hint::select_unpredictable;

use super::key::{Digit, WORD_BYTES, common_bytes};

pub const RUNS_MAX: usize = 1 << OffsetValueCode::RUN_BITS;

/// `text[..bytes]`.
#[derive(Clone, Copy)]
pub struct LineKey<'a> {
    pub text: &'a [u8],
    pub bytes: usize,
}

impl<'a> LineKey<'a> {
    pub fn as_slice(self) -> &'a [u8] {
        &self.text[..self.bytes]
    }

    #[inline(always)]
    pub fn digit(self, column: usize) -> Digit {
        Digit::new(&self.text[column * Digit::BYTES..], self.bytes - column * Digit::BYTES)
    }

    /// The first column from `column` on in which the two differ, or else their last, with the digits of both there.
    #[inline(always)]
    pub fn part_from(self, other: LineKey, mut column: usize) -> (usize, Digit, Digit) {
        let (ours, theirs) = (self.digit(column), other.digit(column));
        if ours.is_last() || ours != theirs {
            return (column, ours, theirs);
        }
        let (from, last) = ((column + 1) * Digit::BYTES, self.bytes.min(other.bytes) - 1);
        // With a word of excess, so that short keys take one step.
        let until = (last + WORD_BYTES).min(self.text.len()).min(other.text.len());
        column = last.min(from + common_bytes(&self.text[from..until], &other.text[from..until])) / Digit::BYTES;
        (column, self.digit(column), other.digit(column))
    }
}

/// From the top: a column, counted downward; the key's digit in it; and the run, so that the merge is stable.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct OffsetValueCode(u128);

impl OffsetValueCode {
    const RUN_BITS: u32 = 16;
    const COLUMN_SHIFT: u32 = OffsetValueCode::RUN_BITS + Digit::BITS;
    /// Beyond the longest line's columns.
    const COLUMNS: usize = 1 << (u128::BITS - OffsetValueCode::COLUMN_SHIFT - 1);
    /// The code of a run that has ended. It loses to every key, and its digit is a last one.
    pub const ENDED: OffsetValueCode = OffsetValueCode(1 << (u128::BITS - 1));

    #[inline(always)]
    pub fn new(column: usize, digit: Digit, run: usize) -> OffsetValueCode {
        let column = (OffsetValueCode::COLUMNS - 1 - column) as u128;
        OffsetValueCode(
            column << OffsetValueCode::COLUMN_SHIFT | digit.to_bits() << OffsetValueCode::RUN_BITS | run as u128,
        )
    }

    fn column(self) -> usize {
        OffsetValueCode::COLUMNS - 1 - (self.0 >> OffsetValueCode::COLUMN_SHIFT) as usize
    }

    fn run(self) -> usize {
        self.0 as usize % RUNS_MAX
    }

    /// The winner and the loser.
    #[inline(always)]
    fn play<'a>(
        self,
        other: OffsetValueCode,
        key_of: &impl Fn(usize) -> LineKey<'a>,
    ) -> (OffsetValueCode, OffsetValueCode) {
        // Equal keys are common and come at random, so they must not show as a branch of their own.
        let goes_on = !Digit::from_bits(other.0 >> OffsetValueCode::RUN_BITS).is_last();
        if (self.0 ^ other.0) >> OffsetValueCode::RUN_BITS | u128::from(!goes_on) == 0 {
            return self.break_tie(other, key_of);
        }
        let wins = self < other;
        (select_unpredictable(wins, self, other), select_unpredictable(wins, other, self))
    }

    #[inline(never)]
    fn break_tie<'a>(
        self,
        other: OffsetValueCode,
        key_of: &impl Fn(usize) -> LineKey<'a>,
    ) -> (OffsetValueCode, OffsetValueCode) {
        let (column, ours, theirs) = key_of(self.run()).part_from(key_of(other.run()), self.column() + 1);
        let (ours, theirs) =
            (OffsetValueCode::new(column, ours, self.run()), OffsetValueCode::new(column, theirs, other.run()));
        (select_unpredictable(ours < theirs, self, other), ours.max(theirs))
    }
}

/// With `n` runs, run `r` is leaf `n + r`, and node `i` holds the loser of the match between `2i` and `2i + 1`.
pub struct Tournament {
    losers: Vec<OffsetValueCode>,
    winner: OffsetValueCode,
}

impl Tournament {
    /// `key_of` gives each run's current key.
    pub fn new<'a>(runs: usize, key_of: impl Fn(usize) -> LineKey<'a>) -> Tournament {
        let mut losers: Vec<_> = (0..runs).map(|run| OffsetValueCode::new(0, key_of(run).digit(0), run)).collect();
        let mut winners = losers.repeat(2);
        for node in (1..runs).rev() {
            (winners[node], losers[node]) = winners[2 * node].play(winners[2 * node + 1], &key_of);
        }
        Tournament { losers, winner: winners.get(1).copied().unwrap_or(OffsetValueCode::ENDED) }
    }

    /// None once all runs have ended.
    pub fn winner(&self) -> Option<usize> {
        (self.winner != OffsetValueCode::ENDED).then(|| self.winner.run())
    }

    /// Finds the new winner after the last one has moved on, to a key that is `rising` against its old one.
    #[inline(always)]
    pub fn replay<'a>(&mut self, mut rising: OffsetValueCode, key_of: impl Fn(usize) -> LineKey<'a>) {
        let mut node = (self.losers.len() + self.winner.run()) / 2;
        while node > 0 {
            (rising, self.losers[node]) = rising.play(self.losers[node], &key_of);
            node /= 2;
        }
        self.winner = rising;
    }
}
