//! A request to enrol may arrive long after its process has died.

use bytes::Bytes;
use pactfs_job_api::link::SchedulerLink;
use pactfs_job_api::protocol::{Enrol, EnrolId, Request};
use pactfs_job_api::{JobState, Resources};
use pactfs_types::{Identity, Role};

use super::full_disks::with_one_long_task;
use super::{SECOND, play_adjusted, until};

#[test]
fn a_dead_workers_enrolment_does_not_end_its_successors_attempts() {
    play_adjusted(4, with_one_long_task, |world| async move {
        until(&world, || world.counted("executions") > 0).await;
        for &(worker, cores) in &world.knobs.workers {
            let (host, addr, term_seen, held, held_runs, lines, scripts, counted) = Default::default();
            let enrol = Enrol {
                worker,
                enrol_id: EnrolId { process: 1, number: 7 },
                capacity: Resources { cores, memory_bytes: 0 },
                host,
                addr,
                term_seen,
                held,
                held_runs,
                lines,
                scripts,
                counted,
                replaces: None,
            };
            let network = world.fabric.attach(&world.director, Identity::new(Role::Worker, &worker));
            let link = SchedulerLink::new(&world.host, &network, &world.knobs.roster);
            link.call(&Request::Enrol(enrol), Bytes::new(), 10 * SECOND).await.unwrap();
        }
        let status = world.job_client().wait("job0", |_| {}).await.unwrap();
        assert_eq!((status.state, status.counters.interrupted_attempts), (JobState::Published, 0));
    });
}
