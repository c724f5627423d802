//! The files, the snapshot and the backup that the earlier release leaves before a rolling upgrade. The lab's directory
//! has a local copy of what each should hold.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use catena_lab::{Kind, Lab};

use crate::helper::Helper;

/// There is one file for each stage, so that each stage copies a chunk that the snapshot and the backup still need.
const FILL: &str = r#"
    mkdir live
    for name in earlier upgraded rolled-back finalised; do head -c 9000000 /dev/urandom > live/$name; done
    echo small > live/small
    cp -r live snapshot
    cp -r live "$tree"
    "$catena" snapshot create "$tree" earlier"#;
const CHANGE: &str = r#"
    for file in live/$stage "$tree/$stage"; do
        echo "$stage" | dd of="$file" bs=5000000 seek=1 conv=notrunc,fsync status=none
        echo "$stage" >> "$file"
    done"#;
const COMPARE: &str = r#"
    for mount in "$lab"/mnt/*; do
        diff -r live "$mount/earlier"
        diff -r snapshot "$mount/earlier/.snapshots/earlier"
    done"#;

pub struct EarlierFiles<'a> {
    lab: &'a Lab,
    directory: PathBuf,
}

impl<'a> EarlierFiles<'a> {
    pub fn create(lab: &'a Lab, old: &Path) -> Result<Self> {
        let files = Self { lab, directory: lab.directory().root().join("earlier") };
        fs::create_dir(&files.directory)?;
        let back_up = r#"cp -r live backed-up; "$catena" backup "$lab" --to backup"#;
        files.run("earlier", old, &[FILL, CHANGE, back_up, COMPARE])?;
        Ok(files)
    }

    pub fn change_and_compare(&self, stage: &str) -> Result<()> {
        self.run(stage, Path::new(""), &[CHANGE, COMPARE])
    }

    /// Checks the cluster, and then replaces its volume with the earlier release's backup.
    pub fn restore(&self, new: &Path) -> Result<()> {
        self.run("restarted", new, &[COMPARE, r#""$catena" fsck --data "$lab""#])?;
        let metas = self.lab.plan().nodes(Kind::Meta);
        metas.iter().try_for_each(|&meta| self.lab.kill(meta))?;
        let store = self.lab.etcd_location(0).to_string();
        let restore = format!(r#""$catena" restore volume "$lab" --from backup --store {store} --replace"#);
        self.run("restoring", new, &[&restore, "rm -r live; mv backed-up live"])?;
        metas.iter().try_for_each(|&meta| self.lab.start(meta))?;
        self.run("restored", new, &[COMPARE])?;
        println!("The earlier release's files and snapshot are intact, and its backup has been restored.");
        Ok(())
    }

    /// A shell makes the calls, because one that hangs must not hold up this process.
    fn run(&self, stage: &str, binary: &Path, steps: &[&str]) -> Result<()> {
        let mut shell = Command::new("sh");
        shell.arg("-euc").arg(steps.join("\n")).current_dir(&self.directory);
        shell.env("stage", stage).env("catena", binary).env("lab", self.lab.directory().root());
        shell.env("tree", self.lab.directory().mount(0).join("earlier"));
        Helper::spawn(&format!("files-{stage}"), shell, &self.directory)?.finish()
    }
}
