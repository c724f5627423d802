# Bugs

One file for each bug: how it showed, what caused it, how it was fixed, and which test shows it.
The test of an open bug is [expected to fail](../../testing/regressions/README.md). `scripts/index-bugs` writes this index.

## Open

| Bug | Kind |
|---|---|
| [Another host publishes a save whose last write got `EIO` unseen](failed-last-write-is-published-by-another-host.md) | lost data |
| [`FIONREAD` shows a size that is only buffered on another host](fionread-shows-a-buffered-size.md) | wrong answer |
| [A lock that nobody held was refused beside a host that kept expiring](free-lock-was-refused-beside-an-expiring-host.md) | wrong answer |
| [A half-written file passes for whole if drives return after a restore](merge-vouches-for-a-half-written-file.md) | wrong answer |
| [Some fixes narrowed a promise](some-fixes-narrowed-a-promise.md) | wrong answer |
| [Chains that are left with one copy stop the writes of their drive's healthy chains](chains-with-one-copy-block-their-drive.md) | hang |
| [A distributed checkpoint to `catena://` syncs every file system of its host](checkpoint-by-url-syncs-the-whole-host.md) | hang |
| [A crash with thousands of modified mapped files hangs the mount](crash-with-many-modified-files-hangs-the-mount.md) | hang |
| [Nobody leads if every candidate is 0.6 s from etcd](distant-etcd-leaves-no-leader.md) | hang or crash |
| [A volume that is down blocks unlocks in the others](down-volume-blocks-unlocks.md) | hang or crash |
| [Some of meta's work still grows with the number of waiting calls](meta-retries-some-waiting-calls-at-every-tick.md) | hang |
| [The mount's own `open` can break a program's file lease](mounts-open-breaks-a-file-lease.md) | hang or crash |
| [Some hangs were seen once, and never traced](some-hangs-were-never-traced.md) | hang or crash |
| [`syncfs` stopped succeeding after a crash, on an emulated Linux 6.1](syncfs-stalled-on-an-emulated-kernel.md) | hang |
| [Thousands of callers keep the mount from its own requests](thousands-of-callers-starve-the-mount.md) | hang |
| [A write hangs on a host that was cut off while an upgrade was finalised](write-hangs-on-a-host-that-missed-an-upgrade.md) | hang |
| [Writers that wait for one chain stop all large writes of their mount](writers-of-a-down-chain-block-their-mount.md) | hang |
| [An append can give `EINTR` on a host whose mount was frozen, or keeps crashing while it is cut off](append-is-refused-after-crashes-in-a-partition.md) | broken promise |
| [Valid calls fail while the mount can start no thread](calls-fail-while-the-mount-has-no-thread.md) | broken promise |
| [After a snapshot, meta copies a last chunk without asking for room](copy-of-a-last-chunk-takes-preallocated-room.md) | broken promise |
| [A creating `open` through an absolute symbolic link can give `ESTALE`](creating-open-through-a-link-gives-estale.md) | broken promise |
| [A dead host keeps the space of a file that it had closed](dead-host-keeps-a-closed-files-space.md) | broken promise |
| [A doubt covers bytes that are intact](doubt-covers-intact-bytes.md) | broken promise |
| [A meta failover takes seconds if a million files are open](failover-is-slow-with-many-open-files.md) | broken promise |
| [Python: Ctrl-C is lost while a finaliser closes a file](finaliser-swallows-ctrl-c.md) | broken promise |
| [Deleted files on a chain that is down hold up the freeing of all space](garbage-on-a-down-chain-holds-up-all-space.md) | broken promise |
| [A remount just before a failover can report a loss that did not happen](handover-before-a-failover-reports-a-loss.md) | needless error |
| [A long write takes another host's plain write for an append](long-write-takes-a-plain-write-for-an-append.md) | broken promise |
| [A new owner's `chmod` is refused beside a `stat`](new-owner-is-refused-beside-a-stat.md) | broken promise |
| [A log that lost its tail before level 8 counts as a short save](older-loss-of-a-log-counts-as-a-saves.md) | needless error |
| [A file that was only open at the backup is in doubt after a restore](open-file-is-needlessly-in-doubt-after-a-restore.md) | broken promise |
| [While a volume is down, its root's owner can get `EPERM` through an `O_PATH` descriptor](provisional-owner-refuses-a-path-descriptor.md) | broken promise |
| [A punch takes room, even another file's preallocated room](punch-takes-preallocated-room.md) | broken promise |
| [A dead reader of a file with long runs of zeros counts as having stored to it](reader-of-zeros-counts-as-storing.md) | needless error |
| [Repair, reboots and fences may miss their limits at full size](recovery-is-slow-at-full-size.md) | broken promise |
| [A remount is refused while thousands of files are being written](remount-is-refused-with-many-written-files.md) | needless error |
| [A restore puts a file in doubt that has only grown](restore-doubts-a-file-that-only-grew.md) | broken promise |
| [A second network interface on the same subnet sends nothing](second-interface-on-one-subnet-is-unused.md) | broken promise |
| [`sendfile` can give `EAGAIN` from a descriptor with `O_DIRECT`](sendfile-gives-eagain-after-a-long-read.md) | broken promise |
| [A snapshot can give `ESTALE` after another host has moved its directory](snapshot-of-a-moved-directory-gives-estale.md) | broken promise |
| [`restore table --without` one server puts intact files in doubt](table-restore-without-one-server-doubts-intact-files.md) | broken promise |
| [Files give `EIO` after two drives have lost writes, although the third has them all](two-old-copies-put-a-current-one-in-doubt.md) | broken promise |

## Partly fixed

| Bug | Kind |
|---|---|
| [A rank that filled alternate rows of an array passed for a reader](alternate-rows-passed-for-loads.md) | lost data |
| [A short checkpoint could be published by renaming its directory](directory-rename-ignores-losses.md) | lost data |
| [Python: `flush` and `close` succeeded without text that `write` had accepted](flush-succeeded-without-refused-text.md) | lost data |
| [Before Linux 6.18, the mount's own flush can lose a read into a mapping](flusher-drops-the-pages-of-a-read.md) | lost data |
| [A few late changes can still follow a lock's next holder](late-change-escapes-a-lost-lock.md) | lost data |
| [Python: some native handlers of SIGTERM run before the writes are saved](some-native-sigterm-handlers-lose-writes.md) | lost data |
| [Restoring the chain table discards the kept copies of lost writes](table-restore-discards-kept-writes.md) | lost data |
| [`rm` and `shutil.move` that waited through a restore destroyed the only whole checkpoint](tools-outlast-a-restore.md) | lost data |
| [`FIONREAD` gives zero or less on a host that is cut off](fionread-gives-zero-on-a-cut-off-host.md) | wrong answer |
| [Python: a long write that raises leaves its first bytes in the file](long-refused-write-leaves-its-first-bytes.md) | wrong answer |
| [A mapping through an overlay stays stale after a fault](mapping-through-an-overlay-stays-stale.md) | wrong answer |
| [After a merge, a host went on reading the old bytes](merge-leaves-old-bytes-in-caches.md) | wrong answer |
| [A directory's old name was found after another host had seen the new one](own-rename-keeps-the-old-name.md) | wrong answer |
| [A half-written file passes for whole after a restore, if a rename has since replaced it](restore-vouches-for-a-replaced-half-file.md) | wrong answer |
| [`lseek` can show a size before other hosts have it](seek-shows-a-size-before-other-hosts-have-it.md) | wrong answer |
| [A read that was slow to submit tore a chunk, or ended where the file never did](slow-submission-was-taken-for-finished.md) | wrong answer |
| [One client can use up the servers' memory, and delay other clients](one-client-can-overload-the-servers.md) | security |
| [Absent witnesses block calls that change nothing](absent-witnesses-block-reads.md) | hang or crash |
| [A dead writer's synced file is unreadable while any of its chains has one copy](dead-writers-file-waits-for-every-chain.md) | hang or crash |
| [On Linux 6.12, `execve` and its asynchronous read waited for each other](execve-and-its-read-waited-for-each-other.md) | hang |
| [A mount that is killed while it raises a size hangs its callers](killed-mount-keeps-its-connection.md) | hang |
| [A load inside a file gives `SIGBUS` while hosts punch and truncate its end](load-inside-a-file-gives-sigbus.md) | hang or crash |
| [Processes that wait for each other's `fcntl` locks never get `EDEADLK`](lock-deadlocks-go-undetected.md) | hang |
| [The manager fell behind its requests when a rack died](manager-fell-behind-when-a-rack-died.md) | hang or crash |
| [`mmap` on a mount deadlocks with the same process's Python client](mmap-deadlocks-with-the-package.md) | hang or crash |
| [A read never returned while its file was often touched or reopened](read-starved-by-recalls.md) | hang or crash |
| [Some partial faults stall calls without limit](some-partial-faults-stall-without-limit.md) | hang or crash |
| [A user who starves her own thread holds up the writes that extend a file](starved-caller-holds-up-a-growing-file.md) | hang |
| [Truncates of a file that other hosts map can stall all its calls](truncate-held-up-other-hosts.md) | hang or crash |
| [Some waiting callers cannot be killed](waiting-callers-cannot-be-killed.md) | hang or crash |
| [A rename that waits holds up every rename between directories on its mount](waiting-rename-holds-up-other-renames.md) | hang or crash |
| [A `close` reports a dead host's loss although the bytes have been written again](close-reports-a-loss-that-was-rewritten.md) | needless error |
| [A lost block of a frozen chunk blocks writes to that chunk](corrupt-frozen-chunk-blocks-writes.md) | broken promise |
| [A mount that keeps crashing while it is cut off piles up threads in its supervisor](crashes-pile-up-the-supervisors-threads.md) | broken promise |
| [After very many writers of one chunk, a restart of all its servers can give `EIO`](eio-after-256-writers-of-a-chunk.md) | broken promise |
| [Filling a preallocated file made other writes fail](filling-a-preallocation-refused-other-writes.md) | broken promise |
| [A drive whose index has no room stops reads of synced data](full-index-stops-reads.md) | broken promise |
| [A healthy host gets `EIO` for writes that another host has lost](healthy-host-hears-of-another-hosts-loss.md) | broken promise |
| [A host that keeps failing held up other hosts' calls, and their upgrades](host-that-keeps-failing-holds-up-calls.md) | broken promise |
| [A job's log fails for good after its host has paused](log-fails-for-good-after-a-pause.md) | broken promise |
| [A lost lock makes other processes' database fail](lost-lock-fails-a-neighbours-database.md) | broken promise |
| [A save whose refused bytes have been written again can still count as short](mended-save-still-counts-as-short.md) | needless error |
| [A file's new owner is refused through a descriptor from before the `chown`](new-owner-is-refused-through-an-old-descriptor.md) | broken promise |
| [After a failover, a link that an earlier call had followed can give a change `ESTALE`](old-link-uses-up-the-kernels-retry.md) | needless error |
| [Chunks that were punched out still counted against the quota](punched-chunks-still-count.md) | broken promise |
| [A read gave `EIO` when the serving process was killed for memory](read-fails-when-the-mount-is-killed-for-memory.md) | broken promise |
| [A removed working directory, FIFO or `O_PATH` descriptor gives `ESTALE`](removed-directory-or-fifo-gives-estale.md) | broken promise |
| [A schedule stalled and showed no failure](schedule-stalled-without-a-word.md) | broken promise |
| [One small write ends a chunk's preallocation](small-write-ends-a-preallocation.md) | broken promise |
| [Some stalls exceeded their targets, and one `EIO` is unexplained](some-stalls-exceed-their-targets.md) | broken promise |
| [A stalled asynchronous read gives `EINTR` because its process maps another file](stalled-asynchronous-read-is-refused.md) | broken promise |
| [A truncated file is needlessly in doubt](truncated-file-is-needlessly-in-doubt.md) | broken promise |
| [Valid calls fail although nothing has failed](valid-calls-fail-with-no-fault.md) | broken promise |

## Kernel limit

| Bug | Kind |
|---|---|
| [`msync` through a read-only descriptor does not save other hosts' writes](msync-of-a-read-only-descriptor-saves-nothing.md) | lost data |
| [A `read` into a shared mapping can lose the bytes](read-into-a-mapping-loses-the-bytes.md) | lost data |
| [`syncfs` succeeded and saved nothing](syncfs-saves-nothing.md) | lost data |
| [An append on a cut-off host took the inflated size for its position](append-took-the-inflated-size.md) | wrong answer |
| [`copy_file_range` gives a short count although the source goes on](copy-is-short-beside-growth.md) | wrong answer |
| [`flock` on a directory does not exclude other hosts](directory-flock-ignores-other-hosts.md) | wrong answer |
| [After another host moves a directory, `..` leads to its old parent](dot-dot-leads-to-the-old-parent.md) | wrong answer |
| [`copy_file_range`, `sendfile` and asynchronous reads report a false end of file](false-end-of-file-at-the-remembered-size.md) | wrong answer |
| [Two hosts hold one `fcntl` lock that counts from the end of the file](lock-from-the-end-uses-the-remembered-size.md) | wrong answer |
| [A mapping can stay stale on a host whose mount is frozen or dead](mapping-stays-stale-on-a-cut-off-host.md) | wrong answer |
| [A Python job's other threads run on for a moment after SIGTERM](other-threads-run-on-after-sigterm.md) | wrong answer |
| [Another host's read just after `munmap` can miss the stores](read-after-munmap-misses-stores.md) | wrong answer |
| [`ulimit -f` and `FIONREAD` go by a size that another host has truncated away](size-limit-uses-the-remembered-size.md) | wrong answer |
| [`sendfile` into a file, and a buffered io_uring call on an older kernel, are atomic only in parts](some-calls-are-split-on-any-disk.md) | wrong answer |
| [The file position after an append is wrong](wrong-position-after-an-append.md) | wrong answer |
| [An append through a reused io_uring entry can be refused](ring-append-was-refused.md) | broken promise |
| [Before Linux 6.6, every shared mapping fails with `ENODEV`](shared-mappings-fail-before-linux-6-6.md) | broken promise |

## Not a bug

| Bug | Kind |
|---|---|
| [Python: an exit can leave an unclosed compressed file unreadable](python-exit-leaves-a-compressed-file-unended.md) | lost data |
| [One `sendfile` or `splice` returns two versions of a chunk](sendfile-mixes-two-writes.md) | wrong answer |

## Fixed

| Bug | Kind |
|---|---|
| [A threaded program's copy, punch or truncate destroyed or hid synced bytes](a-siblings-time-was-taken-for-the-threads.md) | lost data |
| [`abandon` erases chains that its listing had not shown](abandon-erases-chains-that-it-did-not-list.md) | lost data |
| [A write that its sender had given up stored another file's bytes](abandoned-write-stored-another-files-bytes.md) | lost data |
| [An abrupt exit gave up its writes on a healthy cluster](abrupt-exit-gave-up-on-a-healthy-cluster.md) | lost data |
| [Meta believes a chain in doubt that says it has no such chunk](absent-chunk-is-believed-in-a-doubt.md) | lost data |
| [One append after a backup lost the older bytes of a file that was ever in a snapshot](append-after-a-backup-lost-older-bytes.md) | lost data |
| [After a truncate had overtaken an asynchronous write, appends went wrong](append-after-an-overtaken-write-overwrote-data.md) | lost data |
| [The `close` of a descriptor with `O_APPEND` covered no other host's writes](appenders-close-covered-no-other-host.md) | lost data |
| [After an outage, one drive's bad copy of an unfinished write replaced two good copies](bad-copy-of-an-unfinished-write-spread.md) | lost data |
| [A call by path ignored that its host had lost the file's lock](call-by-path-ignores-a-lost-lock.md) | lost data |
| [One destroyed drive lost a chain whose other drives had every acknowledged write](chain-lost-with-its-last-member.md) | lost data |
| [Writes were confirmed on one drive after `copies` had been raised](chains-kept-their-first-minimum-of-copies.md) | lost data |
| [During an upgrade, a `chmod` or a `stat` zeroed another host's later write](chmod-zeroed-a-later-write-during-an-upgrade.md) | lost data |
| [Replaced chunks were not kept for a backup that meta did not know of](chunks-were-not-kept-for-some-backups.md) | lost data |
| [`close` succeeded while another host's slice was unsaved](close-ignored-another-hosts-slice.md) | lost data |
| [`close` and `syncfs` succeeded after the writer's own chunks had been destroyed](close-vouches-for-destroyed-chunks.md) | lost data |
| [For a second after a writer closed a copy of its descriptor, other hosts' writes were not durable](closed-copy-lets-other-hosts-buffer.md) | lost data |
| [Closing a client hid dropped writes](closing-a-client-hid-dropped-writes.md) | lost data |
| [On a large cluster, the writes of the last 22 s could be lost unnoticed if all their drives forget them](commit-counts-are-saved-late-on-a-large-cluster.md) | lost data |
| [A copy into part of a page discarded the stores to the rest of it](copy-discards-stores.md) | lost data |
| [`copy_file_range` was made twice, and undid another host's later write](copy-was-made-twice.md) | lost data |
| [A core file was empty if another signal was pending](core-file-was-empty-beside-a-pending-signal.md) | lost data |
| [Other hosts never heard of stores that a crash had dropped](crash-dropped-stores-unknown-to-other-hosts.md) | lost data |
| [A remount or a crash forgot a refused last write, and the short save was published](crash-forgot-a-refused-write.md) | lost data |
| [After a crash in a partition, a late `open` emptied the checkpoint that another host had published](crash-in-a-partition-let-a-late-open-empty-a-checkpoint.md) | lost data |
| [After a crash, the later parts of an asynchronous write were served alone](crash-let-later-parts-overwrite-records.md) | lost data |
| [Ctrl-C dropped written text, and `close` succeeded](ctrl-c-dropped-written-text.md) | lost data |
| [Python: Ctrl-C can hide the loss that a directory's rename reports](ctrl-c-hides-a-loss-below-a-renamed-directory.md) | lost data |
| [Two drives that lost a write outvote a third whose index is damaged](damaged-drive-is-outvoted.md) | lost data |
| [A damaged list of lost chunks counted as empty](damaged-list-of-lost-chunks-counted-as-empty.md) | lost data |
| [A database that was open when the upgrade was finalised can lose commits](database-open-at-finalising-loses-commits.md) | lost data |
| [A returning host undid another host's SQLite commits](descriptor-that-lost-a-lock-takes-more.md) | lost data |
| [A directory's rename does not report a log's second loss](directory-rename-misses-a-logs-second-loss.md) | lost data |
| [A directory's rename published an empty shard whose host had died in its `close`](directory-rename-skipped-a-proposal.md) | lost data |
| [A directory's rename skips the log of a writer that wakes meanwhile](directory-rename-skips-a-woken-writers-log.md) | lost data |
| [A drive that had changed places with another was given up](drive-that-changed-places-was-given-up.md) | lost data |
| [An etcd member with an empty disk voted](empty-etcd-member-voted.md) | lost data |
| [An exit at the limit on threads lost writes in silence](exit-at-the-thread-limit-lost-writes.md) | lost data |
| [Python: a job's end forgets that its last write was refused](exit-forgets-a-refused-write.md) | lost data |
| [A save whose last write got `EIO` unseen is published](failed-last-write-is-published.md) | lost data |
| [A long asynchronous write that failed in part erased other hosts' synced bytes](failed-long-write-erased-the-file.md) | lost data |
| [Python: a write that fails in a finaliser aborts the exit, which loses other files' writes](failed-write-in-a-finaliser-aborts-the-job.md) | lost data |
| [A meta failover forgot that an owner had dropped its writes](failover-forgot-an-abandoned-file.md) | lost data |
| [After a fence on a lone member, two drives could outvote the third](fence-let-two-drives-outvote-the-third.md) | lost data |
| [A fence on one copy let a lost writer's writes land late](fence-on-one-copy-let-late-writes-land.md) | lost data |
| [A file's contents were taken for a log batch](file-contents-taken-for-a-log-batch.md) | lost data |
| [With pages of 64 KiB, freeing a buffer zeroed the next one](freeing-a-buffer-zeroed-its-neighbour.md) | lost data |
| [A host that had been frozen redid a shared write over another host's synced bytes](frozen-host-redid-a-shared-write.md) | lost data |
| [Python: a transaction committed an open text file as empty](fsspec-commit-emptied-an-open-text-file.md) | lost data |
| [Python: closing a compressed file hid dropped writes](fsspec-compressed-file-hid-dropped-writes.md) | lost data |
| [Python: fsspec's `mv` could lose files](fsspec-move-loses-files.md) | lost data |
| [Python: fsspec's `mv` replaced a link to a directory](fsspec-move-replaced-a-link-to-a-directory.md) | lost data |
| [Python: fsspec's `rm` could remove the wrong files](fsspec-removes-the-wrong-files.md) | lost data |
| [Python: fsspec took an existing directory for a pattern, and moved a link over its own file](fsspec-took-a-directory-for-a-pattern.md) | lost data |
| [`rm`, `mv`, `copy` and `get` changed files that were not named](fsspec-took-more-than-was-named.md) | lost data |
| [Python: a transaction could leave files under their hidden names](fsspec-transaction-left-files-uncommitted.md) | lost data |
| [Python: a second start or a forked child dropped a transaction's files](fsspec-transaction-lost-drafts-and-modes.md) | lost data |
| [Python: `put_file(mode="create")` could overwrite a file](fsspec-upload-overwrote-despite-create.md) | lost data |
| [A full cluster drops writes that it has accepted](full-cluster-drops-accepted-writes.md) | lost data |
| [A full layout dropped writes that had returned](full-layout-dropped-accepted-writes.md) | lost data |
| [fsspec's `get` and `put` emptied a file whose local path was the file itself](get-or-put-onto-itself-empties-the-file.md) | lost data |
| [A host's own growth of a file did not reach the file's aliases](growth-missed-the-aliases.md) | lost data |
| [A signal handler's exception swallowed the report of lost writes](handler-swallowed-the-report-of-a-loss.md) | lost data |
| [An heir staged a write with a lost block, took over, and destroyed the good copies](heir-took-over-with-a-lost-block.md) | lost data |
| [A hidden caller's `RWF_APPEND` write landed in the wrong place](hidden-append-landed-in-the-wrong-place.md) | lost data |
| [A host that only had a file open cost a cut-off writer its unsynced writes](idle-follower-took-a-cut-off-hosts-writes.md) | lost data |
| [A job ran on after SIGTERM, and published half a file](job-ran-on-after-sigterm.md) | lost data |
| [The kernel discards a store that is made just after a copy or a punch](kernel-discards-a-store-after-a-copy-or-a-punch.md) | lost data |
| [The kernel zeroed another host's later write in a mapped page](kernel-zeroed-another-hosts-later-write.md) | lost data |
| [Over io_uring, a repeated `fsync` could confirm stores that a crash had lost](killed-ring-hid-a-write-back.md) | lost data |
| [A killed process's io_uring write landed over its successor's](killed-ring-write-lands-late.md) | lost data |
| [A killed process's write landed over a later, synced write](killed-writers-change-lands-late.md) | lost data |
| [With one etcd member left, the guide discarded it for a backup](last-etcd-member-was-discarded.md) | lost data |
| [The drive with the last good copy of a block was reformatted](last-good-block-was-reformatted.md) | lost data |
| [A cut-off host's late `open` emptied the checkpoint that another had published](late-change-by-path-hits-a-published-file.md) | lost data |
| [A drive that returns after `catena trust` can be overwritten with a write that only it has](late-holder-is-compared-by-its-newest-version.md) | lost data |
| [A late reply to `stat` cut off stores to a file that had grown again](late-stat-cut-off-stores.md) | lost data |
| [A returning host's old store replaced another host's synced write](late-store-replaced-a-synced-write.md) | lost data |
| [The later parts of a split append overwrote other hosts' records](later-parts-of-an-append-overwrote-records.md) | lost data |
| [A meta leader that outlived a power cut made its standby trust an old copy of etcd](leader-vouched-for-an-old-copy-of-etcd.md) | lost data |
| [A host that had only loaded from a dead host's array vouched for its zeros](loader-counted-as-a-writer.md) | lost data |
| [A `DataLoader`'s workers lost their writes at a normal exit](loader-workers-lost-their-writes-at-exit.md) | lost data |
| [A lock did not carry its holder's stores, so SQLite in WAL mode lost committed rows](lock-did-not-carry-stores.md) | lost data |
| [A log that was appended to in bursts outgrew its message, and could not be read](log-outgrew-its-message.md) | lost data |
| [A long append through the library was split](long-library-append-was-split.md) | lost data |
| [A write of over 16 MiB that extends a file can overwrite another host's append](long-write-overwrites-a-later-append.md) | lost data |
| [A lookup undid a raise of the size, and synced appends and stores were lost](lookup-undid-a-raise.md) | lost data |
| [One lost write to an index served old data, or aborted the server](lost-index-write-served-old-data.md) | lost data |
| [A process that had lost its lock deleted the next holder's snapshot](lost-lock-does-not-fence-snapshots.md) | lost data |
| [A lost lock dropped the stores to a file that its holder could only read](lost-lock-dropped-a-file-that-its-holder-only-read.md) | lost data |
| [On a busy host, one user's lost lock dropped every user's stores](lost-lock-dropped-everyones-stores.md) | lost data |
| [A process that had lost its lock could change the files that the lock guarded](lost-lock-file-guards-nothing.md) | lost data |
| [Lowering a size without the inode lock could raise it unrecorded](lowering-without-the-lock-could-raise-the-size.md) | lost data |
| [With over 256 incomplete files, a schedule deleted a file's last whole snapshot](many-incomplete-files-hid-a-newer-one.md) | lost data |
| [A rename missed the stores of four kinds of mapping](mappings-that-were-not-registered.md) | lost data |
| [The margin hid a full cluster from a small save](margin-hid-a-full-cluster-from-a-save.md) | lost data |
| [The members that noticed a lost write were evicted](member-that-noticed-a-lost-write-was-evicted.md) | lost data |
| [Meta expired healthy hosts whose renewals were waiting in its own inbox](meta-blamed-hosts-for-its-own-backlog.md) | lost data |
| [Meta ignored a mapper that had heard of a new format level first](meta-ignored-a-mapper-while-finalising.md) | lost data |
| [A mistyped address of etcd became a local directory](mistyped-etcd-address-became-a-directory.md) | lost data |
| [A move left both of a chain's copies on one server](move-left-both-copies-on-one-server.md) | lost data |
| [A neighbour's lock lets a program that has lost its own lock truncate the file](neighbours-lock-admits-a-late-truncate.md) | lost data |
| [A change of manager after a power cut let meta serve an old copy of etcd](new-manager-ends-metas-wait-for-witnesses.md) | lost data |
| [A new size made the kernel zero another host's bytes in a mapped page](new-size-zeroed-another-hosts-bytes-in-a-page.md) | lost data |
| [Drives that lost their last writes lost the whole file system](old-copies-lost-every-chain.md) | lost data |
| [An old copy of etcd was served while all the witnesses of its last change were away](old-copy-is-served-while-its-witnesses-are-away.md) | lost data |
| [An old copy of etcd was served as healthy](old-copy-of-etcd-was-served.md) | lost data |
| [After a power cut, meta served an old copy of etcd before the chains were found unproven](old-copy-was-served-before-chains-were-unproven.md) | lost data |
| [An old meta leader deleted the chunks of restored files](old-leader-deleted-restored-files.md) | lost data |
| [If the newer copy dies during a merge, the older one takes over with no doubt](older-copy-takes-over-during-a-merge.md) | lost data |
| [A short save in a snapshot from before finalising replaces a good file](older-snapshot-restores-a-short-save.md) | lost data |
| [Another host's older store could replace a synced write](older-store-replaces-a-synced-write.md) | lost data |
| [One descriptor's `fsync` hid a dead host's lost writes from all the others](one-sync-hid-a-loss-from-the-others.md) | lost data |
| [One truncate emptied two files](one-truncate-emptied-two-files.md) | lost data |
| [The only good copies of a block were discarded when their servers returned](only-good-copies-of-a-block-were-discarded.md) | lost data |
| [A descriptor's `fsync` succeeded over writes that were dropped while it was open](open-descriptor-missed-a-loss.md) | lost data |
| [A file that a cut-off host had open was deleted under it](open-file-is-deleted-under-a-silent-host.md) | lost data |
| [An open, unlinked file was deleted if its host was silent across a failover](open-unlinked-file-deleted-across-a-failover.md) | lost data |
| [An outage of meta cost a volume's only host its unsynced writes](outage-of-meta-cost-the-only-host-its-writes.md) | lost data |
| [Other hosts were not told of dropped writes if a grant overtook the owner's release](overtaken-release-hid-dropped-writes.md) | lost data |
| [A host's own write called off a raise of the remembered size](own-write-called-off-a-raise.md) | lost data |
| [The Python package could publish part of a file](package-has-gaps-around-signals-and-transactions.md) | lost data |
| [The package's copy of an unreadable file emptied its destination](package-opened-an-unreadable-file.md) | lost data |
| [Python: blocking a signal does not protect a save](packages-threads-take-blocked-signals.md) | lost data |
| [In a PID namespace, no sync reported the bytes that a mapping had lost](pid-namespace-hid-bytes-lost-from-a-mapping.md) | lost data |
| [Stores that an unlock had published vanished with no error](published-stores-vanish.md) | lost data |
| [Python: an append left a zip archive unreadable](python-append-spoiled-a-zip-archive.md) | lost data |
| [Python: a move between volumes dropped owners, times and extended attributes](python-move-dropped-attributes.md) | lost data |
| [Python: a move in a failed transaction deleted the only copy](python-move-in-a-failed-transaction-deleted-the-file.md) | lost data |
| [Python: one text wrapper's error kept the others from being saved at exit](python-one-wrapper-kept-others-from-being-saved.md) | lost data |
| [Python: a rename did not save the writes of the process's other client](python-rename-ignored-another-clients-writes.md) | lost data |
| [Python: after Ctrl-C in `close`, a second `close` succeeded and synced nothing](python-second-close-synced-nothing.md) | lost data |
| [In Python, a write after a signal replaced the write before it](python-signal-handler-overwrote-a-write.md) | lost data |
| [Python: `fsync` through the read proxy did nothing](python-sync-through-the-proxy-did-nothing.md) | lost data |
| [Python: a text file that was never closed lost its last writes at exit](python-unclosed-text-file-lost-its-end.md) | lost data |
| [A sync through a read-only mount cleared a file's error](read-only-mount-clears-an-error.md) | lost data |
| [A user who could only read a file cleared its loss](reader-cleared-a-loss.md) | lost data |
| [An append that a quota refuses makes a merge lose a synced write](refused-append-spoils-a-merge.md) | lost data |
| [A save whose last write was refused unseen was published](refused-last-write-was-published.md) | lost data |
| [`shutil.move` published a short file whose rename had been refused](refused-rename-was-answered-by-copying.md) | lost data |
| [A refused append through io_uring truncated the log](refused-ring-append-truncated-the-log.md) | lost data |
| [A save whose last write was refused was published, if other bytes stood at its end](refused-slice-was-published.md) | lost data |
| [A mapped array that met the quota read as zeros](refused-stores-read-as-zeros.md) | lost data |
| [Python: a refused write keeps its file open, so the short save can be published](refused-write-keeps-its-file-open.md) | lost data |
| [A remount during a failing long write erased other hosts' synced bytes](remount-forgot-a-failed-long-write.md) | lost data |
| [A removal or a rename by a name that was not cached ignored a lost lock](removal-by-an-uncached-name-ignored-a-lost-lock.md) | lost data |
| [A rename published a file without the stores to its mapping](rename-skips-mapped-stores.md) | lost data |
| [A renamed directory lost its unsynced shard](renamed-directory-lost-its-unsynced-shard.md) | lost data |
| [A restore loses both versions of a replaced file whose successor has been renamed](renamed-successor-costs-a-backup-both-versions.md) | lost data |
| [A repair overlooked a former member's last acknowledged write](repair-overlooked-a-staged-version.md) | lost data |
| [A repair or a drain took preallocated room, and the whole file was then dropped](repair-took-preallocated-room.md) | lost data |
| [A holder that asked for its `flock` lock again did not learn that it had lost it](repeated-flock-hid-a-lost-lock.md) | lost data |
| [On a mount with no free descriptor, a large asynchronous write destroys another host's synced bytes](request-overtakes-a-write-without-descriptors.md) | lost data |
| [A restore destroyed bytes that had survived](restore-destroyed-bytes-that-survived.md) | lost data |
| [After a restore, a file that was replaced by rename has lost both its versions](restore-loses-a-file-replaced-by-rename.md) | lost data |
| [A restore replaced a running volume if the manager restarted](restore-replaced-a-running-volume.md) | lost data |
| [After a restore, a half-written checkpoint could be published with its directory](restored-half-file-passes-for-a-log.md) | lost data |
| [SIGTERM loses writes after a program has restored its default](restored-handler-loses-writes-at-sigterm.md) | lost data |
| [`restore table` erased the servers that the backup lacked](restored-table-erased-the-new-servers.md) | lost data |
| [A restored chain table made an evicted replica a member again](restored-table-seated-an-evicted-replica.md) | lost data |
| [A job that resumed after a pause damaged its successor's file](resumed-job-damaged-its-successors-file.md) | lost data |
| [A resync overwrote good copies of a block with a corrupt one](resync-overwrote-good-blocks.md) | lost data |
| [A backup whose last request was retried counted as two](retried-backup-counted-twice.md) | lost data |
| [A host that returned from a partition dropped its stores, and told nobody](returning-host-drops-its-stores-unreported.md) | lost data |
| [A chain that resumes from an older copy loses a fence, and the fenced write lands](rollback-loses-a-fence.md) | lost data |
| [A schedule deleted the only snapshot that had a file's good version](schedule-deleted-a-files-last-good-snapshot.md) | lost data |
| [While dead chains await the operator, a schedule deletes the snapshots that could restore their files](schedule-deletes-snapshots-while-chains-are-down.md) | lost data |
| [A schedule deleted a checkpoint's last whole snapshot, if its job had removed it before saving again](schedule-sought-a-file-only-by-its-inode.md) | lost data |
| [A scheduled snapshot failed a cut-off host's descriptors, and dropped its stores](schedule-took-a-cut-off-hosts-synced-files.md) | lost data |
| [A search that missed a file on an abandoned chain ended the checks of syncs and renames](search-misses-a-file-on-an-abandoned-chain.md) | lost data |
| [A repeated move between volumes published a file with dropped writes](second-move-published-a-file-with-dropped-writes.md) | lost data |
| [Two syncs of one descriptor and a crash could hide another host's dropped writes](second-sync-and-a-crash-hid-a-loss.md) | lost data |
| [A partitioned host's write landed over the next lock holder's](shared-write-lands-after-its-lock-was-lost.md) | lost data |
| [SIGTERM during a remount loses the stores to mappings](sigterm-during-a-remount-loses-stores.md) | lost data |
| [An append during a mount's upgrade replaced another host's record](size-raised-after-the-handover.md) | lost data |
| [On a busy host, a `stat` or a `chmod` still zeroed another host's later write](slow-stat-or-chmod-zeroed-a-later-write.md) | lost data |
| [One lock on a few bytes exempted a mapping from every check](small-lock-hid-a-mapping.md) | lost data |
| [A snapshot omitted dropped writes without saying so](snapshot-omits-dropped-writes.md) | lost data |
| [Restoring a snapshot turned a short file into a good one](snapshot-restore-cleared-dropped-writes.md) | lost data |
| [A snapshot took a save that the quota had cut short for complete](snapshot-took-a-refused-save-for-whole.md) | lost data |
| [On a mount, a snapshot's deletion that has waited through a restore still deletes](snapshots-deletion-is-replayed-after-a-restore.md) | lost data |
| [Three spellings of one rack counted as three failure domains](spellings-of-a-rack-counted-as-three.md) | lost data |
| [A log's mirror was believed after the previous release had used the drive](stale-log-mirror-was-believed.md) | lost data |
| [A meta standby kept log segments that etcd had lost](standby-kept-segments-that-etcd-lost.md) | lost data |
| [A meta standby that outlived a power cut served an old copy of etcd](standby-served-an-old-copy-of-etcd.md) | lost data |
| [Stores past the remembered size were dropped](stores-past-the-remembered-size-were-dropped.md) | lost data |
| [`fsync` or a rename succeeded, and another host's earlier writes were then lost](sync-ignores-other-hosts-writes.md) | lost data |
| [A sync missed the loss of appends that had outlasted their writer's lease](sync-missed-appends-that-outlasted-their-lease.md) | lost data |
| [`fsync` and `close` skipped the stores that were made through an alias](sync-skipped-the-stores-of-an-alias.md) | lost data |
| [`fsync`, `close` and `rename` succeed on a file whose bytes the chains have lost](sync-succeeds-on-a-file-in-doubt.md) | lost data |
| [A synced store was dropped, or mixed into a value that nobody wrote](synced-store-was-dropped-or-mixed.md) | lost data |
| [A checkpoint of 3,000 hosts to one file froze meta, and lost slices](syncs-of-one-file-froze-meta.md) | lost data |
| [`restore table` overlooks servers that were added after the backup](table-restore-overlooks-added-servers.md) | lost data |
| [A read or a failed append made a merge keep old bytes](trim-outranks-a-lost-write.md) | lost data |
| [A truncate just after a punch let older stores overwrite another host's write](truncate-after-a-punch-let-another-writer-in.md) | lost data |
| [A partitioned host's truncate emptied the next lock holder's file](truncate-lands-after-its-lock-was-lost.md) | lost data |
| [A trusted copy commits a write that was fenced, and the merge keeps it](trusted-copy-commits-a-fenced-write.md) | lost data |
| [Two drives that lost a write outvoted the third](two-drives-outvoted-the-third.md) | lost data |
| [A joiner that replaced a hung member was trusted before it had caught up](unfinished-joiner-was-trusted.md) | lost data |
| [An unlock succeeded although a crash had lost the stores to a file that was already unmapped](unlock-misses-stores-lost-in-a-crash.md) | lost data |
| [A failed look at `/proc` made a later part of an append a new call](unreadable-proc-file-changed-a-calls-identity.md) | lost data |
| [An upgrade of a mount hid that a `read` into a mapping had lost its bytes](upgrade-hid-bytes-lost-from-a-mapping.md) | lost data |
| [A volume that was newer than the restored table was erased](volume-newer-than-the-backup-was-erased.md) | lost data |
| [A rename that waited through a restore published a short checkpoint](waiting-rename-is-replayed-on-a-restored-tree.md) | lost data |
| [A rename published a file whose write-back had died in a crash](write-back-lost-in-a-crash-not-reported.md) | lost data |
| [A write-back put zeros over another host's synced bytes](write-back-put-zeros-over-synced-bytes.md) | lost data |
| [A `write` dropped the page that a `read` was filling, and `msync` succeeded](write-dropped-the-page-that-a-read-was-filling.md) | lost data |
| [A write into an unreadable block was acknowledged, and destroyed the block](write-into-unreadable-block-destroyed-it.md) | lost data |
| [While a chain was down, writes were accepted against its room, and then dropped](write-was-dropped-beside-a-chain-that-was-down.md) | lost data |
| [A former holder's write replaced the next holder's, if the lock was in another volume](write-was-sent-again-after-a-lost-lock.md) | lost data |
| [Writers of a shared file that were cut off together lost their unsynced slices](writers-cut-off-together-lost-their-slices.md) | lost data |
| [A full cluster dropped small writes, and appends to sparse files](writes-were-promised-less-room-than-they-took.md) | lost data |
| [An absentee's unfinished write was merged although the chain had begun a later one](absentees-write-was-merged-beneath-a-later-one.md) | wrong answer |
| [A file that was accepted after a restore went back to its old bytes](accepted-file-forgot-its-overwrite.md) | wrong answer |
| [After `catena accept`, a file whose lost bytes give `EIO` can be published](accepted-file-with-lost-bytes-can-be-published.md) | wrong answer |
| [Accepting a restored copy accepts its original too](accepting-a-copy-accepts-its-original.md) | wrong answer |
| [`catena trust --accept-data-loss` also makes volumes go on without their witnesses](accepting-data-loss-dismisses-witnesses.md) | wrong answer |
| [Another host's `cp` changed a running program](another-host-overwrote-a-running-program.md) | wrong answer |
| [An append landed after it had given `EIO`](append-lands-after-its-error.md) | wrong answer |
| [An appender's `fsync` succeeded although another host's appends were lost](appenders-sync-hid-lost-appends.md) | wrong answer |
| [An asynchronous read beside an append can end inside a record](asynchronous-read-ends-inside-a-record.md) | wrong answer |
| [An asynchronous read mixed two versions of a chunk at a remount or a crash](asynchronous-read-was-torn-at-a-takeover.md) | wrong answer |
| [An asynchronous write was taken for part of a later append](asynchronous-write-was-taken-for-a-later-append.md) | wrong answer |
| [A backup misses the open files of a host that is cut off](backup-misses-a-silent-hosts-open-files.md) | wrong answer |
| [A slice of a file that was sized first changed neither `mtime` nor `ctime`](buffered-slice-leaves-the-times-unchanged.md) | wrong answer |
| [A busy host said that a lock was held after its last close](busy-host-kept-a-closed-lock.md) | wrong answer |
| [Bytes that `pread` had just returned lay past the end of the file](bytes-just-read-lay-past-the-end.md) | wrong answer |
| [Python: `cat_ranges` gave compressed bytes with older versions of fsspec](cat-ranges-gave-compressed-bytes.md) | wrong answer |
| [A false end of file after a `pwrite` or a punch beside another host's write](change-missed-the-growth-that-it-followed.md) | wrong answer |
| [`accept` and `fsck` overlooked the lost end of a file that had a write epoch](check-skips-short-chunks-of-written-files.md) | wrong answer |
| [Another host's `chmod` removed a bind mount that covered the file](chmod-removed-a-bind-mount.md) | wrong answer |
| [A host's record that a chunk is not in doubt outlives a restore](cleared-chain-outlives-a-restore.md) | wrong answer |
| [After `catena accept --all`, a closed file that lacks bytes can be renamed with no error](closed-file-with-lost-bytes-can-be-published.md) | wrong answer |
| [`copy_file_range` copied part of one write](copy-had-part-of-a-write.md) | wrong answer |
| [`copy_file_range` tears chunks if its target has ever been mapped](copy-into-a-once-mapped-file-tears-chunks.md) | wrong answer |
| [The copy of a snapshot's chunk escaped the doubt on its original](copy-of-a-frozen-chunk-escaped-a-doubt.md) | wrong answer |
| [One create was applied twice](create-is-applied-twice.md) | wrong answer |
| [An `open` with `O_CREAT` can be given a file that has been removed](creating-open-can-get-a-removed-file.md) | wrong answer |
| [An asynchronous read can have a file's new bytes and its old length](cut-read-mixes-new-bytes-with-an-old-length.md) | wrong answer |
| [After a crash of the mount, a cut read ended where the file never did](cut-read-outlived-its-size-in-a-crash.md) | wrong answer |
| [A dead heir's unfinished write replaced an absentee's merged one](dead-heirs-write-replaced-a-merged-one.md) | wrong answer |
| [A dead host's overwrite changes a file, but not its times](dead-hosts-overwrite-keeps-the-old-times.md) | wrong answer |
| [A drive that was restored twice passed as proven, and served old data](drive-restored-twice-passed-as-proven.md) | wrong answer |
| [A drive that has lost writes, but kept its side files, vouches for those writes](drive-vouches-for-writes-that-it-lost.md) | wrong answer |
| [A scan went on in an etcd that had gone back, and two other wrong assumptions about etcd](etcd-was-misread-in-three-ways.md) | wrong answer |
| [A failed write past the end of a file can appear after a `stat` has missed it](failed-extension-appears-after-a-stat.md) | wrong answer |
| [A long append that fails can leave its first bytes in the log](failed-long-append-leaves-its-first-bytes.md) | wrong answer |
| [After `catena abandon` or a restore, a file with missing chunks can be renamed with no error](file-with-missing-chunks-can-be-published.md) | wrong answer |
| [`FIONREAD` stays too large on a host that was frozen during a truncate](fionread-stays-too-large-after-a-freeze.md) | wrong answer |
| [A free lock was refused while its last holder's host was being remounted](free-lock-was-refused-during-a-remount.md) | wrong answer |
| [A create on a host that was frozen past its lease took effect twice](frozen-host-creates-a-file-twice.md) | wrong answer |
| [fsck found no damage in a file whose lost bytes gave an error](fsck-missed-the-lost-end-of-a-chunk.md) | wrong answer |
| [`walk`, `find` and `du` found nothing in an outage](fsspec-found-nothing-in-an-outage.md) | wrong answer |
| [`pipe` and `cat` ignored their options](fsspec-ignored-options.md) | wrong answer |
| [Loaders read a transaction's uncommitted files](fsspec-listed-uncommitted-files.md) | wrong answer |
| [fsspec moved a directory into its new name, if both names ended with a slash](fsspec-moved-a-directory-into-its-new-name.md) | wrong answer |
| [A record that one host has read can still be past the end of the file on another](growth-seen-on-one-host-is-missed-on-another.md) | wrong answer |
| [A hidden caller's append gave `EINTR` at SIGTERM, and took effect](hidden-append-took-effect-after-eintr.md) | wrong answer |
| [A hidden caller can race with a refusal or a truncate](hidden-caller-races-with-a-refusal-or-a-truncate.md) | wrong answer |
| [A host could cache old bytes just after a rollback](host-can-cache-old-bytes-after-a-rollback.md) | wrong answer |
| [A snapshot that had left a file out looked complete to programs](incomplete-snapshot-looked-complete.md) | wrong answer |
| [Killing a process can leave part of an overwrite that an io_uring worker was submitting](killed-ring-worker-tears-a-chunk.md) | wrong answer |
| [A killed process's write can land in some of its chunks only](killed-shared-write-skips-a-chunk.md) | wrong answer |
| [Killing a process left part of its `write`](killed-writer-left-part-of-a-write.md) | wrong answer |
| [Growth by a writer that was killed was never announced](killed-writers-growth-was-not-announced.md) | wrong answer |
| [A large mapping stays stale for seconds on a host that is cut off](large-mapping-outlives-its-lease.md) | wrong answer |
| [`sendfile` gave bytes past the end of a file after a remount](last-page-was-cached-under-an-inflated-size.md) | wrong answer |
| [A file's creator that waits for a core takes its later size back](late-creator-takes-a-size-back.md) | wrong answer |
| [The last part of a refused append was stored](late-part-of-a-refused-append-was-stored.md) | wrong answer |
| [A server that returned after a restore changed restored files with an unfinished write](late-staged-write-changed-restored-files.md) | wrong answer |
| [After a restore, a late write changed a snapshot](late-write-after-a-restore-changed-a-snapshot.md) | wrong answer |
| [Restoring a later backup gave snapshots with wrong bytes](later-backups-snapshot-had-wrong-bytes.md) | wrong answer |
| [An iterator over a file's lines ended for good](line-iterator-ended-for-good.md) | wrong answer |
| [`link` of an open file gave `ENOENT` after its host had removed another host's links](link-by-descriptor-gave-enoent.md) | wrong answer |
| [A link to an open file gave `ENOENT` although the file had a name](link-of-a-descriptor-failed-after-a-race.md) | wrong answer |
| [`link` of an existing file gives `ENOENT` beside appends and `stat` calls](link-of-a-growing-file-gives-enoent.md) | wrong answer |
| [The lists of damaged files can name intact ones](lists-of-damaged-files-name-intact-ones.md) | wrong answer |
| [`abandon` said that no file was affected when it could not ask a volume](lists-of-files-omitted-a-volume.md) | wrong answer |
| [On a mount with no free descriptor, a lock from the end of a file covers the wrong bytes](lock-from-the-end-without-descriptors.md) | wrong answer |
| [A lock outlived its `close`](lock-outlives-its-close.md) | wrong answer |
| [A shared log skipped records in the middle of one writer's sequence](log-skipped-records.md) | wrong answer |
| [A long asynchronous append was stored out of order](long-append-was-stored-out-of-order.md) | wrong answer |
| [Calls that the kernel split tore chunks and interleaved appends](long-calls-are-split.md) | wrong answer |
| [A long `fsck` erased the record of a loss that came while it ran](long-check-erases-a-later-loss.md) | wrong answer |
| [A read of over 16 MiB ended inside a record](long-python-read-ended-inside-a-record.md) | wrong answer |
| [Lost bytes that only a snapshot had were forgotten](loss-in-a-snapshot-is-forgotten.md) | wrong answer |
| [After a chain resumes from an older copy, lost appends read as zeros](lost-appends-read-as-zeros.md) | wrong answer |
| [A drive that lost a write served an old block that had the same checksum](lost-write-hides-behind-the-same-checksum.md) | wrong answer |
| [`lseek` to the end could give the inflated size](lseek-gave-the-inflated-size.md) | wrong answer |
| [Thousands of modified files kept other mappings stale on a cut-off host](many-drops-overloaded-the-mount.md) | wrong answer |
| [`tar --sparse` archived zeros for a file that was filled through a mapping](mapped-file-showed-no-blocks.md) | wrong answer |
| [A mapping can show bytes that its own host's `read` has already seen changed, while that change is stalled](mapping-lags-behind-a-punch-in-progress.md) | wrong answer |
| [Mappings, `sendfile` and `splice` lagged behind another host's synced write](mapping-lags-behind-another-hosts-write.md) | wrong answer |
| [On Linux 6.6 to 6.12, a mapping could miss its own host's `pwrite`](mapping-misses-its-own-hosts-write-on-older-kernels.md) | wrong answer |
| [A mapping stays stale on a cut-off host whose mount can start no thread](mapping-stays-stale-without-threads.md) | wrong answer |
| [Drives that return after a volume's restore change its files](merge-after-a-restore-changes-restored-files.md) | wrong answer |
| [A merge brings back bytes that were punched after the outage](merge-brings-back-punched-bytes.md) | wrong answer |
| [After a merge, a snapshot's open files keep their old bytes](merge-leaves-snapshot-pages.md) | wrong answer |
| [After a crash or an upgrade, the mount can write to a reader's memory outside its buffers](mount-writes-to-a-readers-memory.md) | wrong answer |
| [A move between volumes can drop a change of owner or of extended attributes](move-between-volumes-drops-a-change-of-owner.md) | wrong answer |
| [A new appender's `fsync` succeeded although earlier appends were lost](new-appenders-sync-hid-lost-appends.md) | wrong answer |
| [An `RWF_NOAPPEND` write is appended](noappend-write-is-appended.md) | wrong answer |
| [A repair took an old block that only had the same checksum](old-block-with-the-same-checksum-was-served.md) | wrong answer |
| [An old copy that is ahead of the other members hides the rollback](old-copy-that-is-ahead-hides-a-rollback.md) | wrong answer |
| [An older release's `catena trust` made a cluster serve old bytes](old-trust-command-vouches-for-drives.md) | wrong answer |
| [A backup by the previous release's command takes every half-written file for a log](older-backup-takes-saves-for-logs.md) | wrong answer |
| [A host's own append lay past a false end of file](overtaken-append-was-hidden-from-its-host.md) | wrong answer |
| [An overwrite that outlasts its lease keeps the old times](overwrite-across-a-lost-lease-keeps-the-old-times.md) | wrong answer |
| [`getcwd` gives `ENOENT` after a rename on its own host](own-rename-beside-a-lookup-breaks-getcwd.md) | wrong answer |
| [A follower's own write kept it from raising the remembered size](own-write-hid-another-hosts-growth.md) | wrong answer |
| [A file's owner counted too few blocks after `fallocate`](owner-counted-too-few-blocks.md) | wrong answer |
| [The host that owned a file ended a call before a size that another host had seen](owner-missed-a-size-that-another-host-had-seen.md) | wrong answer |
| [A writer tells the chain an outdated size, which hides a lost append or a filled gap](owner-names-the-size-at-its-grant.md) | wrong answer |
| [A fenced write landed after a power cut of the fence's only copy](power-cut-hid-a-fence-on-one-copy.md) | wrong answer |
| [Release 0.2.0's `catena trust --accept-data-loss` makes an upgraded cluster serve an old store](previous-trust-dismisses-witnesses.md) | wrong answer |
| [A punch on full drives gave `ENOTCONN`](punch-gave-enotconn-on-full-drives.md) | wrong answer |
| [Punched bytes came back after a crash](punched-bytes-come-back.md) | wrong answer |
| [Python: `for line in file` missed the file's own writes and truncates](python-iteration-missed-the-files-own-changes.md) | wrong answer |
| [Python: `read()` returned contents that the file never had](python-read-returned-contents-that-never-existed.md) | wrong answer |
| [Python: a listing left entries out if its directory was renamed meanwhile](python-scan-of-a-renamed-directory-left-entries-out.md) | wrong answer |
| [Python: threads that iterated over one file lost and repeated lines](python-threads-lost-and-repeated-lines.md) | wrong answer |
| [Python: a read into a mapping of the bytes that it read shifted them twice](read-into-a-mapping-of-its-own-bytes-shifted-them.md) | wrong answer |
| [A sync in a read-only container clears another user's record of lost writes](read-only-bind-mount-clears-a-loss.md) | wrong answer |
| [A read-only mapping gives old bytes for ever after an orderly stop of its mount](read-only-mapping-outlives-its-mount.md) | wrong answer |
| [A read that races the end of a doubt gives old bytes, and its host caches them](read-races-the-end-of-a-doubt.md) | wrong answer |
| [A refusal made an append of a repeated `RWF_NOAPPEND` write](refusal-made-an-append-of-a-noappend-write.md) | wrong answer |
| [A hidden caller's long asynchronous append gives `EINTR` and leaves a part behind](refused-long-append-leaves-a-part.md) | wrong answer |
| [A shared write that gave `ENOSPC` could have stored one of its chunks](refused-shared-write-stores-a-part.md) | wrong answer |
| [A firewall's rejection counted as proof that a server had stopped](rejected-connection-counts-as-a-stopped-server.md) | wrong answer |
| [A FIFO that another host renames becomes a second FIFO](renamed-fifo-becomes-a-second-fifo.md) | wrong answer |
| [A renamed kernel function would have misled the mount about its callers](renamed-kernel-function-would-mislead-the-mount.md) | wrong answer |
| [A repair took a block of a write that the chain had gone on without](repair-took-a-block-of-a-dropped-write.md) | wrong answer |
| [A restart of the storage servers ends a doubt, and old bytes are read](restart-ends-a-doubt.md) | wrong answer |
| [A restore forgot that an accepted file lacked its end](restore-forgets-an-accepted-loss.md) | wrong answer |
| [After a restore, a rename publishes a file that was half written at the backup](restore-forgets-unsynced-writers.md) | wrong answer |
| [`catena restore volume` lists a grafted volume's damaged files under other files' paths](restore-lists-paths-without-their-volume.md) | wrong answer |
| [A restore did not notice a truncation once the file had grown again](restore-misses-a-truncation-that-was-written-over.md) | wrong answer |
| [A file that a restore had put in doubt could be read just afterwards](restore-returns-before-its-doubts-are-known.md) | wrong answer |
| [After a restore, a file that was half written at the backup syncs cleanly](restore-vouches-for-a-half-written-file.md) | wrong answer |
| [A copy that `snapshot restore` made is never in doubt once its original has gone](restored-copy-escapes-doubt.md) | wrong answer |
| [A restored drive brought back a write that had failed](restored-drive-brings-back-a-failed-write.md) | wrong answer |
| [A restored chain table trusted a drive that was reopened while the table was lost](restored-table-trusted-a-reopened-drive.md) | wrong answer |
| [A host that returns from a partition can miss the growth by a silent writer](returning-follower-misses-a-silent-writers-growth.md) | wrong answer |
| [A writer that came back made a sound file's rename fail](returning-writer-spoiled-a-rewritten-file.md) | wrong answer |
| [Many descriptors or mappings made a pause late, and stopped the mount](search-for-a-pause-had-no-bound.md) | wrong answer |
| [`lseek` to the end gave the size from before another host's truncate](seek-to-the-end-gave-an-old-size.md) | wrong answer |
| [A size that another host had seen disappeared](seen-size-disappears.md) | wrong answer |
| [`sendfile` and `splice` gave zeros past the end with no second caller](sendfile-gave-zeros-with-no-second-caller.md) | wrong answer |
| [`sendfile` gave zeros past the end, beside a page fault and a punch](sendfile-gives-zeros-beside-a-fault-and-a-punch.md) | wrong answer |
| [`sendfile` and `splice` give zeros past the end of a file](sendfile-gives-zeros-past-the-end.md) | wrong answer |
| [`sendfile` gave a modified page's old bytes while the serving process was frozen](sendfile-takes-a-modified-page-of-a-frozen-mount.md) | wrong answer |
| [Overwrites of a shared file changed neither `mtime` nor `ctime`](shared-overwrites-leave-the-times-unchanged.md) | wrong answer |
| [An asynchronous read could end early behind a starved caller, or after its host's own snapshot](size-lags-behind-a-starved-caller-or-a-snapshot.md) | wrong answer |
| [The size of another host's slice outlasted this host's truncate](size-of-a-slice-undid-a-truncate.md) | wrong answer |
| [The remembered size was raised before a starved truncate had lowered it](size-raised-before-a-starved-truncate.md) | wrong answer |
| [A write to a slice returned before its new size was announced](slice-returned-before-its-announcement.md) | wrong answer |
| [An append that outlasted its lease was not announced to a new follower](slow-append-was-not-announced.md) | wrong answer |
| [A slow raise of the remembered size could hide a smaller size that the kernel had learned since](slow-raise-hid-a-smaller-size.md) | wrong answer |
| [A snapshot in which a file gives `EIO` counts as complete](snapshot-of-a-file-in-doubt-counts-as-complete.md) | wrong answer |
| [`splice` ended early after another host's truncate had returned](splice-ended-early-after-a-truncate.md) | wrong answer |
| [A read of over 16 MiB that reaches a bad chunk returns a short count](split-read-hides-a-later-error.md) | wrong answer |
| [A supervisor that was short of cores paused a frozen mount's mappers too late](starved-supervisor-paused-too-late.md) | wrong answer |
| [`stat` ignored preallocated space, so `rsync` left files a byte too long](stat-ignored-preallocated-space.md) | wrong answer |
| [`stat` reports the present time while a host may be buffering a slice](stat-invents-the-times-of-a-sliced-file.md) | wrong answer |
| [A `stat` gave the old size while a growing truncate's caller waited for a core](stat-misses-an-answered-truncate.md) | wrong answer |
| [`stat` showed a size in the middle of a write](stat-shows-a-size-inside-a-write.md) | wrong answer |
| [The status says healthy during an outage, and overstates the free space](status-understates-trouble.md) | wrong answer |
| [A store past the end of a file survived its growth](store-past-the-end-survives-growth.md) | wrong answer |
| [After a crash, a stored append returned a short count](stored-append-returned-a-short-count.md) | wrong answer |
| [A flipped bit on one member of etcd changes metadata silently](stored-metadata-has-no-checksum.md) | wrong answer |
| [An asynchronous read can end inside a record that is appended after its submission](submitted-read-ends-inside-a-record.md) | wrong answer |
| [After `catena trust`, a synced overwrite read as its old bytes](synced-overwrite-read-as-old-bytes-after-trust.md) | wrong answer |
| [`syncfs` succeeds on a file that lacks bytes, once another host has read it](syncfs-misses-a-recalled-file.md) | wrong answer |
| [`restore table` misses writes made after `min-copies` was lowered](table-restore-assumes-the-old-min-copies.md) | wrong answer |
| [A truncate could be answered with the old size](truncate-answered-with-the-old-size.md) | wrong answer |
| [Two mappings of one file on one host disagreed](two-mappings-on-one-host-disagree.md) | wrong answer |
| [An heir that had yet to be compared replaced an absentee's merged write](uncompared-heir-replaced-a-merged-write.md) | wrong answer |
| [An unreadable block was read as zeros, if its data had their checksum](unreadable-block-was-read-as-zeros.md) | wrong answer |
| [A split call that the mount cannot see is atomic only request by request](unseen-calls-are-split.md) | wrong answer |
| [One misdirected write in an index gave old bytes](unverified-index-pages-were-believed.md) | wrong answer |
| [A volume can be grafted twice, which moves working directories](volume-can-be-grafted-twice.md) | wrong answer |
| [An inspected caller's `RWF_NOAPPEND` write was appended if its thread kept waking](waking-thread-passed-for-an-appender.md) | wrong answer |
| [An asynchronous write that a truncate had overtaken lay past the end of the file](write-beside-a-truncate-lay-past-the-end.md) | wrong answer |
| [A write hid the loss of a file's last chunk, and an append to it was dropped](write-hides-a-lost-last-chunk.md) | wrong answer |
| [A write lands after a restore has surveyed the chunks](write-lands-after-a-restores-survey.md) | wrong answer |
| [A write gave `EINTR` at SIGTERM, and took effect](write-takes-effect-after-eintr-at-sigterm.md) | wrong answer |
| [A writer was not told of a restore](writer-was-not-told-of-a-restore.md) | wrong answer |
| [`tar --sparse` on another host archived zeros](written-file-shows-no-blocks.md) | wrong answer |
| [After a `ZERO_RANGE` that grows a sparse file, its host reports too few blocks](zero-range-leaves-a-low-block-count.md) | wrong answer |
| [One client can claim every volume's room](client-can-claim-all-the-room.md) | security |
| [A client that uses up a server's descriptors cannot be revoked](connections-defeat-revocation.md) | security |
| [Root in a container posed as a supervisor](container-posed-as-a-supervisor.md) | security |
| [A user's deep tree makes `status` stall meta and take memory without bound](deep-tree-makes-status-exhaust-meta.md) | security |
| [A client with no right to a volume could stop it for an hour](expired-guest-stopped-a-volume.md) | security |
| [A former owner could still `chmod`](former-owner-could-still-chmod.md) | security |
| [A client with no right to a volume blocks its writers for ever](guest-blocks-a-writer-for-ever.md) | security |
| [A limited client filled a server's memory with errors and unread replies](guest-filled-a-servers-memory.md) | security |
| [A guest filled meta's memory with claims and notices](guest-filled-meta-with-claims-and-notices.md) | security |
| [A reader that kept following a file anew held up a change of its size for ever](guest-followed-anew-for-ever.md) | security |
| [A client that may only read could hold up a growing write for ever](guest-held-up-a-growing-write.md) | security |
| [A client with no right to a volume pins its deleted files, and learns which inodes exist](guest-pins-deleted-files.md) | security |
| [One guest takes all of a volume's sessions for guests, and holds without limit](guest-takes-all-sessions.md) | security |
| [A client that may only read can delay an append for 31 s](guests-second-session-doubles-a-writers-wait.md) | security |
| [A user's mappings could fill the mount's memory](inspection-filled-the-mounts-memory.md) | security |
| [One volume's writer could fill every drive](limited-clients-and-containers-are-trusted-too-far.md) | security |
| [One volume's writer could fill the drives' indexes, whatever its quota](limited-writer-filled-the-indexes.md) | security |
| [A user's link steered root's `snapshot restore` into another user's files](link-steered-roots-snapshot-restore.md) | security |
| [A made-up layout aborts `fsck`, and its deletions outlast revocation](made-up-layout-harms-the-cluster.md) | security |
| [A directory's old mode is used just after `chmod` has returned](old-mode-is-used-after-chmod.md) | security |
| [One user takes all of a volume's snapshots](one-user-takes-all-snapshots.md) | security |
| [A user's unfinished listings fill a mount's memory](open-listings-fill-the-mounts-memory.md) | security |
| [Python: a move between volumes let other users open a private file's copy](python-move-exposed-a-private-file.md) | security |
| [A reader of truncated files could fail a snapshot, and hold up its tree's writers for 30 s](reader-failed-a-snapshot.md) | security |
| [`catena remount --all` handed an ordinary user any file](remount-handed-a-user-any-file.md) | security |
| [Root with fewer capabilities than the supervisor can run `catena remount`](remount-needs-only-one-capability.md) | security |
| [`catena credentials revoke` accepted a mistyped ID without a word](revoke-accepted-a-mistyped-id.md) | security |
| [A rollback to 01a14f72 makes a read-only mount writable](rollback-makes-a-read-only-mount-writable.md) | security |
| [A server's credentials could not be revoked](server-credentials-could-not-be-revoked.md) | security |
| [One read-only client takes all of a storage server's threads](slow-lanes-take-all-of-a-servers-threads.md) | security |
| [A directory's snapshots are listed without read permission](snapshots-are-listed-without-read-permission.md) | security |
| [A user who starved her own thread could take all of a mount's threads](starved-caller-took-all-the-threads.md) | security |
| [A truncate hid another host's `chmod`](truncate-hid-another-hosts-chmod.md) | security |
| [832 bytes from another volume's client hang a volume's appends](unsent-frames-hang-a-volumes-appends.md) | security |
| [A user could keep `catena remount` from the supervisor](user-keeps-remount-from-the-supervisor.md) | security |
| [An ordinary user hung the mount for everyone](users-memory-hung-the-mount.md) | security |
| [A write left the set-ID bits that another host had set](write-leaves-set-id-bits-from-another-host.md) | security |
| [A write undid another host's `chmod`](write-undid-another-hosts-chmod.md) | security |
| [A hostile writer could have its volume's store refused as an old copy](writer-can-have-its-volumes-store-refused.md) | security |
| [One volume's writer could graft another volume into its own](writer-grafted-a-volume-outside-its-scope.md) | security |
| [The process aborted when it could not start a thread](abort-when-no-thread-starts.md) | hang or crash |
| [Another cluster's manager took the store's term](another-clusters-manager-took-the-term.md) | hang or crash |
| [Appends started again for ever while one server was out of reach](appends-started-again-for-ever.md) | hang or crash |
| [An asynchronous overwrite, a truncate and a page fault hang a file](asynchronous-write-truncate-and-fault-deadlock.md) | hang or crash |
| [A host that kept writing a file starved another host's rename of it](busy-writer-starved-a-rename.md) | hang |
| [A program whose name is not ASCII could not be killed during an outage](caller-with-a-cut-name-could-not-be-killed.md) | hang or crash |
| [A read waited for ever after the manager had used a chain's versions twice](chain-versions-were-used-twice.md) | hang or crash |
| [After a power cut, a chain with two full drives never serves again](chain-with-two-full-drives-never-resumes.md) | hang or crash |
| [After a power cut, chains waited for a drive that could never open](chains-waited-for-a-damaged-drive.md) | hang or crash |
| [A volume stalled for good when its new witnesses were destroyed as they took over](change-of-witnesses-never-ended.md) | hang or crash |
| [A `chmod` beside stores to a mapping stalled the file for 20 s](chmod-beside-stores-stalled-a-file.md) | hang or crash |
| [A `chown` hung for 30 s beside another host's growing write](chown-hung-beside-a-growing-write.md) | hang |
| [Closes, unlocks and truncates wait while their mount has no free descriptor](close-waits-for-a-free-descriptor.md) | hang |
| [`SIGQUIT` and `SIGABRT` did not end a call that waited for the cluster](core-signals-did-not-end-a-wait.md) | hang or crash |
| [One corrupt block and a power cut blocked a chain for ever](corrupt-block-and-power-cut-blocked-a-chain.md) | hang or crash |
| [One corrupt block and a rejoin blocked a chunk for ever](corrupt-block-and-rejoin-blocked-a-chunk.md) | hang or crash |
| [During an upgrade, one corrupt block hung a chunk's writes and the upgrade](corrupt-block-hung-writes-during-an-upgrade.md) | hang or crash |
| [If the recovery table had ever been full, the next crash ended the mount](crash-after-a-full-recovery-table-ends-the-mount.md) | hang or crash |
| [A mount that kept crashing held up other hosts' writes that extended its files](crash-loop-holds-up-other-hosts-writes.md) | hang or crash |
| [Ctrl-C crashed a process in which another thread had called `os.system`](ctrl-c-crashed-after-os-system.md) | hang or crash |
| [A current etcd was never compacted, filled up, and stopped the cluster](current-etcd-was-never-compacted.md) | hang or crash |
| [One witness with a damaged record stops a volume](damaged-witness-stops-a-volume.md) | hang or crash |
| [A host that died in a large append blocked another host's writes without limit](dead-appender-blocked-writes.md) | hang or crash |
| [A dead serving process kept the metrics port](dead-process-keeps-the-metrics-port.md) | hang or crash |
| [A volume that was down blocked the directory that it is grafted in](down-volume-blocks-its-parent-directory.md) | hang or crash |
| [After `catena restore table`, a drive with a leftover copy could not be drained](drain-never-ends-after-a-table-restore.md) | hang or crash |
| [`drain --wait` never returns for a server with a failed drive](drain-waits-for-a-failed-drive.md) | hang or crash |
| [A drive on a full file system did not reopen](drive-on-a-full-file-system-did-not-reopen.md) | hang or crash |
| [etcd 3.5 did not start with Catena's settings](etcd-3-5-did-not-start.md) | hang or crash |
| [An exit hung if a finaliser closed a file that a daemon thread was using](exit-hung-beside-a-daemon-thread.md) | hang or crash |
| [Replacing expired credentials made every meta server exit](expired-credentials-stopped-every-meta-server.md) | hang or crash |
| [A killed or failed write that extended a shared file blocked it on every host](failed-extending-write-blocked-shared-file.md) | hang or crash |
| [Python: loaders hung for good after an outage](failed-read-proxy-never-ends.md) | hang or crash |
| [Backups that kept failing stopped a volume's limited writers](failing-backups-stopped-limited-writers.md) | hang or crash |
| [SIGTERM did not end a waiting call after any other signal, or after a pause](fatal-signal-did-not-end-a-wait-after-another.md) | hang |
| [Following another host's move could leave the recovery table incomplete](followed-move-left-the-recovery-table-incomplete.md) | hang or crash |
| [A slice of a followed file waited for the drives](followed-slice-waited-for-the-drives.md) | hang |
| [A checkpoint to one file hung on every host when the cluster filled up](full-cluster-hung-shared-checkpoint.md) | hang or crash |
| [A mount's guard could abort another file system, or be kept from its work](guard-aborted-another-file-system.md) | hang or crash |
| [A hidden caller's `ftruncate` of a mapped file waited a minute](hidden-truncate-waited-for-a-drop.md) | hang |
| [After a power cut, one hung drive blocks its chains, and no command helps](hung-drive-blocks-recovery-from-a-power-cut.md) | hang or crash |
| [A drive that hung while it was opened stopped its server's heartbeat](hung-drive-stopped-its-servers-heartbeat.md) | hang or crash |
| [A chain's only member lost its heirs although its drive hung](hung-member-lost-its-heirs.md) | hang or crash |
| [`F_SETLKW` gives `EINTR`, and its process has the lock](interrupted-lock-is-kept.md) | hang or crash |
| [Killing a mount while it followed a directory's move hung its callers](killed-mount-hangs-while-it-follows-a-move.md) | hang or crash |
| [A killed write waited for its host's other writes](killed-write-waited-for-its-hosts-other-writes.md) | hang or crash |
| [A large failure can abort every manager in turn](large-batch-aborts-each-manager.md) | hang or crash |
| [Two hosts' large writes and write-backs waited for each other](large-writes-and-write-backs-deadlocked.md) | hang or crash |
| [A load from a mapping never ended while commits were slow and other hosts wrote the file](late-grants-starved-a-mapped-read.md) | hang or crash |
| [A loader got `SIGBUS` from a finished file during an outage of meta](loader-gets-sigbus-in-an-outage-of-meta.md) | hang or crash |
| [One failed write to a log of 3,000 hosts stopped the whole volume](log-of-thousands-of-hosts-overloads-meta.md) | hang or crash |
| [A log without pages aborted the server](log-without-pages-aborted-the-server.md) | hang or crash |
| [One logged write to a damaged page closes the whole of a last copy](logged-write-prevents-a-salvage.md) | hang or crash |
| [On a busy machine, a queue of 2,000 waiters for a lock all but stopped](long-lock-queue-stops-moving.md) | hang or crash |
| [After a restore, a manager on the old etcd is not refused](manager-on-the-old-store-leads-for-ever.md) | hang or crash |
| [Writes waited without limit when over a quarter of the drives hung](many-hung-drives-stall-writes.md) | hang or crash |
| [Meta never loaded its log, or committed a large batch, over a narrow link](meta-loads-slowly-over-a-narrow-link.md) | hang or crash |
| [During an upgrade, meta waited 5 s for storage servers that were up](meta-waited-for-servers-of-the-previous-release.md) | hang or crash |
| [After a power cut, meta waited for servers and drives that were lost long before](meta-waited-for-witnesses-lost-long-ago.md) | hang or crash |
| [`mmap` and `pwrite` of one file in two threads deadlock](mmap-and-pwrite-deadlock.md) | hang or crash |
| [A mount ends if its serving process is killed while its credentials are expired](mount-ends-if-killed-with-expired-credentials.md) | hang or crash |
| [A mount hangs if its log does not drain](mount-hangs-behind-its-log.md) | hang or crash |
| [Chains wait for a damaged drive that has moved to another server](moved-damaged-drive-is-not-recognised.md) | hang or crash |
| [Moving a drive, as documented, locks out the server that gets it](moved-drive-locks-out-its-new-server.md) | hang or crash |
| [One `msync` blocked other files' page faults and lock releases](msync-blocks-other-files.md) | hang or crash |
| [A meta leader with a narrow link to etcd kept its term, and changes stalled](narrow-link-to-etcd-stalls-changes.md) | hang or crash |
| [Mappings and backups failed in a cluster that was half upgraded](new-requests-failed-in-a-half-upgraded-cluster.md) | hang or crash |
| [Once a job has used the package, SIGTERM does not end its wait on a mount](package-keeps-sigterm-from-ending-a-wait.md) | hang |
| [A page read and a lowering of the size waited for each other](page-read-and-lowering-waited-for-each-other.md) | hang or crash |
| [Another host's page reads starved a write that extended the file](page-reads-starved-a-growing-write.md) | hang or crash |
| [A panic could hang the mount for good](panic-hangs-the-mount.md) | hang or crash |
| [A copy of part of an idle file gave `EINTR` for ever](partial-copy-was-refused-for-ever.md) | hang or crash |
| [After its writer had paused, a slice of a followed file waited for the drives](paused-slice-waited-for-the-drives.md) | hang |
| [With conda's Python, the read proxy takes minutes to start](proxy-starts-slowly-without-close-range.md) | hang |
| [A punch hung on a host that had lost the storage servers](punch-hung-without-storage-servers.md) | hang |
| [A punch, a store and another host's read hung a file](punch-waited-for-a-write-back-behind-a-recall.md) | hang or crash |
| [A punch with another file's handle made the mount panic](punch-with-another-files-handle-panicked.md) | hang or crash |
| [Python: a buffer in the file's own mapping deadlocked](python-buffer-in-the-files-own-mapping-deadlocked.md) | hang or crash |
| [Python: a forked child could hang in its first read](python-child-hung-in-its-first-read.md) | hang or crash |
| [Python: `put` never returned if its source became shorter](python-put-of-a-shrinking-file-hung.md) | hang or crash |
| [Python: a program ran on during `os._exit`, and could hang there](python-runs-on-during-os-exit.md) | hang |
| [Read-ahead blocks a drop of pages, and so every page fault](read-ahead-blocks-a-drop-of-pages.md) | hang |
| [A read into shared memory that is full never returns](read-into-full-shared-memory-never-returns.md) | hang or crash |
| [Python: a read into the file's own mapping never ended](read-into-the-files-own-mapping-never-ended.md) | hang or crash |
| [After `mount -o remount,ro`, a file that another host shortens cannot be read](read-only-remount-breaks-shortened-files.md) | hang or crash |
| [A read never returned while other hosts stored to a mapping of its file](read-starves-beside-mapped-stores.md) | hang or crash |
| [A read waited behind a dead chain that it did not need](read-waits-behind-a-dead-chain.md) | hang or crash |
| [Many readers of a long log could depose each meta leader in turn](readers-of-a-long-log-deposed-meta.md) | hang or crash |
| [A snapshot's barrier let readers starve a write](readers-overtook-a-write-at-a-barrier.md) | hang or crash |
| [A refused `drive remove` has removed the drive](refused-drive-remove-removes-the-drive.md) | hang or crash |
| [Relayed writes stopped for good when a chain's head changed](relay-with-old-chain-table.md) | hang or crash |
| [`catena remount` hung a mount that its program was stored on](remount-hangs-the-mount-that-holds-its-program.md) | hang or crash |
| [Renaming a directory of millions of files could stop its volume](rename-of-a-large-directory-stops-its-volume.md) | hang |
| [A remount succeeds although the new process cannot serve](replacement-is-not-checked-before-it-serves.md) | hang or crash |
| [Replacing a fragmented file deposed every meta leader in turn](replacing-a-fragmented-file-deposed-every-leader.md) | hang |
| [After its member restarted, writes to a chain on full drives waited instead of failing](restart-made-writes-to-a-full-chain-wait.md) | hang or crash |
| [A restarted meta server did not stand by while chains were unproven](restarted-meta-did-not-stand-by.md) | hang |
| [`restore table` never hears a server that has a failed drive](restore-table-ignores-a-server-with-a-failed-drive.md) | hang or crash |
| [Rolling a mount back hung its host, and the writers of the files that it was reading](rolled-back-mount-hung-on-a-size-notice.md) | hang |
| [The scrubber took a zeroed index sector for unwritten](scrubber-takes-a-zeroed-index-sector-for-unwritten.md) | hang or crash |
| [A search for the files on lost chains stalled meta](search-for-lost-files-stalled-meta.md) | hang or crash |
| [`sendfile` of a file's last page could give `EINTR` for ever](sendfile-of-the-last-page-never-ended.md) | hang or crash |
| [A log that decoded but made no sense stopped each meta leader in turn](senseless-log-stops-each-meta-leader.md) | hang or crash |
| [A server that listened on IPv6 could not reach etcd on IPv4](server-on-ipv6-could-not-reach-etcd.md) | hang or crash |
| [A passing error at boot stops a server for good](server-stays-down-after-a-late-address.md) | hang or crash |
| [Thousands of shared locks on one file stalled its volume](shared-locks-of-a-crowd-stalled-the-volume.md) | hang or crash |
| [Shared locks starve an exclusive one](shared-locks-starve-an-exclusive-one.md) | hang |
| [A server's death kills a Python job that does not ignore `SIGPIPE`](sigpipe-kills-a-job-when-a-server-dies.md) | hang or crash |
| [A slow link from a leader to etcd left no leader](slow-link-to-etcd-left-no-leader.md) | hang or crash |
| [A slow read of a shared file never returned](slow-read-of-shared-file-never-returned.md) | hang or crash |
| [After a stall of 2 s, every call scanned all write leases, which kept meta stalled](stall-made-every-call-scan-all-write-leases.md) | hang or crash |
| [A stalled long write held other hosts' appends back without limit](stalled-long-write-holds-appends-back.md) | hang or crash |
| [One stalled range lease blocked all of a host's recalls](stalled-range-used-up-recall-threads.md) | hang or crash |
| [A stalled snapshot held up the snapshots of all other trees](stalled-snapshot-held-up-other-trees.md) | hang or crash |
| [While 512 of a host's calls waited, its `stat` of other files hung](stat-hangs-behind-a-hosts-waiting-calls.md) | hang or crash |
| [Stopping a detached mount unmounted the next one on its directory](stopping-a-detached-mount-unmounts-the-next.md) | hang or crash |
| [A store and a `pwrite` on one healthy host made the file give `EIO`](store-beside-a-pwrite-gives-eio.md) | hang or crash |
| [A manager that answered nobody kept its term](stuck-manager-kept-its-term.md) | hang or crash |
| [A loop of `syncfs` calls kept a page read from ending](syncfs-loop-starved-a-page-read.md) | hang or crash |
| [Threads that kept syncing a file starved its writer](syncing-threads-starved-a-write.md) | hang or crash |
| [A pause went on stopping threads after its end, even those of other programs](tracer-outlived-its-pause.md) | hang or crash |
| [A truncate and a slow page read waited for each other](truncate-waited-for-a-slow-page-read.md) | hang or crash |
| [Truncated bytes evaded the quota, and could stop a volume's writers for ever](truncated-bytes-evade-the-quota.md) | hang or crash |
| [On older kernels, unmounting during an outage could hang the supervisor](unmount-in-an-outage-hangs-on-older-kernels.md) | hang or crash |
| [Loaders that waited for one volume stopped all reads through the proxy](waiting-loaders-used-up-the-read-proxy.md) | hang or crash |
| [A write-back at the largest offset overflowed](write-back-at-the-largest-offset-overflowed.md) | hang or crash |
| [The write budgets deadlock after a head restarts](write-budgets-deadlock.md) | hang or crash |
| [A write waited 20 s for another host's stores](write-waited-for-another-hosts-stores.md) | hang |
| [Writes to a mapped file that another host renamed deadlocked the mount](writes-to-a-renamed-mapped-file-deadlock.md) | hang or crash |
| [One zeroed sector of its index made the whole of a last copy unreadable](zeroed-index-sector-closed-a-last-copy.md) | hang or crash |
| [Python: every forked worker failed under conda's Python](forked-workers-failed-under-condas-python.md) | crash |
| [A standby that had been frozen started a second serving process](frozen-standby-started-a-second-serving-process.md) | crash |
| [A killed supervisor failed every job on its host](killed-supervisor-failed-its-hosts-jobs.md) | crash |
| [A supervisor that was killed during `catena remount` ended the mount](supervisor-killed-in-a-handover-ended-the-mount.md) | crash |
| [A supervisor that was killed while it restarted a serving process ended the mount](supervisor-killed-in-a-restart-ended-the-mount.md) | crash |
| [A table that is lost just after `catena abandon` is restored with the chains awaited again](abandon-returns-before-the-drives-know.md) | broken promise |
| [`catena accept --path` says that nothing below a graft is in doubt](accept-misreads-a-path-below-a-graft.md) | broken promise |
| [The rename of an accepted file gives `EIO` although its missing bytes have returned](accepted-file-is-refused-after-its-bytes-return.md) | broken promise |
| [The append after the one that reports a lost lease fails too](append-fails-again-after-the-report.md) | broken promise |
| [An asynchronous overwrite gives `EINTR` after a remount](asynchronous-overwrite-is-refused-after-a-remount.md) | broken promise |
| [A backup replaces the symbolic link or FIFO that it is sent to](backup-replaces-a-link.md) | broken promise |
| [A bad sector ended a drive's log, and the server said nothing](bad-sector-ended-the-log-in-silence.md) | broken promise |
| [Python: fsspec's block cache could not open a file](block-cache-could-not-open-files.md) | broken promise |
| [On a busy host, a valid append gave `EINTR`](busy-host-refused-valid-writes.md) | broken promise |
| [Chaos rejected an upgrade that another fault had held up](chaos-rejected-a-held-up-upgrade.md) | broken promise |
| [Chaos rejected a store that other hosts saw only after its `msync`](chaos-saw-a-store-late-on-another-host.md) | broken promise |
| [The random fault test failed on two errors that the documents require](chaos-took-documented-errors-for-violations.md) | faulty test |
| [A host's checkpoint crowded appends out of a slow network](checkpoint-crowds-out-appends.md) | broken promise |
| [Checks excused wrong answers, or skipped themselves](checks-excused-wrong-answers.md) | broken promise |
| [CI never ran the Python package's tests or the confined mounts'](ci-skipped-python-and-confined-mounts.md) | broken promise |
| [Closing an unpickled client broke the process's fsspec files](closing-an-unpickled-client-breaks-open-files.md) | broken promise |
| [One corrupt copy gives `EIO` while the other two servers restart](corrupt-copy-gives-eio-while-good-ones-restart.md) | broken promise |
| [A crash during `open` leaves the file busy](crash-during-open-leaves-a-handle.md) | broken promise |
| [A mount that crashes while the managers are down loses its locks](crash-without-managers-loses-locks.md) | broken promise |
| [Creating a file gives `ENOSPC` although small writes would fit](create-is-refused-after-space-was-freed.md) | broken promise |
| [A lost block could not be overwritten after a truncate into it](cut-lost-block-cannot-be-overwritten.md) | broken promise |
| [One damaged file blocked the restore of a whole snapshot](damaged-file-blocks-a-snapshots-restore.md) | broken promise |
| [A drive with a damaged index could be reported as failed](damaged-index-was-reported-as-failed.md) | other |
| [A dead appender made a log's writers wait for the drives for an hour](dead-appender-slowed-a-log-for-an-hour.md) | broken promise |
| [A dead host failed the syncs of a log's other writers, and of files that had lost nothing](dead-host-failed-unrelated-syncs.md) | broken promise |
| [One dead host stops a snapshot schedule for an hour](dead-host-stops-a-schedule.md) | broken promise |
| [A shared log gave `EBUSY` after one of its writers had died](dead-hosts-log-gives-ebusy.md) | broken promise |
| [A dead host's slices keep their room](dead-hosts-slices-keep-their-room.md) | broken promise |
| [A dead host that had only loaded from a writable mapping made the file unreadable](dead-reader-of-a-writable-mapping-counts-as-a-loss.md) | needless error |
| [A direct append through io_uring was refused if its process also used `io_submit`](direct-ring-append-was-refused.md) | broken promise |
| [`catena doctor` passes revoked credentials](doctor-passes-revoked-credentials.md) | broken promise |
| [`..` gave `ESTALE` while another host kept moving the directory](dot-dot-failed-beside-moves.md) | broken promise |
| [Files stay in doubt although every missing drive has returned](doubt-outlasts-the-return-of-every-drive.md) | broken promise |
| [Writers of a volume that was down stopped large writes to the others](down-volume-held-the-memory-for-writes.md) | broken promise |
| [A drain counts dead drives as failure domains](drain-counts-dead-drives.md) | broken promise |
| [A corrupt staged write is dropped with no alert](dropped-orphan-raises-no-alert.md) | broken promise |
| [A snapshot from before a loss is in doubt](early-snapshot-is-needlessly-in-doubt.md) | broken promise |
| [etcd is refused after its recovery from a current member that had crashed](etcd-recovered-from-a-crashed-member-is-refused.md) | broken promise |
| [A failed sweep kept a dead writer's chunks for five minutes](failed-sweep-kept-a-dead-writers-chunks.md) | broken promise |
| [A meta failover forgets the promised room](failover-forgets-promised-room.md) | broken promise |
| [Each meta failover restarted the wait for a dead host](failover-restarts-the-wait-for-a-dead-host.md) | broken promise |
| [After a chain is abandoned, each meta failover kept more snapshots](failovers-pin-snapshots-after-a-loss.md) | other |
| [`fallocate` on a set-ID file gave `ESTALE` after a crash in a partition](fallocate-gave-estale-after-a-crash.md) | needless error |
| [`fallocate` promises space that does not exist](fallocate-reserves-nothing.md) | broken promise |
| [Finalising gave up before the drives knew the new level](finalising-gave-up-before-the-drives-knew.md) | needless error |
| [A container that has ended keeps the space of files that its read proxy had read](finished-container-keeps-deleted-files.md) | broken promise |
| [Adding another cluster's drive takes the server out of service](foreign-drive-takes-its-server-out.md) | broken promise |
| [`catena forget` said that chains were being rebuilt, while they waited for `catena trust`](forget-hid-that-chains-wait.md) | broken promise |
| [Writes were refused while a drive gave space back to its file system](free-space-dipped-during-a-punch.md) | broken promise |
| [`fsck` misses a snapshot's file that has lost its end](fsck-misses-a-lost-end-in-a-snapshot.md) | broken promise |
| [Python: a transaction locked a file's group out](fsspec-transaction-locked-out-the-group.md) | other |
| [A graft silently ended the snapshot schedule above it](graft-ended-a-snapshot-schedule.md) | broken promise |
| [A graft is renamed with its parent](graft-moves-with-its-parent.md) | broken promise |
| [The guard left a mount whose supervisor was killed during an upgrade](guard-left-a-mount-that-was-being-upgraded.md) | broken promise |
| [An append gave `EINTR` after an upgrade on a busy host](handover-cut-the-supervisors-deadline.md) | needless error |
| [An upgrade of a busy mount waited for the mount's own request](handover-waited-for-its-own-request.md) | broken promise |
| [An upgrade with many open files failed appends, and killed jobs](healthy-successor-was-taken-for-dead.md) | broken promise |
| [Hedged writes took the room of a preallocation](hedges-took-promised-room.md) | broken promise |
| [A chain dropped its heirs before the spare had its copy](heirs-were-dropped-before-a-spare-had-its-copy.md) | broken promise |
| [A hidden caller's second truncate within a second failed](hidden-caller-cannot-truncate-twice.md) | broken promise |
| [A shared lock from before an upgrade counts as exclusive](inherited-shared-lock-counts-as-exclusive.md) | broken promise |
| [After a crash, a snapshot's open file could not be opened again](inherited-view-cannot-be-opened-again.md) | broken promise |
| [A meta leader that was cut off for five minutes took healthy hosts' leases](isolated-meta-took-healthy-hosts-leases.md) | broken promise |
| [A joiner that restarted forgot a block that it knew to be lost](joiner-forgot-a-lost-edge-block.md) | broken promise |
| [A joiner gave up when a write met a slow background copy](joiner-gave-up-for-a-background-copy.md) | broken promise |
| [A killed Python job keeps the space of files that it had closed](killed-job-keeps-deleted-files.md) | broken promise |
| [A write that was killed at a meta failover failed its host's other descriptors](killed-write-at-a-failover-failed-other-descriptors.md) | broken promise |
| [A lab could record a mount's supervisor as its serving process](lab-overwrote-a-mounts-process-id.md) | faulty test |
| [The last drop of mapped pages made an upgrade stop all calls for a second](last-drop-stalls-an-upgrade.md) | broken promise |
| [Leaders handed over for three of 3,240 users](leaders-handed-over-for-three-users.md) | broken promise |
| [Another host's `ls -l` made a cut-off host's LMDB readers fail](listing-failed-a-cut-off-hosts-lmdb.md) | broken promise |
| [Before Linux 6.18, a pause ends a job's log although it has lost nothing](log-fails-for-good-on-an-unbuffered-mount.md) | broken promise |
| [A long append gives `EIO` when release 0.2.0's meta takes over](long-append-fails-at-a-rollback.md) | broken promise |
| [An outage of meta for over 30 s made `stat` and reads give `ESTALE`](long-outage-gives-estale.md) | broken promise |
| [The loss of one of three racks stalls calls for 5 s, not 3](loss-of-one-rack-stalls-five-seconds.md) | broken promise |
| [A lost block failed the writes around it](lost-block-failed-the-writes-around-it.md) | broken promise |
| [A lost block in a file's last chunk blocked the whole file](lost-last-block-blocked-the-whole-file.md) | broken promise |
| [`make test` failed on two busy cores](make-test-fails-on-two-busy-cores.md) | broken promise |
| [A new manager forgets the preallocations of a volume that is down](manager-forgets-a-down-volumes-preallocations.md) | broken promise |
| [Stores to a mapping were lost at SIGTERM, with no report](mapped-stores-are-lost-at-sigterm.md) | broken promise |
| [A mapping could not be read while the drives were full](mapping-could-not-be-read-on-full-drives.md) | broken promise |
| [A mapping that was only read gave `SIGBUS` after a partition](mapping-that-was-only-read-failed-after-a-partition.md) | broken promise |
| [`catena lost-writes --merge` leaves the merged files in doubt](merged-file-stays-in-doubt.md) | broken promise |
| [A restart of meta drops a healthy host's stores](meta-restart-drops-a-healthy-hosts-stores.md) | broken promise |
| [A mount that was started on `.`, or through a link, could not reach its own files](mount-could-not-reach-itself.md) | broken promise |
| [A mount that an earlier build had started with `--syncfs` could not be upgraded](mount-with-syncfs-could-not-be-upgraded.md) | broken promise |
| [A chunk that meta is creating escapes a doubt](new-chunk-escapes-a-doubt.md) | broken promise |
| [0.2.0's meta deleted a moved chunk that a backup named](older-meta-deleted-a-moved-chunk-of-a-backup.md) | broken promise |
| [`open` gave `ESTALE` after another host had renamed the file and moved its directory](open-after-a-failed-move-gave-estale.md) | broken promise |
| [An `open` waited a second after its own host had made the file longer](open-waited-after-its-own-hosts-truncate.md) | broken promise |
| [One volume's share of the room gives the others `ENOSPC`](other-volumes-claims-give-enospc.md) | broken promise |
| [A write was refused for room that another volume was about to give back](other-volumes-promises-gave-enospc.md) | broken promise |
| [An overwrite waited for a frozen host that only had the file open](overwrite-waited-for-a-frozen-follower.md) | broken promise |
| [Just after a failover, an owner buffers writes although another host has the file open for writing](owner-buffers-before-a-writer-has-rejoined.md) | broken promise |
| [A downgrade of the package left the mounts on the newer release](package-downgrade-left-mounts-behind.md) | broken promise |
| [The Python package refused some contiguous buffers, and the move of a link](package-refused-some-buffers-and-a-move.md) | broken promise |
| [A host's pause fails a log that has lost nothing](pause-fails-a-log-that-lost-nothing.md) | broken promise |
| [The mount resumes a job that a scheduler has suspended](pause-resumes-a-suspended-job.md) | broken promise |
| [On a full cluster, stores to a preallocated file were dropped](preallocated-mapping-gets-enospc.md) | broken promise |
| [A job got another job's `wait_seconds` through the proxy](proxy-gave-a-job-anothers-limit.md) | broken promise |
| [The read proxy keeps its starter's cores and priority](proxy-keeps-its-starters-priority.md) | broken promise |
| [One job's resource limits make other jobs' reads fail](proxy-keeps-its-starters-resource-limits.md) | broken promise |
| [One moment without descriptors broke large reads through the proxy](proxy-reads-failed-for-good.md) | broken promise |
| [The read proxy could not be used from another PID namespace](proxy-refused-another-pid-namespace.md) | broken promise |
| [Punching whole chunks needs room, if the file was ever in a snapshot](punch-of-frozen-chunks-needs-room.md) | broken promise |
| [A punch writes zeros, and asks for no room](punch-writes-zeros-without-room.md) | broken promise |
| [Python: an exit by Ctrl-C skipped the flush](python-exit-by-ctrl-c-skipped-the-flush.md) | broken promise |
| [Python: an exit amid writing threads can leave a false report of dropped writes](python-exit-leaves-a-false-report-of-loss.md) | broken promise |
| [Python: a forked child could not choose its temporary directory](python-fork-fixed-the-temporary-directory.md) | broken promise |
| [Python: fsspec ignored `read_proxy`](python-fsspec-ignored-read-proxy.md) | broken promise |
| [Python: reads failed for good once the proxy's directory was removed](python-reads-failed-once-the-proxys-directory-was-removed.md) | broken promise |
| [Python: SIGTERM could still lose writes that had returned](python-sigterm-misses-writes.md) | broken promise |
| [Python: every read to the end of a file asked the kernel for the process's mappings](python-whole-reads-listed-the-mappings.md) | other |
| [At the quota, a file that had been in a snapshot could not be overwritten or shortened](quota-refuses-overwrites-after-a-snapshot.md) | broken promise |
| [Races took a long search for a call that hangs](races-took-a-long-search-for-a-hang.md) | broken promise |
| [The races took two documented errors for violations](races-took-documented-errors-for-violations.md) | faulty test |
| [A lock that another thread had unlocked gave `EIO` at the next failover](racing-lock-and-unlock-gave-eio-at-a-failover.md) | broken promise |
| [With thousands of volumes, evicting a rack took far too long](rack-loss-was-evicted-slowly-under-many-volumes.md) | broken promise |
| [The mount took a wait for its own memory map for a wait for a page](raise-was-given-up-for-a-memory-lock.md) | broken promise |
| [A rebuild fills the drives, and checkpoints fail](rebuild-fills-the-drives.md) | broken promise |
| [A host whose stores were refused could not read the file after another host has saved it anew](refusal-of-stores-outlasts-a-new-save.md) | broken promise |
| [After a meta failure, a refusal for room could take a minute](refusal-waited-for-withheld-room.md) | broken promise |
| [A `ZERO_RANGE` that the quota refused had already grown the file](refused-zero-range-grows-the-file.md) | broken promise |
| [`catena remount` failed on a healthy mount](remount-dropped-while-it-looked-for-the-key.md) | broken promise |
| [Removing the package kept etcd from starting](removing-the-package-kept-etcd-from-starting.md) | broken promise |
| [A reorder could fail a write that was to be relayed](reorder-could-fail-a-relayed-write.md) | broken promise |
| [A second restore from one backup puts unchanged files in doubt](repeated-restore-puts-unchanged-files-in-doubt.md) | broken promise |
| [A requeued job's first sync reports lines that it has cut off](requeued-job-gets-its-predecessors-loss.md) | broken promise |
| [A user's restore fails if a directory has a `security.` attribute](restore-fails-on-a-security-attribute.md) | broken promise |
| [`catena restore volume` can restore a volume into a store that is not its own](restore-of-a-volume-uses-the-default-store.md) | broken promise |
| [A restore did not list files that were already in doubt](restore-omitted-files-already-in-doubt.md) | broken promise |
| [A drive that has been resynced still counts as an old copy](resynced-drive-still-counts-as-an-old-copy.md) | broken promise |
| [A host that returned reported its old loss for a file that had since been rewritten](returning-host-fails-a-rewritten-file.md) | broken promise |
| [io_uring sends a refused write 129 times, so its error can take seconds](ring-repeats-a-refused-write.md) | broken promise |
| [A schedule deletes a snapshot after `--stop` has returned](schedule-deletes-a-snapshot-after-it-is-stopped.md) | broken promise |
| [A scheduled snapshot dropped a cut-off host's pending appends](schedule-drops-a-cut-off-hosts-appends.md) | broken promise |
| [A scheduled snapshot dropped a cut-off host's writes](schedule-drops-a-cut-off-hosts-writes.md) | broken promise |
| [A scheduled snapshot drops a cut-off host's stores to a file that was once truncated](schedule-drops-stores-to-a-truncated-file.md) | broken promise |
| [Schedules of removed directories use up the limit](schedules-of-removed-directories-use-up-the-limit.md) | broken promise |
| [`sendfile` into a file that another host has extended gives `EINTR`](sendfile-into-a-file-was-refused.md) | broken promise |
| [`rack-a` and `RackA` were two failure domains](separator-between-letters-splits-a-domain.md) | broken promise |
| [Writes to a shared file take the room that was promised to other writers](shared-writes-take-promised-room.md) | broken promise |
| [A signal interrupted an unlock](signal-interrupted-an-unlock.md) | broken promise |
| [Slow calls that overlapped kept a mount from being upgraded](slow-calls-starved-an-upgrade.md) | broken promise |
| [A slow `open` with `O_CREAT` gave `EIO` on a healthy host](slow-create-gives-eio-beside-a-rename.md) | broken promise |
| [A successor that takes over 1.5 s to join inflates its sizes](slow-join-inflates-a-successors-sizes.md) | broken promise |
| [One slow raise of a remembered size refused a mount's upgrade](slow-raise-refused-an-upgrade.md) | broken promise |
| [A small append beside other writers was lost with its host, if it followed that host's unfinished large one](small-append-was-lost-behind-a-large-one.md) | broken promise |
| [A snapshot of many truncated files held up the whole volume's appends](snapshot-of-truncated-files-stalls-the-volume.md) | broken promise |
| [A snapshot takes a volume so far past its limit on records that writes fail](snapshot-takes-a-volume-past-its-records.md) | broken promise |
| [A split read can end early when the mount's process is replaced](split-read-ends-early-at-a-takeover.md) | broken promise |
| [A meta leader that stalled for a second began the wait for a dead host again](stalled-leader-restarted-every-silence.md) | broken promise |
| [The status is healthy with a dead etcd member](status-misses-a-dead-etcd-member.md) | broken promise |
| [The status is healthy with all of a chain's copies in one failure domain](status-misses-copies-in-one-domain.md) | broken promise |
| [The status omits files that a restore lost before the upgrade was finalised](status-omits-a-restore-before-finalising.md) | broken promise |
| [The status says `healthy` after `catena abandon` or `catena accept`, although files give `EIO`](status-omits-accepted-losses.md) | broken promise |
| [The status omits files that a restore has lost](status-omits-files-that-a-restore-lost.md) | broken promise |
| [A test of the status raced a server's restart](status-test-raced-a-restart.md) | faulty test |
| [After an upgrade or a crash, asynchronous overwrites kept giving `EINTR`](successor-refused-overwrites.md) | broken promise |
| [`syncfs` failed for good once a damaged file had been deleted](syncfs-failed-for-a-deleted-file-after-a-rejoin.md) | needless error |
| [`restore table` undoes `abandon` and `drain`](table-restore-undoes-abandon-and-drain.md) | broken promise |
| [Python: reads failed while the read proxy was being terminated](terminated-read-proxy-fails-reads.md) | broken promise |
| [A worker with a native handler for SIGTERM keeps its leases](terminated-worker-keeps-its-leases.md) | broken promise |
| [A test restarted etcd before the old process had ended](test-restarted-etcd-before-it-had-ended.md) | faulty test |
| [A test stopped a standby that had just won the election](test-stopped-a-standby-that-had-just-won.md) | faulty test |
| [A test took empty chunks past the end for losing copies](test-took-chunks-bound-ahead-for-losers.md) | broken promise |
| [Some tests assumed a quiet machine](tests-assumed-a-quiet-machine.md) | faulty test |
| [A lab or a test could abort someone else's mount](tests-could-abort-another-mount.md) | faulty test |
| [Two checks rejected correct runs](two-checks-rejected-correct-runs.md) | broken promise |
| [Two tests failed now and then](two-tests-failed-now-and-then.md) | broken promise |
| [Two volumes preallocate the same room](two-volumes-preallocate-the-same-room.md) | broken promise |
| [Filling uneven drives dropped accepted writes](uneven-drives-drop-an-accepted-write.md) | broken promise |
| [A file that its dead owner had never written failed every host's `fsync`](unused-grant-counted-as-lost-writes.md) | broken promise |
| [A volume that was started by mistake stops all backups](unused-volume-stops-backups.md) | broken promise |
| [An asynchronous write gave `EIO` because it began where another ended](write-after-a-plain-write-gave-eio.md) | broken promise |
| [A full drive could refuse a write while the space for it was being freed](write-missed-space-that-was-being-freed.md) | needless error |
| [Writes that returned during a shutdown were lost](writes-that-returned-during-a-shutdown-were-lost.md) | broken promise |
| [A zeroed sector of the log cost the whole drive](zeroed-log-sector-cost-the-drive.md) | broken promise |
| [A killed appender that had not been reaped made `catena remount` fail](zombie-appender-blocks-remounts.md) | broken promise |
