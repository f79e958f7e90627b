//! What only sloppy code can do, as from `new Function` or a CommonJS file.

/// The bundler marks a CommonJS file so, since it becomes a function within a module.
pub const DIRECTIVE: &[(&str, &str)] = &[(
    r#"if (!strcmp(str, "use strict")) {"#,
    r#"if (!strcmp(str, "use sloppy")) s->cur_func->is_strict_mode = s->cur_func->has_use_strict; $0"#,
)];

pub const WITH_AND_EVAL: &[(&str, &str)] = &[
    // Inside a `with`, too, a variable cannot be assigned before its declaration.
    (
        "set_value(ctx, pr->u.var_ref->pvalue, val);",
        "if (JS_IsUninitialized(*pr->u.var_ref->pvalue)) {
            JS_ThrowReferenceErrorUninitialized(ctx, prop);
            goto fail;
        } $0",
    ),
    // Strict code asks whether the object of a `with` still has the name. A prototype could swallow the assignment.
    (
        "if (is_strict_mode(ctx))\n                        flags |= JS_PROP_NO_ADD;",
        "if (is_strict_mode(ctx)) {
            JSAtom name = JS_ValueToAtom(ctx, sp[-2]);
            ret = name == JS_ATOM_NULL ? -1 : JS_HasProperty(ctx, sp[-3], name);
            if (!ret) JS_ThrowReferenceErrorNotDefined(ctx, name);
            JS_FreeAtom(ctx, name);
            if (ret <= 0) goto exception;
        }",
    ),
    // An `eval` declares its variables past that of a `catch`, and keeps the value of one that it declares again.
    (
        "if (cv->var_name == hf->var_name) {\n                has_closure = 2;",
        "if (cv->var_kind == JS_VAR_CATCH) continue; $0",
    ),
    (
        "if (cv->var_name == hf->var_name) {\n                if (s->eval_type == JS_EVAL_TYPE_DIRECT &&",
        "if (cv->var_kind == JS_VAR_CATCH) continue; $0",
    ),
    (
        "} else {\n                dbuf_putc(bc, OP_undefined);\n            }\n            if (has_closure == 2) {",
        "} else if (has_closure == 1) {
            dbuf_putc(bc, OP_get_field2);
            dbuf_put_u32(bc, JS_DupAtom(ctx, hf->var_name)); $0",
    ),
    // A block's function in an `eval` is also assigned to the function's variable, past any `catch` or `with`.
    (
        "JSClosureVar *cv = &fd->closure_var[idx1];",
        "$0 if (fd == s && scope_level == 0 && op == OP_scope_put_var &&
            (cv->var_kind == JS_VAR_CATCH || cv->var_name == JS_ATOM__with_)) continue;",
    ),
];

/// A block's function is also a variable of the function around it, unless a `let` is in between. That may come later,
/// so the parser only leaves a mark. See `guest/block_functions.h`.
pub const BLOCK_FUNCTIONS: &[(&str, &str)] = &[
    (
        "static void pop_scope(JSParseState *s) {",
        "static int parse_clause(JSParseState *, int);
        static void mark_block_function(JSParseState *, int);
        static int hoist_block_functions(JSContext *, JSFunctionDef *);
        static void copy_block_function(JSContext *, JSFunctionDef *, int, DynBuf *);\n$0",
    ),
    ("uint8_t is_static_private : 1;", "$0 uint8_t is_hoisted : 1;"),
    ("&&  find_lexical_decl(ctx, fd, func_name, fd->scope_first, false) < 0", ""),
    ("if (create_func_var) {", "if (create_func_var) mark_block_function(s, lexical_func_idx); if (false) {"),
    ("if (settle_parameters(ctx, fd))", "if (hoist_block_functions(ctx, fd)) goto fail; $0"),
    // The parser has no other use for this instruction.
    (
        "case OP_set_class_name:\n            /* only used during parsing */",
        "case OP_close_loc: copy_block_function(ctx, s, get_u16(bc_buf + pos + 1), &bc_out); break; $0",
    ),
    // A label puts a function in no block, and an `if` in one of its own.
    (
        "bool create_func_var = false;",
        "$0 if (func_type == JS_PARSE_FUNC_VAR && fd->scope_level == fd->body_scope) func_type = JS_PARSE_FUNC_STATEMENT;",
    ),
    (
        "/* Annex B.3.4 */\n\n            if (js_parse_statement_or_decl(s, mask))",
        "if (parse_clause(s, mask))",
    ),
    (
        "emit_label(s, label1);\n                if (js_parse_statement_or_decl(s, mask))",
        "emit_label(s, label1); if (parse_clause(s, mask))",
    ),
];

/// A class's keys and heritage are strict, but run in the frame of the function around it. So the frame is strict
/// meanwhile.
pub const CLASSES: &[(&str, &str)] = &[
    ("} OPSpecialObjectEnum;", "ENTER_CLASS, LEAVE_CLASS, $0"),
    (
        "case OP_SPECIAL_OBJECT_THIS_FUNC:\n                    *sp++",
        "case ENTER_CLASS: case LEAVE_CLASS:
            sf->is_strict_mode = arg == ENTER_CLASS || b->is_strict_mode;
            *sp++ = JS_UNDEFINED;
            break; $0",
    ),
    (
        "is_strict_mode = fd->is_strict_mode;\n    fd->is_strict_mode = true;",
        "$0 if (!is_strict_mode) emit_op(s, OP_special_object), emit_u8(s, ENTER_CLASS), emit_op(s, OP_drop);",
    ),
    (
        "pop_scope(s);\n    pop_scope(s);\n\n    /* the class statements",
        "if (!is_strict_mode) emit_op(s, OP_special_object), emit_u8(s, LEAVE_CLASS), emit_op(s, OP_drop); $0",
    ),
    // A throw, or a generator's `return()`, can leave the class. No `catch` or `finally` of this frame is inside it.
    (
        "pc = b->byte_code_buf + pos;\n                    goto restart;",
        "sf->is_strict_mode = b->is_strict_mode; $0",
    ),
    ("CASE(OP_gosub):", "$0 sf->is_strict_mode = b->is_strict_mode;"),
    (
        "var_refs = p->u.func.var_refs;\n        is_strict_mode = b->is_strict_mode;",
        "var_refs = p->u.func.var_refs; is_strict_mode = sf->is_strict_mode;",
    ),
];
