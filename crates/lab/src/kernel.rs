//! What the kernel under a lab can do.

/// Whether this is that version of Linux or a later one. A test that needs a feature asks this, and not the mount: if
/// the mount wrongly refused the feature, the test would skip itself.
pub fn kernel_is_at_least(major: u32, minor: u32) -> bool {
    let Ok(release) = std::fs::read_to_string("/proc/sys/kernel/osrelease") else { return true };
    let numbers = release.split(|letter: char| !letter.is_ascii_digit()).take(2);
    numbers.map(|number| number.parse().unwrap_or(u32::MAX)).ge([major, minor])
}
