//! Which variable a name means, and what may be declared or assigned.

/// Each turn of a loop, and each entry of a block, has variables of its own.
pub const SCOPES: &[(&str, &str)] = &[
    // `continue` leaves the scope of a `for`, as the end of its body does.
    (
        "if (s->cur_func->scopes[for_scope_level].has_using) {\n                break_entry.has_using = true;",
        "break_entry.scope_level = block_scope_level; $0",
    ),
    // A throw leaves scopes without a trace, so the closures of the last entry are cut loose at the next.
    (
        "static __exception int resolve_variables(",
        "static void detach_closures(JSFunctionDef *, int, DynBuf *);\n$0",
    ),
    (
        "instantiate_hoisted_definitions(ctx, s, &bc_out);\n                }",
        "$0 else detach_closures(s, scope, &bc_out);",
    ),
    // The jump to a `catch` went past the entry of its scope.
    (
        "push_scope(s);  /* catch variable */\n                emit_label(s, label_catch);",
        "emit_label(s, label_catch); push_scope(s);",
    ),
    // The variables of a `for…of` or `for…in` start each turn without a value.
    (
        "pos_next = s->cur_func->byte_code.size;\n    emit_label(s, label_next);",
        "$0 emit_op(s, OP_enter_scope); emit_u16(s, fd->scope_level);",
    ),
    // An `eval` inside an `eval` shares the outer one's variables, of which it got copies.
    ("eval can access any of them */\n    if (!s->is_eval)", "eval can access any of them */"),
];

/// A `let` clashes with every `var` in its block, and the engine knew only a name's first. The latest one tells, since
/// all that was declared after the start of an open block is in it.
pub const DECLARATIONS: &[(&str, &str)] = &[
    (
        "don't add it again  */\n            idx = find_var(ctx, fd, name);",
        "$0 if (idx >= 0)
            (idx & ARGUMENT_VAR_OFFSET ? &fd->args[idx - ARGUMENT_VAR_OFFSET] : &fd->vars[idx])->scope_next = fd->scope_level;",
    ),
    (
        "if (find_var_in_child_scope(ctx, fd, name, fd->scope_level) >= 0",
        "int argument = find_arg(ctx, fd, name);
        $0 || (argument >= 0 && is_child_scope(ctx, fd, fd->args[argument - ARGUMENT_VAR_OFFSET].scope_next, fd->scope_level))",
    ),
    // The variables of a sloppy `eval` are in a list of their own, and its functions clash as they do.
    (
        "if (hf && hf->is_lexical && hf->scope_level == fd->scope_level &&",
        "if (hf && !fd->module && !hf->is_lexical) hf->scope_level = fd->scope_level; $0",
    ),
    (
        "JSAtom func_var_name;\n                JSGlobalVar *hf;",
        r#"$0 if (!s->is_module && find_lexical_decl(ctx, s->cur_func, func_name, s->cur_func->scope_first, false) >= 0) {
            js_parse_error(s, "invalid redefinition of lexical identifier");
            goto fail;
        }"#,
    ),
];

/// What an assignment to a constant throws, and when.
pub const CONSTANTS: &[(&str, &str)] = &[
    // A constant is fixed, and so is a function's own name where the assignment is strict, as in a class's keys.
    ("typedef struct JSVarScope {", "$0 bool is_strict;"),
    ("fd->scopes[scope].parent = fd->scope_level;", "$0 fd->scopes[scope].is_strict = fd->is_strict_mode;"),
    (
        "bool is_pseudo_var, is_arg_scope;",
        "$0 bool is_strict = s->is_strict_mode || s->scopes[scope_level].is_strict;",
    ),
    // An assignment first checks that the declaration has run. Inside a `with`, making the reference does not throw.
    (" || op == OP_scope_make_ref) {\n                if (vd->is_const)", ") { if (false)"),
    (" || op == OP_scope_make_ref) {\n                    if (vd->is_const)", ") { if (false)"),
    (
        "!(var_idx & ARGUMENT_VAR_OFFSET) &&\n            s->vars[var_idx].is_const) {",
        "!(var_idx & ARGUMENT_VAR_OFFSET) && IS_FIXED(s->vars[var_idx], is_strict)) {
        if (op == OP_scope_make_ref) {
            capture_var(s, &s->vars[var_idx]);
            dbuf_putc(bc, OP_make_loc_ref);
            dbuf_put_u32(bc, JS_DupAtom(ctx, var_name));
            dbuf_put_u16(bc, var_idx);
            goto done;
        }
        dbuf_putc(bc, OP_get_loc_check), dbuf_put_u16(bc, var_idx);",
    ),
    (
        "s->closure_var[idx].is_const) {\n                dbuf_putc(bc, OP_throw_error);",
        "IS_FIXED(s->closure_var[idx], is_strict)) {
        if (op == OP_scope_make_ref) {
            dbuf_putc(bc, OP_make_var_ref_ref);
            dbuf_put_u32(bc, JS_DupAtom(ctx, var_name));
            dbuf_put_u16(bc, idx);
            goto done;
        }
        dbuf_putc(bc, OP_get_var_ref_check), dbuf_put_u16(bc, idx);
        dbuf_putc(bc, OP_throw_error);",
    ),
    (
        "pr = add_property(ctx, JS_VALUE_GET_OBJ(sp[-1]), atom,\n                                  JS_PROP_WRITABLE |",
        "
        #define IS_FIXED(it, is_strict) ((it).is_const || ((is_strict) && (it).var_kind == JS_VAR_FUNCTION_NAME))
        bool is_fixed = opcode == OP_make_var_ref_ref ? IS_FIXED(b->closure_var[idx], true)
            : opcode == OP_make_loc_ref && IS_FIXED(b->vardefs[b->arg_count + idx], true);
        pr = add_property(ctx, JS_VALUE_GET_OBJ(sp[-1]), atom, (is_fixed ? 0 : JS_PROP_WRITABLE) |",
    ),
    (
        "set_value(ctx, pr->u.var_ref->pvalue, val);",
        "if (!(prs->flags & JS_PROP_WRITABLE)) {
            JS_ThrowTypeErrorReadOnly(ctx, JS_PROP_THROW, prop);
            goto fail;
        } $0",
    ),
];
