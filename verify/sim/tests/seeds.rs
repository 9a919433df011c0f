//! A fixed set of seeds. Any change to the code gives each a new story, so a bug that they find gets a scripted test.

use std::ops::ControlFlow;

use pactfs_sim::{
    EventCounts, run, run_all, run_batch, run_clones, run_coding, run_cramped, run_fragments, run_jobs, run_leases,
    run_members, run_open_files, run_patched, run_reads, run_routes, run_scattered, run_streams,
};

/// About a third of them go on to a spell of maintenance, which leaves 300 that are judged straight after their faults.
const SEEDS: u64 = 450;
const JOB_SEEDS: u64 = 60;
const READ_SEEDS: u64 = 60;
const SCATTERED_SEEDS: u64 = 60;
const PATCHED_SEEDS: u64 = 80;
const CLONE_SEEDS: u64 = 40;
const MEMBER_SEEDS: u64 = 40;
const CRAMPED_SEEDS: u64 = 60;
const CODING_SEEDS: u64 = 80;
const FRAGMENT_SEEDS: u64 = 120;
const LEASE_SEEDS: u64 = 100;
const OPEN_FILE_SEEDS: u64 = 80;
const ROUTE_SEEDS: u64 = 40;
const STREAM_SEEDS: u64 = 150;

#[test]
fn every_promise_holds_under_every_kind_of_fault() {
    let (mut tally, mut failures) = (EventCounts::new(), Vec::new());
    run_all(run, 0..SEEDS, std::thread::available_parallelism().map_or(1, usize::from).min(8), |run| {
        run.tally.into_iter().for_each(|(what, count)| *tally.entry(what).or_default() += count);
        failures.extend(run.verdict.err().map(|why| format!("seed {}: {why}", run.seed)));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{failures:#?}");

    // A simulator that has stopped reaching these would pass for nothing.
    let aims = ["faults aimed at Prepare", "faults aimed at Install", "faults: empty disks", "faults: old disks"];
    let maintenance = [
        "disks replaced of a datanode",
        "disks replaced of a namenode",
        "coordinators deposed while idle",
        "open transactions that outlived every disk",
    ];
    for what in aims.into_iter().chain(maintenance).chain([
        "commits",
        "copies deleted",
        "drills",
        "rollbacks accepted",
        "rollbacks undone",
        "errors: conflict",
        "errors: unknown",
    ]) {
        assert!(tally.get(what).is_some_and(|count| *count >= 5), "too few {what}: {tally:#?}");
    }
}

#[test]
fn and_if_every_truncation_begins_an_era_and_every_copy_is_staged() {
    let mut failures = Vec::new();
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    run_all(run_scattered, 0..SCATTERED_SEEDS, threads, |run| {
        failures.extend(run.verdict.err().map(|why| format!("seed {}: {why}", run.seed)));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn and_if_every_overwrite_is_a_patch() {
    let (mut tally, mut failures) = (EventCounts::new(), Vec::new());
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    run_all(run_patched, 0..PATCHED_SEEDS, threads, |run| {
        tally.extend(run.tally);
        failures.extend(run.verdict.err().map(|why| format!("seed {}: {why}", run.seed)));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{failures:#?}");
    for what in ["patched files", "urgent folds", "folds under way"] {
        assert!(tally.contains_key(what), "no {what}: {tally:#?}");
    }
}

#[test]
fn and_if_clones_in_tiny_pieces_are_relinked() {
    check_seeds(run_clones, CLONE_SEEDS, &["files cloned in tiny pieces"]);
}

#[test]
fn a_stream_survives_a_fault_at_any_point_of_a_block() {
    let (mut tally, mut failures) = (EventCounts::new(), Vec::new());
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    run_all(run_streams, 0..STREAM_SEEDS, threads, |run| {
        tally.extend(run.tally);
        failures.extend(run.verdict.err().map(|why| format!("seed {}: {why}", run.seed)));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{failures:#?}");
    for what in [
        "struck at a message",
        "struck at a write to a disk",
        "that outlived every disk",
        "that outwaited their holders",
    ] {
        assert!(tally.contains_key(&format!("streams {what}")), "no streams {what}: {tally:#?}");
    }
}

fn check_seeds(run: fn(u64) -> pactfs_sim::RunReport, seeds: u64, must_happen: &[&str]) {
    let (mut tally, mut failures) = (EventCounts::new(), Vec::new());
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    run_all(run, 0..seeds, threads, |run| {
        tally.extend(run.tally);
        failures.extend(run.verdict.err().map(|why| format!("seed {}: {why}", run.seed)));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{failures:#?}");
    must_happen.iter().for_each(|what| assert!(tally.contains_key(*what), "no {what}: {tally:#?}"));
}

#[test]
fn every_promise_holds_while_files_are_coded_and_decoded() {
    check_seeds(run_coding, CODING_SEEDS, &["moments of trouble with coded blocks"]);
}

#[test]
fn a_coded_block_survives_four_losses_and_any_fault_while_its_fragments_are_made() {
    let must_happen = [
        "losses of 4 fragments",
        "blocks with more than four fragments corrupt",
        "moments with a fragment listed twice",
        "drains during a conversion",
        "drains during a rebuild",
        "failovers during a conversion",
        "failovers during a rebuild",
        "failovers during decoding with few datanodes",
        "restores from before set-coding 8+4",
    ];
    check_seeds(run_fragments, FRAGMENT_SEEDS, &must_happen);
}

#[test]
fn an_open_file_keeps_its_version_and_is_told_of_changes_under_every_kind_of_fault() {
    let must_happen = ["reads of old versions after a failover", "open files lost with their sessions"];
    check_seeds(run_open_files, OPEN_FILE_SEEDS, &must_happen);
}

#[test]
fn a_crowd_reads_the_right_bytes_while_the_datanodes_on_its_routes_fail() {
    let must_happen = [
        "crowds at coded blocks",
        "crowds that lost a whole group",
        "pieces asked for with 3 hops left",
        "struck by Pause of a datanode",
        "struck by Kill of a datanode",
    ];
    check_seeds(run_routes, ROUTE_SEEDS, &must_happen);
}

#[test]
fn a_seed_repeats_itself_exactly() {
    for seed in 0..12 {
        // On another thread, whose hash seeds and tokio's own generator differ.
        let elsewhere = std::thread::spawn(move || run(seed));
        assert_eq!(run(seed), elsewhere.join().unwrap());
    }
}

#[test]
fn jobs_run_exactly_once_under_every_kind_of_fault() {
    let (mut tally, mut failures) = (EventCounts::new(), Vec::new());
    run_all(run_jobs, 0..JOB_SEEDS, std::thread::available_parallelism().map_or(1, usize::from).min(8), |run| {
        run.tally.into_iter().for_each(|(what, count)| *tally.entry(what).or_default() += count);
        failures.extend(run.verdict.err().map(|why| format!("seed {}: {why}", run.seed)));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{failures:#?}");
    for what in ["jobs: Published", "duplicates", "maps recomputed", "faults aimed at Fetch"] {
        assert!(tally.get(what).is_some_and(|count| *count >= 5), "too few {what}: {tally:#?}");
    }
}

#[test]
fn no_run_of_a_batch_script_starts_twice_or_writes_late() {
    let (mut tally, mut failures) = (EventCounts::new(), Vec::new());
    run_all(run_batch, 0..JOB_SEEDS, std::thread::available_parallelism().map_or(1, usize::from).min(8), |run| {
        run.tally.into_iter().for_each(|(what, count)| *tally.entry(what).or_default() += count);
        failures.extend(run.verdict.err().map(|why| format!("seed {}: {why}", run.seed)));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{failures:#?}");
    for what in ["scripts: Completed", "scripts: NodeFail", "scripts run again", "runs fenced"] {
        assert!(tally.get(what).is_some_and(|count| *count >= 5), "too few {what}: {tally:#?}");
    }
}

#[test]
fn a_seed_with_jobs_repeats_itself_exactly() {
    for seed in 0..6 {
        let elsewhere = std::thread::spawn(move || run_jobs(seed));
        assert_eq!(run_jobs(seed), elsewhere.join().unwrap());
    }
}

#[test]
fn jobs_are_resumed_and_joined_only_while_nobody_else_has_changed_what_they_read() {
    let (mut tally, mut failures) = (EventCounts::new(), Vec::new());
    run_all(run_reads, 0..READ_SEEDS, std::thread::available_parallelism().map_or(1, usize::from).min(8), |run| {
        run.tally.into_iter().for_each(|(what, count)| *tally.entry(what).or_default() += count);
        failures.extend(run.verdict.err().map(|why| format!("seed {}: {why}", run.seed)));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{failures:#?}");
    for what in
        ["resuming rightly allowed", "resuming rightly refused", "joining rightly allowed", "joining rightly refused"]
    {
        assert!(tally.get(what).is_some_and(|count| *count >= 5), "too few {what}: {tally:#?}");
    }
}

#[test]
fn and_if_transactions_wait_for_memory_and_are_evicted() {
    let mut failures = Vec::new();
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    run_all(run_cramped, 0..CRAMPED_SEEDS, threads, |run| {
        failures.extend(run.verdict.err().map(|why| format!("seed {}: {why}", run.seed)));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn and_while_namenodes_are_added_and_retired() {
    let (mut tally, mut failures) = (EventCounts::new(), Vec::new());
    run_all(run_members, 0..MEMBER_SEEDS, std::thread::available_parallelism().map_or(1, usize::from).min(8), |run| {
        run.tally.into_iter().for_each(|(what, count)| *tally.entry(what).or_default() += count);
        failures.extend(run.verdict.err().map(|why| format!("seed {}: {why}", run.seed)));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{failures:#?}");
    assert!(tally.contains_key("runs that replaced every namenode"), "{tally:#?}");
}

#[test]
fn no_answer_from_a_leased_folder_is_stale_or_shows_part_of_a_transaction() {
    let (mut tally, mut failures) = (EventCounts::new(), Vec::new());
    run_all(run_leases, 0..LEASE_SEEDS, std::thread::available_parallelism().map_or(1, usize::from).min(8), |run| {
        run.tally.into_iter().for_each(|(what, count)| *tally.entry(what).or_default() += count);
        failures.extend(run.verdict.err().map(|why| format!("seed {}: {why}", run.seed)));
        ControlFlow::Continue(())
    });
    assert!(failures.is_empty(), "{failures:#?}");
    for what in ["answers from memory", "files opened from memory", "generations"] {
        assert!(tally.get(what).is_some_and(|count| *count >= 1000), "too few {what}: {tally:#?}");
    }
}
