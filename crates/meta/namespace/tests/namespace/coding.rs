//! Which blocks are to be coded, and what their rows say of their safety.

use pactfs_namespace::{Block, ListedFragment};
use pactfs_types::coding::Coding;
use pactfs_types::{BlockId, CopyId, Format};

use crate::harness::{Action, datanode};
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
