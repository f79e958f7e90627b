//! `(f) = () => {}` leaves the function without a name. The parser drops those brackets, so this makes it
//! `f = (null, () => {})`.

use oxc::allocator::{Allocator, TakeIn};
use oxc::ast::ast::{
    AssignmentExpression, AssignmentTarget, AssignmentTargetWithDefault, Expression, Program,
};
use oxc::ast::builder::AstBuilder;
use oxc::ast_visit::{VisitMut, walk_mut};
use oxc::span::{SPAN, Span};

pub fn keep<'a>(arena: &'a Allocator, program: &mut Program<'a>) {
    Nameless(AstBuilder::new(arena)).visit_program(program);
}

struct Nameless<'a>(AstBuilder<'a>);

impl<'a> Nameless<'a> {
    fn mend(&self, whole: Span, target: &AssignmentTarget<'a>, value: &mut Expression<'a>) {
        if let AssignmentTarget::AssignmentTargetIdentifier(name) = target
            && whole.start < name.span.start
            && value.is_anonymous_function_definition()
        {
            let parts = [Expression::new_null_literal(SPAN, &self.0), value.take_in(&self.0)];
            *value = Expression::new_sequence_expression(SPAN, parts, &self.0);
        }
    }
}

impl<'a> VisitMut<'a> for Nameless<'a> {
    fn visit_assignment_expression(&mut self, it: &mut AssignmentExpression<'a>) {
        self.mend(it.span, &it.left, &mut it.right);
        walk_mut::walk_assignment_expression(self, it);
    }

    fn visit_assignment_target_with_default(&mut self, it: &mut AssignmentTargetWithDefault<'a>) {
        self.mend(it.span, &it.binding, &mut it.init);
        walk_mut::walk_assignment_target_with_default(self, it);
    }
}
