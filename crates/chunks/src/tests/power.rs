//! A disk that records what is done to it, and a model of what a crash may leave of that.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::{fs, io};

use bytes::Bytes;
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::SmallRng;

use crate::disk::sector::SECTOR_BYTES;
use crate::disk::{Disk, Mutation, RealDisk};

#[derive(Clone, Debug)]
pub enum Event {
    Create(String),
    Remove(String),
    Rename(String, String),
    SyncDirectory,
    Edit(String, Edit),
    Sync(String),
}

#[derive(Clone, Debug)]
pub enum Edit {
    Write(usize, Bytes),
    SetLength(usize),
    Extend(usize),
    Zero(usize, usize),
}

#[derive(Debug, Default)]
pub struct Recorder {
    pub events: Mutex<Vec<Event>>,
    /// This one event, counting from zero, fails. Later ones would succeed.
    pub fail_at: Mutex<Option<usize>>,
}

impl Disk for Recorder {
    fn apply(&self, path: &Path, mutation: Mutation<'_>) -> io::Result<()> {
        let name_of = |path: &Path| path.file_name().unwrap().to_str().unwrap().to_owned();
        let name = name_of(path);
        let event = match &mutation {
            Mutation::Create => Event::Create(name),
            Mutation::Remove => Event::Remove(name),
            Mutation::Rename { to } => Event::Rename(name, name_of(to)),
            Mutation::SyncDirectory => Event::SyncDirectory,
            Mutation::Write { offset, bytes, .. } => {
                Event::Edit(name, Edit::Write(*offset as usize, Bytes::copy_from_slice(bytes)))
            }
            Mutation::SetLength { length, .. } => Event::Edit(name, Edit::SetLength(*length as usize)),
            Mutation::Allocate { range, .. } => Event::Edit(name, Edit::Extend(range.end as usize)),
            Mutation::Reserve { .. } => Event::Edit(name, Edit::Extend(0)),
            Mutation::Punch { range, .. } => {
                Event::Edit(name, Edit::Zero(range.start as usize, range.end as usize))
            }
            Mutation::Sync { .. } => Event::Sync(name),
        };
        let mut events = self.events.lock();
        if self.fail_at.lock().take_if(|at| *at == events.len()).is_some() {
            return Err(io::Error::other("injected"));
        }
        if !matches!(event, Event::Sync(_) | Event::SyncDirectory) {
            RealDisk.apply(path, mutation)?;
        }
        events.push(event);
        Ok(())
    }
}

#[derive(Clone, Default)]
struct Inode {
    synced: Vec<u8>,
    unsynced: Vec<Edit>,
}

impl Inode {
    /// Applies the unsynced edits, or those sectors of them that `survives` picks.
    fn settle(&mut self, mut survives: impl FnMut() -> bool) {
        let bytes = &mut self.synced;
        for edit in self.unsynced.drain(..) {
            match edit {
                Edit::Write(offset, new) => {
                    for (offset, sector) in (offset..).step_by(SECTOR_BYTES).zip(new.chunks(SECTOR_BYTES)) {
                        if survives() {
                            bytes.resize(bytes.len().max(offset + sector.len()), 0);
                            bytes[offset..][..sector.len()].copy_from_slice(sector);
                        }
                    }
                }
                _ if !survives() => {}
                Edit::SetLength(length) => bytes.resize(length, 0),
                Edit::Extend(length) => bytes.resize(bytes.len().max(length), 0),
                Edit::Zero(start, end) => bytes.iter_mut().take(end).skip(start).for_each(|byte| *byte = 0),
            }
        }
    }
}

/// A directory, with what is durable kept apart from what is not.
#[derive(Clone, Default)]
pub struct Image {
    inodes: Vec<Inode>,
    names: BTreeMap<String, usize>,
    /// The names at the last sync, and after each later change. A crash keeps one of these.
    earlier_names: Vec<BTreeMap<String, usize>>,
}

impl Image {
    pub fn apply(&mut self, event: &Event) {
        if matches!(event, Event::Create(_) | Event::Remove(_) | Event::Rename(..)) {
            self.earlier_names.push(self.names.clone());
        }
        match event {
            Event::Create(name) => {
                self.names.entry(name.clone()).or_insert(self.inodes.len());
                self.inodes.push(Inode::default());
            }
            Event::Remove(name) => drop(self.names.remove(name)),
            Event::Rename(from, to) => {
                let inode = self.names.remove(from).unwrap();
                self.names.insert(to.clone(), inode);
            }
            Event::SyncDirectory => self.earlier_names.clear(),
            Event::Edit(name, edit) => self.inodes[self.names[name]].unsynced.push(edit.clone()),
            Event::Sync(name) => self.inodes[self.names[name]].settle(|| true),
        }
    }

    /// After a power cut in which each unsynced sector survives with probability `survival`.
    pub fn cut_power(&self, survival: f64, random: &mut SmallRng) -> Self {
        let mut image = self.clone();
        image.inodes.iter_mut().for_each(|inode| inode.settle(|| random.random_bool(survival)));
        if let Some(names) = image.earlier_names.drain(..).find(|_| !random.random_bool(survival)) {
            image.names = names;
        }
        image
    }

    /// Fills a directory with what a process would see, unsynced writes included.
    pub fn write_to(&self, directory: &Path) {
        for (name, &inode) in &self.names {
            let mut inode = self.inodes[inode].clone();
            inode.settle(|| true);
            let file = fs::File::create(directory.join(name)).unwrap();
            file.set_len(inode.synced.len() as u64).unwrap();
            let pieces = (0..).step_by(1 << 16).zip(inode.synced.chunks(1 << 16));
            for (offset, piece) in pieces.filter(|(_, piece)| **piece != [0; 1 << 16]) {
                file.write_all_at(piece, offset).unwrap();
            }
        }
    }
}
