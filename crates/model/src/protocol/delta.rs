//! A string of bytes as its difference from an earlier one, its base.
//!
//! A delta is the XXH3 of the result, and then steps. Each has some new bytes, and a span of the base that follows them.

use xxhash_rust::xxh3::xxh3_64;

/// A shorter value is cheaper to send than its base is to find. See `journal/packed-entries.md`.
const LEAST_BYTES: usize = 256;
/// The base is indexed in blocks of this size, so a part is found again if it is twice as long.
const BLOCK: usize = 16;

/// `None` if more than half of `value` is new, unless that is very little.
pub fn between(base: &[u8], value: &[u8]) -> Option<Vec<u8>> {
    let head = common_prefix(base, value);
    let tail = common_suffix(&base[head..], &value[head..]);
    let (blocks, end) = (Blocks::of(base, head, base.len() - tail), value.len() - tail);
    let mut delta = Vec::with_capacity(256);
    delta.extend(xxh3_64(value).to_le_bytes());
    put_step(&mut delta, &[], 0, head);
    // Where the last span ends in each.
    let (mut done, mut done_in_base) = (head, head);
    let mut at = head;
    while let Some(block) = value[at.min(end)..end].first_chunk() {
        let mut places = [done_in_base + at - done, blocks.find(block)].into_iter();
        let Some(from) = places.find(|&from| base.get(from..).and_then(<[u8]>::first_chunk) == Some(block))
        else {
            // New text is crossed ever faster. An odd stride still meets every alignment.
            at += ((at - done) / 128) | 1;
            continue;
        };
        let before = common_suffix(&base[..from], &value[done..at]);
        let after = common_prefix(&base[from..], &value[at..end]);
        put_step(&mut delta, &value[done..at - before], from - before, before + after);
        (at, done, done_in_base) = (at + after, at + after, from + after);
    }
    (delta.len() + end - done <= value.len().max(LEAST_BYTES) / 2).then(|| {
        put_step(&mut delta, &value[done..end], base.len() - tail, tail);
        delta
    })
}

/// The value that the delta was made of, which has at most `most_bytes`. `None` if this base gives any other.
pub fn apply(base: &[u8], delta: &[u8], most_bytes: usize) -> Option<Vec<u8>> {
    let (hash, mut steps) = delta.split_first_chunk()?;
    let mut value = Vec::with_capacity(most_bytes.min(base.len() + delta.len()));
    while !steps.is_empty() && value.len() <= most_bytes {
        let ((new, from, len), rest) = postcard::take_from_bytes::<(&[u8], usize, usize)>(steps).ok()?;
        value.extend_from_slice(new);
        value.extend_from_slice(base.get(from..)?.get(..len)?);
        steps = rest;
    }
    (value.len() <= most_bytes && xxh3_64(&value).to_le_bytes() == *hash).then_some(value)
}

fn put_step(delta: &mut Vec<u8>, new: &[u8], from: usize, len: usize) {
    put_bytes(delta, new);
    put_number(delta, from);
    put_number(delta, len);
}

/// As postcard reads a `usize`.
#[inline]
pub fn put_number(out: &mut Vec<u8>, mut number: usize) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// Reads what [`put_number`] wrote.
#[inline]
pub fn take_number(text: &mut &[u8]) -> Option<usize> {
    let number;
    (number, *text) = match **text {
        [low @ ..0x80, ref rest @ ..] => (low.into(), rest),
        [low, high @ ..0x80, ref rest @ ..] => (usize::from(low & 0x7f) | usize::from(high) << 7, rest),
        _ => postcard::take_from_bytes(text).ok()?,
    };
    Some(number)
}

/// Reads what [`put_bytes`] wrote.
#[inline]
pub fn take_bytes<'a>(text: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = take_number(text)?;
    text.split_off(..len)
}

/// As postcard reads a `&[u8]`, which it would write byte by byte.
#[inline]
pub fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put_number(out, bytes.len());
    out.extend_from_slice(bytes);
}

/// Where the blocks of a span of the base may be.
struct Blocks(Vec<u32>);

impl Blocks {
    fn of(base: &[u8], start: usize, end: usize) -> Self {
        let (blocks, _) = base[start..end].as_chunks();
        let mut index = Self(vec![0; (2 * blocks.len()).next_power_of_two()]);
        // Of equal blocks the first stays, since the most can follow it.
        for (number, block) in blocks.iter().enumerate().rev() {
            let slot = index.slot(block);
            index.0[slot] = (start + number * BLOCK) as u32;
        }
        index
    }

    fn slot(&self, block: &[u8; BLOCK]) -> usize {
        let bits = u128::from_le_bytes(*block).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
        (((bits >> 64) * self.0.len() as u128) >> 64) as usize
    }

    fn find(&self, block: &[u8; BLOCK]) -> usize {
        self.0[self.slot(block)] as usize
    }
}

fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let whole = 32 * count_equal(a.as_chunks::<32>().0, b.as_chunks().0);
    whole + count_equal(&a[whole..], &b[whole..])
}

fn common_suffix(a: &[u8], b: &[u8]) -> usize {
    let whole = 32 * count_equal(a.as_rchunks::<32>().1.iter().rev(), b.as_rchunks().1.iter().rev());
    whole + count_equal(a[..a.len() - whole].iter().rev(), b[..b.len() - whole].iter().rev())
}

fn count_equal<I: IntoIterator<Item: PartialEq>>(a: I, b: I) -> usize {
    a.into_iter().zip(b).take_while(|(a, b)| a == b).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cards(numbers: impl IntoIterator<Item = u64>) -> Vec<u8> {
        let card =
            |n: u64| format!(r#"{{"id":"{:x}","column":"doing","hours":1.50}},"#, xxh3_64(&n.to_le_bytes()));
        String::from_iter(numbers.into_iter().map(card)).into()
    }

    #[test]
    fn numbers_are_written_and_read_as_postcard_does() {
        for number in (0..usize::BITS).flat_map(|bits| [(1 << bits) - 1, 1 << bits]).chain([usize::MAX]) {
            let mut text = Vec::new();
            put_number(&mut text, number);
            assert_eq!(Ok(&text), postcard::to_stdvec(&number).as_ref());
            assert_eq!(take_number(&mut &text[..text.len() - 1]), None);
            text.push(7);
            let mut rest = &text[..];
            assert_eq!((take_number(&mut rest), rest), (Some(number), &[7][..]));
        }
    }

    #[test]
    fn parts_that_are_inserted_deleted_or_moved_take_few_bytes() {
        let base = cards(0..4_000);
        let edits = [
            cards(0..4_000),
            cards([9_000].into_iter().chain(1..2_000).chain([9_001]).chain(2_000..3_999)),
            cards((0..700).chain(900..4_000)),
            cards((3_000..4_000).chain(1..3_000).chain([0])),
        ];
        for value in edits {
            let delta = between(&base, &value).unwrap();
            assert!(delta.len() < 150, "{}", delta.len());
            assert_eq!(apply(&base, &delta, value.len() - 1), None);
            assert_eq!(apply(&base, &delta, value.len()), Some(value));
        }
        assert_eq!(between(&base, &[b'x'; 1_000]), None);
    }

    #[test]
    fn a_delta_gives_its_value_or_nothing() {
        bolero::check!().with_type::<[Vec<u8>; 3]>().for_each(|[a, b, c]| {
            let (base, value) = ([&a[..], b, a, c].concat(), [&c[..], a, &[7], b, b].concat());
            apply(&base, &value, 1_000);
            let Some(delta) = between(&base, &value) else { return };
            assert!(apply(&[&b[..], a, a, c].concat(), &delta, usize::MAX).is_none_or(|it| it == value));
            assert_eq!(apply(&base, &delta, usize::MAX), Some(value));
        });
    }
}
