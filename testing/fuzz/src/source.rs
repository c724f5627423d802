//! Turns any bytes into a value of any type that can be deserialized.
//!
//! Random numbers never name a live inode, epoch or chain version, and so would be turned away at the first
//! check. So most numbers are small, or lie at an edge, or are ones that the target has been told to
//! [remember](Source::learn).

use serde::de::value::Error;
use serde::de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor};

const CHUNK: u64 = catena_types::CHUNK_BYTES as u64;
const EDGES: [u64; 8] = [255, 4096, 1 << 16, CHUNK, 1 << 31, 1 << 32, 1 << 63, 0];
const MAX_SEQUENCE: u8 = 4;

pub struct Source<'a> {
    bytes: &'a [u8],
    /// Each with the name of its type, latest last.
    known: Vec<(&'static str, u64)>,
    /// The innermost newtype that is being made.
    kind: Option<&'static str>,
}

impl<'a> Source<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, known: Vec::new(), kind: None }
    }

    pub fn learn(&mut self, kind: &'static str, number: u64) {
        self.known.retain(|&other| other != (kind, number));
        self.known.push((kind, number));
    }

    /// Nothing, once the bytes have run out. Values that their own type refuses are skipped.
    pub fn next<T: DeserializeOwned>(&mut self) -> Option<T> {
        while !self.bytes.is_empty() {
            if let Ok(value) = T::deserialize(&mut *self) {
                return Some(value);
            }
        }
        None
    }

    fn byte(&mut self) -> u8 {
        self.bytes.split_off_first().map_or(0, |byte| *byte)
    }

    fn run(&mut self) -> Vec<u8> {
        let length = usize::from(self.byte()).min(self.bytes.len());
        self.bytes.split_off(..length).unwrap_or_default().into()
    }

    fn number(&mut self) -> u64 {
        let (choice, kind) = (self.byte(), self.kind.take());
        let known = self.known.iter().rev().filter(|known| kind.is_none_or(|kind| kind == known.0));
        // A plain number is seldom an identifier, and a newtype seldom anything else.
        let is_recalled = if kind.is_some() { choice < 160 } else { (128..160).contains(&choice) };
        match known.clone().nth(usize::from(choice % 32) % known.count().max(1)) {
            Some(&(_, number)) if is_recalled => number,
            _ if choice < 192 => u64::from(choice % 8),
            _ if choice < 224 => {
                EDGES[usize::from(choice % 8)].wrapping_add(u64::from(choice / 8 % 4)).wrapping_sub(2)
            }
            _ => (0..=choice % 8).fold(0, |number, _| number << 8 | u64::from(self.byte())),
        }
    }
}

/// A change to stored bytes.
#[derive(serde::Deserialize)]
pub enum Edit {
    Set(u8, u8, u8),
    Insert(u8, u8, u64),
    Cut(u8, u8),
}

impl Edit {
    pub fn apply(&self, bytes: &mut Vec<u8>) {
        let (Self::Set(low, high, _) | Self::Insert(low, high, _) | Self::Cut(low, high)) = *self;
        let Some(at) = usize::from(u16::from_le_bytes([low, high])).checked_rem(bytes.len()) else { return };
        match *self {
            Self::Set(.., byte) => bytes[at] = byte,
            Self::Insert(.., number) => drop(bytes.splice(at..=at, postcard::to_stdvec(&number).unwrap())),
            Self::Cut(..) => bytes.truncate(at),
        }
    }
}

macro_rules! numbers {
    ($($method:ident $visit:ident $type:ty),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.number() as $type)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Source<'_> {
    type Error = Error;

    numbers!(deserialize_u16 visit_u16 u16, deserialize_u32 visit_u32 u32, deserialize_u64 visit_u64 u64);
    numbers!(deserialize_i32 visit_i32 i32, deserialize_i64 visit_i64 i64);
    serde::forward_to_deserialize_any!(i8 i16 f32 f64 char unit unit_struct identifier ignored_any);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.byte() % 2 == 1)
    }

    fn deserialize_u8<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_u8(self.byte())
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_string(visitor)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string("s".repeat(usize::from(self.byte() % 8)))
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_byte_buf(visitor)
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_byte_buf(self.run())
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.byte() % 2 == 1 { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.kind = Some(name);
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let length = self.byte() % (MAX_SEQUENCE + 1);
        self.deserialize_tuple(length.into(), visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let length = self.byte() % (MAX_SEQUENCE + 1);
        visitor.visit_map(Items(self, length.into()))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, length))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(fields.len(), visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let variant = usize::from(self.byte()) % variants.len();
        visitor.visit_enum(Items(self, variant))
    }
}

/// The number of items that are left, or else the number of a variant.
struct Items<'source, 'a>(&'source mut Source<'a>, usize);

impl<'de> de::SeqAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        seed.deserialize(&mut *self.0).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(&mut *self.0)
    }
}

impl<'de> de::EnumAccess<'de> for Items<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self), Error> {
        Ok((seed.deserialize((self.1 as u32).into_deserializer())?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self.0, length))
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Result<V::Value, Error> {
        self.tuple_variant(fields.len(), visitor)
    }
}
