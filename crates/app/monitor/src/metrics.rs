//! Prometheus's text format. There is no registry: each node is asked for its figures when a scrape comes.

use std::fmt::{Display, Write};
use std::fs;

use pactfs_net::Credentials;
use pactfs_types::figures::{Admitting, Auditing, Batching, Commits, LATENCY_BOUNDS_US, Replicating};

use crate::http::HttpResponse;

pub struct Metrics(String);

impl Metrics {
    pub fn gauge(&mut self, name: &str, help: &str, value: impl Into<u64>) {
        self.family(name, "gauge", help, [("", value.into())]);
    }

    /// A gauge that is 1 for each set of labels, such as `worker="worker3"`.
    pub fn flags(&mut self, name: &str, help: &str, labels: impl IntoIterator<Item = String>) {
        self.family(name, "gauge", help, labels.into_iter().map(|labels| (format!("{{{labels}}}"), 1)));
    }

    pub fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.family(name, "counter", help, [("", value)]);
    }

    /// Each value comes after its labels, in their braces.
    pub fn gauges(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (String, u64)>) {
        self.family(name, "gauge", help, samples);
    }

    pub fn counters(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (String, u64)>) {
        self.family(name, "counter", help, samples);
    }

    pub fn commits(&mut self, commits: &Commits) {
        self.counter("pactfs_commits_total", "Writing transactions committed in this reign.", commits.committed());
        self.counter("pactfs_conflicts_total", "Transactions aborted by a conflict in this reign.", commits.conflicts);
        self.counter("pactfs_over_quota_total", "Commits refused by a quota in this reign.", commits.over_quota);
        let bounds = LATENCY_BOUNDS_US.iter().map(|&us| (us as f64 / 1e6).to_string()).chain(["+Inf".to_owned()]);
        let mut so_far = 0;
        let buckets = bounds.zip(commits.by_latency).map(|(bound, count)| {
            so_far += count;
            (format!("_bucket{{le=\"{bound}\"}}"), so_far as f64)
        });
        let totals = [("_sum", commits.latency_sum_us as f64 / 1e6), ("_count", commits.committed() as f64)];
        let samples = buckets.chain(totals.map(|(suffix, value)| (suffix.to_owned(), value)));
        self.family("pactfs_commit_seconds", "histogram", "From validation until every member has it.", samples);
    }

    pub fn admitting(&mut self, admitting: &Admitting) {
        self.gauge("pactfs_admission_waiting", "Requests that wait to be begun.", admitting.waiting);
        self.seconds("pactfs_admission_wait", "The sum of their waits.", [("", admitting.waited_us)]);
        self.counter("pactfs_admission_shed_total", "Those that were told to come back.", admitting.shed);
        self.counter("pactfs_admission_abandoned_total", "Those whose callers had gone.", admitting.abandoned);
    }

    pub fn auditing(&mut self, auditing: &Auditing) {
        self.counter("pactfs_audit_records_total", "Accesses put in this namenode's audit log.", auditing.recorded);
        self.counter("pactfs_audit_dropped_total", "Those left out, since its disk was behind.", auditing.dropped);
        self.gauge("pactfs_audit_failing", "Whether its disk refuses the audit log.", auditing.is_failing);
        self.gauge("pactfs_audit_bytes", "The audit log's size.", auditing.disk_bytes);
        self.gauge("pactfs_audit_oldest_timestamp_seconds", "How far back it reaches.", auditing.oldest_ms / 1000);
    }

    pub fn batching(&mut self, batching: &Batching) {
        self.gauge("pactfs_queued_changes", "Changes that wait for the sequencer.", batching.queued_changes);
        self.counter("pactfs_batches_total", "Batches sent in this reign.", batching.batches);
        self.counter("pactfs_batch_changes_total", "The changes in them.", batching.changes);
        self.counter("pactfs_batch_bytes_total", "About their size.", batching.bytes);
        self.seconds("pactfs_in_flight", "Their times from leaving until applied.", [("", batching.in_flight_us)]);
        self.seconds("pactfs_sequencing", "The sequencer was busy.", [("", batching.sequencing_us)]);
        self.seconds("pactfs_window_full", "A batch waited for those in flight.", [("", batching.window_full_us)]);
        self.seconds("pactfs_alone", "A change that ran alone held up the others.", [("", batching.alone_us)]);
    }

    pub fn replicating(&mut self, replicating: &Replicating) {
        self.seconds("pactfs_logging", "Writing and syncing the log.", [("", replicating.logging_us)]);
        self.seconds("pactfs_applying", "Applying batches to the store.", [("", replicating.applying_us)]);
        self.seconds("pactfs_braked", "Not applying, since the flush was behind.", [("", replicating.braked_us)]);
        self.seconds("pactfs_flushing", "Flushing the store.", [("", replicating.flushing_us)]);
        let awaited = replicating.votes_awaited_us.iter().map(|(member, &us)| (format!("{{member=\"{member}\"}}"), us));
        self.seconds("pactfs_vote_awaited", "A member owed this coordinator a vote.", awaited);
    }

    /// A counter of time. Each sample is its labels, and microseconds.
    fn seconds(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (impl Display, u64)>) {
        let samples = samples.into_iter().map(|(labels, us)| (labels, us as f64 / 1e6));
        self.family(&format!("{name}_seconds_total"), "counter", help, samples);
    }

    pub(crate) fn of_this_process(credentials: &Credentials) -> Self {
        let mut metrics = Self(String::new());
        if let Ok(me) = credentials.identity() {
            let (cluster, version) = (credentials.cluster_id(), env!("CARGO_PKG_VERSION"));
            let labels =
                format!("{{name={:?},role={:?},cluster={cluster:?},version={version:?}}}", me.name, me.role.name());
            metrics.family("pactfs_node_info", "gauge", "Which node this is.", [(labels, 1)]);
        }
        let (in_force, newest) = (pactfs_net::formats::in_force(), pactfs_net::formats::known().newest);
        metrics.gauge("pactfs_format_in_force", "The cluster's format, as far as it has heard.", u32::from(in_force.0));
        metrics.gauge("pactfs_format_newest", "The newest format that its program knows.", u32::from(newest.0));
        let stat = fs::read_to_string("/proc/self/stat").unwrap_or_default();
        // Numbered as in proc(5). The second field is a name in brackets, which may hold spaces.
        let field = |number: usize| stat.rsplit_once(')')?.1.split_whitespace().nth(number - 3)?.parse::<u64>().ok();
        if let [Some(user), Some(system), Some(threads), Some(pages)] = [14, 15, 20, 24].map(field) {
            let cpu_s = (user + system) as f64 / rustix::param::clock_ticks_per_second() as f64;
            metrics.family("process_cpu_seconds_total", "counter", "User and system time.", [("", cpu_s)]);
            metrics.gauge("process_threads", "Threads.", threads);
            metrics.gauge(
                "process_resident_memory_bytes",
                "Resident memory.",
                pages * rustix::param::page_size() as u64,
            );
        }
        metrics
    }

    pub(crate) fn into_response(self) -> HttpResponse {
        HttpResponse::new("text/plain; version=0.0.4", self.0)
    }

    /// Each sample is what follows the name, and a value.
    fn family(
        &mut self,
        name: &str,
        kind: &str,
        help: &str,
        samples: impl IntoIterator<Item = (impl Display, impl Display)>,
    ) {
        _ = writeln!(self.0, "# HELP {name} {help}\n# TYPE {name} {kind}");
        for (suffix, value) in samples {
            _ = writeln!(self.0, "{name}{suffix} {value}");
        }
    }
}
