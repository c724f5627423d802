//! What differs between the kernels that `make test-kernels` runs.

use std::fs::{self, File};

use catena_mount::SharedMappings;
use memmap2::MmapOptions;

use crate::lab;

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
