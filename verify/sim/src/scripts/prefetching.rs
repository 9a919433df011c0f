//! What a machine's cache fetches unasked with a small file, and what that saves.

use bytes::Bytes;
use pactfs_client::Files;
use pactfs_types::config::Layout;
use pactfs_types::coordinator::{Request, Response};
use pactfs_types::folder_leases::{self, Fetch};
use pactfs_types::op::{AttributeChange, Op};
use pactfs_types::wire;
use parking_lot::Mutex;

use super::*;
use crate::coding::set_datanodes;
use crate::knobs::COORDINATOR_SERVICE;
use crate::routes::readers;

const FOLDERS: usize = 40;
const FILES: usize = 6;

fn adjust(knobs: &mut Knobs) {
    set_datanodes(knobs, 12, 12);
    knobs.clients.clear();
    knobs.namenode.layout = Layout { block_bytes: 4 << 20, copies: 3 };
    (knobs.namenode.replica.settings, knobs.namenode.block_manager) = Default::default();
    (knobs.namenode.lease, knobs.namenode.lease_after) = (20 * SECOND, Duration::ZERO);
    (knobs.clock_rates, knobs.calm.latency_micros, knobs.disk_micros) = ([1000; 5], 200, 200);
    knobs.datanodes.iter_mut().for_each(|datanode| datanode.tunables = Default::default());
}

fn module(folder: usize, file: usize) -> FsPath {
    path(&format!("/package/{folder}/{file}.code"))
}

/// The size of a file tells which it is.
fn content(folder: usize, file: usize) -> Bytes {
    vec![folder as u8; 1000 + folder * FILES + file].into()
}

/// Gives a cold machine, and the requests for files that it will make.
async fn package(world: &World) -> (Files, Arc<Mutex<Vec<Fetch>>>) {
    let (user, operator) = (world.client(Role::User), world.client(Role::Admin));
    wait_safe(world, &operator, &Default::default()).await;
    for folder in 0..FOLDERS {
        user.mkdir_all(&module(folder, 0).parent().unwrap()).await.unwrap();
        for file in 0..FILES {
            user.put(&module(folder, file), content(folder, file)).await.unwrap();
        }
    }
    wait_safe(world, &operator, &Default::default()).await;
    let fetches = Arc::<Mutex<Vec<Fetch>>>::default();
    let seen = fetches.clone();
    world.wiretap.lock().observer = Some(Box::new(move |passage, _| {
        if passage.service == COORDINATOR_SERVICE
            && !passage.is_answer
            && let Ok(Request::Folders(request)) = wire::decode(&passage.frame.head)
            && let folder_leases::Request::Fetch(fetch) = *request
        {
            seen.lock().push(fetch);
        }
    }));
    let files = readers(world)[0].with_leases();
    files.list(&path("/package"), Detail::Names).await.unwrap();
    (files, fetches)
}

async fn open(files: &Files, folder: usize, file: usize) {
    files.stat(&module(folder, file)).await.unwrap();
    assert_eq!(files.open_cached(&module(folder, file)).await.unwrap().unwrap().bytes, content(folder, file));
}

#[test]
fn a_program_that_uses_whole_folders_soon_gets_those_around_them_too() {
    play_adjusted(2, adjust, |world| async move {
        let (files, fetches) = package(&world).await;
        for folder in (0..FOLDERS).map(|nth| nth * 17 % FOLDERS) {
            for file in 0..FILES {
                open(&files, folder, file).await;
            }
        }
        let fetches = fetches.lock();
        assert!(fetches.len() <= FOLDERS / 2, "{} requests", fetches.len());
        assert_eq!(fetches.iter().map(|it| it.names.len()).sum::<usize>(), FOLDERS * FILES);
        assert!(fetches[1..].iter().all(|it| it.ticket.is_some()), "only the first needs the coordinator");
    });
}

#[test]
fn one_that_picks_a_file_from_each_folder_gets_nothing_from_other_folders() {
    play_adjusted(2, adjust, |world| async move {
        let (files, fetches) = package(&world).await;
        for folder in 0..FOLDERS {
            open(&files, folder, 0).await;
        }
        let names = Vec::from_iter(fetches.lock().iter().flat_map(|it| it.names.clone()));
        assert!(names.len() <= 3 * FOLDERS + 16 && !names.iter().any(|name| name.contains('/')), "{names:?}");
    });
}

#[test]
fn a_file_that_is_opened_does_not_wait_for_its_neighbours() {
    play_adjusted(2, adjust, |world| async move {
        let (files, _) = package(&world).await;
        let rows = world.decided_rows();
        let holders = |folder, file| {
            let mut blocks = ReadView::newest(&rows).blocks(None);
            let (_, block) = blocks.find(|(_, it)| it.bytes as usize == content(folder, file).len()).unwrap();
            Vec::from_iter(block.copies.iter().map(|copy| copy.0))
        };
        let lies_apart = |&folder: &usize| !holders(folder, 0).iter().any(|it| holders(folder, 1).contains(it));
        let folder = (0..FOLDERS).find(lies_apart).unwrap();
        holders(folder, 1).into_iter().for_each(|holder| world.machine(holder).process().unwrap().pause());
        let began = world.host.now();
        open(&files, folder, 0).await;
        assert!(world.host.now() - began < SECOND / 10, "it took {:?}", world.host.now() - began);
    });
}

#[test]
fn a_namenode_gives_only_public_files_of_other_folders_unasked() {
    play_adjusted(1, adjust, |world| async move {
        package(&world).await;
        let user = world.client(Role::User);
        for (path, mode) in [(path("/package/1"), 0o750), (module(2, 0), 0o640)] {
            let change = AttributeChange { mode: Some(mode), ..Default::default() };
            user.run(vec![Op::SetAttributes { path, change }]).await.unwrap();
        }
        let given = async |names: &[&str]| {
            let names = names.iter().map(|&name| name.to_owned()).collect();
            let fetch = Fetch { as_user: None, at: None, folder: path("/package"), names, ticket: None };
            let answer = user.request(&Request::Folders(Box::new(folder_leases::Request::Fetch(fetch)))).await.ok()?;
            let Response::Folders(folder_leases::Response::Files(files)) = answer else { panic!("{answer:?}") };
            Some(Vec::from_iter(files.iter().map(Option::is_some)))
        };
        assert_eq!(given(&["0/0.code", "1/0.code", "2/0.code", "3/0.code"]).await.unwrap(), [true, false, false, true]);
        assert_eq!(given(&["0/0.code", "0/../1/0.code"]).await, None);
    });
}

/// As a loader does in an environment's folder of libraries.
#[test]
fn a_large_folder_in_which_names_are_asked_for_one_by_one_is_cached_after_all() {
    play_adjusted(1, adjust, |world| async move {
        let (user, paths) = (world.client(Role::User), Vec::from_iter((0..1500).map(|file| module(0, file))));
        user.mkdir_all(&path("/package/0")).await.unwrap();
        for path in &paths {
            user.create(path).await.unwrap();
        }
        let (files, mut waits) = (readers(&world)[0].with_leases(), 0);
        for path in &paths {
            let began = world.host.now();
            files.stat(path).await.unwrap();
            waits += usize::from(world.host.now() > began);
        }
        assert!(waits <= 200, "{waits} stats took a request");
    });
}
