// The longer parts of build/corrections/parameters.rs.

// The `arguments` of a function with defaults is in their scope too, once `settle_parameters` has put it there.
static int find_parameter(JSContext *realm, JSFunctionDef *function, JSAtom name) {
    if (function->has_parameter_expressions) return find_var_in_scope(realm, function, name, ARG_SCOPE_INDEX);
    // Those in patterns are the first variables.
    int found = find_var(realm, function, name);
    return found < function->parameter_vars || found & ARGUMENT_VAR_OFFSET ? found : -1;
}

#define FOR_EACH_IN_DEFAULTS_SCOPE(at, function)                                                          \
    for (int at = (function)->has_parameter_expressions ? (function)->scopes[ARG_SCOPE_INDEX].first : -1; \
         at >= 0; at = (function)->vars[at].scope_next)

// Runs when the function has been parsed, before any name is resolved.
static int settle_parameters(JSContext *realm, JSFunctionDef *function) {
    if (!function->has_parameter_expressions) return 0;
    // These only bring the values in.
    for (int at = 0; at < function->arg_count; at++) {
        JS_FreeAtom(realm, function->args[at].var_name);
        function->args[at].var_name = JS_ATOM_NULL;
    }
    bool is_redeclared = function->arguments_var_idx >= 0;
    function->arguments_var_idx = -1;
    if (!function->has_arguments_binding || !(is_redeclared || function->has_eval_call)) return 0;
    if (add_arguments_arg(realm, function)) return -1;
    function->arguments_var_idx = function->arguments_arg_idx;
    return 0;
}

// A `var` with a parameter's name is another variable, which starts with the same value.
static void copy_redeclared_parameters(JSContext *realm, JSFunctionDef *function, DynBuf *code) {
    FOR_EACH_IN_DEFAULTS_SCOPE(at, function) {
        int copy = find_var(realm, function, function->vars[at].var_name);
        if (copy < 0) continue;
        dbuf_putc(code, OP_get_loc), dbuf_put_u16(code, at);
        dbuf_putc(code, OP_put_loc), dbuf_put_u16(code, copy);
    }
}

// For a name that `user` has not found among the variables of `function`: the parameter, or the function's own name.
// What an `eval` has declared there comes before both, so this emits the tests for that.
static int find_around_body(JSContext *realm, JSFunctionDef *user, JSFunctionDef *function, bool is_in_body,
                            JSAtom name, int op, DynBuf *code, int *label_done) {
    int found = function->has_parameter_expressions ? find_parameter(realm, function, name) : -1;
    bool is_arguments = name == JS_ATOM_arguments && function->has_arguments_binding;
    if (found < 0 && function->is_func_expr && name == function->func_name && !is_arguments)
        found = add_func_var(realm, function, name);
    int objects[] = {is_in_body ? function->var_object_idx : -1, function->arg_var_object_idx};
    for (int at = 0; found >= 0 && at < countof(objects); at++) {
        int object = objects[at];
        if (object < 0) continue;
        if (user != function) {
            capture_var(function, &function->vars[object]);
            object = get_closure_var(realm, user, function, JS_CLOSURE_LOCAL, object, function->vars[object].var_name,
                                     false, false, JS_VAR_NORMAL);
        }
        dbuf_putc(code, user == function ? OP_get_loc : OP_get_var_ref), dbuf_put_u16(code, object);
        var_object_test(realm, user, name, op, code, label_done, 0);
    }
    return found;
}

// For an `eval` in `user`, which lies in the body of `function`.
static void close_over_parameters(JSContext *realm, JSFunctionDef *user, JSFunctionDef *function) {
    FOR_EACH_IN_DEFAULTS_SCOPE(at, function) {
        capture_var(function, &function->vars[at]);
        get_closure_var(realm, user, function, JS_CLOSURE_LOCAL, at, function->vars[at].var_name, false, false,
                        JS_VAR_NORMAL);
    }
}

// For an `eval` in the body itself. In bytecode, only the link of its first variable tells the scope of defaults.
static void show_parameters_to_eval(JSContext *realm, JSFunctionDef *eval, JSFunctionBytecode *function) {
    bool has_defaults = false;
    for (int at = 0; at < function->var_count; at++) {
        JSVarDef *variable = &function->vardefs[function->arg_count + at];
        if (variable->scope_level != ARG_SCOPE_INDEX) continue;
        has_defaults |= variable->scope_next == ARG_SCOPE_END;
        if (has_defaults) set_closure_from_var(realm, &eval->closure_var[eval->closure_var_count++], variable, at);
    }
}
