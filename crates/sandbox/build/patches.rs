//! The changes to the engine's source: those of `corrections/`, `short_cuts.rs` and `tiers.rs`, and the hooks of `guest/names.h`.

use anyhow::{Result, bail, ensure};

use crate::{corrections, short_cuts, tiers};

/// `Date` asks the host for the time.
const CLOCK: &[(&str, &str)] = &[
    ("static JSValue get_date_string(", "static JSValue event_time(void);\n$0"),
    ("val = date_now();", "if (JS_ToFloat64Free(ctx, &val, event_time())) return JS_EXCEPTION;"),
    ("return js_int64(date_now());", "return event_time();"),
];

/// `guest/lazy.h` learns which globals a module names.
const GLOBALS: &[(&str, &str)] = &[
    ("static int JS_ReadFunctionBytecode(", "static void note_global(JSAtom);\n$0"),
    (
        "put_u32(bc_buf + pos + 1, atom);",
        "$0 if (op == OP_get_var || op == OP_get_var_undef) note_global(atom);",
    ),
];

/// Listing keys, adding a private field and setting a prototype do not ask an object's class. See `guest/elements.h`.
const ELEMENTS: &[(&str, &str)] = &[
    (
        "static inline JSShapeProperty *find_own_property1(",
        "enum { CLASS_UNOPENED = JS_CLASS_INIT_COUNT };
        static void open_element(JSObject *);
        static inline JSObject *opened(JSObject *p) { return unlikely(p->class_id == CLASS_UNOPENED) ? open_element(p), p : p; }
        $0",
    ),
    ("/* compute the number of returned properties */", "opened(p);"),
    ("JSShape *sh, *new_sh;\n\n    if (unlikely(p->is_prototype)) {", "opened(p); $0"),
    ("uint32_t idx = 0;    /* prevent warning */\n\n    sh = p->shape;", "opened(p); $0"),
];

/// With its assertions the engine would keep lists of all that it allocates, of which `guest/fast/` knows nothing.
const ASSERTIONS: &[(&str, &str)] = &[("#ifndef NDEBUG\n#define ENABLE_DUMPS", "#ifndef NDEBUG")];

/// A member of a struct, and the members to put before it.
const MEMBERS: &[(&str, &str)] = &[
    ("uint32_t *vars_htab;", "int indexed_vars, indexed_globals, indexed_closure;"),
    ("int export_entries_count;", "int indexed_exports;"),
    ("int exported_names_count;", "int indexed_namespace;"),
];

/// Text that leads up to a search, and where that search is to start in place of zero.
const SEARCHES: &[(&str, &str)] = &[
    ("static int find_var_in_child_scope(", "FIRST_VAR(fd, name)"),
    ("static JSGlobalVar *find_global_var(", "FIRST_GLOBAL(fd, name)"),
    ("static int find_closure_var(", "FIRST_IN_CLOSURE(s, var_name)"),
    ("/* check direct eval scope (in the closure of the eval function", "FIRST_IN_CLOSURE(fd, var_name)"),
    ("create a property for the variable there */", "FIRST_IN_CLOSURE(s, hf->var_name)"),
    ("/* check if global variable (XXX: simplify) */", "FIRST_IN_CLOSURE(s, hf->var_name)"),
    ("static JSExportEntry *find_export_entry(", "FIRST_EXPORT(m, export_name)"),
    ("static int find_exported_name(", "FIRST_IN_NAMESPACE(s, name)"),
];
/// A search that does not follow within this many bytes is not the one that was meant.
const NEARBY: usize = 300;

/// `$0` in a replacement stands for the text that it replaces.
fn replace(mut source: String, changes: &[(&str, &str)]) -> Result<String> {
    for (old, new) in changes {
        let at = only_place(&source, old)?;
        source.replace_range(at..at + old.len(), &new.replace("$0", old));
    }
    Ok(source)
}

pub fn apply(source: String) -> Result<String> {
    let mut source = corrections::ALL
        .iter()
        .copied()
        .chain([CLOCK, GLOBALS, ELEMENTS, ASSERTIONS, short_cuts::ENGINE, tiers::ENGINE])
        .try_fold(source, replace)?;
    source = charge_levels(source, tiers::NESTING)?;
    for (member, added) in MEMBERS {
        source.insert_str(only_place(&source, member)?, added);
    }
    for (lead, start) in SEARCHES {
        let from = only_place(&source, lead)?;
        let distance = source[from..].find(" = 0; ").unwrap_or(NEARBY);
        ensure!(distance < NEARBY, "no loop follows {lead:?} in the engine's source");
        let zero = from + distance + " = ".len();
        source.replace_range(zero..=zero, start);
    }
    short_cuts::REPLACED.iter().try_fold(source, |source, name| set_aside(source, name))
}

pub fn apply_to_patterns(source: String) -> Result<String> {
    charge_levels(replace(source, short_cuts::REGEXP)?, tiers::NESTING_IN_PATTERNS)
}

fn charge_levels(mut source: String, functions: &[(&str, u32)]) -> Result<String> {
    for (name, cost) in functions {
        let (.., brace) = definition_of(&source, name)?;
        source.insert_str(brace + 1, &format!(" NEST({cost});"));
    }
    Ok(source)
}

/// Where it starts, where its name is, and where its body opens.
fn definition_of(source: &str, name: &str) -> Result<(usize, usize, usize)> {
    let head = format!("{name}(");
    let definitions = source.match_indices(&head).filter_map(|(at, _)| {
        let (start, end) = (source[..at].rfind('\n')? + 1, at + source[at..].find(['{', ';'])?);
        let is_whole_name =
            source[..at].ends_with([' ', '*']) && source[start..].starts_with(char::is_alphabetic);
        (is_whole_name && source[end..].starts_with('{')).then_some((start, at, end))
    });
    let [definition] = Vec::from_iter(definitions)[..] else {
        bail!("the engine does not define {name} once")
    };
    Ok(definition)
}

/// Gives a function's definition the prefix `engine_`, and leaves a declaration under its own name.
fn set_aside(mut source: String, name: &str) -> Result<String> {
    let (start, at, end) = definition_of(&source, name)?;
    let kind = source[start..at].replace("static ", "").replace("no_inline ", "").replace("inline ", "");
    let heads = format!(
        "{};\nstatic __attribute__((noinline, unused)) {kind}engine_",
        source[start..end].replace("no_inline ", "")
    );
    source.replace_range(start..at, &heads);
    Ok(source)
}

fn only_place(source: &str, text: &str) -> Result<usize> {
    let places = Vec::from_iter(source.match_indices(text).map(|(at, _)| at));
    ensure!(places.len() == 1, "the engine's source has {text:?} {} times", places.len());
    Ok(places[0])
}
