//! Atomic output commit: a job is *published* by one transaction, with the submitter's rights, that renames its output
//! into place and marks it published. Readers see all of the output or none of it.

use std::path::{Path, PathBuf};

use futures::{StreamExt, TryStreamExt, stream};
use pactfs_client::{Client, Files, ListedPage, Lister, Transaction};
use pactfs_job_api::JobState;
use pactfs_job_api::failpoint::failpoint;
use pactfs_job_api::job::Job;
use pactfs_job_api::record::decode_within;
use pactfs_job_api::spec::Spec;
use pactfs_job_api::win::Win;
use pactfs_types::acl::{Acl, AclChange, Acls};
use pactfs_types::coding::Coding;
use pactfs_types::op::{Answer, AttributeChange, Detail, Fields, Kind, Op, PAGE_MAX, Removal, Stat};
use pactfs_types::site::link_destination;
use pactfs_types::used_rows::digest;
use pactfs_types::wire::USER_VALUES_MAX;
use pactfs_types::{Error, ErrorKind, FsPath, Result};
use rustc_hash::FxHashSet;
use tokio::sync::{OnceCell, SetOnce};

use super::win_records::{read_machine_paths, require_records};
use super::{Ledger, bytes_in, encode, folder, persist, read_note, replaced, stat};
use crate::planning::inputs::is_absence;
use crate::planning::provenance::{InputDigest, Publication};

pub(super) const SET_GROUP_ID: u16 = 0o2000;
/// As on Linux.
const LINKS_FOLLOWED_MAX: u32 = 40;
/// Links that are judged at once share their requests.
const LINKS_AT_ONCE: usize = 64;

/// The group that a set-group-id folder would have given to the output, had that been made in place.
pub(crate) struct OutputGroup(pub String);

/// What the output would have taken from the folder that it is published in, or from the output that it replaces.
pub(crate) struct Inherited {
    pub group: Option<OutputGroup>,
    pub copies: u8,
    pub coding: Coding,
    /// Only its three digits.
    pub mode: u16,
    pub acls: Acls,
}

impl Inherited {
    /// Notes the ACLs, so that publication can tell whether the default ACL has changed since. An empty note stands for none.
    pub fn record(&self, job: &Job) -> Op {
        let note = if self.acls.is_none() { Default::default() } else { encode(&self.acls) };
        Op::WriteNote { path: job.id.work(), note }
    }
}

impl Ledger {
    /// Returns how the job ends: published, or cancelled if that came first. It commits only once `prepared` is set.
    pub async fn publish(
        &self,
        submitter: &Client,
        job: &Job,
        maps: u32,
        (inputs, read_data): (InputDigest, bool),
        prepared: &SetOnce<()>,
    ) -> Result<JobState> {
        match self.try_publish(submitter, job, maps, (inputs, read_data), prepared).await {
            Err(error) if error.kind == ErrorKind::Denied && self.renew_group(submitter, job).await? => {
                self.try_publish(submitter, job, maps, (inputs, read_data), prepared).await
            }
            published => published,
        }
    }

    /// The old output may have been given a group that only an administrator can give the new one. Returns whether to try again.
    async fn renew_group(&self, submitter: &Client, job: &Job) -> Result<bool> {
        let rehearsed =
            if job.spec.replace { persist(&self.host, || rehearse(submitter, &job.spec)).await.ok() } else { None };
        let Some(OutputGroup(group)) = &rehearsed.and_then(|it| it.group) else { return Ok(false) };
        self.transact(&self.client, |txn| async move {
            let [out] = self.look(&txn, [stat(job.id.out())]).await?;
            // The submitter could have put something else in its place.
            if !matches!(out, Some(Answer::Stat(out)) if out.kind == Kind::Dir && out.owner == job.user.name) {
                return Ok(false);
            }
            let change = AttributeChange { group: Some(group.clone()), ..Default::default() };
            txn.commit_with(vec![Op::SetAttributes { path: job.id.out(), change }]).await.map(|()| true)
        })
        .await
    }

    async fn try_publish(
        &self,
        submitter: &Client,
        job: &Job,
        maps: u32,
        (inputs, read_data): (InputDigest, bool),
        prepared: &SetOnce<()>,
    ) -> Result<JobState> {
        self.transact(submitter, |txn| async move {
            let (id, output) = (job.id, &job.spec.output);
            let parent = output.parent().expect("never the root");
            let look_above = || Op::StatFields { path: parent.clone(), follow: true, fields: Fields::Basic };
            let looks = [
                read_note(id.work()),
                stat(job.published()),
                stat(id.cancelled()),
                look_above(),
                stat(id.out()),
                stat(output.clone()),
            ];
            let (record, above, out, is_occupied) = match self.look(&txn, looks).await? {
                [_, Some(_), ..] => return Ok(JobState::Published),
                [None, ..] | [_, _, Some(_), ..] => return Ok(JobState::Cancelled),
                [Some(record), _, _, above, Some(Answer::Stat(out)), occupant] => {
                    (record, above, out, occupant.is_some())
                }
                _ => return Err(Error::not_found("a task has removed $PACTFS_OUT")),
            };
            // They are more than a transaction may read, and none is ever rewritten.
            require_records(&self.client, job, maps).await?;
            let mut step = make_way(&job.spec, is_occupied)?;
            step.push(Op::Rename { from: id.out(), to: output.clone(), replace: false });
            // The submitter could have forged it.
            let then = decode_within(bytes_in(&record), USER_VALUES_MAX).unwrap_or_default();
            let old = if is_occupied { occupant(&txn, &job.spec).await? } else { None };
            // A folder that is made only now gets the newest default ACL, and may let in those who have less by it.
            let above = match above {
                None => {
                    txn.run(Vec::from_iter(make_way(&job.spec, false)?.into_iter().chain([look_above()]))).await?.pop()
                }
                found => found,
            };
            let Some(Answer::Stat(above)) = above else { return Err(Error::unavailable("an answer is missing")) };
            let inherited = inherit_anew(&out, &then, &above.acls);
            let permissions = match &old {
                Some(old) => Some(as_folder(old, inherited.as_ref().map_or(&out.acls, |(_, acls)| acls))),
                None => inherited,
            };
            if let Some((mode, acls)) = permissions.map(|(mode, acls)| acls.barring_withdrawn(mode, &then)) {
                let (acl, group) = (Some(Box::new(AclChange::Both(acls))), old.map(|old| old.group));
                let change = AttributeChange { mode: Some(mode), group, acl, ..Default::default() };
                step.push(Op::SetAttributes { path: output.clone(), change });
            }
            if is_occupied && !job.spec.replaced_is_kept_for().is_zero() {
                step.push(Op::KeepRemoved { folder: replaced::folder_for(job, self.host.wall_clock())? });
            }
            step.push(folder(job.published(), 0o700));
            let note =
                encode(&Publication { input: job.spec.input.clone(), digest: inputs, read_data, output: out.inode });
            step.push(Op::WriteNote { path: job.published(), note });
            prepared.wait().await;
            failpoint("publishing").await;
            txn.commit_with(step).await?;
            failpoint("published").await;
            Ok(JobState::Published)
        })
        .await
    }
}

/// Tries out, in a transaction that it never commits, whether `submitter` could publish the output now.
pub(crate) async fn rehearse(submitter: &Client, spec: &Spec) -> Result<Inherited> {
    let txn = submitter.begin().await?;
    let make_output = async |is_occupied| {
        let mut step = make_way(spec, is_occupied)?;
        step.extend([Op::Mkdir { path: spec.output.clone(), parents: false, mode: None }, stat(spec.output.clone())]);
        txn.run(step).await
    };
    // Nothing is in the way of most outputs, and then one request is enough.
    let (old, mut answers) = match unless_refused(make_output(false).await)? {
        Some(answers) => (None, answers),
        None => {
            let is_occupied = txn.exists(&spec.output).await?;
            (if is_occupied { occupant(&txn, spec).await? } else { None }, make_output(is_occupied).await?)
        }
    };
    let Some(Answer::Stat(new)) = answers.pop() else {
        return Err(Error::unavailable("an answer is missing"));
    };
    let copies = old.as_ref().map_or(new.copies, |old| old.copies.max(new.copies));
    let coding = old.as_ref().map_or(new.coding, |old| old.coding.or(new.coding));
    let passes_on = old.as_ref().filter(|old| old.kind == Kind::Dir).unwrap_or(&new);
    let acls = Acls::new(Some(new.acls.access(new.mode)), passes_on.acls.default_acl().cloned());
    let group = match old {
        // Only an administrator, as the scheduler is, can give it a group that the submitter is not in.
        Some(old) if old.group != new.group || (old.mode | new.mode) & SET_GROUP_ID != 0 => {
            Some(OutputGroup(old.group))
        }
        None if new.mode & SET_GROUP_ID != 0 => Some(OutputGroup(new.group)),
        _ => None,
    };
    Ok(Inherited { group, copies, coding, mode: new.mode & 0o777 | 0o700, acls })
}

/// Fails if a link in the output would dangle, since it may stand for a result. Its target may be another task's file, or one
/// in the old output, so that is known only once all tasks have finished. If the output has links, this publishes it in a
/// transaction that it never commits, and asks where each stops. One may lead to a machine's own files.
pub(crate) async fn check_no_link_dangles(submitter: &Client, job: &Job) -> Result<()> {
    let machine_paths = OnceCell::new();
    let (now, output) = (submitter.consistent().await?, &job.spec.output);
    let (mut walk, mut rehearsal) = (OutputWalk::new(submitter, job).await?, None);
    while let Some(links) = walk.next_links(&now).await? {
        let txn = match &mut rehearsal {
            Some(txn) => txn,
            None => {
                let is_occupied = unless_refused(now.lstat(output).await)?.is_some();
                let (txn, mut step) = (submitter.begin().await?, make_way(&job.spec, is_occupied)?);
                step.push(Op::Rename { from: job.id.out(), to: output.clone(), replace: false });
                // Publication itself will say why not.
                let Some(_) = unless_refused(txn.run(step).await)? else { return Ok(()) };
                rehearsal.insert(txn)
            }
        };
        let (txn, now, machine_paths) = (&*txn, &now, &machine_paths);
        let judge = async |unpublished: FsPath, link: FsPath, end: FsPath| {
            let (at_end, through_link) = tokio::join!(now.stat(&end), now.stat(&unpublished));
            let is_there_now = unless_refused(at_end)?.is_some() || unless_refused(through_link)?.is_some();
            if is_there_now && job.spec.replace {
                return Err(Error::invalid(format!(
                    "{link:.200} is a link to {end:.200}, which publication replaces, so it would lead nowhere; \
                     copy what is to be kept of the old output"
                )));
            }
            let is_sound = match machine_paths.get_or_try_init(|| read_machine_paths(now, job)).await? {
                Some(paths) => leads_to_machine(txn, link.clone(), output, paths).await?,
                // An older worker ran some task, so only a link within the output is known to be wrong.
                None => end.below(output).is_none(),
            };
            if is_sound { Ok(()) } else { Err(dangles(&link, &end)) }
        };
        for links in links.chunks(PAGE_MAX as usize) {
            let ends = txn.run_steps(links.iter().map(|(_, link)| vec![Op::DeadEnd { path: link.clone() }]).collect());
            let mut judgements = Vec::new();
            for ((unpublished, link), end) in links.iter().cloned().zip(ends.await?) {
                if let Some(Answer::Path(end)) = unless_refused(end)?.and_then(|mut answers| answers.pop()) {
                    judgements.push(judge(unpublished, link, end));
                }
            }
            stream::iter(judgements).buffered(LINKS_AT_ONCE).try_collect::<()>().await?;
        }
    }
    Ok(())
}

/// A search of a job's unpublished output for links. Each folder is tagged with the path that it will have, unless that is too long.
struct OutputWalk {
    unlisted: Lister<Option<FsPath>>,
    /// Tasks may leave folders that even their owner cannot list. It opens them in `opening`, which it never commits.
    opened: Lister<Option<FsPath>>,
    opening: Transaction,
}

impl OutputWalk {
    async fn new(submitter: &Client, job: &Job) -> Result<Self> {
        let (mut unlisted, opened) = (Lister::new(Detail::Names), Lister::new(Detail::Names));
        unlisted.push(job.id.out(), Some(job.spec.output.clone()));
        Ok(Self { unlisted, opened, opening: submitter.begin().await? })
    }

    /// Some more links, each with its path now and once published, or nothing at the end.
    async fn next_links(&mut self, now: &Files) -> Result<Option<Vec<(FsPath, FsPath)>>> {
        let mut links = Vec::new();
        while links.is_empty() && !(self.unlisted.is_empty() && self.opened.is_empty()) {
            let mut pages = self.unlisted.next_pages(now).await?;
            let is_closed =
                |page: &mut ListedPage<_>| page.entries.as_ref().is_err_and(|it| it.kind == ErrorKind::Denied);
            let mut openings = Vec::new();
            for ListedPage { folder, tag, .. } in pages.extract_if(.., is_closed) {
                let change = AttributeChange { mode: Some(0o700), ..Default::default() };
                openings.push(vec![Op::SetAttributes { path: folder.clone(), change }]);
                self.opened.push(folder, tag);
            }
            if !openings.is_empty() {
                self.opening.run_steps(openings).await?;
            }
            pages.extend(self.opened.next_pages(&self.opening).await?);
            for ListedPage { folder, tag: published, entries } in pages {
                // The job may have ended.
                for entry in unless_refused(entries)?.unwrap_or_default() {
                    let Ok(path) = folder.join(&entry.name) else { continue };
                    let lasting = published.as_ref().and_then(|published| published.join(&entry.name).ok());
                    match entry.kind {
                        Kind::Symlink => match lasting {
                            Some(lasting) => links.push((path, lasting)),
                            None => check_leads_somewhere_now(now, &path).await?,
                        },
                        Kind::Dir => self.unlisted.push(path, lasting),
                        Kind::File | Kind::Fifo | Kind::Socket => {}
                    }
                }
            }
        }
        Ok(Some(links).filter(|links| !links.is_empty()))
    }
}

/// For a link that will lie too deep for any path, and so cannot be followed in the rehearsal.
async fn check_leads_somewhere_now(now: &Files, link: &FsPath) -> Result<()> {
    unless_refused(now.stat(link).await)?.map(drop).ok_or_else(|| {
        let name = link.name().unwrap_or_default();
        Error::invalid(format!(
            "the link {name} would have too long a path to be followed, and may lead nowhere; give the output a shorter path"
        ))
    })
}

fn dangles(link: &FsPath, end: &FsPath) -> Error {
    Error::invalid(format!(
        "{link:.200} is a link to {end:.200}, which you cannot reach in pactfs or on its task's machine, so it would lead nowhere; \
         copy the file or leave the link out. A link to a machine's file must name it in full, within the workers' --machine-folders, \
         or be among the first {} that its task's `outputs` have to older files",
        Win::DIGESTED_PATHS_MAX
    ))
}

/// Whether `path`, which dangles in pactfs, is a chain of links whose last names a file that its task's machine had.
///
/// A worker checks only the text of each link that its task made. So a path that goes on past a link to the machine, as `b` does
/// with `a -> /usr` and `b -> a/bin`, has been checked by nobody.
async fn leads_to_machine(
    files: &Files,
    mut path: FsPath,
    output: &FsPath,
    machine_paths: &FxHashSet<u64>,
) -> Result<bool> {
    for _ in 0..LINKS_FOLLOWED_MAX {
        let target = unless_refused(files.lstat(&path).await)?.and_then(|found| found.target);
        let Some((target, above)) = target.zip(path.parent()) else { break };
        let plain = PathBuf::from_iter(Path::new(&target).components());
        // A `..` that follows a name may climb out of such a link.
        if plain.iter().skip_while(|&name| name == "." || name == "..").any(|name| name == "..") {
            break;
        }
        let is_vouched_for = |it: &Path| it == "/dev/null" || machine_paths.contains(&digest(&it.to_string_lossy()));
        // The output may itself lie below one of the machine's folders.
        if !plain.starts_with(output.as_str()) && plain.ancestors().any(is_vouched_for) {
            let is_missing = |it: &Path| machine_paths.contains(&digest(&Win::missing_path(&it.to_string_lossy())));
            return Ok(!(plain.ancestors().any(is_missing) || is_missing(Win::ALL_MISSING.as_ref())));
        }
        path = if target.starts_with('/') { FsPath::root() } else { above };
        for name in link_destination(files.site().await?.as_ref(), &target).split('/') {
            path = match name {
                "" | "." => path,
                ".." => path.parent().unwrap_or(path),
                name => path.join(name)?,
            };
        }
    }
    Ok(false)
}

/// Gives nothing for an error that trying again would not mend.
pub(crate) fn unless_refused<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if !error.kind.ends_transaction() => Ok(None),
        result => result.map(Some),
    }
}

fn make_way(spec: &Spec, occupied: bool) -> Result<Vec<Op>> {
    let path = spec.output.clone();
    match (occupied, spec.replace) {
        (true, true) => Ok(vec![Op::Remove { path, what: Removal::Tree }]),
        (true, false) => Err(Error::exists(format!("the output {path} exists; remove it, or set `replace = true`"))),
        (false, _) => Ok(vec![Op::Mkdir { path: path.parent().expect("never the root"), parents: true, mode: None }]),
    }
}

/// What is at the output's path. A link has no mode of its own, so its target stands for it. But anyone can link to
/// anything, so the target's group and ACLs are not taken over, and the link's group gets no more than others do.
async fn occupant(files: &Files, spec: &Spec) -> Result<Option<Stat>> {
    let own = files.lstat(&spec.output).await?;
    let without_acls = |target: Stat| Stat { mode: target.plain_mode(), acls: Acls::NONE, ..target };
    match files.stat(&spec.output).await.map(|it| if own.kind == Kind::Symlink { without_acls(it) } else { it }) {
        Ok(target) if target.group == own.group => Ok(Some(target)),
        Ok(target) => {
            Ok(Some(Stat { mode: target.mode & 0o707 | (target.mode & 0o7) << 3, group: own.group, ..target }))
        }
        Err(error) if is_absence(&error) => Ok(None),
        Err(error) => Err(error),
    }
}

/// If the default ACL above the output has changed since `out` inherited `then`, those whom it no longer names must not get in.
fn inherit_anew(out: &Stat, then: &Acls, above: &Acls) -> Option<(u16, Acls)> {
    (above.default_acl() != then.default_acl()).then(|| {
        // Whomever a task has kept out stays out.
        let most = if out.acls == *then { out.mode } else { out.plain_mode() };
        above.bequest(Kind::Dir, most).unwrap_or((out.plain_mode(), Acls::NONE))
    })
}

/// The mode and the ACLs that an output takes from what it replaces. Whoever could read a file may enter the folder in its place,
/// which keeps the default ACL of `own`.
fn as_folder(old: &Stat, own: &Acls) -> (u16, Acls) {
    if old.kind == Kind::Dir {
        return (old.mode, old.acls.clone());
    }
    let entering = |bits: u16| bits & 0o666 | (bits & 0o444) >> 2;
    let mut access = old.acls.access(old.mode);
    access.named.values_mut().for_each(|rights| *rights = entering(*rights));
    let access = Acl { group: entering(access.group), ..access };
    (entering(old.mode), Acls::new(Some(access), own.default_acl().cloned()))
}
