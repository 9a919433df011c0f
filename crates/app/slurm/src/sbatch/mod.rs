//! `sbatch`: from a script and its flags to what the scheduler is sent.

mod flags;
mod needs;
mod script;
mod waiting;

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pactfs_job_api::scripts::{LOGIN_MOUNTS_VARIABLE, SCRIPT_BYTES_MAX, ScriptBody, ScriptSpec, UNLIMITED};
use pactfs_types::NodeName;
use rustix::fs::Mode;
use rustix::process::umask;

use self::flags::Flags;
use self::needs::Needs;
use crate::environment::{EXPORT_VARIABLE, Environment, JOBS_EXPORT_VARIABLE, exported, starts_with};
use crate::flags::{CLUSTER_NAME, parse};
use crate::login::Login;
use crate::syntax::array;

/// After `SLURM_`, these begin the names of the variables that describe a job. One that it submits must not inherit them.
const JOBS_VARIABLES: &str =
    "ARRAY_ CPUS_ GPUS JOB LOCALID MEM_PER_ NNODES NODE NPROCS NTASKS PROCID RESTART_ STEP TASK";

pub async fn run(typed: &[OsString], login: &dyn Login) -> Result<u8> {
    let script = script_named_by(&parse(typed)?)?;
    let environment = Environment::from_iter(std::env::vars_os());
    let flags = Flags::gather(script::directives(&script)?, &environment, typed)?;
    if !flags.ignore_pbs {
        script::check_has_no_foreign_directive(&script)?;
    }
    let (here, needs) = (std::env::current_dir().context("cannot tell which folder this is")?, needs::of(&flags)?);
    let body = body(&flags, script, environment, &here, &needs)?;
    let mut spec = spec(&flags, &here, needs)?;

    login.check_outside_transaction("submitting a job")?;
    let client = login.scripts()?;
    if needs::wants_whole_worker(&flags) {
        needs::take_whole_worker(&flags, &mut spec, &client.overview().await?)?;
    }
    let id = client.submit(spec, body).await.context("Batch job submission failed")?;
    if flags.parsable || !flags.quiet {
        let said = if flags.parsable { id.to_string() } else { format!("Submitted batch job {id}") };
        // It is submitted, so failing to say so is no reason to exit 1.
        login.print(&said).unwrap_or_else(|error| login.note(&format!("job {id} is submitted, but: {error:#}")));
    }
    if flags.wait { waiting::exit_code(&client, id, login).await } else { Ok(0) }
}

fn script_named_by(flags: &Flags) -> Result<Vec<u8>> {
    if let Some(command) = &flags.wrap {
        return Ok([b"#!/bin/sh\n", command.as_encoded_bytes(), b"\n"].concat());
    }
    let read = |source: &mut dyn Read| {
        let mut saved = Vec::new();
        source.take(SCRIPT_BYTES_MAX as u64 + 1).read_to_end(&mut saved).map(|_| saved)
    };
    // A socket, or another account's pipe, cannot be opened again by that name.
    let saved = match flags.script.first().filter(|path| *path != "/dev/stdin") {
        Some(path) => File::open(path)
            .and_then(|mut file| read(&mut file))
            .with_context(|| format!("Unable to open file {}", path.display())),
        None => read(&mut io::stdin()).context("cannot read the script from stdin"),
    }?;
    ensure!(saved.len() <= SCRIPT_BYTES_MAX, "a script may have {} MiB at most", SCRIPT_BYTES_MAX >> 20);
    script::normalise(&saved)
}

fn spec(flags: &Flags, here: &Path, needs: Needs) -> Result<ScriptSpec> {
    let path = flags.script.first().map(|path| PathBuf::from_iter(here.join(path).components()));
    let file_name = path.as_ref().and_then(|path| Some(path.file_name()?.to_string_lossy().into_owned()));
    let folder = PathBuf::from_iter(here.join(flags.chdir.clone().unwrap_or_default()).components());
    let only_on = workers(&flags.nodelist).context("--nodelist")?;
    ensure!(only_on.len() <= 1, "--nodelist names several workers, and a job has one machine");
    let queue = flags.partition.clone().unwrap_or_default();
    ensure!(!queue.contains(','), "--partition names several queues; give one");
    Ok(ScriptSpec {
        name: flags
            .job_name
            .clone()
            .or(file_name)
            .unwrap_or(if flags.wrap.is_some() { "wrap" } else { "sbatch" }.into()),
        queue,
        needs: needs.resources,
        counted: needs.counted,
        excluded: workers(&flags.exclude).context("--exclude")?,
        only_on,
        or_on_size: None,
        memory_max_bytes: 0,
        begin_ms: flags.begin,
        time_limit: flags.time.map(|limit| limit.unwrap_or(UNLIMITED)),
        warning: flags.signal,
        requeue: !flags.no_requeue,
        atomic: flags.atomic,
        hold: flags.hold,
        array: flags.array.clone(),
        dependencies: flags.dependency.clone().unwrap_or_default(),
        kill_on_invalid_dependency: flags.kill_on_invalid_dep == "yes",
        account: flags.account.clone().unwrap_or_default(),
        comment: flags.comment.clone().unwrap_or_default(),
        folder: folder.to_str().with_context(|| format!("the name of {} is not UTF-8", folder.display()))?.to_owned(),
        command: path.unwrap_or_default().to_string_lossy().into_owned(),
        stdout: flags.output.clone().unwrap_or_default(),
        stderr: flags.error.clone().unwrap_or_default(),
        append: flags.open_mode.as_deref() == Some("append"),
    })
}

fn workers(list: &Option<String>) -> Result<Vec<NodeName>> {
    array::host_names(list.as_deref().unwrap_or_default())?.iter().map(|name| Ok(name.parse()?)).collect()
}

fn body(flags: &Flags, script: Vec<u8>, mut own: Environment, here: &Path, needs: &Needs) -> Result<ScriptBody> {
    let outer = Vec::from_iter(JOBS_VARIABLES.split(' ').map(|start| format!("SLURM_{start}")));
    // An outer job's list would give this one's steps that job's values. One that the user has set is meant.
    // A job of an earlier release does not say what its list was, so any may be that.
    let (outer_list, is_in_job) =
        (own.remove(OsStr::new(JOBS_EXPORT_VARIABLE)), own.contains_key(OsStr::new("SLURM_JOB_ID")));
    own.retain(|name, list| name != EXPORT_VARIABLE || outer_list.as_ref().map_or(!is_in_job, |outer| outer != list));
    own.retain(|name, _| !outer.iter().any(|start| starts_with(name, start)));
    let mut passed = exported(&own, &flags.export)?;
    passed.insert(JOBS_EXPORT_VARIABLE.into(), OsString::new());
    if !flags.export.eq_ignore_ascii_case("ALL") && !passed.contains_key(OsStr::new(EXPORT_VARIABLE)) {
        passed.extend([EXPORT_VARIABLE, JOBS_EXPORT_VARIABLE].map(|name| (name.into(), flags.export.clone().into())));
    }
    let step = flags.array.as_ref().map(|spec| ("SLURM_ARRAY_TASK_STEP", array::step(&spec.indexes).into()));
    passed.extend(needs.variables.iter().chain(&step).map(|(name, number)| (name.into(), number.to_string().into())));
    passed.extend([
        ("SLURM_SUBMIT_DIR".into(), here.into()),
        ("SLURM_SUBMIT_HOST".into(), OsString::from_vec(rustix::system::uname().nodename().to_bytes().into())),
        ("SLURM_CLUSTER_NAME".into(), CLUSTER_NAME.into()),
        (LOGIN_MOUNTS_VARIABLE.into(), login_mounts(&own)),
    ]);
    passed.extend(flags.open_mode.iter().map(|mode| ("SLURM_OPEN_MODE".into(), mode[..1].into())));
    let assignment = |(name, value): (OsString, OsString)| [name.into_vec(), value.into_vec()].join(&b'=').into();
    Ok(ScriptBody {
        script: script.into(),
        arguments: flags.script.iter().skip(1).map(|word| word.clone().into_vec().into()).collect(),
        environment: passed.into_iter().map(assignment).collect(),
        // It can be read only by setting it, and we make no file.
        umask: umask(Mode::RWXG | Mode::RWXO).bits(),
    })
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
