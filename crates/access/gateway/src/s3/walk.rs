//! One page of a bucket's keys, in S3's order, as a best-first search of its tree.
//!
//! S3 sorts whole keys, so the folder `a` comes after the file `a.txt`: its keys begin with `a/`. The *frontier* is
//! therefore a priority queue, ordered by the least key that each of its items can give. Keys are taken from its front until
//! an item there must be asked about. One request then asks about that and the next such items, so that a tree of many small
//! folders takes few round trips.
//!
//! A folder is a key itself if it is empty, or was put as one. A symbolic link is listed as the file in the same bucket that it
//! leads to, and otherwise not at all.
//!
//! Sync tools delete whatever is not listed. So the page that comes to a folder which is closed to the user fails.

use std::collections::BTreeMap;

use pactfs_types::drafts::is_unfinished_work;
use pactfs_types::op::{Answer, Detail, Kind, Listing, Op, Step, StepResult};
use pactfs_types::{Error, ErrorKind, FsPath, NAME_BYTES_MAX};
use s3s::S3Result;

use super::place::{found_bucket, path_of, path_of_any_length, stat_folder};
use crate::callers::Caller;
use crate::errors::{OrS3, from_fs, is_absence, is_closed, unexpected};
use crate::object::{Look, Object};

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
    /// A name whose kind is not known yet.
    Name,
    /// A symbolic link, as it is itself.
    Link(Box<Object>),
    /// Keys that cannot be listed.
    Refused(Error),
    /// Its key ends in a slash. Only the folder that the prefix names is not described yet.
    Folder(Option<Box<Object>>),
    /// The rest of a folder's names.
    Rest {
        folder: String,
        after: String,
    },
}

struct Walk<'a> {
    user: &'a str,
    query: &'a Query<'a>,
    frontier: BTreeMap<String, Item>,
    keys: Vec<(String, Option<Box<Object>>)>,
    /// How many items the last request has asked about, and how many names those gave. A request about the base folder tells nothing of those in it.
    last_yield: (usize, usize),
}

pub async fn walk(caller: &Caller, query: &Query<'_>) -> S3Result<Page> {
    let mut walk = Walk::new(&caller.info.user, query);
    let (asked, mut steps) = walk.plan();
    steps.push(vec![stat_folder(&path_of(query.bucket, "")?)]);
    let mut results = caller.run_each(&caller.files, steps.clone()).await.or_s3()?;
    found_bucket(results.pop())?;
    walk.learn(asked, results)?;
    if !walk.is_done() {
        // One query was not enough, so it starts again in a transaction, where all requests see one snapshot.
        walk = Walk::new(&caller.info.user, query);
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
    fn new(user: &'a str, query: &'a Query<'a>) -> Self {
        let mut walk = Self { user, query, frontier: BTreeMap::new(), keys: Vec::new(), last_yield: (0, 0) };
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
                self.add(format!("{folder}{}", &after[..end]), Item::Name);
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
            Kind::Dir if self.is_anothers_work(&key, &object) => {}
            Kind::Dir => self.add(key + "/", Item::Folder(Some(object))),
            Kind::Symlink => self.add(key, Item::Link(object)),
            Kind::Fifo | Kind::Socket => {}
        }
    }

    /// Another user's draft is no part of the tree, and must not fail its listing.
    fn is_anothers_work(&self, key: &str, Object { stat, .. }: &Object) -> bool {
        stat.owner != self.user && is_unfinished_work(key.rsplit('/').next().unwrap_or(key), stat.kind, stat.mode)
    }

    fn is_done(&self) -> bool {
        self.keys.len() > self.query.most || self.frontier.is_empty()
    }

    /// Whether an item can be listed with no further request.
    fn is_settled(&self, key: &str, item: &Item) -> bool {
        matches!(item, Item::Object(_) | Item::Refused(_))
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
        for (key, item) in Vec::from_iter(keys.iter().filter_map(|key| self.frontier.remove_entry(key))) {
            let named = if let Item::Rest { folder, .. } = &item { folder } else { &key };
            let path = match (path_of_any_length(self.query.bucket, named), &item) {
                (Ok(path), _) => path,
                (Err(error), Item::Folder(Some(_)) | Item::Link(_)) => {
                    self.frontier.insert(key, Item::Refused(error));
                    continue;
                }
                // The request has made this one up, and no object has a key that can be no path.
                (Err(_), _) => continue,
            };
            if let Item::Name | Item::Link(_) | Item::Folder(None) = item {
                steps.extend(describe(&path, !matches!(item, Item::Name)));
            }
            if let Item::Folder(_) | Item::Rest { .. } = &item {
                let after = if let Item::Rest { after, .. } = &item {
                    Some(after.clone()).filter(|it| !it.is_empty())
                } else {
                    None
                };
                let list = Op::List { path: path.clone(), after, limit: limit as u32, detail: Detail::StatsAndNotes };
                steps.push(vec![list, Op::Arrival { path }]);
                // The first folder may well fill the page.
                limit = wanted / keys.len() + SPARE_NAMES;
            }
            asked.push((key, item));
        }
        (asked, steps)
    }

    fn learn(&mut self, asked: Vec<(String, Item)>, results: Vec<StepResult>) -> S3Result<()> {
        let mut answers = results.into_iter();
        let mut next = || answers.next().unwrap_or_else(|| Err(unexpected()));
        let (base, known_before) = (self.query.base(), self.frontier.len());
        let is_of_base =
            |(key, item): &(String, Item)| key == base || matches!(item, Item::Rest { folder, .. } if folder == base);
        let items = if asked.iter().any(is_of_base) { 0 } else { asked.len() };
        for (key, item) in asked {
            match item {
                Item::Object(_) | Item::Refused(_) => unreachable!("it is settled"),
                Item::Name => object_of(next(), next())?.into_iter().for_each(|it| self.add_found(key.clone(), it)),
                Item::Link(link) => match (next(), next()) {
                    // It may well lead to a file, which a GET is then refused.
                    (Err(error), _) if is_closed(&error) => {
                        self.add(key, Item::Object(link));
                    }
                    (stat, note) => {
                        let file = object_of(stat, note)?.filter(|it| it.stat.kind == Kind::File);
                        file.into_iter().for_each(|file| self.add(key.clone(), Item::Object(file)));
                    }
                },
                Item::Folder(known) => {
                    let object = if known.is_some() { known } else { object_of(next(), next())? };
                    if let Some((has_names, arrival_ns)) = self.add_names(&key, &key, next())?
                        && let Some(mut object) = object.filter(|it| !key.is_empty() && (!has_names || it.is_marker()))
                    {
                        object.arrival_ns = arrival_ns;
                        self.add(key, Item::Object(object));
                    }
                }
                Item::Rest { folder, .. } => _ = self.add_names(&key, &folder, next())?,
            }
        }
        self.last_yield = (items, self.frontier.len() - known_before);
        self.take_settled()
    }

    /// `key` is where in the frontier the listing was. Unless that has failed, says whether it had any names, and when its folder arrived.
    fn add_names(&mut self, key: &str, folder: &str, listed: StepResult) -> S3Result<Option<(bool, i64)>> {
        let (Listing { entries, more }, arrival_ns) = match listed.map(<[Answer; 2]>::try_from) {
            Ok(Ok([Answer::Listing(listing), Answer::Time(arrival_ns)])) => (listing, arrival_ns),
            Ok(_) => return Err(from_fs(unexpected())),
            Err(error) if is_absence(&error) => return Ok(None),
            Err(error) if error.kind == ErrorKind::Denied && folder != self.query.base() => {
                self.frontier.insert(key.to_owned(), Item::Refused(error));
                return Ok(None);
            }
            Err(error) => return Err(from_fs(error)),
        };
        let Some(last) = entries.last() else { return Ok(Some((false, arrival_ns))) };
        if more && format!("{folder}{}", last.name).starts_with(self.query.prefix) {
            self.add_rest(folder, &last.name);
        }
        for entry in entries {
            let mut object = Object::listed(entry.stat.ok_or_else(unexpected).or_s3()?, entry.note);
            object.arrival_ns = arrival_ns;
            self.add_found([folder, &entry.name].concat(), Box::new(object));
        }
        Ok(Some((true, arrival_ns)))
    }

    fn take_settled(&mut self) -> S3Result<()> {
        while !self.is_done() && self.frontier.first_key_value().is_some_and(|(key, item)| self.is_settled(key, item)) {
            let (key, item) = self.frontier.pop_first().expect("it has just been seen");
            let listed = match (self.query.common_prefix(&key), item) {
                (Some(prefix), _) => (prefix.to_owned(), None),
                (None, Item::Object(object)) => (key, Some(object)),
                // It only shows that there is a next page.
                (None, Item::Refused(_)) if self.keys.len() == self.query.most => (key, None),
                (None, Item::Refused(error)) => {
                    let advice = "to list the rest, give the delimiter `/`, or a prefix that leaves that out";
                    return Err(from_fs(Error { message: format!("{}; {advice}", error.message), ..error }));
                }
                (None, _) => unreachable!("it is settled"),
            };
            if listed.0.as_str() > self.keys.last().map_or(self.query.after, |(last, _)| last) {
                self.keys.push(listed);
            }
        }
        Ok(())
    }
}

/// The two steps for [`object_of`]. A file that the user may not read is listed all the same, with no note.
fn describe(path: &FsPath, follow: bool) -> [Step; 2] {
    let stat = match path.parent().filter(|_| !follow) {
        Some(folder) => vec![Op::Stat { path: path.clone(), follow }, Op::Arrival { path: folder }],
        None => Object::ops(path, Look::Stat),
    };
    [stat, vec![Op::ReadNote { path: path.clone() }]]
}

/// `None` if it is gone, or is a link that leads nowhere, out of the bucket or round in a loop. A closed folder's listing tells of that.
fn object_of(stat: StepResult, note: StepResult) -> S3Result<Option<Box<Object>>> {
    match stat {
        Ok(answers) => Ok(Some(Box::new(Object::from_answers([answers, note.unwrap_or_default()].concat()).or_s3()?))),
        Err(error) if is_absence(&error) || error.kind == ErrorKind::Denied || error.message.ends_with("loop") => {
            Ok(None)
        }
        Err(error) => Err(from_fs(error)),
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
        let (mut walk, mut requests, mut names) = (Walk::new("", &query), 0, 0);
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
            Op::Arrival { .. } => Answer::Time(0),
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
