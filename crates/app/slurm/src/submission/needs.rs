//! What a job reserves. Slurm's flags count by task, by core and by GPU, and the scheduler wants only the sums.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use pactfs_job_api::queues::DEFAULT_QUEUE;
use pactfs_job_api::scripts::{ScriptSpec, WorkerSize};
use pactfs_job_api::{Resources, SchedulerStatus, WorkerStatus};

use super::flags::JobFlags;
use crate::syntax::gres::GPU;
use crate::syntax::memory::MIB;

#[derive(Debug)]
pub struct Needs {
    pub resources: Resources,
    pub counted: BTreeMap<String, u32>,
    /// Those of Slurm's variables that tell the script what it asked for.
    pub variables: Vec<(&'static str, u64)>,
}

pub fn of(flags: &JobFlags) -> Result<Needs> {
    let fits = flags.ntasks_per_node.is_none() || flags.ntasks <= flags.ntasks_per_node;
    ensure!(fits, "--ntasks is more than --ntasks-per-node, and a job has one machine");
    let mut counted = flags.gres.clone().unwrap_or_default();
    let gpus = flags.gpus.max(counted.get(GPU).copied());
    let given_tasks =
        flags.ntasks.or(flags.ntasks_per_node).or_else(|| Some(gpus?.saturating_mul(flags.ntasks_per_gpu?)));
    let tasks = given_tasks.unwrap_or(1).max(1);
    let gpus = gpus.max(flags.gpus_per_task.map(|each| each.saturating_mul(tasks)));
    let gpus = gpus.or(flags.ntasks_per_gpu.map(|each| tasks.div_ceil(each))).unwrap_or(0);
    ensure!(
        gpus > 0 || (flags.cpus_per_gpu, flags.mem_per_gpu) == (None, None),
        "--cpus-per-gpu and --mem-per-gpu need --gpus"
    );
    counted.extend((gpus > 0).then(|| (GPU.to_owned(), gpus)));

    let for_tasks = tasks.saturating_mul(flags.cpus_per_task.unwrap_or(1));
    let cores = for_tasks.max(gpus.saturating_mul(flags.cpus_per_gpu.unwrap_or(0))).max(flags.mincpus.unwrap_or(0));
    let times = |each: Option<u64>, count: u32| each.map(|each| each.saturating_mul(count.into()));
    let memory_bytes = flags.mem.or(times(flags.mem_per_cpu, cores)).or(times(flags.mem_per_gpu, gpus)).unwrap_or(0);

    let counts = [
        ("SLURM_NTASKS", given_tasks),
        ("SLURM_NPROCS", given_tasks),
        ("SLURM_TASKS_PER_NODE", Some(tasks)),
        ("SLURM_NTASKS_PER_NODE", flags.ntasks_per_node),
        ("SLURM_NTASKS_PER_GPU", flags.ntasks_per_gpu),
        ("SLURM_CPUS_PER_TASK", flags.cpus_per_task),
        ("SLURM_CPUS_PER_GPU", flags.cpus_per_gpu),
        ("SLURM_GPUS", flags.gpus),
        ("SLURM_GPUS_PER_TASK", flags.gpus_per_task),
        ("SLURM_GPUS_ON_NODE", counted.get(GPU).copied()),
    ];
    let sizes = [
        ("SLURM_MEM_PER_NODE", flags.mem),
        ("SLURM_MEM_PER_CPU", flags.mem_per_cpu),
        ("SLURM_MEM_PER_GPU", flags.mem_per_gpu),
    ];
    let counts = counts.into_iter().filter_map(|(name, count)| Some((name, count?.into())));
    let variables = counts.chain(sizes.into_iter().filter_map(|(name, bytes)| Some((name, bytes? / MIB)))).collect();
    Ok(Needs { resources: Resources { cores, memory_bytes }, counted, variables })
}

pub fn wants_whole_worker(flags: &JobFlags) -> bool {
    flags.exclusive || flags.mem == Some(0)
}

/// Ties the job to the commonest size of worker that suits it, and reserves all of such a worker's cores, or memory, or both.
pub fn take_whole_worker(flags: &JobFlags, spec: &mut ScriptSpec, cluster: &SchedulerStatus) -> Result<()> {
    let name = if spec.queue.is_empty() { DEFAULT_QUEUE } else { &spec.queue };
    let queue = cluster.queues.iter().find(|queue| queue.name == name);
    let workers = cluster.workers.iter().filter(|worker| queue.is_none_or(|queue| queue.may_use(worker.name)));
    let mut by_size = BTreeMap::<_, Vec<_>>::new();
    for &WorkerStatus { name, slots, memory_bytes, ref counted, .. } in workers {
        let is_allowed = !spec.excluded.contains(&name) && (spec.only_on.is_empty() || spec.only_on.contains(&name));
        let has_counted = spec.counted.iter().all(|(kind, &count)| counted.of(kind) >= count);
        let capacity = Resources { cores: slots, memory_bytes };
        if is_allowed && has_counted && capacity.holds(spec.needs) {
            by_size.entry(WorkerSize::of(capacity)).or_default().push((name, memory_bytes));
        }
    }
    let commonest = by_size.into_iter().max_by_key(|(_, alike)| alike.len());
    let (size, alike) =
        commonest.context("--exclusive and --mem=0 need a worker that suits the job, and none is up")?;
    spec.or_on_size = spec.only_on.is_empty().then_some(size);
    spec.only_on = alike.iter().map(|&(name, _)| name).collect();
    if flags.exclusive {
        spec.needs.cores = size.cores;
        spec.needs.memory_bytes =
            flags.mem_per_cpu.map_or(spec.needs.memory_bytes, |each| each.saturating_mul(size.cores.into()));
    }
    if flags.mem == Some(0) {
        let allowed = queue.and_then(|queue| queue.settings.memory_max_bytes);
        spec.needs.memory_bytes = alike.iter().map(|&(_, bytes)| bytes).chain(allowed).min().unwrap_or(0);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::flags::{parse, words};

    #[derive(clap::Parser)]
    struct Flags {
        #[command(flatten)]
        job: JobFlags,
    }

    #[test]
    fn needs_are_summed_over_tasks_cores_and_gpus() {
        for (line, expected) in [
            ("", (1, 0, None)),
            ("-n 2 -c 3 --mem-per-cpu=100", (6, 600, None)),
            ("--ntasks-per-node=4 --mem 1G", (4, 1024, None)),
            ("--gres=gpu:2 --cpus-per-gpu=4 --mem-per-gpu=1G", (8, 2048, Some(2))),
            ("--gpus=2 --ntasks-per-gpu=3", (6, 0, Some(2))),
            ("-n3 --gpus-per-task=1 --mincpus=5", (5, 0, Some(3))),
            ("--gres=gpu:0", (1, 0, None)),
        ] {
            let Needs { resources, counted, .. } = of(&parse::<Flags>(&words(line)).unwrap().job).unwrap();
            assert_eq!((resources.cores, resources.memory_bytes / MIB, counted.get(GPU).copied()), expected, "{line}");
        }
        assert!(
            of(&parse::<Flags>(&words("-n 8 --ntasks-per-node 4")).unwrap().job)
                .unwrap_err()
                .to_string()
                .contains("one machine")
        );
    }
}
