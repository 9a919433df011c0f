//! POSIX access control lists, as acl(5) describes them, and the one rule by which permissions are checked.
//!
//! An *access* ACL gives rights to further users and groups. A folder's *default* ACL is what new things in it start with.
//!
//! As on Linux, three entries of an access ACL are the mode's three digits: the owner's, the *mask* and everybody else's. The
//! mask is the most that any other entry gives. So `chmod` needs to know nothing of ACLs, but the middle digit is no longer what
//! the file's group may do. After `chmod 600 f; setfacl -m u:bob:rw f` the mode reads 660, and the group may do nothing.
//! Whoever judges by a mode alone must use [`Acls::plain_mode`]. Whoever makes a copy that cannot have its original's group and
//! ACL must use [`Permissions::mode_of_copy`].

mod narrowing;
mod xattr;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::xattr::{ACCESS_XATTR, DEFAULT_XATTR};
use crate::identity::check_account_name;
use crate::kind::Kind;
use crate::{Error, Result, User};

/// The most users and groups that one ACL may name. Every walk through a folder decodes them, and each new file repeats them.
pub const NAMED_MAX: usize = 100;
const NAME_BYTES_MAX: usize = 64;

pub const READ: u16 = 4;
pub const WRITE: u16 = 2;
/// To run a file, or to search a folder.
pub const EXECUTE: u16 = 1;

/// Since format 8.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Named {
    User(String),
    Group(String),
}

/// All the entries of one ACL. Each has the bits of one octal digit. Since format 8.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Acl {
    pub owner: u16,
    pub group: u16,
    pub other: u16,
    /// There must be one if anybody is named.
    pub mask: Option<u16>,
    pub named: BTreeMap<Named, u16>,
}

/// What an inode's ACLs add to its mode, which for most is nothing. Since format 8.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Acls(Option<Arc<BothAcls>>);

/// Since format 8.
#[derive(Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct BothAcls {
    access: Option<BeyondMode>,
    default: Option<Acl>,
}

/// The entries of an access ACL that lie under its mask. Since format 8.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct BeyondMode {
    group: u16,
    named: BTreeMap<Named, u16>,
}

/// Since format 8.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AclChange {
    /// It sets the mode's three digits too. `None` leaves those as they are, as removexattr(2) does.
    Access(Option<Acl>),
    Default(Option<Acl>),
    /// For a copy, which is given its mode along with these.
    Both(Acls),
}

/// All that decides who may use an inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Permissions<'a> {
    pub owner: &'a str,
    pub group: &'a str,
    pub mode: u16,
    pub acls: &'a Acls,
}

impl Permissions<'_> {
    /// Whether `user` has all of `access` at once, which has the bits of one octal digit.
    pub fn allow(self, user: &User, access: u16) -> bool {
        let gives = |rights: u16| rights & access == access;
        if user.superuser || user.name == self.owner {
            return user.superuser || gives(self.mode >> 6);
        }
        let mask = self.mode >> 3 & 0o7;
        // Unlike acl(5), Linux does not look at an ACL whose mask is empty. Those whom it names then count as anybody else.
        let Some(BeyondMode { group, named }) = self.acls.beyond_mode().filter(|_| mask != 0) else {
            return gives(if user.is_in(self.group) { mask } else { self.mode });
        };
        let mut by_groups = user.is_in(self.group).then(|| gives(group & mask));
        // Users come first.
        for (whom, rights) in named {
            match whom {
                Named::User(name) if *name == user.name => return gives(rights & mask),
                Named::Group(name) if user.is_in(name) => by_groups = by_groups.max(Some(gives(rights & mask))),
                _ => {}
            }
        }
        by_groups.unwrap_or_else(|| gives(self.mode))
    }

    /// The same for a folder. Reading it is a call of its own, so one group may allow that and another the rest.
    pub fn allow_in_folder(self, user: &User, access: u16) -> bool {
        match (access & READ, access & !READ) {
            (0, _) | (_, 0) => self.allow(user, access),
            (read, rest) => self.allow(user, read) && self.allow(user, rest),
        }
    }

    /// See [`Acls::plain_mode`].
    pub fn plain_mode(self) -> u16 {
        self.acls.plain_mode(self.mode)
    }

    /// The mode for a copy of this that has `group` and `acls`, such as those that its folder gives it. With that mode the copy
    /// lets in nobody whom this keeps out, the two owners apart. `None` stands for a group that is not known.
    ///
    /// The middle digit means other people once the group or the ACL differs. Then all get only what this gives to everybody.
    pub fn mode_of_copy(self, group: Option<&str>, acls: &Acls) -> u16 {
        let (has_same_group, plain) = (group == Some(self.group), self.plain_mode());
        if has_same_group && acls.beyond_mode() == self.acls.beyond_mode() {
            self.mode
        } else if has_same_group && !acls.extend_mode() {
            plain
        } else {
            let everybodys = plain >> 3 & plain & 0o7;
            plain & !0o77 | everybodys << 3 | everybodys
        }
    }
}

impl Named {
    pub fn name(&self) -> &str {
        let (Self::User(name) | Self::Group(name)) = self;
        name
    }

    /// Whether it is a group that no user here can be in, such as `domain guests`.
    pub fn is_memberless(&self) -> bool {
        matches!(self, Self::Group(name) if check_account_name(name).is_err())
    }

    /// Whether an ACL can hold this name, and its text can be read back.
    pub fn is_valid(&self) -> bool {
        let name = self.name();
        (1..=NAME_BYTES_MAX).contains(&name.len()) && !name.contains(|it: char| it.is_control() || ":,".contains(it))
    }
}

impl Acl {
    /// The three entries that say what a mode does.
    pub fn of_mode(mode: u16) -> Self {
        Self { owner: mode >> 6 & 0o7, group: mode >> 3 & 0o7, other: mode & 0o7, mask: None, named: BTreeMap::new() }
    }

    /// The three digits of a mode that it stands for.
    pub fn mode(&self) -> u16 {
        self.owner << 6 | self.mask.unwrap_or(self.group) << 3 | self.other
    }

    /// All that it gives to those who have less in `newer`.
    fn rights_of_losers(&self, newer: &Self) -> u16 {
        let (mask, new_mask) = (self.mask.unwrap_or(0o7), newer.mask.unwrap_or(0o7));
        let named = self.named.iter().map(|(whom, &old)| (old, newer.named.get(whom).copied().unwrap_or(0)));
        let masked = named.chain([(self.group, newer.group)]).map(|(old, new)| (old & mask, new & new_mask));
        masked
            .chain([(self.other, newer.other)])
            .filter(|(old, new)| old & !new != 0)
            .fold(0, |all, (old, _)| all | old)
    }

    /// Those whom only `newer` names, and to whom it gives less than they may have here by another entry.
    fn singled_out<'a>(&self, newer: &'a Self) -> impl Iterator<Item = &'a Named> {
        let groups = self.named.iter().filter(|(whom, _)| matches!(whom, Named::Group(_)));
        let by_groups = groups.fold(self.group, |all, (_, rights)| all | rights) & self.mask.unwrap_or(0o7);
        newer.named.iter().filter(|(whom, _)| !self.named.contains_key(whom)).filter_map(move |(whom, rights)| {
            // Whoever is in two groups keeps the rights of both.
            let old = if matches!(whom, Named::User(_)) { by_groups | self.other } else { self.other };
            (old & !(rights & newer.mask.unwrap_or(0o7)) != 0).then_some(whom)
        })
    }

    pub fn check(&self) -> Result<()> {
        let mut rights = [self.owner, self.group, self.other].into_iter().chain(self.mask);
        if self.named.len() > NAMED_MAX {
            Err(Error::invalid(format!("an ACL can name at most {NAMED_MAX} users and groups; put users in a group")))
        } else if let Some(name) = self.named.keys().find(|it| !it.is_valid()).map(Named::name) {
            Err(Error::invalid(format!(
                "an ACL cannot name {name:.80?}; use 1 to {NAME_BYTES_MAX} bytes, with no colon or comma"
            )))
        } else if self.mask.is_none() && !self.named.is_empty() {
            Err(Error::invalid("an ACL that names a user or a group needs a mask"))
        } else if rights.any(|it| it > 0o7) || self.named.values().any(|&it| it > 0o7) {
            Err(Error::invalid("an ACL gives no rights but to read, write and execute"))
        } else {
            Ok(())
        }
    }

    /// Drops the entries that `keeps` refuses. Those whom they named fall under other entries, which lose whatever the dropped
    /// ones did not give. So nobody gains a right.
    pub fn retain(&mut self, mut keeps: impl FnMut(&Named) -> bool) {
        let (mask, mut of_any_group) = (self.mask.unwrap_or(0o7), 0o7);
        self.named.retain(|whom, rights| {
            let is_kept = keeps(whom);
            if !is_kept {
                self.other &= *rights & mask;
                of_any_group &= if matches!(whom, Named::User(_)) { *rights } else { 0o7 };
            }
            is_kept
        });
        let groups = self.named.iter_mut().filter(|(whom, _)| matches!(whom, Named::Group(_))).map(|it| it.1);
        groups.chain([&mut self.group]).for_each(|rights| *rights &= of_any_group);
    }

    /// As much of it as pactfs can hold.
    pub fn within_limits(mut self) -> Self {
        let mut room = 0..NAMED_MAX;
        self.retain(|whom| whom.is_valid() && room.next().is_some());
        // Nobody can be in a group such as `domain guests` here, so those whom it kept out would count as anybody else.
        for (whom, rights) in &self.named {
            if whom.is_memberless() {
                self.other &= rights & self.mask.unwrap_or(0o7);
            }
        }
        self
    }

    /// Each entry as getfacl(1) has it: its tag, whom it names, and its rights.
    pub fn entries(&self) -> impl Iterator<Item = (&'static str, &str, u16)> {
        let named = |tag, are_users| {
            let some = self.named.iter().filter(move |(whom, _)| matches!(whom, Named::User(_)) == are_users);
            some.map(move |(whom, &rights)| (tag, whom.name(), rights))
        };
        let users = [("user", "", self.owner)].into_iter().chain(named("user", true));
        let groups = [("group", "", self.group)].into_iter().chain(named("group", false));
        users.chain(groups).chain(self.mask.map(|mask| ("mask", "", mask))).chain([("other", "", self.other)])
    }
}

/// As in `r-x`.
pub fn rights_text(rights: u16) -> String {
    "rwx".char_indices().map(|(at, letter)| if rights & READ >> at == 0 { '-' } else { letter }).collect()
}

/// On one line, as `setfacl --set` takes it.
impl fmt::Display for Acl {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let entries = self.entries().map(|(tag, name, rights)| format!("{tag}:{name}:{}", rights_text(rights)));
        f.write_str(&Vec::from_iter(entries).join(","))
    }
}

impl Acls {
    pub const NONE: Self = Self(None);

    /// The mode that goes with them must have the digits of `access`.
    pub fn new(access: Option<Acl>, default: Option<Acl>) -> Self {
        let extends_mode = |acl: &Acl| acl.mask.is_some() || !acl.named.is_empty();
        let access = access.filter(extends_mode).map(|Acl { group, named, .. }| BeyondMode { group, named });
        Self((access.is_some() || default.is_some()).then(|| Arc::new(BothAcls { access, default })))
    }

    pub fn is_none(&self) -> bool {
        self.0.is_none()
    }

    /// Whether the access ACL says more than the mode.
    pub fn extend_mode(&self) -> bool {
        self.beyond_mode().is_some()
    }

    fn beyond_mode(&self) -> Option<&BeyondMode> {
        self.0.as_ref()?.access.as_ref()
    }

    /// The access ACL of an inode that has this mode.
    pub fn access(&self, mode: u16) -> Acl {
        let plain = Acl::of_mode(mode);
        match self.beyond_mode().cloned() {
            Some(BeyondMode { group, named }) => Acl { mask: Some(plain.group), group, named, ..plain },
            None => plain,
        }
    }

    pub fn default_acl(&self) -> Option<&Acl> {
        self.0.as_ref()?.default.as_ref()
    }

    /// The widest mode that, with no ACL, lets in nobody whom these and `mode` keep out.
    pub fn plain_mode(&self, mode: u16) -> u16 {
        let Some(BeyondMode { group, named }) = self.beyond_mode() else { return mode };
        let mask = mode >> 3 & 0o7;
        let (mut group, mut other) = (group & mask, mode & 0o7);
        for (whom, rights) in named {
            other &= rights & mask;
            // A user may be in the file's group. Whoever is in two groups has the rights of both.
            group &= if matches!(whom, Named::User(_)) { *rights } else { 0o7 };
        }
        mode & !0o77 | group << 3 | other
    }

    /// The mode and the ACLs of what is made, asking for `mode`, in a folder that has these. `None` if it has no default ACL.
    pub fn bequest(&self, kind: Kind, mode: u16) -> Option<(u16, Self)> {
        let default = self.default_acl().filter(|_| kind != Kind::Symlink)?;
        let acls = Self::new(Some(default.clone()), (kind == Kind::Dir).then(|| default.clone()));
        Some((mode & (default.mode() | !0o777), acls))
    }

    /// The mode and the ACLs of a copy in a folder that has these. It keeps its original's ACLs. If there are none it inherits
    /// as a new file does, and its original's mode is the most that anybody gets.
    pub fn of_copy(&self, kind: Kind, mode: u16, original: &Self) -> (u16, Self) {
        original.is_none().then(|| self.bequest(kind, mode)).flatten().unwrap_or_else(|| (mode, original.clone()))
    }

    /// The mode and the ACLs for a folder that has these and `mode`, but whose contents have inherited the default ACL of `former`.
    ///
    /// Whoever has lost a right since still has it inside, and could get there by any other entry. So only the entries that give all
    /// such rights anyway still let anybody in. A new entry that may take a right away keeps out only those whom it names.
    pub fn barring_withdrawn(&self, mode: u16, former: &Self) -> (u16, Self) {
        // With none, its contents have the modes that the usual umask leaves.
        let by_umask = self.default_acl().map(|_| Acl::of_mode(0o755));
        let Some(older) = former.default_acl().or(by_umask.as_ref()) else { return (mode, self.clone()) };
        let mut access = self.access(mode);
        let newer = self.default_acl().unwrap_or(&access).clone();
        let withdrawn = older.rights_of_losers(&newer);
        if withdrawn != 0 {
            let gives_all = |rights: u16| withdrawn & !(rights & newer.mask.unwrap_or(0o7)) == 0;
            for (whom, rights) in &mut access.named {
                *rights = if newer.named.get(whom).is_some_and(|&it| gives_all(it)) { *rights } else { 0 };
            }
            access.group = if gives_all(newer.group) { access.group } else { 0 };
            // A file's mode may keep others out while its mask lets the former entries through.
            access.other = 0;
        }
        for whom in older.singled_out(&newer) {
            access.named.insert(whom.clone(), 0);
            // Under an empty mask no entry counts.
            if *access.mask.get_or_insert(access.group) == 0 {
                access.other = 0;
            }
        }
        let access = if access.named.len() > NAMED_MAX { access.within_limits() } else { access };
        (mode & !0o777 | access.mode(), Self::new(Some(access), self.default_acl().cloned()))
    }

    /// About what they take in a row or a message.
    pub fn bytes(&self) -> usize {
        let Some(BothAcls { access, default }) = self.0.as_deref() else { return 0 };
        let named = access.iter().map(|it| &it.named).chain(default.iter().map(|it| &it.named)).flatten();
        12 + named.map(|(whom, _)| 3 + whom.name().len()).sum::<usize>()
    }
}

impl AclChange {
    pub fn check(&self) -> Result<()> {
        match self {
            Self::Access(acl) | Self::Default(acl) => acl.iter().try_for_each(Acl::check),
            Self::Both(acls) => [&acls.access(0)].into_iter().chain(acls.default_acl()).try_for_each(Acl::check),
        }
    }

    /// What it makes of a mode and its ACLs.
    pub fn apply(&self, mode: u16, old: &Acls) -> (u16, Acls) {
        let (access, default) = match self {
            Self::Access(acl) => (acl.clone().unwrap_or_else(|| Acl::of_mode(mode)), old.default_acl()),
            Self::Default(acl) => (old.access(mode), acl.as_ref()),
            Self::Both(acls) => (acls.access(mode), acls.default_acl()),
        };
        (mode & !0o777 | access.mode(), Acls::new(Some(access), default.cloned()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every ACL that names one user and two groups, over two rights, with each user that those can tell apart.
    fn for_each_case(mut check: impl FnMut(&Acl, &User, u16)) {
        let named = [Named::User("bob".into()), Named::Group("x".into()), Named::Group("y".into())];
        for bits in 0..1 << 12 {
            let [group, other, mask, rights @ ..]: [u16; 6] = std::array::from_fn(|nth| (bits >> (2 * nth) & 3) << 1);
            let acl = Acl {
                owner: 6,
                group,
                other,
                mask: Some(mask),
                named: named.clone().into_iter().zip(rights).collect(),
            };
            for who in 0..16 {
                let groups = ["own", "x", "y"].iter().enumerate().filter(|(nth, _)| who >> nth & 1 == 1);
                let (name, groups) = (["bob", "eve"][who >> 3].into(), groups.map(|it| it.1.to_string()).collect());
                let user = User { name, groups, superuser: false };
                [READ, WRITE, READ | WRITE].into_iter().for_each(|access| check(&acl, &user, access));
            }
        }
    }

    fn allows(acl: &Acl, user: &User, access: u16) -> bool {
        let acls = &Acls::new(Some(acl.clone()), None);
        Permissions { owner: "ada", group: "own", mode: acl.mode(), acls }.allow(user, access)
    }

    #[test]
    fn nobody_gains_by_the_loss_of_any_entry_or_of_all() {
        for_each_case(|acl, user, access| {
            let plain = Acl::of_mode(Acls::new(Some(acl.clone()), None).plain_mode(acl.mode()));
            let narrowed = ["bob", "x"].map(|dropped| {
                let mut acl = acl.clone();
                acl.retain(|whom| whom.name() != dropped);
                acl
            });
            for less in narrowed.iter().chain([&plain]) {
                assert!(allows(acl, user, access) || !allows(less, user, access), "{acl} to {less}, for {user:?}");
            }
        });
    }

    #[test]
    fn nobody_gains_by_a_copy_whatever_group_and_acl_it_gets() {
        let inherited = |whom, rights| Acl { mask: Some(7), named: [(whom, rights)].into(), ..Acl::of_mode(0o770) };
        let others =
            [None, Some(inherited(Named::Group("x".into()), 7)), Some(inherited(Named::User("bob".into()), 0))];
        let others = others.map(|acl| Acls::new(acl, None));
        for_each_case(|acl, user, access| {
            for own in [&Acls::new(Some(acl.clone()), None), &Acls::NONE] {
                let original = Permissions { owner: "ada", group: "own", mode: acl.mode(), acls: own };
                assert_eq!(original.mode_of_copy(Some("own"), own), original.mode);
                if original.allow(user, access) {
                    continue;
                }
                for (group, acls) in others.iter().chain([own]).flat_map(|acls| [("own", acls), ("y", acls)]) {
                    let copy = Permissions { group, mode: original.mode_of_copy(Some(group), acls), acls, ..original };
                    assert!(!copy.allow(user, access), "{original:?} to {copy:?}, for {user:?}");
                }
            }
        });
    }
}
