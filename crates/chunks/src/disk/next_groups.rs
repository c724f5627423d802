//! Stores the [`NextGroup`]s that meta leaders leave with a witness.
//!
//! Each volume has two slots, which are written in turn. A torn write therefore spoils only a group that was never confirmed.

use catena_types::heartbeat::NextGroup;

use super::directory::{Directory, NEXT_GROUPS_FILE, decode_checked, encode_checked};
use crate::Result;

const SLOT_BYTES: usize = (NextGroup::MAX_BYTES + 1).next_multiple_of(4096);

fn offset(volume: u16, slot: bool) -> u64 {
    (2 * u64::from(volume) + u64::from(slot)) * SLOT_BYTES as u64
}

impl Directory {
    /// A damaged one counts as absent.
    pub fn next_group(&self, volume: u16, slot: bool) -> Option<NextGroup> {
        let mut bytes = vec![0; SLOT_BYTES];
        self.open(NEXT_GROUPS_FILE).ok()?.read_past_errors(offset(volume, slot), &mut bytes).ok()?;
        decode_checked(&bytes)
    }

    /// It does not wait for the drive, since a group that comes back does no harm.
    pub fn drop_next_groups(&self, volume: u16) -> Result<()> {
        let file = self.open(NEXT_GROUPS_FILE)?;
        Ok([false, true].into_iter().try_for_each(|slot| file.write(offset(volume, slot), &[0xff; 16]))?)
    }

    pub fn record_next_group(&self, volume: u16, slot: bool, group: &NextGroup) -> Result<()> {
        let (file, bytes) =
            (self.open(NEXT_GROUPS_FILE).or_else(|_| self.create(NEXT_GROUPS_FILE))?, encode_checked(group));
        assert!(bytes.len() <= SLOT_BYTES, "the caller has checked the group's length");
        file.write(offset(volume, slot), &bytes)?;
        Ok(file.sync()?)
    }
}
