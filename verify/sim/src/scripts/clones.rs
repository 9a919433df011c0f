//! Clones of a file in tiny pieces, which compaction gathers once and then points all of them at.

use pactfs_client::Client;
use pactfs_namespace::ReadView;
use pactfs_types::Role;

use crate::knobs::Knobs;
use crate::scripts::{SECOND, path, play, play_adjusted, replace_coordinator, until};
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

fn is_compacted(world: &World) -> bool {
    let rows = world.decided_rows();
    let view = ReadView::newest(&rows);
    view.fragmented_files(None).next().is_none() && view.patched_files(None).next().is_none()
}

async fn await_rest(world: &World) {
    until(world, || is_compacted(world) && world.check_blocks_at_rest().is_ok()).await;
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

#[test]
fn none_gives_up_its_own_blocks_for_one_whose_datanodes_are_down() {
    let slow_rounds = |knobs: &mut Knobs| {
        let blocks = &mut knobs.namenode.block_manager;
        (blocks.compaction_gap, blocks.grace, knobs.namenode.layout.copies) = (10 * SECOND, 3600 * SECOND, 2);
    };
    play_adjusted(8, slow_rounds, |world| async move {
        let (client, late) = (world.client(Role::User), path("/late"));
        let bytes = make_clones(&world, &client).await;
        let cloning = client.begin_now().await.unwrap();
        cloning.copy(&path("/a"), &late, false).await.unwrap();
        until(&world, || is_compacted(&world)).await;
        let (id, twin) =
            ReadView::newest(&world.decided_rows()).blocks(None).find(|(_, it)| it.live_references() > 0).unwrap();
        cloning.commit().await.unwrap();

        twin.holders().for_each(|holder| world.machine(holder).kill());
        let could_be_read = client.read(&late).await.is_ok();
        world.host.sleep(35 * SECOND).await;
        assert_eq!(client.read(&late).await.is_ok(), could_be_read);
        let references = ReadView::newest(&world.decided_rows()).block(id).unwrap().live_references();
        assert_eq!(references, twin.live_references());

        twin.holders().for_each(|holder| world.start(holder));
        await_rest(&world).await;
        assert!(client.read(&late).await.unwrap() == bytes);
    });
}

#[test]
fn each_keeps_its_own_bytes_through_patches_truncations_new_clones_and_old_readers() {
    let patient = |knobs: &mut Knobs| (knobs.options.timeout, knobs.namenode.lease) = (60 * SECOND, 60 * SECOND);
    play_adjusted(30, patient, |world| async move {
        let (client, dice, paths) = (world.client(Role::User), &world.dice, CLONES.map(path));
        let mut files = vec![make_clones(&world, &client).await; paths.len()];
        let mut readers = Vec::new();
        for _ in 0..24 {
            world.host.sleep(dice.millis(1..=1200)).await;
            let (nth, other) = (dice.below(paths.len()), dice.below(paths.len()));
            let (file, size) = (&paths[nth], files[nth].len());
            match dice.below(16) {
                0 => replace_coordinator(&world),
                1 => {
                    let datanodes = Vec::from_iter(world.all(Role::Datanode));
                    let datanode = datanodes[dice.below(datanodes.len())];
                    datanode.kill();
                    world.host.sleep(dice.millis(1..=3000)).await;
                    world.start(datanode.name);
                }
                2..4 => readers.push((client.begin_now().await.unwrap(), files.clone())),
                4..6 => {
                    files[nth].resize(BYTES / 2 + dice.below(BYTES), 0);
                    client.truncate(file, files[nth].len() as u64).await.unwrap();
                }
                6..10 if nth != other => {
                    client.remove(&paths[other]).await.unwrap();
                    client.copy(file, &paths[other], false).await.unwrap();
                    files[other] = files[nth].clone();
                }
                _ => {
                    let txn = client.begin().await.unwrap();
                    for _ in 0..dice.pick(&[1, 8, 48]) {
                        let (offset, length) = (dice.below(size - 64), 1 + dice.below(64));
                        let piece = &mut files[nth][offset..offset + length];
                        piece.fill_with(|| dice.roll() as u8);
                        txn.write(file, offset as u64, piece.to_vec().into()).await.unwrap();
                    }
                    txn.commit().await.unwrap();
                }
            }
            assert!(client.read(&paths[other]).await.unwrap() == files[other]);
            if readers.len() > dice.below(6) {
                let (reader, seen) = readers.remove(0);
                for offset in (0..6).map(|_| dice.below(seen[nth].len() - 50)) {
                    assert!(reader.read_range(file, offset as u64, 50).await.unwrap() == seen[nth][offset..][..50]);
                }
                assert!(reader.read(&paths[other]).await.unwrap() == seen[other]);
                reader.abort().await.unwrap();
            }
        }
        drop(readers);
        await_rest(&world).await;
        for (file, bytes) in paths.iter().zip(files) {
            assert!(client.read(file).await.unwrap() == bytes, "{file}");
        }
    });
}
