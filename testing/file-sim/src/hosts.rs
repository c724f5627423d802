//! The hosts. Each has the production client, set up as a mount sets it up, and of a kernel only its files' sizes.

use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::time::Duration;

use catena_client::{Client, Config, InodeId, RecoveryTable};
use catena_os::thread::sleep;
use catena_types::ClientId;

use crate::dice::{millis, pick};
use crate::models::kernel::follow_sizes;
use crate::models::network::address_of;
use crate::pages::Pages;
use crate::scheduler::{self, Node};
use crate::world::{CREDENTIALS, world};

#[derive(Default)]
pub struct Host {
    /// Absent while no process serves calls.
    pub client: Option<Client>,
    /// Counts the deaths of the whole machine, which end its programs' descriptors.
    pub boot: u32,
    /// It has crashed, has been silent for about a lease, or has had a write fail. So it may have lost writes and locks.
    pub is_troubled: bool,
    /// The IDs under which it has joined, and the files of which one of them has been a stored writer.
    pub sessions: BTreeSet<ClientId>,
    pub written: BTreeSet<InodeId>,
    /// Some of the files that are open here, each with the time of its opening.
    pub open_files: BTreeSet<(InodeId, Duration)>,
    pub has_expired: bool,
    pub sizes: BTreeMap<InodeId, u64>,
    pub pages: Pages,
    recovery_file: Option<OwnedFd>,
}

pub fn with<T>(host: usize, access: impl FnOnce(&mut Host) -> T) -> T {
    access(&mut world().hosts.borrow_mut()[host])
}

pub fn is_any_troubled() -> bool {
    world().hosts.borrow().iter().any(|host| host.is_troubled)
}

/// Returns once the new host serves calls.
pub fn add(host: usize) {
    world().hosts.borrow_mut().push(Host::default());
    start(host);
    while with(host, |host| host.client.is_none()) {
        sleep(millis(10, 20));
    }
}

/// Starts a process, which takes over what the last has left unless the machine has died.
pub fn start(host: usize) {
    let process = Node::Host(host).process();
    let file = with(host, |host| host.recovery_file.take());
    let file = file.unwrap_or_else(|| RecoveryTable::create_file().expect("there is memory for a table"));
    scheduler::spawn(process, "mount", move || {
        let table = file.try_clone().and_then(RecoveryTable::open).expect("the table can be opened");
        let defaults = Config::new(PathBuf::new(), vec![address_of(Node::Simulator)]);
        let config = Config { is_mount: true, cache_mib: Some(pick(&[0, 64])), ..defaults };
        let client = Client::prepare_as(CREDENTIALS[2].clone(), config).resume(table);
        let client = client.unwrap_or_else(|error| violation!("host {host} cannot start: {error}"));
        follow_sizes(host, &client);
        client.on_stale_pages(move |inode| {
            sleep(millis(0, pick(&[1, 30])));
            with(host, |host| host.pages.drop(inode));
        });
        with(host, |host| (host.client, host.recovery_file) = (Some(client), Some(file)));
    });
}

/// Kills the serving process. Descriptors stay open.
pub fn crash(host: usize) {
    with(host, |host| host.pages.drop_all());
    Node::Host(host).end_process();
    with(host, |host| host.client.take()).inspect(Client::crash);
}

/// Kills the whole machine.
pub fn kill(host: usize) {
    with(host, |host| host.open_files.clear());
    with(host, |host| (host.boot, host.recovery_file) = (host.boot + 1, None));
    crash(host);
}

/// Replaces the serving process as `catena remount` does, unless the calls in progress take too long.
pub fn hand_over(host: usize) {
    let Some(client) = with(host, |host| host.client.clone()) else { return };
    scheduler::enter(Node::Host(host).process());
    let guard = client.flush_for_handover().unwrap_or_else(|error| violation!("a flush fails: {error}"));
    with(host, |host| host.client = None);
    let is_busy = || world().calls.borrow().has_any_on(host);
    (0..60).take_while(|_| is_busy()).for_each(|_| sleep(millis(10, 10)));
    if is_busy() {
        with(host, |host| host.client = Some(client));
    } else {
        client.hand_over().unwrap_or_else(|error| violation!("a handover fails: {error}"));
        crate::durable::check_handed_over(host);
        with(host, |host| host.client = Some(client));
        crash(host);
        start(host);
    }
    drop(guard);
    scheduler::enter(Node::Simulator.process());
}
