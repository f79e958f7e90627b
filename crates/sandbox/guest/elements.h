// Objects in a long array that are still text on the host.
//
// An array has no lazy slots, so each such element is a real object, but an empty one of a class of its own. It can be
// moved, compared and written back as it is. Whatever wants its properties finds none, takes the engine's path for
// exotic objects, and so comes here, where the object gets them and becomes an ordinary one.

// The most that one call opens. The host also bounds their bytes.
#define MOST_OPENED 256

static struct {
    // By the number of its view, each object that is alive and unopened. These are not counted as references.
    JSObject **by_view;
    uint32_t capacity, opened;
    JSShape *empty_shape;
} unopened;

static inline uint32_t view_of(JSObject *object) { return (uintptr_t)object->u.opaque; }

static inline JSObject *unopened_with(uint32_t view) { return view < unopened.capacity ? unopened.by_view[view] : NULL; }

static JSValue make_unopened(uint32_t view) {
    if (view >= unopened.capacity) {
        uint32_t old = unopened.capacity;
        unopened.capacity = 2 * view + 32;
        unopened.by_view = js_realloc_rt(rt, unopened.by_view, unopened.capacity * sizeof(JSObject *));
        memset(unopened.by_view + old, 0, (unopened.capacity - old) * sizeof(JSObject *));
    }
    JSObject *object = unopened.by_view[view] = js_malloc_rt(rt, sizeof(JSObject));
    *object = (JSObject){.extensible = true, .is_exotic = true, .class_id = CLASS_UNOPENED,
                         .shape = js_dup_shape(unopened.empty_shape), .u.opaque = (void *)(uintptr_t)view};
    JS_REF_COUNT(object) = 1;
    add_gc_object(rt, &object->header, JS_GC_OBJ_TYPE_JS_OBJECT);
    return JS_MKPTR(JS_TAG_OBJECT, object);
}

static void forget_unopened(JSRuntime *runtime, JSValueConst object) {
    unopened.by_view[view_of(JS_VALUE_GET_OBJ(object))] = NULL;
}

// Also opens its neighbours, as many as the run has opened so far, so that a scan in either direction takes few calls.
static no_inline void open_element(JSObject *wanted) {
    uint32_t first = view_of(wanted), count = 1;
    int step = unopened_with(first + 1) ? 1 : -1;
    while (count <= unopened.opened && count < MOST_OPENED && unopened_with(first + count * step)) count++;
    JSValue arguments[] = {js_int32(first), js_int32(count), js_bool(step < 0)};
    JSValue built = checked(call_host(ctx, JS_UNDEFINED, countof(arguments), vc(arguments), CallOpenElements));
    for (uint32_t i = 0; i < JS_VALUE_GET_OBJ(built)->u.array.count; i++) {
        // Building them may have collected it.
        JSObject *object = unopened.by_view[first + i * step], *donor = JS_VALUE_GET_OBJ(elements_of(built)[i]);
        if (!object) continue;
        unopened.by_view[view_of(object)] = NULL;
        unopened.opened++;
        object->shape = donor->shape, donor->shape = unopened.empty_shape;
        object->prop = donor->prop, donor->prop = NULL;
        object->class_id = JS_CLASS_OBJECT, object->is_exotic = false, object->u.opaque = NULL;
    }
    JS_FreeValue(ctx, built);
}

static int get_of_unopened(JSContext *realm, JSPropertyDescriptor *found, JSValueConst object, JSAtom key) {
    return JS_GetOwnPropertyInternal(realm, found, opened(JS_VALUE_GET_OBJ(object)), key);
}

static int delete_of_unopened(JSContext *realm, JSValueConst object, JSAtom key) {
    return delete_property(realm, opened(JS_VALUE_GET_OBJ(object)), key);
}

static int define_on_unopened(JSContext *realm, JSValueConst object, JSAtom key, JSValueConst value,
                              JSValueConst getter, JSValueConst setter, int flags) {
    opened(JS_VALUE_GET_OBJ(object));
    return JS_DefineProperty(realm, object, key, value, getter, setter, flags);
}

static void define_unopened(void) {
    static JSClassExoticMethods methods = {.get_own_property = get_of_unopened,
                                           .delete_property = delete_of_unopened,
                                           .define_own_property = define_on_unopened};
    JSClassID class = 0;
    if (JS_NewClassID(rt, &class) != CLASS_UNOPENED) __builtin_trap();
    JS_NewClass(rt, class, &(JSClassDef){"Object", .finalizer = forget_unopened, .exotic = &methods});
    // Every literal starts with this shape too.
    unopened.empty_shape = JS_VALUE_GET_OBJ(JS_NewObject(ctx))->shape;
}
