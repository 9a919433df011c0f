//! What jobs compute.

use std::collections::BTreeMap;

use pactfs_job_api::{AttemptOutcome, Stage};

use super::rig::{FAILPOINT, Rig};

/// Lines whose keys are skewed, and in no order.
fn skewed_lines(count: u64) -> Vec<String> {
    (0..count).map(|n| format!("k{}\t{n}\n", 100_000 / (1 + n.wrapping_mul(2_654_435_761) % 5003))).collect()
}

#[test]
fn the_examples_give_right_answers() {
    let rig = Rig::new(2, 2);
    let examples = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../examples");
    rig.sh(&format!(
        "{examples}/make-data; for job in kmers sort patch; do pactfs job run {examples}/$job/job.toml; done"
    ));
    let parts = |name| format!("pactfs cat $(pactfs ls /results/{name} | sed s,^,/results/{name}/,)");

    let reads = "pactfs cat /examples/reads/sample{1,2,3,4}.fastq";
    let counted = format!("{reads} | {examples}/kmers/kmers 21 | sort | {examples}/kmers/sum");
    rig.sh(&format!("export LC_ALL=C; cmp <({} | sort) <({counted})", parts("kmers")));
    let sorted = "pactfs cat /examples/alignments.tsv | sort -s -k2,2 -k3,3n";
    rig.sh(&format!("export LC_ALL=C; cmp <({}) <({sorted})", parts("sorted")));

    let mut genome = rig.sh("pactfs cat /examples/genome").into_bytes();
    for region in rig.sh("pactfs cat /examples/repeats.txt").lines() {
        let (offset, length) = region.split_once(' ').unwrap();
        genome[offset.parse().unwrap()..][..length.parse().unwrap()].make_ascii_lowercase();
    }
    assert!(rig.sh("pactfs cat /results/masked/genome").into_bytes() == genome);
    rig.await_tidiness();
}

#[test]
fn shuffles_sort_and_group() {
    let (rig, lines) = (Rig::new(2, 2), skewed_lines(60_000));
    rig.put("/in/plain", lines[..40_000].concat());
    rig.put("/spare", lines[40_000..].concat());
    rig.sh("pactfs cat /spare | gzip | pactfs put - /in/deep/packed.gz; pactfs put - /in/empty < /dev/null");
    let key = |line: &str| line.split('\t').next().unwrap().to_owned();

    // The keys that count are those that the map prints.
    let reduce = "reduce = { command = 'cat', tasks = 7, partition = 'range' }";
    let sorted = rig.run("sort", "/in", &format!("split = '10KiB'\nmap.command = 'tr 0-9 5-90-4'\n{reduce}"));
    assert!(sorted.lines().map(key).is_sorted());
    rig.sh("cmp <(pactfs cat /in/plain /spare | tr 0-9 5-90-4 | sort) <(pactfs cat $(pactfs ls /out/sort | sed s,^,/out/sort/,) | sort)");

    let sum = r#"'''awk -F'\t' '$1 != k && NR > 1 { print k "\t" s; s = 0 } { k = $1; s += $2 } END { if (NR) print k "\t" s }' '''"#;
    let stages = format!(
        "map.command = '''sed 's/\t.*/\t1/' '''\ncombine.command = {sum}\nreduce = {{ command = {sum}, tasks = 3 }}"
    );
    let mut counted: Vec<_> = rig.run("count", "/in", &stages).lines().map(str::to_owned).collect();
    let mut expected = BTreeMap::<_, u32>::new();
    lines.iter().for_each(|line| *expected.entry(key(line)).or_default() += 1);
    counted.sort();
    assert_eq!(counted, Vec::from_iter(expected.iter().map(|(key, count)| format!("{key}\t{count}"))));
    let counters = rig.status("count").counters;
    assert_eq!(counters.input_bytes, lines.concat().len() as u64);
    assert!(counters.shuffle_bytes < counters.input_bytes / 2);
}

#[test]
fn a_partition_may_be_larger_than_a_workers_memory() {
    let rig = Rig::new(2, 1);
    (0..4).for_each(|map| rig.put(&format!("/in/{map}"), "x\n"));
    // Of each worker's two runs of 20 MB, the second goes to its disk.
    let stages = "map.command = \"seq -f '%0999.0f' $PACTFS_TASK 4 79999\"\n\
                  reduce = { command = \"cmp - <(seq -f '%0999.0f' 0 79999) && echo same\", tasks = 1 }";
    assert_eq!(rig.run("large", "/in", stages), "same\n");
    rig.await_tidiness();
}

#[test]
fn tasks_get_what_they_are_promised() {
    let rig = Rig::new(1, 2);
    for name in ["a.txt", "b.txt", "c.log", ".hidden.txt", "sub/d.txt"] {
        rig.put(&format!("/in/{name}"), format!("{name}\n"));
    }
    let listed =
        rig.run("files", "/in/**/*.txt", "format = 'files'\nmap.command = 'cat; echo $PACTFS_TASK $PACTFS_INPUT'");
    assert_eq!(listed, "0 /in/a.txt\n1 /in/b.txt\n2 /in/sub/d.txt\n");

    rig.run("quiet", "/in/?.*", "map.command = 'grep b || true'");
    assert_eq!(rig.sh("pactfs ls /out/quiet"), "part-00001\n");

    rig.put("/big", "line\n".repeat(1 << 20));
    assert_eq!(rig.run("head", "/big", "split = '1GiB'\nmap.command = 'head -1'"), "line\n");

    // Stdin is as it was at submission; all else is as it is now.
    let stages =
        format!("setup.command = '''{FAILPOINT}; failpoint setup'''\nmap.command = 'cat; pactfs cat /in/a.txt'");
    rig.arm("setup");
    rig.sh(&format!("pactfs job submit {}", rig.spec("pinned", "/in/a.txt", &format!("duplicates = false\n{stages}"))));
    rig.put("/in/a.txt", "changed\n");
    rig.reach("setup");
    rig.release("setup");
    rig.sh("pactfs job wait pinned");
    assert_eq!(rig.output("pinned"), "a.txt\nchanged\n");
}

#[test]
fn conflicts_do_not_count_as_failures() {
    let rig = Rig::new(2, 3);
    rig.put("/in", "x\n".repeat(12));
    rig.put("/counter", "0");
    let increment = "n=$(pactfs cat /counter) && echo $((n + 1)) | pactfs put - /counter";
    rig.run("add", "/in", &format!("split = 2\nmax_attempts = 1\nmap.command = '{increment}'"));
    assert_eq!(rig.sh("pactfs cat /counter"), "12\n");
}

#[test]
fn a_straggler_is_overtaken_even_when_it_holds_the_only_slot() {
    let rig = Rig::new(1, 1);
    rig.put("/in", "x\n");
    let command =
        "echo $PACTFS_ATTEMPT | pactfs put - $PACTFS_OUT/by-$PACTFS_ATTEMPT; [ $PACTFS_ATTEMPT != 0 ] || sleep 1000";
    assert_eq!(rig.run("slow", "/in", &format!("map.command = '{command}'")), "1\n");
    let timeline: Vec<_> =
        rig.attempts("slow").iter().map(|it| (it.stage, it.attempt, it.duplicate, it.outcome)).collect();
    assert_eq!(
        timeline,
        [(Stage::Map, 0, false, AttemptOutcome::Superseded), (Stage::Map, 1, true, AttemptOutcome::Committed)]
    );
}

#[test]
fn no_task_notices_when_a_busy_worker_swaps_in_its_copy_of_the_program() {
    let rig = Rig::new(1, 4);
    rig.put("/in", "x\n".repeat(60));
    let command = "pactfs cat --length 2 /in; [ $PACTFS_TASK != 59 ] || while [ -L $(type -P pactfs) ]; do sleep 0.1; done; \
                   pactfs cat --length 2 /in";
    let stages = format!("split = 2\nmax_attempts = 1\ntimeout = '60s'\nmap.command = '{command}'");
    assert_eq!(rig.run("busy", "/in", &stages), "x\n".repeat(120));
}
