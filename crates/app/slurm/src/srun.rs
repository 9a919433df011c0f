//! `srun`: one task, within the job that calls it. It becomes its command, so streams, signals and the exit code need no relay.

use std::ffi::OsString;
use std::fs::File;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;
use std::{env, io};

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgAction, Parser};
use pactfs_job_api::scripts::{ArrayTask, ScriptId, ScriptSpec, ScriptStatus};
use rustix::io::{FdFlags, fcntl_setfd};

use crate::environment::{Environment, exported, starts_with};
use crate::flags::{one_node, positive};
use crate::login::Login;
use crate::syntax::{gres, memory};

const CORES_POLL: Duration = Duration::from_millis(50);
const CANNOT_START: u8 = 2;

/// Run one task within a batch script
#[derive(Parser)]
#[command(name = "srun", after_help = "Example:\n  srun -n1 --cpus-per-task=4 samtools sort -@4 -o out.bam in.bam")]
pub struct Flags {
    /// Only 1
    #[arg(short, long, value_name = "N", env = "SLURM_NTASKS", default_value_t = 1)]
    ntasks: u32,
    /// Only 1
    #[arg(short = 'N', long, value_name = "N", value_parser = one_node)]
    nodes: Option<u32>,
    /// How many of the job's cores it uses
    #[arg(short, long, value_name = "N", env = "SRUN_CPUS_PER_TASK", value_parser = positive)]
    cpus_per_task: Option<u32>,
    /// Wait until other such steps leave those cores free
    #[arg(long, visible_alias = "exact")]
    exclusive: bool,
    /// Share cores with other steps, as by default
    #[arg(long)]
    overlap: bool,
    /// At most the job's, whose limit all of its steps share
    #[arg(long, visible_alias = "mem-per-cpu", value_name = "SIZE", value_parser = memory::parse)]
    mem: Option<u64>,
    /// Only as many as the job has
    #[arg(short = 'G', long, visible_aliases = ["gpus-per-node", "gpus-per-task"], value_name = "N")]
    gpus: Option<u32>,
    /// Likewise, as gpu:N
    #[arg(long, value_name = "LIST")]
    gres: Option<String>,
    /// The folder to run in
    #[arg(short = 'D', long, value_name = "DIR")]
    chdir: Option<PathBuf>,
    /// The file for stdout, and for stderr too without --error
    #[arg(short, long, value_name = "PATTERN")]
    output: Option<String>,
    /// The file for stderr
    #[arg(short, long, value_name = "PATTERN")]
    error: Option<String>,
    /// Which variables it gets
    #[arg(long, value_name = "LIST", default_value = "ALL")]
    export: String,
    /// For %x in those files' names
    #[arg(short = 'J', long, value_name = "NAME", env = "SLURM_JOB_NAME", default_value = "")]
    job_name: String,
    /// No task is bound to cores
    #[arg(long, alias = "cpu_bind", value_name = "HOW", value_delimiter = ',', value_parser = ["q", "quiet", "no", "none"])]
    cpu_bind: Vec<String>,
    #[arg(long, hide = true, value_parser = ["none"])]
    mpi: Option<String>,
    #[arg(long, hide = true, value_parser = ["1"])]
    ntasks_per_node: Option<String>,
    #[arg(short, long, hide = true)]
    unbuffered: bool,
    #[arg(short = 'K', long, hide = true, num_args = 0..=1, require_equals = true)]
    kill_on_bad_exit: Option<Option<u8>>,
    #[arg(short = 'Q', long, hide = true)]
    quiet: bool,
    #[arg(short, long, hide = true, action = ArgAction::Count)]
    verbose: u8,
    #[arg(trailing_var_arg = true)]
    command: Vec<OsString>,
}

/// It returns only if the command cannot be started.
pub fn run(flags: Flags, login: &dyn Login) -> Result<u8> {
    let job = variable("SLURM_JOB_ID").map(ScriptId);
    let job = job.context("srun works only within a batch script; use `sbatch --wait --wrap COMMAND`")?;
    let [program, arguments @ ..] = &flags.command[..] else { bail!("no command was given") };
    flags.check()?;

    let own = Environment::from_iter(env::vars_os());
    let mut command = Command::new(program);
    command.args(arguments).env_clear().envs(exported(&own, &flags.export)?);
    // They carry the job's rights.
    command.envs(own.iter().filter(|(name, _)| starts_with(name, "PACTFS_")));
    // By the first, the worker tells steps from the rest of the script.
    command.envs([("SLURM_STEP_ID", "0"), ("SLURM_STEPID", "0"), ("SLURM_PROCID", "0"), ("SLURM_LOCALID", "0")]);
    command.envs(["SLURM_NTASKS", "SLURM_NPROCS", "SLURM_STEP_NUM_TASKS"].map(|name| (name, "1")));
    command.envs(flags.cpus_per_task.map(|cores| ("SLURM_CPUS_PER_TASK", cores.to_string())));
    if let Some(folder) = &flags.chdir {
        env::set_current_dir(folder).with_context(|| format!("cannot enter {}", folder.display()))?;
    }
    flags.redirect(job, &mut command)?;
    let _cores =
        (flags.exclusive && !flags.overlap).then(|| take_cores(job, flags.cpus_per_task.unwrap_or(1))).transpose()?;
    login.note(&format!("error: cannot start {}: {}", program.display(), command.exec()));
    Ok(CANNOT_START)
}

impl Flags {
    fn check(&self) -> Result<()> {
        ensure!(self.ntasks == 1, "--ntasks is {}, but srun runs only one task; give it -n1", self.ntasks);
        let (cores, memory_mib) =
            (variable("SLURM_CPUS_ON_NODE"), variable("SLURM_MEM_PER_NODE").filter(|&mib| mib > 0));
        ensure!(cores.is_none() || self.cpus_per_task <= cores, "--cpus-per-task is more than the job has");
        let asked_mib = self.mem.map(|bytes| bytes / memory::MIB);
        ensure!(memory_mib.is_none() || asked_mib <= memory_mib, "--mem is more than the job has");
        let counted = self.gres.as_deref().map(gres::parse).transpose().context("--gres")?.unwrap_or_default();
        for (name, count) in counted.into_iter().chain(self.gpus.map(|count| (gres::GPU.to_owned(), count))) {
            let numbers = env::var(format!("PACTFS_{}", name.to_uppercase())).unwrap_or_default();
            let held = numbers.split_terminator(',').count();
            ensure!(
                held == count as usize,
                "--gpus or --gres asks for {name}:{count}, but a step gets the job's {held}"
            );
        }
        Ok(())
    }

    fn redirect(&self, id: ScriptId, command: &mut Command) -> Result<()> {
        let path = |pattern: &String| -> Result<String> {
            let folder = env::current_dir()?.to_string_lossy().into_owned();
            let spec =
                ScriptSpec { name: self.job_name.clone(), folder, stdout: pattern.clone(), ..Default::default() };
            let task = variable("SLURM_ARRAY_JOB_ID").map(ScriptId).zip(variable("SLURM_ARRAY_TASK_ID"));
            let task =
                task.map(|(array, index)| ArrayTask { array, index, count: 1, index_min: index, index_max: index });
            let (user, worker) = (variable("SLURM_JOB_USER").unwrap_or_default(), variable("SLURMD_NODENAME"));
            Ok(ScriptStatus { id, task, user, worker, spec: Arc::new(spec), ..Default::default() }.stdout_path())
        };
        let create = |path: &String| File::create(path).with_context(|| format!("cannot write {path}"));
        let (output, error) = (self.output.as_ref().map(path).transpose()?, self.error.as_ref().map(path).transpose()?);
        if let Some(file) = output.as_ref().map(create).transpose()? {
            command.stderr(file.try_clone()?).stdout(file);
        }
        if let Some(path) = error.filter(|path| Some(path) != output.as_ref()) {
            command.stderr(create(&path)?);
        }
        Ok(())
    }
}

fn variable<T: FromStr>(name: &str) -> Option<T> {
    env::var(name).ok()?.parse().ok()
}

/// A core is held by binding an abstract socket of its name. The command inherits that, and the kernel frees it however it ends.
fn take_cores(job: ScriptId, wanted: u32) -> Result<Vec<UnixDatagram>> {
    let (account, run) = (rustix::process::getuid().as_raw(), variable("SLURM_RESTART_COUNT").unwrap_or(0));
    let bind = |core| {
        UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!("pactfs-step/{account}/{job}/{run}/{core}"))?)
    };
    let is_taken = |bound: &io::Result<_>| bound.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::AddrInUse);
    loop {
        let free = (0..variable("SLURM_CPUS_ON_NODE").unwrap_or(wanted)).map(bind).filter(|bound| !is_taken(bound));
        let held = free.take(wanted as usize).collect::<io::Result<Vec<_>>>()?;
        if held.len() == wanted as usize {
            held.iter().try_for_each(|socket| fcntl_setfd(socket, FdFlags::empty()))?;
            return Ok(held);
        }
        drop(held);
        std::thread::sleep(CORES_POLL);
    }
}
