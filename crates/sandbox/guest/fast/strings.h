// Making and joining strings.

// Strings of one ASCII character, made at build time.
static JSValue characters[128];

static void make_characters(void) {
    for (int code = 0; code < 128; code++) {
        // As names, they compare by their addresses. A digit's name is a number, and has no string.
        JSValue text = engine_js_new_string8_len(ctx, &(char){code}, 1);
        characters[code] = JS_AtomToString(ctx, JS_ValueToAtom(ctx, text));
        release(text);
    }
}

typedef uint8_t Bytes __attribute__((vector_size(16), aligned(1), may_alias));

// The text is ASCII for at least this long.
static inline int ascii_prefix(const uint8_t *text, int length) {
    int at = 0;
    while (at + sizeof(Bytes) <= length && !__builtin_wasm_bitmask_i8x16(*(const Bytes *)(text + at))) at += sizeof(Bytes);
    return at;
}

// With room for `length` units of Latin-1, and the zero after them.
INLINE JSString *make_string(uint32_t length) {
    JSString *string = take_block(sizeof *string + length + 1);
    *string = (JSString){.len = length};
    JS_REF_COUNT(string) = 1;
    ((char *)(string + 1))[length] = 0;
    return string;
}

typedef uint64_t Long __attribute__((aligned(1), may_alias));

INLINE JSString *copy_string(const char *text, uint32_t length) {
    JSString *string = make_string(length);
    char *units = (char *)(string + 1);
    if (length >= 2 * sizeof(Long)) return memcpy(units, text, length), string;
    // A block is whole words, and any text can be read a little beyond its end.
    *(Long *)units = *(const Long *)text;
    *(Long *)(units + (length & 8)) = *(const Long *)(text + (length & 8));
    units[length] = 0;
    return string;
}

// Not inlined, since the compiler must not see how long a text is.
static no_inline JSValue js_new_string8_len(JSContext *realm, const char *text, int length) {
    if (length == 1 && (uint8_t)*text < 128 && characters[(uint8_t)*text]) return js_dup(characters[(uint8_t)*text]);
    return JS_MKPTR(JS_TAG_STRING, copy_string(text, length));
}

__attribute__((always_inline)) JSValue JS_ToString(JSContext *realm, JSValueConst value) {
    return JS_VALUE_GET_TAG(value) == JS_TAG_STRING ? js_dup(value) : engine_JS_ToString(realm, value);
}

INLINE JSValue JS_ToStringCheckObject(JSContext *realm, JSValueConst value) {
    return JS_VALUE_GET_TAG(value) == JS_TAG_STRING ? js_dup(value) : engine_JS_ToStringCheckObject(realm, value);
}

__attribute__((always_inline)) int JS_ToInt32Clamp(JSContext *realm, int *result, JSValueConst value, int least, int most, int from_end) {
    int whole = JS_VALUE_GET_INT(value);
    if (JS_VALUE_GET_TAG(value) == JS_TAG_INT && whole >= least) return *result = min_int(whole, most), 0;
    return engine_JS_ToInt32Clamp(realm, result, value, least, most, from_end);
}

INLINE bool is_narrow(JSValueConst value) {
    return JS_VALUE_GET_TAG(value) == JS_TAG_STRING && !JS_VALUE_GET_STRING(value)->is_wide_char;
}

INLINE JSValue join_short(JSString *left, JSString *right) {
    JSString *both = make_string(left->len + right->len);
    memcpy(both + 1, str8(left), left->len), memcpy((char *)(both + 1) + left->len, str8(right), right->len);
    return JS_MKPTR(JS_TAG_STRING, both);
}

// The engine copies a text of up to 8 KB for each piece that is added to it. Here the result is the start of a buffer
// with room to spare, which no program has. Adding to the longest such start changes none of the others.
static no_inline JSValue extend(JSString *left, JSString *right) {
    JSStringSlice *slice = (JSStringSlice *)(left + 1);
    JSString *buffer = left->kind == JS_STRING_KIND_SLICE && slice->start == 0 ? slice->parent : NULL;
    uint32_t length = left->len + right->len;
    // `hash_next` is 0 in any other string that is no name. In a buffer it is the room.
    if (buffer && !buffer->atom_type && buffer->len == left->len && length <= buffer->hash_next) {
        JS_REF_COUNT(buffer)++;
    } else {
        uint32_t room = length + length / (buffer ? 4 : 16);
        (buffer = make_string(room))->hash_next = room;
        memcpy(buffer + 1, str8(left), left->len);
    }
    memcpy((char *)(buffer + 1) + left->len, str8(right), right->len);
    buffer->len = length;
    JSString *start = make_string(sizeof *slice);
    start->kind = JS_STRING_KIND_SLICE, start->len = length;
    *(JSStringSlice *)(start + 1) = (JSStringSlice){buffer, 0};
    return JS_MKPTR(JS_TAG_STRING, start);
}

// The engine adds to the left one in place, if nothing else has it and its block has room.
INLINE JSValue JS_ConcatString2(JSContext *realm, JSValue left, JSValue right) {
    JSString *a = JS_VALUE_GET_STRING(left), *b = JS_VALUE_GET_STRING(right);
    bool is_long = a->len > JS_STRING_ROPE_SHORT_LEN;
    if (a->is_wide_char || b->is_wide_char || (JS_REF_COUNT(a) == 1 && !is_long)) return engine_JS_ConcatString2(realm, left, right);
    JSValue both = is_long ? extend(a, b) : join_short(a, b);
    return release(left), release(right), both;
}

// A template is compiled to this. The engine joins one part at a time if any is a number.
static JSValue js_string_concat(JSContext *realm, JSValueConst this, int count, JSValueConst *parts) {
    uint64_t most = 0;
    for (int i = -1; i < count; i++) {
        JSValue part = i < 0 ? this : parts[i];
        most += is_narrow(part) ? JS_VALUE_GET_STRING(part)->len : JS_VALUE_GET_TAG(part) == JS_TAG_INT ? sizeof "-2147483648" : INT_MAX;
    }
    char text[400], *end = text;
    if (most > sizeof text) return engine_js_string_concat(realm, this, count, parts);
    for (int i = -1; i < count; i++) {
        JSValue part = i < 0 ? this : parts[i];
        JSString *string = JS_VALUE_GET_STRING(part);
        if (JS_VALUE_GET_TAG(part) == JS_TAG_INT) end += i32toa(end, JS_VALUE_GET_INT(part));
        else end = (char *)memcpy(end, str8(string), string->len) + string->len;
    }
    return end == text ? js_empty_string(rt) : js_new_string8_len(realm, text, end - text);
}

// `fields` are the year, from 0 to 9999, and on down to the millisecond.
static JSValue iso_date(JSContext *realm, const int *fields) {
    static const uint8_t ends[] = {4, 7, 10, 13, 16, 19, 23};
    char text[] = "0000-00-00T00:00:00.000Z";
    for (size_t i = 0; i < countof(ends); i++)
        for (int rest = fields[i], at = ends[i]; rest > 0; rest /= 10) text[--at] = '0' + rest % 10;
    return js_new_string8_len(realm, text, sizeof text - 1);
}
