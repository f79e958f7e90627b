//! How a double is written.

use super::MAX_EXACT_INTEGER;

/// A double gives back any decimal of this many digits.
const EXACT_DIGITS: usize = f64::DIGITS as usize;

/// Appends a finite number as JavaScript writes it.
pub fn write(number: f64, out: &mut Vec<u8>) {
    let mut buffer = ryu_js::Buffer::new();
    let text = buffer.format_finite(number);
    if number.abs() > MAX_EXACT_INTEGER as f64 && !text.contains('e') {
        // As plain digits it would come back as a BigInt.
        out.extend_from_slice(format!("{number:e}").replace('e', "e+").as_bytes());
    } else {
        out.extend_from_slice(text.as_bytes());
    }
}

/// Whether JavaScript writes `number` as `text`, which has a fraction or an exponent and was read as it.
pub fn is_written_as(number: f64, text: &[u8]) -> bool {
    // Below 1e-6 JavaScript writes an exponent.
    if text.len() <= EXACT_DIGITS + 1 && number.abs() >= 1e-6 && text.iter().all(|byte| *byte <= b'9') {
        return !text.ends_with(b"0");
    }
    number.is_finite() && ryu_js::Buffer::new().format_finite(number).as_bytes() == text
}
