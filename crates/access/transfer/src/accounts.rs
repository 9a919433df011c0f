//! A cache of this machine's user and group databases. An id that has no name goes by its number, in both directions.
//!
//! A database that fails has not said that there is no such name, so that is an error.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::path::Path;

use anyhow::{Context, Result};
use nix::unistd::{User, getegid, getgroups};
use pactfs_host::LocalGroup;
use parking_lot::Mutex;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Database {
    Users,
    Groups,
}

impl Database {
    fn answer<T>(self, about: &str, found: io::Result<Option<T>>) -> Result<Option<T>> {
        let (what, file) = match self {
            Self::Users => ("user", "/etc/passwd"),
            Self::Groups => ("group", "/etc/group"),
        };
        match found {
            // A bare container has no such database.
            Err(error) if error.kind() == io::ErrorKind::NotFound && !Path::new(file).exists() => Ok(None),
            found => found.with_context(|| format!("this machine's {what} database failed to look up {about}")),
        }
    }
}

#[derive(Default)]
pub struct LocalAccounts {
    goes_by_number: bool,
    names: Mutex<HashMap<(Database, u32), String>>,
    ids: Mutex<HashMap<(Database, String), Option<u32>>>,
    own_groups: Mutex<HashMap<String, Option<u32>>>,
}

impl LocalAccounts {
    /// For a copy that keeps no owners, and so needs no names.
    pub fn by_number() -> Self {
        Self { goes_by_number: true, ..Self::default() }
    }

    /// These ids have these names, whatever this machine says.
    pub fn knowing(user: Option<(String, u32)>, groups: impl Iterator<Item = (String, u32)>) -> Self {
        let user = user.map(|(name, id)| ((Database::Users, id), name));
        let names = groups.map(|(name, id)| ((Database::Groups, id), name)).chain(user).collect();
        Self { names: Mutex::new(names), ..Self::default() }
    }

    pub fn group_name(&self, id: u32) -> Result<String> {
        self.name(Database::Groups, id)
    }

    pub(crate) fn name(&self, database: Database, id: u32) -> Result<String> {
        let look_up = || match database {
            _ if self.goes_by_number => Ok(None),
            Database::Users => Ok(User::from_uid(id.into())?.map(|user| user.name)),
            Database::Groups => Ok(LocalGroup::with_id(id)?.map(|group| group.name)),
        };
        Ok(match self.names.lock().entry((database, id)) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => {
                let number = id.to_string();
                new.insert(database.answer(&number, look_up())?.unwrap_or(number)).clone()
            }
        })
    }

    pub(crate) fn id(&self, database: Database, name: &str) -> Result<Option<u32>> {
        let look_up = || match database {
            Database::Users => Ok(User::from_name(name)?.map(|user| user.uid.as_raw())),
            Database::Groups => Ok(LocalGroup::named(name)?.map(|group| group.id)),
        };
        let number = || name.parse().ok().filter(|&id| id != u32::MAX);
        Ok(match self.ids.lock().entry((database, name.to_owned())) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => *new.insert(database.answer(name, look_up())?.or_else(number)),
        })
    }

    /// What a listing calls the group of this name, if this process is in it, and so may give it a file.
    pub(crate) fn own_group(&self, name: &str) -> Result<Option<String>> {
        let id = match self.own_groups.lock().entry(name.to_owned()) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => {
                let (found, ours) = (Database::Groups.answer(name, LocalGroup::named(name))?, getgroups()?);
                *new.insert(found.map(|it| it.id).filter(|&id| id == getegid().as_raw() || ours.contains(&id.into())))
            }
        };
        id.map(|id| self.group_name(id)).transpose()
    }

    /// The names for which `id` has found nothing.
    pub fn unknown(&self) -> Vec<String> {
        let ids = self.ids.lock();
        let names = ids.iter().filter(|(_, id)| id.is_none()).map(|((_, name), _)| name.clone());
        std::collections::BTreeSet::from_iter(names).into_iter().collect()
    }
}
