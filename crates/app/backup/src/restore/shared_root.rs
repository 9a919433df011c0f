//! The rights to a root that holds both restored names and others: the intersection of two modes, since either may be all
//! that keeps some files private.

/// The group and mode that give nobody but the owner a right which `present` or `saved` denies them.
pub fn common_access<'a>(present: (&'a str, u16), saved: (&'a str, u16)) -> (&'a str, u16) {
    const STICKY: u16 = 0o1000;
    let singles_out_its_group = (saved.1 >> 3) & 7 != saved.1 & 7;
    let group = if singles_out_its_group { saved.0 } else { present.0 };
    // Members of another group may be in this one or not, so only what both classes have is safe.
    let allowed =
        |(its_group, mode): (&str, u16)| if its_group == group { mode } else { ((mode >> 3) & mode & 7) * 0o11 };
    let rights = allowed(present) & allowed(saved) & 0o77;
    let sticky = if rights & 0o22 == 0 { 0 } else { saved.1 & STICKY };
    (group, (present.1 & !0o77) | sticky | rights)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nobody_gains_a_right_that_either_root_denied() {
        assert_eq!(common_access(("admin", 0o755), ("lab", 0o770)), ("lab", 0o750));
        assert_eq!(common_access(("staff", 0o750), ("admin", 0o755)), ("staff", 0o750));
        assert_eq!(common_access(("staff", 0o750), ("lab", 0o750)), ("lab", 0o700));
        assert_eq!(common_access(("lab", 0o777), ("lab", 0o1775)), ("lab", 0o1775));
    }
}
