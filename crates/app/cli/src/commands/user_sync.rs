//! `user sync`: making the registry of users follow one group of this machine's directory, which is read through NSS.
//!
//! A directory that is down may answer that it knows nobody. So nothing is changed until all has been read, and a plan that
//! would revoke many, or take many out of groups that have vanished, is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CString;
use std::process::Command;

use anyhow::{Context as _, Result, bail, ensure};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use nix::unistd::{Gid, User, getgrouplist};
use pactfs_client::Client;
use pactfs_host::LocalGroup;
use pactfs_types::Error;
use pactfs_types::accounts::{Account, AccountChange, GROUPS_MAX, check_account_name};
use serde::Serialize;

use super::registry::{describe_groups, try_change, users};
use crate::context::Context;
use crate::output;

const CHANGES_AT_ONCE: usize = 32;

#[derive(Args)]
#[command(after_help = "\
Example:
  pactfs user sync --from-group pactfs-users --keep prometheus --dry-run

It issues no key. A new user can work at once on a mount with --all-users, and `pactfs user add NAME --out FILE` writes a file
for anywhere else.")]
pub struct SyncArgs {
    /// This machine's accounts in this group are to be the cluster's users, with the groups that they have here
    #[arg(long, value_name = "GROUP")]
    from_group: String,
    /// Leave this user alone
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    keep: Vec<String>,
    /// Say what would be done, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Go on although the directory seems to be down
    #[arg(long)]
    force: bool,
    /// Let in again those in the group who are revoked. Their old keys stay void
    #[arg(long)]
    readmit: bool,
}

#[derive(Default, Serialize)]
struct Plan {
    added: Vec<Member>,
    updated: Vec<Member>,
    revoked: Vec<String>,
    /// In the group, but revoked.
    left_revoked: Vec<String>,
    /// Accounts and groups whose names pactfs cannot use.
    skipped: BTreeSet<String>,
    /// Users who are in more groups than pactfs allows. They join none.
    in_too_many_groups: Vec<String>,
    unchanged: usize,
    /// Users who are in a group that the directory no longer has at all.
    #[serde(skip)]
    in_vanished_groups: Vec<String>,
}

#[derive(Serialize)]
struct Member {
    name: String,
    groups: Vec<String>,
}

impl SyncArgs {
    pub async fn run(self, context: &Context, client: &Client) -> Result<()> {
        let (accounts, administrator) = (users(client).await?, context.config()?.credentials.identity()?.name);
        let plan = self.plan(&accounts, &administrator)?;
        let good = accounts.values().filter(|it| !it.is_revoked).count();
        if let Some(why) = plan.sign_of_outage(good).filter(|_| !self.force) {
            ensure!(self.dry_run, "nothing was changed, since {why}");
            output::note(format!("pactfs: without --dry-run it is refused, since {why}"));
        }
        if self.dry_run {
            return context.report(&plan, || plan.describe() + "Nothing was changed");
        }
        plan.carry_out(client, &accounts).await?;
        context.announce(&plan, || plan.describe())
    }

    fn plan(&self, accounts: &BTreeMap<String, Account>, administrator: &str) -> Result<Plan> {
        let (mut plan, mut directory) = (Plan::default(), Directory::default());
        let group = LocalGroup::named(&self.from_group).context("this machine's group database failed")?;
        let group = group.with_context(|| format!("this machine has no group called {}", self.from_group))?;
        // A directory need not list a group's members, so each of our users is asked about too.
        let names = group.members.iter().chain(accounts.keys()).cloned().chain(further_members(group.id)?);
        for name in BTreeSet::from_iter(names).into_iter().filter(|name| !self.keep.contains(name)) {
            let account = accounts.get(&name);
            let Some(mut groups) = directory.groups_if_in(&name, group.id.into())? else {
                plan.revoked.extend(account.filter(|it| !it.is_revoked).map(|_| name));
                continue;
            };
            if check_account_name(&name).is_err() || name == administrator {
                plan.skipped.insert(name);
                continue;
            }
            let former = account.filter(|it| !it.is_revoked).map_or(&[][..], |it| &it.groups);
            if check_account_name(&groups[0]).is_err() {
                // The next one may be a group that everybody is in, which would then read all that is meant for the first.
                groups.insert(0, group_of_one(&name));
            }
            plan.skipped.extend(groups.extract_if(.., |group| check_account_name(group).is_err()));
            let vanished =
                directory.vanished(former.iter().filter(|it| !groups.contains(it) && **it != group_of_one(&name)))?;
            plan.in_vanished_groups.extend((!vanished.is_empty()).then(|| name.clone()));
            // Only its name has gone, perhaps for a moment. `--force` says that it is for good, or no later run would pass.
            if let Some(first) = former.first().filter(|it| vanished.contains(it) && is_number(&groups[0]))
                && !self.force
            {
                groups[0].clone_from(first);
            }
            if groups.len() > GROUPS_MAX {
                plan.in_too_many_groups.push(name.clone());
                if former.is_empty() {
                    continue;
                }
                let first = groups[0].clone();
                groups.retain(|group| *group == first || former.contains(group));
                groups.truncate(GROUPS_MAX);
            }
            match account {
                Some(account) if account.is_revoked && !self.readmit => plan.left_revoked.push(name),
                Some(Account { is_revoked: true, .. }) | None => plan.added.push(Member { name, groups }),
                Some(account) if account.groups == groups => plan.unchanged += 1,
                Some(_) => plan.updated.push(Member { name, groups }),
            }
        }
        Ok(plan)
    }
}

/// A first group that only this user is in. The user's own name may be that of a shared group.
fn group_of_one(user: &str) -> String {
    if user.len() <= 58 {
        format!("{user}@alone")
    } else {
        format!("{:.32}@alone", blake3::hash(user.as_bytes()).to_hex())
    }
}

fn is_number(group: &str) -> bool {
    group.parse::<u32>().is_ok()
}

impl Plan {
    fn sign_of_outage(&self, users: usize) -> Option<String> {
        let (revoked, moved) = (self.revoked.len(), self.in_vanished_groups.len());
        if revoked * 10 > users {
            Some(format!(
                "this would revoke {revoked} of {users} users, so the directory may be down: {:.300}. If they have left, give \
                 --force, and name any who are to stay with --keep",
                output::list(&self.revoked)
            ))
        } else if moved > 1 && moved * 10 > users {
            Some(format!(
                "{moved} of {users} users are in groups that this machine no longer knows, so the directory may be down: \
                 {:.300}. If those groups have been removed or renamed, give --force",
                output::list(&self.in_vanished_groups)
            ))
        } else {
            None
        }
    }

    async fn carry_out(&self, client: &Client, accounts: &BTreeMap<String, Account>) -> Result<()> {
        let admitted =
            self.added.iter().chain(&self.updated).map(|it| (&it.name, AccountChange::Admit(it.groups.clone())));
        let changes = self.revoked.iter().map(|name| (name, AccountChange::Revoke)).chain(admitted);
        let make = async |(name, change): (&String, AccountChange)| {
            if try_change(client, name, accounts.get(name), change.clone()).await?.is_some() {
                return Ok(());
            }
            // The change that came first may be an earlier copy of this one.
            match (users(client).await?.remove(name), change) {
                (Some(now), AccountChange::Revoke) if now.is_revoked => Ok(()),
                (Some(now), AccountChange::Admit(groups)) if !now.is_revoked && now.groups == groups => Ok(()),
                _ => bail!("somebody else changed {name} meanwhile"),
            }
        };
        let made = stream::iter(changes).map(make).buffer_unordered(CHANGES_AT_ONCE).try_collect().await;
        made.map_err(|error| {
            Error::unknown(format!("some users may have been changed; run this again: {error:#}")).into()
        })
    }

    fn describe(&self) -> String {
        let member = |verb, it: &Member| format!("{verb} {}, in {}\n", it.name, describe_groups(&it.groups));
        let lines = (self.added.iter().map(|it| member("add", it)))
            .chain(self.updated.iter().map(|it| member("update", it)))
            .chain(self.revoked.iter().map(|name| format!("revoke {name}\n")))
            .chain(self.left_revoked.iter().map(|name| format!("leave {name} revoked; --readmit lets them in again\n")))
            .chain(
                self.in_too_many_groups
                    .iter()
                    .map(|name| format!("add {name} to no group, since a user can be in at most {GROUPS_MAX}\n")),
            )
            .chain(self.skipped.iter().map(|name| format!("skip {name:?}, which cannot be a name here\n")));
        String::from_iter(lines) + &format!("{} unchanged\n", self.unchanged)
    }
}

#[derive(Default)]
struct Directory {
    group_names: BTreeMap<u32, String>,
    has_group: BTreeMap<String, bool>,
}

impl Directory {
    /// An account's groups, its own first and the rest by name. `None` if there is no such account in `group`.
    fn groups_if_in(&mut self, name: &str, group: Gid) -> Result<Option<Vec<String>>> {
        let failed = || format!("this machine's user database failed to look up {name}");
        // Some directories ignore case. A mount goes by the spelling that they give.
        let Some(user) = User::from_name(name).with_context(failed)?.filter(|it| it.name == name) else {
            return Ok(None);
        };
        let ids = getgrouplist(&CString::new(name)?, user.gid).with_context(failed)?;
        if !ids.contains(&group) {
            return Ok(None);
        }
        let first = self.name_of(user.gid)?;
        let rest = ids.into_iter().map(|id| self.name_of(id)).collect::<Result<BTreeSet<_>>>()?;
        Ok(Some([first.clone()].into_iter().chain(rest.into_iter().filter(|it| *it != first)).collect()))
    }

    /// Those of these groups that this machine does not know.
    fn vanished<'a>(&mut self, groups: impl Iterator<Item = &'a String>) -> Result<Vec<&'a String>> {
        let mut vanished = Vec::new();
        for name in groups.filter(|name| !is_number(name)) {
            if !self.has_group.contains_key(name) {
                let found = LocalGroup::named(name)
                    .with_context(|| format!("this machine's group database failed to look up {name}"))?;
                self.has_group.insert(name.clone(), found.is_some());
            }
            vanished.extend((!self.has_group[name]).then_some(name));
        }
        Ok(vanished)
    }

    /// A group that has no name goes by its number.
    fn name_of(&mut self, id: Gid) -> Result<String> {
        if let Some(name) = self.group_names.get(&id.as_raw()) {
            return Ok(name.clone());
        }
        let found = LocalGroup::with_id(id.as_raw())
            .with_context(|| format!("this machine's group database failed to look up {id}"))?;
        Ok(self.group_names.entry(id.as_raw()).or_insert(found.map_or(id.to_string(), |it| it.name)).clone())
    }
}

/// A group does not list those whose first group it is. And a large one may be split over several lines with one number.
fn further_members(group: u32) -> Result<Vec<String>> {
    let mut members = Vec::new();
    for (database, id_field, names_field) in [("passwd", 3, 0), ("group", 2, 3)] {
        let listed = Command::new("getent").arg(database).output().context("cannot run getent")?;
        ensure!(listed.status.success(), "`getent {database}` failed: {}", String::from_utf8_lossy(&listed.stderr));
        for line in String::from_utf8_lossy(&listed.stdout).lines() {
            let fields = Vec::from_iter(line.split(':'));
            if fields.len() > 3 && fields[id_field].parse() == Ok(group) {
                members.extend(fields[names_field].split_terminator(',').map(str::to_owned));
            }
        }
    }
    Ok(members)
}
