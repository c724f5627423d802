//! Counts this client's unanswered writes for each server, to find the servers that fall behind.
//!
//! A stripe gives every server an equal share of a file. If one server's link or processor is slower than the others',
//! the client's writes in flight collect on that server, and the others run out of work. The count shows this within one
//! round of writes and needs no estimate of speed. When all servers are equally slow, none stands out.

use std::collections::HashMap;
use std::net::SocketAddr;

/// With fewer writes in flight the counts are mostly chance, and the client is not short of senders.
const MIN_WRITES: u32 = 16;
/// A server is behind once it has its even share of the writes, and one in this many of the rest too.
const EXCESS_DIVISOR: u32 = 4;

/// One client's writes in flight. Each counts for every server of its chain.
#[derive(Default)]
pub struct Backlog {
    /// Has an entry for every server that was ever written to.
    by_server: HashMap<SocketAddr, u32>,
    writes: u32,
    /// The sum over all servers.
    copies: u32,
}

impl Backlog {
    pub fn begin_write(&mut self, servers: &[SocketAddr]) {
        servers.iter().for_each(|&server| *self.by_server.entry(server).or_default() += 1);
        self.writes += 1;
        self.copies += servers.len() as u32;
    }

    pub fn end_write(&mut self, servers: &[SocketAddr]) {
        servers.iter().for_each(|&server| *self.by_server.entry(server).or_default() -= 1);
        self.writes -= 1;
        self.copies -= servers.len() as u32;
    }

    pub fn writes_to(&self, server: SocketAddr) -> u32 {
        self.by_server.get(&server).copied().unwrap_or(0)
    }

    /// Of 32 writes, that takes 26 with four servers and 11 with 24. Chance seldom does that in a large cluster.
    pub fn is_behind(&self, server: SocketAddr) -> bool {
        let even_share = self.copies.div_ceil(self.by_server.len().max(1) as u32);
        let excess = self.writes.saturating_sub(even_share).div_ceil(EXCESS_DIVISOR).max(1);
        self.writes >= MIN_WRITES && self.writes_to(server) >= even_share + excess
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn server(number: u16) -> SocketAddr {
        ([127, 0, 0, 1], number).into()
    }

    /// Deals 2,000 writes over the servers with 32 in flight, and returns the servers that were ever behind. A write
    /// to the `slow` one is answered only when no other is left.
    fn ever_behind(servers: u16, slow: Option<u16>) -> Vec<u16> {
        let (mut backlog, mut in_flight, mut behind) = (Backlog::default(), Vec::new(), Vec::new());
        for write in 0..2000 {
            if in_flight.len() == 32 {
                let is_quick =
                    |chain: &[SocketAddr; 3]| slow.is_none_or(|slow| !chain.contains(&server(slow)));
                backlog.end_write(&in_flight.remove(in_flight.iter().position(is_quick).unwrap_or(0)));
            }
            let chain = [0, 1, 2].map(|member| server((write + member) % servers));
            backlog.begin_write(&chain);
            in_flight.push(chain);
            behind.extend((0..servers).filter(|&number| backlog.is_behind(server(number))));
        }
        behind.sort_unstable();
        behind.dedup();
        behind
    }

    #[test]
    fn only_a_slow_server_falls_behind() {
        for servers in [4, 6, 24, 240] {
            assert_eq!(ever_behind(servers, None), [0; 0], "{servers} servers");
            assert!(ever_behind(servers, Some(1)).contains(&1), "{servers} servers");
        }
        assert_eq!(ever_behind(3, Some(1)), [0; 0], "every chain has every server");
    }
}
