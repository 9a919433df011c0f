//! A stage that is only `cat` runs no process, and must give what one would.

use super::rig::Rig;

#[test]
fn plain_cat_gives_the_same_output_and_counts_as_its_process_does() {
    let rig = Rig::new(2, 2);
    let lines = (0..40_000_u64).map(|nth| format!("{}\t{nth:090}", nth * 7919 % 10_007));
    rig.put("/in", Vec::from_iter(lines).join("\n"));
    let sort = "reduce.command = 'CAT'\nreduce.tasks = 2\nreduce.partition = 'range'";
    for (nth, reduce) in ["", sort].into_iter().enumerate() {
        let [direct, piped] = [("direct", "cat"), ("piped", "cat -")].map(|(name, command)| {
            let (name, stages) = (format!("{name}{nth}"), format!("split = '3MiB'\nmap.command = 'CAT'\n{reduce}"));
            let (output, counters) =
                (rig.run(&name, "/in", &stages.replace("CAT", command)), rig.status(&name).counters);
            (output, counters.input_bytes, counters.shuffle_bytes, counters.output_bytes)
        });
        assert_eq!(direct.0.lines().count(), 40_000);
        assert!(direct == piped);
    }
}
