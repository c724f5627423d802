//! What a successor finds in the table, after an orderly handover and after SIGKILL.

use std::os::fd::AsFd;
use std::process::{Command, Stdio};
use std::time::Duration;

use super::*;

const COUNTER: Kind = Kind(1);
const OTHER: Kind = Kind(2);

fn open(file: &OwnedFd) -> RecoveryTable {
    RecoveryTable::open(file.try_clone().unwrap()).unwrap()
}

/// Reads the records without removing them.
fn values(file: &OwnedFd, kind: Kind) -> Vec<Vec<u8>> {
    let table = open(file);
    let inherited = table.take_inherited(kind);
    table.close();
    inherited.into_iter().map(|(_, value)| value).collect()
}

#[test]
fn a_successor_finds_the_last_value_of_each_record_that_was_not_removed() {
    let file = RecoveryTable::create_file().unwrap();
    let table = open(&file);
    let [mut first, removed, _empty] =
        [&b"1"[..], b"2", b""].map(|value| table.insert(COUNTER, value).unwrap());
    let _other = table.insert(OTHER, b"other").unwrap();
    first.replace(&[7; MAX_VALUE_BYTES]).unwrap();
    assert!(first.replace(&[8; MAX_VALUE_BYTES + 1]).is_err());
    drop(removed);
    table.close();
    first.replace(b"too late").unwrap();
    drop(first);
    assert_eq!(values(&file, COUNTER), [vec![7; MAX_VALUE_BYTES], Vec::new()]);
    assert_eq!(values(&file, OTHER), [b"other"]);
}

#[test]
fn freed_blocks_are_used_again() {
    let file = RecoveryTable::create_file().unwrap();
    let table = open(&file);
    (0..100_000).for_each(|_| table.insert(COUNTER, b"a").unwrap().replace(b"b").unwrap());
    assert_eq!(rustix::fs::fstat(&file).unwrap().st_size, 1 << 20);
}

/// A value whose length and every word depend on `count`.
fn counted(count: u64) -> Vec<u8> {
    count.to_le_bytes().repeat(1 + count as usize % 40)
}

fn count_of(value: &[u8]) -> u64 {
    u64::from_le_bytes(value[..8].try_into().unwrap())
}

#[test]
#[ignore = "the process that the next test kills"]
fn count_in_two_records() {
    let Ok(table) = RecoveryTable::open(std::io::stdin().as_fd().try_clone_to_owned().unwrap()) else {
        return;
    };
    let mut records = table.take_inherited(COUNTER);
    let Some((_, last)) = records.last() else { return };
    for count in count_of(last) + 1.. {
        records.iter_mut().for_each(|(record, _)| record.replace(&counted(count)).unwrap());
    }
}

#[test]
fn a_killed_writer_leaves_whole_values_in_the_order_of_their_writing() {
    let file = RecoveryTable::create_file().unwrap();
    let table = open(&file);
    let _records = [(); 2].map(|()| table.insert(COUNTER, &counted(0)).unwrap());
    table.close();
    let (mut kills_while_writing, mut previous) = (0, 0);
    for attempt in 0..2000 {
        let mut writer = Command::new(std::env::current_exe().unwrap());
        writer
            .args(["--ignored", "count_in_two_records"])
            .stdin(file.try_clone().unwrap())
            .stdout(Stdio::null());
        let mut writer = writer.spawn().unwrap();
        std::thread::sleep(Duration::from_millis(5 + attempt));
        writer.kill().unwrap();
        writer.wait().unwrap();
        let [first, second] = <[_; 2]>::try_from(values(&file, COUNTER)).unwrap();
        let counts = [count_of(&first), count_of(&second)];
        assert_eq!([first, second], counts.map(counted));
        assert!(previous <= counts[1] && (counts[1]..=counts[1] + 1).contains(&counts[0]), "{counts:?}");
        kills_while_writing += u32::from(previous < counts[1]);
        previous = counts[1];
        if kills_while_writing == 40 {
            return;
        }
    }
    panic!("the writer hardly ran");
}
