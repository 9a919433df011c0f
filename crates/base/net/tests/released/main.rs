//! Keys that release 0.1.0 wrote keep their groups, and its revocations stay in force.

use std::sync::Arc;
use std::time::Duration;

use pactfs_host::{Host, Network};
use pactfs_net::{Authority, Call, CallError, Channel, Credentials, Reply, TlsNetwork, serve};
use pactfs_types::wire::Protocol;
use pactfs_types::{Identity, KeyGeneration, Reign, Role};

#[derive(serde::Deserialize)]
struct Keys {
    revoked: Credentials,
    reissued: Credentials,
    node: Credentials,
    authority: Authority,
}

struct WhoAmI;

impl Protocol for WhoAmI {
    type Request = ();
    type Response = Identity;
}

fn keys() -> Keys {
    toml::from_str(include_str!("keys.toml")).unwrap()
}

fn ada() -> Identity {
    // As the recorded list of revoked keys has it.
    let list_generation = Some(1_799_410_918);
    Identity { groups: vec!["lab".into(), "staff".into()], list_generation, ..Identity::new(Role::User, "ada") }
}

async fn seen_by(node: &Credentials, caller: &Credentials) -> Result<Identity, CallError> {
    let (host, listener) = (Host::current(), TlsNetwork::new(node).unwrap().listen("127.0.0.1:0").unwrap());
    let network: Arc<dyn Network> = Arc::new(TlsNetwork::new(caller).unwrap());
    let channel = Channel::<WhoAmI>::new(&host, &network, listener.addr(), Role::Datanode);
    let _server = serve(&host, listener, async |call: Call<WhoAmI>| Reply::new((*call.peer).clone()));
    channel.call(&(), Duration::from_secs(60)).await
}

#[tokio::test]
async fn a_released_key_keeps_its_groups_and_a_revoked_one_stays_out() {
    let keys = keys();
    assert_eq!(seen_by(&keys.node, &keys.reissued).await, Ok(ada()));
    assert_eq!(seen_by(&keys.node, &keys.revoked).await, Err(CallError::Closed));
}

/// Each kind of revocation has an attribute of its own, and neither is the one that holds the groups.
#[tokio::test]
async fn a_key_states_its_groups_and_both_its_generations() {
    let Keys { mut authority, node, .. } = keys();
    let registered = Identity { generation: KeyGeneration { reign: Reign(7), number: 2 }, ..ada() };
    let key = authority.issue(&registered).unwrap();
    assert_eq!(seen_by(&node, &key).await, Ok(registered.clone()));

    authority.revoke(&registered).unwrap();
    let node = authority.issue(&Identity::new(Role::Datanode, "dn1")).unwrap();
    assert_eq!(seen_by(&node, &key).await, Err(CallError::Closed));
}
