//! Random jobs, with others' changes between and after their tasks, on a namespace with no network.
//!
//! The model knows nothing of records. It runs the same commands again, and compares what they print. `SEEDS=N` runs more seeds.

use std::sync::Arc;

use pactfs_client::{Deed, Footprint};
use pactfs_namespace::{Sequencer, Snapshot, Transaction};
use pactfs_store::Store;
use pactfs_types::op::{Answer, Detail, IfExists, Op, Removal, Stat, Step, StepResult};
use pactfs_types::{FilesystemId, FsPath, Position, Result, SessionId, TaskLabel, TxnId, User};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{Ask, Ending, Reads, Settled};

/// Each size stands for some bytes.
const START: &str = "put a 1; put b 2; put d/a 3; put d/b 4; put e/a 5; put d/s/a 6; \
                     symlink d l; symlink d/a k; symlink ../b e/k; ln d/a h; ln b d/h";
const FILES: [&str; 14] =
    ["a", "b", "d/a", "d/b", "l/a", "e/a", "h", "k", "e/k", "d/c", "d/s/a", "f/a", "f/s/a", "d/h"];
const KEPT: &str = "/.pactfs/removed/admin/job";
const FOLDERS: [&str; 6] = ["d", "e", "l", "d/s", "f", "e/s"];

struct Open(Mutex<Transaction>);

impl Ask for Open {
    async fn ask(&self, steps: Vec<Step>) -> Result<Vec<StepResult>> {
        Ok(steps.iter().map(|step| self.0.lock().run(step)).collect())
    }
}

struct World {
    store: Store,
    sequencer: Sequencer,
    transactions: u64,
    keeps_removed: bool,
}

/// Commands that are run in one transaction.
struct Shell {
    txn: Open,
    footprint: Footprint,
    printed: Vec<String>,
}

#[derive(Clone, Debug)]
enum Event {
    /// They begin together, and commit in one batch. One that loses a conflict runs again.
    Tasks(Vec<String>),
    /// It reads what was there when the job began.
    Data(String),
    Other(String),
    End,
    Failure,
}

fn path(name: &str) -> FsPath {
    format!("/top/x/{name}").parse().unwrap()
}

impl Shell {
    fn step(&mut self, step: Step) -> StepResult {
        let result = self.txn.0.lock().run(&step);
        self.footprint.note_step(&step, result.is_ok());
        result
    }

    fn print(&mut self, op: Op) {
        let describe = |stat: &Stat| format!("{:?} {} {:?}", stat.kind, stat.size, stat.target);
        let line = match self.step(vec![op]).map(|mut answers| answers.remove(0)) {
            Ok(Answer::Stat(stat)) => describe(&stat),
            Ok(Answer::Listing(page)) => {
                page.entries.iter().map(|it| format!("{} {:?};", it.name, it.stat.as_ref().map(describe))).collect()
            }
            _ => "fails".to_owned(),
        };
        self.printed.push(line);
    }

    fn run(&mut self, script: &str) {
        for command in script.split(';').filter(|command| !command.trim().is_empty()) {
            let words = Vec::from_iter(command.split_whitespace());
            let [at, to] = [1, 2].map(|word| path(words.get(word).filter(|it| !it.contains("..")).unwrap_or(&"")));
            let list = |detail| Op::List { path: at.clone(), after: None, limit: 100, detail };
            let make = |path: &FsPath| Op::Mkdir { path: path.clone(), parents: true, mode: None };
            let step = match words[0] {
                "cat" | "stat" | "ls" | "ls-l" => {
                    if words[0] == "ls" {
                        // As a mount does, to see whether it may.
                        _ = self.step(vec![Op::ReadNote { path: at.clone() }]);
                    }
                    self.print(match words[0] {
                        "ls" => list(Detail::Names),
                        "ls-l" => list(Detail::Stats),
                        verb => Op::Stat { path: at, follow: verb == "cat" },
                    });
                    continue;
                }
                "put" => vec![
                    make(&at.parent().unwrap()),
                    Op::Create { path: at.clone(), if_exists: IfExists::Truncate, mode: None },
                    Op::Truncate { path: at, size: words[2].parse().unwrap() },
                ],
                "mkdir" => vec![Op::Mkdir { path: at, parents: false, mode: None }],
                "rm" => vec![Op::Remove { path: at, what: Removal::FileOrEmptyFolder }],
                "rm-r" => vec![Op::Remove { path: at, what: Removal::Tree }],
                "mv" => vec![Op::Rename { from: at, to, replace: true }],
                "cp" | "cp-r" => vec![Op::Clone { from: at, to, recursive: words[0] == "cp-r" }],
                "ln" => vec![Op::Link { target: at, path: to }],
                "symlink" => vec![Op::Symlink { target: words[1].to_owned(), path: to }],
                other => panic!("there is no command {other}"),
            };
            _ = self.step(step);
        }
    }
}

impl World {
    fn new(before: &str) -> Self {
        let store = Store::in_memory();
        let mut world = Self { sequencer: Sequencer::new(store.clone()), store, transactions: 0, keeps_removed: false };
        world.sequencer.draft(0).format(FilesystemId(1), 3);
        world.decide();
        world.run(&format!("{START}; {before}"));
        world
    }

    fn decide(&mut self) -> Position {
        if let Some((position, batch)) = self.sequencer.seal() {
            self.store.apply(position, &batch);
            self.sequencer.decided(position);
        }
        self.store.applied()
    }

    fn at(&mut self, position: Position) -> Open {
        self.transactions += 1;
        let (id, user) = (TxnId { session: SessionId(1), seq: self.transactions }, "admin".to_owned());
        let user = Arc::new(User { groups: vec![user.clone()], name: user, superuser: true });
        Open(Mutex::new(Transaction::new(id, user, Snapshot::new(self.store.clone(), position), 0)))
    }

    fn now(&mut self) -> Open {
        self.at(self.store.applied())
    }

    fn start(&mut self, position: Position, script: &str) -> Shell {
        let mut shell = Shell { txn: self.at(position), footprint: Footprint::default(), printed: Vec::new() };
        shell.run(script);
        shell
    }

    fn run(&mut self, script: &str) -> Vec<String> {
        let shell = self.start(self.store.applied(), script);
        self.sequencer.draft(0).commit(&shell.txn.0.lock(), &[]).unwrap();
        self.decide();
        shell.printed
    }

    /// Gives the scripts that have committed, in order, with their records.
    async fn run_tasks(&mut self, mut scripts: Vec<String>) -> Vec<(String, Reads)> {
        let mut won = Vec::new();
        while !scripts.is_empty() {
            let (snapshot, mut batch) = (self.store.applied(), Vec::new());
            for script in std::mem::take(&mut scripts) {
                let Shell { txn, footprint, .. } = self.start(snapshot, &script);
                let reads = Reads::of_transaction(&self.now(), &txn, footprint).await.unwrap();
                let mut txn = txn.0.into_inner();
                let record = format!("/.pactfs/{}", txn.id()).parse().unwrap();
                let label = TaskLabel { job_id: "1".into(), job: "job".into(), task: "map".into() };
                txn.run(&[Op::Mkdir { path: record, parents: true, mode: None }, Op::Label(label)]).unwrap();
                if self.keeps_removed {
                    txn.run(&[Op::KeepRemoved { folder: format!("{KEPT}/{}", txn.id()).parse().unwrap() }]).unwrap();
                }
                match self.sequencer.draft(0).commit(&txn, &[]) {
                    Ok(()) => batch.push((script, txn.id(), Reads { snapshot, ..reads })),
                    Err(_) => scripts.push(script),
                }
            }
            let position = self.decide();
            won.extend(
                batch
                    .into_iter()
                    .map(|(script, txn, reads)| (script, Reads { commit: Some((txn, position)), ..reads })),
            );
        }
        won
    }
}

/// Says why the job is stale, if it is, and gives the events in an order that has one task at a time.
async fn judge(before: &str, events: &[Event]) -> (Option<String>, Vec<Event>) {
    let (mut world, mut tasks, mut order, mut settled) = (World::new(before), Vec::new(), Vec::new(), None);
    let kept: &FsPath = &KEPT.parse().unwrap();
    if events.iter().any(|event| matches!(event, Event::Failure)) {
        let mut txn = world.now().0.into_inner();
        txn.run(&[Op::Mkdir { path: kept.clone(), parents: true, mode: None }]).unwrap();
        world.sequencer.draft(0).commit(&txn, &[]).unwrap();
        world.keeps_removed = true;
    }
    let pin = world.decide();
    for event in events {
        match event {
            Event::Tasks(scripts) => {
                for (script, reads) in world.run_tasks(scripts.clone()).await {
                    order.push(Event::Tasks(vec![script]));
                    // A scheduler has them in the order of their names.
                    tasks.insert(0, reads);
                }
                continue;
            }
            Event::Data(script) => {
                let (footprint, mut reads) = (world.start(pin, script).footprint, Reads::default());
                assert!(footprint.deeds.iter().all(|deed| matches!(deed, Deed::Look(_))));
                reads.add_pinned(&world.at(pin), pin, footprint).await.unwrap();
                tasks.push(reads);
            }
            Event::Other(script) => _ = world.run(script),
            Event::End | Event::Failure => {
                let ending = if world.keeps_removed {
                    Ending::Failed { kept, since: pin }
                } else {
                    Ending::Publishing { output: None }
                };
                settled = Some(Settled::new(&tasks, (&world.at(pin), pin), &world.now(), ending).await.unwrap())
            }
        }
        order.push(event.clone());
    }
    (settled.unwrap().compare(&world.now()).await.unwrap(), order)
}

/// The lines that the job's tasks print.
fn play<'a>(world: &mut World, events: impl IntoIterator<Item = &'a Event>) -> Vec<String> {
    let (pin, mut printed) = (world.store.applied(), Vec::new());
    for event in events {
        match event {
            Event::Tasks(scripts) => printed.extend(world.run(&scripts[0])),
            Event::Data(script) => printed.extend(world.start(pin, script).printed),
            Event::Other(script) => _ = world.run(script),
            Event::End | Event::Failure => {}
        }
    }
    printed
}

/// Whether a fresh run prints some line otherwise because of the other's change, as the job would have had that come first.
/// Either alone may be the job's own doing, since it changes what paths lead to.
fn must_be_stale(before: &str, order: &[Event]) -> bool {
    let (other, job): (Vec<_>, Vec<_>) = order.iter().partition(|event| matches!(event, Event::Other(_)));
    let [mut real, mut alone, mut late] = [(); 3].map(|()| World::new(before));
    let printed = play(&mut real, order);
    play(&mut alone, job.clone());
    play(&mut late, other);
    let [fresh, alone, late] = [real, alone, late].map(|mut world| play(&mut world, job.clone()));
    (0..printed.len()).any(|it| fresh[it] != printed[it] && fresh[it] != alone[it] && late[it] != printed[it])
}

struct Dice {
    random: StdRng,
    files: Vec<&'static str>,
}

impl Dice {
    fn pick(&mut self, among: &[&'static str]) -> &'static str {
        among.choose(&mut self.random).unwrap()
    }

    fn file(&mut self) -> &'static str {
        if self.random.random_bool(0.8) { self.pick(&self.files.clone()) } else { self.pick(&FILES) }
    }

    fn read(&mut self) -> String {
        match self.pick(&["cat", "cat", "cat", "cat", "stat", "ls", "ls-l"]) {
            verb @ ("cat" | "stat") => format!("{verb} {}", self.file()),
            verb if self.random.random_bool(0.1) => verb.to_owned(),
            verb => format!("{verb} {}", self.pick(&FOLDERS)),
        }
    }

    fn write(&mut self) -> String {
        match self.random.random_range(0..14) {
            0..3 => format!("put {} {}", self.file(), self.random.random_range(10..1_000_000)),
            3 => format!("rm {}", self.file()),
            4..8 => format!("{} {} {}", self.pick(&["mv", "mv", "ln", "cp", "cp-r"]), self.file(), self.file()),
            8..11 => format!("{} {} {}", self.pick(&["mv", "mv", "cp-r"]), self.pick(&FOLDERS), self.pick(&FOLDERS)),
            11 => format!("symlink {} {}", self.pick(&["a", "b", "../a", "d/a", "../e/b", "s/../a"]), self.file()),
            12 => format!("symlink {} {}", self.pick(&["d", "e", "../d", "/top/x/d/s"]), self.pick(&FOLDERS)),
            _ => format!("{} {}", self.pick(&["mkdir", "rm", "rm-r", "rm-r"]), self.pick(&FOLDERS)),
        }
    }

    fn script(&mut self, commands_max: usize, reads: f64) -> String {
        let count = self.random.random_range(1..=commands_max);
        Vec::from_iter((0..count).map(|_| if self.random.random_bool(reads) { self.read() } else { self.write() }))
            .join("; ")
    }

    /// With what is done before the job is submitted.
    fn story(seed: u64, is_disturbed: bool) -> (String, Vec<Event>) {
        let mut random = StdRng::seed_from_u64(seed);
        let mut dice = Self { files: FILES.choose_multiple(&mut random, 4).copied().collect(), random };
        let mut events = Vec::new();
        for _ in 0..dice.random.random_range(1..5) {
            events.push(match dice.random.random_range(0..8) {
                0 => Event::Data(dice.script(3, 1.0)),
                1 | 2 => Event::Tasks(vec![dice.script(3, 0.3), dice.script(3, 0.3), dice.script(2, 0.3)]),
                _ => Event::Tasks(vec![dice.script(5, 0.45)]),
            });
        }
        events.push(Event::End);
        if is_disturbed {
            let (place, script) = (dice.random.random_range(0..=events.len()), dice.script(2, 0.0));
            events.insert(place, Event::Other(script));
        }
        (dice.script(2, 0.5), events)
    }
}

fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("SEEDS").map_or(2000, |seeds| seeds.parse().unwrap())
}

#[tokio::test]
async fn a_random_job_that_nobody_disturbs_is_up_to_date() {
    let mut wrong = Vec::new();
    for (before, story) in seeds().map(|seed| Dice::story(seed, false)) {
        wrong.extend(judge(&before, &story).await.0.map(|why| format!("{before}, {story:?}: {why}")));
    }
    wrong.sort_by_key(String::len);
    assert!(wrong.is_empty(), "{} are stale, such as\n{}", wrong.len(), wrong[..wrong.len().min(12)].join("\n"));
}

#[tokio::test]
async fn a_random_job_is_stale_if_others_have_changed_what_it_would_read() {
    let (mut wrong, mut fresh) = (Vec::new(), 0);
    for (before, story) in seeds().map(|seed| Dice::story(seed, true)) {
        if let (None, order) = judge(&before, &story).await {
            fresh += 1;
            wrong.extend(must_be_stale(&before, &order).then(|| format!("{before}, {order:?}")));
        }
    }
    wrong.sort_by_key(String::len);
    assert!(wrong.is_empty(), "{} are missed, such as\n{}", wrong.len(), wrong[..wrong.len().min(12)].join("\n"));
    assert!(fresh > seeds().end / 4, "only {fresh} are up to date");
}

#[tokio::test]
async fn a_random_job_that_nobody_disturbs_can_be_resumed() {
    let mut wrong = Vec::new();
    for seed in seeds() {
        let (before, mut story) = Dice::story(seed, false);
        let mut dice = Dice { random: StdRng::seed_from_u64(!seed), files: FILES.to_vec() };
        let mut tidying = || format!("{}; rm-r {}", dice.script(3, 0.3), dice.pick(&FOLDERS));
        story.pop();
        story.extend([Event::Tasks(vec![tidying(), tidying()]), Event::Failure]);
        wrong.extend(judge(&before, &story).await.0.map(|why| format!("{before}, {story:?}: {why}")));
    }
    wrong.sort_by_key(String::len);
    assert!(wrong.is_empty(), "{} are refused, such as\n{}", wrong.len(), wrong[..wrong.len().min(12)].join("\n"));
}

#[tokio::test]
async fn a_random_job_is_not_resumed_if_others_changed_what_it_had_read_before_it_removed_that() {
    let (mut wrong, mut changed, mut resumed) = (Vec::new(), 0, 0);
    for seed in seeds() {
        let mut random = StdRng::seed_from_u64(seed);
        let mut dice = Dice { files: FILES.choose_multiple(&mut random, 4).copied().collect(), random };
        let (first, reading, other) = (dice.script(3, 0.3), dice.script(4, 1.0), dice.script(2, 0.0));
        let [one, two] = [(); 2].map(|()| dice.pick(&FOLDERS));
        let removing = format!("{}; rm-r {one}; rm-r {two}; rm-r d", dice.script(2, 0.7));
        let mut world = World::new(&first);
        let (then, _, now) = (world.run(&reading), world.run(&other), world.run(&reading));
        let task = |script| Event::Tasks(vec![script]);
        let story = [task(first), task(reading), Event::Other(other), task(removing), Event::Failure];
        let is_resumed = judge("", &story).await.0.is_none();
        (changed, resumed) = (changed + u64::from(then != now), resumed + u64::from(is_resumed));
        wrong.extend((is_resumed && then != now).then(|| format!("{story:?}")));
    }
    wrong.sort_by_key(String::len);
    assert!(wrong.is_empty(), "{} are missed, such as\n{}", wrong.len(), wrong[..wrong.len().min(12)].join("\n"));
    assert!(changed.min(resumed) > seeds().end / 20, "{changed} were changed, and {resumed} resumed");
}

/// Each part is a task, or several in one batch with `&` between, or another's change if it begins with `!`.
async fn is_stale(story: &str) -> bool {
    let event = |part: &str| match part.trim().strip_prefix('!') {
        Some(script) => Event::Other(script.to_owned()),
        None => Event::Tasks(part.split('&').map(str::to_owned).collect()),
    };
    judge("", &Vec::from_iter(story.split('|').map(event).chain([Event::End]))).await.0.is_some()
}

#[tokio::test]
async fn removing_a_folder_does_not_hide_that_tasks_saw_two_states_of_it() {
    let mut misjudged = Vec::new();
    for [first, other, then] in [
        ["ls-l d/s; cat d/s/a", "rm d/s/a", "mv e d/s"],
        ["cat d/s/a", "rm d/s/a", "rm d/s"],
        ["ls d/s", "rm d/s/a", "rm d/s"],
        ["cat d/s/a", "rm d/s/a", "ls d/s | rm-r d"],
        ["cat d/s/a", "put d/s/a 7", "cp-r d f | rm-r d"],
        ["cp-r d f", "put d/s/a 7", "cat d/s/a | rm-r d"],
        ["ls d/s", "put d/s/b 7", "ls-l d/s | rm-r d/s"],
        ["mv d f; cat f/s/a", "put f/s/a 7", "ls-l f/s | rm-r f"],
        ["put f/a 8; cat f/a", "put f/a 7", "ls-l f | rm-r f"],
        ["cp-r d f | cat f/s/a", "rm f/s/a", "rm f/s"],
        ["cat e/a", "mv e/a moved", "cat moved | rm-r e"],
        ["cat e/a", "mv e/a d/moved", "rm-r e | ls d"],
        ["mkdir f | cat e/a", "mv e/a f/moved", "rm-r e | cat f/moved"],
    ] {
        for (story, expected) in [(format!("{first} | !{other} | {then}"), true), (format!("{first} | {then}"), false)]
        {
            misjudged.extend((is_stale(&story).await != expected).then_some(story));
        }
    }
    assert!(misjudged.is_empty(), "{misjudged:#?}");
}

#[tokio::test]
async fn missing_parents_may_be_merged_with_a_listed_folder_that_is_moved_there() {
    assert!(!is_stale("ls d | mv d f & put f/s/new 7").await);
    assert!(!is_stale("ls-l d | mv d f & put f/s/t/new 7").await);
    assert!(!is_stale("ls-l d | mv d f & put f/t/new 7").await);
    assert!(!is_stale("ls-l d/s | rm d/s/a & mv d f & put f/s/a 7").await);
    assert!(is_stale("ls d | mv d f & put f/s/new 7 | !put f/other 8").await);
}

/// A submitter can write her tasks' records herself.
mod forged {
    use std::num::Wrapping;

    use pactfs_client::{Aspect, Look};
    use pactfs_types::InodeId;

    use super::super::digests::{Thing, Version};
    use super::super::{Heed, Left, Sighting};
    use super::*;

    fn any_path(rng: &mut StdRng) -> FsPath {
        let top = ["", "/top/x", "/top/x", "/.pactfs"].choose(rng).unwrap();
        let names = (0..rng.random_range(0..4)).map(|_| *["a", "d", "l", "é"].choose(rng).unwrap());
        format!("{top}/{}", Vec::from_iter(names).join("/")).parse().unwrap()
    }

    fn any_position(rng: &mut StdRng) -> Position {
        Position(*[0, 1, 2, 3, u64::MAX].choose(rng).unwrap())
    }

    fn any_txn(rng: &mut StdRng) -> TxnId {
        TxnId { session: SessionId(1), seq: rng.random_range(0..3) }
    }

    fn any_thing(rng: &mut StdRng) -> Thing {
        let (changed_by, changed, changed_before_job) = (any_txn(rng), any_position(rng), any_position(rng));
        let file =
            Thing::File(InodeId { txn: any_txn(rng), index: 2 }, Version { changed_by, changed, changed_before_job });
        let digest = Wrapping(rng.random_range(0..2));
        *[Thing::Nothing, Thing::Folder, Thing::Link(digest), Thing::Refusal(digest), file, file].choose(rng).unwrap()
    }

    fn any_sightings(rng: &mut StdRng) -> Vec<Arc<Sighting>> {
        use Aspect::*;
        let count = rng.random_range(0..4);
        let one = |_| {
            let (path, digest) = (any_path(rng), Wrapping(rng.random_range(0..2)));
            let aspect = *[Name, Target, Note, Names, Entries, Notes, Tree].choose(rng).unwrap();
            let heed = *[Heed::Passed, Heed::Looked, Heed::Followed, Heed::Missed].choose(rng).unwrap();
            Arc::new(match rng.random_range(0..5) {
                0 => Sighting::Listing(path, aspect, digest),
                1 => Sighting::Question(path, aspect),
                2 => Sighting::Other(Look::At(path, aspect), digest),
                _ => Sighting::Name(path, any_thing(rng), heed),
            })
        };
        (0..count).map(one).collect()
    }

    fn any_reads(rng: &mut StdRng) -> Reads {
        let count = rng.random_range(0..4);
        let one = |_| {
            let kinds = [Left::Thing(any_thing(rng)), Left::Folder, Left::Parent, Left::Moved(any_path(rng))];
            (any_path(rng), kinds.choose(rng).unwrap().clone())
        };
        Reads {
            left: (0..count).map(one).collect(),
            seen: any_sightings(rng),
            snapshot: any_position(rng),
            pinned: any_sightings(rng),
            pinned_at: any_position(rng),
            commit: Some((any_txn(rng), any_position(rng))),
            ..Reads::default()
        }
    }

    #[tokio::test]
    async fn records_that_make_no_sense_panic_no_scheduler() {
        let mut world = World::new("");
        for seed in 0..std::env::var("SEEDS").map_or(300, |seeds| seeds.parse().unwrap()) {
            let (rng, now) = (&mut StdRng::seed_from_u64(seed), world.now());
            let tasks = Vec::from_iter((0..rng.random_range(1..4)).map(|_| any_reads(rng)));
            let output = rng.random_bool(0.5).then(|| any_path(rng));
            if let Ok(settled) =
                Settled::new(&tasks, (&now, any_position(rng)), &now, Ending::Publishing { output: output.as_ref() })
                    .await
            {
                _ = settled.compare(&now).await;
            }
        }
    }

    #[tokio::test]
    async fn removals_that_make_no_sense_panic_no_scheduler() {
        let mut world = World::new("");
        for seed in seeds() {
            let (rng, now) = (&mut StdRng::seed_from_u64(seed), world.now());
            let mut tasks = Vec::from_iter((0..rng.random_range(1..4)).map(|_| any_reads(rng)));
            for task in &mut tasks {
                let inode = InodeId { txn: any_txn(rng), index: rng.random_range(0..12) };
                task.seen.push(Sighting::Removed(any_path(rng), inode).into());
            }
            let ending = Ending::Failed { kept: &FsPath::root(), since: Position(0) };
            _ = Settled::new(&tasks, (&now, any_position(rng)), &now, ending).await;
        }
    }

    /// It becomes the job's error, which goes into every answer that lists the job.
    #[tokio::test]
    async fn a_huge_name_of_a_snapshot_is_not_quoted_whole() {
        let now = World::new("").now();
        let sighting = Sighting::Other(Look::Snapshot(Some("x".repeat(1 << 20))), Wrapping(1));
        let tasks = [Reads { seen: vec![sighting.into()], ..Reads::default() }];
        let settled =
            Settled::new(&tasks, (&now, Position(0)), &now, Ending::Publishing { output: None }).await.unwrap();
        let bytes = settled.compare(&now).await.unwrap().unwrap().len();
        assert!(bytes < 1000, "{bytes}");
    }
}
