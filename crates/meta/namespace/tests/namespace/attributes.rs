//! What POSIX keeps about a file besides its bytes. `random` checks the plain cases against a model.

use pactfs_types::op::{Answer, Op, XATTR_BYTES_MAX};

use crate::script::{Script, check};

#[test]
fn extended_attributes_are_bounded_and_follow_the_files_permissions() {
    let filling = "x".repeat(XATTR_BYTES_MAX - "user.a1user.b".len());
    check(&format!(
        "
        now/ann create /f; xattr /f user.a 1; chmod /f 640
        now/amy xattrs /f => user.a=1
        now/amy xattr /f user.a 2 => denied
        now/bob xattrs /f => denied
        now/ann xattr-new /f user.a 2 => exists
        now/ann xattr /f security.capability 2 => invalid
        now/ann xattr /f user.b {filling}x => invalid
        now/ann xattr /f user.b {filling}
        now/ann xattr / user.a 1 => denied
        now/ann mkfifo /p; xattr /p user.a 1 => denied
    "
    ));
}

#[test]
fn a_program_that_another_user_has_changed_or_been_given_loses_its_set_id_bits() {
    for change in ["now/bob write /f 0 x", "now/bob put /f x", "now/bob punch /f 0 1", "now chgrp /f b"] {
        check(&format!(
            "now/ann create /f; chmod /f 6777; write /f 0 x; stat /f => file 1 6777 ann \n {change}
            now stat /f => file 1 777 ann"
        ));
    }
}

#[test]
fn rights_can_be_asked_about_and_only_a_files_mode_opens_it_to_links_and_times() {
    check(
        "
        now/ann mkfifo /p 666; ln-s p /l; mkdir /d 750; create /f
        now/bob may /p rw
        now/bob may /p o => denied
        now/amy may /d rx
        now/bob may /d x => denied
        now may /f x => denied
        now/bob ln /p /mine => denied
        now/bob touch-h /l 1 => denied
        now/ann touch-h /l 1
    ",
    );
}

#[test]
fn every_change_moves_the_ctime_and_reading_moves_no_time() {
    let mut script = Script::new();
    let mut times_after = |line| {
        let fs = &mut script.play(line).fs;
        let answers = fs.begin("ann").run(&[Op::Stat { path: "/f".parse().unwrap(), follow: true }]).unwrap();
        let [Answer::Stat(stat)] = &answers[..] else { panic!("{answers:?}") };
        (stat.ctime_ns, stat.mtime_ns, stat.atime_ns)
    };
    let (mut ctime_ns, _, made_ns) = times_after("now create /f");
    for line in
        ["now write /f 0 x", "now touch /f 1", "now chmod /f 600", "now ln /f /g", "now rm /g", "now xattr /f user.a 1"]
    {
        let (newer_ns, ..) = times_after(line);
        assert!(newer_ns > ctime_ns, "{line}");
        ctime_ns = newer_ns;
    }
    assert_eq!(times_after("now cat /f"), (ctime_ns, 1, made_ns));
}

#[test]
fn a_users_link_cannot_lead_an_administrator_to_extended_attributes_that_are_closed_to_him() {
    check(
        "
        now/ann put /secret x; chmod /secret 600; xattr /secret user.a 1; put /open y; xattr /open user.a 2
        now/eve mkdir /eve; ln-s /secret /eve/secret; ln-s /open /eve/open; create /eve/own; ln-s own /eve/mine
        now xattrs /eve/secret => denied
        now xattrs /eve/open => user.a=2
        now xattr /eve/open user.a 3 => denied
        now xattr-rm /eve/secret user.a => denied
        now xattr /eve/mine user.a 4
    ",
    );
}

#[test]
fn a_copy_that_borrows_its_originals_extents_shows_none_through_a_hole() {
    let mut script = Script::new();
    script.fs.thresholds = pactfs_namespace::Thresholds::LEAST;
    script.play(
        "
        now write /f 0 abc; write /f 4 def; write /f 8 ghi
        t cp /f /after; punch /after 1 4; punch /f 9 1; cp /f /before
        t cat /after => a....ef.ghi
        t commit
        now cat /after => a....ef.ghi
        now cat /before => abc.def.g.i
    ",
    );
}
