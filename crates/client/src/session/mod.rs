//! This client's session with the leader of one volume.
//!
//! A [`keep_alive`] thread finds the leader, joins it and renews the lease. A call goes to whichever server last
//! answered that thread, and keeps one sequence number until it is answered. So a failover only delays a call, and a
//! retried call takes effect once. A change that has been sent is never simply abandoned, since it could then overtake
//! later calls: it is finished or [withdrawn](Call::withdraw).

pub(crate) mod connect;
mod discovery;
mod first_notices;
mod identity;
mod keep_alive;
mod lifeline;
mod operations;
mod table;

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use catena_os::{Mutex, thread};
use catena_types::{ClientId, Era, Moment};
use catena_wire::meta::{
    self, Call, LogPosition, Meta, Operation, Release, Reply, Request, Serial, VolumeId,
};
use catena_wire::task::{sleep, timeout};
use catena_wire::{Caller, encoding, task};
pub(crate) use identity::Identity;
pub(crate) use keep_alive::{JoinResult, KeepAlive, LeaseHolder};
use rustix::io::Errno;
pub(crate) use table::SessionTable;
use tokio::sync::watch;

use self::operations::{
    changes_nothing, is_programs_change, may_interrupt, needs_table, relies_on_earlier_saves,
};
use crate::names::{outdated, walks};
use crate::{Error, Result, interrupt, lost_locks};

/// A call may wait behind a dead client's lease. The keep-alive thread notices a dead leader long before this.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(60);
const LEAVE_TIMEOUT: Duration = Duration::from_secs(2);
const PAGE_DROP_MARGIN: Duration = Duration::from_millis(1500);
const RETRY_PAUSE: Duration = Duration::from_millis(20);
const RETRY_PAUSE_BYTES: usize = 128 << 10;

pub(crate) struct Session {
    pub volume: VolumeId,
    /// Only the keep-alive thread uses it. It is kept here so that its record outlasts that thread.
    identity: Mutex<Identity>,
    link: watch::Sender<Link>,
    /// The client has the whole chain table. A successor joins without it, so as to keep its locks.
    has_table: AtomicBool,
    /// When the lease ends, in nanoseconds of [`Moment`]. After a join it is raised only once every lost lease has been
    /// dropped.
    valid_until: AtomicU64,
    /// Until then it does not count as running out for not having joined. In the same unit.
    join_due_at: AtomicU64,
    /// The last `valid_until` that [`Session::take_expiry`] has returned true for.
    expired_at: AtomicU64,
    /// When the session last found its leader, in nanoseconds of [`Moment`]. Leases may have ended before that.
    linked_at: AtomicU64,
    /// When a join last showed that the volume had been restored from a backup, in the same unit.
    restored_at: AtomicU64,
    /// When the first join was answered, and whether it [followed an expiry](meta::Joined::follows_expiry).
    first_join: OnceLock<(Moment, bool)>,
    /// Replies with a lower serial were made before the last join, and grant nothing.
    floor: AtomicU64,
    /// The most idle inodes that the leader wants this client to hold.
    max_holds: AtomicU32,
    calls: Arc<Mutex<Calls>>,
    /// The latest position in any reply. Each join carries it, so that a leader on an old copy of the store stops.
    seen: Mutex<Option<(LogPosition, Option<catena_wire::Signature>)>>,
    pub first_notices: first_notices::FirstNotices,
    pub rollbacks: crate::doubts::RollbackCounts,
    /// Locked after an inode's state, never before.
    pub views: catena_os::RwLock<crate::names::view_cache::ViewCache>,
}

#[derive(Clone)]
enum Link {
    Searching,
    Joined(Joined),
    Ended(Error),
}

#[derive(Clone)]
struct Joined {
    caller: Caller<Meta>,
    client: ClientId,
    serial: Serial,
}

#[derive(Default)]
struct Calls {
    latest: u64,
    in_flight: BTreeSet<u64>,
    /// When each creating `open` in progress began, the oldest first.
    creates_began: Vec<Moment>,
}

/// A call's sequence number. The call counts as in flight for [`Session::oldest_in_flight`] until the ticket is
/// dropped, which is after its reply has been applied.
pub(crate) struct Ticket {
    calls: Arc<Mutex<Calls>>,
    pub sequence: u64,
    pub sent: Moment,
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.calls.lock().in_flight.remove(&self.sequence);
    }
}

impl Session {
    pub fn new(identity: Identity) -> Self {
        Self {
            volume: identity.volume,
            identity: Mutex::new(identity),
            link: watch::Sender::new(Link::Searching),
            has_table: AtomicBool::new(false),
            valid_until: AtomicU64::new(0),
            join_due_at: AtomicU64::new((Moment::now() + PAGE_DROP_MARGIN).0.as_nanos() as u64),
            expired_at: AtomicU64::new(0),
            linked_at: AtomicU64::new(0),
            restored_at: AtomicU64::new(0),
            first_join: OnceLock::new(),
            floor: AtomicU64::new(0),
            max_holds: AtomicU32::new(u32::MAX),
            calls: Arc::default(),
            seen: Mutex::default(),
            first_notices: Default::default(),
            rollbacks: Default::default(),
            views: Default::default(),
        }
    }

    /// Whether leases may be relied on at this moment. Ask while holding the lock of the inode in question.
    pub fn is_valid(&self) -> bool {
        self.was_valid_at(Moment::now())
    }

    /// Whether the leases that this client has not dropped lasted at least until `moment`.
    pub fn was_valid_at(&self, moment: Moment) -> bool {
        moment.0 < Duration::from_nanos(self.valid_until.load(Ordering::Acquire))
    }

    /// Until when the kernel may keep pages. Dropping them takes time, so that must begin before the lease ends.
    pub fn pages_valid_until(&self) -> Moment {
        Moment(
            Duration::from_nanos(self.valid_until.load(Ordering::Acquire)).saturating_sub(PAGE_DROP_MARGIN),
        )
    }

    pub fn allows_pages(&self) -> bool {
        Moment::now() < self.pages_valid_until()
    }

    /// Whether the lease is about to end, or has ended. A new session is given a moment to join.
    pub fn is_running_out(&self) -> bool {
        !self.allows_pages()
            && Moment::now().0 > Duration::from_nanos(self.join_due_at.load(Ordering::Relaxed))
    }

    /// Gives a new session longer for that.
    pub fn allow_join_until(&self, moment: Moment) {
        self.join_due_at.fetch_max(moment.0.as_nanos() as u64, Ordering::Relaxed);
    }

    /// Whether [`Self::pages_valid_until`] has passed since this last returned true.
    pub fn take_expiry(&self) -> bool {
        let until = self.valid_until.load(Ordering::Acquire);
        Moment::now().0 + PAGE_DROP_MARGIN >= Duration::from_nanos(until)
            && self.expired_at.swap(until, Ordering::Relaxed) != until
    }

    pub fn wait_until_valid(&self) -> Result<()> {
        while !self.is_valid() {
            self.check_alive()?;
            interrupt::check()?;
            thread::sleep(RETRY_PAUSE);
        }
        Ok(())
    }

    /// The volume's era at the last join.
    pub fn era(&self) -> Era {
        self.identity.lock().era.as_ref().map(|saved| saved.era).unwrap_or_default()
    }

    pub fn was_restored_since(&self, moment: Moment) -> bool {
        moment.0 < Duration::from_nanos(self.restored_at.load(Ordering::Acquire))
    }

    /// See [`crate::Client::outage_of_predecessor_ended_at`].
    pub fn outage_of_predecessor_ended_at(&self) -> Result<Option<Moment>> {
        if self.first_join.get().is_none() {
            self.wait_until_valid()?;
        }
        Ok(self.first_join.get().and_then(|&(at, follows_expiry)| follows_expiry.then_some(at)))
    }

    /// Fails with `ESTALE` if a name of this thread's [walk](walks) has changed during an outage. No inode may be locked.
    pub fn check_walk(&self) -> Result<()> {
        task::block_on(self.check_steps())
    }

    /// This takes no lease, whose grant could queue behind a recall that the caller's own change holds up.
    async fn check_steps(&self) -> Result<()> {
        let linked_at = Moment(Duration::from_nanos(self.linked_at.load(Ordering::Acquire)));
        for step in walks::doubtful_steps(self.volume, linked_at) {
            let (ticket, names) = (self.ticket(), vec![(step.parent, step.name)]);
            let call = unsent_call(&ticket, Vec::new(), Operation::CheckNames { inode: step.found, names });
            match Box::pin(self.deliver(call, || Ok(()), |_| true)).await {
                Err(error) if error.is(meta::Error::NotFound) => {
                    return Err(Error::new(Errno::STALE, "the path changed while the call waited for meta"));
                }
                outcome => drop(outcome?),
            }
        }
        Ok(())
    }

    /// Fails if what the program relied on when it asked for this change no longer holds.
    async fn check_program(&self, operation: &Operation) -> Result<()> {
        if !is_programs_change(operation) {
            return Ok(());
        }
        lost_locks::check_caller()?;
        if relies_on_earlier_saves(operation) && walks::began().is_some_and(|it| self.was_restored_since(it))
        {
            return Err(Error::io("the volume was restored from a backup while this call waited"));
        }
        outdated::check_operation(self, operation)?;
        self.check_steps().await
    }

    pub fn record_table(&self) {
        self.has_table.store(true, Ordering::Release);
    }

    pub fn wait_for_table(&self) -> Result<()> {
        task::block_on(self.await_table())
    }

    async fn await_table(&self) -> Result<()> {
        while !self.has_table.load(Ordering::Acquire) {
            self.check_alive()?;
            interrupt::check()?;
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    pub fn floor(&self) -> Serial {
        Serial(self.floor.load(Ordering::Acquire))
    }

    pub fn max_holds(&self) -> usize {
        self.max_holds.load(Ordering::Relaxed) as usize
    }

    /// The sequence number of the latest call.
    pub fn latest(&self) -> u64 {
        self.calls.lock().latest
    }

    /// Every call below this sequence number is over.
    pub fn oldest_in_flight(&self) -> u64 {
        let calls = self.calls.lock();
        calls.in_flight.first().copied().unwrap_or(calls.latest + 1)
    }

    /// Runs a call that creates a file and opens it. See [`crate::inode::Inode::may_give_up_hold`].
    pub fn while_creating<T>(&self, create: impl FnOnce() -> T) -> T {
        let (mut calls, began) = (self.calls.lock(), Moment::now());
        calls.creates_began.push(began);
        let outcome = catena_os::MutexGuard::unlocked(&mut calls, create);
        let position = calls.creates_began.partition_point(|&earlier| earlier < began);
        calls.creates_began.remove(position);
        outcome
    }

    pub fn is_creating_since(&self, moment: Moment) -> bool {
        self.calls.lock().creates_began.first().is_some_and(|&began| began <= moment)
    }

    pub fn check_alive(&self) -> Result<()> {
        match &*self.link.borrow() {
            Link::Ended(error) => Err(error.clone()),
            Link::Searching | Link::Joined(_) => Ok(()),
        }
    }

    /// Invalidates every lease, and fails every call from now on.
    pub fn end(&self, error: Error) {
        self.link.send_modify(|link| {
            self.valid_until.store(0, Ordering::Release);
            *link = Link::Ended(error);
        });
    }

    /// Ends the session, and tells the leader if it can be reached. Otherwise the lease runs out by itself.
    pub fn leave(&self) {
        let link = self.link.borrow().clone();
        self.end(Error::stopped());
        if let Link::Joined(Joined { caller, client, serial: joined }) = link {
            let (sequence, oldest_in_flight) = (self.ticket().sequence, self.oldest_in_flight());
            let call = Call {
                client,
                join_serial: joined,
                sequence,
                oldest_in_flight: oldest_in_flight.min(sequence),
                releases: Vec::new(),
                operation: Operation::Leave,
                withdraw: false,
            };
            let _ = caller.call_blocking(&Request::Call(call), LEAVE_TIMEOUT);
        }
    }

    pub fn call(&self, operation: Operation) -> Result<Reply> {
        self.call_releasing(Vec::new(), operation).map(|(reply, _)| reply)
    }

    pub fn is_connected(&self) -> bool {
        matches!(&*self.link.borrow(), Link::Joined(joined) if joined.caller.is_open())
    }

    /// Call before a step that needs meta and cannot be interrupted, such as a commit, so that a caller who arrives
    /// during an outage can be killed.
    pub fn wait_until_connected(&self) -> Result<()> {
        task::block_on(await_connected_leader(&mut self.link.subscribe())).map(drop)
    }

    /// Gives leases back. A failure does not matter: it means that the session has ended, and its leases with it.
    pub fn release(&self, releases: &[Release]) {
        for page in releases.chunks(meta::MAX_PAGE_ITEMS) {
            let _ = interrupt::shielded(|| self.call_releasing(page.to_vec(), Operation::Release));
        }
    }

    pub fn call_releasing(&self, releases: Vec<Release>, operation: Operation) -> Result<(Reply, Ticket)> {
        self.call_checking(releases, operation, || Ok(()))
    }

    /// For a change that must not take effect once `check` fails, as it does when the file or its lock has gone to
    /// another host. `check` runs before every attempt, and after any rejoin has recorded what was lost.
    pub fn call_checking(
        &self,
        releases: Vec<Release>,
        operation: Operation,
        check: impl Fn() -> Result<()>,
    ) -> Result<(Reply, Ticket)> {
        let ticket = self.ticket();
        Ok((self.call_until(&ticket, releases, operation, check, |_| true)?, ticket))
    }

    /// As [`Self::call_checking`], and repeats the call until `accept` accepts a reply.
    pub fn call_until(
        &self,
        ticket: &Ticket,
        releases: Vec<Release>,
        operation: Operation,
        check: impl Fn() -> Result<()>,
        accept: impl Fn(&Reply) -> bool,
    ) -> Result<Reply> {
        task::block_on(self.deliver(unsent_call(ticket, releases, operation), check, accept))
    }

    /// Withdraws a direct append whose order has been answered.
    pub fn withdraw(&self, ticket: &Ticket, operation: Operation) -> Result<Reply> {
        let call = Call { withdraw: true, ..unsent_call(ticket, Vec::new(), operation) };
        interrupt::shielded(|| task::block_on(self.deliver(call, || Ok(()), |_| true)))
    }

    /// Asks the leader something that needs no session.
    pub fn ask(&self, request: &Request) -> Result<Reply> {
        task::block_on(async {
            self.await_table().await?;
            let mut links = self.link.subscribe();
            loop {
                let joined = await_leader(&mut links, true).await?;
                if let Some(response) = attempt(&joined, request, &mut links, true).await? {
                    return Ok(response?);
                }
            }
        })
    }

    /// As [`Self::ask`], but makes one attempt, and returns `None` where `ask` would retry.
    pub async fn ask_once(&self, request: &Request) -> Option<meta::Response> {
        let mut links = self.link.subscribe();
        let Link::Joined(joined) = links.borrow_and_update().clone() else { return None };
        attempt(&joined, request, &mut links, false).await.ok()?
    }

    /// Remembers the position in a reply that has one, and returns the rest.
    fn witness(&self, reply: Reply) -> meta::Response {
        let Reply::Positioned { position, reply, signature } = reply else { return Ok(reply) };
        let mut seen = self.seen.lock();
        if seen.as_ref().is_none_or(|(seen, _)| seen.lineage.revision <= position.lineage.revision) {
            *seen = Some((position, signature));
        }
        drop(seen);
        encoding::decode(&reply).map_err(|_| meta::Error::Invalid)
    }

    pub fn ticket(&self) -> Ticket {
        let mut calls = self.calls.lock();
        calls.latest += 1;
        let sequence = calls.latest;
        calls.in_flight.insert(sequence);
        Ticket { calls: self.calls.clone(), sequence, sent: Moment::now() }
    }

    async fn deliver(
        &self,
        mut call: Call,
        check: impl Fn() -> Result<()>,
        accept: impl Fn(&Reply) -> bool,
    ) -> Result<Reply> {
        if needs_table(&call.operation) {
            self.await_table().await?;
        }
        let (changes_nothing, may_interrupt) =
            (changes_nothing(&call.operation), may_interrupt(&call.operation));
        let mut links = self.link.subscribe();
        let (mut in_doubt, mut withdrawn_for) = (false, None);
        loop {
            let joined = match in_doubt || changes_nothing {
                true => await_leader(&mut links, !in_doubt).await?,
                false => await_connected_leader(&mut links).await?,
            };
            if in_doubt && joined.client != call.client {
                return Err(meta::Error::SessionEnded.into());
            }
            (call.client, call.join_serial, call.oldest_in_flight) =
                (joined.client, joined.serial, self.oldest_in_flight());
            // Meta refuses this copy if the session loses anything after the check, because the join serial changes.
            match self.check_program(&call.operation).await.and_then(|()| check()) {
                Err(error) if !in_doubt => return Err(error),
                checked => withdrawn_for = withdrawn_for.or(checked.err()),
            }
            in_doubt = !changes_nothing;
            call.withdraw |= withdrawn_for.is_some();
            let interruptible = may_interrupt && !call.withdraw;
            let outcome =
                attempt(&joined, &Request::CallAsWitness(call.clone()), &mut links, interruptible).await;
            match outcome.map(|response| Some(response?.and_then(|reply| self.witness(reply)))) {
                Err(error) if in_doubt && error.is_errno(Errno::INTR) => withdrawn_for = Some(error),
                Err(error) => return Err(error),
                Ok(Some(Err(meta::Error::Withdrawn))) => {
                    return Err(withdrawn_for.unwrap_or(meta::Error::Withdrawn.into()));
                }
                Ok(Some(response)) if response.as_ref().map_or(true, &accept) => return Ok(response?),
                Ok(_) => {}
            }
        }
    }
}

fn unsent_call(ticket: &Ticket, releases: Vec<Release>, operation: Operation) -> Call {
    let (client, join_serial, oldest_in_flight) = Default::default();
    Call {
        client,
        join_serial,
        sequence: ticket.sequence,
        oldest_in_flight,
        releases,
        operation,
        withdraw: false,
    }
}

async fn await_leader(links: &mut watch::Receiver<Link>, interruptible: bool) -> Result<Joined> {
    loop {
        match &*links.borrow_and_update() {
            Link::Joined(joined) => return Ok(joined.clone()),
            Link::Ended(error) => return Err(error.clone()),
            Link::Searching if interruptible => interrupt::check()?,
            Link::Searching => {}
        }
        let _ = timeout(interrupt::POLL_INTERVAL, links.changed()).await;
    }
}

/// A change that has been sent cannot be abandoned before meta answers. So it is not sent, and its caller can be
/// interrupted, while the connection to the leader is known to be broken.
async fn await_connected_leader(links: &mut watch::Receiver<Link>) -> Result<Joined> {
    loop {
        let joined = await_leader(links, true).await?;
        let is_ready = tokio::select! {
            biased;
            outcome = joined.caller.ready() => outcome.is_ok(),
            _ = links.changed() => continue,
            error = interruption() => return Err(error),
        };
        if is_ready {
            return Ok(joined);
        }
        let _ = timeout(RETRY_PAUSE, links.changed()).await;
        interrupt::check()?;
    }
}

/// `None` means: try again.
async fn attempt(
    joined: &Joined,
    request: &Request,
    links: &mut watch::Receiver<Link>,
    interruptible: bool,
) -> Result<Option<meta::Response>> {
    use catena_wire::Error::{TooLarge, Unreadable, Unsupported};
    use meta::Error::{Busy, NotLeader, Rejoin, SessionEnded};
    let outcome = tokio::select! {
        biased;
        outcome = joined.caller.call(request, ATTEMPT_TIMEOUT) => outcome,
        _ = links.changed() => return Ok(None),
        error = interruption(), if interruptible => return Err(error),
    };
    match outcome {
        // A retry would fail in the same way, and the keep-alive thread would see nothing to repair.
        Err(error @ (TooLarge { .. } | Unreadable { .. })) => return Err(Error::io(error.to_string())),
        Err(error @ Unsupported { .. }) => return Err(Error::unsupported(error.to_string())),
        // The keep-alive thread gets the same error, and rejoins. We retry even if the server rejects this client: an
        // operator can renew credentials or undo an upgrade, but cannot bring back buffered writes that an error
        // dropped.
        Err(_) | Ok(Err(NotLeader | Rejoin { .. } | Busy | SessionEnded)) => {}
        Ok(response) => return Ok(Some(response)),
    }
    let _ = timeout(retry_pause(request), links.changed()).await;
    if interruptible {
        interrupt::check()?;
    }
    Ok(None)
}

/// Larger appends pause for longer, so that resending them to a busy leader does not saturate the network.
fn retry_pause(request: &Request) -> Duration {
    let Request::CallAsWitness(call) = request else { return RETRY_PAUSE };
    RETRY_PAUSE * (1 + call.operation.record().map_or(0, |record| record.len() / RETRY_PAUSE_BYTES)) as u32
}

async fn interruption() -> Error {
    loop {
        sleep(interrupt::POLL_INTERVAL).await;
        if let Err(error) = interrupt::check() {
            return error;
        }
    }
}
