//! Glob expansion and tree walks: from one entry of a spec's `input` to the files that it stands for.
//!
//! A symbolic link stands for what it points at. Nothing is left out in silence, so a link to nothing or a loop of links
//! is an error, and the submitter is told of hidden names in a folder and of further paths to the same file.

use std::collections::BTreeMap;
use std::fmt;

use pactfs_client::Files;
use pactfs_job_api::job::{InputRules, SKIPPED};
use pactfs_job_api::spec::Glob;
use pactfs_types::op::{Detail, Kind, Stat};
use pactfs_types::site::{Site, link_destination};
use pactfs_types::{Error, ErrorKind, FsPath, InodeId, Position, Result};
use rustc_hash::FxHashMap;

use super::budget::{TaskReservation, weight};

/// By how many paths one walk may reach a folder. Without a bound, links could multiply the paths without end.
const WAYS_MAX: usize = 64;
/// The most paths that a warning names, for each reason to leave a path out.
const PATHS_NAMED_MAX: usize = 10;

/// What planning needs of a [`Stat`].
#[derive(Clone, Copy)]
pub(crate) struct InputNode {
    pub inode: InodeId,
    pub size: u64,
    pub changed: Position,
    kind: Kind,
    /// Whether its own name is a link.
    is_linked: bool,
    /// Whether the walk followed a link to come to it.
    is_beyond_link: bool,
}

impl From<Stat> for InputNode {
    fn from(Stat { inode, size, changed, kind, .. }: Stat) -> Self {
        Self { inode, size, changed, kind, is_linked: false, is_beyond_link: false }
    }
}

impl InputNode {
    fn within(self, folder: InputNode) -> Self {
        Self { is_beyond_link: self.is_beyond_link || folder.is_beyond_link, ..self }
    }
}

pub(crate) type InputFiles = BTreeMap<FsPath, InputNode>;

/// Gathers the files that the entries of a spec's `input` stand for.
pub(crate) struct Gathering {
    rules: InputRules,
    found: InputFiles,
    hidden: Mentions,
    skipped: Mentions,
}

impl Gathering {
    pub fn new(rules: InputRules) -> Self {
        Self { rules, found: InputFiles::new(), hidden: Mentions::default(), skipped: Mentions::default() }
    }

    /// It is an error if `input` stands for no file. FIFOs and sockets are passed over.
    pub async fn add(&mut self, files: &Files, input: &FsPath, room: &mut TaskReservation) -> Result<()> {
        let mut walk = InputWalk { files, room };
        // A name that exists means itself, even if it looks like a glob.
        let mut unvisited = match walk.find(input).await? {
            Some(node) => vec![(input.clone(), node)],
            None => walk.match_glob(input).await?,
        };
        let (mut visits, mut has_matched, hidden_before) = (Visits::default(), false, self.hidden.count);
        let takes_skipped = self.rules != InputRules::WithoutSkipped || input.name() == Some(SKIPPED);
        while let Some((path, node)) = unvisited.pop() {
            if node.kind == Kind::File && !takes_skipped && path.name() == Some(SKIPPED) {
                self.skipped.add(format_args!("{path}"));
            } else if node.kind == Kind::File {
                self.found.insert(path, node);
                has_matched = true;
            } else if node.kind == Kind::Dir && visits.enter(&path, node)? {
                let is_wanted = |name: &str| {
                    let is_left_out = name.starts_with('.') && self.rules != InputRules::FirstRelease;
                    if is_left_out {
                        self.hidden.add(format_args!("{}/{name}", path.as_str().trim_end_matches('/')));
                    }
                    !is_left_out
                };
                unvisited.extend(walk.children(&path, node, "", is_wanted).await?);
            }
        }
        if has_matched {
            return Ok(());
        }
        let but = if self.hidden.count > hidden_before { ", but for names that begin with a dot" } else { "" };
        Err(Error::not_found(format!("the input {input} matches no file{but}")))
    }

    /// The files, and what the submitter is to be told of those that were left out.
    pub fn finish(mut self) -> (InputFiles, Option<String>) {
        let mut repeats = Mentions::default();
        if self.rules != InputRules::FirstRelease {
            // Of the paths to a file, the first with no link is kept, or else the first.
            let mut paths = Vec::from_iter(self.found.iter().map(|(path, it)| (it.inode, it.is_beyond_link, path)));
            paths.sort_unstable();
            let mut surplus = Vec::new();
            for same in paths.chunk_by(|a, b| a.0 == b.0) {
                for &(.., path) in &same[1..] {
                    repeats.add(format_args!("{path} (read as {})", same[0].2));
                    surplus.push(path.clone());
                }
            }
            surplus.iter().for_each(|path| _ = self.found.remove(path));
        }
        let hidden = self.hidden.after("the input leaves out names that begin with a dot");
        let hidden =
            both(hidden, self.skipped.after("the input lacks the work of skipped tasks, and leaves out their list"));
        (self.found, both(hidden, repeats.after("the input leaves out further paths to the same file")))
    }
}

/// The first few of many paths.
#[derive(Default)]
struct Mentions {
    count: usize,
    first: Vec<String>,
}

impl Mentions {
    fn add(&mut self, path: fmt::Arguments) {
        self.count += 1;
        if self.first.len() < PATHS_NAMED_MAX {
            self.first.push(format!("{:.300}", path.to_string()));
        }
    }

    fn after(self, heading: &str) -> Option<String> {
        match (self.count, self.first.join(", ")) {
            (0, _) => None,
            (..=PATHS_NAMED_MAX, all) => Some(format!("{heading}: {all}")),
            (count, first) => Some(format!("{heading}: {first} and {} more", count - PATHS_NAMED_MAX)),
        }
    }
}

struct InputWalk<'a> {
    files: &'a Files,
    room: &'a mut TaskReservation,
}

/// Tasks know their inputs by path, and renames can nest a tree deeper than any path goes.
fn join(folder: &FsPath, name: &str) -> Result<FsPath> {
    folder.join(name).map_err(|error| {
        Error::invalid(format!(
            "the input goes too deep below {folder:.200}...: {error}; move that tree up, or leave it out"
        ))
    })
}

/// The first of the `found` files whose path leads through `output`, however either is spelt.
pub(crate) async fn first_within<'a>(
    files: &Files,
    found: &'a InputFiles,
    output: &FsPath,
) -> Result<Option<&'a FsPath>> {
    let (Some(parent), Some(name)) = (output.parent(), output.name()) else { return Ok(None) };
    match files.lstat(output).await {
        Err(error) if is_absence(&error) => return Ok(None),
        exists => _ = exists?,
    }
    let mut links = Links { files, site: files.site().await?, targets: FxHashMap::default() };
    let output = links.resolve(&parent, true, None).await?.join(name)?;
    for (path, file) in found {
        if links.resolve(path, file.is_linked, Some(&output)).await? == output {
            return Ok(Some(path));
        }
    }
    Ok(None)
}

/// What is known of the links in one snapshot.
struct Links<'a> {
    files: &'a Files,
    site: Option<Site>,
    targets: FxHashMap<FsPath, Option<String>>,
}

impl Links<'_> {
    /// The path without links, or `stop` if it leads through that. It must exist, and so has no loop.
    async fn resolve(&mut self, path: &FsPath, may_end_in_link: bool, stop: Option<&FsPath>) -> Result<FsPath> {
        let (mut real, mut names) = (FsPath::root(), Vec::from_iter(path.names().rev().map(str::to_owned)));
        while let Some(name) = names.pop().filter(|_| Some(&real) != stop) {
            let next = match &name[..] {
                "" | "." => continue,
                ".." => real.parent().unwrap_or_else(FsPath::root),
                name => real.join(name)?,
            };
            let is_plain = Some(&next) == stop || (names.is_empty() && !may_end_in_link);
            match if is_plain { None } else { self.target(&next).await? } {
                Some(target) => {
                    let target = link_destination(self.site.as_ref(), &target);
                    names.extend(target.rsplit('/').map(str::to_owned));
                    real = if target.starts_with('/') { FsPath::root() } else { real };
                }
                None => real = next,
            }
        }
        Ok(real)
    }

    async fn target(&mut self, path: &FsPath) -> Result<Option<String>> {
        if !self.targets.contains_key(path) {
            self.targets.insert(path.clone(), self.files.lstat(path).await?.target);
        }
        Ok(self.targets[path].clone())
    }
}

impl InputWalk<'_> {
    async fn match_glob(&mut self, glob: &FsPath) -> Result<Vec<(FsPath, InputNode)>> {
        let mut matches = vec![(FsPath::root(), InputNode::from(self.files.stat(&FsPath::root()).await?))];
        for part in glob.names() {
            let mistaken = |why| Error::invalid(format!("{glob} is a mistaken glob: {why}"));
            let (mut folders, mut visits) = (std::mem::take(&mut matches), Visits::default());
            while let Some((folder, node)) = folders.pop() {
                if node.kind != Kind::Dir || !visits.enter(&folder, node)? {
                    continue;
                }
                if part == "**" {
                    let children = self.children(&folder, node, "", |name| !name.starts_with('.')).await?;
                    folders.extend(children.into_iter().filter(|(_, child)| child.kind == Kind::Dir));
                    matches.push((folder, node));
                } else if let Some(child) = self.find(&join(&folder, part)?).await? {
                    matches.push((folder.join(part)?, child.within(node)));
                } else if part.contains(['*', '?', '[']) {
                    let pattern = Glob::new(part).map_err(mistaken)?;
                    let start = Glob::literal_start(part);
                    matches.extend(self.children(&folder, node, start, |name| pattern.matches(name)).await?);
                }
            }
        }
        matches.retain(|(_, node)| node.kind == Kind::Dir || !glob.must_be_folder());
        Ok(matches)
    }

    /// Reads only the range of names that begin with `start`.
    async fn children(
        &mut self,
        folder: &FsPath,
        parent: InputNode,
        start: &str,
        mut is_wanted: impl FnMut(&str) -> bool,
    ) -> Result<Vec<(FsPath, InputNode)>> {
        let (mut children, mut after) = (Vec::new(), None);
        loop {
            let page = self.files.list_page_starting(folder, start, after, Detail::Stats).await?;
            after = page.entries.last().filter(|_| page.more).map(|last| last.name.clone());
            for entry in page.entries.into_iter().filter(|entry| is_wanted(&entry.name)) {
                let path = join(folder, &entry.name)?;
                let stat = entry.stat.ok_or_else(|| Error::unavailable("a listing lacks what was asked for"))?;
                children.push((path.clone(), self.follow(&path, stat).await?.within(parent)));
            }
            if after.is_none() {
                return Ok(children);
            }
        }
    }

    async fn find(&mut self, path: &FsPath) -> Result<Option<InputNode>> {
        match self.files.lstat(path).await {
            Err(error) if is_absence(&error) => Ok(None),
            stat => self.follow(path, stat?).await.map(Some),
        }
    }

    /// Takes the name that `stat` describes into the walk.
    async fn follow(&mut self, path: &FsPath, stat: Stat) -> Result<InputNode> {
        self.room.grow(weight(path.as_str().len()))?;
        let Some(target) = &stat.target else { return Ok(stat.into()) };
        match self.files.stat(path).await {
            Err(error) if is_absence(&error) => {
                Err(Error::not_found(format!("the input {path} is a link to {target}, which does not exist")))
            }
            found => found.map(|stat| InputNode { is_linked: true, is_beyond_link: true, ..stat.into() }),
        }
    }
}

/// The paths by which a walk has reached each folder.
#[derive(Default)]
struct Visits(FxHashMap<InodeId, Vec<FsPath>>);

impl Visits {
    /// Returns false if the walk has been there by this very path.
    fn enter(&mut self, path: &FsPath, folder: InputNode) -> Result<bool> {
        let ways = self.0.entry(folder.inode).or_default();
        if ways.contains(path) {
            return Ok(false);
        }
        if let Some(ancestor) = ways.iter().find(|way| path.below(way).is_some()) {
            return Err(Error::invalid(format!("the input has a loop of links: {path} leads back to {ancestor}")));
        }
        if ways.len() == WAYS_MAX {
            return Err(Error::invalid(format!("the input reaches one folder through too many links, as {path}")));
        }
        ways.push(path.clone());
        Ok(true)
    }
}

pub(crate) fn is_absence(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::NotFound | ErrorKind::NotADirectory)
}

/// Joins two warnings.
pub(crate) fn both(warning: Option<String>, another: Option<String>) -> Option<String> {
    warning.into_iter().chain(another).reduce(|first, second| format!("{first}; {second}"))
}
