//! Pauses the users of pages whose drop may not end before their lease does.
//!
//! The drop begins shortly before the lease ends. It takes longer if the pages are mapped very often, if no thread can be started,
//! or if the kernel holds their write-backs up.

use std::sync::Arc;
use std::time::Duration;

use catena_client::{Client, InodeId};

use crate::fuse::paused::{self, MAX_UNPAUSED_DROP, Pause, Users};
use crate::fuse::{DeviceNumber, MappedNodes};

const INTERVAL: Duration = Duration::from_millis(50);

pub fn keep_watching(client: Client, device: DeviceNumber, mapped: Arc<MappedNodes>) -> std::io::Result<()> {
    paused::keep_threads();
    let mut pauses = Vec::<(Vec<InodeId>, Pause)>::new();
    let watch = move || {
        loop {
            pauses.retain(|(files, _)| files.iter().any(|&file| client.has_stale_pages(file)));
            let mut files = client.take_overdue_pages(MAX_UNPAUSED_DROP);
            files.retain(|&file| client.is_open(file) && !client.is_immutable(file));
            if !files.is_empty() {
                let users = Users::Readers(files.iter().map(|file| file.0).collect());
                let reason =
                    "this host's lease is ending, and the kernel still has pages of a file that it uses";
                // If this process is too short of anything to begin the pause, the supervisor acts.
                pauses.push((files, mapped.holding_deadline(|| Pause::begin(device, users, reason))));
            }
            std::thread::sleep(INTERVAL);
        }
    };
    std::thread::Builder::new().name("overdue-pages".into()).spawn(watch).map(drop)
}
