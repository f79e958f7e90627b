//! esbuild makes a `var` of each top-level `const`, `let` and `class`, which gives `undefined` if it is used too early.
//! This makes them throw again. Most become a `let`. Those of a module that is loaded by `require` or `import()` are
//! set inside a function, so they get [guards](guards).

mod declarations;
mod guards;

use oxc::allocator::Allocator;
use oxc::ast::ast::{
    Argument, Expression, FunctionBody, ObjectPropertyKind, Statement, VariableDeclarationKind,
};
use oxc::parser::Parser;
use oxc::semantic::SemanticBuilder;
use oxc::span::SourceType;
use oxc_sourcemap::{SourceMap, Token};

use self::declarations::Declarations;
use self::guards::Guards;
pub(super) use self::guards::guarded_read;
use super::CompileError;
use super::origin::Origin;
use super::parts::on_a_deep_stack;
use super::places::{Place, Places};

/// Gives the text that the bundler had for a source of its map.
type Reader<'a> = &'a (dyn Fn(&str) -> Option<String> + Sync);

/// `plain` is the same bundle, with a map that leads to its files even if those have maps of their own.
pub fn with_dead_zones(bundle: &str, plain: &str, read: Reader<'_>) -> Result<String, CompileError> {
    on_a_deep_stack(|| {
        let ((code, map), (plain_code, plain_map)) = (split(bundle)?, split(plain)?);
        if code != plain_code {
            return Err(CompileError::new("a file changed while it was being bundled"));
        }
        let (arena, places) = (Allocator::default(), Places::of(code));
        let program = Parser::new(&arena, code, SourceType::mjs()).parse().program;
        let scoping = SemanticBuilder::new().build(&program).semantic.into_scoping();
        let declarations = Declarations::new(&plain_map, &places, read);
        let (mut text, mut guards) = (code.to_owned(), Guards::new(code, &scoping, &declarations));
        for (at, statement) in program.body.iter().enumerate() {
            let Statement::VariableDeclaration(list) = statement else { continue };
            let names =
                Vec::from_iter(list.declarations.iter().flat_map(|it| it.id.get_binding_identifiers()));
            let file_at = |offset: u32| declarations.origin(offset).map(|it| it.0);
            let loader =
                program.body.get(at + 1).and_then(lazy_module).filter(|body| {
                    !list.has_init() && file_at(body.span.end - 1) == file_at(list.span.end - 1)
                });
            if let Some(body) = loader {
                guards.add(&names, body);
            } else if list.kind == VariableDeclarationKind::Var
                && names.iter().all(|it| {
                    declarations.of(it).is_some() && scoping.symbol_redeclarations(it.symbol_id()).is_empty()
                })
            {
                text.replace_range(list.span.start as usize..list.span.start as usize + "var".len(), "let");
            }
        }
        Ok(with_insertions(&text, &places, &map, guards.insertions(&program)))
    })
}

fn split(bundle: &str) -> Result<(&str, Box<SourceMap<'static>>), CompileError> {
    match Origin::of(bundle)? {
        Origin::Bundle(map) => Ok((&bundle[..bundle.trim_end().rfind('\n').map_or(0, |at| at + 1)], map)),
        _ => Err(CompileError::new("the bundle has no source map")),
    }
}

/// The body in `var init_a = __esm({ "a.ts"() { … } })`.
fn lazy_module<'a>(statement: &'a Statement<'a>) -> Option<&'a FunctionBody<'a>> {
    if let Statement::VariableDeclaration(list) = statement
        && let Expression::CallExpression(call) = list.declarations.first()?.init.as_ref()?
        && call.callee_name()?.starts_with("__esm")
        && let Argument::ObjectExpression(object) = call.arguments.first()?
        && let ObjectPropertyKind::ObjectProperty(method) = object.properties.first()?
        && let Expression::FunctionExpression(function) = &method.value
    {
        return function.body.as_deref();
    }
    None
}

/// Each is at an offset, and has no line end. The result ends with the map, moved to fit.
fn with_insertions(
    code: &str,
    places: &Places,
    map: &SourceMap<'_>,
    mut insertions: Vec<(u32, String)>,
) -> String {
    insertions.sort_by_key(|it| it.0);
    let (mut text, mut copied) = (String::new(), 0);
    // How far the rest of a line has moved from each place on.
    let mut shifts: Vec<(Place, u32)> = Vec::new();
    let shift_in =
        |line: u32, earlier: &[(Place, u32)]| earlier.last().filter(|it| it.0.0 == line).map_or(0, |it| it.1);
    for (offset, addition) in insertions {
        text.extend([&code[copied..offset as usize], &addition]);
        copied = offset as usize;
        let place = places.at(offset);
        shifts.push((place, shift_in(place.0, &shifts) + addition.encode_utf16().count() as u32));
    }
    let tokens = map.get_tokens().map(|it| {
        let (line, column) = (it.get_dst_line(), it.get_dst_col());
        let column = column + shift_in(line, &shifts[..shifts.partition_point(|it| it.0 < (line, column))]);
        Token::new(line, column, it.get_src_line(), it.get_src_col(), it.get_source_id(), it.get_name_id())
    });
    let (names, sources) =
        (map.get_names().map(Into::into).collect(), map.get_sources().map(Into::into).collect());
    let contents = map.get_source_contents().map(|it| it.map(Into::into)).collect();
    let moved = SourceMap::new(None, names, None, sources, contents, tokens.collect(), None);
    format!("{text}{}//# sourceMappingURL={}\n", &code[copied..], moved.to_data_url())
}
