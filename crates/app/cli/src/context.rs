//! The flags that every command takes, and the ways to reach a cluster that follow from them.
//!
//! A command that was started under a transaction joins it through a local socket: it needs no
//! configuration and makes no TLS connection. Any other gets threads that renew its session and move its blocks, so
//! the command itself is free to block on stdin, stdout and local files.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::Args;
use pactfs_client::{CLUSTER_VARIABLE, Client, ClientConfig, Files, Options, TRANSACTION_VARIABLE, check_joinable};
use pactfs_job_api::JobClient;
use pactfs_types::Error;
use pactfs_worker::RunLink;
use serde::Serialize;
use tokio::runtime::Builder;

use crate::{output, units};

#[derive(Args, Clone)]
#[command(next_help_heading = "Everywhere")]
pub struct Context {
    /// The client.toml that says where the cluster is and who you are
    #[arg(long, global = true, value_name = "FILE", env = CLUSTER_VARIABLE)]
    pub cluster: Option<PathBuf>,
    /// How long to ride out failures before giving up; longer if this process is itself paused or starved
    #[arg(long, global = true, value_name = "TIME", default_value = "30s", value_parser = units::parse_duration_or_seconds)]
    pub timeout: Duration,
    /// Report as JSON
    #[arg(long, global = true)]
    pub json: bool,
}

/// The most threads that a command uses, beside its own.
#[derive(Clone, Copy)]
pub enum Threads {
    /// For asking and waiting.
    One = 1,
    /// For encrypting and checking many bytes.
    Many = 8,
}

impl Context {
    pub fn config(&self) -> Result<ClientConfig, Error> {
        let advice = format!("no cluster was named; give --cluster or set {CLUSTER_VARIABLE} to its client.toml");
        ClientConfig::load(self.cluster.as_ref().ok_or_else(|| Error::invalid(advice))?)
    }

    pub fn client(&self) -> Result<Client, Error> {
        self.client_with(Options::from_env())
    }

    pub fn client_with(&self, options: Options) -> Result<Client, Error> {
        Client::connect(&self.config()?, Options { timeout: self.timeout, near: Some(host_name()), ..options })
    }

    pub fn jobs(&self, timeout: Duration) -> Result<JobClient> {
        Ok(JobClient::connect(&self.config()?, timeout)?)
    }

    /// The way to the worker of the batch script that this process runs in, unless `--cluster` names another file.
    pub fn run_link(&self) -> Option<RunLink> {
        let inherited = std::env::var_os(CLUSTER_VARIABLE).map(PathBuf::from);
        RunLink::from_env().filter(|_| self.cluster.is_none() || self.cluster == inherited)
    }

    /// Runs `work` within the transaction that this process was started under, or else on the cluster.
    pub fn with_files(&self, threads: Threads, work: impl AsyncFnOnce(&Files) -> Result<()>) -> Result<()> {
        let Some(files) = self.joined()? else { return self.with_client(threads, async |client| work(client).await) };
        match threads {
            Threads::One => run_on(Builder::new_current_thread(), work(&files)),
            // While this thread is blocked on stdout, another must take in what we have asked for. Answers that are
            // left unread hold room at the owner, for which the rest of our pipeline may be waiting.
            Threads::Many => block_on(Threads::One, work(&files)),
        }
    }

    /// The transaction that this process was started under, if there is one. Refused if another cluster was named.
    pub fn joined(&self) -> Result<Option<Files>, Error> {
        Files::join_from_env().map(|files| check_joinable(self.cluster.as_deref()).map(|()| files)).transpose()
    }

    pub fn with_client(&self, threads: Threads, work: impl AsyncFnOnce(&Client) -> Result<()>) -> Result<()> {
        block_on(threads, async {
            let client = self.client()?;
            let result = work(&client).await;
            client.close().await;
            result
        })
    }

    /// Prints `value` under `--json`, and otherwise the text.
    pub fn report(&self, value: &impl Serialize, text: impl FnOnce() -> String) -> Result<()> {
        output::print(&self.render(value, text)?)
    }

    /// As [`Self::report`], after a change. That is made, so failing to say so is no reason to exit 1.
    pub fn announce(&self, value: &impl Serialize, text: impl FnOnce() -> String) -> Result<()> {
        self.report(value, text).unwrap_or_else(|error| output::note(format!("pactfs: {error:#}")));
        Ok(())
    }

    pub fn render(&self, value: &impl Serialize, text: impl FnOnce() -> String) -> Result<String> {
        Ok(if self.json { serde_json::to_string(value)? } else { text() })
    }
}

pub fn block_on(threads: Threads, work: impl Future<Output = Result<()>>) -> Result<()> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(cores().min(threads as usize));
    run_on(builder, async {
        tokio::spawn(pactfs_allocator::keep_spares());
        if matches!(threads, Threads::Many) {
            tokio::spawn(pactfs_allocator::pool_buffers());
        }
        work.await
    })
}

/// For work that never blocks. Under a transaction it gets no threads: the owner does the encrypting, and starting them
/// would more than double what a task's call costs.
pub fn block_on_sparingly(work: impl Future<Output = Result<()>>) -> Result<()> {
    match joined_socket() {
        Some(_) => run_on(Builder::new_current_thread(), work),
        None => block_on(Threads::Many, work),
    }
}

pub fn run_on<T>(mut builder: Builder, work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = builder.enable_all().build()?;
    let result = runtime.block_on(work);
    // The process is about to exit. Joining the threads could wait for ever, and detaching them can crash glibc.
    std::mem::forget(runtime);
    result
}

/// Where the transaction that this process was started under is shared, if there is one.
pub fn joined_socket() -> Option<PathBuf> {
    std::env::var_os(TRANSACTION_VARIABLE).filter(|socket| !socket.is_empty()).map(PathBuf::from)
}

/// For what cannot be part of a transaction, and so would stay done if that aborted.
pub fn refuse_under_transaction(what: &str) -> Result<(), Error> {
    let advice = format!("do that before or afterwards, or unset {TRANSACTION_VARIABLE}");
    let refusal = format!("{what} cannot be part of the transaction that this process was started under; {advice}");
    joined_socket().map_or(Ok(()), |_| Err(Error::invalid(refusal)))
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}
