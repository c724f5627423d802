//! A listing ends, and returns once each entry that nobody touches, whatever happens to the directory meanwhile.

use std::collections::BTreeMap;
use std::fs;

use catena_lab::{Kind, Options, ScratchLab};

/// More than twice what the mount fetches from meta at once.
const FILES: usize = 2200;

#[test]
fn a_listing_ends_although_its_entries_are_renamed_and_meta_fails_over() {
    let options = Options { servers: Some(3), drives: Some(1), ..Options::default() };
    let lab = ScratchLab::up(env!("CARGO_BIN_EXE_catena"), &options).unwrap();
    let root = &lab.directory().mount(0);
    std::thread::scope(|scope| {
        for first in 0..4 {
            let create = |number| drop(fs::File::create(root.join(format!("{number}"))).unwrap());
            scope.spawn(move || (first..FILES).step_by(4).for_each(create));
        }
    });
    let mut seen = BTreeMap::<String, usize>::new();
    for (position, entry) in fs::read_dir(root).unwrap().take(2 * FILES).enumerate() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        if position == 100 {
            lab.restart(Kind::Meta.node(0)).unwrap();
        }
        if position % 16 == 0 {
            fs::rename(root.join(&name), root.join(format!("{name}.done"))).unwrap();
        }
        *seen.entry(name).or_default() += 1;
    }
    assert_eq!(seen.values().sum::<usize>(), FILES);
    assert!((0..FILES).all(|number| seen.get(&number.to_string()) == Some(&1)));
    assert_eq!(fs::read_dir(root).unwrap().count(), FILES);
}
