//! `tsc` puts a `const enum`'s values wherever they are used, so it can be used above its declaration. swc cannot do that
//! for a member that is made from another file's constant. Each use of one becomes the call of a function of the file,
//! which works the value out from the imports alone.

use std::collections::{HashMap, HashSet};

use swc_common::{DUMMY_SP, Mark, Span, Spanned};
use swc_ecma_ast::{
    AssignExpr, AssignOp, BinExpr, BinaryOp, CallExpr, ComputedPropName, Decl, ExportDecl, Expr, FnDecl,
    Function, FunctionBody, Id, Ident, ImportSpecifier, Lit, MemberExpr, MemberProp, Module, ReturnStmt,
    Stmt, TsEntityName, TsEnumDecl, TsEnumMember, TsEnumMemberId, TsImportEqualsDecl, TsModuleDecl,
    TsModuleRef, TsNamespaceDecl, VarDecl, VarDeclKind,
};
use swc_ecma_visit::{Visit, VisitMut, VisitMutWith, VisitWith};

use super::late_names::LateNames;
use super::shields::unused_prefix;

/// The names in the module must be resolved. The functions are added at its end.
pub fn inline(module: &mut Module, source: &str, unresolved: Mark) {
    let (imports, paths, aliases, definitions, const_members, namespace) = Default::default();
    let names = LateNames::of(module, unresolved);
    let mut declared = Declared { names, imports, paths, aliases, definitions, const_members, namespace };
    module.visit_with(&mut declared);
    let prefix = unused_prefix(source, "value");
    let mut inliner = Inliner { declared: &declared, prefix, values: HashMap::new(), functions: Vec::new() };
    module.visit_mut_with(&mut inliner);
    module.body.extend(inliner.functions.into_iter().map(|it| Stmt::from(it).into()));
}

/// A variable, and the names that lead from it through namespaces and enums.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Path(Id, Vec<String>);

impl Path {
    fn join(mut self, name: &str) -> Self {
        self.1.push(name.to_owned());
        self
    }

    fn member(self, member: &TsEnumMember) -> Self {
        match &member.id {
            TsEnumMemberId::Ident(name) => self.join(&name.sym),
            TsEnumMemberId::Str(name) => self.join(&name.value.to_string_lossy()),
        }
    }
}

enum Definition {
    /// With the enum that it is written in, if any.
    Value(Box<Expr>, Option<Path>),
    /// An enum's member that counts on from this one.
    After(Path),
}

struct Declared {
    names: LateNames,
    imports: HashSet<Id>,
    /// Of what namespaces export.
    paths: HashMap<Id, Path>,
    aliases: HashMap<Path, Box<Expr>>,
    definitions: HashMap<Path, Definition>,
    const_members: HashSet<Path>,
    /// Around the present node.
    namespace: Option<Path>,
}

impl Declared {
    fn path_of_name(&self, name: &Ident) -> Path {
        let id = self.names.id_of(name);
        self.paths.get(&id).cloned().unwrap_or(Path(id, Vec::new()))
    }

    /// `hops` ends a ring of aliases.
    fn path_of(&self, entity: &Expr, hops: usize) -> Option<Path> {
        let path = match entity {
            Expr::Ident(name) => self.path_of_name(name),
            Expr::Member(it) => self.path_of(&it.obj, hops)?.join(match &it.prop {
                MemberProp::Computed(key) => key.expr.as_lit()?.as_str()?.value.as_str()?,
                name => &name.as_ident()?.sym,
            }),
            _ => return None,
        };
        match self.aliases.get(&path) {
            Some(target) if hops < self.aliases.len() => self.path_of(target, hops + 1),
            _ => Some(path),
        }
    }

    fn export(&mut self, name: &Ident) {
        self.paths.extend(self.namespace.clone().map(|it| (name.to_id(), it.join(&name.sym))));
    }

    fn within(&mut self, namespace: &Ident, body: &impl VisitWith<Self>) {
        let inner = self.path_of_name(namespace);
        let outer = self.namespace.replace(inner);
        body.visit_with(self);
        self.namespace = outer;
    }
}

impl Visit for Declared {
    fn visit_import_specifier(&mut self, it: &ImportSpecifier) {
        self.imports.insert(it.local().to_id());
    }

    fn visit_export_decl(&mut self, it: &ExportDecl) {
        match &it.decl {
            Decl::Var(list) => {
                list.decls.iter().filter_map(|it| it.name.as_ident()).for_each(|it| self.export(it))
            }
            Decl::TsEnum(it) => self.export(&it.id),
            Decl::TsModule(it) => it.id.as_ident().into_iter().for_each(|it| self.export(it)),
            _ => {}
        }
        it.visit_children_with(self);
    }

    fn visit_ts_module_decl(&mut self, it: &TsModuleDecl) {
        if let Some(name) = it.id.as_ident() {
            self.within(name, &it.body);
        }
    }

    fn visit_ts_namespace_decl(&mut self, it: &TsNamespaceDecl) {
        self.export(&it.id);
        self.within(&it.id, &*it.body);
    }

    fn visit_ts_import_equals_decl(&mut self, it: &TsImportEqualsDecl) {
        if it.is_export {
            self.export(&it.id);
        }
        if let TsModuleRef::TsEntityName(target) = &it.module_ref {
            self.aliases.insert(self.path_of_name(&it.id), expression_of(target).into());
        }
    }

    fn visit_var_decl(&mut self, list: &VarDecl) {
        for it in list.decls.iter().filter(|_| list.kind == VarDeclKind::Const) {
            if let (Some(name), Some(value)) = (it.name.as_ident(), &it.init) {
                self.definitions.insert(self.path_of_name(name), Definition::Value(value.clone(), None));
            }
        }
        list.visit_children_with(self);
    }

    fn visit_ts_enum_decl(&mut self, it: &TsEnumDecl) {
        let (own, mut previous) = (self.path_of_name(&it.id), None);
        for member in &it.members {
            let path = own.clone().member(member);
            let definition = match (&member.init, previous.replace(path.clone())) {
                (Some(value), _) => Definition::Value(value.clone(), Some(own.clone())),
                (None, Some(previous)) => Definition::After(previous),
                (None, None) => Definition::Value(0.0.into(), None),
            };
            self.const_members.extend(it.is_const.then(|| path.clone()));
            self.definitions.insert(path, definition);
        }
        it.visit_children_with(self);
    }
}

fn expression_of(name: &TsEntityName) -> Expr {
    match name {
        TsEntityName::Ident(name) => name.clone().into(),
        TsEntityName::TsQualifiedName(it) => member(expression_of(&it.left), &it.right.sym).into(),
    }
}

/// An expression that means the same anywhere in the file, unless it names an import.
#[derive(Clone)]
struct Value {
    expression: Expr,
    is_imported: bool,
}

struct Inliner<'a> {
    declared: &'a Declared,
    prefix: String,
    /// Each is a call. `None` if it is no constant.
    values: HashMap<Path, Option<Value>>,
    functions: Vec<FnDecl>,
}

impl Inliner<'_> {
    fn value_at(&mut self, path: &Path) -> Option<Value> {
        let definition = self.declared.definitions.get(path)?;
        if let Some(known) = self.values.get(path) {
            return known.clone();
        }
        // One that is made from itself finds this.
        self.values.insert(path.clone(), None);
        let mut is_imported = false;
        let expression = match definition {
            Definition::Value(value, within) => self.closed(value, within.as_ref(), &mut is_imported)?,
            Definition::After(previous) => {
                let previous = self.value_at(previous)?;
                is_imported = previous.is_imported;
                let (left, right) = (previous.expression.into(), 1.0.into());
                BinExpr { span: DUMMY_SP, op: BinaryOp::Add, left, right }.into()
            }
        };
        let value = Value { expression: self.call_for(expression), is_imported };
        self.values.insert(path.clone(), Some(value.clone()));
        Some(value)
    }

    /// The same value, made of literals, imports and calls of the new functions.
    fn closed(&mut self, value: &Expr, within: Option<&Path>, is_imported: &mut bool) -> Option<Expr> {
        let mut value = value.clone();
        let parts = match &mut value {
            Expr::Lit(Lit::Num(_) | Lit::Str(_)) => Vec::new(),
            Expr::Paren(it) => vec![&mut it.expr],
            Expr::TsAs(it) => vec![&mut it.expr],
            Expr::TsConstAssertion(it) => vec![&mut it.expr],
            Expr::Unary(it) => vec![&mut it.arg],
            Expr::Bin(it) => vec![&mut it.left, &mut it.right],
            Expr::Tpl(it) => it.exprs.iter_mut().collect(),
            entity => {
                let found = self.named(entity, within)?;
                *is_imported |= found.is_imported;
                return Some(found.expression);
            }
        };
        for part in parts {
            **part = self.closed(part, within, is_imported)?;
        }
        Some(value)
    }

    fn named(&mut self, entity: &Expr, within: Option<&Path>) -> Option<Value> {
        let sibling = within.zip(entity.as_ident()).map(|(own, name)| own.clone().join(&name.sym));
        let sibling = sibling.filter(|it| self.declared.definitions.contains_key(it));
        let path = sibling.or_else(|| self.declared.path_of(entity, 0))?;
        if self.declared.definitions.contains_key(&path) {
            return self.value_at(&path);
        }
        let Path(root, names) = path;
        let is_imported = self.declared.imports.contains(&root);
        (is_imported || ["Infinity", "NaN"].contains(&&*root.0)).then(|| {
            let root = Ident::new(root.0, DUMMY_SP, root.1).into();
            Value { expression: names.iter().fold(root, |it, name| member(it, name).into()), is_imported }
        })
    }

    /// `f()`, of a new `function f() { return f.value ??= value }`. In a ring of imports, the value may come late.
    fn call_for(&mut self, value: Expr) -> Expr {
        let ident = Ident::from(format!("{}{}", self.prefix, self.functions.len()));
        let (left, op) = (member(ident.clone().into(), "value").into(), AssignOp::NullishAssign);
        let arg = Some(AssignExpr { span: DUMMY_SP, op, left, right: value.into() }.into());
        let body = FunctionBody { span: DUMMY_SP, stmts: vec![ReturnStmt { span: DUMMY_SP, arg }.into()] };
        let function = Function { body: Some(body), ..Function::default() }.into();
        self.functions.push(FnDecl { ident: ident.clone(), declare: false, function });
        CallExpr { callee: Box::<Expr>::from(ident).into(), ..CallExpr::default() }.into()
    }

    /// For a member of a `const enum` that rests on an import.
    fn replacement(&mut self, path: &Path, span: Span) -> Option<Expr> {
        let path = self.declared.const_members.get(path)?;
        let call = self.value_at(path).filter(|it| it.is_imported)?.expression.call()?;
        Some(CallExpr { span, ..call }.into())
    }
}

impl VisitMut for Inliner<'_> {
    fn visit_mut_expr(&mut self, it: &mut Expr) {
        match self.declared.path_of(it, 0).and_then(|path| self.replacement(&path, it.span())) {
            Some(call) => *it = call,
            None => it.visit_mut_children_with(self),
        }
    }

    /// The declaration of one in a function may run before the constants that it is made from.
    fn visit_mut_ts_enum_decl(&mut self, it: &mut TsEnumDecl) {
        let own = self.declared.path_of_name(&it.id);
        for member in &mut it.members {
            let span = member.init.as_ref().map_or(member.span, |it| it.unwrap_parens().span());
            match self.replacement(&own.clone().member(member), span) {
                Some(call) => member.init = Some(call.into()),
                None => member.init.visit_mut_with(self),
            }
        }
    }
}

fn member(object: Expr, name: &str) -> MemberExpr {
    let key = ComputedPropName { span: DUMMY_SP, expr: Lit::from(name).into() };
    MemberExpr { span: DUMMY_SP, obj: object.into(), prop: key.into() }
}
