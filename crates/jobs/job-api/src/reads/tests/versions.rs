//! Whether a published job is up to date.

use super::*;

/// A job whose tasks read with this probability and otherwise write. They also show and change attributes.
fn random_job(seed: u64, reads: f64) -> (Dice, Vec<Event>) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut dice =
        Dice { files: FILES.choose_multiple(&mut random, 3).copied().collect(), random, has_attributes: true };
    let mut events = Vec::new();
    for _ in 0..dice.random.random_range(1..4) {
        events.push(match dice.random.random_range(0..8) {
            0 => Event::Data(dice.script(2, 1.0)),
            1 | 2 => Event::Tasks(vec![dice.script(2, reads), dice.script(2, reads)]),
            _ => Event::Tasks(vec![dice.script(3, reads)]),
        });
    }
    events.push(Event::End);
    (dice, events)
}

fn check_none(mut wrong: Vec<String>) {
    wrong.sort_by_key(String::len);
    assert!(wrong.is_empty(), "{} are misjudged, such as\n{}", wrong.len(), wrong[..wrong.len().min(12)].join("\n"));
}

async fn staleness(story: &str) -> String {
    judge("", &events(story, Event::End)).await.0.unwrap_or_default()
}

#[tokio::test]
async fn a_random_job_that_only_reads_is_up_to_date_beside_unrelated_changes() {
    let mut wrong = Vec::new();
    for (_, mut story) in seeds().map(|seed| random_job(seed, 1.0)) {
        story.push(Event::Other("put unread/a 7; chmod unread 700".into()));
        wrong.extend(
            judge("mkdir unread", &story)
                .await
                .0
                .filter(|why| !why.contains("/unread"))
                .map(|why| format!("{story:?}: {why}")),
        );
    }
    check_none(wrong);
}

#[tokio::test]
async fn a_random_job_is_stale_if_a_fresh_run_would_read_otherwise() {
    let (mut wrong, mut fresh) = (Vec::new(), 0);
    for (mut dice, mut story) in seeds().map(|seed| random_job(seed, 0.7)) {
        for _ in 0..dice.random.random_range(1..3) {
            story.insert(dice.random.random_range(0..=story.len()), Event::Other(dice.script(2, 0.0)));
        }
        if let (None, order) = judge("", &story).await {
            fresh += 1;
            wrong.extend(must_be_stale("", &order).then(|| format!("{order:?}")));
        }
    }
    check_none(wrong);
    assert!(fresh > seeds().end / 4, "only {fresh} are up to date");
}

#[tokio::test]
async fn a_change_that_is_set_back_still_counts() {
    for (change, undoing) in [
        ("chmod d/a 700", "chmod d/a 644"),
        ("chmod d 700", "chmod d 755"),
        ("ln d/a g", "rm g"),
        ("rm h", "ln d/a h"),
        ("set-copies d/a 2", "set-copies d/a 3"),
        ("mv d t", "mv t d"),
        ("rm l", "symlink d l"),
    ] {
        let why = staleness(&format!("!{change} | cat l/a | !{undoing}")).await;
        assert!(why.contains("has changed"), "{change}: {why}");
    }
}

#[tokio::test]
async fn a_folders_time_counts_unless_a_task_only_went_through_it_and_its_names_have_changed() {
    for (story, is_stale) in [
        ("stat e | !touch e", true),
        ("stat e | !put e/new 7", true),
        ("stat e; ls e | !put e/new 7 | !rm e/new", true),
        ("stat e; cat e/a | !touch e", true),
        ("stat e; ls e | !put e/a 7", false),
        ("cat e/a | !put e/new 7 | !touch e", false),
        ("stat e; put e/new 7", false),
    ] {
        assert_eq!(staleness(story).await.contains("/e has changed"), is_stale, "{story}");
    }
}

#[tokio::test]
async fn a_job_that_has_changed_what_it_read_cannot_be_told_up_to_date() {
    for story in [
        "cat a; put a 7",
        "put new 7 | cat new",
        "cat d/a | put h 7",
        "cat a | rm a",
        "cat e/a | rm-r e",
        "cat a | chmod a 700",
        "cat e/a | chmod e 700",
        "cat a | ln a g",
        "ls e | put e/new 7",
        "put e/new 7 | ls e",
        "cat f/a | mkdir f",
        "mkdir f; ls f",
    ] {
        assert!(staleness(story).await.contains("cannot tell"), "{story}");
    }
}

#[tokio::test]
async fn what_a_job_has_only_written_does_not_count() {
    for story in
        ["cat a; put b 7", "cat e/a; put e/new 7 | !put e/new 8", "cat a; put f/s/log 7 | !rm-r f", "cp a g | !rm g"]
    {
        assert_eq!(staleness(story).await, "", "{story}");
    }
}
