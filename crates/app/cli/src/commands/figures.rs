//! What each role adds to `/metrics`. docs/operating/monitoring.md says which of them deserve an alert.

use pactfs_datanode::Datanode;
use pactfs_disks::{Disks, FolderStatus};
use pactfs_monitor::Metrics;
use pactfs_namenode::Namenode;
use pactfs_replica::Arbiter;
use pactfs_scheduler::Scheduler;
use pactfs_types::datanode::DatanodeInfo;
use pactfs_worker::Worker;

/// A running node. It serves for as long as it is kept.
pub trait Measured: Send + Sync {
    fn measure(&self, metrics: &mut Metrics);
}

impl Measured for Namenode {
    fn measure(&self, metrics: &mut Metrics) {
        let status = self.status();
        metrics.gauge("pactfs_coordinator", "Whether this is the coordinator.", status.commits.is_some());
        metrics.gauge("pactfs_member", "Whether this is in the view.", status.members.contains(&status.from));
        metrics.gauge("pactfs_members", "Name-replicas in the view.", status.members.len() as u64);
        metrics.gauge("pactfs_has_arbiter", "Whether the view has an arbiter.", status.arbiter.is_some());
        metrics.gauge("pactfs_writable", "Whether this is a coordinator that can commit.", status.writable);
        metrics.gauge("pactfs_position", "The last batch that this replica applied.", status.position.0);
        metrics.gauge("pactfs_in_doubt_batches", "Batches prepared and not yet decided.", status.in_doubt_batches);
        metrics.replicating(&status.replicating);
        metrics.auditing(&self.auditing());
        let (Some(commits), Some(space)) = (&status.commits, self.space()) else { return };
        metrics.commits(commits);
        metrics.admitting(&status.admitting);
        metrics.batching(&status.batching);
        let help = "Whether a lack of room or of datanodes keeps new files out.";
        metrics.gauge("pactfs_refuses_files", help, self.refuses_files());
        let help = "Whether a lack of room has cost a scheduled snapshot within a day.";
        metrics.gauge("pactfs_snapshots_shed", help, self.has_shed_snapshots());
        metrics.gauge("pactfs_open_transactions", "Open transactions.", status.open_transactions);
        metrics.gauge("pactfs_datanodes_live", "Datanodes that report.", status.datanodes_live);
        metrics.gauge("pactfs_datanodes_dead", "Datanodes that do not.", status.datanodes_dead);
        let datanodes = self.datanodes();
        let count = |holds: fn(&DatanodeInfo) -> bool| datanodes.iter().filter(|it| holds(it)).count() as u64;
        metrics.gauge(
            "pactfs_datanodes_away",
            "Those of them in maintenance.",
            count(|it| it.in_maintenance && !it.live),
        );
        metrics.gauge("pactfs_datanodes_fetching", "Those that are making copies.", count(|it| it.fetching));
        let label = |(name, sickness): &(_, _)| format!("datanode=\"{name}\",sickness={}", serde_json::json!(sickness));
        let sick = Vec::from_iter(status.datanodes_sick.iter().map(label));
        metrics.gauge("pactfs_datanodes_sick", "Live ones that are far slower than their peers.", sick.len() as u64);
        metrics.flags("pactfs_datanode_sick", "Each of those, and what ails it.", sick);
        if let Some(blocks) = status.under_replicated_blocks {
            metrics.gauge("pactfs_under_replicated_blocks", "Blocks short of copies.", blocks);
        }
        if let Some(blocks) = status.lost_blocks {
            metrics.gauge("pactfs_lost_blocks", "Blocks with no intact copy on a live datanode.", blocks);
        }
        if let (Some(coded), Some(waiting)) = (status.coded_blocks, status.blocks_awaiting_coding) {
            metrics.gauge("pactfs_coded_blocks", "Blocks that are kept in fragments.", coded);
            metrics.gauge("pactfs_blocks_awaiting_coding", "Blocks that are to be.", waiting);
        }
        if let Some(blocks) = status.blocks_one_loss_from_lost {
            metrics.gauge("pactfs_blocks_one_loss_from_lost", "Blocks with only one.", blocks);
        }
        metrics.gauge("pactfs_files", "Files.", space.files);
        metrics.gauge("pactfs_blocks", "Blocks.", space.blocks);
        metrics.gauge("pactfs_used_bytes", "On the disks of live datanodes.", space.used_bytes);
        metrics.gauge("pactfs_free_bytes", "Left on them.", space.free_bytes);
        metrics.gauge("pactfs_live_bytes", "In present files, each block counted once.", space.live_bytes);
        metrics.gauge("pactfs_pinned_bytes", "Kept only for snapshots and open transactions.", space.pinned_bytes);
        metrics.gauge("pactfs_awaiting_reclaim_bytes", "In copies about to be deleted.", space.awaiting_reclaim_bytes);
    }
}

impl Measured for Arbiter {
    fn measure(&self, metrics: &mut Metrics) {
        metrics.gauge("pactfs_arbiter_namenodes_heard", "Namenodes that it hears.", self.namenodes_heard() as u64);
    }
}

impl Measured for Datanode {
    fn measure(&self, metrics: &mut Metrics) {
        measure_disks(metrics, &[(String::new(), self)]);
    }
}

impl Measured for Disks {
    fn measure(&self, metrics: &mut Metrics) {
        let folders = self.folders();
        let labels = |folder: &FolderStatus| {
            let (disk, path) = (folder.name.as_deref().unwrap_or_default(), folder.path.to_string_lossy());
            format!("{{disk=\"{disk}\",folder={}}}", serde_json::json!(path))
        };
        let are_up = folders.iter().map(|folder| (labels(folder), folder.datanode.is_some().into()));
        metrics.gauges("pactfs_datanode_disk_up", "Whether this folder is being served.", are_up);
        measure_disks(
            metrics,
            &Vec::from_iter(folders.iter().filter_map(|it| Some((labels(it), it.datanode.as_deref()?)))),
        );
    }
}

/// Each comes with its labels.
fn measure_disks(metrics: &mut Metrics, disks: &[(String, &Datanode)]) {
    let each = |figure: fn(&Datanode) -> u64| disks.iter().map(move |(labels, disk)| (labels.clone(), figure(disk)));
    metrics.gauges("pactfs_datanode_used_bytes", "In copies.", each(|it| it.store().usage().used_bytes));
    metrics.gauges("pactfs_datanode_free_bytes", "Left for copies.", each(|it| it.store().usage().free_bytes));
    let help = "Reads and writes that wait for the disk.";
    metrics.gauges("pactfs_datanode_disk_queue", help, each(|it| it.store().usage().load.into()));
    let help = "Every copy has been written or scrubbed within this time.";
    metrics.gauges("pactfs_datanode_scrub_age_seconds", help, each(|it| it.scrub_age().as_secs()));
    metrics.counters(
        "pactfs_datanode_received_bytes_total",
        "Of blocks, from clients.",
        each(|it| it.traffic_bytes().0),
    );
    let help = "Of blocks, to clients and datanodes.";
    metrics.counters("pactfs_datanode_sent_bytes_total", help, each(|it| it.traffic_bytes().1));
}

impl Measured for Scheduler {
    fn measure(&self, metrics: &mut Metrics) {
        let status = self.status();
        metrics.gauge("pactfs_scheduler_active", "Whether this is the active scheduler.", status.is_some());
        let Some(status) = status else { return };
        let tasks_left: u64 = status.jobs.iter().map(|job| job.tasks.saturating_sub(job.tasks_done)).sum();
        metrics.gauge("pactfs_scheduler_workers", "Enrolled workers.", status.workers.len() as u64);
        let sick = status.workers.iter().filter_map(|it| Some((it.name, serde_json::json!(it.sickness?))));
        let sick = Vec::from_iter(sick.map(|(name, sickness)| format!("worker=\"{name}\",sickness={sickness}")));
        metrics.gauge("pactfs_scheduler_sick_workers", "Those that are alive, but get little work.", sick.len() as u64);
        metrics.flags("pactfs_scheduler_worker_sick", "Each of those, and what ails it.", sick);
        metrics.gauge("pactfs_scheduler_jobs", "Jobs that have not ended.", status.jobs.len() as u64);
        metrics.gauge("pactfs_scheduler_tasks_left", "Their tasks that have yet to commit.", tasks_left);
        let pactfs_job_api::ScriptCounts { pending, running, completed, failed, cancelled, requeued } = status.scripts;
        metrics.gauge("pactfs_scripts_pending", "Batch scripts that wait.", pending);
        metrics.gauge("pactfs_scripts_running", "Those that run.", running);
        metrics.counter("pactfs_scripts_completed_total", "Those that have exited with 0.", completed);
        metrics.counter("pactfs_scripts_failed_total", "By their exit code, a limit or a lost worker.", failed);
        metrics.counter("pactfs_scripts_cancelled_total", "Those that were cancelled.", cancelled);
        metrics.counter("pactfs_scripts_requeued_total", "Runs after which their script waited again.", requeued);
    }
}

impl Measured for Worker {
    fn measure(&self, metrics: &mut Metrics) {
        let status = self.status();
        metrics.gauge("pactfs_worker_slots", "Tasks that it may run at once.", status.slots);
        metrics.gauge("pactfs_worker_busy_slots", "Slots that tasks hold.", status.busy_slots);
    }
}
