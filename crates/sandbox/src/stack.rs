//! Turns the engine's stack traces into ones that speak of the source as its author wrote it.

use std::cell::RefCell;

use oxc_sourcemap::SourceMap;
use quick_cache::unsync::Cache;
use tidewell_model::CodeHash;
use tidewell_model::ids::excerpt;
use tidewell_model::program::Code;

use crate::abi::MODULE_NAME;

/// The file of a source that does not say where it came from.
pub const SOURCE_NAME: &str = "program.ts";
const MAX_FRAMES: usize = 16;

type Trace = (CodeHash, blake3::Hash);

thread_local! {
    /// A bundle's map takes milliseconds to read, and a program mostly fails in the same few places.
    static RECENT: RefCell<Cache<Trace, Option<String>>> = RefCell::new(Cache::new(256));
}

/// Keeps the frames that are in the program. `None` if there are none.
pub fn in_source(code: &Code, trace: &str) -> Option<String> {
    let key = (code.hash, blake3::hash(trace.as_bytes()));
    RECENT.with_borrow_mut(|recent| {
        recent.get(&key).cloned().unwrap_or_else(|| {
            let stack = translate(code, trace);
            recent.insert(key, stack.clone());
            stack
        })
    })
}

fn translate(code: &Code, trace: &str) -> Option<String> {
    let frames = trace.lines().filter_map(split);
    let frames = frames.filter_map(|(before, line, column, after)| {
        Some((before.strip_suffix(MODULE_NAME)?, line, column, after))
    });
    let mut frames = frames.take(MAX_FRAMES).peekable();
    frames.peek()?;
    let map = SourceMap::from_json_string(&code.source_map).ok()?;
    let table = map.generate_lookup_table();
    let starts =
        Vec::from_iter([0].into_iter().chain(code.javascript.match_indices('\n').map(|it| it.0 + 1)));
    // The map also ends a line at these, but the engine does not within a literal.
    let breaks =
        Vec::from_iter(code.javascript.match_indices(['\u{2028}', '\u{2029}']).map(|(at, it)| at + it.len()));
    let frames = frames.filter_map(|(before, line, column, after)| {
        // The engine counts bytes from 1, and the map UTF-16 units from 0.
        let (line, bytes) = (line.checked_sub(1)?, column.saturating_sub(1) as usize);
        let start = *starts.get(line as usize)?;
        let end = code.javascript.floor_char_boundary(start + bytes);
        let breaks = &breaks[..breaks.partition_point(|&at| at <= end)];
        let units =
            code.javascript[breaks.last().map_or(start, |&at| start.max(at))..end].encode_utf16().count();
        let token = map.lookup_token_approx(&table, line + breaks.len() as u32, units as u32)?;
        let (line, column) = (token.get_src_line().checked_add(1)?, token.get_src_col().checked_add(1)?);
        let file = map.get_source(token.get_source_id()?)?;
        Some(format!("{}{file}:{line}:{column}{after}", excerpt(before)))
    });
    Some(frames.collect::<Vec<_>>().join("\n")).filter(|stack| !stack.is_empty())
}

/// The file, if it is known, and the line and column of the innermost frame of a stack that
/// `in_source` made.
pub fn position(stack: &str) -> Option<(Option<String>, u32, u32)> {
    let (before, line, column, after) = split(stack.lines().next()?)?;
    let (_, file) = before.split_once(if after.is_empty() { "at " } else { " (" })?;
    Some(((file != SOURCE_NAME).then(|| file.to_owned()), line, column))
}

/// Splits a frame such as `    at add (file:3:14)` around its line and column.
fn split(frame: &str) -> Option<(&str, u32, u32, &str)> {
    let (frame, after) = frame.strip_suffix(')').map_or((frame, ""), |frame| (frame, ")"));
    let (frame, column) = frame.rsplit_once(':')?;
    let (frame, line) = frame.rsplit_once(':')?;
    Some((frame, line.parse().ok()?, column.parse().ok()?, after))
}
