//! A job is up to date only if every job before it in its chain is.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::rig::{Rig, check_says};

const JOBS: usize = 4;

/// Job N prints the output of the one before it, or else `/source/in`, and then `/source/N`.
fn chain(rig: &Rig) -> [String; JOBS] {
    rig.put("/source/in", "in\n");
    std::array::from_fn(|job| {
        rig.put(&format!("/source/{job}"), "first\n");
        let (input, after) = match job.checked_sub(1) {
            Some(before) => (format!("/out/j{before}"), format!("after = ['j{before}']")),
            None => ("/source/in".to_owned(), String::new()),
        };
        let stages = format!("{after}\nreplace = true\nmap.command = 'cat; pactfs cat /source/{job}'");
        rig.spec(&format!("j{job}"), &input, &stages)
    })
}

#[test]
fn the_last_job_stays_stale_until_each_before_it_has_run_again() {
    let rig = Rig::new(1, 2);
    let specs = chain(&rig);
    let last = format!("pactfs job run {}", specs[JOBS - 1]);
    rig.sh(&format!("for spec in {}; do pactfs job submit $spec; done; {last}", specs.join(" ")));
    rig.put("/source/0", "second\n");
    for spec in &specs {
        check_says(&rig.refused(&last), &["nothing ran", "--again"]);
        rig.sh(&format!("pactfs job run --again {spec}"));
    }
    check_says(&rig.sh(&last), &["up to date"]);
}

#[test]
fn a_job_of_a_random_chain_is_up_to_date_only_with_the_output_of_a_fresh_run() {
    let (rig, mut random) = (Rig::new(1, 2), StdRng::seed_from_u64(1));
    let specs = chain(&rig);
    specs.iter().for_each(|spec| _ = rig.sh(&format!("pactfs job run {spec}")));
    // So many have run in order, since anything that they rest on was changed or run again.
    let mut undisturbed = JOBS;
    for step in 0..30 {
        let job = if random.random_bool(0.6) { undisturbed % JOBS } else { random.random_range(0..JOBS) };
        if random.random_bool(0.3) {
            let source = if job == 0 && random.random() { "in".to_owned() } else { job.to_string() };
            rig.put(&format!("/source/{source}"), format!("{step}\n"));
            undisturbed = undisturbed.min(job);
        } else {
            rig.sh(&format!("pactfs job run --again {}", specs[job]));
            undisturbed = if job <= undisturbed { job + 1 } else { undisturbed };
        }
        let mut fresh = rig.cat("/source/in");
        for (job, spec) in specs.iter().enumerate() {
            fresh.extend(rig.cat(&format!("/source/{job}")));
            let is_up_to_date = rig.try_sh(&format!("pactfs job run {spec}")).code == Some(0);
            assert!(!is_up_to_date || rig.cat(&format!("/out/j{job}/part-00000")) == fresh, "step {step}, job {job}");
            assert_eq!(is_up_to_date, job < undisturbed, "step {step}, job {job}");
        }
    }
}
