//! Dead zones for the variables of a lazily loaded module. Each starts out as a function that throws, and whatever may
//! come before its declaration checks for that.

use oxc::ast::ast::{
    AssignmentTargetPropertyIdentifier, BindingIdentifier, Decorator, ExportSpecifier, FunctionBody,
    IdentifierReference, ObjectProperty, Program,
};
use oxc::ast_visit::{Visit, walk};
use oxc::semantic::{Scoping, SymbolId};
use oxc::span::{GetSpan, Span};
use tidewell_model::HashMap;

use super::declarations::{Declarations, Lexical};

const UNSET: &str = "$unset";

pub struct Guards<'a> {
    scoping: &'a Scoping,
    declarations: &'a Declarations<'a>,
    /// The name of that function, which the bundle has nowhere.
    unset: String,
    variables: Vec<(&'a BindingIdentifier<'a>, &'a Lexical, &'a FunctionBody<'a>)>,
    uses: HashMap<SymbolId, Vec<Use>>,
    /// Where the last property began whose key is also its value, as in `{ a }`.
    shorthand: Option<u32>,
    decorators: Vec<Span>,
}

struct Use {
    span: Span,
    is_write: bool,
    is_shorthand: bool,
}

impl<'a> Guards<'a> {
    pub fn new(code: &str, scoping: &'a Scoping, declarations: &'a Declarations<'a>) -> Self {
        let unset =
            (0u32..).map(|n| format!("{UNSET}{n}")).find(|it| !code.contains(it)).expect("a text is finite");
        let (variables, uses, shorthand, decorators) = Default::default();
        Self { scoping, declarations, unset, variables, uses, shorthand, decorators }
    }

    pub fn add(&mut self, names: &[&'a BindingIdentifier<'a>], module: &'a FunctionBody<'a>) {
        for &name in names {
            let Some(lexical) = self.declarations.of(name) else { continue };
            self.variables.push((name, lexical, module));
            self.uses.insert(name.symbol_id(), Vec::new());
        }
    }

    /// The texts to put into the bundle, with their offsets. Those at one offset are in order.
    pub fn insertions(mut self, program: &Program<'a>) -> Vec<(u32, String)> {
        if self.variables.is_empty() {
            return Vec::new();
        }
        self.visit_program(program);
        let unset = &self.unset;
        let (mut statements, mut checks, mut accessors) = (Vec::new(), Vec::new(), String::new());
        for &(variable, lexical, module) in &self.variables {
            let (name, uses) = (variable.name, &self.uses[&variable.symbol_id()]);
            let is_declaration = |it: &Use| {
                it.is_write
                    && self.declarations.origin(it.span.start).is_some_and(|it| lexical.name.contains(&it))
            };
            let mut spans = module.statements.iter().map(GetSpan::span);
            let set_from: u32 = if lexical.has_value {
                let Some(first) = uses.iter().find(|it| is_declaration(it)) else { continue };
                spans.find(|it| it.contains_inclusive(first.span)).unwrap_or(module.span).end
            } else {
                // The bundle has nothing for `let a;`.
                let is_later = |it: &Span| self.declarations.origins(*it).any(|it| it >= lexical.name.start);
                let offset = spans.find(is_later).map_or(module.span.end - 1, |it| it.start);
                statements.push((offset, format!("{name} = void 0; ")));
                offset
            };
            let is_safe =
                |it: &Use| is_declaration(it) || (set_from..module.span.end).contains(&it.span.start);
            let check = format!("({name} === {unset} ? {unset}(\"{name}\") : ");
            checks.push((variable.span.end, format!(" = {unset}")));
            let mut is_written = false;
            for Use { span, is_write, is_shorthand } in uses.iter().filter(|it| !is_safe(it)) {
                checks.extend(is_shorthand.then(|| (span.start, format!("[\"{name}\"]: "))));
                is_written |= is_write;
                match is_write {
                    true => checks.push((span.start, format!("{unset}_."))),
                    false => checks.extend([(span.start, check.clone()), (span.end, ")".into())]),
                }
            }
            if is_written {
                accessors += &format!(
                    "get {name}() {{ return {check}{name}) }}, set {name}({unset}v) {{ {check}{name} = {unset}v) }}, "
                );
            }
        }
        let prelude = format!(
            "function {unset}(name) {{ throw new globalThis.ReferenceError(name + \" is not initialized\") }} \
             var {unset}_ = {{ {accessors}}}; "
        );
        statements.push((program.body[0].span().start, prelude));
        // A decorator may be any expression only within parentheses.
        statements
            .extend(self.decorators.iter().flat_map(|it| [(it.start, "(".into()), (it.end, ")".into())]));
        [statements, checks].concat()
    }
}

/// If code starts with a guarded read, its name and how many pieces it has. A piece is a word or another character.
pub fn guarded_read<'a>(pieces: &[&'a str]) -> Option<(&'a str, usize)> {
    match *pieces.first_chunk()? {
        read @ ["(", name, "=", "=", "=", unset, "?", _, "(", "\"", _, "\"", ")", ":", _, ")"] => {
            unset.starts_with(UNSET).then_some((name, read.len()))
        }
        _ => None,
    }
}

impl<'a> Visit<'a> for Guards<'a> {
    fn visit_identifier_reference(&mut self, it: &IdentifierReference<'a>) {
        let reference = self.scoping.get_reference(it.reference_id());
        if let Some(uses) = reference.symbol_id().and_then(|symbol| self.uses.get_mut(&symbol)) {
            let is_shorthand = self.shorthand == Some(it.span.start);
            uses.push(Use { span: it.span, is_write: reference.is_write(), is_shorthand });
        }
    }

    fn visit_object_property(&mut self, it: &ObjectProperty<'a>) {
        self.shorthand = it.shorthand.then_some(it.span.start);
        walk::walk_object_property(self, it);
    }

    fn visit_assignment_target_property_identifier(&mut self, it: &AssignmentTargetPropertyIdentifier<'a>) {
        self.shorthand = Some(it.span.start);
        walk::walk_assignment_target_property_identifier(self, it);
    }

    fn visit_decorator(&mut self, it: &Decorator<'a>) {
        self.decorators.push(it.expression.span());
        walk::walk_decorator(self, it);
    }

    fn visit_export_specifier(&mut self, _: &ExportSpecifier<'a>) {}
}
