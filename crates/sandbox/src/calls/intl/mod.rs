//! `Intl`, on ICU4X and jiff. All data is in the binary, and each answer follows from the call alone.
//!
//! The guest keeps no handle. It names a service by a recipe, the JSON of its kind, locales and options.

mod collator;
mod date_pattern;
mod dates;
mod digits;
mod locale;
mod money;
mod numbers;
mod options;
mod parts;
mod phrases;
mod separators;

use std::cell::RefCell;
use std::rc::Rc;

use icu_casemap::CaseMapper;
use icu_locale::LocaleExpander;
use quick_cache::unsync::Cache;
use serde_json::Value;

pub use self::collator::compare_plainly;
use self::options::Options;
use self::parts::Parts;
use super::Refusal;
use super::refusal::range_error;
use super::text::bounded;
use crate::value::{Arguments, Reply};

const RECIPE_BYTES: usize = 4096;
/// A service borrows its tables from the binary, so it is about as small as its recipe.
const KEPT_SERVICES: usize = 128;

thread_local! {
    static SERVICES: RefCell<Cache<String, Rc<Prepared>>> = RefCell::new(Cache::new(KEPT_SERVICES));
}

/// What one of `Intl`'s constructors makes.
trait Service {
    fn apply(&self, args: &mut Arguments<'_>) -> Result<Answer, Refusal>;
}

enum Answer {
    Parts(Parts),
    Order(std::cmp::Ordering),
}

struct Prepared {
    service: Box<dyn Service>,
    resolved_options: String,
}

/// Takes a recipe, what is wanted of its service, and the service's arguments.
pub fn serve(args: &mut Arguments<'_>, reply: &mut Reply<'_>) -> Result<(), Refusal> {
    let prepared = prepare(&args.string("a recipe")?)?;
    match &*args.string("what is wanted")? {
        "nothing" => {}
        "options" => reply.string(&prepared.resolved_options),
        wanted => match prepared.service.apply(args)? {
            Answer::Order(order) => reply.int(order as i32),
            Answer::Parts(parts) if wanted == "parts" => parts.put(reply),
            Answer::Parts(parts) => reply.string(&parts.text()),
        },
    }
    Ok(())
}

fn prepare(recipe: &str) -> Result<Rc<Prepared>, Refusal> {
    if let Some(prepared) = SERVICES.with_borrow(|services| services.get(recipe).cloned()) {
        return Ok(prepared);
    }
    if recipe.len() > RECIPE_BYTES {
        return Err(range_error(format!("locales and options may take at most {RECIPE_BYTES} bytes")));
    }
    let (kind, locales, given): (String, Vec<String>, _) =
        serde_json::from_str(recipe).map_err(range_error)?;
    let options = &mut Options::new(&locales, given)?;
    let service: Box<dyn Service> = match &*kind {
        "Collator" => Box::new(collator::Collator::new(options)?),
        "DateTimeFormat" => Box::new(dates::DateTimeFormat::new(options)?),
        "ListFormat" => Box::new(phrases::ListFormat::new(options)?),
        "NumberFormat" => Box::new(numbers::NumberFormat::new(options)?),
        "PluralRules" => Box::new(phrases::PluralRules::new(options)?),
        "RelativeTimeFormat" => Box::new(phrases::RelativeTimeFormat::new(options)?),
        _ => return Err(unsupported(kind)),
    };
    let prepared = Rc::new(Prepared { service, resolved_options: Value::from(&*options).to_string() });
    SERVICES.with_borrow_mut(|services| services.insert(recipe.into(), prepared.clone()));
    Ok(prepared)
}

/// Gives a language tag's canonical form, with or without its likely subtags if so asked, and whether
/// there is data for it.
pub fn describe_locale(args: &mut Arguments<'_>, reply: &mut Reply<'_>) -> Result<(), Refusal> {
    let mut locale = locale::parse(&args.string("a locale")?)?;
    match args.optional(|args| args.string("a change"))?.as_deref() {
        Some("maximize") => _ = LocaleExpander::new_common().maximize(&mut locale.id),
        Some(_) => _ = LocaleExpander::new_common().minimize(&mut locale.id),
        None => {}
    }
    reply.string(&locale.to_string());
    reply.int(locale::is_available(&locale).into());
    let week = icu_calendar::week::WeekInformation::try_new((&locale).into()).map_err(no_data)?;
    reply.int(week.first_weekday as i32);
    week.weekend().for_each(|day| reply.int(day as i32));
    reply.array(3 + week.weekend().count());
    Ok(())
}

/// `toLocaleUpperCase` and `toLocaleLowerCase`.
pub fn change_case(args: &mut Arguments<'_>, reply: &mut Reply<'_>) -> Result<(), Refusal> {
    let language = locale::parse(&args.string("a locale")?)?.id;
    let (case, text) = (args.string("a case")?, bounded(args.string("the text")?)?);
    let mapper = CaseMapper::new();
    reply.string(&match &*case {
        "upper" => mapper.uppercase_to_string(&text, &language),
        _ => mapper.lowercase_to_string(&text, &language),
    });
    Ok(())
}

fn unsupported(what: impl std::fmt::Display) -> Refusal {
    range_error(format!("Intl does not support {what} in a program"))
}

fn no_data(cause: impl std::fmt::Display) -> Refusal {
    unsupported(format_args!("these options ({cause})"))
}
