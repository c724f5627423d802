//! Switches for trials, which are turned while a cluster runs.
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

static KNOBS: LazyLock<usize> = LazyLock::new(|| {
    use rustix::mm::{MapFlags, ProtFlags, mmap};
    let Ok(file) = std::fs::File::open("/tmp/catena-knobs") else { return 0 };
    unsafe { mmap(std::ptr::null_mut(), 4096, ProtFlags::READ, MapFlags::SHARED, &file, 0) }.map_or(0, |it| it as usize)
});

pub fn knob(index: usize) -> bool {
    *KNOBS != 0 && unsafe { &*(*KNOBS as *const AtomicU8).add(index) }.load(Relaxed) != 0
}
