//! Glob expansion and tree walks: from one entry of a spec's `input` to the files that it stands for.
//!
//! A symbolic link stands for what it points at. Nothing is left out in silence, so a link to nothing or a loop of links
//! is an error, and the submitter is told of hidden names in a folder and of further paths to the same file.
//!
//! All entries are expanded together, and each request asks about many paths. So the round trips grow with the depth of the
//! input, and only slowly with its size.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use pactfs_client::{Files, ListedPage, Lister};
use pactfs_job_api::job::{InputRules, SKIPPED};
use pactfs_job_api::spec::Glob;
use pactfs_types::op::{Answer, Detail, Entry, Kind, Op, Stat};
use pactfs_types::site::{Site, link_destination};
use pactfs_types::{Error, ErrorKind, FsPath, InodeId, Position, Result};
use rustc_hash::FxHashMap;

use super::budget::{TaskReservation, weight};

/// By how many paths one walk may reach a folder. Without a bound, links could multiply the paths without end.
const WAYS_MAX: usize = 64;
/// The most paths that a warning names, for each reason to leave a path out.
const PATHS_NAMED_MAX: usize = 10;
/// So many stats fit in one answer, even with the longest links.
const STATS_AT_ONCE: usize = 2048;
const LISTED_AHEAD_MAX: usize = 4;
const GLOB_MARKS: [char; 3] = ['*', '?', '['];

/// What planning needs of a [`Stat`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct InputNode {
    pub inode: InodeId,
    pub size: u64,
    pub changed: Position,
    kind: Kind,
    /// Whether its own name is a link.
    is_linked: bool,
    /// Whether the walk followed a link to come to it.
    is_beyond_link: bool,
    /// The number of the last entry of `input` that has this path. It is that entry's walk which `is_beyond_link` tells of.
    last_input: u32,
}

impl From<Stat> for InputNode {
    fn from(Stat { inode, size, changed, kind, .. }: Stat) -> Self {
        Self { inode, size, changed, kind, is_linked: false, is_beyond_link: false, last_input: 0 }
    }
}

/// How the walk has come to a path.
#[derive(Clone, Copy)]
struct Way {
    /// The number of the entry of `input` that it began at.
    input: usize,
    is_beyond_link: bool,
}

/// A name that the walk has taken in.
struct Reached {
    path: FsPath,
    node: InputNode,
    input: usize,
}

impl Reached {
    /// The way to the names in it.
    fn way(&self) -> Way {
        Way { input: self.input, is_beyond_link: self.node.is_beyond_link }
    }
}

/// An error, with the number of the entry of `input` that it is about. One that is about none has the first.
pub(crate) struct InputError {
    pub input: usize,
    pub error: Error,
}

impl From<Error> for InputError {
    fn from(error: Error) -> Self {
        Self { input: 0, error }
    }
}

fn about(input: usize) -> impl Fn(Error) -> InputError {
    move |error| InputError { input, error }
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

    /// It is an error if one of `inputs` stands for no file. FIFOs and sockets are passed over.
    pub async fn add(
        &mut self,
        files: &Files,
        inputs: &[FsPath],
        room: &mut TaskReservation,
    ) -> Result<(), InputError> {
        let mut walk = InputWalk { files, room };
        // A name that exists means itself, even if it looks like a glob.
        let named = inputs.iter().enumerate().map(|(input, path)| (path.clone(), Way { input, is_beyond_link: false }));
        let (found, mut listed_ahead) = tokio::join!(walk.find(named.collect()), list_ahead(files, inputs));
        let (mut reached, globs) = found?;
        for (glob, Way { input, .. }) in globs {
            reached.extend(walk.match_glob(&glob, input).await.map_err(|it| about(input)(it.error))?);
        }
        let (mut visits, mut unlisted) = (Visits::default(), Lister::new(Detail::Stats));
        let (mut has_matched, mut has_hidden) = (vec![false; inputs.len()], vec![false; inputs.len()]);
        loop {
            let mut pages = Vec::new();
            for it in reached {
                let takes_skipped =
                    self.rules != InputRules::WithoutSkipped || inputs[it.input].name() == Some(SKIPPED);
                if it.node.kind == Kind::File && !takes_skipped && it.path.name() == Some(SKIPPED) {
                    self.skipped.add(format_args!("{}", it.path));
                } else if it.node.kind == Kind::File {
                    // The order of the walk must not decide which path to a file is kept, since that numbers the tasks.
                    let node = InputNode { last_input: it.input as u32, ..it.node };
                    let kept = self.found.entry(it.path).or_insert(node);
                    *kept = std::cmp::max_by_key(*kept, node, |node| node.last_input);
                    has_matched[it.input] = true;
                } else if visits.enter(&it)? {
                    match listed_ahead.remove(&it.path) {
                        Some(entries) => {
                            pages.push(ListedPage { tag: it.way(), folder: it.path, entries: Ok(entries) })
                        }
                        None => unlisted.push(it.path.clone(), it.way()),
                    }
                }
            }
            if pages.is_empty() && unlisted.is_empty() {
                break;
            }
            pages.extend(unlisted.next_pages(files).await?);
            let is_wanted = |folder: &FsPath, way: Way, name: &str| {
                let is_left_out = name.starts_with('.') && self.rules != InputRules::FirstRelease;
                if is_left_out {
                    self.hidden.add(format_args!("{}/{name}", folder.as_str().trim_end_matches('/')));
                    has_hidden[way.input] = true;
                }
                !is_left_out
            };
            reached = walk.children(pages, is_wanted).await?;
        }
        let Some(input) = has_matched.iter().position(|has_matched| !has_matched) else { return Ok(()) };
        let but = if has_hidden[input] { ", but for names that begin with a dot" } else { "" };
        Err(about(input)(Error::not_found(format!("the input {} matches no file{but}", inputs[input]))))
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

/// The entries of those inputs that are folders of one page. Most inputs are, so they are listed before that is known, which spares
/// a round trip. An error will be met again by the walk, if it matters.
async fn list_ahead(files: &Files, inputs: &[FsPath]) -> FxHashMap<FsPath, Vec<Entry>> {
    let mut lister = Lister::new(Detail::Stats);
    inputs.iter().take(LISTED_AHEAD_MAX).for_each(|path| lister.push(path.clone(), ()));
    let pages = lister.next_pages(files).await.ok().filter(|_| lister.is_empty());
    pages.into_iter().flatten().filter_map(|page| Some((page.folder, page.entries.ok()?))).collect()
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
    let output = links.resolve_all(&[(&parent, true)], None).await?.remove(0).join(name)?;
    let found = Vec::from_iter(found.iter().map(|(path, file)| (path, file.is_linked)));
    for paths in found.chunks(STATS_AT_ONCE) {
        if let Some(nth) = links.resolve_all(paths, Some(&output)).await?.iter().position(|real| *real == output) {
            return Ok(Some(paths[nth].0));
        }
    }
    Ok(None)
}

/// The stat of each path, with few requests.
async fn stat_all(files: &Files, paths: Vec<&FsPath>, follow: bool) -> Result<Vec<Result<Stat>>> {
    let mut stats = Vec::with_capacity(paths.len());
    for paths in paths.chunks(STATS_AT_ONCE) {
        let steps = paths.iter().map(|&path| vec![Op::Stat { path: path.clone(), follow }]).collect();
        stats.extend(files.run_steps(steps).await?.into_iter().map(|answers| match answers?.pop() {
            Some(Answer::Stat(stat)) => Ok(stat),
            _ => Err(Error::unavailable("an answer is missing")),
        }));
    }
    Ok(stats)
}

/// What is known of the links in one snapshot.
struct Links<'a> {
    files: &'a Files,
    site: Option<Site>,
    targets: FxHashMap<FsPath, Option<String>>,
}

enum Resolution {
    Real(FsPath),
    /// It cannot go on without knowing whether this is a link.
    Lacks(FsPath),
}

impl Links<'_> {
    /// Each path without links, or `stop` if it leads through that. Each comes with whether it may end in a link.
    async fn resolve_all(&mut self, paths: &[(&FsPath, bool)], stop: Option<&FsPath>) -> Result<Vec<FsPath>> {
        loop {
            let (mut resolved, mut lacking) = (Vec::new(), BTreeSet::new());
            for &(path, may_end_in_link) in paths {
                match self.resolve(path, may_end_in_link, stop)? {
                    Resolution::Real(real) => resolved.push(real),
                    Resolution::Lacks(path) => _ = lacking.insert(path),
                }
            }
            if lacking.is_empty() {
                return Ok(resolved);
            }
            let stats = stat_all(self.files, lacking.iter().collect(), false).await?;
            for (path, stat) in lacking.into_iter().zip(stats) {
                self.targets.insert(path, stat?.target);
            }
        }
    }

    /// The path must exist, and so has no loop.
    fn resolve(&self, path: &FsPath, may_end_in_link: bool, stop: Option<&FsPath>) -> Result<Resolution> {
        let (mut real, mut names) = (FsPath::root(), Vec::from_iter(path.names().rev().map(str::to_owned)));
        while let Some(name) = names.pop().filter(|_| Some(&real) != stop) {
            let next = match &name[..] {
                "" | "." => continue,
                ".." => real.parent().unwrap_or_else(FsPath::root),
                name => real.join(name)?,
            };
            let is_plain = Some(&next) == stop || (names.is_empty() && !may_end_in_link);
            match if is_plain { Some(&None) } else { self.targets.get(&next) } {
                Some(Some(target)) => {
                    let target = link_destination(self.site.as_ref(), target);
                    names.extend(target.rsplit('/').map(str::to_owned));
                    real = if target.starts_with('/') { FsPath::root() } else { real };
                }
                Some(None) => real = next,
                None => return Ok(Resolution::Lacks(next)),
            }
        }
        Ok(Resolution::Real(real))
    }
}

impl InputWalk<'_> {
    async fn match_glob(&mut self, glob: &FsPath, input: usize) -> Result<Vec<Reached>, InputError> {
        if !glob.as_str().contains(GLOB_MARKS) {
            return Ok(Vec::new());
        }
        let root = self.files.stat(&FsPath::root()).await?;
        let mut matches = vec![Reached { path: FsPath::root(), node: root.into(), input }];
        for part in glob.names() {
            let folders = std::mem::take(&mut matches);
            matches =
                if part == "**" { self.descend(folders).await? } else { self.match_part(folders, glob, part).await? };
        }
        matches.retain(|it| it.node.kind == Kind::Dir || !glob.must_be_folder());
        Ok(matches)
    }

    /// The folders among `reached`, and all folders below those that are not hidden.
    async fn descend(&mut self, mut reached: Vec<Reached>) -> Result<Vec<Reached>, InputError> {
        let (mut folders, mut visits, mut unlisted) = (Vec::new(), Visits::default(), Lister::new(Detail::Stats));
        loop {
            for it in reached {
                if visits.enter(&it)? {
                    unlisted.push(it.path.clone(), it.way());
                    folders.push(it);
                }
            }
            if unlisted.is_empty() {
                return Ok(folders);
            }
            reached =
                self.children(unlisted.next_pages(self.files).await?, |_, _, name| !name.starts_with('.')).await?;
        }
    }

    /// What one `part` of a glob matches in the folders among `reached`.
    async fn match_part(
        &mut self,
        reached: Vec<Reached>,
        glob: &FsPath,
        part: &str,
    ) -> Result<Vec<Reached>, InputError> {
        let (mut visits, mut literal) = (Visits::default(), Vec::new());
        for it in reached {
            if visits.enter(&it)? {
                literal.push((join(&it.path, part)?, it.way()));
            }
        }
        let (mut matches, absent) = self.find(literal).await?;
        if absent.is_empty() || !part.contains(GLOB_MARKS) {
            return Ok(matches);
        }
        let pattern = Glob::new(part).map_err(|why| Error::invalid(format!("{glob} is a mistaken glob: {why}")))?;
        let mut unlisted = Lister::starting(Glob::literal_start(part), Detail::Stats);
        absent.into_iter().for_each(|(path, way)| unlisted.push(path.parent().expect("it was joined"), way));
        while !unlisted.is_empty() {
            matches.extend(
                self.children(unlisted.next_pages(self.files).await?, |_, _, name| pattern.matches(name)).await?,
            );
        }
        Ok(matches)
    }

    /// Takes in the wanted names of these pages.
    async fn children(
        &mut self,
        pages: Vec<ListedPage<Way>>,
        mut is_wanted: impl FnMut(&FsPath, Way, &str) -> bool,
    ) -> Result<Vec<Reached>, InputError> {
        let mut names = Vec::new();
        for ListedPage { folder, tag: way, entries } in pages {
            for entry in entries.map_err(about(way.input))? {
                if is_wanted(&folder, way, &entry.name) {
                    let stat = entry.stat.ok_or_else(|| Error::unavailable("a listing lacks what was asked for"))?;
                    names.push((join(&folder, &entry.name).map_err(about(way.input))?, way, stat));
                }
            }
        }
        self.follow(names).await
    }

    /// Takes in those of `paths` that exist, and returns the others second.
    async fn find(&mut self, paths: Vec<(FsPath, Way)>) -> Result<(Vec<Reached>, Vec<(FsPath, Way)>), InputError> {
        let (mut reached, mut absent) = (Vec::new(), Vec::new());
        for paths in paths.chunks(STATS_AT_ONCE) {
            let stats = stat_all(self.files, paths.iter().map(|(path, _)| path).collect(), false).await?;
            let mut names = Vec::new();
            for ((path, way), stat) in paths.iter().cloned().zip(stats) {
                match stat {
                    Err(error) if is_absence(&error) => absent.push((path, way)),
                    stat => names.push((path, way, stat.map_err(about(way.input))?)),
                }
            }
            reached.extend(self.follow(names).await?);
        }
        Ok((reached, absent))
    }

    /// Takes these names into the walk. A link stands for what it points at.
    async fn follow(&mut self, names: Vec<(FsPath, Way, Stat)>) -> Result<Vec<Reached>, InputError> {
        for (path, way, _) in &names {
            self.room.grow(weight(path.as_str().len())).map_err(about(way.input))?;
        }
        let links = names.iter().filter(|(.., stat)| stat.target.is_some()).map(|(path, ..)| path).collect();
        let mut destinations = stat_all(self.files, links, true).await?.into_iter();
        let take_in = |(path, Way { input, is_beyond_link }, stat): (FsPath, Way, Stat)| {
            let node = match stat.target.as_ref().and_then(|target| Some((target, destinations.next()?))) {
                None => InputNode { is_beyond_link, ..stat.into() },
                Some((_, Ok(found))) => InputNode { is_linked: true, is_beyond_link: true, ..found.into() },
                Some((target, Err(error))) if is_absence(&error) => {
                    let why = format!("the input {path} is a link to {target}, which does not exist");
                    return Err(about(input)(Error::not_found(why)));
                }
                Some((_, Err(error))) => return Err(about(input)(error)),
            };
            Ok(Reached { path, node, input })
        };
        names.into_iter().map(take_in).collect()
    }
}

/// The paths by which a walk has reached each folder, from each entry of `input`.
#[derive(Default)]
struct Visits(FxHashMap<(usize, InodeId), Vec<FsPath>>);

impl Visits {
    /// Returns false if it is no folder, or the walk has been there by this very path.
    fn enter(&mut self, Reached { path, node, input }: &Reached) -> Result<bool, InputError> {
        if node.kind != Kind::Dir {
            return Ok(false);
        }
        let ways = self.0.entry((*input, node.inode)).or_default();
        if ways.contains(path) {
            return Ok(false);
        }
        let refused = |why| Err(about(*input)(Error::invalid(why)));
        if let Some(ancestor) = ways.iter().find(|way| path.below(way).is_some()) {
            return refused(format!("the input has a loop of links: {path} leads back to {ancestor}"));
        }
        if ways.len() == WAYS_MAX {
            return refused(format!("the input reaches one folder through too many links, as {path}"));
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
