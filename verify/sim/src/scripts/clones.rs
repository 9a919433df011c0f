//! Clones of a file in tiny pieces, which compaction gathers once and then points all of them at.

use pactfs_client::Client;
use pactfs_namespace::ReadView;
use pactfs_types::Role;

use crate::scripts::{SECOND, path, play, replace_coordinator, until};
use crate::world::World;

const BYTES: usize = 8 << 10;
const CLONES: [&str; 4] = ["/a", "/b", "/c", "/d"];

/// Returns the bytes that each of the clones has.
async fn make_clones(world: &World, client: &Client) -> Vec<u8> {
    let (original, mut bytes) = (path("/f"), Vec::from_iter((0..BYTES).map(|_| world.dice.roll() as u8)));
    client.put(&original, bytes.clone().into()).await.unwrap();
    let txn = client.begin().await.unwrap();
    for offset in (16..BYTES).step_by(256) {
        let piece = &mut bytes[offset..offset + 64];
        piece.fill_with(|| world.dice.roll() as u8);
        txn.write(&original, offset as u64, piece.to_vec().into()).await.unwrap();
    }
    for clone in CLONES {
        txn.copy(&original, &path(clone), false).await.unwrap();
    }
    txn.remove(&original).await.unwrap();
    txn.commit().await.unwrap();
    bytes
}

async fn await_rest(world: &World) {
    let is_compacted =
        |view: ReadView| view.fragmented_files(None).next().is_none() && view.patched_files(None).next().is_none();
    until(world, || is_compacted(ReadView::newest(&world.decided_rows())) && world.check_blocks_at_rest().is_ok())
        .await;
}

#[test]
fn they_are_stored_once() {
    play(6, |world| async move {
        let client = world.client(Role::User);
        let bytes = make_clones(&world, &client).await;
        await_rest(&world).await;
        let stored: u32 = ReadView::newest(&world.decided_rows()).blocks(None).map(|(_, block)| block.bytes).sum();
        assert_eq!(stored as usize, BYTES);
        for clone in CLONES {
            assert!(client.read(&path(clone)).await.unwrap() == bytes, "{clone}");
        }
    });
}

#[test]
fn each_keeps_its_own_bytes_through_writes_removals_and_failovers_meanwhile() {
    play(30, |world| async move {
        let (client, dice) = (world.client(Role::User), &world.dice);
        let first = make_clones(&world, &client).await;
        let mut files = Vec::from(CLONES.map(|clone| (path(clone), first.clone())));
        let reader = if dice.percent(50) { Some(client.begin_now().await.unwrap()) } else { None };
        for _ in 0..6 {
            world.host.sleep(dice.millis(100..=1500)).await;
            let nth = dice.below(files.len());
            match dice.below(8) {
                0 => replace_coordinator(&world),
                1 if files.len() > 2 => client.remove(&files.remove(nth).0).await.unwrap(),
                2..6 => {
                    let (offset, (file, bytes)) = (dice.below(BYTES - 100), &mut files[nth]);
                    bytes[offset..offset + 100].fill(dice.roll() as u8);
                    client.write(file, offset as u64, bytes[offset..offset + 100].to_vec().into()).await.unwrap();
                }
                _ => world.host.sleep(2 * SECOND).await,
            }
            assert!(client.read(&files[0].0).await.unwrap() == files[0].1);
        }
        if let Some(reader) = reader {
            for clone in CLONES {
                assert!(reader.read(&path(clone)).await.unwrap() == first, "{clone}, as it was");
            }
            reader.commit().await.unwrap();
        }
        await_rest(&world).await;
        for (file, bytes) in files {
            assert!(client.read(&file).await.unwrap() == bytes, "{file}");
        }
    });
}
