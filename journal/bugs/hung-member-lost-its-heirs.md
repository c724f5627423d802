# A chain's only member lost its heirs although its drive hung

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** Two members were down, and the third's drive hung. A fence, or a read of an unfinished write, arrived. When the two returned,
neither [took over](hung-drive-blocks-recovery-from-a-power-cut.md), and the chain waited for `catena trust`.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The member asked for its heirs to be dropped so that it could commit alone, and the manager agreed, although that drive could commit nothing.

**Fix.** The heirs stay while the member's drive has finished none of its I/O for a lease.

**Test.** `a_member_whose_drive_hangs_keeps_its_heirs_although_a_request_waits_for_them` in `crates/manager/src/planner/tests/outages.rs`.
