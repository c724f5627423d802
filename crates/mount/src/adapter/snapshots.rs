//! Serves the [requests about snapshots](crate::snapshots), as the calling user.

use std::collections::VecDeque;
use std::time::Duration;

use catena_client::{Creator, InodeId, Omission, Requester, Walk};
use catena_types::Moment;
use parking_lot::Mutex;
use rustix::io::{Errno, Result};
use zerocopy::IntoBytes;

use super::Adapter;
use crate::fuse::Arguments;
use crate::fuse::abi::{InHeader, IoctlIn, IoctlOut};
use crate::snapshots::{self, Change, Reply, Request};

const MAX_PERMITS: usize = 4096;
/// So many fit in one reply even with the longest names, of which each byte may be encoded in two.
const SNAPSHOTS_PER_REPLY: usize = 20;
/// More than the rest of an encoded [`Omission`] takes, or the rest of a reply.
const BYTES_BESIDE_PATH: usize = 32;

/// The permits that have been asked for and not used yet, oldest first.
#[derive(Default)]
pub struct Permits(Mutex<VecDeque<Permit>>);

/// Shows that a user has reached a directory through a mount that is not read-only.
struct Permit {
    uid: u32,
    number: u64,
    directory: InodeId,
    granted: Moment,
}

impl Permits {
    /// `value` is what the caller has set the permit's extended attribute to.
    pub fn grant(&self, header: InHeader, value: &[u8]) -> Result<()> {
        let number = u64::from_le_bytes(value.try_into().map_err(|_| Errno::INVAL)?);
        let mut permits = self.0.lock();
        if permits.len() == MAX_PERMITS {
            permits.pop_front();
        }
        permits.push_back(Permit {
            uid: header.uid,
            number,
            directory: InodeId(header.node),
            granted: Moment::now(),
        });
        Ok(())
    }

    /// Uses a permit up.
    fn take(&self, uid: u32, number: u64) -> Option<Permit> {
        let mut permits = self.0.lock();
        let position = permits.iter().rposition(|permit| (permit.uid, permit.number) == (uid, number))?;
        permits.remove(position)
    }
}

impl Adapter {
    pub(super) fn ioctl(&self, header: InHeader, arguments: &mut Arguments) -> Result<Vec<u8>> {
        let IoctlIn { command, in_size, .. } = arguments.take()?;
        if command != snapshots::IOCTL {
            return Err(Errno::NOTTY);
        }
        let request = snapshots::unpack(arguments.bytes(in_size as usize)?).ok_or(Errno::OPNOTSUPP)?;
        let reply = self
            .serve_snapshot_request(header, request)
            .unwrap_or_else(|error| Reply::Failed { errno: error.errno(), reason: error.to_string() });
        Ok([IoctlOut::default().as_bytes(), &snapshots::pack(&reply).ok_or(Errno::OVERFLOW)?].concat())
    }

    fn serve_snapshot_request(&self, header: InHeader, request: Request) -> catena_client::Result<Reply> {
        match request {
            Request::List { after } => {
                let all = self.client.list_snapshots(InodeId(header.node))?.into_iter();
                Ok(Reply::Snapshots(all.filter(|it| it.root > after).take(SNAPSHOTS_PER_REPLY).collect()))
            }
            Request::ListSchedules => self.client.list_schedules(InodeId(header.node)).map(Reply::Schedules),
            Request::ListOmissions { name, skipped } => {
                let all =
                    self.client.list_omissions(Requester::user(header.uid), InodeId(header.node), &name)?;
                let mut bytes = 0;
                let fits = |file: &Omission| {
                    bytes += 2 * file.path.len() + BYTES_BESIDE_PATH;
                    bytes < snapshots::BUFFER_BYTES - BYTES_BESIDE_PATH
                };
                Ok(Reply::Omissions(all.into_iter().skip(skipped).take_while(fits).collect()))
            }
            Request::Change { permit, change, age_ms } => match self.permits.take(header.uid, permit) {
                Some(Permit { directory, granted, .. }) => {
                    // Counted from the permit, since this request may have waited in the kernel.
                    let began = Moment(granted.0.saturating_sub(Duration::from_millis(age_ms)));
                    let serve = || self.change_snapshots(header, directory, change);
                    Walk { began, steps: Vec::new() }.guard(serve).map(|()| Reply::Done)
                }
                None => Ok(Reply::UnknownPermit),
            },
        }
    }

    fn change_snapshots(
        &self,
        header: InHeader,
        directory: InodeId,
        change: Change,
    ) -> catena_client::Result<()> {
        let by = Requester::user(header.uid);
        match change {
            Change::Create { name } => self.client.create_snapshot(by, directory, &name),
            Change::Delete { name } => self.client.delete_snapshot(by, directory, &name),
            Change::SetSchedule(schedule) => self.client.set_schedule(by, directory, schedule),
            Change::RestoreFile { name } => self.restore_file(header, directory, &name),
        }
    }

    /// The kernel has not checked that the caller may write in the directory, and FUSE does not give the caller's groups.
    /// But an owner could always give itself that permission.
    fn restore_file(&self, header: InHeader, directory: InodeId, name: &[u8]) -> catena_client::Result<()> {
        if header.uid != 0 && self.client.getattr(directory)?.uid != header.uid {
            return Err(Errno::PERM.into());
        }
        let source = self.client.getattr(InodeId(header.node))?;
        let creator = Creator { uid: header.uid, gid: header.gid, permissions: source.permissions & 0o777 };
        self.client.restore_file(source.inode, directory, name, creator).map(drop)
    }
}
