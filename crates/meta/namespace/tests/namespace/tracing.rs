//! What a transaction tells the audit log, when it reaches files by other paths than their own.

use pactfs_namespace::Transaction;
use pactfs_types::audit::{Access, AuditAction};
use pactfs_types::op::{Op, held_path};

use crate::harness::Filesystem;
use crate::script::{Script, parse};

fn begin() -> (Filesystem, Transaction) {
    let mut script = Script::new();
    script.play(
        "now mkdirs /.pactfs/removed/ann 700; chown /.pactfs/removed/ann ann
        now/ann mkdirs /d/e; put /d/e/f data; put /d/e/shut x; chmod /d/e/shut 0; mkdir /ann; ln-s /d /ann/way",
    );
    let txn = script.fs.begin("ann");
    (script.fs, txn)
}

fn run(fs: &mut Filesystem, txn: &mut Transaction, step: &str) -> bool {
    fs.run(txn, &Vec::from_iter(step.split(';').flat_map(parse))).is_ok()
}

fn told(accesses: impl IntoIterator<Item = Access>) -> Vec<(AuditAction, String)> {
    accesses.into_iter().map(|access| (access.action, Vec::from_iter(access.paths()).join(" "))).collect()
}

fn reads(txn: &mut Transaction) -> Vec<(AuditAction, String)> {
    told(txn.trace.take_reads().into_iter().map(|(read, _)| read))
}

#[test]
fn a_held_file_is_traced_by_the_path_that_it_really_had() {
    let (mut fs, mut txn) = begin();
    let held = held_path(fs.inode("/d/e/f"));
    assert!(run(&mut fs, &mut txn, "hold /ann/way/e/f"));
    assert!(run(&mut fs, &mut txn, &format!("cat {held}; truncate {held} 1")));
    assert_eq!(reads(&mut txn), [(AuditAction::Read, "/d/e/f".into())]);
    assert_eq!(told(txn.trace.take_changes()), [(AuditAction::Truncate, "/d/e/f".into())]);
}

#[test]
fn so_is_what_is_read_or_refused_below_a_held_folder() {
    let (mut fs, mut txn) = begin();
    let [top, inner] = ["/d", "/d/e"].map(|folder| held_path(fs.inode(folder)));
    for path in ["/ann/way".parse().unwrap(), top.join("e").unwrap()] {
        txn.run(&[Op::HoldFolder { path }]).unwrap();
    }
    assert!(run(&mut fs, &mut txn, &format!("cat {top}/e/f; cat {inner}/f")));
    assert_eq!(reads(&mut txn), vec![(AuditAction::Read, "/d/e/f".into()); 2]);
    assert!(!run(&mut fs, &mut txn, &format!("cat {inner}/shut")));
    let refused = txn.trace.take_refusals().into_iter().map(|(refused, _)| refused);
    assert_eq!(told(refused), [(AuditAction::Read, "/d/e/shut".into())]);
}

#[test]
fn the_name_under_which_a_removed_file_is_kept_leads_back_to_its_own() {
    let (mut fs, mut txn) = begin();
    assert!(run(&mut fs, &mut txn, "rm /ann/way/e/f; keep /.pactfs/removed/ann/job"));
    let kept = (AuditAction::Link, "/d/e/f /.pactfs/removed/ann/job/ann/way/e/f".into());
    assert_eq!(told(txn.trace.take_changes()), [(AuditAction::Remove, "/d/e/f".into()), kept]);
}
