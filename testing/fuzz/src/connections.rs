//! Bytes into the port of a real server: before the handshake, inside it, and as frames or a lane's requests
//! after it. An input makes up to three connections at once, each with unlimited or limited credentials.

use std::sync::LazyLock;
use std::time::Duration;

use catena_chunk_client::{ChunkClient, Deadline};
use catena_types::heartbeat::TermPosition;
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
struct Connection {
    credentials: u8,
    /// The sender pauses after this many bytes.
    pause_after: Option<u16>,
    script: Script,
}

#[derive(Deserialize)]
enum Script {
    /// The server, how far the opening goes, and then the input as it is, from this offset on.
    Raw(u8, u8, u8),
    /// To the manager or meta: a frame with a few bytes repeated up to 65,535 times. That nests deeply, and draws on the
    /// budget for large frames.
    Repeated(bool, Vec<u8>, u16),
    Manager(Vec<manager::Request>, Option<Edit>),
    Meta(Vec<meta::Request>, Option<Edit>),
    Lane(Vec<storage::Request>, Option<Edit>),
    /// Only a server may ask for a drive's stored bytes.
    ReadStored(storage::Read),
    /// Only a server may have a volume's position recorded, and ask for it.
    Position(u8, TermPosition),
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
    let [first, second, third] = [(); 3].map(|()| talk(source.next(), input));
    runtime().block_on(async { tokio::join!(first, second, third) });
}

async fn talk(connection: Option<Connection>, input: &[u8]) {
    let Some(Connection { credentials, pause_after, script }) = connection else { return };
    let mut endpoint = CLUSTER.limited.get(usize::from(credentials % 5)).unwrap_or(&CLUSTER.endpoint);
    let depths = [Depth::Control("manager"), Depth::Control("meta"), Depth::Lane];
    let (server, depth, mut bytes, edit) = match script {
        Script::Raw(server, depth, offset) => {
            let server = usize::from(server % 3);
            let depth =
                [Depth::Socket, Depth::Greeted, Depth::Authenticated, depths[server]][usize::from(depth % 4)];
            (server, depth, input.get(offset.into()..).unwrap_or_default().into(), None)
        }
        Script::Repeated(is_for_meta, bytes, times) => {
            let server = usize::from(is_for_meta);
            (server, depths[server], frame_of(&bytes.repeat(times.into())), None)
        }
        Script::ReadStored(read) => {
            endpoint = &CLUSTER.server;
            (2, depths[2], on_lane(storage::Request::ReadStored(read)), None)
        }
        Script::Position(volume, position) => {
            // Volume 0 is being served, and would rightly stop.
            let volume = u16::from(volume) + 1;
            let requests = [
                storage::Request::RecordPosition { volume, position, target: None, is_latest: true },
                storage::Request::Positions(volume),
            ];
            endpoint = &CLUSTER.server;
            (2, depths[2], requests.into_iter().flat_map(on_lane).collect(), None)
        }
        Script::Manager(requests, edit) => (0, depths[0], requests.iter().flat_map(frame).collect(), edit),
        Script::Meta(requests, edit) => (1, depths[1], requests.iter().flat_map(frame).collect(), edit),
        Script::Lane(requests, edit) => {
            (2, depths[2], requests.into_iter().flat_map(on_lane).collect(), edit)
        }
    };
    edit.inspect(|edit: &Edit| edit.apply(&mut bytes));
    let Ok(stream) = connect(endpoint, CLUSTER.addresses[server], depth).await else { return };
    let (mut answers, mut requests) = split(stream);
    let exchange = async {
        let (early, late) = bytes.split_at(pause_after.map_or(bytes.len(), usize::from).min(bytes.len()));
        for part in [early, late] {
            requests.write_all(part).await?;
            requests.flush().await?;
            // Hanging up at once would cancel a write.
            tokio::time::sleep(Duration::from_micros(100)).await;
        }
        requests.shutdown().await?;
        copy(&mut answers, &mut sink()).await
    };
    drop(tokio::time::timeout(TIMEOUT, exchange).await);
}

fn frame(request: &impl Serialize) -> Vec<u8> {
    frame_of(&encode(request))
}

fn frame_of(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes()[..], &[0; 9], body].concat()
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
