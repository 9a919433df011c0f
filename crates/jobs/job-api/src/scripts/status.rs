//! What users are told about scripts, in Slurm's words, and how they select them. Times are milliseconds since 1970.

use std::sync::Arc;
use std::time::Duration;

use pactfs_types::NodeName;
use serde::{Deserialize, Serialize};

use super::spec::{ScriptId, ScriptRef, ScriptSpec};

/// Slurm's `MinJobAge`. This long after it has ended, a script is found only in the history.
pub const MIN_JOB_AGE: Duration = Duration::from_secs(300);

/// One script, or one task of an array. Since format 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScriptStatus {
    pub id: ScriptId,
    pub task: Option<ArrayTask>,
    pub user: String,
    /// Other users are not shown its paths or its comment.
    pub spec: Arc<ScriptSpec>,
    pub state: ScriptState,
    /// Set while it is pending.
    pub reason: Option<PendingReason>,
    pub exit: ScriptExit,
    /// Why its last run ended, if the state and the exit code do not say. Other users are not shown it.
    pub message: String,
    /// How often it has been requeued.
    pub restarts: u32,
    /// Where it runs, or ended.
    pub worker: Option<NodeName>,
    pub submitted_ms: u64,
    pub started_ms: Option<u64>,
    pub ended_ms: Option<u64>,
    pub cpu_ms: u64,
    pub peak_memory_bytes: u64,
}

/// A script's place in its array. Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrayTask {
    /// It is also the id of the first task. The others follow on.
    pub array: ScriptId,
    pub index: u32,
    pub count: u32,
    pub index_min: u32,
    pub index_max: u32,
}

/// Since format 4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ScriptState {
    #[default]
    Pending,
    Running,
    /// It has been told to stop, and may still write.
    Completing,
    Completed,
    Failed,
    Cancelled,
    Timeout,
    NodeFail,
    OutOfMemory,
}

/// Each variant has the name that Slurm prints. Since format 4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PendingReason {
    /// It is next, and waits for room.
    Resources,
    /// Others go first.
    Priority,
    Dependency,
    DependencyNeverSatisfied,
    JobHeldUser,
    JobArrayTaskLimit,
    /// Its time has not come, or it has been requeued and pauses first.
    BeginTime,
    /// No worker that is in service could run it.
    ReqNodeNotAvail,
    /// It would take its queue past `cores_max`.
    QOSGrpCpuLimit,
    /// It would take its user past the queue's `cores_each_user`. Since format 8.
    QOSMaxCpuPerUserLimit,
}

/// Slurm's `CODE:SIGNAL`. At least one of them is 0. Since format 4.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScriptExit {
    pub code: u8,
    pub signal: u8,
}

/// A script must pass every field, and an empty list passes all. Since format 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScriptFilter {
    pub ids: Vec<ScriptRef>,
    pub names: Vec<String>,
    pub users: Vec<String>,
    /// Adds the caller to `users`.
    pub own: bool,
    pub states: Vec<ScriptState>,
    pub queues: Vec<String>,
    /// It had not ended before this.
    pub since_ms: Option<u64>,
    /// It was submitted by this.
    pub until_ms: Option<u64>,
    /// Whether a listing also has those that ended more than [`MIN_JOB_AGE`] ago, as `sacct` does.
    pub history: bool,
}

impl ScriptStatus {
    /// As `squeue` and `sacct` name it.
    pub fn reference(&self) -> ScriptRef {
        self.task.map_or(self.id.into(), |task| ScriptRef { id: task.array, index: Some(task.index) })
    }

    /// As other users are shown it.
    pub fn hide_secrets(&mut self) {
        let ScriptSpec { folder, command, stdout, stderr, comment, .. } = Arc::make_mut(&mut self.spec);
        [folder, command, stdout, stderr, comment, &mut self.message].into_iter().for_each(String::clear);
    }

    /// Absolute, with Slurm's `%j`, `%x`, `%A`, `%a`, `%u`, `%N` and so on filled in.
    pub fn stdout_path(&self) -> String {
        self.path_from(
            match self.spec.stdout.as_str() {
                "" if self.task.is_some() => "slurm-%A_%a.out",
                "" => "slurm-%j.out",
                pattern => pattern,
            },
            None,
        )
    }

    pub fn stderr_path(&self) -> String {
        if self.spec.stderr.is_empty() { self.stdout_path() } else { self.path_from(&self.spec.stderr, None) }
    }

    /// The file that `pattern` names for one of its steps, or else for the script itself.
    pub fn path_from(&self, pattern: &str, step: Option<u64>) -> String {
        let mut path = match pattern.starts_with('/') {
            true => String::new(),
            false => format!("{}/", self.spec.folder.trim_end_matches('/')),
        };
        // As in Slurm, a backslash turns all replacing off.
        if pattern.contains('\\') {
            return path + &pattern.replace('\\', "");
        }
        let mut rest = pattern;
        while let Some((before, after)) = rest.split_once('%') {
            let (digits, from_letter) = after.split_at(after.bytes().take_while(u8::is_ascii_digit).count());
            let width = digits.parse().unwrap_or(0).min(10);
            let field = from_letter.chars().next().and_then(|letter| self.field(letter, width, step));
            path.extend([before, field.as_deref().unwrap_or("%")]);
            rest = if field.is_some() { &from_letter[1..] } else { after };
        }
        path + rest
    }

    fn field(&self, letter: char, width: usize, step: Option<u64>) -> Option<String> {
        const NO_INDEX: u32 = u32::MAX - 1;
        let padded = |number: u64| format!("{number:0width$}");
        Some(match letter {
            '%' => "%".into(),
            'J' if let Some(step) = step => format!("{}.{step}", padded(self.id.0)),
            'j' | 'J' => padded(self.id.0),
            'A' => padded(self.reference().id.0),
            'a' => padded(self.reference().index.unwrap_or(NO_INDEX).into()),
            'n' | 't' => padded(0),
            's' => step.map_or("batch".into(), padded),
            'u' => self.user.clone(),
            'x' => self.spec.name.clone(),
            'N' => self.worker?.to_string(),
            _ => return None,
        })
    }
}

impl ScriptState {
    pub const ALL: [Self; 9] = [
        Self::Pending,
        Self::Running,
        Self::Completing,
        Self::Completed,
        Self::Failed,
        Self::Cancelled,
        Self::Timeout,
        Self::NodeFail,
        Self::OutOfMemory,
    ];

    pub fn is_final(self) -> bool {
        !matches!(self, Self::Pending | Self::Running | Self::Completing)
    }

    pub fn name(self) -> &'static str {
        self.names().0
    }

    pub fn short_name(self) -> &'static str {
        self.names().1
    }

    fn names(self) -> (&'static str, &'static str) {
        match self {
            Self::Pending => ("PENDING", "PD"),
            Self::Running => ("RUNNING", "R"),
            Self::Completing => ("COMPLETING", "CG"),
            Self::Completed => ("COMPLETED", "CD"),
            Self::Failed => ("FAILED", "F"),
            Self::Cancelled => ("CANCELLED", "CA"),
            Self::Timeout => ("TIMEOUT", "TO"),
            Self::NodeFail => ("NODE_FAIL", "NF"),
            Self::OutOfMemory => ("OUT_OF_MEMORY", "OOM"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_name_files_as_in_slurm() {
        let task = Some(ArrayTask { array: ScriptId(15), index: 7, count: 3, index_min: 1, index_max: 7 });
        for (pattern, task, path) in [
            ("", None, "/w/slurm-17.out"),
            ("", task, "/w/slurm-15_7.out"),
            ("/logs/%u/%x.%j", None, "/logs/ada/sbatch.17"),
            ("%A_%3a-%j", task, "/w/15_007-17"),
            ("%a", None, "/w/4294967294"),
            ("100%% %q %é %", None, "/w/100% %q %é %"),
            ("a\\%j", None, "/w/a%j"),
        ] {
            let spec = Arc::new(ScriptSpec { folder: "/w/".into(), stdout: pattern.into(), ..ScriptSpec::default() });
            let status = ScriptStatus { id: ScriptId(17), task, user: "ada".into(), spec, ..ScriptStatus::default() };
            assert_eq!([status.stdout_path(), status.stderr_path()], [path; 2]);
        }
    }
}
