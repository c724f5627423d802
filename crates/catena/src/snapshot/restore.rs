//! `catena snapshot restore`: brings a file or a tree back from a snapshot, without copying data.
//!
//! Everything is built in a private *staging directory* at the destination, and then renamed into place. So nobody sees
//! half a tree. Only a regular file's contents need a request to the mount. The rest is ordinary system calls, for which
//! the kernel checks the caller's permissions.
//!
//! A file that lacks bytes is left out and named, so that it replaces no good file and holds up no other.
//!
//! Root may be restoring in a directory whose owner is hostile, and can replace any live name with a symbolic link at any
//! time. So once their [paths](super::paths) are resolved, the snapshot's root and the destination are each opened once,
//! following no link, and used by descriptor.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, lchown, symlink};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, anyhow, bail, ensure};
use catena_client::{SNAPSHOTS_DIRECTORY, SnapshotInfo};
use catena_mount::snapshots;
use rustix::fs::{
    Access, AtFlags, CWD, FileType, Mode, RenameFlags, Timespec, Timestamps, XattrFlags, access, lgetxattr,
    llistxattr, lsetxattr, mkdirat, mknodat, openat, renameat_with, unlinkat, utimensat,
};
use rustix::io::Errno;
use rustix::process::{fchdir, geteuid};

use super::omissions::{self, Incomplete};
use super::paths::{NO_FOLLOW, open_below, open_directory, resolve};
use super::show;
use crate::terminal::{plural, say};

/// Each file waits for a commit, so many are restored at once.
const THREADS: usize = 32;
/// Linux's limit on an extended attribute's value, and on the list of their names.
const MAX_XATTR_BYTES: usize = 64 << 10;
const SET_ID_BITS: u32 = 0o6000;

#[derive(clap::Args)]
pub struct Options {
    /// A file or a directory in a snapshot, such as DIR/.snapshots/NAME/shards
    source: PathBuf,
    /// The path that it shall have, in the same volume [default: the path that it had]. If both are
    /// directories, the entries that DESTINATION lacks are restored into it
    destination: Option<PathBuf>,
    /// Also replace the files that exist. Their present contents are lost. Nothing else is ever removed
    #[arg(long)]
    replace: bool,
}

/// The snapshot that holds the source, kept open so that no rename can put another tree in its place.
struct OpenSnapshot {
    root: File,
    root_path: PathBuf,
    /// The live directory that it was taken of.
    directory: PathBuf,
    /// The source, relative to the root. Only its last name may be a symbolic link.
    source: PathBuf,
    /// The source's incomplete files.
    incomplete: Option<Incomplete>,
}

/// What is to be restored below one existing directory.
struct Plan {
    top: PathBuf,
    /// Each source, with its destination relative to `top`. It is staged under its position in this list.
    moves: Vec<(PathBuf, PathBuf)>,
    /// The number of entries that exist and stay as they are.
    kept: u64,
    replace: bool,
}

/// What a plan has done.
#[derive(Default)]
struct Restored {
    names: usize,
    /// The sources that were left out because they lack bytes.
    damaged: Vec<PathBuf>,
}

/// One name that is being restored.
struct Item {
    source: PathBuf,
    /// Relative to the staging directory.
    staged: PathBuf,
    metadata: Metadata,
    is_removed: AtomicBool,
}

pub fn run(options: &Options) -> Result<ExitCode> {
    let cannot = || format!("cannot restore {}", show(&options.source));
    let source = resolve(&options.source).with_context(cannot)?;
    let snapshot = OpenSnapshot::holding(&source).with_context(cannot)?;
    let original = || Ok(snapshot.directory.components().chain(snapshot.source.components()).collect());
    let destination = options.destination.as_deref().map_or_else(original, resolve).with_context(cannot)?;
    let (plan, restored) = Plan::new(&snapshot.source_path(), &destination, options.replace)
        .and_then(|plan| plan.carry_out().map(|restored| (plan, restored)))
        .map_err(|error| snapshot.explain(&error))
        .with_context(cannot)?;
    let kept = match plan.kept {
        0 => String::new(),
        kept => {
            format!(" {} existed and stayed unchanged; --replace would replace them.", plural(kept, "file"))
        }
    };
    say(format!("Restored {} to {}.{kept}", plural(restored.names as u64, "file"), show(&destination)))?;
    for source in &restored.damaged {
        let path = snapshot.root_path.join(source.strip_prefix(snapshot.descriptor_path())?);
        _ = writeln!(
            io::stderr(),
            "{} was left out, because some of its bytes are lost or in doubt",
            show(&path)
        );
    }
    let status = omissions::report(snapshot.incomplete);
    Ok(if restored.damaged.is_empty() { status } else { omissions::INCOMPLETE.into() })
}

impl OpenSnapshot {
    /// `source` must be [resolved](resolve). A snapshot may hold an ordinary directory named `.snapshots`.
    fn holding(source: &Path) -> Result<Self> {
        let is_directory = source.symlink_metadata()?.is_dir();
        for root_path in source.ancestors().skip(usize::from(!is_directory)) {
            let container = root_path
                .parent()
                .filter(|it| it.file_name() == Some(OsStr::from_bytes(SNAPSHOTS_DIRECTORY)));
            let Some(directory) = container.and_then(Path::parent) else { continue };
            let (root, live) =
                (File::from(open_below(CWD, root_path)?), File::from(open_directory(directory)?));
            let found = root.metadata()?;
            let is_root = |snapshot: &SnapshotInfo| snapshot.root.0 == found.ino();
            if found.dev() == live.metadata()?.dev()
                && let Some(info) = snapshots::list(&live)?.into_iter().find(is_root)
            {
                let source = source.strip_prefix(root_path)?.to_owned();
                open_below(&root, source.parent().unwrap_or(&source))?;
                let incomplete = Incomplete::of(&live, &info).and_then(|all| all.below(&source));
                return Ok(Self {
                    root,
                    root_path: root_path.into(),
                    directory: directory.into(),
                    source,
                    incomplete,
                });
            }
        }
        bail!("it is not in a snapshot; give a path such as DIR/.snapshots/NAME or DIR/.snapshots/NAME/FILE")
    }

    /// A path to the root that passes through no live directory.
    fn descriptor_path(&self) -> String {
        format!("/proc/self/fd/{}/.", self.root.as_raw_fd())
    }

    fn source_path(&self) -> PathBuf {
        Path::new(&self.descriptor_path()).join(&self.source)
    }

    /// Gives the paths in an error as the user knows them.
    fn explain(&self, error: &anyhow::Error) -> anyhow::Error {
        anyhow!(format!("{error:#}").replace(&self.descriptor_path(), &show(&self.root_path)))
    }
}

fn metadata_if_present(path: &Path) -> Result<Option<Metadata>> {
    match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        found => Ok(Some(found.with_context(|| show(path))?)),
    }
}

/// A file that its snapshot has left out is reported with the snapshot's other omissions.
fn is_left_out(metadata: &Metadata) -> bool {
    metadata.is_file() && metadata.ctime() == 0
}

impl Plan {
    fn new(source: &Path, destination: &Path, replace: bool) -> Result<Self> {
        let present = metadata_if_present(destination)?;
        let merges = present.as_ref().is_some_and(Metadata::is_dir) && source.symlink_metadata()?.is_dir();
        let top = destination.parent().filter(|_| !merges).unwrap_or(destination);
        let mut plan = Self { top: top.into(), moves: Vec::new(), kept: 0, replace };
        plan.add(source.into(), destination.strip_prefix(top)?.into())?;
        ensure!(
            merges || plan.kept == 0,
            "{} exists; give another destination, or --replace",
            show(destination)
        );
        Ok(plan)
    }

    fn add(&mut self, source: PathBuf, destination: PathBuf) -> Result<()> {
        let present = metadata_if_present(&self.top.join(&destination))?;
        let found = source.symlink_metadata()?;
        match present.map(|present| present.is_dir()).zip(Some(found.is_dir())) {
            _ if is_left_out(&found) => {}
            Some((true, true)) => {
                for name in fs::read_dir(&source).with_context(|| show(&source))? {
                    let name = name?.file_name();
                    self.add(source.join(&name), destination.join(&name))?;
                }
            }
            Some(_) if !self.replace => self.kept += 1,
            None | Some((false, false)) => {
                // Refuse now, rather than stop when some files have been replaced already.
                let directory = self.top.join(destination.parent().unwrap_or(&destination));
                access(&directory, Access::WRITE_OK)
                    .with_context(|| format!("cannot write in {}", show(&directory)))?;
                self.moves.push((source, destination));
            }
            Some(_) => bail!(
                "only one of {} and {} is a directory; move the second away first",
                show(&source),
                show(&self.top.join(destination))
            ),
        }
        Ok(())
    }

    /// Changes the working directory.
    fn carry_out(&self) -> Result<Restored> {
        if self.moves.is_empty() {
            return Ok(Restored::default());
        }
        let top = open_below(CWD, &self.top)
            .with_context(|| format!("cannot reach {} without following a symbolic link", show(&self.top)))?;
        let name = format!(".catena-restore-{:x}", std::time::UNIX_EPOCH.elapsed()?.as_nanos());
        enter_new_directory(&top, &name).with_context(|| format!("cannot write in {}", show(&self.top)))?;
        let outcome =
            self.stage().and_then(|staged| self.move_into_place(&top, &staged.damaged).map(|()| staged));
        if let Err(error) =
            empty_directory(Path::new(".")).and_then(|()| Ok(unlinkat(&top, &name, AtFlags::REMOVEDIR)?))
        {
            tracing::warn!("cannot remove {}: {error}", show(&self.top.join(name)));
        }
        outcome
    }

    fn stage(&self) -> Result<Restored> {
        let mut items = Vec::new();
        for (number, (source, _)) in self.moves.iter().enumerate() {
            make_directories(source.clone(), number.to_string().into(), &mut items)?;
        }
        let (directories, others): (Vec<_>, Vec<_>) = items.iter().partition(|item| item.metadata.is_dir());
        let mut first_names = HashMap::new();
        let (mut inodes, mut links): (Vec<&Item>, Vec<&Item>) = others.into_iter().partition(|item| {
            *first_names.entry(item.metadata.ino()).or_insert(&item.staged) == &item.staged
        });
        in_parallel(&inodes, Item::create)?;
        in_parallel(&inodes, Item::remove_if_damaged)?;
        let is_removed = |item: &&&Item| item.is_removed.load(Relaxed);
        let removed = HashSet::<u64>::from_iter(inodes.iter().filter(is_removed).map(|it| it.metadata.ino()));
        let is_damaged = |item: &mut &Item| removed.contains(&item.metadata.ino());
        let damaged = inodes.extract_if(.., is_damaged).chain(links.extract_if(.., is_damaged));
        let damaged = Vec::from_iter(damaged.map(|item| item.source.clone()));
        in_parallel(&links, |item| fs::hard_link(first_names[&item.metadata.ino()], &item.staged))?;
        // Each needs its parent to be still searchable.
        in_parallel(&inodes, Item::copy_attributes)?;
        directories.iter().rev().try_for_each(|item| item.attempt(Item::copy_attributes))?;
        Ok(Restored { names: items.len() - damaged.len(), damaged })
    }

    fn move_into_place(&self, top: &OwnedFd, left_out: &[PathBuf]) -> Result<()> {
        let left_out = HashSet::<&PathBuf>::from_iter(left_out);
        let flags = if self.replace { RenameFlags::empty() } else { RenameFlags::NOREPLACE };
        for (number, (_, destination)) in
            self.moves.iter().enumerate().filter(|(_, it)| !left_out.contains(&it.0))
        {
            rename_below(Path::new(&number.to_string()), top, destination, flags).with_context(|| {
                format!(
                    "stopped at {}, after {number} of {}",
                    show(&self.top.join(destination)),
                    self.moves.len()
                )
            })?;
        }
        Ok(())
    }
}

fn enter_new_directory(parent: &OwnedFd, name: &str) -> Result<()> {
    mkdirat(parent, name, Mode::RWXU)?;
    let directory = File::from(openat(parent, name, NO_FOLLOW, Mode::empty())?);
    let found = directory.metadata()?;
    let is_ours = found.uid() == geteuid().as_raw() && found.mode() & 0o077 == 0;
    fchdir(directory)?;
    ensure!(is_ours && fs::read_dir(".")?.next().is_none(), "someone else has replaced {name}");
    Ok(())
}

/// Lists the tree at `source`, parents first, and makes its directories.
fn make_directories(source: PathBuf, staged: PathBuf, items: &mut Vec<Item>) -> Result<()> {
    let mut waiting = vec![(source, staged)];
    while let Some((source, staged)) = waiting.pop() {
        let metadata = source.symlink_metadata().with_context(|| show(&source))?;
        let item = Item { source, staged, metadata, is_removed: AtomicBool::new(false) };
        if item.metadata.is_dir() {
            item.attempt(|item| DirBuilder::new().mode(0o700).create(&item.staged))?;
            for entry in item.attempt(|item| fs::read_dir(&item.source))? {
                let name = entry?.file_name();
                waiting.push((item.source.join(&name), item.staged.join(name)));
            }
        }
        items.extend(Some(item).filter(|item| !is_left_out(&item.metadata)));
    }
    Ok(())
}

/// Follows no symbolic link below `top`.
fn rename_below(staged: &Path, top: &OwnedFd, destination: &Path, flags: RenameFlags) -> io::Result<()> {
    let (parent, name) = destination.parent().zip(destination.file_name()).ok_or(ErrorKind::InvalidInput)?;
    let directory = open_below(top, parent)?;
    // A directory can be given a new parent only while it is writable.
    let found = staged.symlink_metadata()?;
    let read_only = (found.is_dir() && found.mode() & 0o200 == 0).then(|| {
        fs::set_permissions(staged, Permissions::from_mode(0o700)).and_then(|()| File::open(staged))
    });
    let read_only = read_only.transpose()?;
    renameat_with(CWD, staged, directory, name, flags)?;
    read_only.map_or(Ok(()), |moved| moved.set_permissions(found.permissions()))
}

/// Unlike `remove_dir_all`, this copes with directories that are not writable.
fn empty_directory(directory: &Path) -> io::Result<()> {
    fs::set_permissions(directory, Permissions::from_mode(0o700))?;
    for entry in fs::read_dir(directory)? {
        let (path, kind) = entry.and_then(|entry| Ok((entry.path(), entry.file_type()?)))?;
        if kind.is_dir() {
            empty_directory(&path).and_then(|()| fs::remove_dir(path))?
        } else {
            fs::remove_file(path)?
        }
    }
    Ok(())
}

fn in_parallel(items: &[&Item], work: impl Fn(&Item) -> io::Result<()> + Sync) -> Result<()> {
    std::thread::scope(|scope| {
        let shares = items.chunks(items.len().div_ceil(THREADS).max(1));
        let threads =
            shares.map(|share| scope.spawn(|| share.iter().try_for_each(|item| item.attempt(&work))));
        Vec::from_iter(threads).into_iter().try_for_each(|thread| thread.join().expect("it does not panic"))
    })
}

impl Item {
    fn attempt<T>(&self, work: impl FnOnce(&Self) -> io::Result<T>) -> Result<T> {
        work(self).with_context(|| show(&self.source))
    }

    /// A sync fails for the same files as a rename does.
    fn remove_if_damaged(&self) -> io::Result<()> {
        if !self.metadata.is_file() {
            return Ok(());
        }
        match File::open(&self.staged).and_then(|file| file.sync_all()) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {
                self.is_removed.store(true, Relaxed);
                fs::remove_file(&self.staged)
            }
            // The copy has its original's mode, which may not let its new owner read it. Its rename still checks it.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
            outcome => outcome,
        }
    }

    /// For anything but a directory.
    fn create(&self) -> io::Result<()> {
        let Self { source, staged, metadata, .. } = self;
        match FileType::from_raw_mode(metadata.mode()) {
            FileType::RegularFile => {
                let parent =
                    staged.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."));
                let name = staged.file_name().ok_or(ErrorKind::InvalidInput)?.as_bytes();
                snapshots::restore_file(File::open(source)?, File::open(parent)?, name)
            }
            FileType::Symlink => symlink(fs::read_link(source)?, staged),
            kind => Ok(mknodat(CWD, staged, kind, Mode::RUSR, metadata.rdev())?),
        }
    }

    /// Changes only what differs, since each change costs a commit. As with `cp -p`, a caller who may not give the file
    /// away keeps it, and its set-ID bits go.
    fn copy_attributes(&self) -> io::Result<()> {
        let Self { staged, metadata: wanted, .. } = self;
        let found = staged.symlink_metadata()?;
        if !wanted.is_file() {
            self.copy_xattrs()?;
        }
        let keeps_owner = (found.uid(), found.gid()) == (wanted.uid(), wanted.gid())
            || is_permitted(lchown(staged, Some(wanted.uid()), Some(wanted.gid())))?;
        if !keeps_owner {
            is_permitted(lchown(staged, None, Some(wanted.gid())))?;
        }
        let mode = if keeps_owner { wanted.mode() } else { wanted.mode() & !SET_ID_BITS };
        if mode != found.mode() && !wanted.is_symlink() {
            fs::set_permissions(staged, Permissions::from_mode(mode))?;
        }
        if times(&found) != times(wanted) {
            let [last_access, last_modification] = times(wanted);
            utimensat(
                CWD,
                staged,
                &Timestamps { last_access, last_modification },
                AtFlags::SYMLINK_NOFOLLOW,
            )?;
        }
        Ok(())
    }

    /// A regular file gets its extended attributes with its contents.
    fn copy_xattrs(&self) -> io::Result<()> {
        let (mut names, mut value) = (vec![0; MAX_XATTR_BYTES], vec![0; MAX_XATTR_BYTES]);
        let listed = llistxattr(&self.source, &mut names[..])?;
        for name in names[..listed].split(|&byte| byte == 0).filter(|name| !name.is_empty()) {
            let length = lgetxattr(&self.source, name, &mut value[..])?;
            let set =
                lsetxattr(&self.staged, name, &value[..length], XattrFlags::empty()).map_err(Into::into);
            // Only root may set the others.
            if name.starts_with(b"user.") { set? } else { _ = is_permitted(set)? }
        }
        Ok(())
    }
}

fn is_permitted(outcome: io::Result<()>) -> io::Result<bool> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

fn times(metadata: &Metadata) -> [Timespec; 2] {
    [(metadata.atime(), metadata.atime_nsec()), (metadata.mtime(), metadata.mtime_nsec())]
        .map(|(tv_sec, tv_nsec)| Timespec { tv_sec, tv_nsec })
}
