//! A lab with no mounts, and short ways to use its clients.

use std::net::IpAddr;
use std::ops::Deref;
use std::process::{Command, Output};
use std::time::Duration;

use catena_client::{Client, Config, Creator, Handle, InodeId, OpenOptions, ROOT};
use catena_lab::{Options, ScratchLab};
use catena_wire::Role;

pub const MIB: usize = 1 << 20;
pub const CHUNK: usize = catena_types::CHUNK_BYTES as usize;
pub const CREATOR: Creator = Creator { uid: 0, gid: 0, permissions: 0o644 };
pub const WRITE: OpenOptions = OpenOptions {
    write: true,
    write_only: false,
    truncate: false,
    exclusive: false,
    sync: false,
    append: false,
    request: None,
};
pub const SKIP_SILENT_WITNESSES: &str = "meta=--unsafe-skip-silent-witnesses";

pub struct Cluster(pub ScratchLab);

impl Cluster {
    pub fn up() -> Self {
        Self::with(Options { servers: Some(3), drives: Some(1), ..Options::default() })
    }

    /// For tests that damage a drive under a running server, and need reads to meet the damage.
    pub fn up_without_cache() -> Self {
        Self::with(Options { servers: Some(3), drives: Some(1), cache_mib: Some(0), ..Options::default() })
    }

    /// With standbys, and with servers to spare.
    pub fn up_for_faults() -> Self {
        Self::with(Options { etcd: true, drives: Some(1), ..Options::default() })
    }

    /// For tests that stop most storage servers at once, and need meta to commit meanwhile.
    pub fn skipping_silent_witnesses(servers: u16) -> Self {
        let flags = vec![SKIP_SILENT_WITNESSES.parse().unwrap()];
        Self::with(Options { servers: Some(servers), drives: Some(1), flags, ..Options::default() })
    }

    pub fn with(options: Options) -> Self {
        Self(ScratchLab::up(env!("CARGO_BIN_EXE_catena"), &Options { mounts: Some(0), ..options }).unwrap())
    }

    pub fn run(&self, command: &str, arguments: &[&str]) -> Output {
        let mut catena = Command::new(env!("CARGO_BIN_EXE_catena"));
        catena.arg(command).arg(self.directory().root()).args(arguments).output().unwrap()
    }

    /// What a command that must succeed prints.
    #[track_caller]
    pub fn printed(&self, command: &str, arguments: &[&str]) -> String {
        let output = self.run(command, arguments);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn config(&self) -> Config {
        Config::new(self.credentials(Role::Client), self.plan().managers())
    }

    pub fn client(&self) -> Client {
        Client::connect(self.config()).unwrap()
    }

    pub fn client_at(&self, source_ip: IpAddr) -> Client {
        Client::connect(Config { source_ip: Some(source_ip), ..self.config() }).unwrap()
    }

    pub fn clients<const COUNT: usize>(&self) -> [Client; COUNT] {
        std::array::from_fn(|_| self.client())
    }
}

impl Deref for Cluster {
    type Target = ScratchLab;

    fn deref(&self) -> &ScratchLab {
        &self.0
    }
}

/// A file in the root directory, open for reading and writing.
pub struct File {
    pub client: Client,
    pub inode: InodeId,
    pub handle: Handle,
}

impl File {
    /// Creates the file if need be.
    pub fn open(client: &Client, name: &str) -> Self {
        let (attributes, handle) = client.create(ROOT, name.as_bytes(), CREATOR, WRITE).unwrap();
        Self { client: client.clone(), inode: attributes.inode, handle }
    }

    /// Beside this handle, unlike one for writing, another host may buffer its writes.
    pub fn open_to_read(client: &Client, name: &str) -> Self {
        let inode = client.lookup(ROOT, name.as_bytes()).unwrap().inode;
        Self { client: client.clone(), inode, handle: client.open(inode, OpenOptions::default()).unwrap() }
    }

    pub fn write(&self, offset: usize, bytes: &[u8]) {
        self.client.write(self.handle, offset as u64, bytes).unwrap();
    }

    pub fn try_read(&self, offset: usize, length: usize) -> Result<Vec<u8>, i32> {
        let mut bytes = vec![0xee; length];
        let length =
            self.client.read(self.handle, offset as u64, &mut bytes).map_err(|error| error.errno())?;
        bytes.truncate(length);
        Ok(bytes)
    }

    pub fn read(&self, offset: usize, length: usize) -> Vec<u8> {
        self.try_read(offset, length).unwrap()
    }

    pub fn size(&self) -> usize {
        self.client.getattr(self.inode).unwrap().size as usize
    }

    pub fn contents(&self) -> Vec<u8> {
        self.read(0, self.size() + 1)
    }

    pub fn sync(&self) {
        self.client.fsync(self.handle).unwrap();
    }

    pub fn close(self) {
        self.client.flush(self.handle, 0).unwrap();
        self.client.release(self.handle).unwrap();
    }
}

pub fn store(client: &Client, name: &str, bytes: &[u8]) {
    let file = File::open(client, name);
    file.write(0, bytes);
    file.close();
}

pub fn load(client: &Client, name: &str) -> Vec<u8> {
    client.lookup(ROOT, name.as_bytes()).unwrap();
    let file = File::open(client, name);
    let bytes = file.contents();
    file.close();
    bytes
}

/// Bytes that differ from those of any other seed or offset.
pub fn pattern(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length.next_multiple_of(8)];
    for (index, word) in (1..).zip(bytes.as_chunks_mut::<8>().0) {
        *word = (seed << 32 | index).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes();
    }
    bytes.truncate(length);
    bytes
}

/// Does not print megabytes when it fails.
#[track_caller]
pub fn assert_same(found: &[u8], expected: &[u8]) {
    if found != expected {
        let first = found.iter().zip(expected).position(|(found, expected)| found != expected);
        panic!("{} bytes in place of {}, first differing at {first:?}", found.len(), expected.len());
    }
}

pub fn errno<T>(outcome: catena_client::Result<T>) -> Option<i32> {
    outcome.err().map(|error| error.errno())
}

pub fn eventually(what: &str, mut done: impl FnMut() -> bool) {
    assert!(
        catena_lab::poll(Duration::from_secs(90), || Ok(done())).unwrap(),
        "gave up waiting until {what}"
    );
}
