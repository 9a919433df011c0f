//! `sbatch`: from a script and its flags to what the scheduler is sent.

mod flags;
mod script;
mod waiting;

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use pactfs_job_api::scripts::{SCRIPT_BYTES_MAX, ScriptSpec};

use self::flags::Flags;
use crate::environment::Environment;
use crate::flags::parse;
use crate::login::Login;
use crate::submission::Submission;
use crate::syntax::array;

pub async fn run(typed: &[OsString], login: &dyn Login) -> Result<u8> {
    let script = script_named_by(&parse(typed)?)?;
    let flags = Flags::gather(script::directives(&script)?, &Environment::from_iter(std::env::vars_os()), typed)?;
    script::check_none_is_ignored(&script)?;
    if !flags.ignore_pbs {
        script::check_has_no_foreign_directive(&script)?;
    }
    let (client, id) = submission(&flags, script)?.submit(&flags.job, login, "Batch job submission failed").await?;
    if flags.parsable || !flags.job.quiet {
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

fn submission(flags: &Flags, script: Vec<u8>) -> Result<Submission> {
    let path = flags.script.first().map(std::path::absolute).transpose().context("cannot tell which folder this is")?;
    let path = path.map(|path| PathBuf::from_iter(path.components()));
    let file_name = path.as_ref().and_then(|path| Some(path.file_name()?.to_string_lossy()));
    let mut job =
        Submission::new(&flags.job, &file_name.unwrap_or(if flags.wrap.is_some() { "wrap" } else { "sbatch" }.into()))?;
    job.spec = ScriptSpec {
        requeue: !flags.no_requeue,
        array: flags.array.clone(),
        command: path.unwrap_or_default().to_string_lossy().into_owned(),
        stdout: flags.output.clone().unwrap_or_default(),
        stderr: flags.error.clone().unwrap_or_default(),
        append: flags.open_mode.as_deref() == Some("append"),
        ..job.spec
    };
    let step = flags.array.as_ref().map(|spec| array::step(&spec.indexes).to_string());
    job.environment.extend(step.map(|step| ("SLURM_ARRAY_TASK_STEP".into(), step.into())));
    job.environment.extend(flags.open_mode.iter().map(|mode| ("SLURM_OPEN_MODE".into(), mode[..1].into())));
    job.body.script = script.into();
    job.body.arguments = flags.script.iter().skip(1).map(|word| word.clone().into_vec().into()).collect();
    Ok(job)
}
