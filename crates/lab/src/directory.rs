//! Everything that a lab knows is in its directory, so that any number of commands can act on one lab.
//!
//! ```text
//! lab.json        the plan              pid/NODE      a running node's process id
//! credentials/    one file a role       log/NODE.log  its output, across restarts
//! mnt/N           the mounts            data/NODE/    all that it stores
//! bin/NODE        the path of the binary that a node runs, once any node has been upgraded
//! prometheus.yml  how to scrape every node
//! run/            the cuts in force, what servers keep in /run, and each process's start time and boot
//! ```

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::process::Process;
use crate::{Cut, Node, Plan, launch};

/// The file in a drive's directory from which its server reads the drive's bandwidth.
const THROTTLE: &str = "throttle";

/// The paths in a lab's directory.
#[derive(Debug)]
pub struct Directory {
    root: PathBuf,
}

#[derive(Serialize, Deserialize)]
struct Running {
    process: Process,
    /// The device and inode of the lab's directory. A copy of a running lab must not own its processes.
    owner: (u64, u64),
}

impl Directory {
    pub(crate) fn open(root: &Path) -> Result<Self> {
        let root = root.canonicalize().with_context(|| format!("there is no lab at {}", root.display()))?;
        Ok(Self { root })
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    pub fn credentials(&self) -> PathBuf {
        self.root.join("credentials")
    }

    pub fn mounts(&self) -> PathBuf {
        self.root.join("mnt")
    }

    pub fn mount(&self, index: u16) -> PathBuf {
        self.mounts().join(index.to_string())
    }

    pub fn logs(&self) -> PathBuf {
        self.root.join("log")
    }

    pub fn log(&self, node: Node) -> PathBuf {
        self.logs().join(format!("{node}.log"))
    }

    pub fn data(&self, node: Node) -> PathBuf {
        self.root.join(format!("data/{node}"))
    }

    /// The server's stand-in for `/run`, where it saves its commit watermarks. Deleting it simulates a reboot.
    pub fn memory(&self, server: Node) -> PathBuf {
        self.root.join(format!("run/{server}.memory"))
    }

    pub fn drive(&self, server: Node, drive: u16) -> PathBuf {
        self.data(server).join(format!("drive-{drive}"))
    }

    /// Keeps other commands from changing the lab until the file is dropped. Nobody waits for a node to get
    /// ready while holding it, or `down` could not end a lab that is stuck.
    pub(crate) fn lock(&self) -> Result<File> {
        let lock = File::open(&self.root).and_then(|root| root.lock().map(|()| root));
        lock.with_context(|| format!("cannot lock {}", self.root.display()))
    }

    pub(crate) fn plan(&self) -> Result<Option<Plan>> {
        load(&self.root.join("lab.json"))
    }

    pub(crate) fn save_plan(&self, plan: &Plan) -> Result<()> {
        replace(&self.root.join("prometheus.yml"), &launch::scrape_configuration(plan))?;
        let path = self.root.join("lab.json");
        replace(&path, &serde_json::to_string_pretty(plan)?)?;
        Ok(File::open(&path)?.sync_all()?)
    }

    pub(crate) fn binary(&self, node: Node) -> Option<PathBuf> {
        load(&self.root.join(format!("bin/{node}"))).ok()?
    }

    pub(crate) fn save_binary(&self, node: Node, binary: &Path) -> Result<()> {
        replace(&self.root.join(format!("bin/{node}")), &serde_json::to_string(binary)?)
    }

    pub(crate) fn cuts(&self) -> Vec<Cut> {
        self.load_transient("cuts").unwrap_or_default()
    }

    pub(crate) fn save_cuts(&self, cuts: &[Cut]) -> Result<()> {
        replace(&self.root.join("run/cuts"), &serde_json::to_string(cuts)?)
    }

    /// The node's process, if it is alive. For a mount that has outlived its first supervisor, it is the serving process.
    pub(crate) fn process(&self, node: Node) -> Option<Process> {
        let first = self.first_process(node)?;
        if first.is_alive() { Some(first) } else { self.serving_process(node).filter(|it| !it.is_dying()) }
    }

    fn first_process(&self, node: Node) -> Option<Process> {
        let running: Running = self.load_transient(&node.to_string())?;
        (self.identity().ok() == Some(running.owner)).then_some(running.process)
    }

    /// The process that does the node's work: a mount's serving process, or any other node's only process.
    pub(crate) fn serving_process(&self, node: Node) -> Option<Process> {
        let id = fs::read_to_string(self.pid_file(node)).ok()?.trim().parse().ok()?;
        self.first_process(node)?.member(id).filter(Process::is_alive)
    }

    /// A mount keeps its serving process's ID there itself.
    pub(crate) fn pid_file(&self, node: Node) -> PathBuf {
        self.root.join(format!("pid/{node}"))
    }

    /// Call after [`Self::forget_process`].
    pub(crate) fn save_process(&self, node: Node, process: &Process) -> Result<()> {
        let running = Running { process: process.clone(), owner: self.identity()? };
        replace(&self.root.join(format!("run/{node}")), &serde_json::to_string(&running)?)?;
        // A mount may write its serving process's ID at any moment, and that one must stay.
        let (path, draft) = (self.pid_file(node), self.root.join(format!("pid/.{node}")));
        replace(&draft, &format!("{}\n", process.id))?;
        let linked = fs::hard_link(&draft, &path);
        fs::remove_file(&draft)?;
        match linked {
            Err(error) if error.kind() == std::io::ErrorKind::AlreadyExists => Ok(()),
            linked => linked.with_context(|| format!("cannot write {}", path.display())),
        }
    }

    pub(crate) fn forget_process(&self, node: Node) {
        for folder in ["pid", "run"] {
            let _ = fs::remove_file(self.root.join(format!("{folder}/{node}")));
        }
    }

    pub(crate) fn throttle(&self, server: Node, drive: u16, mibps: Option<u32>) -> Result<()> {
        let path = self.drive(server, drive).join(THROTTLE);
        match mibps {
            Some(mibps) => replace(&path, &format!("{mibps}\n")),
            None if path.exists() => Ok(fs::remove_file(path)?),
            None => Ok(()),
        }
    }

    /// The last lines of a node's log, for an error message.
    pub fn log_tail(&self, node: Node) -> String {
        let mut bytes = Vec::new();
        if let Ok(mut log) = File::open(self.log(node)) {
            // A shorter log refuses the seek, and is read from its start.
            let _ = log.seek(SeekFrom::End(-4096));
            let _ = log.read_to_end(&mut bytes);
        }
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<_> = crate::etcd::without_usage(&text).lines().collect();
        lines[lines.len().saturating_sub(10)..].join("\n")
    }

    fn identity(&self) -> Result<(u64, u64)> {
        let metadata = self.root.metadata()?;
        Ok((metadata.dev(), metadata.ino()))
    }

    /// Only a power cut can damage these files, and it also ends what they describe.
    fn load_transient<T: DeserializeOwned>(&self, name: &str) -> Option<T> {
        load(&self.root.join("run").join(name)).ok()?
    }
}

pub(crate) fn create(directory: &Path) -> Result<()> {
    fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))
}

/// Empties a disk. The directory stays, since it may be a mount point, and so does a drive's bandwidth.
pub(crate) fn empty(disk: &Path) -> Result<()> {
    create(disk)?;
    for entry in fs::read_dir(disk)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            fs::remove_dir_all(entry.path())?;
        } else if entry.file_name() != THROTTLE {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

fn load<T: DeserializeOwned>(path: &Path) -> Result<Option<T>> {
    let value = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes.and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)),
    };
    value.with_context(|| format!("cannot read {}", path.display()))
}

/// Readers see the old text or the new one.
pub(crate) fn replace(path: &Path, text: &str) -> Result<()> {
    let folder = path.parent().context("a file has a parent")?;
    create(folder)?;
    let draft = folder.join(format!(".draft-{:x}", rand::random::<u64>()));
    let written = fs::write(&draft, text).and_then(|()| fs::rename(&draft, path));
    written.with_context(|| format!("cannot write {}", path.display()))
}
