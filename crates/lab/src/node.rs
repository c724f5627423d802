//! The names of a lab's nodes.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

/// The kinds of process in a lab.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Etcd,
    Manager,
    Storage,
    Meta,
    Mount,
}

impl Kind {
    /// Each depends only on those before it.
    pub const ALL: [Self; 5] = [Self::Etcd, Self::Manager, Self::Storage, Self::Meta, Self::Mount];

    pub const fn node(self, index: u16) -> Node {
        Node { kind: self, index }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Etcd => "etcd",
            Self::Manager => "manager",
            Self::Storage => "storage",
            Self::Meta => "meta",
            Self::Mount => "mount",
        }
    }
}

impl FromStr for Kind {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        let kind = Self::ALL.into_iter().find(|kind| kind.name() == name);
        kind.context("the kinds of node are storage, manager, meta, etcd and mount")
    }
}

/// One process of a lab, such as `storage-3`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Node {
    pub kind: Kind,
    pub index: u16,
}

impl fmt::Display for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.kind.name(), self.index)
    }
}

impl fmt::Debug for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for Node {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        let parts = name.split_once('-');
        let node = parts.and_then(|(kind, index)| Some(kind.parse::<Kind>().ok()?.node(index.parse().ok()?)));
        node.context("nodes are named storage-N, manager-N, meta-N, etcd-N and mount-N, counting from 0")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_parsed_strictly() {
        assert_eq!("storage-12".parse::<Node>().unwrap(), Kind::Storage.node(12));
        for name in ["storage", "storage-", "storage--1", "disk-0", "../storage-0", "mount-70000"] {
            assert!(name.parse::<Node>().is_err(), "{name}");
        }
    }
}
