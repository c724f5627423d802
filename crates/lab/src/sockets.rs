//! Who listens on this machine. Asking the kernel works where connecting would not: on a node that is cut off.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};

pub(crate) fn listeners() -> Result<Vec<SocketAddr>> {
    let table = File::open("/proc/net/tcp").context("cannot read /proc/net/tcp; is /proc mounted?")?;
    let lines = BufReader::new(table).lines().skip(1).map_while(Result::ok);
    // Listeners come first, and a million connections may follow.
    Ok(lines.map_while(|line| listener(&line)).collect())
}

fn listener(line: &str) -> Option<SocketAddr> {
    const LISTENING: &str = "0A";
    let mut fields = line.split_whitespace();
    let (ip, port) = fields.nth(1)?.split_once(':')?;
    let ip = Ipv4Addr::from(u32::from_str_radix(ip, 16).ok()?.to_ne_bytes());
    (fields.nth(1)? == LISTENING).then_some((ip, u16::from_str_radix(port, 16).ok()?).into())
}
