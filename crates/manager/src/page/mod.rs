//! The status page: three files that never change, and one document that the page fetches each second.
//!
//! The document is kept until there is news, however many browsers ask for it.
//! Names in it come from users, and the script only ever sets them as text.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use catena_monitor::Names;
use catena_monitor::http::{self, Document};
use catena_types::heartbeat::Counters;
use catena_wire::Endpoint;
use catena_wire::manager::{ServerStatus, Status, TargetStatus, rates_of};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::sync::Notify;

use crate::status_poller::Latest;

/// How far back the plots go.
const HISTORY: Duration = Duration::from_secs(600);
const WATCHED_FOR: Duration = Duration::from_secs(5);
const NAMING_LIMIT: Duration = Duration::from_secs(10);

struct Page {
    latest: Latest,
    names: Names,
    asked_at: Mutex<Option<Instant>>,
    /// Starts the search for names as soon as the page is opened, rather than at the next status.
    opened: Notify,
    history: Mutex<VecDeque<Point>>,
    document: Mutex<Option<Bytes>>,
}

#[derive(Clone, Copy)]
struct Point {
    at: Instant,
    rates: Counters,
    meta_calls_per_second: u64,
    short_chains: u32,
}

pub fn serve(address: SocketAddr, endpoint: &Endpoint, latest: Latest) -> std::io::Result<()> {
    let (names, (asked_at, opened, history, document)) = (Names::new(endpoint.clone()), Default::default());
    let page = Arc::new(Page { latest, names, asked_at, opened, history, document });
    tokio::spawn(page.clone().keep_history());
    tokio::spawn(page.clone().name_hot_files());
    http::serve("status-listen", address, move |path| {
        let (media_type, body) = match path {
            "/" => ("text/html; charset=utf-8", include_str!("index.html").into()),
            "/page.css" => ("text/css", include_str!("page.css").into()),
            "/page.js" => ("text/javascript; charset=utf-8", include_str!("page.js").into()),
            "/page.json" => ("application/json", page.document()),
            _ => return None,
        };
        Some(Document { media_type, body })
    })
    .map(drop)
}

impl Page {
    fn status(&self) -> Option<Arc<Status>> {
        self.latest.borrow().clone()
    }

    async fn keep_history(self: Arc<Self>) {
        let mut latest = self.latest.clone();
        while latest.changed().await.is_ok() {
            let point = self.status().map(|status| Point {
                at: Instant::now(),
                rates: rates_of(status.targets()),
                meta_calls_per_second: status.metas.iter().map(|meta| meta.calls_per_second).sum(),
                short_chains: status.chains.total - status.chains.healthy,
            });
            let mut history = self.history.lock();
            history.extend(point);
            history.retain(|point| point.at.elapsed() < HISTORY);
            *self.document.lock() = None;
        }
    }

    /// Goes to work as each status arrives, so that the names are there when a browser comes for it.
    async fn name_hot_files(self: Arc<Self>) {
        let mut latest = self.latest.clone();
        loop {
            tokio::select! {
                changed = latest.changed() => if changed.is_err() { return },
                () = self.opened.notified() => {}
            }
            if let Some(status) = self.status().filter(|_| is_recent(*self.asked_at.lock())) {
                self.names.learn(&status, NAMING_LIMIT).await;
                *self.document.lock() = None;
            }
        }
    }

    /// No lock is held while it is made: the tasks above share their threads with heartbeats.
    fn document(&self) -> Bytes {
        if !is_recent(self.asked_at.lock().replace(Instant::now())) {
            self.opened.notify_one();
        }
        let made = self.document.lock().clone();
        made.unwrap_or_else(|| {
            let document = Bytes::from(
                self.status().map(|status| self.describe(&status)).unwrap_or_default().to_string(),
            );
            *self.document.lock() = Some(document.clone());
            document
        })
    }

    fn describe(&self, status: &Status) -> Value {
        let points = Vec::from_iter(self.history.lock().iter().copied());
        let volumes =
            status.volumes().into_iter().map(|(volume, usage)| json!({ "volume": volume, "usage": usage }));
        json!({
            "health": status.health(),
            "conditions": status.conditions(),
            "leader": status.leader,
            "copies": status.copies,
            "chains": status.chains,
            "space": status.space,
            "warnings": status.warnings,
            "activities": status.activities,
            "volumes": Value::from_iter(volumes),
            "hot_files": self.names.hot_files(status),
            "servers": Value::from_iter(status.servers.iter().map(describe_server)),
            "history": Value::from_iter(points.iter().map(describe_point)),
        })
    }
}

fn is_recent(asked_at: Option<Instant>) -> bool {
    asked_at.is_some_and(|asked_at| asked_at.elapsed() < WATCHED_FOR)
}

fn describe_point(Point { at, rates, meta_calls_per_second, short_chains }: &Point) -> Value {
    json!({
        "age": at.elapsed().as_secs_f32(),
        "read": rates.read_bytes,
        "written": rates.written_bytes,
        "copied": rates.copied_bytes,
        "reads": rates.reads,
        "writes": rates.writes,
        "meta_calls": meta_calls_per_second,
        "short": short_chains,
    })
}

fn describe_server(server: &ServerStatus) -> Value {
    let describe_drive = |target: &TargetStatus| {
        json!({
            "drive_number": target.drive_number,
            "state": target.state.to_string(),
            "reason": target.reason,
            "joining": target.joining,
            "free": target.free_bytes,
            "read": target.rates.read_bytes,
            "written": target.rates.written_bytes,
        })
    };
    json!({
        "name": server.name,
        "domain": server.domain,
        "up": server.up,
        "silent_ms": server.silent_ms,
        "drives": Value::from_iter(server.targets.iter().map(describe_drive)),
    })
}
