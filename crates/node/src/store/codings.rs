//! Undoes the compression of a response's body.

use std::io::{self, Read};

use brotli_decompressor::Decompressor;
use flate2::bufread::{DeflateDecoder, GzDecoder, ZlibDecoder};
use tidewell_model::limits::PAYLOAD_BYTES;
use tidewell_store::HttpBody;

use super::responses::Framing;

pub(super) const ACCEPTED: &str = "gzip,deflate,br";
/// Bounds the work. No server has a reason for more than two.
const MOST_CODINGS: usize = 4;
/// The other codings that change a body's bytes.
const UNSUPPORTED: [&str; 13] = [
    "zstd",
    "compress",
    "dcb",
    "dcz",
    "exi",
    "aes128gcm",
    "pack200-gzip",
    "sdch",
    "bzip2",
    "xz",
    "lzma",
    "lz4",
    "snappy",
];
const GZIP_MAGIC: &[u8] = b"\x1f\x8b";
pub(super) const FOLLOWS_ITS_END: &str = "more follows its end";

pub(super) fn too_large() -> HttpBody {
    HttpBody::Unusable(format!("over the limit of {PAYLOAD_BYTES} bytes"))
}

/// A body that is not framed ends with its connection, so one that is incomplete has broken off.
pub(super) fn fault_of(error: io::Error, is_framed: bool) -> HttpBody {
    match error.kind() {
        io::ErrorKind::UnexpectedEof if !is_framed => {
            HttpBody::CutOff("the connection closed within a compressed answer".into())
        }
        _ => HttpBody::Unusable(format!("that cannot be decompressed: {error}")),
    }
}

/// `codings` are in lower case, in the order in which they were applied.
pub(super) fn undo(
    Framing { codings, is_framed }: &Framing,
    mut bytes: Vec<u8>,
    has_secrets: bool,
) -> Result<Vec<u8>, HttpBody> {
    if codings.len() > MOST_CODINGS {
        return Err(HttpBody::Unusable(format!("in more than {MOST_CODINGS} encodings")));
    }
    let mut was_gzip = false;
    for coding in codings.iter().rev() {
        let mut rest = &bytes[..];
        let unpacked = match coding.as_str() {
            // A server and its proxy may both name the one coding.
            "gzip" | "x-gzip" if was_gzip && !rest.starts_with(GZIP_MAGIC) => continue,
            "gzip" | "x-gzip" => {
                was_gzip = true;
                gzip_members(&mut rest)
            }
            "deflate" if has_zlib_header(rest) => up_to_the_limit(ZlibDecoder::new(&mut rest)),
            "deflate" => up_to_the_limit(DeflateDecoder::new(&mut rest)),
            // With a larger buffer it would take bytes beyond its end.
            "br" => up_to_the_limit(Decompressor::new(&mut rest, 1)).map_err(|error| match rest {
                // Its errors are all of one kind.
                [] => io::ErrorKind::UnexpectedEof.into(),
                _ => error,
            }),
            coding if changes_nothing(coding) => continue,
            // A secret cannot be found among bytes that may be packed.
            coding
                if UNSUPPORTED.contains(&coding.trim_start_matches("x-"))
                    || has_secrets && str::from_utf8(rest).is_err() =>
            {
                return Err(HttpBody::Unusable(format!("in the unsupported encoding {coding}")));
            }
            // Servers also put nonsense there.
            _ => continue,
        };
        bytes = match unpacked {
            Ok(unpacked) if unpacked.len() > PAYLOAD_BYTES => return Err(too_large()),
            Ok(unpacked) if unpacked.is_empty() && is_padding(rest) => return Ok(unpacked),
            Ok(unpacked) if is_padding(rest) => unpacked,
            Ok(_) => return Err(fault_of(io::Error::other(FOLLOWS_ITS_END), *is_framed)),
            Err(error) => return Err(fault_of(error, *is_framed)),
        };
    }
    if bytes.len() > PAYLOAD_BYTES { Err(too_large()) } else { Ok(bytes) }
}

/// For a body that is streamed. No compression was asked for, and only gzip is sent unasked.
pub(super) fn is_gzip(codings: &[String]) -> Result<bool, String> {
    match Vec::from_iter(codings.iter().map(String::as_str).filter(|it| !changes_nothing(it)))[..] {
        [] => Ok(false),
        ["gzip" | "x-gzip"] => Ok(true),
        ref others => Err(format!("in the encoding {}, which cannot be streamed", others.join(", "))),
    }
}

fn changes_nothing(coding: &str) -> bool {
    matches!(coding, "identity" | "none" | "binary" | "aws-chunked")
        || encoding_rs::Encoding::for_label(coding.as_bytes()).is_some()
}

fn gzip_members(rest: &mut &[u8]) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    loop {
        bytes.extend(up_to_the_limit(GzDecoder::new(&mut *rest))?);
        if is_padding(rest) || bytes.len() > PAYLOAD_BYTES {
            return Ok(bytes);
        }
    }
}

pub(super) fn is_padding(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| *byte == 0 || byte.is_ascii_whitespace())
}

/// RFC 1950, 2.2. Some servers leave it out.
fn has_zlib_header(bytes: &[u8]) -> bool {
    bytes.first_chunk().is_some_and(|&head| head[0] & 0xf == 8 && u16::from_be_bytes(head).is_multiple_of(31))
}

fn up_to_the_limit(decoder: impl Read) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    decoder.take(PAYLOAD_BYTES as u64 + 1).read_to_end(&mut bytes).map(|_| bytes)
}

#[cfg(test)]
mod tests {
    use flate2::Compression;
    use flate2::bufread::{GzEncoder, ZlibEncoder};

    use super::*;

    const TEXT: &[u8] = b"tide";

    fn framing(codings: &str, is_framed: bool) -> Framing {
        Framing { codings: codings.split(',').map(String::from).collect(), is_framed }
    }

    fn undone(codings: &str, parts: &[&[u8]]) -> Result<Vec<u8>, HttpBody> {
        undo(&framing(codings, true), parts.concat(), false)
    }

    fn gzip(bytes: &[u8]) -> Vec<u8> {
        up_to_the_limit(GzEncoder::new(bytes, Compression::fast())).unwrap()
    }

    #[test]
    fn only_padding_may_follow_a_compressed_body() {
        let deflate = up_to_the_limit(ZlibEncoder::new(TEXT, Compression::fast())).unwrap();
        let brotli = b"\x8b\x01\x80tide\x03".to_vec();
        for (coding, body) in [("gzip", gzip(TEXT)), ("deflate", deflate), ("br", brotli)] {
            assert_eq!(undone(coding, &[&body, b"\r\n\0"]).unwrap(), TEXT, "{coding}");
            assert!(undone(coding, &[&body, b"\nmore"]).is_err(), "{coding}");
            assert!(undone(coding, &[&body, b"x"]).is_err(), "{coding}");
            let cut =
                [true, false].map(|it| undo(&framing(coding, it), body[..body.len() - 1].into(), false));
            assert!(matches!(cut, [Err(HttpBody::Unusable(_)), Err(HttpBody::CutOff(_))]), "{coding}");
            assert!(undone(coding, &[]).is_err(), "{coding}");
        }
        assert_eq!(undone("gzip", &[&gzip(b"ti"), &gzip(b"de"), b"\n"]).unwrap(), TEXT);
    }

    #[test]
    fn gzip_that_is_named_twice_may_be_applied_once_or_twice() {
        for body in [gzip(TEXT), gzip(&gzip(TEXT))] {
            assert_eq!(undone("gzip,gzip", &[&body]).unwrap(), TEXT);
        }
    }

    #[test]
    fn an_unknown_coding_passes_beside_secrets_only_with_text() {
        assert!(undo(&framing("x-deflate", true), gzip(TEXT), true).is_err());
        assert_eq!(undo(&framing("plain", true), TEXT.into(), true).unwrap(), TEXT);
    }

    #[test]
    fn a_coding_that_changes_no_bytes_passes() {
        assert_eq!(undone("aws-chunked", &[b"\0\xff"]).unwrap(), b"\0\xff");
        assert_eq!(undone("plain", &[b"mar\xe9e\n"]).unwrap(), b"mar\xe9e\n");
        assert!(undone("zstd", &[b"\x28\xb5\x2f\xfd\x04"]).is_err());
    }
}
