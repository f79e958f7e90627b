// The methods of regular expressions that nobody has changed. The language has them call each other and read eight
// flags by name, and pass each match on as an array.

// The first properties of the prototype: its getters, and then `exec`.
#define STANDARD_KEYS 11
// A match's places and the matcher's counters.
#define FEW_CAPTURES 48
#define REMEMBERED_PATTERNS 32

static struct { JSShapeProperty key; JSProperty place; } standard[STANDARD_KEYS];

static void learn_patterns(void) {
    JSObject *prototype = prototype_of(JS_CLASS_REGEXP);
    for (int i = 0; i < STANDARD_KEYS; i++) {
        standard[i].key = get_shape_prop(prototype->shape)[i], standard[i].place = prototype->prop[i];
        // So that no other function gets its address.
        js_dup(is_plain(&standard[i].key) ? prototype->prop[i].u.value : as_value(prototype->prop[i].u.getset.getter));
    }
    if (standard[STANDARD_KEYS - 1].key.atom != JS_ATOM_exec) __builtin_trap();
}

// Its bytecode, if it has nothing of its own but a whole `lastIndex`, and the prototype is as it was from `first_key` on.
INLINE const uint8_t *if_standard(JSValueConst pattern, int first_key) {
    JSObject *object = JS_VALUE_GET_OBJ(pattern), *prototype = prototype_of(JS_CLASS_REGEXP);
    if (!JS_IsObject(pattern) || object->class_id != JS_CLASS_REGEXP || object->shape != ctx->regexp_shape ||
        object->prop[0].u.value > js_int32(INT_MAX) || prototype->shape->prop_count < STANDARD_KEYS)
        return NULL;
    JSShapeProperty *keys = get_shape_prop(prototype->shape);
    for (int i = first_key; i < STANDARD_KEYS; i++)
        if (keys[i].atom != standard[i].key.atom || keys[i].flags != standard[i].key.flags ||
            prototype->prop[i].u.value != standard[i].place.u.value)
            return NULL;
    const uint8_t *code = str8(object->u.regexp.bytecode);
    return lre_get_alloc_count(code) <= FEW_CAPTURES ? code : NULL;
}

INLINE bool has_names_or_indices(const uint8_t *code) { return lre_get_flags(code) & (LRE_FLAG_NAMED_GROUPS | LRE_FLAG_INDICES); }

static JSValue js_regexp_get_flags(JSContext *realm, JSValueConst this) {
    static const uint16_t flags[] = {LRE_FLAG_INDICES, LRE_FLAG_GLOBAL, LRE_FLAG_IGNORECASE, LRE_FLAG_MULTILINE,
                                     LRE_FLAG_DOTALL, LRE_FLAG_UNICODE, LRE_FLAG_UNICODE_SETS, LRE_FLAG_STICKY};
    const uint8_t *code = if_standard(this, 0);
    if (!code) return engine_js_regexp_get_flags(realm, this);
    char text[countof(flags)], *end = text;
    for (size_t i = 0; i < countof(flags); i++)
        if (lre_get_flags(code) & flags[i]) *end++ = "dgimsuvy"[i];
    return end == text ? js_empty_string(rt) : js_new_string8_len(realm, text, end - text);
}

static JSValue compile_pattern(JSValueConst source, JSValueConst flags);

// `matchAll` and others copy a pattern, and name the flags that it has.
static bool has_flags(JSValueConst pattern, JSValueConst flags) {
    if (JS_VALUE_GET_TAG(flags) != JS_TAG_STRING || !if_standard(pattern, 0)) return false;
    JSValue own = js_regexp_get_flags(ctx, pattern);
    bool are_same = js_strict_eq(ctx, own, flags);
    return release(own), are_same;
}

// Code that makes a pattern for each item mostly makes the same few.
static JSValue js_compile_regexp(JSContext *realm, JSValueConst source, JSValueConst flags) {
    static struct { JSValue source, flags, code; } remembered[REMEMBERED_PATTERNS];
    JSString *text = JS_VALUE_GET_STRING(source);
    if (JS_VALUE_GET_TAG(source) != JS_TAG_STRING || text->len > 4096 || (JS_VALUE_GET_TAG(flags) != JS_TAG_STRING && !JS_IsUndefined(flags)))
        return engine_js_compile_regexp(realm, source, flags);
    uint32_t hash = text->len;
    for (uint32_t at = 0; at < text->len; at += 1 + text->len / 32) hash = hash * 31 + string_get(text, at);
    typeof(*remembered) *entry = &remembered[hash % REMEMBERED_PATTERNS];
    if (!js_strict_eq(realm, entry->source, source) || !js_strict_eq(realm, entry->flags, flags)) {
        JSValue code = compile_pattern(source, flags);
        if (JS_IsException(code)) return code;
        set_value(realm, &entry->source, js_dup(source)), set_value(realm, &entry->flags, js_dup(flags));
        set_value(realm, &entry->code, code);
    }
    return js_dup(entry->code);
}

static bool search(const uint8_t *code, JSString *text, uint32_t from, uint8_t **captures) {
    int outcome = from > text->len ? 0 : lre_exec(captures, code, str8(text), from, text->len, text->is_wide_char, ctx);
    if (outcome < 0) checked(JS_ThrowOutOfMemory(ctx));
    if (outcome) note_match(text, captures, lre_get_capture_count(code));
    return outcome;
}

INLINE uint32_t place_in(JSString *text, const uint8_t *unit) { return (unit - str8(text)) >> text->is_wide_char; }

// As `exec`, it starts at `lastIndex` and moves that, if the flags say so.
static bool search_on(JSValueConst pattern, const uint8_t *code, JSString *text, uint8_t **captures) {
    if (!(lre_get_flags(code) & (LRE_FLAG_GLOBAL | LRE_FLAG_STICKY))) return search(code, text, 0, captures);
    JSValue *last_index = &JS_VALUE_GET_OBJ(pattern)->prop[0].u.value;
    bool is_found = search(code, text, JS_VALUE_GET_INT(*last_index), captures);
    return *last_index = js_int32(is_found ? place_in(text, captures[1]) : 0), is_found;
}

static JSValue captured(JSString *text, uint8_t *const *ends) {
    return ends[0] && ends[1] ? js_sub_string(ctx, text, place_in(text, ends[0]), place_in(text, ends[1])) : JS_UNDEFINED;
}

static JSValue js_regexp_test(JSContext *realm, JSValueConst this, int count, JSValueConst *arguments) {
    uint8_t *captures[FEW_CAPTURES];
    const uint8_t *code = if_standard(this, STANDARD_KEYS - 1);
    if (!code || JS_VALUE_GET_TAG(arguments[0]) != JS_TAG_STRING) return engine_js_regexp_test(realm, this, count, arguments);
    return js_bool(search_on(this, code, JS_VALUE_GET_STRING(arguments[0]), captures));
}

static JSValue js_regexp_exec(JSContext *realm, JSValueConst this, int count, JSValueConst *arguments) {
    uint8_t *captures[FEW_CAPTURES];
    const uint8_t *code = if_standard(this, STANDARD_KEYS);
    if (!code || has_names_or_indices(code) || JS_VALUE_GET_TAG(arguments[0]) != JS_TAG_STRING)
        return engine_js_regexp_exec(realm, this, count, arguments);
    JSString *text = JS_VALUE_GET_STRING(arguments[0]);
    if (!search_on(this, code, text, captures)) return JS_NULL;
    int groups = lre_get_capture_count(code);
    JSObject *match = make_object(realm->regexp_result_shape, JS_CLASS_ARRAY, realm->regexp_result_shape->prop_size);
    JSValue named[] = {js_int32(groups), js_int32(place_in(text, captures[0])), js_dup(arguments[0]), JS_UNDEFINED};
    memcpy(match->prop, named, sizeof named);
    JSValue *values = match->u.array.u.values = take_block(groups * sizeof *values);
    for (int i = 0; i < groups; i++) values[i] = captured(text, captures + 2 * i);
    match->u.array.u1.size = match->u.array.count = groups;
    return as_value(match);
}

INLINE uint32_t after_empty_match(const uint8_t *code, JSString *text, uint32_t at) {
    return string_advance_index(text, at, lre_get_flags(code) & (LRE_FLAG_UNICODE | LRE_FLAG_UNICODE_SETS));
}

static void write_captured(StringBuffer *out, JSString *text, uint8_t *const *ends) {
    if (ends[0] && ends[1]) string_buffer_concat(out, text, place_in(text, ends[0]), place_in(text, ends[1]));
}

static void substitute(StringBuffer *out, JSString *text, uint8_t *const *captures, int groups, JSString *template) {
    int copied = 0;
    for (int at = 0; (at = string_indexof_char(template, '$', at)) >= 0 && at + 1 < template->len;) {
        int sign = string_get(template, at + 1), end = at + 2, group = sign - '0';
        if (is_digit(sign) && end < template->len && is_digit(string_get(template, end))) {
            int longer = 10 * group + string_get(template, end) - '0';
            if (longer >= 1 && longer < groups) group = longer, end++;
        }
        if (is_digit(sign) ? group >= 1 && group < groups : sign == '$' || sign == '&' || sign == '`' || sign == '\'') {
            string_buffer_concat(out, template, copied, at + (sign == '$'));
            if (sign == '`') string_buffer_concat(out, text, 0, place_in(text, captures[0]));
            else if (sign == '\'') string_buffer_concat(out, text, place_in(text, captures[1]), text->len);
            else if (sign != '$') write_captured(out, text, captures + (sign == '&' ? 0 : 2 * group));
            copied = end;
        }
        at = end;
    }
    string_buffer_concat(out, template, copied, template->len);
}

static bool call_replacer(StringBuffer *out, JSValueConst subject, uint8_t *const *captures, int groups, JSValueConst replacer) {
    JSValue *arguments = take_block((groups + 2) * sizeof *arguments);
    for (int i = 0; i < groups; i++) arguments[i] = captured(JS_VALUE_GET_STRING(subject), captures + 2 * i);
    arguments[groups] = js_int32(place_in(JS_VALUE_GET_STRING(subject), captures[0])), arguments[groups + 1] = subject;
    JSValue result = JS_ToStringFree(ctx, JS_Call(ctx, replacer, JS_UNDEFINED, groups + 2, arguments));
    free_arg_list(ctx, arguments, groups);
    return !JS_IsException(result) && !string_buffer_concat_value_free(out, result);
}

// All matches are found before the first is replaced, since a replacer can use the pattern too.
static no_inline uint8_t **all_matches(JSValueConst pattern, const uint8_t *code, JSString *text, size_t *count) {
    uint8_t *captures[FEW_CAPTURES], **all = NULL;
    size_t each = 2 * lre_get_capture_count(code), room = 0;
    JSValue *last_index = &JS_VALUE_GET_OBJ(pattern)->prop[0].u.value;
    bool is_global = lre_get_flags(code) & LRE_FLAG_GLOBAL;
    if (is_global) *last_index = js_int32(0);
    for (*count = 0; (is_global || *count == 0) && search_on(pattern, code, text, captures); ++*count) {
        if (*count == room) all = js_realloc_rt(rt, all, (room = room * 3 / 2 + 2) * each * sizeof *all);
        memcpy(all + *count * each, captures, each * sizeof *all);
        if (is_global && captures[0] == captures[1]) *last_index = js_int32(after_empty_match(code, text, JS_VALUE_GET_INT(*last_index)));
    }
    return all;
}

static JSValue js_regexp_Symbol_replace(JSContext *realm, JSValueConst this, int count, JSValueConst *arguments) {
    const uint8_t *code = if_standard(this, 0);
    bool has_template = JS_VALUE_GET_TAG(arguments[1]) == JS_TAG_STRING;
    if (!code || has_names_or_indices(code) || JS_VALUE_GET_TAG(arguments[0]) != JS_TAG_STRING ||
        !(has_template || JS_IsFunction(realm, arguments[1])))
        return engine_js_regexp_Symbol_replace(realm, this, count, arguments);
    JSString *text = JS_VALUE_GET_STRING(arguments[0]);
    // The engine deletes as it goes, in less memory.
    if (has_template && JS_VALUE_GET_STRING(arguments[1])->len == 0 && text->len > 1 << 16)
        return engine_js_regexp_Symbol_replace(realm, this, count, arguments);
    size_t matches, groups = lre_get_capture_count(code), copied = 0;
    uint8_t **all = all_matches(this, code, text, &matches);
    if (!all) return js_dup(arguments[0]);
    StringBuffer out;
    bool goes_on = !string_buffer_init(realm, &out, min_uint32(text->len + 16, 1 << 16));
    for (uint8_t **captures = all; goes_on && matches-- > 0; captures += 2 * groups) {
        string_buffer_concat(&out, text, copied, place_in(text, captures[0]));
        copied = place_in(text, captures[1]);
        if (has_template) substitute(&out, text, captures, groups, JS_VALUE_GET_STRING(arguments[1]));
        else goes_on = call_replacer(&out, arguments[0], captures, groups, arguments[1]);
    }
    js_free_rt(rt, all);
    if (!goes_on) return string_buffer_free(&out), JS_EXCEPTION;
    string_buffer_concat(&out, text, copied, text->len);
    return string_buffer_end(&out);
}

// The engine compiles a sticky copy, and tries that at each place.
static JSValue js_regexp_Symbol_split(JSContext *realm, JSValueConst this, int count, JSValueConst *arguments) {
    uint8_t *captures[FEW_CAPTURES];
    const uint8_t *code = if_standard(this, 0);
    JSString *text = JS_VALUE_GET_STRING(arguments[0]);
    if (!code || lre_get_flags(code) & LRE_FLAG_STICKY || JS_VALUE_GET_TAG(arguments[0]) != JS_TAG_STRING || text->len == 0 ||
        !JS_IsUndefined(arguments[1]) || !has_species(JS_VALUE_GET_OBJ(this), realm->regexp_ctor) ||
        JS_IsUninitialized(peek_property(JS_VALUE_GET_OBJ(this), JS_ATOM_Symbol_match)))
        return engine_js_regexp_Symbol_split(realm, this, count, arguments);
    JSObject *parts = JS_VALUE_GET_OBJ(JS_NewArray(realm));
    uint32_t copied = 0;
    for (uint32_t from = 0; from < text->len && search(code, text, from, captures) && place_in(text, captures[0]) < text->len;) {
        if (place_in(text, captures[1]) == copied) {
            from = after_empty_match(code, text, from);
            continue;
        }
        append(parts, js_sub_string(realm, text, copied, place_in(text, captures[0])));
        for (int i = 1; i < lre_get_capture_count(code); i++) append(parts, captured(text, captures + 2 * i));
        from = copied = place_in(text, captures[1]);
    }
    append(parts, js_sub_string(realm, text, copied, text->len));
    return as_value(parts);
}
