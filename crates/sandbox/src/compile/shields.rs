//! Keeps from swc what it would change, although that belongs to no enum or namespace.

use std::collections::{HashMap, HashSet};
use std::mem::take;

use swc_common::{BytePos, DUMMY_SP, Span};
use swc_ecma_ast::{
    Accessibility, ArrayLit, AssignExpr, AssignTarget, CallExpr, Callee, ClassProp, Decorator, Expr,
    ExprStmt, Id, Ident, JSXElement, JSXFragment, KeyValueProp, Lit, ModuleDecl, ModuleItem, Null, Param,
    ParamOrTsParamProp, ParenExpr, Pat, Prop, SeqExpr, SimpleAssignTarget, Stmt, TsEntityName, TsParamProp,
    TsParamPropParam, TsTypeRef,
};
use swc_ecma_visit::{Visit, VisitMut, VisitMutWith, VisitWith};

/// The place of the nodes that stand in for something meanwhile.
const STAND_IN: Span = Span { lo: BytePos(0), hi: BytePos(2) };

/// What parameter properties and decorated `declare` fields become depends on `tsconfig.json`, which only the bundler
/// reads. One visit takes their modifiers off, and the next puts them back.
#[derive(Default)]
pub struct ClassParts {
    parameters: HashMap<Span, (Option<Accessibility>, bool)>,
    fields: HashSet<Span>,
}

impl VisitMut for ClassParts {
    fn visit_mut_param_or_ts_param_prop(&mut self, it: &mut ParamOrTsParamProp) {
        it.visit_mut_children_with(self);
        match it {
            ParamOrTsParamProp::TsParamProp(TsParamProp {
                span,
                decorators,
                accessibility,
                readonly,
                param,
                ..
            }) => {
                // `override` alone makes a property too.
                self.parameters.insert(*span, (*accessibility, *readonly || accessibility.is_none()));
                let pat = match param.clone() {
                    TsParamPropParam::Ident(name) => name.into(),
                    TsParamPropParam::Assign(with_default) => with_default.into(),
                };
                *it = Param { span: *span, decorators: take(decorators), pat }.into();
            }
            ParamOrTsParamProp::Param(Param { span, decorators, pat }) => {
                let Some((accessibility, readonly)) = self.parameters.remove(span) else { return };
                let param = match take(pat) {
                    Pat::Ident(name) => name.into(),
                    with_default => with_default.expect_assign().into(),
                };
                let (span, decorators) = (*span, take(decorators));
                *it = TsParamProp { span, decorators, accessibility, is_override: false, readonly, param }
                    .into();
            }
        }
    }

    fn visit_mut_class_prop(&mut self, it: &mut ClassProp) {
        it.visit_mut_children_with(self);
        if !it.decorators.is_empty() && take(&mut it.declare) | take(&mut it.is_abstract) {
            self.fields.insert(it.span);
        } else {
            it.declare |= self.fields.remove(&it.span);
        }
    }
}

/// Only the bundler knows which alias its JSX needs. So beside JSX, each that is no type gets a use, and swc keeps it.
pub enum JsxAliases {
    Use,
    Forget,
}

impl VisitMut for JsxAliases {
    fn visit_mut_module_items(&mut self, items: &mut Vec<ModuleItem>) {
        items.visit_mut_children_with(self);
        if matches!(self, Self::Forget) {
            return items.retain(|item| !item.as_stmt().is_some_and(is_stand_in));
        }
        let aliases = Vec::from_iter(items.iter().filter_map(|item| match item {
            ModuleItem::ModuleDecl(ModuleDecl::TsImportEquals(alias)) if !alias.is_type_only => {
                Some(alias.id.clone())
            }
            _ => None,
        }));
        let mut uses = Uses::default();
        if !aliases.is_empty() {
            items.visit_with(&mut uses);
        }
        let needed =
            aliases.into_iter().filter(|name| uses.has_jsx && !uses.types.contains(name.sym.as_str()));
        items.extend(needed.map(|name| ExprStmt { span: STAND_IN, expr: name.into() }.into()));
    }

    fn visit_mut_stmts(&mut self, statements: &mut Vec<Stmt>) {
        statements.visit_mut_children_with(self);
        statements.retain(|it| !is_stand_in(it));
    }
}

fn is_stand_in(statement: &Stmt) -> bool {
    statement.as_expr().is_some_and(|it| it.span == STAND_IN)
}

#[derive(Default)]
struct Uses {
    has_jsx: bool,
    types: HashSet<String>,
}

impl Visit for Uses {
    fn visit_jsx_element(&mut self, it: &JSXElement) {
        self.has_jsx = true;
        it.visit_children_with(self);
    }

    fn visit_jsx_fragment(&mut self, it: &JSXFragment) {
        self.has_jsx = true;
        it.visit_children_with(self);
    }

    fn visit_ts_type_ref(&mut self, it: &TsTypeRef) {
        if let TsEntityName::Ident(name) = &it.type_name {
            self.types.insert(name.sym.to_string());
        }
        it.visit_children_with(self);
    }
}

/// An enum or a namespace becomes a function whose parameter has its name. This gives that a name which nothing can hide.
/// swc's own pass for that would rename the user's functions, classes and variables.
pub struct Parameters {
    /// The source does not have it.
    prefix: String,
    count: usize,
}

impl Parameters {
    pub fn for_source(source: &str) -> Self {
        Self { prefix: unused_prefix(source, "object"), count: 0 }
    }
}

/// For new names.
pub fn unused_prefix(source: &str, word: &str) -> String {
    let prefix = (0..).map(|number| format!("_{word}{number}_")).find(|it| !source.contains(it));
    prefix.expect("the source is finite")
}

impl VisitMut for Parameters {
    fn visit_mut_call_expr(&mut self, it: &mut CallExpr) {
        it.visit_mut_children_with(self);
        if let Callee::Expr(callee) = &mut it.callee
            && let Expr::Fn(callee) = callee.unwrap_parens_mut()
            && callee.function.span.is_dummy()
            && let [Param { pat: Pat::Ident(name), .. }] = &callee.function.params[..]
        {
            let mut rename = Rename(name.to_id(), format!("{}{}", self.prefix, self.count));
            self.count += 1;
            callee.visit_mut_with(&mut rename);
        }
    }
}

struct Rename(Id, String);

impl VisitMut for Rename {
    fn visit_mut_ident(&mut self, it: &mut Ident) {
        if it.to_id() == self.0 {
            it.sym = self.1.as_str().into();
        }
    }

    fn visit_mut_prop(&mut self, it: &mut Prop) {
        if let Prop::Shorthand(name) = it
            && name.to_id() == self.0
        {
            *it = KeyValueProp { key: name.clone().into(), value: name.clone().into() }.into();
        }
        it.visit_mut_children_with(self);
    }
}

/// swc's fixer drops the brackets that JavaScript does not need, but TypeScript reads `[a < b, c > (d)]` as a call.
/// So they pass it as lists of one element.
pub enum Brackets {
    Hide,
    Show,
}

impl VisitMut for Brackets {
    /// swc's parser drops these.
    fn visit_mut_decorator(&mut self, it: &mut Decorator) {
        it.visit_mut_children_with(self);
        if matches!(self, Self::Show) && !it.expr.is_ident() {
            *it.expr = ParenExpr { span: DUMMY_SP, expr: take(&mut it.expr) }.into();
        }
    }

    fn visit_mut_expr(&mut self, it: &mut Expr) {
        it.visit_mut_children_with(self);
        match (&self, &mut *it) {
            (Self::Hide, Expr::Paren(inner)) => {
                *it = ArrayLit { span: STAND_IN, elems: vec![Some(take(&mut inner.expr).into())] }.into();
            }
            (Self::Show, Expr::Array(list)) if list.span == STAND_IN => {
                let inner = list.elems.pop().flatten().expect("it has one element");
                *it = ParenExpr { span: DUMMY_SP, expr: inner.expr }.into();
            }
            _ => {}
        }
    }
}

/// As [`super::nameless`], since swc drops those brackets too.
pub struct Nameless;

impl VisitMut for Nameless {
    fn visit_mut_assign_expr(&mut self, it: &mut AssignExpr) {
        it.visit_mut_children_with(self);
        if matches!(&it.left, AssignTarget::Simple(SimpleAssignTarget::Paren(name)) if name.expr.is_ident())
            && matches!(it.right.unwrap_parens(), Expr::Fn(_) | Expr::Arrow(_) | Expr::Class(_))
        {
            let exprs = vec![Lit::Null(Null { span: DUMMY_SP }).into(), take(&mut it.right)];
            *it.right = SeqExpr { span: DUMMY_SP, exprs }.into();
        }
    }
}
