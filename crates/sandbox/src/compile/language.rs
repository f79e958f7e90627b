//! Parses a source as JavaScript or as TypeScript. Neither contains the other: `[a<b, c>(d)]` holds two
//! comparisons in one, and a call with type arguments in the other.

use std::collections::HashSet;

use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::{CallExpression, Class, ImportDeclaration, TSLiteral, TSType, TSTypeName};
use oxc::ast_visit::Visit;
use oxc::parser::{ParseOptions, Parser, ParserReturn};
use oxc::span::{SourceType, Span};

use super::origin::Origin;
use super::strip::Fault;

pub const AMBIGUOUS: &str = "this is a comparison in JavaScript and a type in TypeScript; \
    end the source with `//# sourceURL=program.js` or `//# sourceURL=program.ts`";

pub fn parse<'a>(
    arena: &'a Allocator,
    source: &'a str,
    origin: &Origin<'_>,
) -> Result<ParserReturn<'a>, Fault> {
    let parse_as = |language| parse_as(arena, source, language);
    if let Origin::File(name) = origin
        && let Ok(language) = SourceType::from_path(name)
    {
        return Ok(parse_as(if language.is_javascript() { SourceType::mjs() } else { SourceType::ts() }));
    }
    let javascript = parse_as(SourceType::mjs());
    if javascript.diagnostics.has_errors() {
        return Ok(parse_as(SourceType::ts()));
    } else if matches!(origin, Origin::Bundle(_)) {
        return Ok(javascript);
    }
    let typescript = parse_as(SourceType::ts());
    let mut names = Names::default();
    names.visit_program(&typescript.program);
    if typescript.diagnostics.has_errors() || names.has_variable_as_type() {
        return Ok(javascript);
    }
    names.doubtful.map_or(Ok(typescript), |span| Err((span, AMBIGUOUS)))
}

pub fn parse_as<'a>(arena: &'a Allocator, source: &'a str, language: SourceType) -> ParserReturn<'a> {
    let options = ParseOptions { parse_regular_expression: true, ..ParseOptions::default() };
    Parser::new(arena, source, language.with_module(true)).with_options(options).parse()
}

/// Whether type arguments are as good a reading as comparisons with numbers or strings on either side of a `,`.
fn are_doubtful(types: &[TSType<'_>]) -> bool {
    match types {
        // `a < "x" | "y" > (b)` computes nothing of use.
        [TSType::TSUnionType(it)] if it.types.iter().any(is_string) => false,
        [TSType::TSUnionType(it)] => it.types.iter().all(is_comparable),
        [TSType::TSIntersectionType(it)] => it.types.iter().all(is_comparable),
        [first, .., last] => is_comparable(first) && is_comparable(last),
        _ => false,
    }
}

fn is_string(it: &TSType<'_>) -> bool {
    matches!(it, TSType::TSLiteralType(it) if matches!(it.literal, TSLiteral::StringLiteral(_)))
}

/// Whether it is also a number or a string. A qualified name can only be such a constant as `Math.PI`, or one of `Intl`'s types.
fn is_comparable(it: &TSType<'_>) -> bool {
    match it {
        TSType::TSLiteralType(_) | TSType::TSTemplateLiteralType(_) => true,
        TSType::TSParenthesizedType(it) => is_comparable(&it.type_annotation),
        TSType::TSTypeReference(it) => {
            let is_qualified = matches!(it.type_name, TSTypeName::QualifiedName(_));
            first_name(&it.type_name)
                .is_some_and(|name| matches!(name, "NaN" | "Infinity") || is_qualified && name != "Intl")
        }
        _ => false,
    }
}

fn first_name<'a>(mut name: &TSTypeName<'a>) -> Option<&'a str> {
    while let TSTypeName::QualifiedName(qualified) = name {
        name = &qualified.left;
    }
    if let TSTypeName::IdentifierReference(first) = name { Some(first.name.as_str()) } else { None }
}

/// Of a source that is valid JavaScript, and so declares no types but by a class or an import.
#[derive(Default)]
struct Names<'a> {
    declared: HashSet<&'a str>,
    classes: HashSet<&'a str>,
    used_as_types: HashSet<&'a str>,
    /// The type arguments of reads such as `ctx.get`, which nobody compares with a number.
    of_reads: HashSet<Span>,
    doubtful: Option<Span>,
}

impl Names<'_> {
    /// A type checker would refuse that, so the author meant a comparison.
    fn has_variable_as_type(&self) -> bool {
        self.used_as_types.iter().any(|name| self.declared.contains(name) && !self.classes.contains(name))
    }
}

impl<'a> Visit<'a> for Names<'a> {
    fn enter_node(&mut self, node: AstKind<'a>) {
        match node {
            AstKind::BindingIdentifier(it) => _ = self.declared.insert(it.name.as_str()),
            AstKind::Class(Class { id: Some(id), .. }) => _ = self.classes.insert(id.name.as_str()),
            AstKind::TSTypeReference(it) => self.used_as_types.extend(first_name(&it.type_name)),
            AstKind::CallExpression(CallExpression { callee, type_arguments: Some(types), .. }) => {
                let method = callee.as_member_expression().and_then(|it| it.static_property_name());
                self.of_reads
                    .extend(matches!(method, Some("get" | "getMany" | "list")).then_some(types.span));
            }
            AstKind::TSTypeParameterInstantiation(it)
                if are_doubtful(&it.params) && !self.of_reads.contains(&it.span) =>
            {
                self.doubtful.get_or_insert(it.span);
            }
            _ => {}
        }
    }

    fn visit_import_declaration(&mut self, _: &ImportDeclaration<'a>) {}
}
