//! Finds the overlay file systems that have a layer on the mount.
//!
//! A mapping through an overlay uses the layer's pages, but `/proc/PID/maps` shows the overlay's device and its inode numbers. So every
//! mapping of such an overlay counts as one of the file in question.
//!
//! The kernel shows a layer's path as it was given. It is compared as text, since resolving it could wait for this very mount.

use std::path::Path;

use crate::fuse::DeviceNumber;

const LAYER_OPTIONS: [&str; 4] = ["lowerdir", "lowerdir+", "datadir+", "upperdir"];

/// Where the mount on `device` is, given the text of a `mountinfo`. The paths keep that file's escapes.
pub fn mount_points(mounts: &str, device: DeviceNumber) -> Vec<String> {
    let ours = mounts.lines().filter(|line| device_in(line) == Some(device));
    ours.filter_map(|line| line.split(' ').nth(4)).map(String::from).collect()
}

/// The devices of the overlays in a `mountinfo` that have a layer in one of these directories.
pub fn above(mounts: &str, directories: &[String]) -> Vec<DeviceNumber> {
    let is_ours = |layer: &str| directories.iter().any(|directory| Path::new(layer).starts_with(directory));
    let has_our_layer = |line: &&str| {
        let options = line.split_once(" - overlay ").and_then(|(_, rest)| rest.rsplit(' ').next());
        let mut options = options.unwrap_or_default().split(',').filter_map(|it| it.split_once('='));
        options.any(|(name, layers)| LAYER_OPTIONS.contains(&name) && layers.split(':').any(is_ours))
    };
    mounts.lines().filter(has_our_layer).filter_map(device_in).collect()
}

fn device_in(line: &str) -> Option<DeviceNumber> {
    let (major, minor) = line.split(' ').nth(2)?.split_once(':')?;
    Some(DeviceNumber(major.parse().ok()?, minor.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_overlay_with_a_layer_on_the_mount_counts() {
        let mounts = r"1 0 0:50 / /mnt/my\040data rw - fuse.catena catena rw
2 0 0:51 / /a rw shared:1 - overlay none ro,lowerdir=/empty:/mnt/my\040data/set,redirect_dir=on
3 0 0:52 / /b rw - overlay none rw,lowerdir=/mnt/my\040database,upperdir=/upper,workdir=/work
4 0 0:53 / /c rw - overlay none ro,lowerdir+=/empty,lowerdir+=/mnt/my\040data";
        let found = above(mounts, &mount_points(mounts, DeviceNumber(0, 50)));
        assert_eq!(found, [DeviceNumber(0, 51), DeviceNumber(0, 53)]);
    }
}
