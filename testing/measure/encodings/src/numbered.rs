//! Two messages declared again, with numbered fields, for prost and minicbor. The times leave out converting to and
//! from the program's own types.

use minicbor::{Decode, Encode};
use prost::Message;

macro_rules! messages {
    ($($name:ident { $($number:tt $tag:tt [$($kind:tt)*] $field:ident: $type:ty,)* })*) => {$(
        #[derive(Clone, PartialEq, Message, Encode, Decode)]
        struct $name { $(#[prost($($kind)*, tag = $tag)] #[n($number)] $field: $type,)* }
    )*};
}

messages! {
    Route { 0 "1" [uint32] chain: u32, 1 "2" [uint64] version: u64, 2 "3" [fixed64] target: u64, }
    Chunk { 0 "1" [uint64] inode: u64, 1 "2" [uint64] generation: u64, 2 "3" [uint64] index: u64, }
    Read { 0 "1" [message, required] route: Route, 1 "2" [message, required] chunk: Chunk, 2 "3" [uint32] offset: u32, 3 "4" [uint32] length: u32, 4 "5" [bool] verify: bool, 5 "6" [bool] is_hot: bool, }
    Member { 0 "1" [fixed64] target: u64, 1 "2" [fixed32] ip: u32, 2 "3" [uint32] port: u32, }
    Chain { 0 "1" [uint32] id: u32, 1 "2" [uint64] version: u64, 2 "3" [message, repeated] members: Vec<Member>, 3 "4" [uint32] min_copies: u32, }
    Table { 0 "1" [message, repeated] chains: Vec<Chain>, }
}

fn rows<T: Message + Default + Encode<()> + for<'a> Decode<'a, ()>>(value: &T) {
    crate::row("prost", value, |v, to| Message::encode(v, to).unwrap(), |b| Message::decode(b).unwrap());
    crate::row("minicbor", value, |v, to| minicbor::encode(v, to).unwrap(), |b| minicbor::decode(b).unwrap());
}

pub fn read(read: &catena_wire::storage::Read) {
    let route = Route {
        chain: read.route.chain.0,
        version: read.route.version.0.into(),
        target: read.route.target.0,
    };
    let chunk =
        Chunk { inode: read.chunk.inode.0, generation: read.chunk.generation, index: read.chunk.index };
    rows(&Read { route, chunk, offset: read.offset, length: read.length, verify: false, is_hot: false });
}

pub fn table(table: &[catena_types::Chain]) {
    let member =
        |member: &catena_types::Member| Member { target: member.target.0, ip: 0x0a00_0101, port: 7000 };
    let chain = |chain: &catena_types::Chain| Chain {
        id: chain.id.0,
        version: chain.version.0.into(),
        members: chain.members.iter().map(member).collect(),
        min_copies: 2,
    };
    rows(&Table { chains: table.iter().map(chain).collect() });
}
