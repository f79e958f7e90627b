// Arrays without holes, and their iterators.

// Whether defining the element after its last needs nothing but room.
INLINE bool can_append(JSValueConst value) {
    JSObject *array = JS_VALUE_GET_OBJ(value);
    return is_dense_array(value) && array->extensible && JS_VALUE_GET_TAG(array->prop[0].u.value) == JS_TAG_INT &&
        get_shape_prop(array->shape)->flags & JS_PROP_WRITABLE;
}

// Whether assigning does the same, since no prototype can have an element.
INLINE bool can_push(JSValueConst value) {
    JSObject *array = JS_VALUE_GET_OBJ(value);
    return can_append(value) && array->shape->proto == prototype_of(JS_CLASS_ARRAY) && ctx->std_array_prototype;
}

INLINE void append(JSObject *array, JSValue value) {
    uint32_t count = array->u.array.count;
    if (unlikely(count == array->u.array.u1.size)) expand_fast_array(ctx, array, count < 2 ? count + 2 : count + 4);
    array->u.array.u.values[count] = value;
    array->u.array.count = count + 1;
    if (count >= JS_VALUE_GET_INT(array->prop[0].u.value)) array->prop[0].u.value = js_int32(count + 1);
}

int JS_DefinePropertyValueValue(JSContext *realm, JSValueConst target, JSValue key, JSValue value, int flags) {
    if ((flags & JS_PROP_C_W_E) == JS_PROP_C_W_E && can_append(target) && key == js_int32(JS_VALUE_GET_OBJ(target)->u.array.count))
        return append(JS_VALUE_GET_OBJ(target), value), true;
    return engine_JS_DefinePropertyValueValue(realm, target, key, value, flags);
}

static int js_get_length64(JSContext *realm, int64_t *length, JSValueConst value) {
    JSValue own = is_dense_array(value) ? JS_VALUE_GET_OBJ(value)->prop[0].u.value : JS_UNDEFINED;
    if (JS_VALUE_GET_TAG(own) != JS_TAG_INT) return engine_js_get_length64(realm, length, value);
    return *length = JS_VALUE_GET_INT(own), 0;
}

INLINE bool is_built_in(JSValueConst value, void *code) {
    JSObject *function = JS_VALUE_GET_OBJ(value);
    return JS_IsObject(value) && function->class_id == JS_CLASS_C_FUNCTION && function->u.cfunc.c_function.generic == code;
}

// Whether methods of the object would make their results with this class of the engine's.
static bool has_species(JSObject *object, JSValueConst class) {
    JSProperty *place;
    JSShapeProperty *found = find_own_property(&place, JS_VALUE_GET_OBJ(class), JS_ATOM_Symbol_species);
    return peek_property(object, JS_ATOM_constructor) == class && found && (found->flags & JS_PROP_TMASK) == JS_PROP_GETSET &&
        place->u.getset.getter && is_built_in(as_value(place->u.getset.getter), js_get_this);
}

static JSValue JS_ArraySpeciesCreate(JSContext *realm, JSValueConst model, JSValueConst length) {
    if (!is_dense_array(model) || length > js_int32(JS_VALUE_GET_OBJ(model)->u.array.count) ||
        !has_species(JS_VALUE_GET_OBJ(model), realm->array_ctor))
        return engine_JS_ArraySpeciesCreate(realm, model, length);
    JSValue array = JS_NewArray(realm);
    if (JS_VALUE_GET_INT(length) > 0) expand_fast_array(realm, JS_VALUE_GET_OBJ(array), JS_VALUE_GET_INT(length));
    JS_VALUE_GET_OBJ(array)->prop[0].u.value = length;
    return array;
}

// `iteration` is an iterator and its method. Gives JS_UNINITIALIZED for any but an array's next value, and at the end.
INLINE JSValue next_in_array(const JSValue *iteration) {
    JSObject *iterator = JS_VALUE_GET_OBJ(iteration[0]);
    if (!JS_IsObject(iteration[0]) || iterator->class_id != JS_CLASS_ARRAY_ITERATOR || !is_built_in(iteration[1], js_array_iterator_next))
        return JS_UNINITIALIZED;
    JSArrayIteratorData *state = iterator->u.array_iterator_data;
    JSObject *array = JS_VALUE_GET_OBJ(state->obj);
    if (state->kind != JS_ITERATOR_KIND_VALUE || !JS_IsObject(state->obj) || array->class_id != JS_CLASS_ARRAY ||
        state->idx >= array->u.array.count)
        return JS_UNINITIALIZED;
    return js_dup(array->u.array.u.values[state->idx++]);
}

static int js_for_of_next(JSContext *realm, JSValue *top, int offset) {
    JSValue value = next_in_array(top + offset);
    if (JS_IsUninitialized(value)) return engine_js_for_of_next(realm, top, offset);
    return top[0] = value, top[1] = JS_FALSE, 0;
}
