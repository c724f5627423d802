//! Trial switches and a trace of new chunks' writes. Not for release.
use std::io::Write;
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant, SystemTime};

static FILE: LazyLock<Option<std::fs::File>> =
    LazyLock::new(|| std::fs::OpenOptions::new().append(true).open("/dev/shm/catena-trace").ok());
static SWITCHES: Mutex<Option<(Instant, String)>> = Mutex::new(None);

pub fn value(name: &str) -> Option<u64> {
    let mut cached = SWITCHES.lock().unwrap();
    if cached.as_ref().is_none_or(|(at, _)| at.elapsed() > Duration::from_millis(500)) {
        *cached = Some((Instant::now(), std::fs::read_to_string("/dev/shm/catena-switches").unwrap_or_default()));
    }
    cached.as_ref().unwrap().1.split_whitespace().find_map(|word| {
        let (key, value) = word.split_once('=').unwrap_or((word, "1"));
        (key == name).then(|| value.parse().unwrap_or(1))
    })
}

pub fn on(name: &str) -> bool {
    value(name).is_some()
}

pub fn trace(chunk: crate::ChunkId, chain: crate::ChainId, event: std::fmt::Arguments<'_>) {
    if let Some(mut file) = FILE.as_ref().filter(|_| on("trace")) {
        let now = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap().as_secs_f64();
        let _ = file.write_all(format!("{:.3} {chunk} {chain} {event}\n", now % 100000.0).as_bytes());
    }
}

#[macro_export]
macro_rules! t {
    ($chunk:expr, $chain:expr, $($rest:tt)*) => { $crate::trial::trace($chunk, $chain, format_args!($($rest)*)) };
}
