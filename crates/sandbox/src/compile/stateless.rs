//! Proves that no run of a module can leave anything behind: no object that outlives a run ever becomes a
//! value in it, so each object that it writes to is its own.

use oxc::allocator::Allocator;
use oxc::ast::AstKind;
use oxc::ast::ast::*;
use oxc::ast_visit::{Visit, walk};
use oxc::parser::Parser;
use oxc::semantic::{Scoping, SemanticBuilder};
use oxc::span::SourceType;

/// Properties that built-in prototypes or `ctx` answer with a shared object.
const SHARED: &str = "__defineGetter__ __defineSetter__ __lookupGetter__ __lookupSetter__ __proto__ add anchor apply \
    arguments at big bind blink bold call callee caller cancel catch charAt charCodeAt clear \
    codePointAt compile concat constructor copyWithin delete difference drop endsWith entries every \
    exec fill filter finally find findIndex findLast findLastIndex fixed flat flatMap fontcolor \
    fontsize forEach get getDate getDay getFullYear getHours getMany getMilliseconds getMinutes \
    getMonth getOrInsert getOrInsertComputed getSeconds getTime getTimezoneOffset getUTCDate getUTCDay \
    getUTCFullYear getUTCHours getUTCMilliseconds getUTCMinutes getUTCMonth getUTCSeconds getYear has \
    hasOwnProperty includes indexOf intersection isDisjointFrom isPrototypeOf isSubsetOf isSupersetOf \
    isWellFormed italics join keys lastIndexOf link list localeCompare map match matchAll next \
    normalize padEnd padStart pop propertyIsEnumerable prototype push reduce reduceRight reject repeat \
    replace replaceAll request return reverse search secret send set setDate setFullYear setHours \
    setMilliseconds setMinutes setMonth setSeconds setTime setUTCDate setUTCFullYear setUTCHours \
    setUTCMilliseconds setUTCMinutes setUTCMonth setUTCSeconds setYear shift slice small some sort \
    splice split startsWith strike sub substr substring sup symmetricDifference take test then throw \
    toArray toDateString toExponential toFixed toGMTString toISOString toJSON toLocaleDateString \
    toLocaleLowerCase toLocaleString toLocaleTimeString toLocaleUpperCase toLowerCase toPrecision \
    toReversed toSorted toSpliced toString toTimeString toUTCString toUpperCase toWellFormed trim \
    trimEnd trimLeft trimRight trimStart union unshift valueOf values with";
const UNSAFE_METHODS: &str =
    "constructor __defineGetter__ __defineSetter__ __lookupGetter__ __lookupSetter__";
const PURE_GLOBALS: &str =
    "Error TypeError RangeError Map Set Date String Number Boolean BigInt parseInt parseFloat";
const PURE_HOLDERS: &str = "Math JSON Number Date String Array console";

fn has(list: &str, name: &str) -> bool {
    list.split_whitespace().any(|it| it == name)
}

/// The first thing that stands in the way of the proof.
pub fn obstacle(javascript: &str) -> Option<String> {
    let arena = Allocator::default();
    let program = Parser::new(&arena, javascript, SourceType::mjs()).parse().program;
    let scoping = SemanticBuilder::new().build(&program).semantic.into_scoping();
    let mut proof = Proof { scoping, primitives: Vec::new(), obstacle: None };
    for statement in &program.body {
        match statement {
            Statement::ImportDeclaration(_) | Statement::FunctionDeclaration(_) => {}
            Statement::VariableDeclaration(it) if it.kind.is_const() => {
                for declarator in &it.declarations {
                    match (declarator.id.get_identifier_name(), &declarator.init) {
                        (Some(name), Some(init))
                            if init.is_literal() && !matches!(init, Expression::RegExpLiteral(_)) =>
                        {
                            proof.primitives.push(name.to_string())
                        }
                        (Some(_), Some(Expression::ArrowFunctionExpression(_))) => {}
                        _ => proof.refuse("a top-level object"),
                    }
                }
            }
            Statement::ExportDefaultDeclaration(_) => {}
            _ => proof.refuse("a top-level statement"),
        }
    }
    proof.visit_program(&program);
    proof.obstacle
}

struct Proof {
    scoping: Scoping,
    primitives: Vec<String>,
    obstacle: Option<String>,
}

impl Proof {
    fn refuse(&mut self, what: &str) {
        self.obstacle.get_or_insert_with(|| what.to_owned());
    }

    /// `None` for a global, and else whether it is declared at the top level.
    fn is_top_level(&self, name: &IdentifierReference<'_>) -> Option<bool> {
        let symbol = self.scoping.get_reference(name.reference_id()).symbol_id()?;
        Some(self.scoping.symbol_scope_id(symbol) == self.scoping.root_scope_id())
    }

    fn check_key(&mut self, key: Option<&str>) {
        match key {
            Some(key) if has(SHARED, key) => self.refuse(&format!("the property {key}")),
            Some(_) => {}
            None => self.refuse("a computed key"),
        }
    }

    fn visit_callee<'a>(&mut self, callee: &Expression<'a>) {
        match callee {
            Expression::Identifier(name)
                if self.is_top_level(name).is_some() || has(PURE_GLOBALS, &name.name) => {}
            Expression::StaticMemberExpression(it) if !has(UNSAFE_METHODS, &it.property.name) => {
                match &it.object {
                    Expression::Identifier(holder) if self.is_top_level(holder).is_none() => {
                        let is_pure = match holder.name.as_str() {
                            "Object" => has("keys values entries fromEntries hasOwn is", &it.property.name),
                            holder => has(PURE_HOLDERS, holder) && !has(SHARED, &it.property.name),
                        };
                        if !is_pure {
                            self.refuse(&format!("{}.{}", holder.name, it.property.name));
                        }
                    }
                    object => self.visit_expression(object),
                }
            }
            other => self.visit_expression(other),
        }
    }
}

impl<'a> Visit<'a> for Proof {
    fn enter_node(&mut self, node: AstKind<'a>) {
        match node {
            AstKind::IdentifierReference(name) => {
                let is_own = match self.is_top_level(name) {
                    None => has("undefined NaN Infinity", &name.name),
                    Some(is_top_level) => {
                        !is_top_level || self.primitives.iter().any(|it| it == name.name.as_str())
                    }
                };
                if !is_own {
                    self.refuse(&format!("{} as a value", name.name));
                }
            }
            AstKind::StaticMemberExpression(it) => self.check_key(Some(&it.property.name)),
            AstKind::ComputedMemberExpression(it) if !it.expression.is_number_literal() => {
                self.check_key(None)
            }
            AstKind::BindingProperty(it) => self.check_key(it.key.static_name().as_deref()),
            AstKind::ObjectAssignmentTarget(_) | AstKind::TaggedTemplateExpression(_) => {
                self.refuse("rare syntax")
            }
            AstKind::ThisExpression(_) | AstKind::Super(_) | AstKind::Class(_) => {
                self.refuse("this, or a class")
            }
            AstKind::Function(it) if it.r#async || it.is_expression() && it.id.is_some() => {
                self.refuse("async")
            }
            AstKind::ArrowFunctionExpression(it) if it.r#async => self.refuse("async"),
            _ => {}
        }
    }

    /// The definition must be plain, or a call could make a closure with state.
    fn visit_export_default_declaration(&mut self, it: &ExportDefaultDeclaration<'a>) {
        fn is_plain(value: &Expression<'_>) -> bool {
            match value {
                Expression::ObjectExpression(object) => object.properties.iter().all(
                    |property| matches!(property, ObjectPropertyKind::ObjectProperty(it) if !it.computed && it.kind == PropertyKind::Init && is_plain(&it.value)),
                ),
                other => other.is_function(),
            }
        }
        let definition = match it.declaration.as_expression() {
            Some(Expression::CallExpression(call)) if call.callee.is_specific_id("program") => {
                call.arguments.first().and_then(Argument::as_expression)
            }
            other => other,
        };
        if !definition.is_some_and(is_plain) {
            self.refuse("a computed definition");
        }
        walk::walk_export_default_declaration(self, it);
    }

    fn visit_call_expression(&mut self, it: &CallExpression<'a>) {
        self.visit_callee(&it.callee);
        self.visit_arguments(&it.arguments);
    }

    fn visit_new_expression(&mut self, it: &NewExpression<'a>) {
        if !matches!(&it.callee, Expression::Identifier(name) if self.is_top_level(name).is_none()) {
            self.refuse("a constructor of its own");
        }
        self.visit_callee(&it.callee);
        self.visit_arguments(&it.arguments);
    }
}
