//! Where a source came from, as its last line may say: `//# sourceURL=` names its file, and an inline
//! `//# sourceMappingURL=` leads from a bundle back to the files in it. The map is the user's, so it is
//! read only in a worker process, and what is stored is a map of our own making.

use base64::Engine;
use base64::engine::general_purpose::STANDARD_PAD_INDIFFERENT as BASE64;
use oxc_sourcemap::{SourceMap, Token};
use tidewell_model::program::MAP_COMMENT;

use super::CompileError;

const NAME_COMMENT: &str = "//# sourceURL=";
const FILE_NAME_BYTES: usize = 256;

pub enum Origin<'a> {
    Unknown,
    File(&'a str),
    Bundle(Box<SourceMap<'static>>),
}

impl<'a> Origin<'a> {
    pub fn of(source: &'a str) -> Result<Self, CompileError> {
        let last_line = source.trim_end().lines().next_back().unwrap_or_default();
        if let Some(name) = last_line.strip_prefix(NAME_COMMENT) {
            return Ok(Self::File(name));
        }
        let Some((_, encoded)) = last_line.strip_prefix(MAP_COMMENT).and_then(|it| it.split_once("base64,"))
        else {
            return Ok(Self::Unknown);
        };
        let map = decode(encoded).map_err(|cause| CompileError {
            line: source.trim_end().lines().count() as u32,
            ..CompileError::new(format!("the inline source map is not valid: {cause:.200}"))
        })?;
        Ok(Self::Bundle(Box::new(map)))
    }

    /// Makes a map that leads to the source lead on to its origin.
    pub fn extend<'m>(&self, mut map: SourceMap<'m>) -> SourceMap<'m> {
        map.set_source_contents(Vec::new());
        match self {
            Self::Unknown => map,
            Self::File(name) => {
                map.set_sources([file_name(name)]);
                map
            }
            Self::Bundle(bundle) => compose(&map, bundle),
        }
    }

    /// Moves an error in the source to its place in the origin, if it has one.
    pub fn locate(&self, error: CompileError) -> CompileError {
        if let Self::Bundle(bundle) = self { place_in(bundle, error) } else { error }
    }
}

/// Moves an error to the place that its own is mapped to.
pub fn place_in(bundle: &SourceMap<'_>, error: CompileError) -> CompileError {
    let table = bundle.generate_lookup_table();
    let Some(token) = bundle.lookup_token_approx(&table, error.line - 1, error.column - 1) else {
        return error;
    };
    let Some(file) = token.get_source_id().and_then(|id| bundle.get_source(id)) else { return error };
    let (line, column) = (token.get_src_line().saturating_add(1), token.get_src_col().saturating_add(1));
    CompileError { file: Some(file_name(file)), line, column, ..error }
}

fn decode(encoded: &str) -> Result<SourceMap<'static>, String> {
    let bytes = BASE64.decode(encoded).map_err(|cause| cause.to_string())?;
    let text = str::from_utf8(&bytes).map_err(|cause| cause.to_string())?;
    SourceMap::from_json_string(text).map(SourceMap::into_owned).map_err(|cause| cause.to_string())
}

/// Code that the bundler added has no origin. Its tokens stay, without a source, so that it is not
/// taken for the code before it.
pub fn compose(to_bundle: &SourceMap<'_>, bundle: &SourceMap<'_>) -> SourceMap<'static> {
    let table = bundle.generate_lookup_table();
    let tokens = to_bundle.get_tokens().map(|token| {
        let origin = bundle.lookup_token_approx(&table, token.get_src_line(), token.get_src_col());
        let (line, column, source) =
            origin.map_or((0, 0, None), |it| (it.get_src_line(), it.get_src_col(), it.get_source_id()));
        Token::new(token.get_dst_line(), token.get_dst_col(), line, column, source, None)
    });
    let sources = bundle.get_sources().map(|name| file_name(name).into()).collect();
    SourceMap::new(None, Vec::new(), None, sources, Vec::new(), tokens.collect(), None)
}

/// Bounded, and on one line, as a frame of a stack needs it.
fn file_name(name: &str) -> String {
    name[name.ceil_char_boundary(name.len().saturating_sub(FILE_NAME_BYTES))..].replace(char::is_control, " ")
}
