//! `Intl.Collator`.

use std::cmp::Ordering;
use std::sync::LazyLock;

use icu_collator::CollatorBorrowed;
use icu_collator::options::{AlternateHandling, CaseLevel, CollatorOptions, Strength};
use icu_collator::preferences::CollationNumericOrdering;
use icu_collator::provider::{Baked, CollationMetadataV1};
use icu_locale::extensions::unicode::key;

use super::{Answer, Arguments, Options, Refusal, Reply, Service, bounded, locale, no_data, unsupported};

const SHORT_BYTES: usize = 512;

pub struct Collator(CollatorBorrowed<'static>);

impl Collator {
    pub fn new(options: &mut Options) -> Result<Self, Refusal> {
        let usage = options.settle("usage", &["sort", "search"])?;
        let mut settings = CollatorOptions::default();
        let sensitivity = options.settle("sensitivity", &["variant", "base", "accent", "case"])?;
        settings.case_level = (sensitivity == "case").then_some(CaseLevel::On);
        settings.strength = Some(match sensitivity {
            "variant" => Strength::Tertiary,
            "accent" => Strength::Secondary,
            _ => Strength::Primary,
        });
        settings.alternate_handling = options.flag("ignorePunctuation").map(|ignores| {
            if ignores { AlternateHandling::Shifted } else { AlternateHandling::NonIgnorable }
        });
        options
            .keyword(key!("kn"), options.flag("numeric").map(|is_on| if is_on { "true" } else { "false" }))?;
        options.keyword(key!("kf"), options.choice("caseFirst", &["upper", "lower", "false"])?)?;
        let collation = options.named_keyword(key!("co"), "collation")?;

        // ICU4X would fall back in silence. It has no tables for searching, and English needs none.
        if usage == "search" && options.locale.id.language.as_str() != "en" {
            return Err(unsupported("a collator for searching a language other than English"));
        }
        if let Some(name) = &collation
            && locale::load::<CollationMetadataV1>(&Baked, &options.locale, name).is_none()
        {
            return Err(unsupported(format_args!("the collation {name:?} for {}", options.locale.id)));
        }

        let collator = CollatorBorrowed::try_new((&options.locale).into(), settings).map_err(no_data)?;
        let resolved = collator.resolved_options();
        options.resolve("ignorePunctuation", resolved.alternate_handling == AlternateHandling::Shifted);
        options.resolve("collation", collation.as_deref().unwrap_or("default"));
        options.resolve("numeric", resolved.numeric == CollationNumericOrdering::True);
        options.resolve("caseFirst", resolved.case_first.as_str());
        Ok(Self(collator))
    }
}

impl Service for Collator {
    fn apply(&self, args: &mut Arguments<'_>) -> Result<Answer, Refusal> {
        compare(&self.0, args).map(Answer::Order)
    }
}

/// `localeCompare` with no locale and no options. English is in the root's order.
pub fn compare_plainly(args: &mut Arguments<'_>, reply: &mut Reply<'_>) -> Result<(), Refusal> {
    static ROOT: LazyLock<CollatorBorrowed<'static>> = LazyLock::new(|| {
        CollatorBorrowed::try_new(Default::default(), Default::default())
            .expect("the root's data is built in")
    });
    compare(&ROOT, args).map(|order| reply.int(order as i32))
}

fn compare(collator: &CollatorBorrowed<'_>, args: &mut Arguments<'_>) -> Result<Ordering, Refusal> {
    let (left, right) = (bounded(args.string("a string")?)?, bounded(args.string("a string")?)?);
    if left.len().min(right.len()) <= SHORT_BYTES {
        return Ok(collator.compare(&left, &right));
    }
    // ICU4X skips a common start, and can take time as its square to step back through it. Every strength ignores
    // these two characters, and with them nothing is in common.
    Ok(collator.compare(&format!("\u{0}{left}"), &format!("\u{1}{right}")))
}
