//! Bytes into the port of a real server: before the handshake, inside it, and as frames or a lane's requests
//! after it.

use std::sync::LazyLock;
use std::time::Duration;

use catena_chunk_client::{ChunkClient, Deadline};
use catena_types::{Chain, ChainId, Operation, block_pieces};
use catena_wire::encoding::encode;
use catena_wire::fuzzing::{Depth, connect};
use catena_wire::{manager, meta, runtime, storage};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncWriteExt, copy, sink, split};

use crate::cluster::CLUSTER;
use crate::source::{Edit, Source};

/// A request may rightly wait for much longer, so not every answer is awaited.
const TIMEOUT: Duration = Duration::from_millis(20);

#[derive(Deserialize)]
enum Script {
    /// The server, how far the opening goes, and then the rest of the input as it is.
    Raw(u8, u8),
    Manager(Vec<manager::Request>, Option<Edit>),
    Meta(Vec<meta::Request>, Option<Edit>),
    Lane(Vec<storage::Request>, Option<Edit>),
}

pub fn run(input: &[u8]) {
    static CHAIN: LazyLock<Chain> = LazyLock::new(|| {
        let chunks = ChunkClient::new(&CLUSTER.endpoint, &CLUSTER.addresses[..1]);
        chunks.wait_for_table(Deadline::within(Duration::from_secs(10))).unwrap();
        Chain::clone(&chunks.chain(ChainId(0)).unwrap())
    });
    let mut source = Source::new(input);
    source.learn("ChainId", 0);
    source.learn("ChainVersion", CHAIN.version.0);
    source.learn("TargetId", CHAIN.members[0].target.0);
    let depths = [Depth::Control("manager"), Depth::Control("meta"), Depth::Lane];
    let (server, depth, mut bytes, edit) = match source.next() {
        None => return,
        Some(Script::Raw(server, depth)) => {
            let server = usize::from(server % 3);
            let depth =
                [Depth::Socket, Depth::Greeted, Depth::Authenticated, depths[server]][usize::from(depth % 4)];
            (server, depth, input.get(3..).unwrap_or_default().into(), None)
        }
        Some(Script::Manager(requests, edit)) => {
            (0, depths[0], requests.iter().flat_map(frame).collect(), edit)
        }
        Some(Script::Meta(requests, edit)) => (1, depths[1], requests.iter().flat_map(frame).collect(), edit),
        Some(Script::Lane(requests, edit)) => {
            (2, depths[2], requests.into_iter().flat_map(on_lane).collect(), edit)
        }
    };
    edit.inspect(|edit: &Edit| edit.apply(&mut bytes));
    runtime().block_on(async {
        let Ok(stream) = connect(&CLUSTER.endpoint, CLUSTER.addresses[server], depth).await else { return };
        let (mut answers, mut requests) = split(stream);
        let talk = async {
            requests.write_all(&bytes).await?;
            requests.flush().await?;
            // Hanging up at once would cancel a write.
            tokio::time::sleep(Duration::from_micros(100)).await;
            requests.shutdown().await?;
            copy(&mut answers, &mut sink()).await
        };
        drop(tokio::time::timeout(TIMEOUT, talk).await);
    });
}

fn frame(request: &impl Serialize) -> Vec<u8> {
    let body = encode(request);
    [&(body.len() as u32).to_le_bytes()[..], &[0; 9], &body].concat()
}

fn on_lane(mut request: storage::Request) -> Vec<u8> {
    let mut payload = Vec::new();
    if let storage::Request::Write { write, checksums, .. } = &mut request
        && let Operation::Patch { patch, .. } = write.operation
        && patch.fits_chunk()
    {
        payload.resize(patch.length as usize, 7);
        checksums.splice(..0, block_pieces(patch.offset, payload.len()).map(|_| 0));
    }
    let header = encode(&request);
    [&(header.len() as u32).to_le_bytes()[..], &header, &payload].concat()
}
