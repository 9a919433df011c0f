//! One page of a bucket's keys, in S3's order, as a best-first search of its tree.
//!
//! S3 sorts whole keys, so the folder `a` comes after the file `a.txt`: its keys begin with `a/`. The *frontier* is
//! therefore a priority queue, ordered by the least key that each of its items can give. Keys are taken from its front until
//! an item there must be asked about. One request then asks about that and the next such items, so that a tree of many small
//! folders takes few round trips.
//!
//! A folder is a key itself if it is empty, closed to the user, or was put as one. A symbolic link is listed as the file in
//! the same bucket that it leads to, and otherwise not at all.

use std::collections::BTreeMap;

use pactfs_types::op::{Answer, Detail, Kind, Listing, Op, Step, StepResult};
use pactfs_types::{ErrorKind, NAME_BYTES_MAX};
use s3s::S3Result;

use super::place::{found_bucket, path_of, stat_folder};
use crate::callers::Caller;
use crate::errors::{OrS3, from_fs, is_absence, unexpected};
use crate::object::Object;

/// How many items a request asks about. It is the first of these until we have seen how many names folders have.
const BREADTH_FIRST: usize = 8;
const BREADTH_MAX: usize = 512;
/// A listing asks for this many more names than are needed, since its last folders may sort after the names that follow.
const SPARE_NAMES: usize = 16;

pub struct Query<'a> {
    pub bucket: &'a str,
    pub prefix: &'a str,
    /// Empty for none.
    pub delimiter: &'a str,
    /// Only keys and common prefixes that sort after this are listed.
    pub after: &'a str,
    pub most: usize,
}

pub struct Page {
    /// A common prefix has no object.
    pub keys: Vec<(String, Option<Box<Object>>)>,
    pub is_truncated: bool,
}

enum Item {
    Object(Box<Object>),
    /// A name whose kind is not known yet, or with `follow` a symbolic link.
    Name {
        follow: bool,
    },
    /// Its key ends in a slash. Only the folder that the prefix names is not described yet.
    Folder(Option<Box<Object>>),
    /// The rest of a folder's names.
    Rest {
        folder: String,
        after: String,
    },
}

struct Walk<'a> {
    query: &'a Query<'a>,
    frontier: BTreeMap<String, Item>,
    keys: Vec<(String, Option<Box<Object>>)>,
    /// How many items the last request has asked about, and how many names those gave. A request about the base folder tells nothing of those in it.
    last_yield: (usize, usize),
}

pub async fn walk(caller: &Caller, query: &Query<'_>) -> S3Result<Page> {
    let mut walk = Walk::new(query);
    let (asked, mut steps) = walk.plan();
    steps.push(vec![stat_folder(&path_of(query.bucket, "")?)]);
    let mut results = caller.run_each(&caller.files, steps.clone()).await.or_s3()?;
    found_bucket(results.pop())?;
    walk.learn(asked, results)?;
    if !walk.is_done() {
        // One query was not enough, so it starts again in a transaction, where all requests see one snapshot.
        walk = Walk::new(query);
        let (files, mut results) = caller.begin_reading(&steps).await.or_s3()?;
        found_bucket(results.pop())?;
        let (asked, _) = walk.plan();
        walk.learn(asked, results)?;
        while !walk.is_done() {
            let (asked, steps) = walk.plan();
            walk.learn(asked, caller.run_each(&files, steps).await.or_s3()?)?;
        }
    }
    let is_truncated = walk.keys.len() > query.most && query.most > 0;
    walk.keys.truncate(query.most);
    Ok(Page { keys: walk.keys, is_truncated })
}

impl Query<'_> {
    /// The deepest folder that holds all keys with the prefix.
    fn base(&self) -> &str {
        &self.prefix[..self.prefix.rfind('/').map_or(0, |slash| slash + 1)]
    }

    /// The common prefix that stands for `key`, and for all keys that begin with it.
    pub fn common_prefix<'k>(&self, key: &'k str) -> Option<&'k str> {
        let rest = key.strip_prefix(self.prefix).filter(|_| !self.delimiter.is_empty())?;
        Some(&key[..self.prefix.len() + rest.find(self.delimiter)? + self.delimiter.len()])
    }
}

impl<'a> Walk<'a> {
    fn new(query: &'a Query<'a>) -> Self {
        let mut walk = Self { query, frontier: BTreeMap::new(), keys: Vec::new(), last_yield: (0, 0) };
        let base = query.base();
        if query.after.starts_with(query.prefix) && query.after.len() > base.len() {
            walk.resume(query.after);
        } else if query.after > query.prefix {
            // All keys with the prefix sort before it.
        } else if base == query.prefix {
            walk.add(base.to_owned(), Item::Folder(None));
        } else {
            walk.resume(query.prefix);
        }
        walk
    }

    /// Adds the items that give all keys from `start` on: at each level of that path, the names that follow its own.
    fn resume(&mut self, start: &str) {
        let mut folder = self.query.base();
        loop {
            let rest = &start[folder.len()..];
            let name = rest.split('/').next().unwrap_or_default();
            let after = &name[..name.floor_char_boundary(NAME_BYTES_MAX)];
            self.add_rest(folder, after);
            // As folders these sort later than their names do: `a/` follows `a.txt`.
            let ends = after.bytes().enumerate().filter(|(_, byte)| *byte < b'/').map(|(end, _)| end);
            for end in
                ends.chain((name.len() == rest.len() || after != name).then_some(after.len())).filter(|end| *end > 0)
            {
                self.add(format!("{folder}{}", &after[..end]), Item::Name { follow: false });
            }
            folder = match start.get(..folder.len() + name.len() + 1) {
                Some(below) if self.query.common_prefix(below).is_none() => below,
                _ => return,
            };
        }
    }

    fn add_rest(&mut self, folder: &str, after: &str) {
        self.frontier
            .insert(format!("{folder}{after}\0"), Item::Rest { folder: folder.to_owned(), after: after.to_owned() });
    }

    fn add(&mut self, key: String, item: Item) {
        if key.starts_with(self.query.prefix) {
            self.frontier.insert(key, item);
        }
    }

    fn add_found(&mut self, key: String, object: Box<Object>) {
        match object.stat.kind {
            Kind::File => self.add(key, Item::Object(object)),
            Kind::Dir => self.add(key + "/", Item::Folder(Some(object))),
            Kind::Symlink => self.add(key, Item::Name { follow: true }),
            Kind::Fifo | Kind::Socket => {}
        }
    }

    fn is_done(&self) -> bool {
        self.keys.len() > self.query.most || self.frontier.is_empty()
    }

    /// Whether an item can be listed with no further request.
    fn is_settled(&self, key: &str, item: &Item) -> bool {
        matches!(item, Item::Object(_))
            || (matches!(item, Item::Folder(Some(_))) && self.query.common_prefix(key).is_some())
    }

    /// Takes the next items to ask about out of the frontier, and gives the steps that do so.
    fn plan(&mut self) -> (Vec<(String, Item)>, Vec<Step>) {
        let wanted = self.query.most + 1 - self.keys.len();
        let ahead =
            self.frontier.iter().take(wanted.max(BREADTH_FIRST)).filter(|(key, item)| !self.is_settled(key, item));
        let breadth = match self.last_yield {
            (0, _) => BREADTH_FIRST,
            (items, names) => (wanted * items / names.max(items) + 2).min(BREADTH_MAX),
        };
        let keys = Vec::from_iter(ahead.take(breadth).map(|(key, _)| key.clone()));
        let (mut asked, mut steps, mut limit) = (Vec::new(), Vec::new(), wanted + SPARE_NAMES);
        for (key, item) in keys.iter().filter_map(|key| self.frontier.remove_entry(key)) {
            let named = if let Item::Rest { folder, .. } = &item { folder } else { &key };
            // No object has a key that can be no path.
            let Ok(path) = path_of(self.query.bucket, named) else { continue };
            if let Item::Name { .. } | Item::Folder(None) = item {
                let follow = !matches!(item, Item::Name { follow: false });
                // A file that the user may not read is listed all the same, with no note.
                steps
                    .extend([vec![Op::Stat { path: path.clone(), follow }], vec![Op::ReadNote { path: path.clone() }]]);
            }
            if let Item::Folder(_) | Item::Rest { .. } = &item {
                let after = if let Item::Rest { after, .. } = &item {
                    Some(after.clone()).filter(|it| !it.is_empty())
                } else {
                    None
                };
                steps.push(vec![Op::List { path, after, limit: limit as u32, detail: Detail::StatsAndNotes }]);
                // The first folder may well fill the page.
                limit = wanted / keys.len() + SPARE_NAMES;
            }
            asked.push((key, item));
        }
        (asked, steps)
    }

    fn learn(&mut self, asked: Vec<(String, Item)>, results: Vec<StepResult>) -> S3Result<()> {
        let mut answers = results.into_iter().map(|result| result.and_then(|mut it| it.pop().ok_or_else(unexpected)));
        let mut next = || answers.next().unwrap_or_else(|| Err(unexpected()));
        let (base, known_before) = (self.query.base(), self.frontier.len());
        let is_of_base =
            |(key, item): &(String, Item)| key == base || matches!(item, Item::Rest { folder, .. } if folder == base);
        let items = if asked.iter().any(is_of_base) { 0 } else { asked.len() };
        for (key, item) in asked {
            match item {
                Item::Object(_) => unreachable!("it is settled"),
                Item::Name { follow } => {
                    let found = object_of(next(), next())?.filter(|it| !follow || it.stat.kind == Kind::File);
                    found.into_iter().for_each(|object| self.add_found(key.clone(), object));
                }
                Item::Folder(known) => {
                    let object = if known.is_some() { known } else { object_of(next(), next())? };
                    let has_names = self.add_names(&key, next())?;
                    if let Some(object) = object.filter(|it| !key.is_empty() && (!has_names || it.is_marker())) {
                        self.add(key, Item::Object(object));
                    }
                }
                Item::Rest { folder, .. } => _ = self.add_names(&folder, next())?,
            }
        }
        self.last_yield = (items, self.frontier.len() - known_before);
        self.take_settled();
        Ok(())
    }

    /// Says whether the listing had any.
    fn add_names(&mut self, folder: &str, listed: pactfs_types::Result<Answer>) -> S3Result<bool> {
        let Listing { entries, more } = match listed {
            Ok(Answer::Listing(listing)) => listing,
            Ok(_) => return Err(from_fs(unexpected())),
            Err(error) if is_absence(&error) || (error.kind == ErrorKind::Denied && folder != self.query.base()) => {
                return Ok(false);
            }
            Err(error) => return Err(from_fs(error)),
        };
        let Some(last) = entries.last() else { return Ok(false) };
        if more && format!("{folder}{}", last.name).starts_with(self.query.prefix) {
            self.add_rest(folder, &last.name);
        }
        for entry in entries {
            let object = Object::listed(entry.stat.ok_or_else(unexpected).or_s3()?, entry.note);
            self.add_found([folder, &entry.name].concat(), Box::new(object));
        }
        Ok(true)
    }

    fn take_settled(&mut self) {
        while !self.is_done() && self.frontier.first_key_value().is_some_and(|(key, item)| self.is_settled(key, item)) {
            let (key, item) = self.frontier.pop_first().expect("it has just been seen");
            let listed = match (self.query.common_prefix(&key), item) {
                (Some(prefix), _) => (prefix.to_owned(), None),
                (None, Item::Object(object)) => (key, Some(object)),
                (None, _) => unreachable!("it is settled"),
            };
            if listed.0.as_str() > self.keys.last().map_or(self.query.after, |(last, _)| last) {
                self.keys.push(listed);
            }
        }
    }
}

/// `None` if it is gone, or is a link that leads nowhere, out of the bucket or round in a loop.
fn object_of(stat: pactfs_types::Result<Answer>, note: pactfs_types::Result<Answer>) -> S3Result<Option<Box<Object>>> {
    let note = if let Ok(Answer::Note(note)) = note { Some(note) } else { None };
    match stat {
        Ok(Answer::Stat(stat)) => Ok(Some(Box::new(Object::listed(stat, note)))),
        Err(error) if is_absence(&error) || error.kind == ErrorKind::Denied || error.message.ends_with("loop") => {
            Ok(None)
        }
        other => Err(from_fs(other.err().unwrap_or_else(unexpected))),
    }
}

#[cfg(test)]
mod tests {
    use pactfs_types::op::{Entry, Stat};
    use pactfs_types::{InodeId, Position, TxnId};

    use super::*;

    fn stat(kind: Kind) -> Stat {
        let (at, (owner, group, coding)) = (Position(0), Default::default());
        Stat {
            inode: InodeId::ROOT,
            kind,
            size: 0,
            mode: 0,
            owner,
            group,
            copies: 3,
            target: None,
            mtime_ns: 0,
            ctime_ns: 0,
            atime_ns: 0,
            links: 1,
            changed: at,
            changed_by: TxnId::default(),
            changed_before_job: at,
            rewritten: at,
            edits: 0,
            acls: Default::default(),
            coding,
        }
    }

    /// The requests and the names that a page costs, in a tree whose folders have so many names at each level.
    fn cost(widths: &[usize], delimiter: &str) -> (usize, usize) {
        let query = Query { bucket: "b", prefix: "", delimiter, after: "", most: 1000 };
        let (mut walk, mut requests, mut names) = (Walk::new(&query), 0, 0);
        let mut answer = |op: &Op| match op {
            Op::List { path, after, limit, .. } => {
                let depth = path.names().count();
                let kind = if depth == widths.len() { Kind::File } else { Kind::Dir };
                let all = (0..widths[depth - 1]).map(|nth| format!("{nth:05}"));
                let mut rest = all.filter(|name| Some(name) > after.as_ref());
                let entry = |name| Entry { name, kind, inode: InodeId::ROOT, stat: Some(stat(kind)), note: None };
                let entries = Vec::from_iter(rest.by_ref().take(*limit as usize).map(entry));
                names += entries.len();
                Answer::Listing(Listing { entries, more: rest.next().is_some() })
            }
            Op::Stat { .. } => Answer::Stat(stat(Kind::Dir)),
            _ => Answer::Note(Default::default()),
        };
        while !walk.is_done() {
            let (asked, steps) = walk.plan();
            walk.learn(asked, steps.iter().map(|step| Ok(step.iter().map(&mut answer).collect())).collect()).unwrap();
            requests += 1;
        }
        assert_eq!(walk.keys.len(), 1001);
        (requests, names)
    }

    #[test]
    fn a_page_takes_few_requests_and_lists_few_names_in_vain() {
        for (widths, delimiter, requests_max, names_max) in [
            (&[5000][..], "", 1, 1017),
            (&[5000, 10], "/", 1, 1017),
            (&[100, 20], "", 3, 1200),
            (&[100, 5000], "", 2, 2200),
            (&[5000, 1], "", 4, 2100),
        ] {
            let (requests, names) = cost(widths, delimiter);
            assert!(requests <= requests_max && names <= names_max, "{widths:?}: {requests} requests, {names} names");
        }
    }
}
