//! A run that is one transaction. It commits together with the run's "won" record, by which the scheduler knows of that commit
//! even if this worker never reports it. So it takes effect once.
//!
//! Its logs must stay if it fails, and be readable meanwhile. So its stdout and stderr are pipes, and for each file a *scribe*
//! copies one of them: a `cat` under the same account, whose supervisor has an everyday mount.
//!
//! A script that looks at its own log, as `ls -l` does, conflicts with its scribe. So the next run writes its logs within the
//! transaction, where it reads what it has printed. The mount keeps a copy, which is stored if that does not commit.
//!
//! Either way the commit comes last, so a run that has won has all of its output.

use std::io::{self, PipeReader};
use std::os::fd::OwnedFd;

use futures::FutureExt;
use futures::future::try_join_all;
use pactfs_client::{CLUSTER_VARIABLE, TRANSACTION_CLUSTER_VARIABLE, TRANSACTION_VARIABLE, Transaction};
use pactfs_job_api::failpoint::failpoint;
use pactfs_job_api::scripts::{ScriptEnding, ScriptExit, ScriptOrder, ScriptVerdict};
use pactfs_mount::{LogCopy, Scope};
use pactfs_types::ErrorKind;
use pactfs_types::coordinator::Watch;
use pactfs_types::op::{IfExists, Op};
use tokio::sync::SetOnce;
use tokio::sync::mpsc::UnboundedReceiver;

use super::process::{PreparedRun, finish, nothing};
use super::{home, own_logs};
use crate::error::{AttemptError, AttemptResult};
use crate::supervisor::Exit;
use crate::supervisor::launch::mount_variables;

pub(super) async fn run(
    run: &PreparedRun,
    ordered: UnboundedReceiver<ScriptOrder>,
    ending: &mut ScriptEnding,
) -> AttemptResult<()> {
    let mut paths = run.logs().to_vec();
    paths.dedup();
    let writes_own_logs = own_logs::are_needed(run, &paths).await?;
    let opened = Vec::from_iter(paths.iter().map(|_| SetOnce::new()));
    let (mut scribes, mut pipes) = (Vec::new(), Vec::new());
    for (path, opened) in paths.into_iter().zip(&opened) {
        let (reading, writing) = io::pipe()?;
        scribes.push(copy_log(run, reading, path, opened));
        pipes.push(OwnedFd::from(writing));
    }
    if writes_own_logs {
        // The scribes only make the files, or empty them.
        drop(pipes);
        try_join_all(scribes).await?;
        return run_with_own_logs(run, ordered, ending).await;
    }
    let streams = [nothing()?, pipes[0].try_clone()?, pipes[pipes.len() - 1].try_clone()?];
    let working = async {
        // The logs are made before the snapshot is taken, or a script that lists its folder would conflict with them.
        for opened in &opened {
            opened.wait().await;
        }
        // Its error must not cut the scribes short.
        let worked = work(run, streams, None, ordered, ending).await;
        drop(pipes);
        Ok(worked)
    };
    let (worked, _) = tokio::try_join!(working, try_join_all(scribes))?;
    if let Some(txn) = worked? {
        commit(run, txn).await?;
    }
    Ok(())
}

async fn run_with_own_logs(
    run: &PreparedRun,
    ordered: UnboundedReceiver<ScriptOrder>,
    ending: &mut ScriptEnding,
) -> AttemptResult<()> {
    let (streams, mut copies) = ([nothing()?, nothing()?, nothing()?], Vec::new());
    let mut worked = work(run, streams, Some(&mut copies), ordered, ending).await;
    if let Ok(Some(txn)) = &worked {
        worked = own_logs::make_whole(txn, &copies, run.spec().append).await.and(worked);
    }
    let aborted = match worked {
        Ok(Some(txn)) => match commit(run, txn).await {
            Err(error) if error.kind != ErrorKind::Unknown => Err(error.into()),
            committed => return Ok(committed?),
        },
        worked => worked.map(drop),
    };
    aborted.and(own_logs::store(&run.client, &copies).await)
}

async fn commit(run: &PreparedRun, txn: Transaction) -> pactfs_types::Result<()> {
    failpoint("script-committing").await;
    txn.commit_with(vec![Op::Create { path: run.run.won_path(), if_exists: IfExists::Refuse, mode: None }]).await?;
    failpoint("script-committed").await;
    Ok(())
}

/// Gives the transaction if it is to commit. With `copies` the logs are written within it, and their copies are left there.
async fn work(
    run: &PreparedRun,
    streams: [OwnedFd; 3],
    copies: Option<&mut Vec<LogCopy>>,
    ordered: UnboundedReceiver<ScriptOrder>,
    ending: &mut ScriptEnding,
) -> AttemptResult<Option<Transaction>> {
    let (txn, socket) = (run.client.begin().await?, &run.home.socket);
    txn.watch(Watch::WillWrite);
    let sharing = run.processes.share(&txn, socket, run.home.account)?;
    let mut mounted = None;
    let running = async {
        let (supervisor, mount) = run.mount(Scope::Transaction(txn.files())).await?;
        let (mount, work_directory) = (&*mounted.insert(mount), &run.processes.work_directory);
        run.steps.oversee(mount, Some(&sharing));
        if copies.is_some() {
            mount.copy_logs(work_directory.scratch(), work_directory.limits.scratch_bytes / 2);
        }
        mount.settle_for_participants(socket).await.map_err(io::Error::other)?;
        let mut launch = run.launch(copies.is_some().then(|| run.logs()));
        launch.environment.retain(|(name, _)| name != CLUSTER_VARIABLE);
        let joining = [(TRANSACTION_VARIABLE, socket.into()), (TRANSACTION_CLUSTER_VARIABLE, "".into())];
        let variables = joining.into_iter().chain(mount_variables(socket, run.site.path.as_str().as_ref()));
        launch.environment.extend(variables.map(|(name, value)| (name.into(), value)));
        *ending = run.supervise(supervisor, mount, launch, streams, ordered).await?;
        if ending.verdict != ScriptVerdict::Exited || ending.exit != ScriptExit::default() {
            if matches!(ending.verdict, ScriptVerdict::Exited | ScriptVerdict::Failed(_)) {
                run.check_writeback(false).await?;
            }
            return Ok(None);
        }
        run.steps.check_visitors()?;
        finish(mount).await?;
        sharing.check_finished()?;
        sharing.failed_read().map_or(Ok(()), Err)?;
        run.trouble.check_none(&run.host).await?;
        ending.note = home::keep(run, Scope::Transaction(txn.files())).await?;
        run.check_writeback(true).await?;
        Ok(Some(txn.clone()))
    };
    let ran = tokio::select! {
        biased;
        Err(error) = txn.ended() => Err(error.into()),
        error = run.steps.spoiled() => Err(error),
        ran = running => ran,
    };
    if let Some((copies, mount)) = copies.zip(mounted) {
        *copies = mount.take_log_copies();
        own_logs::note_reads(&txn, copies, sharing.sources()).await;
    }
    // When a transaction ends under a script, the script fails too, and is not to blame.
    txn.ended().now_or_never().transpose()?;
    ran
}

/// Sets `opened` when the file exists. Returns once the pipe has closed, and all that came through it has committed.
async fn copy_log(run: &PreparedRun, pipe: PipeReader, path: String, opened: &SetOnce<()>) -> AttemptResult<()> {
    let logs = Some([path.clone(), "/dev/null".to_owned()]);
    let scope = Scope::Everyday(run.client.clone());
    match run.run_helper(scope, &["exec cat".as_ref()], pipe.into(), logs, || _ = opened.set(())).await? {
        Exit::Code(0) => Ok(()),
        Exit::NotStarted(why) => Err(AttemptError::Failed(why)),
        _ => Err(AttemptError::Failed(format!("could not write to {path}"))),
    }
}
