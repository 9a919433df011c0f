//! Interactive work, as a user types it into a real terminal.

use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::time::Instant;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::termios::{self, LocalModes, Winsize};

use super::rig::{Killed, Rig, check_says};
use super::script_runs::{AS_ADA, check_ends, read, rig, submit};
use crate::support::{PATIENCE, eventually};

const SRUN: &str = "srun -D /pactfs/ada";
const SHELL: &str = "bash --norc";

/// A terminal window, in which ada has typed one command.
struct Window {
    master: File,
    command: Killed,
    /// What it has shown since the last thing that was expected.
    shown: String,
}

impl Window {
    fn open(rig: &Rig, line: &str) -> Self {
        let open = |path: &str| File::options().read(true).write(true).custom_flags(libc::O_NOCTTY).open(path).unwrap();
        let (master, mut number) = (open("/dev/ptmx"), 0_u32);
        // SAFETY: the descriptor is open, and the request writes one such number.
        unsafe {
            assert_eq!(libc::unlockpt(master.as_raw_fd()), 0);
            assert_eq!(libc::ioctl(master.as_raw_fd(), libc::TIOCGPTN, &raw mut number), 0);
        }
        let (slave, mut command) = (open(&format!("/dev/pts/{number}")), rig.prepare("env"));
        command.args([
            "--default-signal",
            "setsid",
            "--ctty",
            "bash",
            "-c",
            &format!("{AS_ADA} TERM=dumb; exec {line}"),
        ]);
        command.stdin(slave.try_clone().unwrap()).stdout(slave.try_clone().unwrap()).stderr(slave);
        resize(&master, 24, 80);
        Self { master, command: Killed(command.spawn().unwrap()), shown: String::new() }
    }

    /// Returns once its shell reads commands.
    fn with_shell(rig: &Rig, line: &str) -> Self {
        let mut window = Self::open(rig, line);
        window.expect("bash-");
        window
    }

    fn press(&mut self, keys: &str) {
        self.master.write_all(keys.as_bytes()).unwrap();
    }

    #[track_caller]
    fn expect(&mut self, text: &str) {
        let (started, mut buffer) = (Instant::now(), [0; 4096]);
        while !self.shown.contains(text) {
            assert!(started.elapsed() < PATIENCE, "no {text:?} in {:?}", self.shown);
            if poll(&mut [PollFd::new(&self.master, PollFlags::IN)], Some(&Timespec { tv_sec: 1, tv_nsec: 0 })) == Ok(1)
            {
                let bytes = self.master.read(&mut buffer).unwrap_or_else(|_| panic!("no {text:?} in {:?}", self.shown));
                self.shown += &String::from_utf8_lossy(&buffer[..bytes]);
            }
        }
        self.shown = self.shown.split_once(text).unwrap().1.to_owned();
    }

    /// The answer must differ from the echo of the line.
    #[track_caller]
    fn ask(&mut self, line: &str, answer: &str) {
        self.press(&format!("{line}\r"));
        self.expect(answer);
    }

    /// At its prompt bash runs no trap, so another shell takes its place.
    fn await_hang_up(&mut self, trap: &str) {
        self.ask(
            &format!("exec sh -c 'trap \"{trap}\" HUP TERM; echo $((6 * 7 * 1001)); while :; do sleep 0.1; done'"),
            "42042",
        );
    }

    fn exit_code(&mut self) -> Option<i32> {
        super::rig::wait_for("its exit", || self.command.0.try_wait().unwrap()).code()
    }
}

fn resize(master: &File, ws_row: u16, ws_col: u16) {
    termios::tcsetwinsize(master, Winsize { ws_row, ws_col, ws_xpixel: 0, ws_ypixel: 0 }).unwrap();
}

fn as_ada(rig: &Rig, line: &str) -> String {
    rig.sh(&format!("{AS_ADA}; {line}"))
}

#[test]
fn a_shell_on_a_worker_has_the_terminals_keys_and_size_through_a_takeover_and_a_restart() {
    let Some(rig) = rig(2) else { return };
    let mut window = Window::with_shell(&rig, &format!("{SRUN} -c 2 --pty {SHELL}"));
    window.ask(
        "echo $(id -un) $SLURM_CPUS_ON_NODE $PWD $(stty size) $(test -t 1 || echo piped)",
        "ada 2 /pactfs/ada 24 80 piped",
    );
    window.ask("sh -c 'echo $((6 * 7)); exec sleep 1000'", "42");
    window.press("\x03");
    window.expect("bash-");
    window.ask("echo status $?", "status 130");

    rig.kill(&rig.holder_of("scheduler")).unwrap();
    resize(&window.master, 50, 132);
    window.ask("until [ \"$(stty size)\" != '24 80' ]; do sleep 0.1; done; stty size", "50 132");
    super::restarts::restart(&rig, "TERM");
    window.press("srun echo kept > result; exit 7\r");
    assert_eq!((window.exit_code(), &*read(&rig, "result")), (Some(7), "kept\n"));
    assert!(termios::tcgetattr(&window.master).unwrap().local_modes.contains(LocalModes::ICANON | LocalModes::ECHO));
    check_ends(&rig, "1", &["JobState=FAILED", "ExitCode=7:0", "Restarts=0 "]);
}

#[test]
fn every_byte_of_each_stream_arrives_once_through_a_takeover() {
    let Some(rig) = rig(1) else { return };
    let kill = format!("pactfs cluster kill --dir {} {}", rig.dir().display(), rig.holder_of("scheduler"));
    // Half is read only once the command has it running, so the scheduler dies in the middle of both streams.
    let feed = format!("{{ head -c 3M noise; {kill} > /dev/null; tail -c +$((3 * 2 ** 20 + 1)) noise; }}");
    let line =
        format!("head -c 6M /dev/urandom > noise; {feed} | {SRUN} sh -c 'cat; echo done >&2' 2> err | cmp - noise");
    as_ada(&rig, &line);
    check_says(&rig.sh("cat err"), &["done\n"]);
    assert_eq!(as_ada(&rig, &format!("{SRUN} -Q sh -c 'echo a; echo b >&2; echo c' 2>&1")), "a\nb\nc\n");
    assert_eq!(as_ada(&rig, &format!("{SRUN} -Q -o %x.%j echo filed; cat echo.3")), "filed\n");
    assert_eq!(as_ada(&rig, &format!("{SRUN} -Q yes | head -1 || true; squeue -h")), "y\n");
    rig.try_sh(&format!("{AS_ADA}; {SRUN} -Q no-such-program")).failed(2, "cannot start no-such-program");
    rig.try_sh(&format!("{AS_ADA}; srun -Q -D /pactfs/nowhere true")).failed(1, "cannot enter /pactfs/nowhere");
}

#[test]
fn an_atomic_shell_commits_only_if_it_exits_0() {
    let Some(rig) = rig(1) else { return };
    let try_out = |name: &str| {
        let mut window = Window::with_shell(&rig, &format!("{SRUN} --atomic --pty {SHELL}"));
        window.ask(&format!("echo $((6 * 7)) > {name}; cat {name}"), "42");
        assert!(!rig.exists(&format!("/ada/{name}")));
        window
    };
    let mut window = try_out("discarded");
    window.ask("exit 1", "nothing was committed");
    assert_eq!(window.exit_code(), Some(1));

    let mut closed = try_out("closed");
    closed.await_hang_up("exit 0");
    drop(closed.master);
    check_ends(&rig, "2", &["JobState=CANCELLED"]);

    let mut window = try_out("contested");
    rig.sh("echo theirs | pactfs put - /ada/contested");
    window.ask("exit 0", "nothing was committed");
    assert_ne!(window.exit_code(), Some(0));
    check_ends(&rig, "3", &["JobState=FAILED", "Restarts=0 "]);

    let mut window = try_out("kept");
    window.press("exit 0\r");
    assert_eq!(window.exit_code(), Some(0));
    assert_eq!(rig.sh("pactfs ls /ada; pactfs cat /ada/contested /ada/kept"), "contested\nkept\ntheirs\n42\n");
}

#[test]
fn an_atomic_shell_never_commits_half_of_what_it_has_left_running() {
    let Some(rig) = rig(1) else { return };
    let mut window = Window::with_shell(&rig, &format!("{SRUN} --atomic --pty {SHELL}"));
    window
        .ask("echo a > both; { until [ -e $TMPDIR/go ]; do sleep 0.1; done; echo b >> both; } & exit 0", "waiting for");
    as_ada(&rig, &format!("{SRUN} --jobid 1 sh -c 'touch $TMPDIR/go' || true"));
    assert_eq!((window.exit_code(), &*read(&rig, "both")), (Some(0), "a\nb\n"));

    // A shell without job control leaves it in the foreground, where nobody may hang it up.
    let script = "echo a > whole; { until [ -e $TMPDIR/go ]; do sleep 0.1; done; echo b >> whole; } & exit 0";
    let mut window = Window::open(&rig, &format!("{SRUN} --atomic --pty sh -c '{script}'"));
    window.expect("waiting for");
    as_ada(&rig, &format!("{SRUN} --jobid 2 sh -c 'touch $TMPDIR/go' || true"));
    assert_eq!((window.exit_code(), &*read(&rig, "whole")), (Some(0), "a\nb\n"));

    let mut window = Window::open(&rig, &format!("{SRUN} --atomic --pty bash -c 'echo a > >(cat; sleep 1000) > half'"));
    window.expect("waiting for");
    window.ask("\x03", "nothing was committed");
    assert_eq!((window.exit_code(), rig.exists("/ada/half")), (Some(130), false));

    // A shell ends its stopped jobs as it exits.
    let mut window = Window::with_shell(&rig, &format!("{SRUN} --atomic --pty {SHELL}"));
    window.ask("sh -c 'echo a; echo $((6 * 7 * 1001)) >&2; exec sleep 1000' > stopped", "42042");
    window.press("\x1a");
    window.expect("Stopped");
    window.ask("sleep 1; exit 0", "stopped jobs");
    window.ask("exit 0", "nothing was committed");
    assert_eq!((window.exit_code(), rig.exists("/ada/stopped")), (Some(1), false));
}

#[test]
fn a_command_on_a_terminal_that_has_no_shell_is_not_stopped_and_a_cancelled_shell_ends() {
    let Some(rig) = rig(1) else { return };
    let mut window =
        Window::open(&rig, &format!("{SRUN} --pty timeout 1000 sh -c 'echo ready; read line; echo got $line'"));
    window.expect("ready");
    window.press("\x1a");
    window.ask("on", "got on");
    assert_eq!(window.exit_code(), Some(0));

    let mut window = Window::with_shell(&rig, &format!("{SRUN} --pty {SHELL}"));
    let trapping =
        "trap \"sleep 1; echo saved > state; exit\" TERM; echo $((6 * 7 * 1001)); while :; do sleep 0.1; done";
    window.ask(&format!("sh -c '{trapping}'"), "42042");
    as_ada(&rig, "scancel 2");
    assert_eq!((window.exit_code(), &*read(&rig, "state")), (Some(129), "saved\n"));
}

#[test]
fn only_its_owner_gets_a_shell_in_a_running_script_and_finds_what_the_script_has() {
    let Some(rig) = rig(1) else { return };
    rig.add_user("bob", "lab");
    let id =
        submit(&rig, "-o out", "echo scratch > $TMPDIR/note; echo ready; until [ -e $TMPDIR/go ]; do sleep 0.1; done");
    eventually("it was ready", || read(&rig, "out") == "ready\n");
    for key in ["PACTFS_CLUSTER=$PWD/bob.toml", ""] {
        rig.try_sh(&format!("{key} bin/{SRUN} --jobid {id} touch intruded")).failed(1, "only ada may attach");
    }
    assert_eq!(
        as_ada(&rig, &format!("MINE=x {SRUN} --jobid {id} sh -c 'echo $MINE $SLURM_JOB_ID; exit 3' || echo $?")),
        "x 1\n3\n"
    );

    let mut closed = Window::with_shell(&rig, &format!("{SRUN} --jobid {id} --pty {SHELL}"));
    closed.await_hang_up(": > hung-up; exit");
    drop(closed.master);
    eventually("its shell was hung up", || rig.exists("/ada/hung-up"));

    let mut window = Window::with_shell(&rig, &format!("{SRUN} --jobid {id} --pty {SHELL}"));
    window.ask("cat $TMPDIR/note", "scratch");
    window.ask("touch $TMPDIR/go", "job 1 has ended");
    assert_eq!(window.exit_code(), Some(1));
    check_ends(&rig, &id, &["JobState=COMPLETED"]);
    rig.try_sh(&format!("{AS_ADA}; srun --jobid {id} true")).failed(1, "is COMPLETED");
    assert!(!rig.exists("/ada/intruded"));
}

#[test]
fn an_allocation_holds_its_cores_for_the_steps_of_a_local_shell_and_a_waiting_srun_can_be_interrupted() {
    let Some(rig) = rig(2) else { return };
    let mut shell = Window::with_shell(&rig, &format!("salloc -c 2 {SHELL}"));
    shell.ask(&format!("echo $(id -u) $({SRUN} sh -c 'echo $(id -un) $SLURM_JOB_ID')"), "0 ada 1");
    let mut waiting = Window::open(&rig, &format!("{SRUN} --pty {SHELL}"));
    waiting.expect("job 2 queued and waiting for resources");
    waiting.press("\x03");
    assert_eq!(waiting.exit_code(), Some(1));
    shell.ask("exit 5", "Relinquishing job allocation 1");
    assert_eq!(shell.exit_code(), Some(5));
    assert_eq!(as_ada(&rig, "sacct -nXP -o State"), "FAILED\nCANCELLED\n");
}

#[test]
fn a_user_who_vanishes_frees_their_cores_though_the_scheduler_changes() {
    let Some(rig) = rig(1) else { return };
    let mut window = Window::with_shell(&rig, &format!("{SRUN} --atomic --pty {SHELL}"));
    window.press("echo > tried\r");
    window.await_hang_up("exit 0");
    let mut waiting = Window::open(&rig, "salloc true");
    waiting.expect("queued");
    // The windows stay open, so nothing but silence tells.
    drop((window.command, waiting.command));
    rig.kill(&rig.holder_of("scheduler")).unwrap();
    ["1", "2"].into_iter().for_each(|id| check_ends(&rig, id, &["JobState=CANCELLED"]));
    assert!(!rig.exists("/ada/tried"));
}

#[test]
fn what_fails_after_an_atomic_commands_exit_discards_its_work_only_if_it_is_a_shells_job() {
    let Some(rig) = rig(1) else { return };
    let outlast = "sh -c \"while kill -0 $$; do sleep 0.1; done; exit 1\" 2> /dev/null & exit 0";
    let line = format!("{SRUN} --atomic --pty bash -c 'touch kept; timeout 1000 {outlast}'");
    assert_eq!((Window::open(&rig, &line).exit_code(), rig.exists("/ada/kept")), (Some(0), true));

    let mut window = Window::with_shell(&rig, &format!("{SRUN} --atomic --pty {SHELL}"));
    window.ask(&format!("touch discarded; {outlast}"), "nothing was committed");
    assert_eq!((window.exit_code(), rig.exists("/ada/discarded")), (Some(1), false));
}
