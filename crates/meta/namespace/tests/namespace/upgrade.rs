//! A filesystem of format 1: what waits for the upgrade to be finalized, and how its usage is counted then.

use pactfs_namespace::{Key, Table};
use pactfs_types::quota::{QuotaSubject, QuotaUsage};
use pactfs_types::{FilesystemId, Format, InodeId, Position, wire};

use crate::harness::{Action, Filesystem};
use crate::script::{Script, parse};

fn refusal(fs: &mut Filesystem, snapshot: Position, line: &str) -> String {
    let [Action::Op(op)] = &parse(line)[..] else { panic!("{line}") };
    fs.begin_at("admin", snapshot).run(std::slice::from_ref(op)).unwrap_err().message
}

fn usage_of(fs: &Filesystem, user: &str) -> (u64, u128) {
    let QuotaUsage { files, bytes } = fs.view().usage(&QuotaSubject::User(user.into()));
    (files, bytes)
}

#[test]
fn what_format_1_cannot_hold_is_refused_until_the_upgrade_is_finalized() {
    let mut script = Script::in_format(Format::FIRST);
    let fs = &mut script.play("now create /f").fs;
    assert_eq!(fs.view().format_in_force(), Some(Format::FIRST));
    let before = fs.store.applied();
    for is_finalized in [false, true] {
        if is_finalized {
            fs.draft().raise_format(Format(2));
            fs.tidy(&[before]);
        }
        // A transaction that is replayed after the upgrade must get the answers that it got before.
        for line in ["mkfifo /p", "xattr /f user.a 1"] {
            assert!(refusal(fs, before, line).contains("`pactfs admin upgrade finalize`"), "{line}");
        }
        let why = if is_finalized { "still being counted" } else { "`pactfs admin upgrade finalize`" };
        assert!(refusal(fs, before, "quota ann 1 1").contains(why));
    }
    script.play("now mkfifo /p; xattr /f user.a 1; quota ann 1 1");
}

#[test]
fn format_1_has_only_the_tables_and_the_fields_that_were_released() {
    let mut script = Script::in_format(Format::FIRST);
    script.play("now/ann mkdirs /d/e; put /d/e/f 123; put /g 45 \n now/ann rm-r /d; chmod /g 600; touch /g 5").tidy();
    script.fs.draft().raise_format(Format::FIRST);
    script.fs.decide_all();
    for table in [Table::Quota, Table::Xattrs, Table::Usage, Table::Tally, Table::Format] {
        assert_eq!(script.fs.view().rows(Key::new(table).all()).count(), 0, "{table:?}");
    }
    let file: InodeId = script.fs.inode("/g");
    let row = |key: Key| script.fs.view().row(&key).unwrap().value.to_vec();
    // Changed, by, job, mtime, links, linked and fragments.
    let activity = (0u64, None::<u8>, None::<u8>, Some(5i64), 1u64, 0u64, 0u32);
    assert_eq!(row(Key::new(Table::Activity).with(file)), wire::encode(&activity));

    let (id, block) = script.fs.view().blocks(None).next().unwrap();
    let copies = vec![("dn0", 7u32), ("dn1", 7), ("dn2", 7)];
    let live: Vec<u8> = (2..=pactfs_types::config::COPIES_MAX).map(|wanted| (wanted == 3).into()).collect();
    let head = wire::encode(&(block.bytes, block.checksum, 3u8, copies));
    // After the counts of live extents come their bytes, and the superseded extents.
    assert_eq!(row(Key::new(Table::Block).with(id)), [&head[..], &live, &[2, 0]].concat());
    assert_eq!(row(Key::new(Table::Held).with(crate::harness::datanode(0)).with(id)), [7]);
}

/// Its coordinator decodes that row as it takes over, and stops if it cannot.
#[test]
fn the_commit_that_finalizes_keeps_the_first_release_from_serving() {
    let fs = &mut Script::in_format(Format::FIRST).fs;
    let as_released = |fs: &Filesystem| {
        wire::decode::<FilesystemId>(&fs.view().row(&Key::new(Table::Filesystem)).unwrap().value).ok()
    };
    let id = fs.view().filesystem().unwrap();
    assert_eq!(as_released(fs), Some(id));
    fs.draft().raise_format(Format(2));
    fs.decide_all();
    assert_eq!((as_released(fs), fs.view().filesystem()), (None, Some(id)));
}

#[test]
fn quotas_wait_for_a_count_that_goes_on_across_failovers_and_misses_no_change() {
    let mut script = Script::in_format(Format::FIRST);
    for nth in 0..20 {
        script.play(&format!("now/ann put /{nth} 12345"));
    }
    script.play("now/ann mkdir /tree; put /tree/f 123; ln /7 /tree/link");
    // These are still being taken apart as the count begins.
    script.play("now/ann write /19 10 x; write /19 20 y; write /19 30 z \n now/ann rm /19; rm-r /tree");
    script.fs.draft().raise_format(Format(2));
    script.fs.decide_all();
    let mut changes =
        ["rm /0", "rm /18", "append /1 67", "append /17 678", "chown /2 bob", "chown /16 bob"].into_iter();
    while script.fs.view().check_usage_is_counted(Position::NEWEST).is_err() {
        let now = script.fs.store.applied();
        assert!(refusal(&mut script.fs, now, "quota ann 1 1").contains("still being counted"));
        script.fs.draft().do_deferred_work(2);
        script.fs.decide_all();
        // This batch is lost.
        script.fs.draft().do_deferred_work(5);
        script.fs.fail_over();
        if usage_of(&script.fs, "ann").0 > 3 {
            changes.next().inspect(|change| _ = script.play(&format!("now {change}")));
        }
    }
    assert_eq!(changes.next(), None);
    script.tidy();
    assert_eq!([usage_of(&script.fs, "ann"), usage_of(&script.fs, "bob")], [(15, 80), (2, 10)]);
    script.play("now quota ann 81 100 \n now/ann put /new 12 => no_space \n now/ann put /new 1");
}
