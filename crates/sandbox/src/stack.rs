//! Turns the engine's stack traces into ones that speak of the source as its author wrote it.

use oxc_sourcemap::SourceMap;
use tidewell_model::ids::excerpt;
use tidewell_model::program::Code;

use crate::abi::MODULE_NAME;

const SOURCE_NAME: &str = "program.ts";
const MAX_FRAMES: usize = 16;

/// Keeps the frames that are in the program. `None` if there are none.
pub fn in_source(code: &Code, trace: &str) -> Option<String> {
    let mut frames = trace.lines().filter_map(|frame| split(frame, MODULE_NAME)).take(MAX_FRAMES).peekable();
    frames.peek()?;
    let map = SourceMap::from_json_string(&code.source_map).ok()?;
    let table = map.generate_lookup_table();
    let lines: Vec<&str> = code.javascript.split('\n').collect();
    let frames = frames.filter_map(|(before, line, column, after)| {
        // The engine counts bytes from 1, and the map UTF-16 units from 0.
        let (line, bytes) = (line.checked_sub(1)?, column.saturating_sub(1) as usize);
        let text = lines.get(line as usize)?;
        let units = text[..text.floor_char_boundary(bytes)].encode_utf16().count();
        let token = map.lookup_token_approx(&table, line, units as u32)?;
        let (line, column) = (token.get_src_line() + 1, token.get_src_col() + 1);
        Some(format!("{}{SOURCE_NAME}:{line}:{column}{after}", excerpt(before)))
    });
    Some(frames.collect::<Vec<_>>().join("\n")).filter(|stack| !stack.is_empty())
}

/// The line and column of the innermost frame of a stack that `in_source` made.
pub fn position(stack: &str) -> Option<(u32, u32)> {
    split(stack.lines().next()?, SOURCE_NAME).map(|(_, line, column, _)| (line, column))
}

/// Splits a frame such as `    at add (file:3:14)` around its place.
fn split<'a>(frame: &'a str, file: &str) -> Option<(&'a str, u32, u32, &'a str)> {
    let (frame, after) = frame.strip_suffix(')').map_or((frame, ""), |frame| (frame, ")"));
    let (frame, column) = frame.rsplit_once(':')?;
    let (frame, line) = frame.rsplit_once(':')?;
    Some((frame.strip_suffix(file)?, line.parse().ok()?, column.parse().ok()?, after))
}
