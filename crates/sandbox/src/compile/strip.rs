//! Checks a source and strips its types. This recurses as deep as the source nests, so it runs only
//! in a worker process.

use std::collections::HashSet;
use std::path::Path;

use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::{Argument, ImportOrExportKind, Program, StringLiteral};
use oxc::ast_visit::{Visit, walk};
use oxc::diagnostics::Diagnostics;
use oxc::semantic::SemanticBuilder;
use oxc::span::{GetSpan, SourceType, Span};
use oxc::transformer::{JsxOptions, TransformOptions, Transformer};
use oxc_sourcemap::SourceMap;
use serde::{Deserialize, Serialize};
use tidewell_model::ids::excerpt;
use tidewell_model::limits::SOURCE_NESTING;

use super::lowering::lower;
use super::origin::{Origin, compose, place_in};
use super::print::print;
use super::selection::{Reader, select};
use super::{CompileError, clock_reads, language, nameless, parameter_properties, renewal};
use crate::stack::SOURCE_NAME;

/// A chain such as `a + b + c` or `else if` nests in the syntax tree, though not to its author's eye.
const MAX_TREE_DEPTH: usize = 2048;

/// A place in the source, and why it cannot be compiled.
pub type Fault = (Span, &'static str);

#[derive(Serialize, Deserialize)]
pub struct Stripped {
    pub javascript: String,
    pub source_map: String,
}

pub fn too_deep() -> String {
    format!("the source is nested deeper than the limit of {SOURCE_NESTING}")
}

pub fn strip(source: &str) -> Result<Stripped, CompileError> {
    let source = source.strip_prefix('\u{feff}').unwrap_or(source);
    let origin = Origin::of(source)?;
    transform(&clock_reads::remove(source, &origin), &origin).map_err(|error| origin.locate(error))
}

fn transform(source: &str, origin: &Origin<'_>) -> Result<Stripped, CompileError> {
    let arena = Allocator::default();
    let parsed = language::parse(&arena, source, origin).map_err(|fault| refusal(source, fault))?;
    first_error(source, &parsed.diagnostics)?;
    let mut program = parsed.program;

    let mut rules = Rules::default();
    rules.visit_program(&program);
    if let Some((span, message)) = rules.broken {
        return Err(error_at(source, span.start as usize, message));
    }

    let chosen = select(&program, Reader::Compiler);
    let (javascript, map) = if chosen.is_empty() {
        without_types(&arena, &mut program, source)?
    } else {
        let (lowered, to_source) = lower(source, &chosen, Reader::Compiler)?.finish(SOURCE_NAME);
        let mut parsed = language::parse_as(&arena, &lowered, SourceType::ts());
        let (javascript, map) = first_error(&lowered, &parsed.diagnostics)
            .and_then(|()| without_types(&arena, &mut parsed.program, &lowered))
            .map_err(|error| CompileError { file: None, ..place_in(&to_source, error) })?;
        (javascript, compose(&map, &to_source))
    };
    Ok(Stripped { source_map: origin.extend(map).to_json_string(), javascript: javascript + renewal::STAMP })
}

/// Of a program that has no enum and no namespace of values.
fn without_types<'a>(
    arena: &'a Allocator,
    program: &mut Program<'a>,
    source: &str,
) -> Result<(String, SourceMap<'a>), CompileError> {
    nameless::keep(arena, program);

    let mut analysis = SemanticBuilder::new_compiler().with_check_syntax_error(true).build(program);
    let scoping = analysis.semantic.into_scoping();
    let declarations: HashSet<_> = scoping.symbol_ids().map(|it| scoping.symbol_span(it).start).collect();
    // Oxc says this of a mere read in a pattern's default too. The engine refuses the real assignments.
    analysis.diagnostics.retain(|it| {
        !(it.message.starts_with("Cannot assign to '") && it.message.ends_with("' in strict mode"))
            || it.labels.iter().any(|label| declarations.contains(&label.offset()))
    });
    first_error(source, &analysis.diagnostics)?;
    let options = TransformOptions { jsx: JsxOptions::disable(), ..TransformOptions::default() };
    let transformer = Transformer::new(arena, Path::new(SOURCE_NAME), &options);
    first_error(source, &transformer.build_with_scoping(scoping, program).diagnostics)?;
    parameter_properties::move_behind_super(program);
    let output = print(arena, program)?;
    Ok((output.code, output.map.expect("a source map was asked for")))
}

fn refusal(source: &str, (span, message): Fault) -> CompileError {
    error_at(source, span.start as usize, message.into())
}

pub fn first_error(source: &str, diagnostics: &Diagnostics) -> Result<(), CompileError> {
    let Some(error) = diagnostics.errors().next() else { return Ok(()) };
    let label = error.labels.iter().find(|label| label.primary()).or(error.labels.first());
    let message = &error.message[..error.message.floor_char_boundary(1024)];
    Err(error_at(source, label.map_or(0, |label| label.offset() as usize), message.to_owned()))
}

pub fn error_at(source: &str, offset: usize, message: String) -> CompileError {
    let before = &source[..source.floor_char_boundary(offset)];
    let line = before.matches('\n').count() + 1;
    let column = before.rsplit('\n').next().unwrap_or_default().encode_utf16().count() + 1;
    CompileError { line: line as u32, column: column as u32, ..CompileError::new(message) }
}

/// Finds the first import or nesting that is not allowed.
#[derive(Default)]
struct Rules {
    tree_depth: usize,
    nesting: usize,
    broken: Option<(Span, String)>,
}

impl Rules {
    fn refuse(&mut self, span: Span, message: impl FnOnce() -> String) {
        self.broken.get_or_insert_with(|| (span, message()));
    }

    fn nest(&mut self, span: Span) {
        self.nesting += 1;
        if self.nesting > SOURCE_NESTING {
            self.refuse(span, too_deep);
        }
    }

    fn check_import(&mut self, module: &StringLiteral<'_>, kind: ImportOrExportKind) {
        if module.value != "tidewell" && !kind.is_type() {
            let name = excerpt(&module.value);
            self.refuse(module.span, || {
                format!("cannot import {name:?}: a program can import only \"tidewell\"")
            });
        }
    }
}

impl<'a> Visit<'a> for Rules {
    fn enter_node(&mut self, node: AstKind<'a>) {
        self.tree_depth += 1;
        if self.tree_depth > MAX_TREE_DEPTH {
            self.refuse(node.span(), || {
                format!("{}, or has a chain of over {MAX_TREE_DEPTH} links", too_deep())
            });
        }
        if is_nesting(node) {
            self.nest(node.span());
        }
        match node {
            AstKind::ImportDeclaration(it) => self.check_import(&it.source, it.import_kind),
            AstKind::ExportFromDeclaration(it) => self.check_import(&it.source, it.export_kind),
            AstKind::ExportAllDeclaration(it) => self.check_import(&it.source, it.export_kind),
            AstKind::ImportExpression(_) | AstKind::TSExternalModuleReference(_) => {
                self.refuse(node.span(), || {
                    "cannot import like this: a program can import only \"tidewell\", and only statically"
                        .into()
                });
            }
            _ => {}
        }
    }

    fn leave_node(&mut self, node: AstKind<'a>) {
        self.tree_depth -= 1;
        self.nesting -= usize::from(is_nesting(node));
    }

    fn visit_arguments(&mut self, arguments: &oxc::allocator::Vec<'a, Argument<'a>>) {
        if let Some(first) = arguments.first() {
            self.nest(first.span());
            walk::walk_arguments(self, arguments);
            self.nesting -= 1;
        }
    }
}

/// Whether a node puts brackets around its children.
fn is_nesting(node: AstKind<'_>) -> bool {
    use AstKind::*;
    matches!(
        node,
        ArrayExpression(_)
            | ObjectExpression(_)
            | ParenthesizedExpression(_)
            | TemplateLiteral(_)
            | BlockStatement(_)
            | SwitchStatement(_)
            | FunctionBody(_)
            | ClassBody(_)
            | ArrayPattern(_)
            | ObjectPattern(_)
            | TSModuleBlock(_)
            | TSTypeLiteral(_)
            | TSTupleType(_)
            | TSParenthesizedType(_)
            | TSTypeParameterInstantiation(_)
    )
}
