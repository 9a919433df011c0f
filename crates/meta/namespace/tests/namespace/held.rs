//! Files that a transaction holds, and reaches whatever becomes of their names.

use pactfs_types::op::{Op, WriteAt, held_path};
use pactfs_types::{ErrorKind, FsPath};

use crate::harness::{Action, Filesystem, Seen};
use crate::script::{Script, parse};

fn step(text: &str) -> Vec<Action> {
    text.split(';').flat_map(parse).collect()
}

fn append(path: &FsPath) -> [Action; 1] {
    [Action::Write { path: path.clone(), at: WriteAt::End, data: b"!".into() }]
}

/// Where the file that `making` leaves at `/d/f` would be held, by a transaction that has run it.
fn begin_with(fs: &mut Filesystem, user: &str, making: &str) -> (pactfs_namespace::Transaction, FsPath) {
    let mut txn = fs.begin(user);
    fs.run(&mut txn, &step(making)).unwrap();
    let found = txn.run(&[Op::Stat { path: "/d/f".parse().unwrap(), follow: false }]).unwrap();
    let [pactfs_types::op::Answer::Stat(stat)] = &found[..] else { panic!("{found:?}") };
    let path = held_path(stat.inode);
    (txn, path)
}

#[test]
fn a_held_file_can_be_used_after_its_removal_and_leaves_nothing() {
    for (before, making) in [("now mkdir /d; put /d/f x", "stat /"), ("", "mkdir /d; put /d/f x")] {
        for removal in ["unlink /d/f; rmdir /d", "rm-r /d"] {
            let mut script = Script::new();
            script.play(before);
            let (mut txn, held) = begin_with(&mut script.fs, "admin", making);
            script.fs.run(&mut txn, &step("hold /d/f")).unwrap();
            script.fs.run(&mut txn, &step(&format!("{removal}; chmod {held} 600"))).unwrap();
            script.fs.run(&mut txn, &append(&held)).unwrap();
            let read = script.fs.run(&mut txn, &step(&format!("cat {held}"))).unwrap();
            assert!(matches!(&read[..], [Seen::Bytes { data, .. }] if data == b"x!"));
            for naming in ["ln", "cp", "mv"] {
                assert_eq!(
                    script.fs.run(&mut txn, &step(&format!("{naming} {held} /back"))).err(),
                    Some(ErrorKind::NotFound)
                );
            }
            script.fs.commit(&txn).unwrap();
            script.play("now ls / =>").tidy();
        }
    }
}

#[test]
fn only_a_step_that_succeeds_holds_a_file_and_that_gives_no_rights() {
    let mut script = Script::new();
    script.play("now mkdir /d; put /d/f x; chmod /d/f 644");
    let (mut txn, held) = begin_with(&mut script.fs, "ann", "stat /");
    let read = step(&format!("cat {held}"));
    assert_eq!(script.fs.run(&mut txn, &step("hold /d/f; stat /missing")).err(), Some(ErrorKind::NotFound));
    assert_eq!(script.fs.run(&mut txn, &read).err(), Some(ErrorKind::NotFound));
    script.fs.run(&mut txn, &step("hold /d/f")).unwrap();
    assert!(script.fs.run(&mut txn, &read).is_ok());
    assert_eq!(script.fs.run(&mut txn, &append(&held)).err(), Some(ErrorKind::Denied));
}

#[test]
fn a_write_to_a_held_file_conflicts_with_anothers_removal_of_it() {
    let mut script = Script::new();
    script.play("now mkdir /d; put /d/f x");
    let (held, mut txn) = (held_path(script.fs.inode("/d/f")), script.fs.begin("admin"));
    script.fs.run(&mut txn, &step("hold /d/f")).unwrap();
    script.play("now rm-r /d");
    script.fs.run(&mut txn, &append(&held)).unwrap();
    assert_eq!(script.fs.commit(&txn).unwrap_err().kind, ErrorKind::Conflict);
}
