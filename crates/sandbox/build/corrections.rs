//! Where the engine departs from the language, each as its text and what replaces it. `tests/differential` and
//! `tests/programs/language.rs` show them. The longer replacements are in `guest/corrections.h`.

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
];

/// Defaults have a scope of their own. The engine gave the body copies of its variables, which then went their own
/// ways. Now the body reaches into that scope, as the language has it. See `guest/parameters.h`.
pub const PARAMETERS: &[(&str, &str)] = &[
    (
        "static int find_var(JSContext *ctx, JSFunctionDef *fd, JSAtom name)\n{",
        "static int find_parameter(JSContext *, JSFunctionDef *, JSAtom);
        static int find_around_body(JSContext *, JSFunctionDef *, JSFunctionDef *, bool, JSAtom, int, DynBuf *, int *);
        static int settle_parameters(JSContext *, JSFunctionDef *);
        static void copy_redeclared_parameters(JSContext *, JSFunctionDef *, DynBuf *);
        static void close_over_parameters(JSContext *, JSFunctionDef *, JSFunctionDef *);
        static void show_parameters_to_eval(JSContext *, JSFunctionDef *, JSFunctionBytecode *);\n$0",
    ),
    // No copies are made, and the scope lasts.
    ("idx = fd->scopes[fd->scope_level].first;\n        while (idx >= 0) {", "while (false) {"),
    (
        "pop_scope(s) */\n        emit_op(s, OP_leave_scope);\n        emit_u16(s, fd->scope_level);",
        "pop_scope(s) */",
    ),
    (
        "not_found:\n    return find_arg(ctx, fd, name);",
        "not_found: return fd->has_parameter_expressions ? -1 : find_arg(ctx, fd, name);",
    ),
    ("/* recompute scope linkage */", "if (settle_parameters(ctx, fd)) goto fail;"),
    (
        "/* add the hoisted functions in arguments and local variables */",
        "if (!(s->func_kind & JS_FUNC_GENERATOR)) copy_redeclared_parameters(ctx, s, bc);",
    ),
    // A generator enters its body only at the first `next()`.
    (
        "case OP_enter_scope:\n            {",
        "case OP_initial_yield: copy_redeclared_parameters(ctx, s, &bc_out); goto no_change; $0",
    ),
    // The inner name of a class in a default is no parameter.
    (
        "if (fd->vars[i].var_name == name)\n            goto duplicate;",
        "if (fd->vars[i].scope_level == fd->scope_level) $0",
    ),
    // The body finds them, and so do its functions and its `eval`.
    (
        "var_idx = find_var(ctx, s, var_name);\n        }",
        "$0 if (var_idx < 0) var_idx = find_around_body(ctx, s, s, !is_arg_scope, var_name, op, bc, &label_done);",
    ),
    (
        "if (is_pseudo_var) {\n            var_idx = resolve_pseudo_var(ctx, fd, var_name);",
        "if ((var_idx = find_around_body(ctx, s, fd, !is_arg_scope, var_name, op, bc, &label_done)) >= 0) break; $0",
    ),
    (
        "} else {\n            for(i = 0; i < fd->var_count; i++) {\n                vd = &fd->vars[i];",
        "close_over_parameters(ctx, s, fd); $0",
    ),
    ("} else {\n        /* only add pseudo variables */", "show_parameters_to_eval(ctx, s, b); $0"),
    // Neither a `let` nor a block's function takes a parameter's name. The latter may take that of `arguments`.
    ("fd->body_scope &&\n            find_arg(ctx, fd, name) >= 0", "fd->body_scope && find_parameter(ctx, fd, name) >= 0"),
    ("int arguments_var_idx;", "int parameter_vars; $0"),
    ("fd->in_function_body = true;\n    push_scope(s);", "fd->parameter_vars = fd->var_count; $0"),
    (
        "!(func_name == JS_ATOM_arguments && fd->has_arguments_binding)",
        "find_parameter(ctx, fd, func_name) < 0",
    ),
    (
        "func_idx = add_var(ctx, s->cur_func, func_name);",
        "$0 if (func_name == JS_ATOM_arguments && s->cur_func->has_arguments_binding)
            s->cur_func->arguments_var_idx = func_idx;",
    ),
    // An `eval` makes the engine add `arguments` and the function's own name. They hide no parameter or variable.
    (
        "int idx = fd->arguments_var_idx;",
        "$0 if (idx < 0 && (idx = find_parameter(ctx, fd, JS_ATOM_arguments)) >= 0) return idx;",
    ),
    ("int idx = fd->func_var_idx;", "$0 if (find_parameter(ctx, fd, name) >= 0) return -1;"),
    (
        "if (vd->scope_level == 0)\n            return i;",
        "if (vd->scope_level == 0 && vd->var_kind != JS_VAR_FUNCTION_NAME) return i;",
    ),
    (
        "if (vd->scope_level == 0)\n                return i;",
        "if (vd->scope_level == 0 && vd->var_kind != JS_VAR_FUNCTION_NAME) return i;",
    ),
    // An `eval` that declares `arguments` finds the function's, since that comes before the object for new variables.
    (
        "if (!s->is_eval && !s->is_strict_mode) {\n        s->var_object_idx",
        "if (s->has_arguments_binding) add_arguments_var(ctx, s); $0",
    ),
    // An `eval` in an inner function cannot assign to a function's own name either.
    (
        "false,\n                                    vd->is_lexical, JS_VAR_NORMAL);\n                }\n            }\n        close_over",
        "vd->is_const, vd->is_lexical, vd->var_kind); } } close_over",
    ),
    (
        "false,\n                                    vd->is_lexical, JS_VAR_NORMAL);\n                }\n            }\n        }\n        if (fd->is_eval) {",
        "vd->is_const, vd->is_lexical, vd->var_kind); } } } if (fd->is_eval) {",
    ),
    // An `eval` in an arrow in a default sees `arguments`.
    (
        "is_var_in_arg_scope(vd)) {\n                    capture_var(",
        "(is_var_in_arg_scope(vd) || (fd->has_arguments_binding && i == fd->arguments_var_idx))) { capture_var(",
    ),
];

/// What only sloppy code can do, as from `new Function`.
pub const SLOPPY: &[(&str, &str)] = &[
    // Inside a `with`, too, a variable cannot be assigned before its declaration.
    (
        "set_value(ctx, pr->u.var_ref->pvalue, val);",
        "if (JS_IsUninitialized(*pr->u.var_ref->pvalue)) {
            JS_ThrowReferenceErrorUninitialized(ctx, prop);
            goto fail;
        } $0",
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
    // A constant is fixed, and so is a function's own name where the assignment is strict, as in a class's keys.
    ("typedef struct JSVarScope {", "$0 bool is_strict;"),
    ("fd->scopes[scope].parent = fd->scope_level;", "$0 fd->scopes[scope].is_strict = fd->is_strict_mode;"),
    (
        "bool is_pseudo_var, is_arg_scope;",
        "$0 bool is_strict = s->is_strict_mode || s->scopes[scope_level].is_strict;",
    ),
    // Inside a `with`, a reference to what is fixed throws only once it is assigned to.
    (" || op == OP_scope_make_ref) {\n                if (vd->is_const)", ") { if (vd->is_const)"),
    (" || op == OP_scope_make_ref) {\n                    if (vd->is_const)", ") { if (vd->is_const)"),
    (
        "!(var_idx & ARGUMENT_VAR_OFFSET) &&\n            s->vars[var_idx].is_const) {",
        "!(var_idx & ARGUMENT_VAR_OFFSET) && IS_FIXED(s->vars[var_idx], is_strict)) {
        if (op == OP_scope_make_ref) {
            capture_var(s, &s->vars[var_idx]);
            dbuf_putc(bc, OP_make_loc_ref);
            dbuf_put_u32(bc, JS_DupAtom(ctx, var_name));
            dbuf_put_u16(bc, var_idx);
            goto done;
        }",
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

/// An async iterator is closed when the language says, and that is awaited.
pub const ITERATORS: &[(&str, &str)] = &[
    (
        "static __exception int js_parse_for_in_of(",
        "static int guard_async_loop(JSParseState *, int);
        static void set_flag(JSParseState *, int, bool);\n$0",
    ),
    (
        "/* on stack: enum_obj */\n    }",
        "$0 int is_in_turn = is_async ? guard_async_loop(s, label_cont) : 0;
        if (is_in_turn < 0) return -1;",
    ),
    ("/* call the next method */", "set_flag(s, is_in_turn, false);"),
    ("emit_op(s, OP_iterator_get_value_done);", "$0 set_flag(s, is_in_turn, true);"),
    // A plain iterator is closed if a promise that it gives is rejected.
    (
        "static JSValue js_async_from_sync_iterator_next(",
        "static JSValue closer_of(JSContext *, JSValueConst);\n$0",
    ),
    (
        "if (JS_IsException(value_wrapper_promise)) {",
        "bool closes = !done && magic != GEN_MAGIC_RETURN;
        $0 if (closes) JS_IteratorClose(ctx, s->sync_iter, true);",
    ),
    (
        "resolve_reject[1] = JS_UNDEFINED;\n\n        res = perform_promise_then(ctx, value_wrapper_promise,",
        "resolve_reject[1] = closes ? closer_of(ctx, s->sync_iter) : JS_UNDEFINED;
        res = perform_promise_then(ctx, value_wrapper_promise,",
    ),
    (
        "JS_FreeValue(ctx, resolve_reject[0]);\n        JS_FreeValue(ctx, value_wrapper_promise);",
        "$0 JS_FreeValue(ctx, resolve_reject[1]);",
    ),
];

pub const VALUES: &[(&str, &str)] = &[
    // Of a negative BigInt and a negative number, the one with the greater exponent is the lesser.
    ("if (f != e) {\n            if (f < e)", "if (f != e) { if ((f < e) != a_sign)"),
    // Spreading a string into an object gives its characters.
    (
        "bool is_enumerable;\n\n    if (JS_VALUE_GET_TAG(source) != JS_TAG_OBJECT)",
        "bool is_enumerable;
        if (JS_IsString(source)) {
            if (JS_IsException(val = JS_ToObject(ctx, source))) return -1;
            ret = JS_CopyDataProperties(ctx, target, val, excluded, setprop);
            return JS_FreeValue(ctx, val), ret;
        }
        if (!JS_IsObject(source))",
    ),
    // RFC 3339 allows lower case.
    ("string_skip_char(sp, &p, 'T')", "string_skip_char(sp, &p, 'T') || string_skip_char(sp, &p, 't')"),
    ("if (sgn != 'Z') {", "if (sgn != 'Z' && sgn != 'z') {"),
    // The source of a regular expression escapes every line terminator.
    (
        "case '/':\n            if (!bra) {",
        r#"case 0x2028: case 0x2029: string_buffer_puts8(b, "\\u202"); c += '8' - 0x2028; break;
        case '/': if (!bra) {"#,
    ),
    // A long string that was made with `+` is a rope, which has a tag of its own.
    (
        "} else if (tag1 == tag2) {\n        res = js_strict_eq2(",
        "} else if (tag1 == tag2 || (tag_is_string(tag1) && tag_is_string(tag2))) { res = js_strict_eq2(",
    ),
    (
        "/* fast path for float64/int */\n        goto float64_compare;\n    } else {",
        "$0 if (tag1 == JS_TAG_STRING_ROPE) tag1 = JS_TAG_STRING;
        if (tag2 == JS_TAG_STRING_ROPE) tag2 = JS_TAG_STRING;",
    ),
    // A tagged template's strings are frozen, also when they come from bytecode.
    (
        "        JS_PreventExtensions(ctx, obj);\n    }\n    return obj;",
        "if (seal_template_obj(ctx, obj)) goto fail; } return obj;",
    ),
    // A literal's computed key is converted before its value is computed.
    (
        "if (js_parse_assign_expr(s))\n                goto fail;\n            if (name == JS_ATOM_NULL) {",
        "if (name == JS_ATOM_NULL) emit_op(s, OP_to_propkey); $0",
    ),
];

/// The parser of dates that are not in ISO's form takes any number that fits nowhere else for the year.
pub const DATES: &[(&str, &str)] = &[
    // A date has one year, which is not between its other numbers.
    ("bool has_year = false;", "$0 bool year_is_last = false;"),
    (
        "if (p - p_start > 2) {",
        "bool is_year = p - p_start > 2 || val < 1 || val > 31;
        if (year_is_last || (is_year && has_year)) return false;
        year_is_last = is_year && num_index > 0; $0",
    ),
    (
        "fields[0] = val;\n                    has_year = true;\n                }\n            }\n        } else",
        "if (has_year) return false; $0",
    ),
    // Neither the offset after a zone's name nor the tenth digit of a fraction starts a year.
    ("if (has_time && string_get_tzoffset(", "if ((has_time || !*is_local) && string_get_tzoffset("),
    ("if (p - p_start == 9)\n                break;", ""),
];

/// Recursion that the engine's own check misses ends the run, and no `catch` follows.
pub const STACK: &[(&str, &str)] = &[
    // It measures the stack that is in memory, of which WebAssembly gives a function none unless it needs some.
    (
        "sp = js_get_stack_pointer() - alloca_size;",
        r#"if (__builtin_constant_p(alloca_size)) { char frame[64]; __asm__ volatile("" : : "r"(frame)); } $0"#,
    ),
    // A built-in iterator calls the one that it wraps directly.
    (
        "p->u.cfunc.cproto == JS_CFUNC_iterator_next) {",
        "$0 if (js_check_stack_overflow(ctx->rt, 0)) return *pdone = false, JS_ThrowStackOverflow(ctx);",
    ),
];
