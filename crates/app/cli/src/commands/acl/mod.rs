//! `setfacl` and `getfacl`, which take and print what Linux's programs of those names do.

mod edits;

use std::fmt::Write;

use anyhow::{Result, bail, ensure};
use clap::{ArgGroup, Args};
use pactfs_client::Files;
use pactfs_types::acl::{Acl, AclChange, rights_text};
use pactfs_types::op::{Answer, AttributeChange, Fields, Kind, Op, Stat};
use pactfs_types::{Error, ErrorKind, FsPath, InodeId};
use serde_json::{Value, json};

use self::edits::{Edits, parse_entries};
use super::inspect::At;
use crate::context::{Context, joined_socket, refuse_under_transaction};
use crate::output;
use crate::walk::walk_published;

const CHANGES_AT_ONCE: usize = 1024;

#[derive(Args)]
#[command(after_help = "\
Examples:
  pactfs setfacl -R -m g:imaging:rX,d:g:imaging:rX /lab/run7   # what is there, and what will be made
  pactfs setfacl -R -x g:imaging,d:g:imaging /lab/run7

An entry is u:USER:RIGHTS, g:GROUP:RIGHTS, m::RIGHTS for the mask, or u::, g:: or o:: and RIGHTS for the owner, the file's
group and everybody else. After d: it is one of a folder's default ACL. RIGHTS are some of rwx, or - for none. X is x for
folders and programs only. Removals are made first.")]
#[command(group = ArgGroup::new("edit").required(true).multiple(true))]
pub struct SetfaclArgs {
    /// Add or change these entries
    #[arg(short, long, value_name = "SPEC", group = "edit")]
    modify: Vec<String>,
    /// Remove these entries, which are given without rights
    #[arg(short = 'x', long, value_name = "SPEC", group = "edit")]
    remove: Vec<String>,
    /// Remove all that the mode does not say, and the default ACL
    #[arg(short = 'b', long, group = "edit")]
    remove_all: bool,
    /// Remove the default ACL
    #[arg(short = 'k', long, group = "edit")]
    remove_default: bool,
    /// Take every entry to be of the default ACL
    #[arg(short, long)]
    default: bool,
    /// Leave the mask as it is. Otherwise it comes to allow all that the entries give
    #[arg(short, long)]
    no_mask: bool,
    /// Change whole trees, in one transaction. No symbolic link in them is followed
    #[arg(short = 'R', long, short_alias = 'r')]
    recursive: bool,
    /// Use as many transactions as it takes, and go on past what you may not change
    #[arg(long, requires = "recursive")]
    steps: bool,
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<FsPath>,
}

/// Something that a command was given, or has found below that.
struct Found {
    path: FsPath,
    stat: Stat,
    is_given: bool,
}

/// Each folder comes before what it holds. Symbolic links below the `paths` are left out, and so are drafts, which must
/// stay private. `files` must be consistent.
async fn find(files: &Files, paths: &[FsPath], is_recursive: bool, mut visit: impl FnMut(Found)) -> Result<(), Error> {
    for path in paths {
        let stat = files.stat_fields(path, true, Fields::Basic).await?;
        let is_tree = is_recursive && stat.kind == Kind::Dir;
        visit(Found { path: path.clone(), stat, is_given: true });
        let mut joined = Ok(());
        if is_tree {
            walk_published(files, path, Fields::Basic, |folder, entry| {
                match (folder.path.join(&entry.name), entry.stat) {
                    (Ok(path), Some(stat)) if stat.kind != Kind::Symlink => {
                        visit(Found { path, stat, is_given: false })
                    }
                    (Ok(_), _) => {}
                    (Err(error), _) => joined = Err(error),
                }
            })
            .await?;
        }
        joined?;
    }
    Ok(())
}

impl SetfaclArgs {
    pub async fn run(self, context: &Context, files: &Files) -> Result<()> {
        let edits = &self.edits()?;
        if !self.recursive && edits.entries.iter().any(|it| it.is_default) {
            for path in &self.paths {
                let is_folder = files.stat_fields(path, true, Fields::Basic).await?.kind == Kind::Dir;
                ensure!(
                    is_folder,
                    Error::not_a_directory(format!("{path} is not a folder, so it can have no default ACL"))
                );
            }
        }
        let changed = match self.steps {
            true => self.change_in_steps(files, edits).await?,
            false => match files.atomically(|files| self.change_at_once(files, edits)).await {
                Err(error) if self.recursive && (error.is_too_large() || error.message.contains("split the work")) => {
                    bail!(Error::invalid("that is too much for one transaction, and nothing was changed; add --steps"))
                }
                changed => changed?,
            },
        };
        if context.json { context.announce(&json!({"changed": changed}), String::new) } else { Ok(()) }
    }

    fn edits(&self) -> Result<Edits> {
        let mut entries = Vec::new();
        for (text, has_rights) in
            self.remove.iter().map(|it| (it, false)).chain(self.modify.iter().map(|it| (it, true)))
        {
            entries.extend(parse_entries(text, has_rights)?);
        }
        entries.iter_mut().for_each(|entry| entry.is_default |= self.default);
        Ok(Edits {
            removes_extended: self.remove_all,
            removes_default: self.remove_default,
            keeps_mask: self.no_mask,
            entries,
        })
    }

    async fn change_at_once(&self, files: Files, edits: &Edits) -> Result<usize, Error> {
        let mut changes = Vec::new();
        find(&files, &self.paths, self.recursive, |found| changes.extend(change_of(edits, found))).await?;
        // A folder may be closed to its owner, and so must come after what it holds.
        changes.reverse();
        // A failure must leave nothing in a transaction that goes on.
        let at_once = if joined_socket().is_some() { usize::MAX } else { CHANGES_AT_ONCE };
        for some in changes.chunks(at_once) {
            files.run(some.to_vec()).await?;
        }
        Ok(changes.len())
    }

    /// Each step looks again at what one walk has found, so it undoes nothing that others have changed since.
    async fn change_in_steps(&self, files: &Files, edits: &Edits) -> Result<usize> {
        refuse_under_transaction("`setfacl --steps`")?;
        let mut pending = Vec::new();
        let note = |found: Found| {
            let place = (found.path.clone(), found.stat.inode, found.is_given);
            pending.extend(change_of(edits, found).map(|_| place));
        };
        find(&files.consistent().await?, &self.paths, true, note).await?;
        pending.reverse();
        let (mut changed, mut refused, mut first_refusal) = (0, 0, None);
        for some in pending.chunks(CHANGES_AT_ONCE) {
            let results = match files.atomically(|files| change_again(files, edits, some)).await {
                Err(error) if changed > 0 => {
                    bail!(Error::unknown(format!("{changed} were changed, and then: {error}")))
                }
                results => results?,
            };
            for result in results {
                *(if result.is_ok() { &mut changed } else { &mut refused }) += 1;
                first_refusal = first_refusal.or(result.err());
            }
        }
        match first_refusal {
            None => Ok(changed),
            Some(error) if changed == 0 => Err(error.into()),
            Some(error) => bail!(Error::unknown(format!("{changed} were changed, but {refused} were not: {error}"))),
        }
    }
}

/// Nothing if it is as the edits would leave it.
fn change_of(edits: &Edits, Found { path, stat, is_given }: Found) -> Option<Op> {
    let (mode, acls) = edits.apply(stat.kind == Kind::Dir, stat.mode, &stat.acls);
    ((mode, &acls) != (stat.mode, &stat.acls)).then(|| {
        let acl = Some(Box::new(AclChange::Both(acls)));
        Op::SetAttributes {
            path,
            change: AttributeChange { mode: Some(mode), acl, of_link: !is_given, ..Default::default() },
        }
    })
}

/// A result for each that needs a change. One whose path has come to lead elsewhere, as by a planted link, is refused.
async fn change_again(
    files: Files,
    edits: &Edits,
    some: &[(FsPath, InodeId, bool)],
) -> Result<Vec<Result<(), Error>>, Error> {
    let look = |(path, _, is_given): &(FsPath, _, bool)| {
        vec![Op::StatFields { path: path.clone(), follow: *is_given, fields: Fields::Basic }]
    };
    let (mut steps, mut results) = (Vec::new(), Vec::new());
    for ((path, inode, is_given), seen) in
        some.iter().cloned().zip(files.run_steps(some.iter().map(look).collect()).await?)
    {
        match seen.map(|mut answers| answers.pop()) {
            Ok(Some(Answer::Stat(stat))) if stat.inode == inode => {
                steps.extend(change_of(edits, Found { path, stat, is_given }).map(|op| vec![op]));
            }
            Err(error) if error.kind != ErrorKind::NotFound => results.push(Err(error)),
            _ => results.push(Err(Error::not_found(format!("{path} was moved or removed meanwhile; run this again")))),
        }
    }
    results.extend(files.run_steps(steps).await?.into_iter().map(|result| result.map(drop)));
    Ok(results)
}

#[derive(Args)]
#[command(after_help = "Example:\n  pactfs getfacl /lab/run7")]
pub struct GetfaclArgs {
    /// Print those of whole trees. No symbolic link in them is followed
    #[arg(short = 'R', long, short_alias = 'r')]
    recursive: bool,
    /// Leave out the name, the owner and the group
    #[arg(short = 'c', long)]
    omit_header: bool,
    #[command(flatten)]
    at: At,
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<FsPath>,
}

impl GetfaclArgs {
    pub async fn run(self, context: &Context, files: &Files) -> Result<()> {
        let (files, mut printed) = (self.at.of(files).consistent().await?, Vec::new());
        let show = |Found { path, stat, .. }| {
            let shown = context.render(&as_json(&path, &stat), || self.as_text(&path, &stat));
            printed.push((path, shown));
        };
        find(&files, &self.paths, self.recursive, show).await?;
        if self.recursive {
            printed.sort_by(|(a, _), (b, _)| a.names().cmp(b.names()));
        }
        let printed = printed.into_iter().map(|it| it.1).collect::<Result<Vec<_>>>()?;
        output::print(&printed.join(if context.json { "\n" } else { "" }))
    }

    fn as_text(&self, path: &FsPath, stat: &Stat) -> String {
        let mut text = String::new();
        if !self.omit_header {
            let name = if path.is_root() { "." } else { &path.as_str()[1..] };
            let (name, owner, group) = (quoted(name, ""), quoted(&stat.owner, " "), quoted(&stat.group, " "));
            _ = write!(text, "# file: {name}\n# owner: {owner}\n# group: {group}\n");
            if stat.mode > 0o777 {
                let flag = |(at, letter): (usize, char)| if stat.mode & (0o4000_u16 >> at) == 0 { '-' } else { letter };
                _ = writeln!(text, "# flags: {}", String::from_iter("sst".char_indices().map(flag)));
            }
        }
        for (prefix, acl) in [("", Some(&stat.acls.access(stat.mode))), ("default:", stat.acls.default_acl())] {
            for (tag, name, rights, effective) in acl.into_iter().flat_map(masked_entries) {
                let remark = if effective == rights { String::new() } else { format!("\t#effective:{effective}") };
                _ = writeln!(text, "{prefix}{tag}:{}:{rights}{remark}", quoted(name, " "));
            }
        }
        text + "\n"
    }
}

/// Each entry's tag, name and rights, and what the mask leaves of those.
fn masked_entries(acl: &Acl) -> impl Iterator<Item = (&'static str, &str, String, String)> {
    acl.entries().map(|(tag, name, rights)| {
        let mask = acl.mask.filter(|_| tag == "group" || !name.is_empty()).unwrap_or(0o7);
        (tag, name, rights_text(rights), rights_text(rights & mask))
    })
}

/// As getfacl(1) writes a name: with line ends, and any of `others`, in octal.
fn quoted(name: &str, others: &str) -> String {
    let quote = |it: char| match it {
        '\\' => "\\\\".to_owned(),
        _ if matches!(it, '\n' | '\r') || others.contains(it) => format!("\\{:03o}", u32::from(it)),
        _ => it.into(),
    };
    name.chars().map(quote).collect()
}

fn as_json(path: &FsPath, stat: &Stat) -> Value {
    let entries = |acl: Option<&Acl>| {
        let describe = |(tag, name, rights, effective): (_, &str, _, _)| json!({"tag": tag, "name": (!name.is_empty()).then_some(name), "rights": rights, "effective": effective});
        Vec::from_iter(acl.into_iter().flat_map(masked_entries).map(describe))
    };
    let (access, default) = (entries(Some(&stat.acls.access(stat.mode))), entries(stat.acls.default_acl()));
    json!({"path": path, "owner": stat.owner, "group": stat.group, "mode": stat.mode, "access": access, "default": default})
}
