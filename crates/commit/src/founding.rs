//! When blank namenodes may make a filesystem.
//!
//! To the namenodes and arbiters, a first start looks the same as a start with no disk mounted. Only the datanodes can
//! tell, so they are asked first. This only delays a proposal, which is always safe.

use std::collections::BTreeMap;
use std::time::Duration;

use pactfs_types::NodeName;

use crate::Namenode;

/// One may have lost its own disk.
const WITNESSES_MIN: usize = 2;
/// For the rest to speak, if any are silent.
const HEARING_TIME: Duration = Duration::from_secs(3);

/// Whether each datanode's disk belongs to a filesystem, and when it first said so.
#[derive(Default)]
pub struct Founding(BTreeMap<NodeName, (bool, Duration)>);

impl Namenode {
    pub fn hear_datanode(&mut self, name: NodeName, has_filesystem: bool) {
        if self.founding.0.get(&name).is_none_or(|(before, _)| *before != has_filesystem) {
            self.founding.0.insert(name, (has_filesystem, self.cx.now));
            self.retry_soon();
        }
    }

    /// Why no filesystem may be made yet, for the operator.
    pub(crate) fn objection_to_founding(&self) -> Option<String> {
        let (heard, planned) = (&self.founding.0, self.cx.settings.datanodes? as usize);
        if let Some((name, _)) = heard.iter().find(|(_, (has_filesystem, _))| *has_filesystem) {
            return Some(format!(
                "Writes wait: every namenode's folder is empty, but {name} holds blocks of a filesystem. Stop the \
                 namenodes and put their folders back; see \"More than one disk is damaged\" in docs/runbooks.md."
            ));
        }
        if planned == 0 && self.cx.now < HEARING_TIME {
            return Some(
                "Writes wait a moment, for any datanode that has been added since this cluster was set up.".into(),
            );
        }
        let needed = planned.min(WITNESSES_MIN);
        let settled = heard.values().filter(|(_, since)| self.cx.since(*since) >= HEARING_TIME).count();
        (heard.len() < planned && settled < needed).then(|| {
            format!(
                "Writes wait: every namenode's folder is empty. If this is the first start, start at least {needed} \
                 of the datanodes, which can tell that it is. If not, stop the namenodes and put their folders back."
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use pactfs_types::Incarnation;

    use super::*;
    use crate::{Names, Process, Settings, Stored};

    #[test]
    fn namenodes_that_were_told_of_no_datanodes_give_any_that_run_time_to_speak() {
        let namenodes: Vec<NodeName> = ["nn1", "nn2", "nn3"].map(|name| name.parse().unwrap()).into();
        let me = Process { name: namenodes[0], incarnation: Incarnation(1) };
        let settings = Settings { datanodes: Some(0), ..Settings::default() };
        let mut node = Namenode::new(me, Names { namenodes, arbiters: Vec::new() }, settings, Stored::default());
        assert!(node.objection_to_founding().is_some());
        node.cx.now += HEARING_TIME;
        assert!(node.objection_to_founding().is_none());
        node.hear_datanode("dn1".parse().unwrap(), true);
        assert!(node.objection_to_founding().is_some());
    }
}
