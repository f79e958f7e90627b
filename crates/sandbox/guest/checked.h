// With the feature `checked`, a use of memory that has no value, or no longer has one, ends the run, and the global
// `census()` gives `[live objects, most bytes held since the last call]`.

#ifdef CHECKED

// As a value it is an object beyond the end of any memory.
#define POISON JS_MKPTR(JS_TAG_OBJECT, (void *)0xdeadbee0)

INLINE void poison(void *start, size_t bytes) {
    for (JSValue *place = start; bytes >= sizeof *place; bytes -= sizeof *place) *place++ = POISON;
}

static size_t most_bytes_held;

INLINE void note_bytes_held(void) { most_bytes_held = max_uint32(most_bytes_held, rt->malloc_state.malloc_size); }

static JSValue census(JSContext *realm, JSValueConst this, int count, JSValueConst *arguments) {
    int objects = 0;
    struct list_head *link;
    // Otherwise the bytes are noted only as a block is freed.
    note_bytes_held();
    // Its assertions check every object's count.
    JS_RunGC(rt);
    list_for_each(link, &rt->gc_obj_list) objects += JS_GC_TYPE(link) == JS_GC_OBJ_TYPE_JS_OBJECT;
    JSValue figures[] = {js_int32(objects), js_int32(most_bytes_held)};
    most_bytes_held = 0;
    return JS_NewArrayFrom(ctx, countof(figures), figures);
}

static void define_census(void) {
    JS_DefinePropertyValueStr(ctx, ctx->global_obj, "census", JS_NewCFunction(ctx, census, "census", 0), JS_PROP_CONFIGURABLE);
}

#else

INLINE void poison(void *start, size_t bytes) {}
INLINE void note_bytes_held(void) {}
INLINE void define_census(void) {}

#endif
