# Names, interfaces and reboots

**Summary.** Labs hid four things that real clusters meet: managers that move, interfaces on one subnet, TCP's slow start after a pause, and drives that take minutes to open.
Each has a small test. None was measured on real hardware.

**State.** This entry describes commit `3c45cc8b`. The last row is in the product. The binding of sockets is behind [the shut gate](gates.md) `OwnInterfaces`, and no command accepts a name yet. The package's settings are only in that commit.

| Problem | Choice | Rejected |
|---|---|---|
| Moving a manager meant editing every host | A name is looked up again, in the background, whenever dialling fails | Looking it up only at the start, which would need a restart of every node. Failing for a name without an address, since one retired manager would then stop every start |
| Two interfaces on one subnet sent through one | A socket is bound to its address's interface, if the ARP settings allow it | Binding always: packets that arrive on the other interface would be dropped. Installing those settings everywhere: they cut off addresses on dummy interfaces |
| Idle lanes started slowly, and the table of neighbours held 1,024 | The package sets both, and `catena doctor` checks them | Linux has no socket option for either |
| A reboot of full drives could outlast the wait before a rebuild | Only indexes that fit in memory together are verified at once. The manager waits four times as long for a server that is opening drives | Waiting without a limit, since a hung drive looks the same |
