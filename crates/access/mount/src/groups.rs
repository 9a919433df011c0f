//! The numbers by which a mount shows the cluster's groups.
//!
//! `cp -p` changes a copy's group only if its number differs from the original's, and then gives it the original's mode. So
//! two groups must never share a number, or the copy would open the original's bytes to the wrong group. A group that this
//! machine does not know gets a *stand-in*, and a `chown` to that number means that group.
//!
//! A user namespace may have only one group, and the kernel refuses to change a file of any other. There all groups do share
//! a number, so any but the user's usual one is shown with no rights beyond everybody's.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use nix::unistd::{Gid, Group, User};
use pactfs_types::op::Stat;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

/// They fit in a `ustar` header, and lie above the numbers that sites usually give out.
const STAND_INS: std::ops::Range<u32> = 2_000_000..1 << 21;
/// A mount lasts long enough for accounts to come and go.
const NUMBER_TIME: Duration = Duration::from_secs(60);

pub struct GroupIds {
    /// The group that the user's new files get. It shows as `ours`, unless this machine knows it and we are asked to say so.
    usual: Option<String>,
    ours: u32,
    is_usual_always_ours: bool,
    has_one_number: bool,
    table: Mutex<Table>,
}

/// The same for the users that ACLs name. `setfacl` writes back all the entries that it has read, so no two may share a number.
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

impl Default for UserIds {
    fn default() -> Self {
        Self(Table::new(|name| Some(User::from_name(name).ok()??.uid.into())))
    }
}

impl UserIds {
    pub fn known(&self, name: &str) -> Option<u32> {
        self.0.lock().known(name)
    }

    pub fn number(&self, name: &str) -> u32 {
        self.known(name).unwrap_or_else(|| self.0.lock().stand_in(name))
    }

    pub fn name(&self, number: u32) -> String {
        let stand_in = self.0.lock().stand_ins.get(&number).cloned();
        stand_in.or_else(|| Some(User::from_uid(number.into()).ok()??.name)).unwrap_or_else(|| number.to_string())
    }
}

impl GroupIds {
    pub fn new(usual: Option<String>, ours: u32, is_usual_always_ours: bool, has_one_number: bool) -> Self {
        let table = Table::new(|name| Some(Group::from_name(name).ok()??.gid.into()));
        Self { usual, ours, is_usual_always_ours, has_one_number, table }
    }

    pub fn number(&self, name: &str) -> u32 {
        if self.has_one_number {
            return self.ours;
        }
        let mut table = self.table.lock();
        let of_usual = |usual| table.known(usual).filter(|_| !self.is_usual_always_ours).unwrap_or(self.ours);
        match self.usual.as_deref().map(of_usual) {
            Some(number) if self.usual.as_deref() == Some(name) => number,
            taken => table.known(name).filter(|&number| Some(number) != taken).unwrap_or_else(|| table.stand_in(name)),
        }
    }

    pub fn name(&self, number: u32) -> String {
        let usual = self.usual.clone().filter(|usual| self.number(usual) == number);
        let known = || Some(Group::from_gid(Gid::from_raw(number)).ok()??.name);
        let stand_in = self.table.lock().stand_ins.get(&number).cloned();
        usual.or(stand_in).or_else(known).unwrap_or_else(|| number.to_string())
    }

    pub fn shown_mode(&self, stat: &Stat) -> u16 {
        let is_disguised = self.has_one_number && self.usual.as_ref() != Some(&stat.group);
        // There the kernel [hides ACLs](crate::acls), and `cp -p` would give a mask to the group.
        let mode = if self.has_one_number || *IS_IN_USER_NAMESPACE { stat.plain_mode() } else { stat.mode };
        if is_disguised { mode & (!0o070 | mode << 3) } else { mode }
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
        assert_eq!(names.map(|name| groups.name(groups.number(name))), names);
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
