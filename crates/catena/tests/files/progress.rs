//! Calls that must end: slow work is not started again for ever, and a failed write blocks nobody.

use std::process::Command;
use std::thread::{JoinHandle, sleep, spawn};
use std::time::{Duration, Instant};

use catena_client::{AttributeChanges, Client, Config, Interrupt, NewTime, Reader};
use catena_lab::{DriveFault, Kind, Options};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::cluster::*;
use crate::sharing::while_watching;

/// A call on a thread of its own, so that the test fails if the call hangs.
struct Call<T>(JoinHandle<T>);

impl<T: Send + 'static> Call<T> {
    fn start(file: &File, call: impl FnOnce(&File) -> T + Send + 'static) -> Self {
        let file = File { client: file.client.clone(), ..*file };
        Self(spawn(move || call(&file)))
    }

    fn outcome(self, what: &str) -> T {
        eventually(&format!("{what} returns"), || self.0.is_finished());
        self.0.join().unwrap()
    }
}

fn throttle(cluster: &Cluster, mibps: Option<u32>) {
    for server in cluster.plan().nodes(Kind::Storage) {
        cluster.slow(server, 0, mibps).unwrap();
    }
}

fn every_100_ms<'a>(mut work: impl FnMut() + Send + 'a) -> Box<dyn FnMut() + Send + 'a> {
    Box::new(move || {
        work();
        sleep(Duration::from_millis(100));
    })
}

fn touch(file: &File) {
    let changes = AttributeChanges { modified: Some(NewTime::Now), ..Default::default() };
    file.client.setattr(file.inode, None, changes).unwrap();
}

/// Reads until the drives' throttle has made one read take this long.
fn read_slowly(file: &File, length: usize, expected: &[u8], slow: Duration) {
    eventually("a read is slow", || {
        let began = Instant::now();
        assert_same(&Call::start(file, move |file| file.read(0, length)).outcome("the read"), expected);
        began.elapsed() > slow
    });
}

/// A cluster in which nothing is cached, with a file that has these bytes.
fn slow_file<const HOSTS: usize>(bytes: &[u8], mibps: u32) -> (Cluster, [File; HOSTS]) {
    let cluster = Cluster::up_without_cache();
    store(&cluster.client(), "file", bytes);
    let config = || Config { read_ahead_mib: 0, ..cluster.config() };
    let files = [(); HOSTS].map(|()| File::open(&Client::connect(config()).unwrap(), "file"));
    throttle(&cluster, Some(mibps));
    (cluster, files)
}

#[test]
fn a_slow_read_of_a_file_that_is_being_appended_to_returns() {
    let bytes = pattern(1, 3 * CHUNK);
    let (_cluster, [reader, appender, follower]) = slow_file(&bytes, 2);
    let append = || _ = appender.client.append(appender.handle, b"line\n").unwrap();
    let follow = || _ = follower.read(follower.size() - 1, 10);
    for _ in 0..3 {
        append();
        follow();
    }
    while_watching(vec![every_100_ms(append), every_100_ms(follow)], || {
        read_slowly(&reader, 2 * CHUNK, &bytes[..2 * CHUNK], Duration::from_millis(1500));
    });
}

#[test]
fn a_slow_read_returns_while_its_lease_keeps_ending() {
    let bytes = pattern(1, CHUNK + 7);
    let (_cluster, [reader, one, other]) = slow_file(&bytes, 6);
    let read = |length: usize| {
        read_slowly(&reader, length, &bytes[..length.min(bytes.len())], Duration::from_millis(300));
    };
    while_watching(vec![every_100_ms(|| touch(&one))], || read(CHUNK));

    // A read past the end of a shared file asks meta for the size after the bytes have arrived, when the lease has
    // been recalled.
    let overwrite = || [&one, &other].repeat(2).into_iter().for_each(|file| file.write(0, &bytes[..1]));
    overwrite();
    while_watching(vec![every_100_ms(overwrite), every_100_ms(|| touch(&one))], || read(2 * CHUNK));

    let append_on_the_same_host = || {
        let file = File::open(&reader.client, "file");
        file.client.append(file.handle, b"line\n").unwrap();
        file.close();
    };
    while_watching(vec![every_100_ms(append_on_the_same_host)], || read(CHUNK));
}

/// Returns each host's handle, once their taking turns has made the file shared.
fn share<const HOSTS: usize>(cluster: &Cluster) -> [File; HOSTS] {
    let files = cluster.clients().map(|client| File::open(&client, "file"));
    files.iter().cycle().take(3 * HOSTS).for_each(|file| file.write(0, &[1]));
    files
}

fn start_write(file: &File, offset: usize, bytes: &[u8]) -> Call<Option<i32>> {
    let bytes = bytes.to_vec();
    Call::start(file, move |file| errno(file.client.write(file.handle, offset as u64, &bytes)))
}

fn small_cluster() -> Cluster {
    Cluster::with(Options { servers: Some(1), drives: Some(1), drive_gib: Some(1), ..Options::default() })
}

/// Runs `start` while meta is paused, so that the calls which it starts are under way together.
fn together<T>(cluster: &Cluster, start: impl FnOnce() -> T) -> T {
    cluster.pause(Kind::Meta.node(0)).unwrap();
    let calls = start();
    sleep(Duration::from_millis(200));
    cluster.resume(Kind::Meta.node(0)).unwrap();
    calls
}

#[test]
fn hosts_that_wait_for_each_others_slices_get_an_error_from_a_full_cluster() {
    let flags = vec![SKIP_SILENT_WITNESSES.parse().unwrap()];
    let cluster = Cluster::with(Options {
        servers: Some(1),
        drives: Some(1),
        drive_gib: Some(1),
        flags,
        ..Options::default()
    });
    let files = share::<2>(&cluster);
    let size = AttributeChanges { size: Some(64 * CHUNK as u64), ..Default::default() };
    files[0].client.setattr(files[0].inode, None, size).unwrap();
    files.iter().cycle().take(6).for_each(|file| file.write(0, &[1]));

    // Each host buffers the start of its slice, and then writes the end of the slice before the other's.
    let starts = [16 * CHUNK + 4096, 32 * CHUNK + 4096];
    let server = Kind::Storage.node(0);
    cluster.pause(server).unwrap();
    files.iter().zip(starts).for_each(|(file, start)| file.write(start, &pattern(3, CHUNK - 8192)));
    // Another program takes the room that those writes were promised.
    cluster.drive_fault(server, 0, Some(&DriveFault::Full)).unwrap();
    cluster.resume(server).unwrap();
    let writes =
        together(&cluster, || [0, 1].map(|host| start_write(&files[host], starts[1 - host] - 9, b"end")));
    for write in writes {
        assert!(matches!(write.outcome("the write"), None | Some(libc::ENOSPC)));
    }
    for file in &files {
        let sync = Call::start(file, |file| errno(file.client.fsync(file.handle)));
        assert_eq!(sync.outcome("the sync"), Some(libc::ENOSPC));
    }
    let read = Call::start(&File::open(&cluster.client(), "file"), |file| file.read(0, 2));
    assert_eq!(read.outcome("another host's read"), [1, 0]);
}

#[test]
fn an_interrupted_write_that_extends_a_shared_file_blocks_no_later_call() {
    let cluster = Cluster::skipping_silent_witnesses(3);
    let [writer, appender] = share(&cluster);
    let servers = cluster.plan().nodes(Kind::Storage);
    servers.iter().for_each(|&server| cluster.pause(server).unwrap());
    let interrupt = Interrupt::default();
    let guard = interrupt.clone();
    let killed = Call::start(&writer, move |file| {
        errno(guard.guard(|| file.client.write(file.handle, MIB as u64, b"killed")))
    });
    // The append waits for that write's reservation, and the host's next write waits behind the append.
    sleep(Duration::from_millis(100));
    let append = Call::start(&appender, |file| file.client.append(file.handle, b"record").unwrap());
    sleep(Duration::from_millis(100));
    let next = start_write(&writer, 2 * MIB, b"survivor");
    sleep(Duration::from_millis(100));
    interrupt.raise();
    assert!(matches!(killed.outcome("the interrupted write"), None | Some(libc::EIO)));
    servers.iter().for_each(|&server| cluster.resume(server).unwrap());

    assert_eq!(next.outcome("the next write"), None);
    let offset = append.outcome("the append") as usize;
    let reader = File::open(&cluster.client(), "file");
    assert_eq!(reader.read(offset, 6), b"record");
    assert_eq!(reader.read(2 * MIB, 8), b"survivor");
}

#[test]
fn an_interrupted_write_does_not_wait_for_its_hosts_other_writes() {
    let cluster = Cluster::skipping_silent_witnesses(3);
    let [writer, other] = share(&cluster);
    let servers = cluster.plan().nodes(Kind::Storage);
    servers.iter().for_each(|&server| cluster.pause(server).unwrap());
    let stuck = start_write(&writer, 0, b"s");
    let interrupt = Interrupt::default();
    let guard = interrupt.clone();
    let killed =
        Call::start(&writer, move |file| errno(guard.guard(|| file.client.write(file.handle, 0, b"k"))));
    sleep(Duration::from_secs(1));
    interrupt.raise();
    killed.outcome("the interrupted write");
    let later = start_write(&writer, 0, b"l");
    servers.iter().for_each(|&server| cluster.resume(server).unwrap());

    assert_eq!(later.outcome("the later write"), None);
    stuck.outcome("the other write");
    assert_ne!(other.read(0, 1), b"k");
}

/// Starts a call, and leaves it the time to begin waiting. Returns what interrupts it and gives its errno.
fn start_interruptible<T>(
    file: &File,
    call: fn(&File) -> catena_client::Result<T>,
) -> impl FnOnce() -> Call<Option<i32>> + use<T>
where
    T: std::fmt::Debug + 'static,
{
    let interrupt = Interrupt::default();
    let guard = interrupt.clone();
    let call = Call::start(file, move |file| errno(guard.guard(|| call(file))));
    sleep(Duration::from_millis(300));
    move || {
        interrupt.raise();
        call
    }
}

#[test]
fn no_write_begins_beside_a_failed_one_although_the_call_that_gave_up_their_mode_is_interrupted() {
    let cluster = Cluster::skipping_silent_witnesses(3);
    let [writer, _other] = share(&cluster);
    let servers = cluster.plan().nodes(Kind::Storage);
    servers.iter().for_each(|&server| cluster.pause(server).unwrap());
    let stuck = start_write(&writer, 0, b"s");
    let kill_write = start_interruptible(&writer, |file| file.client.write(file.handle, 0, b"k"));
    let kill_truncate = start_interruptible(&writer, |file| {
        file.client.setattr(file.inode, None, AttributeChanges { size: Some(1), ..Default::default() })
    });
    let has_failed_write = kill_write().outcome("the interrupted write") == Some(libc::EIO);
    let truncate = kill_truncate();
    let kill_later = start_interruptible(&writer, |file| file.client.write(file.handle, 0, b"l"));
    // A write that has been sent gives `EIO`.
    let later = kill_later().outcome("the later write");
    assert!(!has_failed_write || later == Some(libc::EINTR), "the later write gives {later:?}");

    servers.iter().for_each(|&server| cluster.resume(server).unwrap());
    stuck.outcome("the other write");
    truncate.outcome("the truncate");
}

#[test]
fn a_reader_that_has_asked_to_follow_a_size_can_be_interrupted() {
    let cluster = small_cluster();
    let [reader, _writer] = share(&cluster);
    cluster.pause(Kind::Meta.node(0)).unwrap();
    let kill = start_interruptible(&reader, |file| file.client.follow_size(file.handle));
    assert_eq!(kill().outcome("the interrupted call"), Some(libc::EINTR));
    cluster.resume(Kind::Meta.node(0)).unwrap();
}

#[test]
fn a_writer_that_is_announcing_a_size_can_be_interrupted() {
    let cluster = small_cluster();
    let [follower, writer] = share(&cluster);
    let (tell, told) = std::sync::mpsc::channel();
    follower.client.on_new_size(move |_, _| {
        // The follower confirms once the test has dropped the sender.
        let (held, released) = std::sync::mpsc::channel::<()>();
        let _ = tell.send(held);
        let _ = released.recv();
    });
    follower.client.follow_size(follower.handle).unwrap();
    let kill = start_interruptible(&writer, |file| file.client.write(file.handle, 1, b"more"));
    let _held = told.recv_timeout(Duration::from_secs(30)).expect("the follower is told");
    cluster.pause(Kind::Meta.node(0)).unwrap();
    kill().outcome("the interrupted write");
    cluster.resume(Kind::Meta.node(0)).unwrap();
}

/// These are the calls of the Python package.
#[test]
fn a_read_or_a_stat_that_shows_a_new_size_waits_for_the_followers() {
    let cluster = small_cluster();
    let [follower, writer, reader] = share(&cluster);
    let (tell, told) = std::sync::mpsc::channel();
    follower.client.on_new_size(move |_, _| {
        let (held, released) = std::sync::mpsc::channel::<()>();
        let _ = tell.send(held);
        let _ = released.recv();
    });
    follower.client.follow_size(follower.handle).unwrap();
    let write = Call::start(&writer, |file| file.client.write(file.handle, 100, b"more"));
    let held = told.recv_timeout(Duration::from_secs(30)).expect("the follower is told");
    let read = Call::start(&reader, |file| file.client.read(file.handle, 100, &mut [0; 8]).unwrap());
    let stat = Call::start(&reader, |file| Reader::getattr(&file.client, file.inode).unwrap().size);
    sleep(Duration::from_secs(1));
    assert!(!read.0.is_finished() && !stat.0.is_finished());
    drop((told, held));
    assert_eq!((read.outcome("the read"), stat.outcome("the stat")), (4, 104));
    write.outcome("the write").unwrap();
}

/// The limit on tasks applies to a whole process, so the test runs itself in another.
#[test]
fn writes_wait_while_no_thread_can_be_started() {
    const SETTINGS: &str = "CATENA_TEST_WITHOUT_THREADS";
    let bytes = pattern(1, 2 * CHUNK);
    let Ok(settings) = std::env::var(SETTINGS) else {
        let cluster = Cluster::up();
        let Config { credentials, managers, .. } = cluster.config();
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.args(["--exact", "progress::writes_wait_while_no_thread_can_be_started"]);
        let output =
            child.env(SETTINGS, format!("{} {}", managers[0], credentials.display())).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let client = cluster.client();
        return ["owned", "shared"].into_iter().for_each(|name| assert_same(&load(&client, name), &bytes));
    };
    let (manager, credentials) = settings.split_once(' ').unwrap();
    let connect =
        || Client::connect(Config::new(credentials.into(), vec![manager.parse().unwrap()])).unwrap();
    let hosts = [connect(), connect()];
    let (owned, shared) =
        (File::open(&hosts[0], "owned"), hosts.each_ref().map(|it| File::open(it, "shared")));
    shared.iter().cycle().take(6).for_each(|file| file.write(0, &vec![0; bytes.len()]));

    let limit = getrlimit(Resource::Nproc);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            sleep(Duration::from_secs(2));
            setrlimit(Resource::Nproc, limit).unwrap();
        });
        // Root is exempt from the limit. For any other user this call fails, and is not needed.
        // SAFETY: `setuid` touches no memory.
        unsafe { libc::setuid(54329) };
        setrlimit(Resource::Nproc, Rlimit { current: Some(1), ..limit }).unwrap();
        for file in [&shared[0], &owned] {
            file.write(0, &bytes);
            file.sync();
        }
    });
}
