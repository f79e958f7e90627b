//! `TextDecoder`, on `encoding_rs`, and the bounds on text that the host works on.
//!
//! Nothing interrupts a call, so the bounds keep each one short. Its time then counts as the run's.

use std::borrow::Cow;
use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use encoding_rs::{Decoder, DecoderResult, Encoding};
use icu_properties::CodePointMapData;
use icu_properties::props::{GeneralCategory, GeneralCategoryGroup};
use tidewell_model::ids::excerpt;

use super::refusal::range_error;
use super::{Refusal, within};
use crate::abi::Tag;
use crate::value::{Arguments, Reply};

/// The arguments of one call together.
pub const CALL_BYTES: usize = 256 << 10;
/// Normalising and collating take time as the square of this. Real text has fewer than 30.
const MARKS_IN_A_ROW: usize = 256;
const OPEN_DECODERS: usize = 1024;

pub fn bounded(text: Cow<'_, str>) -> Result<Cow<'_, str>, Refusal> {
    if text.len() > MARKS_IN_A_ROW && !text.is_ascii() {
        let categories = CodePointMapData::<GeneralCategory>::new();
        // A host name drops its format characters first, so they do not end a row.
        let kinds = text.chars().map(|it| categories.get(it)).filter(|&it| it != GeneralCategory::Format);
        let mut row = 0;
        for kind in kinds {
            row = if GeneralCategoryGroup::Mark.contains(kind) { row + 1 } else { 0 };
            within(row, MARKS_IN_A_ROW, "combining marks in a row")?;
        }
    }
    Ok(text)
}

/// Gives the name of the encoding that has this label.
pub fn name_encoding(args: &mut Arguments<'_>, reply: &mut Reply<'_>) -> Result<(), Refusal> {
    reply.string(&encoding(args)?.name().to_ascii_lowercase());
    Ok(())
}

fn encoding(args: &mut Arguments<'_>) -> Result<&'static Encoding, Refusal> {
    let label = args.string("an encoding")?;
    Encoding::for_label_no_replacement(label.as_bytes())
        .ok_or_else(|| range_error(format!("The {:?} encoding is not supported", excerpt(&label))))
}

/// Those that are in the middle of a stream, by the guest's numbers for them.
#[derive(Default)]
pub struct Decoders(BTreeMap<u32, Decoder>);

impl Decoders {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes a decoder's number, encoding and two settings, then bytes in Base64 and whether more follow.
    pub fn decode(&mut self, args: &mut Arguments<'_>, reply: &mut Reply<'_>) -> Result<(), Refusal> {
        let (number, encoding) = (args.amount("a decoder")? as u32, encoding(args)?);
        let (is_fatal, keeps_bom) = (flag(args), flag(args));
        let bytes = bytes(args)?;
        let is_last = !flag(args);
        let mut decoder = self.0.remove(&number).unwrap_or_else(|| match keeps_bom {
            true => encoding.new_decoder_without_bom_handling(),
            false => encoding.new_decoder_with_bom_removal(),
        });
        let room = decoder.max_utf8_buffer_length(bytes.len()).expect("a call is far smaller than memory");
        let mut text = String::with_capacity(room);
        if !is_fatal {
            _ = decoder.decode_to_string(&bytes, &mut text, is_last);
        } else if decoder.decode_to_string_without_replacement(&bytes, &mut text, is_last).0
            != DecoderResult::InputEmpty
        {
            return Err(Refusal::Misuse(format!("The encoded data was not valid for {}", encoding.name())));
        }
        if !is_last {
            self.0.insert(number, decoder);
        }
        reply.string(&text);
        within(self.0.len(), OPEN_DECODERS, "decoders in the middle of a stream")
    }
}

pub fn bytes(args: &mut Arguments<'_>) -> Result<Vec<u8>, Refusal> {
    BASE64_STANDARD.decode(&*args.string("the bytes")?).map_err(range_error)
}

pub fn flag(args: &mut Arguments<'_>) -> bool {
    !args.skip(Tag::False) && args.skip(Tag::True)
}
