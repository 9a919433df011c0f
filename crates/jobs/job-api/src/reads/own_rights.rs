//! Telling whether a job alone has changed who may read at a path in a named snapshot.
//!
//! That is decided by today's permissions of the inodes that the path passes in the snapshot, and by whether those are still within
//! the user's reach. So the path is walked there, and each inode is then found wherever it is today.
//!
//! The job's own changes lead on from the rights that it began with. So they explain nothing of a task that has met others.

use std::collections::{HashMap, HashSet};

use pactfs_client::{Look, rights_digest, rights_probe};
use pactfs_types::op::{Answer, Op, Rights, Step, StepResult};
use pactfs_types::site::{SITE_SETTING, SiteSetting, link_destination};
use pactfs_types::{ErrorKind, FsPath, InodeId, Position, Result};

use super::digests::{Ask, Digest, answers, each, missing};
use super::permissions::attributes;
use super::rows::JobRows;

const LINKS_FOLLOWED_MAX: u32 = 40;

impl JobRows {
    /// Where the job alone has changed the rights at a path that a task read in a snapshot, this moves the expected answer on to
    /// the present one.
    pub(super) async fn follow_own_rights(&mut self, now: &impl Ask, pinned: (&impl Ask, Position)) -> Result<()> {
        let seen = Vec::from_iter(self.carried.iter().filter(|it| matches!(it.0, Look::SnapshotRights(..))).cloned());
        if seen.is_empty() {
            return Ok(());
        }
        let own = HashSet::<_>::from_iter(self.attributes.own_changes().into_iter().map(|row| row.inode));
        let looks = Vec::from_iter(seen.iter().map(|(look, _)| look).filter(|_| !own.is_empty()));
        let present = answers(now, &looks, None).await?;
        for ((look, then), answer) in seen.into_iter().zip(present) {
            let way = match &look {
                Look::SnapshotRights(name, path) if answer != then => walk(&Snapshot { files: now, name }, path).await,
                _ => continue,
            };
            let way = match way {
                Ok(Some(way)) => way,
                Err(error) if error.kind.ends_transaction() => return Err(error),
                _ => continue,
            };
            let is_touched = way.passed.iter().any(|(inode, _)| own.contains(inode));
            if is_touched && self.has_alone_changed(&way, then, now, pinned).await? {
                self.carried.remove(&(look.clone(), then));
                self.carried.insert((look, answer));
            }
        }
        Ok(())
    }

    /// Whether the rights that a task has `met` are those of the job's start, each inode was within reach then and is so now, and
    /// nobody else has changed its attributes.
    async fn has_alone_changed(
        &self,
        Way { passed, end, rest }: &Way,
        met: Digest,
        now: &impl Ask,
        pinned: (&impl Ask, Position),
    ) -> Result<bool> {
        let Some((then, today)) = locate(pinned.0, passed).await?.zip(locate(now, passed).await?) else {
            return Ok(false);
        };
        // The named snapshot can only refuse more than the job's own does. So if the answers agree, the task met no later change.
        let place = passed.iter().rposition(|(_, path)| path == end).map(|index| &then[index]);
        let Some(Ok(path)) = place.map(|place| rest.iter().try_fold(place.clone(), |path, name| path.join(name)))
        else {
            return Ok(false);
        };
        if rights_digest(&pinned.0.ask(rights_probe(&path).into()).await?)? != met.0 {
            return Ok(false);
        }
        let present = attributes(now, &today).await?;
        Ok(self.first_with_new_attributes(now, pinned, &then, &present, 0).await?.is_none())
    }
}

struct Snapshot<'a, F> {
    files: &'a F,
    name: &'a str,
}

impl<F: Ask> Ask for Snapshot<'_, F> {
    fn ask(&self, steps: Vec<Step>) -> impl Future<Output = Result<Vec<StepResult>>> + Send {
        self.files.ask_at(self.name, steps)
    }
}

async fn one(files: &impl Ask, op: Op) -> Result<Result<Answer, ErrorKind>> {
    each(files, vec![op]).await?.pop().ok_or_else(missing)
}

/// How far a path leads: to its end, or to a folder that is closed.
struct Way {
    passed: Vec<(InodeId, FsPath)>,
    /// That of one of them.
    end: FsPath,
    /// The names that lie behind a closed folder.
    rest: Vec<String>,
}

/// Gives nothing if anything but a closed folder stops it.
async fn walk(files: &impl Ask, path: &FsPath) -> Result<Option<Way>> {
    let (mut at, mut passed, mut links_followed) = (FsPath::root(), vec![(InodeId::ROOT, FsPath::root())], 0);
    let mut names = Vec::from_iter(path.as_str().rsplit('/').map(str::to_owned));
    while let Some(name) = names.pop() {
        let next = match &*name {
            "" | "." => continue,
            ".." => {
                at = at.parent().unwrap_or(at);
                continue;
            }
            name => at.join(name)?,
        };
        let Ok(Answer::Stat(stat)) = one(files, Op::Stat { path: next.clone(), follow: false }).await? else {
            let rights = Rights { read: false, write: false, execute: true, own: false };
            let entered = one(files, Op::CheckRights { path: at.clone(), rights }).await?;
            let rest = std::iter::once(name).chain(names.into_iter().rev()).filter(|name| !matches!(&**name, "" | "."));
            return Ok(matches!(entered, Err(ErrorKind::Denied)).then(|| Way {
                passed,
                end: at,
                rest: rest.collect(),
            }));
        };
        passed.push((stat.inode, next.clone()));
        let Some(target) = stat.target else {
            at = next;
            continue;
        };
        links_followed += 1;
        if links_followed > LINKS_FOLLOWED_MAX {
            return Ok(None);
        }
        let mut site = None;
        if target.starts_with('/') {
            let Ok(Answer::Note(note)) = one(files, Op::ReadNote { path: SITE_SETTING.parse()? }).await? else {
                return Ok(None);
            };
            (at, site) = (FsPath::root(), SiteSetting::from_note(Ok(note))?.map(|setting| setting.site));
        }
        names.extend(link_destination(site.as_ref(), &target).rsplit('/').map(str::to_owned));
    }
    Ok(Some(Way { passed, end: at, rest: Vec::new() }))
}

/// Where the inodes that a [`walk`] has passed are. Gives nothing if one has gone, or is out of reach.
async fn locate(files: &impl Ask, passed: &[(InodeId, FsPath)]) -> Result<Option<Vec<FsPath>>> {
    let (mut places, mut by_old_path) = (Vec::new(), HashMap::<_, FsPath>::new());
    for (inode, path) in passed {
        // Only what has itself been moved can be found by its inode.
        let mut place = match path.parent().and_then(|parent| by_old_path.get(&parent)).zip(path.name()) {
            Some((folder, name)) => folder.join(name).unwrap_or_else(|_| path.clone()),
            None => path.clone(),
        };
        let found = one(files, Op::Stat { path: place.clone(), follow: false }).await?;
        if !matches!(found, Ok(Answer::Stat(stat)) if stat.inode == *inode) {
            let finding = Op::Find { inode: *inode, seen_at: place };
            let Ok(Answer::Path(found)) = one(files, finding).await? else { return Ok(None) };
            place = found;
        }
        by_old_path.insert(path.clone(), place.clone());
        places.push(place);
    }
    Ok(Some(places))
}
