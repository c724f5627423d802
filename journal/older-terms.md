# Older terms

Entries keep the words of their day. Many of those words were the project's own, and some had several meanings, so the code
and the documents now use the usual ones. [Terms](../crates/TERMS.md) defines them. Renaming changed no stored bytes:
a few file contents and etcd keys, such as `founding` and `office/pulse`, keep the old spelling.

| Older entries say | The code now says |
|---|---|
| accuse (a replica) | suspect |
| aim, meaning | kernel offset, write kind |
| allowance | quota grant |
| carried, cargo | inline data |
| chore, upkeep | task, maintenance |
| claim | claim, only for reclaiming a lease; otherwise chunk lock, load guard, or a server's registration |
| clearing, ending | hole punch, durable end of file |
| condemn (a drive) | reformat |
| crowd | coalesced readers; an overloaded server |
| cut | network partition; sealing a commit; truncating |
| detour | fallback, for a read; redirect, for a new chunk |
| door | mailbox |
| doubt | in doubt, only for a write of unknown outcome; otherwise suspected, reconciling, or evictions postponed |
| errand | inline work |
| excuse | exemption |
| expire (a session) | end |
| founding | lineage ID |
| gang | parallel read |
| gift | zero-copy buffer |
| holdings | inventory |
| imposition | forced update |
| kept (appends) | pending appends |
| laggard | straggler, or the state `slow` |
| lapse | expire |
| life | drive incarnation |
| litter | unreferenced chunks |
| lookout | status poller |
| mark | commit sequence |
| mend | repair |
| node (in meta's replies) | `InodeInfo` |
| office | leadership |
| pace | service time |
| parcel, receipt | peer data, acknowledgement |
| patience | deadline, timeout |
| period | write epoch |
| pulse | renewal |
| puzzle | reassembly |
| ragged | dirty tail |
| recount | table rebuild |
| room | a replica's locked state; a reservation of disk space; the quota ledger |
| roster | name filter |
| seat | membership |
| sheet | metrics encoder |
| slot | replica handle; chunk buffer; catalog entry; drive number |
| stamp | continuity token, for a drive; renewal time, for a leader |
| tally | commit watermark |
| tenure | lease generation, in a client; leader lease, in an election; `AfterCommit`, in a commit |
| transit, shipment | send in flight, send key |
| turn (a chain) | reorder |
| twin (a FUSE node) | alias |
| vigil | standby liveness |
| vouch | validate |
| walk | lookup with prefetch |
| welcome | cache admission |
| whole (a chain) | fully replicated |
| witness | unreconciled replica; `LineageGuard`; the command `record-remote` |
