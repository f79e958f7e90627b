//! Which of a file's statements are given to swc: those with an enum or a namespace of values, and those that depend on them.

use std::collections::HashSet;

use oxc::ast::AstKind;
use oxc::ast::ast::{
    Declaration, ExportDefaultDeclarationKind, Program, SimpleAssignmentTarget, Statement,
    TSExternalModuleDeclaration, TSGlobalDeclaration, TSNamespaceDeclaration, TSNamespaceDeclarationBody,
};
use oxc::ast_visit::{Visit, walk};
use oxc::span::{GetSpan, Span};

/// What reads the file once its enums and namespaces are lowered.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reader {
    Compiler,
    Bundler { has_jsx: bool, enums: Enums },
}

/// What becomes of a bundle's enums of literals.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Enums {
    /// The bundler keeps them, and inlines them into other files as `tsc` does a `const enum`.
    Inlined,
    /// All but the `const` ones become objects, so that another file can assign to a member.
    Objects,
}

/// The places of such statements at the top level, in order.
pub fn select(program: &Program<'_>, reader: Reader) -> Vec<Span> {
    let searches = Vec::from_iter(program.body.iter().map(|statement| {
        let mut search = Search::default();
        search.visit_statement(statement);
        (statement, search)
    }));
    let assigned = HashSet::<_>::from_iter(searches.iter().flat_map(|(_, search)| &search.assigned));
    let has_found = |it: &Search<'_>| {
        let bundler_errs = it.has_dotted_name || it.enums.iter().any(|name| assigned.contains(name));
        it.has_found
            || match reader {
                Reader::Compiler => !it.enums.is_empty(),
                Reader::Bundler { enums: Enums::Objects, .. } if it.has_plain_enum => true,
                Reader::Bundler { .. } => bundler_errs,
            }
    };
    let names_of = |counts: fn(&Search<'_>) -> bool| -> HashSet<_> {
        let found = searches.iter().filter(|(_, search)| has_found(search) && counts(search));
        found.filter_map(|(statement, _)| name_of(statement)).collect()
    };
    let (objects, mut inlined) = (names_of(|_| true), names_of(|it| it.has_const_enum));
    for (statement, search) in &searches {
        if let Some(Declaration::TSImportEqualsDeclaration(alias)) = declaration(statement)
            && !search.names.is_disjoint(&inlined)
        {
            inlined.insert(alias.id.name.as_str());
        }
    }
    let chosen = searches.iter().filter(|(statement, search)| {
        let is_code = match declaration(statement) {
            Some(it) => !it.is_type() && !it.declare(),
            None => {
                !statement.is_module_declaration()
                    || matches!(statement, Statement::ExportDefaultDeclaration(_))
            }
        };
        has_found(search)
            // The parts of one object are all made in one way.
            || name_of(statement).is_some_and(|name| objects.contains(name))
            || is_code && !search.names.is_disjoint(&inlined)
    });
    chosen.map(|(statement, _)| place_of(statement)).collect()
}

/// With the decorators that may come before its `export`.
fn place_of(statement: &Statement<'_>) -> Span {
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

/// Of an enum or a namespace.
fn name_of<'a>(statement: &Statement<'a>) -> Option<&'a str> {
    match declaration(statement)? {
        Declaration::TSEnumDeclaration(it) => Some(it.id.name.as_str()),
        Declaration::TSNamespaceDeclaration(it) => Some(it.id.name.as_str()),
        _ => None,
    }
}

pub fn declaration<'s, 'a>(statement: &'s Statement<'a>) -> Option<&'s Declaration<'a>> {
    match statement {
        Statement::ExportDeclaration(it) => Some(&it.declaration),
        other => other.as_declaration(),
    }
}

#[derive(Default)]
struct Search<'a> {
    /// A namespace of values, or an enum that is computed.
    has_found: bool,
    enums: Vec<&'a str>,
    /// The objects whose members it assigns to. The bundler would still inline an enum's first value.
    assigned: Vec<&'a str>,
    has_const_enum: bool,
    has_plain_enum: bool,
    /// The bundler makes an object of `namespace A.B`, even if that has only types.
    has_dotted_name: bool,
    /// Those that it uses.
    names: HashSet<&'a str>,
    /// How many enums are around the present node.
    depth: usize,
}

impl<'a> Visit<'a> for Search<'a> {
    fn enter_node(&mut self, node: AstKind<'a>) {
        use Declaration::{TSInterfaceDeclaration, TSNamespaceDeclaration, TSTypeAliasDeclaration};
        match node {
            AstKind::TSEnumDeclaration(it) => {
                self.depth += 1;
                self.enums.push(it.id.name.as_str());
                self.has_const_enum |= it.r#const;
                self.has_plain_enum |= !it.r#const && !it.declare;
            }
            AstKind::IdentifierReference(it) => {
                self.has_found |= self.depth > 0;
                self.names.insert(it.name.as_str());
            }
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

    fn visit_simple_assignment_target(&mut self, it: &SimpleAssignmentTarget<'a>) {
        let cast = it.get_expression().and_then(|it| it.get_inner_expression().as_member_expression());
        let object = it.as_member_expression().or(cast).and_then(|it| it.object().get_identifier_reference());
        self.assigned.extend(object.map(|it| it.name.as_str()));
        walk::walk_simple_assignment_target(self, it);
    }

    fn visit_ts_namespace_declaration(&mut self, it: &TSNamespaceDeclaration<'a>) {
        if !it.declare {
            self.has_dotted_name |= matches!(it.body, TSNamespaceDeclarationBody::TSNamespaceDeclaration(_));
            walk::walk_ts_namespace_declaration(self, it);
        }
    }

    fn visit_ts_global_declaration(&mut self, _: &TSGlobalDeclaration<'a>) {}

    fn visit_ts_external_module_declaration(&mut self, _: &TSExternalModuleDeclaration<'a>) {}
}
