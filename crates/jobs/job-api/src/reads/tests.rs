//! Random jobs, with others' changes between and after their tasks, on a namespace with no network.
//!
//! The model knows nothing of records. It runs the same commands again, and compares what they print. `SEEDS=N` runs more seeds.

mod versions;

use std::sync::Arc;

use pactfs_client::{EarlierRound, Files};
use pactfs_namespace::{Sequencer, Snapshot, Transaction};
use pactfs_store::Store;
use pactfs_types::op::{Answer, AttributeChange, Detail, IfExists, Kind, Op, Removal, Stat, Step, StepResult};
use pactfs_types::used_rows::{ReadRow, UsedRows};
use pactfs_types::{FilesystemId, Formats, FsPath, Position, Result, SessionId, TaskLabel, TxnId, User};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::digests::Ask;
use super::{Commit, Ending, History, JobRows, Reads, TaskRows};
use crate::job::{JobId, Term};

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
}

/// Commands that are run in one transaction.
struct Shell {
    txn: Open,
    printed: Vec<String>,
    /// After the command `verbose`.
    shows_attributes: bool,
}

#[derive(Clone, Debug)]
enum Event {
    /// They begin together, and commit in one batch. One that loses a conflict runs again.
    Tasks(Vec<String>),
    /// It reads what was there when the job began.
    Data(String),
    Other(String),
    /// The job is resumed, and nothing is compared, so any change that matters must show when it fails again.
    Resume,
    /// The job is published.
    End,
    Fail,
}

fn path(name: &str) -> FsPath {
    format!("/top/x/{name}").parse().unwrap()
}

impl Shell {
    fn step(&mut self, step: Step) -> StepResult {
        self.txn.0.lock().run(&step)
    }

    fn rows(&mut self) -> Box<UsedRows> {
        let Answer::Rows(Some(rows)) = self.step(vec![Op::DescribeRows]).unwrap().remove(0) else { panic!("no rows") };
        rows
    }

    fn print(&mut self, op: Op) {
        let shows_attributes = self.shows_attributes;
        let describe = |stat: &Stat| {
            let links = if stat.kind == Kind::File { stat.links } else { 1 };
            let attributes = shows_attributes.then_some((stat.mode, links, stat.copies));
            format!("{:?} {} {:?} {attributes:?}", stat.kind, stat.size, stat.target)
        };
        let text = match self.step(vec![op]).map(|mut answers| answers.remove(0)) {
            Ok(Answer::Stat(stat)) => describe(&stat),
            Ok(Answer::Listing(page)) => {
                page.entries.iter().map(|it| format!("{} {:?};", it.name, it.stat.as_ref().map(describe))).collect()
            }
            _ => "fails".to_owned(),
        };
        self.printed.push(text);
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
                "verbose" => {
                    self.shows_attributes = true;
                    continue;
                }
                "put" => vec![
                    make(&at.parent().unwrap()),
                    Op::Create { path: at.clone(), if_exists: IfExists::Truncate, mode: None },
                    Op::Truncate { path: at, size: words[2].parse().unwrap() },
                ],
                "chmod" => vec![Op::SetAttributes {
                    path: at,
                    change: AttributeChange {
                        mode: Some(words.get(2).map_or(0o444, |it| u16::from_str_radix(it, 8).unwrap())),
                        ..Default::default()
                    },
                }],
                "set-copies" => vec![Op::SetAttributes {
                    path: at,
                    change: AttributeChange { copies: words[2].parse().ok(), ..Default::default() },
                }],
                "touch" => vec![Op::SetAttributes {
                    path: at,
                    change: AttributeChange { mtime_ns: Some(7), ..Default::default() },
                }],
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
        let mut world = Self { sequencer: Sequencer::new(store.clone()), store, transactions: 0 };
        world.sequencer.draft(0).format(FilesystemId(1), 3);
        world.decide();
        world.sequencer.draft(0).raise_format(Formats::KNOWN.newest);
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
        let mut shell = Shell { txn: self.at(position), printed: Vec::new(), shows_attributes: false };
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
    async fn run_tasks(&mut self, mut scripts: Vec<String>) -> Vec<(String, Box<UsedRows>, Commit)> {
        let mut won = Vec::new();
        while !scripts.is_empty() {
            let (snapshot, mut batch) = (self.store.applied(), Vec::new());
            for script in std::mem::take(&mut scripts) {
                let mut shell = self.start(snapshot, &script);
                let (used, mut txn) = (shell.rows(), shell.txn.0.into_inner());
                let [record, kept] =
                    ["/.pactfs", KEPT].map(|top| format!("{top}/{}", txn.id()).parse::<FsPath>().unwrap());
                let label = TaskLabel { job_id: "1".into(), job: "job".into(), task: "map".into() };
                txn.run(&[Op::Mkdir { path: record, parents: true, mode: None }, Op::Label(label)]).unwrap();
                txn.run(&[Op::KeepRemoved { folder: kept.clone() }]).unwrap();
                match self.sequencer.draft(0).commit(&txn, &[]) {
                    Ok(()) => batch.push((script, used, txn.id(), kept)),
                    Err(_) => scripts.push(script),
                }
            }
            let position = self.decide();
            won.extend(
                batch.into_iter().map(|(script, used, txn, kept)| (script, used, Commit { txn, position, kept })),
            );
        }
        won
    }

    fn commit(&mut self, op: Op) -> Position {
        let mut txn = self.now().0.into_inner();
        txn.run(&[op]).unwrap();
        self.sequencer.draft(0).commit(&txn, &[]).unwrap();
        self.decide()
    }
}

async fn fold(tasks: &[(TaskRows, Option<Commit>)], swaps: &[(Position, ReadRow)], now: &Open) -> JobRows {
    let mut history = History::default();
    tasks.iter().cloned().for_each(|(rows, commit)| history.add((rows, Reads::default()), commit));
    history.accept(swaps.iter().cloned());
    history.fold(JobId(Term(1), 1), &Files::join("unused"), now, vec![EarlierRound::default()]).await.unwrap()
}

/// Says why the job is stale, or may not be resumed if it has failed, and gives the events in an order that has one task at a time.
async fn judge(before: &str, events: &[Event]) -> (Option<String>, Vec<Event>) {
    let (mut world, mut tasks, mut order, mut settled) = (World::new(before), Vec::new(), Vec::new(), None);
    let pin = world.commit(Op::Mkdir { path: KEPT.parse().unwrap(), parents: true, mode: None });
    let mut swaps = Vec::new();
    for event in events {
        match event {
            Event::Tasks(scripts) => {
                for (script, used, commit) in world.run_tasks(scripts.clone()).await {
                    order.push(Event::Tasks(vec![script]));
                    // A scheduler has them in the order of their names.
                    tasks.insert(0, (TaskRows::Listed { used, pinned: Vec::new() }, Some(commit)));
                }
                continue;
            }
            Event::Data(script) => {
                let pinned = world.start(pin, script).rows().read.into_iter().map(|row| (pin, row)).collect();
                tasks.push((TaskRows::Listed { used: Box::default(), pinned }, None));
            }
            Event::Other(script) => _ = world.run(script),
            Event::Resume => {
                let found = fold(&tasks, &swaps, &world.now()).await.swaps(&world.now()).await.unwrap();
                swaps.extend(found.into_iter().map(|row| (world.store.applied(), ReadRow::Passed(row))));
            }
            Event::End | Event::Fail => {
                let mut rows = fold(&tasks, &swaps, &world.now()).await;
                let output: FsPath = "/out".parse().unwrap();
                let ending =
                    Ending { output: matches!(event, Event::End).then_some(&output), pinned_at: pin, accepted: &[] };
                settled = Some(rows.settle(&world.now(), &world.at(pin), ending).await.unwrap());
                world.commit(Op::Remove { path: KEPT.parse().unwrap(), what: Removal::Tree });
            }
        }
        order.push(event.clone());
    }
    let settled = settled.expect("the job has ended");
    let why = match events.iter().any(|event| matches!(event, Event::End)) {
        true => settled.staleness(&world.now()).await.unwrap(),
        false => settled.compare(&world.now(), &[]).await.unwrap(),
    };
    (why, order)
}

/// The lines that the job's tasks print.
fn play<'a>(world: &mut World, events: impl IntoIterator<Item = &'a Event>) -> Vec<String> {
    let (pin, mut printed) = (world.store.applied(), Vec::new());
    for event in events {
        match event {
            Event::Tasks(scripts) => printed.extend(world.run(&scripts[0])),
            Event::Data(script) => printed.extend(world.start(pin, script).printed),
            Event::Other(script) => _ = world.run(script),
            Event::Resume | Event::End | Event::Fail => {}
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
    (0..printed.len()).any(|it| {
        let [printed, fresh, alone, late] = [&printed, &fresh, &alone, &late].map(|lines| &lines[it]);
        fresh != printed && fresh != alone && late != printed
    })
}

struct Dice {
    random: StdRng,
    files: Vec<&'static str>,
    /// Whether it also changes modes and copies.
    has_attributes: bool,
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
        match self.random.random_range(0..if self.has_attributes { 24 } else { 14 }) {
            14..20 => format!("chmod {} {}", self.file(), self.pick(&["644", "755", "700"])),
            20..22 => format!("chmod {} {}", self.pick(&FOLDERS), self.pick(&["755", "700"])),
            22.. => format!("set-copies {} {}", self.file(), self.pick(&["2", "3"])),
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
        let first = self.has_attributes.then(|| "verbose".to_owned());
        let commands = (0..count).map(|_| if self.random.random_bool(reads) { self.read() } else { self.write() });
        Vec::from_iter(first.into_iter().chain(commands)).join("; ")
    }

    /// With what is done before the job is submitted.
    fn story(seed: u64, is_disturbed: bool) -> (String, Vec<Event>) {
        let mut random = StdRng::seed_from_u64(seed);
        let mut dice =
            Self { files: FILES.choose_multiple(&mut random, 4).copied().collect(), random, has_attributes: false };
        let mut events = Vec::new();
        for _ in 0..dice.random.random_range(1..5) {
            events.push(match dice.random.random_range(0..8) {
                0 => Event::Data(dice.script(3, 1.0)),
                1 | 2 => Event::Tasks(vec![dice.script(3, 0.3), dice.script(3, 0.3), dice.script(2, 0.3)]),
                _ => Event::Tasks(vec![dice.script(5, 0.45)]),
            });
        }
        events.push(Event::Fail);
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
async fn a_random_job_that_nobody_disturbs_may_be_resumed() {
    let mut wrong = Vec::new();
    for (before, story) in seeds().map(|seed| Dice::story(seed, false)) {
        wrong.extend(judge(&before, &story).await.0.map(|why| format!("{before}, {story:?}: {why}")));
    }
    wrong.sort_by_key(String::len);
    assert!(wrong.is_empty(), "{} are stale, such as\n{}", wrong.len(), wrong[..wrong.len().min(12)].join("\n"));
}

#[tokio::test]
async fn so_may_one_that_has_removed_trees() {
    let mut wrong = Vec::new();
    for seed in seeds() {
        let (before, mut story) = Dice::story(seed, false);
        let mut dice = Dice { random: StdRng::seed_from_u64(!seed), files: FILES.to_vec(), has_attributes: false };
        let mut tidying = || format!("{}; rm-r {}", dice.script(3, 0.3), dice.pick(&FOLDERS));
        story.pop();
        story.extend([Event::Tasks(vec![tidying(), tidying()]), Event::Fail]);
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
        let mut dice =
            Dice { files: FILES.choose_multiple(&mut random, 4).copied().collect(), random, has_attributes: false };
        let (first, reading, other) = (dice.script(3, 0.3), dice.script(4, 1.0), dice.script(2, 0.0));
        let [one, two] = [(); 2].map(|()| dice.pick(&FOLDERS));
        let removing = format!("{}; rm-r {one}; rm-r {two}; rm-r d", dice.script(2, 0.7));
        let mut world = World::new(&first);
        let [then, _, now] = [&reading, &other, &reading].map(|script| world.run(script));
        let task = |script| Event::Tasks(vec![script]);
        let story = [task(first), task(reading), Event::Other(other), task(removing), Event::Fail];
        let is_resumed = judge("", &story).await.0.is_none();
        (changed, resumed) = (changed + u64::from(then != now), resumed + u64::from(is_resumed));
        wrong.extend((is_resumed && then != now).then(|| format!("{story:?}")));
    }
    wrong.sort_by_key(String::len);
    assert!(wrong.is_empty(), "{} are missed, such as\n{}", wrong.len(), wrong[..wrong.len().min(12)].join("\n"));
    assert!(changed.min(resumed) > seeds().end / 20, "{changed} were changed, and {resumed} resumed");
}

#[tokio::test]
async fn a_random_job_that_is_resumed_on_other_folders_is_refused_if_it_would_read_otherwise() {
    const SWAPS: [&str; 5] = [
        "mv d t; mv e d; mv t e",
        "mv d t; mkdir d; mv t/a d/a; mv t/b d/b; mv t/h d/h; mv t/s d/s",
        "mv d t; mkdir d; mkdir d/s; ln t/a d/a; ln t/b d/b; ln t/h d/h; ln t/s/a d/s/a",
        "rm-r e; mv d/s e",
        "mv d/s t; mv e d/s; mv d e; mv t d",
    ];
    let (mut wrong, mut spared) = (Vec::new(), 0);
    for seed in seeds() {
        let mut dice = Dice { random: StdRng::seed_from_u64(seed), files: FILES.to_vec(), has_attributes: false };
        let [first, then] = [(); 2].map(|()| Event::Tasks(vec![dice.script(3, 0.75)]));
        let swapping = Event::Other(format!("{}; {}", dice.pick(&SWAPS), dice.script(1, 0.6)));
        let mut story = vec![first, swapping, Event::Resume, then, Event::Fail];
        if let (None, order) = judge("", &story).await {
            wrong.extend(must_be_stale("", &order).then(|| format!("{order:?}")));
            story.remove(2);
            spared += u64::from(judge("", &story).await.0.is_some());
        }
    }
    wrong.sort_by_key(String::len);
    assert!(wrong.is_empty(), "{} are missed, such as\n{}", wrong.len(), wrong[..wrong.len().min(12)].join("\n"));
    assert!(spared > seeds().end / 20, "only {spared} were up to date for being resumed");
}

#[tokio::test]
async fn what_was_seen_in_a_swapped_folder_is_expected_in_the_one_that_has_its_name() {
    let (alike, crossed) = ("!mv d t; mkdir d; mv t/a d/a; mv t/s d/s", "!mv d t; mv e d; mv t e");
    let mut misjudged = Vec::new();
    for (first, other, then, expected) in [
        ("cat d/a; ls d/s", alike, "cat d/s/a", false),
        ("cat d/a; ls d/s", alike, "cat d/s/a | !put d/a 7", true),
        ("cat d/a; ls d/s", alike, "cat d/s/a | !put d/s/b 7", true),
        ("cat d/a; ls d/s", alike, "rm-r d", false),
        ("cat d/a", alike, "!put d/a 7 | rm-r d", true),
        ("cat d/b", alike, "cat d/a", true),
        ("ls d", alike, "cat d/a", true),
        ("put d/new 7", alike, "cat d/new", true),
        ("put d/b 7", alike, "cat d/b", true),
        ("put d/b 7", crossed, "ls d", true),
        ("put d/s/a 7", crossed, "ls d", true),
        ("cat d/x; cat e/y", crossed, "cat d/a; cat e/a", false),
        ("cat d/x; cat e/y", crossed, "cat d/a; cat e/a | !put d/y 7; put e/x 8", false),
        ("cat d/x; cat e/y", crossed, "cat d/a; cat e/a | !put d/x 7", true),
        ("cat d/x; cat e/y", crossed, "cat d/a; cat e/a | !put e/y 7", true),
        ("cat d/a; cat e/y", crossed, "cat e/a", true),
    ] {
        let story = format!("{first} | {other} | resume | {then}");
        misjudged.extend((is_refused(&story).await != expected).then_some(story));
    }
    assert!(misjudged.is_empty(), "{misjudged:#?}");
}

/// Whether resuming is refused. Each part is a task, or several in one batch with `&` between, or another's change if it begins with `!`, or `resume`.
async fn is_refused(story: &str) -> bool {
    judge("", &events(story, Event::Fail)).await.0.is_some()
}

fn events(story: &str, last: Event) -> Vec<Event> {
    let event = |part: &str| match part.trim().strip_prefix('!') {
        Some(script) => Event::Other(script.to_owned()),
        None if part.trim() == "resume" => Event::Resume,
        None => Event::Tasks(part.split('&').map(str::to_owned).collect()),
    };
    Vec::from_iter(story.split('|').map(event).chain([last]))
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
            misjudged.extend((is_refused(&story).await != expected).then_some(story));
        }
    }
    assert!(misjudged.is_empty(), "{misjudged:#?}");
}

#[tokio::test]
async fn missing_parents_may_be_merged_with_a_listed_folder_that_is_moved_there() {
    assert!(!is_refused("ls d | mv d f & put f/t/new 7").await);
    assert!(!is_refused("ls-l d | mv d f & put f/s/t/new 7").await);
    assert!(!is_refused("ls-l d | mv d f & put f/t/new 7").await);
    assert!(!is_refused("ls-l d/s | rm d/s/a & mv d f & put f/s/a 7").await);
    assert!(is_refused("ls d | mv d f & put f/s/new 7 | !put f/other 8").await);
    assert!(is_refused("ls-l d | mv d f & put f/s/new 7 | !put f/other 8").await);
}

#[tokio::test]
async fn a_missing_parent_may_be_merged_with_a_folder_that_is_known_only_from_a_listing() {
    assert!(!is_refused("ls d | mv d f & put f/s/new 7").await, "needlessly stale");
    let mut misjudged = Vec::new();
    // Only `d/s` exists.
    for parent in ["s", "t"] {
        for (story, expected) in [
            ("mv d f & put f/P/new 7", false),
            ("mv d f | put f/P/new 7", false),
            ("mv d f & put f/P/new 7 & put f/P/newer 8", false),
            ("mv d f & put f/P/new 7 & put f/u/new 8 | ls f", false),
            ("mv d f & put f/P/new 7 | ls f/P | ls f", false),
            ("mv d f & put f/P/new 7 | mv f/P g | ls f", false),
            ("mv d f & put f/P/new 7 | rm f/P/a; rm f/P/new; rm f/P", false),
            ("mv d f & put f/P/new 7 | rm-r f", false),
            ("mv d f & put f/P/new 7 | !rm-r f/P", true),
            ("mv d f & put f/P/new 7 | !mv f/P g", true),
            ("mv d f & put f/P/new 7 | !rm-r f/P | ls f", true),
            ("mv d f & put f/P/new 7 | !rm-r f/P | rm-r f", true),
            ("mv d f & put f/P/new 7 | !rm f/a", true),
            ("!mkdir d/u | mv d f & put f/P/new 7 & put f/u/new 8", true),
            ("!rm-r d/s | mv d f & put f/P/new 7", true),
        ] {
            let story = format!("ls d | {}", story.replace('P', parent));
            misjudged.extend((is_refused(&story).await != expected).then_some(story));
        }
    }
    assert!(misjudged.is_empty(), "{misjudged:#?}");
}

#[tokio::test]
async fn a_files_versions_count_from_when_the_job_first_reads_or_writes_its_bytes() {
    assert!(!is_refused("chmod a | !put a 7 | cat a").await);
    assert!(is_refused("chmod a | !put a 7 | cat a | !put a 8").await);
    assert!(is_refused("cat h | chmod d/a | !put d/a 7 | cat d/a").await);
    assert!(is_refused("put a 6 | !put a 7 | cat a").await);
    assert!(is_refused("put h 6 | !put d/a 7 | cat d/a").await);
    assert!(is_refused("put new 6 | !put new 7 | cat new").await);
    assert!(is_refused("cp a new | !put new 7 | cat new").await);
    assert!(is_refused("cat a | mv b a | !put a 7 | cat a").await);
}

#[tokio::test]
async fn no_task_of_a_batch_has_seen_what_another_wrote_in_a_parent_that_both_made() {
    assert!(!is_refused("put f/a 7; cat f/b & put f/b 8").await);
    for story in ["put f/a 7; cat f/s/a & put f/s/a 8", "put f/a 7; cat f/s/a & put f/s/a 8 | cat f/s/a"] {
        assert!(!is_refused(story).await, "{story}");
        assert!(is_refused(&format!("{story} | !rm-r f/s")).await, "{story}");
    }
}

#[tokio::test]
async fn a_folder_in_which_a_task_has_read_only_its_own_file_must_stay() {
    for task in ["put e/new 7; cat e/new", "put d/s/new 7; cat d/s/new", "mkdir e/f; put e/f/new 7; cat e/f/new"] {
        assert!(!is_refused(task).await, "{task}");
        assert!(is_refused(&format!("{task} | !mv e g; mv d t")).await, "{task}");
    }
}

#[tokio::test]
async fn a_folder_that_a_task_has_made_and_listed_must_stay() {
    assert!(!is_refused("mkdir e/s; ls e/s").await);
    assert!(is_refused("mkdir e/s; ls e/s | !rm-r e").await);
}

#[tokio::test]
async fn a_job_is_not_resumed_if_others_have_replaced_a_folder_that_it_missed_and_then_made() {
    for fails_at in [2, 3] {
        let task = Event::Tasks(vec!["cat f/b; put f/s/a 6".into()]);
        let mut story = vec![task, Event::Other("rm-r f".into()), Event::Other("put f/b 7".into())];
        story.insert(fails_at, Event::Fail);
        assert!(judge("", &story).await.0.is_some(), "{story:?}");
    }
}

#[tokio::test]
async fn a_job_is_not_resumed_if_others_have_added_to_a_folder_that_it_read_and_made_again() {
    for first in
        ["ls e; rm-r e; mkdir e", "cat e/b; rm-r e; mkdir e", "ls e; mv e t; mkdir e", "ls e; mv e t; mv d/s e"]
    {
        let mut story = vec![Event::Tasks(vec![first.into()]), Event::Fail];
        assert_eq!(judge("", &story).await.0, None, "{first}");
        story.push(Event::Other("put e/b 7".into()));
        assert!(judge("", &story).await.0.is_some(), "{first}");
    }
}
