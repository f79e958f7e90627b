// Code that runs make from text, with `new RegExp`, `new Function` or an indirect `eval`. The host may have the bytecode,
// if earlier runs of the same program in the same space have made it too. `src/made.rs` says what keeps that safe.

// The host's key is this, and then the text.
typedef struct { bool is_pattern, is_wide; char flags[10]; } MadeHead;

// The length of the bytecode in the reply, or 0.
static size_t ask_for_made(MadeHead head, JSString *text) {
    size_t bytes = text->len << text->is_wide_char;
    bool is_loading = heat.count == 0;
    // Any deeper, the parser might run out of stack where it has not in `compile_made`.
    if (is_loading || sizeof head + bytes > MADE_TEXT_BYTES || is_too_deep(depth_after(rt->current_stack_frame, 0))) return 0;
    head.is_wide = text->is_wide_char;
    uint8_t key[sizeof head + bytes];
    memcpy(key, &head, sizeof head), memcpy(key + sizeof head, strv(text), bytes);
    return exchange(CallMade, key, sizeof key);
}

static JSValue compile_pattern(JSValueConst source, JSValueConst flags) {
    MadeHead head = {.is_pattern = true};
    JSString *letters = JS_VALUE_GET_STRING(JS_IsUndefined(flags) ? js_empty_string(rt) : flags);
    bool fits = !letters->is_wide_char && letters->len < sizeof head.flags && !memchr(str8(letters), 0, letters->len);
    if (fits) memcpy(head.flags, str8(letters), letters->len);
    size_t length = fits ? ask_for_made(head, JS_VALUE_GET_STRING(source)) : 0;
    return length ? js_new_string8_len(ctx, (char *)reply.bytes, length) : engine_js_compile_regexp(ctx, source, flags);
}

static JSValue JS_EvalObject(JSContext *realm, JSValueConst this, JSValueConst source, int flags, int scope) {
    bool is_alone = flags == JS_EVAL_TYPE_INDIRECT && JS_VALUE_GET_TAG(source) == JS_TAG_STRING;
    size_t length = is_alone ? ask_for_made((MadeHead){0}, JS_VALUE_GET_STRING(source)) : 0;
    if (length == 0) return engine_JS_EvalObject(realm, this, source, flags, scope);
    JSValue script = checked(JS_ReadObject(realm, reply.bytes, length, JS_READ_OBJ_BYTECODE));
    return JS_EvalFunctionInternal(realm, script, this, NULL, NULL);
}

// Turns a key into bytecode for the host, unless its text has an error.
EXPORT(compile_made) {
    size_t length = exchange(CallInput, NULL, 0) - sizeof(MadeHead);
    MadeHead head = *(MadeHead *)reply.bytes;
    const void *units = reply.bytes + sizeof head;
    JSValue text = head.is_wide ? js_new_string16_len(ctx, units, length / 2) : js_new_string8_len(ctx, units, length);
    JSStackFrame deepest = {.cur_func = lasting_methods[0], .depth = CALLING_DEPTH};
    rt->current_stack_frame = &deepest;
    if (head.is_pattern) {
        JSValue pattern = engine_js_compile_regexp(ctx, text, JS_NewString(ctx, head.flags));
        if (!JS_IsException(pattern)) exchange(CallBytecode, str8(JS_VALUE_GET_STRING(pattern)), JS_VALUE_GET_STRING(pattern)->len);
        return;
    }
    JSValue script = engine_JS_EvalObject(ctx, ctx->global_obj, text, JS_EVAL_TYPE_INDIRECT | JS_EVAL_FLAG_COMPILE_ONLY, -1);
    uint8_t *bytecode = JS_IsException(script) ? NULL : JS_WriteObject(ctx, &length, script, JS_WRITE_OBJ_BYTECODE);
    if (bytecode) exchange(CallBytecode, bytecode, length);
}
