//! Builds the library that `catena run` preloads, so that the program can carry it, and still be one file.
//!
//! Stable Cargo cannot depend on a shared library, so this runs Cargo again.

use std::path::PathBuf;
use std::process::Command;

fn main() {
    let variable = |name| std::env::var_os(name).expect("Cargo sets this");
    let (directory, target) = (PathBuf::from(variable("OUT_DIR")), variable("TARGET"));
    let status = Command::new(variable("CARGO"))
        .args(["rustc", "--frozen", "--package=catena-preload", "--profile=preload"])
        .args(["--features=standalone", "--crate-type=cdylib", "--target"])
        .arg(&target)
        // Linking libc would tie the symbols to this machine's versions of them. libdl brings libc with it at run time, has
        // `dlsym` before glibc 2.34, and is a name that musl takes for its own.
        .args(["--", "-Clink-arg=-Wl,--no-as-needed,-l:libdl.so.2", "-Cforce-unwind-tables"])
        .env("CARGO_TARGET_DIR", &directory)
        .env("CARGO_BUILD_BUILD_DIR", &directory)
        .env_remove("RUSTC_WRAPPER")
        .env_remove("RUSTC_WORKSPACE_WRAPPER")
        .status();
    assert!(status.is_ok_and(|status| status.success()), "cannot build catena-preload");
    let library = directory.join(target).join("preload/libcatena_preload.so");
    println!("cargo::rustc-env=PRELOADED_LIBRARY={}", library.display());
    for source in ["../preload", "../bypass", "../../Cargo.toml", "../../Cargo.lock"] {
        println!("cargo::rerun-if-changed={source}");
    }
}
