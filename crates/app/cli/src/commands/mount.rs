//! `mount`: the filesystem as a folder, for every day. `run --mount` is the same within one transaction.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use pactfs_client::{Options, TRANSACTION_VARIABLE};
use pactfs_mount::{Caching, Scope};
use pactfs_types::Role;
use tokio::signal::unix::{SignalKind, signal};
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::context::{Context, Threads, block_on, joined_socket};
use crate::output;

#[derive(Args)]
#[command(after_help = "Example:\n  mkdir ~/files; pactfs mount ~/files &\n  \
sudo pactfs mount --all-users --cluster /etc/pactfs/mount.toml /pactfs &\n\n\
It stays in the foreground. To unmount, interrupt it or run `fusermount3 -u DIR`.")]
pub struct MountArgs {
    /// As root: serve every account of this machine, each with the rights of the user of the same name
    #[arg(long)]
    all_users: bool,
    // It rests on no clock. Off, since walking a tree or starting Python then costs a request for each name. Turn it on in a
    // virtual machine that may be frozen together with its clock. See journal/folder-leases.md.
    /// Ask the cluster about every name, rather than answer from leased folders. Then no answer rests on this machine's clock
    #[arg(long)]
    no_leases: bool,
    /// Have the kernel ask about every folder of every path. Otherwise it keeps a folder's name for 100 ms
    #[arg(long)]
    strict_paths: bool,
    /// Leases have replaced it. It is still taken, so that lines in fstab go on working, and 0s means --strict-paths
    #[arg(long, hide = true, value_name = "TIME", value_parser = pactfs_types::units::parse_duration_or_seconds)]
    max_age: Option<Duration>,
    /// An empty folder
    dir: PathBuf,
}

impl MountArgs {
    pub fn run(self, context: &Context) -> Result<()> {
        ensure!(
            joined_socket().is_none(),
            "this mount would commit outside the transaction; use `pactfs run --mount`, or unset {TRANSACTION_VARIABLE}"
        );
        if self.all_users {
            ensure!(
                matches!(context.config()?.credentials.identity()?.role, Role::Mount | Role::Admin),
                "--all-users takes a key that may act for every user; make one with `pactfs node add --dir KEYS mount NAME`"
            );
        }
        pactfs_allocator::prefer_huge_pages();
        block_on(Threads::Many, async {
            // Its programs were told that their writes had been taken, and cannot make them again.
            let client = context.client_with(Options { waits_for_room: true, ..Options::from_env() })?;
            let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
            let mut hangup = (!ignores_hangup()).then(|| signal(SignalKind::hangup())).transpose()?;
            let scope = if self.all_users { Scope::AllUsers } else { Scope::Everyday };
            let folder_names = !self.strict_paths && self.max_age != Some(Duration::ZERO);
            let caching = Caching { leases: !self.no_leases, folder_names, ..Caching::default() };
            let mut mount = start(scope(client.clone()), &self.dir, caching).await?;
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

/// As under `nohup`. A handler would undo that.
#[expect(unsafe_code, reason = "only libc can ask how a signal is handled")]
fn ignores_hangup() -> bool {
    // SAFETY: zero is valid for `sigaction`, and with no new action the call only fills in the old one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGHUP, std::ptr::null(), &raw mut action);
        action.sa_sigaction == libc::SIG_IGN
    }
}

/// Programs get only a number for an error, so the mount's own account of it goes to stderr.
pub async fn start(scope: Scope, dir: &Path, caching: Caching) -> Result<pactfs_mount::Mount> {
    let to_stderr = tracing_subscriber::fmt::layer().with_writer(std::io::stderr).with_ansi(false);
    let warnings = Targets::new().with_target("pactfs_mount", Level::WARN);
    _ = tracing_subscriber::registry().with(to_stderr).with(warnings).try_init();
    pactfs_mount::Mount::start_with(scope, dir, caching).await
}
