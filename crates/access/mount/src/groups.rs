//! The numbers by which a mount shows the cluster's users and groups.
//!
//! `cp -p` changes a copy's group only if its number differs from the original's, and `find -user` goes by numbers too. So
//! two names must never share one. A name that this machine does not know gets a *stand-in*, and a `chown` to that number
//! means that name.
//!
//! A user namespace hides ACLs. It may also have only one group, and the kernel refuses to change a file of any other. The
//! middle digit of a mode then means the user's usual group alone, both when it is shown and when a copy is given it.

use std::io;
use std::ops::Range;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use nix::unistd::User;
use pactfs_host::LocalGroup;
use pactfs_types::acl::{AclChange, Acls, Permissions};
use pactfs_types::op::Stat;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// They fit in a `ustar` header, and lie above the numbers that sites usually give out.
pub const STAND_INS: Range<u32> = 2_000_000..1 << 21;
/// A mount lasts long enough for accounts to come and go.
const NUMBER_TIME: Duration = Duration::from_secs(60);

pub struct GroupIds {
    /// The group that the user's new files get. It shows as `ours`, unless this machine knows it and we are asked to say so.
    usual: Option<String>,
    ours: u32,
    is_usual_always_ours: bool,
    pub has_one_number: bool,
    /// See [`groups_of_task_account`].
    of_account: Vec<(String, u32)>,
    table: Mutex<Table>,
}

/// The same for users. `setfacl` writes back all the entries that it has read, so no two may share a number.
pub struct UserIds(Mutex<Table>);

struct Table {
    look_up: fn(&str) -> Option<u32>,
    /// What this machine has said of a name, and when.
    known: FxHashMap<String, (Option<u32>, Instant)>,
    stand_ins: FxHashMap<u32, String>,
}

impl Table {
    fn new(look_up: fn(&str) -> Option<u32>) -> Mutex<Self> {
        Mutex::new(Self { look_up, known: FxHashMap::default(), stand_ins: FxHashMap::default() })
    }

    /// A name whose lookup fails gets a stand-in, which leads back to it.
    fn known(&mut self, name: &str) -> Option<u32> {
        if let Some(&(number, _)) = self.known.get(name).filter(|(_, asked_at)| asked_at.elapsed() < NUMBER_TIME) {
            return number;
        }
        let number = name.parse().ok().or_else(|| (self.look_up)(name));
        self.known.insert(name.to_owned(), (number, Instant::now()));
        number
    }

    /// It is the same on every mount, unless two names' hashes collide.
    fn stand_in(&mut self, name: &str) -> u32 {
        let hash = xxhash_rust::xxh3::xxh3_64(name.as_bytes()) % STAND_INS.len() as u64;
        let mut numbers = STAND_INS.start + hash as u32..;
        let is_its = |number: &u32| *self.stand_ins.entry(*number).or_insert_with(|| name.to_owned()) == name;
        numbers.find(is_its).expect("numbers outlast memory")
    }
}

/// The user's groups but the first, with the numbers by which a task's account is in them. So `cp -p` keeps a group on the
/// worker's own disk too. They are stand-ins, which give the account no right to the worker's files.
pub fn groups_of_task_account(user: &pactfs_types::User) -> Vec<(String, u32)> {
    let mut table = Table::new(|_| None).into_inner();
    let others = user.groups.iter().filter(|group| *group != user.primary_group());
    others.map(|group| (group.clone(), table.stand_in(group))).collect()
}

impl Default for UserIds {
    fn default() -> Self {
        Self(Table::new(|name| Some(User::from_name(name).ok()??.uid.into())))
    }
}

impl UserIds {
    pub fn known(&self, name: &str) -> Option<u32> {
        self.0.lock().known(name)
    }

    pub fn stand_in(&self, name: &str) -> u32 {
        self.0.lock().stand_in(name)
    }

    /// It may be another mount's, as in an archive that was made there.
    pub fn is_stand_in(&self, number: u32) -> bool {
        let is_shown = self.0.lock().stand_ins.contains_key(&number);
        is_shown || STAND_INS.contains(&number) && matches!(User::from_uid(number.into()), Ok(None))
    }

    /// A number that this machine says has no name goes by its digits.
    pub fn name(&self, number: u32) -> io::Result<String> {
        if let Some(name) = self.0.lock().stand_ins.get(&number) {
            return Ok(name.clone());
        }
        Ok(User::from_uid(number.into())?.map_or_else(|| number.to_string(), |user| user.name))
    }
}

impl GroupIds {
    pub fn new(usual: Option<String>, ours: u32, is_usual_always_ours: bool, has_one_number: bool) -> Self {
        let table = Table::new(|name| Some(LocalGroup::named(name).ok()??.id));
        Self { usual, ours, is_usual_always_ours, has_one_number, of_account: Vec::new(), table }
    }

    pub fn for_task_account_of(mut self, user: &pactfs_types::User) -> Self {
        self.of_account = groups_of_task_account(user);
        self.table.get_mut().stand_ins.extend(self.of_account.iter().map(|(name, number)| (*number, name.clone())));
        self
    }

    pub fn number(&self, name: &str) -> u32 {
        if self.has_one_number {
            return self.ours;
        } else if let Some((_, number)) = self.of_account.iter().find(|(group, _)| group == name) {
            return *number;
        }
        let mut table = self.table.lock();
        let of_usual = |usual| table.known(usual).filter(|_| !self.is_usual_always_ours).unwrap_or(self.ours);
        match self.usual.as_deref().map(of_usual) {
            Some(number) if self.usual.as_deref() == Some(name) => number,
            taken => table.known(name).filter(|&number| Some(number) != taken).unwrap_or_else(|| table.stand_in(name)),
        }
    }

    /// A number that this machine says has no name goes by its digits.
    pub fn name(&self, number: u32) -> io::Result<String> {
        let usual = self.usual.clone().filter(|usual| self.number(usual) == number);
        if let Some(name) = usual.or_else(|| self.table.lock().stand_ins.get(&number).cloned()) {
            return Ok(name);
        }
        Ok(LocalGroup::with_id(number)?.map_or_else(|| number.to_string(), |group| group.name))
    }

    /// The group that programs take the file to have, if they cannot see its ACL. Otherwise they see all.
    fn seeming_group<'a>(&'a self, stat: &'a Stat) -> Option<&'a str> {
        match self.has_one_number {
            true => Some(self.usual.as_deref().unwrap_or_default()),
            false => IS_IN_USER_NAMESPACE.then_some(&stat.group),
        }
    }

    pub fn shown_mode(&self, stat: &Stat) -> u16 {
        self.seeming_group(stat).map_or(stat.mode, |group| stat.permissions().mode_of_copy(Some(group), &Acls::NONE))
    }

    /// What a `chmod` to `mode` does. `cp -p`, `sed -i` and `rsync` make a private file and then give it the mode that its
    /// original showed. That must not let in a group, or the entries of an inherited ACL, that they could not see.
    pub fn mode_to_set(&self, stat: &Stat, mode: u16) -> (u16, Option<AclChange>) {
        let Some(group) = self.seeming_group(stat).filter(|_| stat.mode & 0o077 == 0) else { return (mode, None) };
        let meant = Permissions { group, mode, acls: &Acls::NONE, ..stat.permissions() };
        let safe = meant.mode_of_copy(Some(&stat.group), &stat.acls);
        if safe == mode || group != stat.group {
            return (safe, None);
        }
        let mut acl = stat.acls.access(mode);
        acl.group = mode >> 3 & 0o7;
        acl.named.values_mut().for_each(|rights| *rights &= safe & 0o7);
        (mode, Some(AclChange::Access(Some(acl))))
    }
}

static IS_IN_USER_NAMESPACE: LazyLock<bool> = LazyLock::new(|| {
    std::fs::read_to_string("/proc/self/gid_map").is_ok_and(|map| !map.split_whitespace().eq(["0", "0", "4294967295"]))
});

/// Whether this process is in a user namespace that cannot show the stand-ins.
pub fn has_few_groups() -> bool {
    let covers = |line: &str| match Vec::from_iter(line.split_whitespace().flat_map(str::parse::<u64>))[..] {
        [first, _, count] => first == 0 && count >= STAND_INS.end.into(),
        _ => false,
    };
    std::fs::read_to_string("/proc/self/gid_map").is_ok_and(|map| !map.lines().any(covers))
}

#[cfg(test)]
mod tests {
    use pactfs_types::InodeId;
    use pactfs_types::op::Kind;

    use super::*;

    #[test]
    fn no_two_groups_share_a_number_and_each_number_leads_back_to_its_group() {
        // The machine knows `root` by the number that stands for the usual group.
        let groups = GroupIds::new(Some("our-lab".into()), 0, false, false);
        let names = ["our-lab", "root", "patients-1", "patients-2"];
        assert_eq!(names.map(|name| groups.name(groups.number(name)).unwrap()), names);
        assert_eq!(groups.number("our-lab"), 0);
    }

    #[test]
    fn where_they_must_share_one_no_other_group_shows_rights_of_its_own() {
        let groups = GroupIds::new(Some("our-lab".into()), 7, true, true);
        let shown = |group: &str, mode| {
            let stat = Stat { group: group.into(), ..crate::state::bare_stat(InodeId::ROOT, Kind::File, mode, 0) };
            (groups.number(group), groups.shown_mode(&stat))
        };
        assert_eq!([shown("our-lab", 0o640), shown("patients", 0o640)], [(7, 0o640), (7, 0o600)]);
        assert_eq!(shown("patients", 0o2775), (7, 0o2755));
    }
}
