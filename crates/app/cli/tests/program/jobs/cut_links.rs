//! Some pairs of workers cannot reach each other, though all reach the scheduler and the filesystem. Jobs must end, and
//! no task may be run again for it.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Child, Stdio};
use std::sync::{Arc, Mutex};
use std::{fs, io, thread};

use pactfs_types::Role;

use super::rig::Rig;
use crate::support::{eventually, executor_of};

const WORKERS: usize = 6;
const MAPS: usize = 24;
const KEYS: usize = 200;

#[derive(Clone, Copy)]
enum Link {
    Whole,
    /// Callers are turned away at once.
    Refusing,
    /// Nothing that callers send arrives.
    Silent,
}

/// Workers that are each reached through a relay, which looks at who calls.
struct Switchboard {
    workers: Arc<Mutex<Vec<Child>>>,
}

impl Switchboard {
    /// Takes over the rig's workers. `link` is given the caller's number and the holder's.
    fn new(rig: &Rig, link: fn(usize, usize) -> Link) -> Self {
        let board = Self { workers: Arc::default() };
        for (holder, name) in rig.nodes(Role::Worker).iter().enumerate() {
            let (node, relay) = (rig.node(name).unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
            let command = fs::read_to_string(format!("/proc/{}/cmdline", node.pid.unwrap())).unwrap();
            rig.kill(name).unwrap();
            let mut command = rig.command(command.split_terminator('\0').skip(1));
            command.args(["--advertise", &relay.local_addr().unwrap().to_string()]).env("LOCAL", &rig.local);
            command.stdout(Stdio::null()).stderr(fs::File::create(&node.log).unwrap());
            board.workers.lock().unwrap().push(command.spawn().unwrap());
            let workers = board.workers.clone();
            thread::spawn(move || {
                for mut call in relay.incoming().flatten() {
                    let caller = workers.lock().unwrap().iter().position(|worker| has_made(worker, &call));
                    match caller.map_or(Link::Refusing, |caller| link(caller, holder)) {
                        Link::Whole => join(call, TcpStream::connect(&node.addr).unwrap()),
                        Link::Refusing => {}
                        Link::Silent => drop(thread::spawn(move || io::copy(&mut call, &mut io::sink()))),
                    }
                }
            });
        }
        board
    }
}

impl Drop for Switchboard {
    fn drop(&mut self) {
        for mut worker in self.workers.lock().unwrap().drain(..) {
            _ = worker.kill();
            _ = worker.wait();
        }
    }
}

fn has_made(worker: &Child, call: &TcpStream) -> bool {
    let (Ok(from), Ok(to)) = (call.peer_addr(), call.local_addr()) else { return false };
    let ends = format!("0100007F:{:04X} 0100007F:{:04X}", from.port(), to.port());
    let sockets = fs::read_to_string("/proc/net/tcp").unwrap();
    let inode = sockets.lines().find(|line| line.contains(&ends)).and_then(|line| line.split_whitespace().nth(9));
    let socket = format!("socket:[{}]", inode.unwrap_or_default());
    let mut descriptors =
        fs::read_dir(format!("/proc/{}/fd", executor_of(worker).unwrap_or(0))).into_iter().flatten().flatten();
    descriptors.any(|descriptor| fs::read_link(descriptor.path()).is_ok_and(|target| target.as_os_str() == &*socket))
}

fn join(one: TcpStream, other: TcpStream) {
    for (mut from, mut to) in [(one.try_clone().unwrap(), other.try_clone().unwrap()), (other, one)] {
        thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
    }
}

fn check(link: fn(usize, usize) -> Link) {
    let rig = Rig::new(WORKERS as u32, 1);
    let _board = Switchboard::new(&rig, link);
    rig.put("/in", "x\n".repeat(MAPS));
    rig.sh("pactfs mkdir /marks");
    // The first tasks of each stage wait for each other, so that every worker holds runs and every one fetches them.
    let muster = |stage| {
        format!(
            "echo >> $LOCAL/$PACTFS_JOB.{stage}; until [ $(wc -l < $LOCAL/$PACTFS_JOB.{stage}) -ge {WORKERS} ]; do sleep 0.02; done"
        )
    };
    let mut expected = Vec::from_iter((0..MAPS).flat_map(|map| (1..=KEYS).map(move |key| format!("{key}\t{map}"))));
    expected.sort();
    // A reduce that uses its transaction must also have every holder save its runs.
    for (job, reduce) in [("plain", "cat"), ("marking", "echo | pactfs put - /marks/$PACTFS_TASK-$RANDOM; cat")] {
        let stages = format!(
            "split = 2\nmax_attempts = 1\nduplicates = false\n\
             map.command = '''{}; printf \"%s\\t$PACTFS_TASK\\n\" $(seq {KEYS})'''\n\
             reduce = {{ command = '{}; {reduce}', tasks = 12 }}",
            muster("maps"),
            muster("reduces")
        );
        rig.sh(&format!("pactfs job submit {}", rig.spec(job, "/in", &stages)));
        eventually("the job ended", || rig.status(job).state.is_final());
        let mut lines = Vec::from_iter(rig.output(job).lines().map(str::to_owned));
        lines.sort();
        assert_eq!(lines, expected);
        let status = rig.status(job);
        assert_eq!(status.attempts, status.tasks, "{:#?}", rig.attempts(job));
    }
    assert_eq!(rig.sh("pactfs ls /marks").lines().count(), 12);
    rig.sh("grep -q 'going round a holder' cluster/logs/worker*.log");
    rig.await_tidiness();
}

#[test]
fn links_that_are_cut_between_some_workers_cost_no_attempt() {
    check(|caller, holder| match (caller + holder) % WORKERS {
        1 => Link::Silent,
        3 if caller < holder => Link::Refusing,
        _ => Link::Whole,
    });
}

#[test]
fn a_job_ends_though_no_worker_can_reach_another() {
    check(|_, _| Link::Silent);
}
