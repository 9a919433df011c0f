//! Rights to what has been removed. The cluster knows it no more, so the mount goes by the stat that it has kept.

use fuser::Errno;
use pactfs_types::op::{AttributeChange, Rights};

use crate::fault::{FuseError, Result};
use crate::nodes::Node;
use crate::tenants::Tenant;

const REFUSED: FuseError = FuseError(Errno::EACCES);

pub async fn check_rights(tenant: &Tenant, node: &Node, Rights { read, write, execute, own }: Rights) -> Result<()> {
    // A transaction holds what it has removed, so the cluster checks each use of that.
    let Some(client) = &tenant.client else { return Ok(()) };
    let user = client.whoami().await?;
    let (stat, access) = (&node.state.lock().stat, 4 * u16::from(read) + 2 * u16::from(write) + u16::from(execute));
    let owns = user.superuser || user.name == stat.owner;
    if (owns || !own) && stat.permissions().allow(&user, access) { Ok(()) } else { Err(REFUSED) }
}

pub async fn check_change(tenant: &Tenant, node: &Node, change: &AttributeChange, takes_owner: bool) -> Result<()> {
    if let Some(client) = tenant.client.as_ref().filter(|_| change.owner.is_some() || change.group.is_some()) {
        let user = client.whoami().await?;
        if !user.superuser && (change.owner.is_some() || change.group.iter().any(|group| !user.is_in(group))) {
            return Err(REFUSED);
        }
    }
    let writes = node.state.lock().files.iter().any(|it| it.access.write && it.grip.tenant.number == tenant.number);
    match check_rights(tenant, node, Rights { own: true, ..Rights::default() }).await {
        Err(REFUSED) if !takes_owner => {
            check_rights(tenant, node, Rights { write: !writes, ..Rights::default() }).await
        }
        checked => checked,
    }
}
