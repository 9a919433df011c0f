//! What `sbatch`, `srun` and `salloc` share: from a job's flags to what the scheduler is sent.

mod flags;
pub mod needs;

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pactfs_job_api::ScriptClient;
use pactfs_job_api::scripts::{LOGIN_MOUNTS_VARIABLE, ScriptBody, ScriptId, ScriptSpec, UNLIMITED};
use pactfs_types::NodeName;
use rustix::fs::Mode;
use rustix::process::umask;

pub use self::flags::JobFlags;
use self::needs::Needs;
use crate::environment::{EXPORT_VARIABLE, Environment, JOBS_EXPORT_VARIABLE, describes_job, exported};
use crate::flags::CLUSTER_NAME;
use crate::login::Login;
use crate::syntax::array;

pub struct Submission {
    pub spec: ScriptSpec,
    /// It gets the environment as it is submitted.
    pub body: ScriptBody,
    pub environment: Environment,
}

impl Submission {
    /// It has this `name` unless the flags give it one.
    pub fn new(flags: &JobFlags, name: &str) -> Result<Self> {
        let (here, needs) = (std::env::current_dir().context("cannot tell which folder this is")?, needs::of(flags)?);
        Ok(Self {
            environment: environment(flags, &here, &needs)?,
            spec: spec(flags, name, &here, needs)?,
            body: ScriptBody { umask: own_umask(), ..ScriptBody::default() },
        })
    }

    /// It runs what its terminal says, and only once.
    pub fn interactive(mut self, command: &[OsString]) -> Self {
        let command = command.first().map(|program| program.to_string_lossy().into_owned()).unwrap_or_default();
        self.spec =
            ScriptSpec { is_interactive: true, requeue: false, stdout: "/dev/null".into(), command, ..self.spec };
        self
    }

    /// `failure` begins the scheduler's refusal.
    pub async fn submit(
        mut self,
        flags: &JobFlags,
        login: &dyn Login,
        failure: &'static str,
    ) -> Result<(ScriptClient, ScriptId)> {
        login.check_outside_transaction("submitting a job")?;
        let client = login.scripts()?;
        if needs::wants_whole_worker(flags) {
            needs::take_whole_worker(flags, &mut self.spec, &client.overview().await?)?;
        }
        self.environment.extend(login.own_keys().map(|(name, files)| (name.into(), files)));
        let assignment = |(name, value): (OsString, OsString)| [name.into_vec(), value.into_vec()].join(&b'=').into();
        self.body.environment = self.environment.into_iter().map(assignment).collect();
        let id = client.submit(self.spec, self.body).await.context(failure)?;
        Ok((client, id))
    }
}

pub fn own_umask() -> u32 {
    // It can be read only by setting it.
    let mask = umask(Mode::RWXG | Mode::RWXO);
    umask(mask);
    mask.bits()
}

fn spec(flags: &JobFlags, name: &str, here: &Path, needs: Needs) -> Result<ScriptSpec> {
    let folder = PathBuf::from_iter(here.join(flags.chdir.clone().unwrap_or_default()).components());
    let only_on = workers(&flags.nodelist).context("--nodelist")?;
    ensure!(only_on.len() <= 1, "--nodelist names several workers, and a job has one machine");
    let queue = flags.partition.clone().unwrap_or_default();
    ensure!(!queue.contains(','), "--partition names several queues; give one");
    Ok(ScriptSpec {
        name: flags.job_name.clone().unwrap_or(name.to_owned()),
        queue,
        needs: needs.resources,
        counted: needs.counted,
        excluded: workers(&flags.exclude).context("--exclude")?,
        only_on,
        begin_ms: flags.begin,
        time_limit: flags.time.map(|limit| limit.unwrap_or(UNLIMITED)),
        warning: flags.signal,
        atomic: flags.atomic,
        hold: flags.hold,
        dependencies: flags.dependency.clone().unwrap_or_default(),
        kill_on_invalid_dependency: flags.kill_on_invalid_dep == "yes",
        account: flags.account.clone().unwrap_or_default(),
        comment: flags.comment.clone().unwrap_or_default(),
        folder: folder.to_str().with_context(|| format!("the name of {} is not UTF-8", folder.display()))?.to_owned(),
        ..ScriptSpec::default()
    })
}

fn workers(list: &Option<String>) -> Result<Vec<NodeName>> {
    array::host_names(list.as_deref().unwrap_or_default())?.iter().map(|name| Ok(name.parse()?)).collect()
}

fn environment(flags: &JobFlags, here: &Path, needs: &Needs) -> Result<Environment> {
    let mut own = Environment::from_iter(std::env::vars_os());
    // An outer job's list would give this one's steps that job's values. One that the user has set is meant.
    // A job of an earlier release does not say what its list was, so any may be that.
    let (outer_list, is_in_job) =
        (own.remove(OsStr::new(JOBS_EXPORT_VARIABLE)), own.contains_key(OsStr::new("SLURM_JOB_ID")));
    own.retain(|name, list| name != EXPORT_VARIABLE || outer_list.as_ref().map_or(!is_in_job, |outer| outer != list));
    own.retain(|name, _| !describes_job(name));
    let mut passed = exported(&own, &flags.export)?;
    passed.insert(JOBS_EXPORT_VARIABLE.into(), OsString::new());
    if !flags.export.eq_ignore_ascii_case("ALL") && !passed.contains_key(OsStr::new(EXPORT_VARIABLE)) {
        passed.extend([EXPORT_VARIABLE, JOBS_EXPORT_VARIABLE].map(|name| (name.into(), flags.export.clone().into())));
    }
    passed.extend(needs.variables.iter().map(|(name, number)| (name.into(), number.to_string().into())));
    passed.extend([
        ("SLURM_SUBMIT_DIR".into(), here.into()),
        ("SLURM_SUBMIT_HOST".into(), OsString::from_vec(rustix::system::uname().nodename().to_bytes().into())),
        ("SLURM_CLUSTER_NAME".into(), CLUSTER_NAME.into()),
        (LOGIN_MOUNTS_VARIABLE.into(), login_mounts(&own)),
    ]);
    Ok(passed)
}

/// This machine's writable mounts of pactfs, and those that the script which we run in was told of.
fn login_mounts(own: &Environment) -> OsString {
    let table = std::fs::read("/proc/self/mounts").unwrap_or_default();
    let is_space = |byte: &u8| *byte == b' ';
    let here = table.split(|&byte| byte == b'\n').filter_map(|line| match Vec::from_iter(line.split(is_space))[..] {
        [b"pactfs", path, _, [b'r', b'w', ..], ..] => Some(path),
        _ => None,
    });
    let inherited = own.get(OsStr::new(LOGIN_MOUNTS_VARIABLE)).map(|paths| paths.as_encoded_bytes().split(is_space));
    let all = BTreeSet::from_iter(here.chain(inherited.into_iter().flatten()));
    OsString::from_vec(Vec::from_iter(all).join(&b' '))
}
