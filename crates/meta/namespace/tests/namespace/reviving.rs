//! Copies from a named snapshot, which are written here as `cp-at SNAPSHOT FROM TO`.

use pactfs_namespace::Thresholds;
use pactfs_types::ErrorKind;
use pactfs_types::op::{Op, Stat};

use crate::script::{Script, check};

#[test]
fn a_file_of_many_extents_comes_back_as_the_snapshot_has_it() {
    for since in ["write /f 2 X; write /f 4 Y", "rm /f"] {
        let mut script = Script::new();
        script.fs.thresholds = Thresholds::LEAST;
        script.play(&format!("now write /f 0 a; write /f 2 b; write /f 4 c \n now snapshot s \n now {since}")).tidy();
        script.play("now cp-at s /f /back \n now unsnapshot s").tidy().play("now cat /back => a.b.c");
    }
}

#[test]
fn it_takes_the_right_to_read_the_file_both_then_and_now() {
    check(
        "
        now/ann put /open 1; put /closed 2; put /opened 3; chmod /opened 600
        now snapshot s
        now/ann chmod /closed 600; chmod /opened 644; rm /open
        now/bob cp-at s /closed /copy => denied
        now/bob cp-at s /opened /copy => denied
        now/bob cp-at s /open /copy; cat /copy => 1
    ",
    );
}

#[test]
fn a_users_link_cannot_lead_an_administrator_to_restore_what_is_closed_to_him() {
    check(
        "
        now/ann mkdir /ann 700; put /ann/secret x; mkdir /open; put /open/f y
        now/eve mkdir /eve; ln-s /ann /eve/in; ln-s /open /eve/out
        now snapshot s
        now cp-at s /eve/in/secret /eve/copy => denied
        now cp-at s /eve/out/f /eve/in/secret => denied
        now cp-at s /eve/out/f /eve/copy
        now cp-at s /ann/secret /copy
    ",
    );
}

#[test]
fn like_any_copy_it_wants_its_folders_copies_and_what_it_replaces_can_be_kept() {
    let mut script = Script::new();
    script.play(
        "
        now mkdirs /.pactfs/removed/ann 700; chown /.pactfs/removed/ann ann
        now/ann put /f old; mkdir /safe; copies /safe 4
        now snapshot s
        now/ann put /f new
        now/ann cp-at s /f /safe/f
        now/ann cp-at s /f /free/ => not_a_directory
        now/ann cp-at s /f /f; keep /.pactfs/removed/ann/job
        now/ann cat /.pactfs/removed/ann/job/f => new
    ",
    );
    assert_eq!(script.fs.stat("/safe/f").unwrap().copies, 4);
}

#[test]
fn a_range_comes_back_only_from_the_version_that_is_meant_and_only_while_its_snapshot_lasts() {
    let mut script = Script::new();
    script.play("now/ann put /f abcdef; put /twin abcdef; put /closed x \n now/bob put /to ----");
    let [f, twin, closed] = ["/f", "/twin", "/closed"].map(|path| script.fs.stat(path).unwrap());
    script.play("now snapshot s \n now/ann chmod /closed 600; write /f 0 X");
    let newer = script.fs.stat("/f").unwrap();
    let clone = |from: &str, stat: &Stat| {
        let (from, to, original) = (from.parse().unwrap(), "/to".parse().unwrap(), (stat.inode, stat.file_version()));
        [Op::CloneRangeAt { snapshot: "s".into(), from, original, range: 0..3, to, offset: 2 }]
    };
    let (mut txn, mut late) = (script.fs.begin("bob"), script.fs.begin("bob"));
    let refusals = [("/f", &newer), ("/f", &twin), ("/closed", &closed)];
    let refusals = refusals.map(|(from, stat)| txn.run(&clone(from, stat)).unwrap_err().kind);
    assert_eq!(refusals, [ErrorKind::Exists, ErrorKind::Exists, ErrorKind::Denied]);
    txn.run(&clone("/f", &f)).unwrap();
    late.run(&clone("/f", &f)).unwrap();
    script.fs.commit(&txn).unwrap();
    script.play("now unsnapshot s");
    assert_eq!(script.fs.commit(&late).unwrap_err().kind, ErrorKind::Conflict);
    script.play("now rm /f").tidy().play("now cat /to => --abc");
}
