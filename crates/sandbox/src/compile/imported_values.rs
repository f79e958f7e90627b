//! `tsc` works an enum's members out from constants of other files too, and swc sees one file. It takes such a member for
//! a number, and leaves the next one `undefined`. So in a bundle these two questions are settled when the enum is made.

use std::mem::take;

use swc_common::{DUMMY_SP, Span, Spanned};
use swc_ecma_ast::{
    AssignExpr, BinExpr, BinaryOp, Expr, Function, MemberExpr, Stmt, TsEnumMember, UnaryExpr, UnaryOp,
};
use swc_ecma_visit::{VisitMut, VisitMutWith};

/// It visits a file before swc lowers it, and again afterwards.
#[derive(Default)]
pub struct ImportedValues {
    /// `tsc` takes what has been cast for a number.
    casts: Vec<Span>,
}

impl VisitMut for ImportedValues {
    fn visit_mut_ts_enum_member(&mut self, it: &mut TsEnumMember) {
        it.visit_mut_children_with(self);
        let value = it.init.as_deref().map(Expr::unwrap_parens);
        self.casts.extend(value.filter(|it| it.is_ts_as() || it.is_ts_type_assertion()).map(Expr::span));
    }

    fn visit_mut_function(&mut self, it: &mut Function) {
        it.visit_mut_children_with(self);
        let Some(body) = it.body.as_mut().filter(|_| it.span.is_dummy()) else { return };
        // Only an enum's function returns something.
        let [members @ .., Stmt::Return(_)] = &mut body.stmts[..] else { return };
        let mut previous: Option<MemberExpr> = None;
        for statement in members.iter_mut().filter_map(Stmt::as_mut_expr) {
            let Some((entry, member)) = parts_of(&mut statement.expr) else { continue };
            let value = &mut entry.as_mut_assign().expect("it has been matched").right;
            if let Some(previous) = previous.replace(member.clone())
                && value.span().is_dummy()
                && value.as_unary().is_some_and(|it| it.op == UnaryOp::Void)
            {
                **value = binary(previous.into(), BinaryOp::Add, 1.0.into());
            } else if !value.is_lit() && !self.casts.iter().any(|cast| cast.contains(value.span())) {
                // `E[E.a = value] = "a"` becomes `typeof (E.a = value) === "string" || (E[E.a] = "a")`.
                let arg = Box::new(std::mem::replace(entry, member.into()));
                let kind = UnaryExpr { span: DUMMY_SP, op: UnaryOp::TypeOf, arg };
                let is_text = binary(kind.into(), BinaryOp::EqEqEq, "string".into());
                *statement.expr = binary(is_text, BinaryOp::LogicalOr, take(&mut *statement.expr));
            }
        }
    }
}

/// The `E.a = value` and the `E.a` of `E[E.a = value] = "a"`.
fn parts_of(statement: &mut Expr) -> Option<(&mut Expr, MemberExpr)> {
    let back = statement.as_mut_assign()?.left.as_mut_simple()?.as_mut_member()?;
    let entry = &mut *back.prop.as_mut_computed()?.expr;
    let AssignExpr { left, .. } = entry.as_assign()?;
    let member = left.as_simple()?.as_member()?.clone();
    Some((entry, member))
}

fn binary(left: Expr, op: BinaryOp, right: Expr) -> Expr {
    BinExpr { span: DUMMY_SP, op, left: left.into(), right: right.into() }.into()
}
