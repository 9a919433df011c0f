//! `run`: any command as one transaction. This process owns it, and the command's processes join through a socket.
//!
//! A command that exits 0 has ended when its [`Descendants`] have, and only then does the transaction commit.

use std::ffi::OsString;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use clap::Args;
use futures::FutureExt;
use pactfs_client::{CLUSTER_VARIABLE, Files, TRANSACTION_CLUSTER_VARIABLE, TRANSACTION_VARIABLE, Transaction};
use pactfs_mount::{Mount, Scope};
use pactfs_types::coordinator::Watch;
use pactfs_types::{Error, ErrorKind};
use pactfs_worker::{Descendants, LentTransactions, MOUNT_VARIABLE, RunLink, WAITING_NAME, mount_variables};
use rustix::process::Pid;
use tempfile::TempDir;
use tokio::signal::unix::{SignalKind, signal};

use super::mount;
use crate::context::{Context, Threads, block_on, joined_socket};
use crate::output;
use crate::replay::{Input, Stdin};

/// After this long, the user is told why we have not exited though the command has.
const SILENT_WAIT_MAX: Duration = Duration::from_secs(5);
/// In a script, the worker is asked this often whether the transaction can still commit.
const CHECK_GAP: Duration = Duration::from_millis(250);
const FILE_COMMAND_RETRIES: u32 = 50;
const REPLAY_FAILED: &str =
    "cannot keep stdin for a retry, so nothing changed; give a file as stdin, or free some of $TMPDIR";

#[derive(Args, Default)]
#[command(after_help = "Example:\n  pactfs run -- sh -c 'pactfs mv /live /old && pactfs mv /new /live'\n  \
pactfs run --mount -- sh -c 'cd $PACTFS_MOUNT/sample && samtools sort -o sorted.bam raw.bam && rm raw.bam'")]
pub struct RunArgs {
    // Rides out conflicts; the gain was not measured. Off, since the command's effects outside pactfs would be repeated
    // too. Turn it on for a command that is safe to run twice. See journal/ending-a-command.md.
    /// How many more times to run it after a conflict. Each try gets the same stdin
    #[arg(long, value_name = "N", default_value_t = 0)]
    retries: u32,
    // Lets programs that know nothing of pactfs take part; that gain has no figure. Off, since it needs FUSE, which a
    // command that only calls `pactfs` can do without. Turn it on for any other. See journal/mount.md.
    /// Show the command its transaction as a folder, $PACTFS_MOUNT. Within a transaction, mount that one
    #[arg(long)]
    mount: bool,
    /// The empty folder to mount on [default: a temporary one]
    #[arg(long, value_name = "DIR", requires = "mount")]
    mount_at: Option<PathBuf>,
    /// For a worker: an entry of its task's `outputs`
    #[arg(long, hide = true)]
    task_output: Vec<String>,
    /// For a worker: a second folder at which to show the mount
    #[arg(long, hide = true, requires = "mount")]
    task_site: Option<PathBuf>,
    #[arg(skip)]
    has_own_mounts: bool,
    #[arg(skip)]
    is_file_command: bool,
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

impl RunArgs {
    pub fn run(mut self, context: &Context) -> Result<()> {
        if self.mount {
            #[expect(unsafe_code, reason = "only a process with one thread may enter a new namespace")]
            // SAFETY: the first thread is started below.
            let has_own_mounts = unsafe { pactfs_mount::isolate_mounts() };
            self.has_own_mounts = has_own_mounts;
        }
        if let Some(txn) = context.joined()? {
            ensure!(self.mount, "transactions do not nest; leave out `pactfs run`, or unset {TRANSACTION_VARIABLE}");
            return block_on(Threads::Many, self.mount_joined(txn));
        }
        let mut stdin = if self.retries > 0 { Stdin::repeatable().context(REPLAY_FAILED)? } else { Stdin::Inherited };
        if let Some(link) = context.run_link() {
            return self.run_in_script(link, stdin);
        }
        context.with_client(Threads::Many, async |client| {
            let mut interrupt = signal(SignalKind::interrupt())?;
            let mut terminate = signal(SignalKind::terminate())?;
            let mut stop_asked = async || tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} };
            let mut retries_left = self.retries;
            let mut txn = client.begin().await?;
            loop {
                let (tried, mut running) = (txn.id(), None);
                match self.attempt(context, txn.with_snapshot().await?, &mut stdin, &mut running, stop_asked()).await {
                    Err(error) if retries_left > 0 && is_conflict(&error) => {
                        output::note(format!("pactfs: {error}; retrying"))
                    }
                    result => return result,
                }
                running.iter_mut().for_each(|running| running.descendants.kill_all());
                stdin.stop().context(REPLAY_FAILED)?;
                retries_left -= 1;
                back_off(self.retries - retries_left).await;
                txn = client.begin_again(tried).await?;
            }
        })
    }

    /// In a batch script a file command has no session of its own. So it runs itself again, under a transaction of its worker's.
    pub fn repeat_in_script(link: RunLink, input: Input) -> Result<()> {
        let stdin = if input == Input::Stdin { Stdin::repeatable_if_short()? } else { Stdin::Inherited };
        let retries = if input == Input::Stream || matches!(stdin, Stdin::Begun { rest: Some(_), .. }) {
            0
        } else {
            FILE_COMMAND_RETRIES
        };
        let command = Vec::from_iter(["/proc/self/exe".into()].into_iter().chain(std::env::args_os().skip(1)));
        Self { retries, command, is_file_command: true, ..Self::default() }.run_in_script(link, stdin)
    }

    fn run_in_script(&self, link: RunLink, mut stdin: Stdin) -> Result<()> {
        pactfs_client::check_script_names_no_other_cluster()?;
        block_on(if self.mount { Threads::Many } else { Threads::One }, async {
            let (mut transactions, mut conflicts) = (link.transactions().await?, 0);
            loop {
                let (socket, mut command) = (transactions.begin().await?, self.command());
                command.stdin(stdin.start().context(REPLAY_FAILED)?).env(TRANSACTION_VARIABLE, &socket);
                let mut running = None;
                let ran = match self.is_file_command {
                    true => run_file_command(command),
                    false => self.supervise_in_script(command, &socket, &mut transactions, &mut running).await,
                };
                let committed = match ran {
                    Ok(()) => {
                        stdin.stop().context(REPLAY_FAILED)?;
                        transactions.commit().await.map_err(anyhow::Error::from)
                    }
                    failed => failed,
                };
                match committed {
                    Err(error) if is_conflict(&error) && conflicts < self.retries => conflicts += 1,
                    committed => return committed,
                }
                running.iter_mut().for_each(|running| running.descendants.kill_all());
                stdin.stop().context(REPLAY_FAILED)?;
                back_off(conflicts).await;
            }
        })
    }

    /// As [`supervise`](Self::supervise), for a transaction that the script's worker owns. It fails if the command does.
    async fn supervise_in_script(
        &self,
        command: Command,
        socket: &Path,
        transactions: &mut LentTransactions,
        running: &mut Option<RunningCommand>,
    ) -> Result<()> {
        transactions.check().await?;
        let (started, mounted) = self.spawn(command, Files::join(socket), socket).await?;
        let running = running.insert(started);
        let descendants = running.descendants.clone();
        let mut exiting = std::pin::pin!(running.wait());
        let status = loop {
            match tokio::time::timeout(CHECK_GAP, &mut exiting).await {
                Ok(status) => break status?,
                Err(_) => transactions.check().await.inspect_err(|_| descendants.terminate_all())?,
            }
        };
        let finished = Mounted::finish(mounted, status).await;
        // When a transaction ends under a command, the command fails too, and is not to blame.
        transactions.check().await?;
        ensure!(finished?.success(), "the command failed ({status}), so nothing changed");
        Ok(())
    }

    /// It leaves the command in `running`, so that a retry can kill what remains of it.
    async fn attempt(
        &self,
        context: &Context,
        txn: Transaction,
        stdin: &mut Stdin,
        running: &mut Option<RunningCommand>,
        stop_asked: impl Future<Output = ()>,
    ) -> Result<()> {
        let mut command = self.command();
        command.stdin(stdin.start().context(REPLAY_FAILED)?).env("PATH", path_with_this_program()?);
        if let Some(cluster) = &context.cluster {
            let cluster = std::path::absolute(cluster)?;
            command.env(CLUSTER_VARIABLE, &cluster).env(TRANSACTION_CLUSTER_VARIABLE, cluster);
        }
        let failure = match self.supervise(command, &txn, running, stop_asked).await {
            Ok(status) if status.success() => {
                stdin.stop().context(REPLAY_FAILED)?;
                return Ok(txn.commit().await?);
            }
            Ok(status) => anyhow!("the command failed ({status}), so transaction {} changed nothing", txn.id()),
            Err(error) => error,
        };
        // Only we could commit it, so it is as good as aborted even if the coordinator cannot be told.
        drop(txn);
        Err(failure)
    }

    /// Runs the command to its end. Whatever a failure leaves running loses the transaction when this returns.
    async fn supervise(
        &self,
        mut command: Command,
        txn: &Transaction,
        running: &mut Option<RunningCommand>,
        stop_asked: impl Future<Output = ()>,
    ) -> Result<ExitStatus> {
        txn.watch(Watch::OnceWritten);
        let folder = private_folder()?;
        let socket = folder.path().join("txn");
        let sharing = txn.share(&socket)?;
        command.env(TRANSACTION_VARIABLE, &socket);
        let (started, mounted) = self.spawn(command, txn.files(), &socket).await?;
        let running = running.insert(started);
        let (descendants, once) = (running.descendants.clone(), Once::new());
        let stop = Arc::new(move || once.call_once(|| descendants.terminate_all()));
        // Otherwise they would meet the transaction's end as an I/O error, and say so.
        let stop_while_supervised = Arc::downgrade(&stop);
        txn.before_failing(move || stop_while_supervised.upgrade().iter().for_each(|stop| stop()));
        let ended = tokio::select! {
            biased;
            () = stop_asked => Err(anyhow!("stopped by a signal, so transaction {} changed nothing", txn.id())),
            first = exit_or_end(running.wait(), || txn.ended()) => match first {
                First::Exit(status) => {
                    let status = Mounted::finish(mounted, status?).await?;
                    // A command may take a failed read for the end of its file.
                    if status.success() && let Some(error) = sharing.check_finished().err().or(sharing.failed_read()) {
                        bail!("{error}, so transaction {} changed nothing", txn.id());
                    }
                    return Ok(status);
                }
                First::End(ended) => ended.map_err(anyhow::Error::from),
            },
        };
        stop();
        ended?;
        bail!("transaction {} ended before its command did", txn.id())
    }

    /// Only adds a mount to another process's transaction, and so exits as the command does. What the command changed
    /// stays in that transaction even if it fails.
    async fn mount_joined(&self, txn: Files) -> Result<()> {
        let mut command = self.command();
        pactfs_worker::restore_withheld(&mut command);
        let (mut running, mounted) =
            self.spawn(command, txn, &joined_socket().context("no transaction has been joined")?).await?;
        let status = Mounted::finish(mounted, running.wait().await?).await?;
        exit_as(status)
    }

    fn command(&self) -> Command {
        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]);
        command
    }

    async fn spawn(
        &self,
        mut command: Command,
        txn: Files,
        socket: &Path,
    ) -> Result<(RunningCommand, Option<Mounted>)> {
        hear_of_exits()?;
        let (mut mounted, mut real_dir) = (None, None);
        let real_site = self.task_site.as_deref().and_then(|site| site.canonicalize().ok());
        if let Some(mut dir) = inherited_mount(socket).filter(|_| self.mount) {
            // A second mount would not see what has been written to the first one's open files.
            if let Some(second) = self.mount_at.as_deref().map(std::path::absolute).transpose()? {
                let (first, name) = (std::mem::replace(&mut dir, second), dir.display());
                ensure!(self.has_own_mounts, "this transaction is mounted on {} already; use that", first.display());
                pactfs_mount::bind_mount(&first, &dir).with_context(|| format!("cannot mount on {name}"))?;
                command.envs(mount_variables(socket, &dir));
            }
            real_dir = dir.canonicalize().ok();
        } else if self.mount {
            let (dir, _temporary) = match &self.mount_at {
                Some(dir) => (std::path::absolute(dir)?, None),
                None => private_folder().map(|folder| (folder.path().to_owned(), Some(EmptyFolder(folder.keep()))))?,
            };
            real_dir = dir.canonicalize().ok();
            let mount = mount::start(Scope::Transaction(txn), &dir, pactfs_mount::Caching::default()).await?;
            mount.settle_for_participants(socket).await?;
            if joined_socket().is_none() {
                mount.write_behind();
            }
            mounted = Some(Mounted { mount, _temporary });
            command.envs(mount_variables(socket, &dir));
        }
        let mut real_dirs = Vec::from_iter(real_dir);
        if let Some(site) = &self.task_site {
            let refusal = || format!("cannot show the transaction at {}", site.display());
            let dir = real_dirs.first().filter(|_| self.has_own_mounts).with_context(refusal)?;
            pactfs_mount::bind_mount(dir, site).with_context(refusal)?;
            mounted.iter().for_each(|mounted| mounted.mount.also_at_site());
            real_dirs.extend(real_site);
        }
        let (stdin, stdout, stderr) = (io::stdin(), io::stdout(), io::stderr());
        let descendants = Descendants::adopt([stdin.as_fd(), stdout.as_fd(), stderr.as_fd()], real_dirs)?;
        let descendants = match self.task_output.is_empty() {
            true => descendants,
            false => descendants.keeping(&std::env::current_dir()?, &self.task_output),
        };
        let child = command.spawn().with_context(|| format!("cannot run {}", self.command[0].display()))?;
        Ok((RunningCommand { command: Some(Pid::from_child(&child)), descendants }, mounted))
    }
}

/// Our parent may have left this signal ignored or blocked, and then we would not hear of the command's end.
fn hear_of_exits() -> Result<()> {
    drop(signal(SignalKind::child())?);
    Ok(nix::sys::signal::SigSet::from(nix::sys::signal::SIGCHLD).thread_unblock()?)
}

/// A file command starts no processes. Any others below us are those of a process substitution, and not ours to wait for.
fn run_file_command(mut command: Command) -> Result<()> {
    hear_of_exits()?;
    let status = command.status().context("cannot run pactfs again")?;
    // It has said why it failed.
    if status.success() { Ok(()) } else { exit_as(status) }
}

/// Rivals that collided once would otherwise keep in step.
async fn back_off(conflicts: u32) {
    tokio::time::sleep(Duration::from_millis(rand::random_range(0..10 << conflicts.min(6)))).await;
}

fn exit_as(status: ExitStatus) -> ! {
    std::process::exit(status.code().unwrap_or_else(|| 128 + status.signal().unwrap_or(0)))
}

#[derive(Debug, PartialEq)]
enum First<S, E> {
    Exit(S),
    End(E),
}

/// Which came first: the command's exit or the transaction's end. We stop the command when the transaction ends, and
/// news of its death can overtake that of the reason.
async fn exit_or_end<S, F: Future>(exit: impl Future<Output = S>, ended: impl Fn() -> F) -> First<S, F::Output> {
    tokio::select! {
        biased;
        end = ended() => First::End(end),
        status = exit => ended().now_or_never().map_or(First::Exit(status), First::End),
    }
}

struct RunningCommand {
    /// Until it has exited.
    command: Option<Pid>,
    descendants: Descendants,
}

impl RunningCommand {
    async fn wait(&mut self) -> Result<ExitStatus> {
        let mut exits = signal(SignalKind::child())?;
        let status = loop {
            match self.descendants.reap(self.command.expect("it is waited for once")) {
                Some(status) => break status,
                None => _ = exits.recv().await,
            }
        };
        self.command = None;
        if status.success() {
            self.wait_for_descendants().await?;
        }
        Ok(status)
    }

    async fn wait_for_descendants(&mut self) -> Result<()> {
        let mut silent_since = Some(Instant::now());
        loop {
            if let Some(finished) = self.descendants.try_finish() {
                return finished.map_err(|why| anyhow!("the command {why}"));
            }
            // `ps` shows this name, and so a task's supervisor can tell `job status`.
            _ = rustix::thread::set_name(WAITING_NAME);
            if silent_since.take_if(|since| since.elapsed() > SILENT_WAIT_MAX).is_some() {
                output::note(format!("pactfs: the command has exited; waiting for {}", self.descendants.awaited()));
            }
            tokio::time::sleep(self.descendants.pause()).await;
        }
    }
}

struct Mounted {
    mount: Mount,
    _temporary: Option<EmptyFolder>,
}

impl Mounted {
    /// A command has not succeeded if one of its writes was lost, whether or not it noticed.
    async fn finish(mounted: Option<Self>, status: ExitStatus) -> Result<ExitStatus> {
        if let Some(mounted) = mounted.filter(|_| status.success()) {
            mounted.mount.finish().await?;
        }
        Ok(status)
    }
}

/// Removed when dropped, but only if it is empty: were it still mounted, emptying it would empty the filesystem.
struct EmptyFolder(PathBuf);

/// Where the transaction on `socket` is mounted already, unless a sandbox hides that.
fn inherited_mount(socket: &Path) -> Option<PathBuf> {
    const FUSE_MAGIC: u32 = 0x6573_5546;
    let dir = PathBuf::from(std::env::var_os(MOUNT_VARIABLE)?);
    let is_ours = mount_variables(socket, &dir).into_iter().all(|(name, value)| std::env::var_os(name) == Some(value));
    (is_ours && rustix::fs::statfs(&dir).ok()?.f_type as u32 == FUSE_MAGIC).then_some(dir)
}

impl Drop for EmptyFolder {
    fn drop(&mut self) {
        _ = std::fs::remove_dir(&self.0);
    }
}

fn private_folder() -> io::Result<TempDir> {
    tempfile::Builder::new().prefix("pactfs-run-").permissions(PermissionsExt::from_mode(0o700)).tempdir()
}

fn is_conflict(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Error>().is_some_and(|error| error.kind == ErrorKind::Conflict)
}

fn path_with_this_program() -> Result<OsString> {
    let path = std::env::var_os("PATH").unwrap_or_else(|| "/usr/bin:/bin".into());
    let folder = std::env::current_exe()?.parent().map(ToOwned::to_owned);
    Ok(std::env::join_paths(std::env::split_paths(&path).chain(folder))?)
}

#[cfg(test)]
mod tests {
    use tokio::sync::Semaphore;

    use super::*;

    #[tokio::test]
    async fn a_transaction_that_ends_just_before_its_command_dies_is_heard_of_first() {
        let has_ended = Semaphore::new(0);
        let ended = || has_ended.acquire().map(|_| "conflict");
        assert_eq!(exit_or_end(async { "exited" }, ended).await, First::Exit("exited"));
        let killed_for_it = async {
            has_ended.close();
            "killed"
        };
        assert_eq!(exit_or_end(killed_for_it, ended).await, First::End("conflict"));
    }
}
