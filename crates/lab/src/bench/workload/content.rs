//! Documents of a given size and entropy, made again from a seed whenever they are needed.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore};
use rand_distr::StandardNormal;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const MEDIAN_BYTES: f64 = 350.0;
const P99_BYTES: f64 = 8192.0;
const NORMAL_P99: f64 = 2.326;
const LARGEST_BYTES: usize = 512 * 1024;

/// About what a document's own fields and brackets take.
const HEAD_BYTES: usize = 60;
const NOTE_START: &str = r#"{"kind":"comment","state":"open","text":""#;
/// Of six random bits each: over a third of a note, so that nothing compresses it by more than 3:1.
const NOTE_LETTERS: usize = 40;
const NOTE_BYTES: usize = NOTE_START.len() + NOTE_LETTERS + r#""},"#.len();

pub fn seed(space: u32, id: &str) -> u64 {
    xxh3_64_with_seed(id.as_bytes(), space.into())
}

pub fn log_normal_size(seed: u64) -> usize {
    let normal: f64 = SmallRng::seed_from_u64(!seed).sample(StandardNormal);
    let bytes = MEDIAN_BYTES * (P99_BYTES / MEDIAN_BYTES).powf(normal / NORMAL_P99);
    LARGEST_BYTES.min(bytes as usize)
}

/// An object of about `bytes` bytes: `fields`, then a title and notes that depend on `seed` alone.
pub fn document(fields: &str, seed: u64, bytes: usize) -> String {
    let mut rng = SmallRng::seed_from_u64(seed);
    let filling = bytes.saturating_sub(HEAD_BYTES);
    let mut text = String::with_capacity(bytes + fields.len());
    text.extend(["{", fields, r#","title":""#]);
    push_letters(&mut text, &mut rng, filling % NOTE_BYTES);
    text.push_str(r#"","notes":["#);
    for note in 0..filling / NOTE_BYTES {
        text.extend([if note == 0 { "" } else { "," }, NOTE_START]);
        push_letters(&mut text, &mut rng, NOTE_LETTERS);
        text.push_str(r#""}"#);
    }
    text + "]}"
}

pub fn log_normal_document(fields: &str, seed: u64) -> String {
    document(fields, seed, log_normal_size(seed))
}

pub fn letters(seed: u32, count: usize) -> String {
    let mut text = String::with_capacity(count);
    push_letters(&mut text, &mut SmallRng::seed_from_u64(seed.into()), count);
    text
}

fn push_letters(text: &mut String, rng: &mut SmallRng, count: usize) {
    const ALPHABET: &[u8; 64] = b"ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789 .";
    text.extend((0..count).map(|_| char::from(ALPHABET[rng.next_u32() as usize % 64] & 0x7f)));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample() -> Vec<String> {
        let fields = r#""stamp":1234567890,"owner":"shared/4""#;
        (0..50_000).map(|space| log_normal_document(fields, seed(space, "files/1"))).collect()
    }

    #[test]
    fn sizes_have_the_stated_median_and_tail() {
        let mut sizes: Vec<_> = sample().iter().map(String::len).collect();
        sizes.sort_unstable();
        assert!((335..365).contains(&sizes[25_000]), "median {}", sizes[25_000]);
        assert!((7_500..9_000).contains(&sizes[49_500]), "p99 {}", sizes[49_500]);
    }

    #[test]
    fn a_third_of_all_bits_are_random() {
        let (mut random_bits, mut bits) = (0, 0);
        for text in sample() {
            let value: serde_json::Value = serde_json::from_str(&text).unwrap();
            let texts = value["notes"].as_array().unwrap().iter().map(|note| &note["text"]);
            let letters: usize =
                texts.chain([&value["title"]]).map(|text| text.as_str().unwrap().len()).sum();
            random_bits += 6 * letters;
            bits += 8 * text.len();
        }
        assert!(3 * random_bits >= bits, "{random_bits} of {bits}");
    }
}
