//! Thousands of clients, a few hundred to a process, since one process can have only about 16,000 threads.

use std::process::Command;
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use catena_client::{AttributeChanges, Client, InodeId, OpenOptions, RenameMode, Requester};
use catena_fleet::processor_time;
use catena_harness::workers::Workers;
use serde::{Deserialize, Serialize};

use super::clients::{each, shut_down};
use super::{CREATOR, Rig, file_name};

const CLIENTS_IN_A_PROCESS: usize = 250;
const FILES_FOR_EACH_CLIENT: usize = 8;
const WRITE: OpenOptions = OpenOptions {
    write: true,
    write_only: false,
    truncate: false,
    exclusive: true,
    sync: false,
    append: false,
    request: None,
};
/// Longer than a session's lease, so that a client that failed to reclaim would show.
const AFTER_THE_KILL: Duration = Duration::from_secs(12);

/// A process says when its threads are ready, starts them at the next line, and then gives its longest call.
#[derive(Serialize, Deserialize)]
enum Order {
    Create { directory: String },
    ExpectSize { inode: InodeId, size: u64 },
    Open { corpus: InodeId, pause: Duration, span: Duration },
    OpenMany { corpus: InodeId, opens: usize },
}

struct Hosts(Workers);

impl Hosts {
    fn start(rig: &Rig) -> Result<Self> {
        let program = std::env::current_exe()?;
        let command = |first: usize| {
            let mut command = Command::new(&program);
            command.arg("--catena").arg(&rig.binary).args(["measure", "volumes"]);
            command.arg(rig.lab.directory().root()).arg("hosts").args([
                format!("--volume={}", rig.volume.0),
                format!("--files={}", rig.files),
                format!("--clients={}", CLIENTS_IN_A_PROCESS.min(rig.clients - first)),
            ]);
            (command, rig.lab.directory().logs().join(format!("hosts-{first}.log")))
        };
        Workers::start((0..rig.clients).step_by(CLIENTS_IN_A_PROCESS).map(command)).map(Self)
    }

    fn prepare(&mut self, order: &Order) -> Result<()> {
        self.0.order::<_, u64>(|_| order).map(drop)
    }

    /// Returns the time that all took, and the longest call.
    fn go(&mut self) -> Result<(Duration, Duration)> {
        let began = Instant::now();
        let longest_micros = self.0.order(|_| "go")?.into_iter().max();
        Ok((began.elapsed(), Duration::from_micros(longest_micros.unwrap_or(0))))
    }
}

impl Rig {
    pub fn crowd(&self) -> Result<()> {
        let directory = format!("crowd-{:x}", rand::random::<u32>());
        let (parent, client, mut hosts) = (self.directory(&directory)?, self.client()?, Hosts::start(self)?);
        hosts.prepare(&Order::Create { directory })?;
        let (took, _) = hosts.go()?;
        let files = self.clients * FILES_FOR_EACH_CLIENT;
        println!("{} clients created {files} files in one directory in {took:.2?}", self.clients);

        let (file, handle) = client.create(parent, b"popular", CREATOR, WRITE)?;
        client.release(handle)?;
        let mut expect =
            |size| hosts.prepare(&Order::ExpectSize { inode: file.inode, size }).and_then(|()| hosts.go());
        expect(0)?;
        let began = Instant::now();
        client.setattr(file.inode, None, AttributeChanges { size: Some(1), ..Default::default() })?;
        println!("a file that all had cached was recalled and resized in {:.2?}", began.elapsed());
        expect(1)?;
        hosts.0.finish()?;
        Ok(client.shutdown()?)
    }

    pub fn failover(&self, rate: u32) -> Result<()> {
        let (corpus, client, mut hosts) = (self.directory("corpus")?, self.client()?, Hosts::start(self)?);
        let pause = Duration::from_secs(self.clients as u64) / rate;
        hosts.prepare(&Order::Open { corpus, pause, span: self.span + AFTER_THE_KILL })?;
        let over = AtomicBool::new(false);
        let kill = || {
            sleep(self.span);
            let (leader, usage) = (self.leader()?, self.usage()?);
            self.lab.kill(leader).map(|()| (leader, usage))
        };
        let (opens, killed, rename) = std::thread::scope(|scope| {
            let (killed, rename) = (scope.spawn(kill), scope.spawn(|| rename_until(&client, corpus, &over)));
            let opens = hosts.go();
            over.store(true, Relaxed);
            (
                opens,
                killed.join().expect("a client does not panic"),
                rename.join().expect("a client does not panic"),
            )
        });
        let ((_, open), (leader, usage), rename) = (opens?, killed?, rename?);
        println!(
            "failover of {} files, {} sessions and {} holds: longest open {open:.2?}, longest rename {rename:.2?}",
            usage.files, usage.sessions, usage.holds
        );
        hosts.0.finish()?;
        client.shutdown()?;
        println!("{leader} stood by again {:.1?} after its start", self.restart_meta(leader)?);
        Ok(())
    }

    pub fn snapshot_opens(&self, opens: usize) -> Result<()> {
        let (corpus, client) = (self.directory("corpus")?, self.client()?);
        let name = format!("{:x}", rand::random::<u32>()).into_bytes();
        client.create_snapshot(Requester::ROOT, corpus, &name)?;
        let snapshot = client.lookup(client.lookup(corpus, b".snapshots")?.inode, &name)?.inode;
        let leader = Vec::from_iter(self.lab.process_id(self.leader()?));
        for (title, directory) in [("live", corpus), ("snapshot", snapshot)] {
            let mut hosts = Hosts::start(self)?;
            hosts.prepare(&Order::OpenMany { corpus: directory, opens })?;
            let (before, (took, _), after) = (processor_time(&leader), hosts.go()?, processor_time(&leader));
            let count = self.clients * opens;
            let micros = (after - before).as_secs_f64() * 1e6 / count as f64;
            println!("{title}: {count} opens in {took:.1?}; each costs the meta leader {micros:.2} µs");
            hosts.0.finish()?;
        }
        client.delete_snapshot(Requester::ROOT, corpus, &name)?;
        Ok(client.shutdown()?)
    }

    pub fn serve_orders(&self) -> Result<()> {
        let (clients, mut lines) = (self.connect_all()?, std::io::stdin().lines());
        while let Some(line) = lines.next() {
            let (order, gate) = (serde_json::from_str(&line?)?, Barrier::new(clients.len() + 1));
            let obey = |client| {
                gate.wait();
                gate.wait();
                self.obey(&order, client)
            };
            let longest = std::thread::scope(|scope| {
                let work = scope.spawn(|| each(&clients, obey));
                gate.wait();
                println!("0");
                lines.next();
                gate.wait();
                work.join().expect("a client does not panic")
            })?;
            println!("{}", longest.into_iter().max().unwrap_or_default().as_micros());
        }
        shut_down(&clients)
    }

    fn obey(&self, order: &Order, client: &Client) -> Result<Duration> {
        let began = Instant::now();
        match *order {
            // As the kernel does, each looks at the directory and for the name before it creates.
            Order::Create { ref directory } => longest_of(0..FILES_FOR_EACH_CLIENT, || {
                let parent = client.lookup(self.volume.root(), directory.as_bytes())?.inode;
                let name = file_name(rand::random());
                client.getattr(parent)?;
                ensure!(client.lookup(parent, &name).is_err(), "the name exists");
                Ok(client.release(client.create(parent, &name, CREATOR, WRITE)?.1)?)
            }),
            Order::ExpectSize { inode, size } => longest_of(0..1, || {
                ensure!(client.getattr(inode)?.size == size, "a client has a stale size");
                Ok(())
            }),
            Order::OpenMany { corpus, opens } => longest_of(0..opens, || self.open_one(client, corpus)),
            Order::Open { corpus, pause, span } => {
                let turns = std::iter::repeat_with(|| sleep(pause.mul_f64(2.0 * rand::random::<f64>())));
                longest_of(turns.take_while(|()| began.elapsed() < span), || self.open_one(client, corpus))
            }
        }
    }
}

/// A rename of a file from before a failover waits until every session has reclaimed its leases.
fn rename_until(client: &Client, parent: InodeId, over: &AtomicBool) -> Result<Duration> {
    let mut names = [(); 2].map(|()| file_name(rand::random()));
    client.release(client.create(parent, &names[0], CREATOR, WRITE)?.1)?;
    let turns = std::iter::repeat_with(|| sleep(Duration::from_millis(10)));
    longest_of(turns.take_while(|()| !over.load(Relaxed)), || {
        names.reverse();
        Ok(client.rename(parent, &names[1], parent, &names[0], RenameMode::NoReplace)?)
    })
}

/// Makes the call once for each turn.
fn longest_of(mut turns: impl Iterator, mut call: impl FnMut() -> Result<()>) -> Result<Duration> {
    turns.try_fold(Duration::ZERO, |longest, _| {
        let began = Instant::now();
        call().map(|()| longest.max(began.elapsed()))
    })
}
