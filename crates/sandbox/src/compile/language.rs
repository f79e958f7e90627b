//! Parses a source as JavaScript or as TypeScript. Neither contains the other: `[a<b, c>(d)]` holds two
//! comparisons in one, and a call with type arguments in the other.

use std::collections::HashSet;

use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::{Class, ImportDeclaration, TSTypeName};
use oxc::ast_visit::Visit;
use oxc::parser::{ParseOptions, Parser, ParserReturn};
use oxc::span::SourceType;

use super::origin::Origin;

pub fn parse<'a>(arena: &'a Allocator, source: &'a str, origin: &Origin<'_>) -> ParserReturn<'a> {
    let parse_as = |language: SourceType| {
        let options = ParseOptions { parse_regular_expression: true, ..ParseOptions::default() };
        Parser::new(arena, source, language.with_module(true)).with_options(options).parse()
    };
    if let Origin::File(name) = origin
        && let Ok(language) = SourceType::from_path(name)
    {
        return parse_as(if language.is_javascript() { SourceType::mjs() } else { SourceType::ts() });
    }
    let javascript = parse_as(SourceType::mjs());
    if javascript.diagnostics.has_errors() {
        return parse_as(SourceType::ts());
    } else if matches!(origin, Origin::Bundle(_)) {
        return javascript;
    }
    let typescript = parse_as(SourceType::ts());
    let mut names = Names::default();
    names.visit_program(&typescript.program);
    if typescript.diagnostics.has_errors() || names.has_variable_as_type() { javascript } else { typescript }
}

/// Of a source that is valid JavaScript, and so declares no types but by a class or an import.
#[derive(Default)]
struct Names<'a> {
    declared: HashSet<&'a str>,
    classes: HashSet<&'a str>,
    used_as_types: HashSet<&'a str>,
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
            AstKind::TSTypeReference(it) => {
                let mut name = &it.type_name;
                while let TSTypeName::QualifiedName(qualified) = name {
                    name = &qualified.left;
                }
                if let TSTypeName::IdentifierReference(first) = name {
                    self.used_as_types.insert(first.name.as_str());
                }
            }
            _ => {}
        }
    }

    fn visit_import_declaration(&mut self, _: &ImportDeclaration<'a>) {}
}
