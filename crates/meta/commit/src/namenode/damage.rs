//! A namenode that has found its own disk wanting, and is still running.
//!
//! It serves nothing that is wrong, and most of what it holds is sound, so it destroys nothing. It leaves the view if the
//! others can do without it, and a checkpoint then takes its store's place.

use crate::message::{Damage, Fitness};
use crate::{MEMBERS_MIN, NamenodeMachine};

impl NamenodeMachine {
    pub fn damage(&self) -> Option<Damage> {
        self.member.damage
    }

    pub fn set_damage(&mut self, damage: Option<Damage>) {
        self.member.damage = damage;
    }

    /// Damaged namenodes leave one at a time, and only while some other namenode is sound.
    pub(crate) fn must_leave_for_repair(&self) -> bool {
        let is_grave = |damage| damage >= Some(Damage::Store);
        let others = self.detector.reachable().filter_map(|heard| Some((heard.process.name, heard.report.disk?)));
        is_grave(self.damage())
            && others.clone().filter(|(_, disk)| disk.fitness == Fitness::Fit).count() >= MEMBERS_MIN
            && others.clone().any(|(_, disk)| !is_grave(disk.damage))
            && !others.clone().any(|(name, disk)| is_grave(disk.damage) && name < self.cx.me.name)
    }

    /// A read or a flush of the store has hung. No batch is made meanwhile, so no vote is late, and nobody else can tell.
    pub fn note_hung_store(&mut self, operation: &str) {
        if self.detector.last_said_fit() >= MEMBERS_MIN {
            self.stand_down(format_args!("its disk does not answer a {operation}"));
        }
    }
}
