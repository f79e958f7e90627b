// Code that runs make from text, with `new RegExp`, `new Function` or an indirect `eval`.
//
// Such a text may hold a tenant's data, so nothing of it stays in a snapshot. The host keeps the result for the texts that
// recur, and gives it only to a run that shows the whole text. No run can put anything there: the host has each text
// compiled in a clean machine, by `describe_made`.

// The host's key is one of these, a pattern's flags or zeros, and the text.
enum { MadeScript, MadePattern };
typedef struct { uint8_t kind, is_wide; char flags[10]; } MadeHead;

// What the host puts before the bytecode.
typedef struct {
    // Compiled code is in a table that every run can call into, so it asks for this.
    uint64_t secret;
    uint32_t first_place, count;
} MadeCode;

// The length of the reply, which is 0 if the host has nothing.
static size_t ask_for_made(MadeHead head, JSString *text) {
    size_t bytes = text->len << text->is_wide_char;
    if (heat.count == 0 || is_describing || sizeof head + bytes > MADE_TEXT_BYTES) return 0;
    head.is_wide = text->is_wide_char;
    uint8_t *key = take_block(sizeof head + bytes);
    memcpy(key, &head, sizeof head), memcpy(key + sizeof head, str8(text), bytes);
    size_t length = exchange(CallMade, key, sizeof head + bytes);
    return give_block(key), length;
}

static JSValue compile_pattern(JSValueConst source, JSValueConst flags) {
    MadeHead head = {MadePattern};
    JSString *letters = JS_VALUE_GET_STRING(JS_IsUndefined(flags) ? js_empty_string(rt) : flags);
    bool fits = !letters->is_wide_char && letters->len < sizeof head.flags && !memchr(str8(letters), 0, letters->len);
    if (fits) memcpy(head.flags, str8(letters), letters->len);
    size_t length = fits ? ask_for_made(head, JS_VALUE_GET_STRING(source)) : 0;
    if (length == 0) return engine_js_compile_regexp(ctx, source, flags);
    return js_new_string8_len(ctx, (char *)reply.bytes + sizeof(MadeCode), length - sizeof(MadeCode));
}

// Visits the functions within a script that can be compiled, always in the same order.
static void each_inner(JSFunctionBytecode *outer, MadeCode *code, void (*visit)(JSFunctionBytecode *, MadeCode *), int depth) {
    for (int i = 0; i < outer->cpool_count && code->count > 0 && depth < 8; i++) {
        JSFunctionBytecode *function = JS_VALUE_GET_PTR(outer->cpool[i]);
        if (JS_VALUE_GET_TAG(outer->cpool[i]) != JS_TAG_FUNCTION_BYTECODE) continue;
        if (can_compile(function)) visit(function, code), code->count--;
        each_inner(function, code, visit, depth + 1);
    }
}

static void attach(JSFunctionBytecode *function, MadeCode *code) {
    function->compiled = (Compiled *)code->first_place++, function->secret = code->secret;
}

static JSValue JS_EvalObject(JSContext *realm, JSValueConst this, JSValueConst source, int flags, int scope) {
    bool is_alone = flags == JS_EVAL_TYPE_INDIRECT && JS_VALUE_GET_TAG(source) == JS_TAG_STRING;
    // The parser would run out of stack sooner than the reader does.
    if (rt->current_stack_frame && rt->current_stack_frame->depth > STACK_SLACK) is_alone = false;
    size_t length = is_alone ? ask_for_made((MadeHead){MadeScript}, JS_VALUE_GET_STRING(source)) : 0;
    if (length == 0) return engine_JS_EvalObject(realm, this, source, flags, scope);
    MadeCode code = *(MadeCode *)reply.bytes;
    JSValue script = checked(JS_ReadObject(realm, reply.bytes + sizeof code, length - sizeof code, JS_READ_OBJ_BYTECODE));
    each_inner(JS_VALUE_GET_PTR(script), &code, attach, 0);
    return JS_EvalFunctionInternal(realm, script, this, NULL, NULL);
}

static void describe_movable(JSFunctionBytecode *function, MadeCode *code) { describe_function(function, &code->secret); }

// The host gives a `MadeCode` with the most functions that it takes, and a key. A text with an error gets no answer.
EXPORT(describe_made) {
    size_t length = exchange(CallInput, NULL, 0) - sizeof(MadeCode) - sizeof(MadeHead);
    MadeCode code = *(MadeCode *)reply.bytes;
    MadeHead head = *(MadeHead *)(reply.bytes + sizeof code);
    const void *units = reply.bytes + sizeof code + sizeof head;
    JSValue text = head.is_wide ? js_new_string16_len(ctx, units, length / 2) : js_new_string8_len(ctx, units, length);
    is_describing = true, shapes_to_build = 0;
    if (head.kind == MadePattern) {
        JSValue pattern = engine_js_compile_regexp(ctx, text, JS_NewStringLen(ctx, head.flags, strnlen(head.flags, sizeof head.flags)));
        if (!JS_IsException(pattern)) exchange(CallBytecode, str8(JS_VALUE_GET_STRING(pattern)), JS_VALUE_GET_STRING(pattern)->len);
        return;
    }
    JSValue script = engine_JS_EvalObject(ctx, ctx->global_obj, text, JS_EVAL_TYPE_INDIRECT | JS_EVAL_FLAG_COMPILE_ONLY, -1);
    uint8_t *bytecode = JS_IsException(script) ? NULL : JS_WriteObject(ctx, &length, script, JS_WRITE_OBJ_BYTECODE);
    if (!bytecode) return;
    exchange(CallBytecode, bytecode, length);
    Step buffer[STEPS_AT_ONCE];
    steps.next = steps.start = buffer, steps.end = buffer + STEPS_AT_ONCE;
    each_inner(JS_VALUE_GET_PTR(checked(JS_ReadObject(ctx, bytecode, length, JS_READ_OBJ_BYTECODE))), &code, describe_movable, 0);
    send_steps();
}
