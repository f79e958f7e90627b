// `JSON.stringify` and `JSON.parse` for plain data. Neither runs any of the program's code, so at anything unusual,
// an error included, it gives up and the engine starts over.

static bool write_json(StringBuffer *out, JSValueConst value, const Parent *parent);

static void write_json_string(StringBuffer *out, JSString *string) {
    if (!string->is_wide_char) {
        const uint8_t *text = str8(string), *at = text, *end = text + string->len;
        while (at < end && *at >= ' ' && *at != '"' && *at != '\\') at++;
        if (at == end) {
            string_buffer_putc8(out, '"'), string_buffer_write8(out, text, end - text), string_buffer_putc8(out, '"');
            return;
        }
    }
    string_buffer_concat_value_free(out, JS_ToQuotedString(ctx, JS_MKPTR(JS_TAG_STRING, string)));
}

static bool write_json_array(StringBuffer *out, const Parent *self) {
    JSObject *array = self->object;
    if (!array->fast_array || array->shape->prop_count != 1 || array->prop[0].u.value != js_int32(array->u.array.count))
        return false;
    string_buffer_putc8(out, '[');
    for (uint32_t i = 0; i < array->u.array.count; i++) {
        if (i > 0) string_buffer_putc8(out, ',');
        if (!write_json(out, array->u.array.u.values[i], self)) return false;
    }
    return !string_buffer_putc8(out, ']');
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
        string_buffer_putc8(out, separator), write_json_string(out, name), string_buffer_putc8(out, ':');
        if (!write_json(out, member, self)) return false;
        separator = ',';
    }
    return !string_buffer_puts8(out, separator == '{' ? "{}" : "}");
}

static bool write_json(StringBuffer *out, JSValueConst value, const Parent *parent) {
    char digits[16];
    switch (JS_VALUE_GET_NORM_TAG(value)) {
    case JS_TAG_STRING: return write_json_string(out, JS_VALUE_GET_STRING(value)), true;
    case JS_TAG_STRING_ROPE: return !string_buffer_concat_value_free(out, JS_ToQuotedString(ctx, value));
    case JS_TAG_INT: return !string_buffer_write8(out, (uint8_t *)digits, i32toa(digits, JS_VALUE_GET_INT(value)));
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
    string_buffer_init(ctx, &out, 64);
    if (write_json(&out, value, NULL)) return string_buffer_end(&out);
    return string_buffer_free(&out), JS_UNDEFINED;
}

// Moves past white space, and gives the next byte. The text ends with a zero.
static char peek_json(char **at) {
    while (**at == ' ' || **at == '\n' || **at == '\t' || **at == '\r') ++*at;
    return **at;
}

static bool take_json(char **at, char expected) { return peek_json(at) == expected && ++*at; }

// Has the engine read one token. It wants a zero after it, and nothing else can look meanwhile.
static JSValue read_json_token(char **at, char *end) {
    char next = *end;
    *end = 0;
    JSValue value = JS_ParseJSON(ctx, *at, end - *at, "<input>");
    *(*at = end) = next;
    return JS_IsException(value) ? JS_FreeValue(ctx, JS_GetException(ctx)), JS_UNDEFINED : value;
}

// Where the printable ASCII that follows a string's opening quote ends.
static char *skip_plain_text(char *at) {
    do at++;
    while ((signed char)*at >= ' ' && *at != '"' && *at != '\\');
    return at;
}

static JSValue read_json_string(char **at) {
    char *text = *at + 1, *end = skip_plain_text(*at);
    if (*end == '"') return *at = end + 1, end > text ? js_new_string8_len(ctx, text, end - text) : js_empty_string(rt);
    while (*end && *end != '"') end += *end == '\\' && end[1] ? 2 : 1;
    return *end ? read_json_token(at, end + 1) : JS_UNDEFINED;
}

static JSAtom read_json_key(char **at) {
    if (peek_json(at) != '"') return JS_ATOM_NULL;
    char *text = *at + 1, *end = skip_plain_text(*at);
    if (*end == '"') return *at = end + 1, JS_NewAtomLen(ctx, text, end - text);
    JSValue key = read_json_string(at);
    return JS_IsUndefined(key) ? JS_ATOM_NULL : JS_NewAtomStr(ctx, JS_VALUE_GET_STRING(key));
}

static JSValue read_json(char **at, int depth) {
    char first = peek_json(at), *end = *at;
    if (first == '"') return read_json_string(at);
    if (first != '[' && first != '{') {
        uint32_t number = 0;
        while (is_digit(*end)) number = number * 10 + *end++ - '0';
        size_t digits = end - *at;
        while ((signed char)*end > ' ' && *end != ',' && *end != ']' && *end != '}') end++;
        size_t length = end - *at;
        if (length == digits && digits > 0 && digits < 10 && (first != '0' || digits == 1)) return *at = end, js_int32(number);
        if (length == 4 && !memcmp(*at, "null", 4)) return *at = end, JS_NULL;
        if (length == 4 && !memcmp(*at, "true", 4)) return *at = end, JS_TRUE;
        if (length == 5 && !memcmp(*at, "false", 5)) return *at = end, JS_FALSE;
        return read_json_token(at, end);
    }
    if (depth > VALUE_NESTING) return JS_UNDEFINED;
    char last = first == '[' ? ']' : '}';
    JSValue container = first == '[' ? JS_NewArray(ctx) : JS_NewObject(ctx);
    ++*at;
    if (take_json(at, last)) return container;
    for (bool goes_on = true; goes_on;) {
        JSAtom key = first == '{' ? read_json_key(at) : JS_ATOM_NULL;
        JSValue member = first == '[' || (key && take_json(at, ':')) ? read_json(at, depth + 1) : JS_UNDEFINED;
        goes_on = !JS_IsUndefined(member);
        if (goes_on && key) define_field(ctx, container, key, member, JS_PROP_C_W_E);
        else if (goes_on) add_fast_array_element(ctx, JS_VALUE_GET_OBJ(container), member, 0);
        JS_FreeAtom(ctx, key);
        if (goes_on && take_json(at, last)) return container;
        goes_on = goes_on && take_json(at, ',');
    }
    return JS_FreeValue(ctx, container), JS_UNDEFINED;
}

// `undefined` if it gives up.
static JSValue parse_plainly(const char *text, size_t length) {
    char *at = (char *)text;
    JSValue value = read_json(&at, 1);
    peek_json(&at);
    return at == text + length ? value : (JS_FreeValue(ctx, value), JS_UNDEFINED);
}
