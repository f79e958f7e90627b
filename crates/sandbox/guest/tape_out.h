// Writes engine values to a tape for the host, seeing what JSON.stringify would see. The host
// decides whether they are valid.

enum { Threw = -1, Written = 0, Stopped = 1 };

// Shared by nested calls, such as one from a toJSON method: each appends, and cuts back when done.
static struct { uint8_t *bytes; size_t length, capacity; } tape;

// The containers that a value lies in, innermost first.
typedef struct Parent { JSObject *object; const struct Parent *outer; int depth; } Parent;

static no_inline void grow_tape(size_t more) {
    tape.capacity = tape.length + tape.length / 2 + more;
    if (!(tape.bytes = realloc(tape.bytes, tape.capacity))) __builtin_trap();
}

// Returns the place for the `size` bytes that follow the tag. One vector more may be written.
static inline uint8_t *put(uint8_t tag, size_t size) {
    if (unlikely(tape.capacity - tape.length <= size + sizeof(Bytes))) grow_tape(size + 1 + sizeof(Bytes));
    uint8_t *at = tape.bytes + tape.length;
    tape.length += size + 1;
    *at = tag;
    return at + 1;
}

INLINE void put_text(uint8_t tag, const void *text, size_t size) {
    uint8_t *at = put(tag, 4 + size);
    *(Word *)at = size;
    if (size <= sizeof(Bytes)) *(Bytes *)(at + 4) = *(const Bytes *)text;
    else memcpy(at + 4, text, size);
}

INLINE void put_string(JSString *string) {
    put_text(string->is_wide_char ? TagUtf16 : TagLatin1, strv(string), string->len << string->is_wide_char);
}

// Writes the string that a primitive converts to. `tag` replaces that of a narrow string.
static int put_converted(uint8_t tag, JSValueConst value) {
    JSValue text = JS_ToString(ctx, value);
    if (JS_IsException(text)) return Threw;
    JSString *string = JS_VALUE_GET_STRING(text);
    put_text(string->is_wide_char ? TagUtf16 : tag, strv(string), string->len << string->is_wide_char);
    JS_FreeValue(ctx, text);
    return Written;
}

INLINE void put_key(JSAtom key) {
    if (__JS_AtomIsTaggedInt(key)) put_converted(TagLatin1, js_uint32(__JS_AtomToUInt32(key)));
    else put_string(rt->atom_array[key]);
}

// Writes the commonest of the values for which no code can run. Returns whether it is one.
INLINE bool put_simple(JSValueConst value) {
    if (JS_VALUE_GET_TAG(value) == JS_TAG_INT) return *(Word *)put(TagInt, 4) = JS_VALUE_GET_INT(value), true;
    return JS_VALUE_GET_TAG(value) == JS_TAG_STRING && (put_string(JS_VALUE_GET_STRING(value)), true);
}

static int put_value(JSValue value, JSAtom key, const Parent *parent);
static bool may_inherit_to_json(void);
static int put_primitive(JSValueConst value);

static inline bool is_unopened(JSValueConst value) {
    return JS_IsObject(value) && JS_VALUE_GET_OBJ(value)->class_id == CLASS_UNOPENED;
}

static inline void put_unopened(JSValueConst value) { *(Word *)put(TagView, 4) = view_of(JS_VALUE_GET_OBJ(value)); }

// Writes the unopened elements from `at` on, between which no code can run, and returns where they end.
static int64_t put_unopened_from(JSObject *array, int64_t at, int64_t end) {
    if (array->class_id != JS_CLASS_ARRAY || !array->fast_array) return at;
    const JSValue *elements = array->u.array.u.values;
    end = min_int64(end, array->u.array.count);
    if (at >= end || !is_unopened(elements[at]) || may_inherit_to_json()) return at;
    while (at < end && is_unopened(elements[at])) put_unopened(elements[at++]);
    return at;
}

static int put_elements(JSValueConst array, const Parent *self) {
    int64_t length;
    if (js_get_length64(ctx, &length, array)) return Threw;
    put(TagArray, 0);
    for (int64_t i = 0; (i = put_unopened_from(self->object, i, length)) < length; i++) {
        int status = put_value(JS_GetPropertyInt64(ctx, array, i), __JS_AtomFromUInt32(i), self);
        if (status) return status;
    }
    put(TagEnd, 0);
    return Written;
}

static bool may_inherit_to_json(void) {
    JSObject *base = JS_VALUE_GET_OBJ(ctx->class_proto[JS_CLASS_OBJECT]);
    static const JSClassID classes[] = {JS_CLASS_OBJECT, JS_CLASS_ARRAY, JS_CLASS_BIG_INT};
    for (size_t i = 0; i < countof(classes); i++) {
        JSObject *prototype = JS_VALUE_GET_OBJ(ctx->class_proto[classes[i]]);
        if (find_own_property1(prototype, JS_ATOM_toJSON)) return true;
        if (prototype != base && prototype->shape->proto != base) return true;
    }
    return false;
}

// An unopened view can go back as its text, unless a toJSON would apply to something in it.
static bool put_view(JSProperty *property) {
    uintptr_t number = (uintptr_t)property->u.init.opaque;
    if (js_autoinit_get_id(property) != JS_AUTOINIT_ID_BYTECODE || !(number & VIEW_BIT)) return false;
    if (may_inherit_to_json()) return false;
    *(Word *)put(TagView, 4) = number & ~VIEW_BIT;
    return true;
}

// The engine copies a shared shape before changing it, so this one stays as it is whatever a getter
// or toJSON does to its object. Only hashed shapes may be shared, and any hash will do.
static void pin(JSShape *shape) {
    if (js_dup_shape(shape)->is_hashed) return;
    shape->is_hashed = true;
    shape->hash = (uintptr_t)shape * 0x9E3779B1u;
    js_shape_hash_link(rt, shape);
}

// Goes in the order in which the keys were added, which the language hides for integer-like keys.
static int put_properties(JSValueConst value, const Parent *self) {
    JSObject *object = self->object;
    put(TagObject, 0);
    JSShape *shape = object->shape;
    bool is_pinned = false;
    int status = Written;
    for (int i = 0; i < shape->prop_count && !status; i++) {
        JSShapeProperty *property = &get_shape_prop(shape)[i];
        JSAtom key = property->atom;
        if (key == JS_ATOM_NULL || !(property->flags & JS_PROP_ENUMERABLE)) continue;
        if (JS_AtomGetKind(ctx, key) != JS_ATOM_KIND_STRING) continue;
        put_key(key);
        int kind = object->shape == shape ? property->flags & JS_PROP_TMASK : JS_PROP_GETSET;
        if (kind == JS_PROP_AUTOINIT && put_view(&object->prop[i])) continue;
        if (kind == JS_PROP_NORMAL && put_simple(object->prop[i].u.value)) continue;
        if (kind == JS_PROP_NORMAL && JS_IsNumber(object->prop[i].u.value)) {
            put_primitive(object->prop[i].u.value);
            continue;
        }
        if (!is_pinned) pin(shape), is_pinned = true;
        JSValue member = kind == JS_PROP_NORMAL ? js_dup(object->prop[i].u.value) : JS_GetProperty(ctx, value, key);
        status = put_value(member, key, self);
    }
    if (is_pinned) js_free_shape(rt, shape);
    if (!status) put(TagEnd, 0);
    return status;
}

// For proxies, typed arrays and the like, whose keys are not in a shape.
static int put_exotic_properties(JSValueConst value, const Parent *self) {
    JSPropertyEnum *keys;
    uint32_t count;
    if (JS_GetOwnPropertyNames(ctx, &keys, &count, value, JS_GPN_STRING_MASK | JS_GPN_ENUM_ONLY)) return Threw;
    put(TagObject, 0);
    int status = Written;
    for (uint32_t i = 0; i < count && !status; i++) {
        put_key(keys[i].atom);
        status = put_value(JS_GetProperty(ctx, value, keys[i].atom), keys[i].atom, self);
    }
    JS_FreePropertyEnum(ctx, keys, count);
    if (!status) put(TagEnd, 0);
    return status;
}

static int put_primitive(JSValueConst value) {
    switch (JS_VALUE_GET_NORM_TAG(value)) {
    case JS_TAG_NULL: put(TagNull, 0); break;
    case JS_TAG_BOOL: put(JS_VALUE_GET_BOOL(value) ? TagTrue : TagFalse, 0); break;
    case JS_TAG_INT: *(Word *)put(TagInt, 4) = JS_VALUE_GET_INT(value); break;
    case JS_TAG_FLOAT64: {
        const Spelt *spelt = spelling_of(value);
        if (spelt) put_text(TagSpelt, spelt->text, spelt->length);
        else *(Double *)put(TagFloat, 8) = JS_VALUE_GET_FLOAT64(value);
        break;
    }
    case JS_TAG_STRING: put_string(JS_VALUE_GET_STRING(value)); break;
    case JS_TAG_STRING_ROPE: return put_converted(TagLatin1, value);
    case JS_TAG_SHORT_BIG_INT:
    case JS_TAG_BIG_INT: return put_converted(TagBigInt, value);
    case JS_TAG_EXCEPTION: return Threw;
    default: put(TagUndefined, 0);
    }
    return Written;
}

static int put_object(JSValueConst value, const Parent *parent) {
    Parent self = {opened(JS_VALUE_GET_OBJ(value)), parent, parent ? parent->depth + 1 : 1};
    JSClassID class = self.object->class_id;
    NEST(128);
    switch (class) {
    case JS_CLASS_OBJECT:
    case JS_CLASS_ARRAY: break;
    case JS_CLASS_NUMBER:
    case JS_CLASS_STRING: {
        JSValue inner = class == JS_CLASS_NUMBER ? JS_ToNumber(ctx, value) : JS_ToString(ctx, value);
        return JS_IsException(inner) ? Threw : put_value(inner, JS_ATOM_empty_string, parent);
    }
    case JS_CLASS_BOOLEAN:
    case JS_CLASS_BIG_INT: return put_primitive(self.object->u.object_data);
    case JS_CLASS_RAWJSON:
        put(TagRawJson, 0);
        return put_value(JS_GetProperty(ctx, value, JS_ATOM_rawJSON), JS_ATOM_empty_string, parent);
    case JS_CLASS_MAP:
    case JS_CLASS_SET:
    case JS_CLASS_PROMISE:
        put(TagOpaque, 0);
        put_key(rt->class_array[class].class_name);
        return Stopped;
    default:
        if (JS_IsFunction(ctx, value)) return put_primitive(JS_UNDEFINED);
    }
    for (; parent; parent = parent->outer)
        if (parent->object == self.object) return put(TagCycle, 0), Stopped;
    if (self.depth > VALUE_NESTING) return put(TagTooDeep, 0), Stopped;
    if (class == JS_CLASS_OBJECT) return put_properties(value, &self);
    int is_array = js_is_array(ctx, value);
    return is_array < 0 ? Threw : is_array ? put_elements(value, &self) : put_exotic_properties(value, &self);
}

// Takes over the value, and returns what its toJSON makes of it.
static JSValue apply_to_json(JSValue value, JSAtom key) {
    if (JS_IsObject(value) && JS_IsUndefined(peek_property(JS_VALUE_GET_OBJ(value), JS_ATOM_toJSON))) return value;
    JSValue method = JS_GetProperty(ctx, value, JS_ATOM_toJSON);
    if (!JS_IsException(method) && !JS_IsFunction(ctx, method)) return JS_FreeValue(ctx, method), value;
    JSValue name = JS_AtomToString(ctx, key);
    JSValue result = JS_IsException(method) ? method : JS_CallFree(ctx, method, value, 1, vc(&name));
    JS_FreeValue(ctx, name);
    JS_FreeValue(ctx, value);
    return result;
}

// Takes over the value, which may be an exception.
static int put_value(JSValue value, JSAtom key, const Parent *parent) {
    if (is_unopened(value) && !may_inherit_to_json()) return put_unopened(value), JS_FreeValue(ctx, value), Written;
    if (JS_IsObject(value) || JS_IsBigInt(value)) value = apply_to_json(value, key);
    int status = JS_IsObject(value) ? put_object(value, parent) : put_primitive(value);
    JS_FreeValue(ctx, value);
    return status;
}
