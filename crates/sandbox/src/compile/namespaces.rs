//! Gives the names in a TypeScript namespace the meaning that `tsc` gives them.
//!
//! The transformer makes each block a function, and leaves the names in it alone. But an exported `let` or `var`
//! lives in the namespace's object, and a block sees what the namespace's other blocks export.

use std::collections::{HashMap, HashSet};

use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::{
    Declaration, Expression, Function, IdentifierName, IdentifierReference, MemberExpression, Program,
    SimpleAssignmentTarget, Statement, TSNamespaceDeclaration, TSNamespaceDeclarationBody,
    VariableDeclarationKind,
};
use oxc::ast::builder::AstBuilder;
use oxc::ast_visit::{Visit, VisitMut, walk_mut};
use oxc::semantic::{ReferenceId, ScopeFlags, ScopeId, Scoping, SymbolId};
use oxc::span::Span;

use super::selection::declaration;
use super::strip::Fault;

/// The uses of names that stand for a member, each with the block whose namespace has that member.
pub struct MemberUses(HashMap<ReferenceId, ScopeId>);

impl MemberUses {
    /// Of a program that has yet to be transformed.
    pub fn find(program: &Program<'_>, scoping: &Scoping) -> Result<Self, Fault> {
        let mut namespaces = Namespaces::default();
        for statement in &program.body {
            namespaces.add_statement(statement, None, scoping)?;
        }
        let mut finder = Finder { scoping, namespaces, uses: HashMap::new(), enums: 0, fault: None };
        if !finder.namespaces.of_block.is_empty() {
            finder.visit_program(program);
        }
        finder.fault.map_or(Ok(Self(finder.uses)), Err)
    }

    /// In the same program, once it has been transformed.
    pub fn qualify<'a>(self, arena: &'a Allocator, program: &mut Program<'a>) {
        if !self.0.is_empty() {
            Qualifier { ast: AstBuilder::new(arena), uses: self, objects: HashMap::new() }
                .visit_program(program);
        }
    }
}

/// The places of a program's own namespaces. `tsc` declares each with `var`, and the transformer with a `let` there.
pub struct Outermost(HashSet<Span>);

impl Outermost {
    /// Of a program that has yet to be transformed.
    pub fn find(program: &Program<'_>) -> Self {
        let places = program.body.iter().filter_map(|statement| match declaration(statement)? {
            Declaration::TSNamespaceDeclaration(it) => Some(it.span),
            _ => None,
        });
        Self(places.collect())
    }

    /// In the same program, once it has been transformed.
    pub fn hoist(self, program: &mut Program<'_>) {
        for statement in &mut program.body {
            let declaration = match statement {
                Statement::ExportDeclaration(it) => Some(&mut it.declaration),
                other => other.as_declaration_mut(),
            };
            if let Some(Declaration::VariableDeclaration(it)) = declaration
                && self.0.contains(&it.span)
            {
                it.kind = VariableDeclarationKind::Var;
            }
        }
    }
}

/// The outermost of the namespaces that export one another, and the names that lead from there.
type Path = (SymbolId, Vec<String>);

#[derive(Default)]
struct Namespaces {
    of_block: HashMap<ScopeId, Path>,
    /// With the first block that exports each.
    exports: HashMap<Path, HashMap<String, ScopeId>>,
    /// Those whose own block must also go through the object.
    variables: HashSet<SymbolId>,
}

impl Namespaces {
    fn add_statement(
        &mut self,
        it: &Statement<'_>,
        block: Option<ScopeId>,
        scoping: &Scoping,
    ) -> Result<(), Fault> {
        match (it, block) {
            (Statement::TSNamespaceDeclaration(it), _) => self.add_block(it, None, scoping),
            (Statement::ExportDeclaration(it), _) => match (&it.declaration, block) {
                (Declaration::TSNamespaceDeclaration(it), _) => self.add_block(it, block, scoping),
                (declaration, Some(block)) => self.add_declaration(declaration, block, scoping),
                _ => Ok(()),
            },
            _ => Ok(()),
        }
    }

    fn add_block(
        &mut self,
        it: &TSNamespaceDeclaration<'_>,
        exporter: Option<ScopeId>,
        scoping: &Scoping,
    ) -> Result<(), Fault> {
        let mut path = (it.id.symbol_id(), Vec::new());
        if let Some(exporter) = exporter {
            self.add_export(it.id.symbol_id(), exporter, scoping);
            path = self.of_block[&exporter].clone();
            path.1.push(it.id.name.to_string());
        }
        let block = it.scope_id();
        self.of_block.insert(block, path);
        match &it.body {
            TSNamespaceDeclarationBody::TSNamespaceDeclaration(inner) => {
                self.add_block(inner, Some(block), scoping)
            }
            TSNamespaceDeclarationBody::TSModuleBlock(body) => {
                body.body.iter().try_for_each(|statement| self.add_statement(statement, Some(block), scoping))
            }
        }
    }

    fn add_declaration(
        &mut self,
        it: &Declaration<'_>,
        block: ScopeId,
        scoping: &Scoping,
    ) -> Result<(), Fault> {
        let mut names = Vec::from_iter(it.id());
        let mut is_variable = it.declare();
        if let Declaration::VariableDeclaration(variables) = it {
            is_variable |= !variables.kind.is_const();
            for variable in &variables.declarations {
                if is_variable && !variable.id.is_binding_identifier() {
                    return Err((
                        variable.span,
                        "a namespace can export the names of a pattern only as `const`",
                    ));
                }
                names.extend(variable.id.get_binding_identifiers());
            }
        }
        for name in names {
            let first_block = self.add_export(name.symbol_id(), block, scoping);
            if matches!(it, Declaration::TSEnumDeclaration(_)) && first_block != block {
                return Err((name.span, "the parts of an enum must be in one block of their namespace"));
            }
            self.variables.extend(is_variable.then(|| name.symbol_id()));
        }
        Ok(())
    }

    /// Gives the first block that exports a value of that name.
    fn add_export(&mut self, symbol: SymbolId, block: ScopeId, scoping: &Scoping) -> ScopeId {
        let flags = scoping.symbol_flags(symbol);
        if !flags.is_value() && !flags.is_import() {
            return block;
        }
        let exports = self.exports.entry(self.of_block[&block].clone()).or_default();
        *exports.entry(scoping.symbol_name(symbol).to_owned()).or_insert(block)
    }
}

struct Finder<'s> {
    scoping: &'s Scoping,
    namespaces: Namespaces,
    uses: HashMap<ReferenceId, ScopeId>,
    /// How many enums are around the present node.
    enums: usize,
    fault: Option<Fault>,
}

impl Finder<'_> {
    fn block_of(&self, name: &IdentifierReference<'_>) -> Option<ScopeId> {
        let Namespaces { of_block, exports, variables } = &self.namespaces;
        let reference = self.scoping.get_reference(name.reference_id());
        for scope in self.scoping.scope_ancestors(reference.scope_id()) {
            if let Some(symbol) =
                reference.symbol_id().filter(|it| self.scoping.symbol_scope_id(*it) == scope)
            {
                return variables.contains(&symbol).then_some(scope);
            }
            let names = of_block.get(&scope).and_then(|path| exports.get(path));
            if names.is_some_and(|names| names.contains_key(name.name.as_str())) {
                return Some(scope);
            }
        }
        None
    }

    fn means_an_enum(&self, name: &IdentifierReference<'_>) -> bool {
        let symbol = self.scoping.get_reference(name.reference_id()).symbol_id();
        symbol.is_some_and(|symbol| self.scoping.symbol_flags(symbol).is_enum())
    }
}

impl<'a> Visit<'a> for Finder<'_> {
    fn enter_node(&mut self, node: AstKind<'a>) {
        match node {
            AstKind::TSEnumDeclaration(_) => self.enums += 1,
            AstKind::AssignmentTargetPropertyIdentifier(it) if self.block_of(&it.binding).is_some() => {
                self.fault
                    .get_or_insert((it.span, "a pattern must name a namespace's variable as `name: name`"));
            }
            AstKind::IdentifierReference(it) => {
                let Some(block) = self.block_of(it) else { return };
                self.uses.insert(it.reference_id(), block);
                // The transformer would put the other enum's value in its place.
                if self.enums > 0 && self.means_an_enum(it) {
                    self.fault
                        .get_or_insert((it.span, "this name hides an enum's; put its namespace before it"));
                }
            }
            _ => {}
        }
    }

    fn leave_node(&mut self, node: AstKind<'a>) {
        self.enums -= usize::from(matches!(node, AstKind::TSEnumDeclaration(_)));
    }
}

struct Qualifier<'a> {
    ast: AstBuilder<'a>,
    uses: MemberUses,
    /// The first parameter of each function. That of a block is its namespace's object, under a name that nothing hides.
    objects: HashMap<ScopeId, &'a str>,
}

impl<'a> Qualifier<'a> {
    fn member(&self, name: &IdentifierReference<'a>) -> Option<MemberExpression<'a>> {
        let object = self.objects.get(self.uses.0.get(&name.reference_id.get()?)?)?;
        let object = Expression::new_identifier(name.span, *object, &self.ast);
        let property = IdentifierName::new(name.span, name.name, &self.ast);
        Some(MemberExpression::new_static_member_expression(name.span, object, property, false, &self.ast))
    }
}

impl<'a> VisitMut<'a> for Qualifier<'a> {
    fn visit_function(&mut self, it: &mut Function<'a>, flags: ScopeFlags) {
        let first = it.params.items.first().and_then(|first| first.pattern.get_identifier_name());
        self.objects.extend(it.scope_id.get().zip(first.map(|name| name.as_str())));
        walk_mut::walk_function(self, it, flags);
    }

    fn visit_expression(&mut self, it: &mut Expression<'a>) {
        let member = if let Expression::Identifier(name) = it { self.member(name) } else { None };
        match member {
            Some(member) => *it = member.into(),
            None => walk_mut::walk_expression(self, it),
        }
    }

    fn visit_simple_assignment_target(&mut self, it: &mut SimpleAssignmentTarget<'a>) {
        use SimpleAssignmentTarget::AssignmentTargetIdentifier;
        let member = if let AssignmentTargetIdentifier(name) = it { self.member(name) } else { None };
        match member {
            Some(member) => *it = member.into(),
            None => walk_mut::walk_simple_assignment_target(self, it),
        }
    }
}
