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

int JS_HasProperty(JSContext *realm, JSValueConst value, JSAtom key) {
    JSObject *object = JS_IsObject(value) ? JS_VALUE_GET_OBJ(value) : NULL;
    for (; object && !object->is_exotic; object = object->shape->proto) {
        JSShapeProperty *found = find_own_property1(object, key);
        // The engine throws for a module's constant that has no value yet.
        if (found && (found->flags & JS_PROP_TMASK) == JS_PROP_VARREF) break;
        if (found) return true;
    }
    return object && engine_JS_HasProperty(realm, as_value(object), key);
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
