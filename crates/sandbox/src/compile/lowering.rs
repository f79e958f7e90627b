//! Has swc make plain code of a file's enums and namespaces. Of the libraries, only it gives what `tsc` gives.
//!
//! swc sees the whole file, but only the chosen statements are taken from it. The result is still read as TypeScript,
//! by the compiler or the bundler, and the rest of the file stays as it is written.

use oxc::span::Span as Range;
use swc_common::comments::SingleThreadedComments;
use swc_common::sync::Lrc;
use swc_common::{BytePos, FileName, GLOBALS, Globals, Mark, SourceMap, Span, Spanned};
use swc_ecma_ast::{DebuggerStmt, EsVersion, Module, ModuleItem, Program, Stmt};
use swc_ecma_codegen::Emitter;
use swc_ecma_codegen::text_writer::JsWriter;
use swc_ecma_parser::{Syntax, TsSyntax, parse_file_as_module};
use swc_ecma_transforms_base::{fixer::fixer, resolver};
use swc_ecma_transforms_typescript::{Config, typescript};
use swc_ecma_visit::VisitMutWith;

use super::imported_values::ImportedValues;
use super::selection::Reader;
use super::shields::{Brackets, ClassParts, JsxAliases, Nameless, Parameters};
use super::spliced::Spliced;
use super::strip::error_at;
use super::{CompileError, const_enums};

/// The place of a `debugger` that ends what becomes of each statement.
const END: Span = Span { lo: BytePos(0), hi: BytePos(1) };

/// `chosen` are the places of statements at the top level, in order.
pub fn lower<'a>(source: &'a str, chosen: &[Range], reader: Reader) -> Result<Spliced<'a>, CompileError> {
    let (files, comments) = (Lrc::new(SourceMap::default()), SingleThreadedComments::default());
    let file = files.new_source_file(FileName::Anon.into(), source.to_owned());
    // swc counts from behind a byte-order mark.
    let skipped = (source.len() - file.src.len()) as u32;
    let offset = |place: BytePos| place.0.saturating_sub(file.start_pos.0) + skipped;
    let syntax = Syntax::Typescript(TsSyntax {
        tsx: matches!(reader, Reader::Bundler { has_jsx: true, .. }),
        decorators: true,
        ..TsSyntax::default()
    });
    let mut module = parse_file_as_module(&file, syntax, EsVersion::EsNext, Some(&comments), &mut Vec::new())
        .map_err(|error| error_at(source, offset(error.span().lo) as usize, error.kind().msg().into()))?;
    keep_only_notes_for_the_bundler(&comments);

    // Which of the chosen places each statement is in.
    let owners = Vec::from_iter(module.body.iter().map(|item| {
        let start = offset(item.span().lo);
        Some(chosen.partition_point(|it| it.end <= start))
            .filter(|&at| chosen.get(at).is_some_and(|it| it.start <= start))
    }));
    let end = || ModuleItem::from(Stmt::from(DebuggerStmt { span: END }));
    module.body = module.body.into_iter().flat_map(|item| [item, end()]).collect();
    let body = GLOBALS.set(&Globals::default(), || transform(module, source, reader, &comments)).body;
    let is_end = |item: &ModuleItem| matches!(item, ModuleItem::Stmt(Stmt::Debugger(it)) if it.span == END);
    let mut results = body.split(is_end);

    let print = |spliced: &mut Spliced<'_>, items: &[ModuleItem]| {
        let (mut text, mut places) = (Vec::new(), Vec::new());
        let wr = JsWriter::new(files.clone(), "\n", &mut text, Some(&mut places));
        let mut emitter =
            Emitter { cfg: Default::default(), cm: files.clone(), comments: Some(&comments), wr };
        emitter
            .emit_module(&Module { body: items.to_vec(), ..Module::default() })
            .expect("memory takes any write");
        let places = places.iter().filter(|it| (file.start_pos..=file.end_pos).contains(&it.0));
        let places = places.map(|(from, to)| ((to.line, to.col), offset(*from)));
        spliced.add(&String::from_utf8(text).expect("swc prints UTF-8"), places);
    };
    let (mut spliced, mut copied) = (Spliced::new(source), 0);
    let parts = owners.into_iter().zip(results.by_ref());
    for (place, items) in parts.filter_map(|(owner, items)| Some((chosen[owner?], items))) {
        spliced.copy(copied.min(place.start)..place.start);
        print(&mut spliced, items);
        copied = place.end;
    }
    spliced.copy(copied..source.len() as u32);
    // The namespaces' variables and the functions of `const_enums` come last.
    results.for_each(|items| print(&mut spliced, items));
    Ok(spliced)
}

fn transform(module: Module, source: &str, reader: Reader, comments: &SingleThreadedComments) -> Module {
    let (unresolved, top_level) = (Mark::new(), Mark::new());
    let (mut program, mut class_parts) = (Program::Module(module), ClassParts::default());
    program.visit_mut_with(&mut class_parts);
    program.visit_mut_with(&mut JsxAliases::Use);
    program.visit_mut_with(&mut Nameless);
    let mut imported = (reader != Reader::Compiler).then(ImportedValues::default);
    imported.iter_mut().for_each(|it| program.visit_mut_with(it));
    program.mutate(resolver(unresolved, top_level, true));
    if reader != Reader::Compiler {
        const_enums::inline(program.as_mut_module().expect("it was given as one"), source, unresolved);
    }
    let config = Config {
        native_class_properties: true,
        no_empty_export: true,
        ts_enum_is_mutable: true,
        ..Config::default()
    };
    program.mutate(typescript(config, unresolved, top_level));
    program.visit_mut_with(&mut JsxAliases::Forget);
    imported.iter_mut().for_each(|it| program.visit_mut_with(it));
    program.visit_mut_with(&mut Parameters::for_source(source));
    program.visit_mut_with(&mut Brackets::Hide);
    program.mutate(fixer(Some(comments)));
    program.visit_mut_with(&mut Brackets::Show);
    program.visit_mut_with(&mut class_parts);
    program.expect_module()
}

fn keep_only_notes_for_the_bundler(comments: &SingleThreadedComments) {
    let (mut leading, mut trailing) = comments.borrow_all_mut();
    for comments in leading.values_mut().chain(trailing.values_mut()) {
        comments.retain(|it| it.text.contains("__PURE__") || it.text.contains("__NO_SIDE_EFFECTS__"));
    }
}
