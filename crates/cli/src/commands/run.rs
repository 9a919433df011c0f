//! `run`: any command as one transaction. This process owns it, and the command's processes join through a socket.

use std::ffi::OsString;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::ExitStatus;

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use clap::Args;
use pactfs_client::{CLUSTER_VARIABLE, Files, TRANSACTION_VARIABLE, Transaction};
use pactfs_mount::{Mount, Scope};
use pactfs_types::{Error, ErrorKind};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::process::{Child, Command};
use tokio::signal::unix::{SignalKind, signal};

use super::mount;
use crate::context::{Context, Threads, block_on, joined_socket};
use crate::output;

const MOUNT_VARIABLE: &str = "PACTFS_MOUNT";

#[derive(Args)]
#[command(after_help = "Example:\n  pactfs run -- sh -c 'pactfs mv /live /old && pactfs mv /new /live'\n  \
pactfs run --mount -- sh -c 'cd $PACTFS_MOUNT/sample && samtools sort -o sorted.bam raw.bam && rm raw.bam'")]
pub struct Run {
    /// How many more times to run it after a conflict
    #[arg(long, value_name = "N", default_value_t = 0)]
    retries: u32,
    /// Show the command its transaction as a folder, $PACTFS_MOUNT. Within a transaction, mount that one
    #[arg(long)]
    mount: bool,
    /// The empty folder to mount on [default: a temporary one]
    #[arg(long, value_name = "DIR", requires = "mount")]
    mount_at: Option<PathBuf>,
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

impl Run {
    pub fn run(self, context: &Context) -> Result<()> {
        if self.mount {
            // SAFETY: the first thread is started below.
            unsafe { pactfs_mount::isolate_mounts() };
        }
        if let Some(socket) = joined_socket() {
            ensure!(self.mount, "transactions do not nest; leave out `pactfs run`, or unset {TRANSACTION_VARIABLE}");
            return block_on(Threads::Many, self.mount_joined(socket));
        }
        context.with_client(Threads::Many, async |client| {
            let mut interrupt = signal(SignalKind::interrupt())?;
            let mut terminate = signal(SignalKind::terminate())?;
            let mut stop_asked = async || tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} };
            let mut retries_left = self.retries;
            let mut txn = client.begin().await?;
            loop {
                let tried = txn.id();
                match self.attempt(context, txn.with_snapshot().await?, stop_asked()).await {
                    Err(error) if retries_left > 0 && is_conflict(&error) => {
                        output::note(format!("pactfs: {error}; retrying"))
                    }
                    result => return result,
                }
                retries_left -= 1;
                // Rivals that collided once would otherwise keep in step.
                let pause_ms_max = 10 << (self.retries - retries_left).min(6);
                tokio::time::sleep(std::time::Duration::from_millis(rand::random_range(0..pause_ms_max))).await;
                txn = client.begin_again(tried).await?;
            }
        })
    }

    async fn attempt(&self, context: &Context, txn: Transaction, stop_asked: impl Future<Output = ()>) -> Result<()> {
        let failure = match self.supervise(context, &txn, stop_asked).await {
            Ok(status) if status.success() => return Ok(txn.commit().await?),
            Ok(status) => anyhow!("the command failed ({status}), so transaction {} changed nothing", txn.id()),
            Err(error) => error,
        };
        // Only we could commit it, so it is as good as aborted even if the coordinator cannot be told.
        drop(txn);
        Err(failure)
    }

    /// Runs the command to its end. Whatever it leaves running loses the transaction when this returns.
    async fn supervise(
        &self,
        context: &Context,
        txn: &Transaction,
        stop_asked: impl Future<Output = ()>,
    ) -> Result<ExitStatus> {
        let folder = private_folder()?;
        let socket = folder.path().join("txn");
        let _sharing = txn.share(&socket)?;

        let mut command = self.command();
        command.env(TRANSACTION_VARIABLE, &socket).env("PATH", path_with_this_program()?);
        if let Some(cluster) = &context.cluster {
            command.env(CLUSTER_VARIABLE, std::path::absolute(cluster)?);
        }
        let (mut child, mounted) = self.spawn(command, txn.files()).await?;
        let ended = tokio::select! {
            biased;
            ended = txn.ended() => ended.map_err(anyhow::Error::from),
            () = stop_asked => Err(anyhow!("stopped by a signal, so transaction {} changed nothing", txn.id())),
            status = child.wait() => return Mounted::finish(mounted, status?).await,
        };
        if let Some(pid) = child.id().and_then(|pid| Pid::from_raw(pid as i32)) {
            _ = kill_process(pid, Signal::TERM);
        }
        ended?;
        bail!("transaction {} ended before its command did", txn.id())
    }

    /// Only adds a mount to another process's transaction, and so exits as the command does. What the command changed
    /// stays in that transaction even if it fails.
    async fn mount_joined(&self, socket: PathBuf) -> Result<()> {
        let (mut child, mounted) = self.spawn(self.command(), Files::join(socket)).await?;
        let status = Mounted::finish(mounted, child.wait().await?).await?;
        std::process::exit(status.code().unwrap_or_else(|| 128 + status.signal().unwrap_or(0)))
    }

    fn command(&self) -> Command {
        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]);
        command
    }

    async fn spawn(&self, mut command: Command, txn: Files) -> Result<(Child, Option<Mounted>)> {
        let mut mounted = None;
        if self.mount {
            let (dir, _temporary) = match &self.mount_at {
                Some(dir) => (std::path::absolute(dir)?, None),
                None => private_folder().map(|folder| (folder.path().to_owned(), Some(EmptyFolder(folder.keep()))))?,
            };
            mounted = Some(Mounted { mount: mount::start(Scope::Transaction(txn), &dir).await?, _temporary });
            command.env(MOUNT_VARIABLE, dir);
        }
        Ok((command.spawn().with_context(|| format!("cannot run {}", self.command[0].display()))?, mounted))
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

impl Drop for EmptyFolder {
    fn drop(&mut self) {
        _ = std::fs::remove_dir(&self.0);
    }
}

fn private_folder() -> std::io::Result<TempDir> {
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
