//! The round's directory: which file each name leads to, and so how many links each file has.

use std::collections::{BTreeMap, BTreeSet};

use catena_client::RenameMode;
use libc::{EEXIST, ENOENT};

use crate::history::{Answer, Call, NAMES, Request};
use catena_harness::linearizability::Model;

#[derive(Clone, Default, PartialEq, Eq, Hash)]
/// The sequential model of the directory.
pub struct Names {
    entries: BTreeMap<char, u64>,
    born: BTreeSet<u64>,
}

#[derive(Clone)]
/// An atomic change to the directory, or an observation of it.
pub enum Step {
    LeadsTo(char, Option<u64>),
    Exists(char),
    Links(u64, u32),
    /// An exclusive one must have made the file. Another may have found it.
    Create {
        name: char,
        inode: u64,
        exclusive: bool,
    },
    Link(char, u64),
    Unlink(char),
    Rename(char, char, RenameMode),
    EitherIsAbsent(char, char),
}

impl Names {
    fn links(&self, inode: u64) -> u32 {
        self.entries.values().filter(|&&other| other == inode).count() as u32
    }

    fn rename(&mut self, name: char, new_name: char, mode: RenameMode) -> bool {
        let Some(&moved) = self.entries.get(&name) else { return false };
        match (mode, self.entries.insert(new_name, moved)) {
            (RenameMode::NoReplace, Some(_)) | (RenameMode::Exchange, None) => return false,
            (RenameMode::Exchange, Some(other)) => _ = self.entries.insert(name, other),
            // POSIX: between two names of one file, nothing happens.
            (_, Some(other)) if other == moved => {}
            _ => _ = self.entries.remove(&name),
        }
        true
    }
}

impl Model for Names {
    type Step = Step;

    fn apply(&mut self, step: &Step) -> bool {
        let leads_to = |name| self.entries.get(&name).copied();
        match *step {
            Step::LeadsTo(name, inode) => leads_to(name) == inode,
            Step::Exists(name) => leads_to(name).is_some(),
            Step::Links(inode, links) => self.links(inode) == links,
            Step::EitherIsAbsent(one, other) => leads_to(one).is_none() || leads_to(other).is_none(),
            Step::Create { name, inode, exclusive } => match self.entries.insert(name, inode) {
                Some(found) => found == inode && !exclusive,
                None => self.born.insert(inode),
            },
            Step::Link(name, inode) => self.links(inode) > 0 && self.entries.insert(name, inode).is_none(),
            Step::Unlink(name) => self.entries.remove(&name).is_some(),
            Step::Rename(name, new_name, mode) => self.rename(name, new_name, mode),
        }
    }

    fn only_looks(step: &Step) -> bool {
        matches!(step, Step::LeadsTo(..) | Step::Exists(_) | Step::Links(..) | Step::EitherIsAbsent(..))
    }
}

/// A listing is a step for each name. A `stat` finds its file in one, and counts its links in another.
pub fn steps(call: &Call) -> Vec<Step> {
    let step = match (&call.request, call.errno(), call.inode) {
        (&Request::Open(name, opening), None, Some(inode)) if opening.create => {
            Some(Step::Create { name, inode, exclusive: opening.exclusive })
        }
        (&(Request::Open(name, _) | Request::Find(name)), None, inode) => Some(Step::LeadsTo(name, inode)),
        (&Request::Link(name), None, Some(inode)) => Some(Step::Link(name, inode)),
        (&Request::Link(_), Some(ENOENT), Some(inode)) => Some(Step::Links(inode, 0)),
        (&Request::Unlink(name), None, _) => Some(Step::Unlink(name)),
        (&Request::Rename(name, new_name, mode), None, _) => Some(Step::Rename(name, new_name, mode)),
        (&Request::Rename(name, new_name, RenameMode::Exchange), Some(ENOENT), _) => {
            Some(Step::EitherIsAbsent(name, new_name))
        }
        (&(Request::Open(name, _) | Request::Link(name) | Request::Rename(_, name, _)), Some(EEXIST), _) => {
            Some(Step::Exists(name))
        }
        (
            &(Request::Open(name, _)
            | Request::Find(name)
            | Request::Unlink(name)
            | Request::Rename(name, ..)),
            Some(ENOENT),
            _,
        ) => Some(Step::LeadsTo(name, None)),
        _ => None,
    };
    let further = match (&call.answer, call.inode) {
        (&Answer::Status { links, .. }, Some(inode)) => vec![Step::Links(inode, links)],
        (Answer::Entries(entries), _) => {
            let absent = NAMES.into_iter().filter(|name| entries.iter().all(|entry| entry.0 != *name));
            let present = entries.iter().map(|&(name, inode)| Step::LeadsTo(name, Some(inode)));
            present.chain(absent.map(|name| Step::LeadsTo(name, None))).collect()
        }
        _ => Vec::new(),
    };
    step.into_iter().chain(further).collect()
}

/// The steps that a failed call may have taken. A failed create may have made any of `inodes`, or a file that nobody saw.
pub fn steps_if_done(call: &Call, inodes: &BTreeSet<u64>) -> Vec<Step> {
    match call.request {
        Request::Open(name, _) => {
            let unseen = u64::MAX - call.time.start.as_nanos() as u64;
            let create = |&inode| Step::Create { name, inode, exclusive: true };
            inodes.iter().chain([&unseen]).map(create).collect()
        }
        _ => steps(&Call { answer: Answer::Done, ..call.clone() }),
    }
}
