// `RegExp.$1` and its kin, which the engine lacks.

enum { LAST_PAREN = 10, LEFT_CONTEXT, RIGHT_CONTEXT, WHOLE_INPUT, MATCH_PARTS };

static JSString *matched;
static uint32_t match_parts[MATCH_PARTS][2];
// The file of the globals that are written in JavaScript. Their own matches must not show.
static JSAtom prelude_file;

static void note_match(JSString *text, uint8_t **captures, int count) {
    JSStackFrame *frame = rt->current_stack_frame;
    while (frame && !JS_GetFunctionBytecode(frame->cur_func)) frame = frame->prev_frame;
    if (frame && JS_GetFunctionBytecode(frame->cur_func)->filename == prelude_file) return;
    js_dup(JS_MKPTR(JS_TAG_STRING, text));
    if (matched) JS_FreeValue(ctx, JS_MKPTR(JS_TAG_STRING, matched));
    matched = text;
    for (int part = 0; part <= LAST_PAREN; part++) {
        int group = part < LAST_PAREN ? part : max_int(count - 1, 1);
        bool is_set = group < count && captures[2 * group] && captures[2 * group + 1];
        for (int end = 0; end < 2; end++)
            match_parts[part][end] = is_set ? (captures[2 * group + end] - str8(text)) >> text->is_wide_char : 0;
    }
    match_parts[LEFT_CONTEXT][1] = match_parts[0][0];
    match_parts[RIGHT_CONTEXT][0] = match_parts[0][1];
    match_parts[RIGHT_CONTEXT][1] = match_parts[WHOLE_INPUT][1] = text->len;
}

static JSValue match_part(JSContext *realm, JSValueConst this, int count, JSValueConst *arguments, int part) {
    return matched ? js_sub_string(ctx, matched, match_parts[part][0], match_parts[part][1]) : JS_NewString(ctx, "");
}

static void define_last_match(void) {
    static const char *const names[MATCH_PARTS][2] = {
        {"$&", "lastMatch"}, {"$1"}, {"$2"}, {"$3"}, {"$4"}, {"$5"}, {"$6"}, {"$7"}, {"$8"}, {"$9"},
        {"$+", "lastParen"}, {"$`", "leftContext"}, {"$'", "rightContext"}, {"$_", "input"}};
    prelude_file = JS_NewAtom(ctx, "prelude");
    for (int part = 0; part < MATCH_PARTS; part++)
        for (int i = 0; i < 2 && names[part][i]; i++) {
            // As a setter it does nothing.
            JSValue accessor = JS_NewCFunctionMagic(ctx, match_part, "", 0, JS_CFUNC_generic_magic, part);
            JS_DefinePropertyGetSet(ctx, ctx->regexp_ctor, JS_NewAtom(ctx, names[part][i]), js_dup(accessor), accessor, JS_PROP_CONFIGURABLE);
        }
}
