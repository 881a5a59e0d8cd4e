//! Whether nodes refuse a version for where its files lie, if they have this command's settings.

use lakepin_version::{Index, Resolution, Root, WantedSnapshot, resolve};

/// Why they refuse the version with this `root`.
pub fn of_root(index: &Index, root: &Root) -> Option<String> {
    let confines = match index.table.storage.confines() {
        Ok(confines) => confines?,
        Err(doubt) => return Some(doubt.to_string()),
    };
    root.folders.examples().find_map(|file| confines.objection_to(file))
}

/// Why they refuse the version of the tag `name`. One that is lost gets built again.
pub async fn of_tag(index: &Index, name: &str) -> anyhow::Result<Option<String>> {
    let Resolution::Root(entry) = resolve(index, &WantedSnapshot::Ref(name.to_owned())).await?
    else {
        return Ok(None);
    };
    match index.store.run(|reads| Root::open(reads, entry.root)).await {
        Err(error) if error.is_loss() => Ok(None),
        root => Ok(of_root(index, &root?)),
    }
}
