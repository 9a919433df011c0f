//! The relay of terminals, and how long a user may be silent.

use pactfs_types::{ErrorKind, Identity, Result, Role};

use super::backfill::take_over;
use super::site::*;
use crate::scripts::switchboard::SILENCE_MAX;

fn call(site: &mut Site, user: &str, exchange: &Exchange) -> Result<Exchanged> {
    let (table, id) = (&site.board.scripts.table, exchange.terminal.script);
    let warrant =
        table.script(id).grant.filter(|_| exchange.end == TerminalEnd::Worker).map(|it| table.warrant(id, it));
    let posted = site.board.post_to_terminal(&Identity::new(Role::User, user), warrant.as_ref(), exchange)?;
    Ok(posted.map_or(Exchanged::Ended, |_| site.board.scripts.switchboard.answer(exchange)))
}

fn from(end: TerminalEnd, script: u64, number: u64) -> Exchange {
    let terminal = TerminalId { script: ScriptId(script), number };
    Exchange { terminal, end, run: None, version: 1, state: Some("state".into()), seen: 0, waits: false }
}

#[test]
fn a_silent_user_is_given_up_in_time_for_their_cores_to_be_free_within_a_minute() {
    let (mut site, seconds) = (Site::new(&[1]), u128::from(SILENCE_MAX.as_secs()));
    assert!((SILENCE_MAX + KILL_WAIT).as_secs() < 60);
    let [running, waiting] =
        [(); 2].map(|()| site.submit(ScriptSpec { is_interactive: true, requeue: false, ..spec() }));
    site.pass(seconds - 1);
    take_over(&mut site);
    site.pass(seconds - 1);
    call(&mut site, "ada", &from(TerminalEnd::User, running, 0)).unwrap();
    site.pass(seconds - 1);
    assert_eq!(site.states([running, waiting]), [Running, Cancelled]);
    site.pass(1);
    assert_eq!(site.states([running]), [Completing]);
}

#[test]
fn a_step_is_only_for_the_owner_and_for_one_run_and_a_new_scheduler_asks_for_its_state_again() {
    let mut site = Site::new(&[1]);
    let id = site.submit(spec());
    let (user, worker) =
        (Exchange { run: Some(0), ..from(TerminalEnd::User, id, 7) }, from(TerminalEnd::Worker, id, 7));
    assert_eq!(call(&mut site, "bob", &user).unwrap_err().kind, ErrorKind::Denied);
    site.settle();
    assert_eq!(site.workers[0].attached, []);
    assert_eq!(call(&mut site, "ada", &user), Ok(Exchanged::Open { stored: 1, news: None }));
    take_over(&mut site);
    assert_eq!(
        call(&mut site, "ada", &Exchange { state: None, ..user.clone() }),
        Ok(Exchanged::Open { stored: 0, news: None })
    );
    call(&mut site, "ada", &user).unwrap();
    assert_eq!(call(&mut site, "ada", &worker), Ok(Exchanged::Open { stored: 1, news: Some((1, "state".into())) }));

    site.pass(SILENCE_MAX.as_secs().into());
    assert_eq!(call(&mut site, "ada", &Exchange { seen: 1, ..worker }), Ok(Exchanged::Abandoned));
    assert_eq!((site.states([id]), site.workers[0].attached.last()), ([Running], Some(&7)));
    site.end(id, ending(ScriptVerdict::Undelivered));
    assert_eq!((site.states([id]), call(&mut site, "ada", &user)), ([Running], Ok(Exchanged::Ended)));
}
