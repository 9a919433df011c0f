//! Modes, links and copies, in jobs and in chains of them.

use super::*;

fn dice(seed: u64) -> Dice {
    let mut random = StdRng::seed_from_u64(seed);
    Dice { files: FILES.choose_multiple(&mut random, 2).copied().collect(), random, has_attributes: true }
}

/// Its tasks read with this probability, and otherwise write.
fn job(dice: &mut Dice, reads: f64) -> Vec<Event> {
    let mut events = vec![Event::Next];
    for _ in 0..dice.random.random_range(1..5) {
        events.push(match dice.random.random_range(0..8) {
            0 => Event::Data(dice.script(2, 1.0)),
            1 | 2 => Event::Tasks(vec![dice.script(2, reads), dice.script(2, reads)]),
            _ => Event::Tasks(vec![dice.script(3, reads)]),
        });
    }
    events.push(Event::End);
    events
}

fn check_none(mut wrong: Vec<String>) {
    wrong.sort_by_key(String::len);
    assert!(wrong.is_empty(), "{} are misjudged, such as\n{}", wrong.len(), wrong[..wrong.len().min(12)].join("\n"));
}

#[tokio::test]
async fn a_random_chain_that_nobody_disturbs_is_up_to_date() {
    let mut wrong = Vec::new();
    for mut dice in seeds().map(dice) {
        // A later job that changed what an earlier one has read would outdate that. A link is no such change.
        let linking = Event::Tasks(vec![format!("ln {} linked", dice.file())]);
        let mut story = job(&mut dice, 0.45);
        if !format!("{story:?}").contains("; ls") {
            story.extend([Event::Next, linking, Event::End]);
        }
        story.extend(job(&mut dice, 1.0));
        wrong.extend(judge("", &story).await.0.map(|why| format!("{story:?}: {why}")));
    }
    check_none(wrong);
}

#[tokio::test]
async fn a_random_chain_is_stale_if_a_fresh_run_would_read_otherwise() {
    let (mut wrong, mut fresh) = (Vec::new(), 0);
    for mut dice in seeds().map(dice) {
        let mut story = job(&mut dice, 0.5);
        for _ in 0..dice.random.random_range(0..3) {
            story.extend(job(&mut dice, 0.9));
        }
        story.insert(dice.random.random_range(1..=story.len()), Event::Other(dice.script(2, 0.0)));
        if let (None, order) = judge("", &story).await {
            fresh += 1;
            wrong.extend(must_be_stale("", &order).then(|| format!("{order:?}")));
        }
    }
    check_none(wrong);
    assert!(fresh > seeds().end / 4, "only {fresh} are up to date");
}

#[tokio::test]
async fn no_write_of_the_jobs_own_hides_the_attributes_that_a_task_saw() {
    let mut wrong = Vec::new();
    for [first, other, then] in [
        ["chmod a 755", "chmod a 700", "cat a; chmod a 644"],
        ["chmod a 755", "chmod a 644", "cat a; chmod a 755"],
        ["chmod a 755 | cat a", "chmod a 644", "cat a | chmod a 755"],
        ["put new 7; chmod new 755", "chmod new 700", "cat new"],
        ["put new 7", "chmod new 700", "cat new; chmod new 644"],
        ["mkdir f", "chmod f 700", "ls f"],
        ["cat a", "ln a g", "cat a"],
        ["cat a; ln a f", "ln a g", "cat a"],
        ["cat h", "rm d/a", "rm-r e"],
        ["cat b | rm-r d", "ln b g", "cat b"],
        ["cat a; put a 7", "set-copies a 2", "cat a"],
        ["set-copies a 2", "set-copies a 3", "cat a"],
        ["cat a", "chmod a 700", "cat a; rm a"],
        ["cat a", "set-copies a 2", "cat a; rm a"],
        ["cat h", "chmod h 700", "cp a h"],
        ["cat e/a", "chmod e/a 700", "rm-r e"],
        ["cat d/s/a", "chmod d/s 700", "rm-r d"],
        ["cat e/a", "chmod e 700", "rm-r e"],
        ["mkdir f | ls f", "chmod f 700", "ls f; rm f"],
        ["mkdir t; ln a t/a; cat a; rm-r t", "ln a f; ln a g", "cat a"],
    ] {
        for (story, expected) in [(format!("{first} | !{other} | {then}"), true), (format!("{first} | {then}"), false)]
        {
            wrong.extend((is_stale(&story).await != expected).then_some(story));
        }
    }
    check_none(wrong);
}

#[tokio::test]
async fn links_that_go_with_a_tree_of_the_jobs_own_are_no_change() {
    for story in
        ["mkdir t; ln a t/a; cat a; rm-r t", "cat h | mkdir t; mv d/a t/a; rm-r t", "cat h | mkdir t; mv d t/d; rm-r t"]
    {
        assert!(!is_stale(story).await, "{story}");
    }
}

#[tokio::test]
async fn a_job_is_not_resumed_if_others_have_added_to_a_folder_that_it_read_and_made_again() {
    for first in
        ["ls e; rm-r e; mkdir e", "cat e/b; rm-r e; mkdir e", "ls e; mv e t; mkdir e", "ls e; mv e t; mv d/s e"]
    {
        let mut story = vec![Event::Tasks(vec![first.into()]), Event::Fail];
        assert_eq!(judge("", &story).await.0, None, "{first}");
        story.push(Event::Other("put e/b 7".into()));
        assert!(judge("", &story).await.0.is_some(), "{first}");
    }
}
