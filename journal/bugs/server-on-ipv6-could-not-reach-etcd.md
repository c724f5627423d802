# A server that listened on IPv6 could not reach etcd on IPv4

**Status:** fixed. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** It waited with `Network unreachable`, and did not mention `--source-ip`.

**Found by.** A review of the assumptions about real machines.

**Cause.** Connections to etcd were bound to the address of `--listen`.

**Fix.** The kernel chooses the source if the two versions of IP differ. The error names `--source-ip`.

**Test.** `a_server_that_listens_on_ipv6_reaches_etcd_on_ipv4` in `crates/store/src/etcd/tests.rs`.
