//! `run`: any command as one transaction. This process owns it, and the command's processes join through a socket.

use std::ffi::OsString;
use std::process::ExitStatus;

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use clap::Args;
use pactfs_client::{CLUSTER_VARIABLE, Client, TRANSACTION_VARIABLE, Transaction};
use pactfs_types::{Error, ErrorKind};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::Command;
use tokio::signal::unix::{SignalKind, signal};

use crate::context::{Context, Threads, joined_socket};
use crate::output;

#[derive(Args)]
#[command(after_help = "Example:\n  pactfs run -- sh -c 'pactfs mv /live /old && pactfs mv /new /live'")]
pub struct Run {
    /// How many more times to run it after a conflict
    #[arg(long, value_name = "N", default_value_t = 0)]
    retries: u32,
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

impl Run {
    pub fn run(self, context: &Context) -> Result<()> {
        ensure!(
            joined_socket().is_none(),
            "transactions do not nest; leave out `pactfs run`, or unset {TRANSACTION_VARIABLE}"
        );
        context.with_client(Threads::Many, async |client| {
            let mut interrupt = signal(SignalKind::interrupt())?;
            let mut terminate = signal(SignalKind::terminate())?;
            let mut stop_asked = async || tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} };
            let mut retries_left = self.retries;
            loop {
                match self.attempt(context, client, stop_asked()).await {
                    Err(error) if retries_left > 0 && is_conflict(&error) => {
                        output::note(format!("pactfs: {error}; retrying"))
                    }
                    result => return result,
                }
                retries_left -= 1;
                // Rivals that collided once would otherwise keep in step.
                let pause_ms_max = 10 << (self.retries - retries_left).min(6);
                tokio::time::sleep(std::time::Duration::from_millis(rand::random_range(0..pause_ms_max))).await;
            }
        })
    }

    async fn attempt(&self, context: &Context, client: &Client, stop_asked: impl Future<Output = ()>) -> Result<()> {
        let txn = client.begin_now().await?;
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
        let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
        let folder = tempfile::Builder::new().prefix("pactfs-run-").permissions(private).tempdir()?;
        let socket = folder.path().join("txn");
        let _sharing = txn.share(&socket)?;

        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]).env(TRANSACTION_VARIABLE, &socket).env("PATH", path_with_this_program()?);
        if let Some(cluster) = &context.cluster {
            command.env(CLUSTER_VARIABLE, std::path::absolute(cluster)?);
        }
        let mut child = command.spawn().with_context(|| format!("cannot run {}", self.command[0].display()))?;
        let ended = tokio::select! {
            biased;
            ended = txn.ended() => ended.map_err(anyhow::Error::from),
            () = stop_asked => Err(anyhow!("stopped by a signal, so transaction {} changed nothing", txn.id())),
            status = child.wait() => return Ok(status?),
        };
        if let Some(pid) = child.id().and_then(|pid| Pid::from_raw(pid as i32)) {
            _ = kill_process(pid, Signal::TERM);
        }
        ended?;
        bail!("transaction {} ended before its command did", txn.id())
    }
}

fn is_conflict(error: &anyhow::Error) -> bool {
    error.downcast_ref::<Error>().is_some_and(|error| error.kind == ErrorKind::Conflict)
}

fn path_with_this_program() -> Result<OsString> {
    let path = std::env::var_os("PATH").unwrap_or_else(|| "/usr/bin:/bin".into());
    let folder = std::env::current_exe()?.parent().map(ToOwned::to_owned);
    Ok(std::env::join_paths(std::env::split_paths(&path).chain(folder))?)
}
