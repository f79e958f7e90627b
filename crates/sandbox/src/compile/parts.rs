//! Prepares a file for the bundler, whose own enums and namespaces differ from those of `tsc`.

use std::path::Path;
use std::thread;

use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast_visit::Visit;
use oxc::parser::Parser;
use oxc::span::SourceType;

use super::CompileError;
use super::strip::{Reader, first_error, lower};
use super::worker::STACK_BYTES;

/// What to bundle in place of a TypeScript file, if it has a namespace or a computed enum. For the user's own machine, since
/// nothing bounds the cost.
pub fn for_bundler(path: &Path, source: &str) -> Result<Option<String>, CompileError> {
    on_a_deep_stack(|| lowered(path, source))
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

fn lowered(path: &Path, source: &str) -> Result<Option<String>, CompileError> {
    let arena = Allocator::default();
    let mut parsed =
        Parser::new(&arena, source, SourceType::from_path(path).unwrap_or(SourceType::ts())).parse();
    let mut search = Search::default();
    search.visit_program(&parsed.program);
    if !search.has_found {
        return Ok(None);
    }
    first_error(source, &parsed.diagnostics)?;
    let output = lower(&arena, &mut parsed.program, source, Reader::Bundler)?;
    let mut map = output.map.expect("a source map was asked for");
    map.set_sources([path.file_name().unwrap_or_default().to_string_lossy()]);
    Ok(Some(format!("{}//# sourceMappingURL={}\n", output.code, map.to_data_url())))
}

#[derive(Default)]
struct Search {
    has_found: bool,
    /// How many enums are around the present node.
    depth: usize,
}

impl<'a> Visit<'a> for Search {
    fn enter_node(&mut self, node: AstKind<'a>) {
        match node {
            AstKind::TSEnumDeclaration(_) => self.depth += 1,
            // The bundler gets enums of literals right, and inlines them as `tsc` does a `const enum`.
            AstKind::IdentifierReference(_) => self.has_found |= self.depth > 0,
            AstKind::TSModuleBlock(_) => self.has_found = true,
            _ => {}
        }
    }

    fn leave_node(&mut self, node: AstKind<'a>) {
        self.depth -= usize::from(matches!(node, AstKind::TSEnumDeclaration(_)));
    }
}
