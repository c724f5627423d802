//! The production [`Volume`] with one file in it, and a model of its collector.
//!
//! It never fails, answers at once, and its clock stands still. Leases and failovers have a simulation of
//! their own, beside the volume.

use std::collections::BTreeSet;

use catena_meta::Settings;
use catena_meta::decisions::{GarbageCursor, Output, Reader, Ticket, Time, Volume};
use catena_types::{ClientId, Epoch, InodeId, Layout};
use catena_wire::meta::{
    Call, Commit, InodeInfo, Join, Kind, NewInode, Operation, Reply, Request, Serial, Want,
};

use crate::model::{Ledger, Place};

const CLIENT: ClientId = ClientId(1);

/// The simulated meta server.
pub struct Meta {
    pub inode: InodeId,
    volume: Volume,
    joined: Serial,
    calls: u64,
    /// Everything that a commit has ever made garbage.
    condemned: BTreeSet<Place>,
}

impl Meta {
    pub fn new() -> Self {
        let (settings, (tree, log)) = (Settings::default(), Reader::default().into_writer(1 << 20));
        let (volume, parent) = (Volume::new(settings, 1, tree, log, Time::default()), settings.volume.root());
        let mut meta =
            Self { inode: parent, volume, joined: Serial::default(), calls: 0, condemned: BTreeSet::new() };
        let join = Join {
            client: CLIENT,
            floor: None,
            claims: Vec::new(),
            appends: Vec::new(),
            is_last_page: true,
            predecessors: Vec::new(),
            newest_level: catena_types::FormatLevel::NEWEST,
        };
        let Reply::Joined(joined) = meta.ask(Request::Join(join)) else {
            panic!("a join is answered in kind")
        };
        meta.joined = joined.join_serial;
        let inode = NewInode {
            kind: Kind::File,
            permissions: 0o644,
            uid: 0,
            gid: 0,
            device: 0,
            target: None,
            wants_ownership: false,
            renew_parent: false,
            unsynced: Default::default(),
        };
        meta.inode = meta.node(Operation::Create { parent, name: "checkpoint".into(), inode }).inode;
        meta
    }

    /// Begins an ownership, and returns the file's size and layout too.
    pub fn grant(&mut self) -> (Epoch, u64, Layout) {
        let node = self.node(Operation::Acquire {
            inode: self.inode,
            want: Want::Own,
            unsynced: Default::default(),
        });
        let (mode, layout) = node.grant.expect("nobody else wants the file");
        (mode.epoch().expect("an owner has an epoch"), node.attributes.size, layout)
    }

    pub fn commit(&mut self, commit: Commit) {
        self.call(Operation::Commit(commit));
    }

    /// What should be deleted: the chunks that are listed, and those that a sweep of the chains finds. The
    /// owner never dies, so a sweep may find only copies that were listed too, and landed after their
    /// deletion.
    pub fn garbage(&mut self, ledger: &Ledger) -> Result<BTreeSet<Place>, String> {
        let listed = self.volume.garbage(GarbageCursor::default(), usize::MAX).chunks;
        let mut garbage: BTreeSet<_> = listed.into_iter().map(|(_, chain, chunk)| (chain, chunk)).collect();
        self.condemned.extend(&garbage);
        for place in ledger.live(self.inode).filter(|&(chain, chunk)| self.volume.is_garbage(chain, chunk)) {
            if !self.condemned.contains(&place) {
                return Err(format!("a sweep would delete {place:?}, which no commit has given up"));
            }
            garbage.insert(place);
        }
        Ok(garbage)
    }

    /// Returns whether the chunk was listed.
    pub fn collected(&mut self, place: Place) -> bool {
        let mut listed = self.volume.garbage(GarbageCursor::default(), usize::MAX).chunks;
        listed.retain(|&(_, chain, chunk)| (chain, chunk) == place);
        self.volume.collected(&listed);
        !listed.is_empty()
    }

    fn node(&mut self, operation: Operation) -> InodeInfo {
        let Reply::InodeInfo(node) = self.call(operation) else { panic!("a node was asked for") };
        *node
    }

    fn call(&mut self, operation: Operation) -> Reply {
        self.calls += 1;
        let (joined, sequence, releases) = (self.joined, self.calls, Vec::new());
        self.ask(Request::Call(Call {
            client: CLIENT,
            join_serial: joined,
            sequence,
            oldest_in_flight: sequence,
            releases,
            operation,
            withdraw: false,
        }))
    }

    fn ask(&mut self, request: Request) -> Reply {
        self.volume.request(Ticket(0), request, Time::default());
        self.volume.seal();
        self.volume.committed();
        match self.volume.take_outputs().pop() {
            Some(Output::Reply(_, Ok(reply))) => reply,
            other => panic!("meta answered its only client with {other:?}"),
        }
    }
}
