//! Finds where values end in compact JSON, without parsing them.

use wide::u8x16;

/// The index just after the array or object that starts at `start`, and how deeply it nests.
pub fn container_end(text: &[u8], start: usize) -> Option<(usize, usize)> {
    let (mut depth, mut nesting) = (0usize, 0);
    // All ones if the last block ended inside a string, and 1 if it ended with an escaping backslash.
    let (mut in_string, mut escapes_next) = (0u64, 0u64);
    for (index, chunk) in text[start..].chunks(64).enumerate() {
        let mut padded = [0; 64];
        let block = chunk.first_chunk().unwrap_or_else(|| {
            padded[..chunk.len()].copy_from_slice(chunk);
            &padded
        });
        let escaped = escaped_bytes(positions(block, 0, b'\\'), &mut escapes_next);
        let quotes = positions(block, 0, b'"') & !escaped;
        // Each bit becomes the parity of the quotes up to it.
        let strings =
            [1, 2, 4, 8, 16, 32].iter().fold(quotes, |bits, shift| bits ^ bits << shift) ^ in_string;
        in_string = 0u64.wrapping_sub(strings >> 63);
        // A square bracket differs from a curly one in this bit alone.
        let opens = positions(block, 0x20, b'{');
        let mut brackets = (opens | positions(block, 0x20, b'}')) & !strings;
        while brackets != 0 {
            let at = brackets.trailing_zeros() as usize;
            brackets &= brackets - 1;
            depth = (depth + 2 * (opens >> at & 1) as usize).checked_sub(1)?;
            nesting = nesting.max(depth);
            if depth == 0 {
                return Some((start + index * 64 + at + 1, nesting));
            }
        }
    }
    None
}

/// One bit for each byte that equals `wanted` once `set_bits` are set in it.
#[inline(always)]
fn positions(block: &[u8; 64], set_bits: u8, wanted: u8) -> u64 {
    block.as_chunks().0.iter().rev().fold(0, |bits, lane| {
        let equal = (u8x16::from_array(*lane) | u8x16::splat(set_bits)).simd_eq(u8x16::splat(wanted));
        bits << 16 | u64::from(equal.to_bitmask())
    })
}

fn escaped_bytes(backslashes: u64, escapes_next: &mut u64) -> u64 {
    let mut escaped = std::mem::take(escapes_next);
    let mut left = backslashes & !escaped;
    while left != 0 {
        let first = left & left.wrapping_neg();
        escaped |= first << 1;
        *escapes_next = first >> 63;
        left &= !(first | first << 1);
    }
    escaped
}

/// The index of the quote that closes a string, and whether the string is ASCII without escapes.
pub fn string_end(text: &[u8], mut at: usize) -> Option<(usize, bool)> {
    let mut is_plain = true;
    loop {
        while let Some(lane) = text.get(at..)?.first_chunk().map(|chunk| u8x16::from_array(*chunk)) {
            let special = lane.simd_eq(u8x16::splat(b'"')) | lane.simd_eq(u8x16::splat(b'\\'));
            let high = (lane & u8x16::splat(0x80)).simd_eq(u8x16::splat(0x80));
            let stops = if is_plain { special | high } else { special }.to_bitmask() as u16;
            if stops != 0 {
                at += stops.trailing_zeros() as usize;
                break;
            }
            at += 16;
        }
        let byte = *text.get(at)?;
        if byte == b'"' {
            return Some((at, is_plain));
        }
        is_plain &= byte != b'\\' && byte.is_ascii();
        at += if byte == b'\\' { 2 } else { 1 };
    }
}
