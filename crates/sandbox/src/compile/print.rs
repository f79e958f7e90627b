//! Prints a syntax tree as JavaScript, with a source map.

use std::collections::HashSet;
use std::path::Path;

use oxc::allocator::Allocator;
use oxc::ast::ast::{Program, TemplateElement};
use oxc::ast_visit::VisitMut;
use oxc::codegen::{Codegen, CodegenOptions, CodegenReturn, CommentOptions};

use super::CompileError;
use crate::stack::SOURCE_NAME;

/// The printer turns `</script` into `<\/script` for the sake of web pages, and has no option against it.
/// A template's tag would see that, so there the slash is printed as a character that the text lacks.
pub fn print<'a>(arena: &'a Allocator, program: &mut Program<'a>) -> Result<CodegenReturn<'a>, CompileError> {
    let output = generate(program);
    if !output.code.contains(r"<\/") {
        return Ok(output);
    }
    let used: HashSet<char> = output.code.chars().filter(|it| !it.is_ascii()).collect();
    // Of one UTF-16 unit, as the slash is, so that the map's columns hold.
    let stand_in = ('\u{100}'..='\u{ffff}').find(|it| it.is_alphabetic() && !used.contains(it));
    let stand_in = stand_in.ok_or_else(|| CompileError::new("the source has too many distinct letters"))?;
    Slashes { arena, replacement: format!("<{stand_in}") }.visit_program(program);
    let mut output = generate(program);
    output.code = output.code.replace(stand_in, "/");
    Ok(output)
}

fn generate<'a>(program: &Program<'a>) -> CodegenReturn<'a> {
    let options = CodegenOptions {
        comments: CommentOptions::disabled(),
        source_map_path: Some(Path::new(SOURCE_NAME).into()),
        indent_width: 0,
        ..CodegenOptions::default()
    };
    Codegen::new().with_options(options).build(program)
}

struct Slashes<'a> {
    arena: &'a Allocator,
    replacement: String,
}

impl<'a> VisitMut<'a> for Slashes<'a> {
    fn visit_template_element(&mut self, it: &mut TemplateElement<'a>) {
        it.value.raw = self.arena.alloc_str(&it.value.raw.replace("</", &self.replacement)).into();
    }
}
