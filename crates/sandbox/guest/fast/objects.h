// Making, growing and freeing objects.

// The engine drops the shapes that an object passes through as it gets its keys, so every literal builds them
// again. Keeping them pays only in a run that makes many objects, and each is kept until the reset.
#define SHAPES_BUILT_UNKEPT 64
#define SHAPES_KEPT 2048
#define KEPT_SHAPE_KEYS 16
#define KEPT_KEY_LENGTH 64
#define LITERAL_KEYS 8
// Freeing recurses this deep, and leaves the rest to the engine's queue.
#define FREED_AT_ONCE 6

// Stays 0 until the module is loaded.
static int shapes_to_build;
// Those of `{}`, of an array's iterator, of a function and of a function with a prototype. NULL until the engine is set up.
static JSShape *empty_shape, *iterator_shape, *function_shapes[2];

// A shape holds its prototype, so only those are kept whose prototype is older than the run.
static void mark_loaded_objects(void) {
    struct list_head *link;
    list_for_each(link, &rt->gc_obj_list) {
        JSObject *object = (JSObject *)link;
        if (JS_GC_TYPE(link) == JS_GC_OBJ_TYPE_JS_OBJECT && !object->is_from_load) object->is_from_load = true;
    }
}

static void start_keeping_shapes(void) { mark_loaded_objects(), shapes_to_build = SHAPES_BUILT_UNKEPT + SHAPES_KEPT; }

// A shape that is shared never changes, so one that is kept can be known by its address.
static void keep_for_good(JSShape *shape) { js_dup_shape(shape)->is_kept = true; }

// A shape holds its keys too. A long one takes memory, and a symbol can hold any amount through a WeakMap.
static bool is_light(JSAtom key) {
    return __JS_AtomIsTaggedInt(key) || __JS_AtomIsConst(key) ||
        (rt->atom_array[key]->len <= KEPT_KEY_LENGTH && JS_AtomGetKind(ctx, key) != JS_ATOM_KIND_SYMBOL);
}

static void keep_shape(JSShape *shape) {
    if (shape->is_kept || shapes_to_build == 0 || !shape->is_hashed || shape->prop_count > KEPT_SHAPE_KEYS) return;
    if (shape->proto && !shape->proto->is_from_load) return;
    for (int i = 0; i < shape->prop_count; i++)
        if (!is_light(get_shape_prop(shape)[i].atom)) return;
    if (--shapes_to_build < SHAPES_KEPT) keep_for_good(shape);
}

static JSShape *js_new_shape(JSContext *realm, JSObject *prototype) {
    JSShape *shape = engine_js_new_shape(realm, prototype);
    if (shape) keep_shape(shape);
    return shape;
}

// For a shape that has room, and is not hashed.
INLINE void append_key(JSShape *shape, JSAtom key, int flags) {
    uint32_t *bucket = prop_hash_end(shape) - hash_atom(key, shape->prop_hash_mask, 0) - 1;
    get_shape_prop(shape)[shape->prop_count] = (JSShapeProperty){.hash_next = *bucket, .flags = flags, .atom = JS_DupAtom(ctx, key)};
    *bucket = ++shape->prop_count;
}

static JSProperty *add_property(JSContext *realm, JSObject *object, JSAtom key, int flags) {
    JSShape *shape = opened(object)->shape, *next = shape->successor;
    if (!shape->is_hashed && shape->prop_count < shape->prop_size && !object->is_prototype)
        return append_key(shape, key, flags), &object->prop[shape->prop_count - 1];
    if (next && !object->is_prototype) {
        JSShapeProperty last = get_shape_prop(next)[shape->prop_count];
        if (last.atom == key && last.flags == flags) {
            if (next->prop_size != shape->prop_size)
                object->prop = js_realloc_rt(rt, object->prop, next->prop_size * sizeof(JSProperty));
            JS_REF_COUNT(shape)--;
            object->shape = js_dup_shape(next);
            return &object->prop[shape->prop_count];
        }
    }
    bool is_kept = shape->is_kept;
    JSProperty *place = engine_add_property(realm, object, key, flags);
    if (!place) return NULL;
    keep_shape(object->shape);
    if (is_kept && object->shape->is_kept && object->shape->prop_count <= KEPT_SHAPE_KEYS) shape->successor = object->shape;
    return place;
}

// Its properties and its class's own fields are left to the caller.
INLINE JSObject *make_object(JSShape *shape, JSClassID class, int places) {
    if (unlikely(rt->malloc_state.malloc_size > rt->malloc_gc_threshold)) js_trigger_gc(rt, 0);
    JSProperty *properties = take_block(places * sizeof(JSProperty));
    JSObject *object = take_block(sizeof *object);
    struct list_head *all = &rt->gc_obj_list, *last = all->prev;
    bool is_array = class == JS_CLASS_ARRAY;
    *object = (JSObject){.header.link = {.prev = last, .next = all}, .extensible = true, .is_exotic = is_array,
                         .fast_array = is_array, .class_id = class, .shape = shape, .prop = properties};
    JS_REF_COUNT(object) = 1, JS_GC_MARK(object) = 0, JS_GC_TYPE(object) = JS_GC_OBJ_TYPE_JS_OBJECT;
    last->next = all->prev = &object->header.link;
    js_dup_shape(shape);
    return object;
}

INLINE JSValue as_value(JSObject *object) { return JS_MKPTR(JS_TAG_OBJECT, object); }

JSValue JS_NewObject(JSContext *realm) {
    return empty_shape ? as_value(make_object(empty_shape, JS_CLASS_OBJECT, empty_shape->prop_size)) : engine_JS_NewObject(realm);
}

// Each of a run's first literals gets a shape of its own, which is never searched for, and seldom has to grow.
static JSValue new_literal(void) {
    if (shapes_to_build < SHAPES_KEPT + LITERAL_KEYS) return JS_NewObject(ctx);
    shapes_to_build -= LITERAL_KEYS / 2;
    JSShape *shape = js_new_shape_nohash(ctx, empty_shape->proto, 2 * LITERAL_KEYS, LITERAL_KEYS);
    JSObject *object = make_object(shape, JS_CLASS_OBJECT, LITERAL_KEYS);
    JS_REF_COUNT(shape)--;
    return as_value(object);
}

// It takes the values over.
JSValue JS_NewArrayFrom(JSContext *realm, int count, const JSValue *values) {
    JSObject *array = make_object(realm->array_shape, JS_CLASS_ARRAY, realm->array_shape->prop_size);
    array->prop[0].u.value = js_int32(count);
    if (count > 0) {
        array->u.array.u1.size = array->u.array.count = count;
        array->u.array.u.values = memcpy(take_block(count * sizeof *values), values, count * sizeof *values);
    }
    return as_value(array);
}

JSValue JS_NewArray(JSContext *realm) { return JS_NewArrayFrom(realm, 0, NULL); }

static JSValue js_closure(JSContext *realm, JSValue code, JSVarRef **outer, JSStackFrame *frame) {
    JSFunctionBytecode *function = JS_VALUE_GET_PTR(code);
    JSShape *shape = function_shapes[function->has_prototype];
    if (!shape || function->func_kind != JS_FUNC_NORMAL) return engine_js_closure(realm, code, outer, frame);
    JSObject *closure = make_object(shape, JS_CLASS_BYTECODE_FUNCTION, shape->prop_size);
    closure->prop[0].u.value = js_int32(function->defined_arg_count);
    closure->prop[1].u.value = JS_AtomToString(realm, function->func_name ?: JS_ATOM_empty_string);
    if ((closure->is_constructor = function->has_prototype)) {
        closure->prop[2].u.init.realm_and_id = (uintptr_t)JS_DupContext(realm) | JS_AUTOINIT_ID_PROTOTYPE;
        closure->prop[2].u.init.opaque = NULL;
    }
    return js_closure2(realm, as_value(closure), function, outer, frame);
}

// `samples` are an empty object, an iterator, an arrow function and a plain function, which the engine has made in its own way.
static void learn_shapes(JSValueConst samples) {
    JSShape **shapes[] = {&empty_shape, &iterator_shape, &function_shapes[false], &function_shapes[true]};
    for (size_t i = 0; i < countof(shapes); i++)
        keep_for_good(*shapes[i] = JS_VALUE_GET_OBJ(JS_GetPropertyUint32(ctx, samples, i))->shape);
}

static int JS_DefineObjectName(JSContext *realm, JSValue value, JSAtom name, int flags) {
    JSObject *function = JS_VALUE_GET_OBJ(value);
    bool is_new = JS_IsObject(value) && (function->shape == function_shapes[false] || function->shape == function_shapes[true]);
    if (!is_new || !name || flags != JS_PROP_CONFIGURABLE || function->prop[1].u.value != JS_MKPTR(JS_TAG_STRING, rt->atom_array[JS_ATOM_empty_string]))
        return engine_JS_DefineObjectName(realm, value, name, flags);
    return set_value(realm, &function->prop[1].u.value, JS_AtomToString(realm, name)), 0;
}

static void free_held(JSValue value, int depth);

INLINE void release_at(JSValue value, int depth) {
    if (JS_VALUE_HAS_REF_COUNT(value) && --JS_REF_COUNT(JS_VALUE_GET_PTR(value)) <= 0) free_held(value, depth);
}

INLINE void release(JSValue value) { release_at(value, 0); }

// Plain strings, objects, arrays and their iterators skip the engine's queue and finalizers.
static no_inline void free_held(JSValue value, int depth) {
    if (JS_VALUE_GET_TAG(value) == JS_TAG_STRING) {
        JSString *string = JS_VALUE_GET_STRING(value);
        if (!string->atom_type && string->kind == JS_STRING_KIND_NORMAL) return give_block(string);
    }
    JSObject *object = JS_VALUE_GET_OBJ(value);
    if (!JS_IsObject(value) || object->first_weak_ref || rt->gc_phase != JS_GC_PHASE_NONE || depth == FREED_AT_ONCE || JS_REF_COUNT(object->shape) == 1 ||
        (object->class_id != JS_CLASS_OBJECT && object->class_id != JS_CLASS_ARRAY && object->class_id != JS_CLASS_ARRAY_ITERATOR))
        return engine_js_free_value_rt(rt, value);
    JSShape *shape = object->shape;
    JSShapeProperty *keys = get_shape_prop(shape);
    for (int i = 0, count = shape->prop_count; i < count; i++) {
        if (likely(!(keys[i].flags & JS_PROP_TMASK))) release_at(object->prop[i].u.value, depth + 1);
        else free_property(rt, &object->prop[i], keys[i].flags);
    }
    if (object->class_id == JS_CLASS_ARRAY) {
        JSValue *values = object->u.array.u.values;
        for (uint32_t i = 0, count = object->u.array.count; i < count; i++) release_at(values[i], depth + 1);
        give_block(values);
    } else if (object->class_id == JS_CLASS_ARRAY_ITERATOR && object->u.array_iterator_data) {
        release_at(object->u.array_iterator_data->obj, depth + 1);
        give_block(object->u.array_iterator_data);
    }
    struct list_head link = object->header.link;
    link.prev->next = link.next, link.next->prev = link.prev;
    give_block(object->prop);
    give_block(object);
    js_free_shape(rt, shape);
}

static void js_free_value_rt(JSRuntime *runtime, JSValue value) { free_held(value, 0); }
