//! Fair queueing between users: round robin, with a head start for those who ask little, as in FQ-CoDel.
//!
//! A turn is several items long. One user's requests mostly share a connection, and so share wake-ups and writes if they
//! are served together. That makes a round long, so a user who did not need a whole turn may go ahead of the round with a
//! few items until the next.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;

const TURN_ITEMS: u32 = 16;
const HEAD_START_ITEMS_MAX: u32 = 8;

pub(crate) struct FairQueue<T> {
    flows: FxHashMap<Arc<str>, Flow<T>>,
    /// Every user in `flows`, once. It is the first one's turn.
    round: VecDeque<Arc<str>>,
    served_in_turn: u32,
    /// Those who may have both an item and a head start.
    ahead: VecDeque<Arc<str>>,
}

struct Flow<T> {
    user: Arc<str>,
    items: VecDeque<T>,
    head_start: u32,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { flows: FxHashMap::default(), round: VecDeque::new(), served_in_turn: 0, ahead: VecDeque::new() }
    }
}

impl<T> FairQueue<T> {
    pub fn push(&mut self, user: &str, item: T) {
        let Some(flow) = self.flows.get_mut(user) else {
            let user = Arc::<str>::from(user);
            self.round.push_back(user.clone());
            self.ahead.push_back(user.clone());
            self.flows.insert(user.clone(), Flow { user, items: [item].into(), head_start: HEAD_START_ITEMS_MAX });
            return;
        };
        if flow.items.is_empty() && flow.head_start > 0 {
            self.ahead.push_back(flow.user.clone());
        }
        flow.items.push_back(item);
    }

    pub fn pop(&mut self) -> Option<T> {
        self.pop_ahead().or_else(|| self.pop_in_turn())
    }

    fn pop_ahead(&mut self) -> Option<T> {
        loop {
            let user = self.ahead.pop_front()?;
            let Some(flow) = self.flows.get_mut(&user).filter(|flow| flow.head_start > 0) else { continue };
            let Some(item) = flow.items.pop_front() else { continue };
            // One who queues faster than that is served does not ask little.
            flow.head_start = if flow.items.len() >= flow.head_start as usize { 0 } else { flow.head_start - 1 };
            if !flow.items.is_empty() {
                self.ahead.push_back(user);
            }
            return Some(item);
        }
    }

    fn pop_in_turn(&mut self) -> Option<T> {
        loop {
            let flow = self.flows.get_mut(self.round.front()?).expect("every user in the round has a flow");
            if self.served_in_turn < TURN_ITEMS
                && let Some(item) = flow.items.pop_front()
            {
                self.served_in_turn += 1;
                return Some(item);
            }
            let served = std::mem::take(&mut self.served_in_turn);
            flow.head_start = (TURN_ITEMS - served).min(HEAD_START_ITEMS_MAX);
            let user = self.round.pop_front()?;
            if served == 0 { _ = self.flows.remove(&user) } else { self.round.push_back(user) }
        }
    }

    /// Takes each user's oldest items, for as long as `is_due` holds for them.
    pub fn take_due(&mut self, is_due: impl Fn(&T) -> bool, taken: &mut Vec<T>) {
        for user in &self.round {
            let items = &mut self.flows.get_mut(user).expect("every user in the round has a flow").items;
            let due = items.iter().take_while(|item| is_due(item)).count();
            taken.extend(items.drain(..due));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn push(queue: &mut FairQueue<char>, users: &str) {
        users.chars().for_each(|user| queue.push(&user.to_string(), user));
    }

    fn pop(queue: &mut FairQueue<char>, count: usize) -> String {
        std::iter::from_fn(|| queue.pop()).take(count).collect()
    }

    #[test]
    fn users_take_turns_and_one_who_asks_little_goes_ahead_but_not_for_ever() {
        let mut queue = FairQueue::default();
        push(&mut queue, &("a".repeat(40) + &"b".repeat(20)));
        assert_eq!(pop(&mut queue, 3), "aba");
        let mut served = String::new();
        for _ in 0..=HEAD_START_ITEMS_MAX {
            push(&mut queue, "c");
            served += &pop(&mut queue, 1);
        }
        assert_eq!(served, "cccccccca");
        assert_eq!(
            pop(&mut queue, 100),
            ["a".repeat(14), "b".repeat(16), "c".into(), "a".repeat(16), "bbbaaaaaaa".into()].concat()
        );
        assert!(queue.flows.is_empty());
    }
}
