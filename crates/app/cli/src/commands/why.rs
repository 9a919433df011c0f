//! `why`: the job and task that made a file.

use anyhow::Result;
use clap::Args;
use pactfs_job_api::Origin;
use pactfs_types::FsPath;

use crate::context::Context;
use crate::output::{row, table};
use crate::units;

#[derive(Args)]
#[command(after_help = "Example:\n  pactfs why /results/bam/s17.bam")]
pub struct WhyArgs {
    path: FsPath,
}

impl WhyArgs {
    pub async fn run(self, context: &Context) -> Result<()> {
        let origin = context.jobs(context.timeout)?.why(&self.path).await?;
        context.report(&origin, || describe(&origin))
    }
}

fn describe(it: &Origin) -> String {
    let mut rows = vec![
        row!["job", it.job],
        row!["user", it.user],
        row!["state", it.state],
        row!["submitted", units::date(it.submitted_ms)],
    ];
    rows.extend(it.stage.zip(it.task).map(|(stage, task)| row!["task", format!("{stage} {task}")]));
    rows.extend(it.inputs.iter().map(|input| row!["input", input]));
    let notes = [
        (!it.made, "the file existed already, and this task was the last to write to it".to_owned()),
        (it.changed_since, "something else has written to the file since".to_owned()),
        (it.tasks_skipped > 0, format!("the job skipped {} of its maps", it.tasks_skipped)),
        (
            it.inputs_hidden > 0,
            "there is input that you may not read, or that has been replaced, so that and the command are not shown"
                .to_owned(),
        ),
    ];
    rows.extend(notes.into_iter().filter(|(holds, _)| *holds).map(|(_, note)| row!["note", note]));
    rows.extend(it.command.iter().map(|command| row!["command", command.trim_end()]));
    table(rows)
}
