// Tests and conversions that the interpreter would call a function for.

// An object, a boolean, `null` or `undefined`.
INLINE bool has_one_form(JSValue value) { return (uint32_t)JS_VALUE_GET_TAG(value) + 1 <= JS_TAG_UNDEFINED + 1 && JS_VALUE_GET_TAG(value) != JS_TAG_INT; }

INLINE bool is_name(JSValue value) {
    return JS_VALUE_GET_TAG(value) == JS_TAG_STRING && JS_VALUE_GET_STRING(value)->atom_type == JS_ATOM_TYPE_STRING;
}

// Whether the two are identical only if their bits are.
INLINE bool compare_by_bits(JSValue left, JSValue right) {
    return has_one_form(right) || (left == right ? JS_VALUE_HAS_REF_COUNT(left) : is_name(right) && is_name(left));
}

INLINE int js_strict_eq_slow(JSContext *realm, JSValue *top, bool is_negated) {
    JSValue left = top[-2], right = top[-1];
    if (!compare_by_bits(left, right)) return engine_js_strict_eq_slow(realm, top, is_negated);
    return release(left), release(right), top[-2] = js_bool((left == right) != is_negated), 0;
}

static inline int JS_ToBoolFree(JSContext *realm, JSValue value) {
    if (JS_IsObject(value) && JS_REF_COUNT(JS_VALUE_GET_OBJ(value)) > 1) return JS_REF_COUNT(JS_VALUE_GET_OBJ(value))--, true;
    return (uint32_t)JS_VALUE_GET_TAG(value) <= JS_TAG_UNDEFINED ? JS_VALUE_GET_INT(value) != 0 : engine_JS_ToBoolFree(realm, value);
}

INLINE JSValue __JS_AtomToValue(JSContext *realm, JSAtom atom, bool as_string) {
    if (__JS_AtomIsTaggedInt(atom) || rt->atom_array[atom]->atom_type != JS_ATOM_TYPE_STRING) return engine___JS_AtomToValue(realm, atom, as_string);
    return js_dup(JS_MKPTR(JS_TAG_STRING, rt->atom_array[atom]));
}
