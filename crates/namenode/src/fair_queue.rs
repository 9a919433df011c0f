//! Fair queueing between users: round robin, with a head start for those who ask little, as in FQ-CoDel.
//!
//! A user who had nothing queued is served once before all who are backlogged. They then stay in the round until it has
//! come to them again, even with nothing queued, so that nobody has a head start twice running.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;

pub(crate) struct FairQueue<T> {
    /// Each user here is in just one of the two lists below.
    by_user: FxHashMap<Arc<str>, VecDeque<T>>,
    newcomers: VecDeque<Arc<str>>,
    round: VecDeque<Arc<str>>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { by_user: FxHashMap::default(), newcomers: VecDeque::new(), round: VecDeque::new() }
    }
}

impl<T> FairQueue<T> {
    pub fn push(&mut self, user: &str, item: T) {
        match self.by_user.get_mut(user) {
            Some(items) => items.push_back(item),
            None => {
                let user = Arc::<str>::from(user);
                self.by_user.insert(user.clone(), VecDeque::from([item]));
                self.newcomers.push_back(user);
            }
        }
    }

    pub fn pop(&mut self) -> Option<T> {
        loop {
            let user = self.newcomers.pop_front().or_else(|| self.round.pop_front())?;
            match self.by_user.get_mut(&user).and_then(VecDeque::pop_front) {
                Some(item) => {
                    self.round.push_back(user);
                    return Some(item);
                }
                None => _ = self.by_user.remove(&user),
            }
        }
    }

    /// Takes each user's oldest items, for as long as `is_due` holds for them.
    pub fn take_due(&mut self, is_due: impl Fn(&T) -> bool, taken: &mut Vec<T>) {
        for user in self.newcomers.iter().chain(&self.round) {
            let items = self.by_user.get_mut(user).expect("every listed user has a queue");
            let due = items.iter().take_while(|item| is_due(item)).count();
            taken.extend(items.drain(..due));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn users_take_turns_and_a_newcomer_goes_first_only_once() {
        let mut queue = FairQueue::default();
        ["a1", "a2", "a3", "b1", "b2"].into_iter().for_each(|item| queue.push(&item[..1], item));
        assert_eq!([(); 2].map(|()| queue.pop().unwrap()), ["a1", "b1"]);
        queue.push("c", "c1");
        assert_eq!(queue.pop(), Some("c1"));
        queue.push("c", "c2");
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop())), ["a2", "b2", "c2", "a3"]);
        assert!(queue.by_user.is_empty());
    }
}
