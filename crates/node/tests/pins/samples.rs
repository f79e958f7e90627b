//! Makes values of a type by playing its deserializer: one for each variant of each enum, however deep.
//!
//! So no list of samples can miss a new variant. Each option is present, and each list has one item.

use std::any::type_name;
use std::collections::{BTreeSet, VecDeque};

use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Visitor};

#[derive(Default)]
struct Sampler {
    /// The variants to take at the first enums. Later ones get their first.
    plan: Vec<u32>,
    taken: Vec<u32>,
    enums_met: BTreeSet<&'static str>,
    /// Each with the name of its last variant.
    plans: VecDeque<(String, Vec<u32>)>,
    /// Fields of one type get the same value, so only their names show their order.
    structs: BTreeSet<String>,
}

/// A line for each variant, with the bytes of a value that has it, and one for each struct.
///
/// An enum's samples are made where it is first met. So variants go by their release, and a new one moves no line.
pub fn describe<T: DeserializeOwned>(releases: &[String], encode: impl Fn(&T) -> Vec<u8>) -> String {
    let (mut sampler, mut lines) = (Sampler::default(), BTreeSet::new());
    T::deserialize(&mut sampler).unwrap();
    let names = Vec::from_iter(
        releases
            .iter()
            .map(|pins| BTreeSet::from_iter(pins.lines().filter_map(|line| line.split(' ').next()))),
    );
    let release_of = |name: &str| names.iter().position(|it| it.contains(name)).unwrap_or(names.len());
    let next = |plans: &mut VecDeque<(String, Vec<u32>)>| {
        plans.remove((0..plans.len()).min_by_key(|&place| release_of(&plans[place].0))?)
    };
    while let Some((name, plan)) = next(&mut sampler.plans) {
        (sampler.plan, sampler.taken) = (plan, Vec::new());
        let sample = T::deserialize(&mut sampler).unwrap_or_else(|error| panic!("{name}: {error}"));
        let bytes = String::from_iter(encode(&sample).iter().map(|byte| format!("{byte:02x}")));
        lines.insert(format!("{name} {bytes}\n"));
    }
    lines.into_iter().chain(sampler.structs).collect()
}

macro_rules! constants {
    ($($method:ident => $visit:ident($($value:expr)?),)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Sampler {
    type Error = Error;

    constants! {
        deserialize_bool => visit_bool(true),
        deserialize_u8 => visit_u8(200),
        deserialize_i8 => visit_i8(100),
        deserialize_any => visit_u64(300),
        deserialize_str => visit_str("a"),
        deserialize_string => visit_str("a"),
        deserialize_byte_buf => visit_bytes(b"1"),
        deserialize_unit => visit_unit(),
    }

    serde::forward_to_deserialize_any!(u16 u32 u64 u128 i16 i32 i64 i128 f32 f64 char unit_struct identifier ignored_any);

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        // A user was text in version 5, so it gets the sample of that.
        let is_user = type_name::<V::Value>() == type_name::<tidewell_model::User>();
        visitor.visit_bytes(if is_user { b"a" } else { b"1" })
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, 1))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(Items(self, 1))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, count))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        count: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self, count))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.structs.insert(format!("{name} {{ {} }}\n", fields.join(" ")));
        visitor.visit_seq(Items(self, fields.len()))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let kind = type_name::<V::Value>();
        // One that travels inside another has its own lines already.
        let is_enclosed_message = kind == type_name::<tidewell_model::Message>() && !self.taken.is_empty();
        if self.enums_met.insert(kind) && !is_enclosed_message {
            for (variant, number) in variants.iter().zip(0..) {
                self.plans.push_back((format!("{name}::{variant}"), [&self.taken[..], &[number]].concat()));
            }
        }
        // One that has grown out of an option is present, as that was.
        let usual = variants.iter().position(|&variant| variant == "Some").unwrap_or(0) as u32;
        let number = self.plan.get(self.taken.len()).copied().unwrap_or(usual);
        self.taken.push(number);
        visitor.visit_enum(Variant { sampler: self, number, name: variants[number as usize] })
    }
}

/// With how many are left.
struct Items<'a>(&'a mut Sampler, usize);

impl<'de> de::SeqAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        seed.deserialize(&mut *self.0).map(Some)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(&mut *self.0)
    }
}

struct Variant<'a> {
    sampler: &'a mut Sampler,
    number: u32,
    name: &'static str,
}

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.number))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.sampler)
    }

    fn tuple_variant<V: Visitor<'de>>(self, count: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Items(self.sampler, count))
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_struct(self.sampler, self.name, fields, visitor)
    }
}
