// The longer parts of build/corrections. The engine's internals are declared by now.

// Emits what lets closures keep the values that a scope's variables have now.
static void detach_closures(JSFunctionDef *function, int scope, DynBuf *code) {
    int at = function->scopes[scope].first;
    for (; at >= 0 && function->vars[at].scope_level == scope; at = function->vars[at].scope_next)
        if (function->vars[at].is_captured) dbuf_putc(code, OP_close_loc), dbuf_put_u16(code, at);
}

static void emit_local(JSParseState *s, int op, int variable) { emit_op(s, op), emit_u16(s, variable); }

static void set_flag(JSParseState *s, int variable, bool value) {
    emit_op(s, value ? OP_push_true : OP_push_false);
    emit_local(s, OP_put_loc, variable);
}

// Follows the start of a `for await`, and goes on at `first_turn`. The engine would close the iterator as it unwinds,
// where it cannot await, so this puts a handler in that mark's place on the stack.
// Gives the variable that must say whether a turn is under way, since an iterator that itself fails is not closed.
static int guard_async_loop(JSParseState *s, int first_turn) {
    int variable = add_var(s->ctx, s->cur_func, JS_ATOM__ret_);
    if (variable < 0) return -1;
    emit_op(s, OP_drop);
    int handler = emit_goto(s, OP_catch, -1);
    emit_goto(s, OP_goto, first_turn);

    emit_label(s, handler);
    emit_op(s, OP_nip), emit_op(s, OP_swap);  // error iterator
    emit_local(s, OP_get_loc, variable);
    int rethrow = emit_goto(s, OP_if_false, -1);
    emit_local(s, OP_put_loc, variable);
    // The first error wins over any from closing.
    emit_goto(s, OP_catch, rethrow);
    emit_local(s, OP_get_loc, variable);
    emit_op(s, OP_undefined), emit_op(s, OP_undefined);
    emit_iterator_close(s, true, false);
    emit_op(s, OP_drop), emit_op(s, OP_throw);

    emit_label(s, rethrow);
    emit_op(s, OP_drop), emit_op(s, OP_throw);
    return variable;
}

static JSValue close_and_throw(JSContext *realm, JSValueConst this, int count, JSValueConst *arguments, int magic,
                               JSValueConst *iterator) {
    JS_Throw(realm, js_dup(arguments[0]));
    JS_IteratorClose(realm, *iterator, true);
    return JS_EXCEPTION;
}

// A handler of a rejection that closes the iterator, and passes the rejection on.
static JSValue closer_of(JSContext *realm, JSValueConst iterator) {
    return checked(JS_NewCFunctionData(realm, close_and_throw, 1, 0, 1, &iterator));
}
