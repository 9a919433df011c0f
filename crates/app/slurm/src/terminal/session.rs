//! The user's end of a terminal.

use std::cell::Cell;
use std::convert::Infallible;
use std::fs::File;
use std::future::{pending, poll_fn};
use std::io;
use std::os::fd::AsFd;
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use nix::sys::signal::Signal::{self, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGWINCH};
use pactfs_job_api::ScriptClient;
use pactfs_job_api::scripts::{
    Exchanged, ScriptAction, ScriptFilter, ScriptId, ScriptState, ScriptStatus, TerminalEnd, TerminalId,
};
use pactfs_types::{Error, ErrorKind};
use tokio::signal::unix::{self, SignalKind};

use super::tty::{Blocking, RawMode, WindowSize};
use super::{HUNG_UP, STDERR, STDIN, STDOUT, Start, Wire};
use crate::login::Login;

/// A job that starts sooner is not said to wait.
const QUEUED_NOTE_DELAY: Duration = Duration::from_secs(1);
/// Later ones are dropped, since all stay in the state.
const SIGNALS_MAX: usize = 4096;
const UNWRITTEN: &str = "cannot write the command's output";

pub struct Session {
    wire: Wire,
    /// Whether the far end has been told to start the command.
    has_released: Cell<bool>,
}

/// How a session ended.
pub struct Outcome {
    pub code: u8,
    /// What the user must be told of that.
    pub note: Option<String>,
    pub was_cancelled: bool,
}

/// The signals that we handle. One that our parent ignores, as `nohup` does, stays ignored.
pub struct Signals(Vec<(Signal, unix::Signal)>);

impl Signals {
    /// Call it before a job is submitted, so that none leaves that behind.
    pub fn catch() -> io::Result<Self> {
        let ignored = crate::step::signal_set("self", "SigIgn:");
        let all = [SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGWINCH].into_iter();
        let caught = all.filter(|&it| ignored.unwrap_or(0) >> (it as u32 - 1) & 1 == 0);
        caught.map(|it| Ok((it, unix::signal(SignalKind::from_raw(it as i32))?))).collect::<Result<_, _>>().map(Self)
    }

    pub async fn next(&mut self) -> Signal {
        poll_fn(|context| {
            let mut all = self.0.iter_mut();
            all.find_map(|(signal, stream)| stream.poll_recv(context).is_ready().then_some(*signal))
                .map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }
}

impl Session {
    /// With an interactive job that has just been submitted.
    pub fn with_job(client: ScriptClient, script: ScriptId, start: Start) -> Self {
        Self::new(Wire::new(client, TerminalId { script, number: 0 }, TerminalEnd::User, None), start)
    }

    /// With a new step of a job that is running.
    pub fn with_step(client: ScriptClient, job: &ScriptStatus, start: Start) -> Self {
        let terminal = TerminalId { script: job.id, number: pactfs_host::Host::current().random().max(1) };
        Self::new(Wire::new(client, terminal, TerminalEnd::User, Some(job.restarts)), start)
    }

    fn new(wire: Wire, start: Start) -> Self {
        wire.publish(|state| (state.start, state.size) = (Some(start), WindowSize::of_stdin()));
        Self { wire, has_released: Cell::new(false) }
    }

    pub async fn status(&self) -> Result<ScriptStatus> {
        let (id, filter) = (self.wire.terminal.script, ScriptFilter { history: true, ..self.filter() });
        let found = self.wire.client.list(&filter).await?.into_iter().find(|script| script.id == id);
        found.with_context(|| format!("job {id} is no longer known"))
    }

    fn filter(&self) -> ScriptFilter {
        ScriptFilter { ids: vec![self.wire.terminal.script.into()], ..ScriptFilter::default() }
    }

    /// Runs the session to its end. Nothing else here makes progress unless this is being polled.
    ///
    /// A job's end is awaited too, since only then has all that it wrote committed. `is_atomic` is about such a job.
    pub async fn outcome(&self, is_atomic: bool) -> Result<Outcome> {
        let ended = self.await_end().await;
        let mine = self.wire.mine.borrow();
        let may_have_committed = if is_atomic { mine.exit == Some(0) } else { self.has_released.get() };
        ended.map_err(|error| match error.downcast_ref::<Error>() {
            Some(Error { kind, .. }) if may_have_committed && (is_atomic || *kind == ErrorKind::Unavailable) => {
                let id = self.wire.terminal.script;
                Error::unknown(format!("{error:#}; its work may have committed, so see `sacct -j {id}`")).into()
            }
            _ => error,
        })
    }

    async fn await_end(&self) -> Result<Outcome> {
        let (wire, id, is_step) = (&self.wire, self.wire.terminal.script, self.wire.terminal.number != 0);
        let step_ending = async {
            let mut mine = wire.mine.subscribe();
            _ = mine.wait_for(|state| state.exit.is_some() || state.has_hung_up).await;
            let code = wire.when(|state| state.exit).await;
            // Unless we have repeated it, the output may not be saved.
            if code == 0 && wire.mine.borrow().exit.is_none() { HUNG_UP } else { code }
        };
        let closing = tokio::select! {
            biased;
            code = step_ending, if is_step => {
                _ = wire.exchange(false).await;
                return Ok(Outcome { code, note: None, was_cancelled: false });
            }
            closing = wire.carry() => closing.with_context(|| format!("lost touch with job {id}"))?,
        };
        match closing {
            Exchanged::Abandoned => {
                bail!(Error::unavailable(format!("the step in job {id} was lost, or could not be started")))
            }
            _ if is_step => bail!("job {id} has ended, or was requeued"),
            _ => Ok(outcome_of(&self.status().await?, wire.theirs.borrow().exit)),
        }
    }

    /// Returns the number of the step, once the command is about to start. A signal before that ends the session.
    pub async fn begun(&self, signals: &mut Signals, login: &dyn Login, is_quiet: bool) -> u64 {
        let (id, is_step) = (self.wire.terminal.script, self.wire.terminal.number != 0);
        let has_begun = || self.wire.when(|state| state.has_begun.then_some(state.step));
        let waiting = async {
            if tokio::time::timeout(QUEUED_NOTE_DELAY, has_begun()).await.is_err() && !is_quiet && !is_step {
                // One that is only slow to start is not said to wait.
                if self.status().await.is_ok_and(|status| status.state == ScriptState::Pending) {
                    login.note(&format!("job {id} queued and waiting for resources"));
                    has_begun().await;
                    login.note(&format!("job {id} has been allocated resources"));
                }
            }
            has_begun().await
        };
        tokio::select! {
            biased;
            step = waiting => step,
            () = async { while matches!(signals.next().await, SIGUSR1 | SIGUSR2 | SIGWINCH) {} } => match self.hang_up().await {},
        }
    }

    /// Ends the command, and its job if that is ours. It never returns: the [`outcome`](Self::outcome) follows.
    pub async fn hang_up(&self) -> Infallible {
        if self.wire.terminal.number == 0 {
            _ = self.wire.client.act(&self.filter(), ScriptAction::Cancel).await;
        }
        self.wire.publish(|state| (state.has_hung_up, state.start) = (true, None));
        pending().await
    }

    /// Ends an allocation as its command has ended.
    pub fn give_up(&self, code: u8) {
        self.has_released.set(true);
        self.wire.publish(|state| (state.start, state.exit) = (None, Some(code)));
    }

    /// Starts the command, and joins our stdin, these files and our signals to it. It returns when the command must be hung up.
    pub async fn attend(&self, has_pty: bool, outputs: [File; 2], signals: &mut Signals) -> Result<()> {
        let (wire, [stdout, stderr]) = (&self.wire, outputs.map(Blocking::new));
        let _raw = has_pty.then(RawMode::enter).transpose().context("cannot use the terminal")?;
        self.has_released.set(true);
        wire.publish(|state| state.start = None);
        let typing = async {
            wire.send_all(STDIN, &Blocking::new(io::stdin().as_fd().try_clone_to_owned()?)).await?;
            // A terminal ends when its window is closed. A shell would take the end of its input for `exit`.
            if !has_pty {
                wire.send(STDIN, Bytes::new()).await;
                pending::<()>().await;
            }
            io::Result::Ok(())
        };
        let signalling = async {
            loop {
                match signals.next().await {
                    SIGHUP | SIGTERM => return,
                    SIGWINCH => wire.publish(|state| state.size = WindowSize::of_stdin()),
                    other => wire.publish(|state| {
                        state.signals.extend((state.signals.len() < SIGNALS_MAX).then_some(other as u8))
                    }),
                }
            }
        };
        let exiting = async {
            tokio::select! {
                biased;
                code = wire.when(|state| state.exit) => Ok(Some(code)),
                written = async { tokio::try_join!(wire.receive_all(STDOUT, &stdout), wire.receive_all(STDERR, &stderr)) } => match written {
                    Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(None),
                    written => written.map(|_| None).context(UNWRITTEN),
                },
                read = typing => read.map(|()| None).context("cannot read stdin"),
            }
        };
        let ending = async {
            let Some(code) = exiting.await? else { return Ok(()) };
            // Until we repeat the code, an atomic job does not commit.
            tokio::try_join!(stdout.save(), stderr.save()).context(UNWRITTEN)?;
            wire.publish(|state| state.exit = Some(code));
            pending().await
        };
        tokio::select! {
            biased;
            () = signalling => Ok(()),
            ended = ending => ended,
        }
    }
}

/// `exit` is the command's, if it got that far.
fn outcome_of(job: &ScriptStatus, exit: Option<u8>) -> Outcome {
    let why = match job.state {
        ScriptState::Completed | ScriptState::Failed => None,
        ScriptState::Timeout => Some("it has reached its time limit"),
        ScriptState::OutOfMemory => Some("it ran out of memory"),
        ScriptState::NodeFail => Some("its run was lost"),
        _ => Some("it was cancelled"),
    };
    let is_discarded = job.spec.atomic && job.state != ScriptState::Completed && job.started_ms.is_some();
    let parts =
        [why, Some(&job.message[..]).filter(|it| !it.is_empty()), is_discarded.then_some("nothing was committed")];
    let note = Vec::from_iter(parts.into_iter().flatten()).join("; ");
    let code = match (job.state, exit, job.exit.signal) {
        (ScriptState::Completed, ..) => 0,
        (_, Some(code @ 1..), _) => code,
        (.., signal @ 1..) => 128 + signal,
        _ => job.exit.code.max(1),
    };
    Outcome {
        code,
        note: (!note.is_empty()).then(|| format!("job {}: {note}", job.id)),
        was_cancelled: job.state == ScriptState::Cancelled,
    }
}
