//! Keeps strings out of the way back from an enum's values to its names.
//!
//! The transformer takes a member for a number unless it can work the string out, and it does not follow constants.
//! So such a member's value is tested when the enum is made.

use std::collections::HashSet;

use oxc::allocator::{Allocator, CloneIn, TakeIn};
use oxc::ast::AstKind;
use oxc::ast::ast::{
    AssignmentTarget, BinaryOperator, Expression, ExpressionStatement, LogicalOperator, Program,
    StringLiteral, TSEnumMember, TemplateElement, UnaryOperator,
};
use oxc::ast::builder::AstBuilder;
use oxc::ast_visit::{Visit, VisitMut, walk, walk_mut};
use oxc::span::{SPAN, Span};

use super::strip::Fault;

/// The members that may turn out to be strings.
#[derive(Default)]
pub struct Unknowns {
    members: HashSet<Span>,
    /// How many members are around the present node.
    depth: usize,
    fault: Option<Fault>,
}

impl Unknowns {
    /// Of a program that has yet to be transformed.
    pub fn find(program: &Program<'_>) -> Result<Self, Fault> {
        let mut found = Self::default();
        found.visit_program(program);
        found.fault.map_or(Ok(found), Err)
    }

    /// In the same program, once it has been transformed.
    pub fn guard<'a>(self, arena: &'a Allocator, program: &mut Program<'a>) {
        if !self.members.is_empty() {
            Guard { arena, members: self.members }.visit_program(program);
        }
    }
}

impl<'a> Visit<'a> for Unknowns {
    fn visit_ts_enum_member(&mut self, it: &TSEnumMember<'a>) {
        use Expression::{NumericLiteral, TSAsExpression, TSTypeAssertion};
        // `tsc` takes what has been cast for a number.
        let value = it.initializer.as_ref().map(Expression::without_parentheses);
        if !matches!(value, None | Some(NumericLiteral(_) | TSAsExpression(_) | TSTypeAssertion(_))) {
            self.members.insert(it.span);
        }
        self.depth += 1;
        walk::walk_ts_enum_member(self, it);
        self.depth -= 1;
    }

    /// The transformer garbles such text as it works a value out.
    fn enter_node(&mut self, node: AstKind<'a>) {
        if self.depth > 0
            && let AstKind::StringLiteral(StringLiteral { span, lone_surrogates: true, .. })
            | AstKind::TemplateElement(TemplateElement { span, lone_surrogates: true, .. }) = node
        {
            self.fault.get_or_insert((*span, "an enum's text cannot have half of a surrogate pair"));
        }
    }
}

struct Guard<'a> {
    arena: &'a Allocator,
    members: HashSet<Span>,
}

impl<'a> VisitMut<'a> for Guard<'a> {
    /// Turns `E[E.a = value] = "a"` into `typeof (E.a = value) === "string" || (E[E.a] = "a")`.
    fn visit_expression_statement(&mut self, it: &mut ExpressionStatement<'a>) {
        walk_mut::walk_expression_statement(self, it);
        if self.members.contains(&it.span)
            && let Expression::AssignmentExpression(back) = &mut it.expression
            && let AssignmentTarget::ComputedMemberExpression(entry) = &mut back.left
            && let Expression::AssignmentExpression(forth) = &entry.expression
            && let Some(member) = forth.left.as_member_expression()
        {
            let ast = &AstBuilder::new(self.arena);
            let member = member.clone_in(self.arena).into();
            let forth = std::mem::replace(&mut entry.expression, member);
            let kind = Expression::new_unary_expression(SPAN, UnaryOperator::Typeof, forth, ast);
            let string = Expression::new_string_literal(SPAN, "string", None, ast);
            let test =
                Expression::new_binary_expression(SPAN, kind, BinaryOperator::StrictEquality, string, ast);
            let back = it.expression.take_in(ast);
            it.expression = Expression::new_logical_expression(SPAN, test, LogicalOperator::Or, back, ast);
        }
    }
}
