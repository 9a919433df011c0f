//! An ACL as Linux passes it in an extended attribute: a version, and then a tag, rights and an id for each entry.

use std::collections::BTreeMap;

use super::{Acl, Named};

pub const ACCESS_XATTR: &str = "system.posix_acl_access";
pub const DEFAULT_XATTR: &str = "system.posix_acl_default";

const VERSION: [u8; 4] = 2_u32.to_le_bytes();
const NO_ID: u32 = u32::MAX;
/// Entries are in this order.
const OWNER: u16 = 0x01;
const USER: u16 = 0x02;
const OWNING_GROUP: u16 = 0x04;
const GROUP: u16 = 0x08;
const MASK: u16 = 0x10;
const OTHER: u16 = 0x20;

impl Acl {
    /// It has users and groups by their numbers. `None` if the bytes are no ACL.
    pub fn from_xattr(value: &[u8]) -> Option<Self> {
        let (entries, []) = value.strip_prefix(&VERSION)?.as_chunks::<8>() else { return None };
        let (mut unnamed, mut named) = (BTreeMap::new(), BTreeMap::new());
        // Of two entries for one id, the first counts.
        for &[t0, t1, r0, r1, id @ ..] in entries.iter().rev() {
            let (rights, id) = (u16::from_le_bytes([r0, r1]), u32::from_le_bytes(id));
            match u16::from_le_bytes([t0, t1]) {
                USER => named.insert(Named::User(id.to_string()), rights),
                GROUP => named.insert(Named::Group(id.to_string()), rights),
                tag @ (OWNER | OWNING_GROUP | MASK | OTHER) => unnamed.insert(tag, rights),
                _ => return None,
            };
        }
        let [owner, group, other, mask] = [OWNER, OWNING_GROUP, OTHER, MASK].map(|tag| unnamed.get(&tag).copied());
        Some(Self { owner: owner?, group: group?, other: other?, mask, named })
    }

    /// For one that has users and groups by their numbers.
    pub fn to_xattr(&self) -> Vec<u8> {
        let unnamed =
            [(OWNER, Some(self.owner)), (OWNING_GROUP, Some(self.group)), (MASK, self.mask), (OTHER, Some(self.other))];
        let mut entries = Vec::from_iter(unnamed.into_iter().filter_map(|(tag, rights)| Some((tag, NO_ID, rights?))));
        for (whom, &rights) in &self.named {
            let tag = if matches!(whom, Named::User(_)) { USER } else { GROUP };
            entries.push((tag, whom.name().parse().unwrap_or(NO_ID), rights));
        }
        entries.sort_unstable();
        let mut value = VERSION.to_vec();
        for (tag, id, rights) in entries {
            value.extend([tag.to_le_bytes(), rights.to_le_bytes()].as_flattened().iter().chain(&id.to_le_bytes()));
        }
        value
    }

    /// Turns names into numbers, or back. Those for which `rename` has nothing are [dropped](Self::retain). If two become one,
    /// that has only the rights of both.
    pub fn renamed<E>(mut self, mut rename: impl FnMut(&Named) -> Result<Option<String>, E>) -> Result<Self, E> {
        let mut new_names = BTreeMap::new();
        for whom in self.named.keys() {
            let class = if matches!(whom, Named::User(_)) { Named::User } else { Named::Group };
            new_names.extend(rename(whom)?.map(|name| (whom.clone(), class(name))));
        }
        self.retain(|whom| new_names.contains_key(whom));
        for (whom, rights) in new_names.into_values().zip(std::mem::take(&mut self.named).into_values()) {
            *self.named.entry(whom).or_insert(rights) &= rights;
        }
        Ok(self)
    }
}
