//! Running as a daemon: the threads, logs, limits and ways to end that every node needs, whatever its role.

use std::io::IsTerminal;
use std::os::fd::RawFd;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::{Handle, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

/// Threads for the disk end this soon after their work, so that an idle node has few.
const DISK_THREAD_IDLE_MAX: Duration = Duration::from_secs(1);

pub fn runtime(name: &str, threads: usize) -> Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    Ok(builder
        .thread_name(name)
        .worker_threads(threads)
        .thread_keep_alive(DISK_THREAD_IDLE_MAX)
        .enable_all()
        .build()?)
}

/// Threads apart from the main runtime's. They are never stopped, which a runtime would insist on doing outside any other.
pub fn own_threads(name: &str, threads: usize) -> Result<Handle> {
    Ok(Box::leak(Box::new(runtime(name, threads)?)).handle().clone())
}

pub fn start_logging(filter: &str, json: bool) -> Result<()> {
    // That library warns of each `isatty` on a batch script's files.
    let filter = EnvFilter::try_new(format!("fuser=error,{filter}")).context("--log is not a filter")?;
    let logs =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).log_internal_errors(false);
    if json {
        logs.json().init()
    } else {
        logs.with_ansi(std::io::stderr().is_terminal()).init()
    }
    Ok(())
}

pub fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// Where the descriptors begin that are above all clients'. The kernel's table takes 8 bytes for each lower one.
pub fn high_descriptors() -> RawFd {
    const DESCRIPTORS_MAX: u64 = 1 << 16;
    const SET_APART: u64 = 128;
    let limit = getrlimit(Resource::Nofile).current.map_or(DESCRIPTORS_MAX, |limit| limit.min(DESCRIPTORS_MAX));
    limit.saturating_sub(SET_APART) as RawFd
}

pub async fn told_to_stop() -> Result<()> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
    Ok(())
}
