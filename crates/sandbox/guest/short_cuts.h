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
