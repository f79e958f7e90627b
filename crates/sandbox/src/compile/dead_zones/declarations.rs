//! Which of a bundle's variables were declared with `const`, `let` or `class`.

use std::ops::Range;

use oxc::allocator::Allocator;
use oxc::ast::ast::{BindingIdentifier, Declaration, ExportDefaultDeclarationKind, Statement};
use oxc::parser::Parser;
use oxc::span::{GetSpan, SourceType, Span};
use oxc_sourcemap::SourceMap;

use super::Reader;
use crate::compile::places::{Place, Places};

/// A file's number in the map, and a place in it.
pub type Origin = (u32, Place);

pub struct Lexical {
    pub name: Range<Origin>,
    /// `let a;` has none.
    pub has_value: bool,
}

pub struct Declarations<'a> {
    places: &'a Places,
    /// Both are in order.
    tokens: Vec<(Place, Option<Origin>)>,
    lexicals: Vec<Lexical>,
}

impl<'a> Declarations<'a> {
    pub fn new(map: &SourceMap<'_>, places: &'a Places, read: Reader<'_>) -> Self {
        let mut lexicals = Vec::new();
        for (file, name) in (0..).zip(map.get_sources()) {
            let Ok(language) = SourceType::from_path(name) else { continue };
            let Some(text) = read(name) else { continue };
            let (arena, places) = (Allocator::default(), Places::of(&text));
            let program = Parser::new(&arena, &text, language.with_module(true)).parse().program;
            lexicals.extend(program.body.iter().flat_map(declared).map(|(span, has_value)| Lexical {
                name: (file, places.at(span.start))..(file, places.at(span.end)),
                has_value,
            }));
        }
        let tokens = map.get_tokens().map(|it| {
            let origin = it.get_source_id().map(|file| (file, (it.get_src_line(), it.get_src_col())));
            ((it.get_dst_line(), it.get_dst_col()), origin)
        });
        Self { places, tokens: tokens.collect(), lexicals }
    }

    pub fn of(&self, name: &BindingIdentifier<'_>) -> Option<&Lexical> {
        let origin = self.origins(name.span).next()?;
        let next = self.lexicals.get(self.lexicals.partition_point(|it| it.name.end <= origin));
        next.filter(|it| it.name.contains(&origin))
    }

    /// Of the last token up to this offset in the bundle.
    pub fn origin(&self, offset: u32) -> Option<Origin> {
        let place = self.places.at(offset);
        self.tokens[..self.tokens.partition_point(|it| it.0 <= place)].last()?.1
    }

    /// Of the tokens within a part of the bundle.
    pub fn origins(&self, span: Span) -> impl Iterator<Item = Origin> {
        let [start, end] = [span.start, span.end]
            .map(|offset| self.places.at(offset))
            .map(|place| self.tokens.partition_point(|it| it.0 < place));
        self.tokens[start..end].iter().filter_map(|it| it.1)
    }
}

/// The names that have a dead zone, and whether each is given a value.
fn declared(statement: &Statement<'_>) -> Vec<(Span, bool)> {
    let declaration = match statement {
        Statement::ExportDeclaration(export) => Some(&export.declaration),
        Statement::ExportDefaultDeclaration(export) => {
            let keywords = Span::new(export.span.start, export.declaration.span().start);
            return match &export.declaration {
                ExportDefaultDeclarationKind::ClassDeclaration(class) => {
                    vec![(class.id.as_ref().map_or(keywords, |it| it.span), true)]
                }
                other => Vec::from_iter(other.is_expression().then_some((keywords, true))),
            };
        }
        other => other.as_declaration(),
    };
    match declaration {
        Some(Declaration::ClassDeclaration(class)) => class.id.iter().map(|it| (it.span, true)).collect(),
        Some(Declaration::VariableDeclaration(list)) if list.kind.is_lexical() => list
            .declarations
            .iter()
            .flat_map(|it| {
                it.id.get_binding_identifiers().into_iter().map(|name| (name.span, it.init.is_some()))
            })
            .collect(),
        _ => Vec::new(),
    }
}
