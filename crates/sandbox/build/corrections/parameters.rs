//! Defaults have a scope of their own. The engine gave the body copies of its variables, which then went their own
//! ways. Now the body reaches into that scope, as the language has it. See `guest/parameters.h`.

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
