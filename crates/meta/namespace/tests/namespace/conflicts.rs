//! What the loser of a conflict is told.

use pactfs_types::op::Op;
use pactfs_types::{Conflict, Read, TaskLabel, Writer};

use crate::script::{Script, parse};

fn label() -> TaskLabel {
    TaskLabel { job_id: "1-2".into(), job: "align".into(), task: "map-7".into() }
}

/// `loser` runs `read`, and then one of ann's tasks runs `change`.
fn lose(loser: &str, read: &str, change: &str) -> Conflict {
    let mut script = Script::new();
    let fs = &mut script.play("now/ann mkdir /d; put /d/f abcdef").fs;
    let (mut reader, mut writer) = (fs.begin(loser), fs.begin("ann"));
    _ = fs.run(&mut reader, &parse(read));
    fs.run(&mut reader, &parse("create /mine")).unwrap();
    fs.run(&mut writer, &parse(change)).unwrap();
    writer.run(&[Op::Label(label())]).unwrap();
    fs.commit(&writer).unwrap();
    fs.tidy(&[reader.snapshot()]);
    *fs.commit(&reader).unwrap_err().conflict.unwrap()
}

#[test]
fn a_conflict_says_which_path_was_read_and_how_and_who_changed_it() {
    for (read, change, how) in [
        ("cat /d/f", "rm-r /d", Read::Name),
        ("stat /d/g", "create /d/g", Read::Absence),
        ("ls /d", "create /d/g", Read::Listing),
        ("read /d/f 1 2", "write /d/f 2 x", Read::Bytes),
        ("stat /d/f", "append /d/f x", Read::Size),
        ("cat /d/f", "chmod /d 711", Read::Permissions),
        ("note /d/f", "note /d/f x", Read::Note),
        ("xattrs /d/f", "xattr /d/f user.a x", Read::Xattrs),
        ("stat /d/f", "write /d/f 2 x", Read::Version),
        ("ll /d", "put /d/f abcdef", Read::Version),
        ("posix-stat /d/f", "ln /d/f /g", Read::Links),
        ("posix-stat /d/f", "atime /d/f 7", Read::AccessTime),
    ] {
        let (path, by) = (read.split(' ').nth(1).unwrap().into(), Writer { user: "ann".into(), task: Some(label()) });
        assert_eq!(lose("ann", read, change), Conflict { path, read: how, by: Some(by) });
    }
}

#[test]
fn another_users_job_is_not_named() {
    let told = |user| lose(user, "ls /d", "create /d/g").to_string();
    assert_eq!(told("bob"), "/d: it listed that folder, and then ann changed the names in it");
    assert!(told("admin").contains("task map-7 of ann's job align"));
}
