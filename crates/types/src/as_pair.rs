//! For `#[serde(with = "as_pair")]` on every `Range`, `Duration` or `u128` in a message, also inside an `Option` or a
//! `Vec`.
//!
//! Messages number their fields, but serde decodes the fields of a `Range` or a `Duration` only by name. As a pair they
//! need no names, and their stored form is the same as without the attribute. A `u128` is too large for a message's
//! integers. The attribute does change its stored form.

use std::ops::Range;
use std::time::Duration;

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A type that is encoded as a pair of numbers, or a collection of such a type.
pub trait AsPair: Sized {
    /// What is encoded in its place.
    type Encoded: Serialize + DeserializeOwned;

    /// Converts for encoding.
    fn to_encoded(&self) -> Self::Encoded;
    /// Converts back. `None` if no value has this encoding.
    fn from_encoded(encoded: Self::Encoded) -> Option<Self>;
}

/// Encodes the field.
pub fn serialize<T: AsPair, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    value.to_encoded().serialize(serializer)
}

/// Decodes the field.
pub fn deserialize<'de, T: AsPair, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    T::from_encoded(Deserialize::deserialize(deserializer)?).ok_or_else(|| Error::custom("out of range"))
}

impl<T: Copy + Serialize + DeserializeOwned> AsPair for Range<T> {
    type Encoded = (T, T);

    fn to_encoded(&self) -> (T, T) {
        (self.start, self.end)
    }

    fn from_encoded((start, end): (T, T)) -> Option<Self> {
        Some(start..end)
    }
}

impl AsPair for Duration {
    type Encoded = (u64, u32);

    fn to_encoded(&self) -> (u64, u32) {
        (self.as_secs(), self.subsec_nanos())
    }

    fn from_encoded((seconds, nanoseconds): (u64, u32)) -> Option<Self> {
        Self::from_secs(seconds).checked_add(Self::from_nanos(nanoseconds.into()))
    }
}

impl AsPair for u128 {
    type Encoded = (u64, u64);

    fn to_encoded(&self) -> (u64, u64) {
        ((self >> 64) as u64, *self as u64)
    }

    fn from_encoded((high, low): (u64, u64)) -> Option<Self> {
        Some(Self::from(high) << 64 | Self::from(low))
    }
}

impl<T: AsPair> AsPair for Option<T> {
    type Encoded = Option<T::Encoded>;

    fn to_encoded(&self) -> Self::Encoded {
        self.as_ref().map(T::to_encoded)
    }

    fn from_encoded(encoded: Self::Encoded) -> Option<Self> {
        encoded.map_or(Some(None), |encoded| T::from_encoded(encoded).map(Some))
    }
}

impl<T: AsPair> AsPair for Vec<T> {
    type Encoded = Vec<T::Encoded>;

    fn to_encoded(&self) -> Self::Encoded {
        self.iter().map(T::to_encoded).collect()
    }

    fn from_encoded(encoded: Self::Encoded) -> Option<Self> {
        encoded.into_iter().map(T::from_encoded).collect()
    }
}
