//! `sacct`: the history of scripts. As in Slurm, one that has started has a second line, for its step `batch`.

use anyhow::{Context, Result};
use clap::Parser;
use pactfs_job_api::scripts::{ScriptFilter, ScriptState};

use crate::flags::{CLUSTER_NAME, QOS, this_cluster};
use crate::login::Login;
use crate::report::columns::on_one_line;
use crate::report::job::{Job, lines};
use crate::selection;
use crate::syntax::{array, duration, memory, moment};

const USUAL: &str = "JobID,JobName,Partition,Account,AllocCPUS,State,ExitCode";
const BRIEF: &str = "JobID,State,ExitCode";
const LONG: &str =
    "JobID,JobIDRaw,JobName,Partition,MaxRSS,TotalCPU,NTasks,AllocCPUS,Elapsed,State,ExitCode,ReqMem,AllocTRES";

struct Line<'a> {
    job: &'a Job,
    is_step: bool,
    unit: Option<char>,
}

/// Its name, its width, which is negative for a column that is aligned left, and its value.
#[derive(Clone, Copy)]
struct Field(&'static str, i16, fn(&Line<'_>) -> String);

/// A shortened name means the first that begins so.
const FIELDS: &[Field] = &[
    Field("Account", 10, |it| it.job.spec.account.clone()),
    Field("AllocCPUS", 10, cores),
    Field("AllocNodes", 10, |_| "1".into()),
    Field("AllocTRES", 10, |it| it.job.started_ms.map(|_| it.job.tres()).unwrap_or_default()),
    Field("AveCPU", 10, |it| it.of_step(duration::long(it.job.cpu_ms / 1000))),
    Field("AveRSS", 10, peak_memory),
    Field("Cluster", 10, |_| CLUSTER_NAME.into()),
    Field("Comment", 14, |it| it.of_job(&it.job.spec.comment)),
    Field("CPUTime", 10, |it| duration::long(it.core_seconds())),
    Field("CPUTimeRAW", 10, |it| it.core_seconds().to_string()),
    Field("DerivedExitCode", 15, |it| it.of_job("0:0")),
    Field("Elapsed", 10, |it| duration::long(it.job.elapsed_seconds())),
    Field("ElapsedRaw", 10, |it| it.job.elapsed_seconds().to_string()),
    Field("End", 19, |it| moment::show(it.job.ended_ms, "Unknown")),
    Field("ExitCode", 8, |it| it.job.exit_code()),
    Field("JobID", -12, |it| it.job.label() + &it.of_step(".batch")),
    Field("JobIDRaw", -12, |it| it.job.id.to_string() + &it.of_step(".batch")),
    Field("JobName", 10, |it| it.of_job(&it.job.spec.name) + &it.of_step("batch")),
    Field("MaxRSS", 10, peak_memory),
    // Slurm leaves empty what it has not measured.
    Field("MaxDiskRead", 12, |_| String::new()),
    Field("MaxDiskWrite", 12, |_| String::new()),
    Field("MaxVMSize", 10, |_| String::new()),
    Field("NCPUS", 10, cores),
    Field("NNodes", 8, |_| "1".into()),
    Field("NodeList", 15, |it| it.job.node("None assigned")),
    Field("NTasks", 8, |it| it.of_step("1")),
    Field("Partition", 10, |it| it.of_job(&it.job.spec.queue)),
    Field("QOS", 10, |it| it.of_job(QOS)),
    Field("Reason", 22, |it| it.of_job(it.job.reason())),
    Field("ReqCPUS", 8, cores),
    Field("ReqMem", 10, |it| it.of_job(memory::show_in(it.job.spec.needs.memory_bytes, it.unit))),
    Field("ReqNodes", 8, |_| "1".into()),
    Field("ReqTRES", 10, |it| it.of_job(it.job.tres())),
    Field("Start", 19, |it| moment::show(it.job.started_ms, "Unknown")),
    Field("State", 10, |it| match it.job.state {
        // The accounts do not know this state, so neither do the programs that read them.
        ScriptState::Completing => ScriptState::Running.name().into(),
        ScriptState::Timeout | ScriptState::NodeFail if it.is_step => ScriptState::Cancelled.name().into(),
        state => state.name().into(),
    }),
    Field("Submit", 19, |it| moment::show(Some(it.job.submitted_ms), "Unknown")),
    Field("SystemComment", 15, |it| it.of_job(&it.job.message)),
    Field("Timelimit", 10, |it| it.of_job(it.job.limit(duration::long))),
    Field("TimelimitRaw", 10, |it| it.of_job(it.job.limit(|seconds| (seconds / 60).to_string()))),
    Field("TotalCPU", 10, |it| duration::precise(it.job.cpu_ms)),
    Field("User", 9, |it| it.of_job(&it.job.user)),
    Field("WorkDir", 20, |it| it.of_job(&it.job.spec.folder)),
];

fn cores(line: &Line<'_>) -> String {
    line.job.spec.needs.cores.to_string()
}

fn peak_memory(line: &Line<'_>) -> String {
    let bytes = line.job.ended_ms.map(|_| line.job.peak_memory_bytes.next_multiple_of(1024));
    line.of_step(bytes.map(|bytes| memory::show_in(bytes, line.unit.or(Some('K')))).unwrap_or_default())
}

impl Line<'_> {
    fn of_job(&self, value: impl Into<String>) -> String {
        if self.is_step { String::new() } else { value.into() }
    }

    fn of_step(&self, value: impl Into<String>) -> String {
        if self.is_step { value.into() } else { String::new() }
    }

    fn core_seconds(&self) -> u64 {
        self.job.elapsed_seconds() * u64::from(self.job.spec.needs.cores)
    }
}

/// List batch scripts, ended ones too. By default: your own, since midnight
#[derive(Parser)]
#[command(name = "sacct", after_help = "Example:\n  sacct -X -S now-2days -o JobID,JobName%30,State,ExitCode,Elapsed")]
pub struct Flags {
    /// Only these jobs, whoever's they are and however old
    #[arg(short, long, value_name = "IDS")]
    jobs: Vec<String>,
    /// These users'
    #[arg(short, long, aliases = ["uid", "users"], value_name = "NAMES", value_delimiter = ',')]
    user: Vec<String>,
    /// Everybody's
    #[arg(short, long)]
    allusers: bool,
    /// Only those with these names
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    name: Vec<String>,
    /// Only those that are now in these states
    #[arg(short, long, value_name = "STATES", value_delimiter = ',')]
    state: Vec<String>,
    /// Only those in these queues
    #[arg(short = 'r', long, value_name = "QUEUES", value_delimiter = ',')]
    partition: Vec<String>,
    /// Only those with these accounts
    #[arg(short = 'A', long, value_name = "NAMES", value_delimiter = ',')]
    accounts: Vec<String>,
    /// Only those on these workers
    #[arg(short = 'N', long, value_name = "NAMES", default_value = "", hide_default_value = true)]
    nodelist: String,
    /// Only those that had not ended by then
    #[arg(short = 'S', long, value_name = "WHEN", value_parser = moment::parse)]
    starttime: Option<u64>,
    /// Only those that had been submitted by then
    #[arg(short = 'E', long, value_name = "WHEN")]
    endtime: Option<String>,
    /// Leave out the lines of steps
    #[arg(short = 'X', long)]
    allocations: bool,
    /// Fields, each as NAME or NAME%WIDTH
    #[arg(short = 'o', long, alias = "fields", value_name = "FIELDS")]
    format: Vec<String>,
    /// List the fields
    #[arg(short = 'e', long)]
    helpformat: bool,
    /// Show only ids, states and exit codes
    #[arg(short, long)]
    brief: bool,
    /// Show the use of time and memory too
    #[arg(short, long)]
    long: bool,
    /// Print no header
    #[arg(short, long)]
    noheader: bool,
    /// End each field with the delimiter
    #[arg(short, long, overrides_with = "parsable2")]
    parsable: bool,
    /// Put the delimiter between fields
    #[arg(short = 'P', long)]
    parsable2: bool,
    /// For -p and -P
    #[arg(long, value_name = "TEXT", default_value = "|")]
    delimiter: String,
    /// Show memory in K, M, G, T or P
    #[arg(long, value_name = "LETTER", value_parser = memory::parse_unit)]
    units: Option<char>,
    #[arg(short = 'M', long, hide = true, value_parser = this_cluster)]
    clusters: Option<String>,
    #[arg(short = 'L', long, alias = "local", hide = true)]
    allclusters: bool,
    // Amounts are exact as it is.
    #[arg(long, hide = true)]
    noconvert: bool,
}

pub async fn run(flags: Flags, login: &dyn Login) -> Result<()> {
    if flags.helpformat {
        return login.print(&Vec::from_iter(FIELDS.iter().map(|field| field.0)).join("\n"));
    }
    let fields = flags.fields()?;
    let mut scripts = match flags.filter()? {
        Some(filter) => login.scripts()?.list(&filter).await?,
        None => Vec::new(),
    };
    selection::keep(&mut scripts, &flags.accounts, &array::host_names(&flags.nodelist)?);
    login.print(&flags.table(&fields, &lines(scripts, true)))
}

impl Flags {
    fn fields(&self) -> Result<Vec<Field>> {
        let presets = [(self.brief, BRIEF), (self.long, LONG)].into_iter().filter(|it| it.0).map(|it| it.1.to_owned());
        let mut lists = Vec::from_iter(presets.chain(self.format.iter().cloned()));
        if lists.is_empty() {
            lists.push(std::env::var("SACCT_FORMAT").unwrap_or(USUAL.into()));
        }
        if lists.iter().any(|list| list.eq_ignore_ascii_case("ALL")) {
            return Ok(FIELDS.to_vec());
        }
        lists.iter().flat_map(|list| list.split([',', ' '])).filter(|item| !item.is_empty()).map(field).collect()
    }

    fn filter(&self) -> Result<Option<ScriptFilter>> {
        let steps = self.jobs.iter().flat_map(|list| list.split(','));
        let jobs = Vec::from_iter(steps.map(|step| step.split_once('.').map_or(step, |(job, _)| job)));
        let ids = selection::ids((!jobs.is_empty()).then(|| jobs.join(",")).as_slice())?;
        let Some(mut states) = selection::states(&self.state)? else { return Ok(None) };
        if states.contains(&ScriptState::Running) {
            states.push(ScriptState::Completing);
        }
        let since_ms =
            if self.starttime.is_none() && ids.is_empty() { Some(moment::parse("today")?) } else { self.starttime };
        // This machine's clock may be behind the scheduler's, and Snakemake takes a job that it misses for a success.
        let end = self.endtime.as_deref().filter(|end| !end.eq_ignore_ascii_case("now"));
        let until_ms = end.map(moment::parse).transpose().context("--endtime")?.map(|second| second + 999);
        let users = match self.allusers {
            true => ScriptFilter::default(),
            false => selection::of_users(&self.user, self.user.is_empty() && ids.is_empty()),
        };
        let (names, queues) = (self.name.clone(), self.partition.clone());
        Ok(Some(ScriptFilter { ids, names, states, queues, since_ms, until_ms, history: true, ..users }))
    }

    fn table(&self, fields: &[Field], jobs: &[Job]) -> String {
        let mut table = String::new();
        if !self.noheader && self.is_parsable() {
            table += &self.line(fields, |field| field.0.into());
        } else if !self.noheader {
            table += &self.line(fields, |field| field.0.chars().take(field.1.unsigned_abs().into()).collect());
            table += &self.line(fields, |field| "-".repeat(field.1.unsigned_abs().into()));
        }
        for job in jobs {
            let has_step = !self.allocations && job.started_ms.is_some();
            for is_step in [false].into_iter().chain(has_step.then_some(true)) {
                table += &self.line(fields, |field| on_one_line(field.2(&Line { job, is_step, unit: self.units })));
            }
        }
        table
    }

    fn is_parsable(&self) -> bool {
        self.parsable || self.parsable2
    }

    fn line(&self, fields: &[Field], value: impl Fn(&Field) -> String) -> String {
        if self.is_parsable() {
            let values = fields.iter().map(value).chain(self.parsable.then(String::new));
            return Vec::from_iter(values).join(&self.delimiter) + "\n";
        }
        let cell = |field: &Field| match (value(field), usize::from(field.1.unsigned_abs())) {
            (value, width @ 1..) if value.chars().count() > width => format!("{value:.0$}+ ", width - 1),
            (value, width) if field.1 < 0 => format!("{value:width$} "),
            (value, width) => format!("{value:>width$} "),
        };
        String::from_iter(fields.iter().map(cell)) + "\n"
    }
}

fn field(item: &str) -> Result<Field> {
    let (name, width) = item.split_once('%').map_or((item, None), |(name, width)| (name, Some(width)));
    let known =
        FIELDS.iter().find(|field| field.0.get(..name.len()).is_some_and(|start| start.eq_ignore_ascii_case(name)));
    let known = known
        .with_context(|| format!("the field {name} is not supported by pactfs; `sacct -e` lists those that are"))?;
    let width =
        width.map_or(Ok(known.1), str::parse).with_context(|| format!("the width in {item} is not a number"))?;
    Ok(Field(known.0, width, known.2))
}

#[cfg(test)]
mod tests {
    use pactfs_job_api::scripts::{ScriptExit, ScriptId, ScriptStatus};

    use super::*;
    use crate::flags::{parse, words};

    fn table(line: &str) -> String {
        let (id, state, exit) = (ScriptId(7), ScriptState::OutOfMemory, ScriptExit { code: 0, signal: 9 });
        let (started_ms, ended_ms, peak_memory_bytes) = (Some(0), Some(61_000), 2 << 20);
        let script = ScriptStatus { id, state, exit, started_ms, ended_ms, peak_memory_bytes, ..Default::default() };
        let flags: Flags = parse(&words(line)).unwrap();
        flags.table(&flags.fields().unwrap(), &lines(vec![script], true))
    }

    #[test]
    fn tables_are_laid_out_as_in_slurm() {
        let brief =
            "JobID             State ExitCode \n------------ ---------- -------- \n7            OUT_OF_ME+      0:9 \n";
        assert_eq!(table("-Xb"), brief);
        assert_eq!(table("-nP --format jobidraw,elap,MaxRSS"), "7|00:01:01|\n7.batch|00:01:01|2048K\n");
        assert_eq!(table("-Xp -o state%3"), "State|\nOUT_OF_MEMORY|\n");
        assert_eq!(table("-n -X -o nodelist%-15"), "None assigned   \n");
    }

    /// Given an answer, Snakemake's plugin would go on to run `sacctmgr`.
    #[test]
    fn the_pipe_that_snakemake_passes_as_words_is_refused() {
        let refusal = parse::<Flags>(&words("-nu ada -o Account%256 | tail -1")).err().unwrap();
        assert!(refusal.to_string().starts_with("| is not supported"), "{refusal}");
    }

    #[test]
    fn an_id_lifts_the_defaults_of_user_and_time() {
        let filter = |line| parse::<Flags>(&words(line)).unwrap().filter().unwrap().unwrap();
        assert_eq!(
            filter("-j 7.0 -E now"),
            ScriptFilter { ids: vec![ScriptId(7).into()], history: true, ..Default::default() }
        );
        assert!(filter("").own && filter("").since_ms.is_some());
    }
}
