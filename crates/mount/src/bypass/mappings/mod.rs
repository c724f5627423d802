//! Serves the page faults of read-only mappings under `catena run`, without FUSE or the kernel's page cache.
//!
//! FUSE allocates, clears, copies, maps and frees each small page by itself. Here a thread of the mount learns of a fault from
//! the process's userfaultfd, receives [a window](runs) of the file straight into [huge pages](frames) of the process's
//! [arena](arenas), and maps the verified part into the process. See [`catena_bypass::mappings`] for the terms.
//!
//! Invariants:
//! - A page is shown only while the client [lends](Client::lend_pages) the file's pages, and is taken back without the process.
//! - A process's arena holds only bytes of files that it has open, and nobody else reads that arena.
//! - All arenas together have a limited number of frames, besides those that are being filled.

mod arenas;
mod frames;
mod link;
mod mapping;
mod runs;

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use catena_bypass::mappings::Offer;
use catena_client::{Client, Handle};
use parking_lot::{Mutex, RwLock};
use rustix::event::Timespec;
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::io::{Errno, Result};

pub use self::arenas::Arenas;
use self::frames::FRAME;
use self::link::Link;
use self::mapping::Mapping;

const MIN_MEMORY_MIB: usize = 256;
const MAX_LINKS: usize = 1024;
/// Each is a mapping of this process too, which may have about 65,000.
const MAX_MAPPINGS: usize = 8192;
const MAX_THREADS: usize = 1024;
const TENDING_INTERVAL: Duration = Duration::from_millis(200);
/// One thread is woken for a fault, and lets the next one be woken as soon as it has the address.
const ONE_FAULT: EventFlags = EventFlags::IN.union(EventFlags::ONESHOT);

/// The bytes that this process has fetched for served mappings.
pub static SERVED_BYTES: AtomicU64 = AtomicU64::new(0);

/// The served mappings of all processes.
pub struct Mappings {
    client: Client,
    pub arenas: Arenas,
    /// By their secrets.
    links: RwLock<HashMap<u64, Arc<Link>>>,
    epoll: OwnedFd,
    /// Each mapping has one reference.
    used_frames: Arc<AtomicUsize>,
    max_frames: usize,
    threads: Mutex<Threads>,
}

struct Threads {
    all: usize,
    idle: usize,
    tended_at: Instant,
}

impl Mappings {
    /// The memory for frames is in proportion to the host's cache.
    pub fn new(client: Client, cache_mib: usize) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            client,
            arenas: Arenas::create()?,
            links: RwLock::default(),
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            used_frames: Arc::default(),
            max_frames: ((cache_mib / 4).max(MIN_MEMORY_MIB) << 20) / FRAME as usize,
            threads: Mutex::new(Threads { all: 0, idle: 0, tended_at: Instant::now() }),
        }))
    }

    /// For a mapping of the file that `handle` has open.
    pub fn answer(&self, handle: Handle, offer: Offer) -> Result<Offer> {
        let link = self.link(offer.link).ok_or(Errno::NOTCONN)?;
        link.free_closed();
        if let Err(skip) = link.process.habits.lock().admit() {
            return Ok(Offer { position: 0, skip, ..offer });
        }
        Ok(Offer { position: self.accept(&link, handle, &offer).unwrap_or(0), skip: 0, ..offer })
    }

    fn accept(&self, link: &Link, handle: Handle, offer: &Offer) -> Option<u64> {
        (Arc::strong_count(&self.used_frames) <= MAX_MAPPINGS).then_some(())?;
        let mapping = Arc::new(Mapping::new(&link.process, handle, offer, self.used_frames.clone())?);
        let size = self.client.lend_pages(handle, Arc::<Mapping>::downgrade(&mapping)).ok()??;
        mapping.file_size.get_or_init(|| size);
        link.add(mapping.clone()).then(|| mapping.position_of(offer.offset))
    }

    /// Returns the link's secret. `exchange` gives the process a socket, and returns its userfaultfd.
    pub fn open_link(self: &Arc<Self>, exchange: impl FnOnce(OwnedFd) -> Option<OwnedFd>) -> Result<u64> {
        let secret = RandomState::new().hash_one(()) | 1;
        if self.links.read().len() >= MAX_LINKS || !self.keep_a_thread_idle(&mut self.threads.lock()) {
            return Err(Errno::USERS);
        }
        let link = Arc::new(Link::open(&self.arenas, secret, exchange)?);
        self.links.write().insert(secret, link.clone());
        epoll::add(&self.epoll, &link.process.faults, EventData::new_u64(secret), ONE_FAULT).map(|()| secret)
    }

    fn link(&self, secret: u64) -> Option<Arc<Link>> {
        self.links.read().get(&secret).cloned()
    }

    fn all(&self) -> Vec<Arc<Mapping>> {
        self.links.read().values().flat_map(|link| link.mappings()).collect()
    }

    /// Call before the leases go back, once no request is being served.
    pub fn revoke_all(&self) {
        self.all().iter().for_each(|mapping| mapping.revoke());
    }

    /// Returns whether one is idle.
    fn keep_a_thread_idle(self: &Arc<Self>, threads: &mut Threads) -> bool {
        if threads.idle == 0 && threads.all < MAX_THREADS {
            let mappings = self.clone();
            let work = move || {
                catena_types::unpin();
                mappings.work()
            };
            if std::thread::Builder::new().name("page faults".into()).spawn(work).is_ok() {
                (threads.all, threads.idle) = (threads.all + 1, 1);
            }
        }
        threads.idle > 0
    }

    fn work(self: Arc<Self>) {
        let (mut events, timeout) = ([MaybeUninit::uninit()], Timespec::try_from(TENDING_INTERVAL).ok());
        loop {
            let ready = epoll::wait(&self.epoll, &mut events, timeout.as_ref());
            let event = ready.ok().and_then(|(ready, _)| ready.first().copied());
            let mut threads = self.threads.lock();
            threads.idle -= 1;
            if event.is_some() {
                self.keep_a_thread_idle(&mut threads);
            } else if threads.idle > 0 {
                return threads.all -= 1;
            }
            let must_tend = threads.tended_at.elapsed() >= TENDING_INTERVAL;
            if must_tend {
                threads.tended_at = Instant::now();
            }
            drop(threads);
            event.inspect(|event| _ = self.serve_fault(event.data.u64(), event.flags));
            if must_tend {
                self.tend();
            }
            self.threads.lock().idle += 1;
        }
    }

    fn serve_fault(&self, secret: u64, event: EventFlags) -> Option<()> {
        // The error says that the process has made the descriptor blocking.
        let link = self.link(secret).filter(|_| !event.contains(EventFlags::ERR))?;
        let address = link.process.faults.next().ok()?;
        epoll::modify(&self.epoll, &link.process.faults, EventData::new_u64(secret), ONE_FAULT).ok()?;
        let fetched =
            link.mapping_at(address?)?.serve(&self.client, address?, self.max_frames, || self.make_room());
        SERVED_BYTES.fetch_add(fetched, Relaxed);
        Some(())
    }

    /// The largest mapping gives frames up, so that a scan does not take the pages of other processes' samples.
    fn make_room(&self) {
        let is_full = || self.used_frames.load(Relaxed) > self.max_frames;
        if is_full() {
            let mut all = self.all();
            all.sort_by_cached_key(|it| (!it.is_open(), it.frames()));
            all.iter().rev().for_each(|mapping| while is_full() && mapping.evict() {});
        }
    }

    fn tend(&self) {
        let links = self.links.read().clone();
        for (secret, _) in links.iter().filter(|(_, link)| !link.tend()) {
            if let Some(link) = self.links.write().remove(secret) {
                let _ = epoll::delete(&self.epoll, &link.process.faults);
            }
            self.arenas.remove(*secret);
        }
    }
}
