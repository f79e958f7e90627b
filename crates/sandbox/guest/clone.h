// The inner loop of `structuredClone`, whose rules are in clone.js.

// `copyProperties(value, copy, clone, copies)` in the prelude. It gives `copy` the value's own enumerable string
// keys, and calls `clone(member, copies)` for each member that is not simply itself.
static JSValue copy_properties(JSContext *realm, JSValueConst this, int count, JSValueConst *arguments) {
    JSObject *source = JS_VALUE_GET_OBJ(arguments[0]);
    JSPropertyEnum *keys;
    uint32_t key_count;
    if (JS_GetOwnPropertyNamesInternal(ctx, &keys, &key_count, source, JS_GPN_STRING_MASK | JS_GPN_ENUM_ONLY))
        return JS_EXCEPTION;
    int status = 0;
    for (uint32_t i = 0; i < key_count && status >= 0; i++) {
        // A getter may have deleted it.
        if ((status = JS_GetOwnPropertyInternal(ctx, NULL, source, keys[i].atom)) <= 0) continue;
        JSValue member = JS_GetProperty(ctx, arguments[0], keys[i].atom);
        if (JS_IsObject(member) || JS_IsSymbol(member)) {
            JSValue cloned = JS_Call(ctx, arguments[2], JS_UNDEFINED, 2, (JSValueConst[]){member, arguments[3]});
            JS_FreeValue(ctx, member);
            member = cloned;
        }
        status = JS_IsException(member) ? -1 : define_field(ctx, arguments[1], keys[i].atom, member, JS_PROP_C_W_E);
    }
    js_free_prop_enum(ctx, keys, key_count);
    return status < 0 ? JS_EXCEPTION : js_dup(arguments[1]);
}
