//! Which blocks are to be coded, and what their rows say of their safety.

use pactfs_namespace::{Block, Holes, ListedFragment};
use pactfs_types::coding::Coding;
use pactfs_types::{BlockId, CopyId, Format, Position};

use crate::harness::{Action, BLOCK_BYTES, datanode};
use crate::script::{Script, parse};

fn only_block(script: &mut Script) -> (BlockId, Block) {
    let blocks: Vec<_> = script.tidy().fs.view().blocks(None).collect();
    <[_; 1]>::try_from(blocks).map(|[block]| block).unwrap()
}

fn is_due(script: &mut Script) -> Option<bool> {
    only_block(script).1.coding_due_s().map(|due_s| due_s == 0)
}

#[test]
fn a_block_awaits_coding_only_while_all_its_files_want_that_and_for_the_longest_of_their_waits() {
    let mut script = Script::new();
    assert_eq!(is_due(script.play("now mkdir /d; coding /d 0 \n now put /d/f abcd; cp /d/f /g")), Some(true));
    assert_eq!(script.fs.stat("/g").unwrap().coding, Coding::EightPlusFour { after_s: 0 });
    assert_eq!(is_due(script.play("now coding /g none")), None);
    assert_eq!(is_due(script.play("now coding /d/f none")), None);
    assert_eq!(is_due(script.play("now coding /d/f 0")), None);
    assert_eq!(is_due(script.play("now coding /g 60")), Some(false));
    assert_eq!(is_due(script.play("now rm /g")), Some(true));
    assert_eq!(is_due(script.play("now snapshot s \n now rm /d/f")), Some(true));
    assert_eq!(script.fs.view().counters().blocks_awaiting_coding, 1);
}

#[test]
fn no_other_file_takes_coding_away_from_one_that_has_it() {
    let mut script = Script::new();
    script.play("now mkdir /d; coding /d 0 \n now put /d/f abcd \n now cp /d/f /g");
    let (id, _) = only_block(&mut script);
    script.fs.draft().record_proof(id, &Default::default());
    assert!(only_block(script.play("now coding /g none")).1.stays_coded());
    assert!(only_block(script.play("now cp /g /h")).1.stays_coded());
    assert!(!only_block(script.play("now coding /d/f none")).1.stays_coded());
}

#[test]
fn a_small_block_is_not_coded() {
    let mut script = Script::new();
    script.fs.draft().coded_bytes_min = 5;
    assert_eq!(is_due(script.play("now coding / 0 \n now put /f abcd")), None);
    assert_eq!(is_due(script.play("now put /f abcde")), Some(true));
}

#[test]
fn a_new_file_of_short_blocks_is_queued_to_have_them_joined() {
    let (mut script, short) = (Script::new(), "x".repeat(100 << 10));
    script.fs.draft().coded_bytes_min = BLOCK_BYTES / 4;
    script.play("now coding / 0");
    (0..4).for_each(|_| _ = script.play(&format!("t append /f {short}")));
    assert_eq!(script.play("t commit").fs.view().fragmented_files(None).count(), 1);
}

#[test]
fn a_file_stays_queued_if_compaction_leaves_it_blocks_that_are_still_short() {
    let mut script = Script::new();
    script.fs.draft().coded_bytes_min = BLOCK_BYTES / 4;
    script.play("now coding / 0").play(&"now append /f ab\n".repeat(40));
    let queued = script.fs.view().fragmented_files(None).next().unwrap();
    let run = script.fs.view().plan_compaction(queued.file, 0, BLOCK_BYTES, Holes::Keep).run.unwrap();
    assert!(script.fs.compact(&run, Position::NEWEST));
    script.fs.draft().dequeue_fragmented(&queued);
    assert_eq!(script.tidy().fs.view().fragmented_files(None).count(), 1);
}

#[test]
fn a_file_with_no_policy_is_not_relinked_to_its_clones_coded_block() {
    let mut script = Script::new();
    script.play(&"now append /log ab\n".repeat(40)).play("now cp /log /copy \n now coding /copy 0").tidy();
    let [log, copy] = ["/log", "/copy"].map(|path| script.fs.inode(path));
    let run_of =
        |script: &Script, file| script.fs.view().plan_compaction(file, 0, BLOCK_BYTES, Holes::Keep).run.unwrap();
    let run = run_of(&script, copy);
    assert!(script.fs.compact(&run, Position::NEWEST));
    let (twin, _) = script.tidy().fs.view().blocks(None).find(|(_, block)| block.bytes == 80).unwrap();
    for number in 0..12 {
        let fragment = ListedFragment { number, datanode: datanode(100 + u32::from(number)), nonce: 0 };
        script.fs.draft().add_fragment(twin, fragment);
    }
    script.fs.draft().record_proof(twin, &Default::default());
    let (run, twins) = (run_of(script.tidy(), log), Vec::from_iter((0..40).map(|nth| Some((twin, 2 * nth)))));
    assert!(!script.fs.draft().relink(&run, &twins, Position::NEWEST));
    let run = run_of(script.play("now coding /log 0").tidy(), log);
    assert!(script.fs.draft().relink(&run, &twins, Position::NEWEST));
}

#[test]
fn coding_is_refused_until_format_4_is_in_force() {
    let mut script = Script::in_format(Format(3));
    let [Action::Op(op)] = &parse("coding / 0")[..] else { panic!("it is one operation") };
    let refusal = script.fs.begin("admin").run(std::slice::from_ref(op)).unwrap_err();
    assert!(refusal.message.contains("`pactfs admin upgrade finalize`"), "{refusal}");
}

#[test]
fn redundancy_counts_numbers_and_not_entries_and_all_pieces_go_with_the_block() {
    let mut script = Script::new();
    let (id, block) = only_block(script.play("now coding / 0 \n now put /f abcd"));
    for (nonce, number) in (0..).zip([0, 1, 2, 3, 4, 5, 6, 7, 8, 8, 8, 8]) {
        script.fs.draft().add_fragment(id, ListedFragment { number, datanode: datanode(100 + nonce), nonce });
    }
    block
        .copies
        .iter()
        .for_each(|&(name, nonce)| assert!(script.fs.draft().drop_copy(name, CopyId { block: id, nonce })));
    assert_eq!(only_block(&mut script).1.redundancy(|_, _| true), 1, "they are not proved");
    script.fs.draft().record_proof(id, &Default::default());
    let (_, block) = only_block(&mut script);
    assert_eq!([0, 1, 2].map(|lost| block.redundancy(|_, nonce| nonce >= lost)), [2, 1, 0]);
    assert!(block.is_short());
    script.play("now rm /f").tidy();
    assert_eq!((script.fs.view().counters().doomed_bytes, script.fs.view().fragment_sums(id)), (12, None));
}

#[test]
fn a_folder_keeps_its_policy_when_a_rival_makes_its_parent_first() {
    let mut script = Script::new();
    script.play("now coding / 0 \n t mkdirs /a/b \n now mkdirs /a \n t commit");
    assert_eq!(script.fs.stat("/a/b").unwrap().coding, Coding::EightPlusFour { after_s: 0 });
}
