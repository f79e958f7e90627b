// The common cases of some of the engine's operations. build/patches.rs calls them, and each leaves the other
// cases to the engine. The engine's internals are declared by now.

// The engine drops the shapes that an object passes through as it gets its keys, so every literal builds them
// again. Keeping them pays only in a run that makes many objects, and each is kept until the reset.
#define SHAPES_BUILT_UNKEPT 64
#define SHAPES_KEPT 2048
#define KEPT_SHAPE_KEYS 16

// Stays 0 until the module is loaded.
static int shapes_to_build;

static void start_keeping_shapes(void) { shapes_to_build = SHAPES_BUILT_UNKEPT + SHAPES_KEPT; }

static void keep_shape(JSShape *shape) {
    if (shapes_to_build > 0 && shape->is_hashed && shape->prop_count <= KEPT_SHAPE_KEYS && --shapes_to_build < SHAPES_KEPT)
        js_dup_shape(shape);
}

// As JS_DefinePropertyValue, for a writable, enumerable and configurable property.
static int define_field(JSContext *realm, JSValueConst target, JSAtom key, JSValue value, int flags) {
    JSObject *object = JS_VALUE_GET_OBJ(target);
    if (!JS_IsObject(target) || object->class_id != JS_CLASS_OBJECT || !object->extensible || find_own_property1(object, key))
        return JS_DefinePropertyValue(realm, target, key, value, flags);
    JSProperty *property = add_property(realm, object, key, JS_PROP_C_W_E);
    if (!property) return JS_FreeValue(realm, value), -1;
    property->u.value = value;
    return true;
}

static inline bool find_string_method(JSAtom key, JSValue *method) {
    JSProperty *place;
    JSShapeProperty *found = find_own_property(&place, JS_VALUE_GET_OBJ(ctx->class_proto[JS_CLASS_STRING]), key);
    // The prototype has a length, and may have elements, but a string has its own.
    if (!found || found->flags & JS_PROP_TMASK || key == JS_ATOM_length || __JS_AtomIsTaggedInt(key)) return false;
    return *method = js_dup(place->u.value), true;
}

// The language's ToUint32, for the numbers that need no more than a cast.
static inline bool low_bits(JSValueConst number, uint32_t *bits) {
    if (JS_VALUE_GET_TAG(number) == JS_TAG_INT) return *bits = JS_VALUE_GET_INT(number), true;
    if (!JS_TAG_IS_FLOAT64(JS_VALUE_GET_TAG(number)) || !(fabs(JS_VALUE_GET_FLOAT64(number)) < 0x1p63)) return false;
    return *bits = (int64_t)JS_VALUE_GET_FLOAT64(number), true;
}

// `this` and the function lie before the arguments. The two that loops over text call for each character need no frame.
static inline JSValue call_built_in(int count, JSValue *arguments) {
    JSValue this = arguments[-2];
    JSCFunction *code = JS_VALUE_GET_OBJ(arguments[-1])->u.cfunc.c_function.generic;
    uint32_t a, b;
    if (code == js_math_imul && count == 2 && low_bits(arguments[0], &a) && low_bits(arguments[1], &b)) return js_int32(a * b);
    if (code == js_string_charCodeAt && count == 1 && JS_VALUE_GET_TAG(this) == JS_TAG_STRING &&
        JS_VALUE_GET_TAG(arguments[0]) == JS_TAG_INT && (a = JS_VALUE_GET_INT(arguments[0])) < JS_VALUE_GET_STRING(this)->len)
        return js_int32(string_get(JS_VALUE_GET_STRING(this), a));
    return js_call_c_function(ctx, arguments[-1], this, count, vc(arguments), 0);
}

// Strings of one ASCII character, made at build time.
static JSValue characters[128];

static void make_characters(void) {
    for (int code = 0; code < 128; code++) characters[code] = js_new_string8_len(ctx, &(char){code}, 1);
}

static JSValue character(JSContext *realm, uint8_t code) {
    bool is_made = code < 128 && JS_IsString(characters[code]);
    return is_made ? js_dup(characters[code]) : js_new_string8_len(realm, (char *)&code, 1);
}

// `fields` are the year, from 0 to 9999, and on down to the millisecond.
static JSValue iso_date(JSContext *realm, const int *fields) {
    static const uint8_t ends[] = {4, 7, 10, 13, 16, 19, 23};
    char text[] = "0000-00-00T00:00:00.000Z";
    for (size_t i = 0; i < countof(ends); i++)
        for (int rest = fields[i], at = ends[i]; rest > 0; rest /= 10) text[--at] = '0' + rest % 10;
    return js_new_string8_len(realm, text, sizeof text - 1);
}
