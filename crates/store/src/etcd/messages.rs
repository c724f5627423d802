//! The few fields of etcd's v3 API that we use, under the tags that its protocol gives them.

use prost::{Message, Oneof};

pub const TRANSACTION: &str = "/etcdserverpb.KV/Txn";
pub const RANGE: &str = "/etcdserverpb.KV/Range";
pub const COMPACT: &str = "/etcdserverpb.KV/Compact";
pub const MEMBER_LIST: &str = "/etcdserverpb.Cluster/MemberList";
pub const MEMBER_ADD: &str = "/etcdserverpb.Cluster/MemberAdd";
pub const MEMBER_REMOVE: &str = "/etcdserverpb.Cluster/MemberRemove";
pub const USER_ADD: &str = "/etcdserverpb.Auth/UserAdd";
pub const ROLE_ADD: &str = "/etcdserverpb.Auth/RoleAdd";
pub const GRANT_ROLE: &str = "/etcdserverpb.Auth/UserGrantRole";
pub const AUTH_ENABLE: &str = "/etcdserverpb.Auth/AuthEnable";
/// An empty request lists the alarms.
pub const ALARM: &str = "/etcdserverpb.Maintenance/Alarm";
pub const STATUS: &str = "/etcdserverpb.Maintenance/Status";

#[derive(Clone, Message)]
pub struct Header {
    #[prost(uint64, tag = 2)]
    pub member_id: u64,
    #[prost(int64, tag = 3)]
    pub revision: i64,
    /// Rises with each of etcd's own elections.
    #[prost(uint64, tag = 4)]
    pub raft_term: u64,
}

#[derive(Clone, Message)]
pub struct KeyValue {
    #[prost(bytes, tag = 1)]
    pub key: Vec<u8>,
    #[prost(int64, tag = 3)]
    pub mod_revision: i64,
    #[prost(bytes, tag = 5)]
    pub value: Vec<u8>,
}

#[derive(Clone, Message)]
pub struct Range {
    #[prost(bytes, tag = 1)]
    pub key: Vec<u8>,
    #[prost(bytes, tag = 2)]
    pub end: Vec<u8>,
    #[prost(int64, tag = 3)]
    pub limit: i64,
    /// Zero for the newest.
    #[prost(int64, tag = 4)]
    pub revision: i64,
    /// The member answers from its own copy, without asking etcd's leader.
    #[prost(bool, tag = 7)]
    pub serializable: bool,
}

impl Range {
    pub fn of(key: &[u8]) -> Self {
        Self { key: key.to_vec(), ..Self::default() }
    }
}

#[derive(Clone, Message)]
pub struct RangeAnswer {
    #[prost(message, required, tag = 1)]
    pub header: Header,
    #[prost(message, repeated, tag = 2)]
    pub entries: Vec<KeyValue>,
    #[prost(bool, tag = 3)]
    pub more: bool,
}

#[derive(Clone, Message)]
pub struct Put {
    #[prost(bytes, tag = 1)]
    key: Vec<u8>,
    #[prost(bytes, tag = 2)]
    value: Vec<u8>,
}

#[derive(Clone, Message)]
pub struct Delete {
    #[prost(bytes, tag = 1)]
    key: Vec<u8>,
    #[prost(bytes, tag = 2)]
    end: Vec<u8>,
}

#[derive(Clone, Oneof)]
enum Request {
    #[prost(message, tag = 1)]
    Range(Range),
    #[prost(message, tag = 2)]
    Put(Put),
    #[prost(message, tag = 3)]
    Delete(Delete),
    #[prost(message, boxed, tag = 4)]
    Transaction(Box<Transaction>),
}

#[derive(Clone, Message)]
pub struct Operation {
    #[prost(oneof = "Request", tags = "1, 2, 3, 4")]
    request: Option<Request>,
}

impl Operation {
    pub fn get(key: &[u8]) -> Self {
        Self { request: Some(Request::Range(Range::of(key))) }
    }

    pub fn put(key: &[u8], value: &[u8]) -> Self {
        Self { request: Some(Request::Put(Put { key: key.to_vec(), value: value.to_vec() })) }
    }

    pub fn only_if(condition: Condition, operation: Self) -> Self {
        let nested =
            Transaction { conditions: vec![condition], then: vec![operation], otherwise: Vec::new() };
        Self { request: Some(Request::Transaction(nested.into())) }
    }

    pub fn delete(key: &[u8]) -> Self {
        Self::delete_range(Range::of(key))
    }

    pub fn delete_range(Range { key, end, .. }: Range) -> Self {
        Self { request: Some(Request::Delete(Delete { key, end })) }
    }
}

#[derive(Clone, Message)]
pub struct Condition {
    /// Zero is equality.
    #[prost(int32, tag = 1)]
    comparison: i32,
    #[prost(int32, tag = 2)]
    target: i32,
    #[prost(bytes, tag = 3)]
    key: Vec<u8>,
    #[prost(int64, optional, tag = 6)]
    mod_revision: Option<i64>,
    #[prost(bytes, optional, tag = 7)]
    value: Option<Vec<u8>>,
}

impl Condition {
    /// A key that does not exist has revision zero.
    pub fn revision_is(key: &[u8], revision: i64) -> Self {
        Self { comparison: 0, target: 2, key: key.to_vec(), mod_revision: Some(revision), value: None }
    }

    pub fn value_is(key: &[u8], value: &[u8]) -> Self {
        Self { comparison: 0, target: 3, key: key.to_vec(), mod_revision: None, value: Some(value.to_vec()) }
    }

    pub fn value_is_above(key: &[u8], value: &[u8]) -> Self {
        Self { comparison: 1, ..Self::value_is(key, value) }
    }

    pub fn value_is_below(key: &[u8], value: &[u8]) -> Self {
        Self { comparison: 2, ..Self::value_is(key, value) }
    }
}

#[derive(Clone, Message)]
pub struct Transaction {
    /// All must hold.
    #[prost(message, repeated, tag = 1)]
    pub conditions: Vec<Condition>,
    #[prost(message, repeated, tag = 2)]
    pub then: Vec<Operation>,
    #[prost(message, repeated, tag = 3)]
    pub otherwise: Vec<Operation>,
}

#[derive(Clone, Message)]
struct OperationAnswer {
    #[prost(message, optional, tag = 1)]
    range: Option<RangeAnswer>,
}

#[derive(Clone, Message)]
pub struct TransactionAnswer {
    #[prost(message, required, tag = 1)]
    pub header: Header,
    #[prost(bool, tag = 2)]
    pub succeeded: bool,
    #[prost(message, repeated, tag = 3)]
    answers: Vec<OperationAnswer>,
}

impl TransactionAnswer {
    /// What the first operation read, if it was a read of a key that exists.
    pub fn value(&self) -> Option<&[u8]> {
        Some(&self.answers.first()?.range.as_ref()?.entries.first()?.value)
    }
}

#[derive(Clone, Message)]
pub struct Compact {
    #[prost(int64, tag = 1)]
    pub revision: i64,
    /// Answer only once the space is free.
    #[prost(bool, tag = 2)]
    pub physical: bool,
}

#[derive(Clone, Message)]
pub struct AlarmList {
    #[prost(message, repeated, tag = 2)]
    pub alarms: Vec<Alarm>,
}

#[derive(Clone, Message)]
pub struct Alarm {
    #[prost(int32, tag = 2)]
    pub kind: i32,
}

/// An [`Alarm::kind`].
pub const NO_SPACE: i32 = 1;

/// A role, a user and a role, or a member's peer URL.
#[derive(Clone, Message)]
pub struct Names {
    #[prost(string, tag = 1)]
    first: String,
    #[prost(string, tag = 2)]
    second: String,
}

impl Names {
    pub fn new(first: &str, second: &str) -> Self {
        Self { first: first.into(), second: second.into() }
    }
}

#[derive(Clone, Message)]
pub struct NewUser {
    #[prost(string, tag = 1)]
    pub name: String,
    #[prost(message, required, tag = 3)]
    pub options: UserOptions,
}

#[derive(Clone, Message)]
pub struct UserOptions {
    #[prost(bool, tag = 1)]
    pub no_password: bool,
}

#[derive(Clone, Message)]
pub struct MemberId {
    #[prost(uint64, tag = 1)]
    pub id: u64,
}

#[derive(Clone, Message)]
pub struct StatusAnswer {
    #[prost(message, required, tag = 1)]
    pub header: Header,
    #[prost(uint64, tag = 4)]
    pub leader: u64,
    #[prost(int64, tag = 9)]
    pub bytes_in_use: i64,
}

#[derive(Clone, Message)]
pub struct MemberList {
    #[prost(message, repeated, tag = 2)]
    pub members: Vec<ListedMember>,
}

#[derive(Clone, Message)]
pub struct ListedMember {
    #[prost(uint64, tag = 1)]
    pub id: u64,
    /// Empty for a member that has been added, and has never started.
    #[prost(string, tag = 2)]
    pub name: String,
    #[prost(string, repeated, tag = 3)]
    pub peer_urls: Vec<String>,
}
