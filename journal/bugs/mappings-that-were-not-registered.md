# A rename missed the stores of four kinds of mapping

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** A host died with stores to a mapping, and a rename published the file without them, in four cases that [the registration of mappers](directory-rename-ignores-losses.md) had left out.

**Found by.** Outside tests of mappings under faults, and of an upgrade.

**Cause and fix.**

| Case | Cause | Fix |
|---|---|---|
| The rank had locked its slice with `fcntl` | Any lock on a part of a file counted as a sign of shared memory | [Meta decides, when the host dies](small-lock-hid-a-mapping.md) |
| The host had also appended to the file | A directory's rename skips the log of a silent writer | Not if the file has a mapper |
| The file was mapped before `upgrade finalise` | Only a page read registered | The client's maintenance registers too, within 0.25 s of hearing of the level |
| The serving process had just crashed | A takeover forgot the predecessor's registrations, while its kernel still had the pages | The successor inherits them |

**Test.** `test_a_dead_hosts_loads_fail_one_call_and_its_stores_every_call`, `test_a_successor_inherits_the_registration_of_its_mappings` and `test_a_mapping_from_before_finalising_is_saved_by_a_rename` in `testing/regressions/test_unsaved_stores.py`.
