// The inner loop of `structuredClone`, whose rules are in clone.js.

static JSValue copy_properties(JSContext *, JSValueConst, int, JSValueConst *);

// As `clone(member, copies)`, which it calls for all but plain objects and arrays.
static JSValue clone_member(JSValueConst member, JSValueConst clone, JSValueConst copies) {
    JSObject *object = JS_IsObject(member) ? opened(JS_VALUE_GET_OBJ(member)) : NULL;
    bool is_array = object && object->class_id == JS_CLASS_ARRAY;
    if (!is_array && !(object && object->class_id == JS_CLASS_OBJECT &&
                       object->shape->proto == JS_VALUE_GET_OBJ(ctx->class_proto[JS_CLASS_OBJECT])))
        return JS_Call(ctx, clone, JS_UNDEFINED, 2, (JSValueConst[]){member, copies});
    NEST(128);
    if (js_check_stack_overflow(rt, 0)) return JS_ThrowStackOverflow(ctx);
    JSValue copy = js_map_get(ctx, copies, 1, &member, 0);
    if (!JS_IsUndefined(copy)) return copy;
    copy = is_array ? JS_NewArray(ctx) : JS_NewObject(ctx);
    if (is_array) JS_SetProperty(ctx, copy, JS_ATOM_length, object->prop[0].u.value);
    JS_FreeValue(ctx, js_map_set(ctx, copies, 2, (JSValueConst[]){member, copy}, 0));
    JSValue filled = copy_properties(ctx, JS_UNDEFINED, 4, (JSValueConst[]){member, copy, clone, copies});
    return JS_FreeValue(ctx, copy), filled;
}

// `copyProperties(value, copy, clone, copies)` in the prelude. It gives `copy` the value's own enumerable string
// keys, with clones of their members.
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
            JSValue cloned = clone_member(member, arguments[2], arguments[3]);
            JS_FreeValue(ctx, member);
            member = cloned;
        }
        status = JS_IsException(member) ? -1 : define_field(ctx, arguments[1], keys[i].atom, member, JS_PROP_C_W_E);
    }
    js_free_prop_enum(ctx, keys, key_count);
    return status < 0 ? JS_EXCEPTION : js_dup(arguments[1]);
}
