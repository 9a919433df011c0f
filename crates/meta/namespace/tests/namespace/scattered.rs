//! Files of more extents than one commit can write or remove.

use pactfs_namespace::{Holes, Transaction};
use pactfs_types::op::WriteAt;
use pactfs_types::{ErrorKind, Position};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::harness::{Action, BLOCK_BYTES, Filesystem};
use crate::script::{Script, parse};

/// `/f` has an `x` at each of the first so many multiples of four.
fn with_pieces(count: u64) -> Script {
    let mut script = Script::new();
    let fs = &mut script.play("now create /f").fs;
    let write = |nth| Action::Write { path: "/f".parse().unwrap(), at: WriteAt::Offset(nth * 4), data: b"x".into() };
    for part in Vec::from_iter((0..count).map(write)).chunks(40_000) {
        let mut txn = fs.begin("admin");
        fs.run(&mut txn, part).unwrap();
        fs.commit(&txn).unwrap();
        fs.seal();
    }
    fs.decide_all();
    script
}

fn begin(fs: &mut Filesystem, step: &str) -> Transaction {
    let mut txn = fs.begin("admin");
    fs.run(&mut txn, &Vec::from_iter(step.split(';').flat_map(parse))).unwrap();
    txn
}

fn stage_all(fs: &mut Filesystem, txn: &mut Transaction) {
    fs.thresholds.unstaged_bytes_max = 0;
    while fs.draft().stage(txn) {
        fs.seal();
    }
}

fn assert_all_is_freed(script: &mut Script) {
    while script.tidy().fs.view().counters().has_deferred_work() {}
    assert_eq!((script.fs.view().blocks_in_use().count(), script.fs.view().counters().blocks), (0, 0));
}

#[test]
fn any_number_of_extents_can_be_cut_off_at_once() {
    let mut script = with_pieces(30_000);
    script.play(
        "now snapshot before
        reader read /f 100000 4 => x...
        reader mkdir /result
        now truncate /f 60002; write /f 60003 new
        reader commit           => conflict
        now truncate /f 120000
        now read /f 59996 16    => x...x..new......
        now read /f 100000 4    => ....
        now put /f whole; truncate /f 12
        now cat /f              => whole.......
        @before read /f 59996 9 => x...x...x",
    );
    assert!(script.fs.view().blocks_in_use().count() > 29_000, "the commits have left them to a chore");
    script.tidy().play("@before read /f 119996 4 => x \n now cat /f => whole....... \n now unsnapshot before; rm /f");
    assert_all_is_freed(&mut script);
}

#[test]
fn a_staged_copy_appears_whole_with_its_commit() {
    let mut script = with_pieces(10_000);
    let mut txn = begin(&mut script.fs, "write /f 30001 a; cp /f /g; write /g 20001 b; append /g c");
    stage_all(&mut script.fs, &mut txn);
    script.play("now ls / => f");
    let before = script.fs.draft().bytes();
    script.fs.commit(&txn).unwrap();
    assert!(script.fs.draft().bytes() - before < 4096);
    script.fs.draft().unstage(&mut txn);
    script.play("now rm /f").tidy().play(
        "now read /g 0 5     => x...x
        now read /g 20000 5 => xb..x
        now read /g 30000 5 => xa..x
        now read /g 39992 9 => x...xc
        now rm /g",
    );
    assert_all_is_freed(&mut script);
}

#[test]
fn what_is_staged_and_abandoned_is_freed_and_harms_no_later_try() {
    let mut script = with_pieces(10_000);
    let fs = &mut script.fs;
    let [mut lost, mut twice, mut robbed] = ["/lost", "/twice", "/robbed"].map(|to| begin(fs, &format!("cp /f {to}")));
    [&mut lost, &mut twice, &mut robbed].into_iter().for_each(|txn| stage_all(fs, txn));
    fs.draft().unstage(&mut twice);
    fs.decide_all();
    fs.fail_over();
    fs.draft().unstage_all();
    stage_all(fs, &mut twice);
    [&twice, &robbed].into_iter().for_each(|txn| fs.commit(txn).unwrap());
    script.play("now rm /f").tidy().play(
        "now read /twice 19996 5  => x...x
        now read /robbed 19996 5 => x...x
        now rm /twice; rm /robbed",
    );
    assert_all_is_freed(&mut script);
}

/// Its original would have to stay as it is for many batches, which a file that is being appended to does not.
#[test]
fn a_copy_that_fits_in_its_commit_is_not_staged() {
    let fs = &mut with_pieces(10_000).fs;
    let mut txn = begin(fs, "cp /f /g");
    assert!(!fs.draft().stage(&mut txn));
    fs.commit(&txn).unwrap();
}

#[test]
fn a_copy_that_can_no_longer_commit_is_staged_no_further() {
    let mut script = with_pieces(10_000);
    script.fs.thresholds.unstaged_bytes_max = 0;
    let mut txn = begin(&mut script.fs, "cp /f /g");
    assert!(script.fs.draft().stage(&mut txn));
    assert!(!script.play("now append /f y").fs.draft().stage(&mut txn));
}

#[test]
fn copies_of_over_a_million_pieces_take_no_memory() {
    let fs = &mut with_pieces(10_000).fs;
    let txn = begin(fs, &Vec::from_iter((0..200).map(|nth| format!("cp /f /{nth}"))).join(";"));
    assert!(txn.bytes() < 1 << 20, "it holds {} bytes", txn.bytes());
    assert!(txn.written_bytes() > 200 * 10_000 * 100, "the namenodes must have room for them all");
}

#[test]
fn room_is_not_asked_again_for_what_is_staged() {
    let fs = &mut with_pieces(10_000).fs;
    let mut txn = begin(fs, "cp /f /g");
    stage_all(fs, &mut txn);
    assert!(txn.written_bytes() < 4096);
}

/// That joins the extent at which a round has stopped to the next, and frees the blocks that the snapshot had.
#[test]
fn the_original_may_be_compacted_between_two_rounds() {
    let mut script = with_pieces(20);
    let fs = &mut script.fs;
    (fs.thresholds.round_extents_max, fs.thresholds.unstaged_bytes_max) = (3, 0);
    let (mut txn, file) = (begin(fs, "cp /f /g; write /g 12 y"), fs.inode("/f"));
    assert!(fs.draft().stage(&mut txn));
    let run =
        fs.view().plan_compaction(file, 0, BLOCK_BYTES, Holes::Fill { oldest_snapshot: Position::NEWEST }).run.unwrap();
    assert!(fs.compact(&run, Position::NEWEST));
    fs.tidy(&[]);
    stage_all(fs, &mut txn);
    fs.commit(&txn).unwrap();
    script.play("now rm /f").tidy().play("now read /g 4 13 => x...x...y...x \n now read /g 72 9 => x...x \n now rm /g");
    assert_all_is_freed(&mut script);
}

/// Its extents vanish with no change to its bytes, which would leave holes in the copy.
#[test]
fn a_copy_loses_if_its_original_is_taken_apart_meanwhile() {
    for removal in ["rm /d/f", "rm-r /d", "mv /other /d/f"] {
        let mut script = with_pieces(20);
        let fs = &mut script.play("now mkdir /d; mv /f /d/f; create /other").fs;
        (fs.thresholds.round_extents_max, fs.thresholds.unstaged_bytes_max) = (3, 0);
        let mut txn = begin(fs, "cp /d/f /g");
        assert!(fs.draft().stage(&mut txn));
        let fs = &mut script.play(&format!("now {removal}")).tidy().fs;
        assert!(!fs.draft().stage(&mut txn));
        assert_eq!(fs.commit(&txn).unwrap_err().kind, ErrorKind::Conflict);
        fs.draft().unstage(&mut txn);
        assert_all_is_freed(&mut script);
    }
}

/// Or a commit of a few bytes for each could have the sequencer count the extents of any number of files.
#[test]
fn all_of_a_commits_truncations_share_one_allowance() {
    let mut script = with_pieces(10_000);
    script.play("now put /small x").tidy().play("now truncate /f 0; truncate /small 0");
    assert_eq!(script.fs.view().blocks_in_use().count(), 10_001, "none has been gone through");
    assert_all_is_freed(&mut script);
}

/// So many are looked up on several threads, in the store and in the batches that it lacks.
#[test]
fn thousands_of_writes_find_the_extents_and_the_holes_that_they_meet() {
    let mut script = with_pieces(3000);
    let mut expected = "x...".repeat(3000).into_bytes();
    for (stride, data) in [(7, "ab"), (6, "c"), (11, "defgh"), (5, "i")] {
        let (mut txn, offsets) = (script.fs.begin("admin"), (1..11_900).step_by(stride));
        let write = |offset: usize| {
            expected[offset..][..data.len()].copy_from_slice(data.as_bytes());
            Action::Write { path: "/f".parse().unwrap(), at: WriteAt::Offset(offset as u64), data: data.into() }
        };
        script.fs.run(&mut txn, &Vec::from_iter(offsets.map(write))).unwrap();
        script.fs.commit(&txn).unwrap();
        script.fs.seal();
    }
    script.fs.decide_all();
    for (nth, part) in expected[..11_997].chunks(1000).enumerate() {
        script.play(&format!("now read /f {} 1000 => {}", nth * 1000, str::from_utf8(part).unwrap()));
    }
    assert_all_is_freed(script.play("now rm /f"));
}

/// A vector of bytes is the model. The joined file is edited between its parts, and is then copied.
#[test]
fn a_file_that_is_joined_from_clones_has_their_bytes() {
    for seed in 0..200 {
        let (mut dice, mut script) = (StdRng::seed_from_u64(seed), with_pieces(6));
        script.play("now put /a abcdef; write /a 2 Q \n now create /empty \n now put /b uvwxyz; truncate /b 9");
        script.fs.thresholds.round_extents_max = dice.random_range(1..4);
        let parts = [("/f", "x...x...x...x...x...x"), ("/a", "abQdef"), ("/empty", ""), ("/b", "uvwxyz...")];
        let (mut steps, mut model) = (vec!["create /g".to_owned()], Vec::new());
        for _ in 0..8 {
            let (at, (part, bytes)) = (dice.random_range(0..model.len() + 4), parts[dice.random_range(0..4)]);
            steps.push(match dice.random_range(0..7) {
                0 => {
                    model.resize(at, b'.');
                    format!("truncate /g {at}")
                }
                1 => {
                    model.resize(model.len().max(at + 1), b'.');
                    model[at] = b'W';
                    format!("write /g {at} W")
                }
                2 => {
                    model.iter_mut().skip(at).take(9).for_each(|byte| *byte = b'.');
                    format!("punch /g {at} 9")
                }
                _ => {
                    model.extend(bytes.bytes());
                    format!("cp-append {part} /g")
                }
            });
        }
        let (steps, model) = (steps.join("; ") + "; cp /g /h; rm /a", String::from_utf8(model).unwrap());
        script.play(&format!("reader {steps}; cat /g => {model} \n reader cat /h => {model} \n reader abort"));
        let mut txn = begin(&mut script.fs, &steps);
        if seed % 2 == 0 {
            stage_all(&mut script.fs, &mut txn);
        }
        script.fs.commit(&txn).unwrap();
        script.play("now rm /f; rm /b; rm /empty").tidy();
        script.play(&format!("now cat /g => {model} \n now cat /h => {model} \n now rm /g; rm /h"));
        assert_all_is_freed(&mut script);
    }
}

#[test]
fn a_join_conflicts_with_a_change_to_any_part() {
    with_pieces(6).play(
        "now put /a abcdef
        t create /g; cp-append /f /g; cp-append /a /g
        t cp-append /f /a => invalid
        now write /a 1 B
        t commit          => conflict",
    );
}
