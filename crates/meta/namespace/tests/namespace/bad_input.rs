//! Hostile and mistaken requests earn a clear refusal, and change nothing.

use pactfs_namespace::{Copies, NewBlock};
use pactfs_types::ErrorKind::{Invalid, NoSpace, NotFound};
use pactfs_types::Format;
use pactfs_types::FsPath;
use pactfs_types::op::{Detail, NOTE_BYTES_MAX, Op, Piece, WriteAt};

use crate::harness::{Filesystem, copies};
use crate::script::{Script, check, parse};

fn path(text: &str) -> FsPath {
    text.parse().unwrap()
}

fn write(at: WriteAt, offset: u32, bytes: u32) -> Op {
    Op::Write { path: path("/f"), at, pieces: vec![Piece { block_index: 0, offset, bytes }] }
}

#[test]
fn no_file_reaches_past_the_largest_offset() {
    check(
        "
        now write /f 9223372036854775807 x => invalid
        now write /f 18446744073709551615 x => invalid
        now create /f; truncate /f 9223372036854775808 => invalid
        now write /f 9223372036854775805 x
        now read /f 9223372036854775804 18446744073709551615 => .x
        now read /f 18446744073709551615 18446744073709551615 =>
        a append /f a
        b append /f b
        a commit
        b commit => conflict
        now append /f b => invalid
        now cp /f /g; read /g 9223372036854775805 9 => xa
    ",
    );
}

#[test]
fn an_append_that_is_refused_has_read_the_size() {
    check(
        "
        now create /f; truncate /f 9223372036854775807
        a append /f x => invalid
        a create /full
        now truncate /f 0
        a commit => conflict
    ",
    );
}

#[test]
fn the_root_stays_and_no_folder_goes_into_itself() {
    check(
        "
        now mkdirs /a/b; ln-s /a/b /link
        now rm-r / => invalid
        now mv / /x => invalid
        now mv /a / => invalid
        now mkdir / => exists
        now mv /a /link/c => invalid
        now cp-r /a /link/c => invalid
        now cp-r / /x => invalid
        now ln /a /x => is_a_directory
        now copies /a 1 => invalid
        now copies /a 9 => invalid
        now chmod /a 17777 => invalid
        now snapshot a/b => invalid
    ",
    );
}

#[test]
fn malformed_operations_are_invalid() {
    let mut script = Script::new();
    let mut txn = script.play("now create /f").fs.begin("admin");
    let list = |after, limit| Op::List { path: path("/"), after, limit, detail: Detail::Names };
    let symlink = |target: &str| Op::Symlink { target: target.into(), path: path("/l") };
    for op in [
        write(WriteAt::End, u32::MAX, u32::MAX),
        write(WriteAt::Offset(0), 64 << 20, 1),
        list(None, 0),
        list(Some("x".repeat(1 << 20)), 1),
        symlink(""),
        symlink("a\0"),
        symlink(&"x".repeat(256)),
        symlink(&"x/".repeat(3000)),
        Op::WriteNote { path: path("/f"), note: vec![0; NOTE_BYTES_MAX + 1].into() },
    ] {
        assert_eq!(txn.run(std::slice::from_ref(&op)).unwrap_err().kind, Invalid, "{op:?}");
    }
    txn.run(&[write(WriteAt::Offset(u64::MAX), u32::MAX, 0)]).unwrap();
    assert!(!txn.has_writes());
}

#[test]
fn a_commit_needs_two_copies_of_every_byte_that_it_names() {
    let mut script = Script::new();
    let fs = &mut script.play("now create /f").fs;
    let mut txn = fs.begin("admin");
    txn.run(&[write(WriteAt::End, 5, 5)]).unwrap();
    let block = |index, bytes, count| [NewBlock { index, bytes, checksum: Default::default(), copies: copies(count) }];
    for blocks in [block(1, 10, 2), block(0, 9, 2), block(0, 10, 1)] {
        assert_eq!(fs.draft().commit(&txn, &blocks).unwrap_err().kind, Invalid);
        assert!(fs.draft().is_empty());
    }
    fs.draft().commit(&txn, &block(0, 10, 2)).unwrap();
}

/// The second row would replace the first, and with it the count of the files that use the block.
#[test]
fn a_block_that_has_a_row_cannot_be_committed_as_new() {
    let mut script = Script::new();
    let fs = &mut script.play("now create /f").fs;
    let mut txn = fs.begin("admin");
    txn.run(&[write(WriteAt::End, 0, 5)]).unwrap();
    let blocks = [NewBlock { index: 0, bytes: 5, checksum: Default::default(), copies: copies(2) }];
    fs.draft().commit(&txn, &blocks).unwrap();
    assert_eq!(fs.draft().commit(&txn, &blocks).unwrap_err().kind, Invalid);
}

#[test]
fn a_transaction_that_grows_too_large_is_told_so_and_can_still_commit_the_rest() {
    let mut fs = Filesystem::new();
    let mut txn = fs.begin("admin");
    let note = bytes::Bytes::from(vec![1; NOTE_BYTES_MAX]);
    let error = (0..).find_map(|n| {
        let path = path(&format!("/{n}"));
        let mkdir = Op::Mkdir { path: path.clone(), parents: false, mode: None };
        txn.run(&[mkdir, Op::WriteNote { path, note: note.clone() }]).err()
    });
    assert!(error.is_some_and(|error| error.kind == Invalid && error.message.contains("split the work")));
    assert_eq!(txn.run(&vec![Op::ReadNote { path: path("/0") }; 1000]).unwrap_err().kind, Invalid);
    fs.commit(&txn).unwrap();
}

#[test]
fn a_transaction_that_has_read_too_much_reads_on_but_cannot_write() {
    let mut fs = Filesystem::new();
    let mut txn = fs.begin("admin");
    fs.run(&mut txn, &parse("create /early")).unwrap();
    for n in 0..1 << 20 {
        txn.run(&[Op::Stat { path: path(&format!("/{n}")), follow: false }]).unwrap_err();
    }
    fs.run(&mut txn, &parse("ls /")).unwrap();
    assert_eq!(fs.run(&mut txn, &parse("create /late")), Err(Invalid));
    assert_eq!(fs.commit(&txn).unwrap_err().kind, Invalid);
}

#[test]
fn a_file_too_fragmented_to_overwrite_in_format_7_can_still_be_truncated_and_removed() {
    too_fragmented(Format(7), "no_space").play("now rm /f");
    too_fragmented(Format(7), "no_space").play("now truncate /f 0");
}

#[test]
fn from_format_8_on_such_an_overwrite_is_a_patch() {
    too_fragmented(Format(8), "").play("now read /f 209998 9 => xx");
}

fn too_fragmented(format: Format, overwrite_gives: &str) -> Script {
    let mut script = Script::in_format(format);
    let fs = &mut script.play("now create /f").fs;
    for _ in 0..3 {
        let mut txn = fs.begin("admin");
        let pieces = vec![Piece { block_index: 0, offset: 0, bytes: 1 }; 70_000];
        txn.run(&[Op::Write { path: path("/f"), at: WriteAt::End, pieces }]).unwrap();
        fs.draft()
            .commit(&txn, &[NewBlock { index: 0, bytes: 1, checksum: Default::default(), copies: copies(2) }])
            .unwrap();
    }
    let overwrite = format!("now write /f 0 {} => {overwrite_gives}", "x".repeat(210_000));
    script.play(&overwrite);
    script
}

#[test]
fn a_commit_that_would_overfill_a_batch_is_taken_back() {
    let mut fs = Filesystem::new();
    let mut small = fs.begin("admin");
    fs.run(&mut small, &parse("put /kept abc")).unwrap();
    fs.commit(&small).unwrap();
    let (bytes, counters) = (fs.draft().bytes(), fs.draft().counters());

    // The estimate made while it runs cannot know that each block will have eight copies on long-named datanodes.
    let mut large = fs.begin("admin");
    fs.run(&mut large, &parse("create /f")).unwrap();
    let pieces = (0..50_000).map(|block_index| Piece { block_index, offset: 0, bytes: 1 }).collect();
    large.run(&[Op::Write { path: path("/f"), at: WriteAt::End, pieces }]).unwrap();
    let copies: Copies = (0..8).map(|node| (format!("{node:020}").parse().unwrap(), u32::MAX)).collect();
    let blocks = Vec::from_iter((0..50_000).map(|index| NewBlock {
        index,
        bytes: 1,
        checksum: Default::default(),
        copies: copies.clone(),
    }));
    assert_eq!(fs.draft().commit(&large, &blocks).unwrap_err().kind, NoSpace);
    assert_eq!((fs.draft().bytes(), fs.draft().counters()), (bytes, counters));
    fs.decide_all();
    fs.stat("/kept").unwrap();
    assert_eq!(fs.stat("/f").unwrap_err().kind, NotFound);
}

#[test]
fn later_commits_do_not_build_on_the_extents_of_one_that_was_taken_back() {
    let mut script = Script::new();
    script.play("now put /f abc \n now write /f 0 A \n reader read /f 1 2; create /g");
    let mut large = script.fs.begin("admin");
    let pieces = (0..50_000).map(|block_index| Piece { block_index, offset: 0, bytes: 1 }).collect();
    large.run(&[Op::Write { path: path("/f"), at: WriteAt::Offset(1), pieces }]).unwrap();
    let copies: Copies = (0..8).map(|node| (format!("{node:020}").parse().unwrap(), u32::MAX)).collect();
    let blocks = Vec::from_iter((0..50_000).map(|index| NewBlock {
        index,
        bytes: 1,
        checksum: Default::default(),
        copies: copies.clone(),
    }));
    assert_eq!(script.fs.draft().commit(&large, &blocks).unwrap_err().kind, NoSpace);
    script.play("now write /f 0 x \n reader commit \n now write /f 1 y \n now cat /f => xyc");
}

#[test]
fn long_links_are_refused_or_run_out_of_a_brief_steps_budget() {
    let (mut script, hops) = (Script::new(), "d/../".repeat(800));
    script.play(&format!("now mkdir /d; ln-s {hops}d /one; ln-s {hops}one /two; ln-s {hops}two /three"));
    script.play("now stat /two => dir 0 755 admin \n now stat /three => invalid");

    let mkdir = |path: &str| Op::Mkdir { path: path.parse().unwrap(), parents: true, mode: None };
    let (mut txn, step) = (script.fs.begin("admin"), [mkdir("/new/a"), mkdir("/two/b"), mkdir("/two/c")]);
    assert!(txn.run_within(&step, &mut 4000).is_none() && !txn.has_writes());
    // Giving up changes nothing: the folders get the same ids as in a replay, and can still be merged.
    txn.run(&step).unwrap();
    script.play("now mkdirs /new");
    script.fs.commit(&txn).unwrap();
    script.fs.decide_all();
    assert_eq!(script.fs.inode("/new/a").index, 3);
}
