//! A bound on what open transactions may store for a user who has a quota. The quota itself is checked at commit, by
//! `pactfs-namespace`.
//!
//! Blocks are stored before anything says what they are for, and a transaction may replace all that its user owns. So the
//! bound is the whole quota and a margin, and not what is left of the quota.
//!
//! A client says how much its transaction has stored when it asks for tickets, which stops an honest one at once. The
//! datanodes' reports stop the rest: each second they are summed by user, and a user's largest transactions get no more
//! tickets until the others fit. One that then does not end by itself is aborted.
//!
//! A quota does not count what a user's snapshots and open transactions keep of their removed files. That is bounded once it matters: a
//! user gets no tickets while it is more than their quota, and more than half of the room that the datanodes have left.
//! Only live ones can be filled, so only they count. While others may soon bring enough room back, the user waits and is not refused.

use std::collections::BTreeMap;

use pactfs_namespace::ReadView;
use pactfs_types::quota::QuotaSubject;
use pactfs_types::{Error, TxnId, User};

/// For duplicate attempts, and bytes that are written twice. It is a quarter of the quota if that is more.
const MARGIN_BYTES_MIN: u64 = 64 << 20;

/// Each bound on the bytes that `user` can store, and whose it is.
fn limits_of(view: ReadView<'_>, user: &User) -> impl Iterator<Item = (u64, String)> {
    let limit_of = |subject: QuotaSubject| Some((view.quota(&subject).bytes.most()?, subject));
    // A file can go to any of the user's groups, so theirs bind only if all have one.
    let of_groups = QuotaSubject::groups_of(user).map(limit_of).collect::<Option<Vec<_>>>();
    let own = limit_of(QuotaSubject::User(user.name.clone())).map(|limit| vec![limit]);
    own.into_iter().chain(of_groups).map(|limits| {
        let most = limits.iter().fold(0u64, |sum, (most, _)| sum.saturating_add(*most));
        (most, Vec::from_iter(limits.iter().map(|(_, subject)| subject.to_string())).join(" and "))
    })
}

/// What a user's own pins keep of their removed files, where that is much beside the room that is left.
#[derive(Clone, Copy)]
pub(crate) struct Hoard {
    pub bytes: u64,
    /// Whether it may not be much once the datanodes that are away have returned.
    pub may_fit: bool,
}

/// For a user of whose removed files pins keep `hoarded_bytes`, which the datanodes can ill afford.
pub(crate) fn check_hoard(view: ReadView<'_>, user: &User, hoarded_bytes: u64) -> Result<(), Error> {
    let Some((most, subjects)) = limits_of(view, user).find(|(most, _)| hoarded_bytes > *most) else { return Ok(()) };
    Err(Error::over_quota(format!(
        "{subjects} may own {most} bytes, snapshots or open transactions keep {hoarded_bytes} that {} has removed or \
         overwritten, and the datanodes are short of room. Delete or end those first. Nothing was changed.",
        user.name
    )))
}

/// Refuses `stored_bytes` of uncommitted blocks if they are far more than `user` could ever commit.
pub(crate) fn check_uncommitted(view: ReadView<'_>, user: &User, stored_bytes: u64) -> Result<(), Error> {
    if stored_bytes <= MARGIN_BYTES_MIN {
        return Ok(());
    }
    for (most, subjects) in limits_of(view, user) {
        if stored_bytes > most.saturating_add(MARGIN_BYTES_MIN.max(most / 4)) {
            return Err(Error::over_quota(format!(
                "{subjects} may own {most} bytes, and {} has stored {stored_bytes} that are not committed yet. Nothing \
                 was changed.",
                user.name
            )));
        }
    }
    Ok(())
}

/// The transactions that get no more tickets.
#[derive(Default)]
pub(crate) struct Overdrafts(BTreeMap<TxnId, Overdraft>);

struct Overdraft {
    refusal: Error,
    rounds: u32,
}

impl Overdrafts {
    pub fn check(&self, txn: TxnId) -> Result<(), Error> {
        self.0.get(&txn).map_or(Ok(()), |overdraft| Err(overdraft.refusal.clone()))
    }

    /// Judges afresh, by what each open transaction has stored.
    pub fn review<'u>(&mut self, view: ReadView<'_>, stored: impl Iterator<Item = (&'u User, TxnId, u64)>) {
        let mut by_user = BTreeMap::<&str, Vec<(u64, TxnId, &User)>>::new();
        stored.for_each(|(user, txn, bytes)| by_user.entry(&user.name).or_default().push((bytes, txn, user)));
        let earlier = std::mem::take(&mut self.0);
        for mut txns in by_user.into_values() {
            txns.sort_unstable_by_key(|&(bytes, txn, _)| (bytes, txn));
            let mut sum: u64 = txns.iter().map(|(bytes, ..)| bytes).sum();
            while let Some((bytes, txn, user)) = txns.pop()
                && let Err(refusal) = check_uncommitted(view, user, sum)
            {
                let rounds = earlier.get(&txn).map_or(0, |overdraft| overdraft.rounds + 1);
                self.0.insert(txn, Overdraft { refusal, rounds });
                sum -= bytes;
            }
        }
    }

    /// Those that have been overdrawn at so many reviews in a row.
    pub fn lasting(&self, rounds: u32) -> Vec<TxnId> {
        self.0.iter().filter(|(_, overdraft)| overdraft.rounds >= rounds).map(|(&txn, _)| txn).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pactfs_namespace::{Sequencer, Snapshot, Transaction};
    use pactfs_store::Store;
    use pactfs_types::op::Op;
    use pactfs_types::quota::Limit;
    use pactfs_types::{Formats, SessionId};

    use super::*;

    #[test]
    fn a_users_largest_transactions_are_stopped_until_the_rest_fit() {
        let user = |name: &str, groups: &[&str]| User {
            name: name.into(),
            groups: groups.iter().map(|&group| group.into()).collect(),
            superuser: name == "admin",
        };
        let store = Store::in_memory();
        let mut sequencer = Sequencer::new(store.clone());
        sequencer.draft(0).raise_format(Formats::KNOWN.newest);
        let (position, batch) = sequencer.seal().unwrap();
        store.apply(position, &batch);
        sequencer.decided(position);
        let snapshot = Snapshot::new(store.clone(), store.applied());
        let mut setting = Transaction::new(TxnId::default(), Arc::new(user("admin", &[])), snapshot, 0);
        let set = |subject| Op::SetQuota { subject, bytes: Some(Limit::AtMost(4 << 30)), files: None };
        setting.run(&[QuotaSubject::User("ada".into()), QuotaSubject::Group("lab".into())].map(set)).unwrap();
        sequencer.draft(0).commit(&setting, &[]).unwrap();

        let (ada, bob, cy) = (user("ada", &[]), user("bob", &["lab"]), user("cy", &["lab", "staff"]));
        let stored = [(&ada, 2), (&ada, 4), (&ada, 3), (&bob, 6), (&cy, 100)];
        let txn = |seq| TxnId { session: SessionId(1), seq };
        let mut overdrafts = Overdrafts::default();
        for lasting in [vec![], vec![txn(1), txn(3)]] {
            let stored = (0..).zip(stored).map(|(seq, (user, gib))| (user, txn(seq), gib << 30));
            overdrafts.review(sequencer.draft(0).view(), stored);
            assert_eq!(overdrafts.lasting(1), lasting);
        }
        assert!(overdrafts.check(txn(3)).unwrap_err().message.contains("group lab"));
    }
}
