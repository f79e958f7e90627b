// The longer parts of `BLOCK_FUNCTIONS` in build/corrections/sloppy.rs.

static int parse_clause(JSParseState *s, int allowed) {
    if (s->token.val != TOK_FUNCTION) return js_parse_statement_or_decl(s, allowed);
    if (push_scope(s) < 0 || js_parse_statement_or_decl(s, allowed)) return -1;
    pop_scope(s);
    return 0;
}

static void mark_block_function(JSParseState *s, int variable) {
    s->cur_func->vars[variable].is_hoisted = true;
    emit_local(s, OP_close_loc, variable);
}

// Whether a `var` in place of this block's function would clash with a `let`, be it one around an `eval`.
static bool is_kept_in_block(JSContext *realm, JSFunctionDef *function, JSAtom name, int block) {
    for (int scope = function->scopes[block].parent; scope > 0; scope = function->scopes[scope].parent) {
        int found = find_var_in_scope(realm, function, name, scope);
        if (found >= 0 && function->vars[found].is_lexical) return true;
    }
    if (!function->is_global_var) return false;
    for (int at = 0; at < function->closure_var_count; at++) {
        JSClosureVar *outer = &function->closure_var[at];
        if (outer->var_name == JS_ATOM__var_ || outer->var_name == JS_ATOM__arg_var_) break;
        if (outer->var_name == name && outer->var_kind != JS_VAR_CATCH) return outer->is_lexical;
    }
    return find_lexical_global_var(function, name);
}

// Runs when the function has been parsed, before any name is resolved.
static int hoist_block_functions(JSContext *realm, JSFunctionDef *function) {
    for (int at = 0; at < function->var_count; at++) {
        if (!function->vars[at].is_hoisted) continue;
        JSAtom name = function->vars[at].var_name;
        if (is_kept_in_block(realm, function, name, function->vars[at].scope_level)) {
            function->vars[at].is_hoisted = false;
        } else if (function->is_global_var) {
            if (!add_global_var(realm, function, name)) return -1;
        } else if (find_var(realm, function, name) < 0) {
            int added = add_var(realm, function, name);
            if (added < 0) return -1;
            if (name == JS_ATOM_arguments && function->has_arguments_binding) function->arguments_var_idx = added;
        }
    }
    return 0;
}

// Emits what the declaration does when it is reached: the outer variable gets the value that the block's has now.
static void copy_block_function(JSContext *realm, JSFunctionDef *function, int variable, DynBuf *code) {
    JSVarDef inner = function->vars[variable];
    if (!inner.is_hoisted) return;
    resolve_scope_var(realm, function, inner.var_name, inner.scope_level, OP_scope_get_var, code, NULL, NULL, 0);
    resolve_scope_var(realm, function, inner.var_name, 0, OP_scope_put_var, code, NULL, NULL, 0);
}
