//! Spreads the lanes to one server over that server's network interfaces.
//!
//! A server is known by its main address. Each lane's handshake tells the dialer the server's extra addresses, and new
//! lanes then take the interfaces in turn. An extra interface that cannot be reached is left out for a while, and its
//! lanes use the main one.

use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::time::{Duration, Instant};

const FIRST_PAUSE: Duration = Duration::from_secs(5);
/// A host that is not on a network at all pays one failed attempt to connect this often.
const MAX_PAUSE: Duration = Duration::from_secs(600);

/// What a dialer knows of one server's interfaces.
pub struct Interfaces {
    extras: Vec<Extra>,
    /// Starts at random. Most hosts keep only one lane to a server, and they must not all choose alike.
    next: usize,
}

struct Extra {
    ip: IpAddr,
    paused_until: Instant,
    next_pause: Duration,
}

impl Default for Interfaces {
    fn default() -> Self {
        Self { extras: Vec::new(), next: usize::from(RandomState::new().hash_one(()) as u16) }
    }
}

impl Interfaces {
    /// Takes the extra addresses from a handshake, and returns whether they differ from those known.
    pub fn learn(&mut self, ips: &[IpAddr], now: Instant) -> bool {
        let has_changed = !self.extras.iter().map(|extra| &extra.ip).eq(ips);
        if has_changed {
            self.extras =
                ips.iter().map(|&ip| Extra { ip, paused_until: now, next_pause: FIRST_PAUSE }).collect();
        }
        has_changed
    }

    /// The index and address of the extra interface for the next lane, or `None` for the main interface.
    pub fn choose(&mut self, now: Instant) -> Option<(usize, IpAddr)> {
        self.next += 1;
        let mut usable = self.extras.iter().enumerate().filter(|(_, extra)| extra.paused_until <= now);
        let position = self.next % (usable.clone().count() + 1);
        usable.nth(position).map(|(index, extra)| (index, extra.ip))
    }

    /// Records how an attempt to open a lane to `ip` ended.
    pub fn record_attempt(&mut self, ip: IpAddr, has_connected: bool, now: Instant) {
        let Some(extra) = self.extras.iter_mut().find(|extra| extra.ip == ip) else { return };
        if has_connected {
            extra.next_pause = FIRST_PAUSE;
        } else if extra.paused_until <= now {
            extra.paused_until = now + extra.next_pause;
            extra.next_pause = MAX_PAUSE.min(2 * extra.next_pause);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interfaces_are_used_in_turn_and_one_that_fails_is_left_out_for_ever_longer() {
        let (mut interfaces, now) = (Interfaces::default(), Instant::now());
        let ips = [2, 3].map(|host| IpAddr::from([10, 0, 0, host]));
        assert_eq!([interfaces.learn(&ips, now), interfaces.learn(&ips, now)], [true, false]);
        let uses = |interfaces: &mut Interfaces, at| {
            let chosen: Vec<_> = (0..6).map(|_| interfaces.choose(at).map(|(_, ip)| ip)).collect();
            [None, Some(ips[0]), Some(ips[1])].map(|ip| chosen.iter().filter(|&&it| it == ip).count())
        };
        assert_eq!(uses(&mut interfaces, now), [2, 2, 2]);
        interfaces.record_attempt(ips[0], false, now);
        assert_eq!(uses(&mut interfaces, now), [3, 0, 3]);
        assert_eq!(uses(&mut interfaces, now + FIRST_PAUSE), [2, 2, 2]);
        interfaces.record_attempt(ips[0], false, now + FIRST_PAUSE);
        assert_eq!(uses(&mut interfaces, now + 2 * FIRST_PAUSE), [3, 0, 3]);
    }
}
