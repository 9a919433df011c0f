//! Reading and changing the snapshot schedules.

use pactfs_types::schedules::{Cadence, Schedules};
use pactfs_types::{Error, Format, Result, check_name};

use super::Transaction;
use crate::schedules::schedules_key;

impl Transaction {
    pub(super) fn schedules(&mut self) -> Schedules {
        self.reads.about("the snapshot schedules");
        self.read(schedules_key()).unwrap_or_default()
    }

    pub(super) fn set_schedule(&mut self, name: &str, cadence: Option<Cadence>) -> Result<()> {
        check_name(name)?;
        if !self.user.superuser {
            return Err(Error::denied("only an administrator may change the snapshot schedules"));
        }
        if !self.view().had_format(Format(4), self.snapshot()) {
            return Err(Error::before_finalize("a snapshot schedule"));
        }
        let mut schedules = self.schedules();
        match cadence {
            Some(cadence) => schedules.set(name, cadence)?,
            None if schedules.by_name.remove(name).is_some() => {}
            None => return Err(Error::not_found(format!("no schedule is named {name}"))),
        }
        self.put(schedules_key(), &schedules);
        Ok(())
    }
}
