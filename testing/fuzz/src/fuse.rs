//! Requests that no kernel would send, into the adapter of a real client.

use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;

use catena_client::{Creator, OpenOptions, ROOT};
use catena_mount::fuzzing::{Kernel, PERMIT_XATTR, SnapshotRequest};
use serde::Deserialize;

use crate::cluster::CLUSTER;
use crate::source::{Edit, Source};

const RELEASE: u32 = 18;
/// `OPEN`, `OPENDIR` and `CREATE`, whose answers end with a handle and its flags.
const OPENERS: [u32; 3] = [14, 27, 35];
const NODE_AT: usize = 16;
const THREAD_AT: usize = 32;
const FIRST_VOLUME: u64 = (1 << 48) - 1;
const MAX_REQUESTS: usize = 12;
const MAX_DATA_BYTES: u32 = 1 << 16;

/// The arguments of each opcode: `Node`, `Handle`, `Long` and `word`; `name` and `xattr` name; and `size`, of
/// the `data`. A `permit` and an `ioctl` about snapshots are whole lists of arguments.
#[rustfmt::skip]
const SHAPES: [(u32, &str); 39] = [
    (1, "n"), (2, "L"), (3, "LH"), (4, "wwHLLLLLwwwwwwww"), (5, ""), (6, "nn"), (8, "wwwwn"), (9, "wwn"), (10, "n"),
    (11, "n"), (12, "Nnn"), (13, "Nn"), (14, "ww"), (15, "HLwwLww"), (16, "HLswLwwd"), (17, ""), (18, "HL"), (20, "HL"),
    (21, "swxd"), (22, "wwx"), (23, "ww"), (24, "x"), (25, "HLL"), (27, "ww"), (28, "HLwwLww"), (29, "HL"), (30, "HL"),
    (31, "HLLLwwww"), (32, "HLLLwwww"), (33, "HLLLwwww"), (35, "wwwwn"), (39, "H"), (42, "wwNLNL"), (43, "HLLww"),
    (45, "Nwwnn"), (47, "HLNHLLL"), (21, "p"), (39, "i"), (50, "L"),
];

/// A caller for the adapter to inspect. It sleeps in a `read` until this process ends.
static PROGRAM: LazyLock<Child> =
    LazyLock::new(|| Command::new("cat").stdin(Stdio::piped()).spawn().unwrap());

#[derive(Deserialize)]
struct Node(u64);

#[derive(Deserialize)]
struct Handle(u64);

pub fn run(input: &[u8]) {
    static KERNEL: LazyLock<Kernel> = LazyLock::new(|| Kernel::new(CLUSTER.client.clone()).unwrap());
    let (mut source, client) = (Source::new(input), &CLUSTER.client);
    let (creator, options) = (Creator { uid: 0, gid: 0, permissions: 0o644 }, OpenOptions::from_flags(2));
    let found = client.lookup(ROOT, b"file").and_then(|file| Ok((file, client.open(file.inode, options)?)));
    let (file, handle) = found.or_else(|_| client.create(ROOT, b"file", creator, options)).unwrap();
    let mut handles = vec![handle.0];
    for (kind, number) in [("Node", ROOT.0), ("Node", file.inode.0), ("Handle", handle.0)] {
        source.learn(kind, number);
    }
    for _ in 0..MAX_REQUESTS {
        let Some((opcode, request)) = draw(&mut source) else { break };
        let answer = KERNEL.send(&request);
        let (words, _) = answer.as_chunks::<8>();
        if let [node, _, _, _, _, inode, ..] = words
            && node == inode
        {
            source.learn("Node", u64::from_ne_bytes(*node));
        }
        if let ([.., handle, _], true) = (words, OPENERS.contains(&opcode)) {
            handles.push(u64::from_ne_bytes(*handle));
            source.learn("Handle", u64::from_ne_bytes(*handle));
        }
    }
    for handle in handles {
        KERNEL.send(&[&header(RELEASE, file.inode.0, 0)[..], &handle.to_ne_bytes()].concat());
    }
}

fn header(opcode: u32, node: u64, user: u32) -> Vec<u8> {
    [&[0; 4][..], &opcode.to_ne_bytes(), &[0; 8], &node.to_ne_bytes(), &user.to_ne_bytes(), &[0; 12]].concat()
}

fn draw(source: &mut Source) -> Option<(u32, Vec<u8>)> {
    let (shape, Node(node), user, is_own, edit): (u8, _, _, bool, Option<Option<Edit>>) = source.next()?;
    let ((opcode, shape), mut size) = (SHAPES[usize::from(shape) % SHAPES.len()], 0);
    let mut request = header(opcode, node, user);
    for letter in shape.chars() {
        match letter {
            'N' => request.extend((source.next::<Node>()?.0 & FIRST_VOLUME).to_ne_bytes()),
            'H' => request.extend(source.next::<Handle>()?.0.to_ne_bytes()),
            'L' => request.extend(source.next::<u64>()?.to_ne_bytes()),
            'w' => request.extend(source.next::<u32>()?.to_ne_bytes()),
            'n' => request.extend([b'.' + source.next::<u8>()? % 8, 0]),
            'x' => request.extend([b"user.", &[source.next::<u8>()? % 4, 0][..]].concat()),
            'p' => {
                let number = source.next::<u64>()?.to_le_bytes();
                request.extend([&8_u32.to_ne_bytes()[..], &[0; 4], PERMIT_XATTR, &[0], &number].concat());
            }
            'i' => request.extend(source.next::<SnapshotRequest>()?.arguments()?),
            's' => {
                size = source.next()?;
                request.extend(u32::to_ne_bytes(size));
            }
            _ => request.resize(request.len() + size.min(MAX_DATA_BYTES) as usize, 7),
        }
    }
    // Thread 0 is refused at once, so only an edit gives it.
    let thread = if is_own { std::process::id() } else { PROGRAM.id() };
    request[THREAD_AT..][..4].copy_from_slice(&thread.to_ne_bytes());
    edit.flatten().inspect(|edit| edit.apply(&mut request));
    // A call to a volume that has no server rightly waits for one, and tests nothing meanwhile.
    request.get_mut(NODE_AT..NODE_AT + 8)?.copy_from_slice(&(node & FIRST_VOLUME).to_ne_bytes());
    Some((opcode, request))
}
