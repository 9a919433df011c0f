//! A lease that is not given back holds up all other writers of its file until it is broken.

use pactfs_types::coordinator::Standing;
use pactfs_types::op::Answer;

use super::*;

/// Otherwise she could queue thousands, and keep the file from its owner for days after he had closed it to her.
#[tokio::test]
async fn a_lease_is_not_given_to_one_who_lost_her_right_while_she_waited() {
    let target = Target::new();
    target.cluster.sh("echo x | pactfs put - /f; pactfs chmod 666 /f");
    let eve = target.peer(Role::User, "eve");
    let steps = vec![vec![Op::Stat { path: path("/f"), follow: true }]];
    let Ok(Response::Results(results)) = eve.ask(Request::Query { as_user: None, at: None, steps }).await else {
        panic!("no answer")
    };
    let Ok([Answer::Stat(stat)]) = results[0].as_deref() else { panic!("{results:?}") };
    let take = async || {
        let session = eve.open_session().await;
        eve.ask(Request::TakeLease {
            session,
            path: path("/f"),
            inode: stat.inode,
            warrant: None,
            wait_ms: u32::MAX,
            place: None,
        })
        .await
    };
    let Ok(Response::Leased(first)) = take().await else { panic!("no lease") };
    let closing = async {
        while matches!(eve.ask(Request::TendLeases { kept: vec![first], returned: vec![] }).await, Ok(Response::Standings(it)) if it == [Standing::Held])
        {
        }
        target.cluster.sh("pactfs chmod 644 /f");
        // On a very busy machine it has been broken already, and passed on while that was still right.
        let was_held = matches!(eve.ask(Request::TendLeases { kept: vec![first], returned: vec![] }).await, Ok(Response::Standings(it)) if it == [Standing::Recalled]);
        eve.ask(Request::TendLeases { kept: vec![], returned: vec![first] }).await.unwrap();
        was_held
    };
    let (second, was_held) = tokio::join!(take(), closing);
    assert!(!was_held || matches!(second, Err(Refusal::Failed(_))), "{second:?}");
}
