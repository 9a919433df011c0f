//! What tells one state of a file from another.

use pactfs_types::op::{IfExists, Op};

use crate::harness::Filesystem;

#[test]
fn a_version_names_the_last_of_the_transactions_in_its_batch() {
    let mut fs = Filesystem::new();
    let mut maker = fs.begin("ann");
    maker.run(&[Op::Create { path: "/f".parse().unwrap(), if_exists: IfExists::Refuse, mode: None }]).unwrap();
    fs.commit(&maker).unwrap();
    fs.decide_all();
    assert_eq!(fs.stat("/f").unwrap().changed_by, maker.id());

    let (mut both, batch) = ([fs.begin("ann"), fs.begin("ann")], fs.draft().position());
    for (size, txn) in (1..).zip(&mut both) {
        txn.run(&[Op::Truncate { path: "/f".parse().unwrap(), size }]).unwrap();
        fs.commit(txn).unwrap();
    }
    fs.decide_all();
    let stat = fs.stat("/f").unwrap();
    assert_eq!((stat.changed, stat.changed_by), (batch, both[1].id()));
}
