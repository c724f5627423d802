//! Attributes as an `os.stat_result`.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use catena_client::{Attributes, InodeId};
use catena_types::CHUNK_BYTES;
use catena_wire::meta::{Copied, Timestamp};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyDict, PyType};

const NANOSECONDS: i128 = 1_000_000_000;

pub struct Status(pub Attributes);

impl<'py> IntoPyObject<'py> for Status {
    type Target = PyAny;
    type Output = Bound<'py, PyAny>;
    type Error = PyErr;

    fn into_pyobject(self, python: Python<'py>) -> PyResult<Self::Output> {
        static STAT_RESULT: PyOnceLock<Py<PyType>> = PyOnceLock::new();
        let Self(inode) = self;
        let times = [inode.accessed, inode.modified, inode.changed].map(since_epoch_ns);
        let named = PyDict::new(python);
        for (name, time_ns) in ["st_atime", "st_mtime", "st_ctime"].into_iter().zip(times) {
            named.set_item(name, time_ns as f64 / NANOSECONDS as f64)?;
            named.set_item(format!("{name}_ns"), time_ns)?;
        }
        named.set_item("st_blksize", CHUNK_BYTES)?;
        named.set_item("st_blocks", inode.allocated_bytes.div_ceil(512))?;
        named.set_item("st_rdev", inode.device)?;
        let [accessed, modified, changed] = times.map(|time_ns| time_ns.div_euclid(NANOSECONDS));
        let Attributes { links, uid, gid, size, .. } = inode;
        let mode = inode.kind.mode_bits() | u32::from(inode.permissions);
        let listed = (mode, inode.inode.0, 0, links, uid, gid, size, accessed, modified, changed);
        STAT_RESULT.import(python, "os", "stat_result")?.call1((listed, named))
    }
}

/// What a move between volumes carries over from a `stat_result`.
#[derive(FromPyObject)]
pub struct Original {
    pub st_ino: u64,
    pub st_mode: u32,
    pub st_uid: u32,
    pub st_gid: u32,
    pub st_atime_ns: i128,
    pub st_mtime_ns: i128,
}

/// What meta compares with a `stat_result`, before it removes the source of a move.
pub fn as_copied(status: &Bound<'_, PyAny>) -> PyResult<Copied> {
    let time = |name: &str| -> PyResult<Timestamp> {
        let time_ns: i128 = status.getattr(name)?.extract()?;
        Ok(Timestamp {
            seconds: time_ns.div_euclid(NANOSECONDS) as i64,
            nanoseconds: time_ns.rem_euclid(NANOSECONDS) as u32,
        })
    };
    let mode: u32 = status.getattr("st_mode")?.extract()?;
    let contents = (status.getattr("st_size")?.extract()?, time("st_mtime_ns")?);
    Ok(Copied {
        inode: InodeId(status.getattr("st_ino")?.extract()?),
        permissions: (mode & 0o7777) as u16,
        contents: (mode & libc::S_IFMT != libc::S_IFDIR).then_some(contents),
        changed: Some(time("st_ctime_ns")?),
    })
}

pub fn from_epoch_ns(time_ns: i128) -> SystemTime {
    let (seconds, nanoseconds) = (time_ns.abs() / NANOSECONDS, time_ns.abs() % NANOSECONDS);
    let distance = Duration::new(seconds as u64, nanoseconds as u32);
    if time_ns < 0 { UNIX_EPOCH - distance } else { UNIX_EPOCH + distance }
}

fn since_epoch_ns(time: SystemTime) -> i128 {
    time.duration_since(UNIX_EPOCH)
        .map_or_else(|before| -(before.duration().as_nanos() as i128), |after| after.as_nanos() as i128)
}
