//! Restoring into or below a folder, such as the root, that keeps its own attributes. The saved folder's mode may be all that kept its files private.

use anyhow::{Result, ensure};
use pactfs_client::Client;
use pactfs_types::FsPath;
use pactfs_types::op::Detail;

use super::draft::draft_folder;
use crate::stored::rows::SavedStat;

const STICKY: u16 = 0o1000;

/// Whether the root is to get the attributes of `saved`. It fails if not, and the root is the more open of the two.
pub async fn takes_saved_attributes(client: &Client, from: &FsPath, saved: &SavedStat) -> Result<bool> {
    if from.is_root() && is_root_empty(client).await? {
        return Ok(true);
    }
    check_admits_no_more(client, &FsPath::root(), from, saved).await.map(|()| false)
}

/// But for the draft of a restore into it.
pub async fn is_root_empty(client: &Client) -> Result<bool> {
    let root = FsPath::root();
    let (draft, names) = (draft_folder(&root)?, client.list_page(&root, None, Detail::Names).await?.entries);
    Ok(names.iter().all(|it| Some(it.name.as_str()) == draft.name()))
}

pub async fn check_admits_no_more(client: &Client, folder: &FsPath, from: &FsPath, saved: &SavedStat) -> Result<()> {
    let SavedStat { owner, group, .. } = saved;
    // The advice gives nobody a bit that the folder lacks now.
    let now = client.stat(folder).await?;
    let mode = saved.acls.plain_mode(saved.mode) & (now.plain_mode() | !0o777);
    let without_acl = if now.acls.extend_mode() { format!("`pactfs setfacl -b {folder}`, ") } else { String::new() };
    ensure!(
        !admits_more_than(client, folder, saved).await?,
        "{folder} lets in users whom the point's {from} kept out. Restore to a new name, or first run \
         {without_acl}`pactfs chown {owner}:{group} {folder}` and `pactfs chmod {mode:o} {folder}`"
    );
    Ok(())
}

pub async fn admits_more_than(client: &Client, folder: &FsPath, saved: &SavedStat) -> Result<bool> {
    let now = client.stat(folder).await?;
    let has_new_owner = now.owner != saved.owner && now.owner != client.whoami().await?.name;
    if !has_new_owner && (now.mode, &now.group, &now.acls) == (saved.mode, &saved.group, &saved.acls) {
        return Ok(false);
    }
    // An ACL may give anybody what its mask allows.
    let has_new_group = now.group != saved.group || now.acls.extend_mode();
    Ok(admits_more(now.mode, saved.acls.plain_mode(saved.mode), has_new_owner, has_new_group))
}

fn admits_more(present: u16, saved: u16, has_new_owner: bool, has_new_group: bool) -> bool {
    let denied_to_some = !(saved & (saved >> 3));
    let gained = match (has_new_owner, has_new_group) {
        // An owner can change the mode.
        (true, _) => denied_to_some,
        // Members of one group may be in the other or not.
        (false, true) => (present | (present >> 3)) & denied_to_some,
        (false, false) => (present & !saved) | ((present & !saved) >> 3),
    };
    let frees_others_names = saved & !present & STICKY != 0 && present & 0o22 != 0;
    gained & 0o7 != 0 || frees_others_names
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_root_admits_more_by_its_owner_its_group_or_its_mode() {
        assert!(admits_more(0o755, 0o750, false, false));
        assert!(admits_more(0o750, 0o750, false, true));
        assert!(admits_more(0o700, 0o750, true, false));
        assert!(admits_more(0o770, 0o750, false, false));
        assert!(admits_more(0o770, 0o775, false, true));
        assert!(admits_more(0o775, 0o1775, false, false));
        assert!(!admits_more(0o755, 0o1777, false, false));
        assert!(!admits_more(0o750, 0o775, false, true));
        assert!(!admits_more(0o770, 0o777, true, true));
    }
}
