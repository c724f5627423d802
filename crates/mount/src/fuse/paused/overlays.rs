//! Finds the overlay file systems that may have a layer on the mount.
//!
//! A mapping or a `sendfile` through an overlay uses the layer's pages, but `/proc` shows the overlay's device. The kernel shows a
//! layer's path only as it was given, perhaps relative, through a symbolic link or in another namespace. So no overlay is ruled out:
//!
//! - A file of any overlay counts if it has the inode number in question, which an overlay takes from the layer.
//! - Every file counts if a layer's path, as text, lies on the mount. With `metacopy` or data layers, the number is another file's.

use std::collections::BTreeMap;
use std::path::Path;

use rustix::fs::{FileType, Statx};

use crate::fuse::DeviceNumber;

const LAYER_OPTIONS: [&str; 4] = ["lowerdir", "lowerdir+", "datadir+", "upperdir"];
/// With `xino`, up to this many top bits of an inode number tell the layers' file systems apart.
const MAX_LAYER_BITS: u32 = 10;

#[derive(Clone, Default)]
pub struct Overlays {
    /// By device, whether the path of a layer lies on the mount.
    is_named: BTreeMap<DeviceNumber, bool>,
    /// By the IDs of their mounts.
    devices: BTreeMap<u64, DeviceNumber>,
}

impl Overlays {
    /// Adds those in a `mountinfo`. The mount is at `its_points` in that namespace, and at `own_points` in this process's.
    ///
    /// Returns whether there is any but a root with no layer's path on the mount, which nearly every container has.
    pub fn add(&mut self, mounts: &str, its_points: &[String], own_points: &[String]) -> bool {
        let mut add = |line: &str| {
            let options = line.split_once(" - overlay ")?.1.rsplit(' ').next()?;
            // A container's root is put together outside it, where its own paths mean something else.
            let is_root = line.split(' ').nth(4) == Some("/");
            let inside = if is_root { &[] } else { its_points };
            let is_ours = |layer: &str| {
                inside.iter().chain(own_points).any(|point| Path::new(layer).starts_with(point))
            };
            let mut options = options.split(',').filter_map(|it| it.split_once('='));
            let is_named =
                options.any(|(name, layers)| LAYER_OPTIONS.contains(&name) && layers.split(':').any(is_ours));
            let device = device_in(line)?;
            *self.is_named.entry(device).or_default() |= is_named;
            self.devices.insert(line.split(' ').next()?.parse().ok()?, device);
            Some(is_named || !is_root)
        };
        mounts.lines().filter(|line| add(line) == Some(true)).count() > 0
    }

    /// The device that `/proc/PID/maps` would show for the file. For `statx`, an overlay makes up another for each layer.
    pub fn device_of(&self, file: &Statx) -> DeviceNumber {
        let is_regular = FileType::from_raw_mode(file.stx_mode.into()) == FileType::RegularFile;
        let overlay = self.devices.get(&file.stx_mnt_id).filter(|_| is_regular);
        overlay.copied().unwrap_or(DeviceNumber(file.stx_dev_major, file.stx_dev_minor))
    }

    /// Whether this is an overlay's file that may be a wanted one of the mount.
    pub fn may_show(&self, device: DeviceNumber, inode: u64, is_wanted: impl Fn(u64) -> bool) -> bool {
        let has_number = || (0..=MAX_LAYER_BITS).any(|bits| is_wanted(inode & u64::MAX >> bits));
        self.is_named.get(&device).is_some_and(|&is_named| is_named || has_number())
    }
}

/// Where the mount on `device` is, given the text of a `mountinfo`. The paths keep that file's escapes.
pub fn mount_points(mounts: &str, device: DeviceNumber) -> Vec<String> {
    let ours = mounts.lines().filter(|line| device_in(line) == Some(device));
    ours.filter_map(|line| line.split(' ').nth(4)).map(String::from).collect()
}

fn device_in(line: &str) -> Option<DeviceNumber> {
    let (major, minor) = line.split(' ').nth(2)?.split_once(':')?;
    Some(DeviceNumber(major.parse().ok()?, minor.parse().ok()?))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The minor numbers of the overlays in which every file counts.
    fn named(mounts: &str, its_points: &[String], own_points: &[String]) -> Vec<u32> {
        let mut overlays = Overlays::default();
        overlays.add(mounts, its_points, own_points);
        (0..100).filter(|&minor| overlays.may_show(DeviceNumber(0, minor), 7, |_| false)).collect()
    }

    #[test]
    fn every_file_counts_only_in_an_overlay_with_a_layer_on_the_mount() {
        let mounts = r"1 0 0:50 / /mnt/my\040data rw - fuse.catena catena rw
2 0 0:51 / /a rw shared:1 - overlay none ro,lowerdir=/empty:/mnt/my\040data/set,redirect_dir=on
3 0 0:52 / /b rw - overlay none rw,lowerdir=/mnt/my\040database,upperdir=/upper,workdir=/work
4 0 0:53 / /c rw - overlay none ro,lowerdir+=/empty,lowerdir+=/mnt/my\040data";
        assert_eq!(named(mounts, &mount_points(mounts, DeviceNumber(0, 50)), &[]), [51, 53]);
    }

    #[test]
    fn a_containers_root_is_judged_by_the_hosts_paths() {
        let (mounts, data) =
            ("1 0 0:51 / / rw - overlay overlay rw,lowerdir=/data/docker/layer", ["/data".into()]);
        assert_eq!(named(mounts, &data, &["/catena".into()]), [0; 0]);
        assert_eq!(named(mounts, &[], &data), [51]);
    }

    #[test]
    fn in_any_other_overlay_a_file_counts_by_its_number() {
        let (mut overlays, wanted) = (Overlays::default(), 3 << 48 | 7);
        overlays.add("1 0 0:51 / / rw - overlay overlay rw,lowerdir=l/A:l/B", &[], &[]);
        let counts = [wanted, 1 << 63 | wanted, 499 << 55 | wanted, 7, wanted + 1]
            .map(|shown| overlays.may_show(DeviceNumber(0, 51), shown, |inode| inode == wanted));
        assert_eq!(counts, [true, true, true, false, false]);
    }
}
