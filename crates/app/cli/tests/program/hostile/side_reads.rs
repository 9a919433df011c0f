//! What a member that is not the coordinator will say about a snapshot, and to whom.

use pactfs_types::ErrorKind;
use pactfs_types::coordinator::{ReadGrant, SideRead};
use pactfs_types::file_map::MapWanted;
use pactfs_types::op::{Answer, FILE_BYTES_MAX, Located};

use super::*;

impl Peer<'_> {
    /// Begins a transaction that reads the first five bytes of `/public`. Returns the same as a side read, and the answer.
    async fn read_public(&self) -> (SideRead, Located) {
        let (path, offset, length) = (path("/public"), 0, 5);
        let steps = vec![vec![Op::Locate { path: path.clone(), offset, length }]];
        let txn = self.begin().await;
        let execute = first_request(txn, steps);
        let answer = self.ask(Request::Execute(execute)).await;
        let Ok(Response::Executed(Executed::Open { grant, mut results, .. })) = answer else { panic!("{answer:?}") };
        let Answer::Located(located) = results.remove(0).unwrap().remove(0) else { panic!("it is not located") };
        (
            SideRead {
                map: None,
                grant: ReadGrant::Transaction(grant),
                ticket: located.blocks[0].tickets[0].clone(),
                path,
                offset,
                length,
                warrant: None,
            },
            located,
        )
    }

    /// Asks until the other member has caught up far enough to give an answer that is `wanted`.
    async fn side_read_until(&self, read: &SideRead, wanted: fn(&Option<Located>) -> bool) -> Option<Located> {
        let asking = async {
            loop {
                match self.side_read(read.clone()).await {
                    Ok(Response::Located(located)) if wanted(&located) => return located,
                    _ => tokio::time::sleep(Duration::from_millis(10)).await,
                }
            }
        };
        tokio::time::timeout(LONG, asking).await.expect("the answer changes")
    }

    async fn side_read(&self, read: SideRead) -> Result<Response, Refusal> {
        let other = if self.target.coordinator == "nn1" { "nn2" } else { "nn1" };
        let channel = self.target.channel::<CoordinatorProtocol>(&self.network, other);
        channel.call(&Request::SideRead(Box::new(read)), LONG).await.unwrap()
    }
}

#[tokio::test]
async fn it_tells_only_what_the_snapshot_proves_and_only_while_the_transaction_is_open() {
    let target = Target::new();
    target.cluster.sh("printf first | pactfs put - /public; printf end | pactfs write --offset 10 /public");
    let eve = target.peer(Role::User, "eve");
    let (read, first) = eve.read_public().await;
    target.cluster.sh("printf later | pactfs write --offset 0 /public");
    let (later, _) = eve.read_public().await;
    eve.side_read_until(&later, Option::is_some).await;

    let located = eve.side_read_until(&read, Option::is_some).await.unwrap();
    assert_eq!((&located.extents, located.blocks[0].id), (&first.extents, first.blocks[0].id));
    assert_eq!(located.blocks[0].tickets.first(), Some(&read.ticket), "its ticket lasts no longer");

    let (hole, end, missing, secret) = (("/public", 3), ("/public", 10), ("/missing", 0), ("/kept/f", 0));
    for (file, offset) in [hole, end, missing, secret] {
        let answer = eve.side_read(SideRead { path: path(file), offset, ..read.clone() }).await;
        assert!(matches!(answer, Ok(Response::Located(None))), "{file} at {offset}: {answer:?}");
    }

    let ReadGrant::Transaction(grant) = &later.grant else { unreachable!() };
    eve.ask(Request::Abort { txn: grant.claim.txn }).await.unwrap();
    eve.side_read_until(&later, Option::is_none).await;
}

#[tokio::test]
async fn it_gives_a_window_of_a_map_whose_tickets_last_no_longer_than_the_one_shown() {
    let target = Target::new();
    target.cluster.sh("printf first | pactfs put - /public; printf end | pactfs write --offset 10 /public");
    let eve = target.peer(Role::User, "eve");
    let read = eve.read_public().await.0;
    eve.side_read_until(&read, Option::is_some).await;
    for (from, extents_max, window) in [(0, 1, 0..10), (11, 1, 10..FILE_BYTES_MAX), (7, 9, 7..FILE_BYTES_MAX)] {
        let map = Some(MapWanted { known: None, extents_max, from: Some(from) });
        let answer = eve.side_read(SideRead { map, ..read.clone() }).await;
        let Ok(Response::Mapped(both)) = answer else { panic!("{answer:?}") };
        assert_eq!(both.1.terms, Some((read.ticket.claim.bearer, read.ticket.claim.validity)));
        assert_eq!(both.1.layout.map(|it| (it.window, it.extents.len())), Some((window, 1)));
    }
    let map = Some(MapWanted { known: None, extents_max: 1, from: None });
    assert!(matches!(eve.side_read(SideRead { map, ..read.clone() }).await, Ok(Response::Located(Some(_)))));
    let map = Some(MapWanted { known: None, extents_max: 9, from: Some(0) });
    let secret = eve.side_read(SideRead { map, path: path("/kept/f"), length: 1, ..read }).await;
    assert!(matches!(secret, Ok(Response::Located(None))), "{secret:?}");
}

#[tokio::test]
async fn a_read_of_which_the_coordinator_never_hears_is_in_the_audit_log() {
    let target = Target::new();
    target.cluster.sh("printf first | pactfs put - /public; pactfs cp /public /other");
    let eve = target.peer(Role::User, "eve");
    let read = SideRead { path: path("/other"), offset: 1, length: 2, ..eve.read_public().await.0 };
    eve.side_read_until(&read, Option::is_some).await;
    let lines = crate::audit::audited(&target.cluster, "--user eve --path /other", &["action"]);
    assert!(lines.contains(&"read".to_owned()), "{lines:?}");
}

#[tokio::test]
async fn a_query_that_a_member_refuses_is_in_the_audit_log() {
    let target = Target::new();
    let eve = target.peer(Role::User, "eve");
    let other = if target.coordinator == "nn1" { "nn2" } else { "nn1" };
    let channel = target.channel::<CoordinatorProtocol>(&eve.network, other);
    let steps = vec![vec![Op::ReadXattrs { path: path("/kept/f") }]];
    let query = Request::Query { as_user: None, at: None, steps };
    let asking = async {
        loop {
            match channel.call(&query, LONG).await.unwrap() {
                Ok(Response::Results(mut results)) => return results.remove(0),
                _ => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    };
    assert_eq!(tokio::time::timeout(LONG, asking).await.unwrap().unwrap_err().kind, ErrorKind::Denied);
    assert!(!crate::audit::audited(&target.cluster, "--user eve --path /kept/f", &["action"]).is_empty());
}

#[tokio::test]
async fn it_takes_no_forged_or_stolen_grant_or_ticket() {
    let target = Target::new();
    target.cluster.put("/public", b"public");
    let (admin, eve) = (target.peer(Role::Admin, "admin"), target.peer(Role::User, "eve"));
    let ((admins, _), (own, _)) = (admin.read_public().await, eve.read_public().await);
    eve.side_read_until(&own, Option::is_some).await;
    type Forgery = fn(&mut SideRead, SideRead);
    let forgeries: [Forgery; _] = [
        |read, admins| *read = admins,
        |read, admins| read.grant = admins.grant,
        |read, admins| read.ticket = admins.ticket,
        |read, _| match &mut read.grant {
            ReadGrant::Transaction(grant) => grant.claim.snapshot.0 -= 1,
            ReadGrant::File(_) | ReadGrant::Job => unreachable!(),
        },
        |read, _| read.ticket.claim.validity.issued_ms += 1,
    ];
    for forge in forgeries {
        let mut read = own.clone();
        forge(&mut read, admins.clone());
        let answer = eve.side_read(read).await;
        assert!(matches!(&answer, Err(Refusal::Failed(error)) if error.kind == ErrorKind::Denied), "{answer:?}");
    }
}
