//! What ended scripts may cost the scheduler.

use super::site::*;

#[test]
fn ended_scripts_are_archived_in_steps_and_hold_back_only_their_own_user() {
    let mut site = Site::new(&[1]);
    let heavy = ScriptSpec { hold: true, comment: "x".repeat(120_000), ..array(2000, None) };
    for _ in 0..3 {
        let id = site.submit(heavy.clone());
        site.act(&id.to_string(), ScriptAction::Cancel);
    }
    assert!(site.begin_submission("ada", heavy.clone()).unwrap_err().message.contains("yet to be archived"));
    site.begin_submission("bob", spec()).unwrap();

    site.now.wall_ms += 3_600_000;
    site.make_checkpoint();
    assert!((1..2000).contains(&site.archived.len()), "{}", site.archived.len());
    site.submit(heavy);
    (0..3).for_each(|_| site.make_checkpoint());
    assert_eq!(site.archived.len(), 6000);
}
