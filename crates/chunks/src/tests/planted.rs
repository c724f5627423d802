//! The proof that the tests of the drive's safety rules can fail.

use catena_types::sabotage::Bug;

use super::{checks, full, same_checksums};

#[test]
fn some_test_catches_each_planted_bug() {
    for &bug in Bug::FOR_DRIVE_MODEL {
        let test = match bug {
            Bug::LinearCheck => {
                same_checksums::a_staged_write_that_the_disk_has_lost_is_found_when_the_drive_is_opened
            }
            Bug::UnboundCheck => checks::a_record_in_another_chunks_place_gives_no_bytes,
            Bug::NewChecksTooEarly => {
                checks::chunks_have_crcs_until_the_level_is_recorded_and_the_scrub_then_converts_them
            }
            Bug::LogFreedBeforeIndex => full::a_power_cut_on_a_full_file_system_loses_nothing,
            Bug::NoRoomToFence => {
                full::a_drive_whose_index_has_no_room_opens_and_takes_fences_and_then_deletions
            }
            _ => panic!("{bug:?} has no test"),
        };
        let planted = std::thread::spawn(move || {
            bug.plant();
            test();
        });
        assert!(planted.join().is_err(), "{bug:?} went unnoticed");
    }
}
