# Bugs found

**Summary.** This table lists the bugs that reviews, tests and fault injection found. Each row gives the symptom, the
cause, the fix and the regression test. Bold type marks the most serious symptoms, such as lost data or a wrong answer.
A row describes the fix of its day, and a later row or a linked entry may have replaced that fix.

Each had a test that failed before its fix. Those that the simulator found are in [simulator.md](simulator.md), and the fuzzer's in [fuzzing.md](fuzzing.md).

| How it was found | Cause | Fix | Test |
|---|---|---|---|
| Review: **two hosts held one lock** | A host was granted a lock, fell silent before it read the answer, and lost the lock to another. Its next join claimed nothing, and the late or repeated answer still said yes | A grant counts only if no join came between question and answer; otherwise the client asks again | `a_lock_that_was_granted_unheard_and_then_taken_is_not_believed` |
| Review: **the sweep could delete an acknowledged append** | A period kept open only by a job outlived its leader. The next called that generation garbage, then reused it for the next writer | A new leader ends such periods | `a_generation_that_a_new_leader_calls_garbage_is_never_written_again` |
| Review: **killing one process lost another's unsynced writes** | A signal cancelled a punched hole's patch, which might still land, so the owner gave the file up and rolled it back | Signals are heeded between patches only | `killing_a_process_that_punches_a_hole_loses_nobodys_writes` |
| Review: `ftruncate` gave `EINTR` for ever | A descriptor remembers a failed write, and remembered a killed process's `EINTR` too | It gives `EIO` | The same test |
| Review: `EIO` from a mere meta failover | When a close had committed but its answer died with the leader, the join called the file lost, and the client took that to mean its lock too | The join lists lost locks apart | `a_lock_outlasts_a_close_whose_answer_died_with_the_leader` |
| Review: a read at the end of a growing file chased its appenders | To avoid cutting a write in two, it started again until the size held still: about 35 fetches for each read of 3 MiB on the appending host | The second try takes all that the last chunk has, and learns afterwards where to stop: 215 fetches for 111 reads | `a_read_that_meets_the_end_does_not_chase_appenders` |
| Review: **a meta server on an empty or old store deleted the old files** | It handed out inode numbers that were in use, and its sweep took every chunk that its store did not name | The manager keeps each volume's founding number and, to the second, its log's length. A server that is short of either stops before it campaigns | `a_meta_server_refuses_a_store_that_is_empty_or_old` |
| Review: **a manager on an old store could have true copies discarded** | Only running servers knew that they had seen a later chain table, and were merely refused. Restarted ones were seated by the old table | Each drive records the table's founding number and revision. A manager that meets a later one stops | `a_manager_refuses_a_store_that_is_empty_or_old_whether_or_not_the_servers_restart` |
| Review: a host with a thousand waiting calls could deadlock | They filled its connection to meta, and the commit or unlock that they waited for queued behind them | Meta tries every call, and turns away only those that would wait, past half of the connection's room | `waiting_calls_never_keep_out_the_commit_that_would_end_their_wait` |
| Review: overwrites of a dead chain stopped all of a host's writes | They held all 32 senders, and in the end all the write-behind memory | After a second without progress the chain's senders are replaced, its writers wait, and the others may overdraw the memory by 32 MiB | `overwrites_that_wait_for_dead_chains_hold_up_no_other_file` |
| A test of unsynced writes found them synced | Starting a process from the lab copied and closed the test's first 64 descriptors, which flushes a FUSE file | One thread leaves the descriptor table before any mount is up, and starts every process | `a_frozen_owner_overwrites_nothing_and_loses_only_what_another_wanted` |
| Known limit: **`RWF_APPEND` overwrote another host's appends** | The kernel turns it into an unmarked write at the size that it last saw | A write that might be one is looked up in `/proc`. [How that stays rare](fuse-adapter.md#the-kernels-stale-size) | `an_append_asked_of_one_call_goes_to_the_true_end`, `one_call_can_ask_not_to_append` |
| Known limit: **a bad address through io_uring truncated another host's data** | The kernel cleans up with a truncate to the size that it last saw, and only `io_submit` was recognised | A real truncate is announced by a question about capabilities | `nor_does_one_that_came_through_a_ring` |
| Review: **a rename put a short file in place of a good one** | A rename reported writes that failed while it synced them, but not those that had failed just before, of which the writer had not yet heard either | It also fails for a loss that no call has reported, while the file is open for writing | `full_drives_refuse_loudly_lose_nothing_and_can_be_emptied` |
| Review: a mount without root could shrink every pipe of its user | Each thread that sent a chunk kept a pipe of 1 MiB, and a user may have 64 | The threads share 24 | `pipes_are_few_however_many_threads_send_and_none_is_inherited` |
| Chaos on Linux 7.3: **a stale size from `stat`** | During a truncate on the same host, that kernel gives the size that it remembers if ours is larger | [The mount raises the kernel's size](remembered-size.md) before it answers | `mount/stale_size.rs` |
| Reading the kernel's source: **another host's `chmod` did not bind**, 300 times in 300 | A thread on this host kept writing the file. Each write makes the kernel ignore the attributes on their way to it, and it checks permissions by its own | [The file is shown as a new node](remembered-size.md#the-mode-too) | `a_chmod_binds_another_host_that_keeps_writing_the_file` |
| Chaos on Linux 7.3: **a stale size from `stat`** | The kernel drops an answer that arrives during a truncate on the same host | The answer waits for the truncate. [Narrowed, not closed](separate-machines.md) | `mount/stale_size.rs` |
| Review: **a drive restored from a very recent copy lost acknowledged writes** | Its mark was no lower than the manager's record. Back first after an outage, it took its chains over, and the true copies were made to match it | [The other holders are heard first](rolled-back-drives.md) | `a_copy_too_recent_to_be_recognised_loses_nothing_though_it_returns_first`, and the simulator's `RecentCopyTrusted` |
| Simulator: a chain stayed short of a copy for ten minutes with room to spare | It waited for a former member whose failure domain a spare had taken meanwhile | It waits only for those that could join | `a_former_member_whose_failure_domain_is_taken_is_not_waited_for` |
| Review: `EIO` though a good copy was only out of reach | A chain's last member found a block corrupt, asked the other *members*, of which there were none, and called it lost | The read waits while the chain has heirs. They were never overwritten: a joiner keeps a version that it has | `a_lone_member_with_a_corrupt_copy_waits_for_an_heir_and_does_not_overwrite_it` |
| Listing an operator's mistakes: **a drive of a later format could be erased** | An identity file with a new layout read as damaged, and damaged drives are emptied | The format's number is read before all else | `a_drive_of_a_later_format_is_refused_and_never_taken_for_damaged` |
| The same: a refused handshake failed a running mount's writes | A refusal was final, though an operator can cure it | It is final only at the start | `a_client_whose_credentials_expire_stalls_until_they_are_renewed_and_loses_nothing` |
| A test of the scrubber failed half the time | A drive that started over in a running server left its old target on record as present. It showed as failed for ever, and a new manager took it for healthy and gave it chains to join | Admitting the new target marks the old one as gone | `a_drive_that_starts_over_in_a_running_server_leaves_no_stale_target` |
| Review: 32 stuck files kept all others from being synced in the background | Each held one of the client's 32 threads for chores, for as long as its chain was down | The pools for chores and recalls add threads for those that are stuck | `more_stuck_files_than_threads_hold_up_no_other_files_sync` |
| Review: large appends to a stuck file could block every large call to meta | A call keeps its share of 256 MiB while it waits, and a connection whose next frame finds none reads nothing more | Past half of that, those that would wait are turned away, and come again | `large_appends_to_a_stuck_file_leave_room_for_other_large_calls` |
| The Python package gave other error numbers than the mount, for two calls | It checked permissions before a rename into itself, and after the type of a directory being opened | The kernel's order | `test_random_calls_by_several_users_end_as_through_the_mount` |
| Killing a leader of ten million files during a rewrite: the log grew by the unfinished part | A new leader began its own rewrite, so frequent failovers would have filled etcd | The log says how far the rewrite has come | `leaders_that_each_die_before_a_rewrite_ends_still_keep_the_log_short` |
| Review: extended attributes or hard links could fill etcd, and make it read-only | Only files were counted | [Records are weighed, and etcd is asked](quotas.md#etcds-own-quota) | `a_volume_that_fills_with_attributes_warns_then_refuses_and_its_log_stays_within_the_store` |
| Review: `df -i` counted the free files twice | The client gave the limit where the mount expected the number in use | It gives the number in use | `a_quota_refuses_the_write_that_would_pass_it_and_loses_none_before_it` |
| The status page showed 36 MiB/s in "3 requests a second" | Each drive's rate was rounded down, so one request in 1,003 ms was none | It is rounded to the nearest | `a_lone_request_shows_in_the_rates` |
| Review: **a mount that ran through a restore said `ENOENT` of restored names** | It kept a roster of a directory that it had emptied and begun to fill again. Rosters rely on cookies only rising, and a restore brings old ones back | Rosters, and cached grafts, end with the session | `files/backups.rs` |
| Review: from the 32nd restore on, a mount could have taken one file for another | Eras reached the bit by which a mount marks its own names for the kernel | There are 31 restores | A constant assertion in `adapter/nodes.rs` |
| Review: after a power cut, a chain with two good copies served nothing for ten minutes | Its third holder was up but cut off from the others, or out of room, and was waited for | Once two agree, only those that can join are | `an_unreconciled_replica_that_is_up_but_cannot_join_does_not_hold_back_two_that_agree` |
| Review: a drive that still worked could erase itself and leave one copy | With a bad sector in its index it started over if each chain had a second member. So two could go in a row, and writes stopped | Each chain must keep its least number of copies | `drives_that_find_damage_together_give_up_their_copies_one_at_a_time`, since the manager decides |
| Review: a gap among one host's appends | It was silent through one failover and back after a second. Its first record had been passed over, but the next was still awaited | A writer that loses one record loses the rest | `a_writer_that_has_lost_one_append_loses_its_later_ones_too` |
| The same, by another way | An append was lost after it had returned, and its writer came to own the file before it had heard | An owner buffers nothing until its earlier appends are accounted for | `an_append_that_is_lost_after_it_has_returned_is_reported_before_its_writer_may_own_the_file` |
| Review: **`RWF_APPEND` overwrote data** after another host's `chmod` | The kernel then has two nodes for the file, each with its own size. An owner took any offset inside what it had written for an overwrite | Not once a node has had a twin | `an_append_asked_of_one_call_ignores_the_size_of_either_node` |
| A new test failed three times in fifteen: `EIO` for a write to a sound chunk | When an append failed, calls that had only queued behind it got its `EIO` or `ENOSPC` | A call fails only with a job that it was waiting for | `an_append_that_fails_does_not_fail_the_calls_that_waited_behind_it` |
| Review: an ordinary user could list the names of `trusted.` attributes | The kernel guards their values, but leaves the list to the file system | They are left out for all but root | `what_one_user_has_brought_into_the_mount_is_closed_to_another` |
| Review: an open lane outlived its credentials | TLS checks the date only in the handshake | A lane's credentials are checked before each request | `credentials_that_expire_end_a_clients_connection_and_are_named_by_either_side` |
| Review: a process whose append waited for a chain that was down could not be killed | An append was treated as a change to a name, which must be finished once it is on its way | It may be abandoned, as a write to a shared file may | `a_process_whose_append_cannot_go_on_can_be_killed` |
| Review: `chmod` or `touch` could make a racing `ftruncate` give `EIO`, for callers in another process namespace | They all look like one thread, and any change of attributes used up the truncate's announcement | Only changes that the kernel announces do | `a_change_of_mode_or_times_uses_up_no_announcement` |
| Review: enough callers of `status` could have held up heartbeats | Each had its own taken, under the planner's lock | [They share one](monitoring.md#a-page-that-cannot-hurt-the-manager) | `concurrent_callers_share_fresh_answers_with_a_pause_between_them` |
| Chaos with mismatched builds: calls hung for ever | Messages had changed under one protocol version, and an answer that could not be read was waited out like an outage | The version is raised, and such an answer fails its call. A *request* that cannot be read still only ends its connection, with a warning in the server's log | `an_answer_from_a_build_with_other_messages_is_an_error_even_if_its_beginning_can_be_read` |
| A test of eight appenders hung, about one run in twenty | After a batch had stalled, its repair recalled a tailing reader's lease. But the backlog took its turn after the waiting calls, so the reader always got the lease back first | The backlog goes first | `a_reader_that_keeps_asking_does_not_keep_a_stalled_append_from_its_repair` |
| 3,010 mounts in a checkpoint: **`EIO` on a shared log, with no fault on that host** | A control connection was dropped after 1.25 s of silence, and on a full uplink no handshake could finish, so the session lapsed | [It is kept until another gets through](scale.md#full-links) | `a_connection_that_is_only_late_is_kept_while_no_other_gets_through` |
| Capped links: healthy servers were parted as cut off | A few lost packets in a row look like a second of silence | A complaint waited while parcels to several servers needed resending; [since replaced](full-links.md#neighbours) | `a_full_link_at_either_end_delays_a_parting_but_does_not_prevent_it` |
| The same: a checkpoint sent much of its data two or three times | With no finished write to compare with, each was hedged after 750 ms | A burst is compared with itself, and nothing is hedged on suspicion while links are full | `a_burst_that_is_slow_all_over_is_not_hedged`, `a_lone_write_is_hedged_unless_links_are_full` |
| 120 servers: a dead rack stalled calls for 7.5 s | A stuck call heard of its chain only with all the others, behind every other client | It asks for its own chain | `a_stuck_read_hears_of_its_chain_ahead_of_the_table` |
| The last independent check: **two hosts held one `flock`**, in 74 of 10,551 rounds of close, reopen and lock, with no fault | The kernel tells of a close late, and names the new holder as it did the old. The old one's unlock overtook the new lock | A lock waits for the unlocks that are on their way | `a_close_does_not_undo_the_lock_that_follows_it`. Three tests through a mount passed on the old code; this one freezes meta between a close's two unlocks |
| Review: an open file description's ranges outlived its close | The next open file had its name, and had locked before the close was told. The client knew only the name's latest handle | Each range belongs to a handle, and a close drops all but what other handles hold | `a_late_close_drops_its_own_ranges_and_no_others` |
| Known limit: **`RWF_APPEND` through `io_submit` or io_uring overwrote another host's appends** | Only `pwritev2`'s flags were looked up | [The caller's control blocks and rings are read](unmarked-appends.md) | `so_does_an_asynchronous_one_while_a_plain_write_at_the_same_size_stays_in_place`, `a_rings_write_that_may_be_an_append_is_refused_rather_than_lose_anything` |
| Known limit: another host's `chmod` did not bind on a file that was mapped and being written | A mapped file was never shown as a new node | [It is, to those whose rights changed](remembered-size.md#the-mode-too) | `a_chmod_binds_another_host_that_maps_the_file_too_and_its_owner_keeps_one_set_of_pages` |
| Known limit: `EIO` from a hidden process's `ftruncate` | Its announcement was put down to another's `open(O_TRUNC)` | It waits for that one's | `a_hidden_truncate_waits_for_the_announcement_of_a_racing_open` |
| A test that failed once in six: a healed network went unnoticed for seconds | The handshake that was to replace a silent connection could itself be swallowed by the cut, and was waited out | A second, impatient handshake is tried beside it | `a_handshake_that_the_cut_swallowed_does_not_hide_its_healing` |
| Chaos, once: **a read with an old length and new bytes** | An overwrite reached the last chunk before two appends that had already returned | [It waits for them, and later ones wait for their chain](ordered-appends.md#an-overwrite-that-overtook-an-append) | `an_overwrite_of_the_last_chunk_waits_for_the_appends_that_have_returned`, and the test after it |
| Known, and at first only documented: **stale reads from a drive that had lost its last second**, while it was the only holder up | Nothing outside the drive knew how far it had come | [A tally in the machine's memory](rolled-back-drives.md#while-it-is-alone); without one, no serving alone | `LoneSurvivorTrusted` in the simulator; `a_lone_survivor_serves_after_a_restart_but_after_a_reboot_only_at_the_operators_word` |
| Simulator, once servers rebooted: **a snapshot and a stale drive outvoted the true one** | A witness of one outage still counted as a second opinion after the next | A take-over from two members drops the older witnesses | Seed 563 found it |
| The same: a chain withheld reads for ever | It waited for a witness that was up, but shared a member's failure domain and so could not join | Such a witness is not waited for | Seed 4694 found it |
| Random writes to nearly full drives: **a writer read zeros, or the end of the file, where it had just written** | A failed write-back took the file back to its last commit, and only writes and syncs said so | Reads through a descriptor that could write then give `EIO` | `full_drives_are_reported_lose_nothing_synced_and_can_be_emptied` |
| A request from another build with the same protocol number hung | The server closed a connection that it could not read, and the caller took that for an outage. Someone had to remember to raise the number | Nodes compare a fingerprint that the build takes of every message's declaration. An answer of "unreadable" would have missed lanes, one-way messages and requests that decode wrongly | `mistakes_are_explained` |
| Separate machines: losing the one with the managers' leader stalled calls for 4 s | The next leader began the wait for old leases only once it was elected | [It dates them by the pulse](one-machine.md) | The `Machine` fault of the simulator, and `machine-*` in chaos |
| Review: three drives whose scrubbers found damage together all gave up their copies | Each looked at its own view of the chain, and counted on the other two | The manager lets one go at a time | `drives_that_find_damage_together_give_up_their_copies_one_at_a_time` |
| Races: **two hosts made the same `rename`, and both succeeded** | The kernel found one inode under both names, and answered by itself | [The second name gets a stand-in](races.md#what-it-found) | `of_two_hosts_that_make_the_same_move_only_one_succeeds_but_between_hard_links_nothing_happens` |
| Races: **an owner read a later write beside bytes that it had punched out** | A punch goes around the outbox, and so did not wait for readers | The piece is read again | `an_owner_never_reads_a_later_write_beside_bytes_that_it_has_punched_out` |
| Review: a read and a `stat` could disagree on whether an append came before an overwrite | The read saw the append in its chunk, while the size was not yet published | [Sizes wait for it](races.md#what-it-did-not-find) | `no_size_is_told_while_a_chunk_that_is_overwritten_may_hold_more` |
| Full links: healthy servers lost their leases | Three losses in a row outlast a lease, and a late grant was thrown away | [Late grants count, and a second connection is tried](full-links.md#leases) | `a_race_hears_a_leader_that_is_late_and_a_standby_that_takes_over_meanwhile` |
| The same: healthy servers were parted | Only the accuser's own losses excused a silence | [Both ends' delays do](full-links.md#neighbours) | `a_full_link_at_either_end_delays_a_parting_but_does_not_prevent_it`; `testing/measure/full-links` |
| The same: a server received four times what it stored | Slow transfers timed out, and began again | [Only a standstill does](full-links.md#a-collapse) | `a_link_that_drops_one_heartbeat_in_ten_earns_a_longer_timeout_until_it_stops`, for the receiver's part alone |
| The same: a restore fetched each byte three times | A reader that was waiting counted as idle | It does not | `what_is_slow_to_arrive_is_kept_for_its_reader` |
| 240 servers: a frozen rack stalled a write for 3.002 s | Its 7,700 chains take four commits, in no useful order | Those that calls are stuck on go first | `a_chain_that_a_call_is_stuck_on_is_changed_in_the_first_of_several_commits` |
| Chaos: a cut of 2 s stalled a write for 3.3 s | It healed before any eviction, and TCP's next retransmission was due then | [TCP's wait is capped](one-machine.md#a-cut-that-ends-too-soon) | None: it is the kernel's timer, and tests judge no stalls |
| Review: an append could stay inside a range that `ZERO_RANGE` had zeroed past the end | The range was cleared, and only then was the file grown over it | It grows first | `no_append_stays_inside_a_range_that_was_zeroed_past_the_end` |
| The independent check: **an `io_submit` append overwrote two records**, once in 175,000 | A `stat` raised the kernel's size between two steps, so its caller did not wait | [A write at a size just passed is doubted](unmarked-appends.md#a-wrong-proof) | `a_write_that_may_be_an_append_let_go_by_the_kernel_is_refused_but_only_where_appends_are_made` |
| Fuzzing: `copy_file_range` ran for minutes, deaf to signals | It went on after a short read, and so followed a source that it was itself extending, a few bytes at a time. The kernel refuses such an overlap only within one node | It stops at the source's end, and refuses the overlap itself | `copy_file_range_refuses_ranges_of_one_file_that_overlap` |
| Review: a small write stalled for 30 s if one lane broke | The head kept the parcel as under way while it waited for the answer, and so never sent it again | It looks for the receipt as soon as the answer is late | `a_small_write_that_is_lost_on_its_way_from_the_head_is_sent_again` |
| Review: **a rename inside a directory that had just been renamed unmounted what was below it**, and `getcwd` there failed | The directory's two names, in two calls, passed for one call's, so it got a stand-in | Only the last name of the call's new path gets one | `a_directory_that_has_just_moved_stays_known_through_a_rename_inside_it` |
| The last independent check, on separate machines: **half of a write survived its killed host** | It crossed the end of the file. Its bytes went into the published chunk, and the repair cut that back to the old size. We had known, and had only documented it | [The chunk is copied first](write-behind.md#a-write-across-the-end) | `a_silent_owner_loses_only_the_file_that_another_host_wanted` |
| A test on two crowded cores: `fsck` gave up on chains that were only slow | It waited ten seconds for each | [A minute](lab.md#ten-times-running-and-two-cores) | `writes_deletes_and_a_repair_raise_no_alarm`, when starved |
| Review: **a client limited to one volume stopped every volume's writes**, and its open writes committed after it was revoked | A write took its memory before its bytes arrived, and one byte a second kept it. Credentials were checked only between requests | [Each set of limited credentials gets a share](hostile-writers.md), and every wait on a lane checks them | `a_client_that_trickles_its_writes_holds_up_no_other_volume_and_commits_nothing_once_revoked` |
| Review: **writes without bytes filled the file system, and the drives failed and could not be opened** | They reserved nothing, though each adds a record to the index | [The index is accounted for, and refuses in steps](hostile-writers.md#the-index) | `writes_without_bytes_are_refused_when_the_index_is_full_and_the_drive_still_deletes_and_reopens` |
| Review: an ordinary user's `fallocate`, write or truncate left the set-group-ID bit on a file that its group cannot execute | The mount applied the rule for `chown`, which keeps that bit. Linux keeps it only for members of the group, and FUSE does not say who is one | A change to the bytes clears both set-ID bits, as POSIX allows | `an_ordinary_users_change_clears_set_id_bits` |
| Review: **`readdir` never ended** while the entries that it had returned were being renamed | A new name gets a cookie above all others, so the listing met each file again | A listing stops at the highest cookie that the directory had when it began. Cookies are stored, so this holds across a meta failover | `a_listing_ends_although_its_entries_are_renamed_and_meta_fails_over` |
| Review: **a user replaced another's file in a sticky directory** | The kernel checked the result of its lookup, and another host created the file while the rename was flushing its source | [Meta makes the checks that depend on the inode behind a name](rename-permissions.md) | `a_rename_is_checked_against_what_it_really_moves_and_replaces` |
| Review: **two callers both won one `rename`**, through io_uring or from another PID namespace | The mount recognised a rename by reading `/proc`, which shows nothing of those callers | [A node is shared only by names that are hard links](rename-races.md) | `of_two_hosts_that_make_the_same_move_through_io_uring_only_one_succeeds` |
| Review: **the same through the Python package**, 227 times in 1,000 | It returned success when its two lookups found one inode | It checks that both names lead there at one moment, and otherwise starts again | `test_of_several_hosts_that_make_the_same_move_only_one_succeeds` |
| Review: **`fsync`, `close`, `rename` and `link` succeeded after this host had dropped writes to the file** | Only descriptors that were open at the time kept the error | [It stays with the file until a sync reports it](dropped-writes.md) | `writes_lost_with_a_lease_are_reported_through_new_descriptors`, `full_drives_refuse_loudly_lose_nothing_and_can_be_emptied` |
| Review: **a file was renamed into place although a quota had refused its mapped pages** | The error went only to the kernel | A failed page write-back counts as dropped writes | `stores_to_a_mapping_that_a_quota_refuses_are_reported_through_new_descriptors` |
| Review: **a mapping stayed stale for ever** when a shared lease became ownership, or a lease was handed back unasked | Pages were dropped at five chosen call sites | [They are dropped wherever a lease ends](page-invalidation.md) | `a_mapping_is_refreshed_when_a_shared_lease_becomes_ownership`, `a_mapping_is_refreshed_when_its_host_gives_the_lease_up_unasked` |
| Review: a mapping stayed stale for as long as its host was cut off, or the file stayed shared | No lease ended, as far as the client had been told | Pages are dropped when the session runs out, and each second while shared | `pages_are_dropped_when_the_lease_runs_out_with_no_word_from_meta`, `a_mapping_is_refreshed_while_the_file_stays_shared` |
| `EIO` injected with `strace`: **a read hung** when every copy was unreadable, and nothing was repaired | `sendfile` failed after the header had gone, which the client took for a network fault | [The answer is finished with blocks that fail their checksums](media-errors.md) | `media_errors_are_repaired_and_reported_and_give_eio_only_when_no_copy_is_readable` |
| The same: one bad sector of the log failed a drive with the last copies | Any read error in the scrubber or in recovery was fatal | The scrubber rewrites the page, and recovery reads a mirror | `the_last_copies_survive_a_restart_with_an_unreadable_log` |
| Review: **`RWF_APPEND` lost 1,000 of 2,000 synced records** in a container. A 32-bit caller, a late asynchronous append, or the second part of a long one could overwrite too | A write whose caller could not be inspected was taken for a plain one | [It is refused if it would replace data](ambiguous-writes.md) | `flagged_appends_from_two_hosts_all_land_and_the_mount_warns_once`, `a_32_bit_append_overwrites_nothing`, `a_write_that_may_be_an_append_let_go_by_the_kernel_is_refused_however_late_it_comes`, `no_part_of_a_long_asynchronous_append_overwrites_another_hosts_bytes` |
| Review: **a failed `io_submit` cut another host's synced 8,192 bytes to 5** | Any `getxattr("security.capability")` passed for the sign of a real truncate | A truncate to a size that the kernel may have cached is refused once | `a_failed_asynchronous_write_changes_no_size_but_ftruncate_does` |
| Review: **two ambiguous writes both replaced the same zeros**, and one that crossed the end of the file overwrote an append | The zeros were checked without owning the file, and not again after a wait | The check is made as owner, and repeated if the lease or the size changes | `of_two_hosts_that_find_the_same_zeros_only_one_replaces_them`, `one_that_waits_to_cross_the_end_does_not_overwrite_an_append_made_meanwhile` |
| Review: `execve` after `io_submit` could deadlock with the mount on Linux 6.x | The mount waited in `/proc` for a lock that the caller held while it waited for the mount | [Such a caller is inspected on another thread, with a deadline](ambiguous-writes.md#a-deadlock-with-execve) | Found in the kernel's source and not reproduced. `work_that_waits_for_its_own_caller_is_given_up` covers the deadline |
| Races, with confined mounts: an `O_APPEND` write gave `EOPNOTSUPP` | A truncating `open` zeroed the kernel's size after another thread's `ftruncate`, and the mount did not allow for that | Zero stays a possible size until that `open` has returned | `a_truncating_open_that_returns_late_can_undo_a_truncate` |
| Races: **`stat` gave an old size** at the end of this host's `fallocate` | The mount counted the new size as the kernel's once it had answered `fallocate`, and so did not raise it. The kernel had not yet acted on the answer | After `fallocate` or a copy, the next `stat` raises the size by force | Races only, where it appeared once in about 2,000 rounds |
| Review: **when two replicas had lost their last writes, the third was overwritten to match them, and nobody was told** | A chain forgot its witnesses once two holders agreed | [It records who was away, and checks each on its return](two-rolled-back-drives.md) | `writes_that_two_replicas_lost_come_back_with_the_third_and_raise_an_alert`, and the test after it |
| Review: **one hung drive stopped its whole server** | Its readers waited on the server's connection threads until all 1,024 were taken | [Each drive has a share of the threads, and a queue that refuses readers when it stalls](drive-queues.md) | `a_hung_drive_refuses_most_of_its_readers_as_busy_and_serves_again_once_it_recovers` |
| Review: **a leader that reached etcd but not its users stopped every host for the whole cut**, and a meta leader then expired healthy hosts | The election asked only whether the leader reaches etcd | [Users say which candidates they reach, and the leader hands over](cut-off-leaders.md) | The simulator's `StrandLeader`; `after_a_leader_was_partitioned_the_first_client_back_takes_nothing_from_the_living` |
| Filling a fresh drive's file system: it failed until its server was restarted | The log and the index were sparse files | [Their space is allocated in advance](drive-lifecycle.md) | `fresh_drives_on_full_file_systems_serve_reads_delete_restart_and_recover` |
| Removing a drive's directory: the server did not start, and without that drive in its list the next one counted as its replacement | A drive's number was its place in the list | The number is on the drive, and the server starts without the drive | `a_drive_that_dies_in_use_or_is_missing_at_the_start_returns_without_a_restart` |
| Review: a hidden `RWF_APPEND` replaced the leading zeros of a record that another host had appended | An ambiguous write took all zeros for unwritten space | [Only a gap counts as unwritten](ambiguous-writes.md#what-we-missed-at-first) | `zeros_that_another_host_wrote_are_not_replaced` |
| Review: **two hosts that filled alternate rows of one memmap lost half of the values**, with no error | The kernel writes back whole pages | [Only the changed bytes are written](mapped-stores.md), or the sync fails | `hosts_fill_interleaved_records_of_one_mapped_file`, `a_store_keeps_another_hosts_write_to_its_page`, `two_nodes_of_one_file_keep_each_others_stores`, `stores_that_cannot_be_merged_fail_every_sync_and_overwrite_nothing` |
| A mount test on a busy machine: a hidden `ftruncate` after `open(O_TRUNC)` gave `EINTR` for no good reason | The kernel reports a close late, so the size from before the `open` still counted as possible | A size from before a truncating `open` is possible only for other descriptors | `ordinary_writers_meet_no_refusal` |
| Full links: no batch of appends finished during a checkpoint | Batches queued behind its chunks, and meta gave each up after 5 s | [They have their own share, and meta waits for a slow chain](appends-on-full-links.md) | `appends_and_small_writes_return_while_a_checkpoint_is_stuck_on_slow_chains` |
| A host on a slow, lossy link never finished a large write | TCP backed off for over a second, the server dropped the write, and the client began it again | [A silent sender is dropped only if another write needs its memory](lost-segments.md) | `a_write_whose_sender_pauses_is_kept_while_nobody_waits_for_its_memory` |
| Review: **a hung drive beside a dead server blocked its chains for ever** | A slow member never left a chain of two, and the repair needed it to answer | [A stalled member leaves](faulty-parts.md) if a healthy one remains and there is a spare | `a_hung_drive_leaves_a_chain_of_two_if_there_is_somewhere_to_rebuild`; the simulator's `StalledMemberKept` |
| Review: a hung replacement drive blocked repair while spares were idle | Only clients' writes could put a drive under suspicion, and a joiner gets none | Any work that waits with nothing finishing is a symptom | `a_hung_replacement_drive_makes_way_for_spares`; `FaultyJoinerKept` |
| Review: a demoted drive left its chains on two copies for ten minutes | Its chains waited for it as they do for a server that is restarting | They take spares after five seconds | `a_demoted_drive_is_replaced_without_the_wait_for_a_dead_one`; `FaultyPartAwaited` |
| Review: a server that lost 30% of its packets was never taken out, and one on a slow link flapped | Only total silence counted against a link, and a heartbeat was enough to return | Links are probed by their neighbours, before leaving and before returning | `a_server_on_a_bad_link_leaves_once_is_replaced_and_returns_only_when_the_link_is_good`; `ReadmittedWithoutTrial` |
| Separate machines: the first version of those probes parted dozens of healthy pairs of servers | Eight connections opened at one instant all fell into one burst of loss on a full link | [Forty attempts over two seconds](faulty-parts.md#what-full-links-did-to-the-first-version), and busy links are always excused | `on_a_full_link_a_long_silence_evicts_nobody_and_a_real_partition_does_within_three_seconds` |
| A test on a busy machine: an append waited for another host's batch | After two idle seconds its writer was offered ownership, which waits for the backlog | [The file stays shared while others' appends are unwritten](appends-on-full-links.md#a-second-way-to-wait) | `a_new_writer_does_not_wait_for_the_unwritten_appends_of_a_host_that_has_gone_idle` |
| Meta's simulation and `catena-test races`, before large appends were merged: `EIO` after a truncate and an append | Meta remembered the planned chain of the last chunk after a truncate had discarded that chunk, and gave it to the next appender | [No plan outlives the last pending record](large-appends.md#checking-it) | `no_client_ever_believes_what_is_not_so` |
| Simulator, seed 7574: **one rolled-back drive could make a chain serve old data** | An absentee of an earlier outage merged with the suspect member, whose rollback had hidden the writes since, and the two counted as holders that agree | [An absentee waits while its chain is suspect](two-rolled-back-drives.md#an-absentee-is-no-second-opinion) | `an_absentee_of_an_earlier_outage_is_no_second_opinion_in_the_next` |
| Simulator, seeds 11966, 24646 and 28642: a chain waited for `catena trust` although a second holder was up | An outage during a move had left both holders on one server, and no target may join in a member's failure domain | [Such a witness joins once no other is to be expected](rolled-back-drives.md#two-holders-on-one-server) | `an_unreconciled_replica_in_the_members_failure_domain_joins_once_no_other_is_to_be_expected` |
| Review: `catena status` said "healthy" while blocks were lost on every copy | The verdict counted only members, and a drive's remark about the loss expired after an hour | The verdict is `DATA LOST` until those chunks are deleted, overwritten or repaired, and also while a chain has lost writes | `media_errors_are_repaired_and_reported_and_give_eio_only_when_no_copy_is_readable` |
| Chaos: **one full file system failed writes, and then some reads, while eleven drives had room** | The full drive stayed in its chains. A descriptor whose buffered writes are dropped then refuses reads with `EIO`, as it should | [The drive leaves its chains](drive-lifecycle.md) | `overwrites_see_no_error_when_one_file_system_fills_and_others_have_room` |
| Review: the same `ENOSPC` while the manager was away | A writer's wait for the full drive to leave ran out while nobody could remove it | The wait is longer, and starts again after the chain was unavailable | `overwrites_see_no_error_when_a_file_system_fills_while_the_manager_is_frozen` |
| Review: lost writes that the third replica had only staged were dropped with just a line in the log | They cannot be told from unfinished writes | [A warning and an alert say that writes may have been lost](two-rolled-back-drives.md#writes-that-were-only-staged) | `dropping_what_only_an_absentee_had_staged_leaves_a_warning_until_it_is_acknowledged` |
| Review: a host that was cut off kept mapped pages past its lease | The kernel drops pages in order, and waited for one whose read was stalled | [The pages between reads are dropped first](page-invalidation.md) | `a_stalled_page_fault_does_not_keep_later_pages_past_the_lease` |
| Review: **killed Python loaders kept every mount out for an hour** | Each process had a session, a dead one's lasted an hour, and all shared one limit | [A proxy for each host, a limit for each class, and few lapsed sessions](read-proxy.md) | `killed_processes_never_keep_a_mount_out_and_soon_make_room_for_others`, `test_loaders_open_no_sessions_and_killed_ones_delay_nobody` |
| Review: a manager outage during a meta failover could cost a client its lease | The client forgot a standby as soon as the manager stopped listing it | It keeps an address while the server answers, and for five minutes more | `an_unlisted_server_is_kept_until_it_has_long_been_silent_or_serves_another_volume` checks the rule; the outage was not reproduced |
| The independent check: one `open` in 800,000 calls failed with `ESTALE` while another host exchanged two mapped files | The mount asked the kernel to repeat the `open` once for each file, and the kernel repeats a call only once | Repeated opens are recorded for each thread | `an_open_of_mapped_files_that_another_host_keeps_exchanging_never_fails` |
| Simulator, seed 32715: **a cluster never came back after all its servers had restarted** with new addresses or with drives that had failed before | Each new process waited for its predecessor to be judged dead, and a manager that heard no admitted server judged nobody | A process that waits for admission shows that the manager is not cut off | `servers_that_all_return_on_new_addresses_are_admitted` |
| DLIO's first epoch fell from 92% to about 20% accelerator use when the host's cache was added | Readers faulted in the growing cache's memory, at 2 s for each GiB in a virtual machine | Background threads fault it in, and set the pace of growth | `only_a_file_that_is_loaded_again_makes_its_reader_wait_for_new_memory` |
| Review: another user could read through a Python read proxy, or pose as one | Only the socket's directory kept others out, and it was checked once. If a cleaner of `/tmp` removed it during a job, anyone could make it again | Both ends check the peer's user on every connection | `a_proxy_answers_only_its_own_user`, `a_process_does_not_believe_another_users_proxy` |
| `make test-confined`: in a PID namespace, two mappings of a file that another host had renamed did not share their pages | Our cure for the double `ESTALE` took every hidden `open` of the next minute for a repeated one | A hidden thread's repeated `open` is recognised by its node | `a_mapped_file_keeps_one_set_of_pages_through_hard_links_and_renames_by_any_host` |
| pjdfstest's `open::etxtbsy`, once: `open(O_RDONLY \| O_TRUNC)` emptied a running program, even when it returned `ETXTBSY`. `c411024` does so too | The kernel checks for that error only after the mount has truncated | The mount records which files `execve` has open, and refuses first | `a_truncating_open_of_a_running_program_fails_and_changes_nothing` |
| **Writes into existing chunks gave `ENOSPC` in a cluster with 74% free**, once Catena's own data had filled one drive | Only a drive that another program had filled left its chains, and balancing counts chains, not bytes | [A nearly full drive hands chains over, and leaves those that it refuses](drive-lifecycle.md#a-drive-that-catenas-own-data-has-filled) | `a_nearly_full_drive_hands_over_as_few_chains_as_will_do_and_takes_none_back`, `a_full_drive_leaves_only_the_chain_whose_write_it_refused_and_only_if_another_has_room` |
| Review: one client with limited credentials could make a drive answer `Busy` to everyone | All clients shared one count of threads for each drive | [Each limited set is counted apart](drive-queues.md#limited-clients) | `limited_credentials_leave_threads_in_every_share_that_they_fill` |
| Review: `getcwd` never recovered in a directory that another host had renamed. It did at `c411024` | The cure for renames with two winners gave the directory a new node | [The directory keeps its node](moved-directories.md#a-rename-within-one-parent), unless the lookup may be a rename's second | `a_working_directory_follows_another_hosts_rename_once_its_new_name_is_looked_up` |
| Review: a host that was cut off from the storage servers alone blocked a shared file for every other host | It kept its lease, so others waited for its large append or its buffered writes, which it could not write | [Meta relays its writes](relayed-writes.md), and the status names it | `a_host_that_reaches_only_meta_holds_nobody_up_loses_nothing_and_is_named` |
| A profile: a full host cache kept allocating memory, and random samples flushed it | A sample that overlapped a finished one was taken for the leader of several ranks, which may evict early | [A follower must have read since the leader began](loader-bottlenecks.md#small-calls) | `a_sample_that_overlaps_a_finished_one_does_not_flush_the_cache` |
| `testing/measure/partial-failures`: a lossy path stalled an overwrite for 7.1 s. Separate machines: a lossy link among full ones was never taken out | Trials compared only speeds, and excused a part whose server was busy with other traffic | [They compare retransmissions too](lossy-links.md) | The simulator's `LossIgnored` |
| A new user: the status gave a growing time left for a repair that was only waiting for its server | The estimate used an average of the cluster's copy rate, which decays slowly after earlier copying has ended | Work has a rate only while one of its chains has a joiner, and the average resets when copying stops | `a_repair_that_is_waiting_for_its_server_has_no_time_left` |
| Races: an `O_APPEND` write failed with `EOPNOTSUPP`, once in about 1,000 rounds of appends, truncates and mapped reads. An `RWF_APPEND` write at that moment would have been taken for an overwrite | The kernel ignored a `stat` that reported a shorter file, and then took that same size from a short page read. The mount believed that the kernel had the size already, and so missed the change. A trace of the mount's answers showed this | A short page read counts as a possible size whenever any larger size is possible | `a_short_page_read_can_give_the_kernel_a_size_that_it_ignored_in_a_stat` |
| Races: while another thread of the host was in `open(O_TRUNC)`, a mapping lost bytes that it had already shown, and an append failed | With `FUSE_ATOMIC_O_TRUNC` the kernel zeroes its size and drops the pages some time after the mount has truncated | [The mount no longer asks for that flag](truncating-opens.md) | `catena-test races DIR --mounts 2 --calls append,overwrite,peek,truncate` |
| `make test` on a busy machine: with overwrites waiting for dead chains, a write to a healthy file waited too, in two runs of six | The client adds memory in place of what stalled chains hold. Overwrites to dead chains whose first send was still queued, and which therefore did not count as stalled, used that up | Once a chain has stalled, only chains that look healthy get the added memory | `overwrites_that_wait_for_dead_chains_hold_up_no_other_file` |
| Trying the package: `needrestart` restarted a mount's service and every server on the machine at once | It restarts each service whose program has been replaced | [The package tells it to skip Catena's services](containers-and-package.md#the-package) | `scripts/test-package` |
| Trying the package: removing it hung for 90 s | The script stopped a meta server and then reloaded systemd, which waited for a mount of that volume in fstab | The script reloads first, then stops the mounts, and then the servers | `scripts/test-package` |
| Testing restarts: the holder of a lock that had gone to another host could still truncate the file, or grow it with `fallocate` | Those calls checked the handle's errors before the session had been renewed, and so before the host knew of the loss | They wait for a valid session if the host has a lock on the file, as do `fsync` and `close` | `a_successor_keeps_what_was_promised_and_reports_what_was_lost` |
| Meta's simulation with restarts: an unlinked file was not collected for an hour | A dead process's first join arrived after its successor's, and opened a session that nobody ended | [Meta refuses the IDs of replaced clients](takeovers.md#what-we-got-wrong) | `SEEDS=1500 cargo test -p catena-meta clients_restart` |
| A new test: `catena remount` failed for every mount that runs in a PID namespace of its own | `SO_PEERCRED` gives process ID 0 for a caller outside the namespace, which `rustix` cannot represent | The supervisor reads the credentials through `libc` | `an_upgrade_refuses_nothing_to_hidden_callers_or_to_mappings_in_use` |
| Chaos with crashes: an `fsync` gave `EIO`, and the next `close` of its descriptor succeeded | The new serving process failed an `fsync` that had been in flight, without recording an error for the descriptor | [It repeats the `fsync`](crash-testing.md#what-it-found) | `catena-test chaos DIR --faults crash-in-failover` |
| Chaos with crashes: a store that began just after a crash was dropped, with `EIO` | Another host had changed the same page, and the copy that a merge needs had died with the serving process | [The latest copies survive a crash](crash-testing.md#what-it-found) | `a_recent_copy_survives_two_crashes` |
| The tracer of messages: a storage server would panic when it sent a joiner a range's digest | The new encoding has no 128-bit integers | [The digest is sent as two halves](wire-encoding.md#wrong-guesses), and the tracer refuses a bare `u128` | `a_digest_keeps_all_its_128_bits` |
| A review of snapshots: a volume reached 479% of its quota, and no call failed | Punching or truncating into a frozen chunk copied it without asking for quota, and the copy could then be overwritten freely | The owner asks before it punches, and meta checks before a truncate or an append that needs a copy | `meta_copies_a_frozen_last_chunk_only_if_the_quota_has_room`, `copies_count_towards_the_quota` |
| A review of snapshots: an ordinary user could get a writable file with another file's `security.` and `trusted.` attributes | Restoring a file copied every extended attribute, and made the caller its owner | Only root and the file's owner keep those attributes | `a_file_that_another_user_restores_loses_its_privileged_xattrs` |
| Review: root in a container that shares the host's network could make the supervisor run any program as root on the host | The control socket is in the abstract namespace, which containers on the host's network share, and the supervisor checked only the caller's user ID | The caller must also send a file that it has opened through the supervisor's `/proc/PID/fd` | `a_caller_needs_the_key_itself_and_not_a_file_of_that_name` |
| Review: after a serving process had failed to start, a mount with `--subdir` could show another directory | The failing process removed the record of the root's inode, so the next one looked the path up again | The record is never removed | `a_process_that_fails_to_start_leaves_the_root_for_the_next` |
| Review: a user who had stopped their own mount's supervisor made `catena remount --all`, and so the package's installation, wait for ever | The caller waited for the answer without a limit | It gives up on that mount after 180 s | `a_supervisor_that_never_answers_does_not_hang_its_caller` |
| Chaos: **punched bytes reappeared after a mount's serving process crashed** | A hole in a snapshotted chunk is made in a copy, and `fallocate` returned before the copy was committed | A punch in a file that has frozen chunks commits before it returns | `a_hole_in_a_frozen_chunk_or_in_its_new_copy_is_committed_when_the_punch_returns` |
| A review of snapshots: root restored a user's tree, and the user got 495 copies of a private file of root's | `catena snapshot restore` looked up each source by its path, so the user could swap the directory for symbolic links meanwhile. A link on the way to the default destination was followed too | The snapshot's root and the destination are opened once, following no link, and used by descriptor | `a_tree_comes_back_with_its_attributes_and_only_owners_change_snapshots` (the destination only) |
| `make test-monitoring`: a storage server with three drives exported 207 series, over the limit of 200 | Metrics for caches, queues and faulty drives had been added, and none removed | Three per-drive metrics that repeated others are gone | `make test-monitoring` |
| `make test-monitoring`: an alert named `catena_cluster_unreachable_from`, which Prometheus did not know | The manager left out a metric's name and help while it had no samples | They are always given | `make test-monitoring` |
| The independent check: a `read` in a deleted snapshot was short, with no error | It went through the page cache, which returns the pages that it has if a later one fails | [Only files of one page use the page cache](snapshot-caching.md#direct-io-or-the-page-cache) | `a_read_of_a_deleted_snapshot_is_whole_or_an_error_and_never_short` |
| The fuzzer's `fuse` target: a read request longer than the mount's memory budget aborted the serving process | The mount trusted the kernel to keep to `max_read`, as real kernels do | Such a request gets `EINVAL` | `a_read_longer_than_the_kernel_may_send_is_refused` |
