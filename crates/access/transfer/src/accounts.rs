//! A cache of this machine's user and group databases. An id that has no name goes by its number, in both directions.

use std::collections::HashMap;

use nix::unistd::{Group, User};
use parking_lot::Mutex;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Database {
    Users,
    Groups,
}

#[derive(Default)]
pub struct LocalAccounts {
    names: Mutex<HashMap<(Database, u32), String>>,
    ids: Mutex<HashMap<(Database, String), Option<u32>>>,
}

impl LocalAccounts {
    pub fn name(&self, database: Database, id: u32) -> String {
        let look_up = || match database {
            Database::Users => Some(User::from_uid(id.into()).ok()??.name),
            Database::Groups => Some(Group::from_gid(id.into()).ok()??.name),
        };
        self.names.lock().entry((database, id)).or_insert_with(|| look_up().unwrap_or_else(|| id.to_string())).clone()
    }

    pub fn id(&self, database: Database, name: &str) -> Option<u32> {
        let look_up = || match database {
            Database::Users => Some(User::from_name(name).ok()??.uid.as_raw()),
            Database::Groups => Some(Group::from_name(name).ok()??.gid.as_raw()),
        };
        let number = || name.parse().ok().filter(|&id| id != u32::MAX);
        *self.ids.lock().entry((database, name.to_owned())).or_insert_with(|| look_up().or_else(number))
    }

    /// The names for which [`id`](Self::id) has found nothing.
    pub fn unknown(&self) -> Vec<String> {
        let ids = self.ids.lock();
        let names = ids.iter().filter(|(_, id)| id.is_none()).map(|((_, name), _)| name.clone());
        std::collections::BTreeSet::from_iter(names).into_iter().collect()
    }
}
