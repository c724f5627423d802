//! One round: a host makes a file in a new directory, several threads race, and a host reads everything back.

use std::io;
use std::sync::Barrier;
use std::time::Instant;

use anyhow::{Context, Result};
use catena_client::LockKind;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rustix::fs::FallocateFlags;

use crate::Random;
use crate::history::{Answer, Call, Geometry, NAMES, Opening, Request};
use crate::host::{File, Folder, Host, Status};
use crate::script::{Focus, LARGE_BYTES, Script, Setting};

/// The hosts that a lane's rounds may use, and how fast those rounds run.
#[derive(Clone, Copy)]
pub struct Cast<'a> {
    pub sturdy: &'a [Host],
    /// It takes part in every round.
    pub frail: Option<&'a Host>,
    pub is_slow: bool,
    pub meta_may_fail: bool,
}

impl<'a> Cast<'a> {
    /// A host for each thread.
    fn players(self, random: &mut Random) -> Vec<&'a Host> {
        let count = random.random_range(1..=5);
        let mut players = Vec::from_iter(self.sturdy.sample(random, count).chain(self.frail));
        for _ in players.len()..random.random_range(3..=7) {
            players.push(*players.choose(random).expect("a round has a host"));
        }
        players.shuffle(random);
        players
    }
}

/// The calls are in the order in which they began.
pub fn play(seed: u64, focus: &Focus, cast: Cast) -> Result<(Geometry, Vec<Call>)> {
    let mut random = Random::seed_from_u64(seed);
    let (setting, name) = (Setting::draw(focus, cast.is_slow, &mut random), seed.to_string());
    let began = Instant::now();
    let racer = |host, thread, new| {
        Racer::take(host, thread, &name, new, setting.geometry, began, cast.meta_may_fail)
    };
    let [founder, auditor] = [(); 2].map(|()| cast.sturdy.choose(&mut random).expect("there are hosts"));
    // A round cannot go on if its first calls fail, as they may in a crash.
    let frail_founder = cast.frail.filter(|frail| setting.is_early && !frail.may_crash);
    let mut founder = match racer(frail_founder.unwrap_or(founder), 0, true) {
        // A process that has lost a lock, as this one may have in another round, can change nothing through that mount.
        Err(error) if frail_founder.is_some() && is_eio(&error) => racer(founder, 0, true),
        outcome => outcome,
    }?;

    let players = cast.players(&mut random);
    let start = Barrier::new(players.len() + 1);
    let race = |host, thread, seed| {
        let racer = racer(host, thread, false);
        start.wait();
        Ok(racer?.follow(Script::draw(&setting, thread, seed, std::ptr::eq(host, players[0]), host)))
    };
    let mut prologue = setting.prologue(&mut random).into_iter();
    if !setting.is_early {
        prologue.by_ref().for_each(|request| founder.call(request));
    }
    let raced: Result<Vec<_>> = std::thread::scope(|scope| {
        let spawn = |(&host, thread)| {
            let (race, seed) = (&race, random.random());
            scope.spawn(move || race(host, thread, seed))
        };
        let threads = Vec::from_iter(players.iter().zip(1..).map(spawn));
        start.wait();
        prologue.for_each(|request| founder.call(request));
        threads.into_iter().map(|thread| thread.join().expect("a panic ends the run")).collect()
    });

    let mut calls = [raced?.concat(), founder.calls, racer(auditor, 0, false)?.audit(&setting)?].concat();
    calls.sort_by_key(|call| call.time.start);
    Ok((setting.geometry, calls))
}

fn is_eio(error: &anyhow::Error) -> bool {
    error.downcast_ref::<std::io::Error>().and_then(std::io::Error::raw_os_error) == Some(libc::EIO)
}

/// One thread's place on a host, with the one file that it has open.
struct Racer<'a> {
    host: &'a Host,
    thread: usize,
    folder: Box<dyn Folder>,
    file: Option<Box<dyn File>>,
    is_locked: bool,
    meta_may_fail: bool,
    geometry: Geometry,
    began: Instant,
    calls: Vec<Call>,
}

impl<'a> Racer<'a> {
    fn take(
        host: &'a Host,
        thread: usize,
        name: &str,
        new: bool,
        geometry: Geometry,
        began: Instant,
        meta_may_fail: bool,
    ) -> Result<Self> {
        let folder = host.folder(name, new).with_context(|| format!("{} cannot enter {name}", host.name))?;
        Ok(Self {
            host,
            thread,
            folder,
            file: None,
            is_locked: false,
            meta_may_fail,
            geometry,
            began,
            calls: Vec::new(),
        })
    }

    fn follow(mut self, mut script: Script) -> Vec<Call> {
        for turn in 0..script.length() {
            std::thread::sleep(script.rest(turn == 0));
            match self.file.is_some().then(|| script.next(self.is_locked)) {
                None => self.call(script.open(turn == 0)),
                Some(Request::Close) => self.close(),
                Some(request) => self.call(request),
            }
        }
        self.close();
        self.calls
    }

    /// Leaves nothing behind.
    fn audit(mut self, setting: &Setting) -> Result<Vec<Call>> {
        for name in NAMES {
            self.call(Request::Open(name, Opening::default()));
            if self.file.is_some() {
                setting.audit().for_each(|request| self.call(request));
                self.close();
                self.call(Request::Unlink(name));
            }
        }
        self.folder.remove().context("cannot remove a directory that has no names left")?;
        Ok(self.calls)
    }

    /// A kernel drops a closed file's locks some time later, so they are dropped first.
    fn close(&mut self) {
        if self.is_locked {
            self.call(Request::Lock(LockKind::Unlock));
        }
        if self.file.is_some() {
            self.call(Request::Close);
        }
        // The unlock may have failed, to report lost stores.
        self.is_locked = false;
    }

    fn call(&mut self, request: Request) {
        if !self.host.supports(&request) {
            return;
        }
        let mut inode = self.file.as_ref().map(|file| file.inode());
        let start = self.began.elapsed();
        let killer =
            if request.changes_contents() { self.host.killer.lock().clone() } else { Default::default() };
        let outcome = killer.guard(|| self.perform(&request, &mut inode));
        self.calls.push(Call {
            time: start..self.began.elapsed(),
            host: self.host.name.clone(),
            is_frail: self.host.is_frail,
            may_crash: self.host.may_crash,
            is_also_silenced: self.host.is_also_silenced,
            meta_may_fail: self.meta_may_fail,
            may_be_slice: self.geometry.cell_bytes >= LARGE_BYTES,
            was_killed: killer.is_raised(),
            thread: self.thread,
            inode,
            request,
            answer: outcome.unwrap_or_else(|error| Answer::Failed(error.raw_os_error().unwrap_or_default())),
        });
    }

    fn perform(&mut self, request: &Request, inode: &mut Option<u64>) -> io::Result<Answer> {
        let Self { folder, geometry, .. } = self;
        let file = || self.file.as_deref().ok_or(io::Error::from_raw_os_error(libc::EBADF));
        match *request {
            Request::Open(name, opening) => {
                *inode = Some(self.file.insert(folder.open(&name.to_string(), opening)?).inode())
            }
            Request::Find(name) => {
                *inode = None;
                let status = folder.find(&name.to_string())?;
                *inode = Some(status.inode);
                return Ok(described(&status, *geometry));
            }
            Request::Unlink(name) => folder.unlink(&name.to_string())?,
            Request::Rename(name, new_name, mode) => {
                folder.rename(&name.to_string(), &new_name.to_string(), mode)?
            }
            Request::List => {
                let entry = |(name, inode): (String, u64)| (name.parse().unwrap_or('?'), inode);
                return Ok(Answer::Entries(folder.list()?.into_iter().map(entry).collect()));
            }
            Request::Close => self.file.take().map_or(Ok(()), |file| file.close())?,
            Request::Sync => file()?.sync()?,
            Request::Write { at, ref cells } => {
                file()?.write(geometry.offset(at), &geometry.encode(cells.clone()))?
            }
            Request::Append { ref cells, asks_where } => {
                let offset = file()?.append(&geometry.encode(cells.clone()), asks_where)?;
                return Ok(offset.map_or(Answer::Done, |offset| Answer::At(geometry.position(offset))));
            }
            Request::Read(ref range) => {
                let mut bytes = vec![0xee; range.len() * geometry.cell_bytes as usize];
                let length = file()?.read(geometry.offset(range.start), &mut bytes)?;
                return Ok(Answer::Cells(geometry.decode(&bytes[..length])));
            }
            Request::Peek(at) => {
                return Ok(Answer::Cells(Vec::from_iter(file()?.peek(geometry.offset(at))?)));
            }
            Request::Stat => return Ok(described(&file()?.stat()?, *geometry)),
            Request::Truncate(size) => file()?.truncate(geometry.offset(size))?,
            Request::Allocate(size) => {
                file()?.fallocate(FallocateFlags::empty(), 0, geometry.offset(size))?
            }
            Request::Punch(ref range) => {
                let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                file()?.fallocate(
                    mode,
                    geometry.offset(range.start),
                    range.len() as u64 * geometry.cell_bytes,
                )?
            }
            Request::Chmod(permissions) => file()?.chmod(permissions)?,
            Request::SetTag(tag) => file()?.set_tag(tag)?,
            Request::GetTag => return Ok(Answer::Tag(file()?.tag()?)),
            Request::Lock(kind) => {
                file()?.lock(kind)?;
                self.is_locked = kind != LockKind::Unlock;
            }
            Request::Link(name) => file()?.link(&name.to_string())?,
        }
        Ok(Answer::Done)
    }
}

fn described(&Status { size, links, permissions, .. }: &Status, geometry: Geometry) -> Answer {
    Answer::Status { size: geometry.position(size), links, permissions }
}
