//! What a file pin keeps, and what it lets go.

use pactfs_client::{ChangedFiles, Client, PinnedVersion, TO_THE_END};
use pactfs_namespace::ReadView;
use pactfs_types::file_pins::PIN_PAGE_MAX;
use pactfs_types::op::Op;
use pactfs_types::open_files::OpenAccess;
use pactfs_types::{ErrorKind, Position, Result, Role};

use crate::knobs::Knobs;
use crate::scripts::{SECOND, path, play, play_adjusted, replace_coordinator, until};
use crate::world::World;

async fn open(client: &Client, name: &str, changed: &ChangedFiles) -> Result<PinnedVersion> {
    let inode = client.stat(&path(name)).await?.inode;
    client.open_pinned(&path(name), inode, OpenAccess { read: true, write: false }, changed).await
}

async fn read(file: &PinnedVersion) -> bytes::Bytes {
    file.pin.read(&file.handle, 0..TO_THE_END).await.unwrap()
}

fn blocks(world: &World) -> u64 {
    ReadView::newest(&world.decided_rows()).counters().blocks
}

#[test]
fn an_open_file_keeps_its_own_bytes_and_no_others_across_failovers_until_it_is_closed() {
    play(8, |world| async move {
        let (client, changed) = (world.client(Role::User), ChangedFiles::default());
        for name in ["/open", "/other", "/later"] {
            client.put(&path(name), name.into()).await.unwrap();
        }
        let file = open(&client, "/open", &changed).await.unwrap();
        client.remove(&path("/other")).await.unwrap();
        until(&world, || blocks(&world) == 2).await;
        assert!(file.pin.is_watching());

        replace_coordinator(&world);
        client.remove(&path("/open")).await.unwrap();
        assert!(changed.take().await.into_iter().eq([file.stat.inode]));
        world.host.sleep(10 * SECOND).await;
        replace_coordinator(&world);
        client.remove(&path("/later")).await.unwrap();
        until(&world, || blocks(&world) == 1).await;
        world.host.sleep(10 * SECOND).await;
        assert_eq!((blocks(&world), read(&file).await), (1, "/open".into()));

        drop(file);
        until(&world, || world.decided_rows().superseded(None, Position::NEWEST, 1).is_empty()).await;
        assert_eq!(blocks(&world), 0);
    });
}

#[test]
fn more_pins_than_fit_in_one_request_all_outlive_a_failover_and_one_more_than_the_limit_is_refused() {
    const PINS: usize = 3 * PIN_PAGE_MAX;
    let adjust =
        |knobs: &mut Knobs| (knobs.namenode.user_open_files_max, knobs.namenode.user_transactions_max) = (PINS, 8);
    play_adjusted(2, adjust, |world| async move {
        let (client, changed) = (world.client(Role::User), ChangedFiles::default());
        client.put(&path("/many"), "many".into()).await.unwrap();
        client.put(&path("/last"), "last".into()).await.unwrap();
        let mut files = vec![open(&client, "/many", &changed).await.unwrap()];
        while files.len() < PINS - 1 {
            let handles = vec![files[0].handle.clone(); (PINS - 1 - files.len()).min(100)];
            files.extend(client.pin_newest(handles, &changed).await.unwrap().into_iter().map(Result::unwrap));
        }
        let last = open(&client, "/last", &changed).await.unwrap();
        assert_eq!(open(&client, "/last", &changed).await.err().unwrap().kind, ErrorKind::NoSpace);
        client.remove(&path("/last")).await.unwrap();
        replace_coordinator(&world);
        world.host.sleep(30 * SECOND).await;
        assert_eq!(client.status().await.unwrap().clients_unheard, 0);
        assert_eq!(read(&last).await, "last");
        assert!(files.iter().all(|file| file.pin.is_watching()));
    });
}

#[test]
fn a_pin_reaches_nothing_but_its_own_file() {
    play(1, |world| async move {
        let (client, changed) = (world.client(Role::User), ChangedFiles::default());
        client.put(&path("/a"), "a".into()).await.unwrap();
        client.put(&path("/b"), "b".into()).await.unwrap();
        let (a, b) = (open(&client, "/a", &changed).await.unwrap(), open(&client, "/b", &changed).await.unwrap());
        let ops = [b.handle, path("/a")].map(|path| Op::ReadXattrs { path });
        for op in ops.into_iter().chain([Op::Stat { path: a.handle.clone(), follow: false }]) {
            assert_eq!(a.pin.run(vec![op]).await.unwrap_err().kind, ErrorKind::Invalid);
        }
        let by_name = client.pin_newest(vec![path("/a")], &changed).await.unwrap().remove(0);
        assert_eq!(by_name.err().unwrap().kind, ErrorKind::Invalid);
    });
}
