//! The kernel's network settings, which the package installs from `deploy/sysctl.conf`.

use std::net::IpAddr;

use super::Findings;

/// Enough for 3,000 hosts with two interfaces each.
const MIN_NEIGHBOURS: u64 = 8192;
const CURE: &str = "as the package's /usr/lib/sysctl.d/30-catena.conf does";

impl Findings {
    /// A container cannot read every setting, and is told nothing of those.
    pub(super) fn network(&mut self, setting: impl Fn(&str) -> Option<String>) {
        let number = |name| setting(name)?.parse::<u64>().ok();
        match number("net/ipv4/tcp_slow_start_after_idle") {
            Some(0) => self.ok("network", "idle connections keep their speed"),
            Some(_) => self.warning(
                "network",
                format!("most reads start slowly; set net.ipv4.tcp_slow_start_after_idle=0, {CURE}"),
            ),
            None => {}
        }
        match number("net/ipv4/neigh/default/gc_thresh3") {
            Some(limit @ ..MIN_NEIGHBOURS) => self.warning(
                "network",
                format!("this machine can talk to only {limit} others on its subnets; raise net.ipv4.neigh.default.gc_thresh3, {CURE}"),
            ),
            Some(limit) => self.ok("network", format!("this machine can talk to {limit} others on its subnets")),
            None => {}
        }
    }

    pub(super) fn extra_address(&mut self, ip: IpAddr) {
        let interfaces = catena_wire::interfaces_needing_arp_settings(ip).join(", ");
        if !interfaces.is_empty() {
            let cure = "copy /usr/share/catena/one-subnet.conf to /etc/sysctl.d, and run `sysctl --system`";
            self.warning("network", format!("only one interface on the subnet of {ip} can send, for lack of ARP settings on {interfaces}; {cure}"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::doctor::Verdict;

    #[test]
    fn the_kernels_defaults_draw_warnings_and_the_packages_settings_none() {
        let defaults = "net.ipv4.tcp_slow_start_after_idle = 1\nnet.ipv4.neigh.default.gc_thresh3 = 1024";
        for (file, verdict) in
            [(defaults, Verdict::Warning), (include_str!("../../../../deploy/sysctl.conf"), Verdict::Ok)]
        {
            let mut findings = Findings::default();
            findings.network(|name| {
                let prefix = name.replace('/', ".") + " = ";
                file.lines().find_map(|line| Some(line.strip_prefix(&prefix)?.into()))
            });
            assert!(findings.0.iter().map(|finding| finding.verdict).eq([verdict; 2]));
        }
    }
}
