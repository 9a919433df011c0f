//! Finding a folder or file by its number.

use pactfs_types::op::{Answer, Op};
use pactfs_types::{ErrorKind, FsPath};

use crate::script::Script;

/// Where ann finds what was at `/a/b/c`, after `moves`.
#[track_caller]
fn check(moves: &str, expected: Option<&str>) {
    check_after("mkdir /a/b/c", moves, expected);
}

#[track_caller]
fn check_after(making: &str, moves: &str, expected: Option<&str>) {
    let (mut script, seen_at) = (Script::new(), "/a/b/c".parse::<FsPath>().unwrap());
    script.play(&format!("now mkdir /a; mkdir /a/b; {making}; mkdir /x; mkdir /x/y"));
    let found = script.fs.begin("ann").run(&[Op::Stat { path: seen_at.clone(), follow: false }]).unwrap();
    let [Answer::Stat(stat)] = &found[..] else { panic!("{found:?}") };
    script.play(&format!("now {moves}"));
    let found = script.fs.begin("ann").run(&[Op::Find { inode: stat.inode, seen_at }]);
    let lost = (ErrorKind::NotFound, "what was at /a/b/c has gone, or is out of sight".to_owned());
    let expected = expected.map(|path| vec![Answer::Path(path.parse().unwrap())]).ok_or(lost);
    assert_eq!(found.map_err(|error| (error.kind, error.to_string())), expected);
}

#[test]
fn a_folder_is_found_wherever_it_or_one_above_it_has_moved() {
    check("mv /a/b/c /a/b/d; mkdir /a/b/c", Some("/a/b/d"));
    check("mv /a/b /x/y/z", Some("/x/y/z/c"));
    check("chmod /a 711; chmod /a/b 711; mv /a /x/z", Some("/x/z/b/c"));
    check("chmod /a 711; mv /a/b/c /a/b/d", Some("/a/b/d"));
}

#[test]
fn so_is_a_file_that_has_moved() {
    check_after("put /a/b/c x", "mv /a/b/c /a/b/d; put /a/b/c y", Some("/a/b/d"));
    check_after("put /a/b/c x", "mv /a/b/c /x/y/z", Some("/x/y/z"));
    check_after("put /a/b/c x", "mv /a/b/c /x/y/z; chmod /x/y 711", None);
    check_after("put /a/b/c x", "unlink /a/b/c", None);
}

#[test]
fn a_number_tells_nothing_that_a_user_could_not_list() {
    check("mv /a/b /x/y/b; chmod /x 700", None);
    check("mv /a/b /x/y/b; chmod /x 744", None);
    check("mv /a/b /x/y/secret; chmod /x/y 711", None);
    check("rmdir /a/b/c; mkdir /a/b/c", None);
    check("rm-r /a", None);
}

/// A mount would follow it there, and what was then written in it would go when the job published.
#[test]
fn what_is_kept_of_a_tasks_removals_is_not_found() {
    let making = "mkdir /a/b/c; mkdirs /.pactfs/removed/ann/job";
    check_after(making, "rm-r /a; keep /.pactfs/removed/ann/job", None);
}
