//! Loads made by the client library: each client has its own session, connections, cache and thread.

use std::thread::Builder;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use catena_client::{Client, InodeId, OpenOptions};
use catena_fleet::processor_time;
use catena_lab::Kind;

use super::{Rig, file_name};

const CONNECTING_THREADS: usize = 16;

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
    pub fn connect_all(&self) -> Result<Vec<Client>> {
        let connect = |_| {
            let client = self.client()?;
            client.getattr(self.volume.root())?;
            Ok(client)
        };
        let share = |first| (first..self.clients).step_by(CONNECTING_THREADS).map(connect).collect();
        Ok(each::<_, Vec<_>>(0..CONNECTING_THREADS, share)?.concat())
    }

    pub fn open_one(&self, client: &Client, corpus: InodeId) -> Result<()> {
        let inode = client.lookup(corpus, &file_name(rand::random_range(0..self.files)))?.inode;
        let handle = client.open(inode, OpenOptions::default())?;
        ensure!(client.getattr(inode)?.size == 100_000, "inode {inode} has the wrong size");
        Ok(client.release(handle)?)
    }

    pub fn opens(&self) -> Result<()> {
        let (corpus, clients) = (self.directory("corpus")?, self.connect_all()?);
        let servers = [self.nodes(Kind::Meta), self.nodes(Kind::Etcd)].concat();
        let servers: Vec<_> = servers.into_iter().filter_map(|info| self.lab.process_id(info)).collect();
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
}

pub fn shut_down(clients: &[Client]) -> Result<()> {
    let share = clients.len().div_ceil(CONNECTING_THREADS);
    each(clients.chunks(share), |clients| Ok(clients.iter().try_for_each(Client::shutdown)?)).map(drop)
}
