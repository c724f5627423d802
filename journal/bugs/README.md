# Bugs

One file for each bug: how it showed, what caused it, how it was fixed, and which test shows it.
The test of an open bug is [expected to fail](../../testing/regressions/README.md). `scripts/index-bugs` writes this index.

## Open

| Bug | Kind |
|---|---|
| [`syncfs` succeeds and saves nothing](syncfs-saves-nothing.md) | lost data |
| [An append lands after it gave `EIO`](append-lands-after-its-error.md) | wrong answer |
| [One create is applied twice](create-is-applied-twice.md) | wrong answer |
| [`flock` on a directory does not exclude other hosts](directory-flock-ignores-other-hosts.md) | wrong answer |
| [After another host moves a directory, `..` leads to its old parent](dot-dot-leads-to-the-old-parent.md) | wrong answer |
| [`copy_file_range`, `sendfile` and asynchronous reads report a false end of file](false-end-of-file-at-the-remembered-size.md) | wrong answer |
| [A hidden caller can race with a refusal or a truncate](hidden-caller-races-with-a-refusal-or-a-truncate.md) | wrong answer |
| [A lock outlives its `close`](lock-outlives-its-close.md) | wrong answer |
| [Mappings, `sendfile` and `splice` lag behind another host's synced write](mapping-lags-behind-another-hosts-write.md) | wrong answer |
| [On Linux 6.6 to 6.12, a mapping can miss its own host's `pwrite`](mapping-misses-its-own-hosts-write-on-older-kernels.md) | wrong answer |
| [A mapping stays stale without limit on a host that is cut off, crashed or frozen](mapping-stays-stale-on-a-cut-off-host.md) | wrong answer |
| [Punched bytes come back](punched-bytes-come-back.md) | wrong answer |
| [A FIFO that another host renames becomes a second FIFO](renamed-fifo-becomes-a-second-fifo.md) | wrong answer |
| [A restored drive brings back a write that had failed](restored-drive-brings-back-a-failed-write.md) | wrong answer |
| [A size that another host has seen disappears](seen-size-disappears.md) | wrong answer |
| [Overwrites of a shared file change neither `mtime` nor `ctime`](shared-overwrites-leave-the-times-unchanged.md) | wrong answer |
| [`stat` shows a size in the middle of a write](stat-shows-a-size-inside-a-write.md) | wrong answer |
| [Two mappings of one file on one host disagree](two-mappings-on-one-host-disagree.md) | wrong answer |
| [At SIGTERM a write gives `EINTR`, and takes effect](write-takes-effect-after-eintr-at-sigterm.md) | wrong answer |
| [Other hosts see no blocks in a written file, so `tar --sparse` archives zeros](written-file-shows-no-blocks.md) | wrong answer |
| [The file position after an append is wrong](wrong-position-after-an-append.md) | wrong answer |
| [A client that uses up a server's descriptors cannot be revoked](connections-defeat-revocation.md) | security |
| [A user's deep tree makes `status` stall meta and take memory without bound](deep-tree-makes-status-exhaust-meta.md) | security |
| [A client with no right to a volume blocks its writers for ever](guest-blocks-a-writer-for-ever.md) | security |
| [A client with no right to a volume pins its deleted files, and learns which inodes exist](guest-pins-deleted-files.md) | security |
| [One volume's writer can fill every drive, and root in a container can pose as a supervisor](limited-clients-and-containers-are-trusted-too-far.md) | security |
| [A made-up layout aborts `fsck`, and its deletions outlast revocation](made-up-layout-harms-the-cluster.md) | security |
| [A directory's old mode is used just after `chmod` has returned](old-mode-is-used-after-chmod.md) | security |
| [One user takes all of a volume's snapshots](one-user-takes-all-snapshots.md) | security |
| [One read-only client takes all of a storage server's threads](slow-lanes-take-all-of-a-servers-threads.md) | security |
| [832 bytes from another volume's client hang a volume's appends](unsent-frames-hang-a-volumes-appends.md) | security |
| [After a power cut, a chain with two full drives never serves again](chain-with-two-full-drives-never-resumes.md) | hang or crash |
| [If the recovery table was ever full, the next crash ends the mount](crash-after-a-full-recovery-table-ends-the-mount.md) | hang or crash |
| [A dead writer's synced file is unreadable while any of its chains has one copy](dead-writers-file-waits-for-every-chain.md) | hang or crash |
| [`drain --wait` never returns for a server with a failed drive](drain-waits-for-a-failed-drive.md) | hang or crash |
| [After a power cut, one hung drive blocks its chains, and no command helps](hung-drive-blocks-recovery-from-a-power-cut.md) | hang or crash |
| [On a busy machine, a queue of 2,000 waiters for a lock all but stops](long-lock-queue-stops-moving.md) | hang or crash |
| [`mmap` and `pwrite` of one file in two threads deadlock](mmap-and-pwrite-deadlock.md) | hang or crash |
| [Moving a drive, as documented, locks out the server that gets it](moved-drive-locks-out-its-new-server.md) | hang or crash |
| [One `msync` blocks other files' page faults and lock releases](msync-blocks-other-files.md) | hang or crash |
| [A read waits behind a dead chain that it does not need](read-waits-behind-a-dead-chain.md) | hang or crash |
| [A refused `drive remove` has removed the drive](refused-drive-remove-removes-the-drive.md) | hang or crash |
| [`restore table` never hears a server that has a failed drive](restore-table-ignores-a-server-with-a-failed-drive.md) | hang or crash |
| [The scrubber takes a zeroed index sector for unwritten](scrubber-takes-a-zeroed-index-sector-for-unwritten.md) | hang or crash |
| [Some partial faults stall calls without limit](some-partial-faults-stall-without-limit.md) | hang or crash |
| [While 512 of a host's calls wait, its `stat` of other files hangs](stat-hangs-behind-a-hosts-waiting-calls.md) | hang or crash |
| [A store and a `pwrite` on one healthy host make the file give `EIO`](store-beside-a-pwrite-gives-eio.md) | hang or crash |
| [On older kernels, unmounting during an outage can hang the supervisor](unmount-in-an-outage-hangs-on-older-kernels.md) | hang or crash |
| [Some waiting callers cannot be killed](waiting-callers-cannot-be-killed.md) | hang or crash |
| [The write budgets deadlock after a head restarts](write-budgets-deadlock.md) | hang or crash |
| [Writes to a mapped file that another host renamed deadlock the mount](writes-to-a-renamed-mapped-file-deadlock.md) | hang or crash |
| [After 256 writers of one chunk, a server's stop gives `EIO`](eio-after-256-writers-of-a-chunk.md) | broken promise |
| [Each meta failover restarts the wait for a dead host](failover-restarts-the-wait-for-a-dead-host.md) | broken promise |
| [`fallocate` reserves nothing, a killed supervisor fails its jobs, deadlocks go undetected, and a corrupt frozen chunk blocks writes](gaps-beside-a-local-file-system.md) | broken promise |
| [The loss of one of three racks stalls calls for 5 s, not 3](loss-of-one-rack-stalls-five-seconds.md) | broken promise |
| [Stores to a mapping are lost at SIGTERM, with no report](mapped-stores-are-lost-at-sigterm.md) | broken promise |
| [At the quota, a file that was once in a snapshot cannot be overwritten or shortened](quota-refuses-overwrites-after-a-snapshot.md) | broken promise |
| [A read gives `EIO` when the serving process is killed for memory](read-fails-when-the-mount-is-killed-for-memory.md) | broken promise |
| [A scheduled snapshot drops a cut-off host's unsynced writes](schedule-drops-a-cut-off-hosts-writes.md) | broken promise |
| [Some stalls exceeded their targets, and one `EIO` is unexplained](some-stalls-exceed-their-targets.md) | broken promise |
| [Valid calls fail although nothing has failed](valid-calls-fail-with-no-fault.md) | broken promise |

## Partly fixed

| Bug | Kind |
|---|---|
| [Calls that the kernel splits tear chunks and interleave appends](long-calls-are-split.md) | wrong answer |

## Fixed

| Bug | Kind |
|---|---|
| [One destroyed drive lost a chain whose other drives had every acknowledged write](chain-lost-with-its-last-member.md) | lost data |
| [Closing a client hid dropped writes](closing-a-client-hid-dropped-writes.md) | lost data |
| [A copy into part of a page discarded the stores to the rest of it](copy-discards-stores.md) | lost data |
| [A file's contents were taken for a log batch](file-contents-taken-for-a-log-batch.md) | lost data |
| [A killed process's write landed over a later, synced write](killed-writers-change-lands-late.md) | lost data |
| [A log that was appended to in bursts outgrew its message, and could not be read](log-outgrew-its-message.md) | lost data |
| [One lost write to an index served old data, or aborted the server](lost-index-write-served-old-data.md) | lost data |
| [Drives that lost their last writes lost the whole file system](old-copies-lost-every-chain.md) | lost data |
| [The only good copies of a block were discarded when their servers returned](only-good-copies-of-a-block-were-discarded.md) | lost data |
| [An open, unlinked file was deleted if its host was silent across a failover](open-unlinked-file-deleted-across-a-failover.md) | lost data |
| [Python: a move in a failed transaction deleted the only copy](python-move-in-a-failed-transaction-deleted-the-file.md) | lost data |
| [Python: `fsync` through the read proxy did nothing](python-sync-through-the-proxy-did-nothing.md) | lost data |
| [A rename published a file without the stores to its mapping](rename-skips-mapped-stores.md) | lost data |
| [A restored chain table made an evicted replica a member again](restored-table-seated-an-evicted-replica.md) | lost data |
| [A resync overwrote good copies of a block with a corrupt one](resync-overwrote-good-blocks.md) | lost data |
| [A partitioned host's write landed over the next lock holder's](shared-write-lands-after-its-lock-was-lost.md) | lost data |
| [A partitioned host's truncate emptied the next lock holder's file](truncate-lands-after-its-lock-was-lost.md) | lost data |
| [Two drives that lost a write outvoted the third](two-drives-outvoted-the-third.md) | lost data |
| [A rename published a file whose write-back had died in a crash](write-back-lost-in-a-crash-not-reported.md) | lost data |
| [A write into an unreadable block was acknowledged, and destroyed the block](write-into-unreadable-block-destroyed-it.md) | lost data |
| [A shared log skipped records in the middle of one writer's sequence](log-skipped-records.md) | wrong answer |
| [Python: `read()` returned contents that the file never had](python-read-returned-contents-that-never-existed.md) | wrong answer |
| [Python: threads that iterated over one file lost and repeated lines](python-threads-lost-and-repeated-lines.md) | wrong answer |
| [A former owner could still `chmod`](former-owner-could-still-chmod.md) | security |
| [A user's link steered root's `snapshot restore` into another user's files](link-steered-roots-snapshot-restore.md) | security |
| [`catena remount --all` handed an ordinary user any file](remount-handed-a-user-any-file.md) | security |
| [A user could keep `catena remount` from the supervisor](user-keeps-remount-from-the-supervisor.md) | security |
| [A write left the set-ID bits that another host had set](write-leaves-set-id-bits-from-another-host.md) | security |
| [A write undid another host's `chmod`](write-undid-another-hosts-chmod.md) | security |
| [The process aborted when it could not start a thread](abort-when-no-thread-starts.md) | hang or crash |
| [Appends started again for ever while one server was out of reach](appends-started-again-for-ever.md) | hang or crash |
| [One corrupt block and a power cut blocked a chain for ever](corrupt-block-and-power-cut-blocked-a-chain.md) | hang or crash |
| [One corrupt block and a rejoin blocked a chunk for ever](corrupt-block-and-rejoin-blocked-a-chunk.md) | hang or crash |
| [A host that died in a large append blocked another host's writes without limit](dead-appender-blocked-writes.md) | hang or crash |
| [A dead serving process kept the metrics port](dead-process-keeps-the-metrics-port.md) | hang or crash |
| [A killed or failed write that extended a shared file blocked it on every host](failed-extending-write-blocked-shared-file.md) | hang or crash |
| [A checkpoint to one file hung on every host when the cluster filled up](full-cluster-hung-shared-checkpoint.md) | hang or crash |
| [A log without pages aborted the server](log-without-pages-aborted-the-server.md) | hang or crash |
| [A panic could hang the mount for good](panic-hangs-the-mount.md) | hang or crash |
| [Python: a buffer in the file's own mapping deadlocked](python-buffer-in-the-files-own-mapping-deadlocked.md) | hang or crash |
| [A read never returned while its file was often touched or reopened](read-starved-by-recalls.md) | hang or crash |
| [Relayed writes stopped for good when a chain's head changed](relay-with-old-chain-table.md) | hang or crash |
| [`catena remount` hung a mount that its program was stored on](remount-hangs-the-mount-that-holds-its-program.md) | hang or crash |
| [A slow read of a shared file never returned](slow-read-of-shared-file-never-returned.md) | hang or crash |
| [One stalled range lease blocked all of a host's recalls](stalled-range-used-up-recall-threads.md) | hang or crash |
| [CI never ran the Python package's tests or the confined mounts'](ci-skipped-python-and-confined-mounts.md) | broken promise |
| [Python: an exit by Ctrl-C skipped the flush](python-exit-by-ctrl-c-skipped-the-flush.md) | broken promise |
| [Python: fsspec ignored `read_proxy`](python-fsspec-ignored-read-proxy.md) | broken promise |
| [Python: reads failed for good once the proxy's directory was removed](python-reads-failed-once-the-proxys-directory-was-removed.md) | broken promise |
| [`catena remount` failed on a healthy mount](remount-dropped-while-it-looked-for-the-key.md) | broken promise |
| [A user's restore fails if a directory has a `security.` attribute](restore-fails-on-a-security-attribute.md) | broken promise |
| [A schedule deletes a snapshot after `--stop` has returned](schedule-deletes-a-snapshot-after-it-is-stopped.md) | broken promise |
| [Schedules of removed directories use up the limit](schedules-of-removed-directories-use-up-the-limit.md) | broken promise |
| [Two tests failed now and then](two-tests-failed-now-and-then.md) | broken promise |
| [Writes that returned during a shutdown were lost](writes-that-returned-during-a-shutdown-were-lost.md) | broken promise |
| [A zeroed sector of the log cost the whole drive](zeroed-log-sector-cost-the-drive.md) | broken promise |
