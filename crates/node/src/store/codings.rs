//! Undoes the compression of a response's body. reqwest's own would stop at gzip's first member.

use std::io::{self, Read};

use brotli_decompressor::Decompressor;
use encoding_rs::Encoding;
use flate2::bufread::{DeflateDecoder, MultiGzDecoder, ZlibDecoder};
use tidewell_model::limits::PAYLOAD_BYTES;

pub(super) const ACCEPTED: &str = "gzip,deflate,br";
/// Bounds the work. No server has a reason for more than two.
const MOST_CODINGS: usize = 4;

pub(super) fn too_large() -> String {
    format!("over the limit of {PAYLOAD_BYTES} bytes")
}

/// `codings` are in lower case, in the order in which they were applied. An error is to follow "a body".
pub(super) fn undo(codings: &[String], mut bytes: Vec<u8>) -> Result<Vec<u8>, String> {
    if codings.len() > MOST_CODINGS {
        return Err(format!("in more than {MOST_CODINGS} encodings"));
    }
    for coding in codings.iter().rev() {
        let mut rest = &bytes[..];
        let unpacked = match coding.as_str() {
            _ if bytes.is_empty() => break,
            "gzip" | "x-gzip" => up_to_the_limit(MultiGzDecoder::new(&mut rest)),
            "deflate" if has_zlib_header(rest) => up_to_the_limit(ZlibDecoder::new(&mut rest)),
            "deflate" => up_to_the_limit(DeflateDecoder::new(&mut rest)),
            "br" => up_to_the_limit(Decompressor::new(&mut rest, 4_096)),
            "identity" | "none" => continue,
            // Some servers put a charset or nonsense there, before plain text.
            _ if Encoding::for_label(coding.as_bytes()).is_some() || str::from_utf8(rest).is_ok() => continue,
            _ => return Err(format!("in the unsupported encoding {coding}")),
        };
        bytes = match unpacked {
            Ok(unpacked) if unpacked.len() > PAYLOAD_BYTES => return Err(too_large()),
            Ok(unpacked) if rest.is_empty() => unpacked,
            Ok(_) => return Err("that cannot be decompressed: more follows its end".into()),
            Err(error) => return Err(format!("that cannot be decompressed: {error}")),
        };
    }
    if bytes.len() > PAYLOAD_BYTES { Err(too_large()) } else { Ok(bytes) }
}

/// RFC 1950, 2.2. Some servers leave it out.
fn has_zlib_header(bytes: &[u8]) -> bool {
    bytes.first_chunk().is_some_and(|&head| head[0] & 0xf == 8 && u16::from_be_bytes(head).is_multiple_of(31))
}

fn up_to_the_limit(decoder: impl Read) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let mut decoder = decoder.take(PAYLOAD_BYTES as u64 + 1);
    decoder.read_to_end(&mut bytes)?;
    // Brotli's tells only at a read beyond the end that it has taken bytes which follow.
    decoder.read_to_end(&mut bytes).map(|_| bytes)
}
