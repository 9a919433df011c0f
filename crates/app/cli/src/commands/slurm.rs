//! Slurm's commands. Each is a link to this program, which tells by its own name which is meant.

use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use pactfs_client::{CLUSTER_VARIABLE, SCRIPT_CLUSTER_VARIABLE};
use pactfs_host::Host;
use pactfs_job_api::ScriptClient;
use pactfs_slurm::{COMMANDS, Login};
use pactfs_worker::RunLink;

use crate::context::{Context, refuse_under_transaction};
use crate::{failure, output};

#[derive(Args)]
#[command(after_help = "Example:\n  pactfs slurm-commands ~/bin && sbatch --wrap hostname")]
pub struct SlurmCommandsArgs {
    /// A folder on your PATH. It is made if it is missing
    dir: PathBuf,
}

impl SlurmCommandsArgs {
    pub fn run(self, context: &Context) -> Result<()> {
        let (program, links) = (std::env::current_exe()?, COMMANDS.map(|name| self.dir.join(name)));
        for link in links.iter().filter(|link| link.symlink_metadata().is_ok()) {
            let is_ours = link.read_link().is_ok_and(|target| target.file_name() == program.file_name());
            ensure!(is_ours, "{} exists, and is no link to pactfs; choose another folder", link.display());
        }
        fs::create_dir_all(&self.dir).with_context(|| format!("cannot make {}", self.dir.display()))?;
        for link in &links {
            // An engine may be calling the old one.
            let made = tempfile::Builder::new().make_in(&self.dir, |path| std::os::unix::fs::symlink(&program, path));
            made.and_then(|made| Ok(made.persist(link)?)).with_context(|| format!("cannot make {}", link.display()))?;
        }
        context.announce(&links, || format!("{} now has {}", self.dir.display(), COMMANDS.join(", ")))
    }
}

/// Gives the exit code, if this program was started under the name of one of them.
pub fn run_if_called() -> Option<u8> {
    let mut words = std::env::args_os();
    let called = words.next()?;
    let name = COMMANDS.into_iter().find(|name| Path::new(&called).ends_with(name))?;
    let builder = tokio::runtime::Builder::new_current_thread();
    let ran = crate::context::run_on(builder, pactfs_slurm::run(name, &Vec::from_iter(words), &Caller(name)));
    Some(ran.unwrap_or_else(|error| {
        Caller(name).note(&format!("error: {error:#}"));
        failure::describe(&error).0
    }))
}

struct Caller(&'static str);

impl Login for Caller {
    fn scripts(&self) -> Result<ScriptClient> {
        if let Some(link) = RunLink::from_env() {
            pactfs_client::check_script_names_no_other_cluster()?;
            return Ok(link.scripts(&Host::current()));
        }
        let cluster = std::env::var_os(CLUSTER_VARIABLE).map(PathBuf::from);
        ensure!(cluster.is_some(), "no cluster was named; set {CLUSTER_VARIABLE} to your client.toml");
        let timeout = ScriptClient::TIMEOUT;
        Ok(Context { cluster, timeout, json: false }.jobs(timeout)?.scripts())
    }

    fn own_keys(&self) -> Option<(&'static str, OsString)> {
        let files = match RunLink::from_env() {
            Some(_) => std::env::var_os(SCRIPT_CLUSTER_VARIABLE)?,
            None => std::path::absolute(std::env::var_os(CLUSTER_VARIABLE)?).ok()?.into(),
        };
        Some((SCRIPT_CLUSTER_VARIABLE, files))
    }

    fn check_outside_transaction(&self, what: &str) -> Result<()> {
        if std::env::var_os(pactfs_client::SCRIPT_VARIABLE).is_some() && crate::context::joined_socket().is_some() {
            anyhow::bail!("an atomic script, or a command under `pactfs run`, may submit no jobs");
        }
        Ok(refuse_under_transaction(what)?)
    }

    fn print(&self, text: &str) -> Result<()> {
        output::print(text)
    }

    fn note(&self, text: &str) {
        output::note(format_args!("{}: {text}", self.0));
    }
}
