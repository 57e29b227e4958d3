//! Telling a new disk from the mount point of a disk that hasn't come. Both are empty, but they are mounted differently.

use std::path::Path;

use serde::{Deserialize, Serialize};

/// Where a store's files are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    /// The real path of their folder. For a link on a disk other than the system's, a store gives the catalog the link's.
    pub folder: String,
    /// The nearest mount point at or above its real path. A folder that is bound onto itself is none.
    pub mount: String,
    /// The folder's path within its file system. A container or a service manager that binds the folder doesn't change it.
    /// It starts with `/` only on the system's own disk.
    pub within: String,
}

impl Site {
    /// Whether this is the same folder as `earlier`, on the file system that that one's disk was mounted on.
    /// `is_new` says that the folder lacks the earlier store's identity, so that its files were not moved here.
    pub fn lacks_the_disk_of(&self, earlier: &Self, is_new: bool) -> bool {
        let is_mounted_higher =
            self.mount != earlier.mount && Path::new(&earlier.mount).starts_with(&self.mount);
        let (now, then) = (self.path(), earlier.path());
        // A folder with the store's own files, which never had a disk, was moved on purpose.
        let may_have_had_one = is_new || !earlier.is_on_the_systems_disk();
        // On any other disk, a deeper folder may be a new disk that is bound here.
        let lies_deeper = self.is_on_the_systems_disk() && now.ends_with(then) && may_have_had_one;
        self.folder == earlier.folder && now != then && (is_mounted_higher || lies_deeper)
    }

    /// Whether this is the same folder as `earlier`, deeper in a file system or newly on the system's. In a container, that is how the mount point of an
    /// absent disk looks, and also a folder of a new disk.
    pub fn may_lack_the_disk_of(&self, earlier: &Self) -> bool {
        let [now, then] = [self, earlier].map(|site| site.path().components().count());
        let has_left_its_disk = self.is_on_the_systems_disk() && !earlier.is_on_the_systems_disk();
        let is_same_place = self.folder == earlier.folder && self.mount == earlier.mount;
        is_same_place && self.path() != earlier.path() && (now > then || has_left_its_disk)
    }

    /// Whether this is the same folder as `earlier`, on a disk that has since been mounted over that.
    pub fn covers(&self, earlier: &Self) -> bool {
        let is_mounted_lower =
            self.mount != earlier.mount && Path::new(&self.mount).starts_with(&earlier.mount);
        self.folder == earlier.folder && is_mounted_lower && self.path() != earlier.path()
    }

    fn path(&self) -> &Path {
        Path::new(self.within.trim_start_matches('/'))
    }

    /// Whether it is on the one disk that can't be absent.
    pub fn is_on_the_systems_disk(&self) -> bool {
        self.within.starts_with('/')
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
            for is_new in [false, true] {
                assert_eq!(now.lacks_the_disk_of(earlier, is_new), lacks_it, "{now:?} after {earlier:?}");
            }
        }
        let is_refused = |is_new| bound("/big/v/e").lacks_the_disk_of(&bound("/v/e"), is_new);
        assert_eq!([false, true].map(is_refused), [false, true], "a volume is moved with its files");
        for (now, earlier, may_lack_it) in [
            ("disk/e", "e", true),
            ("mnt/disk/v/e", "subvolume/v/e", true),
            ("/mnt/e", "a/subvolume/e", true),
            ("/claim-2/e", "/claim-1/e", false),
            ("claim-2/e", "claim-1/e", false),
            ("e", "subvolume/e", false),
        ] {
            assert_eq!(
                bound(now).may_lack_the_disk_of(&bound(earlier)),
                may_lack_it,
                "{now:?} after {earlier:?}"
            );
        }
    }
}
