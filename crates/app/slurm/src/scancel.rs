//! `scancel`: ending scripts, or signalling them.

use anyhow::{Result, ensure};
use clap::Parser;
use nix::sys::signal::Signal;
use pactfs_job_api::scripts::{ScriptAction, ScriptFilter, ScriptSignal, SignalTarget};

use crate::flags::this_cluster;
use crate::login::Login;
use crate::selection;
use crate::syntax::signal;

/// Cancel batch scripts. One that runs gets TERM, and KILL 30 seconds later
#[derive(Parser)]
#[command(name = "scancel", after_help = "Example:\n  scancel 17 18_3\n  scancel --me --state PENDING")]
pub struct Flags {
    ids: Vec<String>,
    /// Only this user's
    #[arg(short, long, value_name = "NAME")]
    user: Option<String>,
    /// Only your own
    #[arg(long, conflicts_with = "user")]
    me: bool,
    /// Only those with this name
    #[arg(short, long, alias = "jobname")]
    name: Option<String>,
    /// Only those in this queue
    #[arg(short, long, value_name = "QUEUE")]
    partition: Option<String>,
    /// Only those in this state
    #[arg(short = 't', long)]
    state: Option<String>,
    /// Send this signal instead, to what srun has started
    #[arg(short, long, value_parser = signal::parse)]
    signal: Option<u8>,
    /// Send it to the script's own process instead
    #[arg(short, long)]
    batch: bool,
    /// Send it to every process of the script
    #[arg(short, long)]
    full: bool,
    /// Say how many scripts were meant
    #[arg(short, long)]
    verbose: bool,
    #[arg(short = 'Q', long, alias = "ctld", hide = true)]
    quiet: bool,
    #[arg(short = 'M', long, hide = true, value_parser = this_cluster)]
    clusters: Option<String>,
}

pub async fn run(flags: Flags, login: &dyn Login) -> Result<()> {
    let action = flags.action();
    let Some(states) = selection::states(flags.state.as_slice())? else { return Ok(()) };
    let (names, queues) = (Vec::from_iter(flags.name), Vec::from_iter(flags.partition));
    let users = selection::of_users(flags.user.as_slice(), flags.me);
    let filter = ScriptFilter { ids: selection::ids(&flags.ids)?, names, queues, states, ..users };
    ensure!(filter != ScriptFilter::default(), "No job identification provided");
    let count = login.scripts()?.act(&filter, action).await?;
    if flags.verbose {
        login.note(&format!("jobs that matched: {count}"));
    }
    Ok(())
}

impl Flags {
    fn action(&self) -> ScriptAction {
        let target = match (self.full, self.batch) {
            (true, _) => SignalTarget::All,
            (_, true) => SignalTarget::Shell,
            _ => SignalTarget::Steps,
        };
        // In Slurm, KILL is how a whole job is cancelled.
        let number = self.signal.filter(|&number| number != Signal::SIGKILL as u8 || target == SignalTarget::Shell);
        number.map_or(ScriptAction::Cancel, |number| ScriptAction::Signal(ScriptSignal { number, target }))
    }
}
