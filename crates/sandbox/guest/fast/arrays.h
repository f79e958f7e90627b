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

INLINE int JS_TryGetPropertyInt64(JSContext *realm, JSValueConst value, int64_t index, JSValue *element) {
    JSObject *array = JS_VALUE_GET_OBJ(value);
    if (JS_IsObject(value) && array->class_id == JS_CLASS_ARRAY && (uint64_t)index < array->u.array.count)
        return *element = js_dup(array->u.array.u.values[index]), true;
    return engine_JS_TryGetPropertyInt64(realm, value, index, element);
}

INLINE int js_array_cmp_generic(const void *left, const void *right, void *opaque) {
    struct array_sort_context *order = opaque;
    if (order->exception || !order->has_method) return engine_js_array_cmp_generic(left, right, opaque);
    JSValue pair[] = {((const ValueSlot *)left)->val, ((const ValueSlot *)right)->val};
    JSValue result = JS_CallInternal(ctx, order->method, JS_UNDEFINED, JS_UNDEFINED, 2, pair, JS_CALL_FLAG_COPY_ARGV);
    if (JS_VALUE_GET_TAG(result) == JS_TAG_INT) return JS_VALUE_GET_INT(result);
    double number;
    if (JS_IsException(result) || JS_ToFloat64Free(ctx, &number, result) < 0) return order->exception = true, 0;
    return (number > 0) - (number < 0);
}

__attribute__((always_inline)) int JS_DefinePropertyValueValue(JSContext *realm, JSValueConst target, JSValue key, JSValue value, int flags) {
    if ((flags & JS_PROP_C_W_E) == JS_PROP_C_W_E && can_append(target) && key == js_int32(JS_VALUE_GET_OBJ(target)->u.array.count))
        return append(JS_VALUE_GET_OBJ(target), value), true;
    return engine_JS_DefinePropertyValueValue(realm, target, key, value, flags);
}

int JS_SetPropertyInt64(JSContext *realm, JSValueConst target, int64_t index, JSValue value) {
    JSObject *array = JS_VALUE_GET_OBJ(target);
    if (!is_dense_array(target) || (uint64_t)index >= array->u.array.count) return engine_JS_SetPropertyInt64(realm, target, index, value);
    return set_value(realm, array->u.array.u.values + index, value), true;
}

JSValue JS_GetPropertyInt64(JSContext *realm, JSValueConst target, int64_t index) {
    JSObject *object = JS_VALUE_GET_OBJ(target);
    if (!JS_IsObject(target) || (uint64_t)index > JS_ATOM_MAX_INT) return engine_JS_GetPropertyInt64(realm, target, index);
    if (object->class_id == JS_CLASS_ARRAY && index < object->u.array.count) return js_dup(object->u.array.u.values[index]);
    JSValue value = peek_property(object, __JS_AtomFromUInt32(index));
    return JS_IsUninitialized(value) ? engine_JS_GetPropertyInt64(realm, target, index) : js_dup(value);
}

static int js_get_length64(JSContext *realm, int64_t *length, JSValueConst value) {
    JSValue own = is_dense_array(value) ? JS_VALUE_GET_OBJ(value)->prop[0].u.value : JS_UNDEFINED;
    if (JS_VALUE_GET_TAG(own) != JS_TAG_INT) return engine_js_get_length64(realm, length, value);
    return *length = JS_VALUE_GET_INT(own), 0;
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

// `iteration` is an iterator and its method. NULL unless they give an array's values.
INLINE JSArrayIteratorData *array_iteration(const JSValue *iteration) {
    JSObject *iterator = JS_VALUE_GET_OBJ(iteration[0]);
    if (!JS_IsObject(iteration[0]) || iterator->class_id != JS_CLASS_ARRAY_ITERATOR || !is_built_in(iteration[1], js_array_iterator_next)) return NULL;
    JSArrayIteratorData *state = iterator->u.array_iterator_data;
    return state->kind == JS_ITERATOR_KIND_VALUE && JS_IsObject(state->obj) && JS_VALUE_GET_OBJ(state->obj)->class_id == JS_CLASS_ARRAY ? state : NULL;
}

// JS_UNINITIALIZED for any other iteration, and at the end.
INLINE JSValue next_in_array(const JSValue *iteration) {
    JSArrayIteratorData *state = array_iteration(iteration);
    if (!state || state->idx >= JS_VALUE_GET_OBJ(state->obj)->u.array.count) return JS_UNINITIALIZED;
    return js_dup(JS_VALUE_GET_OBJ(state->obj)->u.array.u.values[state->idx++]);
}

// Puts an iteration in the place of the array below `top`, if nobody has changed how that goes.
static no_inline bool start_on_array(JSValue *top) {
    JSValue next = iterator_shape && is_dense_array(top[-1]) ? peek_property(iterator_shape->proto, JS_ATOM_next) : JS_UNINITIALIZED;
    if (JS_IsUninitialized(next) || peek_property(JS_VALUE_GET_OBJ(top[-1]), JS_ATOM_Symbol_iterator) != ctx->array_proto_values) return false;
    JSObject *iterator = make_object(iterator_shape, JS_CLASS_ARRAY_ITERATOR, iterator_shape->prop_size);
    *(iterator->u.array_iterator_data = take_block(sizeof(JSArrayIteratorData))) = (JSArrayIteratorData){top[-1], JS_ITERATOR_KIND_VALUE};
    return top[-1] = as_value(iterator), top[0] = js_dup(next), true;
}

static int js_for_of_start(JSContext *realm, JSValue *top, bool is_async) {
    return !is_async && start_on_array(top) ? 0 : engine_js_for_of_start(realm, top, is_async);
}

static int js_for_of_next(JSContext *realm, JSValue *top, int offset) {
    JSValue value = next_in_array(top + offset);
    if (JS_IsUninitialized(value)) return engine_js_for_of_next(realm, top, offset);
    return top[0] = value, top[1] = JS_FALSE, 0;
}
