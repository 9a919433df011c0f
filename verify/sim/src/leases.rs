//! Leases on folders: machines answer from their caches while one writer changes the tree, and every answer must be linearizable.
//!
//! The writer's transactions make the *generations* of a small tree, one after another. Before each commits, it records what
//! every question answers in it. An answer must be that of a generation which is no older than any that had been acknowledged,
//! or that anybody had seen, when the question was asked. So a stale answer fails, and so do two that together show part of a
//! transaction, even on different machines.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select};
use pactfs_client::{Client, Files};
use pactfs_host::Host;
use pactfs_types::acl::{Acl, AclChange, Named};
use pactfs_types::op::{Answer, AttributeChange, Detail, Op, PAGE_MAX, Removal, Rights, Stat, Step, StepResult};
use pactfs_types::{FsPath, Result, Role};

use crate::dice::Dice;
use crate::knobs::Knobs;
use crate::lease_record::{Question, Seen};
use crate::machine::LinkCut;
use crate::world::World;

const NAMES: [&str; 2] = ["a", "b"];
const DEPTH: usize = 3;
const READERS_PER_MACHINE: usize = 2;

const QUESTIONS: [Question; 3] = [Question::Stat, Question::List, Question::MayRead];

#[derive(Clone, Debug)]
enum Change {
    Put(FsPath),
    Run(Op),
}

/// Clocks may differ by less than the tenth that the coordinator allows for.
pub fn adjust(knobs: &mut Knobs, dice: &Dice) {
    knobs.has_leases = true;
    knobs.clock_rates = [1000, 1000, 1000, 960, 1040];
    knobs.namenode.lease_after = Duration::from_millis(dice.pick(&[0, 0, 0, 300]));
    knobs.options.small_files_bytes_max = dice.pick(&[1000, 1 << 20]);
    knobs.clients = crate::knobs::names("client", dice.pick(&[2, 3])).collect();
}

fn all_paths() -> Vec<FsPath> {
    let mut paths = vec![path("/tree")];
    for depth in 1..=DEPTH {
        let above = paths.iter().filter(|it| it.names().count() == depth);
        paths.extend(Vec::from_iter(above.flat_map(|it| NAMES.map(|name| it.join(name).expect("it is a name")))));
    }
    paths
}

fn path(text: &str) -> FsPath {
    text.parse().expect("it is a path")
}

impl Question {
    fn about(self, path: &FsPath) -> Step {
        let path = path.clone();
        vec![match self {
            Self::Stat => Op::Stat { path, follow: false },
            Self::List => Op::List { path, after: None, limit: PAGE_MAX, detail: Detail::Names },
            Self::MayRead => Op::CheckRights { path, rights: Rights { read: true, ..Rights::default() } },
        }]
    }
}

impl Seen {
    fn of(result: StepResult) -> Self {
        match result.map(|mut answers| answers.pop()) {
            Ok(Some(Answer::Stat(stat))) => Self::of_stat(&stat),
            Ok(Some(Answer::Listing(page))) => {
                Self::Names(page.entries.into_iter().map(|it| (it.name, it.kind)).collect())
            }
            Ok(_) => Self::Allowed,
            Err(error) => Self::Refused(error.kind),
        }
    }

    fn of_stat(&Stat { kind, size, mode, ref acls, links, .. }: &Stat) -> Self {
        Self::Stat { kind, size, mode, acls: acls.clone(), links }
    }
}

impl Change {
    fn draw(dice: &Dice) -> Self {
        let paths = all_paths();
        let (path, other) = (dice.pick(&paths[1..]), dice.pick(&paths[1..]));
        let chmod = |mode| AttributeChange { mode: Some(mode), ..AttributeChange::default() };
        Self::Run(match dice.below(19) {
            0..5 => return Self::Put(path),
            5..8 => Op::Mkdir { path: path.parent().expect("it has one"), parents: true, mode: None },
            8 => Op::Remove { path, what: Removal::Tree },
            9..11 => Op::Rename { from: path, to: other, replace: true },
            11..14 => Op::Link { target: path, path: other },
            14..16 => Op::SetAttributes { path, change: chmod(dice.pick(&[0o755, 0o755, 0o700, 0o600, 0o300])) },
            // Most of these change no mode.
            _ => {
                let named = [(Named::Group("others".into()), dice.pick(&[0, 5, 7]))].into();
                let acl = Some(Acl { mask: Some(5), named, ..Acl::of_mode(dice.pick(&[0o755, 0o755, 0o755, 0o355])) });
                let acl = if dice.percent(70) { AclChange::Access(acl) } else { AclChange::Default(acl) };
                Op::SetAttributes { path, change: AttributeChange { acl: Some(Box::new(acl)), ..Default::default() } }
            }
        })
    }
}

/// A file's size tells which generation wrote it.
fn content(size: u64) -> Vec<u8> {
    vec![size as u8; size as usize]
}

/// Makes generations for as long as there are faults, while it pauses the readers' machines and cuts them off.
pub async fn write(world: &Arc<World>) -> Result<(), String> {
    let (dice, host, client) = (&world.dice, &world.host, world.client(Role::User));
    let writing = async {
        let mut end = None;
        for generation in 0.. {
            let changes = Vec::from_iter((0..dice.pick(&[1, 2, 3, 8])).map(|_| Change::draw(dice)));
            while commit(world, &client, generation, &changes).await.is_err() {
                host.sleep(Duration::from_millis(100)).await;
            }
            let now = host.now();
            world.count("generations");
            {
                let record = &mut *world.leases.lock();
                (record.floor, record.is_tree_made) = (generation, true);
            }
            if now > *end.get_or_insert(now + world.knobs.trouble * 2) {
                break;
            }
            host.sleep(dice.millis(1..=dice.pick(&[50, 1500]))).await;
        }
    };
    select(std::pin::pin!(writing), std::pin::pin!(trouble_readers(world))).await;
    Ok(())
}

/// Succeeds too if an earlier try has committed.
async fn commit(world: &World, client: &Client, generation: usize, changes: &[Change]) -> Result<()> {
    let txn = client.begin().await?;
    let mark = Op::Mkdir { path: path(&format!("/made/{generation}")), parents: false, mode: None };
    if txn.exists(&path(&format!("/made/{generation}"))).await? {
        return Ok(());
    }
    let top = |name| Op::Mkdir { path: path(name), parents: true, mode: None };
    txn.run(vec![top("/tree"), top("/made"), mark]).await?;
    for change in changes {
        let made = match change {
            Change::Put(path) => txn.put(path, content(generation as u64 + 1).into()).await,
            Change::Run(op) => txn.run(vec![op.clone()]).await.map(drop),
        };
        made.or_else(|error| if error.kind.ends_transaction() { Err(error) } else { Ok(()) })?;
    }
    let asked = Vec::from_iter(all_paths().into_iter().flat_map(|path| QUESTIONS.map(|it| (path.clone(), it))));
    let results = txn.run_steps(asked.iter().map(|(path, question)| question.about(path)).collect()).await?;
    {
        let generations = &mut world.leases.lock().generations;
        generations.truncate(generation);
        generations.push(asked.into_iter().zip(results.into_iter().map(Seen::of)).collect());
    }
    txn.commit().await
}

async fn trouble_readers(world: &World) {
    let World { dice, host, fabric, knobs, .. } = world;
    loop {
        host.sleep(dice.millis(100..=4000)).await;
        let (victim, lasts) = (dice.pick(&knobs.clients), dice.millis(100..=2500));
        if dice.percent(50) {
            let namenodes = Vec::from_iter(world.all(Role::Namenode).map(|it| it.name));
            let _cut = fabric.sever(LinkCut { from: namenodes, to: vec![victim], loses_frames: dice.percent(50) });
            host.sleep(lasts).await;
        } else if let Some(process) = world.machine(victim).process() {
            process.pause();
            host.sleep(lasts).await;
            process.resume();
        }
    }
}

/// What one machine does for as long as it runs.
pub async fn read(world: &World, host: &Host, client: Client) {
    let dice = &world.dice;
    let reader = async |files: Files| {
        let paths = all_paths();
        loop {
            // Some rests outlast a term.
            host.sleep(dice.millis(1..=if dice.percent(1) { 3000 } else { 30 })).await;
            if dice.percent(1) {
                files.renew_leases_before_use();
            }
            let (floor, is_tree_made) =
                Some(world.leases.lock()).map(|it| (it.floor, it.is_tree_made)).unwrap_or_default();
            let (path, asked_at) = (dice.pick(&paths), host.now());
            if is_tree_made && let Ok(Some((question, seen))) = ask(world, &files, &path).await {
                world.count(if host.now() == asked_at { "answers from memory" } else { "answers after a request" });
                judge(world, floor, (path, question), &seen);
            }
        }
    };
    join_all((0..READERS_PER_MACHINE).map(|_| reader(client.with_leases()))).await;
}

async fn ask(world: &World, files: &Files, path: &FsPath) -> Result<Option<(Question, Seen)>> {
    if world.dice.percent(75) {
        let question = world.dice.pick(&QUESTIONS);
        return Ok(files.run_steps(vec![question.about(path)]).await?.pop().map(|it| (question, Seen::of(it))));
    }
    let Some(file) = files.open_cached(path).await? else { return Ok(None) };
    world.count("files opened from memory");
    if file.bytes != content(file.stat.size) {
        world.fail(format!("{path} was opened with other bytes than its stat's"));
    }
    Ok(Some(if world.dice.percent(50) {
        (Question::Stat, Seen::of_stat(&file.stat))
    } else {
        (Question::MayRead, Seen::Allowed)
    }))
}

fn judge(world: &World, floor: usize, asked: (FsPath, Question), seen: &Seen) {
    let record = &mut *world.leases.lock();
    match (floor..record.generations.len()).find(|&generation| record.generations[generation][&asked] == *seen) {
        Some(generation) => record.floor = record.floor.max(generation),
        None => {
            let right = &record.generations[floor][&asked];
            world.fail(format!(
                "{asked:?} gave {seen:?}, which no generation from {floor} on has; that one has {right:?}"
            ));
        }
    }
}
