# A long `fsck` erased the record of a loss that came while it ran

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A volume was restored during `catena fsck --data`, and a checkpoint lacked its chunks. When the check ended, the status turned healthy, and the checkpoint could be synced and renamed. Reading it gave `EIO`.

**Found by.** An outside test of the recovery commands, on a lab.

**Cause.** The check removed every record in the volume's last state that it had not found missing. But it had looked only for the chunks of the first state.

**Fix.** It removes or changes only a record that both states have, and none if the volume has learnt of a rollback in between (`meta/src/check/losses.rs`).

**Test.** `a_check_clears_no_loss_that_was_recorded_after_it_began` in `crates/meta/src/check/losses.rs`.
