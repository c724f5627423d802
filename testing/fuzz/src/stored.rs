//! The embedded store's journal, a volume's log, and backups.

// Neither is public, and neither needs more of its crate than `Batch`.
#[allow(dead_code, reason = "only the reader is fuzzed")]
#[path = "../../../crates/catena/src/backup/file.rs"]
mod backup_file;
#[allow(dead_code, reason = "only the reader is fuzzed")]
#[path = "../../../crates/store/src/journal.rs"]
mod journal;

use std::os::unix::fs::FileExt;
use std::sync::LazyLock;

use catena_meta::decisions::{Change, Reader};
use catena_meta::restore::Image;

use self::backup_file::Part;
use crate::scratch;
use crate::source::{Edit, Source};

/// Separates the pages of a journal, and the parts of a backup.
const BREAK: u8 = 0xf5;

pub fn store_journal(input: &[u8]) {
    static FILE: LazyLock<std::fs::File> =
        LazyLock::new(|| std::fs::File::create(scratch("journal")).unwrap());
    FILE.set_len(0).and_then(|()| FILE.set_len(1 << 20)).unwrap();
    for (page, bytes) in [0, 1, 2, 255].into_iter().zip(input.split(|&byte| byte == BREAK)) {
        FILE.write_all_at(bytes, page * 4096).unwrap();
    }
    if let Ok(journal) = journal::Journal::recover(&scratch("journal"), 1) {
        let mut all = catena_store::Batch::default();
        journal.entries().iter().for_each(|entry| all.append(entry.batch.clone()));
    }
}

pub fn meta_log(input: &[u8]) {
    static REAL: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| crate::volume::play(&[]));
    let (mut source, mut segments) = (Source::new(input), REAL.clone());
    (1..6).for_each(|inode| source.learn("InodeId", inode));
    while let Some((which, change, edit)) = source.next::<(u8, Option<Change>, Option<Edit>)>() {
        let segment = &mut segments[usize::from(which) % REAL.len()];
        segment.extend(change.iter().flat_map(|change| postcard::to_stdvec(change).unwrap()));
        edit.inspect(|edit| edit.apply(segment));
    }
    let mut reader = Reader::default();
    if segments.iter().all(|segment| reader.read(segment).is_ok()) {
        let (tree, mut log) = reader.into_writer(1);
        (0..4).for_each(|_| drop(log.write(Default::default(), &tree)));
    }
}

pub fn backup(input: &[u8]) {
    let mut file = b"catena-backup 1\n".to_vec();
    let mut parts = input.split(|&byte| byte == BREAK);
    let unframed = parts.next_back().unwrap_or_default();
    for part in parts {
        file.extend([&(part.len() as u32).to_le_bytes(), &[0; 4], part].concat());
    }
    std::fs::write(scratch("backup"), [&file, unframed].concat()).unwrap();
    let mut image = Image::default();
    let _ = backup_file::read(&scratch("backup"), |part| match part {
        Part::Volume(_, page) => image.add(&page),
        Part::Table(_, records) => catena_manager::decode(&records).map(drop),
        Part::End => Ok(()),
    });
}
