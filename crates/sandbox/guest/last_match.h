// `RegExp.$1` and its kin, which the engine lacks.

enum { LAST_PAREN = 10, LEFT_CONTEXT, RIGHT_CONTEXT, WHOLE_INPUT, MATCH_PARTS };

static JSString *matched;
// The ends of the whole, of the first nine groups and of the last.
static uint8_t *match_ends[LAST_PAREN + 1][2];
static int matched_groups;
// The file of the globals that are written in JavaScript. Their own matches must not show.
static JSAtom prelude_file;

static void note_match(JSString *text, uint8_t **captures, int count) {
    JSStackFrame *frame = rt->current_stack_frame;
    while (frame && !JS_GetFunctionBytecode(frame->cur_func)) frame = frame->prev_frame;
    if (frame && JS_GetFunctionBytecode(frame->cur_func)->filename == prelude_file) return;
    if (matched != text) {
        js_dup(JS_MKPTR(JS_TAG_STRING, text));
        if (matched) release(JS_MKPTR(JS_TAG_STRING, matched));
        matched = text;
    }
    matched_groups = count;
    memcpy(match_ends, captures, min_int(count, LAST_PAREN) * sizeof *match_ends);
    memcpy(match_ends[LAST_PAREN], captures + 2 * (count - 1), sizeof *match_ends);
}

static JSValue match_part(JSContext *realm, JSValueConst this, int count, JSValueConst *arguments, int part) {
    if (!matched) return js_empty_string(rt);
    uint8_t *start = str8(matched), *end = start + (matched->len << matched->is_wide_char);
    uint8_t *around[][2] = {{start, match_ends[0][0]}, {match_ends[0][1], end}, {start, end}};
    bool exists = part > LAST_PAREN || (part == LAST_PAREN ? 1 : part) < matched_groups;
    JSValue text = exists ? captured(matched, part > LAST_PAREN ? around[part - LEFT_CONTEXT] : match_ends[part]) : JS_UNDEFINED;
    return JS_IsUndefined(text) ? js_empty_string(rt) : text;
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
