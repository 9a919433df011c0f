//! What a gateway's key can do in the hands of a thief, who sends the namenodes whatever they like.

use pactfs_types::op::Removal;
use pactfs_types::tokens::{self, Scope, Token, TokenId};

use super::*;

impl Session {
    async fn add_token(&self, id: u64, scope: Scope) -> Result<Token, ErrorKind> {
        match self.ask(Request::Tokens(tokens::Request::Add { id: TokenId(id), scope, lasts_ms: 3_600_000 })).await? {
            Response::Tokens(tokens::Response::Token(info)) => Ok(info.token),
            other => panic!("{other:?}"),
        }
    }

    async fn revoke(&self, token: Token) -> Result<Response, ErrorKind> {
        self.ask(Request::Tokens(tokens::Request::Revoke(token.id))).await
    }

    async fn query(&self, as_user: Option<Delegation>, at: Option<&str>, step: Step) -> Result<(), ErrorKind> {
        match self.ask(Request::Query { as_user, at: at.map(str::to_owned), steps: vec![step] }).await? {
            Response::Results(mut results) => results.remove(0).map(drop).map_err(|error| error.kind),
            other => panic!("{other:?}"),
        }
    }
}

impl Namenodes {
    fn gateway(&self) -> Session {
        Session { link: self.link(&Identity::new(Role::Gateway, "gw1")), id: SessionId(0), warrant: None, token: None }
    }

    async fn gateway_with(&self, token: Token) -> Result<Session, ErrorKind> {
        self.session_of(&Identity::new(Role::Gateway, "gw1"), by(token)).await.map_err(|error| error.kind)
    }
}

fn by(token: Token) -> Option<Delegation> {
    Some(Delegation::Token(token))
}

fn list(depth: u16, text: &str) -> Step {
    vec![Op::Confine { depth }, Op::List { path: path(text), after: None, limit: 1, detail: Detail::Names }]
}

fn private(text: &str) -> Op {
    Op::Mkdir { path: path(text), parents: true, mode: Some(0o700) }
}

#[tokio::test]
async fn a_gateways_key_gives_nothing_without_a_token() {
    let namenodes = Namenodes::start(|_| ());
    let (ada, gateway) = (namenodes.session(Role::User, "ada").await, namenodes.gateway());
    let token = ada.add_token(1, Scope::S3).await.unwrap();
    let administrator = User { name: "admin".into(), groups: vec![], superuser: true };
    let others = [Delegation::Trusted(administrator), Delegation::Registered("ada".into())].map(Some);
    for as_user in [None, by(Token { proof: [0; 16], ..token })].into_iter().chain(others) {
        assert_eq!(gateway.query(as_user.clone(), None, list(1, "/")).await, Err(ErrorKind::Denied));
        assert_eq!(
            gateway.ask(Request::OpenSession { as_user, first: None, host: None }).await.unwrap_err(),
            ErrorKind::Denied
        );
    }
    assert_eq!(gateway.ask(Request::Tokens(tokens::Request::List)).await.unwrap_err(), ErrorKind::Denied);
    assert_eq!(gateway.add_token(2, Scope::S3).await, Err(ErrorKind::Denied));
    assert_eq!(gateway.query(by(token), None, list(1, "/")).await, Ok(()));
    // Nor does a token serve anybody but a gateway.
    assert_eq!(
        namenodes.session(Role::User, "eve").await.query(by(token), None, list(1, "/")).await,
        Err(ErrorKind::Denied)
    );
}

#[tokio::test]
async fn a_gateways_key_cannot_use_the_session_of_a_token_that_it_does_not_show() {
    let namenodes = Namenodes::start(|_| ());
    let (ada, eve) = (namenodes.session(Role::User, "ada").await, namenodes.session(Role::User, "eve").await);
    ada.begin(0, vec![private("/ada/work")], true).await.unwrap();
    let (key, eves) = (ada.add_token(1, Scope::S3).await.unwrap(), eve.add_token(2, Scope::S3).await.unwrap());
    let gateway = namenodes.gateway_with(key).await.unwrap();
    let removal = vec![Op::Confine { depth: 1 }, Op::Remove { path: path("/ada/work"), what: Removal::EmptyFolder }];
    for token in [None, Some(Token { proof: [0; 16], ..key }), Some(eves)] {
        // Sessions are numbered in order, so their ids are no secret.
        let thief = Session { id: gateway.id, token, ..namenodes.gateway() };
        assert_eq!(thief.begin(0, removal.clone(), true).await.unwrap_err(), ErrorKind::Denied);
        let allocate = Request::Allocate {
            txn: thief.txn(0),
            first: 0,
            count: 1,
            copies: 2,
            near: None,
            avoid: vec![],
            stored_bytes: 0,
            is_large: false,
            warrant: None,
            token,
        };
        assert_eq!(thief.ask(allocate).await.unwrap_err(), ErrorKind::Denied);
    }
    gateway.begin(0, removal, true).await.unwrap();
}

#[tokio::test]
async fn a_link_serves_only_to_read_below_its_path() {
    let namenodes = Namenodes::start(|_| ());
    let (ada, gateway) = (namenodes.session(Role::User, "ada").await, namenodes.gateway());
    let links = [("/a/shared/up", "../other"), ("/a/shared/far", "/a/other"), ("/a/shared/in/back", "../../shared/in")];
    let links = links.map(|(name, target)| Op::Symlink { target: target.into(), path: path(name) });
    let near = Op::Symlink { target: "/a/shared/in/../in".into(), path: path("/a/shared/near") };
    ada.begin(0, [&[private("/a/shared/in"), private("/a/other"), near][..], &links].concat(), true).await.unwrap();
    ada.begin(1, vec![Op::CreateSnapshot { name: "old".into() }], true).await.unwrap();
    let link =
        ada.add_token(1, Scope::Link { path: path("/a/shared"), is_folder: true, pinned_at: None }).await.unwrap();

    assert_eq!(gateway.query(by(link), None, list(2, "/a/shared/near")).await, Ok(()));
    let outside = ["/a", "/a/other", "/a/shared/up", "/a/shared/far", "/a/shared/in/back"].map(|it| list(2, it));
    let unconfined = [
        list(1, "/a/shared/up"),
        list(2, "/a/shared/up").split_off(1),
        [list(2, "/a/shared"), list(0, "/a/shared/up")].concat(),
    ];
    for step in outside.into_iter().chain(unconfined).chain([vec![Op::Confine { depth: 2 }, Op::ListSnapshots]]) {
        assert_eq!(gateway.query(by(link), None, step.clone()).await, Err(ErrorKind::Denied), "{step:?}");
    }
    assert_eq!(gateway.query(by(link), Some("old"), list(2, "/a/shared")).await, Err(ErrorKind::Denied));
    assert_eq!(namenodes.gateway_with(link).await.err(), Some(ErrorKind::Denied));
}

#[tokio::test]
async fn an_administrators_key_makes_no_administrator() {
    let namenodes = Namenodes::start(|_| ());
    namenodes.session(Role::User, "ada").await.begin(0, vec![private("/ada/work")], true).await.unwrap();
    let key = namenodes.session(Role::Admin, "admin").await.add_token(1, Scope::S3).await.unwrap();
    let gateway = namenodes.gateway_with(key).await.unwrap();
    assert_eq!(gateway.query(by(key), None, list(1, "/ada/work")).await, Err(ErrorKind::Denied));
    // The top folder is the administrator's, so its mode would allow some of these.
    let refused = [
        Op::Rename { from: path("/ada"), to: path("/stolen"), replace: false },
        Op::SetAttributes { path: path("/"), change: AttributeChange { mode: Some(0o777), ..Default::default() } },
        Op::Remove { path: path("/ada"), what: Removal::Tree },
        Op::CreateSnapshot { name: "s".into() },
        // It would give that mode to a file that exists.
        Op::Create { path: path("/f"), if_exists: pactfs_types::op::IfExists::Overwrite, mode: Some(0o666) },
        mkdir("/.pactfs/x"),
        mkdir("/.pactfs/uploads/ada"),
    ];
    for (seq, op) in (1..).zip(refused) {
        assert_eq!(
            gateway.begin(seq, vec![Op::Confine { depth: 1 }, op.clone()], true).await.unwrap_err(),
            ErrorKind::Denied,
            "{op:?}"
        );
    }
    gateway.begin(0, vec![Op::Confine { depth: 1 }, mkdir("/own")], true).await.unwrap();
}

#[tokio::test]
async fn nothing_commits_with_a_key_once_it_is_revoked_and_a_late_request_does_not_bring_it_back() {
    let namenodes = Namenodes::start(|_| ());
    let (ada, eve) = (namenodes.session(Role::User, "ada").await, namenodes.session(Role::User, "eve").await);
    let (key, other) = (ada.add_token(1, Scope::S3).await.unwrap(), ada.add_token(2, Scope::S3).await.unwrap());
    assert_eq!(
        (ada.add_token(1, Scope::S3).await, eve.add_token(1, Scope::S3).await),
        (Ok(key), Err(ErrorKind::Exists))
    );
    assert_eq!(eve.revoke(key).await.unwrap_err(), ErrorKind::NotFound);

    let (gateway, spared) = (namenodes.gateway_with(key).await.unwrap(), namenodes.gateway_with(other).await.unwrap());
    let making = vec![Op::Confine { depth: 1 }, mkdir("/a")];
    let Ok(Executed::Open { grant, .. }) = gateway.begin(0, making.clone(), false).await else { panic!() };
    ada.revoke(key).await.unwrap();
    assert_eq!(gateway.execute(0, Start::Granted(grant), vec![], true).await.unwrap_err(), ErrorKind::Expired);
    assert_eq!(ada.add_token(1, Scope::S3).await, Err(ErrorKind::Exists));
    assert_eq!(namenodes.gateway_with(key).await.err(), Some(ErrorKind::Denied));
    spared.begin(0, making, true).await.unwrap();
}

#[tokio::test]
async fn only_an_upload_that_has_been_idle_for_a_week_is_removed() {
    let namenodes = Namenodes::start(|config| config.expiry_pause = Duration::from_millis(20));
    let ada = namenodes.session(Role::User, "ada").await;
    ada.add_token(1, Scope::S3).await.unwrap();
    let idle_for = |name: &str, days: u64| {
        let mtime_ns = Some((Host::current().wall_clock() - Duration::from_secs(days * 86_400)).as_nanos() as i64);
        let path = tokens::uploads_folder().join("ada").unwrap().join(name).unwrap();
        let change = AttributeChange { mtime_ns, ..Default::default() };
        [private(&format!("{path}/part")), Op::SetAttributes { path, change }]
    };
    ada.begin(0, [idle_for("a-recent", 6), idle_for("b-abandoned", 8)].concat(), true).await.unwrap();
    while ada.query(None, None, list(0, "/.pactfs/uploads/ada/b-abandoned")).await.is_ok() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(ada.query(None, None, list(0, "/.pactfs/uploads/ada/a-recent")).await, Ok(()));
}
