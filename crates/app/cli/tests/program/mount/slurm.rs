//! Slurm's commands, as a user types them on a login mount. `scripts/test-engines` runs real engines over them.

use pactfs_cluster::ClusterShape;
use tempfile::TempDir;

use super::{Mounted, cluster_with};
use crate::documents::run_examples;
use crate::support::{Cluster, Done, small};

/// One worker of four slots.
struct Login {
    _mount: Mounted,
    cluster: Cluster,
    site: TempDir,
}

impl Login {
    fn new() -> Option<Self> {
        let site = tempfile::tempdir().unwrap();
        let path = site.path().to_str().unwrap();
        let shape = ClusterShape { site: path.parse().unwrap(), schedulers: 1, workers: 1, slots: Some(4), ..small() };
        let cluster = cluster_with(shape, &[])?;
        cluster.sh("pactfs slurm-commands bin");
        Some(Self { _mount: Mounted::new(&cluster, path), cluster, site })
    }

    fn preamble(&self) -> String {
        format!("PATH=$PWD/bin:$PATH; cd {}", self.site.path().display())
    }

    fn try_sh(&self, script: &str) -> Done {
        self.cluster.try_sh(&format!("{}\n{script}", self.preamble()))
    }

    #[track_caller]
    fn sh(&self, script: &str) -> String {
        String::from_utf8(self.try_sh(script).succeeded()).unwrap()
    }
}

#[test]
fn the_guide_runs() {
    let Some(login) = Login::new() else { return };
    run_examples(&login.cluster, "docs/guides/batch-scripts.md".as_ref(), &login.preamble());
}

#[test]
fn the_engines_queries_are_answered_as_by_slurm() {
    let Some(login) = Login::new() else { return };
    assert_eq!(login.try_sh("sbatch -W -J one --wrap 'exit 3'").code, Some(3));
    assert_eq!(login.try_sh("sbatch -W -J 'two JobId=1' --wrap 'kill -9 $$'").code, Some(1));
    assert_eq!(login.sh("sbatch --hold --array 0-2 --wrap true"), "Submitted batch job 3\n");
    for (query, answer) in [
        ("USER=someone squeue --noheader -o '%i %t' -t all -p default -u someone", "1 F\n2 F\n3_[0-2] PD\n"),
        ("squeue -h -r -o '%i %r'", "3_0 JobHeldUser\n3_1 JobHeldUser\n3_2 JobHeldUser\n"),
        ("squeue -h -u somebody-else; squeue -h -j 1", ""),
        ("squeue '--format=%i|%T' --states=all --noheader --name one", "1|FAILED\n"),
        (
            "sacct -n -j 2 --format JobIDRaw,State,ExitCode -P -S 1970-01-01 -E now+1day",
            "2|FAILED|0:9\n2.batch|FAILED|0:9\n",
        ),
        (
            "sacct -X --parsable2 --clusters all --noheader --format=JobIdRaw,State -S now-2days -E now --name one",
            "1|FAILED\n",
        ),
        ("scontrol show job 2 | grep -Eo '(JobId|JobState|ExitCode)=\\S+'", "JobId=2\nJobState=FAILED\nExitCode=0:9\n"),
        ("scontrol show config | grep MinJobAge | tr -s ' '", "MinJobAge = 300 sec\n"),
        ("sinfo -a -o '%P %G %l %p %c'", "PARTITION GRES TIMELIMIT PRIO_TIER CPUS\ndefault* (null) infinite 0 4\n"),
        ("scancel 3_[0-1] 1 99; squeue -h -o %i", "3_2\n"),
        (
            "scontrol release 3; sbatch -QW -d afterany:3 --wrap :; sacct -nXP -j 3 -o State",
            "CANCELLED\nCANCELLED\nCOMPLETED\n",
        ),
    ] {
        assert_eq!(login.sh(query), answer, "{query}");
    }
    login.try_sh("squeue -j 99").failed(1, "Invalid job id");
    login.try_sh("scancel").failed(1, "No job identification");
    login.try_sh("pactfs run -- sbatch --wrap true").failed(1, "cannot be part of the transaction");
}

#[test]
fn a_script_gets_its_own_variables_and_none_of_the_job_that_submitted_it() {
    let Some(login) = Login::new() else { return };
    let inner = "\u{feff}#!/bin/sh\r\n#SBATCH -o seen --mem=1G\r\n\
        echo $1/$SLURM_MEM_PER_NODE/$SLURM_ARRAY_TASK_ID/$SLURM_CPUS_PER_TASK/$MINE/$(umask)\r\n";
    login.cluster.put("/inner", inner.as_bytes());
    let seen = login.sh("umask 027; MINE=x sbatch -QW -a 5 -c 2 --wrap 'sbatch -W inner --word'; cat seen");
    assert_eq!(seen, "--word/1024///x/0027\n");
    assert_eq!(login.sh("sbatch -QW -o all --exclusive --mem=0 --wrap 'echo $SLURM_CPUS_ON_NODE'; cat all"), "4\n");
}

#[test]
fn exclusive_steps_take_turns_and_several_tasks_are_refused() {
    let Some(login) = Login::new() else { return };
    let script = "#!/bin/sh
        for n in 1 2 3; do srun -n1 -c2 --exclusive -o step$n.%j sh -c 'mkdir turn && sleep 0.2 && rmdir turn && echo alone' & done
        wait; srun -n1 sh -c 'exit 4'; echo $?; srun true";
    login.cluster.put("/steps", script.as_bytes());
    assert_eq!(login.try_sh("sbatch -W -n2 -o log steps").code, Some(1));
    let refusal = "srun: error: --ntasks is 2, but srun runs only one task; give it -n1";
    assert_eq!(login.sh("cat step?.1 log"), format!("alone\nalone\nalone\n4\n{refusal}\n"));
}

#[test]
fn a_singleton_waits_for_every_earlier_job_of_its_name() {
    let Some(login) = Login::new() else { return };
    login.sh("sbatch -H -J a --wrap :; for _ in 2 3; do sbatch -d singleton -J a --wrap :; done; scancel 2");
    let waiting = login.sh("sbatch -QW -d singleton -J b --wrap :; squeue -h -o '%i %r'");
    assert_eq!(waiting, "1 JobHeldUser\n3 Dependency\n");
    login.sh("scancel 1; sbatch -W -d afterok:3 --wrap :");
}

#[test]
fn the_commands_replace_only_themselves() {
    let cluster = Cluster::stopped(small());
    assert_eq!(cluster.sh("for _ in 1 2; do pactfs slurm-commands bin > /dev/null; done; ls -A bin | wc -l"), "8\n");
    cluster.try_sh("mkdir real; echo slurm > real/sinfo; pactfs slurm-commands real").failed(1, "real/sinfo exists");
    assert_eq!(cluster.sh("cat real/*"), "slurm\n");
}

#[test]
fn a_script_has_as_many_cpus_as_it_asked_for() {
    let Some(login) = Login::new() else { return };
    let all: u32 = login.sh("env -u OMP_NUM_THREADS nproc").trim().parse().unwrap();
    let seen = login.sh("for c in 1 3; do sbatch -QW -c $c -o cpus --wrap 'srun nproc'; cat cpus; done");
    assert_eq!(seen, format!("1\n{}\n", all.min(3)));
}

#[test]
fn flags_that_change_nothing_are_accepted() {
    let Some(login) = Login::new() else { return };
    login.sh("sbatch -QW --wckey=submitit --nice=0 -m block --spread-job --wrap 'srun --cpu-bind=cores true'");
    assert_eq!(login.sh("squeue --noconvert -h -t all -o %T"), "COMPLETED\n");
    login.try_sh("sbatch --nice=5 --wrap true").failed(1, "--nice");
}
