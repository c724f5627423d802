//! The chains on real processes: storage servers, two managers and three members of etcd.

mod checker;
mod cluster;
mod cut_through;
mod faults;
mod hung_drive;
mod intruders;
mod lanes;
mod replicas;
mod slow_readers;
mod workload;
