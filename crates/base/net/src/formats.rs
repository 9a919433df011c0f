//! Version negotiation: the [formats](pactfs_types::format) that this process offers its peers, and the one that it
//! knows to be in force.
//!
//! Each format is a protocol of its own in the TLS handshake (ALPN), so agreeing on the newest that both ends know costs
//! no round trip. One more protocol, which never changes, only has a node say what it is: see [`About`].
//!
//! A process belongs to one cluster, and its format in force only ever rises, so that is kept in a static.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Arc, LazyLock, Weak};

use pactfs_types::{Format, Formats, Identity, Role};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

/// For tests: the process knows no newer format than this on a disk, as an earlier release would. It speaks as ever.
const NEWEST_VARIABLE: &str = "PACTFS_NEWEST_FORMAT";

static KNOWN: LazyLock<Formats> = LazyLock::new(|| {
    let newest = std::env::var(NEWEST_VARIABLE).ok().and_then(|text| text.parse().ok()).map(Format);
    let newest = newest.filter(|&newest| Formats::KNOWN.contains(newest));
    Formats { newest: newest.unwrap_or(Formats::KNOWN.newest), ..Formats::KNOWN }
});
static IN_FORCE: AtomicU16 = AtomicU16::new(Format::FIRST.0);
static OTHER_PROGRAMS: Mutex<Vec<Weak<Format>>> = Mutex::new(Vec::new());
static ASKED_BY_ADMIN: Notify = Notify::const_new();

/// What any node tells any peer, whatever formats the two know. Fields may be added at its end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct About {
    pub release: String,
    pub known: Formats,
    /// As far as the node has heard. If it has a data folder, that says so too.
    pub in_force: Format,
}

/// The formats that this process reads and writes on a disk.
pub fn known() -> Formats {
    *KNOWN
}

/// The newest format that this process knows its cluster to have finalized. Whatever it stores must be in this.
pub fn in_force() -> Format {
    Format(IN_FORCE.load(Ordering::Relaxed))
}

/// Call this only on proof that `format` has been finalized, and after marking the node's data folder with it.
pub fn raise_in_force(format: Format) {
    IN_FORCE.fetch_max(format.0, Ordering::Relaxed);
}

/// Waits until an administrator asks for this node's [`About`], as `admin upgrade` does. It misses no asking.
pub async fn asked_by_admin() {
    ASKED_BY_ADMIN.notified().await;
}

/// For as long as this is kept, the node's [`About`] claims no format that another of its processes does not know.
pub struct OlderProgram {
    _newest: Arc<Format>,
}

pub fn answer_for(newest: Format) -> OlderProgram {
    let _newest = Arc::new(newest);
    OTHER_PROGRAMS.lock().push(Arc::downgrade(&_newest));
    OlderProgram { _newest }
}

pub(crate) fn about(asker: &Identity) -> About {
    if asker.role == Role::Admin {
        ASKED_BY_ADMIN.notify_one();
    }
    let newest = OTHER_PROGRAMS.lock().iter().filter_map(Weak::upgrade).fold(known().newest, |all, it| all.min(*it));
    About { release: env!("CARGO_PKG_VERSION").to_owned(), known: Formats { newest, ..known() }, in_force: in_force() }
}

pub(crate) fn protocol_name(format: Format) -> Vec<u8> {
    format!("pactfs-format/{format}").into_bytes()
}

/// The same, for a caller that would [move to a Unix socket](crate::local). Only this release's own format is offered so.
pub(crate) fn local_protocol_name() -> Vec<u8> {
    format!("pactfs-local/{}", Formats::SPOKEN.newest).into_bytes()
}

pub(crate) fn of_protocol(name: &[u8]) -> Option<Format> {
    let local = (name == local_protocol_name()).then_some(Formats::SPOKEN.newest);
    local.or_else(|| Formats::SPOKEN.newest_first().find(|&format| protocol_name(format) == name))
}

/// Whether `peer` is a node that might not understand what the cluster now stores. Clients store nothing themselves,
/// and are served in any format that we speak.
pub(crate) fn is_outdated(peer: &Identity, agreed: Format) -> bool {
    static LOGGED: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());
    let is_outdated = agreed < in_force() && peer.role.serves();
    if is_outdated && LOGGED.lock().insert(peer.name.clone()) {
        tracing::warn!(node = peer.name, knows = %agreed, in_force = %in_force(), "refusing a node that needs upgrading");
    }
    is_outdated
}
