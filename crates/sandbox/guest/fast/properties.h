// Finding properties and elements.

INLINE bool is_plain(const JSShapeProperty *key) { return !(key->flags & JS_PROP_TMASK); }

INLINE bool is_dense_array(JSValueConst value) {
    return JS_IsObject(value) && JS_VALUE_GET_OBJ(value)->class_id == JS_CLASS_ARRAY && JS_VALUE_GET_OBJ(value)->fast_array;
}

// Gives the value without counting it, or JS_UNINITIALIZED if finding it takes more than looking.
INLINE JSValue peek_property(JSObject *object, JSAtom key) {
    for (; object; object = object->shape->proto) {
        JSProperty *place;
        JSShapeProperty *found = find_own_property(&place, object, key);
        if (found) return is_plain(found) ? place->u.value : JS_UNINITIALIZED;
        if (object->is_exotic && (object->class_id != JS_CLASS_ARRAY || __JS_AtomIsTaggedInt(key))) return JS_UNINITIALIZED;
    }
    return JS_UNDEFINED;
}

INLINE JSObject *prototype_of(JSClassID class) { return JS_VALUE_GET_OBJ(ctx->class_proto[class]); }

INLINE bool is_built_in(JSValueConst value, void *code) {
    JSObject *function = JS_VALUE_GET_OBJ(value);
    return JS_IsObject(value) && function->class_id == JS_CLASS_C_FUNCTION && function->u.cfunc.c_function.generic == code;
}

// `instanceof`, or JS_UNINITIALIZED if that takes more than looking. Functions' own `Symbol.hasInstance` is fixed.
INLINE JSValue peek_instance(JSValueConst value, JSValueConst class) {
    JSObject *function = JS_VALUE_GET_OBJ(class);
    if (!JS_IsObject(class) || (function->class_id != JS_CLASS_BYTECODE_FUNCTION && function->class_id != JS_CLASS_C_FUNCTION) ||
        as_value(function->shape->proto) != ctx->function_proto || find_own_property1(function, JS_ATOM_Symbol_hasInstance))
        return JS_UNINITIALIZED;
    if (!JS_IsObject(value)) return JS_FALSE;
    JSValue prototype = peek_property(function, JS_ATOM_prototype);
    if (!JS_IsObject(prototype)) return JS_UNINITIALIZED;
    for (JSObject *object = JS_VALUE_GET_OBJ(value); object->class_id != JS_CLASS_PROXY;) {
        object = object->shape->proto;
        if (!object || object == JS_VALUE_GET_OBJ(prototype)) return js_bool(object != NULL);
    }
    return JS_UNINITIALIZED;
}

int JS_IsInstanceOf(JSContext *realm, JSValueConst value, JSValueConst class) {
    JSValue outcome = peek_instance(value, class);
    return JS_IsUninitialized(outcome) ? engine_JS_IsInstanceOf(realm, value, class) : outcome == JS_TRUE;
}

INLINE JSValue JS_GetGlobalVar(JSContext *realm, JSAtom name, bool throws) {
    JSProperty *place;
    JSShapeProperty *found = has_lexical_globals ? NULL : find_own_property(&place, JS_VALUE_GET_OBJ(realm->global_obj), name);
    return found && is_plain(found) ? js_dup(place->u.value) : engine_JS_GetGlobalVar(realm, name, throws);
}

// For the interpreter: a variable's field, in one step and without counting the variable.
static inline bool read_own_field(JSValueConst target, JSAtom key, JSValue *value) {
    JSProperty *place;
    JSShapeProperty *found = JS_IsObject(target) ? find_own_property(&place, JS_VALUE_GET_OBJ(target), key) : NULL;
    return found && is_plain(found) && (*value = js_dup(place->u.value), true);
}

int JS_HasProperty(JSContext *realm, JSValueConst value, JSAtom key) {
    JSObject *object = JS_IsObject(value) ? JS_VALUE_GET_OBJ(value) : NULL;
    for (; object && !object->is_exotic; object = object->shape->proto) {
        JSShapeProperty *found = find_own_property1(object, key);
        // The engine throws for a module's constant that has no value yet.
        if (found && (found->flags & JS_PROP_TMASK) == JS_PROP_VARREF) break;
        if (found) return true;
    }
    return object ? engine_JS_HasProperty(realm, as_value(object), key) : false;
}

// The atom that a value is already, without counting it, or JS_ATOM_NULL.
INLINE JSAtom peek_atom(JSValueConst value) {
    bool is_atom = JS_VALUE_GET_TAG(value) == JS_TAG_SYMBOL ||
        (JS_VALUE_GET_TAG(value) == JS_TAG_STRING && JS_VALUE_GET_STRING(value)->atom_type == JS_ATOM_TYPE_STRING);
    return is_atom ? js_get_atom_index(rt, JS_VALUE_GET_PTR(value)) : JS_ATOM_NULL;
}

JSAtom JS_ValueToAtom(JSContext *realm, JSValueConst value) {
    JSAtom atom = peek_atom(value);
    return atom ? JS_DupAtom(realm, atom) : engine_JS_ValueToAtom(realm, value);
}

// As JS_DefinePropertyValue, for a writable, enumerable and configurable property.
static int define_field(JSContext *realm, JSValueConst target, JSAtom key, JSValue value, int flags) {
    JSObject *object = JS_VALUE_GET_OBJ(target);
    if (!JS_IsObject(target) || object->class_id != JS_CLASS_OBJECT || !object->extensible || find_own_property1(object, key))
        return JS_DefinePropertyValue(realm, target, key, value, flags);
    JSProperty *property = add_property(realm, object, key, JS_PROP_C_W_E);
    if (!property) return release(value), -1;
    property->u.value = value;
    return true;
}

static inline bool find_string_method(JSAtom key, JSValue *method) {
    JSProperty *place;
    JSShapeProperty *found = find_own_property(&place, prototype_of(JS_CLASS_STRING), key);
    // The prototype has a length, and may have elements, but a string has its own.
    if (!found || !is_plain(found) || key == JS_ATOM_length || __JS_AtomIsTaggedInt(key)) return false;
    return *method = js_dup(place->u.value), true;
}
