// Builds an engine value from a tape that the host wrote. `Tag` in abi.rs gives the format.

typedef uint32_t Word __attribute__((aligned(1), may_alias));
typedef double Double __attribute__((aligned(1), may_alias));

static inline uint32_t take_word(const uint8_t **at) {
    *at += 4;
    return *(const Word *)(*at - 4);
}

static inline JSValue take_string(const uint8_t **at, uint8_t tag) {
    uint32_t length = take_word(at);
    const char *text = (const char *)*at;
    *at += length;
    return tag == TagUtf8 ? JS_NewStringLen(ctx, text, length) : js_new_string8_len(ctx, text, length);
}

// Not JS_NewAtomLen, which confuses UTF-8 with Latin-1 keys of the same bytes.
static JSAtom take_key(const uint8_t **at, int *flags) {
    *flags = *(*at)++ ? JS_PROP_C_W_E | JS_PROP_AUTOINIT : JS_PROP_C_W_E;
    uint8_t tag = *(*at)++;
    return JS_NewAtomStr(ctx, JS_VALUE_GET_STRING(take_string(at, tag)));
}

// Makes the layout for objects with these keys in one step, where the engine would take one a key.
static JSShape *take_shape(const uint8_t **at) {
    uint32_t count = take_word(at), size = max_int(count, JS_PROP_INITIAL_HASH_SIZE);
    JSObject *prototype = JS_VALUE_GET_OBJ(ctx->class_proto[JS_CLASS_OBJECT]);
    JSShape *shape = js_new_shape2(ctx, prototype, 1 << (32 - clz32(size - 1)), size);
    js_shape_hash_unlink(rt, shape);
    shape->is_hashed = false;
    for (uint32_t i = 0; i < count; i++) {
        int flags;
        JSAtom key = take_key(at, &flags);
        add_shape_property(ctx, &shape, NULL, key, flags);
        shape->hash = shape_hash(rt, shape->hash, key, flags);
        JS_FreeAtom(ctx, key);
    }
    // Only a hashed shape may be shared.
    shape->is_hashed = true;
    js_shape_hash_link(rt, shape);
    return shape;
}

static JSValue take_loose_object(const uint8_t **at, uint32_t count, const JSProperty *values) {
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

// A tape starts with the most values that it holds at once. `last` gets the tag that ends it.
// It never throws: running out of memory, or an integer with too many digits, ends the run.
static JSValue read_tape(const uint8_t *at, uint8_t *last) {
    static JSShape *shapes[SHAPE_SLOTS];
    static_assert(SHAPE_SLOTS <= 64 && sizeof(JSProperty) == sizeof(JSValue), "");
    uint64_t used_slots = 0;
    JSValue *stack = js_malloc(ctx, take_word(&at) * sizeof(JSValue)), *top = stack;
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
        case TagLatin1:
        case TagUtf8: value = take_string(&at, tag); break;
        case TagBigInt: value = checked(JS_StringToBigInt(ctx, take_string(&at, TagLatin1))); break;
        case TagView: {
            JSProperty view = {.u.init = {(uintptr_t)JS_DupContext(ctx) | JS_AUTOINIT_ID_BYTECODE}};
            view.u.init.opaque = (void *)(uintptr_t)(take_word(&at) | VIEW_BIT);
            value = view.u.value;
            break;
        }
        case TagArray: {
            uint32_t count = take_word(&at);
            value = JS_NewArrayFrom(ctx, count, top -= count);
            break;
        }
        case TagKeys: {
            uint8_t slot = *at++;
            if (used_slots >> slot & 1) js_free_shape(rt, shapes[slot]);
            used_slots |= 1ull << slot;
            shapes[slot] = take_shape(&at);
            continue;
        }
        case TagObject: {
            JSShape *shape = shapes[*at++];
            top -= shape->prop_count;
            value = JS_NewObjectFromShape(ctx, js_dup_shape(shape), JS_CLASS_OBJECT, (JSProperty *)top);
            break;
        }
        case TagLooseObject: {
            uint32_t count = take_word(&at);
            value = take_loose_object(&at, count, (JSProperty *)(top -= count));
            break;
        }
        default:
            *last = tag;
            value = top[-1];
            js_free(ctx, stack);
            for (; used_slots; used_slots &= used_slots - 1) js_free_shape(rt, shapes[ctz64(used_slots)]);
            return value;
        }
        *top++ = value;
    }
}
