// Calls of built-ins.

// The language's ToUint32, for the numbers that need no more than a cast.
INLINE bool low_bits(JSValueConst number, uint32_t *bits) {
    if (JS_VALUE_GET_TAG(number) == JS_TAG_INT) return *bits = JS_VALUE_GET_INT(number), true;
    if (!JS_TAG_IS_FLOAT64(JS_VALUE_GET_TAG(number)) || !(fabs(JS_VALUE_GET_FLOAT64(number)) < 0x1p63)) return false;
    return *bits = (int64_t)JS_VALUE_GET_FLOAT64(number), true;
}

// Those that loops call for each item. In their common cases they cannot fail, and so need no frame.
enum { Framed, Imul, CharCodeAt, Push, Min, Max, IsArray, IsInteger, Floor, FRAMELESS_COUNT };

static JSAtom frameless_names[FRAMELESS_COUNT];

static void mark_frameless(JSValueConst functions) {
    for (int kind = Imul; kind < FRAMELESS_COUNT; kind++) {
        JSValue function = JS_GetPropertyUint32(ctx, functions, kind - Imul);
        JS_VALUE_GET_OBJ(function)->frameless = kind;
        frameless_names[kind] = JS_ValueToAtom(ctx, JS_GetProperty(ctx, function, JS_ATOM_name));
    }
}
#define FRAMELESS "[Math.imul, ''.charCodeAt, [].push, Math.min, Math.max, Array.isArray, Number.isInteger, Math.floor]"

// JS_UNINITIALIZED if it is no common case.
INLINE JSValue call_frameless(int kind, JSValueConst this, int count, JSValueConst *arguments) {
    if (count == 0) return JS_UNINITIALIZED;
    JSValue first = arguments[0];
    bool is_int = JS_VALUE_GET_TAG(first) == JS_TAG_INT;
    uint32_t a, b;
    switch (kind) {
    case Imul:
        if (count == 2 && low_bits(first, &a) && low_bits(arguments[1], &b)) return js_int32(a * b);
        break;
    case CharCodeAt:
        if (is_int && JS_VALUE_GET_TAG(this) == JS_TAG_STRING && (uint32_t)first < JS_VALUE_GET_STRING(this)->len)
            return js_int32(string_get(JS_VALUE_GET_STRING(this), first));
        break;
    case Push:
        if (count == 1 && can_push(this) && JS_VALUE_GET_OBJ(this)->prop[0].u.value == js_int32(JS_VALUE_GET_OBJ(this)->u.array.count))
            return append(JS_VALUE_GET_OBJ(this), js_dup(first)), JS_VALUE_GET_OBJ(this)->prop[0].u.value;
        break;
    case Min:
    case Max: {
        JSValue second = arguments[count > 1], third = arguments[count - 1];
        if (count > 3 || JS_VALUE_GET_TAG(first | second | third) != JS_TAG_INT) break;
        return js_int32(kind == Min ? min_int(first, min_int(second, third)) : max_int(first, max_int(second, third)));
    }
    case IsArray:
        if (!JS_IsObject(first)) return JS_FALSE;
        if (JS_VALUE_GET_OBJ(first)->class_id != JS_CLASS_PROXY) return js_bool(JS_VALUE_GET_OBJ(first)->class_id == JS_CLASS_ARRAY);
        break;
    case IsInteger:
        if (is_int) return JS_TRUE;
        break;
    case Floor:
        if (is_int) return first;
        if (JS_TAG_IS_FLOAT64(JS_VALUE_GET_TAG(first)) && JS_VALUE_GET_FLOAT64(first) > 0 && JS_VALUE_GET_FLOAT64(first) < INT_MAX)
            return js_int32(JS_VALUE_GET_FLOAT64(first));
    }
    return JS_UNINITIALIZED;
}

INLINE JSValue call_built_in(JSValueConst function, JSValueConst this, int count, JSValueConst *arguments) {
    JSObject *object = JS_VALUE_GET_OBJ(function);
    JSValue result = object->frameless ? call_frameless(object->frameless, this, count, arguments) : JS_UNINITIALIZED;
    if (!JS_IsUninitialized(result)) return result;
    int kind = object->u.cfunc.cproto, length = object->u.cfunc.length;
    JSStackFrame frame, *caller = rt->current_stack_frame;
    JSValue padded[3];
    if ((kind != JS_CFUNC_generic && kind != JS_CFUNC_generic_magic) || length > countof(padded) || (uintptr_t)&frame < rt->stack_limit)
        return js_call_c_function(ctx, function, this, count, arguments, 0);
    if (count < length) {
        for (int i = 0; i < countof(padded); i++) padded[i] = i < count ? arguments[i] : JS_UNDEFINED;
        arguments = padded;
    }
    frame.prev_frame = caller, frame.cur_func = function, frame.is_strict_mode = frame.is_constructor = false;
    frame.depth = depth_after(caller, BUILT_IN_COST);
    rt->current_stack_frame = &frame;
    JSCFunctionType code = object->u.cfunc.c_function;
    result = kind == JS_CFUNC_generic ? code.generic(ctx, this, count, arguments) : code.generic_magic(ctx, this, count, arguments, object->u.cfunc.magic);
    rt->current_stack_frame = caller;
    return result;
}
