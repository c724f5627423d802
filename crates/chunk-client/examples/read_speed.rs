//! What the chunk layer and its lanes add to the cost of a read.
//!
//! Usage: `read_speed [READERS] [SECONDS]`. Readers fetch random 1-8 MiB ranges of a file from servers in
//! this process that do nothing but lend its pages to the socket. `bare` uses `sendfile` on a blocking socket for each
//! reader, with no framing, routing or hedging, but the same checksums.

use std::io::{self, Read as _, Write as _};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use catena_chunk_client::{ChunkClient, Deadline, Piece};
use catena_types::*;
use catena_wire::manager::{self, Manager};
use catena_wire::storage::{Data, Request, Response};
use catena_wire::{Credentials, Endpoint, Handler, Lane, LaneHandler, Listener, Peer, Server};
use rustix::time::{ClockId, clock_gettime};

const MIB: usize = 1 << 20;
const CHUNK: usize = CHUNK_BYTES as usize;
const BLOCK: usize = BLOCK_BYTES as usize;
const FILE_BYTES: usize = 1024 * MIB;

struct Corpus {
    file: std::fs::File,
    bytes: catena_types::Buffer,
    checks: Vec<Check>,
}

fn main() -> io::Result<()> {
    let argument =
        |index, default| std::env::args().nth(index).map_or(default, |it| it.parse().expect("a number"));
    let (readers, span) = (argument(1, 16), Duration::from_secs(argument(2, 2)));
    let corpus = Arc::new(Corpus::new()?);
    let (plain, _servers) = start_cluster(&corpus, false)?;
    let (encrypted, _servers) = start_cluster(&corpus, true)?;
    for _ in 0..3 {
        measure("bare", readers, span, || bare_reader(corpus.clone()).expect("loopback works"));
        measure("lanes", readers, span, || |offset, into: &mut [u8]| read_chunks(&plain, offset, into));
        measure("encrypted", readers, span, || {
            |offset, into: &mut [u8]| read_chunks(&encrypted, offset, into)
        });
    }
    println!("{:?}", plain.counters());
    Ok(())
}

fn measure<R: FnMut(usize, &mut [u8]) + Send>(name: &str, readers: u64, span: Duration, new: impl Fn() -> R) {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let (began, cpu_before) = (Instant::now(), cpu());
    let run = |mut read: R| {
        let (mut buffer, mut bytes) = (Buffer::new(8 * MIB), 0);
        while began.elapsed() < span {
            let length = rand::random_range(MIB..=8 * MIB);
            read(rand::random_range(0..FILE_BYTES - length), &mut buffer[..length]);
            bytes += length;
        }
        bytes
    };
    let bytes: usize = std::thread::scope(|scope| {
        let threads: Vec<_> =
            (0..readers).map(|_| new()).map(|read| scope.spawn(move || run(read))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a reader failed")).sum()
    });
    let gib = bytes as f64 / f64::from(1 << 30);
    let (rate, cost) = (gib / began.elapsed().as_secs_f64(), (cpu() - cpu_before).as_secs_f64() / gib);
    println!("{name:10} {rate:6.2} GiB/s {cost:6.3} CPU-s/GiB");
}

fn read_chunks(client: &ChunkClient, mut offset: usize, mut rest: &mut [u8]) {
    let mut pieces = Vec::new();
    while !rest.is_empty() {
        let (into, after) = rest.split_at_mut(rest.len().min(CHUNK - offset % CHUNK));
        let chunk = ChunkId { index: (offset / CHUNK) as u64, ..ChunkId::default() };
        let start = (offset % CHUNK) as u32;
        (offset, rest) = (offset + into.len(), after);
        pieces.push(Piece::new(ChainId(0), chunk, start, into));
    }
    client.read(&mut pieces, Deadline::default()).expect("nothing fails here");
}

fn bare_reader(corpus: Arc<Corpus>) -> io::Result<impl FnMut(usize, &mut [u8]) + Send> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let _ = rustix::net::sockopt::set_tcp_congestion(&listener, "cubic");
    let mut near = TcpStream::connect(listener.local_addr()?)?;
    let (mut far, _) = listener.accept()?;
    far.set_nodelay(true)?;
    std::thread::spawn(move || {
        let mut range = [[0; 8]; 2];
        while far.read_exact(range.as_flattened_mut()).is_ok() {
            let [mut offset, end] = range.map(u64::from_le_bytes);
            while let left @ 1.. = (end - offset) as usize {
                rustix::fs::sendfile(&far, &corpus.file, Some(&mut offset), left).expect("the reader waits");
            }
        }
    });
    Ok(move |offset: usize, mut rest: &mut [u8]| {
        let range = [offset, offset + rest.len()].map(|position| (position as u64).to_le_bytes());
        near.write_all(range.as_flattened()).expect("the server waits");
        while !rest.is_empty() {
            let received = near.read(rest).expect("the server answers");
            std::hint::black_box(checksum(&rest[..received]));
            rest = &mut rest[received..];
        }
    })
}

fn start_cluster(corpus: &Arc<Corpus>, encrypt: bool) -> io::Result<(ChunkClient, Vec<Server>)> {
    let [_, server, client] = Credentials::ephemeral().map(Endpoint::new);
    let bind = || Listener::bind(&server, SocketAddr::from(([127, 0, 0, 1], 0)));
    let listeners = [bind()?, bind()?, bind()?];
    let members =
        (0..).zip(&listeners).map(|(id, it)| Member { target: TargetId(id), address: it.address() });
    let table = Arc::new(OneChain(Chain { members: members.collect(), ..Chain::default() }));
    let servers = listeners.into_iter().map(|it| it.with_lanes(corpus.clone(), 256)?.serve(table.clone()));
    let servers = servers.collect::<io::Result<Vec<_>>>()?;
    Ok((ChunkClient::new(&client.with_encrypt_bulk(encrypt), &[servers[0].address()]), servers))
}

struct OneChain(Chain);

impl Handler<Manager> for OneChain {
    async fn call(self: Arc<Self>, _peer: Peer, request: manager::Request) -> manager::Response {
        if let manager::Request::ReportRelease(_) = request {
            return manager::Response::FormatLevel(Default::default());
        }
        manager::Response::Table(Box::new(manager::Table {
            chain_count: 1,
            chains: vec![manager::PackedChain::new(&self.0)],
            ..Default::default()
        }))
    }
}

impl Corpus {
    fn new() -> io::Result<Self> {
        let mut bytes = catena_types::Buffer::new(FILE_BYTES);
        rand::fill(&mut bytes[..]);
        let mut file = tempfile::tempfile()?;
        file.write_all(&bytes)?;
        Ok(Self {
            file,
            checks: bytes.chunks(BLOCK).map(|block| Check::of(CheckKind::Xxh3, block)).collect(),
            bytes,
        })
    }
}

impl LaneHandler for Corpus {
    fn serve(&self, lane: &mut Lane) -> io::Result<()> {
        let (Request::Read(read) | Request::ReadUnlessOverloaded { read, .. }) = lane.receive()? else {
            return lane.send(&Response::Pong);
        };
        let (offset, length) = read.span(CHUNK_BYTES);
        let start = read.chunk.index as usize * CHUNK + offset as usize;
        let checks = self.checks[start / BLOCK..][..length as usize / BLOCK].iter().copied();
        let data = Data {
            version: Version::default(),
            chunk_length: CHUNK_BYTES,
            offset,
            length,
            ..Data::default()
        };
        lane.queue(&Response::Data(data.with_checks(Checks::bind(
            read.chunk,
            offset / BLOCK as u32,
            checks,
        ))))?;
        let mut slices = &mut [io::IoSlice::new(&self.bytes[start..][..length as usize])][..];
        while !lane.try_lend_slices(&mut slices)? {
            lane.wait_until_writable()?;
        }
        Ok(())
    }
}
