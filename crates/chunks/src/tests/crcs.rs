//! The tests of crashes, of damage and against the model, again with the CRCs that drives write below format level 5.

use catena_types::CheckKind;

macro_rules! with_crcs {
    ($($module:ident::$test:ident,)*) => {$(
        #[test]
        fn $test() {
            let usual = super::TESTED_KIND.replace(CheckKind::Crc);
            super::$module::$test();
            super::TESTED_KIND.set(usual);
        }
    )*};
}

with_crcs! {
    behaviour::the_drive_follows_the_model_and_leaks_no_space,
    behaviour::a_pin_holds_its_bytes_through_later_versions_and_holds_nothing_else,
    behaviour::readers_see_whole_versions_in_order_while_writers_reuse_space,
    crashes::a_crash_at_any_point_keeps_what_was_promised,
    crashes::a_crash_at_any_point_keeps_inline_writes,
    crashes::any_failed_write_or_sync_stops_the_drive_and_loses_nothing,
    damage::a_bit_flipped_in_any_sector_of_the_index_or_log_is_harmless_or_reported,
    damage::a_file_that_is_missing_or_cut_short_is_damage,
    damage::a_flipped_bit_in_data_is_never_returned_and_can_be_repaired,
    damage::a_patch_of_a_corrupt_block_is_staged_once_the_block_is_supplied,
    damage::a_copy_with_lost_blocks_keeps_those_that_the_drive_already_has,
    damage::a_patch_does_not_launder_a_corrupt_block,
    damage::a_copy_with_a_lost_block_does_not_keep_an_old_block_that_only_has_the_same_checksum,
    full::a_power_cut_on_a_full_file_system_loses_nothing,
    lost_writes::a_zeroed_sector_of_the_log_loses_nothing,
    lost_writes::any_one_flushed_page_lost_under_a_mixed_workload_gives_the_right_data_or_damage,
}
