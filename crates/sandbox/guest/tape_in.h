// Builds an engine value from a tape that the host wrote. `Tag` in abi.rs gives the format.

// This many keys or values need no memory but the stack.
#define FEW 16

typedef uint32_t Word __attribute__((aligned(1), may_alias));
typedef double Double __attribute__((aligned(1), may_alias));

// Of an array that no program has had.
static inline JSValue *elements_of(JSValueConst array) { return JS_VALUE_GET_OBJ(array)->u.array.u.values; }

static inline uint32_t take_word(const uint8_t **at) {
    *at += 4;
    return *(const Word *)(*at - 4);
}

INLINE JSValue take_string(const uint8_t **at, uint8_t tag) {
    uint32_t length = take_word(at);
    const char *text = (const char *)*at;
    *at += length;
    return tag == TagUtf8 ? JS_NewStringLen(ctx, text, length) : js_new_string8_len(ctx, text, length);
}

INLINE bool is_same_text(const void *left, const void *right, uint32_t length) {
    if (length - 1 >= sizeof(Long)) return memcmp(left, right, length) == 0;
    return (*(const Long *)left ^ *(const Long *)right) << (64 - 8 * length) == 0;
}

INLINE JSAtom take_key(const uint8_t **at, int *flags) {
    *flags = *(*at)++ ? JS_PROP_C_W_E | JS_PROP_AUTOINIT : JS_PROP_C_W_E;
    uint8_t tag = *(*at)++;
    const char *text = (const char *)*at + 4;
    // The search by bytes would confuse UTF-8 with Latin-1, and an index is no atom of the table.
    if (unlikely(tag == TagUtf8 || is_digit(*text))) return JS_NewAtomStr(ctx, JS_VALUE_GET_STRING(take_string(at, tag)));
    uint32_t length = take_word(at), hash = hash_string8(rt, *at, length, JS_ATOM_TYPE_STRING) & JS_ATOM_HASH_MASK;
    *at += length;
    for (JSAtom atom = rt->atom_hash[hash & (rt->atom_hash_size - 1)]; atom; atom = rt->atom_array[atom]->hash_next) {
        JSString *name = rt->atom_array[atom];
        if (name->hash == hash && name->atom_type == JS_ATOM_TYPE_STRING && name->len == length && !name->is_wide_char &&
            is_same_text(name + 1, text, length))
            return JS_DupAtom(ctx, atom);
    }
    JSString *name = copy_string(text, length);
    name->hash = hash;
    return __JS_NewAtom(rt, name, JS_ATOM_TYPE_STRING);
}

typedef struct { JSAtom atom; int flags; } Key;

INLINE JSShape *find_shape(JSObject *prototype, const Key *keys, uint32_t count, uint32_t hash) {
    JSShape *shape = rt->shape_hash[get_shape_hash(hash, rt->shape_hash_bits)];
    for (; shape; shape = shape->shape_hash_next) {
        if (shape->hash != hash || shape->proto != prototype || shape->prop_count != count) continue;
        const JSShapeProperty *found = get_shape_prop(shape);
        uint32_t same = 0;
        while (same < count && found[same].atom == keys[same].atom && found[same].flags == keys[same].flags) same++;
        if (same == count) return js_dup_shape(shape);
    }
    return NULL;
}

// Makes the layout for objects with these keys in one step, where the engine would take one a key.
INLINE JSShape *make_shape(JSObject *prototype, const Key *keys, uint32_t count, uint32_t hash) {
    uint32_t size = max_int(count, JS_PROP_INITIAL_SIZE);
    if (2 * (rt->shape_hash_count + 1) > rt->shape_hash_size) resize_shape_hash(rt, rt->shape_hash_bits + 1);
    JSShape *shape = js_new_shape_nohash(ctx, prototype, (size <= 256 ? 2 : 1) << (32 - clz32(size - 1)), size);
    for (uint32_t i = 0; i < count; i++) append_key(shape, keys[i].atom, keys[i].flags);
    // Only a hashed shape may be shared.
    shape->hash = hash;
    shape->is_hashed = true;
    js_shape_hash_link(rt, shape);
    return shape;
}

// Documents of one kind must share a shape: equal shapes lie in one chain, which freeing each would search.
// Returns the place after the keys.
static no_inline const uint8_t *take_shape(const uint8_t *from, JSShape **taken) {
    const uint8_t **at = &from;
    JSObject *prototype = JS_VALUE_GET_OBJ(ctx->class_proto[JS_CLASS_OBJECT]);
    uint32_t count = take_word(at), hash = shape_initial_hash(prototype);
    Key few[FEW], *keys = count <= FEW ? few : js_malloc(ctx, count * sizeof(Key));
    for (uint32_t i = 0; i < count; i++) {
        keys[i].atom = take_key(at, &keys[i].flags);
        hash = shape_hash(rt, hash, keys[i].atom, keys[i].flags);
    }
    JSShape *shape = find_shape(prototype, keys, count, hash);
    if (!shape) shape = make_shape(prototype, keys, count, hash);
    for (uint32_t i = 0; i < count; i++) JS_FreeAtom(ctx, keys[i].atom);
    if (keys != few) js_free(ctx, keys);
    return *taken = shape, from;
}

INLINE JSValue take_loose_object(const uint8_t **at, uint32_t count, const JSProperty *values) {
    JSValue value = JS_NewObject(ctx);
    JSObject *object = JS_VALUE_GET_OBJ(value);
    for (uint32_t i = 0; i < count; i++) {
        int flags;
        JSAtom key = take_key(at, &flags);
        JSProperty *place;
        JSShapeProperty *earlier = find_own_property(&place, object, key);
        if (earlier) {
            js_shape_prepare_update(ctx, object, &earlier);
            free_property(rt, place, earlier->flags);
            earlier->flags = flags;
        } else {
            place = add_property(ctx, object, key, flags);
        }
        *place = values[i];
        JS_FreeAtom(ctx, key);
    }
    return value;
}

// Each part of a tape starts with the most values that it holds at once. `last` gets the tag that ends it.
// It never throws: running out of memory, or an integer with too many digits, ends the run.
static JSValue read_tape(const uint8_t *at, uint8_t *last) {
    static JSShape *shapes[SHAPE_SLOTS];
    static_assert(SHAPE_SLOTS <= 64 && sizeof(JSProperty) == sizeof(JSValue), "");
    uint64_t used_slots = 0;
    uint32_t most = take_word(&at);
    JSValue few[FEW], *stack = most <= FEW ? few : js_malloc(ctx, most * sizeof(JSValue)), *top = stack;
    for (;;) {
        uint8_t tag = *at++;
        JSValue value;
        switch (tag) {
        case TagUndefined: value = JS_UNDEFINED; break;
        case TagNull: value = JS_NULL; break;
        case TagFalse: value = JS_FALSE; break;
        case TagTrue: value = JS_TRUE; break;
        case TagInt: value = js_int32(take_word(&at)); break;
        case TagFloat:
            value = js_number(*(const Double *)at);
            at += 8;
            break;
        case TagSpelt: {
            uint32_t length = take_word(&at);
            value = spelt_number(*(const Double *)(at + length), at, length);
            at += length + 8;
            break;
        }
        case TagLatin1:
        case TagUtf8: value = take_string(&at, tag); break;
        case TagBigInt: value = checked(JS_StringToBigInt(ctx, take_string(&at, TagLatin1))); break;
        case TagView: {
            JSProperty view = {.u.init = {(uintptr_t)JS_DupContext(ctx) | JS_AUTOINIT_ID_BYTECODE}};
            view.u.init.opaque = (void *)(uintptr_t)(take_word(&at) | VIEW_BIT);
            value = view.u.value;
            break;
        }
        case TagElement: value = make_unopened(take_word(&at)); break;
        case TagArray: {
            uint32_t count = take_word(&at);
            value = JS_NewArrayFrom(ctx, count, top -= count);
            break;
        }
        case TagKeys: {
            uint8_t slot = *at++;
            if (used_slots >> slot & 1) js_free_shape(rt, shapes[slot]);
            used_slots |= 1ull << slot;
            at = take_shape(at, &shapes[slot]);
            continue;
        }
        case TagObject: {
            JSShape *shape = shapes[*at++];
            JSObject *object = make_object(shape, JS_CLASS_OBJECT, shape->prop_size);
            for (uint32_t i = shape->prop_count; i > 0; i--) object->prop[i - 1].u.value = *--top;
            value = as_value(object);
            break;
        }
        case TagLooseObject: {
            uint32_t count = take_word(&at);
            value = take_loose_object(&at, count, (JSProperty *)(top -= count));
            break;
        }
        case TagMore: {
            at = next_part();
            uint32_t needed = take_word(&at), held = top - stack;
            if (needed <= most || needed <= FEW) continue;
            JSValue *larger = js_malloc(ctx, (most = needed + needed / 2) * sizeof(JSValue));
            memcpy(larger, stack, held * sizeof(JSValue));
            if (stack != few) js_free(ctx, stack);
            top = (stack = larger) + held;
            continue;
        }
        default:
            *last = tag;
            value = top[-1];
            if (stack != few) js_free(ctx, stack);
            for (; used_slots; used_slots &= used_slots - 1) js_free_shape(rt, shapes[ctz64(used_slots)]);
            return value;
        }
        *top++ = value;
    }
}
