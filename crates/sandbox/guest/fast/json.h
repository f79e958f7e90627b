// `JSON.stringify` and `JSON.parse` for plain data. Neither runs any of the program's code, so at anything unusual,
// an error included, it gives up and the engine starts over.

static bool write_json(StringBuffer *out, JSValueConst value, const Parent *parent);

// How many of the sixteen bytes from there need no escape, or more than sixteen. Every block has that many after it.
INLINE int plain_bytes(const void *at, uint8_t end_of_plain) {
    Bytes text = *(const Bytes *)at;
    return __builtin_ctz(1 << 17 | __builtin_wasm_bitmask_i8x16((text < ' ') | (text == '"') | (text == '\\') | (text > end_of_plain)));
}

// Where that many bytes can be written, or NULL.
INLINE uint8_t *room_in(StringBuffer *out, uint32_t bytes) {
    return !out->is_wide_char && out->size - out->len >= bytes && !out->error_status ? (uint8_t *)(out->str + 1) + out->len : NULL;
}

INLINE void write_sign(StringBuffer *out, char sign) {
    uint8_t *room = room_in(out, 1);
    if (room) *room = sign, out->len++;
    else string_buffer_putc8(out, sign);
}

INLINE void write_json_string(StringBuffer *out, JSString *string) {
    uint32_t length = string->len, copied = 0;
    uint8_t *room = string->is_wide_char ? NULL : room_in(out, length + sizeof(Bytes) + 2);
    for (const uint8_t *text = str8(string); room; copied += sizeof(Bytes)) {
        *(Bytes *)(room + 1 + copied) = *(const Bytes *)(text + copied);
        uint32_t plain = plain_bytes(text + copied, 0xff), left = length - copied;
        if (left <= sizeof(Bytes) && plain >= left) return room[0] = room[length + 1] = '"', (void)(out->len += length + 2);
        if (plain < sizeof(Bytes)) break;
    }
    string_buffer_concat_value_free(out, JS_ToQuotedString(ctx, JS_MKPTR(JS_TAG_STRING, string)));
}

static no_inline bool write_json_integer(StringBuffer *out, int32_t number) {
    char digits[sizeof "-2147483648"], *room = (char *)room_in(out, sizeof digits);
    return room ? (out->len += i32toa(room, number)) : !string_buffer_write8(out, (uint8_t *)digits, i32toa(digits, number));
}

INLINE bool write_member(StringBuffer *out, JSValueConst value, const Parent *parent) {
    if (JS_VALUE_GET_TAG(value) == JS_TAG_STRING) return write_json_string(out, JS_VALUE_GET_STRING(value)), true;
    return JS_VALUE_GET_TAG(value) == JS_TAG_INT ? write_json_integer(out, JS_VALUE_GET_INT(value)) : write_json(out, value, parent);
}

static bool write_json_array(StringBuffer *out, const Parent *self) {
    JSObject *array = self->object;
    if (!array->fast_array || array->shape->prop_count != 1 || array->prop[0].u.value != js_int32(array->u.array.count))
        return false;
    write_sign(out, '[');
    for (uint32_t i = 0; i < array->u.array.count; i++) {
        if (i > 0) write_sign(out, ',');
        if (!write_member(out, array->u.array.u.values[i], self)) return false;
    }
    return write_sign(out, ']'), !out->error_status;
}

static bool write_json_object(StringBuffer *out, const Parent *self) {
    JSShape *shape = self->object->shape;
    char separator = '{';
    for (int i = 0; i < shape->prop_count; i++) {
        JSShapeProperty *property = &get_shape_prop(shape)[i];
        JSAtom key = property->atom;
        if (key == JS_ATOM_NULL) continue;
        if (key == JS_ATOM_toJSON || property->flags & JS_PROP_TMASK || __JS_AtomIsTaggedInt(key)) return false;
        JSString *name = rt->atom_array[key];
        JSValue member = self->object->prop[i].u.value;
        if (!(property->flags & JS_PROP_ENUMERABLE) || name->atom_type != JS_ATOM_TYPE_STRING || JS_IsUndefined(member))
            continue;
        // It may be an index, and those come first.
        if (name->len > 0 && is_digit(string_get(name, 0))) return false;
        write_sign(out, separator), write_json_string(out, name), write_sign(out, ':');
        if (!write_member(out, member, self)) return false;
        separator = ',';
    }
    if (separator == '{') write_sign(out, '{');
    return write_sign(out, '}'), !out->error_status;
}

static bool write_json(StringBuffer *out, JSValueConst value, const Parent *parent) {
    switch (JS_VALUE_GET_NORM_TAG(value)) {
    case JS_TAG_STRING_ROPE: return !string_buffer_concat_value_free(out, JS_ToQuotedString(ctx, value));
    case JS_TAG_FLOAT64: return !string_buffer_concat_value(out, isfinite(JS_VALUE_GET_FLOAT64(value)) ? value : JS_NULL);
    case JS_TAG_BOOL:
    case JS_TAG_NULL: return !string_buffer_concat_value(out, value);
    case JS_TAG_OBJECT: break;
    default: return false;
    }
    Parent self = {opened(JS_VALUE_GET_OBJ(value)), parent, parent ? parent->depth + 1 : 1};
    for (; parent; parent = parent->outer)
        if (parent->object == self.object) return false;
    JSClassID class = self.object->class_id;
    if (self.depth > VALUE_NESTING || self.object->shape->proto != JS_VALUE_GET_OBJ(ctx->class_proto[class])) return false;
    return class == JS_CLASS_ARRAY ? write_json_array(out, &self) : class == JS_CLASS_OBJECT && write_json_object(out, &self);
}

// `undefined` if it gives up.
static JSValue stringify_plainly(JSValueConst value) {
    if (may_inherit_to_json()) return JS_UNDEFINED;
    StringBuffer out;
    string_buffer_init(ctx, &out, 256);
    if (write_member(&out, value, NULL)) return string_buffer_end(&out);
    return string_buffer_free(&out), JS_UNDEFINED;
}

// Moves past white space, and gives the next byte. The text ends with a zero.
INLINE char peek_json(char **at) {
    if (likely(**at > ' ')) return **at;
    while (**at == ' ' || **at == '\n' || **at == '\t' || **at == '\r') ++*at;
    return **at;
}

INLINE bool take_json(char **at, char expected) { return peek_json(at) == expected && ++*at; }

// Has the engine read one token. It wants a zero after it, and nothing else can look meanwhile.
static JSValue read_json_token(char **at, char *end) {
    char next = *end;
    *end = 0;
    JSValue value = JS_ParseJSON(ctx, *at, end - *at, "<input>");
    *(*at = end) = next;
    return JS_IsException(value) ? JS_FreeValue(ctx, JS_GetException(ctx)), JS_UNDEFINED : value;
}

// Where the printable ASCII that follows a string's opening quote ends.
INLINE char *skip_plain_text(char *at) {
    int plain = plain_bytes(++at, 0x7f);
    while (plain > sizeof(Bytes)) plain = plain_bytes(at += sizeof(Bytes), 0x7f);
    return at + plain;
}

INLINE JSValue read_json_string(char **at) {
    char *text = *at + 1, *end = skip_plain_text(*at);
    if (*end == '"') return *at = end + 1, end > text ? js_new_string8_len(ctx, text, end - text) : js_empty_string(rt);
    while (*end && *end != '"') end += *end == '\\' && end[1] ? 2 : 1;
    return *end ? read_json_token(at, end + 1) : JS_UNDEFINED;
}

// The shape that the object gets next, if the key in the text is the one that last followed its shape.
INLINE JSShape *read_expected_key(char **at, JSShape *shape) {
    JSShape *next = shape->successor;
    if (!next || peek_json(at) != '"') return NULL;
    JSShapeProperty key = get_shape_prop(next)[shape->prop_count];
    if (key.flags != JS_PROP_C_W_E || __JS_AtomIsTaggedInt(key.atom)) return NULL;
    JSString *name = rt->atom_array[key.atom];
    char *text = *at + 1;
    uint32_t length = name->len;
    if (name->is_wide_char || name->atom_type != JS_ATOM_TYPE_STRING || length >= sizeof(Bytes) || plain_bytes(text, 0x7f) != length) return NULL;
    uint32_t differing = __builtin_wasm_bitmask_i8x16(*(const Bytes *)text != *(const Bytes *)str8(name));
    return text[length] == '"' && !(differing & ((1 << length) - 1)) ? *at = text + length + 1, next : NULL;
}

static JSAtom read_json_key(char **at) {
    if (peek_json(at) != '"') return JS_ATOM_NULL;
    char *text = *at + 1, *end = skip_plain_text(*at);
    if (*end == '"') return *at = end + 1, JS_NewAtomLen(ctx, text, end - text);
    JSValue key = read_json_string(at);
    return JS_IsUndefined(key) ? JS_ATOM_NULL : JS_NewAtomStr(ctx, JS_VALUE_GET_STRING(key));
}

static no_inline JSValue read_json_word(char **at) {
    char *end = *at;
    while ((signed char)*end > ' ' && *end != ',' && *end != ']' && *end != '}') end++;
    size_t length = end - *at;
    if (length == 4 && !memcmp(*at, "null", 4)) return *at = end, JS_NULL;
    if (length == 4 && !memcmp(*at, "true", 4)) return *at = end, JS_TRUE;
    if (length == 5 && !memcmp(*at, "false", 5)) return *at = end, JS_FALSE;
    return read_json_token(at, end);
}

static JSValue read_json_array(char **at, int depth), read_json_object(char **at, int depth);

INLINE JSValue read_json(char **at, int depth) {
    char first = peek_json(at), *end = *at;
    if (first == '"') return read_json_string(at);
    if (first == '[' || first == '{') return depth > VALUE_NESTING ? JS_UNDEFINED : (++*at, first == '[' ? read_json_array(at, depth) : read_json_object(at, depth));
    uint32_t number = 0;
    while (is_digit(*end)) number = number * 10 + *end++ - '0';
    size_t digits = end - *at;
    bool is_whole = digits > 0 && digits < 10 && (first != '0' || digits == 1) && *end != '.' && (*end | 0x20) != 'e';
    return is_whole ? *at = end, js_int32(number) : read_json_word(at);
}

static no_inline JSValue read_json_array(char **at, int depth) {
    JSValue array = JS_NewArray(ctx);
    if (take_json(at, ']')) return array;
    for (JSValue element; !JS_IsUndefined(element = read_json(at, depth + 1));) {
        append(JS_VALUE_GET_OBJ(array), element);
        if (take_json(at, ']')) return array;
        if (!take_json(at, ',')) break;
    }
    return release(array), JS_UNDEFINED;
}

// While its keys are the expected ones, its values wait here. So most objects are made at their final size.
static no_inline JSValue read_json_object(char **at, int depth) {
    JSValue values[KEPT_SHAPE_KEYS], value = JS_NULL;
    JSShape *shape = empty_shape;
    bool has_ended = take_json(at, '}'), goes_on = !has_ended;
    for (JSShape *next; goes_on && (next = read_expected_key(at, shape)); shape = next) {
        value = values[shape->prop_count] = take_json(at, ':') ? read_json(at, depth + 1) : JS_UNDEFINED;
        goes_on = !JS_IsUndefined(value) && !(has_ended = take_json(at, '}')) && take_json(at, ',');
    }
    JSObject *object = make_object(shape, JS_CLASS_OBJECT, shape->prop_size);
    memcpy(object->prop, values, shape->prop_count * sizeof *values);
    while (goes_on) {
        JSAtom key = read_json_key(at);
        value = key && take_json(at, ':') ? read_json(at, depth + 1) : JS_UNDEFINED;
        if (!JS_IsUndefined(value)) define_field(ctx, as_value(object), key, value, JS_PROP_C_W_E);
        JS_FreeAtom(ctx, key);
        goes_on = !JS_IsUndefined(value) && !(has_ended = take_json(at, '}')) && take_json(at, ',');
    }
    return has_ended ? as_value(object) : (release(as_value(object)), JS_UNDEFINED);
}

// `undefined` if it gives up.
static JSValue parse_plainly(const char *text, size_t length) {
    if (!empty_shape) return JS_UNDEFINED;
    char *at = (char *)text;
    JSValue value = read_json(&at, 1);
    peek_json(&at);
    return at == text + length ? value : (JS_FreeValue(ctx, value), JS_UNDEFINED);
}
