//! What differs between the kernels that `make test-kernels` runs.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use catena_mount::SharedMappings;
use memmap2::MmapOptions;

use crate::page_cache::map;
use crate::{lab, open};

#[test]
fn a_file_can_be_mapped_privately_on_any_kernel_and_shared_where_the_probe_says_so() {
    let (_lab, here, there) = lab();
    fs::write(&there, "old").unwrap();
    let (file, options) = (File::open(here).unwrap(), MmapOptions::new());
    // SAFETY: nobody changes the file.
    let (private, shared) = unsafe { (options.map_copy_read_only(&file), options.map(&file)) };
    assert_eq!(&private.unwrap()[..], b"old");
    let expected = match SharedMappings::of_this_kernel().unwrap() {
        SharedMappings::Work => Ok(b"old".to_vec()),
        SharedMappings::Refused | SharedMappings::Broken => Err(Some(libc::ENODEV)),
    };
    assert_eq!(shared.map(|mapping| mapping.to_vec()).map_err(|error| error.raw_os_error()), expected);
}

/// Before Linux 6.16, `munmap` does not wait for the answers to its write-backs.
#[test]
fn another_host_reads_the_stores_to_an_old_file_once_munmap_has_returned() {
    let (_lab, here, there) = lab();
    for name in (0..5).map(|number| number.to_string()) {
        let [here, there] = [&here, &there].map(|path| path.with_extension(&name));
        fs::write(&there, "old").unwrap();
        open(&there).set_modified(std::time::UNIX_EPOCH).unwrap();
        let Some(mut mapping) = map(&open(&here)) else { return };
        let (reader, mut found) = (File::open(&there).unwrap(), [0; 3]);
        mapping[0] = b'n';
        reader.read_exact_at(&mut found, 0).unwrap();
        mapping[1..].copy_from_slice(b"ew");
        drop(mapping);
        reader.read_exact_at(&mut found, 0).unwrap();
        assert_eq!(&found, b"new");
    }
}
