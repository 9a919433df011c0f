//! A scheduler's wall clock deletes nothing that jobs keep before its time.

use pactfs_types::Role;

use super::rig::Rig;
use crate::support::eventually;

const SHIFTED_CLOCK: &str = r#"#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
  int failed = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec += 86400 * atol(getenv("DAYS"));
  return failed;
}
"#;

/// They prune every second, since their history is so short.
fn restart_schedulers(rig: &Rig, days_ahead: i32) {
    std::fs::write(rig.scratch().join("clock.c"), SHIFTED_CLOCK).unwrap();
    rig.sh("test -e clock.so || cc -shared -fPIC -o clock.so clock.c");
    let schedulers = rig.nodes(Role::Scheduler);
    schedulers.iter().for_each(|scheduler| rig.kill(scheduler).unwrap());
    for scheduler in schedulers {
        let settings = format!("PACTFS_JOB_HISTORY=1s LD_PRELOAD=$PWD/clock.so DAYS={days_ahead}");
        rig.sh(&format!("{settings} pactfs cluster start --dir cluster {scheduler}"));
    }
}

fn replace(rig: &Rig, name: &str, keys: &str) {
    let spec = rig.spec(name, "/in", &format!("replace = true\n{keys}\nmap.command = 'cat'"));
    rig.sh(&format!("echo old | pactfs put - /out/{name}/a; pactfs job submit {spec}"));
    eventually("it had published", || rig.exists(&format!("/out/{name}/part-00000")));
}

fn replaced(rig: &Rig) -> String {
    rig.sh("pactfs ls /.pactfs/removed/admin/replaced")
}

#[test]
fn replaced_outputs_and_failed_work_last_their_time_whatever_the_clocks_say() {
    for (first, later) in [(-20, 0), (0, 20)] {
        let rig = Rig::new(1, 1);
        rig.put("/in", "good\nbad\n");
        restart_schedulers(&rig, first);
        replace(&rig, "daily", "");
        replace(&rig, "weekly", "keep_replaced = '7d'");
        let stages = "format = 'each-line'\nkeep_going = true\nmax_attempts = 1\n\
                      map.command = 'grep good || test -e $LOCAL/mended'";
        rig.refused(&format!("pactfs job run {}", rig.spec("failed", "/in", stages)));

        restart_schedulers(&rig, later);
        // Once this has gone, a whole pruning has passed.
        replace(&rig, "brief", "keep_replaced = '3s'");
        eventually("the brief one went", || !replaced(&rig).contains(".brief."));
        assert_eq!(replaced(&rig).lines().count(), 2, "{}", replaced(&rig));
        assert!(rig.status("failed").kept_until_ms.is_some());
    }
}
