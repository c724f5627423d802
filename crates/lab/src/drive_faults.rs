//! Media errors, a full file system and a dead drive. The storage server injects them itself, below its own code for
//! the drive, because the lab starts it with `--inject-faults`.

use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result};

use crate::{Lab, Node, directory};

/// The file in a drive's directory from which its server reads the fault.
const FAULT_FILE: &str = "fault";
/// A server reads that file again once its copy is 100 ms old.
const TAKES_EFFECT_AFTER: Duration = Duration::from_millis(110);

/// What can be wrong with one drive. It outlasts its server's restart.
#[derive(Clone, Debug, PartialEq, Eq, clap::Subcommand)]
pub enum DriveFault {
    /// Reads of some bytes fail with EIO until those bytes are overwritten
    Unreadable {
        /// The drive's file that has the bad sectors: data-0, log or index
        #[arg(long, default_value = "data-0")]
        file: String,
        /// The first bad byte
        #[arg(long, default_value_t = 0)]
        offset: u64,
        /// How many bytes are bad [default: up to the end of the file]
        #[arg(long)]
        length: Option<u64>,
    },
    /// Another program has filled the drive's file system
    Full,
    /// Every read and write fails with EIO
    Dead,
}

impl DriveFault {
    /// Every chunk that the drive holds now is unreadable.
    pub fn unreadable_data() -> Self {
        Self::Unreadable { file: "data-0".into(), offset: 0, length: None }
    }

    fn line(&self) -> String {
        match self {
            Self::Unreadable { file, offset, length } => {
                let end = offset.saturating_add(length.unwrap_or(u64::MAX));
                format!("unreadable {file} {offset} {end} {:x}\n", rand::random::<u64>())
            }
            Self::Full => "full\n".into(),
            Self::Dead => "dead\n".into(),
        }
    }
}

impl Lab {
    /// Gives one drive this fault in place of any other. `None` ends the fault.
    pub fn drive_fault(&self, server: Node, drive: u16, fault: Option<&DriveFault>) -> Result<()> {
        self.check_has_drive(server, drive)?;
        let path = self.directory.drive(server, drive).join(FAULT_FILE);
        match fault {
            Some(fault) => directory::replace(&path, &fault.line())?,
            None if !path.exists() => return Ok(()),
            None => fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?,
        }
        thread::sleep(TAKES_EFFECT_AFTER);
        Ok(())
    }
}
