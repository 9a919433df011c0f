//! The intersection of two sets of rights, for a folder that is on its way from the one to the other.

use super::{Acls, Permissions};

impl Permissions<'_> {
    /// A mode and ACLs for this that let in nobody whom either this or `limit` keeps out, the two owners apart. They are its own
    /// if `limit` gives all that this does. The default ACL stays.
    pub fn within(self, limit: Permissions<'_>) -> (u16, Acls) {
        let everybodys = limit.mode_of_copy(None, &Acls::NONE) & 0o7;
        let bound = match self.group == limit.group {
            true => limit.acls.access(limit.mode),
            false => Acls::NONE.access(0o11 * everybodys),
        };
        let mut acl = self.acls.access(self.mode);
        if (acl.group, acl.other, acl.mask, &acl.named) == (bound.group, bound.other, bound.mask, &bound.named) {
            return (self.mode, self.acls.clone());
        }
        let singled_out = Vec::from_iter(acl.singled_out(&bound).cloned());
        // What its own mask hides can stay.
        let (hidden, bounds_mask) = (!acl.mask.unwrap_or(0o7), bound.mask.unwrap_or(0o7));
        for (whom, rights) in &mut acl.named {
            *rights &= hidden | bound.named.get(whom).map_or(everybodys, |allowed| allowed & bounds_mask);
        }
        acl.group &= hidden | bound.group & bounds_mask;
        acl.other &= bound.other;
        for whom in singled_out {
            acl.named.insert(whom, 0);
            acl.mask.get_or_insert(acl.group);
        }
        // Under an empty mask no entry counts.
        if acl.mask == Some(0) {
            acl.other &= everybodys;
        }
        let acl = if acl.named.len() > super::NAMED_MAX { acl.within_limits() } else { acl };
        (self.mode & !0o777 | acl.mode(), Acls::new(Some(acl), self.acls.default_acl().cloned()))
    }

    /// Whether this may let in somebody whom `limit` keeps out.
    pub fn exceeds(self, limit: Permissions<'_>) -> bool {
        let (mode, acls) = self.within(limit);
        (mode, &acls) != (self.mode, self.acls)
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Acl, Named, READ, WRITE};
    use super::*;
    use crate::User;

    /// One of all the ACLs over two rights that name some of one user and two groups.
    fn drawn(bits: u64) -> (u16, Acls) {
        let [group, other, mask, rights @ ..]: [u16; 6] = std::array::from_fn(|nth| (bits >> (2 * nth) & 3) as u16 * 2);
        let all = [Named::User("bob".into()), Named::Group("x".into()), Named::Group("y".into())].into_iter();
        let named = all.zip(rights).enumerate().filter(|(nth, _)| bits >> (12 + nth) & 1 == 1).map(|it| it.1);
        let mut acl = Acl { owner: 6, group, other, mask: None, named: named.collect() };
        acl.mask = (!acl.named.is_empty()).then_some(mask);
        (acl.mode(), Acls::new(Some(acl), None))
    }

    #[test]
    fn it_lets_in_only_those_whom_both_do() {
        let users = Vec::from_iter((0..16).map(|who| {
            let groups = ["none", "own", "x", "y"].iter().enumerate().filter(|(nth, _)| (2 * who + 1) >> nth & 1 == 1);
            let groups = groups.map(|it| it.1.to_string()).collect();
            User { name: ["bob", "eve"][who >> 3].into(), groups, superuser: false }
        }));
        for bits in (0..100_000_u64).map(|nth| nth.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) {
            let ((mode, acls), (limits_mode, limits_acls)) = (drawn(bits), drawn(bits >> 15));
            let old = Permissions { owner: "ada", group: "own", mode, acls: &acls };
            let group = if bits >> 30 == 0 { "y" } else { "own" };
            let limit = Permissions { group, mode: limits_mode, acls: &limits_acls, ..old };
            let (mode, acls) = old.within(limit);
            let both = Permissions { mode, acls: &acls, ..old };
            assert!(!old.exceeds(old));
            for (user, access) in users.iter().flat_map(|user| [(user, READ), (user, WRITE)]) {
                let is_right = !both.allow(user, access) || old.allow(user, access) && limit.allow(user, access);
                assert!(is_right, "{old:?} within {limit:?} is {both:?}, for {user:?}");
            }
        }
    }

    #[test]
    fn sharing_with_one_more_group_narrows_nothing() {
        let shared = Acl { mask: Some(5), named: [(Named::Group("x".into()), 5)].into(), ..Acl::of_mode(0o750) };
        let old = Permissions { owner: "ada", group: "own", mode: 0o2750, acls: &Acls::NONE };
        let new = Permissions { acls: &Acls::new(Some(shared), None), ..old };
        assert_eq!((old.exceeds(new), new.exceeds(old)), (false, true));
    }
}
