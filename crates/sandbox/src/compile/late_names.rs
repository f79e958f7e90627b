//! swc does not see an alias above its declaration, nor an enum from an earlier `case` of its `switch`. It takes such a
//! name for a global, or for one of an outer scope.

use std::collections::HashMap;

use swc_common::{Mark, Span, Spanned};
use swc_ecma_ast::{Id, Ident, Module, ModuleItem, SwitchStmt, TsModuleBlock};
use swc_ecma_visit::{Visit, VisitWith};

pub struct LateNames {
    unresolved: Mark,
    /// Each with its scope, the outer ones first.
    late: Vec<(Id, Span)>,
    /// From each variable's first mention to its last.
    extents: HashMap<Id, Span>,
}

impl LateNames {
    pub fn of(module: &Module, unresolved: Mark) -> Self {
        let mut names = Self { unresolved, late: Vec::new(), extents: HashMap::new() };
        names.note_aliases(&module.body, module.span);
        module.visit_with(&mut names);
        names
    }

    /// The variable that the name stands for.
    pub fn id_of(&self, name: &Ident) -> Id {
        let is_from_outside = |scope: Span| {
            name.ctxt.outer() == self.unresolved
                || self.extents.get(&name.to_id()).is_some_and(|it| !scope.contains(*it))
        };
        let late = self.late.iter().rfind(|(id, scope)| id.0 == name.sym && scope.contains(name.span));
        late.filter(|(_, scope)| is_from_outside(*scope)).map_or_else(|| name.to_id(), |(id, _)| id.clone())
    }

    fn note_aliases(&mut self, items: &[ModuleItem], scope: Span) {
        let aliases = items.iter().filter_map(|it| it.as_module_decl()?.as_ts_import_equals());
        self.late.extend(aliases.map(|it| (it.id.to_id(), scope)));
    }
}

impl Visit for LateNames {
    fn visit_ident(&mut self, it: &Ident) {
        let extent = self.extents.entry(it.to_id()).or_insert(it.span);
        *extent = Span::new(extent.lo.min(it.span.lo), extent.hi.max(it.span.hi));
    }

    fn visit_ts_module_block(&mut self, it: &TsModuleBlock) {
        self.note_aliases(&it.body, it.span);
        it.visit_children_with(self);
    }

    fn visit_switch_stmt(&mut self, it: &SwitchStmt) {
        let scope = it.span.with_lo(it.discriminant.span_hi());
        let enums = it.cases.iter().flat_map(|it| &it.cons).filter_map(|it| it.as_decl()?.as_ts_enum());
        self.late.extend(enums.map(|it| (it.id.to_id(), scope)));
        it.visit_children_with(self);
    }
}
