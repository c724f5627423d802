//! The scenarios that test meta's limits of scale. Each follows the run's `connect` phase.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use catena_lab::{Kind, poll};
use serde_json::json;

use crate::host::corpus_bytes;
use crate::hosts::Order;
use crate::run::Run;

const DEAD_HOSTS: u32 = 100;
const FILES_OF_A_DEAD_HOST: u32 = 8;
const CHUNKS_IN_A_SMALL_FILE: u64 = 4;
/// A session's lease, and a little more.
const MAX_RECOVERY: Duration = Duration::from_secs(13);
const STATUS_INTERVAL: Duration = Duration::from_millis(250);
const MAX_DELETION: Duration = Duration::from_secs(600);

impl Run<'_> {
    /// Every client holds the same files open while the meta leader fails.
    pub fn fail_meta(&mut self) -> Result<()> {
        let (files, clients) = (self.config.open_files, self.config.clients);
        self.clients.order(&Order::CreateShared { files, clients })?;
        self.phase("opens", |run| run.clients.order(&Order::OpenShared { files }))?;
        self.phase("idle", |run| run.ride_out(&[]))?;
        self.phase("meta", |run| {
            run.lab.fail_together(&[run.lab.leader(Kind::Meta)?], run.config.freeze)?;
            run.clients.order(&Order::Rename)
        })
    }

    /// A rack of hosts dies with files open for writing. One of those has a chunk on every chain.
    pub fn lose_hosts(&mut self) -> Result<()> {
        let (hosts, chains) = (DEAD_HOSTS, self.watch.chain_count() as u64);
        self.phase("writes", |run| {
            run.clients.order(&Order::WriteSparse {
                hosts,
                files: FILES_OF_A_DEAD_HOST,
                chunks: CHUNKS_IN_A_SMALL_FILE,
            })?;
            run.clients.order(&Order::WriteSparse { hosts: 1, files: 1, chunks: chains })
        })?;
        self.phase("dead hosts", |run| {
            let began = Instant::now();
            let (stats, took) = (run.clients.order(&Order::Replace { hosts })?, began.elapsed());
            run.complaints.extend(
                (took > MAX_RECOVERY).then(|| format!("the dead hosts' files were usable after {took:.1?}")),
            );
            Ok(stats)
        })
    }

    /// Every client removes a file of many chunks, while all go on reading and writing.
    pub fn delete_files(&mut self) -> Result<()> {
        let (hosts, chunks, lab) = (self.config.clients, self.config.deleted_chunks, self.lab);
        let stored_bytes = || {
            std::thread::sleep(STATUS_INTERVAL);
            let targets = lab.status()?.servers.into_iter().flat_map(|server| server.targets);
            anyhow::Ok(targets.map(|target| target.stored_bytes).sum::<u64>())
        };
        self.write_corpus()?;
        self.clients.order(&Order::Meet { shards: self.shards(), reads: 0 })?;
        let kept_bytes = u64::from(lab.status()?.copies) * corpus_bytes(self.shards(), hosts);
        self.phase("writes", |run| run.clients.order(&Order::WriteSparse { hosts, files: 1, chunks }))?;
        self.begin_work()?;
        self.phase("deletion", |run| {
            let began = Instant::now();
            let stats = run.clients.order(&Order::RemoveSparse)?;
            ensure!(poll(MAX_DELETION, || Ok(stored_bytes()? <= kept_bytes))?, "the chunks were not deleted");
            let rate = (u64::from(hosts) * chunks) as f64 / began.elapsed().as_secs_f64();
            run.printer.report(
                json!({ "deleted_per_second": rate }),
                format!("{rate:.0} chunks deleted a second"),
            )?;
            Ok(stats.merge(run.clients.order(&Order::Report)?))
        })?;
        self.phase("audit", |run| run.clients.order(&Order::Audit))
    }
}
