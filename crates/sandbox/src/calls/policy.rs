//! The options of a request that say when it is attempted, and where its answer's parts go.

use std::ops::RangeInclusive;

use tidewell_model::Millis;
use tidewell_model::limits::{REQUEST_COUNTS, REQUEST_RATES, REQUEST_RETRY_MS};
use tidewell_model::outbox::{Limit, Policy, Rate, Retry};

use super::{Refusal, Run, short_text};
use crate::value::Arguments;

impl Run {
    /// `None` if the request has none of these options.
    pub(super) fn policy(&self, args: &mut Arguments<'_>) -> Result<Option<Box<Policy>>, Refusal> {
        let key = args.optional(|args| short_text(args, "`key`"))?;
        let attempts = args.optional(|args| count(args, "`retry.attempts`"))?;
        let span = args.optional(|args| number(args, "`retry.forMs`", 0.0..=REQUEST_RETRY_MS as f64))?;
        let retry = (attempts.is_some() || span.is_some())
            .then(|| Retry { attempts, span: span.map(|span| span as Millis) });
        let name = args.optional(|args| short_text(args, "`limit.name`"))?;
        let rate = args.optional(|args| number(args, "`limit.perSecond`", REQUEST_RATES))?;
        let at_once = args.optional(|args| count(args, "`limit.atOnce`"))?;
        if name.is_some() && rate.is_none() && at_once.is_none() {
            return Err(Refusal::Misuse("`limit` needs `perSecond` or `atOnce`".into()));
        }
        let limit = name.map(|name| Limit { name, rate: rate.map(Rate::per_second), at_once });
        let stream_to = args.optional(|args| self.own_stream(args, "`streamTo`"))?;
        let policy = Policy { key, retry, limit, stream_to };
        Ok((policy != Policy::default()).then(|| policy.into()))
    }
}

fn number(args: &mut Arguments<'_>, what: &str, range: RangeInclusive<f64>) -> Result<f64, Refusal> {
    args.amount(what).ok().filter(|number| range.contains(number)).ok_or_else(|| {
        let least = if range.start().fract() > 0.0 {
            format!("1/{}", range.start().recip().round())
        } else {
            range.start().to_string()
        };
        Refusal::Misuse(format!("{what} must be a number from {least} to {}", range.end()))
    })
}

fn count(args: &mut Arguments<'_>, what: &str) -> Result<u32, Refusal> {
    let count = number(args, what, 1.0..=REQUEST_COUNTS.into()).ok().filter(|count| count.fract() == 0.0);
    count
        .map(|count| count as u32)
        .ok_or_else(|| Refusal::Misuse(format!("{what} must be a whole number from 1 to {REQUEST_COUNTS}")))
}
