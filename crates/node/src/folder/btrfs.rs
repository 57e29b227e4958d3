//! Telling btrfs file systems apart. Their subvolumes may have the same names, and always have the same first ids.

use std::{
    fs,
    path::{Path, PathBuf},
};

/// Whether `planned`, a source in `/etc/fstab`, is known to name another file system than the mounted one that has
/// `device`. `system` is the folder that has `sys` and `dev`.
pub(super) fn is_another(system: &Path, planned: &Path, device: &Path) -> bool {
    let Some(mounted) = file_system_of(system, device) else { return false };
    let planned = planned.to_string_lossy().replace('"', "");
    let has = |device: &Path| file_system_of(system, device).as_ref() == Some(&mounted);
    match planned.split_once('=').filter(|_| !planned.starts_with('/')) {
        Some(("UUID", id)) => mounted.file_name().is_some_and(|own| !own.eq_ignore_ascii_case(id)),
        Some(("LABEL", label)) => line(&mounted.join("label")).is_some_and(|own| own != label),
        Some((tag, value)) => {
            let link = format!("/dev/disk/by-{}/{}", tag.to_lowercase(), value.replace(' ', "\\x20"));
            system.join("dev/disk").exists() && !has(link.as_ref())
        }
        None => !has(planned.as_ref()) && !is_image_of(&mounted, planned.as_ref()),
    }
}

/// The kernel's folder for the mounted file system that has this device. It is named by the UUID.
fn file_system_of(system: &Path, device: &Path) -> Option<PathBuf> {
    let real = system.join(device.strip_prefix("/").ok()?).canonicalize().ok()?;
    let listed = Path::new("devices").join(real.file_name()?);
    let mut all = fs::read_dir(system.join("sys/fs/btrfs")).ok()?.flatten().map(|it| it.path());
    all.find(|it| it.join(&listed).exists())
}

/// Whether one of the file system's devices is a loop device over `file`.
fn is_image_of(file_system: &Path, file: &Path) -> bool {
    let file = file.canonicalize().unwrap_or_else(|_| file.into());
    let mut devices = fs::read_dir(file_system.join("devices")).into_iter().flatten().flatten();
    devices.any(|it| line(&it.path().join("loop/backing_file")).is_some_and(|own| Path::new(&own) == file))
}

fn line(file: &Path) -> Option<String> {
    Some(fs::read_to_string(file).ok()?.trim_end_matches('\n').to_owned())
}
