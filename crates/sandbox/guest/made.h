// Code that runs make from text, with `new RegExp`, `new Function` or an indirect `eval`. The host may have the bytecode,
// if earlier runs of the same program in the same space have made it too. `src/made/` says what keeps that safe.

// The host's key is this, and then the text.
typedef struct { uint8_t is_pattern, is_wide; char flags[10]; } MadeHead;

// Not as a module loads, nor so deep that the parser might run out of stack where it has not in `compile_made`.
static bool may_skip_parser(void) { return heat.count > 0 && !is_too_deep(depth_after(rt->current_stack_frame, 0)); }

// The length of the bytecode in the reply, or 0.
static size_t ask_for_made(MadeHead head, JSString *text) {
    size_t bytes = text->len << text->is_wide_char;
    if (sizeof head + bytes > MADE_TEXT_BYTES || !may_skip_parser()) return 0;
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

// The scripts that the image of an owner's own module holds.
typedef struct Held { JSValue text, script; struct Held *next; } Held;
static Held *held_scripts;

static JSValue read_script(const uint8_t *bytecode, size_t length) {
    return checked(JS_ReadObject(ctx, bytecode, length, JS_READ_OBJ_BYTECODE));
}

// Gives the functions within it that entry. Returns whether any has the object of a tagged template.
static bool count_heat_in(JSValueConst code, uint16_t entry) {
    if (JS_VALUE_GET_TAG(code) != JS_TAG_FUNCTION_BYTECODE) return JS_IsObject(code);
    JSFunctionBytecode *function = JS_VALUE_GET_PTR(code);
    bool has_template = false;
    function->heat_entry = entry;
    for (int i = 0; i < function->cpool_count; i++) has_template |= count_heat_in(function->cpool[i], entry);
    return has_template;
}

static JSValue JS_EvalObject(JSContext *realm, JSValueConst this, JSValueConst source, int flags, int scope) {
    bool is_alone = flags == JS_EVAL_TYPE_INDIRECT && JS_VALUE_GET_TAG(source) == JS_TAG_STRING;
    for (Held *it = is_alone && may_skip_parser() ? held_scripts : NULL; it; it = it->next)
        if (js_strict_eq(realm, it->text, source)) return JS_EvalFunctionInternal(realm, js_dup(it->script), this, NULL, NULL);
    size_t length = is_alone ? ask_for_made((MadeHead){0}, JS_VALUE_GET_STRING(source)) : 0;
    if (length == 0) return engine_JS_EvalObject(realm, this, source, flags, scope);
    JSValue script = read_script(reply.bytes, length);
    count_heat_in(script, HEAT_OF_KEPT_CODE);
    return JS_EvalFunctionInternal(realm, script, this, NULL, NULL);
}

static JSValue text_of(const uint8_t *key, size_t length) {
    const void *units = key + sizeof(MadeHead);
    length -= sizeof(MadeHead);
    return ((MadeHead *)key)->is_wide ? js_new_string16_len(ctx, units, length / 2) : js_new_string8_len(ctx, units, length);
}

// Adds a script to the loaded module. The host gives the length of its key, the key and the bytecode.
EXPORT(hold_made) {
    size_t length = exchange(CallInput, NULL, 0) - sizeof(Word), key_length = *(Word *)reply.bytes;
    const uint8_t *key = reply.bytes + sizeof(Word);
    nursery.pieces_left = 0;
    JSValue script = ((MadeHead *)key)->is_pattern ? JS_UNDEFINED : read_script(key + key_length, length - key_length);
    // Each evaluation must have templates of its own.
    if (!JS_IsUndefined(script) && !count_heat_in(script, 0)) {
        ((JSFunctionBytecode *)JS_VALUE_GET_PTR(script))->heat_entry = UNCOUNTED;
        Held *held = take_block(sizeof *held);
        *held = (Held){text_of(key, key_length), script, held_scripts};
        held_scripts = held;
    }
    end_snapshot();
}

// Turns a key into bytecode for the host, unless its text has an error.
EXPORT(compile_made) {
    size_t length = exchange(CallInput, NULL, 0);
    MadeHead head = *(MadeHead *)reply.bytes;
    JSValue text = text_of(reply.bytes, length);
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
