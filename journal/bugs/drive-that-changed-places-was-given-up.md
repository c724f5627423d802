# A drive that had changed places with another was given up

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** Two drives were exchanged during a power cut. When the first server started, the chains stopped waiting for the drive that it used to have. They then lost a write that only this drive had, or waited for `catena trust` with every drive up.

**Found by.** A test of moved drives, on a lab.

**Cause.** Any drive with a missing drive's number counted as its replacement. Meta took a witness for gone by the same rule.

**Fix.** Only a newly formatted drive replaces another, and the manager records that when it admits the drive. `catena forget --drive` names the missing drive if a working one has its bay.

**Cost.** If a used drive takes a dead drive's bay, the operator must forget the dead one. So too for a drive that was replaced under the previous release, if a chain still names it at the upgrade.

**Test.** `test_chains_resume_after_their_two_members_have_changed_places` in `testing/regressions/test_changed_hardware.py`, and `an_unproven_chain_waits_for_a_holder_whose_bay_another_holder_has_taken` in `crates/manager/src/planner/tests/outages.rs`.
