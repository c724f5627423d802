//! Checks that the kernel's functions have the names by which the mount tells where a caller sleeps.
//!
//! Those names are no interface. If one has changed, a caller in that function would seem to be elsewhere. So the mount then
//! treats every caller's function as hidden, and refuses the calls that it cannot tell apart.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::sync::LazyLock;

/// No compiler can inline these away, since the kernel exports them or calls them through pointers.
const NAMES: [&str; 3] = ["fuse_direct_IO", "fuse_direct_io", "fuse_dentry_revalidate"];

static ARE_KNOWN: LazyLock<bool> = LazyLock::new(|| {
    // A kernel that lists no symbols shows no names for its threads either.
    let missing =
        File::open("/proc/kallsyms").and_then(|list| missing_from(BufReader::new(list))).unwrap_or_default();
    if !missing.is_empty() {
        tracing::warn!(
            "this kernel has no function {}, so some asynchronous and very long calls will be refused; upgrade Catena",
            missing.join(" or ")
        );
    }
    missing.is_empty()
});

/// Reading the kernel's symbols takes about 60 ms, for which no request should wait.
pub fn check_soon() {
    // Otherwise the first inspection does it.
    let _ = std::thread::Builder::new().name("symbols".into()).spawn(are_known);
}

pub fn are_known() -> bool {
    *ARE_KNOWN
}

/// Fails with [`io::ErrorKind::Unsupported`] unless [`are_known`].
pub fn check() -> io::Result<()> {
    if are_known() { Ok(()) } else { Err(io::ErrorKind::Unsupported.into()) }
}

/// An empty list, as in a container that masks it, proves nothing.
fn missing_from(symbols: impl BufRead) -> io::Result<Vec<&'static str>> {
    let mut missing = None;
    for line in symbols.lines() {
        let (line, missing) = (line?, missing.get_or_insert_with(|| NAMES.to_vec()));
        // A compiler can add a suffix, such as `.cold`.
        let name = line.split_whitespace().nth(2).and_then(|name| name.split('.').next());
        missing.retain(|&wanted| Some(wanted) != name);
        if missing.is_empty() {
            break;
        }
    }
    Ok(missing.unwrap_or_default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_renamed_function_is_missing() {
        let symbols = "0 t fuse_direct_IO.cfi\t[fuse]\n0 T fuse_direct_io\n0 t fuse_dentry_revalidate2\n";
        assert_eq!(missing_from(symbols.as_bytes()).unwrap(), ["fuse_dentry_revalidate"]);
        assert!(missing_from(io::empty()).unwrap().is_empty());
    }
}
