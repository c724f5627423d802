//! `catena accept`: lets files that are in doubt be used as they are.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use catena_meta::check::{Depth, Finding, Flaw};
use catena_types::{Epoch, InodeId};
use catena_wire::meta::{MAX_PAGE_ITEMS, Request, SNAPSHOTS_DIRECTORY, VolumeId};
use serde_json::json;

use crate::cluster::{Address, Cluster, TIMEOUT, volumes};
use crate::fsck;
use crate::graft::grafts_in;
use crate::status::render::list;
use crate::terminal::{Output, plural, printable};

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    address: Address,
    /// Accept this file, or the files below this directory. Give the path from the root of the file system, or as
    /// `catena fsck` prints it. May be repeated
    #[arg(long, value_name = "PATH", conflicts_with = "all")]
    path: Vec<PathBuf>,
    /// Accept every file that is in doubt
    #[arg(long)]
    all: bool,
    /// Also accept files whose chunks end early. Where appends were lost, those bytes may read as zeros from then on
    #[arg(long)]
    accept_zeros: bool,
    #[command(flatten)]
    output: Output,
}

pub fn run(options: &Options) -> Result<()> {
    let cluster = options.address.connect()?;
    let report = fsck::check(&options.address, &cluster, Depth::ChainsInDoubt)?;
    ensure!(
        report.unchecked.is_empty(),
        "nothing was changed: {} did not answer, so the files in doubt are not all known. See `catena status`",
        plural(report.unchecked.len() as u64, "chain")
    );
    let mut files = Vec::from_iter(report.findings.iter().filter(|finding| finding.flaw == Flaw::InDoubt));
    let grafts = if options.path.is_empty() { Grafts::default() } else { Grafts::above(&cluster, &files)? };
    let is_below =
        |file: &Finding, directory: &Path| paths(file).any(|path| grafts.is_below(path, directory));
    // The list escapes some bytes. A path that matches nothing in that form is taken for a file's real name.
    let as_listed = |path: &PathBuf| match files.iter().any(|file| is_below(file, path)) {
        true => path.clone(),
        false => VolumeId(0).list_path(path.as_os_str().as_encoded_bytes()).into(),
    };
    let named = Vec::from_iter(options.path.iter().map(as_listed));
    if let Some(path) = named.iter().find(|path| !files.iter().any(|file| is_below(file, path))) {
        bail!(
            "nothing was changed: no file at or below {} is in doubt. `catena accept` lists those that are",
            printable(&path.to_string_lossy())
        );
    }
    files.retain(|file| options.path.is_empty() || named.iter().any(|path| is_below(file, path)));
    let is_named = |path: &&String| named.iter().any(|named| grafts.is_below(path, named));
    let unnamed = files.iter().flat_map(|file| paths(file)).filter(|path| is_live(path) && !is_named(path));
    let unnamed = Vec::from_iter(unnamed.map(|path| printable(path).to_string()));
    ensure!(
        options.path.is_empty() || unnamed.is_empty(),
        "nothing was changed. {}",
        list("These files share chunks with those that you named. Name them too, or delete them", unnamed)
    );
    let is_ordered = options.all || !options.path.is_empty();
    let short =
        Vec::from_iter(files.iter().filter(|it| !it.absent_bytes.is_empty()).map(|it| absent_bytes(it)));
    ensure!(
        !is_ordered || options.accept_zeros || short.is_empty(),
        "nothing was changed. {}\nReplace or delete those files, or add --accept-zeros",
        list(
            "No drive has these bytes. If they were ever written, they are lost, and may read as zeros once accepted",
            short
        )
    );
    if is_ordered {
        // Their doubts end too, and meta must tell their writers.
        let missing = report.findings.iter().filter(|finding| options.all && finding.flaw == Flaw::Missing);
        let accepted = Vec::from_iter(files.iter().copied().chain(missing));
        let inodes = BTreeSet::from_iter(accepted.iter().map(|file| file.inode));
        fsck::record_losses(&cluster, &report, |inode| inodes.contains(&inode))?;
        accept(&cluster, &report.doubts_noticed, &accepted, options.all)?;
    }
    let status = cluster.status().unwrap_or_default();
    let lines = Vec::from_iter(files.iter().map(|file| fsck::describe(file, &status)));
    let mut text = match (files.is_empty(), is_ordered) {
        (true, false) if !report.doubts_noticed.is_empty() => {
            "No file is in doubt. If the status says otherwise, `catena accept --all` clears it.".into()
        }
        (true, _) => "No file is in doubt.".into(),
        (false, true) => list("Accepted. These files can be used again, and may have old bytes", lines),
        (false, false) => list("These files may have old bytes, and give EIO there", lines),
    };
    if report.findings.iter().any(|finding| finding.flaw == Flaw::Missing) {
        text += "\nBytes that are missing give EIO even when accepted. `catena fsck` lists their files.";
    }
    options.output.report(&json!({ "accepted": is_ordered, "files": files }), text)?;
    ensure!(
        is_ordered || files.is_empty(),
        "nothing was changed. Replace or delete the files, or add --path or --all to use them as they are"
    );
    Ok(())
}

fn absent_bytes(file: &Finding) -> String {
    const MAX_RANGES: usize = 8;
    let mut ranges = file.absent_bytes.clone();
    ranges.sort_by_key(|range| range.start);
    let mut words =
        Vec::from_iter(ranges.iter().take(MAX_RANGES).map(|it| format!("{} to {}", it.start, it.end)));
    words.extend((ranges.len() > MAX_RANGES).then(|| "and more, which `catena accept --json` lists".into()));
    let name = file.path.as_deref().map_or_else(|| format!("inode {}", file.inode), printable);
    format!("{name}: bytes {}", words.join(", "))
}

/// The root of each grafted volume, and its place in another volume, both as a list of files has them.
#[derive(Default)]
struct Grafts(Vec<(String, String)>);

impl Grafts {
    /// Asks the volumes through which a path to one of these files may lead.
    fn above(cluster: &Cluster, files: &[&Finding]) -> Result<Self> {
        let highest = files.iter().map(|file| u32::from(VolumeId::of(file.inode).0)).max();
        let (status, mut all) = (cluster.status()?, Vec::new());
        for around in volumes(&status)?.into_iter().filter(|&it| Some(it) < highest) {
            for (volume, path) in grafts_in(cluster, &status, around)? {
                all.push((volume.list_path(b"/"), VolumeId(around as u16).list_path(&path)));
            }
        }
        Ok(Self(all))
    }

    fn is_below(&self, path: &str, directory: &Path) -> bool {
        let from_above =
            |(root, place): &(String, String)| Some(format!("{place}/{}", path.strip_prefix(root)?));
        Path::new(path).starts_with(directory)
            || self.0.iter().filter_map(from_above).any(|path| self.is_below(&path, directory))
    }
}

fn paths(file: &Finding) -> impl Iterator<Item = &String> {
    file.path.iter().chain(&file.other_paths)
}

fn is_live(path: &str) -> bool {
    path.split('/').all(|name| name.as_bytes() != SNAPSHOTS_DIRECTORY)
}

fn accept(
    cluster: &Cluster,
    volumes: &BTreeMap<VolumeId, Epoch>,
    files: &[&Finding],
    is_all: bool,
) -> Result<()> {
    let status = cluster.status()?;
    for (&volume, &noticed) in volumes {
        let meta = cluster.meta(&status, volume.0.into())?;
        let send = |inodes: &[InodeId], closes_doubts| -> Result<_> {
            let request = Request::Accept { inodes: inodes.into(), noticed, closes_doubts };
            Ok(meta.call_blocking(&request, TIMEOUT, Instant::now() + TIMEOUT)??)
        };
        let inodes = Vec::from_iter(files.iter().map(|it| it.inode).filter(|&it| VolumeId::of(it) == volume));
        let pages = inodes.chunks(MAX_PAGE_ITEMS).map(|page| (page, false));
        for (page, closes_doubts) in pages.chain(is_all.then_some((&[][..], true))) {
            send(page, closes_doubts)
                .with_context(|| format!("cannot accept the files of volume {}", volume.0))?;
        }
    }
    Ok(())
}
