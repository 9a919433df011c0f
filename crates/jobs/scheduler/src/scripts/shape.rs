//! A script's shape: its queue, and roughly what it asks of a worker. One user's scripts of one shape wait in one line.

use pactfs_job_api::scripts::{ScriptSpec, WorkerSize};
use pactfs_job_api::{Counted, Resources};
use pactfs_types::{Error, NodeName, Result, wire};
use serde::Serialize;

#[derive(Clone, PartialEq, Eq, Hash, Serialize)]
pub(crate) struct Shape {
    pub queue: String,
    pub counted: Counted,
    pub cores: u32,
    memory_magnitude: Option<u32>,
    excluded: Vec<NodeName>,
    only_on: Vec<NodeName>,
    or_on_size: Option<WorkerSize>,
}

impl Shape {
    pub fn of(spec: &ScriptSpec) -> Self {
        Self {
            queue: spec.queue.clone(),
            counted: counted_of(spec).unwrap_or_default(),
            cores: spec.needs.cores,
            memory_magnitude: spec.needs.memory_bytes.checked_ilog2(),
            excluded: spec.excluded.clone(),
            only_on: spec.only_on.clone(),
            or_on_size: spec.or_on_size,
        }
    }

    pub fn digest(&self) -> u64 {
        u64::from_le_bytes(*blake3::hash(&wire::encode(self)).as_bytes().first_chunk().expect("it has 32 bytes"))
    }

    pub fn allows(&self, worker: NodeName, capacity: Resources) -> bool {
        let is_wanted = self.only_on.is_empty()
            || self.only_on.contains(&worker)
            || self.or_on_size == Some(WorkerSize::of(capacity));
        is_wanted && !self.excluded.contains(&worker)
    }
}

pub(crate) fn counted_of(spec: &ScriptSpec) -> Result<Counted> {
    let mut counted = Counted::default();
    spec.counted.iter().try_for_each(|(name, &count)| counted.set(name, count)).map_err(Error::invalid)?;
    Ok(counted)
}
