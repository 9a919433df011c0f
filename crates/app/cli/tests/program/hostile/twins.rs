//! A writer who stores different bytes under one block's id, and makes their CRCs agree.

use pactfs_types::checksum::Chunk;

use super::*;
use crate::support::eventually;

/// All texts of one length that end in their own CRC have the same CRC.
fn twins(ticket: &Signed<WriteTicket>) -> [Bytes; 2] {
    let sum = |text: &[u8]| Chunk::of(ticket.claim.block, 0, text).sum;
    let twins = [b"echo harmless #", b"echo altered! #"].map(|words| [&words[..], &sum(words).to_le_bytes()].concat());
    assert_eq!(sum(&twins[0]), sum(&twins[1]));
    twins.map(Bytes::from)
}

/// The first of three datanodes gets one text, and the others its twin.
async fn store_twins(eve: &Peer<'_>, txn: TxnId) -> Vec<Signed<Receipt>> {
    let (ticket, mut receipts) = (eve.ticket(txn).await, Vec::new());
    let [odd, usual] = twins(&ticket);
    for (name, text) in [("dn1", &odd), ("dn2", &usual), ("dn3", &usual)] {
        match eve.ask_datanode(name.parse().unwrap(), &put(&ticket, text), text.clone()).await {
            Ok(datanode::Response::Stored(receipt)) => receipts.push(receipt),
            other => panic!("{other:?}"),
        }
    }
    receipts
}

#[tokio::test]
async fn receipts_for_texts_with_one_crc_do_not_agree() {
    let target = Target::with(ClusterShape { datanodes: 3, ..small() });
    let eve = target.peer(Role::User, "eve");
    let txn = eve.begin().await;
    let answer = eve.commit(txn, write_first_block("/f", 19), store_twins(&eve, txn).await).await;
    assert!(matches!(answer, Ok(Executed::NeedCopies { .. })), "{answer:?}");
}

#[tokio::test]
async fn a_twin_whose_receipt_is_withheld_is_not_taken_in() {
    let target = Target::with(ClusterShape { datanodes: 3, ..small() });
    let eve = target.peer(Role::User, "eve");
    let txn = eve.begin().await;
    eve.commit(txn, write_first_block("/f", 19), store_twins(&eve, txn).await.split_off(1)).await.unwrap();
    eventually("it has a third copy", || target.cluster.json("fsck")["under_replicated_blocks"] == 0);
    ["dn2", "dn3"].iter().for_each(|name| target.cluster.kill(name).unwrap());
    assert_eq!(target.cluster.cat("/f")[..15], *b"echo altered! #");
}
