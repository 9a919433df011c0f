//! When blank namenodes may make a filesystem, or take one from a backup.
//!
//! To the namenodes and arbiters, a first start looks the same as a start with no disk mounted. Only the datanodes can
//! tell, and any one of them may be the last that can, so all are asked first. This only delays a proposal, which is always safe.

use std::time::Duration;

use pactfs_types::coordinator::Refusal;
use pactfs_types::{Error, NodeName};

use crate::{NamenodeMachine, Past, Standing};

/// For datanodes to speak, if we have been told of none.
const HEARING_TIME: Duration = Duration::from_secs(3);
const NAMED_MAX: usize = 10;

impl NamenodeMachine {
    pub fn hear_datanode(&mut self, name: NodeName, has_filesystem: bool) {
        if self.founding.0.insert(name, has_filesystem) != Some(has_filesystem) {
            self.retry_soon();
        }
    }

    /// Refuses unless every namenode is here, and none has or knows of a commit. Any that does has more than a backup.
    pub fn check_all_blank(&self) -> Result<(), Refusal> {
        let disks = self.cx.names.namenodes.iter().map(|name| (name, self.disk_of(*name)));
        for (name, disk) in disks.clone() {
            if disk.is_some_and(|disk| (disk.standing, disk.past) != (Standing::default(), Past::default())) {
                return Err(Refusal::Failed(Error::invalid(format!(
                    "{name} holds a filesystem, which a restore would destroy; a backup is only for when every \
                     namenode's disk is lost, and is restored to empty data folders"
                ))));
            }
        }
        match disks.into_iter().find(|(_, disk)| disk.is_none_or(|disk| !disk.fitness.can_write())) {
            Some((name, None)) => {
                Err(Refusal::Busy(format!("{name} is missing; start it, on an empty folder if need be")))
            }
            Some((name, _)) => Err(Refusal::Busy(format!("{name} has a full disk, or is storing a backup"))),
            None => Ok(()),
        }
    }

    /// As [`Self::begin_import`], for a backup.
    pub fn begin_restore(&mut self) -> Result<(), Refusal> {
        self.check_all_blank()?;
        if !self.member.can_catch_up() {
            return Err(Error::invalid("the namenodes are making a new filesystem").into());
        }
        self.member.begin_import();
        Ok(())
    }

    /// Why no filesystem may be made yet, for the operator.
    pub(crate) fn objection_to_founding(&self) -> Option<String> {
        let (heard, planned) = (&self.founding.0, self.cx.settings.datanodes.as_ref()?);
        if let Some((name, _)) = heard.iter().find(|(_, has_filesystem)| **has_filesystem) {
            return Some(format!(
                "Writes wait: every namenode's folder is empty, but {name} holds blocks of a filesystem. Stop the \
                 namenodes and put their folders back; if those are lost, use `pactfs admin restore`. See \"Every \
                 namenode is lost\" in docs/operating/runbooks.md."
            ));
        }
        if planned.is_empty() && self.cx.now < HEARING_TIME {
            return Some(
                "Writes wait a moment, for any datanode that has been added since this cluster was set up.".into(),
            );
        }
        let silent = Vec::from_iter(planned.iter().filter(|name| !heard.contains_key(*name)));
        (!silent.is_empty()).then(|| {
            let mut names = Vec::from_iter(silent.iter().take(NAMED_MAX).map(|name| name.to_string()));
            names.extend((silent.len() > NAMED_MAX).then(|| format!("and {} more", silent.len() - NAMED_MAX)));
            format!(
                "Writes wait: every namenode's folder is empty. If this is the first start, start {}: only the \
                 datanodes can tell that it is. To go without one, `pactfs node remove` it, and restart the namenodes \
                 on their new files. If it is not the first start, stop the namenodes and put their folders back.",
                names.join(", ")
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use pactfs_types::Incarnation;

    use super::*;
    use crate::{Names, Process, Recovered, Settings};

    #[test]
    fn namenodes_that_were_told_of_no_datanodes_give_any_that_run_time_to_speak() {
        let namenodes: Vec<NodeName> = ["nn1", "nn2", "nn3"].map(|name| name.parse().unwrap()).into();
        let me = Process { name: namenodes[0], incarnation: Incarnation(1) };
        let settings = Settings { datanodes: Some(Vec::new()), ..Settings::default() };
        let mut node =
            NamenodeMachine::new(me, Names { namenodes, ..Names::default() }, settings, Recovered::default());
        assert!(node.objection_to_founding().is_some());
        node.cx.now += HEARING_TIME;
        assert!(node.objection_to_founding().is_none());
        node.hear_datanode("dn1".parse().unwrap(), true);
        assert!(node.objection_to_founding().is_some());
    }
}
