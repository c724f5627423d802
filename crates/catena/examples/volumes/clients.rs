//! Loads made by the client library: each client has its own session, connections, cache and thread.

use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{Builder, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use catena_client::{AttributeChanges, Client, InodeId, OpenOptions, RenameMode};
use catena_fleet::processor_time;
use catena_lab::Kind;

use crate::{CREATOR, Rig, file_name};

const CONNECTING_THREADS: usize = 16;
const FILES_FOR_EACH_CLIENT: usize = 8;
const WRITE: OpenOptions = OpenOptions { write: true, truncate: false, exclusive: true, sync: false };

/// Each on a thread of its own.
pub fn each<I: Send, T: Send>(
    items: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let work = &work;
    std::thread::scope(|scope| {
        let start = |item| Builder::new().spawn_scoped(scope, move || work(item)).expect("out of threads");
        let threads: Vec<_> = items.into_iter().map(start).collect();
        threads.into_iter().map(|thread| thread.join().expect("a client does not panic")).collect()
    })
}

impl Rig {
    fn connect_all(&self) -> Result<Vec<Client>> {
        let connect = |_| {
            let client = self.client()?;
            client.getattr(self.volume.root())?;
            Ok(client)
        };
        let share = |first| (first..self.clients).step_by(CONNECTING_THREADS).map(connect).collect();
        Ok(each::<_, Vec<_>>(0..CONNECTING_THREADS, share)?.concat())
    }

    fn open_one(&self, client: &Client, corpus: InodeId) -> Result<()> {
        let inode = client.lookup(corpus, &file_name(rand::random_range(0..self.files)))?.inode;
        let handle = client.open(inode, OpenOptions::default())?;
        ensure!(client.getattr(inode)?.size == 100_000, "inode {inode} has the wrong size");
        Ok(client.release(handle)?)
    }

    pub fn opens(&self) -> Result<()> {
        let (corpus, clients) = (self.directory("corpus")?, self.connect_all()?);
        let servers = [self.nodes(Kind::Meta), self.nodes(Kind::Etcd)].concat();
        let servers: Vec<_> = servers.into_iter().filter_map(|node| self.lab.process_id(node)).collect();
        let spent =
            || [&servers[..], &[std::process::id()]].map(|processes| processor_time(processes).as_secs_f64());
        let run = |span: Duration| {
            let end = Instant::now() + span;
            let opens = |client| {
                let turns = (0..).take_while(|_| Instant::now() < end);
                turns.map(|_| self.open_one(client, corpus).map(|()| 1.0)).sum::<Result<f64>>()
            };
            each(&clients, opens).map(|counts| counts.iter().sum::<f64>())
        };
        // Until the caches are full, nothing has to be given back.
        run(self.span)?;
        let (before, opens, after) = (spent(), run(self.span)?, spent());
        let [servers, own] = [0, 1].map(|side| (after[side] - before[side]) / opens * 1e6);
        let (rate, holds) = (opens / self.span.as_secs_f64(), self.usage()?.holds);
        println!(
            "{rate:.0} opens a second; each costs the servers {servers:.1} µs and its client {own:.1}; {holds} holds"
        );
        shut_down(&clients)
    }

    pub fn failover(&self, rate: u32) -> Result<()> {
        let (corpus, clients, over) =
            (self.directory("corpus")?, self.connect_all()?, AtomicBool::new(false));
        let longest = |pause: Duration, call: &dyn Fn() -> Result<()>| {
            let mut longest = Duration::ZERO;
            while !over.load(Relaxed) {
                sleep(pause.mul_f64(2.0 * rand::random::<f64>()));
                let began = Instant::now();
                call()?;
                longest = longest.max(began.elapsed());
            }
            Ok(longest)
        };
        let pause = Duration::from_secs(clients.len() as u64) / rate;
        let opens = || each(&clients, |client| longest(pause, &|| self.open_one(client, corpus)));
        // A rename of a file from before the failover waits until every session has reclaimed its leases.
        let renames = || {
            let name = file_name(self.files + rand::random_range(0..self.files));
            let (client, other) = (&clients[0], [&name[..], b".new"].concat());
            client.release(client.create(corpus, &name, CREATOR, WRITE)?.1)?;
            let rename = |from, to| Ok(client.rename(corpus, from, corpus, to, RenameMode::NoReplace)?);
            longest(Duration::from_millis(10), &|| rename(&name, &other).and_then(|()| rename(&other, &name)))
        };
        let kill = || {
            sleep(self.span);
            let (leader, usage) = (self.leader()?, self.usage()?);
            self.lab.kill(leader)?;
            sleep(Duration::from_secs(12));
            Ok::<_, anyhow::Error>((leader, usage))
        };
        let (killed, opens, renames) = std::thread::scope(|scope| {
            let (opens, renames, killed) = (scope.spawn(opens), scope.spawn(renames), kill());
            over.store(true, Relaxed);
            (killed, opens.join().expect("no panic"), renames.join().expect("no panic"))
        });
        let ((leader, usage), open, rename) =
            (killed?, opens?.into_iter().max().unwrap_or_default(), renames?);
        println!(
            "failover of {} files, {} sessions and {} holds: longest open {open:.2?}, longest rename {rename:.2?}",
            usage.files, usage.sessions, usage.holds
        );
        shut_down(&clients)?;
        println!("{leader} stood by again {:.1?} after its start", self.restart_meta(leader)?);
        Ok(())
    }

    pub fn crowd(&self) -> Result<()> {
        let directory = format!("crowd-{:x}", rand::random::<u32>());
        let (parent, clients) = (self.directory(&directory)?, self.connect_all()?);
        let together = |work: &(dyn Fn(usize, &Client) -> Result<()> + Sync)| {
            let gate = Barrier::new(clients.len());
            let spans = each(clients.iter().enumerate(), |(rank, client)| {
                gate.wait();
                let began = Instant::now();
                work(rank, client).map(|()| [began, Instant::now()])
            })?;
            let moments = spans.iter().flatten();
            Ok::<_, anyhow::Error>(
                moments.clone().max().zip(moments.min()).map(|(last, first)| *last - *first),
            )
        };
        // As the kernel does, each looks at the directory and for the name before it creates.
        let took = together(&|rank, client| {
            (0..FILES_FOR_EACH_CLIENT).try_for_each(|part| {
                let name = file_name((rank * FILES_FOR_EACH_CLIENT + part) as u64);
                client.getattr(client.lookup(self.volume.root(), directory.as_bytes())?.inode)?;
                ensure!(client.lookup(parent, &name).is_err(), "the name exists");
                Ok(client.release(client.create(parent, &name, CREATOR, WRITE)?.1)?)
            })
        })?;
        let (files, took) = (clients.len() * FILES_FOR_EACH_CLIENT, took.unwrap_or_default());
        println!("{} clients created {files} files in one directory in {took:.2?}", clients.len());

        let inode = clients[0].lookup(parent, &file_name(0))?.inode;
        let expect_size = |size| {
            together(&|_, client| {
                ensure!(client.getattr(inode)?.size == size, "a client has a stale size");
                Ok(())
            })
        };
        expect_size(0)?;
        let began = Instant::now();
        clients[0].setattr(inode, None, AttributeChanges { size: Some(1), ..Default::default() })?;
        println!("a file that all had cached was recalled and resized in {:.2?}", began.elapsed());
        expect_size(1)?;
        shut_down(&clients)
    }
}

fn shut_down(clients: &[Client]) -> Result<()> {
    let share = clients.len().div_ceil(CONNECTING_THREADS);
    each(clients.chunks(share), |clients| Ok(clients.iter().try_for_each(Client::shutdown)?)).map(drop)
}
