//! `tsc` sets parameter properties after `super()`, even within `try`. The transformer then sets them first.

use oxc::allocator::Vec as ArenaVec;
use oxc::ast::ast::{Expression, MethodDefinition, Program, Statement};
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::span::{GetSpan, Span};

/// In a program that has been transformed.
pub fn move_behind_super(program: &mut Program<'_>) {
    Mover.visit_program(program);
}

struct Mover;

impl<'a> VisitMut<'a> for Mover {
    fn visit_method_definition(&mut self, it: &mut MethodDefinition<'a>) {
        walk_mut::walk_method_definition(self, it);
        let parameters = it.value.params.span;
        let Some(body) = it.value.body.as_mut().filter(|_| it.kind.is_constructor()) else { return };
        let count = body.statements.iter().take_while(|it| assigns_within(it, parameters)).count();
        let mut assignments = Vec::from_iter(body.statements.drain(..count));
        put_behind_super(&mut body.statements, &mut assignments);
        body.statements.splice(0..0, assignments);
    }
}

/// The transformer gives each such target its parameter's place.
fn assigns_within(statement: &Statement<'_>, parameters: Span) -> bool {
    let Statement::ExpressionStatement(statement) = statement else { return false };
    matches!(&statement.expression, Expression::AssignmentExpression(it) if parameters.contains_inclusive(it.left.span()))
}

/// Leaves `assignments` as they are if there is no `super()`.
fn put_behind_super<'a>(statements: &mut ArenaVec<'a, Statement<'a>>, assignments: &mut Vec<Statement<'a>>) {
    for at in 0..statements.len() {
        match &mut statements[at] {
            Statement::TryStatement(it) => put_behind_super(&mut it.block.body, assignments),
            Statement::ExpressionStatement(it) if it.expression.is_super_call_expression() => {
                return drop(statements.splice(at + 1..at + 1, assignments.drain(..)));
            }
            _ => {}
        }
    }
}
