//! Where the paths that a task has used really lead, so that its record does not depend on how it spelt them.
//!
//! This is worked out from outside the task's transaction, before that commits. The links that the task has followed
//! are either committed ones, which the commit validates, or its own, of which its [`Footprint`] has every target.
//! We do not know when it used which, so a path may lead to several places, and all of them count.

use std::collections::{BTreeMap, BTreeSet};

use pactfs_client::{Aspect, Files, Footprint, Look, Origin, Write};
use pactfs_types::op::{Answer, Op};
use pactfs_types::{FsPath, Result};
use rustc_hash::{FxHashMap, FxHashSet};

/// As in following a path.
const LINKS_FOLLOWED_MAX: u32 = 40;
const PATHS_AT_ONCE: usize = 256;
/// Of the text that following one path goes through.
const WALK_BYTES_MAX: usize = 8 << 20;
/// Of all that is learnt and found.
const BYTES_MAX: usize = 64 << 20;
/// What a path takes in memory beside its text.
const PATH_OVERHEAD_BYTES: usize = 64;

/// A footprint in paths with no link on the way. It leaves out what is [internal](Footprint::is_internal).
#[derive(Default)]
pub(super) struct Places {
    pub looks: BTreeSet<Look>,
    pub writes: BTreeSet<(FsPath, Write)>,
}

/// Paths are plain text here, and the root's is empty.
pub(super) struct Ways<'a> {
    files: &'a Files,
    committed: FxHashMap<String, Committed>,
    /// The targets of the task's own links.
    links: FxHashMap<String, BTreeSet<String>>,
    /// Whence the task has moved or copied something to each path, and in which of its turns.
    arrivals: FxHashMap<String, Vec<(usize, String)>>,
    bytes: usize,
}

enum Committed {
    Nothing,
    Link(String),
    Other,
}

#[derive(Default)]
struct Walk {
    /// The names that the path may stand for.
    ends: BTreeSet<String>,
    /// What has those names outside the transaction, or may have been brought to them.
    sources: BTreeSet<String>,
    /// The links on the way, and the folders that `..` has left.
    passed: BTreeSet<String>,
    /// What it has taken for no link, for want of having asked.
    unknown: BTreeSet<String>,
    bytes: usize,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Branch {
    at: String,
    rest: String,
    /// It has gone past a link as if that were a folder, which only the task can have put in its place.
    is_private: bool,
}

impl Places {
    /// For a footprint in which no path goes through a link, as those of `data` do not.
    pub fn as_spelt(footprint: Footprint) -> Option<Self> {
        let is_outer = |look: &Look| !matches!(look, Look::At(path, _) if Footprint::is_internal(path.as_str()));
        let looks = footprint.looks.into_iter().filter(is_outer).collect();
        (!footprint.is_partial).then_some(Self { looks, writes: BTreeSet::new() })
    }

    /// Gives nothing if they are too many.
    pub async fn find(files: &Files, footprint: Footprint) -> Result<Option<Self>> {
        let (mut ways, mut places) = (Ways::new(files), Self::default());
        if footprint.is_partial {
            return Ok(None);
        }
        ways.take_origins(&footprint.origins).await?;
        for looks in Vec::from_iter(footprint.looks).chunks(PATHS_AT_ONCE) {
            let paths = looks.iter().filter_map(|look| match look {
                Look::At(path, aspect) => Some((path, *aspect)),
                Look::Snapshot(_) => None,
            });
            let follows = |path: &FsPath, aspect| path.must_be_folder() || aspect != Aspect::Name;
            let walks =
                ways.walk_all(&Vec::from_iter(paths.clone().map(|(it, aspect)| (it, follows(it, aspect))))).await?;
            for ((_, aspect), Walk { sources, passed, .. }) in paths.zip(walks) {
                // The links have been followed, and one that the job puts there later is not to be.
                let aspect = if aspect == Aspect::Target { Aspect::Name } else { aspect };
                let found = sources.iter().map(|it| (it, aspect)).chain(passed.iter().map(|it| (it, Aspect::Name)));
                for (path, aspect) in found {
                    if Footprint::is_internal(path) || ways.is_beyond_link(path) {
                        continue;
                    }
                    let Some(path) = parse(path) else { return Ok(None) };
                    let bytes = weight(path.as_str());
                    ways.bytes += if places.looks.insert(Look::At(path, aspect)) { bytes } else { 0 };
                }
            }
            places.looks.extend(looks.iter().filter(|look| matches!(look, Look::Snapshot(_))).cloned());
        }
        if ways.is_full() {
            return Ok(None);
        }
        places.writes = ways.real_writes(footprint.writes).await?;
        Ok(Some(places))
    }
}

impl<'a> Ways<'a> {
    pub fn new(files: &'a Files) -> Self {
        let (committed, links, arrivals) = Default::default();
        Self { files, committed, links, arrivals, bytes: 0 }
    }

    /// The name itself, with no link on the way to it.
    pub async fn real_name(mut self, path: &FsPath) -> Result<FsPath> {
        let walk = self.walk_all(&[(path, false)]).await?.pop().unwrap_or_default();
        Ok(walk.sources.first().and_then(|it| parse(it)).unwrap_or_else(|| path.clone()))
    }

    async fn take_origins(&mut self, origins: &[(FsPath, Origin)]) -> Result<()> {
        for (turn, (path, origin)) in origins.iter().enumerate() {
            // Each may lead through those before it, so this only gathers the questions.
            if turn % PATHS_AT_ONCE == 0 {
                let next = origins[turn..].iter().take(PATHS_AT_ONCE).flat_map(|(path, origin)| match origin {
                    Origin::Link(_) => vec![(path, false)],
                    Origin::Brought(from) => vec![(path, false), (from, false)],
                });
                self.walk_all(&Vec::from_iter(next)).await?;
            }
            let ends = self.ends(path).await?;
            let froms = match origin {
                Origin::Link(target) => BTreeSet::from([target.clone()]),
                Origin::Brought(from) => self.ends(from).await?,
            };
            for (end, from) in ends.iter().flat_map(|end| froms.iter().map(move |from| (end, from))) {
                self.bytes += weight(end) + from.len();
                match origin {
                    _ if self.is_full() => return Ok(()),
                    Origin::Link(_) => _ = self.links.entry(end.clone()).or_default().insert(from.clone()),
                    Origin::Brought(_) => self.arrivals.entry(end.clone()).or_default().push((turn, from.clone())),
                }
            }
        }
        Ok(())
    }

    /// Those for which there is no room are left out, and so seem to be somebody else's doing.
    async fn real_writes(&mut self, writes: BTreeMap<(FsPath, Write), usize>) -> Result<BTreeSet<(FsPath, Write)>> {
        let (mut writes, mut real) = (Vec::from_iter(writes), BTreeSet::new());
        writes.sort_by_key(|(_, turn)| *turn);
        for writes in writes.chunks(PATHS_AT_ONCE) {
            let paths = Vec::from_iter(writes.iter().map(|((path, write), _)| (path, *write == Write::Bytes)));
            for (((_, write), _), walk) in writes.iter().zip(self.walk_all(&paths).await?) {
                for path in walk.ends.iter().filter(|path| !Footprint::is_internal(path)).filter_map(|path| parse(path))
                {
                    self.bytes += weight(path.as_str());
                    let is_replaced =
                        matches!(write, Write::Name | Write::Bytes) && real.remove(&(path.clone(), Write::Removal));
                    real.insert((path, if is_replaced { Write::Name } else { *write }));
                }
            }
        }
        Ok(real)
    }

    async fn ends(&mut self, path: &FsPath) -> Result<BTreeSet<String>> {
        Ok(self.walk_all(&[(path, false)]).await?.pop().unwrap_or_default().ends)
    }

    /// Nothing that is committed has such a name, and another branch of the walk has followed the link.
    fn is_beyond_link(&self, path: &str) -> bool {
        path.match_indices('/').any(|(slash, _)| matches!(self.committed.get(&path[..slash]), Some(Committed::Link(_))))
    }

    fn is_full(&self) -> bool {
        self.bytes > BYTES_MAX
    }

    /// Each path comes with whether a link in its last part is followed. Once we are full, there are no walks.
    async fn walk_all(&mut self, paths: &[(&FsPath, bool)]) -> Result<Vec<Walk>> {
        loop {
            let (mut walks, mut unknown, mut bytes) = (Vec::new(), BTreeSet::new(), 0);
            for &(path, follows) in paths {
                let mut walk = self.walk(path, follows);
                let found = [&walk.ends, &walk.sources, &walk.passed, &walk.unknown].into_iter().flatten();
                bytes += found.map(|path| weight(path)).sum::<usize>();
                if walk.bytes > WALK_BYTES_MAX || self.bytes + bytes > BYTES_MAX {
                    self.bytes += BYTES_MAX;
                    return Ok(Vec::new());
                }
                unknown.extend(std::mem::take(&mut walk.unknown));
                walks.push(walk);
                tokio::task::consume_budget().await;
            }
            if unknown.is_empty() {
                return Ok(walks);
            }
            for paths in Vec::from_iter(unknown).chunks(PATHS_AT_ONCE) {
                self.learn(paths).await?;
            }
        }
    }

    async fn learn(&mut self, paths: &[String]) -> Result<()> {
        let ask = |path: &String| Vec::from_iter(parse(path).map(|path| Op::Stat { path, follow: false }));
        for (path, answers) in paths.iter().zip(self.files.run_steps(paths.iter().map(ask).collect()).await?) {
            let found = match answers.map(|mut answers| answers.pop()) {
                Ok(Some(Answer::Stat(stat))) => stat.target.map_or(Committed::Other, Committed::Link),
                Err(error) if error.kind.ends_transaction() => return Err(error),
                _ => Committed::Nothing,
            };
            self.bytes += weight(path) + if let Committed::Link(target) = &found { target.len() } else { 0 };
            self.committed.insert(path.clone(), found);
        }
        Ok(())
    }

    fn walk(&self, path: &FsPath, follows: bool) -> Walk {
        let (mut walk, mut taken) = (Walk::default(), FxHashSet::default());
        let mut branches = vec![Branch { at: String::new(), rest: path.as_str().to_owned(), is_private: false }];
        for _ in 0..=LINKS_FOLLOWED_MAX {
            for branch in std::mem::take(&mut branches) {
                if taken.insert(branch.clone()) {
                    self.follow(branch, follows, &mut walk, &mut branches);
                }
            }
        }
        walk
    }

    /// Goes to the end of a branch, and starts a further one at each link.
    fn follow(
        &self,
        Branch { mut at, rest, mut is_private }: Branch,
        follows: bool,
        walk: &mut Walk,
        further: &mut Vec<Branch>,
    ) {
        let mut names = Vec::from_iter(rest.rsplit('/').filter(|name| !matches!(*name, "" | ".")));
        while let Some(name) = names.pop().filter(|_| walk.bytes <= WALK_BYTES_MAX) {
            let folder = at.len();
            if name == ".." {
                let left = self.sources(&at, is_private, &mut walk.bytes);
                walk.passed.extend(left);
                at.truncate(at.rfind('/').unwrap_or(0));
                // We may be back among what is committed.
                is_private = false;
                continue;
            }
            at.extend(["/", name]);
            if names.is_empty() && !follows {
                break;
            }
            let sources = self.sources(&at, is_private, &mut walk.bytes);
            let (mut targets, mut is_there) = (Vec::from_iter(self.links.get(&at).into_iter().flatten()), false);
            for source in &sources {
                targets.extend(self.links.get(source).filter(|_| *source != at).into_iter().flatten());
                match self.committed.get(source) {
                    None => _ = walk.unknown.insert(source.clone()),
                    Some(Committed::Link(target)) => targets.push(target),
                    Some(Committed::Other) => is_there = true,
                    Some(Committed::Nothing) => {}
                }
            }
            if targets.is_empty() {
                continue;
            }
            walk.passed.extend(sources);
            is_private |= !is_there;
            for target in targets {
                let rest = names.iter().rev().fold(target.clone(), |rest, name| rest + "/" + name);
                walk.bytes += weight(&rest) + folder;
                let at = if target.starts_with('/') { "" } else { &at[..folder] };
                further.extend((walk.bytes <= WALK_BYTES_MAX).then(|| Branch {
                    at: at.to_owned(),
                    rest,
                    is_private: false,
                }));
            }
        }
        let sources = self.sources(&at, is_private, &mut walk.bytes);
        walk.sources.extend(sources);
        walk.ends.insert(at);
    }

    /// Where that which has this path may have been before the task's moves and copies.
    fn sources(&self, path: &str, is_private: bool, bytes: &mut usize) -> BTreeSet<String> {
        let mut sources = BTreeSet::from_iter((!is_private).then(|| path.to_owned()));
        let (mut untraced, mut traced) = (vec![(usize::MAX, path.to_owned())], FxHashSet::default());
        *bytes += weight(path);
        while let Some((before, path)) = untraced.pop().filter(|_| !self.arrivals.is_empty()) {
            for end in path.match_indices('/').map(|(slash, _)| slash).chain([path.len()]) {
                *bytes += end;
                for (turn, from) in self.arrivals.get(&path[..end]).into_iter().flatten().filter(|it| it.0 < before) {
                    let source = format!("{from}{}", &path[end..]);
                    *bytes += weight(&source);
                    if *bytes > WALK_BYTES_MAX {
                        return sources;
                    }
                    sources.insert(source.clone());
                    untraced.extend(traced.insert((*turn, source.clone())).then_some((*turn, source)));
                }
            }
        }
        sources
    }
}

fn parse(path: &str) -> Option<FsPath> {
    FsPath::root().join(path).ok()
}

fn weight(path: &str) -> usize {
    path.len() + PATH_OVERHEAD_BYTES
}
