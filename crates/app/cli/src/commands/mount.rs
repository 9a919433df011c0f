//! `mount`: the filesystem as a folder, for every day. `run --mount` is the same within one transaction.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::Args;
use pactfs_client::{Client, Files, TRANSACTION_VARIABLE, Options};
use pactfs_mount::{ReadPath, Scope};
use pactfs_types::Role;
use tokio::signal::unix::{SignalKind, signal};
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::context::{Context, Threads, joined_socket, block_on};
use crate::{allocator, daemon, output};

#[derive(Args)]
#[command(after_help = "Example:\n  mkdir ~/files; pactfs mount ~/files &\n  \
sudo pactfs mount --all-users --cluster /etc/pactfs/mount.toml /pactfs &\n\n\
It stays in the foreground. To unmount, interrupt it or run `fusermount3 -u DIR`.")]
pub struct MountArgs {
    /// As root: serve every account of this machine, each with the rights of the user of the same name
    #[arg(long)]
    all_users: bool,
    /// Serve read-only descriptors from the page cache. Small reads are far faster, but an open file no longer follows
    /// others' changes, so `tail -f` stops
    #[arg(long)]
    cache_reads: bool,
    /// An empty folder
    dir: PathBuf,
}

/// As under `nohup`. A handler would undo that.
fn ignores_hangup() -> bool {
    // SAFETY: zero is valid for `sigaction`, and with no new action the call only fills in the old one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGHUP, std::ptr::null(), &raw mut action);
        action.sa_sigaction == libc::SIG_IGN
    }
}

impl MountArgs {
    pub fn run(self, context: &Context) -> Result<()> {
        ensure!(
            joined_socket().is_none(),
            "this mount would commit outside the transaction; use `pactfs run --mount`, or unset {TRANSACTION_VARIABLE}"
        );
        if self.all_users {
            let role = context.config()?.credentials.identity()?.role;
            ensure!(
                matches!(role, Role::Mount | Role::Admin),
                "--all-users takes a key that may act for every user; make one with `pactfs node add --dir KEYS mount NAME`"
            );
        }
        allocator::prefer_huge_pages();
        block_on(Threads::Many, async {
            // Its programs were told that their writes had been taken, and cannot make them again.
            let client = context.client_with(Options { waits_for_room: true, ..Options::from_env() })?;
            let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
<<<<<<< aside
            let read_path = if self.cache_reads { ReadPath::Cached } else { ReadPath::Direct };
            log_warnings();
            let mut mount = if self.all_users {
                daemon::raise_open_file_limit();
                let (config, options) = (context.config()?, context.options());
                pactfs_mount::Mount::start_for_all_users(
                    move || Client::connect(&config, options.clone()),
                    read_path,
                    &self.dir,
                )?
            } else {
                pactfs_mount::Mount::start(Scope::Everyday(client.clone()), read_path, &self.dir).await?
            };
||||||| base
            let mut mount = start(Scope::Everyday(client.clone()), &self.dir).await?;
=======
            let mut hangup = (!ignores_hangup()).then(|| signal(SignalKind::hangup())).transpose()?;
            let mut mount = start(Scope::Everyday(client.clone()), &self.dir).await?;
>>>>>>> fixes
            output::note(format_args!("mounted on {}", self.dir.display()));
            tokio::select! {
                () = mount.unmounted() => {}
                _ = interrupt.recv() => {}
                _ = terminate.recv() => {}
                Some(()) = async { hangup.as_mut()?.recv().await } => {}
            }
            let finished = mount.finish().await;
            client.close().await;
            finished
        })
    }
}

pub async fn start_transaction(txn: Files, dir: &Path) -> Result<pactfs_mount::Mount> {
    log_warnings();
    pactfs_mount::Mount::start(Scope::Transaction(txn), ReadPath::Cached, dir).await
}

/// Programs get only a number for an error, so the mount's own account of it goes to stderr.
fn log_warnings() {
    let to_stderr = tracing_subscriber::fmt::layer().with_writer(std::io::stderr).with_ansi(false);
    let warnings = Targets::new().with_target("pactfs_mount", Level::WARN);
    _ = tracing_subscriber::registry().with(to_stderr).with(warnings).try_init();
}
