//! A run that is one transaction. It commits together with the run's "won" record, by which the scheduler knows of that commit
//! even if this worker never reports it. So it takes effect once.
//!
//! Its logs must stay if it fails, and be readable meanwhile. So its stdout and stderr are pipes, and for each file a *scribe*
//! copies one of them: a `cat` under the same account, whose supervisor has an everyday mount. A script that looks at its own log,
//! as `ls -l` does, conflicts with its scribe. So in the next run the scribes hold the logs back until the transaction has ended.

use std::io::{self, PipeReader};
use std::os::fd::OwnedFd;

use futures::FutureExt;
use futures::future::try_join_all;
use pactfs_client::{CLUSTER_VARIABLE, TRANSACTION_CLUSTER_VARIABLE, TRANSACTION_VARIABLE, Transaction};
use pactfs_job_api::failpoint::failpoint;
use pactfs_job_api::scripts::{ScriptEnding, ScriptExit, ScriptVerdict};
use pactfs_mount::Scope;
use pactfs_types::coordinator::Watch;
use pactfs_types::op::{IfExists, Op};
use tokio::sync::SetOnce;
use tokio::sync::mpsc::UnboundedReceiver;

use super::process::{PreparedRun, finish, nothing};
use crate::error::{AttemptError, AttemptResult};
use crate::supervisor::Exit;
use crate::supervisor::launch::{Launch, mount_variables};
use crate::supervisor::messages::Interruption;

const COPY: &str = "exec cat";
const COPY_AT_END: &str = r#"kept=$(mktemp) && exec 3> "$kept" 4< "$kept" && rm "$kept" && cat >&3 && exec cat <&4"#;

pub(super) async fn run(
    run: &PreparedRun,
    ordered: UnboundedReceiver<Interruption>,
    ending: &mut ScriptEnding,
) -> AttemptResult<()> {
    let mut paths = vec![run.run.status.stdout_path(), run.run.status.stderr_path()];
    paths.dedup();
    let holds_logs = paths.iter().any(|path| is_conflict_on(&run.run.status.message, path));
    let opened = Vec::from_iter(paths.iter().map(|_| SetOnce::new()));
    let (mut scribes, mut pipes) = (Vec::new(), Vec::new());
    for (path, opened) in paths.into_iter().zip(&opened) {
        let (reading, writing) = io::pipe()?;
        scribes.push(copy_log(run, if holds_logs { COPY_AT_END } else { COPY }, reading, path, opened));
        pipes.push(OwnedFd::from(writing));
    }
    let streams = [nothing()?, pipes[0].try_clone()?, pipes[pipes.len() - 1].try_clone()?];
    let working = async {
        // The logs are made before the snapshot is taken, or a script that lists its folder would conflict with them.
        for opened in &opened {
            opened.wait().await;
        }
        // Its error must not cut the scribes short.
        let worked = match work(run, streams, ordered, ending).await {
            Ok(Some(txn)) if holds_logs => commit(run, txn).await.map(|()| None),
            worked => worked,
        };
        drop(pipes);
        Ok(worked)
    };
    let (worked, _) = tokio::try_join!(working, try_join_all(scribes))?;
    if let Some(txn) = worked? {
        commit(run, txn).await?;
    }
    Ok(())
}

/// `message` says how the last run ended. Only the log's name is compared, since the way to it may have links.
fn is_conflict_on(message: &str, log: &str) -> bool {
    let name = log.rsplit('/').next().unwrap_or(log);
    message.split_once("lost a conflict on ").is_some_and(|(_, conflict)| conflict.contains(&format!("/{name}: ")))
}

async fn commit(run: &PreparedRun, txn: Transaction) -> AttemptResult<()> {
    failpoint("script-committing").await;
    txn.commit_with(vec![Op::Create { path: run.run.won_path(), if_exists: IfExists::Refuse, mode: None }]).await?;
    failpoint("script-committed").await;
    Ok(())
}

/// Gives the transaction if it is to commit.
async fn work(
    run: &PreparedRun,
    streams: [OwnedFd; 3],
    ordered: UnboundedReceiver<Interruption>,
    ending: &mut ScriptEnding,
) -> AttemptResult<Option<Transaction>> {
    let (txn, socket) = (run.client.begin().await?, &run.home.socket);
    txn.watch(Watch::WillWrite);
    let sharing = run.processes.share(&txn, socket, run.home.account)?;
    let running = async {
        let (supervisor, mount) = run.mount(Scope::Transaction(txn.files())).await?;
        mount.settle_for_participants(socket).await.map_err(io::Error::other)?;
        let mut launch = run.launch(None);
        launch.environment.retain(|(name, _)| name != CLUSTER_VARIABLE);
        let joining = [(TRANSACTION_VARIABLE, socket.into()), (TRANSACTION_CLUSTER_VARIABLE, "".into())];
        let variables = joining.into_iter().chain(mount_variables(socket, run.site.path.as_str().as_ref()));
        launch.environment.extend(variables.map(|(name, value)| (name.into(), value)));
        *ending = run.supervise(supervisor, launch, streams, ordered).await?;
        if ending.verdict != ScriptVerdict::Exited || ending.exit != ScriptExit::default() {
            return Ok(None);
        }
        finish(mount).await?;
        sharing.check_finished()?;
        Ok(Some(txn.clone()))
    };
    let ran = tokio::select! {
        biased;
        Err(error) = txn.ended() => Err(error.into()),
        ran = running => ran,
    };
    // When a transaction ends under a script, the script fails too, and is not to blame.
    txn.ended().now_or_never().transpose()?;
    ran
}

/// Sets `opened` when the file exists. Returns once the pipe has closed, and all that came through it has committed.
async fn copy_log(
    run: &PreparedRun,
    command: &str,
    pipe: PipeReader,
    path: String,
    opened: &SetOnce<()>,
) -> AttemptResult<()> {
    let (supervisor, mount) = run.mount(Scope::Everyday(run.client.clone())).await?;
    let launch = Launch {
        arguments: vec!["-c".into(), command.into()],
        environment: run.processes.work_directory.environment.clone(),
        batch: run.launch(Some([path.clone(), "/dev/null".to_owned()])).batch,
        ..run.processes.work_directory.launch(&run.home, 0)
    };
    let (streams, needed) = ([pipe.into(), nothing()?, nothing()?], run.home.tenancy.clone());
    let (exit, _) =
        run.processes.supervisors.run(supervisor, launch, streams, needed, |_| _ = opened.set(()), None).await?;
    finish(mount).await?;
    match exit {
        Exit::Code(0) => Ok(()),
        Exit::NotStarted(why) => Err(AttemptError::Failed(why)),
        _ => Err(AttemptError::Failed(format!("could not write to {path}"))),
    }
}
