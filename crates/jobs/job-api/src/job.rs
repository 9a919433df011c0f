//! The durable state of a job: its ids, its record, and the layout of its folders. The scheduler keeps nothing on a
//! disk of its own, so this is all that survives a change of scheduler.
//!
//! ```text
//! /.pactfs/jobs/
//!     lease/TERM/               who schedules; a takeover renames it
//!     restored/                 note: the term to which the last restore of a backup moved the lease
//!     rolled-back/              note: the same for the last rollback that was accepted. Since format 6
//!     drained/WORKER/           an administrator has taken that worker out of service
//!     queues/NAME/              note: that queue's settings
//!     named/USER:NAME/          note: the newest job of that name, running or ended
//!         timeline/             pages of its attempts
//!         logs/                 what was `work/logs`, once the job has ended
//!         origins/              which task committed each of its transactions, for `pactfs why`
//!         work                  a link to its `work`, by which it can be cancelled with no scheduler
//!         manifest/             with `keep_going`: the list of its tasks
//!         reads/                what the tasks of a published job saw through `data` or their transactions
//!         kept-reads/           the same of a failed job's finished tasks
//!         accepted/             the paths that `job resume --accept` has named, and their rows then
//!         own-permissions/      the modes and owners that a failed job has set
//!         joined/               somebody has joined the job while it ran, and no job after it has checked its reads yet
//!         kept/                 what was `active/ID`, while a failed job may be resumed
//!     active/ID/                note: the `Job`, which only schedulers can read or change
//!         mapping               if it has reduces: there for as long as maps may commit
//!         seal                  takes its place: which run counts for each map, and which keys each reduce gets
//!         warrant-HASH/         vouches for the warrant of a job that release 0.1.0 recorded
//!         needs-pin-0/          it has written outside its folder in that generation, so resuming needs that snapshot
//!         released/             release 0.1.0 began it, and gave its tasks another $PACTFS_OUT
//!         work/                 the submitter's, and closed to other users
//!             bundle            the files that the job ships
//!             out/              $PACTFS_OUT
//!             won-0/map-00017   made by the one attempt at that task that commits; note: its `Win`
//!                               (the number is the job's generation; a map that changed nothing needs none: see `shuffle`)
//!             logs/map-00017.ID/    that attempt's whole stderr and its kept files, if its line of the timeline is too small
//!             skipped               the maps that `job resume --skip-failed` has left out
//!             by-TXID           if the job has `outputs`: a link whose text is the task that committed that transaction
//!             reads-TXID        what the task that committed that transaction has read, if it is too much for a note
//!             earlier-1         what it had written when it was resumed as that generation, which `data` must not show
//!             published-SECRET/ made by the transaction that renames `out`
//!             cancelled/        made by a user who cancels the job with no scheduler
//!         work-cancelled/       what was `work`, if an administrator has done so. The new one holds only that mark
//!     active/work-ORIGIN        if release 0.1.0 began it: a link to its `work`
//! /.pactfs/removed/USER/        the submitter's, and closed to other users
//!     NAME.ID/map-00017/        what that task removed or replaced. Only the job's publication, or the user, removes it
//! ```
//!
//! A job runs for as long as `active/ID` exists. Every attempt writes below it, and so has read it: once the job has
//! ended no attempt can commit. A job that is resumed gets its folder back, under the same name, but in a new generation.
//! An attempt from before must make its record in the `won` folder of its own generation, which is gone for good.

use std::fmt;

use pactfs_types::delegation::{JobSecret, Warrant};
use pactfs_types::format::Since;
use pactfs_types::op::{JOB_SNAPSHOT_PREFIX, JOBS_FOLDER, Op, REMOVED_FOLDER, SYSTEM_FOLDER, Step};
use pactfs_types::{
    Error, Format, FsPath, Identity, KeyGeneration, NodeName, Position, Result, Role, TxnId, User, check_name, wire,
};
use serde::{Deserialize, Serialize};

use crate::report::Stage;
use crate::runs::{Generation, Shuffle};
use crate::spec::Spec;

/// Names within a job's `work`.
pub const CANCELLED: &str = "cancelled";
pub const PUBLISHED_PREFIX: &str = "published";
pub const WINS_PREFIX: &str = "won";
pub const LOGS: &str = "logs";
pub const SKIPPED_MAPS: &str = "skipped";

/// The file in a job's output that lists the maps which were skipped.
pub const SKIPPED: &str = "_SKIPPED";

/// One scheduler's unbroken hold on the lease. Each takeover yields a larger one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Term(pub u64);

/// The term in which a job was made, and its number within that term. No id is ever used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobId(pub Term, pub u64);

/// The term in which an attempt was handed out, and a serial number within that term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId(pub Term, pub u64);

/// One task of a job. Tasks are numbered from 0 within each stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId {
    pub stage: Stage,
    pub index: u32,
}

/// The record of a running job, which the scheduler stores in the filesystem and sends to workers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub id: JobId,
    /// The id that it was submitted under, by which users know it. It differs only if release 0.1.0 resumed the job.
    pub origin: JobId,
    pub spec: Spec,
    /// The submitter, with whose rights everything runs.
    pub user: User,
    /// The named snapshot that holds its input, which is made once nothing is `awaited`.
    pub pin: String,
    pub pinned_at: Option<Position>,
    /// Publication has only the submitter's rights. So its mark is named by this, which the submitter cannot read.
    /// The secret of its [warrant](Self::warrant) is derived from this too.
    pub secret: u64,
    /// Those of its `after` that have not published.
    pub awaited: Vec<AwaitedJob>,
    /// If the job has been resumed, the latest id that an attempt from before then can have.
    pub resumed_after: Option<AttemptId>,
    pub ships_files: bool,
    pub submitted_ms: u64,
    pub shuffle: Shuffle,
    pub generation: Generation,
    /// The generation of the key that submitted the job. Format 1 has no registry, so all its keys have the first.
    #[serde(with = "Since::<2>")]
    pub key_generation: KeyGeneration,
    #[serde(with = "Since::<2>")]
    pub rules: InputRules,
    /// The paths that may have changed since it failed, by the word of whoever last resumed it.
    #[serde(with = "Since::<2>")]
    pub accepting: Vec<FsPath>,
    /// Those that were accepted before that.
    #[serde(with = "Since::<2>")]
    pub accepted: Vec<FsPath>,
    /// Whether it was last resumed with `--skip-failed`.
    #[serde(with = "Since::<4>")]
    pub skips_failed: bool,
    /// That of the key that submitted the job.
    #[serde(with = "Since::<7>")]
    pub list_generation: Option<u64>,
}

/// How a job's input becomes its tasks, and how their parts are named. Finished tasks are known by number, so a job keeps
/// the rules under which its input was fixed. Format 1 can store only the first, which the first release may have to go on with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum InputRules {
    /// Takes a folder's hidden files, a file once for each of its paths, and lines with their white space. Splits files
    /// that can only be read whole, and pads parts' numbers to five digits.
    #[default]
    FirstRelease,
    /// Those of formats 2 and 3.
    Current,
    /// Leaves out files called [`SKIPPED`] too. Since format 4.
    WithoutSkipped,
}

impl InputRules {
    pub fn newest_in(format: Format) -> Self {
        match format.0 {
            ..2 => Self::FirstRelease,
            2..4 => Self::Current,
            4.. => Self::WithoutSkipped,
        }
    }
}

/// Whose jobs may share a session. One that was opened with other groups may lack rights, and one from before a
/// revocation has ended.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Submitter {
    pub user: User,
    pub generation: KeyGeneration,
    pub list_generation: Option<u64>,
}

/// Another job of the same user, which must publish before this one starts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitedJob {
    pub name: String,
    /// The id in its status. The name alone is not enough, since it may pass to another job.
    pub id: String,
}

/// A job's full name. Each user has a name space of their own.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct JobName {
    pub user: String,
    pub name: String,
}

/// Makes the job system's folders, with the first lease.
pub fn founding(term: Term, holder: NodeName) -> Step {
    let folder = |path, mode| Op::Mkdir { path, parents: false, mode: Some(mode) };
    vec![
        Op::Mkdir { path: leases().parent().expect("below the root"), parents: true, mode: Some(0o755) },
        folder(names(), 0o711),
        folder(active_jobs(), 0o711),
        // Publication reads the lease with the submitter's rights.
        folder(leases(), 0o755),
        folder(lease(term), 0o755),
        Op::WriteNote { path: lease(term), note: wire::encode(&holder) },
    ]
}

pub fn restored() -> FsPath {
    path(format_args!("restored"))
}

pub fn rolled_back() -> FsPath {
    path(format_args!("rolled-back"))
}

pub fn leases() -> FsPath {
    path(format_args!("lease"))
}

pub fn drained_workers() -> FsPath {
    path(format_args!("drained"))
}

pub fn queues() -> FsPath {
    path(format_args!("queues"))
}

pub fn lease(term: Term) -> FsPath {
    path(format_args!("lease/{}", term.0))
}

/// Made by a standby that cannot reach the holder, who removes it to show that it lives.
pub fn challenge(term: Term) -> FsPath {
    path(format_args!("lease/{}/challenge", term.0))
}

pub fn names() -> FsPath {
    path(format_args!("named"))
}

pub fn active_jobs() -> FsPath {
    path(format_args!("active"))
}

/// Holds a folder for each user, with what their jobs have removed or replaced.
pub fn all_removed() -> FsPath {
    format!("/{SYSTEM_FOLDER}/{REMOVED_FOLDER}").parse().expect("it is a valid path")
}

impl JobId {
    pub fn parse(shown: &str) -> Option<Self> {
        let (term, number) = shown.split_once('-')?;
        Some(Self(Term(term.parse().ok()?), number.parse().ok()?))
    }

    pub fn folder(self) -> FsPath {
        path(format_args!("active/{self}"))
    }

    pub fn mapping(self) -> FsPath {
        path(format_args!("active/{self}/mapping"))
    }

    pub fn seal(self) -> FsPath {
        path(format_args!("active/{self}/seal"))
    }

    pub fn work(self) -> FsPath {
        path(format_args!("active/{self}/work"))
    }

    pub fn bundle(self) -> FsPath {
        path(format_args!("active/{self}/work/bundle"))
    }

    pub fn out(self) -> FsPath {
        path(format_args!("active/{self}/work/out"))
    }

    pub fn logs(self) -> FsPath {
        path(format_args!("active/{self}/work/{LOGS}"))
    }

    pub fn signature(self, txn: TxnId) -> FsPath {
        path(format_args!("active/{self}/work/by-{txn}"))
    }

    pub fn filed_reads(self, txn: TxnId) -> FsPath {
        path(format_args!("active/{self}/work/reads-{txn}"))
    }

    /// Begins the names of the snapshots that it keeps from before it was resumed. The number of a generation follows.
    pub fn earlier_pins_prefix(self) -> String {
        format!("{JOB_SNAPSHOT_PREFIX}{self}-round-")
    }

    pub fn cancelled(self) -> FsPath {
        path(format_args!("active/{self}/work/{CANCELLED}"))
    }
}

impl JobName {
    /// How the entries of [`names`] that belong to this user begin. No user's name holds a colon.
    pub fn key_prefix(user: &str) -> String {
        format!("{user}:")
    }

    pub fn record(&self) -> FsPath {
        self.below("")
    }

    pub fn timeline(&self) -> FsPath {
        self.below("/timeline")
    }

    pub fn work(&self) -> FsPath {
        self.below("/work")
    }

    pub fn logs(&self) -> FsPath {
        self.below("/logs")
    }

    pub fn origins(&self) -> FsPath {
        self.below("/origins")
    }

    pub fn kept_work(&self) -> FsPath {
        self.below("/kept/work")
    }

    pub fn manifest(&self) -> FsPath {
        self.below("/manifest")
    }

    pub fn reads(&self) -> FsPath {
        self.below("/reads")
    }

    pub fn kept_reads(&self) -> FsPath {
        self.below("/kept-reads")
    }

    pub fn accepted(&self) -> FsPath {
        self.below("/accepted")
    }

    pub fn own_permissions(&self) -> FsPath {
        self.below("/own-permissions")
    }

    pub fn joined(&self) -> FsPath {
        self.below("/joined")
    }

    pub fn kept(&self) -> FsPath {
        self.below("/kept")
    }

    pub fn not_found(&self) -> Error {
        Error::not_found(format!("{} has no job called {:?}; see `pactfs job list`", self.user, self.name))
    }

    fn below(&self, rest: &str) -> FsPath {
        let prefix = Self::key_prefix(&self.user);
        let plain = format!("{prefix}{}", self.name);
        // What is too long for a name in a path is hashed. No job's name holds a tab, so the two forms never meet.
        let hashed = || format!("\t{:.32}", blake3::hash(plain.as_bytes()).to_hex().as_str());
        let key = match check_name(&plain) {
            Ok(()) => plain,
            Err(_) => Some(prefix + &hashed()).filter(|key| check_name(key).is_ok()).unwrap_or_else(hashed),
        };
        path(format_args!("named/{key}{rest}"))
    }
}

impl Job {
    /// A job that ships nothing, waits for nothing and is not pinned yet.
    pub fn new(id: JobId, spec: Spec, submitter: Submitter, secret: u64) -> Self {
        // Work that is to be kept cannot rest on what workers hold.
        let shuffle = if spec.reduce.is_some() && !spec.keep_going { Shuffle::Workers } else { Shuffle::Filesystem };
        Self {
            id,
            origin: id,
            rules: InputRules::Current,
            spec,
            user: submitter.user,
            pin: String::new(),
            pinned_at: None,
            secret,
            awaited: Vec::new(),
            accepting: Vec::new(),
            accepted: Vec::new(),
            skips_failed: false,
            resumed_after: None,
            ships_files: false,
            submitted_ms: 0,
            shuffle,
            generation: Generation::default(),
            key_generation: submitter.generation,
            list_generation: submitter.list_generation,
        }
        .with_pin_named()
    }

    /// This job as it goes on after a failure. `last_attempt` is the latest id that any attempt can have had.
    pub fn resumed(self, secret: u64, last_attempt: AttemptId) -> Self {
        let generation = Generation(self.generation.0 + 1);
        Self { generation, secret, pinned_at: None, resumed_after: Some(last_attempt), ..self }.with_pin_named()
    }

    pub fn submitter(&self) -> Submitter {
        Submitter { user: self.user.clone(), generation: self.key_generation, list_generation: self.list_generation }
    }

    /// Gives workers the submitter's rights. It is derived from the record, so that a job of any format has one.
    pub fn warrant(&self) -> Warrant {
        let role = if self.user.superuser { Role::Admin } else { Role::User };
        let User { name, groups, .. } = self.user.clone();
        let submitter =
            Identity { role, name, groups, generation: self.key_generation, list_generation: self.list_generation };
        let secret = blake3::derive_key("pactfs job warrant", &self.secret.to_le_bytes());
        Warrant { pin: self.pin.clone(), submitter, secret: JobSecret(*secret.first_chunk().expect("it has 32 bytes")) }
    }

    /// Names the pin so that it proves the warrant.
    fn with_pin_named(self) -> Self {
        let Warrant { submitter, secret, .. } = self.warrant();
        Self { pin: Warrant::new(self.id, submitter, secret).pin, ..self }
    }

    pub fn name(&self) -> JobName {
        JobName { user: self.user.name.clone(), name: self.spec.name.clone() }
    }

    /// What a task prints goes here. All of a job's parts have one width, so that their names sort as their tasks do.
    /// `maps` is how many the job has if the task is a map, and otherwise 0, since five digits are enough for reduces.
    pub fn part(&self, index: u32, maps: u32) -> FsPath {
        let width = match self.rules {
            InputRules::FirstRelease => 5,
            InputRules::Current | InputRules::WithoutSkipped => maps.saturating_sub(1).to_string().len().max(5),
        };
        path(format_args!("active/{}/work/out/part-{index:0width$}", self.id))
    }

    /// Whether this is the same job, and has been resumed as often.
    pub fn is_same_round(&self, other: &Self) -> bool {
        (self.id, self.resumed_after, self.secret) == (other.id, other.resumed_after, other.secret)
    }

    /// Release 0.1.0 put `$PACTFS_OUT` below this link, and its tasks may have handed such paths on.
    pub fn released_work(&self) -> FsPath {
        path(format_args!("active/work-{}", self.origin))
    }

    pub fn needs_pin(&self) -> FsPath {
        path(format_args!("active/{}/needs-pin-{}", self.id, self.generation.0))
    }

    /// What its snapshot of this generation is called if it is kept.
    pub fn earlier_pin(&self, generation: u32) -> String {
        format!("{}{generation}", self.id.earlier_pins_prefix())
    }

    pub fn earlier_rounds(&self) -> FsPath {
        path(format_args!("active/{}/work/earlier-{}", self.id, self.generation.0))
    }

    pub fn published(&self) -> FsPath {
        path(format_args!("active/{}/work/{PUBLISHED_PREFIX}-{:x}", self.id, self.secret))
    }

    /// Holds [`Self::removed`] of all the user's jobs.
    pub fn users_removed(&self) -> Result<FsPath> {
        check_name(&self.user.name)?;
        format!("/{SYSTEM_FOLDER}/{REMOVED_FOLDER}/{}", self.user.name).parse()
    }

    /// It is the same after the job has been resumed, and is there only if some task has removed something.
    pub fn removed(&self) -> Result<FsPath> {
        self.users_removed()?.join(&format!("{}{}", self.removed_prefix(), self.origin))
    }

    /// How the name of [`Self::removed`] begins, as it did for the earlier jobs of this name.
    pub fn removed_prefix(&self) -> String {
        let name = String::from_iter(self.spec.name.chars().filter(|it| it.is_alphanumeric() || "-_".contains(*it)));
        format!("{name:.40}.")
    }

    pub fn removed_by(&self, TaskId { stage, index }: TaskId) -> Result<FsPath> {
        self.removed()?.join(&format!("{stage}-{index:05}"))
    }

    pub fn wins(&self) -> FsPath {
        path(format_args!("active/{}/work/{WINS_PREFIX}-{}", self.id, self.generation.0))
    }

    pub fn win(&self, TaskId { stage, index }: TaskId) -> FsPath {
        path(format_args!("active/{}/work/{WINS_PREFIX}-{}/{stage}-{index:05}", self.id, self.generation.0))
    }
}

impl AwaitedJob {
    /// Its full name, given the job that waits for it.
    pub fn of(&self, waiting: &Job) -> JobName {
        JobName { user: waiting.user.name.clone(), name: self.name.clone() }
    }
}

impl TaskId {
    pub fn map(index: u32) -> Self {
        Self { stage: Stage::Map, index }
    }

    /// The task whose [`Job::win`] has this name.
    pub fn of_win(name: &str) -> Option<Self> {
        let (stage, index) = name.split_once('-')?;
        let stage = Stage::ALL.into_iter().find(|known| known.to_string() == stage)?;
        Some(Self { stage, index: index.parse().ok()? })
    }
}

impl Stage {
    pub const ALL: [Self; 3] = [Self::Setup, Self::Map, Self::Reduce];
}

impl fmt::Display for JobId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.0.0, self.1)
    }
}

impl fmt::Display for AttemptId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.0.0, self.1)
    }
}

fn path(below_root: fmt::Arguments) -> FsPath {
    format!("/{SYSTEM_FOLDER}/{JOBS_FOLDER}/{below_root}").parse().expect("made of plain words and numbers")
}
