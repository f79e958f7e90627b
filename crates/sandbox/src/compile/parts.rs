//! Prepares a file for the bundler, whose own enums and namespaces differ from those of `tsc`.
//!
//! Only their statements change. The rest stays as it is written, since only the bundler reads `tsconfig.json`.

use std::path::Path;
use std::thread;

use oxc::allocator::Allocator;
use oxc::parser::Parser;
use oxc::span::SourceType;

use super::CompileError;
use super::lowering::lower;
use super::selection::{Enums, Reader, select};
use super::strip::first_error;
use super::worker::STACK_BYTES;

/// What to bundle in place of a TypeScript file, if it has a namespace or a computed enum. For the user's own machine, since
/// nothing bounds the cost.
pub fn for_bundler(path: &Path, source: &str, enums: Enums) -> Result<Option<String>, CompileError> {
    on_a_deep_stack(|| lowered(path, source, enums))
}

/// The bundler inlines an enum's member even where another file assigns to it.
pub fn assigns_to_a_literal(bundle: &str) -> Result<bool, CompileError> {
    on_a_deep_stack(|| {
        let arena = Allocator::default();
        let parsed = Parser::new(&arena, bundle, SourceType::mjs()).parse();
        Ok(parsed.diagnostics.errors().any(|it| it.message == "Cannot assign to this expression"))
    })
}

pub fn on_a_deep_stack<T: Send>(
    work: impl FnOnce() -> Result<T, CompileError> + Send,
) -> Result<T, CompileError> {
    thread::scope(|scope| {
        let deep = thread::Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, work);
        let result = deep.map_err(|cause| CompileError::new(cause.to_string()))?.join();
        result.map_err(|_| CompileError::new("the compiler cannot handle this source"))?
    })
}

fn lowered(path: &Path, source: &str, enums: Enums) -> Result<Option<String>, CompileError> {
    let (arena, language) = (Allocator::default(), SourceType::from_path(path).unwrap_or(SourceType::ts()));
    let parsed = Parser::new(&arena, source, language).parse();
    let reader = Reader::Bundler { has_jsx: language.is_jsx(), enums };
    let chosen = select(&parsed.program, reader);
    if chosen.is_empty() {
        return Ok(None);
    }
    first_error(source, &parsed.diagnostics)?;
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let (text, map) = lower(source, &chosen, reader)?.finish(&name);
    Ok(Some(format!("{text}//# sourceMappingURL={}\n", map.to_data_url())))
}
