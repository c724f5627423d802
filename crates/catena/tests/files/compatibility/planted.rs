//! Planted changes to a message, which show that the check accepts additions and finds each kind of mistake.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::messages::Messages;

/// Declares a version of one message, which is nested as the real ones are.
macro_rules! version {
    ($($variants:tt)*) => {{
        #[derive(Serialize, Deserialize)]
        enum Request { $($variants)* }
        messages::<Result<u8, Vec<Option<Request>>>>()
    }};
}

fn messages<T: Serialize + DeserializeOwned>() -> Messages {
    Messages::default().with::<T>("request")
}

#[test]
fn additions_pass_and_every_planted_mistake_is_found() {
    let release = version!(Start, Stop, Read { offset: u32, length: u32 }).recording;
    let extended = version!(
        Start,
        Stop,
        Read {
            offset: u32,
            length: u32,
            #[serde(default)]
            is_hot: bool
        },
        Pause
    );
    assert_eq!(extended.conflicts_with(&release), [""; 0]);

    for (planted, expected) in [
        (version!(Stop, Start, Read { offset: u32, length: u32 }), "/0:Start = no fields"),
        (version!(Start, Stop, Read { length: u32, offset: u32 }), ".0:offset = u32"),
        (version!(Start, Stop, Read { offset: u64, length: u32 }), ".0:offset = u32"),
        (version!(Start, Stop, Read { offset: u32 }), ".1:length = u32"),
        (version!(Start, Stop), "cannot be decoded"),
        (version!(Start, Stop, Read { offset: u32, length: u32, is_hot: bool }), "missing field `is_hot`"),
        (
            version!(
                Start,
                Stop,
                Read {
                    offset: u32,
                    #[serde(skip_serializing)]
                    length: u32
                }
            ),
            "encoded differently",
        ),
    ] {
        let conflicts = planted.conflicts_with(&release);
        assert!(conflicts.iter().any(|conflict| conflict.contains(expected)), "{expected}: {conflicts:?}");
    }
}
