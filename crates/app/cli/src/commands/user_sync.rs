//! `user sync`: making the registry of users follow one group of this machine's directory, which is read through NSS.
//!
//! A directory that is down may answer that it knows nobody. So nothing is changed until all has been read, and a plan that
//! would revoke many is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::CString;
use std::process::Command;

use anyhow::{Context as _, Result, bail, ensure};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use nix::unistd::{Gid, Group, User, getgrouplist};
use pactfs_client::Client;
use pactfs_types::Error;
use pactfs_types::accounts::{Account, AccountChange, check_account_name};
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
    /// Revoke even more than a tenth of all users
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
    unchanged: usize,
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
        let (revoked, good) = (plan.revoked.len(), accounts.values().filter(|it| !it.is_revoked).count());
        if revoked * 10 > good && !self.force {
            let why = format!(
                "this would revoke {revoked} of {good} users, so the directory may be down: {:.300}. If they have left, give \
                 --force, and name any who are to stay with --keep",
                output::list(&plan.revoked)
            );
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
        let group = Group::from_name(&self.from_group).context("this machine's group database failed")?;
        let group = group.with_context(|| format!("this machine has no group called {}", self.from_group))?;
        // A directory need not list a group's members, so each of our users is asked about too.
        let names = group.mem.iter().chain(accounts.keys()).cloned().chain(with_first_group(group.gid)?);
        for name in BTreeSet::from_iter(names).into_iter().filter(|name| !self.keep.contains(name)) {
            let account = accounts.get(&name);
            let Some(mut groups) = directory.groups_if_in(&name, group.gid)? else {
                plan.revoked.extend(account.filter(|it| !it.is_revoked).map(|_| name));
                continue;
            };
            if check_account_name(&name).is_err() || name == administrator {
                plan.skipped.insert(name);
                continue;
            }
            plan.skipped.extend(groups.extract_if(.., |group| check_account_name(group).is_err()));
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

impl Plan {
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
            .chain(self.skipped.iter().map(|name| format!("skip {name:?}, which cannot be a name here\n")));
        String::from_iter(lines) + &format!("{} unchanged\n", self.unchanged)
    }
}

#[derive(Default)]
struct Directory {
    group_names: BTreeMap<u32, String>,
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

    /// A group that has no name goes by its number.
    fn name_of(&mut self, id: Gid) -> Result<String> {
        if let Some(name) = self.group_names.get(&id.as_raw()) {
            return Ok(name.clone());
        }
        let found =
            Group::from_gid(id).with_context(|| format!("this machine's group database failed to look up {id}"))?;
        Ok(self.group_names.entry(id.as_raw()).or_insert(found.map_or(id.to_string(), |it| it.name)).clone())
    }
}

/// A group does not list those whose first group it is.
fn with_first_group(group: Gid) -> Result<Vec<String>> {
    let listed = Command::new("getent").arg("passwd").output().context("cannot run getent")?;
    ensure!(listed.status.success(), "`getent passwd` failed: {}", String::from_utf8_lossy(&listed.stderr));
    let member = |line: &str| match Vec::from_iter(line.split(':'))[..] {
        [name, _, _, id, ..] if id.parse() == Ok(group.as_raw()) => Some(name.to_owned()),
        _ => None,
    };
    Ok(String::from_utf8_lossy(&listed.stdout).lines().filter_map(member).collect())
}
