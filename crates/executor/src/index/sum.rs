//! A sum of floats with no rounding error, so that taking a term out again leaves no trace of it.
//!
//! It is Shewchuk's expansion: floats of rising size whose bits do not overlap.

#[derive(Clone, Debug, Default)]
pub struct ExactSum(pub Vec<f64>);

/// The rounded sum, and what rounding lost.
fn two_sum(a: f64, b: f64) -> (f64, f64) {
    let (sum, (large, small)) = (a + b, if a.abs() >= b.abs() { (a, b) } else { (b, a) });
    (sum, small - (sum - large))
}

impl ExactSum {
    pub fn add(&mut self, mut carry: f64) {
        self.0.retain_mut(|part| {
            (carry, *part) = two_sum(carry, *part);
            *part != 0.0
        });
        self.0.extend(Some(carry).filter(|carry| *carry != 0.0));
    }

    /// The nearest float, which is the same for any order of the terms.
    pub(super) fn rounded(&self) -> f64 {
        let (mut parts, mut sum, mut lost) = (self.0.iter().rev(), 0.0, 0.0);
        while lost == 0.0
            && let Some(&part) = parts.next()
        {
            (sum, lost) = two_sum(sum, part);
        }
        // What looked like a tie is none if smaller parts pull the same way.
        let beyond = sum + 2.0 * lost;
        let is_past_tie = parts.next().is_some_and(|next| (*next < 0.0) == (lost < 0.0));
        if is_past_tie && beyond - sum == 2.0 * lost { beyond } else { sum }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_equals_the_sum_of_integers_rounded_once() {
        let (mut sum, mut exact, mut terms, mut dice) = (ExactSum::default(), 0, Vec::<i128>::new(), 1u64);
        for _ in 0..200_000 {
            dice = dice.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            let term = if terms.len() > (dice >> 61) as usize {
                -terms.swap_remove((dice >> 50) as usize % terms.len())
            } else {
                terms.push((i128::from(dice >> 40 & 7) - 4) << ((dice >> 20) % 115));
                terms[terms.len() - 1]
            };
            sum.add(term as f64);
            exact += term;
            assert_eq!(sum.rounded(), exact as f64);
        }
    }
}
