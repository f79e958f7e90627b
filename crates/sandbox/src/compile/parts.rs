//! Prepares a file for the bundler, whose own enums and namespaces differ from those of `tsc`.
//!
//! Only their statements change. The rest stays as it is written, since only the bundler reads `tsconfig.json`.

use std::collections::HashMap;
use std::mem::take;
use std::path::Path;
use std::thread;

use oxc::allocator::{Allocator, TakeIn};
use oxc::ast::ast::{FormalParameter, Statement, TSAccessibility};
use oxc::ast::builder::AstBuilder;
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::parser::Parser;
use oxc::span::{SPAN, SourceType, Span};

use super::CompileError;
use super::print::print;
use super::selection::{place_of, select};
use super::spliced::Spliced;
use super::strip::{first_error, lower, refusal};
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
    let parsed = Parser::new(&arena, source, SourceType::from_path(path).unwrap_or(SourceType::ts())).parse();
    let (mut program, ast) = (parsed.program, &AstBuilder::new(&arena));
    let chosen = select(&program).map_err(|fault| refusal(source, fault))?;
    if chosen.is_empty() {
        return Ok(None);
    }
    first_error(source, &parsed.diagnostics)?;
    let mut modifiers = Modifiers::default();
    // A `debugger` ends what becomes of each statement. The file's own are not chosen.
    lower(&arena, &mut program, source, |program| {
        for statement in program.body.take_in(ast).into_iter().filter(|it| chosen.contains(&place_of(it))) {
            program.body.extend([statement, Statement::new_debugger_statement(SPAN, ast)]);
        }
        modifiers.visit_program(program);
    })?;
    modifiers.visit_program(&mut program);

    program.directives.clear();
    program.hashbang = None;
    let mut statements = program.body.take_in(ast).into_iter();
    let (mut spliced, mut copied) = (Spliced::new(source), 0);
    for place in chosen {
        spliced.copy(copied..place.start);
        program.body.clear();
        program
            .body
            .extend(statements.by_ref().take_while(|it| !matches!(it, Statement::DebuggerStatement(_))));
        spliced.add(print(&arena, &mut program)?);
        copied = place.end;
    }
    spliced.copy(copied..source.len() as u32);
    Ok(Some(spliced.finish(&path.file_name().unwrap_or_default().to_string_lossy())))
}

/// When parameter properties are set depends on `tsconfig.json`. One visit takes their modifiers off, so that the
/// transformer leaves them to the bundler, and the next puts them back.
#[derive(Default)]
struct Modifiers(HashMap<Span, (Option<TSAccessibility>, bool, bool)>);

impl<'a> VisitMut<'a> for Modifiers {
    fn visit_formal_parameter(&mut self, it: &mut FormalParameter<'a>) {
        if it.has_modifier() {
            self.0.insert(
                it.span,
                (take(&mut it.accessibility), take(&mut it.readonly), take(&mut it.r#override)),
            );
        } else if let Some(modifiers) = self.0.remove(&it.span) {
            (it.accessibility, it.readonly, it.r#override) = modifiers;
        }
        walk_mut::walk_formal_parameter(self, it);
    }
}
