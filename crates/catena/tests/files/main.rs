//! The file layer, unmounted, on real processes. Each client stands for one host.

mod ambiguous_writes;
mod backups;
mod caching;
mod cluster;
mod compatibility;
mod credentials;
mod drives;
mod faults;
mod frozen_chunks;
mod fsck;
mod layouts;
mod leases;
mod locks;
mod mistakes;
mod model;
mod monitoring;
mod quotas;
mod repair;
mod restarts;
mod scopes;
mod sharing;
mod slices;
mod slow;
mod stores;
mod upgrades;
mod zero_copy;
