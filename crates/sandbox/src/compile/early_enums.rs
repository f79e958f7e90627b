//! `tsc` puts a `const enum`'s values wherever they are used, so it can be used above its declaration. One that is made
//! from another file's constant has its values only once it has run. So in a bundle it runs before the rest of its file.

use std::collections::HashSet;

use oxc::ast::AstKind;
use oxc::ast::ast::{Declaration, Program, Statement};
use oxc::ast_visit::Visit;
use oxc::span::{GetSpan, Span};

use super::selection::declaration;

/// The places of such enums and of the constants that they are made from, in order. `lowered` are those given to swc.
pub fn early_enums(program: &Program<'_>, lowered: &[Span]) -> Vec<Span> {
    let parts = Vec::from_iter(program.body.iter().filter_map(|it| Part::of(it, lowered)));
    let mut early = Vec::new();
    for root in parts.iter().filter(|it| it.is_const_enum) {
        let mut needed = vec![root];
        while let Some(next) = parts.iter().find(|part| {
            needed.iter().all(|it| it.place != part.place)
                && needed.iter().any(|it| !it.uses.is_disjoint(&part.declares))
        }) {
            needed.push(next);
        }
        if needed.iter().all(|it| it.can_move) {
            early.extend(needed.iter().map(|it| it.place));
        }
    }
    early.sort();
    early.dedup();
    early
}

/// A declaration at the top level.
#[derive(Default)]
struct Part<'a> {
    place: Span,
    declares: HashSet<&'a str>,
    uses: HashSet<&'a str>,
    is_const_enum: bool,
    /// It is a constant or an enum, and working it out changes nothing.
    can_move: bool,
}

impl<'a> Part<'a> {
    fn of(statement: &Statement<'a>, lowered: &[Span]) -> Option<Self> {
        let declaration = declaration(statement).filter(|it| !it.is_type() && !it.declare())?;
        let mut part = Self { place: statement.span(), ..Self::default() };
        match declaration {
            // The bundler inlines an enum of literals.
            Declaration::TSEnumDeclaration(_) if !lowered.contains(&part.place) => return None,
            Declaration::TSEnumDeclaration(it) => (part.is_const_enum, part.can_move) = (it.r#const, true),
            Declaration::VariableDeclaration(it) => {
                let names = it.declarations.iter().flat_map(|it| it.id.get_binding_identifiers());
                part.declares.extend(names.map(|it| it.name.as_str()));
                part.can_move = it.kind.is_const();
            }
            Declaration::TSNamespaceDeclaration(it) => _ = part.declares.insert(it.id.name.as_str()),
            _ => {}
        }
        part.declares.extend(declaration.id().map(|it| it.name.as_str()));
        part.visit_declaration(declaration);
        Some(part)
    }
}

impl<'a> Visit<'a> for Part<'a> {
    fn enter_node(&mut self, node: AstKind<'a>) {
        use AstKind::*;
        match node {
            IdentifierReference(it) => _ = self.uses.insert(it.name.as_str()),
            CallExpression(_)
            | NewExpression(_)
            | TaggedTemplateExpression(_)
            | AssignmentExpression(_)
            | UpdateExpression(_)
            | AwaitExpression(_)
            | Class(_) => self.can_move = false,
            _ => {}
        }
    }
}
