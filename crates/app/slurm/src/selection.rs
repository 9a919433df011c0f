//! Selecting scripts by id, user and state, as `squeue`, `sacct`, `scancel` and `scontrol` all do.

use anyhow::{Result, bail, ensure};
use nix::unistd::{Uid, User};
use pactfs_job_api::scripts::{ScriptFilter, ScriptRef, ScriptState, ScriptStatus};

use crate::syntax::array;

/// Slurm has these states too. No script is ever in one.
const UNUSED_STATES: &str = "BF BOOT_FAIL CF CONFIGURING DL DEADLINE PR PREEMPTED RD RESV_DEL_HOLD RF REQUEUE_FED \
    RH REQUEUE_HOLD RQ REQUEUED RS RESIZING RV REVOKED SE SPECIAL_EXIT SI SIGNALING SO STAGE_OUT ST STOPPED S SUSPENDED";

/// Each word is a list such as `7,8_1,9_[1-3,5]`. An empty one is refused, since an empty filter passes every script.
pub fn ids(words: &[impl AsRef<str>]) -> Result<Vec<ScriptRef>> {
    let mut ids = Vec::new();
    for item in words.iter().flat_map(|word| array::split_outside_brackets(word.as_ref())) {
        match item.split_once('_') {
            Some((id, indexes)) => {
                let id = id.parse::<ScriptRef>()?.id;
                let indexes = array::parse(indexes.trim_matches(['[', ']']))?.indexes;
                ids.extend(indexes.into_iter().map(|index| ScriptRef { id, index: Some(index) }));
            }
            None => ids.push(item.parse()?),
        }
    }
    ensure!(words.is_empty() || !ids.is_empty(), "Invalid job id specified: it is empty");
    Ok(ids)
}

/// The caller's name on this machine means the caller, whatever their name in pactfs.
pub fn of_users(names: &[String], me: bool) -> ScriptFilter {
    let (own, users): (Vec<_>, Vec<_>) = names.iter().cloned().partition(|name| is_login_name(name));
    ScriptFilter { users, own: me || !own.is_empty(), ..ScriptFilter::default() }
}

fn is_login_name(name: &str) -> bool {
    let uid = Uid::current();
    ["USER", "LOGNAME"].into_iter().filter_map(std::env::var_os).any(|login| login == name)
        || name == uid.to_string()
        || User::from_uid(uid).ok().flatten().is_some_and(|user| user.name == name)
}

/// For a filter. `None` if no script can be in any of them.
pub fn states(names: &[String]) -> Result<Option<Vec<ScriptState>>> {
    let mut states = Vec::new();
    for name in names.iter().map(|name| name.to_uppercase()) {
        match ScriptState::ALL.into_iter().find(|state| name == state.name() || name == state.short_name()) {
            Some(state) => states.push(state),
            None if name == "ALL" => states.extend(ScriptState::ALL),
            None if UNUSED_STATES.split(' ').any(|unused| unused == name) => {}
            None => bail!("Invalid job state specified: {name}"),
        }
    }
    Ok((names.is_empty() || !states.is_empty()).then_some(states))
}

/// Selects by what a filter has no field for. An empty list passes all.
pub fn keep(scripts: &mut Vec<ScriptStatus>, accounts: &[String], workers: &[String]) {
    let passes = |list: &[String], value: &str| list.is_empty() || list.iter().any(|item| item == value);
    scripts
        .retain(|it| passes(accounts, &it.spec.account) && passes(workers, it.worker.as_deref().unwrap_or_default()));
}

pub fn unended() -> Vec<ScriptState> {
    ScriptState::ALL.into_iter().filter(|state| !state.is_final()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_may_be_listed_as_squeue_prints_them() {
        let listed = ids(&["7,8_1", "9_[1-2,5%2] 10"]).unwrap();
        assert_eq!(Vec::from_iter(listed.iter().map(ToString::to_string)), ["7", "8_1", "9_1", "9_2", "9_5", "10"]);
    }

    #[test]
    fn a_selection_of_nothing_never_becomes_one_of_everything() {
        assert!(ids(&[""]).unwrap_err().to_string().contains("it is empty"));
        assert_eq!(states(&["suspended".into()]).unwrap(), None);
        assert_eq!(states(&["S".into(), "pd".into()]).unwrap(), Some(vec![ScriptState::Pending]));
    }
}
