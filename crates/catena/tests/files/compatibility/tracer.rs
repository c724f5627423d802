//! Finds every field and variant of a type, and makes a value for each variant, by posing as a decoder.
//!
//! A *path* leads from the type to one of its parts. `.2:name` is a field and `/2:Name` a variant, each with its
//! position. `?` is the inside of an `Option`, `[]` an item of a list, and `(Name)` the inside of a newtype.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, SeqAccess, VariantAccess,
    Visitor,
};

/// A snapshot's members are bytes that must be a Roaring bitmap. This begins one that holds a single 16-bit number.
const BITMAP_HEADER: &[u8] = &[0x3a, 0x30, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 16, 0, 0, 0];

/// The variant to take at each enum's path. Elsewhere it is the first.
type Choices = BTreeMap<String, u32>;

/// What has been found out about a type.
#[derive(Default)]
pub struct Trace {
    /// Lines of the form `path = type`.
    pub shapes: BTreeSet<String>,
    /// The Rust paths of the structs and enums that it contains.
    pub types: BTreeSet<&'static str>,
    enums_seen: BTreeSet<String>,
    choices: Choices,
    /// The values that remain to be made, each with the path of the variant that it is for.
    pending: Vec<(String, Choices)>,
    /// Makes neighbouring numbers differ, so that swapping them shows.
    counter: u8,
}

/// Returns a value for every variant, with that variant's path. Every `Option` is `Some`, and every list has an item.
pub fn trace<T: DeserializeOwned>(name: &str) -> (Trace, Vec<(String, T)>) {
    let mut trace = Trace { pending: vec![(name.into(), Choices::new())], ..Trace::default() };
    let mut values = Vec::new();
    while let Some((variant, choices)) = trace.pending.pop() {
        (trace.choices, trace.counter) = (choices, 0);
        let value = T::deserialize(Tracer { trace: &mut trace, path: name.into() });
        let value = value.unwrap_or_else(|error| panic!("cannot make a value for {variant}: {error}"));
        values.push((variant, value));
    }
    (trace, values)
}

struct Tracer<'a> {
    trace: &'a mut Trace,
    path: String,
}

impl<'a> Tracer<'a> {
    fn inside(self, step: &str) -> Self {
        Self { path: self.path + step, ..self }
    }

    fn note(&mut self, kind: &str) {
        self.trace.shapes.insert(format!("{} = {kind}", self.path));
    }

    fn note_type<T>(self) -> Self {
        self.trace.types.insert(std::any::type_name::<T>());
        self
    }

    fn number(mut self, kind: &str) -> u8 {
        self.note(kind);
        self.trace.counter = self.trace.counter % 100 + 1;
        // A layout's run refers to a stripe by its index, and there is only one.
        if self.path.ends_with(":stripe") { 0 } else { self.trace.counter }
    }

    fn parts(self, steps: Vec<String>) -> Parts<'a> {
        Parts { whole: self, steps: steps.into_iter() }
    }

    fn fields(self, names: &[&str]) -> Parts<'a> {
        self.parts(names.iter().enumerate().map(|(position, name)| format!(".{position}:{name}")).collect())
    }

    /// A tuple's length is a part of its shape, because a receiver cannot skip further items.
    fn items(mut self, length: usize) -> Parts<'a> {
        self.note(&format!("tuple of {length}"));
        self.parts((0..length).map(|position| format!(".{position}")).collect())
    }
}

macro_rules! numbers {
    ($($method:ident $type:ty),*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.visit_u8(self.number(stringify!($type)))
        }
    )*};
}

impl<'de> Deserializer<'de> for Tracer<'_> {
    type Error = Error;

    numbers! {
        deserialize_u8 u8, deserialize_u16 u16, deserialize_u32 u32, deserialize_u64 u64, deserialize_i32 i32,
        deserialize_i64 i64, deserialize_f64 f64
    }

    serde::forward_to_deserialize_any! {
        i8 i16 i128 u128 f32 char str bytes unit_struct tuple_struct map identifier ignored_any
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom(format!(
            "{} is of a kind that no message had before. Check that CBOR can encode all its values, and add it here",
            self.path
        )))
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.number("bool") % 2 == 1)
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_string(self.number("text").to_string())
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let is_bitmap = self.path.ends_with(":offsets");
        let number = self.number("bytes");
        visitor.visit_bytes(&if is_bitmap { [BITMAP_HEADER, &[number, 0]].concat() } else { vec![number] })
    }

    fn deserialize_unit<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value, Error> {
        self.note("nothing");
        visitor.visit_unit()
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self.inside("?"))
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, name: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self.note_type::<V::Value>().inside(&format!("({name})")))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts(vec!["[]".into()]))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.items(length))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        names: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.note_type::<V::Value>().fields(names))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        names: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let step = |position: u32| format!("/{position}:{}", names[position as usize]);
        if self.trace.enums_seen.insert(self.path.clone()) {
            for position in (1..names.len() as u32).rev() {
                let mut choices = self.trace.choices.clone();
                choices.insert(self.path.clone(), position);
                self.trace.pending.push((self.path.clone() + &step(position), choices));
            }
        }
        let position = self.trace.choices.get(&self.path).copied().unwrap_or(0);
        visitor.visit_enum(Variant(position, self.note_type::<V::Value>().inside(&step(position))))
    }
}

/// The fields of a struct, or the items of a tuple or a list.
struct Parts<'a> {
    whole: Tracer<'a>,
    steps: std::vec::IntoIter<String>,
}

impl<'de> SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(step) = self.steps.next() else { return Ok(None) };
        seed.deserialize(Tracer { trace: self.whole.trace, path: self.whole.path.clone() + &step }).map(Some)
    }
}

struct Variant<'a>(u32, Tracer<'a>);

impl<'de, 'a> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Tracer<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Tracer<'a>), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.0))?, self.1))
    }
}

impl<'de> VariantAccess<'de> for Tracer<'_> {
    type Error = Error;

    fn unit_variant(mut self) -> Result<(), Error> {
        self.note("no fields");
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(mut self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.note("unnamed fields");
        visitor.visit_seq(self.items(length))
    }

    fn struct_variant<V: Visitor<'de>>(self, names: &[&str], visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.fields(names))
    }
}
