//! Telling a new disk from the mount point of a disk that hasn't come. Both are empty, but they are mounted differently.

use std::path::Path;

use serde::{Deserialize, Serialize};

/// Where a store's files are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    /// The real path of their folder.
    pub folder: String,
    /// The nearest mount point at or above that.
    pub mount: String,
    /// The folder's path within its file system. A container or a service manager that binds the folder doesn't change it.
    /// It starts with `/` only on the system's own disk.
    pub within: String,
}

impl Site {
    /// Whether this is the same folder as `earlier`, on the file system that that one's disk was mounted on.
    pub fn lacks_the_disk_of(&self, earlier: &Self) -> bool {
        let is_mounted_higher =
            self.mount != earlier.mount && Path::new(&earlier.mount).starts_with(&self.mount);
        let [now, then] = [self, earlier].map(|site| Path::new(site.within.trim_start_matches('/')));
        // On any other disk, a deeper folder is a new disk that is bound here.
        let lies_deeper = self.within.starts_with('/') && now.ends_with(then);
        self.folder == earlier.folder && now != then && (is_mounted_higher || lies_deeper)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_folder_on_the_file_system_below_lacks_its_disk() {
        let site = |folder: &str, mount: &str, within: &str| Site {
            folder: folder.into(),
            mount: mount.into(),
            within: within.into(),
        };
        let (disk, root) = (site("/data/n/e", "/data", "n/e"), site("/data/n/e", "/", "/data/n/e"));
        let bound = |within| site("/data/n/e", "/data/n", within);
        for (now, earlier, lacks_it) in [
            (&root, &disk, true),
            (&root, &site("/data/n/e", "/data", "subvolume/n/e"), true),
            (&bound("/data/n/e"), &bound("n/e"), true),
            (&bound("/mnt/disk/e"), &bound("e"), true),
            (&bound("subvolume/e"), &bound("e"), false),
            (&root, &bound("/data/n/e"), false),
            (&disk, &disk, false),
            (&disk, &root, false),
            (&bound("n/e"), &disk, false),
            (&bound("/claim-2/e"), &bound("/claim-1/e"), false),
            (&site("/other/n/e", "/", "/other/n/e"), &disk, false),
        ] {
            assert_eq!(now.lacks_the_disk_of(earlier), lacks_it, "{now:?} after {earlier:?}");
        }
    }
}
