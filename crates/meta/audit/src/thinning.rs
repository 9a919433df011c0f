//! Hierarchical max-min fairness: which of a user's records go when there is no room for all of them.
//!
//! The room is shared equally among the kinds of access, and within each among the folders and files that they name, level by
//! level. What one does not need goes to the rest. So a flood displaces only its own like, and not what else its user did.

use std::collections::BTreeMap;

use pactfs_types::audit::{AuditEvent, AuditOutcome, AuditRecord};
use pactfs_types::wire;

use crate::frame;

/// One thinning keeps at most this part of a user's bytes.
const KEPT_ONE_IN: usize = 8;
/// Paths that differ only deeper than this count as one.
const LEVELS_MAX: usize = 64;
const THINNED: &str = "there was no room for all the records of ";

/// One access, with what is left of its path at the level in hand.
struct Line<'a> {
    place: (usize, usize),
    path: &'a str,
    bytes: usize,
}

fn user_of(record: &AuditRecord) -> Option<&str> {
    if let AuditEvent::Accesses { actor, .. } = &record.event { Some(&actor.user) } else { None }
}

pub(crate) fn bytes_by_user(records: &[AuditRecord]) -> BTreeMap<String, usize> {
    let mut bytes = BTreeMap::<&str, usize>::new();
    for (user, record) in records.iter().filter_map(|record| Some((user_of(record)?, record))) {
        *bytes.entry(user).or_default() += frame::encode(record).len();
    }
    bytes.into_iter().map(|(user, bytes)| (user.to_owned(), bytes)).collect()
}

/// Whoever has the most, and then those who have nearly as much. Thinning many equals one by one would rewrite a segment for each.
pub(crate) fn heaviest(bytes_by_user: &BTreeMap<String, usize>) -> Vec<String> {
    let mut users = Vec::from_iter(bytes_by_user.iter().map(|(user, &bytes)| (bytes, user)));
    users.sort_unstable();
    let most = users.last().map_or(0, |&(bytes, _)| bytes);
    users.iter().rev().take_while(|(bytes, _)| *bytes >= most - most / 32).map(|&(_, user)| user.clone()).collect()
}

/// Until when some of `records` have been thinned.
pub(crate) fn thinned_until_ms(records: &[AuditRecord]) -> u64 {
    let until = |record: &AuditRecord| match &record.event {
        AuditEvent::Gap { until_ms, reason } if reason.starts_with(THINNED) => *until_ms,
        _ => 0,
    };
    records.iter().map(until).max().unwrap_or(0)
}

/// Drops most of what `users` did, and leaves one gap for each. Returns how many accesses went.
pub(crate) fn thin(records: &mut Vec<AuditRecord>, users: &[String]) -> u64 {
    records.retain(|record| record.event != AuditEvent::Tick);
    let present = bytes_by_user(records).into_iter().filter(|(user, _)| users.contains(user));
    present.map(|(user, bytes)| thin_user(records, &user, bytes / KEPT_ONE_IN)).sum()
}

fn thin_user(records: &mut Vec<AuditRecord>, user: &str, room: usize) -> u64 {
    let (kept, reason) = (choose(records, user, room), format!("{THINNED}{user}"));
    let (mut since_ms, mut last_ms, mut dropped, mut numbers) = (u64::MAX, 0, 0, 0..);
    let (mut first, mut left) = (None, 0);
    records.retain_mut(|record| {
        let number = numbers.next().expect("they have no end");
        let (lost_until_ms, stays) = match &mut record.event {
            AuditEvent::Gap { until_ms, reason: earlier } if *earlier == reason => (Some(*until_ms), false),
            AuditEvent::Accesses { actor, accesses, .. } if actor.user == user => {
                let all = std::mem::take(accesses).into_iter().enumerate();
                let before = all.len();
                accesses.extend(all.filter(|(nth, _)| kept.binary_search(&(number, *nth)).is_ok()).map(|(_, it)| it));
                dropped += (before - accesses.len()) as u64;
                ((accesses.len() < before).then_some(record.at_ms), !accesses.is_empty())
            }
            _ => (None, true),
        };
        if let Some(until_ms) = lost_until_ms {
            (since_ms, last_ms) = (since_ms.min(record.at_ms), last_ms.max(until_ms));
            first.get_or_insert(left);
        }
        left += usize::from(stays);
        stays
    });
    if let Some(place) = first {
        records.insert(place, frame::gap(since_ms, last_ms, &reason));
    }
    dropped
}

/// The places of the accesses of `user` that stay, in order.
fn choose(records: &[AuditRecord], user: &str, room: usize) -> Vec<(usize, usize)> {
    let mut kinds = BTreeMap::<_, Vec<Line<'_>>>::new();
    for (number, record) in records.iter().enumerate().filter(|(_, record)| user_of(record) == Some(user)) {
        let AuditEvent::Accesses { actor, outcome, accesses } = &record.event else { continue };
        let shared_bytes = frame::HEAD_BYTES + wire::encode(&(record.at_ms, actor, outcome)).len();
        for (nth, access) in accesses.iter().enumerate() {
            let (path, bytes) = (access.path.as_deref().unwrap_or(""), shared_bytes + wire::encode(access).len());
            let kind = (access.action as u8, matches!(outcome, AuditOutcome::Refused(_)));
            kinds.entry(kind).or_default().push(Line { place: (number, nth), path, bytes });
        }
    }
    let mut kept = Vec::new();
    share(kinds.into_values().collect(), room, LEVELS_MAX, &mut kept);
    kept.sort_unstable();
    kept
}

fn bytes_of(lines: &[Line<'_>]) -> usize {
    lines.iter().map(|line| line.bytes).sum()
}

/// Shares `room` among `groups`, the smallest first, and returns how much they took.
fn share(mut groups: Vec<Vec<Line<'_>>>, room: usize, levels: usize, kept: &mut Vec<(usize, usize)>) -> usize {
    groups.sort_by_cached_key(|lines| bytes_of(lines));
    let (count, mut left) = (groups.len(), room);
    for (served, lines) in groups.into_iter().enumerate() {
        // Too many for a line each would otherwise all get none.
        let portion = (left / (count - served)).max(lines[0].bytes).min(left);
        left -= fill(lines, portion, levels, kept);
    }
    room - left
}

fn fill(lines: Vec<Line<'_>>, room: usize, levels: usize, kept: &mut Vec<(usize, usize)>) -> usize {
    if levels > 0 && bytes_of(&lines) > room && lines.iter().any(|line| line.path != lines[0].path) {
        let mut below = BTreeMap::<_, Vec<_>>::new();
        for line in lines {
            let (name, path) = line.path.split_once('/').unwrap_or((line.path, ""));
            below.entry(name).or_default().push(Line { path, ..line });
        }
        return share(below.into_values().collect(), room, levels - 1, kept);
    }
    let mut taken = 0;
    for line in lines {
        if taken + line.bytes <= room {
            taken += line.bytes;
            kept.push(line.place);
        }
    }
    taken
}
