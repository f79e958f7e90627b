//! Hides from the transformer what a project's `tsconfig.json` decides, since only the bundler reads that: which
//! imports stay, and when parameter properties are set.

use std::collections::HashMap;
use std::mem::take;

use oxc::allocator::{Allocator, TakeIn};
use oxc::ast::ast::{FormalParameter, Program, Statement, TSAccessibility};
use oxc::ast::builder::AstBuilder;
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::span::Span;

pub struct Hidden<'a> {
    imports: Vec<Statement<'a>>,
    modifiers: Modifiers,
}

impl<'a> Hidden<'a> {
    /// Of a program that has been analysed, but not transformed.
    pub fn take(arena: &'a Allocator, program: &mut Program<'a>) -> Self {
        use Statement::{ExportAllDeclaration, ExportFromDeclaration, ImportDeclaration};
        let mut hidden = Self { imports: Vec::new(), modifiers: Modifiers::default() };
        for statement in program.body.take_in(&AstBuilder::new(arena)) {
            match statement {
                ImportDeclaration(_) | ExportFromDeclaration(_) | ExportAllDeclaration(_) => {
                    hidden.imports.push(statement)
                }
                _ => program.body.push(statement),
            }
        }
        hidden.modifiers.visit_program(program);
        hidden
    }

    /// Imports run first wherever they stand.
    pub fn put_back(mut self, program: &mut Program<'a>) {
        self.modifiers.visit_program(program);
        program.body.splice(0..0, self.imports);
    }
}

/// One visit takes the modifiers off each parameter, and the next puts them back.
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
