//! Takes out of common packages the reads of the clock that cannot reach a result.
//!
//! Any other read fails a derived value, and costs a module its snapshot if it is made while loading. A read is known
//! by its package and by the code around it, so a version that has changed that code keeps its read.

use std::borrow::Cow;
use std::ops::Range;

use super::dead_zones::guarded_read;
use super::origin::Origin;

struct Site {
    /// A part of the file's path.
    package: &'static str,
    /// The read is between `«` and `»`, on one line.
    code: &'static str,
    replacement: &'static str,
}

/// A function that gives an instant with which luxon can resolve the fields `f` in the zone `z`, with the offset `g` if one
/// is given. It gives none if the present matters: when the year is missing, or the local time comes twice.
macro_rules! luxon_instant {
    () => {
        "((f, z, g) => { \
            if (f.year === void 0 && !f.weekYear) return; \
            if (g !== void 0 || z.isUniversal || z.type === 'system') return 0; \
            if (!(f.year >= 100)) return; \
            const t = Date.UTC(f.year, (f.month ?? 1) - 1, f.ordinal ?? f.day ?? 1, f.hour ?? 0, f.minute ?? 0, f.second ?? 0); \
            const days = 2 * 864e5, a = z.offset(t - days), b = z.offset(t + days); \
            if (a === b || z.offset(t - a * 6e4) !== a || z.offset(t - b * 6e4) !== b) return t - days; \
        })"
    };
}

const SITES: [Site; 6] = [
    // It stops annotating functions when called often. The clock stands still within a run in any case.
    Site {
        package: "node_modules/lodash",
        code: "var stamp = «nativeNow()», remaining = HOT_SPAN - (stamp - lastCalled); lastCalled = stamp;",
        replacement: "0",
    },
    // For the time between lines of yjs's log. Each line reads the clock again.
    Site {
        package: "node_modules/lib0/logging",
        code: "lastLoggingTime = «getUnixTime()»;",
        replacement: "0",
    },
    // `fromObject`, in which all parsing ends.
    Site {
        package: "node_modules/luxon/",
        code: "tsNow = «Settings.now()»,
            offsetProvis = !isUndefined(opts.specificOffset) ? opts.specificOffset : zoneToUse.offset(tsNow),
            containsOrdinal = !isUndefined(normalized.ordinal),",
        replacement: concat!(
            luxon_instant!(),
            "(normalized, zoneToUse, opts.specificOffset) ?? Settings.now()"
        ),
    },
    // `local` and `utc`, given a year.
    Site {
        package: "node_modules/luxon/",
        code: "offsetProvis = «guessOffsetForZone(zone)»; [ts, o] = objToTS(obj, offsetProvis, zone);",
        replacement: concat!(
            "((t) => t === void 0 ? guessOffsetForZone(zone) : zone.offset(t))(",
            luxon_instant!(),
            "(obj, zone))"
        ),
    },
    // It tests a zone's name, and drops the text.
    Site {
        package: "node_modules/luxon/",
        code: r#"try { new Intl.DateTimeFormat("en-US", { timeZone: zone }).«format()»; return true;"#,
        replacement: "format(0)",
    },
    // An invalid date never shows its instant.
    Site {
        package: "node_modules/luxon/",
        code: "this.ts = isUndefined(config.ts) ? «Settings.now()» : config.ts;",
        replacement: "(config.invalid ? NaN : Settings.now())",
    },
];

/// Every line keeps its number, so the source's map still holds.
pub fn remove<'a>(source: &'a str, origin: &Origin<'_>) -> Cow<'a, str> {
    let Origin::Bundle(map) = origin else { return source.into() };
    let is_bundled = |site: &&Site| map.get_sources().any(|file| file.contains(site.package));
    let sites = Vec::from_iter(SITES.iter().filter(is_bundled));
    if sites.is_empty() {
        return source.into();
    }
    let (table, mut source) = (map.generate_lookup_table(), source.to_owned());
    for site in sites {
        let mut edits = site.edits(&source);
        let line_starts = Vec::from_iter(source.match_indices('\n').map(|(at, _)| at + 1));
        edits.retain(|(read, _)| {
            let line = line_starts.partition_point(|&start| start <= read.start);
            let column = read.start - line.checked_sub(1).map_or(0, |before| line_starts[before]);
            let token = map.lookup_token_approx(&table, line as u32, column as u32);
            let file = token.and_then(|it| map.get_source(it.get_source_id()?));
            file.is_some_and(|file| file.contains(site.package))
        });
        let (mut edited, mut end) = (String::new(), 0);
        for (read, replacement) in edits {
            edited.extend([&source[end..read.start], &replacement]);
            end = read.end;
        }
        source = edited + &source[end..];
    }
    source.into()
}

impl Site {
    /// Each place of the read in `source`, in order, and what to put there.
    fn edits(&self, source: &str) -> Vec<(Range<usize>, String)> {
        let mut expected = Vec::from_iter(pieces(self.code).filter(is_code));
        let [first, end] = ["«", "»"].map(|mark| {
            let at = expected.iter().position(|&it| it == mark).expect("a site marks its read");
            expected.remove(at);
            at
        });
        // A bundler adds a number to a name that another file has too.
        let is_same = |((found, _), name): (&Placed<'_>, &&str)| {
            found.strip_prefix(name).is_some_and(|rest| rest.bytes().all(|it| it.is_ascii_digit()))
        };
        let found = unguarded(source);
        let matches = found.windows(expected.len()).filter(|found| found.iter().zip(&expected).all(is_same));
        let edits = matches.map(|found| {
            let renamed = |name| expected.iter().position(|&it| it == name).map_or(name, |at| found[at].0);
            let read = found[first].1.start..found[end - 1].1.end;
            (read, String::from_iter(pieces(self.replacement).map(renamed)))
        });
        edits.filter(|(read, _)| !source[read.clone()].contains('\n')).collect()
    }
}

type Placed<'a> = (&'a str, Range<usize>);

/// The pieces of a bundle's code. A name stands for the guard of its dead zone too.
fn unguarded(source: &str) -> Vec<Placed<'_>> {
    let offset = |piece: &str| piece.as_ptr().addr() - source.as_ptr().addr();
    let all = Vec::from_iter(pieces(source).filter(is_code));
    let (mut placed, mut rest) = (Vec::new(), &all[..]);
    while let Some(&first) = rest.first() {
        let (piece, count) = guarded_read(rest).unwrap_or((first, 1));
        let last = rest[count - 1];
        placed.push((piece, offset(first)..offset(last) + last.len()));
        rest = &rest[count..];
    }
    placed
}

fn is_code(piece: &&str) -> bool {
    !piece.trim().is_empty()
}

/// Splits code into words and single other characters.
fn pieces(mut code: &str) -> impl Iterator<Item = &str> {
    std::iter::from_fn(move || {
        let word =
            code.find(|it: char| !it.is_alphanumeric() && it != '_' && it != '$').unwrap_or(code.len());
        let (piece, rest) = code.split_at(word.max(code.chars().next()?.len_utf8()));
        code = rest;
        Some(piece)
    })
}
