//! Which of a file's statements the bundler would get wrong: those with a namespace of values or a computed enum.

use std::collections::HashSet;

use oxc::ast::AstKind;
use oxc::ast::ast::{
    Declaration, ExportDefaultDeclarationKind, Program, PropertyDefinition, PropertyDefinitionType,
    Statement, TSExternalModuleDeclaration, TSGlobalDeclaration, TSNamespaceDeclaration,
    TSNamespaceDeclarationBody,
};
use oxc::ast_visit::{Visit, walk};
use oxc::span::{GetSpan, Span};

use super::strip::Fault;

/// The places of such statements at the top level, in order.
pub fn select(program: &Program<'_>) -> Result<Vec<Span>, Fault> {
    let searches = Vec::from_iter(program.body.iter().map(|statement| {
        let mut search = Search::default();
        search.visit_statement(statement);
        (statement, search)
    }));
    let found = searches.iter().filter(|(_, search)| search.has_found);
    let names: HashSet<_> = found.filter_map(|(it, _)| Some(declaration(it)?.id()?.name.as_str())).collect();
    // The parts of one object are all made in one way.
    let is_a_part = |statement| matches!(declaration(statement), Some(Declaration::TSEnumDeclaration(it)) if names.contains(it.id.name.as_str()));
    let chosen = searches.iter().filter(|(statement, search)| search.has_found || is_a_part(statement));
    chosen.map(|(statement, search)| search.fault.map_or(Ok(place_of(statement)), Err)).collect()
}

/// With the decorators that may come before its `export`.
pub fn place_of(statement: &Statement<'_>) -> Span {
    let class = match (statement, declaration(statement)) {
        (Statement::ExportDefaultDeclaration(it), _) => match &it.declaration {
            ExportDefaultDeclarationKind::ClassDeclaration(class) => Some(class),
            _ => None,
        },
        (_, Some(Declaration::ClassDeclaration(class))) => Some(class),
        _ => None,
    };
    class.into_iter().flat_map(|it| &it.decorators).fold(statement.span(), |all, it| all.merge(it.span))
}

pub fn declaration<'s, 'a>(statement: &'s Statement<'a>) -> Option<&'s Declaration<'a>> {
    match statement {
        Statement::ExportDeclaration(it) => Some(&it.declaration),
        other => other.as_declaration(),
    }
}

#[derive(Default)]
struct Search {
    has_found: bool,
    /// How many enums are around the present node.
    depth: usize,
    /// What the transformer would drop.
    fault: Option<Fault>,
}

impl<'a> Visit<'a> for Search {
    fn enter_node(&mut self, node: AstKind<'a>) {
        use Declaration::{TSInterfaceDeclaration, TSNamespaceDeclaration, TSTypeAliasDeclaration};
        match node {
            AstKind::TSEnumDeclaration(_) => self.depth += 1,
            // The bundler gets enums of literals right, and inlines them as `tsc` does a `const enum`.
            AstKind::IdentifierReference(_) => self.has_found |= self.depth > 0,
            AstKind::TSModuleBlock(block) => {
                self.has_found |= !block.body.iter().map(declaration).all(|it| {
                    matches!(
                        it,
                        Some(
                            TSInterfaceDeclaration(_) | TSTypeAliasDeclaration(_) | TSNamespaceDeclaration(_)
                        )
                    )
                })
            }
            _ => {}
        }
    }

    fn leave_node(&mut self, node: AstKind<'a>) {
        self.depth -= usize::from(matches!(node, AstKind::TSEnumDeclaration(_)));
    }

    fn visit_property_definition(&mut self, it: &PropertyDefinition<'a>) {
        if !it.decorators.is_empty()
            && (it.declare || it.r#type != PropertyDefinitionType::PropertyDefinition)
        {
            let message = "a `declare` or `abstract` field cannot have a decorator in a namespace, or beside a \
                computed enum; move its class to the top of the file";
            self.fault.get_or_insert((it.span, message));
        }
        walk::walk_property_definition(self, it);
    }

    fn visit_ts_namespace_declaration(&mut self, it: &TSNamespaceDeclaration<'a>) {
        if !it.declare {
            // The bundler makes an object of `namespace A.B`, even if that has only types.
            self.has_found |= matches!(it.body, TSNamespaceDeclarationBody::TSNamespaceDeclaration(_));
            walk::walk_ts_namespace_declaration(self, it);
        }
    }

    fn visit_ts_global_declaration(&mut self, _: &TSGlobalDeclaration<'a>) {}

    fn visit_ts_external_module_declaration(&mut self, _: &TSExternalModuleDeclaration<'a>) {}
}
