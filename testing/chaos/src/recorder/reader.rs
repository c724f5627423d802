//! A *reader*: a process that runs the [`kept`] workload on one mount, either directly or in a container.
//!
//! It enters the round's directory once, and uses only relative paths from then on. Its calls go into the round's one
//! log. The container has its own PID namespace and mount namespace, and its root is a bind mount of the round's
//! directory, so nothing in it can reach a new mount.

use std::collections::BTreeMap;
use std::fs;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use catena_harness::mapping::Mapper;
use rustix::fs::{OFlags, RawDir, SeekFrom};

use super::host::Host;
use super::mounted::Mounted;
use super::{Outcome, Recorder, SCRIPT_FILE, Script, end_with_conductor};
use crate::helper::Helper;
use crate::history::{self, Mode, Reply, Request};
use crate::workloads::kept;

/// Each reader numbers its calls from a multiple of this, above the recorder's and below the audit's.
const IDS_PER_READER: u64 = 5_000_000;
const FIRST_READER_ID: u64 = history::FIRST_AUDIT_ID / 4;
const READY: &str = "reading";

/// Which mount a reader uses, and whether it is in a container.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Reader {
    mount: u16,
    #[arg(long)]
    in_container: bool,
}

impl Reader {
    /// Two for each mount that faults can hit. Only root can make a container.
    pub fn all(script: &Script) -> Vec<Self> {
        let is_root = rustix::process::geteuid().is_root();
        let is_chosen = script.chosen().iter().any(|workload| workload.name == kept::WORKLOAD.name);
        let mounts = (script.spared..script.roots.len() as u16).filter(|_| is_chosen);
        let both = mounts.flat_map(|mount| [false, true].map(|in_container| Self { mount, in_container }));
        both.filter(|reader| is_root || !reader.in_container).collect()
    }

    pub fn number(self) -> u64 {
        2 * u64::from(self.mount) + u64::from(self.in_container)
    }

    /// Returns once the reader has opened everything.
    pub fn spawn(self, round: &Path) -> Result<Helper> {
        let program = std::env::current_exe()?;
        let mut command = Command::new(if self.in_container { Path::new("unshare") } else { &program });
        if self.in_container {
            command.args(["--mount", "--pid", "--kill-child"]).arg(&program);
        }
        command.arg("read").arg(round).arg(self.mount.to_string());
        command.args(self.in_container.then_some("--in-container"));
        let mut helper = Helper::spawn(&format!("reader-{}", self.number()), command, round)?;
        helper.await_sign(|output| output.contains(READY))?;
        Ok(helper)
    }

    /// The work of the reader's process. Ends with its standard input.
    pub fn run(self, round: &Path) -> Result<()> {
        end_with_conductor();
        let script = Script::load(round)?;
        let log = fs::File::options().append(true).open(round.join(history::CALLS_FILE))?;
        let mapper = Mapper::start()?;
        // The mapper must have loaded its libraries before the container hides them.
        mapper.map(fs::File::open(round.join(SCRIPT_FILE))?, false)?;
        let root = &script.roots[usize::from(self.mount)];
        if self.in_container {
            enter_container(root, round)?
        } else {
            std::env::set_current_dir(root)?
        }
        let host = Mounted { root: PathBuf::new(), mapper };
        let hosts = BTreeMap::from([(self.mount, Box::new(host) as Box<dyn Host>)]);
        let next_id = (FIRST_READER_ID + self.number() * IDS_PER_READER).into();
        let mut recorder =
            Recorder { script, hosts, shells: Default::default(), log, next_id, working_directory: None };
        let begun = recorder.begin(self.mount, ".", None, Request::Open(Mode::default()));
        let id = begun.id;
        _ = begun.perform(|| Ok(()));
        recorder.working_directory = Some(id);
        let started = kept::start_reading(Box::leak(Box::new(recorder)), self.mount, self.number());
        ensure!(started.is_ok(), "cannot open the files; see {}", history::CALLS_FILE);
        println!("{READY}");
        loop {
            std::thread::park();
        }
    }
}

/// Makes a bind mount of `root` on `mount_point`, makes that the root and the working directory, and detaches every
/// other mount. The process must be in a private mount namespace.
fn enter_container(root: &Path, mount_point: &Path) -> Result<()> {
    let status = Command::new("mount").args(["--no-mtab", "--bind"]).args([root, mount_point]).status()?;
    ensure!(status.success(), "cannot make a bind mount of {}", root.display());
    std::env::set_current_dir(mount_point)?;
    rustix::process::pivot_root(".", ".").context("cannot change the container's root")?;
    // SAFETY: the argument is a constant that ends in a zero byte.
    let detached = unsafe { libc::umount2(c".".as_ptr(), libc::MNT_DETACH) };
    ensure!(detached == 0, "cannot detach the old root: {}", std::io::Error::last_os_error());
    Ok(())
}

/// An open directory, which is listed a few names at a time.
pub struct Listing<'a> {
    recorder: &'a Recorder,
    host: u16,
    path: String,
    handle: u64,
    directory: OwnedFd,
}

impl Recorder {
    /// Only for a reader, whose paths are relative to its working directory.
    pub fn open_listing(&self, host: u16, path: &str) -> Outcome<Listing<'_>> {
        let begun = self.begin(host, path, None, Request::Open(Mode::default()));
        let (handle, mut directory) = (begun.id, None);
        let open = || rustix::fs::open(path, OFlags::DIRECTORY, rustix::fs::Mode::empty());
        begun.perform(|| open().map(|opened| directory = Some(opened)))?;
        let directory = directory.expect("the open succeeded");
        Ok(Listing { recorder: self, host, path: path.into(), handle, directory })
    }
}

impl Listing<'_> {
    /// Makes one `getdents` call. At the end of the directory it records no names, and rewinds.
    pub fn read_on(&self) -> Outcome {
        let call = || {
            let (mut buffer, mut names) = ([MaybeUninit::uninit(); 160], Vec::new());
            let mut entries = RawDir::new(&self.directory, &mut buffer);
            while let Some(entry) = entries.next() {
                names.push(entry?.file_name().to_string_lossy().into_owned());
                if entries.is_buffer_empty() {
                    return Ok(names);
                }
            }
            rustix::fs::seek(&self.directory, SeekFrom::Start(0)).map(|_| names)
        };
        let begun = self.recorder.begin(self.host, &self.path, Some(self.handle), Request::List);
        begun.make(call, Reply::Names).map(drop)
    }
}
